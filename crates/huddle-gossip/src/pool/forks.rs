//! Which voters have forked, and which sides of their forks the other voters cite.
//!
//! A compact event names its parents without hashes, so the events that cite a forker before its exposure are
//! ambiguous. Their creators resolve that unasked, by listing the sides that they cited in their next frames.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_types::{EventId, EventRef, Instant, SignedHeader, VoterId};

use super::Table;
use crate::wire::ParentHint;

const MAX_SIDES_PER_VOTER: usize = 128;
const MAX_SIDES_PER_FRAME: usize = 48;
/// The number of frames that list a side.
const ANNOUNCEMENT_COUNT: u8 = 3;
/// Own events further back have reached every voter, or are requested in explicit form.
const ANNOUNCED_EVENT_COUNT: usize = 16;
/// For this long after an exposure, an event that does not verify is not held against its sender.
const AMBIGUITY_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Forks {
    /// When each forker was exposed, and by which events.
    exposures: BTreeMap<VoterId, (Instant, [SignedHeader; 2])>,
    repeated: BTreeSet<VoterId>,
    /// The headers of each voter's last events that were pruned or skipped by a checkpoint, oldest first.
    dropped_headers: BTreeMap<VoterId, VecDeque<SignedHeader>>,
    /// Unsigned claims: they direct guesses and requests, and never decide what is accepted.
    cited_sides: BTreeMap<VoterId, VecDeque<ParentHint>>,
    /// The sides that this node cited, and how many more frames list each.
    announcements: VecDeque<(ParentHint, u8)>,
}

impl Forks {
    /// Records a fork. Returns whether it is the first of its voter.
    pub fn record_fork(&mut self, now: Instant, headers: [SignedHeader; 2]) -> bool {
        let id = headers[0].header.id;
        let is_first = !self.is_exposed(id.voter);
        self.exposures.entry(id.voter).or_insert((now, headers));
        is_first
    }

    /// Keeps the `headers` of dropped events, up to `max_count` per voter.
    pub fn record_dropped(&mut self, mut headers: Vec<SignedHeader>, max_count: usize) {
        headers.sort_by_key(|signed| signed.header.id);
        for signed in headers {
            let kept = self.dropped_headers.entry(signed.header.id.voter).or_default();
            kept.drain(..(kept.len() + 1).saturating_sub(max_count));
            kept.push_back(signed);
        }
    }

    pub fn find_dropped(&self, id: EventId) -> Option<&SignedHeader> {
        self.dropped_headers.get(&id.voter)?.iter().find(|signed| signed.header.id == id)
    }

    pub fn is_exposed(&self, voter: VoterId) -> bool {
        self.exposures.contains_key(&voter)
    }

    pub fn iter_exposed_voters(&self) -> impl Iterator<Item = VoterId> {
        self.exposures.keys().copied()
    }

    pub fn get_exposure_time(&self, voter: VoterId) -> Option<Instant> {
        self.exposures.get(&voter).map(|&(time, _)| time)
    }

    /// Returns the proof against `voter`, at the first call only, which bounds what a peer can make this node send.
    pub fn take_repetition(&mut self, voter: VoterId) -> Option<[SignedHeader; 2]> {
        self.exposures.get(&voter).filter(|_| self.repeated.insert(voter)).map(|&(_, headers)| headers)
    }

    pub fn has_recent_fork(&self, now: Instant) -> bool {
        self.exposures.values().any(|&(time, _)| now - time < AMBIGUITY_DURATION)
    }

    pub fn retain_voters(&mut self, is_retained: impl Fn(VoterId) -> bool) {
        self.exposures.retain(|&voter, _| is_retained(voter));
        self.dropped_headers.retain(|&voter, _| is_retained(voter));
        self.repeated.retain(|&voter| is_retained(voter));
        self.cited_sides.retain(|&voter, _| is_retained(voter));
    }

    /// Records that `voter` holds `side`. Returns whether that is new.
    pub fn record_side(&mut self, voter: VoterId, mut side: ParentHint) -> bool {
        side.hash_prefix.truncate(ParentHint::PREFIX_BYTES);
        side.hash_prefix.shrink_to_fit();
        let sides = self.cited_sides.entry(voter).or_default();
        let is_new = !sides.contains(&side);
        if is_new {
            sides.push_front(side);
            sides.truncate(MAX_SIDES_PER_VOTER);
        }
        is_new
    }

    /// Returns the side of `id` that `voter` claims to cite.
    pub fn find_side(&self, voter: VoterId, id: EventId) -> Option<&ParentHint> {
        self.cited_sides.get(&voter)?.iter().rfind(|side| side.id == id && !side.hash_prefix.is_empty())
    }

    /// Lists the voters that claim to hold the event that `hint` names.
    pub fn list_holders(&self, hint: &ParentHint) -> Vec<VoterId> {
        let prefix = &hint.hash_prefix[..hint.hash_prefix.len().min(ParentHint::PREFIX_BYTES)];
        let is_match = |side: &ParentHint| side.id == hint.id && side.matches_hash(prefix);
        let holders = self.cited_sides.iter().filter(|(_, sides)| sides.iter().any(is_match));
        holders.map(|(&voter, _)| voter).filter(|&voter| !self.is_exposed(voter)).collect()
    }

    /// Plans to list the events of the exposed `forker`, from its fork on, that `own_voter` has cited.
    pub fn plan_announcements(&mut self, table: &Table, own_voter: VoterId, forker: VoterId) {
        let (Some(chain), Some((_, [fork, _]))) = (table.get_chain(own_voter), self.exposures.get(&forker)) else {
            return;
        };
        let ids = (1..=chain.complete)
            .rev()
            .take(ANNOUNCED_EVENT_COUNT)
            .map(|sequence| EventId { voter: own_voter, sequence });
        let events = ids.flat_map(|id| table.get_records(id)).filter_map(|record| record.event.as_ref());
        let is_ambiguous = |parent: &&EventRef| {
            parent.id.voter == forker && (parent.id >= fork.header.id || table.get_records(parent.id).len() > 1)
        };
        for parent in events.flat_map(|event| &event.body().parents).filter(is_ambiguous) {
            let side = ParentHint { id: parent.id, hash_prefix: parent.hash.0[..ParentHint::PREFIX_BYTES].to_vec() };
            self.announcements.push_back((side, ANNOUNCEMENT_COUNT));
        }
    }

    /// Returns the sides to list in the next frame.
    pub fn take_announcements(&mut self) -> Option<Vec<ParentHint>> {
        let due = Vec::from_iter(self.announcements.drain(..self.announcements.len().min(MAX_SIDES_PER_FRAME)));
        let repeats = due.iter().filter(|&&(_, count)| count > 1).map(|(side, count)| (side.clone(), count - 1));
        self.announcements.extend(repeats);
        (!due.is_empty()).then(|| due.into_iter().map(|(side, _)| side).collect())
    }
}
