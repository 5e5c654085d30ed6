//! Decides under which voter ids a device may sign, whatever happened to its store.
//!
//! Invariant: no two runs of one key release different events with one voter id and sequence.
//!
//! Each commit that holds an own event or a change of this state gives the store a new random *generation*, and writes
//! it to a counter outside the store. Nothing is sent until both are durable. So a store with the counter's generation
//! holds everything that the device has released, and any other store signs only under ids that the group assigns later.

#[cfg(test)]
mod model_check;
pub(crate) mod negotiation;

use huddle_ledger::Cut;
use huddle_types::{Hash, VoterId};
use serde::{Deserialize, Serialize};

use self::negotiation::Agreement;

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
    /// The next event under the id of the previous one.
    Event,
    /// The counter lags, and no further generation may start before it has caught up.
    Counter,
    State,
}

/// This voter's part in a renewal. It signs no event until the cut is superseded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Pledge {
    /// It has endorsed this cut, and may still endorse one that extends it.
    Endorsed(Cut),
    /// It has signed the checkpoints that follow this cut, and signs those of no other.
    Signed(Agreement),
}

impl Pledge {
    pub fn get_cut(&self) -> &Cut {
        match self {
            Self::Endorsed(cut) | Self::Signed(Agreement { cut, .. }) => cut,
        }
    }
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
    /// The hashes of this store's salted entries that are not ordered yet. A forgotten one would count as another store's.
    salted_entries: Vec<Hash>,
    pledge: Option<Pledge>,
    /// Whether this store has ever been found to lack something that the key had signed.
    pub is_restored: bool,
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
            salted_entries: Vec::new(),
            pledge: None,
            is_restored: false,
            change: Change::None,
        }
    }

    /// Returns the mark that describes the store as it is.
    pub fn get_mark(&self) -> CounterMark {
        CounterMark { generation: self.generation, redo_from: None }
    }

    /// Compares the store, which was just opened, with its counter. The caller then commits before it signs or sends.
    pub fn compare_counter(&mut self, mark: Option<CounterMark>) -> Opening {
        match mark {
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
                Opening::RolledBack
            }
        }
    }

    /// Returns whether events under `voter` can come from this store alone.
    pub fn owns_voter_id(&self, voter: VoterId) -> bool {
        voter >= self.first_voter && self.is_verified_from(voter)
    }

    /// Returns whether this store owns the ids that the group will assign to its account.
    pub fn is_verified(&self) -> bool {
        self.end_voter.is_none()
    }

    fn is_verified_from(&self, voter: VoterId) -> bool {
        self.end_voter.is_none_or(|end| voter < end)
    }

    /// Records an own event, which may be released after the next commit. A store that lacks the first event under an id
    /// may also lack the id's assignment, so that event cannot be redone.
    pub fn record_event(&mut self, is_first: bool) {
        self.change = self.change.max(if is_first { Change::State } else { Change::Event });
    }

    /// Records a signed purchase. A store that lacks it would let a repetition lapse although it has applied.
    pub fn record_purchase(&mut self) {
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
        self.salted_entries.retain(|salted| salted != entry);
        if self.end_voter.take().is_some() {
            (self.first_voter, self.change) = (next_voter, Change::State);
        }
    }

    /// Records that another store of this key may have asked for an id since `next_voter` was the next to be assigned.
    pub fn record_foreign_request(&mut self, next_voter: VoterId) {
        if self.is_verified_from(next_voter) || !self.salted_entries.is_empty() {
            self.end_voter = Some(self.end_voter.map_or(next_voter, |end| end.min(next_voter)));
            self.salted_entries.clear();
            self.change = Change::State;
        }
    }

    /// While there is a pledge, this voter must sign no event.
    pub fn get_pledge(&self) -> Option<&Pledge> {
        self.pledge.as_ref()
    }

    /// Adopts `pledge`, whose signatures may be released after the next commit, unless an earlier one forbids it.
    pub fn make_pledge(&mut self, pledge: Pledge) {
        if !matches!(self.pledge, Some(Pledge::Signed(_))) && self.pledge.as_ref() != Some(&pledge) {
            (self.pledge, self.change) = (Some(pledge), Change::State);
        }
    }

    /// Ends the pledge if the order has superseded its cut, and returns whether it has.
    pub fn release_pledge(&mut self, is_superseded: impl FnOnce(&Cut) -> bool) -> bool {
        self.pledge.take_if(|pledge| is_superseded(pledge.get_cut())).is_some()
    }

    /// Gives up every id, because this store may lack events that the key has released.
    pub fn abandon_voter_ids(&mut self) {
        *self = Self { is_restored: true, change: Change::State, ..Self::new(self.generation, None) };
    }

    /// Returns whether the next commit has to write the counter. Until then, nothing that this state covers is sent.
    pub fn has_changes(&self) -> bool {
        self.change != Change::None
    }

    /// Returns the mark for the commit that is starting, which must also store `self`. `generation` is random.
    pub fn start_commit(&mut self, generation: Generation) -> Option<CounterMark> {
        let change = Some(std::mem::take(&mut self.change)).filter(|&change| change != Change::None)?;
        if change != Change::Counter {
            self.previous_generation = std::mem::replace(&mut self.generation, generation);
        }
        Some(CounterMark {
            redo_from: (change == Change::Event).then_some(self.previous_generation),
            ..self.get_mark()
        })
    }
}
