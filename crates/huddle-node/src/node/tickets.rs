//! The calls of a ticket holder.

use std::collections::BTreeMap;

use huddle_engine::{
    EntryPage, Error as EngineError, HeldTicket, PageQuery, Phase, Request, SubmissionId, SubmissionView, TicketStore,
};
use huddle_ledger::{Proof, mark_ticket_evidence, verify_proof_file};
use huddle_types::{
    Admission, BearerTicket, DirectVerifier, DoubleDrawProof, Genesis, GroupId, Invite, PublicKey, TicketRevocation,
    parse_ticket_text,
};

use super::Node;
use crate::error::{Error, PathContext, Result};
use crate::group::Group;
use crate::purchase_check::NewPurchase;

/// The optional terms of [`Node::pay_stall_with_options`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PurchaseOptions {
    /// Key of the only ticket to draw on. By default up to 4 tickets are used, oldest first.
    pub ticket: Option<PublicKey>,
    /// After how many seconds the purchase lapses: 5 to 600, and 60 by default.
    pub timeout_s: Option<u32>,
    /// Whether the caller has just generated the id, so that no other device can have used it. Otherwise the call fails
    /// with `ambiguous_group` while another stall of the vendor is [unsynced](Node::list_unsynced_groups), and a
    /// redirect to a failover stall withdraws the purchase as `ambiguous_id`.
    pub is_new_id: bool,
    /// Whether the purchase is a further order, and no second attempt. At a visited stall it then neither replaces nor
    /// awaits the pending ones. An account refuses it with `purchase_pending` while it has one.
    pub is_further_order: bool,
}

fn build_ticket_error(reason: impl ToString) -> EngineError {
    EngineError::InvalidArgument { parameter: "ticket", reason: reason.to_string() }
}

pub(crate) fn build_no_ticket_error(genesis: &Genesis) -> EngineError {
    let (issuer, currency) = (genesis.issuer, genesis.currency.code());
    EngineError::InvalidInvite(format!(
        "this device has no ticket for this stall; add one in {currency} from issuer {issuer}"
    ))
}

pub(super) fn end_sleep(group: &Group) -> Result<()> {
    group.update(|engine, now| match engine.get_phase() {
        Phase::Suspending | Phase::Asleep => engine.wake(now),
        _ => Ok(()),
    })
}

impl Node {
    /// Stores a prepaid ticket. It then admits this device to any stall that names its issuer, and funds the payments
    /// there. Adding a ticket again changes nothing.
    ///
    /// Spending one ticket from two devices signs the same value over twice, which gets the ticket blocked.
    pub fn add_ticket(&self, bearer: BearerTicket) -> Result<HeldTicket> {
        self.store_ticket(bearer, None)
    }

    /// Like [`Self::add_ticket`], for the text of a ticket or of a replacement. The device then spends no more of the
    /// replaced ticket, and passes the issuer's order to block it to the stalls that it visits.
    pub fn add_ticket_text(&self, text: &str) -> Result<HeldTicket> {
        let (bearer, revocation) = parse_ticket_text(text).map_err(build_ticket_error)?;
        self.store_ticket(bearer, revocation)
    }

    /// Returns, by group, the statement which proves that the group gave value back to this device's tickets. It clears
    /// the holder at settlement if the group claims that value after all.
    pub fn list_ticket_evidence(&self) -> Result<BTreeMap<GroupId, String>> {
        let files = self.device.context.store.lock_tables().get_evidence().clone();
        Ok(files.into_iter().map(|(group_id, file)| (group_id, mark_ticket_evidence(&file).unwrap_or(file))).collect())
    }

    /// Returns the closing statements in [`Self::list_ticket_evidence`] that have every account. The others may lack sales.
    pub fn list_closing_evidence(&self) -> Result<BTreeMap<GroupId, String>> {
        let mut files = self.device.context.store.lock_tables().get_evidence().clone();
        files.retain(|_, file| match verify_proof_file(file.as_bytes(), None, &DirectVerifier) {
            Ok(Proof::Statement(statement)) => statement.is_closed() && statement.get_missing_account_count() == 0,
            _ => false,
        });
        Ok(files)
    }

    fn store_ticket(&self, bearer: BearerTicket, revocation: Option<TicketRevocation>) -> Result<HeldTicket> {
        if !bearer.ticket.verify(&DirectVerifier) || bearer.seed.to_secret_key().get_public_key() != bearer.ticket.key {
            return Err(build_ticket_error("its signature or secret key does not match").into());
        }
        let mut held = HeldTicket::new(bearer);
        held.revocation = revocation.filter(|revocation| revocation.verify(&DirectVerifier));
        let is_same = |stored: &HeldTicket| stored.bearer.ticket.key == held.bearer.ticket.key;
        self.device.context.tickets.update_tickets(&mut |tickets| match tickets
            .iter_mut()
            .find(|stored| is_same(stored))
        {
            Some(stored) => stored.revocation = stored.revocation.take().or(held.revocation.clone()),
            None => tickets.push(held.clone()),
        })?;
        if held.revocation.is_some() {
            self.carry_proofs_to(&self.list_groups());
        }
        Ok(self.list_tickets().into_iter().find(is_same).unwrap_or(held))
    }

