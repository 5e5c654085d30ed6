//! Postpones a `Resume` or `Leave` in a roster of one or two, where the ledger does not check which voters are present.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{AccountId, EntryRecord, Instant, LogRecord, Operation, RecordBody};
use rand::RngExt;

use crate::engine::Engine;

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

impl PresenceCheck {
    /// Makes the next `Resume` need another check.
    pub fn reset_addition(&mut self) {
        self.has_addition_probe = false;
    }
}

impl Engine {
    /// Tracks the accounts whose `Resume` [`Self::check_voters_before_addition`] may be postponing: a joiner after its `Join`,
    /// and a returning member after its `Barrier`. An entry after the leave request does not extend the wait.
    pub(in crate::engine) fn track_joiner(&mut self, record: &LogRecord) {
        let RecordBody::Entry(EntryRecord { account, operation, rejection: None, .. }) = &record.body else { return };
        let deadlines = &mut self.lifecycle.presence_check.joiner_deadlines;
        match operation {
            Operation::Join(_) | Operation::Barrier { .. }
                if !self.local.is_leaving && !self.ledger.is_customer(*account) =>
            {
                let timeout = JOINER_TIMEOUT.max(self.gossip.get_period() * JOINER_TIMEOUT_PERIOD_COUNT);
                deadlines.retain(|_, deadline| self.now < *deadline);
                deadlines.insert(*account, self.now + timeout);
            }
            Operation::Resume { .. } | Operation::Suspend => _ = deadlines.remove(account),
            _ => {}
        }
    }

    /// Returns whether this voter must postpone its `Leave` for a joiner that is postponing its `Resume`. The ledger
    /// dissolves the group if every voter leaves before that `Resume` is applied.
    pub(super) fn must_await_joiner(&self) -> bool {
        let is_expected = |(&id, &deadline): (&AccountId, &Instant)| {
            let membership = self.ledger.get_membership(id);
            self.now < deadline
                && membership.voter.is_none()
                && !membership.is_resuming
                && (self.ledger.get_account(id))
                    .is_some_and(|account| account.is_open() && !self.ledger.is_nonvoting_staff(&account.key))
        };
        !self.is_addition_checked_by_ledger()
            && self.ledger.roster().find_voter_by_key(&self.key).is_some()
            && self.lifecycle.presence_check.joiner_deadlines.iter().any(is_expected)
    }

    fn is_addition_checked_by_ledger(&self) -> bool {
        self.ledger.roster().voters.len() > 2
    }

    /// Returns whether this node may ask for an additional voter id, and wakes the group to find out.
    ///
    /// A roster of two depends on the voter that it adds, so it must not order the request after an outage, when this node
    /// may be gone.
    pub(super) fn check_voters_before_addition(&mut self) -> bool {
        // A sent `Join` wakes the group, so a ledger that still looks idle is a neighbor's old one.
        let is_join_unanswered = matches!(self.find_pending_membership_operation(), Some(Operation::Join(_)))
            && self.carry_schedule.get_attempt_count() > 0;
        if is_join_unanswered && self.link.is_broadcast() && !self.is_following_voters() {
            return false;
        }
        let roster = self.ledger.roster();
        let voter_count = roster.voters.len();
        if self.is_addition_checked_by_ledger() || voter_count == 1 || roster.find_voter_by_key(&self.key).is_some() {
            return true;
        }
        let is_probe = |operation: &Operation| matches!(operation, Operation::Join(_) | Operation::Barrier { .. });
        let is_probe_pending = self.outbox.iter_operations(self.get_final_nonce()).any(is_probe);
        let check = &mut self.lifecycle.presence_check;
        let had_probe = std::mem::replace(&mut check.has_addition_probe, true);
        if is_probe_pending {
            return false;
        }
        if !had_probe {
            let barrier = Operation::Barrier { salt: self.rng.random() };
            self.queue_operation(barrier);
        }
        had_probe
    }
}
