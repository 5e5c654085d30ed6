//! The pending entries of one account, which form one chain unless two of its stores have signed the same nonce.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Account, AccountId, Entries, EntryDigest, EntryTag, Nonce, Operation};

use crate::outbox::ChainHead;

/// Marks a row of a summary that names the end of one chain of an account. It is no account's id, so 0.5.0 ignores the row.
const LEAF_ROW_FLAG: u32 = 1 << 31;

pub(super) struct EntryTree<'a> {
    /// The account's head in the ledger.
    root: ChainHead,
    /// Each entry with the head before it, by the head after it.
    entries: BTreeMap<ChainHead, (ChainHead, EntryTag, &'a Operation)>,
}

pub(super) fn encode_leaf_row(account: AccountId, leaf: ChainHead) -> (AccountId, Nonce) {
    (AccountId(account.0 | LEAF_ROW_FLAG), leaf.nonce << 32 | u64::from(u32::from_be_bytes(leaf.digest.0)))
}

/// Returns the arguments of [`encode_leaf_row`], if `id` and `value` are its result.
pub(super) fn decode_leaf_row(&(id, value): &(AccountId, Nonce)) -> Option<(AccountId, ChainHead)> {
    let leaf = ChainHead { nonce: value >> 32, digest: EntryDigest((value as u32).to_be_bytes()) };
    (id.0 & LEAF_ROW_FLAG != 0).then_some((AccountId(id.0 & !LEAF_ROW_FLAG), leaf))
}

/// Returns the head before the first entry of `run`. A run without a digest would continue any chain, and honest members sign none.
pub(super) fn find_start(run: &Entries) -> Option<ChainHead> {
    run.previous_digest.map(|digest| ChainHead { nonce: run.first_nonce, digest })
}

impl<'a> EntryTree<'a> {
    /// Each of `runs` must continue the chain of `account` in the ledger, or another of them.
    pub fn new(account: &Account, runs: impl Iterator<Item = &'a Entries>) -> Self {
        let mut tree = Self { root: ChainHead::from_account(Some(account)), entries: BTreeMap::new() };
        for (mut head, run) in runs.filter_map(|run| Some((find_start(run)?, run))) {
            for (tag, operation) in run.iter_executable(head.nonce, head.digest) {
                let next = ChainHead { nonce: head.nonce + 1, digest: head.digest.append_entry(tag, operation) };
                let previous = std::mem::replace(&mut head, next);
                tree.entries.extend((next.nonce > tree.root.nonce).then_some((next, (previous, tag, operation))));
            }
        }
        tree
    }

    /// Returns whether `head` is final or follows an entry of this tree.
    pub fn contains_head(&self, head: ChainHead) -> bool {
        head.nonce <= self.root.nonce || self.entries.contains_key(&head)
    }

    /// Lists the heads that no entry continues.
    pub fn list_leaves(&self) -> Vec<ChainHead> {
        let parents = BTreeSet::from_iter(self.entries.values().map(|&(previous, ..)| previous));
        self.entries.keys().copied().filter(|head| !parents.contains(head)).collect()
    }

    /// Iterates backward over the entries that lead to `head`, each with the head after it.
    pub fn iter_path(&self, head: ChainHead) -> impl Iterator<Item = (ChainHead, EntryTag, &'a Operation)> {
        let find_entry = |head| self.entries.get_key_value(&head);
        let entries = std::iter::successors(find_entry(head), move |(_, (previous, ..))| find_entry(*previous));
        entries.map(|(&head, &(_, tag, operation))| (head, tag, operation))
    }
}
