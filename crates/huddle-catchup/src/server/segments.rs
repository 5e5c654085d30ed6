//! Cuts the part of the journal that a requester lacks into segments, and pins them for other requesters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_link::blob::Blob;
use huddle_store::Result;
use huddle_types::{Event, EventId, EventRef, Frontier, Height, Instant};

use super::Demand;
use super::cache::{MAX_PINNED_COUNT, PIN_TIMEOUT};
use crate::Context;
use crate::context::Shared;
use crate::journal::Entry;
use crate::segment::MAX_SEGMENT_LENGTH;
use crate::wire::{Piece, Segment};

/// A segment ends with the first block that takes it past the lower size, and within a block at the upper one.
const SEGMENT_BYTES: (usize, usize) = (6 * 1024, 24 * 1024);
/// One response holds about this much of the journal. The requester asks again when it has that.
const WINDOW_BYTES: usize = 96 * 1024;
/// Bounds the work per request. It is several times the events of a window.
const MAX_SELECTED_COUNT: usize = 4096;

/// The part of the journal that a requester lacks.
pub(super) struct Gap {
    /// The height from which it continues.
    pub height: Height,
    /// It knows the hashes of the events of the blocks above this height.
    pub first_height: Height,
    /// Each voter's last event that it holds.
    pub held: Frontier,
    /// It has overheard the events that arrived from this time on.
    pub buffer_start: Instant,
    /// Whether it also gets the uncited events of avoided voters.
    pub needs_uncited: bool,
}

impl Gap {
    /// Iterates over the lacked events, each with the height of its block.
    pub fn iter_entries<'a>(&'a self, shared: &'a Shared) -> impl Iterator<Item = (Height, &'a Entry)> {
        shared.journal.iter_entries(self.height).filter(|(_, Entry { event, arrival_time, .. })| {
            *arrival_time <= self.buffer_start
                && self.held.get(&event.id.voter) < Some(&event.id.sequence)
                && (self.needs_uncited || !shared.journal.is_uncited(event))
        })
    }
}

struct PinnedSegment {
    blob: Blob,
    events: BTreeSet<EventRef>,
    /// The lowest block of an event in it.
    height: Height,
    min_height: Height,
    /// The lowest block of a parent whose hash it omits.
    omitted_height: Height,
    used_at: Instant,
}

/// How the segments for one gap come about.
pub(super) struct Selection {
    /// The pinned segments to send, each with its lowest block.
    pub pinned: Vec<(Height, Blob)>,
    /// The events that none of those holds.
    remaining: Vec<(Height, Entry)>,
}

impl Selection {
    pub fn count_unpinned_bytes(&self) -> usize {
        self.remaining.iter().map(|(_, entry)| entry.byte_count).sum()
    }
}

#[derive(Default)]
pub(super) struct Segments(Vec<PinnedSegment>);

fn get_certified_height(context: &Context) -> Height {
    context.store.get_certified_state().map_or(0, |certified| certified.certificate.checkpoint.height)
}

