//! Predicts the order in which voters create their next events, so that no slot waits for a later event.
//!
//! Timestamps are too coarse for this, and clocks are not synchronized. Instead, an event's creation time is
//! estimated as the mean of its parents' times plus a delay that is common to all voters. Old parents make it look early,
//! which delays all later slots, so it counts as later if the events that cite it show that. The result affects only
//! latency, but all nodes must compute the same one, so it uses only ordered events and integer arithmetic.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_types::{Event, EventId, GroupVersion, OrderingState, VoterId};

use crate::scope::Scope;
use crate::voter_set::{VoterIndex, VoterSet};

/// The time between two events of one voter, in the unit of [`OrderingState::turn_offsets`].
const PERIOD: i64 = 1024;

/// Bounds the effect of a reference that is very old, or far ahead, on an estimate.
const MAX_SEQUENCE_DISTANCE: i64 = 8;

/// Each block corrects an offset by its error divided by this.
const SMOOTHING_DIVISOR: i64 = 4;

/// An event that is later by more than this follows a skipped turn. Old parents can only make an event look early.
const MAX_SMOOTHED_ERROR: i64 = PERIOD * 5 / 8;

/// Offsets are relative to their median. A lower one belongs to a voter that lags and so cites old parents. The time of
/// its next event is unknown, so it ranks as late.
const MIN_PLAUSIBLE_OFFSET: i64 = -PERIOD * 7 / 8;

/// With fewer citations of a voter, one of them would set their lower quartile.
const MIN_CITATION_COUNT: usize = 4;

fn list_offsets(scope: &Scope, state: &OrderingState) -> Vec<Option<i64>> {
    scope.voter_ids.iter().map(|id| state.turn_offsets.get(id).map(|&offset| i64::from(offset))).collect()
}

/// Returns the slots of the primary election: at least a quorum of voters, by increasing offset.
///
/// A voter has no slot if it has no offset, or if its candidate is expected after another voter's second event. Its
/// events are then ordered as ancestors of other candidates, or in the next block.
pub(crate) fn compute_slot_order(scope: &Scope, state: &OrderingState) -> Vec<VoterIndex> {
    let mut offsets = list_offsets(scope, state);
    for offset in offsets.iter_mut().flatten().filter(|offset| **offset < MIN_PLAUSIBLE_OFFSET) {
        *offset = PERIOD - *offset;
    }
    let mut slots: Vec<VoterIndex> = (0..scope.voter_count()).collect();
    slots.sort_by_key(|&voter| offsets[voter].unwrap_or(i64::MAX));
    let sorted_offsets: Vec<i64> = slots.iter().filter_map(|&voter| offsets[voter]).collect();
    if sorted_offsets.len() >= scope.quorum {
        let slot_count = sorted_offsets.partition_point(|&offset| offset <= sorted_offsets[0] + PERIOD);
        slots.truncate(slot_count.max(scope.quorum));
    }
    slots
}

/// The creation times that the offsets from before a block predict.
struct Predictor<'a> {
    scope: &'a Scope,
    offsets: Vec<Option<i64>>,
}

