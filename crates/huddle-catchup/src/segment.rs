//! A piece of the journal: a set of events in a canonical order, in which a parent takes about one bit.
//!
//! Encoder and decoder keep one list per voter. It starts with that voter's events that the segment cites but does not
//! hold, and grows with the segment's own. A parent is its distance from the end of its voter's list, so the sides of a
//! fork need no special case.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    Event, EventBody, EventId, EventRef, GroupId, Hash, Height, MAX_VOTERS, Payload, Sequence, Signature, TimestampMs,
    VoterId,
};
use serde::{Deserialize, Serialize};

/// Bounds the memory of a decoded segment.
pub(crate) const MAX_SEGMENT_LENGTH: usize = 512;

/// The events of one segment, with their fields in columns so that DEFLATE finds the repetitions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// A member below this height needs a checkpoint first.
    pub(crate) min_height: Height,
    /// The creators and the cited voters, in increasing order.
    voters: Vec<VoterId>,
    /// For each voter, the cited events outside the segment. The hash is omitted if the receiver presumably has it.
    external_parents: Vec<Vec<(Sequence, Option<Hash>)>>,
    /// For each event and each voter: 0 for no parent, or else the parent's distance.
    parent_distances: Vec<Vec<u16>>,
    /// For each event: its creator's index, the difference from the previous timestamp, and the coin.
    headers: Vec<(u16, i64, bool)>,
    payloads: Vec<Payload>,
    signatures: Vec<Signature>,
}

/// Sorts `events` by the longest path to each within them, then by reference. So parents come first.
fn sort_canonically(events: &mut [&Event]) {
    let mut generations: BTreeMap<EventRef, u32> = events.iter().map(|event| (event.to_ref(), 0)).collect();
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for event in events.iter() {
            let highest = event.body().parents.iter().filter_map(|parent| generations.get(parent)).max();
            let generation = highest.map_or(0, |highest| highest + 1);
            has_changed |= generations.insert(event.to_ref(), generation) != Some(generation);
        }
    }
    events.sort_by_key(|event| (generations[&event.to_ref()], event.to_ref()));
}

impl Segment {
    /// Encodes `events`. Omits the hash of each parent outside them for which `is_known` holds.
    pub fn encode(min_height: Height, mut events: Vec<&Event>, mut is_known: impl FnMut(&EventRef) -> bool) -> Self {
        sort_canonically(&mut events);
        let internal = BTreeSet::from_iter(events.iter().map(|event| event.to_ref()));
        let parents = BTreeSet::from_iter(events.iter().flat_map(|event| &event.body().parents).copied());
        let mut lists = BTreeMap::from_iter(internal.iter().map(|event| (event.id.voter, Vec::new())));
        parents.difference(&internal).for_each(|parent| lists.entry(parent.id.voter).or_default().push(*parent));
        let mut describe_parent = |parent: &EventRef| (parent.id.sequence, (!is_known(parent)).then_some(parent.hash));
        let mut segment = Self {
            min_height,
            voters: lists.keys().copied().collect(),
            external_parents: lists.values().map(|list| list.iter().map(&mut describe_parent).collect()).collect(),
            parent_distances: Vec::new(),
            headers: Vec::new(),
            payloads: events.iter().map(|event| event.body().payload.clone()).collect(),
            signatures: events.iter().map(|event| event.signed_header().signature).collect(),
        };
        let mut previous_ms: TimestampMs = 0;
        for event in events {
            let EventBody { id, timestamp_ms, coin, parents, .. } = event.body();
            let mut parents = parents.iter().peekable();
            let distances = lists.iter().map(|(voter, list)| {
                let parent = parents.next_if(|parent| parent.id.voter == *voter);
                parent
                    .and_then(|parent| list.iter().rev().position(|each| each == parent))
                    .map_or(0, |index| index as u16 + 1)
            });
            segment.parent_distances.push(distances.collect());
            let creator_index = segment.voters.partition_point(|voter| *voter < id.voter) as u16;
            segment.headers.push((creator_index, timestamp_ms.wrapping_sub(previous_ms) as i64, *coin));
            previous_ms = *timestamp_ms;
            lists.entry(id.voter).or_default().push(event.to_ref());
        }
        segment
    }

    /// Iterates over the cited events outside the segment.
    pub(crate) fn iter_external_parents(&self) -> impl Iterator<Item = EventId> {
        let lists = self.voters.iter().zip(&self.external_parents);
        lists.flat_map(|(&voter, list)| list.iter().map(move |&(sequence, _)| EventId { voter, sequence }))
    }

    /// Returns the events, parents first and **not verified**, or `None` if the segment is malformed or `find_hash`
    /// lacks an omitted hash.
    pub fn decode(&self, group: &GroupId, find_hash: impl Fn(EventId) -> Option<Hash>) -> Option<Vec<Event>> {
        let expand_list = |(&voter, list): (&VoterId, &Vec<(Sequence, Option<Hash>)>)| {
            let ids = list.iter().map(|&(sequence, hash)| (EventId { voter, sequence }, hash));
            ids.map(|(id, hash)| Some(EventRef { id, hash: hash.or_else(|| find_hash(id))? })).collect()
        };
        let mut lists: Vec<Vec<_>> =
            self.voters.iter().zip(&self.external_parents).map(expand_list).collect::<Option<_>>()?;
        let rows = self.parent_distances.iter().zip(&self.headers).zip(self.payloads.iter().zip(&self.signatures));
        let mut timestamp_ms: TimestampMs = 0;
        let decode_row = |((distances, header), (payload, signature)): ((&Vec<u16>, _), (&Payload, &Signature))| {
            let &(creator_index, elapsed_ms, coin): &(u16, i64, bool) = header;
            let cited = lists.iter().zip(distances).filter(|(_, distance)| **distance > 0).take(MAX_VOTERS);
            let parents = cited.map(|(list, &distance)| list.iter().nth_back(usize::from(distance) - 1).copied());
            let parents = parents.collect::<Option<Vec<_>>>()?;
            let voter = *self.voters.get(usize::from(creator_index))?;
            let self_parent = parents.iter().find(|parent| parent.id.voter == voter);
            let id = EventId { voter, sequence: self_parent.map_or(0, |parent| parent.id.sequence).checked_add(1)? };
            timestamp_ms = timestamp_ms.wrapping_add_signed(elapsed_ms);
            let body = EventBody { id, timestamp_ms, coin, parents, payload: payload.clone() };
            let event = Event::from_trusted_parts(group, body, *signature);
            lists.get_mut(usize::from(creator_index))?.push(event.to_ref());
            Some(event)
        };
        rows.take(MAX_SEGMENT_LENGTH).map(decode_row).collect()
    }
}
