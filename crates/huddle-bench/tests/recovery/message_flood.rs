//! A stall's customers that send control messages without pause. They bypass the radio, so the airtime is that of the answers.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::report::Report;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;
use huddle_engine::message::{CarryRequest, ClockQuery, Message};
use huddle_link::{Link, LinkConfig, MemberId, Recipient};
use huddle_types::{AccountId, Entries, GroupId, Item, Medium, Operation, SecretKey, SignedEntries, VoterId, codec};

const SCENARIO: &str = "name = 'test'\nduration_s = 20\ndrain_s = 10\ngroup = { members = 10, staff_count = 4, has_full_customers = true }\nload.transfers_per_s = 1";
const FLOODER: NodeId = NodeId(9);
const FOUR_FLOODERS: &[NodeId] = &[NodeId(6), NodeId(7), NodeId(8), NodeId(9)];
/// Devices with the group key that make no payment. A flooder's own payment waits behind the replies to its flood.
const FOUR_OTHER_DEVICES: &[NodeId] = &[NodeId(10), NodeId(11), NodeId(12), NodeId(13)];
const MEMBER_COUNT: u32 = 10;

struct Stall {
    group: GroupId,
    voters: [VoterId; 4],
}

/// Gives every voter 100 messages per second from each of `flooders` for 20 s, and asserts that payments complete.
fn run_flood_from(flooders: &[NodeId], build_message: impl Fn(u32, &Stall, &SecretKey) -> Message) -> Report {
    let mut driver = create_driver(&Scenario::parse(SCENARIO, &[]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    let till = driver.backend.get_engine(NodeId(0)).unwrap();
    let voters = [0, 1, 2, 3].map(|node| crate::get_voter_id(&driver, NodeId(node)));
    let stall = Stall { group: till.get_group_id(), voters };
    let mut senders = Vec::from_iter(flooders.iter().map(|&flooder| {
        let key = match flooder.0 < MEMBER_COUNT {
            true => driver.backend.get_secret_key(flooder).clone(),
            false => SecretKey::from_seed([flooder.0 as u8; 32]),
        };
        let (group_key, member) = (till.get_group_key(), MemberId::from(&key.get_public_key()));
        let config = LinkConfig { group_key, member, medium: Medium::Broadcast, max_payload_bytes: 1400, seed: 0 };
        (flooder, key, Link::new(config, driver.get_time()).unwrap())
    }));
    let mut message_count = 0;
    for index in 0..2000 {
        for (flooder, key, link) in &mut senders {
            let payload = codec::encode(&build_message(message_count, &stall, key));
            message_count += 1;
            link.send_unscheduled_message(driver.get_time(), Recipient::Neighbors, &payload).unwrap();
            while let Some(transmit) = link.poll_transmit() {
                for voter in (0..4).map(NodeId) {
                    driver.backend.call_engine(voter, |engine, now| {
                        engine.handle_datagram(now, flooder.to_peer_id(), &transmit.payload)
                    });
                }
            }
        }
        if index % 5 == 4 {
            driver.run_for(Duration::from_millis(50)).unwrap();
        }
    }
    assert!(driver.backend.get_engine(NodeId(0)).unwrap().get_metrics().counters["link_received_count"] > 2000);
    let report = driver.finish_run().unwrap();
    assert!(report.is_clean() && report.findings.transfers.applied >= 10, "{report}");
    report
}

/// Runs a flood from one customer, and asserts that no payment is delayed by seconds.
fn run_flood(build_message: impl Fn(u32, &Stall, &SecretKey) -> Message) -> Report {
    let report = run_flood_from(&[FLOODER], build_message);
    assert!(report.findings.latency_ms.max < 3000.0, "{report}");
    report
}

fn build_ping(index: u32, stall: &Stall, _: &SecretKey) -> Message {
    Message::Ping(stall.voters[index as usize % 4])
}

fn build_clock_query(index: u32, _: &Stall, _: &SecretKey) -> Message {
    Message::ClockQuery(ClockQuery {
        salt: index.to_le_bytes(),
        is_relayed: false,
        answered: Vec::new(),
        credential: None,
    })
}

#[test]
fn answers_to_pings_take_at_most_half_of_the_channel() {
    let report = run_flood(build_ping);
    assert!(report.airtime_ratio < 0.5, "{report}");
}

#[test]
fn answers_to_clock_queries_take_at_most_half_of_the_channel() {
    let report = run_flood(build_clock_query);
    assert!(report.airtime_ratio < 0.5, "{report}");
}

#[test]
fn answers_to_several_flooders_together_take_at_most_half_of_the_channel() {
    for build_message in [build_ping, build_clock_query] {
        let report = run_flood_from(FOUR_FLOODERS, build_message);
        assert!(report.airtime_ratio < 0.5, "{report}");
    }
}

#[test]
#[should_panic(expected = "bug 429")]
fn several_flooders_delay_no_payment_by_seconds() {
    for build_message in [build_ping, build_clock_query] {
        let report = run_flood_from(FOUR_FLOODERS, build_message);
        assert!(report.findings.latency_ms.max < 3000.0, "bug 429: {report}");
    }
}

/// Bug 429.
#[test]
fn several_flooders_delay_no_other_customer_by_seconds() {
    for build_message in [build_ping, build_clock_query] {
        let report = run_flood_from(FOUR_OTHER_DEVICES, build_message);
        assert!(report.findings.latency_ms.max < 3000.0, "{report}");
    }
}

#[test]
fn carry_requests_of_one_account_do_not_displace_those_of_another() {
    run_flood(|index, stall, key| {
        let operations = vec![Operation::new_transfer(AccountId(0), 1); 60];
        let signed = SignedEntries::sign(&stall.group, Entries::new(1000 + 60 * u64::from(index), 0, operations), key);
        Message::Carry(CarryRequest { carrier_index: None, items: vec![Item::Carried(Box::new(signed))] })
    });
}
