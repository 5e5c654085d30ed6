//! Newcomers that clients do not see as members yet.

use std::collections::BTreeMap;

use huddle_types::{Item, Operation};

use super::Engine;
use crate::PendingJoin;

impl Engine {
    /// Lists the joins that this node has seen, in its ledger or unverified in an event, and that
    /// [`list_members`](Self::list_members) lacks. Such a join may be final at the newcomer already, so a client that
    /// selects a member by name must count these names too, and read them before the members.
    pub fn list_pending_joins(&self) -> Vec<PendingJoin> {
        let mut names = BTreeMap::new();
        for item in self.consensus.iter_live_events().flat_map(|event| &event.body().payload.items) {
            let Item::Carried(signed) = item else { continue };
            for operation in &signed.entries.operations {
                if let Operation::Join(join) = operation {
                    names.insert(signed.key, &join.name);
                }
            }
        }
        names.extend(self.ledger.iter_accounts().map(|account| (account.key, &account.name)));
        for member in self.report.members.values() {
            names.remove(&member.key);
        }
        names.into_iter().map(|(key, name)| PendingJoin { key, name: name.to_string() }).collect()
    }
}
