//! A sender that holds only the group key, from a stall's public code, and forges the members' link-layer addresses.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::byzantine::build_explicit_frame;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;
use huddle_gossip::wire::Detail;
use huddle_link::{Link, LinkConfig, MemberId};
use huddle_types::{Destination, Event, EventBody, EventId, Instant, Invite, Medium, Payload, SecretKey, VoterId};
use rayon::prelude::*;

const SCENARIO: &str = "name = 'test'\nduration_s = 20\ndrain_s = 10\ngroup.members = 10\nload.transfers_per_s = 5";

/// Returns a datagram that is sealed with the group key, and holds an event of `voter` with an invalid signature.
fn build_forged_datagram(stall_code: &Invite, voter: VoterId, now: Instant) -> Vec<u8> {
    let config = LinkConfig {
        group_key: stall_code.group_key,
        member: MemberId([9; 4]),
        medium: Medium::Broadcast,
        max_payload_bytes: 1400,
        seed: voter.0.into(),
    };
    let id = EventId { voter, sequence: 1 };
    let body = EventBody { id, timestamp_ms: 0, coin: true, parents: Vec::new(), payload: Payload::default() };
    let event = Event::sign(&stall_code.genesis.compute_group_id(), body, &SecretKey::from_seed([7; 32]));
    let frame = build_explicit_frame(&event, Detail::Hashes).encode(&Default::default());
    let mut link = Link::new(config, now).unwrap();
    link.send_gossip(now, huddle_link::TrafficClass::Turn, Destination::Broadcast, &frame).unwrap();
    link.poll_transmit().unwrap().payload
}

#[test]
fn invalid_events_under_the_addresses_of_members_delay_no_payment() {
    (1..=16).into_par_iter().for_each(assert_forged_events_delay_no_payment);
}

fn assert_forged_events_delay_no_payment(seed: u64) {
    let mut driver = create_driver(&Scenario { seed, ..Scenario::parse(SCENARIO, &[]).unwrap() }).unwrap();
    driver.form_groups().unwrap();
    let stall_code =
        driver.backend.call_engine(NodeId(0), |engine, now| engine.create_stall_code(now)).unwrap().unwrap();
    let nodes = driver.groups()[0].list_nodes();
    for &victim in &nodes {
        let datagram = build_forged_datagram(&stall_code, crate::get_voter_id(&driver, victim), driver.get_time());
        for &receiver in nodes.iter().filter(|&&receiver| receiver != victim) {
            driver.backend.call_engine(receiver, |engine, now| {
                let received_count = engine.get_metrics().counters["link_received_count"];
                engine.handle_datagram(now, victim.to_peer_id(), &datagram);
                assert!(engine.get_metrics().counters["link_received_count"] > received_count, "the link dropped it");
            });
        }
    }
    driver.run_for(Duration::from_secs(20)).unwrap();
    let report = driver.finish_run().unwrap();
    assert!(report.is_clean() && report.findings.latency_ms.max < 2000.0, "{report}");
}
