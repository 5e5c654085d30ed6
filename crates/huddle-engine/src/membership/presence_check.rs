//! Postpones a `Leave` from a small roster for the members whose `Resume` waits for its [probe](super::quorum_probe).

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_types::{AccountId, EntryRecord, Genesis, Instant, LogRecord, Operation, RecordBody};

use super::Membership;
use crate::node_view::NodeView;

/// A leaver waits for a joiner's `Resume` until both spans have passed. They equal the time and the
/// blocks that the ledger allows a new voter for its first event.
const JOINER_TIMEOUT: Duration = Duration::from_secs(10);
const JOINER_TIMEOUT_PERIOD_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct PresenceCheck {
    /// The accounts with a recent `Join` or `Barrier` and no `Resume` since, and when this node stops waiting for each.
    joiner_deadlines: BTreeMap<AccountId, Instant>,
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
        ledger.roster().voters.len() <= Genesis::DEFAULT_MIN_VOTERS.into()
            && ledger.roster().find_voter_by_key(&key).is_some()
            && self.presence_check.joiner_deadlines.iter().any(is_expected)
    }
}