impl Predictor<'_> {
    fn predict_time(&self, id: EventId) -> Option<i64> {
        let voter = self.scope.find_voter(id.voter)?;
        let distance = i64::from(id.sequence) - i64::from(self.scope.frontier[voter]);
        Some(self.offsets[voter]? + distance.clamp(-MAX_SEQUENCE_DISTANCE, MAX_SEQUENCE_DISTANCE) * PERIOD)
    }

    fn compute_mean_parent_time(&self, event: &Event) -> Option<i64> {
        let other_parents = event.body().parents.iter().filter(|parent| parent.id.voter != event.id().voter);
        let times = other_parents.filter_map(|parent| self.predict_time(parent.id));
        let (sum, count) = times.fold((0, 0), |(sum, count), time| (sum + time, count + 1));
        i64::checked_div(sum, count)
    }

    /// Returns, for each voter that enough of `events` cite, how much later than other voters' its events are cited.
    ///
    /// A voter's delay is the lower quartile of the predicted times from its event to a citing one. Lagging and dishonest
    /// voters cite old events, and would move a median.
    fn compute_citation_errors(&self, events: &[Option<Arc<Event>>]) -> Vec<Option<i64>> {
        let mut delays = Vec::from_iter(self.offsets.iter().map(|_| Vec::with_capacity(events.len())));
        for event in events.iter().flatten() {
            let Some(time) = self.predict_time(event.id()) else { continue };
            for parent in event.body().parents.iter().filter(|parent| parent.id.voter != event.id().voter) {
                if let Some((voter, parent_time)) =
                    self.scope.find_voter(parent.id.voter).zip(self.predict_time(parent.id))
                {
                    delays[voter].push(time - parent_time);
                }
            }
        }
        let compute_quartile = |mut delays: Vec<i64>| {
            let index = delays.len() / 4;
            (delays.len() >= MIN_CITATION_COUNT).then(|| *delays.select_nth_unstable(index).1)
        };
        let quartiles = Vec::from_iter(delays.into_iter().map(compute_quartile));
        let typical_delay = compute_median(quartiles.iter().flatten().copied());
        quartiles.into_iter().map(|delay| Some(delay? - typical_delay)).collect()
    }
}

fn compute_median(values: impl Iterator<Item = i64>) -> i64 {
    let mut values: Vec<i64> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}

/// Returns the offsets after a block that ordered each voter's events up to its element of `frontier_events`.
///
/// A voter in `empty_slots` loses its offset until a later block orders one of its events that shows when it was created.
pub(crate) fn estimate_turn_offsets(
    scope: &Scope,
    previous: &OrderingState,
    frontier_events: &[Option<Arc<Event>>],
    empty_slots: VoterSet,
    version: GroupVersion,
) -> BTreeMap<VoterId, i16> {
    let predictor = Predictor { scope, offsets: list_offsets(scope, previous) };
    let samples: Vec<(VoterIndex, Option<i64>, Option<i64>)> = (frontier_events.iter().enumerate())
        .filter_map(|(voter, event)| Some((voter, event.as_ref()?)))
        .map(|(voter, event)| (voter, predictor.predict_time(event.id()), predictor.compute_mean_parent_time(event)))
        .collect();
    let delay =
        compute_median(samples.iter().filter_map(|&(_, predicted, parent_time)| Some(predicted? - parent_time?)));

    let citation_errors =
        predictor.compute_citation_errors(if version >= GroupVersion::V5 { frontier_events } else { &[] });

    let mut offsets = predictor.offsets;
    let has_quorum = offsets.iter().flatten().count() >= scope.quorum;
    for (voter, predicted, parent_time) in samples {
        // A voter that cites nobody could otherwise get a slot, and be late for it, in every second block.
        if version >= GroupVersion::V4 && has_quorum && predicted.or(parent_time).is_none() {
            continue;
        }
        let observed = parent_time.map(|time| time + delay).or(predicted).unwrap_or(PERIOD);
        let predicted = predicted.unwrap_or(observed);
        let error = observed - predicted;
        // Citations never lower the estimate, so other voters cannot move a slot ahead of its candidate.
        let correction = citation_errors[voter].unwrap_or(error).max(error) / SMOOTHING_DIVISOR;
        offsets[voter] = Some(if error > MAX_SMOOTHED_ERROR { observed } else { predicted + correction });
    }
    for voter in empty_slots.iter() {
        offsets[voter] = None;
    }
    let origin = compute_median(offsets.iter().flatten().copied());
    let limit = MAX_SEQUENCE_DISTANCE * PERIOD;
    (scope.voter_ids.iter().zip(offsets))
        .filter_map(|(&id, offset)| Some((id, (offset? - origin).clamp(-limit, limit) as i16)))
        .collect()
}
