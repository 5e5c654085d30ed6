//! Decides under which voter ids a device may sign, whatever happened to its store.
//!
//! Invariant: no two runs of one key release different events with one voter id and sequence.
//!
//! Each commit that holds an own event or a change of this state gives the store a new random *generation*, and writes
//! it to a counter outside the store. Nothing is sent until both are durable. So a store with the counter's generation
//! holds everything that the device has released, and any other store signs only under ids that the group assigns later.
//!
//! The counter also records which id the device holds, and the one cut of a renewal that it has vouched for under that id.
//! Both outlast the store. So each id has one [`Claim`] to vouch, whichever copies of the store exist.

pub(crate) mod counter;

use huddle_ledger::Cut;
use huddle_types::{GroupId, Hash, Operation, PublicKey, VoterId};
use serde::{Deserialize, Serialize};

use self::negotiation::compute_rank;
use crate::message::{Agreement, Ballot};

#[cfg(test)]
mod model_check;
pub(crate) mod negotiation;
#[cfg(test)]
mod negotiation_check;
mod order;

/// Identifies the store's content between two changes that a rollback must not hide.
pub(crate) type Generation = u64;

/// The value of the counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct CounterMark {
    pub generation: Generation,
    /// The generation that lacks only one own event, which the counter's file then holds too. Such a mark can be written
    /// while the store commits, because it repairs a store whose commit did not finish.
    pub redo_from: Option<Generation>,
}

/// How far a device has got in the group, with any of its stores. The counter holds it beside the [`CounterMark`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Watermark {
    /// The length and root of a log that the device has held.
    log_head: Option<(u64, Hash)>,
    /// The device has signed events only under lower ids.
    end_voter: VoterId,
    /// The last id under which the device could sign events, unless it was retired or cloned since.
    held_voter: Option<VoterId>,
    /// The hash of the cut that the device has vouched for since it could last sign events.
    vouched_cut: Option<Hash>,
}

/// A device's right to vouch for a cut under its key's voter ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// It holds the ids, and has vouched for no cut.
    Unused,
    /// It has vouched for the cut with this hash, and vouches for no other.
    Vouched(Hash),
    /// Its store was retired while it had an unused claim, so no device vouches under the ids.
    Retired,
    /// Another device may hold the ids.
    Absent,
}

/// What the comparison of a store with its counter found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Opening {
    /// The store holds everything that the device has released.
    Intact,
    /// It does once the caller has added the event in the counter's file.
    Redo,
    /// It is a backup, or comes from another device.
    RolledBack,
}

/// What the next commit has to record, from the least to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Change {
    #[default]
    None,
    /// Only the [`Watermark`], on which no output depends.
    Watermark,
    /// The next event under the id of the previous one.
    Event,
    /// The counter lags, and no further generation may start before it has caught up.
    Counter,
    State,
}

/// This voter's part in a renewal. It signs no event until the cut is superseded or cancelled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Pledge {
    /// It has endorsed this cut, and may still endorse one of a higher rank.
    Endorsed(Cut),
    /// It has signed the checkpoints that follow this cut, and signs those of no other while it counts as intact.
    Signed(Agreement),
}

impl Pledge {
    pub fn get_cut(&self) -> &Cut {
        match self {
            Self::Endorsed(cut) | Self::Signed(Agreement { cut, .. }) => cut,
        }
    }
}

/// Returns the hash by which a [`Signer`] knows the salted entry `operation`.
pub(crate) fn hash_entry(operation: &Operation) -> Hash {
    Hash::compute("huddle/salted-entry", operation)
}

/// The state machine, which is also its row in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signer {
    generation: Generation,
    previous_generation: Generation,
    /// The lowest usable voter id.
    first_voter: VoterId,
    /// Ids from this one on may be in use by another run, until a salted entry of this store is ordered.
    end_voter: Option<VoterId>,
    /// The tag of every id that this store asks for. It is selected before the store can own an id.
    voter_tag: Option<u16>,
    /// The hashes of this store's salted entries that are not ordered yet. A forgotten one would count as another store's.
    salted_entries: Vec<Hash>,
    pledge: Option<Pledge>,
    ballot: Ballot,
    /// The ballot in which the pledge's cut was last endorsed, or in which its agreement was reached.
    pledge_ballot: Ballot,
    /// The ids that this store owned, with an unused claim, when its device was retired.
    retired_voters: Vec<VoterId>,
    /// Whether this store has ever been found to lack something that the key had signed.
    pub is_restored: bool,
    /// Whether another store of this key has asked for an id since this one was last verified.
    is_replaced: bool,
    is_counter_foreign: bool,
    #[serde(skip)]
    watermark: Watermark,
    #[serde(skip)]
    change: Change,
}

