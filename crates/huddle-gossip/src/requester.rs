//! Decides when to request missing events, and from whom.

use std::time::Duration;

use huddle_types::{EventId, Hash, Instant, VoterId};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustc_hash::FxHashSet;

use crate::coding::Coder;
use crate::pacer::Pacer;
use crate::pool::{Gap, Pool};
use crate::wire::{Detail, Frame, ParentHint, Request, RequestedRange};

/// A gap is abandoned after this many requests, until a peer names the event again.
const MAX_REQUESTS_PER_GAP: u32 = 6;
/// After this many requests, an answer that does not parse makes the next one ask for the explicit form.
const MAX_UNREADABLE_ATTEMPTS: u32 = 2;
/// With more gaps than this, waiting for repair data that covers them is much cheaper than a request.
const MAX_PROMPT_GAPS: usize = 16;
/// How many events of creators that are out of range a relay is asked for at once.
const MAX_RELAYED_EVENTS: usize = 32;
const MAX_LEAD_ATTEMPTS: u32 = 3;
const IN_RANGE_WINDOW: Duration = Duration::from_secs(2);
/// The limit for a subscriber, whose relay answers alone.
pub(crate) const MAX_EVENTS_FROM_RELAY: u8 = 96;
/// An upper bound on the encoded size of a range without a hash prefix.
const RANGE_BYTES: usize = 14;

/// Returns when `gap` is next requested.
fn get_due_time(gap: &Gap, gap_count: usize, pacer: &Pacer) -> Instant {
    let round_trip = pacer.get_answer_time();
    match (gap.request_count, gap.detail) {
        // A copy of a later turn can overtake the event.
        (0, Detail::Compact) if !pacer.expects_repair() => gap.updated_at + round_trip / 2 + pacer.get_event_interval(),
        // Coded repair gets its chance for as long as it makes progress.
        (0, Detail::Compact) => {
            let is_covered = gap.updated_at - gap.expected_at + round_trip < pacer.get_window();
            let timeout = if gap_count > MAX_PROMPT_GAPS && is_covered {
                pacer.get_period() + 2 * round_trip
            } else {
                round_trip / 2
            };
            (gap.updated_at + timeout + 8 * pacer.get_event_interval()).min(gap.expected_at + Frame::MAX_LAG)
        }
        // The creator of an ambiguous event lists the sides that it cited in its next frame.
        (0, Detail::HashPrefixes) if gap.awaits_sides => gap.updated_at + pacer.get_period() + round_trip,
        (0, _) => gap.updated_at + round_trip / 2,
        // Each node's own share bounds its unicast requests, and nobody else's request brings the event meanwhile.
        (count, _) if pacer.unicast.is_some() => gap.updated_at + round_trip.mul_f64(1.0 + 0.25 * f64::from(count)),
        (count, _) => gap.updated_at + round_trip.mul_f64(1.0 + 0.25 * f64::from(count * count)),
    }
}

/// Returns the earliest time at which [`build_request`] has work.
pub(crate) fn get_next_request_time(pool: &Pool, pacer: &Pacer) -> Option<Instant> {
    pool.missing.gaps.values().map(|gap| get_due_time(gap, pool.missing.gaps.len(), pacer)).min()
}

/// Returns the age of the oldest missing event that has left the usual coding window without an equation.
pub(crate) fn measure_lag(now: Instant, pool: &Pool, coder: &Coder, pacer: &Pacer) -> Duration {
    let pivots: FxHashSet<EventId> = coder.iter_pivots().collect();
    let gaps =
        pool.missing.gaps.iter().filter(|(hint, gap)| gap.detail == Detail::Compact && !pivots.contains(&hint.id));
    let ages = gaps.map(|(_, gap)| now - gap.expected_at);
    ages.filter(|age| (pacer.get_base_window()..Frame::MAX_LAG).contains(age)).max().unwrap_or_default()
}

