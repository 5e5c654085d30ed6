//! Gaps that gossip's repair does not close.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::byzantine::AttackContext;
use huddle_bench::scenario::{FaultKind, Scenario};
use huddle_bench::sim::create_driver;
use huddle_catchup::wire::{self, Dictionary, Digest, Piece, Subject};
use huddle_engine::message::Message;
use huddle_engine::{Hook, HookContext, Phase};
use huddle_gossip::wire::{Detail, ExplicitEvent, Frame, Section};
use huddle_link::LinkEvent;
use huddle_link::blob::{Order, Requester};
use huddle_types::{Destination, Event, EventBody, EventId, Instant, Item, codec};

use crate::TestGroup;

impl TestGroup {
    pub fn set_hook(&mut self, node: u32, hook: impl Hook + 'static) {
        self.0.backend.call_engine(NodeId(node), |engine, now| engine.set_hook(now, Box::new(hook))).unwrap();
    }

    /// Delivers a datagram only if `is_linked(source, receiver)`.
    pub fn set_links(&mut self, is_linked: fn(u64, u64) -> bool) {
        self.0.backend.set_delivery_filter(Some(Box::new(move |delivery| {
            is_linked(delivery.source.0, delivery.receiver.0).then_some(Duration::ZERO)
        })));
    }

    fn get_log_length(&self, node: u32) -> u64 {
        self.get_engine(node).get_log_head().length
    }
}

#[test]
fn a_member_that_hears_two_voters_follows_the_group() {
    let mut group = TestGroup::form(24, 20.0, 1);
    group.set_links(|source, receiver| source.min(receiver) > 0 || source.max(receiver) <= 2);
    for _ in 0..3 {
        let start_length = group.get_log_length(1);
        group.run_for(12.0);
        assert!(group.get_log_length(0) >= start_length, "node 0 is more than 12 s behind");
        let log_length = group.get_log_length(1);
        group.run_for(8.0);
        assert!(log_length > start_length + 50, "the group must keep ordering");
        assert!(group.get_log_length(0) >= log_length, "node 0 is more than 8 s behind");
    }
    group.assert_convergence();
}

#[test]
fn newcomers_catch_up_beside_voters_that_flood_the_first_server_with_requests() {
    let text = "
        name = 'test'
        duration_s = 30
        group.members = 28
        radio.collision_ratio = 0.25
        fault = [{ at_s = 15, kind = 'join', count = 2 }]
        byzantine = [{ behavior = 'request_flood', count = 9, at_s = 5 }]
    ";
    let report = create_driver(&Scenario::parse(text, &[]).unwrap()).unwrap().run_scenario().unwrap();
    let arrivals = &report.findings.arrival_ms;
    assert!(report.is_clean() && arrivals.count == 2 && arrivals.max < 10_000.0, "{report}");
}

/// Answers each request to sync with the certified checkpoint and altered anchors.
struct FalseAnchorServer;

impl Hook for FalseAnchorServer {
    fn should_serve_requests(&self) -> bool {
        false
    }

    fn observe_input(&mut self, context: &mut HookContext, input: &LinkEvent) {
        let LinkEvent::Message { sender, payload } = input else { return };
        let Ok(Message::CatchUp(message)) = codec::decode(payload) else { return };
        let wire::Message::Request(request) = *message else { return };
        let Some(subject @ Subject::Sync(_)) = request.subject else { return };
        let certified = context.store.get_certified_state().unwrap();
        let (checkpoint, mut anchors) = (&certified.certificate.checkpoint, certified.state.anchors.clone());
        // The last bytes describe the ancestry of the anchors.
        anchors.iter_mut().rev().step_by(41).take(8).for_each(|byte| *byte ^= 1);
        let pieces = [
            Piece::State(Dictionary::default().compress_state(checkpoint, &certified.state.snapshot)),
            Piece::Anchors(Digest::compute(checkpoint), anchors),
            Piece::Signatures(Digest::compute(checkpoint), certified.certificate.signatures.clone()),
        ];
        let order = Order {
            topic: subject.get_topic(),
            destination: Destination::Broadcast,
            priority: subject.get_priority(),
            blobs: pieces.iter().map(|piece| (piece.to_blob(), 0)).collect(),
            report_time: context.now,
            signing_key: None,
        };
        context.link.blob_sender().set_order(context.now, Requester::Account(sender.member), 0, order);
    }
}

struct HonestMember;

impl Hook for HonestMember {}

#[test]
fn a_member_that_restores_with_false_anchors_follows_the_group() {
    assert_following_after_false_anchors::<11>();
}