impl Signer {
    /// Returns the state of a store that has no row yet. Only this store has signed under ids from `first_voter` on.
    /// With `None`, as on an empty disk, any id may be in use.
    pub fn new(generation: Generation, first_voter: Option<VoterId>) -> Self {
        Self {
            generation,
            previous_generation: generation,
            first_voter: first_voter.unwrap_or_default(),
            end_voter: first_voter.is_none().then(VoterId::default),
            voter_tag: None,
            salted_entries: Vec::new(),
            pledge: None,
            ballot: 0,
            pledge_ballot: 0,
            retired_voters: Vec::new(),
            is_restored: false,
            is_replaced: false,
            is_counter_foreign: false,
            watermark: Watermark::default(),
            change: Change::None,
        }
    }

    /// Makes the next commit write the first counter of a new store, and returns its mark.
    pub fn create_counter(&mut self) -> CounterMark {
        self.change = Change::Counter;
        self.get_mark()
    }

    /// Returns the mark that describes the store as it is.
    fn get_mark(&self) -> CounterMark {
        CounterMark { generation: self.generation, redo_from: None }
    }

    /// Compares the store, which was just opened, with its counter. The caller then commits before it signs or sends.
    /// `unverified` is the generation that the counter holds beside `mark`: see [`Self::is_counter_foreign`].
    pub fn compare_counter(
        &mut self,
        mark: Option<CounterMark>,
        unverified: Option<Generation>,
        watermark: Watermark,
    ) -> Opening {
        self.watermark = watermark;
        let own = unverified.filter(|generation| [self.generation, self.previous_generation].contains(generation));
        self.is_counter_foreign &= own.is_some();
        match own.map(|generation| CounterMark { generation, redo_from: None }).or(mark) {
            Some(mark) if mark.generation == self.generation => Opening::Intact,
            // The last commit reached only the store, so nothing of it was released.
            Some(mark) if mark.generation == self.previous_generation => {
                self.change = Change::Counter;
                Opening::Intact
            }
            Some(mark) if mark.redo_from == Some(self.generation) => {
                (self.generation, self.change) = (mark.generation, Change::Counter);
                Opening::Redo
            }
            _ => {
                self.abandon_voter_ids();
                self.exclude_voter_ids(watermark.end_voter);
                self.is_counter_foreign = mark.is_some();
                Opening::RolledBack
            }
        }
    }

    /// Returns whether the counter's mark is that of another store, and this one's generation must go beside it. The other
    /// stays intact until this one is verified, or signs a purchase or a renewal.
    pub fn is_counter_foreign(&self) -> bool {
        self.is_counter_foreign
    }

    /// Returns the value to write to the counter with the next mark.
    pub fn get_watermark(&self) -> Watermark {
        self.watermark
    }

    /// Returns the length and root of a log that this device has held. A renewal must extend it.
    pub fn get_log_head(&self) -> Option<(u64, Hash)> {
        self.watermark.log_head
    }

    /// Records that this store can sign events under `voter`, in a log with the head from `compute_log_head`. Returns
    /// whether the next commit has to write that to the counter.
    pub fn record_held_voter(&mut self, voter: VoterId, compute_log_head: impl FnOnce() -> (u64, Hash)) -> bool {
        let is_recorded = (self.watermark.held_voter, self.watermark.vouched_cut) == (Some(voter), None);
        let is_new = !is_recorded && self.owns_voter_id(voter) && self.pledge.is_none();
        if is_new {
            let log_head = Some(compute_log_head());
            self.watermark = Watermark { log_head, held_voter: Some(voter), vouched_cut: None, ..self.watermark };
            self.change = self.change.max(Change::Watermark);
        }
        is_new
    }

    /// Returns this device's claim to vouch under all of `voters`.
    pub fn get_claim(&self, voters: &[VoterId]) -> Claim {
        let is_held = |&voter: &VoterId| self.owns_voter_id(voter) || self.watermark.held_voter == Some(voter);
        match self.watermark.vouched_cut {
            _ if !voters.is_empty() && voters.iter().all(|voter| self.retired_voters.contains(voter)) => Claim::Retired,
            Some(cut_hash) => Claim::Vouched(cut_hash),
            None if voters.iter().all(is_held) => Claim::Unused,
            None => Claim::Absent,
        }
    }

    /// Returns whether events under `voter` can come from this store alone.
    pub fn owns_voter_id(&self, voter: VoterId) -> bool {
        voter >= self.first_voter
            && self.is_verified_from(voter)
            && self.voter_tag.is_none_or(|tag| voter.get_tag() == tag)
    }

    /// Returns this store's tag, which is `candidate` if it has none yet. The commit of a salted entry makes it durable.
    pub fn select_voter_tag(&mut self, candidate: u16) -> u16 {
        *self.voter_tag.get_or_insert(candidate)
    }

