//! Newcomers that clients do not see as members yet.

use std::collections::BTreeMap;

use huddle_types::{Item, Join, Nonce, Operation, PublicKey};

use super::Engine;
use crate::PendingJoin;

impl Engine {
    /// Iterates over the unverified joins in the live events, each with its signer's key and its nonce.
    pub(super) fn iter_carried_joins(&self) -> impl Iterator<Item = (PublicKey, Nonce, &Join)> {
        let items = self.consensus.iter_live_events().flat_map(|event| &event.body().payload.items);
        let runs = items.filter_map(|item| if let Item::Carried(signed) = item { Some(signed) } else { None });
        runs.flat_map(|signed| {
            let entries = (signed.entries.first_nonce..=Nonce::MAX).zip(&signed.entries.operations);
            entries.filter_map(|(nonce, operation)| match operation {
                Operation::Join(join) => Some((signed.key, nonce, &**join)),
                _ => None,
            })
        })
    }

    /// Lists the joins that this node has seen, in its ledger or unverified in an event, and that
    /// [`list_members`](Self::list_members) lacks. Such a join may be final at the newcomer already, so a client that
    /// selects a member by name must count these names too, and read them before the members.
    pub fn list_pending_joins(&self) -> Vec<PendingJoin> {
        let mut names = BTreeMap::from_iter(self.iter_carried_joins().map(|(key, _, join)| (key, &join.name)));
        names.extend(self.ledger.iter_accounts().map(|account| (account.key, &account.name)));
        for member in self.report.members.values() {
            names.remove(&member.key);
        }
        names.into_iter().map(|(key, name)| PendingJoin { key, name: name.to_string() }).collect()
    }
}
