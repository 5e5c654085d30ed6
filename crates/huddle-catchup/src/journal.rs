//! An index of the store's journal: which block made each event obsolete, and when the event arrived.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use huddle_ledger::Ledger;
use huddle_types::{Event, EventId, EventRef, Frontier, Hash, Height, Instant, Signature, codec};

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
    }

    /// Records the block that `ledger` has just finished.
    pub fn finish_block(&mut self, ledger: &Ledger) {
        let get_sequence = |voter| ledger.ordering().frontier.get(&voter).copied().unwrap_or(0);
        let frontier = ledger.roster().voters.iter().map(|voter| (voter.id, get_sequence(voter.id))).collect();
        self.sorted_live.retain(|event| !is_obsolete(ledger, event.id));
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
