//! The clock by which purchases lapse. It counts elapsed time, and needs no two voters' clocks to agree.
//!
//! Each voter has an offset that maps its event timestamps to the group's clock. An event therefore tells the time even
//! as the first after an idle period, when the last block is old.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{AccountId, Event, Genesis, PurchaseTerms, Rejection, Roster, Sequence, TimestampMs, VoterId};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::execution::ensure;

/// A voter whose reading differs from the group's clock by more gets a new offset. It exceeds the usual ordering delay.
pub const CLOCK_TOLERANCE_S: u32 = 10;
/// A voter whose reading is further ahead of the last block has a block ordered before it answers a query.
pub const MAX_CLOCK_LEAD_S: u32 = 7 * 86_400;
/// From version 4 on, one block adds at most this, or a few corrections by decades would exhaust the clock's range. Such
/// a step passes every deadline that was derived from an earlier answer.
const MAX_STEP_S: u32 = MAX_CLOCK_LEAD_S + 86_400;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupClock {
    /// The reading at the last block. It never decreases.
    elapsed_s: u32,
    /// What to add to a voter's seconds since genesis, unless that is zero.
    offsets_s: BTreeMap<AccountId, i64>,
}

/// The event timestamps of the current block.
#[derive(Debug, Clone, Default)]
pub(crate) struct BlockTimes {
    /// The seconds since genesis in each voter's last event.
    samples_s: BTreeMap<AccountId, i64>,
    /// The group's clock according to the last event.
    event_clock_s: i64,
    /// The voters whose entry in [`LeadingEvents`] was followed by an event that does not lead.
    contradicted_voters: BTreeSet<VoterId>,
    /// For each voter, the voters whose last event of the earlier blocks, or a later one, its events cite.
    cited_voters: BTreeMap<VoterId, BTreeSet<VoterId>>,
    /// The voters with an event that was created after the group's clock reached its last reading. Any other event that is
    /// behind may have waited for the end of an outage.
    recent_voters: BTreeSet<VoterId>,
}

/// Each voter's first event that leads the group's clock by more than [`CLOCK_TOLERANCE_S`]. Its clock may have jumped, or
/// it may be the first to speak after an outage. Only another voter's later event tells which.
pub(crate) type LeadingEvents = BTreeMap<VoterId, Sequence>;

impl GroupClock {
    fn get_reading_s(&self, voter: AccountId, sample_s: i64) -> i64 {
        sample_s.saturating_add(self.offsets_s.get(&voter).copied().unwrap_or(0))
    }

    fn compute_lead_s(&self, voter: AccountId, sample_s: i64) -> i64 {
        self.get_reading_s(voter, sample_s).saturating_sub(self.elapsed_s.into())
    }

    /// Advances to the latest reading that an honest voter vouches for, and aligns the voters that disagree with it.
    pub fn finish_block(
        &mut self,
        genesis: &Genesis,
        roster: &Roster,
        times: BlockTimes,
        leading_events: &mut LeadingEvents,
    ) {
        let BlockTimes { samples_s, contradicted_voters, recent_voters, .. } = times;
        let mut readings_s: Vec<_> = samples_s.iter().map(|(&voter, &each)| self.get_reading_s(voter, each)).collect();
        readings_s.sort_unstable_by(|left, right| right.cmp(left));
        let Some(&reading_s) = readings_s.get(roster.voters.len().saturating_sub(1) / 3) else { return };
        let previous_s = self.elapsed_s;
        let max_reading_s = if genesis.is_v4() { i64::from(previous_s) + i64::from(MAX_STEP_S) } else { i64::MAX };
        for voter in roster.voters.iter().filter(|_| reading_s > max_reading_s) {
            let offset_s = self.offsets_s.entry(voter.account).or_default();
            *offset_s = offset_s.saturating_sub(reading_s - max_reading_s);
        }
        self.elapsed_s = reading_s.min(max_reading_s).clamp(previous_s.into(), u32::MAX.into()) as u32;
        // A block that ends an outage mixes events from before and after it.
        if self.elapsed_s - previous_s <= CLOCK_TOLERANCE_S {
            for voter in &roster.voters {
                let Some(&sample_s) = samples_s.get(&voter.account) else { continue };
                let lead_s = self.compute_lead_s(voter.account, sample_s);
                let proven_voters = if lead_s < 0 { &recent_voters } else { &contradicted_voters };
                let is_proven = !genesis.is_v5() || proven_voters.contains(&voter.id);
                if lead_s.unsigned_abs() > CLOCK_TOLERANCE_S.into() && is_proven {
                    self.offsets_s.insert(voter.account, i64::from(self.elapsed_s) - sample_s);
                }
            }
        }
        leading_events.retain(|&id, _| {
            let is_leading = |account| {
                samples_s
                    .get(&account)
                    .is_none_or(|&each| self.compute_lead_s(account, each) > CLOCK_TOLERANCE_S.into())
            };
            roster.find_voter(id).is_some_and(|voter| is_leading(voter.account))
        });
        self.offsets_s.retain(|&account, _| roster.voters.iter().any(|voter| voter.account == account));
    }
}

