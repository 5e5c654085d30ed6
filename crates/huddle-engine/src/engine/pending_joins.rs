//! Newcomers that clients do not see as members yet.

use std::collections::BTreeMap;

use huddle_types::{Item, Join, Nonce, Operation, PublicKey};

use super::Engine;
use crate::PendingJoin;

impl Engine {
    /// Iterates over the unverified joins in the live events, each with its signer's key and its nonce.
    fn iter_carried_joins(&self) -> impl Iterator<Item = (PublicKey, Nonce, &Join)> {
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

    /// Returns the keys that the joins in the live events will make members, other than customers, once they execute.
    pub(super) fn list_joining_members(&self) -> Vec<PublicKey> {
        let will_admit_member = |(key, nonce, Join { admission, .. }): &(PublicKey, Nonce, &Join)| {
            !self.ledger.genesis().admits_as_customer(&admission.credential)
                && self.ledger.find_account(key).is_none_or(|account| *nonce >= account.next_nonce)
                && self.ledger.check_join(key, admission).is_ok()
        };
        self.iter_carried_joins().filter(will_admit_member).map(|(key, ..)| key).collect()
    }

    /// Lists the joins that this node has seen, in its ledger or unverified in an event, and that
    /// [`list_members`](Self::list_members) lacks. Such a join may be final at the newcomer already.
    pub fn list_pending_joins(&self) -> Vec<PendingJoin> {
        let mut names = BTreeMap::from_iter(self.iter_carried_joins().map(|(key, _, join)| (key, &join.name)));
        names.extend(self.ledger.iter_accounts().map(|account| (account.key, &account.name)));
        for member in self.report.members.values() {
            names.remove(&member.key);
        }
        names.into_iter().map(|(key, name)| PendingJoin { key, name: name.to_string() }).collect()
    }
}
