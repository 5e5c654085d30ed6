//! Has the group order what a request needs before it can be signed: revivals of archived accounts, and a checkpoint.

use huddle_ledger::Ledger;
use huddle_store::Result as StoreResult;
use huddle_types::{AccountId, GroupId, Hash, Height, Item, MAX_VOTERS, Position};

use super::Submissions;
use crate::context::{Context, Effect};
use crate::message::{PrerequisiteRequest, Prerequisites};
use crate::node_view::NodeView;

impl Submissions {
    pub fn request_revival(&mut self, context: &mut Context, account: AccountId) -> StoreResult<()> {
        let accounts = &mut self.prerequisites.accounts;
        if accounts.len() < MAX_VOTERS && accounts.insert(account) && context.status.voter.is_some() {
            prepare_revival(context, account, Height::MAX)?.into_iter().for_each(|item| context.submit_item(item));
        }
        Ok(())
    }

    /// Seeks the payment at `position`, a checkpoint that covers it, and its Merkle path.
    pub fn request_refund_proof(&mut self, context: &mut Context, position: Position) {
        if position >= context.ledger.get_checkpointed_length() {
            self.prerequisites.uncovered_position = Some(position);
            context.push_effect(Effect::Checkpoint(position));
        }
        context.push_effect(Effect::FetchRecord(position));
    }

    pub fn has_prerequisites(&self) -> bool {
        self.prerequisites != Prerequisites::default()
    }
}

/// Returns the items that revive `account`, unless it was active at `height` or later. If there can be none yet, this
/// voter requests what is missing.
pub(crate) fn prepare_revival(context: &mut Context, account: AccountId, height: Height) -> StoreResult<Vec<Item>> {
    match context.store.find_revival_proof(context.ledger, account)? {
        Some(archived) if archived.account.last_active_height >= height => {}
        Some(archived) if context.ledger.has_revival_capacity() => return Ok(Ledger::build_revival_items(archived)),
        // An idle group would never archive its dormant accounts.
        Some(_) => context.submit_item(Item::RequestCheckpoint),
        None if context.ledger.is_archived(account) => context.push_effect(Effect::FetchAccount(account)),
        None => {}
    }
    Ok(Vec::new())
}

/// Requests the checkpoint of `request` and returns the items of its revivals, if an account of the group signed it.
pub(crate) fn accept_prerequisites(context: &mut Context, request: &PrerequisiteRequest) -> StoreResult<Vec<Item>> {
    let PrerequisiteRequest { key, height, prerequisites, signature } = request;
    let mut items = Vec::new();
    if let Some(sender) = context.ledger.find_account_id(key)
        && *height <= context.ledger.height()
        && context.verifier.verify(key, &hash_prerequisites(context.ledger.group(), *height, prerequisites), signature)
        && context.fetch_account_state(sender)?.is_some_and(|account| account.key == *key && !account.is_expelled())
    {
        if let Some(position) = prerequisites.uncovered_position.filter(|&each| each < context.ledger.log().length()) {
            context.push_effect(Effect::Checkpoint(position));
        }
        for &account in prerequisites.accounts.iter().take(MAX_VOTERS) {
            items.extend(prepare_revival(context, account, *height)?);
        }
    }
    Ok(items)
}

fn hash_prerequisites(group: &GroupId, height: Height, prerequisites: &Prerequisites) -> Hash {
    Hash::compute("huddle/prerequisites", &(group, height, prerequisites))
}

pub(crate) fn sign_prerequisites(node: NodeView, prerequisites: &Prerequisites) -> PrerequisiteRequest {
    let (height, prerequisites) = (node.ledger.height(), prerequisites.clone());
    let signature = node.secret_key.sign(&hash_prerequisites(node.ledger.group(), height, &prerequisites));
    PrerequisiteRequest { key: node.key, height, prerequisites, signature }
}
