//! Keeps an expense that a client has seen in an unordered event, although a roster change may drop that event.
//!
//! A voter's own entries are signed only by its event, which no other voter can have ordered. So an event with an expense also
//! holds a signed run of it. A payment gets none, because that would triple the size of the usual event.
//!
//! Invariant: the signed runs in a voter's events continue its chain without a gap, up to the last expense in those events.

use huddle_ledger::affects_debts;
use huddle_types::{Entries, Item, Nonce, Operation, Payload, SignedEntries};

use super::exchange::can_hold_entries;
use super::{MAX_BATCH_BYTES, MAX_ENTRY_COUNT, can_share, truncate_run};
use crate::node_view::NodeView;
use crate::outbox::Outbox;

/// Iterates over the nonces of the `entries` that need a signed run.
fn iter_portable_nonces(entries: &Entries) -> impl Iterator<Item = Nonce> {
    let is_portable = |operation: &Operation| affects_debts(operation) && !matches!(operation, Operation::Transfer(_));
    entries.get_nonces().zip(&entries.operations).filter(move |(_, each)| is_portable(each)).map(|(nonce, _)| nonce)
}

/// Returns the signed run that must accompany `own_entries` in `payload`, and removes from `own_entries` the first expense that
/// the run does not reach, with all later entries. Earlier events hold runs up to `signed_nonce`.
pub(crate) fn sign_portable_run(
    node: NodeView,
    outbox: &Outbox,
    signed_nonce: Nonce,
    payload: &Payload,
    own_entries: &mut Entries,
) -> Option<SignedEntries> {
    iter_portable_nonces(own_entries).next().filter(|_| can_hold_entries(node) && !node.is_sole_voter())?;
    let shareable_count = outbox.iter_operations(node.get_final_nonce()).take_while(|each| can_share(each)).count();
    let shareable_end = node.get_final_nonce() + shareable_count as Nonce;
    let last_nonce = iter_portable_nonces(own_entries).take_while(|&nonce| nonce < shareable_end).last()?;
    let mut run = outbox.build_entries(node.get_own_account(), signed_nonce, MAX_BATCH_BYTES)?;
    let max_end = run.get_nonces().end.min(run.first_nonce + MAX_ENTRY_COUNT).min(last_nonce + 1);
    for end_nonce in (run.first_nonce + 1..=max_end).rev() {
        truncate_run(&mut run, end_nonce);
        let mut entries = own_entries.clone();
        if let Some(nonce) = iter_portable_nonces(own_entries).find(|nonce| (end_nonce..shareable_end).contains(nonce))
        {
            truncate_run(&mut entries, nonce);
        }
        let signed = SignedEntries::sign(node.ledger.group(), run.clone(), node.secret_key);
        let items = [Item::Own(entries.clone()), Item::Carried(Box::new(signed.clone()))];
        if (Payload { items: [&payload.items[..], &items].concat() }).is_within_limits() {
            *own_entries = entries;
            return Some(signed);
        }
    }
    None
}
