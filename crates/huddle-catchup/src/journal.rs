//! An index of the store's journal: which block made each event obsolete, and when the event arrived.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use huddle_ledger::Ledger;
use huddle_types::{Event, EventId, EventRef, Frontier, Hash, Height, Instant, Signature, VoterId, codec};

use crate::wire::Summary;

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub event: EventRef,
    pub arrival_time: Instant,
    /// About the event's size in a segment.
    pub byte_count: usize,
}

struct Block {
    /// The ordered sequence of each voter of the next block.
    frontier: Frontier,
    /// The events that the block ordered, and those that it left obsolete but which may have decided it.
    entries: Vec<Entry>,
}

#[derive(Default)]
pub(crate) struct JournalIndex {
    /// The height after the first of `blocks`, whose own events are not listed.
    first_height: Height,
    blocks: VecDeque<Block>,
    /// In the order of their arrival.
    live: Vec<(Entry, Arc<Event>)>,
    sorted_live: BTreeSet<EventRef>,
    avoided_voters: Vec<VoterId>,
    /// The live events of `avoided_voters` from which no other voter's live event descends.
    uncited: BTreeMap<EventRef, Arc<Event>>,
}

/// Returns whether no later block of `ledger` can order the event `id`.
pub(crate) fn is_obsolete(ledger: &Ledger, id: EventId) -> bool {
    id.voter < ledger.next_voter_id()
        && (ledger.roster().find_index(id.voter).is_none()
            || ledger.ordering().frontier.get(&id.voter) >= Some(&id.sequence))
}

impl JournalIndex {
    /// Creates an empty index that starts at the height of `ledger`.
    pub fn new(ledger: &Ledger) -> Self {
        let mut index = Self { first_height: ledger.height(), ..Self::default() };
        index.finish_block(ledger);
        index
    }

    pub fn insert_event(&mut self, now: Instant, event: &Arc<Event>) {
        let body = event.body();
        let byte_count =
            size_of::<(Signature, EventId)>() + body.parents.len() / 4 + codec::get_encoded_size(&body.payload);
        self.sorted_live.insert(event.to_ref());
        self.live.push((Entry { event: event.to_ref(), arrival_time: now, byte_count }, event.clone()));
        // An event with whole hashes can arrive before its parents.
        let is_child = |(entry, other): &(Entry, Arc<Event>)| {
            other.body().parents.contains(&event.to_ref()) && !self.is_uncited(&entry.event)
        };
        if self.avoided_voters.contains(&event.id().voter) && !self.live.iter().any(is_child) {
            self.uncited.insert(event.to_ref(), event.clone());
        } else {
            self.mark_ancestors_cited(vec![event.clone()]);
        }
    }

    pub fn set_avoided_voters(&mut self, voters: Vec<VoterId>) {
        if voters != self.avoided_voters {
            let (avoided, others): (Vec<_>, _) =
                self.iter_live_events().cloned().partition(|event| voters.contains(&event.id().voter));
            self.uncited = avoided.into_iter().map(|event| (event.to_ref(), event)).collect();
            self.avoided_voters = voters;
            self.mark_ancestors_cited(others);
        }
    }

    fn mark_ancestors_cited(&mut self, mut events: Vec<Arc<Event>>) {
        while let Some(event) = events.pop().filter(|_| !self.uncited.is_empty()) {
            events.extend(event.body().parents.iter().filter_map(|parent| self.uncited.remove(parent)));
        }
    }

    /// Returns whether `event` is a live event of an avoided voter, and no other voter's event needs it.
    pub fn is_uncited(&self, event: &EventRef) -> bool {
        self.uncited.contains_key(event)
    }

    /// Records the block that `ledger` has just finished.
    pub fn finish_block(&mut self, ledger: &Ledger) {
        let get_sequence = |voter| ledger.ordering().frontier.get(&voter).copied().unwrap_or(0);
        let frontier = ledger.roster().voters.iter().map(|voter| (voter.id, get_sequence(voter.id))).collect();
        self.sorted_live.retain(|event| !is_obsolete(ledger, event.id));
        self.uncited.retain(|event, _| !is_obsolete(ledger, event.id));
        let obsolete = self.live.extract_if(.., |(entry, _)| is_obsolete(ledger, entry.event.id));
        self.blocks.push_back(Block { frontier, entries: obsolete.map(|(entry, _)| entry).collect() });
    }

    /// Drops the blocks up to `height`.
    pub fn prune(&mut self, height: Height) {
        while self.first_height < height && self.blocks.len() > 1 {
            self.blocks.pop_front();
            self.blocks[0].entries = Vec::new();
            self.first_height += 1;
        }
    }

    /// Returns the number of finished blocks.
    pub fn get_height(&self) -> Height {
        self.first_height + self.blocks.len().saturating_sub(1) as Height
    }

    fn get_block(&self, height: Height) -> Option<&Block> {
        self.blocks.get(usize::try_from(height.checked_sub(self.first_height)?).ok()?)
    }

    pub fn is_live(&self, event: &EventRef) -> bool {
        self.sorted_live.contains(event)
    }

    /// Returns whether `event` is live, and no other side of a fork is.
    pub fn is_only_side(&self, event: &EventRef) -> bool {
        let later = self.sorted_live.range(EventRef { hash: Hash::ZERO, ..*event }..);
        later.take_while(|other| other.id == event.id).eq([event])
    }