impl Ledger {
    fn compute_sample_s(&self, timestamp_ms: TimestampMs) -> i64 {
        (timestamp_ms / 1000) as i64 - (self.genesis.created_ms / 1000) as i64
    }

    /// Returns the group's clock at the last block.
    pub fn get_block_clock_s(&self) -> u32 {
        self.state.extension.clock.elapsed_s
    }

    /// Returns the group's clock at the moment when the wall clock of `voter` reads `timestamp_ms`.
    pub fn get_voter_clock_s(&self, voter: AccountId, timestamp_ms: TimestampMs) -> i64 {
        self.state.extension.clock.get_reading_s(voter, self.compute_sample_s(timestamp_ms))
    }

    /// Records the timestamp of the event that executes next.
    pub(crate) fn record_event_time(&mut self, creator: AccountId, event: &Event) {
        let timestamp_ms = event.body().timestamp_ms;
        if self.genesis.is_v3() && !self.state.is_dissolved {
            self.block_times.samples_s.insert(creator, self.compute_sample_s(timestamp_ms));
            self.block_times.event_clock_s = self.get_voter_clock_s(creator, timestamp_ms);
        }
        if self.genesis.is_v5() && !self.state.is_dissolved {
            let is_leading =
                self.block_times.event_clock_s > i64::from(self.get_block_clock_s()) + i64::from(CLOCK_TOLERANCE_S);
            let leading_events = &mut self.state.v5_extension.leading_events;
            if is_leading {
                leading_events.entry(event.id().voter).or_insert(event.id().sequence);
            } else {
                let parents = event.body().parents.iter().map(|parent| parent.id);
                let cited =
                    parents.filter(|id| leading_events.get(&id.voter).is_some_and(|&first| first <= id.sequence));
                self.block_times.contradicted_voters.extend(cited.map(|id| id.voter));
            }
            if self.block_times.event_clock_s < self.get_block_clock_s().into() {
                self.record_citations(event);
            }
        }
    }

    /// Adds the creator of `event` to [`BlockTimes::recent_voters`] once its events follow the ordered events of all but `f`
    /// voters. Those include one of the `f + 1` that vouched for the clock's last reading.
    fn record_citations(&mut self, event: &Event) {
        let (creator, frontier, voters) = (event.id().voter, &self.state.ordering.frontier, &self.roster.voters);
        let get_ordered_sequence = |voter| frontier.get(&voter).copied().unwrap_or(0);
        let cited_voters = self.block_times.cited_voters.entry(creator).or_default();
        let parents = event.body().parents.iter().map(|parent| parent.id);
        cited_voters.extend(parents.filter(|id| id.sequence >= get_ordered_sequence(id.voter)).map(|id| id.voter));
        let uncited =
            voters.iter().filter(|voter| get_ordered_sequence(voter.id) > 0 && !cited_voters.contains(&voter.id));
        if uncited.count() <= voters.len().saturating_sub(1) / 3 {
            self.block_times.recent_voters.insert(creator);
        }
    }

    /// Checks `deadline_s` against the time of the executing event and of the last block.
    pub(crate) fn check_deadline(&self, deadline_s: u32) -> Result<(), Rejection> {
        let remaining_s = i64::from(deadline_s) - self.block_times.event_clock_s;
        let max_remaining_s = i64::from(PurchaseTerms::MAX_TIMEOUT_S + CLOCK_TOLERANCE_S);
        let is_in_time = (0..=max_remaining_s).contains(&remaining_s) && self.get_block_clock_s() <= deadline_s;
        ensure(is_in_time, Rejection::Lapsed)
    }
}
