//! Explores [`Negotiation`] with delayed, reordered, lost and replayed announcements, late events, and keys that run on
//! two devices. From every state, the voters must also finish or cancel the renewal with either device of each key.
//! Two cuts must not both complete unless a user has confirmed one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash as StdHash, Hasher};

use huddle_types::{AccountId, EventId, EventRef, Fingerprint, Instant, Roster, Signature, Voter, codec};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use stateright::{Checker, Model, Property};

use super::negotiation::{LocalView, Negotiation, Permission, Stage, UserConfirmation, VoterState};
use super::*;

const GROUP: GroupId = GroupId([0; 32]);
/// Connected voters finish in fewer exchanges than this.
const MAX_EXCHANGE_COUNT: usize = 12;
/// The limit on distinct announcements in the exhaustive check.
const MAX_MESSAGE_COUNT: usize = 7;

type Message = (VoterState, Option<(Ballot, Agreement)>);

#[derive(Clone, Debug, PartialEq)]
struct Device {
    voter: u8,
    /// Tells its `Resume` from that of another device.
    salt: u8,
    signer: Signer,
    negotiation: Negotiation,
    /// The number of each voter's events that it holds.
    tips: Vec<u32>,
    /// The hash of the cut that its user has confirmed.
    confirmed_cut: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq)]
struct Network {
    devices: Vec<Device>,
    /// By their encoding.
    messages: BTreeMap<Vec<u8>, Message>,
    /// The voters that have signed each encoded cut.
    signers: BTreeMap<Vec<u8>, BTreeSet<u8>>,
    /// The number of events that each voter has signed.
    tips: Vec<u32>,
    /// The hashes of the cuts that any user has confirmed.
    confirmed_cuts: BTreeSet<Hash>,
}

impl StdHash for Network {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for Device { signer, negotiation, tips, confirmed_cut, .. } in &self.devices {
            (signer, codec::encode(negotiation), tips, confirmed_cut).hash(hasher);
        }
        (Vec::from_iter(self.messages.keys()), &self.signers, &self.tips, &self.confirmed_cuts).hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    SignEvent,
    ReceiveEvents,
    Receive(usize),
    Step,
}

/// When a voter signs an agreed cut.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The product's rule, with users who confirm whenever they are asked.
    Confirming,
    /// The product's rule, with users who never confirm.
    Unattended,
    /// At once, as in release 0.4 on a device that has run without a pause.
    AnyIntactVoter,
    /// Like `Unattended`, but a lost store does not wait for the intact ones.
    LostStoresFirst,
    /// Like `Confirming`, but voter 0 vouches without asking its user.
    LowerVoterWins,
}

struct NegotiationModel {
    roster: Roster,
    /// Each device's voter, and whether its store is intact.
    devices: Vec<(u8, bool)>,
    /// The voter whose lost devices run copies of a retired store.
    retired_voter: Option<u8>,
    max_event_count: u32,
    rule: Rule,
}

impl NegotiationModel {
    fn new(intact_voters: &[u8], lost_voters: &[u8], max_event_count: u32) -> Self {
        let intact = intact_voters.iter().map(|&voter| (voter, true));
        let devices = Vec::from_iter(intact.chain(lost_voters.iter().map(|&voter| (voter, false))));
        let create_voter = |index: u8| Voter {
            id: VoterId(index.into()),
            account: AccountId(index.into()),
            key: PublicKey([index; 32]),
        };
        let voters = BTreeSet::from_iter(devices.iter().map(|&(voter, _)| voter)).into_iter().map(create_voter);
        let roster = Roster { epoch: 0, voters: voters.collect() };
        Self { roster, devices, retired_voter: None, max_event_count, rule: Rule::Confirming }
    }

    /// Does what the engine does in one step of device `index`, and returns its announcement.
    fn run_step(&self, network: &mut Network, index: usize) -> Message {
        self.run_step_with_permission(network, index).0
    }

