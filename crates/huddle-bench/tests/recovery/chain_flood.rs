//! One of four voters floods a valid chain while an honest one is out of range, so that no block can end.

use std::time::Duration;

use huddle_bench::byzantine::AttackContext;
use huddle_bench::scenario::{Behavior, Fault, FaultKind, Scenario};
use huddle_bench::sim::create_driver;
use huddle_engine::{Hook, HookContext};
use huddle_types::{EventBody, Instant};

const SCENARIO: &str = "name = 'test'\nduration_s = 90\ngroup.members = 4\nload.transfers_per_s = 0.5";
const FLOOD_EVENT_COUNT: u64 = 8000;
const FLOOD_INTERVAL: Duration = Duration::from_millis(6);

/// Creates empty events that cite only their self-parents.
struct ChainFlooder {
    next_event_time: Instant,
    event_count: u64,
}

impl Hook for ChainFlooder {
    fn should_force_event(&mut self, now: Instant) -> bool {
        now >= self.next_event_time && self.event_count < FLOOD_EVENT_COUNT
    }

    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        body.parents.retain(|parent| parent.id.voter == body.id.voter);
        body.payload.items.clear();
        self.event_count += 1;
        self.next_event_time = self.next_event_time.max(context.now + FLOOD_INTERVAL);
        context.increment_counter("attack_flood_events");
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        (self.event_count < FLOOD_EVENT_COUNT).then_some(self.next_event_time.max(context.now + FLOOD_INTERVAL / 6))
    }
}

#[test]
fn honest_voters_hold_a_bounded_part_of_a_flooded_chain_and_then_order_every_payment() {
    // The section only marks a member as dishonest: its own attack never starts.
    let overrides = ["byzantine=[{behavior='withhold',at_s=1e6}]".parse().unwrap()];
    let mut driver = create_driver(&Scenario::parse(SCENARIO, &overrides).unwrap()).unwrap();
    driver.form_groups().unwrap();
    let honest_nodes = driver.groups()[0].list_active_nodes();
    let flooder = driver.groups()[0].find_attacker(Behavior::Withhold).unwrap();
    let fault = Fault { kind: FaultKind::Disconnect, duration_s: Some(80.0), ..Fault::default() };
    driver.groups_mut()[0].start_fault(fault, &honest_nodes[2..]);
    // The honest voters first create every event that can advance the election.
    let hook = ChainFlooder { next_event_time: driver.get_time() + Duration::from_secs(10), event_count: 0 };
    driver.backend.call_engine(flooder, |engine, now| engine.set_hook(now, Box::new(hook)));

    driver.run_for(Duration::from_secs(70)).unwrap();
    let get_metrics = |node| driver.backend.get_engine(node).unwrap().get_metrics();
    assert!(get_metrics(flooder).counters["engine_attack_flood_events"] >= FLOOD_EVENT_COUNT);
    let live_event_count = get_metrics(honest_nodes[0]).gauges["live_events"];
    assert!((128..2000).contains(&live_event_count), "an honest voter holds {live_event_count} live events");

    driver.run_for(Duration::from_secs(20)).unwrap();
    let report = driver.finish_run().unwrap();
    assert!(report.is_clean() && report.findings.transfers.pending == 0, "{report}");
}
