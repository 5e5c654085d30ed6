//! One device.

use std::collections::HashMap;
use std::sync::Arc;

use huddle_engine::bindings::parse_argument;
use huddle_engine::{
    CodePreview, CustomerSummary, GroupSettings, Metrics, PurchasePage, Request, ScannedCode, StatementView,
    SubmissionId, TicketView,
};
use huddle_ledger::Proof;
use huddle_node::{Node, NodeConfig, PurchaseOptions, Transport, TransportConfig};
use huddle_types::{GroupId, PublicKey, TopUp};

use crate::group::{ChangeWatcher, HuddleGroup};
use crate::transport::HostTransport;
use crate::{Result, convert_error};

/// One device, with one key, in any number of groups. Ordinary calls may sync the disk, so keep them off the UI thread.
#[derive(uniffi::Object)]
pub struct HuddleNode(Node);

#[uniffi::export]
impl HuddleNode {
    /// Opens `data_directory` and restarts its groups on UDP.
    ///
    /// `transport` is `multicast[:GROUP:PORT[@INTERFACE]]`, `unicast[:IP:PORT]` or `radio:HOST:PORT`. `quota_bytes`
    /// limits the size of all groups' files, and defaults to 200 MB. `state_directory` holds the counters that detect a
    /// restored `data_directory`. On a phone it is required, and must be a location that backups leave out.
    #[uniffi::constructor(default(quota_bytes = None, state_directory = None))]
    pub fn open_udp(
        data_directory: String,
        transport: &str,
        quota_bytes: Option<u64>,
        state_directory: Option<String>,
    ) -> Result<Self> {
        let transport = parse_argument::<TransportConfig>("transport", transport)?.open().map_err(convert_error)?;
        open_node(data_directory, transport, quota_bytes, state_directory)
    }

    /// Like `openUdp`, but the app carries the frames. Each call needs a new `transport`.
    #[uniffi::constructor(default(quota_bytes = None, state_directory = None))]
    pub fn open_hosted(
        data_directory: String,
        transport: &HostTransport,
        quota_bytes: Option<u64>,
        state_directory: Option<String>,
    ) -> Result<Self> {
        open_node(data_directory, transport.claim_transport()?, quota_bytes, state_directory)
    }

    /// Returns the key that identifies this device's account in every group.
    pub fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    /// Founds a group with this device as its only member.
    pub fn create_group(&self, settings: GroupSettings) -> Result<HuddleGroup> {
        self.0.create_group(settings).map(HuddleGroup).map_err(convert_error)
    }

    /// Starts joining the group of `invite` under the display name `name`, and returns without waiting for the group.
    pub fn join_group(&self, invite: &str, name: &str) -> Result<HuddleGroup> {
        self.0.join_code(&ScannedCode::parse(invite)?, name).map(HuddleGroup).map_err(convert_error)
    }

    /// Opens a stall under the operator-signed identity `vendor`, `huddle-vendor:...`, with this device as its till. If
    /// this device is already the till of an open stall of that vendor, this returns it.
    pub fn open_stall(&self, vendor: &str) -> Result<HuddleGroup> {
        self.0.open_stall(&parse_argument("vendor", vendor)?).map(HuddleGroup).map_err(convert_error)
    }

    /// Opens a stall that replaces `stall`, as one of its staff. It needs no quorum, and settlement pays both to the
    /// vendor. Repeating the call returns the same stall.
    pub fn reopen_stall(&self, stall: &HuddleGroup) -> Result<HuddleGroup> {
        self.0.reopen_stall(&stall.0).map(HuddleGroup).map_err(convert_error)
    }

    /// Returns the stall at which the customers of `stall` can pay now, for a price code. That is `stall`, unless its only
    /// voter is silent for 2 s. This staff device then uses a failover stall, and opens one if need be.
    pub async fn find_serving_stall(&self, stall: &HuddleGroup) -> Result<HuddleGroup> {
        self.0.find_serving_stall_async(&stall.0).await.map(HuddleGroup).map_err(convert_error)
    }

    /// Like `HuddleGroup.exportStatement`. On a vendor's staff, the file also signs the ticket blocks that this device
    /// holds and the operator's `challenge`, `huddle-challenge:...`.
    pub fn export_statement(&self, stall: &HuddleGroup, challenge: Option<String>) -> Result<StatementView> {
        let challenge = challenge.map(|text| parse_argument("challenge", &text)).transpose()?;
        self.0.export_statement(&stall.0, challenge).map_err(convert_error)
    }

    /// Like `HuddleGroup.blockTicket`. Staff also keep `order` for their later stalls, so `stall` may be closed.
    pub fn block_ticket(&self, stall: &HuddleGroup, order: &str) -> Result<bool> {
        self.0.revoke_ticket(&stall.0, &parse_argument("order", order)?).map_err(convert_error)
    }