    /// Like [`Self::run_step`], and also returns the permission to sign the agreed cut, if there is one.
    fn run_step_with_permission(&self, network: &mut Network, index: usize) -> (Message, Option<Permission>) {
        let Device { voter, salt, signer, negotiation, tips, confirmed_cut } = &mut network.devices[index];
        let salt = [*salt; 8];
        let Voter { id, key, .. } = self.roster.voters[usize::from(*voter)];
        let resume = Operation::Resume { checkpoint: Fingerprint::compute(&GROUP, &[0; 32]), salt };
        let view = LocalView {
            group: &GROUP,
            key,
            roster: &self.roster,
            keys: self.roster.voters.iter().map(|voter| voter.key).collect(),
            voter_ids: vec![id],
            height: 0,
            can_vote: signer.owns_voter_id(id),
            resume: (!signer.owns_voter_id(id)).then_some(resume),
            last_event: signer.owns_voter_id(id).then(|| EventId { voter: id, sequence: tips[usize::from(*voter)] }),
        };
        let tips = (0..).zip(&*tips).map(|(id, &sequence)| EventId { voter: VoterId(id), sequence });
        let tips = tips.map(|id| EventRef { id, hash: Hash::ZERO }).collect();
        let next_voter = VoterId(self.roster.voters.len() as u32);
        let held = Cut { height: 0, tips, pending_voters: next_voter..next_voter, resumes: BTreeMap::new() };
        let (mut state, agreement) = negotiation.run_step(&view, signer, held, |_| Signature([0; 64]));
        let mut permission = None;
        if let Some((ballot, agreement)) = agreement {
            let (cut, rosters) = (&agreement.cut, std::slice::from_ref(&self.roster));
            let cut_hash = cut.compute_hash(&GROUP);
            let check_permission = |confirmed_cut: Option<Hash>| {
                negotiation.check_permission(&view, signer, cut, rosters, confirmed_cut == Some(cut_hash))
            };
            if matches!(self.rule, Rule::Confirming | Rule::LowerVoterWins)
                && check_permission(*confirmed_cut) == Permission::NeedsConfirmation
            {
                *confirmed_cut = Some(cut_hash);
                network.confirmed_cuts.extend(confirmed_cut.filter(|_| self.rule == Rule::Confirming || *voter > 0));
            }
            let is_unchecked =
                self.rule == Rule::AnyIntactVoter || self.rule == Rule::LostStoresFirst && view.resume.is_some();
            permission = Some(check_permission(*confirmed_cut));
            if is_unchecked || permission == Some(Permission::Granted) {
                network.signers.entry(codec::encode(cut)).or_default().insert(*voter);
                signer.sign_agreement(&GROUP, ballot, agreement, &key, &[id]);
            }
        }
        signer.start_commit(0);
        let signed = signer.get_signed_agreement().filter(|_| signer.owns_voter_id(id));
        state.stage = signed.map_or(state.stage.min(Stage::Stopped), |_| Stage::Signed);
        state.claim = signer.get_claim(&[id]);
        if confirmed_cut.is_some_and(|hash| state.claim == Claim::Vouched(hash)) {
            state.confirmation = UserConfirmation::Given;
        }
        ((state, signed.map(|(ballot, agreement)| (ballot, agreement.clone()))), permission)
    }

    /// Returns whether the devices with `indices`, once connected, all sign one cut, leave a quorum free to vote, or all refuse
    /// a cut that their former devices could contradict.
    fn can_finish(&self, mut network: Network, indices: &[usize]) -> bool {
        network.devices.iter_mut().for_each(|device| device.tips.clone_from(&network.tips));
        (0..MAX_EXCHANGE_COUNT).any(|exchange| {
            let (mut refusal_count, mut cut_hash) = (0, None);
            for &index in indices {
                let (message, permission) = self.run_step_with_permission(&mut network, index);
                cut_hash = message.0.endorsement.map(|(hash, _)| hash);
                refusal_count += usize::from(permission == Some(Permission::Refused));
                indices.iter().for_each(|&receiver| _ = network.devices[receiver].receive_message(&message));
            }
            let devices = indices.iter().map(|&index| &network.devices[index]);
            let cuts = Vec::from_iter(devices.clone().map(|device| Some(&device.signer.get_signed_agreement()?.1.cut)));
            cuts.iter().all(|cut| cut.is_some() && *cut == cuts[0])
                || exchange > 1 && refusal_count == indices.len() && self.is_refusal_due(&network, indices, cut_hash)
                || exchange > 1 && devices.filter(|device| device.can_sign_event()).count() >= self.roster.get_quorum()
        })
    }

    /// Returns whether the devices with `indices` weigh less than `n + f` for the cut with `cut_hash`.
    fn is_refusal_due(&self, network: &Network, indices: &[usize], cut_hash: Option<Hash>) -> bool {
        let get_weight = |&index: &usize| {
            let ((voter, is_intact), signer) = (self.devices[index], &network.devices[index].signer);
            match signer.get_claim(&[VoterId(voter.into())]) {
                _ if !is_intact => usize::from(self.retired_voter == Some(voter)),
                Claim::Vouched(hash) if Some(hash) != cut_hash => 0,
                _ => 2,
            }
        };
        indices.iter().map(get_weight).sum::<usize>() < indices.len() + (indices.len() - 1) / 3
    }

