//! Attacks from outside the roster: outsiders, other groups, cheating joiners and former members' keys.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use huddle_bench::backend::{Backend, Command, NodeId, NodeSpec};
use huddle_bench::byzantine::{AttackContext, build_explicit_frame};
use huddle_bench::driver::Driver;
use huddle_bench::scenario::{Fault, FaultKind};
use huddle_bench::sim::{Simulation, create_driver};
use huddle_engine::{Hook, HookContext, MemberState, Phase};
use huddle_gossip::wire::Detail;
use huddle_link::PROBE_HINT;
use huddle_types::{
    Destination, Entries, Event, EventBody, EventId, ForkProof, GroupId, Instant, Item, Operation, Payload, PeerId,
    SecretKey, SignedEntries, VoterId,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::{assert_clean, parse_scenario};

const FOUNDER: NodeId = NodeId(0);
const VICTIM: NodeId = NodeId(1);
const ACCOMPLICE: NodeId = NodeId(2);
const OUTSIDER: PeerId = PeerId(1000);
const SETTLING_TIME: Duration = Duration::from_secs(10);
/// The bits of a datagram's first byte that hold its group hint.
const GROUP_HINT_MASK: u8 = 31;

fn create_idle_driver(seed: &str) -> Driver<Simulation> {
    create_driver(&parse_scenario(&[seed, "load.transfers_per_s=0"]).unwrap()).unwrap()
}

/// Forms the group, and returns the frames that its founder received meanwhile.
fn record_formation(driver: &mut Driver<Simulation>) -> Vec<Arc<[u8]>> {
    let frames = Arc::new(Mutex::new(Vec::new()));
    let recorded = frames.clone();
    driver.backend.set_delivery_filter(Some(Box::new(move |delivery| {
        recorded.lock().unwrap().extend((delivery.receiver == FOUNDER.to_peer_id()).then(|| delivery.payload.clone()));
        Some(Duration::ZERO)
    })));
    driver.form_groups().unwrap();
    driver.run_for(SETTLING_TIME).unwrap();
    frames.lock().unwrap().clone()
}

fn get_counter(driver: &Driver<Simulation>, node: NodeId, name: &str) -> u64 {
    driver.backend.get_engine(node).unwrap().get_metrics().counters.get(name).copied().unwrap_or(0)
}

#[test]
fn frames_reveal_no_key_to_an_outsider() {
    let mut frame_count = 0;
    for setting in ["seed=1", "seed=2"] {
        let mut driver = create_idle_driver(setting);
        let frames = record_formation(&mut driver);
        frame_count += frames.len();
        for node in driver.groups()[0].list_nodes() {
            let key_prefix = &driver.groups()[0].get_key(node).0[..4];
            assert!(!frames.iter().any(|frame| frame.windows(4).any(|window| window == key_prefix)));
        }
    }
    assert!(frame_count > 50);
}

#[test]
fn altered_frames_and_frames_of_another_group_are_dropped_without_a_write() {
    let mut driver = create_idle_driver("seed=1");
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut frames = record_formation(&mut driver);
    for frame in &mut frames {
        let index = rng.random_range(1..frame.len());
        Arc::make_mut(frame)[index] ^= 1;
    }
    frames.extend(record_formation(&mut create_idle_driver("seed=2")));
    let written_bytes = driver.backend.get_disk(FOUNDER).get_written_bytes();
    for frame in &frames {
        driver.backend.call_engine(FOUNDER, |engine, now| engine.handle_datagram(now, OUTSIDER, frame));
    }
    assert_eq!(get_counter(&driver, FOUNDER, "link_drops_wrong_key"), frames.len() as u64);
    assert_eq!(driver.backend.get_disk(FOUNDER).get_written_bytes(), written_bytes);
}

#[test]
fn a_replay_of_recorded_frames_changes_no_balance() {
    let mut driver = create_idle_driver("seed=1");
    let frames = record_formation(&mut driver);
    let members = driver.backend.get_engine(FOUNDER).unwrap().list_members();
    let received_count = get_counter(&driver, VICTIM, "link_received_count");
    for node in driver.groups()[0].list_nodes() {
        frames.iter().for_each(|frame| driver.backend.inject_datagram(node, OUTSIDER, frame));
    }
    driver.run_for(SETTLING_TIME).unwrap();
    // Probes are sealed with a public key, and do not count as the group's datagrams.
    let frame_count = frames.iter().filter(|frame| frame[0] & GROUP_HINT_MASK != PROBE_HINT).count();
    assert!(frame_count > 50, "only {frame_count} frames were replayed");
    assert!(get_counter(&driver, VICTIM, "link_received_count") >= received_count + frame_count as u64);
    assert_eq!(driver.backend.get_engine(FOUNDER).unwrap().list_members(), members);
    assert_clean(&driver.finish_run().unwrap());
}

#[test]
fn one_invite_gives_one_vote_to_simultaneous_joiners() {
    let mut driver = create_idle_driver("seed=1");
    driver.form_groups().unwrap();
    let (now, mut simulation) = (driver.get_time(), driver.backend);
    let invite = simulation.call_engine(FOUNDER, |engine, now| engine.create_invite(now)).unwrap().unwrap();
    let joiners = [5, 6, 7].map(NodeId);
    for id in joiners {
        let secret_key = SecretKey::from_seed([id.0 as u8; 32]);
        simulation
            .add_node(NodeSpec { id, secret_key, placement: Default::default(), behavior: None, ticket: None })
            .unwrap();
        simulation.schedule_command(now, id, Command::Join(Box::new(invite.clone())));
    }
    simulation.advance_to(now + 3 * SETTLING_TIME).unwrap();
    let phases = joiners.map(|node| simulation.get_engine(node).unwrap().get_phase());
    let count_phase = |expected| phases.iter().filter(|&&phase| phase == expected).count();
    assert_eq!((count_phase(Phase::Voting), count_phase(Phase::Halted)), (1, 2), "{phases:?}");
    assert_eq!(simulation.get_engine(FOUNDER).unwrap().list_members().len(), 6);
}

/// Sends, once, a fork, a proof of it, a payment, a resumption and a departure, all signed by `key` for `group`.
struct KeyMisuse {
    key: SecretKey,
    group: GroupId,
    includes_proof: bool,
    has_sent_entries: bool,
    has_sent_events: bool,
}

impl KeyMisuse {
    fn sign_event(&self, voter: u32, coin: bool) -> Event {
        let id = EventId { voter: VoterId(voter), sequence: 1 };
        let body = EventBody { id, timestamp_ms: 0, coin, parents: Vec::new(), payload: Payload::default() };
        Event::sign(&self.group, body, &self.key)
    }
}

impl Hook for KeyMisuse {
    fn should_force_event(&mut self, _: Instant) -> bool {
        !self.has_sent_entries
    }

    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        if std::mem::replace(&mut self.has_sent_entries, true) {
            return;
        }
        let account = context.ledger.find_account(&self.key.get_public_key()).unwrap();
        let payment = Operation::new_transfer(context.get_own_account().unwrap().id, 500);
        let operations = vec![payment, context.ledger.prepare_resume([0; 8]), Operation::Leave];
        let entries = Entries::new(account.next_nonce, account.spent_total, operations);
        body.payload.items.push(Item::Carried(Box::new(SignedEntries::sign(&self.group, entries, &self.key))));
        if self.includes_proof {
            let headers = [false, true].map(|coin| *self.sign_event(1, coin).signed_header());
            body.payload.items.push(Item::Expel(Box::new(ForkProof::new(self.group, account.key, headers))));
        }
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        let key = self.key.get_public_key();
        context.count_ordered_events(|body| {
            body.payload.items.iter().any(
                |item| matches!(item, Item::Carried(signed) if signed.key == key && signed.entries.spent_total == 500),
            )
        });
        // The forged events follow once the entries are ordered, so that they cannot delay those.
        if context.counters.get("attack_ordered_events") == Some(&1)
            && !std::mem::replace(&mut self.has_sent_events, true)
        {
            let voters = context.ledger.roster().voters.iter().map(|voter| voter.id.0);
            for voter in voters.chain([context.ledger.next_voter_id().0]) {
                context.send_frame(
                    Destination::Broadcast,
                    &build_explicit_frame(&self.sign_event(voter, true), Detail::Hashes),
                );
            }
        }
        None
    }
}

