//! Decides which voters this voter reports as silent.
//!
//! Silence is counted in *rounds*. A round ends at an own turn once a majority of the roster has been heard since the
//! last one, so the count stands still while the group is idle, the channel is congested or this node is out of range.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, VoterId, get_quorum};

/// The total duration of the rounds that a voter must miss.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(720);
/// The same for a voter whose events arrive by pulls or relays. Each hop can lose one, which then hides the later ones.
const INDIRECT_SILENCE_TIMEOUT: Duration = Duration::from_millis(2880);
/// A longer round counts as this long, so a voter must also miss three rounds.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(240);

#[derive(Default)]
pub(crate) struct SilenceDetector {
    round_started_at: Instant,
    /// The duration of the consecutive rounds that each voter has missed.
    silences: BTreeMap<VoterId, Duration>,
}

impl SilenceDetector {
    /// Records an own turn, and returns the voters to report in it. `last_heard` lists the whole roster, and
    /// `is_direct` tells whose turns this node receives.
    pub fn record_turn(
        &mut self,
        now: Instant,
        last_heard: &[(VoterId, Option<Instant>)],
        is_direct: impl Fn(VoterId) -> bool,
    ) -> Vec<VoterId> {
        let unheard = last_heard.iter().filter(|(_, heard_at)| *heard_at <= Some(self.round_started_at));
        self.silences =
            unheard.map(|(voter, _)| (*voter, self.silences.get(voter).copied().unwrap_or_default())).collect();
        if 2 * self.silences.len() < last_heard.len() {
            let duration = (now - std::mem::replace(&mut self.round_started_at, now)).min(MAX_ROUND_DURATION);
            self.silences.values_mut().for_each(|silence| *silence += duration);
        }
        let get_timeout = |voter| if is_direct(voter) { SILENCE_TIMEOUT } else { INDIRECT_SILENCE_TIMEOUT };
        let silent = self.silences.iter().filter(|&(&voter, &silence)| silence >= get_timeout(voter));
        let voters = Vec::from_iter(silent.map(|(&voter, _)| voter));
        // Without a quorum the report would be ordered only after the silent voters have returned.
        if voters.len() + get_quorum(last_heard.len()) <= last_heard.len() { voters } else { Vec::new() }
    }

    /// Reports `voter` from now on, until it is heard.
    pub fn mark_silent(&mut self, now: Instant, voter: VoterId) {
        self.round_started_at = now;
        self.silences.insert(voter, INDIRECT_SILENCE_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first of 100 turns that reports a voter, in a roster of 10 whose last `silent_count` are never heard.
    fn find_reporting_turn(period_ms: u64, silent_count: u32) -> Option<u64> {
        let mut detector = SilenceDetector::default();
        (1..=100).find(|turn| {
            let now = Instant(turn * period_ms * 1000);
            let last_heard = Vec::from_iter((0..10).map(|id| (VoterId(id), (id + silent_count < 10).then_some(now))));
            !detector.record_turn(now, &last_heard, |_| true).is_empty()
        })
    }

    #[test]
    fn report_needs_the_timeout_and_three_rounds() {
        assert_eq!([20, 240, 60_000].map(|period_ms| find_reporting_turn(period_ms, 1)), [Some(36), Some(3), Some(3)]);
    }

    #[test]
    fn report_of_a_voter_behind_a_relay_needs_twelve_rounds() {
        let mut detector = SilenceDetector::default();
        let reporting_turn = (1..=100).find(|turn| {
            let now = Instant(turn * 300_000);
            let last_heard = Vec::from_iter((0..10).map(|id| (VoterId(id), (id < 9).then_some(now))));
            !detector.record_turn(now, &last_heard, |_| false).is_empty()
        });
        assert_eq!(reporting_turn, Some(12));
    }

    #[test]
    fn node_without_a_quorum_reports_nobody() {
        assert_eq!(
            [0, 3, 4, 9].map(|silent_count| find_reporting_turn(240, silent_count)),
            [None, Some(3), None, None]
        );
    }
}
