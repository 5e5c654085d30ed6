//! Whether a quorum of a stall's voters is in range, and what the group's clock reads.
//!
//! An [`Open`] is sealed with the staff's key and not signed. A false one can make a customer sign a purchase that then
//! lapses or waits, but never changes a result.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, ResultShare, get_quorum};

use crate::frame::{Open, Service, VoterSet};

/// For how long after hearing a quorum a customer signs and sends requests.
pub const PRESENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The answers of one round count together for this long.
const ROUND_DURATION: Duration = Duration::from_secs(4);
/// How far the clock of a new share may differ from the extrapolated one: two truncations to whole seconds.
const SHARE_CLOCK_TOLERANCE_S: u32 = 2;

/// What a customer knows of a stall at one moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StallState {
    /// No quorum was heard within [`PRESENCE_TIMEOUT`].
    Unheard,
    /// A purchase may be signed now.
    Available {
        /// The group's clock, from which its deadline counts.
        clock_s: u32,
    },
    /// The stall is in range, and asks new customers to wait.
    Overloaded,
    /// The stall takes no purchase any more.
    Dissolved,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    clock_s: u32,
}

impl Reading {
    fn extrapolate(self, now: Instant) -> u32 {
        self.clock_s.saturating_add((now - self.at).as_secs().try_into().unwrap_or(u32::MAX))
    }
}

#[derive(Default)]
pub(crate) struct Presence {
    round: u8,
    round_started_at: Option<Instant>,
    opens: BTreeMap<u8, (Open, Instant)>,
    reading: Option<Reading>,
    /// When a quorum was last heard, and what it said.
    confirmation: Option<(Instant, Service)>,
    /// The longest sales index that a verified share has shown.
    index_length: u32,
    /// The voters of the last completed round.
    heard_voters: Vec<u8>,
    /// When each voter's last verified share arrived.
    share_times: BTreeMap<u8, Instant>,
    voter_count: Option<usize>,
    expected_wait: Duration,
}

/// Returns the upper median of `values`, which must not be empty.
fn get_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    let index = values.len() / 2;
    *values.select_nth_unstable(index).1
}

impl Presence {
    /// Returns the round for a query that is sent at `now`, and the voters that have answered it.
    pub fn prepare_round(&mut self, now: Instant) -> (u8, VoterSet) {
        if self.round_started_at.is_none_or(|time| now - time >= ROUND_DURATION) {
            (self.round, self.round_started_at) = (self.round.wrapping_add(1), Some(now));
            self.opens.clear();
        }
        (self.round, self.opens.keys().copied().collect())
    }

    /// Returns whether `round` is that of the latest queries, and no quorum has answered it yet.
    pub fn is_current_round(&self, round: u8) -> bool {
        round == self.round && self.round_started_at.is_some()
    }

    /// Returns whether the voter `index` has answered the latest round.
    pub fn has_open(&self, index: u8) -> bool {
        self.opens.contains_key(&index)
    }

    /// Records `open`, and returns whether it completes a quorum.
    pub fn handle_open(&mut self, now: Instant, open: &Open) -> bool {
        if open.round != self.round || self.round_started_at.is_none_or(|time| now - time >= ROUND_DURATION) {
            return false;
        }
        self.opens.insert(open.voter_index, (open.clone(), now));
        let opens = || self.opens.values().map(|(open, _)| open);
        let voter_count = usize::from(get_median(opens().map(|open| open.voter_count)));
        self.voter_count = Some(voter_count);
        self.expected_wait = Duration::from_millis(get_median(opens().map(|open| open.expected_wait_ms)).into());
        let is_vouched = open.is_quorum_present && open.service != Service::Dissolved;
        if !is_vouched && self.opens.len() < get_quorum(voter_count) {
            return false;
        }
        let readings =
            self.opens.values().map(|&(ref open, at)| Reading { at, clock_s: open.clock_s }.extrapolate(now));
        // The median of fewer than a quorum may be the clock of a voter that has not vouched because it leads.
        let clock_s = if self.opens.len() < get_quorum(voter_count) { open.clock_s } else { get_median(readings) };
        self.reading = Some(Reading { at: now, clock_s });
        self.confirmation = Some((now, get_median(opens().map(|open| open.service))));
        (self.heard_voters, self.round_started_at) = (self.opens.keys().copied().collect(), None);
        true
    }

