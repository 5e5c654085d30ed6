//! Postpones a `Resume` or `Leave` in a roster of one or two, where the ledger does not check which voters are present.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_types::{AccountId, EntryRecord, Instant, LogRecord, Operation, RecordBody};
use rand::RngExt;

use super::{Membership, queue_operation};
use crate::context::Context;
use crate::node_view::NodeView;
use crate::outbox::Outbox;

/// A leaver waits for a joiner's `Resume` until both spans have passed. They equal the time and the
/// blocks that the ledger allows a new voter for its first event.
const JOINER_TIMEOUT: Duration = Duration::from_secs(10);
const JOINER_TIMEOUT_PERIOD_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct PresenceCheck {
    /// Whether a `Join` or `Barrier` has been pending since the `Resume` became due.
    has_addition_probe: bool,
    /// The accounts with a recent `Join` or `Barrier` and no `Resume` since, and when this node stops waiting for each.
    joiner_deadlines: BTreeMap<AccountId, Instant>,
}

fn is_addition_checked_by_ledger(ledger: &Ledger) -> bool {
    ledger.roster().voters.len() > 2
}

impl PresenceCheck {
    /// Makes the next `Resume` need another check.
    pub fn reset_addition(&mut self) {
        self.has_addition_probe = false;
    }

    /// Returns whether this node may ask for an additional voter id, and wakes the group to find out.
    ///
    /// A roster of two depends on the voter that it adds, so it must not order the request after an outage, when this node
    /// may be gone.
    pub fn check_voters_before_addition(&mut self, context: &mut Context, outbox: &mut Outbox) -> bool {
        let roster = context.ledger.roster();
        if is_addition_checked_by_ledger(context.ledger)
            || roster.voters.len() == 1
            || roster.find_voter_by_key(&context.key).is_some()
        {
            return true;
        }
        let is_probe = |operation: &Operation| matches!(operation, Operation::Join(_) | Operation::Barrier { .. });
        let is_probe_pending = outbox.iter_operations(context.node().get_final_nonce()).any(is_probe);
        let had_probe = std::mem::replace(&mut self.has_addition_probe, true);
        if !is_probe_pending && !had_probe {
            let barrier = Operation::Barrier { salt: context.rng.random() };
            queue_operation(context.node(), outbox, barrier);
        }
        had_probe && !is_probe_pending
    }
}

impl Membership {
    /// Tracks the accounts that may be postponing their `Resume`: a joiner after its `Join`, and a returning member after its
    /// `Barrier`. An entry after this node's request to leave does not extend the wait.
    pub fn track_joiner(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        record: &LogRecord,
        period: Duration,
        is_leaving: bool,
    ) {
        let RecordBody::Entry(EntryRecord { account, operation, rejection: None, .. }) = &record.body else { return };
        let deadlines = &mut self.presence_check.joiner_deadlines;
        match operation {
            Operation::Join(_) | Operation::Barrier { .. } if !is_leaving && !ledger.is_customer(*account) => {
                deadlines.retain(|_, deadline| now < *deadline);
                deadlines.insert(*account, now + JOINER_TIMEOUT.max(period * JOINER_TIMEOUT_PERIOD_COUNT));
            }
            Operation::Resume { .. } | Operation::Suspend => _ = deadlines.remove(account),
            _ => {}
        }
    }

    /// Returns whether this voter must postpone its `Leave` for a joiner that is postponing its `Resume`. The ledger
    /// dissolves the group if every voter leaves before that `Resume` is applied.
    pub fn must_await_joiner(&self, NodeView { now, key, ledger, .. }: NodeView) -> bool {
        let is_expected = |(&id, &deadline): (&AccountId, &Instant)| {
            let membership = ledger.get_membership(id);
            now < deadline
                && membership.voter.is_none()
                && !membership.is_resuming
                && (ledger.get_account(id))
                    .is_some_and(|account| account.is_open() && !ledger.is_nonvoting_staff(&account.key))
        };
        !is_addition_checked_by_ledger(ledger)
            && ledger.roster().find_voter_by_key(&key).is_some()
            && self.presence_check.joiner_deadlines.iter().any(is_expected)
    }
}
