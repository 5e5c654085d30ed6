//! Explores every interleaving of [`Signer`] with crashes, restores and the group.

use std::collections::BTreeSet;
use std::hash::{Hash as StdHash, Hasher};

use huddle_types::{EventId, EventRef, codec};
use stateright::{Checker, Model, Property};

use super::*;

impl StdHash for Signer {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (codec::encode(self), self.extension, self.change, self.is_counter_foreign).hash(hasher);
    }
}

fn create_cut(sequence: u32) -> Cut {
    let tips = vec![EventRef { id: EventId { voter: VoterId(0), sequence }, hash: Hash([0; 32]) }];
    Cut { height: 0, tips, pending_voters: VoterId(3)..VoterId(3), resumes: Default::default() }
}

/// What the key signs. The last field tells apart two signatures with equal other fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Output {
    Event(EventId, u8),
    Resume(u8),
    /// By a store that owns this voter id.
    Endorsement(VoterId),
    Checkpoints(VoterId, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Resume(u8),
    VoterAdded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Store {
    signer: Signer,
    /// Such a store gets its signer when it is opened.
    is_version_2: bool,
    last_event: Option<EventId>,
    log_length: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Device {
    store: Option<Store>,
    counter: Option<(CounterMark, Option<EventId>)>,
    unverified: Option<Generation>,
    is_counter_provisional: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Commit {
    store: Option<Store>,
    mark: Option<(CounterMark, Option<EventId>)>,
    is_provisional: bool,
    output: Option<Output>,
}

/// Bounds one run of the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    /// Events, entries and pledges.
    signature_count: u8,
    /// Restores, wipes and moves to the other device, each of which also kills the process.
    fault_count: u8,
    crash_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// The first is in use.
    devices: [Device; 2],
    backup: Option<Store>,
    memory: Option<Store>,
    commit: Option<Commit>,
    /// The account's records. It starts as voter 0, and each `VoterAdded` gives it the next id.
    log: Vec<Record>,
    released: BTreeSet<Output>,
    remaining: Budget,
    has_had_fault: bool,
    /// Whether the user may still confirm a store. The user confirms one copy, and only if no other has signed.
    can_confirm: bool,
    generation_count: u64,
    is_violated: bool,
    was_rolled_back: bool,
    was_redone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Open,
    ConfirmUpgrade,
    SignEvent,
    SignResume,
    Endorse,
    SignCheckpoints,
    WriteStore,
    WriteCounter,
    Release,
    Crash,
    TakeBackup,
    Restore,
    Wipe,
    SwitchDevice,
    SwitchToEmptyDevice,
    /// Exchanges the store with its backup, so that the original can be opened again.
    SwapBackup,
    OrderResume(u8),
    AssignId,
    ExecuteRecord,
    InstallCheckpoint,
}

/// A mistake in the use of the signer, which the check must find.
#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    None,
    IgnoreCounter,
    SkipRedo,
    ReleaseBeforeCounter,
    IgnoreForeignResume,
    SharedFirstGeneration,
    TrustSharedGeneration,
    /// Gives a first counter to an unconfirmed store that has released a salted entry.
    AdoptUnconfirmedStore,
}

/// The state from which the model starts.
#[derive(Clone, Copy, Debug)]
enum Origin {
    /// The store matches its counter.
    Intact,
    /// The store has format version 2, and no counter.
    Version2,
    /// The backup, and the second device's counter, have the first generation of format version 3.
    SharedGeneration,
}

impl Store {
    fn new(signer: Signer) -> Self {
        Self { signer, is_version_2: false, last_event: None, log_length: 0 }
    }
}

impl World {
    fn get_voter(&self, log_length: usize) -> VoterId {
        VoterId(self.log[..log_length].iter().filter(|&&record| record == Record::VoterAdded).count() as u32)
    }

    fn get_next_voter(&self, log_length: usize) -> VoterId {
        VoterId(self.get_voter(log_length).0 + 1)
    }

    fn start_commit(&mut self, mut store: Store, output: Option<Output>) {
        self.generation_count += u64::from(store.signer.has_changes());
        let mark = store.signer.start_commit(self.generation_count).map(|mark| (mark, store.last_event));
        self.remaining.signature_count -= u8::from(output.is_some());
        let is_provisional = store.signer.is_provisional();
        self.commit = Some(Commit { store: Some(store.clone()), mark, is_provisional, output });
        self.memory = Some(store);
    }

    fn open_store(&mut self, mutation: Mutation) {
        let Device { store, counter, unverified, is_counter_provisional } = self.devices[0].clone();
        let is_new = store.is_none();
        self.generation_count += u64::from(store.as_ref().is_none_or(|store| store.is_version_2));
        let generation = if mutation == Mutation::SharedFirstGeneration { 0 } else { self.generation_count };
        let mut store = store.unwrap_or(Store::new(Signer::new(generation, None)));
        if std::mem::take(&mut store.is_version_2) {
            store.signer = Signer::new_unconfirmed(generation, Some(VoterId(0)));
        }
        let mark = match counter {
            _ if mutation == Mutation::IgnoreCounter => Some(store.signer.get_mark()),
            Some((mark, _)) if mutation == Mutation::TrustSharedGeneration => Some(mark),
            None if mutation == Mutation::AdoptUnconfirmedStore && store.signer.is_unconfirmed() => {
                Some(store.signer.create_counter())
            }
            _ => store.signer.select_mark(counter.map(|(mark, _)| (mark, is_counter_provisional)), is_new),
        };
        match store.signer.compare_counter(mark, unverified) {
            Opening::Intact => {}
            Opening::Redo if mutation == Mutation::SkipRedo => {}
            Opening::Redo => (store.last_event, self.was_redone) = (counter.and_then(|(_, event)| event), true),
            Opening::RolledBack => self.was_rolled_back = true,
        }
        self.start_commit(store, None);
    }

    fn sign_output(&mut self, action: Action) -> Option<()> {
        let is_allowed = self.commit.is_none() && self.remaining.signature_count > 0;
        let mut store = self.memory.clone().filter(|_| is_allowed)?;
        let (voter, nonce, signer) =
            (self.get_voter(store.log_length), self.remaining.signature_count, &mut store.signer);
        let output = match (action, signer.get_pledge()) {
            (Action::SignResume, _) => {
                signer.record_salted_entry(Hash([nonce; 32]));
                Output::Resume(nonce)
            }
            _ if !signer.owns_voter_id(voter) || signer.is_unconfirmed() => return None,
            (Action::SignEvent, None) => {
                let sequence = store.last_event.filter(|last| last.voter == voter).map_or(0, |last| last.sequence) + 1;
                signer.record_event(sequence == 1);
                Output::Event(*store.last_event.insert(EventId { voter, sequence }), nonce)
            }
            (Action::Endorse, None) => {
                signer.endorse_cut(&create_cut(0));
                Output::Endorsement(voter)
            }
            (Action::SignCheckpoints, None | Some(Pledge::Endorsed(_))) => {
                let agreement = Agreement { cut: create_cut(nonce.into()), endorsements: Default::default() };
                signer.sign_agreement(0, agreement, &PublicKey([0; 32]));
                Output::Checkpoints(voter, nonce)
            }
            _ => return None,
        };
        self.start_commit(store, Some(output));
        Some(())
    }

    fn release_output(&mut self, output: Output) {
        self.is_violated |= self.released.iter().any(|earlier| match (*earlier, output) {
            (Output::Event(earlier, _), Output::Event(id, _)) => earlier == id,
            (Output::Endorsement(voter) | Output::Checkpoints(voter, _), Output::Event(id, _)) => voter == id.voter,
            (Output::Checkpoints(earlier, _), Output::Checkpoints(voter, _)) => earlier == voter,
            _ => false,
        });
        self.released.insert(output);
    }

    /// Executes the records up to `end`. A checkpoint first shows only whether they hold another store's entry.
    fn execute_records(&mut self, end: usize, mutation: Mutation) -> Option<()> {
        let mut store = self.memory.clone().filter(|store| store.log_length < end && end <= self.log.len())?;
        let start = std::mem::replace(&mut store.log_length, end);
        let resumes = (start..end).filter_map(|position| match self.log[position] {
            Record::Resume(nonce) => Some((Hash([nonce; 32]), self.get_next_voter(position))),
            Record::VoterAdded => None,
        });
        if mutation != Mutation::IgnoreForeignResume
            && resumes.clone().any(|(entry, _)| !store.signer.has_salted_entry(&entry))
        {
            store.signer.record_foreign_request(self.get_next_voter(start));
        }
        for (entry, next_voter) in resumes {
            if store.signer.has_salted_entry(&entry) {
                store.signer.record_ordered_entry(&entry, next_voter);
            }
        }
        store.signer.release_pledge(|_| self.get_voter(start) != self.get_voter(end));
        self.memory = Some(store);
        Some(())
    }

    fn apply_fault(&mut self, action: Action) -> Option<()> {
        self.remaining.fault_count = self.remaining.fault_count.checked_sub(1)?;
        (self.memory, self.commit, self.has_had_fault) = (None, None, true);
        match action {
            Action::Restore => self.devices[0].store = Some(self.backup.clone()?),
            Action::Wipe => self.devices[0].store = None,
            Action::SwapBackup => self.backup = self.devices[0].store.replace(self.backup.take()?),
            Action::SwitchToEmptyDevice => self.devices.reverse(),
            _ => {
                self.devices.reverse();
                self.devices[0].store = self.devices[0].store.take().or(self.backup.clone());
            }
        }
        Some(())
    }

    fn apply_action(&mut self, action: Action, mutation: Mutation) -> Option<()> {
        match action {
            Action::Open if self.memory.is_none() => self.open_store(mutation),
            Action::ConfirmUpgrade if self.commit.is_none() && std::mem::take(&mut self.can_confirm) => {
                let mut store = self.memory.take().filter(|store| store.signer.is_unconfirmed())?;
                store.signer.confirm_store();
                self.start_commit(store, None);
            }
            Action::SignEvent | Action::SignResume | Action::Endorse | Action::SignCheckpoints => {
                self.sign_output(action)?
            }
            Action::WriteStore => self.devices[0].store = Some(self.commit.as_mut()?.store.take()?),
            Action::WriteCounter => {
                let Commit { store, mark, is_provisional, .. } = self.commit.as_mut()?;
                let value = mark.take_if(|(mark, _)| store.is_none() || mark.redo_from.is_some())?;
                let Device { counter, unverified, is_counter_provisional, .. } = &mut self.devices[0];
                *unverified = self.memory.as_ref()?.signer.is_counter_foreign().then_some(value.0.generation);
                if unverified.is_none() {
                    (*counter, *is_counter_provisional) = (Some(value), *is_provisional);
                }
            }
            Action::Release => {
                let is_early = mutation == Mutation::ReleaseBeforeCounter;
                let commit =
                    self.commit.take_if(|commit| commit.store.is_none() && (commit.mark.is_none() || is_early))?;
                commit.output.into_iter().for_each(|output| self.release_output(output));
            }
            Action::Crash if self.memory.is_some() => {
                self.remaining.crash_count = self.remaining.crash_count.checked_sub(1)?;
                (self.memory, self.commit) = (None, None);
            }
            Action::TakeBackup if self.backup.is_none() => self.backup = Some(self.devices[0].store.clone()?),
            Action::Restore
            | Action::Wipe
            | Action::SwitchDevice
            | Action::SwitchToEmptyDevice
            | Action::SwapBackup => self.apply_fault(action)?,
            Action::OrderResume(nonce) if self.released.remove(&Output::Resume(nonce)) => {
                self.log.push(Record::Resume(nonce))
            }
            Action::AssignId if matches!(self.log.last(), Some(Record::Resume(_))) => self.log.push(Record::VoterAdded),
            Action::ExecuteRecord => self.execute_records(self.memory.as_ref()?.log_length + 1, mutation)?,
            Action::InstallCheckpoint => self.execute_records(self.log.len(), mutation)?,
            _ => return None,
        }
        Some(())
    }
}

struct SignerModel(Mutation, Budget, Origin);

impl Model for SignerModel {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut signer = Signer::new(0, Some(VoterId(0)));
        signer.record_event(true);
        signer.start_commit(1);
        let (counter, last_event) = (Some((signer.get_mark(), None)), Some(EventId { voter: VoterId(0), sequence: 1 }));
        let is_version_2 = matches!(self.2, Origin::Version2);
        let store = Some(Store { is_version_2, last_event, ..Store::new(signer) });
        let device = Device { store, counter: counter.filter(|_| !is_version_2), ..Device::default() };
        let backup = matches!(self.2, Origin::SharedGeneration)
            .then(|| Store::new(Signer::new(compute_shared_generation(), Some(VoterId(0)))));
        let counter = backup.as_ref().map(|backup| (backup.signer.get_mark(), None));
        let released = last_event.map(|id| Output::Event(id, u8::MAX)).into_iter().collect();
        vec![World {
            devices: [device, Device { counter, ..Device::default() }],
            backup,
            can_confirm: is_version_2,
            released,
            remaining: self.1,
            generation_count: 1,
            ..World::default()
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Open,
            SignEvent,
            SignResume,
            Endorse,
            SignCheckpoints,
            WriteStore,
            WriteCounter,
            Release,
            Crash,
        ]);
        actions.extend([TakeBackup, Restore, Wipe, SwitchDevice, AssignId, ExecuteRecord, InstallCheckpoint]);
        actions.extend([SwitchToEmptyDevice, SwapBackup, ConfirmUpgrade]);
        actions.extend((1..=self.1.signature_count).map(OrderResume));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply_action(action, self.0).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let no_conflict = Property::<Self>::always("no conflict", |_, world| !world.is_violated);
        if self.0 != Mutation::None {
            return vec![no_conflict];
        }
        vec![
            no_conflict,
            Property::<Self>::always("crashes keep the id", |_, world| world.has_had_fault || !world.was_rolled_back),
            Property::<Self>::sometimes("redo", |model, world| {
                model.1.crash_count == 0 || world.was_redone && !world.has_had_fault
            }),
            Property::<Self>::sometimes("a restored store signs under a new id", |_, world| {
                let is_new = |output: &Output| matches!(output, Output::Event(id, _) if id.voter > VoterId(0));
                world.was_rolled_back && world.memory.is_some() && world.released.iter().any(is_new)
            }),
        ]
    }
}

