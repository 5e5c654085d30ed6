//! Divides a request among neighbors. Nobody overhears it, so each range goes to likely holders.

use std::collections::BTreeMap;

use huddle_types::PeerId;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::neighbors::Neighbors;
use crate::pool::Pool;
use crate::wire::{Request, RequestedRange};

/// Each part costs a frame in both directions. Further ranges go to the default holder.
const MAX_PART_COUNT: usize = 6;
/// A longer request asks one holder for each range. Its answers take airtime, and duplicates would delay them.
const MAX_REDUNDANT_EVENTS: usize = 6;
/// At high loss the first attempts, which ask one holder, would mostly fail.
const SKIPPED_ATTEMPT_COUNT: u32 = 2;

/// Returns the parts of `request` with their receivers. The default holder is the `source` of this node's pulls if it
/// has one, and otherwise the request's relay.
pub(super) fn split_request(
    request: Request,
    source: Option<PeerId>,
    is_loss_high: bool,
    neighbors: &Neighbors,
    pool: &Pool,
    rng: &mut impl Rng,
) -> Vec<(PeerId, Request)> {
    // A neighbor that is listed twice for a range gets two frames, which are lost independently.
    let mut parts: BTreeMap<(PeerId, usize), Vec<RequestedRange>> = BTreeMap::new();
    let default_holder = (source.or_else(|| neighbors.find_voter(request.relay)))
        .or_else(|| neighbors.list_matching(|_| true).choose(rng).copied());
    let Some(default_holder) = default_holder else { return Vec::new() };
    let event_count: usize = request.ranges.iter().map(|range| usize::from(range.length)).sum();
    for range in &request.ranges {
        let attempt_count = pool.missing.gaps.get(&range.first).map_or(1, |gap| gap.request_count);
        let attempt_count = attempt_count + if is_loss_high { SKIPPED_ATTEMPT_COUNT } else { 0 };
        let mut holders = list_holders(range, attempt_count, default_holder, neighbors, pool);
        if event_count > MAX_REDUNDANT_EVENTS && range.first.hash_prefix.is_empty() {
            holders = Vec::from_iter(holders.choose(rng).copied());
        }
        let count_earlier = |index: usize| holders[..index].iter().filter(|&&peer| peer == holders[index]).count();
        let mut keys: Vec<_> = (0..holders.len()).map(|index| (holders[index], count_earlier(index))).collect();
        keys.retain(|key| parts.len() < MAX_PART_COUNT || parts.contains_key(key));
        keys.extend(keys.is_empty().then_some((default_holder, 0)));
        keys.into_iter().for_each(|key| parts.entry(key).or_default().push(range.clone()));
    }
    if request.ranges.is_empty() {
        parts.insert((default_holder, 0), Vec::new());
    }
    parts.into_iter().map(|((peer, _), ranges)| (peer, Request { ranges, relay_limit: u8::MAX, ..request })).collect()
}

/// Lists the neighbors to ask for `range`, more with each attempt. The creator may be the only holder, but also gone or
/// dishonest. One side of a fork may have no honest holder but the substitute.
fn list_holders(
    range: &RequestedRange,
    attempt_count: u32,
    default_holder: PeerId,
    neighbors: &Neighbors,
    pool: &Pool,
) -> Vec<PeerId> {
    let find_holder = |voter: Option<_>| voter.and_then(|voter| neighbors.find_voter(voter)).unwrap_or(default_holder);
    let creator = Some(range.first.id.voter).filter(|&voter| !pool.forks.is_exposed(voter));
    let is_fork_side = creator.is_none() || !range.first.hash_prefix.is_empty();
    let (creator, substitute) = (find_holder(creator), find_holder(range.substitute));
    match attempt_count {
        0..=3 if is_fork_side => vec![substitute, default_holder],
        0 | 1 => vec![default_holder],
        2 => vec![creator],
        3 => vec![creator, substitute],
        _ => vec![creator, substitute, default_holder],
    }
}
