//! Stores the other members' entries that a client's view has counted from unordered events.
//!
//! A roster change may drop such an event, and the voters may never receive it. So its signed runs are held like any others.

use std::collections::BTreeMap;

use huddle_consensus::Consensus;
use huddle_ledger::affects_debts;
use huddle_types::{AccountId, EntryRecord, Item, Nonce, PublicKey, SignedEntries};

use super::PendingPool;
use super::exchange::can_hold_entries;
use crate::Request;
use crate::context::Context;
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::unordered::iter_unordered_runs;

/// Returns whether a leave or a dissolution is waiting for the held runs to be ordered, which a busy group must not prolong.
fn is_draining_runs(node: NodeView, outbox: &Outbox) -> bool {
    let is_dissolving = || outbox.iter_requests().any(|client| matches!(client.request, Request::Dissolve {}));
    !node.has_open_account() || node.progress.is_ordering(node.now) && is_dissolving()
}

impl PendingPool {
    /// Stores `records`, which are the other members' pending entries that a client is about to see, with their authors' keys.
    pub fn keep_shown_entries(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        outbox: &Outbox,
        records: &[(PublicKey, EntryRecord)],
    ) {
        if !can_hold_entries(context.node()) {
            return;
        }
        self.add_lost_events(context, consensus, outbox);
        records.iter().for_each(|(author, record)| self.known_entries.add_record(context.ledger, *author, record));
        if !is_draining_runs(context.node(), outbox) {
            self.keep_unordered_runs(context, consensus);
        }
        self.save_entries(context);
    }

    /// Holds the other members' signed runs in the unordered events, up to each account's last that affects debts. The limits of
    /// those events bound their number.
    fn keep_unordered_runs(&mut self, context: &Context, consensus: &Consensus) {
        let (ledger, mut runs_by_account) = (context.ledger, BTreeMap::<AccountId, Vec<&SignedEntries>>::new());
        for (account, item) in iter_unordered_runs(consensus, ledger) {
            if let Item::Carried(run) = item
                && run.key != context.key
            {
                runs_by_account.entry(account).or_default().push(run);
            }
        }
        self.prune_runs(ledger);
        for mut runs in runs_by_account.into_values() {
            runs.sort_by_key(|run| run.entries.first_nonce);
            while runs.pop_if(|run| !run.entries.operations.iter().any(affects_debts)).is_some() {}
            for run in runs {
                let is_authentic = |run: &SignedEntries| run.verify(ledger.group(), context.verifier);
                let head = self.insert_run(ledger, run.clone(), Nonce::from(u32::MAX), is_authentic);
                if let Some((head, account)) = head.zip(ledger.find_account(&run.key)) {
                    self.known_entries.add_run(ledger, account, head, &run.entries);
                }
            }
        }
    }
}