/// Builds a request of about `max_bytes` at most for the gaps that are due.
pub(crate) fn build_request(
    now: Instant,
    pool: &mut Pool,
    coder: &Coder,
    pacer: &Pacer,
    max_bytes: usize,
    rng: &mut impl Rng,
) -> Option<(Vec<RequestedRange>, u8)> {
    let pivots: FxHashSet<EventId> = coder.iter_pivots().collect();
    let mut ranges: Vec<RequestedRange> = Vec::new();
    let mut abandoned: Vec<ParentHint> = Vec::new();
    let mut max_request_count = 0;
    let gap_count = pool.missing.gaps.len();
    let mut response_bytes = 0;
    // Events verify in order, so each voter's earliest gaps go first. Those of one voter then cannot crowd out the rest.
    let due_gaps = pool.missing.gaps.iter_mut().filter(|(_, gap)| get_due_time(gap, gap_count, pacer) <= now);
    let mut ranked_gaps = Vec::from_iter(due_gaps.scan((None, 0), |(voter, rank), (hint, gap)| {
        *rank = if voter.replace(hint.id.voter) == Some(hint.id.voter) { *rank + 1 } else { 0 };
        Some((*rank, hint, gap))
    }));
    ranked_gaps.sort_by_key(|&(rank, ..)| rank);
    ranked_gaps.truncate(if pacer.has_relay { MAX_EVENTS_FROM_RELAY.into() } else { usize::MAX });
    for (_, hint, gap) in ranked_gaps {
        if gap.request_count >= MAX_REQUESTS_PER_GAP {
            abandoned.push(hint.clone());
            continue;
        }
        // The explicit form needs no roster.
        if gap.request_count >= MAX_UNREADABLE_ATTEMPTS && pool.missing.unreadable_answer_at > gap.updated_at {
            gap.detail = gap.detail.max(Detail::HashPrefixes);
        }
        // An event with an equation is solved by the arrival of the others, so the first request leaves it out.
        if gap.request_count > 0 || !pivots.contains(&hint.id) {
            let event_bytes = gap.detail.estimate_bytes(pool.table.get_voters().len());
            if response_bytes + event_bytes > Request::MAX_RESPONSE_BYTES {
                break;
            }
            if !append_event(&mut ranges, max_bytes.div_ceil(RANGE_BYTES), hint, gap.detail) {
                continue;
            }
            response_bytes += event_bytes;
        }
        gap.request_count += 1;
        gap.updated_at = now;
        max_request_count = max_request_count.max(gap.request_count);
    }
    let ahead = list_voters_ahead(pool);
    for range in &mut ranges {
        range.substitute = select_substitute(now, pool, &range.first, &ahead);
    }
    abandoned.iter().for_each(|hint| pool.abandon_gap(now, hint));
    // The relay serves the first ranges, and all requesters overhear it, so they should ask for different ones.
    ranges.shuffle(rng);
    let in_range = list_voters_in_range(pool);
    let is_relayed = |range: &RequestedRange| !in_range.contains(&range.first.id.voter);
    ranges.sort_by_key(|range| !is_relayed(range));
    let relayed_count: usize =
        ranges.iter().filter(|range| is_relayed(range)).map(|range| usize::from(range.length)).sum();
    tracing::trace!(gap_count, range_count = ranges.len(), max_request_count, "requesting events");
    (!ranges.is_empty()).then_some((ranges, relayed_count.min(MAX_RELAYED_EVENTS) as u8 + (1 << max_request_count)))
}

/// Lists the voters for which `get_time` is about the latest.
fn list_latest_voters(pool: &Pool, get_time: impl Fn(VoterId) -> Option<Instant>) -> Vec<VoterId> {
    let times = || pool.table.get_voters().iter().filter_map(|&voter| Some((get_time(voter)?, voter)));
    let latest = times().max().unwrap_or_default().0;
    times().filter(|&(time, _)| latest - time < IN_RANGE_WINDOW).map(|(_, voter)| voter).collect()
}

fn list_voters_in_range(pool: &Pool) -> Vec<VoterId> {
    list_latest_voters(pool, |voter| pool.peers.get_heard_at(voter))
}

/// Lists the voters that probably hold what this node lacks.
pub(crate) fn list_voters_ahead(pool: &Pool) -> Vec<VoterId> {
    list_latest_voters(pool, |voter| pool.peers.get_lead_time(voter))
}