    /// Returns whether `share`, if authentic, shows that the group has just ordered a sale, and that is news.
    pub fn is_confirmed_by(&self, now: Instant, share: &ResultShare) -> bool {
        let is_recent = |reading: Reading| share.clock_s.abs_diff(reading.extrapolate(now)) <= SHARE_CLOCK_TOLERANCE_S;
        let is_renewable = |(time, service)| service == Service::Available && now - time >= PRESENCE_TIMEOUT / 4;
        self.confirmation.is_some_and(is_renewable)
            && share.mark.length > self.index_length
            && self.reading.is_some_and(is_recent)
    }

    /// Records a verified `share`. The first one only shows the length that later ones must exceed.
    pub fn handle_share(&mut self, now: Instant, share: &ResultShare) {
        if self.index_length > 0 && self.is_confirmed_by(now, share) {
            self.confirmation = Some((now, Service::Available));
        }
        self.index_length = self.index_length.max(share.mark.length);
        self.share_times.insert(share.signer_index, now);
    }

    pub fn get_state(&self, now: Instant) -> StallState {
        match (self.confirmation.filter(|&(time, _)| now - time < PRESENCE_TIMEOUT), self.get_clock_s(now)) {
            (Some((_, Service::Available)), Some(clock_s)) => StallState::Available { clock_s },
            (Some((_, Service::Overloaded)), _) => StallState::Overloaded,
            (Some((_, Service::Dissolved)), _) => StallState::Dissolved,
            _ => StallState::Unheard,
        }
    }

    /// Ends the presence, because the group's clock may have jumped since its reading.
    pub fn expire_confirmation(&mut self) {
        self.confirmation.take_if(|(_, service)| *service == Service::Available);
    }

    /// Returns whether the stall had dissolved when it was last heard.
    pub fn is_dissolved(&self) -> bool {
        matches!(self.confirmation, Some((_, Service::Dissolved)))
    }

    /// Returns when [`Self::get_state`] becomes [`StallState::Unheard`].
    pub fn get_expiry(&self) -> Instant {
        self.confirmation.map_or(Instant::default(), |(time, _)| time + PRESENCE_TIMEOUT)
    }

    /// Returns the group's clock, however long ago it was read.
    pub fn get_clock_s(&self, now: Instant) -> Option<u32> {
        self.reading.map(|reading| reading.extrapolate(now))
    }

    /// Records the time from a request to its first share. At a busy stall a customer gets no further [`Open`].
    pub fn record_wait(&mut self, wait: Duration) {
        if self.has_several_voters() {
            self.expected_wait = (self.expected_wait + wait.min(ROUND_DURATION) * 3 / 2) / 2;
        }
    }

    /// Lists the voters that have just sent a share, or else those of the last round. At a busy stall one voter's [`Open`]
    /// completes a round, and that voter must not carry all requests of a frequent payer.
    pub fn list_heard_voters(&self, now: Instant) -> Vec<u8> {
        let recent = self.share_times.iter().filter(|&(_, &time)| now - time < PRESENCE_TIMEOUT);
        let voters = Vec::from_iter(recent.map(|(&index, _)| index));
        if voters.len() > self.heard_voters.len() { voters } else { self.heard_voters.clone() }
    }

    pub fn has_several_voters(&self) -> bool {
        self.voter_count > Some(1)
    }

    pub fn get_expected_wait(&self) -> Duration {
        self.expected_wait
    }
}