    /// Fails with `tickets_unavailable` if a ticket file is damaged, or another node with this key uses the tickets.
    pub fn check_tickets(&self) -> Result<()> {
        Ok(self.device.context.tickets.check_available()?)
    }

    /// Returns this device's tickets, oldest first, or none while [`Self::check_tickets`] fails.
    pub fn list_tickets(&self) -> Vec<HeldTicket> {
        self.device.context.tickets.list_tickets()
    }

    /// Returns one proof for each ticket that this device's groups show to have been drawn twice.
    pub fn list_double_draw_proofs(&self) -> Vec<DoubleDrawProof> {
        let groups = self.list_groups();
        self.device.proof_carrier.lock().list_proofs(&groups)
    }

    /// Calls [`huddle_engine::Engine::read_submitted_entries`]. If `group_id` has no store, it fails with `log_unavailable`
    /// if a lost or deleted store may have paid there, and otherwise with `unknown_group`.
    pub fn read_submitted_entries(&self, group_id: GroupId, query: PageQuery) -> Result<EntryPage> {
        let group = self.get_group(group_id);
        let counter_path = self.device.context.state_directory.get_counter_path(group_id);
        if group.is_err()
            && (counter_path.try_exists().with_path(&counter_path)?
                || self.list_tickets().iter().any(HeldTicket::has_unknown_usage))
        {
            return Err(EngineError::LogUnavailable { position: 0 }.into());
        }
        if group.is_err() && self.device.context.store.lock_tables().is_key_imported() {
            return Err(Error::PurchasesOfOtherDevice);
        }
        group?.read_submitted_entries(query)
    }

    /// Joins or wakes the group of the stall's `code` and submits a payment to its founder. It waits for the group only
    /// before it refuses for lack of funds, for up to 3 s. The payment is a [`Request::Purchase`], which lapses.
    /// Repeating a call with the same `id` never pays twice: another stall of the same vendor refuses it with
    /// `ambiguous_group`, unless it had no effect.
    pub fn pay_stall(
        &self,
        code: &Invite,
        name: &str,
        id: SubmissionId,
        amount: u64,
        reference: String,
    ) -> Result<SubmissionView> {
        self.pay_stall_with_options(code, name, id, amount, reference, PurchaseOptions::default())
    }

    /// Like [`Self::pay_stall`], with a choice of ticket or timeout.
    pub fn pay_stall_with_options(
        &self,
        code: &Invite,
        name: &str,
        id: SubmissionId,
        amount: u64,
        reference: String,
        options: PurchaseOptions,
    ) -> Result<SubmissionView> {
        self.device.context.block_on(self.pay_stall_async(code, name, id, amount, reference, options))
    }

    /// Like [`Self::pay_stall_with_options`], without blocking the thread while it waits for a barrier.
    pub async fn pay_stall_async(
        &self,
        code: &Invite,
        name: &str,
        id: SubmissionId,
        amount: u64,
        reference: String,
        options: PurchaseOptions,
    ) -> Result<SubmissionView> {
        let PurchaseOptions { ticket, timeout_s, is_new_id, is_further_order } = options;
        let request = Request::Purchase { payee: code.genesis.founder, amount, reference, ticket, timeout_s };
        if let Ok(group) = self.get_group(code.genesis.compute_group_id())
            && let Ok(existing) = group.get_submission(&id)
        {
            if !group.has_only_visit() {
                self.replace_invite(&group, code)?;
                group.add_addresses(&code.addresses)?;
                existing.is_in_progress().then(|| end_sleep(&group)).transpose()?;
            }
            return group.submit_async(id, request).await;
        }
        // A refused purchase must not join. The submission repeats the check under the lock.
        NewPurchase {
            genesis: &code.genesis,
            id: &id,
            request: &request,
            is_member: true,
            is_new_id,
            is_further_order,
        }
        .check_as_member(&self.device.context)?;
        self.submit_member_purchase(&self.join_group(code, name)?, id, request, options).await
    }

    /// Returns the admission from the secret of `invite`, or from the oldest ticket with value left. If the group refuses
    /// that ticket, the engine tries the others.
    pub(super) fn create_admission(&self, invite: &Invite) -> huddle_engine::Result<Admission> {
        let (group_id, key) = (invite.genesis.compute_group_id(), self.get_public_key());
        if let Some(secret) = &invite.secret {
            return Ok(Admission::from_invite(&group_id, &key, secret));
        }
        self.device.context.tickets.check_available()?;
        let tickets = self.list_tickets();
        let accepted = tickets.iter().filter(|held| invite.genesis.accepts_ticket(&held.bearer.ticket));
        let held = accepted
            .min_by_key(|held| (held.is_blocked, held.get_remaining_value() == 0, held.is_unconfirmed))
            .ok_or_else(|| build_no_ticket_error(&invite.genesis))?;
        Ok(Admission::from_ticket(&group_id, &key, &held.bearer))
    }
}