    /// Stores the `content` of a file from `huddle issuer block-list`, as staff of a stall of that issuer.
    pub fn store_block_list(&self, content: Vec<u8>) -> Result<()> {
        let invalid_error = huddle_engine::Error::InvalidArgument {
            parameter: "content",
            reason: "it is not a whole block list".to_owned(),
        };
        self.0
            .store_block_list(&huddle_types::BlockList::decode_file(&content).ok_or(invalid_error)?)
            .map_err(convert_error)
    }

    /// Lists the vendor's other stalls of whose staff this device is or was. Settlement expects a statement of each.
    pub fn list_known_stalls(&self, stall: &HuddleGroup) -> Result<Vec<GroupId>> {
        self.0.list_known_stalls(&stall.0).map_err(convert_error)
    }

    /// Describes an invite, a stall's code or a price code, without joining.
    pub fn preview_code(&self, code: &str) -> Result<CodePreview> {
        self.0.preview_code(code).map_err(convert_error)
    }

    /// Deletes the files of a group that this device has left or is leaving, or that has ended, halted or failed to open.
    /// Its history, receipts and statement are lost, so any group but a cancelled join needs `should_discard_records`.
    /// It waits up to 4 s for the members to confirm their copies of the log, and otherwise fails with `unconfirmed_copy`.
    /// `should_discard_last_copy` deletes such a copy at once, and implies `should_discard_records`.
    #[uniffi::method(default(should_discard_records = false, should_discard_last_copy = false))]
    pub fn delete_group(
        &self,
        group_id: GroupId,
        should_discard_records: bool,
        should_discard_last_copy: bool,
    ) -> Result<()> {
        match should_discard_last_copy {
            true => self.0.delete_last_copy(group_id),
            false => self.0.delete_group(group_id, should_discard_records),
        }
        .map_err(convert_error)
    }

    /// Confirms that the data directory from release 0.1 is the latest copy. Call it only once the user has said that it
    /// is not a restored backup.
    pub fn confirm_upgrade(&self) -> Result<()> {
        self.0.confirm_upgrade().map_err(convert_error)
    }

    /// Answers the notice `device_unconfirmed`. Call it only once the user has agreed with that notice's message.
    pub fn confirm_device(&self) -> Result<()> {
        self.0.confirm_device().map_err(convert_error)
    }

    /// Lists the groups that cannot tell yet which ids another device of this key has used. Do not repeat such an id in
    /// another group meanwhile.
    pub fn list_unsynced_groups(&self) -> Vec<GroupId> {
        self.0.list_unsynced_groups()
    }

    /// Gives up this device's votes, before its data directory moves to another device.
    pub fn retire_device(&self) -> Result<()> {
        self.0.retire_device().map_err(convert_error)
    }

    /// Returns who owes whom over the group and those that it continues or that continue it, with the open shares of
    /// expenses. It includes the pending entries that this device holds, and is then marked as provisional.
    pub fn get_debts(&self, group_id: GroupId) -> Result<huddle_engine::DebtsView> {
        self.0.get_group(group_id).and_then(|group| self.0.get_debts(&group)).map_err(convert_error)
    }

    /// Continues a kitty in a new group, without its quorum, and enters this account's pending entries again. If this
    /// device has already founded or joined a continuation, it returns the latest.
    pub fn continue_group(&self, group_id: GroupId) -> Result<HuddleGroup> {
        let group = self.0.get_group(group_id).and_then(|group| self.0.continue_group(&group));
        group.map(HuddleGroup).map_err(convert_error)
    }

    /// Like `continue_group`, but founds a group even if a member has continued the kitty in one that this device lacks.
    pub fn continue_group_separately(&self, group_id: GroupId) -> Result<HuddleGroup> {
        let group = self.0.get_group(group_id).and_then(|group| self.0.continue_group_separately(&group));
        group.map(HuddleGroup).map_err(convert_error)
    }

    /// Returns the group with `group_id`.
    pub fn get_group(&self, group_id: GroupId) -> Result<HuddleGroup> {
        self.0.get_group(group_id).map(HuddleGroup).map_err(convert_error)
    }

    /// Lists every stored group, including those that the device has left, and then the stalls that it has visited.
    pub fn list_groups(&self) -> Vec<Arc<HuddleGroup>> {
        self.0.list_groups().into_iter().chain(self.0.list_visited_stalls()).map(HuddleGroup).map(Arc::new).collect()
    }

    /// Stores the prepaid `ticket`, `huddle-ticket:...` or `huddle-replacement:...`. Adding it again changes nothing.
    pub fn add_ticket(&self, ticket: &str) -> Result<TicketView> {
        self.0.add_ticket_text(ticket).map(TicketView::from).map_err(convert_error)
    }

    /// Fails with `tickets_unavailable` if a ticket file is damaged.
    pub fn check_tickets(&self) -> Result<()> {
        self.0.check_tickets().map_err(convert_error)
    }

    /// Lists this device's tickets, oldest first, or none while they are unavailable.
    pub fn list_tickets(&self) -> Vec<TicketView> {
        self.0.list_tickets().into_iter().map(TicketView::from).collect()
    }

