//! Opens stalls, and previews their codes.

use huddle_engine::{CodePreview, Engine, Error as EngineError, HeldTicket, NewGroup, parse_payment_code};
use huddle_types::{GroupId, VendorIdentity};

use super::Node;
use crate::error::Result;
use crate::group::Group;

impl Node {
    /// Opens a stall under the operator-signed `identity`, with this device as its till. If this device is already the
    /// till of an open stall of that vendor, this returns it. Otherwise the new stall replaces one that has ended here.
    pub fn open_stall(&self, identity: &VendorIdentity) -> Result<Group> {
        let mut previous_group = None;
        for status in self.list_groups().iter().filter_map(|group| group.get_status().ok()) {
            let Some(stall) = status.stall.filter(|stall| stall.vendor == Some(identity.get_key())) else { continue };
            if status.is_customer || self.find_replacement(identity, status.group_id).is_some() {
                continue;
            }
            if self.get_group(status.group_id)?.read(|engine, _| Ok(engine.has_ended()))? {
                previous_group = Some(status.group_id);
            } else if stall.till == status.key {
                return self.get_group(status.group_id);
            }
        }
        self.found_stall(identity, previous_group)
    }

    /// Opens a stall that replaces `group`, of whose staff this device is, with this device as its till. It needs no
    /// quorum in `group`, and settlement pays both to the vendor. If a stall on this device already replaces `group`,
    /// this returns it.
    pub fn reopen_stall(&self, group: &Group) -> Result<Group> {
        let identity = group.read(|engine, _| {
            engine.get_vendor_identity()?.ok_or(EngineError::PermissionDenied { role: "vendor's staff" })
        })?;
        match self.find_replacement(&identity, group.get_id()) {
            Some(replacement) => Ok(replacement),
            None => self.found_stall(&identity, Some(group.get_id())),
        }
    }

    /// Describes an invite, a stall's code or a price code, without joining.
    pub fn preview_code(&self, text: &str) -> Result<CodePreview> {
        let code = parse_payment_code(text)?;
        let (genesis, mut tickets) = (&code.invite.genesis, self.list_tickets());
        let group_id = genesis.compute_group_id();
        tickets.retain(|held| genesis.accepts_ticket(&held.bearer.ticket));
        let funds = self.get_group(group_id).and_then(|group| group.read(|engine, _| Ok(engine.get_purchase_funds())));
        let spendable_balance = funds.unwrap_or(0);
        Ok(CodePreview {
            group_id,
            settings: genesis.into(),
            is_stall_code: code.invite.secret.is_none(),
            is_verified: genesis.extension.vendor.is_some() && !tickets.is_empty(),
            price: code.price.as_ref().map(|price| price.amount),
            price_reference: code.price.map(|price| price.reference.to_string()),
            spendable: tickets.iter().map(HeldTicket::get_remaining_value).fold(spendable_balance, u64::saturating_add),
            spendable_balance,
        })
    }

    /// Returns the stall of `identity` that replaces `group_id`, if this device is of its staff.
    fn find_replacement(&self, identity: &VendorIdentity, group_id: GroupId) -> Option<Group> {
        self.list_groups().into_iter().find(|group| {
            let stall = group.get_status().ok().filter(|status| !status.is_customer).and_then(|status| status.stall);
            stall
                .is_some_and(|stall| (stall.vendor, stall.previous_group) == (Some(identity.get_key()), Some(group_id)))
        })
    }

    fn found_stall(&self, identity: &VendorIdentity, previous_group: Option<GroupId>) -> Result<Group> {
        let config = self.device.runtime.create_engine_config();
        let new_group = NewGroup::new_stall(&config, identity, previous_group)?;
        self.add_group(new_group.get_group_id(), config, |config, store, now| {
            let mut engine = Engine::create(config, store, new_group, now)?;
            engine.save_vendor_seed(now, identity.seed).map(|()| engine)
        })
    }
}