/// Returns the voter that answers for a creator that is a forker, a suspect, or has not answered before. It changes
/// with each attempt, and is the same for all requesters with the same view.
fn select_substitute(now: Instant, pool: &Pool, hint: &ParentHint, ahead: &[VoterId]) -> Option<VoterId> {
    let is_in_range = |voter| pool.peers.get_heard_at(voter).is_some_and(|heard_at| now - heard_at < IN_RANGE_WINDOW);
    let is_reliable =
        |&voter: &VoterId| is_in_range(voter) && pool.peers.is_voter_trusted(voter) && !pool.forks.is_exposed(voter);
    let creator = hint.id.voter;
    let attempt_index = pool.missing.gaps.get(hint)?.request_count.checked_sub(1 + u32::from(is_reliable(&creator)))?;
    let mut candidates = pool.forks.list_holders(hint);
    if candidates.is_empty() {
        candidates = pool.list_citing_voters(hint.id);
        // A new voter is bound to no peer until one of its events verifies.
        let was_heard = |voter| {
            pool.peers.get_heard_at(voter).is_none()
                && pool.table.get_chain(voter).is_some_and(|chain| chain.direct_at.is_some())
        };
        candidates.retain(|&voter| (is_in_range(voter) || was_heard(voter)) && !pool.forks.is_exposed(voter));
    }
    // Later attempts turn to all voters, in case those that claim to be ahead are dishonest.
    for voters in [if attempt_index < MAX_LEAD_ATTEMPTS { ahead } else { &[] }, pool.table.get_voters()] {
        if candidates.is_empty() {
            candidates = voters.iter().copied().filter(|&voter| voter != creator).filter(is_reliable).collect();
        }
    }
    // Rendezvous hashing: views that differ in a few candidates mostly still agree.
    candidates.sort_by_cached_key(|voter| Hash::compute("huddle/substitute", &(voter, creator, &hint.hash_prefix)));
    candidates.get((attempt_index as usize).checked_rem(candidates.len())?).copied()
}

/// Adds `hint` to `ranges`. Returns false if that would take more than `max_range_count` ranges.
fn append_event(ranges: &mut Vec<RequestedRange>, max_range_count: usize, hint: &ParentHint, detail: Detail) -> bool {
    let is_continued = |range: &&mut RequestedRange| {
        let next = EventId { sequence: range.first.id.sequence.saturating_add(range.length.into()), ..range.first.id };
        range.first.hash_prefix.is_empty() && *hint == next.into() && range.detail == detail && range.length < u8::MAX
    };
    if let Some(range) = ranges.iter_mut().find(is_continued) {
        range.length += 1;
    } else if ranges.len() < max_range_count {
        ranges.push(RequestedRange { first: hint.clone(), length: 1, detail, substitute: None });
    } else {
        return false;
    }
    true
}

/// Addresses a request to a random voter, preferably one that is in range and ahead of this node.
pub(crate) fn address_request(
    pool: &Pool,
    own_voter: Option<VoterId>,
    (ranges, relay_limit): (Vec<RequestedRange>, u8),
    rng: &mut impl Rng,
) -> Option<Request> {
    const IN_RANGE_WEIGHT: u32 = 16;
    const LEAD_WEIGHT: u32 = 16;
    let others: Vec<VoterId> = pool.table.get_voters().iter().copied().filter(|&id| Some(id) != own_voter).collect();
    let in_range = list_voters_in_range(pool);
    let ahead = list_voters_ahead(pool);
    let relay = *others
        .choose_weighted(rng, |&voter| {
            let is_ahead = !ranges.is_empty() && ahead.contains(&voter);
            let weight =
                if is_ahead { LEAD_WEIGHT } else { 1 } * if in_range.contains(&voter) { IN_RANGE_WEIGHT } else { 1 };
            if pool.peers.is_voter_trusted(voter) { weight } else { 1 }
        })
        .ok()?;
    Some(Request { epoch: pool.table.epoch, relay, relay_limit, ranges })
}
