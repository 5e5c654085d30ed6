//! Each behavior at 1 of 5 members: no promise breaks, and the attack demonstrably reached honest nodes.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::byzantine::{AttackContext, build_explicit_frame};
use huddle_bench::campaign::run_trial;
use huddle_bench::driver::Driver;
use huddle_bench::report::Report;
use huddle_bench::scenario::{Behavior, Fault, FaultKind, Scenario};
use huddle_bench::sim::{Simulation, create_driver};
use huddle_engine::{EntryKind, EntryResult, Hook, HookContext, PageQuery, Phase};
use huddle_gossip::wire::{Detail, Frame};
use huddle_types::{Destination, EventBody, EventId, EventRef, Hash, Instant, Payload};

use crate::command::run_processes;
use crate::{assert_clean, parse_scenario, simulate_scenario};

/// Two newcomers catch up during the attack.
const JOINS: &str = "fault=[{kind='join',at_s=3,count=2,spread_s=2}]";

fn assert_attack_arrived(behavior: Behavior, report: &Report) {
    let get_honest_count = |name| report.engine.counters.get(name).copied().unwrap_or(0);
    let get_attacker_count = |name| report.attackers.counters.get(name).copied().unwrap_or(0);
    let ordered_count = get_attacker_count("engine_attack_ordered_events");
    let counts = match behavior {
        Behavior::Equivocate | Behavior::DoubleSpend | Behavior::Collude | Behavior::ForkBomb => {
            assert_eq!(report.findings.unexposed_count, 0, "{report}");
            vec![report.findings.exposed_count as u64]
        }
        Behavior::RewriteHistory => vec![ordered_count, get_attacker_count("engine_attack_forged_answers")],
        Behavior::CorruptRepair => vec![get_honest_count("gossip_decoder_resets")],
        Behavior::Flood => {
            vec![
                ordered_count,
                get_honest_count("engine_malformed_messages"),
                get_honest_count("gossip_rejected_events"),
            ]
        }
        Behavior::ValidFlood => vec![ordered_count, get_honest_count("catch_up_served_request_count")],
        Behavior::RequestFlood => vec![get_honest_count("catch_up_served_request_count")],
        Behavior::Silent => vec![get_attacker_count("engine_attack_suspensions")],
        Behavior::Censor => vec![ordered_count, get_attacker_count("engine_attack_omitted_parents")],
        Behavior::FalseFeedback => vec![ordered_count, get_attacker_count("engine_attack_false_reports")],
        Behavior::Withhold | Behavior::FalseTimestamp | Behavior::ForgeEntries => vec![ordered_count],
    };
    assert!(counts.iter().all(|&count| count > 0), "expected only positive counts, found {counts:?}\n{report}");
}

fn check_attack(behavior: Behavior, run_scenario: fn(&[&str]) -> Report) {
    let attack = format!("byzantine=[{{behavior={},at_s=1}}]", serde_json::json!(behavior));
    let duration = if behavior == Behavior::Silent { "duration_s=20" } else { "duration_s=8" };
    let report = run_scenario(&[duration, JOINS, &attack]);
    assert_eq!(report.findings.transfers.applied, report.findings.transfers.submitted, "{report}");
    assert_attack_arrived(behavior, &report);
}

macro_rules! define_attack_tests {
    ($($name:ident: $behavior:ident,)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn is_tolerated_in_simulation() {
                check_attack(Behavior::$behavior, |overrides| {
                    let report = simulate_scenario(overrides);
                    assert_eq!(report.findings.false_suspension_count, 0, "{report}");
                    report
                });
            }

            #[test]
            fn is_tolerated_by_processes() {
                check_attack(Behavior::$behavior, run_processes);
            }
        }
    )*};
}

define_attack_tests! {
    equivocate: Equivocate,
    double_spend: DoubleSpend,
    rewrite_history: RewriteHistory,
    withhold: Withhold,
    corrupt_repair: CorruptRepair,
    flood: Flood,
    valid_flood: ValidFlood,
    request_flood: RequestFlood,
    silent: Silent,
    collude: Collude,
    fork_bomb: ForkBomb,
    false_timestamp: FalseTimestamp,
    false_feedback: FalseFeedback,
    censor: Censor,
    forge_entries: ForgeEntries,
}