impl Segments {
    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|segment| now - segment.used_at < PIN_TIMEOUT);
    }

    /// Covers `gap` with pinned segments where at least half of one is lacked, or the store has dropped its events.
    /// Returns `None` if the store has dropped one of the remaining events.
    pub fn select(&self, context: &Context, shared: &Shared, demand: &Demand, gap: &Gap) -> Option<Selection> {
        let mut remaining =
            Vec::from_iter(gap.iter_entries(shared).take(MAX_SELECTED_COUNT).map(|(height, entry)| (height, *entry)));
        let mut lacked = BTreeSet::from_iter(remaining.iter().map(|(_, entry)| entry.event));
        let certified_height = get_certified_height(context);
        let dropped = remaining.iter().take_while(|(height, _)| *height <= certified_height);
        let dropped = BTreeSet::from_iter(dropped.map(|(_, entry)| entry.event));
        let mut pinned = Vec::new();
        let is_started =
            |segment: &&PinnedSegment| demand.request.held_counts.iter().any(|(tag, _)| *tag == segment.blob.tag());
        // Many short segments would each need their own margin for loss.
        let is_shared = |segment: &PinnedSegment| {
            segment.used_at == context.now || segment.blob.bytes().len() >= SEGMENT_BYTES.0 / 2
        };
        let known_height = if demand.is_strict() { Height::MAX - 1 } else { gap.first_height };
        let usable =
            self.0.iter().filter(|segment| segment.omitted_height > known_height && segment.min_height <= gap.height);
        for segment in usable.clone().filter(is_started).chain(usable) {
            let lacked_count = segment.events.intersection(&lacked).count();
            let is_only_copy = segment.events.intersection(&dropped).any(|event| lacked.contains(event));
            if is_only_copy
                || lacked_count > 0
                    && (is_started(&segment) || is_shared(segment) && 2 * lacked_count >= segment.events.len())
            {
                lacked.retain(|event| !segment.events.contains(event));
                pinned.push((segment.height, segment.blob.clone()));
            }
        }
        remaining.retain(|(_, entry)| lacked.contains(&entry.event));
        let is_stored = remaining.first().is_none_or(|(height, _)| *height > certified_height);
        is_stored.then_some(Selection { pinned, remaining })
    }

    /// Returns the first blobs of `selection`, parents first, and pins them.
    pub fn build_blobs(
        &mut self,
        context: &Context,
        shared: &Shared,
        demand: &Demand,
        gap: &Gap,
        selection: Selection,
    ) -> Result<Vec<Blob>> {
        let Selection { pinned: mut blobs, remaining } = selection;
        let groups = group_entries(&remaining);
        let events = read_events(context, shared, &groups)?;
        // A parent's hash is omitted only if the requester has that block, and this node knows no other side.
        let mut heights = BTreeMap::<EventId, Option<(Height, EventRef)>>::new();
        for (height, entry) in
            shared.journal.iter_entries(gap.first_height).filter(|_| !demand.is_strict() && !groups.is_empty())
        {
            heights.entry(entry.event.id).and_modify(|known| *known = None).or_insert(Some((height, entry.event)));
        }
        for group in groups {
            let mut omitted_height = Height::MAX;
            let is_known = |parent: &EventRef| {
                let known = heights.get(&parent.id).copied().flatten().filter(|(_, event)| event == parent);
                known.inspect(|(height, _)| omitted_height = omitted_height.min(*height)).is_some()
            };
            let (height, min_height) = (group[0].0, get_certified_height(context).min(gap.height));
            let references = BTreeSet::from_iter(group.iter().map(|(_, entry)| entry.event));
            let held = group.iter().filter_map(|(_, entry)| events.get(&entry.event)).map(|event| &**event).collect();
            let blob = Piece::Segment(Segment::encode(min_height, held, is_known)).to_blob();
            blobs.push((height, blob.clone()));
            self.0.push(PinnedSegment {
                blob,
                events: references,
                height,
                min_height,
                omitted_height,
                used_at: context.now,
            });
        }
        blobs.sort_by_key(|(height, _)| *height);
        let mut byte_count = 0;
        blobs.retain(|(_, blob)| {
            byte_count += blob.bytes().len();
            byte_count < WINDOW_BYTES + blob.bytes().len()
        });
        for segment in
            self.0.iter_mut().filter(|segment| blobs.iter().any(|(_, blob)| blob.tag() == segment.blob.tag()))
        {
            segment.used_at = context.now;
        }
        while self.0.len() > MAX_PINNED_COUNT
            && let Some(oldest) = (0..self.0.len()).min_by_key(|&index| self.0[index].used_at)
        {
            self.0.remove(oldest);
        }
        Ok(blobs.into_iter().map(|(_, blob)| blob).collect())
    }
}

/// Splits the first [`WINDOW_BYTES`] of `entries` into the contents of segments.
fn group_entries(mut entries: &[(Height, Entry)]) -> Vec<&[(Height, Entry)]> {
    let (mut groups, mut total_bytes) = (Vec::new(), 0);
    while !entries.is_empty() && total_bytes < WINDOW_BYTES {
        let (mut length, mut byte_count) = (0, 0);
        while let Some((height, entry)) =
            entries.get(length).filter(|_| length < MAX_SEGMENT_LENGTH && byte_count < SEGMENT_BYTES.1)
            && (byte_count < SEGMENT_BYTES.0 || *height == entries[length - 1].0)
        {
            (length, byte_count) = (length + 1, byte_count + entry.byte_count);
        }
        groups.extend(entries.split_off(..length));
        total_bytes += byte_count;
    }
    groups
}

/// Returns the events of `groups`. It reads the store only if some of them are ordered.
fn read_events(
    context: &Context,
    shared: &Shared,
    groups: &[&[(Height, Entry)]],
) -> Result<BTreeMap<EventRef, Arc<Event>>> {
    let mut missing = BTreeSet::from_iter(groups.iter().copied().flatten().map(|(_, entry)| entry.event));
    let live = shared.journal.iter_live_events().filter(|event| missing.remove(&event.to_ref()));
    let mut events = BTreeMap::from_iter(live.map(|event| (event.to_ref(), event.clone())));
    let mut stored = if missing.is_empty() { None } else { Some(context.store.read_journal()?) };
    while let Some(event) = stored.as_mut().filter(|_| !missing.is_empty()).and_then(Iterator::next).transpose()? {
        if missing.remove(&event.to_ref()) {
            events.insert(event.to_ref(), event);
        }
    }
    Ok(events)
}