#[test]
fn a_member_that_restores_with_false_anchors_follows_a_group_of_forty() {
    assert_following_after_false_anchors::<39>();
}

/// `RETURNER` is the index of the group's last member.
fn assert_following_after_false_anchors<const RETURNER: u32>() {
    let mut group = TestGroup::form(RETURNER as usize + 1, 20.0, 1);
    group.start_fault(FaultKind::Pause, 15.0, [RETURNER]);
    let restored_count = group.get_counter(RETURNER, "catch_up_restored_count");
    (0..RETURNER).for_each(|node| group.set_hook(node, FalseAnchorServer));
    group.wait_until(30.0, |group| group.get_counter(RETURNER, "catch_up_restored_count") > restored_count);
    (0..RETURNER).for_each(|node| group.set_hook(node, HonestMember));
    let log_length = group.get_log_length(0);
    let start = group.0.get_time();
    group.wait_until(120.0, |group| group.get_log_length(RETURNER) > log_length + 50);
    let elapsed = group.0.get_time() - start;
    group.wait_for_phase(RETURNER, Phase::Voting);
    group.assert_convergence();
    assert!(elapsed <= Duration::from_secs(10), "the member follows only after {elapsed:?}");
}

/// Sends its next event until `switch_time`, and from then on another side of it and a child of that side.
struct TwoSidedVoter {
    switch_time: Instant,
    events: Vec<Event>,
    send_time: Instant,
}

impl Hook for TwoSidedVoter {
    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {
        if self.events.is_empty() {
            let other_side = context.sign_event(EventBody { coin: !body.coin, ..body.clone() });
            let id = EventId { sequence: body.id.sequence + 1, ..body.id };
            let child = context.sign_event(EventBody { id, parents: vec![other_side.to_ref()], ..body.clone() });
            self.events = vec![context.sign_event(body.clone()), other_side, child];
        }
    }

    fn filter_frame(&mut self, _: &mut HookContext, _: Destination, _: &[u8]) -> bool {
        false
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        if context.now >= self.send_time {
            self.send_time = context.now + Duration::from_millis(100);
            let indices = if context.now < self.switch_time { 0..1 } else { 1..3 };
            for event in self.events.get(indices).unwrap_or_default() {
                let section = Section::ExplicitEvent(Box::new(ExplicitEvent::new(event, Detail::Hashes)));
                context.send_frame(Destination::Broadcast, &Frame { sections: vec![section], ..Frame::default() });
            }
        }
        Some(self.send_time)
    }
}

/// Sends no gossip frame, and counts the events with entries in its journal.
struct SilentObserver;

impl Hook for SilentObserver {
    fn filter_frame(&mut self, _: &mut HookContext, _: Destination, _: &[u8]) -> bool {
        false
    }

    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        let events = context.store.read_journal().unwrap().map(Result::unwrap);
        let has_entries = |event: &Event| event.body().payload.items.iter().any(|item| matches!(item, Item::Own(_)));
        context.counters.insert("entry_events", events.filter(|event| has_entries(event)).count() as u64);
        None
    }
}

/// Its holder may have finished an election with that event.
#[test]
fn a_stalled_member_fetches_an_uncited_event_on_the_other_side_of_a_fork() {
    let mut group = TestGroup::form(4, 0.0, 1);
    group.run_for(10.0);
    [1, 3].into_iter().for_each(|node| group.set_hook(node, SilentObserver));
    group.run_for(0.1);
    let get_count = |group: &TestGroup, node| group.get_counter(node, "engine_entry_events");
    let initial_counts = [1, 3].map(|node| get_count(&group, node));
    let switch_time = group.0.get_time() + Duration::from_secs(2);
    group.set_hook(0, TwoSidedVoter { switch_time, events: Vec::new(), send_time: Instant::default() });
    group.set_links(|source, receiver| (source, receiver) == (0, 3));
    group.submit_transfer(0, "forked", 1, 1).unwrap();
    group.run_for(1.5);
    group.set_links(|_, _| false);
    group.run_for(1.0);
    group.set_links(|source, receiver| (source, receiver) == (0, 1));
    group.run_for(2.0);
    assert_eq!([get_count(&group, 1), get_count(&group, 3)], [initial_counts[0] + 2, initial_counts[1] + 1]);
    group.set_links(|source, receiver| matches!((source, receiver), (1, 3) | (3, 1)));
    group.wait_until(30.0, |group| get_count(group, 3) == initial_counts[1] + 3);
}