    /// Lists each choice of one device per voter.
    fn list_device_choices(&self) -> Vec<Vec<usize>> {
        (0..self.roster.voters.len() as u8).fold(vec![Vec::new()], |choices, voter| {
            let indices = (0..self.devices.len()).filter(|&index| self.devices[index].0 == voter);
            indices.flat_map(|index| choices.iter().map(move |choice| [&choice[..], &[index]].concat())).collect()
        })
    }

    fn iter_complete_cuts(&self, network: &Network) -> impl Iterator<Item = Cut> {
        let complete = network.signers.iter().filter(|(_, signers)| signers.len() == self.roster.voters.len());
        complete.map(|(cut, _)| codec::decode(cut).unwrap())
    }

    /// Counts the complete cuts that no user has confirmed.
    fn count_unconfirmed_cuts(&self, network: &Network) -> usize {
        self.iter_complete_cuts(network)
            .filter(|cut| !network.confirmed_cuts.contains(&cut.compute_hash(&GROUP)))
            .count()
    }
}

impl Device {
    fn can_sign_event(&self) -> bool {
        self.signer.owns_voter_id(VoterId(self.voter.into())) && self.signer.get_pledge().is_none()
    }

    /// Replaces the store with an empty one, and keeps the counter.
    fn wipe_store(&mut self, salt: u8) {
        let mut signer = Signer::new(u64::MAX, None);
        signer.compare_counter(Some(self.signer.get_mark()), None, self.signer.get_watermark());
        (self.signer, self.salt, self.confirmed_cut) = (signer, salt, None);
    }

    /// The preference between two devices of a key has always timed out.
    fn receive_message(&mut self, (state, agreement): &Message) -> Option<()> {
        let time = Instant::default();
        (state.key.0[0] != self.voter)
            .then(|| self.negotiation.record_state(state.clone(), agreement.clone(), time, time))
    }
}

impl Model for NegotiationModel {
    type State = Network;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Network> {
        let tips = vec![0; self.roster.voters.len()];
        let create_signer = |voter: u8, is_intact: bool| {
            let mut signer = Signer::new(0, is_intact.then_some(VoterId(0)));
            signer.record_held_voter(VoterId(voter.into()), || (0, Hash::ZERO));
            if !is_intact && self.retired_voter == Some(voter) {
                signer.mark_retired(vec![VoterId(voter.into())]);
            }
            signer
        };
        let devices = (0..).zip(&self.devices).map(|(salt, &(voter, is_intact))| Device {
            voter,
            salt,
            signer: create_signer(voter, is_intact),
            negotiation: Negotiation::default(),
            tips: tips.clone(),
            confirmed_cut: None,
        });
        let (messages, signers, confirmed_cuts) = Default::default();
        vec![Network { devices: devices.collect(), messages, signers, tips, confirmed_cuts }]
    }

    fn actions(&self, network: &Network, actions: &mut Vec<Self::Action>) {
        let received = (0..network.messages.len()).map(Action::Receive);
        for action in [Action::SignEvent, Action::ReceiveEvents, Action::Step].into_iter().chain(received) {
            actions.extend((0..self.devices.len()).map(|index| (index, action)));
        }
    }

    fn next_state(&self, network: &Network, (index, action): Self::Action) -> Option<Network> {
        let mut next = network.clone();
        let device = &mut next.devices[index];
        match action {
            Action::SignEvent if next.tips.iter().sum::<u32>() == self.max_event_count => return None,
            // An event of a lost store turns up.
            Action::SignEvent if !self.devices.contains(&(device.voter, true)) => {
                next.tips[usize::from(device.voter)] += 1
            }
            Action::SignEvent if device.can_sign_event() => {
                [&mut device.tips, &mut next.tips].into_iter().for_each(|tips| tips[usize::from(device.voter)] += 1);
            }
            Action::SignEvent => return None,
            Action::ReceiveEvents => device.tips.clone_from(&next.tips),
            Action::Receive(message_index) => device.receive_message(next.messages.values().nth(message_index)?)?,
            Action::Step => {
                let message = self.run_step(&mut next, index);
                next.messages.insert(codec::encode(&message), message);
            }
        }
        Some(next)
    }