#[test]
fn exactly_one_of_the_conflicting_spends_is_applied() {
    let scenario = parse_scenario(&["byzantine=[{behavior='double_spend',at_s=1}]"]).unwrap();
    let mut driver = create_driver(&scenario).unwrap();
    assert_clean(&driver.run_scenario().unwrap());
    for node in driver.groups()[0].list_active_nodes() {
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let mut spends = driver.backend.get_engine(node).unwrap().read_log(query).unwrap().entries;
        spends
            .retain(|entry| entry.kind == EntryKind::Transfer && entry.amount == Some(scenario.group.initial_balance));
        let applied_count = spends.iter().filter(|entry| entry.result == EntryResult::Applied).count();
        assert!(applied_count == 1 && spends.len() > 1, "{spends:?}");
    }
}

/// A newcomer that also hears honest members may never try a forgery.
#[test]
fn a_newcomer_that_hears_only_a_forger_refuses_its_checkpoints() {
    let mut driver = create_driver(&parse_scenario(&["byzantine=[{behavior='rewrite_history'}]"]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    let mut refusing_count = 0;
    // Each join starts a checkpoint, which selects another kind of forgery.
    for newcomer in (5..11).map(NodeId) {
        let honest_peers = Vec::from_iter(driver.groups()[0].list_active_nodes().into_iter().map(NodeId::to_peer_id));
        driver.backend.set_delivery_filter(Some(Box::new(move |delivery| {
            (delivery.receiver != newcomer.to_peer_id() || !honest_peers.contains(&delivery.source))
                .then_some(Duration::ZERO)
        })));
        driver.groups_mut()[0].add_newcomer();
        driver.run_for(Duration::from_secs(3)).unwrap();
        let counters = driver.backend.get_engine(newcomer).unwrap().get_metrics().counters;
        refusing_count += u32::from(counters["catch_up_rejected_count"] > 0);
        driver.backend.set_delivery_filter(None);
        let is_voting =
            |driver: &mut Driver<Simulation>| driver.backend.get_engine(newcomer).unwrap().get_phase() == Phase::Voting;
        assert!(
            driver.run_until(Duration::from_secs(30), is_voting).unwrap(),
            "{}",
            driver.groups()[0].describe_members()
        );
    }
    assert_clean(&driver.finish_run().unwrap());
    assert!(refusing_count > 0);
}

#[test]
fn a_fork_whose_sides_reach_different_members_is_exposed() {
    for behavior in ["equivocate", "collude"] {
        let attack = format!("byzantine=[{{behavior='{behavior}',count=3,at_s=1}}]");
        let report = simulate_scenario(&["group.members=10", "radio.medium=unicast", "duration_s=5", &attack]);
        assert_eq!(report.findings.exposed_count, 3, "{report}");
    }
}

#[test]
fn a_forker_whose_first_forks_nobody_heard_is_exposed() {
    for behavior in ["equivocate", "collude", "fork_bomb"] {
        let attack = format!("byzantine=[{{behavior='{behavior}',at_s=2}}]");
        let outage = "fault=[{kind='disconnect',count=3,at_s=1,duration_s=10}]";
        let report =
            simulate_scenario(&["group.members=4", "duration_s=45", "load.transfers_per_s=1", outage, &attack]);
        assert_eq!(report.findings.exposed_count, 1, "{report}");
    }
}

#[test]
fn members_that_restore_a_checkpoint_rejoin_a_group_that_needs_them_against_a_colluder() {
    let scenario = Scenario::parse(include_str!("collusion_after_restore.toml"), &[]).unwrap();
    let summary = run_trial(&scenario);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

/// `min_voters` keeps the voter in the roster, so its payments need its whole chain, which exceeds every limit.
#[test]
fn the_chain_of_a_voter_that_nobody_heard_for_a_minute_is_ordered() {
    let partition = "fault=[{kind='partition',one_way=true,count=1,at_s=1,duration_s=58}]";
    simulate_scenario(&["group.min_voters=5", "duration_s=60", "drain_s=90", partition]);
}

/// Sends a chain that exceeds the limits of ordering within one round trip, and then nothing.
#[derive(Default)]
struct EventBurst {
    event_count: u32,
    last_sequence: u32,
}

impl EventBurst {
    const LENGTH: u32 = 300;
}

impl Hook for EventBurst {
    fn should_force_event(&mut self, _: Instant) -> bool {
        self.event_count < Self::LENGTH
    }

    fn edit_event(&mut self, _: &mut HookContext, body: &mut EventBody) {
        self.event_count += 1;
        if self.event_count <= Self::LENGTH {
            self.last_sequence = body.id.sequence;
        }
    }

    fn filter_frame(&mut self, _: &mut HookContext, _: Destination, _: &[u8]) -> bool {
        self.event_count <= Self::LENGTH
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        let ordered_sequence =
            context.ledger.ordering().frontier.get(&context.get_own_voter()?.id).copied().unwrap_or(0);
        context.counters.insert("unordered_events", self.last_sequence.saturating_sub(ordered_sequence).into());
        (self.event_count < Self::LENGTH).then(|| context.now + Duration::from_micros(100))
    }
}

#[test]
fn refused_events_that_no_held_event_cites_are_ordered_after_later_blocks() {
    let radio = "radio={loss=0,jitter_ms=0,bitrate_bps=50000000}";
    // Whether a burst exceeds the limits depends on the state of the election, so it starts at several times.
    let refused_counts = [0, 250, 500, 750, 1000].map(|delay_ms| {
        let mut driver = create_driver(&parse_scenario(&["group.min_voters=5", radio]).unwrap()).unwrap();
        driver.form_groups().unwrap();
        driver.run_for(Duration::from_millis(delay_ms)).unwrap();
        driver.backend.call_engine(NodeId(1), |engine, now| engine.set_hook(now, Box::<EventBurst>::default()));
        driver.run_for(Duration::from_secs(5)).unwrap();
        let get_count =
            |node, name| driver.backend.get_engine(NodeId(node)).unwrap().get_metrics().counters.get(name).copied();
        assert_eq!(get_count(1, "engine_unordered_events"), Some(0), "burst after {delay_ms} ms");
        get_count(0, "engine_refused_events").unwrap_or(0)
    });
    assert!(refused_counts.iter().any(|&count| count > 0), "no burst had a refused event");
}

/// Sends, once, two branches that follow no event. Each is longer than its voter's quota, and goes last event first.
struct UnrootedBranches {
    has_sent: bool,
}

impl Hook for UnrootedBranches {
    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        const BRANCH_LENGTH: usize = 35;
        if std::mem::replace(&mut self.has_sent, true) {
            return None;
        }
        let voter = context.get_own_voter().unwrap().id;
        let first_id = EventId { voter, sequence: context.ledger.ordering().frontier[&voter] + 80 };
        let mut frame = Frame::default();
        for coin in [false, true] {
            let mut parent = EventRef { id: first_id, hash: Hash::ZERO };
            for _ in 0..BRANCH_LENGTH {
                let id = EventId { voter, sequence: parent.id.sequence + 1 };
                let body = EventBody { id, timestamp_ms: 0, coin, parents: vec![parent], payload: Payload::default() };
                let event = context.sign_event(body);
                frame.sections.extend(build_explicit_frame(&event, Detail::Hashes).sections);
                parent = event.to_ref();
            }
        }
        frame.sections.reverse();
        context.send_frame(Destination::Broadcast, &frame);
        None
    }
}

/// If the engine requests such an event again as soon as ordering refuses it, this test never ends.
#[test]
fn a_missing_event_that_ordering_refuses_is_retried_at_intervals() {
    let mut driver = create_driver(&parse_scenario(&["radio.loss=0"]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    driver.run_for(Duration::from_secs(1)).unwrap();
    // Two absent voters have events to add, so the election never looks stalled by the limits, and the quota stays.
    let fault = Fault { kind: FaultKind::Disconnect, ..Fault::default() };
    driver.groups_mut()[0].start_fault(fault, &[NodeId(3), NodeId(4)]);
    driver.run_for(Duration::from_secs(1)).unwrap();
    let hook = Box::new(UnrootedBranches { has_sent: false });
    driver.backend.call_engine(NodeId(1), |engine, now| engine.set_hook(now, hook));
    driver.run_for(Duration::from_secs(2)).unwrap();
    let refused_count = driver.backend.get_engine(NodeId(0)).unwrap().get_metrics().counters["engine_refused_events"];
    assert!((4..20).contains(&refused_count), "{refused_count}");
}

/// Sends, once, an event that conflicts with an own event that was ordered long before.
struct LateFork {
    has_sent: bool,
}

impl Hook for LateFork {
    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        const DISTANCE: usize = 40;
        const COPY_COUNT: usize = 12;
        if !std::mem::replace(&mut self.has_sent, true) {
            let voter = context.get_own_voter().unwrap().id;
            let mut own_events = context.ordered_events.iter().rev().filter(|event| event.id().voter == voter);
            let body = own_events.nth(DISTANCE).unwrap().body();
            let conflict = context.sign_event(EventBody { coin: !body.coin, ..body.clone() });
            let frame = build_explicit_frame(&conflict, Detail::Hashes);
            (0..COPY_COUNT).for_each(|_| context.send_frame(Destination::Broadcast, &frame));
        }
        None
    }
}

#[test]
fn a_late_fork_that_only_a_partitioned_member_hears_leads_to_an_expulsion() {
    let mut driver = create_driver(&parse_scenario(&["group.members=7", "duration_s=100"]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    driver.run_for(Duration::from_secs(6)).unwrap();
    let [founder, witness, forker] = [0, 1, 2].map(NodeId);
    let partition = Fault { kind: FaultKind::Partition, duration_s: Some(12.0), ..Fault::default() };
    driver.groups_mut()[0].start_fault(partition, &[witness, forker]);
    driver.run_for(Duration::from_secs(1)).unwrap();
    driver.backend.call_engine(forker, |engine, now| engine.set_hook(now, Box::new(LateFork { has_sent: false })));
    driver.run_for(Duration::from_secs(10)).unwrap();
    let list_proofs = |driver: &Driver<Simulation>, node| driver.backend.get_engine(node).unwrap().list_fork_proofs();
    assert_eq!([founder, witness].map(|node| list_proofs(&driver, node).len()), [0, 1]);

    let forker_key = driver.groups()[0].get_key(forker);
    let is_expelled = |driver: &mut Driver<Simulation>| {
        list_proofs(driver, founder).iter().any(|view| view.accused == forker_key && view.is_expelled)
    };
    assert!(
        driver.run_until(Duration::from_secs(60), is_expelled).unwrap(),
        "{}",
        driver.groups()[0].describe_members()
    );
}

/// Returns the fraction of slots that votes decided. One run has only about five, so this pools eight seeds.
fn measure_contested_fraction(overrides: &[&str]) -> f64 {
    let reports = std::thread::scope(|scope| {
        let threads: [_; 8] = std::array::from_fn(|index| {
            scope.spawn(move || simulate_scenario(&[overrides, &[&format!("seed={}", index + 1)]].concat()))
        });
        threads.map(|thread| thread.join().unwrap())
    });
    let sum_counters = |prefix: &str| -> f64 {
        let counters = reports.iter().flat_map(|report| &report.engine.counters);
        counters.filter(|(name, _)| name.starts_with(prefix)).map(|(_, &count)| count as f64).sum()
    };
    sum_counters("consensus_slots_voted") / sum_counters("consensus_slots_")
}

#[test]
fn a_scheduler_that_splits_votes_only_delays_agreement() {
    let overrides =
        ["group.members=7", "duration_s=20", "byzantine=[{behavior='collude',count=2,at_s=12}]", "scheduler={}"];
    let [undisturbed, split] = [&overrides[..3], &overrides].map(measure_contested_fraction);
    assert!(split > 2.0 * undisturbed, "contested fraction of elections: {split}, without the scheduler {undisturbed}");
}
