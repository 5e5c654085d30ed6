//! Has the group order what a request needs before it can be signed: revivals of archived accounts, and a checkpoint.

use huddle_ledger::Ledger;
use huddle_store::Result as StoreResult;
use huddle_types::{AccountId, Height, Item, MAX_VOTERS, Position};

use crate::engine::Engine;

/// What the group must order before this node can sign some of its requests.
#[derive(Default, PartialEq, Eq)]
pub struct Prerequisites {
    accounts: std::collections::BTreeSet<AccountId>,
    uncovered_position: Option<Position>,
}

impl Engine {
    pub(in crate::engine) fn request_revival(&mut self, account: AccountId) -> StoreResult<()> {
        if self.lifecycle.revival.is_none() && self.fetch_account_state(account)?.is_some() {
            self.lifecycle.revival = self.store.get_archived_account(account)?.map(Box::new);
        }
        let accounts = &mut self.lifecycle.prerequisites.accounts;
        if accounts.len() < MAX_VOTERS && accounts.insert(account) && self.creator.voter.is_some() {
            self.prepare_revival(account, Height::MAX)?.into_iter().for_each(|item| self.submit_item(item));
        }
        Ok(())
    }

    /// Seeks the payment at `position`, a checkpoint that covers it, and its Merkle path.
    pub(in crate::engine) fn request_refund_proof(&mut self, position: Position) {
        if position >= self.ledger.get_checkpointed_length() {
            self.lifecycle.prerequisites.uncovered_position = Some(position);
            self.request_checkpoint(position);
            self.request_checkpoint_from_till(position);
        }
        self.catch_up.request_inclusion_proof(self.now, position);
    }

    /// Returns the items that revive `account`, unless it was active at `height` or later. If there can be none yet, this
    /// voter requests what is missing.
    pub(in crate::engine) fn prepare_revival(&mut self, account: AccountId, height: Height) -> StoreResult<Vec<Item>> {
        match self.store.find_revival_proof(&self.ledger, account)? {
            Some(archived) if archived.account.last_active_height >= height => {}
            Some(archived) if self.ledger.has_revival_capacity() => return Ok(Ledger::build_revival_items(archived)),
            // An idle group would never archive its dormant accounts.
            Some(_) => self.submit_item(Item::RequestCheckpoint),
            None if self.ledger.is_archived(account) => self.catch_up.request_revival_proof(self.now, account),
            None => {}
        }
        Ok(Vec::new())
    }

    pub(in crate::engine) fn has_prerequisites(&self) -> bool {
        self.lifecycle.prerequisites != Prerequisites::default()
    }
}