    /// Replays can raise the ballot without limit.
    fn within_boundary(&self, network: &Network) -> bool {
        network.messages.len() <= MAX_MESSAGE_COUNT
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("intact voters with one device sign one cut", |model, network| {
                let is_intact = |voter: &u8| !model.devices.contains(&(*voter, false));
                network.signers.values().filter(|signers| signers.iter().any(is_intact)).count() <= 1
            }),
            Property::<Self>::always("few enough voters have events beyond a complete cut", |model, network| {
                model.iter_complete_cuts(network).all(|cut| {
                    let lost = model.roster.voters.iter().zip(&network.tips).filter(|&(voter, &sequence)| {
                        cut.resumes.contains_key(&voter.key)
                            || cut.excludes_event(EventId { voter: voter.id, sequence })
                    });
                    lost.count() <= huddle_ledger::get_max_lost_count(&model.roster)
                })
            }),
            Property::<Self>::always("no two sets of devices vouch without a confirmation", |model, network| {
                model.count_unconfirmed_cuts(network) <= 1
            }),
            Property::<Self>::always("no deadlock", |model, network| {
                model.list_device_choices().iter().all(|indices| model.can_finish(network.clone(), indices))
            }),
            Property::<Self>::sometimes("all sign a cut after a change of ballot", |model, network| {
                model.iter_complete_cuts(network).next().is_some()
                    && network.devices.iter().any(|device| device.signer.get_ballot() > 0)
            }),
            Property::<Self>::sometimes("all sign a cut with a late event", |model, network| {
                model.iter_complete_cuts(network).any(|cut| cut.tips.iter().any(|tip| tip.id.sequence > 0))
            }),
        ]
    }
}

#[test]
fn all_voters_sign_the_same_cut() {
    let checker = NegotiationModel::new(&[0], &[1, 1], 1).checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Checks the properties of `model`, which is too large to enumerate, along random paths.
fn check_random_paths(model: &NegotiationModel, path_count: u64) {
    let properties = model.properties();
    let (always, mut sometimes): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation == stateright::Expectation::Always);
    for seed in 0..path_count {
        let (rng, mut network) = (&mut ChaCha20Rng::seed_from_u64(seed), model.init_states().remove(0));
        let (mut is_running, delivery_ratio) = (Vec::new(), rng.random_range(0.5..1.0));
        for step in 0..24 * model.devices.len() {
            if step == 0 || rng.random_ratio(1, 5 * model.devices.len() as u32) {
                let is_single = |voter| model.devices.iter().filter(|device| device.0 == voter).count() == 1;
                is_running = model.devices.iter().map(|&(voter, _)| is_single(voter) || rng.random_bool(0.6)).collect();
            }
            let index = rng.random_range(0..model.devices.len());
            let action = match rng.random_range(0..8) {
                _ if !is_running[index] => continue,
                0 => Action::SignEvent,
                1 => Action::ReceiveEvents,
                2 => Action::Receive(rng.random_range(0..=network.messages.len())),
                _ => Action::Step,
            };
            if action == Action::Step {
                let message = model.run_step(&mut network, index);
                for (device, _) in network.devices.iter_mut().zip(&is_running).filter(|(_, is_running)| **is_running) {
                    rng.random_bool(delivery_ratio).then(|| device.receive_message(&message));
                }
                network.messages.insert(codec::encode(&message), message);
            } else if let Some(next) = model.next_state(&network, (index, action)) {
                network = next;
            }
            for property in &always {
                assert!((property.condition)(model, &network), "{}: {:?}, seed {seed}", property.name, model.devices);
            }
            sometimes.retain(|property| !(property.condition)(model, &network));
        }
    }
    assert_eq!(Vec::from_iter(sometimes.iter().map(|property| property.name)), [""; 0], "{:?}", model.devices);
}

#[test]
fn three_voters_finish_with_late_events_or_two_restored_devices_of_one_key() {
    for (intact_voters, lost_voters) in [(&[0, 1][..], &[2][..]), (&[0, 1], &[2, 2]), (&[0], &[1, 2, 2])] {
        // Two lost stores of three are renewed only if one of them is retired.
        let model = NegotiationModel { retired_voter: Some(1), ..NegotiationModel::new(intact_voters, lost_voters, 2) };
        check_random_paths(&model, 600);
    }
}

#[test]
fn three_voters_finish_or_cancel_with_old_devices_and_their_replacements() {
    for (intact_voters, lost_voters) in [(&[0, 1, 2][..], &[2][..]), (&[0, 2], &[1, 2]), (&[0, 1, 2], &[1, 2])] {
        check_random_paths(&NegotiationModel::new(intact_voters, lost_voters, 3), 600);
    }
}

/// How many runs of [`count_runs`] had each result.
#[derive(Debug, Default)]
struct RunCounts {
    /// A cut completed without a confirmation, although too few stores were intact for `2h - n > f`.
    unconfirmed_count: usize,
    /// Two cuts completed, one of them without a confirmation.
    reversal_count: usize,
    /// Two cuts completed without a confirmation.
    violation_count: usize,
}

