//! Describes what a node has received in a pull, and finds the events that the sender of a pull lacks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use huddle_types::{Event, EventId, Sequence, VoterId};

use crate::pool::Pool;
use crate::wire::{Detail, Pull, PullKind};

/// A low byte of a sequence that is at most this far above the own one is from a peer that is ahead.
const MAX_PULL_LEAD: u8 = 64;
/// An upper bound on a frame with a pull, without its lists' elements.
const PULL_HEADER_BYTES: usize = 20;

pub(super) struct MissingEvent {
    pub id: EventId,
    /// `None` if this node no longer holds the event. No later event of its voter follows then.
    pub event: Option<Arc<Event>>,
    pub compact: Option<Arc<[u8]>>,
}

/// Returns whether the unverified event `id` waits for its parents, or is being requested in more detail.
fn is_received(pool: &Pool, id: EventId) -> bool {
    pool.has_orphan(id) || pool.missing.gaps.get(&id.into()).is_some_and(|gap| gap.detail > Detail::Compact)
}

/// Builds a pull, which fits in `max_bytes` if its sequences do.
pub(super) fn build_pull(kind: PullKind, failure_count: u8, pool: &Pool, max_bytes: usize) -> Pull {
    let voters = pool.table.get_voters();
    let mut pull =
        Pull { epoch: pool.table.epoch, kind, failure_count, sequences: Vec::new(), later_events: Vec::new() };
    for (&voter, index) in voters.iter().zip(0..=u8::MAX) {
        let complete = pool.table.get_chain(voter).map_or(0, |chain| chain.complete);
        let is_received = |sequence| is_received(pool, EventId { voter, sequence });
        let received = (complete..Sequence::MAX).find(|previous| !is_received(previous + 1)).unwrap_or(complete);
        pull.sequences.push(received as u8);
        if pool.table.get_chain(voter).is_some_and(|chain| chain.latest > received) {
            let has_bit = |bit: &Sequence| is_received(received.saturating_add(2 + bit));
            let bitmap = (0..u8::BITS).filter(has_bit).fold(0, |bitmap, bit| bitmap | 1 << bit);
            pull.later_events.extend((bitmap != 0).then_some((index, bitmap)));
        }
    }
    pull.later_events.truncate(max_bytes.saturating_sub(PULL_HEADER_BYTES + voters.len()) / 2);
    pull
}

/// Iterates over the voters of `pull` that are not exposed: each one's roster index, last complete event, and the low byte
/// of the number of its events that the sender lacks.
fn iter_lags(pull: &Pull, pool: &Pool) -> impl Iterator<Item = (usize, EventId, u8)> {
    let voters = pool.table.epochs.iter().find(|&(epoch, _)| epoch == pull.epoch).map_or(&[][..], |(_, ids)| ids);
    voters.iter().zip(&pull.sequences).enumerate().filter_map(|(index, (&voter, &received))| {
        // The sender may hold another branch of a forker, and requests the events of it that it needs.
        let sequence = pool.table.get_chain(voter).filter(|_| !pool.forks.is_exposed(voter))?.complete;
        Some((index, EventId { voter, sequence }, (sequence as u8).wrapping_sub(received)))
    })
}

/// Returns whether the sender of `pull` has received an event that this node has not verified, of `voter` if
/// that is given.
pub(super) fn is_ahead(pull: &Pull, pool: &Pool, voter: Option<VoterId>) -> bool {
    pull.epoch > pool.table.epoch
        || iter_lags(pull, pool)
            .any(|(_, id, lag)| voter.is_none_or(|voter| voter == id.voter) && lag > u8::MAX - MAX_PULL_LEAD)
}

/// Iterates over the events that the sender of `pull` lacks, parents first.
pub(super) fn iter_missing(pull: &Pull, pool: &Pool) -> impl Iterator<Item = MissingEvent> {
    let table = &pool.table;
    let columns =
        Vec::from_iter(iter_lags(pull, pool).filter_map(|(_, id, _)| Some(table.get_chain(id.voter)?.column)));
    // An event has more ancestors than each of its parents. Bit 0 of `bitmap` is set if the sender holds the event.
    let create_entry = move |id: EventId, bitmap: u16| {
        let record = table.get_records(id).first();
        let count_ancestors = |column: &usize| record.map_or(0, |record| u64::from(record.clock.get(*column)));
        Reverse((columns.iter().map(count_ancestors).sum::<u64>(), id, bitmap))
    };
    let lagging = iter_lags(pull, pool).filter(|(.., lag)| (1..=u8::MAX - MAX_PULL_LEAD).contains(lag));
    let mut heap = BinaryHeap::from_iter(lagging.filter_map(|(index, last, lag)| {
        let first = EventId { sequence: last.sequence.checked_sub(lag.into())? + 1, ..last };
        let later = pull.later_events.iter().find(|&&(other, _)| usize::from(other) == index);
        Some(create_entry(first, later.map_or(0, |&(_, bitmap)| u16::from(bitmap) << 1)))
    }));
    std::iter::from_fn(move || {
        loop {
            let Reverse((_, id, bitmap)) = heap.pop()?;
            let record = table.get_records(id).first();
            let event = record.and_then(|record| record.event.clone());
            if event.is_some() && id.sequence < table.get_chain(id.voter)?.complete {
                heap.push(create_entry(EventId { sequence: id.sequence + 1, ..id }, bitmap >> 1));
            }
            if bitmap & 1 == 0 {
                return Some(MissingEvent { id, event, compact: record.and_then(|record| record.compact.clone()) });
            }
        }
    })
}