    /// Returns whether this store owns the ids that the group will assign to its account.
    pub fn is_verified(&self) -> bool {
        self.end_voter.is_none()
    }

    /// Returns whether another store of this key has asked for an id since this one was last verified.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Gives up the ids below `end_voter`, whatever the order says later.
    fn exclude_voter_ids(&mut self, end_voter: VoterId) {
        self.first_voter = self.first_voter.max(end_voter);
    }

    fn is_verified_from(&self, voter: VoterId) -> bool {
        self.end_voter.is_none_or(|end| voter < end)
    }

    /// Records an own event under `voter`, which may be released after the next commit. A store that lacks the first event
    /// under an id may also lack the id's assignment, so `can_redo` must be false for that event.
    pub fn record_event(&mut self, voter: VoterId, can_redo: bool, log_head: (u64, Hash)) {
        let end_voter = VoterId(voter.0.saturating_add(1));
        self.watermark = Watermark { log_head: Some(log_head), end_voter, held_voter: Some(voter), vouched_cut: None };
        self.change = self.change.max(if can_redo { Change::Event } else { Change::State });
    }

    /// Records a signed purchase. A store that lacks it would let a repetition lapse although it has applied.
    pub fn record_purchase(&mut self) {
        (self.change, self.is_counter_foreign) = (Change::State, false);
    }

    /// Records a request to join or leave. A store that lacks it would repeat the opposite request.
    pub fn record_membership_request(&mut self) {
        self.change = Change::State;
    }

    /// Records that this store has created an entry with the hash `entry`, whose salt no other run can have drawn.
    pub fn record_salted_entry(&mut self, entry: Hash) {
        if self.has_salted_entry(&entry) {
            return;
        }
        self.salted_entries.push(entry);
        self.change = Change::State;
    }

    /// Returns whether `entry` is one of this store's unordered salted entries.
    pub fn has_salted_entry(&self, entry: &Hash) -> bool {
        self.salted_entries.contains(entry)
    }

    /// Returns whether any of this store's salted entries is not known to be ordered.
    pub fn has_salted_entries(&self) -> bool {
        !self.salted_entries.is_empty()
    }

    /// Records that a quorum has ordered this store's salted `entry`. No id from `next_voter` on was the account's by
    /// then, so no earlier run has used one.
    pub fn record_ordered_entry(&mut self, entry: &Hash, next_voter: VoterId) {
        self.remove_salted_entry(entry);
        if self.end_voter.take().is_some() {
            self.exclude_voter_ids(next_voter);
            (self.is_replaced, self.is_counter_foreign, self.change) = (false, false, Change::State);
        }
    }

    /// Records that a quorum has ordered this store's salted `entry`, which gives it no claim to an id.
    pub fn remove_salted_entry(&mut self, entry: &Hash) {
        self.salted_entries.retain(|salted| salted != entry);
    }

    /// Records that another store of this key may have asked for an id since `next_voter` was the next to be assigned.
    pub fn record_foreign_request(&mut self, next_voter: VoterId) {
        if self.is_verified_from(next_voter) || !self.salted_entries.is_empty() {
            self.is_replaced |= self.is_verified();
            self.end_voter = Some(self.end_voter.map_or(next_voter, |end| end.min(next_voter)));
            self.salted_entries.clear();
            self.change = Change::State;
        }
    }

    /// While there is a pledge, this voter must sign no event.
    pub fn get_pledge(&self) -> Option<&Pledge> {
        self.pledge.as_ref()
    }

    /// Returns the agreement whose checkpoints this store has signed, and its ballot.
    pub fn get_signed_agreement(&self) -> Option<(Ballot, &Agreement)> {
        let Some(Pledge::Signed(agreement)) = &self.pledge else { return None };
        Some((self.pledge_ballot, agreement))
    }

    pub fn get_ballot(&self) -> Ballot {
        self.ballot
    }

    /// Promises to sign no cut of a ballot below `ballot`.
    fn raise_ballot(&mut self, ballot: Ballot) {
        if ballot > self.ballot {
            (self.ballot, self.change) = (ballot, Change::State);
        }
    }

    /// Endorses `cut` unless a cut is signed, in a ballot that ranks it above every earlier endorsement.
    fn endorse_cut(&mut self, cut: &Cut) {
        let (ballot, pledge_ballot) = (self.ballot, self.pledge_ballot);
        match &self.pledge {
            Some(Pledge::Signed(_)) => return,
            Some(Pledge::Endorsed(previous)) if (pledge_ballot, previous) == (ballot, cut) => return,
            Some(Pledge::Endorsed(previous)) if compute_rank(pledge_ballot, previous) > compute_rank(ballot, cut) => {
                self.raise_ballot(ballot + 1)
            }
            _ => {}
        }
        (self.pledge, self.change) = (Some(Pledge::Endorsed(cut.clone())), Change::State);
        self.pledge_ballot = self.ballot;
    }