    pub fn iter_live_events(&self) -> impl Iterator<Item = &Arc<Event>> {
        self.live.iter().map(|(_, event)| event)
    }

    /// Iterates over the events that are live at `height`, each with the height of its block. The unordered ones come
    /// last, and count as the next block.
    pub fn iter_entries(&self, height: Height) -> impl Iterator<Item = (Height, &Entry)> {
        let blocks = (self.first_height..).zip(&self.blocks).filter(move |(block_height, _)| *block_height > height);
        let next_height = self.first_height + self.blocks.len() as Height;
        let ordered = blocks.flat_map(|(height, block)| block.entries.iter().map(move |entry| (height, entry)));
        ordered.chain(self.live.iter().map(move |(entry, _)| (next_height, entry)))
    }

    /// Returns a hash for each id. It is that of any side of a fork.
    pub fn collect_hashes(&self) -> BTreeMap<EventId, Hash> {
        self.iter_entries(0).map(|(_, entry)| (entry.event.id, entry.event.hash)).collect()
    }

    pub fn build_summary(&self, is_strict: bool) -> Summary {
        let height = self.first_height + self.blocks.len().saturating_sub(1) as Height;
        let ordered = self.blocks.back().map(|block| block.frontier.clone()).unwrap_or_default();
        let mut held = ordered.clone();
        for EventRef { id, .. } in &self.sorted_live {
            held.entry(id.voter).and_modify(|last| *last += u32::from(id.sequence - 1 == *last));
        }
        let checksums = is_strict.then(|| self.compute_checksums(height, &held)).into_iter().flatten();
        Summary {
            first_height: self.first_height,
            height,
            live_counts: held.values().zip(ordered.values()).map(|(held, ordered)| held - ordered).collect(),
            live_checksums: checksums.map(|(_, checksum)| checksum).collect(),
        }
    }

    /// Returns, for each voter of `held`, the number and the checksum of its events from `height` up to that sequence.
    fn compute_checksums(&self, height: Height, held: &Frontier) -> Vec<(u32, u16)> {
        let mut sums = BTreeMap::from_iter(held.keys().map(|&voter| (voter, (0, 0_u16))));
        for (_, Entry { event: EventRef { id, hash }, .. }) in self.iter_entries(height) {
            if let Some((count, checksum)) =
                sums.get_mut(&id.voter).filter(|_| held.get(&id.voter) >= Some(&id.sequence))
            {
                (*count, *checksum) = (*count + 1, checksum.wrapping_add(u16::from_le_bytes(hash.truncate())));
            }
        }
        sums.into_values().collect()
    }

    /// Returns each voter's last event up to which the sender of `summary` holds all that this node does, or `None` if
    /// this index does not reach its height.
    pub fn expand_summary(&self, summary: &Summary) -> Option<Frontier> {
        let mut held = self.get_block(summary.height)?.frontier.clone();
        held.values_mut().zip(&summary.live_counts).for_each(|(last, count)| *last = last.saturating_add(*count));
        let checksums =
            if summary.live_checksums.is_empty() { Vec::new() } else { self.compute_checksums(summary.height, &held) };
        let claims = summary.live_counts.iter().zip(&summary.live_checksums);
        for ((last, (count, checksum)), (claimed_count, claimed_checksum)) in
            held.values_mut().zip(checksums).zip(claims)
        {
            // With as many events and another checksum, this node holds another side of a fork.
            if count >= *claimed_count && checksum != *claimed_checksum {
                *last = 0;
            }
        }
        Some(held)
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{EventBody, GroupId, Payload, SecretKey};

    use super::*;

    fn create_event(voter: u32, sequence: u32, parents: &[&Arc<Event>]) -> Arc<Event> {
        let (id, parents) = (EventId { voter: VoterId(voter), sequence }, parents.iter().map(|event| event.to_ref()));
        let body =
            EventBody { id, timestamp_ms: 0, coin: false, parents: parents.collect(), payload: Payload::default() };
        Arc::new(Event::sign(&GroupId([0; 32]), body, &SecretKey::from_seed([1; 32])))
    }

    #[test]
    fn event_of_an_avoided_voter_is_uncited_unless_another_voter_descends_from_it() {
        let first = create_event(0, 1, &[]);
        let second = create_event(1, 1, &[&first]);
        let third = create_event(0, 2, &[&first, &second]);
        let events = [create_event(2, 1, &[&second]), create_event(1, 2, &[&third, &second]), first, second, third];
        for (first_index, avoidance_index) in
            (0..events.len()).flat_map(|first| (0..=events.len()).map(move |other| (first, other)))
        {
            let (mut index, mut events) = (JournalIndex::default(), events.clone());
            let expected = [events[1].to_ref(), events[4].to_ref()];
            events.rotate_left(first_index);
            let (earlier, later) = events.split_at(avoidance_index);
            earlier.iter().for_each(|event| index.insert_event(Instant(0), event));
            index.set_avoided_voters(vec![VoterId(0), VoterId(1)]);
            later.iter().for_each(|event| index.insert_event(Instant(0), event));
            assert!(events.iter().all(|event| index.is_uncited(&event.to_ref()) == expected.contains(&event.to_ref())));
            index.set_avoided_voters(Vec::new());
            assert!(!events.iter().any(|event| index.is_uncited(&event.to_ref())));
        }
    }
}
