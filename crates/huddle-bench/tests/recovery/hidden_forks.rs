//! Forks that honest members cannot verify on arrival, because a compact event needs its parents for that.

use std::sync::mpsc;
use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::byzantine::{AttackContext, build_explicit_frame};
use huddle_bench::scenario::{Behavior, Scenario};
use huddle_bench::sim::create_driver;
use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::Detail;
use huddle_types::{Destination, EventBody, Instant};

use crate::TestGroup;

/// `min_voters` keeps the forker in the roster while nobody hears it, so it continues its chain.
const SCENARIO: &str = "
    name = 'test'
    duration_s = 60
    drain_s = 10
    group = { members = 10, min_voters = 10 }
    load.transfers_per_s = 20
    byzantine = [{ behavior = 'equivocate', at_s = 5 }, { behavior = 'flood', count = 2 }]
";

#[test]
fn a_forker_whose_chain_has_a_long_gap_is_exposed_once_it_is_heard_again() {
    for (seed, gap_s) in [(1, 6), (2, 12), (3, 25)] {
        let mut driver = create_driver(&Scenario { seed, ..Scenario::parse(SCENARIO, &[]).unwrap() }).unwrap();
        driver.form_groups().unwrap();
        let forker = driver.groups()[0].find_attacker(Behavior::Equivocate).unwrap().to_peer_id();
        let filter = move |delivery: &huddle_radio::Delivery| (delivery.source != forker).then_some(Duration::ZERO);
        driver.backend.set_delivery_filter(Some(Box::new(filter)));
        driver.run_for(Duration::from_secs(gap_s)).unwrap();
        driver.backend.set_delivery_filter(None);
        driver.run_for(Duration::from_secs(30)).unwrap();
        let report = driver.finish_run().unwrap();
        assert!(report.is_clean() && report.findings.exposed_count == 1, "gap of {gap_s} s: {report}");
    }
}

/// Reports each own event.
struct EventRecorder(mpsc::Sender<EventBody>);

impl Hook for EventRecorder {
    fn edit_event(&mut self, _: &mut HookContext, body: &mut EventBody) {
        self.0.send(body.clone()).unwrap();
    }
}

/// Signs these events and sends them with whole hashes, so that they verify without their parents. It sends no other frame.
struct EventInjector(Vec<EventBody>);

impl Hook for EventInjector {
    fn filter_frame(&mut self, _: &mut HookContext, _: Destination, _: &[u8]) -> bool {
        false
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        for body in self.0.drain(..) {
            let frame = build_explicit_frame(&context.sign_event(body), Detail::Hashes);
            context.send_frame(Destination::Broadcast, &frame);
        }
        None
    }
}

impl TestGroup {
    fn run_payments(&mut self, payer: u32, duration_s: u32) {
        for _ in 0..2 * duration_s {
            self.submit_transfer(payer, &format!("payment-{}", self.0.get_time().0), 0, 1).unwrap();
            self.run_for(0.5);
        }
    }
}

/// Bug 972. The isolated member holds one side of a fork, and then an incomplete later event of the other side.
#[test]
fn a_fork_below_an_incomplete_event_is_exposed_after_a_checkpoint() {
    const FORKER: u32 = 1;
    const ISOLATED: u64 = 6;
    for seed in 0..3 {
        let text = format!("name = 'test'\nseed = {seed}\nduration_s = 1000\ngroup.members = 7\nradio.loss = 0");
        let mut group = TestGroup(create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap());
        group.0.form_groups().unwrap();
        group.0.groups_mut()[0].stop_load();
        group.run_for(5.0);
        let (sender, own_events) = mpsc::channel();
        group.set_hook(FORKER, EventRecorder(sender.clone()));
        group.set_links(|source, receiver| source != ISOLATED && receiver != ISOLATED);
        group.run_payments(FORKER, 3);

        let [first, _, third] = std::array::from_fn(|_| own_events.try_recv().unwrap());
        let self_parents = first.parents.iter().filter(|parent| parent.id.voter == first.id.voter).copied().collect();
        let conflicting = EventBody { coin: !first.coin, parents: self_parents, ..first };
        group.set_links(|source, receiver| (source, receiver) == (FORKER.into(), ISOLATED));
        group.set_hook(FORKER, EventInjector(vec![conflicting, third]));
        group.run_for(0.3);
        group.set_hook(FORKER, EventRecorder(sender));
        group.set_links(|source, receiver| source != ISOLATED && receiver != ISOLATED);
        group.run_payments(2, 30);
        assert!((0..7).all(|node| group.get_engine(node).list_fork_proofs().is_empty()), "seed {seed}");

        group.set_links(|_, _| true);
        let forker_key = group.0.groups()[0].get_key(NodeId(FORKER));
        let holds_proof = |group: &TestGroup, node| {
            group.get_engine(node).list_fork_proofs().iter().map(|view| view.accused).eq([forker_key])
        };
        group.wait_until(40.0, |group| (0..7).filter(|&node| node != FORKER).all(|node| holds_proof(group, node)));
    }
}