/// Gives each of `voter_count` voters an intact and a lost device, runs one of them at a time, and switches them at
/// random. Between switches a device may be wiped, or be retired and have its store copied to the other device.
fn count_runs(voter_count: u8, rule: Rule, run_count: u64) -> RunCounts {
    let voters = Vec::from_iter(0..voter_count);
    let model = NegotiationModel { rule, ..NegotiationModel::new(&voters, &voters, 0) };
    let (voter_count, mut counts) = (voters.len(), RunCounts::default());
    for seed in 0..run_count {
        let (rng, mut network) = (&mut ChaCha20Rng::seed_from_u64(seed), model.init_states().remove(0));
        let mut salts = 2 * voter_count as u8..;
        for _ in 0..8 {
            let (index, salt) = (rng.random_range(0..voter_count), salts.next().unwrap());
            match rng.random_range(0..8) {
                0 | 1 => network.devices[index].wipe_store(salt),
                2 => {
                    let (signer, voters) = (&mut network.devices[index].signer, vec![VoterId(index as u32)]);
                    if signer.retire_store(&voters) {
                        signer.mark_retired(voters);
                    }
                    network.devices[voter_count + index].signer =
                        Signer { watermark: Watermark::default(), ..network.devices[index].signer.clone() };
                }
                _ => {}
            }
            let lost_count = huddle_ledger::get_max_lost_count(&model.roster).min(rng.random_range(1..=voter_count));
            let lost = rand::seq::index::sample(rng, voter_count, lost_count).into_vec();
            let indices =
                Vec::from_iter((0..voter_count).map(|index| index + voter_count * usize::from(lost.contains(&index))));
            for &index in &indices {
                (network.devices[index].negotiation, network.devices[index].confirmed_cut) = Default::default();
            }
            for _ in 0..rng.random_range(0..12 * voter_count) {
                let message = model.run_step(&mut network, indices[rng.random_range(0..voter_count)]);
                for &receiver in &indices {
                    rng.random_bool(0.8).then(|| network.devices[receiver].receive_message(&message));
                }
            }
        }
        let unconfirmed_count = model.count_unconfirmed_cuts(&network);
        let is_below_threshold = |cut: Cut| {
            !network.confirmed_cuts.contains(&cut.compute_hash(&GROUP))
                && 2 * (voter_count - cut.resumes.len()) <= voter_count + (voter_count - 1) / 3
        };
        counts.unconfirmed_count += usize::from(model.iter_complete_cuts(&network).any(is_below_threshold));
        counts.reversal_count += usize::from(unconfirmed_count > 0 && model.iter_complete_cuts(&network).count() > 1);
        counts.violation_count += usize::from(unconfirmed_count > 1);
    }
    counts
}

#[test]
fn no_two_sets_of_devices_vouch_without_a_confirmation() {
    for (voter_count, run_count) in [(2, 4000), (3, 4000), (5, 500), (6, 500)] {
        for rule in [Rule::Unattended, Rule::Confirming] {
            let counts = count_runs(voter_count, rule, run_count);
            println!("{voter_count} voters, {rule:?}: {counts:?}");
            assert!(counts.unconfirmed_count > 0 && counts.violation_count == 0, "{voter_count}, {rule:?}: {counts:?}");
            assert_eq!(counts.reversal_count, 0, "bug 103: {voter_count}, {rule:?}");
        }
    }
}

#[test]
fn two_sets_of_devices_vouch_without_a_confirmation_under_each_weaker_rule() {
    for (voter_count, rule) in [(2, Rule::AnyIntactVoter), (3, Rule::AnyIntactVoter), (3, Rule::LostStoresFirst)] {
        let counts = count_runs(voter_count, rule, 4000);
        println!("{voter_count} voters, {rule:?}: {counts:?}");
        assert!(counts.violation_count > 0, "{voter_count}, {rule:?}: {counts:?}");
    }
}

/// So a truthful confirmation is never reversed there, even if a former device runs again.
#[test]
fn both_conflicting_cuts_of_two_voters_need_a_confirmation_unless_the_lower_voter_vouches_unasked() {
    assert_eq!(count_runs(2, Rule::Confirming, 4000).reversal_count, 0);
    assert!(count_runs(2, Rule::LowerVoterWins, 4000).reversal_count > 0);
}

#[test]
fn five_voters_finish_or_cancel_with_old_devices_and_their_replacements() {
    for intact_voters in [&[0, 1, 2, 3][..], &[0, 1, 2, 3, 4]] {
        check_random_paths(&NegotiationModel::new(intact_voters, &[3, 4], 3), 200);
    }
}