const LARGE_BUDGET: Budget = Budget { signature_count: 3, fault_count: 2, crash_count: 1 };

fn check_signer(budget: Budget, origins: &[Origin]) {
    for &origin in origins {
        let checker = SignerModel(Mutation::None, budget, origin).checker().threads(4).spawn_dfs().join();
        println!("{origin:?}, {budget:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn no_crash_restore_or_second_device_makes_the_key_sign_a_conflict() {
    check_signer(Budget { signature_count: 2, ..LARGE_BUDGET }, &[Origin::Intact]);
    check_signer(Budget { fault_count: 1, ..LARGE_BUDGET }, &[Origin::Intact]);
}

#[test]
fn no_store_of_an_earlier_release_makes_the_key_sign_a_conflict() {
    for (signature_count, fault_count, crash_count) in [(2, 2, 0), (2, 1, 1), (3, 1, 0)] {
        let budget = Budget { signature_count, fault_count, crash_count };
        check_signer(budget, &[Origin::Version2, Origin::SharedGeneration]);
    }
}

#[test]
#[ignore = "takes many CPU minutes"]
fn no_longer_run_makes_the_key_sign_a_conflict() {
    check_signer(LARGE_BUDGET, &[Origin::Intact, Origin::Version2, Origin::SharedGeneration]);
}

#[test]
fn each_misuse_of_the_signer_gives_a_conflict() {
    let two_signatures = Budget { signature_count: 2, fault_count: 1, crash_count: 0 };
    for model in [
        SignerModel(Mutation::IgnoreCounter, two_signatures, Origin::Intact),
        SignerModel(Mutation::SkipRedo, two_signatures, Origin::Intact),
        SignerModel(Mutation::ReleaseBeforeCounter, two_signatures, Origin::Intact),
        SignerModel(Mutation::SharedFirstGeneration, Budget { fault_count: 2, ..two_signatures }, Origin::Intact),
        SignerModel(Mutation::IgnoreForeignResume, Budget { crash_count: 0, ..LARGE_BUDGET }, Origin::Intact),
        SignerModel(Mutation::TrustSharedGeneration, two_signatures, Origin::SharedGeneration),
        SignerModel(Mutation::AdoptUnconfirmedStore, Budget { signature_count: 3, ..two_signatures }, Origin::Version2),
    ] {
        model.checker().threads(4).spawn_dfs().join().assert_any_discovery("no conflict");
    }
}
