//! Explores every interleaving of [`Signer`] with crashes, restores and the group.

use std::collections::BTreeSet;
use std::hash::{Hash as StdHash, Hasher};

use huddle_types::{EventId, EventRef, codec};
use stateright::{Checker, Model, Property};

use super::*;

impl StdHash for Signer {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (codec::encode(self), self.watermark, self.change).hash(hasher);
    }
}

const GROUP: GroupId = GroupId([0; 32]);
const LOG_HEAD: (u64, Hash) = (0, Hash::ZERO);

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
    /// An announcement of [`Claim::Vouched`] under this id, by any store.
    Vouch(VoterId, Hash),
    /// The first commit of `retire-device`, which the second follows at once.
    ClaimRelease(VoterId),
    /// A written store whose copies announce [`Claim::Retired`].
    Retirement(VoterId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Resume(u8),
    VoterAdded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Store {
    signer: Signer,
    last_event: Option<EventId>,
    log_length: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Device {
    store: Option<Store>,
    counter: Option<(CounterMark, Option<EventId>)>,
    unverified: Option<Generation>,
    watermark: Watermark,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Commit {
    store: Option<Store>,
    mark: Option<(CounterMark, Option<EventId>)>,
    watermark: Watermark,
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
    generation_count: u64,
    is_violated: bool,
    was_rolled_back: bool,
    was_redone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Open,
    SignEvent,
    SignResume,
    Endorse,
    SignCheckpoints,
    /// Signs a renewal with a store that does not own its id.
    SignAsLost,
    Retire,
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
    /// The rule of release 0.4: a device that has held any id vouches under later ones.
    ClaimLaterIds,
    /// Leaves the vouched cut out of the counter.
    ForgetVouch,
    /// Marks the store as retired in the commit that takes the claim from the counter.
    MarkRetiredEarly,
}

impl Output {
    /// Returns the voter id whose claim to vouch this output uses up.
    fn get_claimed_voter(self) -> Option<VoterId> {
        match self {
            Self::Checkpoints(voter, _) | Self::Vouch(voter, _) | Self::Retirement(voter) => Some(voter),
            Self::Event(..) | Self::Resume(_) | Self::Endorsement(_) | Self::ClaimRelease(_) => None,
        }
    }
}

impl Store {
    fn new(signer: Signer) -> Self {
        Self { signer, last_event: None, log_length: 0 }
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
        let watermark = store.signer.get_watermark();
        self.commit = Some(Commit { store: Some(store.clone()), mark, watermark, output });
        self.memory = Some(store);
    }

    fn open_store(&mut self, mutation: Mutation) {
        let Device { store, counter, unverified, mut watermark } = self.devices[0].clone();
        let is_new = store.is_none();
        self.generation_count += u64::from(is_new);
        let generation = if mutation == Mutation::SharedFirstGeneration { 0 } else { self.generation_count };
        let mut store = store.unwrap_or(Store::new(Signer::new(generation, None)));
        let mark = match counter {
            _ if mutation == Mutation::IgnoreCounter => Some(store.signer.get_mark()),
            None if is_new => Some(store.signer.create_counter()),
            _ => counter.map(|(mark, _)| mark),
        };
        watermark.vouched_cut.take_if(|_| mutation == Mutation::ForgetVouch);
        match store.signer.compare_counter(mark, unverified, watermark) {
            Opening::Intact => {}
            Opening::Redo if mutation == Mutation::SkipRedo => {}
            Opening::Redo => (store.last_event, self.was_redone) = (counter.and_then(|(_, event)| event), true),
            Opening::RolledBack => self.was_rolled_back = true,
        }
        self.start_commit(store, None);
    }

    fn sign_output(&mut self, action: Action, mutation: Mutation) -> Option<()> {
        let is_allowed = self.commit.is_none() && self.remaining.signature_count > 0;
        let mut store = self.memory.clone().filter(|_| is_allowed)?;
        let (voter, nonce, signer) =
            (self.get_voter(store.log_length), self.remaining.signature_count, &mut store.signer);
        if mutation == Mutation::ClaimLaterIds {
            signer.watermark.held_voter = signer.watermark.held_voter.map(|held| held.max(voter));
        }
        let agreement = Agreement { cut: create_cut(nonce.into()), endorsements: Default::default() };
        let has_claim = signer.get_claim(&[voter]) == Claim::Unused;
        let output = match (action, signer.get_pledge()) {
            (Action::SignResume, _) => {
                signer.record_salted_entry(Hash([nonce; 32]));
                Output::Resume(nonce)
            }
            (Action::Retire, _) if has_claim => {
                let is_unused = signer.retire_store(&[voter]);
                if mutation == Mutation::MarkRetiredEarly {
                    signer.mark_retired(vec![voter]);
                }
                is_unused.then_some(Output::ClaimRelease(voter))?
            }
            (Action::SignAsLost, _) if has_claim && !signer.owns_voter_id(voter) => {
                signer.sign_agreement(&GROUP, 0, agreement, &PublicKey([0; 32]), &[voter]);
                Output::Vouch(voter, signer.watermark.vouched_cut?)
            }
            _ if !signer.owns_voter_id(voter) => return None,
            (Action::SignEvent, None) => {
                let sequence = store.last_event.filter(|last| last.voter == voter).map_or(0, |last| last.sequence) + 1;
                signer.record_event(voter, sequence > 1, LOG_HEAD);
                Output::Event(*store.last_event.insert(EventId { voter, sequence }), nonce)
            }
            (Action::Endorse, None) => {
                signer.endorse_cut(&create_cut(0));
                Output::Endorsement(voter)
            }
            (Action::SignCheckpoints, None | Some(Pledge::Endorsed(_))) => {
                signer.sign_agreement(&GROUP, 0, agreement, &PublicKey([0; 32]), &[voter]);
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
            (Output::Vouch(voter, _) | Output::Retirement(voter), Output::Event(id, _)) => voter == id.voter,
            (Output::Retirement(_), Output::Retirement(_)) => false,
            (earlier, _) => earlier.get_claimed_voter().is_some_and(|voter| output.get_claimed_voter() == Some(voter)),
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
        store.signer.record_held_voter(self.get_voter(end), || LOG_HEAD);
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
            Action::SignEvent
            | Action::SignResume
            | Action::Endorse
            | Action::SignCheckpoints
            | Action::SignAsLost
            | Action::Retire => self.sign_output(action, mutation)?,
            Action::WriteStore => {
                let store = self.commit.as_mut()?.store.take()?;
                store.signer.retired_voters.iter().for_each(|&voter| self.release_output(Output::Retirement(voter)));
                self.devices[0].store = Some(store);
            }
            Action::WriteCounter => {
                let Commit { store, mark, watermark, .. } = self.commit.as_mut()?;
                let value = mark.take_if(|(mark, _)| store.is_none() || mark.redo_from.is_some())?;
                let device = &mut self.devices[0];
                device.unverified = self.memory.as_ref()?.signer.is_counter_foreign().then_some(value.0.generation);
                device.watermark = *watermark;
                if device.unverified.is_none() {
                    device.counter = Some(value);
                }
            }
            Action::Release => {
                let is_early = mutation == Mutation::ReleaseBeforeCounter;
                let commit =
                    self.commit.take_if(|commit| commit.store.is_none() && (commit.mark.is_none() || is_early))?;
                if let Some(Output::ClaimRelease(voter)) = commit.output {
                    let mut store = self.memory.take()?;
                    store.signer.mark_retired(vec![voter]);
                    self.start_commit(store, None);
                } else if let Some(output) = commit.output {
                    self.release_output(output);
                }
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

struct SignerModel(Mutation, Budget);

impl Model for SignerModel {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut signer = Signer::new(0, Some(VoterId(0)));
        signer.record_event(VoterId(0), false, LOG_HEAD);
        signer.start_commit(1);
        let (counter, last_event) = (Some((signer.get_mark(), None)), Some(EventId { voter: VoterId(0), sequence: 1 }));
        let watermark = signer.get_watermark();
        let device =
            Device { store: Some(Store { last_event, ..Store::new(signer) }), counter, unverified: None, watermark };
        let released = last_event.map(|id| Output::Event(id, u8::MAX)).into_iter().collect();
        vec![World {
            devices: [device, Device::default()],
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
        actions.extend([SwitchToEmptyDevice, SwapBackup, SignAsLost, Retire]);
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
            Property::<Self>::sometimes("a lost store vouches on its own device", |_, world| {
                world.was_rolled_back && world.released.iter().any(|output| matches!(output, Output::Vouch(..)))
            }),
            Property::<Self>::sometimes("a restored store signs under a new id", |_, world| {
                let is_new = |output: &Output| matches!(output, Output::Event(id, _) if id.voter > VoterId(0));
                world.was_rolled_back && world.memory.is_some() && world.released.iter().any(is_new)
            }),
        ]
    }
}

const LARGE_BUDGET: Budget = Budget { signature_count: 3, fault_count: 2, crash_count: 1 };

fn check_signer(budget: Budget) {
    let checker = SignerModel(Mutation::None, budget).checker().threads(4).spawn_dfs().join();
    println!("{budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_crash_restore_or_second_device_makes_the_key_sign_a_conflict_or_vouch_twice() {
    check_signer(Budget { signature_count: 2, ..LARGE_BUDGET });
    check_signer(Budget { fault_count: 1, ..LARGE_BUDGET });
}

#[test]
#[ignore = "takes many CPU minutes"]
fn no_longer_run_makes_the_key_sign_a_conflict_or_vouch_twice() {
    check_signer(LARGE_BUDGET);
}

#[test]
fn each_misuse_of_the_signer_gives_a_conflict() {
    let two_signatures = Budget { signature_count: 2, fault_count: 1, crash_count: 0 };
    for model in [
        SignerModel(Mutation::IgnoreCounter, two_signatures),
        SignerModel(Mutation::SkipRedo, two_signatures),
        SignerModel(Mutation::ReleaseBeforeCounter, two_signatures),
        SignerModel(Mutation::SharedFirstGeneration, Budget { fault_count: 2, ..two_signatures }),
        SignerModel(Mutation::IgnoreForeignResume, Budget { crash_count: 0, ..LARGE_BUDGET }),
        SignerModel(Mutation::ClaimLaterIds, Budget { crash_count: 0, ..LARGE_BUDGET }),
        SignerModel(Mutation::ForgetVouch, two_signatures),
        SignerModel(Mutation::MarkRetiredEarly, two_signatures),
    ] {
        model.checker().threads(4).spawn_dfs().join().assert_any_discovery("no conflict");
    }
}