/// Asserts that the misuse is ordered, and changes neither a balance nor the set of voters.
fn assert_misuse_has_no_effect(mut driver: Driver<Simulation>, group: GroupId, includes_proof: bool) {
    let list_accounts = |driver: &Driver<Simulation>| {
        let members = driver.backend.get_engine(FOUNDER).unwrap().list_members();
        Vec::from_iter(members.iter().map(|member| (member.balance, member.state == MemberState::Voter)))
    };
    let accounts = list_accounts(&driver);
    let misuse = KeyMisuse {
        key: driver.backend.get_secret_key(VICTIM).clone(),
        group,
        includes_proof,
        has_sent_entries: false,
        has_sent_events: false,
    };
    driver.backend.call_engine(ACCOMPLICE, |engine, now| engine.set_hook(now, Box::new(misuse)));
    driver.run_for(SETTLING_TIME).unwrap();
    assert_eq!(get_counter(&driver, ACCOMPLICE, "engine_attack_ordered_events"), 1);
    assert!(get_counter(&driver, FOUNDER, "gossip_rejected_events") > 0);
    assert_eq!(list_accounts(&driver), accounts);
}

#[test]
fn what_a_member_signed_in_another_group_has_no_effect() {
    let mut driver = create_idle_driver("seed=1");
    driver.form_groups().unwrap();
    assert_misuse_has_no_effect(driver, GroupId([7; 32]), true);
}

#[test]
fn the_key_of_a_former_member_can_neither_pay_nor_vote() {
    let mut driver = create_idle_driver("seed=1");
    driver.form_groups().unwrap();
    driver.groups_mut()[0].start_fault(Fault { kind: FaultKind::Leave, ..Fault::default() }, &[VICTIM]);
    driver.run_for(SETTLING_TIME).unwrap();
    let status = driver.groups()[0].get_status(FOUNDER).unwrap().clone();
    assert_eq!(status.voter_count, 4);
    assert_misuse_has_no_effect(driver, status.group_id, false);
}