    /// Returns, by group, the statement which proves that the group gave value back to this device's tickets.
    pub fn list_ticket_evidence(&self) -> Result<HashMap<GroupId, String>> {
        self.0.list_ticket_evidence().map(HashMap::from_iter).map_err(convert_error)
    }

    /// Returns the receipt files of the purchases at visited stalls, for `huddle settle`. With `is_returned_only`, those are
    /// the ones which prove that a stall refused or refunded value.
    #[uniffi::method(default(is_returned_only = false))]
    pub fn export_sale_receipts(&self, is_returned_only: bool) -> Result<Vec<String>> {
        Ok(self
            .0
            .export_sale_receipts(is_returned_only)
            .map_err(convert_error)?
            .into_iter()
            .map(|(_, file)| file)
            .collect())
    }

    /// Pays the stall of `code` from a ticket. Returns the group in which to
    /// wait for the submission `id`. Repeating a call with the same `id` never pays twice. With a price code,
    /// `amount` must be its price and `reference` must be empty.
    ///
    /// `ticket` is the key of the only ticket to draw on. The purchase lapses after `timeout_s`: 5 to 600, or 60.
    /// Unless `is_new_id` says that the app has just generated `id`, the call fails with `ambiguous_group` while another
    /// stall of the vendor is unsynced. Unless `is_further_order`, it counts as a second attempt of a pending purchase there.
    #[uniffi::method(default(ticket = None, timeout_s = None, is_new_id = false, is_further_order = false))]
    #[allow(clippy::too_many_arguments, reason = "Kotlin and Swift name their optional arguments")]
    pub fn pay_stall(
        &self,
        code: &str,
        name: &str,
        id: SubmissionId,
        amount: u64,
        reference: String,
        ticket: Option<PublicKey>,
        timeout_s: Option<u32>,
        is_new_id: bool,
        is_further_order: bool,
    ) -> Result<HuddleGroup> {
        let (code, options) =
            (ScannedCode::parse(code)?, PurchaseOptions { ticket, timeout_s, is_new_id, is_further_order });
        self.0.pay_code(&code, name, id, amount, reference, options).map_err(convert_error)?;
        self.get_group(code.get_genesis().compute_group_id())
    }

    /// Returns the value on this device's tickets, and what its user should do next.
    pub fn get_customer_summary(&self) -> Result<CustomerSummary> {
        self.0.get_customer_summary().map_err(convert_error)
    }

    /// Reads up to `limit` (at most 1,000) purchases, newest first, at the visited stall `group_id` or else at all of them.
    /// `cursor` is the `nextCursor` of the previous page.
    #[uniffi::method(default(limit = 100, cursor = None, group_id = None))]
    pub fn list_purchases(&self, limit: u16, cursor: Option<u64>, group_id: Option<GroupId>) -> Result<PurchasePage> {
        self.0.list_purchases(group_id, cursor.unwrap_or(u64::MAX), limit.into()).map_err(convert_error)
    }

    /// Watches for changes of the purchases at visited stalls.
    pub fn watch_purchases(&self) -> ChangeWatcher {
        ChangeWatcher(self.0.watch_purchases().into())
    }

    /// Submits `top_up`, `huddle-topup:...`, under `id` to the group that it names, and returns that group.
    pub fn redeem_top_up(&self, id: SubmissionId, top_up: TopUp) -> Result<HuddleGroup> {
        let group = self.get_group(top_up.group)?;
        group.submit_request(id, Request::TopUp { top_up })?;
        Ok(group)
    }

    /// Returns one proof file for each ticket that this device's groups show to have been drawn twice.
    pub fn list_double_draw_proofs(&self) -> Vec<String> {
        self.0.list_double_draw_proofs().into_iter().map(|proof| Proof::DoubleDraw(proof.into()).to_json()).collect()
    }

    /// Gives every group notice of sleep, which takes a few seconds at most. The app may then be suspended.
    pub async fn enter_background(&self) {
        self.0.enter_background().await;
    }

    /// Wakes every group, which then catches up and returns to the roster.
    pub fn enter_foreground(&self) {
        self.0.enter_foreground();
    }

    /// Returns the device's traffic counters.
    pub fn get_metrics(&self) -> Metrics {
        self.0.get_metrics()
    }

    /// Stops the node without notice and unlocks its data directory. Pending waits fail with `group_unavailable`.
    pub fn stop_node(&self) {
        self.0.close();
    }
}

fn open_node(
    data_directory: String,
    transport: Arc<dyn Transport>,
    quota_bytes: Option<u64>,
    state_directory: Option<String>,
) -> Result<HuddleNode> {
    let quota_bytes = quota_bytes.unwrap_or(NodeConfig::DEFAULT_QUOTA_BYTES);
    let config =
        NodeConfig { quota_bytes, state_directory: state_directory.map(Into::into), ..NodeConfig::new(data_directory) };
    Node::open(config, transport).map(HuddleNode).map_err(convert_error)
}
