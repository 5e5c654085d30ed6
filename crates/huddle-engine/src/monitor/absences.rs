//! Which voters of an idle group have stopped answering their pings.
//!
//! Pings are unsigned, but a false absence only makes the group suspend its silent voters sooner.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, Roster, VoterId};

use super::{BASE_SILENCE_TIMEOUT, MAX_PING_COUNT};

/// After this long without an answer, a voter has probably left for good, and its suspension is no longer deferred.
const MAX_DEFERRAL: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Absences {
    /// The number of overheard pings in each voter's latest series, and the time of the last.
    overheard_pings: BTreeMap<VoterId, (u32, Instant)>,
    /// When this node's own pings to each voter timed out.
    timeouts: BTreeMap<VoterId, Instant>,
}

impl Absences {
    pub fn retain_voters(&mut self, roster: &Roster) {
        self.overheard_pings.retain(|&voter, _| roster.find_voter(voter).is_some());
        self.timeouts.retain(|&voter, _| roster.find_voter(voter).is_some());
    }

    pub fn record_overheard_ping(&mut self, now: Instant, voter: VoterId) {
        let (count, pinged_at) = self.overheard_pings.entry(voter).or_default();
        *count = if now - *pinged_at < BASE_SILENCE_TIMEOUT { count.saturating_add(1) } else { 1 };
        *pinged_at = now;
    }

    pub fn record_timeout(&mut self, now: Instant, voter: VoterId) {
        self.timeouts.insert(voter, now);
    }

    /// Returns whether most pings of a series to `voter` were needed, and it has not been heard since.
    pub fn is_absent(&self, voter: VoterId, heard_at: Option<Instant>) -> bool {
        let overheard = self.overheard_pings.get(&voter).filter(|(count, _)| 2 * count > MAX_PING_COUNT);
        overheard.map(|&(_, time)| time).max(self.timeouts.get(&voter).copied()) > heard_at
    }

    /// Returns when to report `voter`, if this node's pings to it have timed out and it has not been heard since.
    pub fn get_deferral_end(&self, voter: VoterId, heard_at: impl FnOnce() -> Option<Instant>) -> Option<Instant> {
        self.timeouts.get(&voter).filter(|&&time| Some(time) > heard_at()).map(|&time| time + MAX_DEFERRAL)
    }
}
