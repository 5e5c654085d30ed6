//! Has the group order what a request needs before it can be signed: revivals of archived accounts, and a checkpoint.

use huddle_ledger::Ledger;
use huddle_store::Result as StoreResult;
use huddle_types::{AccountId, Hash, Height, Item, MAX_VOTERS, Position};

use crate::engine::Engine;
use crate::message::PrerequisiteRequest;
pub use crate::message::Prerequisites;

impl Engine {
    pub(in crate::engine) fn request_revival(&mut self, account: AccountId) -> StoreResult<()> {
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

    fn hash_prerequisites(&self, height: Height, prerequisites: &Prerequisites) -> Hash {
        Hash::compute("huddle/prerequisites", &(self.ledger.group(), height, prerequisites))
    }

    pub(in crate::engine) fn sign_prerequisites(&self) -> PrerequisiteRequest {
        let (height, prerequisites) = (self.ledger.height(), self.lifecycle.prerequisites.clone());
        let signature = self.secret_key.sign(&self.hash_prerequisites(height, &prerequisites));
        PrerequisiteRequest { key: self.key, height, prerequisites, signature }
    }

    /// Requests the checkpoint of `request` and returns the items of its revivals, if an account of the group signed it.
    pub(in crate::engine) fn accept_prerequisites(&mut self, request: &PrerequisiteRequest) -> StoreResult<Vec<Item>> {
        let PrerequisiteRequest { key, height, prerequisites, signature } = request;
        let mut items = Vec::new();
        if let Some(sender) = self.ledger.find_account_id(key)
            && *height <= self.ledger.height()
            && self.verifier.verify(key, &self.hash_prerequisites(*height, prerequisites), signature)
            && self.fetch_account_state(sender)?.is_some_and(|account| account.key == *key && !account.is_expelled())
        {
            if let Some(position) = prerequisites.uncovered_position.filter(|&each| each < self.ledger.log().length()) {
                self.request_checkpoint(position);
            }
            for &account in prerequisites.accounts.iter().take(MAX_VOTERS) {
                items.extend(self.prepare_revival(account, *height)?);
            }
        }
        Ok(items)
    }
}