    /// Promises not to sign the endorsed cut, if there is one. Returns the ballot from which other voters promise that.
    fn withdraw_endorsement(&mut self) -> Option<Ballot> {
        let ballot = matches!(self.pledge, Some(Pledge::Endorsed(_))).then_some(self.pledge_ballot + 1)?;
        self.raise_ballot(ballot);
        Some(ballot)
    }

    /// Records that the voter `key` signs the checkpoints of `agreement`, which may be released after the next commit. That
    /// uses up its claim to `voters`, which are its ids in the rosters of the renewal.
    pub fn sign_agreement(
        &mut self,
        group: &GroupId,
        ballot: Ballot,
        agreement: Agreement,
        key: &PublicKey,
        voters: &[VoterId],
    ) {
        if self.get_claim(voters) == Claim::Unused {
            (self.watermark.vouched_cut, self.change) = (Some(agreement.cut.compute_hash(group)), Change::State);
        }
        if self.has_signed_cut(&agreement.cut) {
            return;
        }
        if agreement.cut.resumes.contains_key(key) {
            self.exclude_voter_ids(agreement.cut.pending_voters.end);
        }
        (self.pledge, self.pledge_ballot) = (Some(Pledge::Signed(agreement)), ballot);
        (self.change, self.is_counter_foreign) = (Change::State, false);
    }

    /// Returns whether the pledge is a signature of `cut`.
    pub fn has_signed_cut(&self, cut: &Cut) -> bool {
        self.get_signed_agreement().is_some_and(|(_, signed)| signed.cut == *cut)
    }

    /// Ends the pledge if the order has superseded its cut, and returns whether it has.
    pub fn release_pledge(&mut self, is_superseded: impl FnOnce(&Cut) -> bool) -> bool {
        self.pledge.take_if(|pledge| is_superseded(pledge.get_cut())).is_some()
    }

    /// Gives up every id, because this store may lack events that the key has released.
    fn abandon_voter_ids(&mut self) {
        *self = Self {
            first_voter: self.first_voter,
            retired_voters: std::mem::take(&mut self.retired_voters),
            is_restored: true,
            watermark: self.watermark,
            change: Change::State,
            ..Self::new(self.generation, None)
        };
    }

    /// Gives up every id and the claim to vouch, because the counter was cloned or rolled back with the store.
    pub fn abandon_counter(&mut self) {
        self.abandon_voter_ids();
        self.watermark.held_voter = None;
    }

    /// Gives up every id and the claim to vouch, because another device takes over the key's ids `voters`. Returns whether
    /// the claim was unused. The caller may then [mark the store](Self::mark_retired), once this step is durable.
    pub fn retire_store(&mut self, voters: &[VoterId]) -> bool {
        let is_unused = self.get_claim(voters) == Claim::Unused && self.get_signed_agreement().is_none();
        self.abandon_counter();
        self.is_replaced = true;
        is_unused
    }

    /// Lets every copy of this store state that no device vouches under `voters`. The store can be copied as soon as it
    /// is written, so the counter must already lack the claim.
    pub fn mark_retired(&mut self, voters: Vec<VoterId>) {
        (self.retired_voters, self.change) = (voters, Change::State);
    }

    /// Returns whether the next commit has to write the counter. Until then, nothing that this state covers is sent.
    pub fn has_changes(&self) -> bool {
        self.change > Change::Watermark
    }

    /// Returns the mark for the commit that is starting, which must also store `self`. `generation` is random.
    pub fn start_commit(&mut self, generation: Generation) -> Option<CounterMark> {
        let change = Some(std::mem::take(&mut self.change)).filter(|&change| change != Change::None)?;
        if matches!(change, Change::Event | Change::State) {
            self.previous_generation = std::mem::replace(&mut self.generation, generation);
        }
        Some(CounterMark {
            redo_from: (change == Change::Event).then_some(self.previous_generation),
            ..self.get_mark()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 317: a dishonest roster assigns an id whatever the `Resume` asked for.
    #[test]
    fn verified_store_owns_only_ids_with_its_tag() {
        let mut signer = Signer::new(0, None);
        assert_eq!([7, 8].map(|candidate| signer.select_voter_tag(candidate)), [7, 7]);
        signer.record_salted_entry(Hash::ZERO);
        signer.record_ordered_entry(&Hash::ZERO, VoterId(1));
        let later_id = VoterId(8).find_next(Some(7)).unwrap();
        assert_eq!([VoterId(7), VoterId(8), later_id].map(|id| signer.owns_voter_id(id)), [true, false, true]);
        signer.abandon_counter();
        assert_eq!(signer.select_voter_tag(8), 8);
    }
}
