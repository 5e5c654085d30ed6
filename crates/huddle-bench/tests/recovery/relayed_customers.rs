//! A customer with a ledger loses its links to the staff, and another customer keeps all links.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::history::Payment;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;
use rayon::prelude::*;

use crate::TestGroup;

const TIMEOUT: Duration = Duration::from_secs(50);
const MAX_UPPER_QUARTILE: Duration = Duration::from_secs(30);
const MEDIA: [&str; 3] = ["broadcast", "unicast", "shared_unicast"];
const PAYMENT_COUNT: u64 = 3;
const SEED_COUNT: u64 = 8;

/// The directions between the last customer and the staff in which no datagram arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outage {
    Uplink,
    Downlink,
    Both,
}

/// Returns the latencies of the last customer's payments during `outage`, each limited to [`TIMEOUT`].
fn measure_latencies(medium: &str, staff_count: u32, customer_count: u32, outage: Outage, seed: u64) -> Vec<Duration> {
    let member_count = staff_count + customer_count;
    let text = format!(
        "name = 'test'\nseed = {seed}\nduration_s = 100000\nradio.medium = '{medium}'\nload.transfers_per_s = 0\n\
         group = {{ members = {member_count}, staff_count = {staff_count}, has_full_customers = true }}"
    );
    let mut group = TestGroup(create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap());
    group.0.form_groups().unwrap();
    group.0.groups_mut()[0].stop_load();
    let payer = member_count - 1;
    group.assert_payment_within(TIMEOUT.as_secs_f64(), payer);
    group.0.backend.set_delivery_filter(Some(Box::new(move |delivery| {
        let [source, receiver] = [delivery.source, delivery.receiver].map(|peer| peer.0 as u32);
        let is_lost = outage != Outage::Downlink && source == payer && receiver < staff_count
            || outage != Outage::Uplink && receiver == payer && source < staff_count;
        (!is_lost).then_some(Duration::ZERO)
    })));
    let measure_latency = |index| {
        group.run_for(3.0);
        let submitted_at = group.0.get_time();
        let payment = Payment { payer: NodeId(payer), payee: NodeId(0), amount: 2 + index };
        let id = group.0.groups_mut()[0].submit_transfer(payment);
        group.run_for(0.05);
        while group.0.groups()[0].analysis().is_pending(id) && group.0.get_time() - submitted_at < TIMEOUT {
            group.run_for(0.1);
        }
        group.0.get_time() - submitted_at
    };
    (0..PAYMENT_COUNT).map(measure_latency).collect()
}

fn assert_payments_are_relayed(medium: &str, outage: Outage) {
    for (staff_count, customer_count) in [(1, 2), (4, 2), (4, 14)] {
        let measure_seed = |seed| measure_latencies(medium, staff_count, customer_count, outage, seed);
        let mut latencies: Vec<_> = (1..=SEED_COUNT).into_par_iter().flat_map(measure_seed).collect();
        latencies.sort_unstable();
        assert!(
            latencies[latencies.len() * 3 / 4] < MAX_UPPER_QUARTILE,
            "{medium}, {staff_count} staff, {customer_count} customers: {latencies:.1?}"
        );
    }
}

/// Bug 3581.
#[test]
fn customer_that_leaves_the_range_of_the_staff_pays_on_a_shared_unicast_channel() {
    assert_payments_are_relayed("shared_unicast", Outage::Both);
}

/// Bug 3802. A voter's offer arrives through the relay, and its symbols do not.
#[test]
fn customer_on_a_shared_unicast_channel_fetches_its_result_from_the_relay() {
    const MAX_PERCENTILE_90: Duration = Duration::from_secs(14);
    let measure_seed = |seed| measure_latencies("shared_unicast", 4, 2, Outage::Downlink, seed);
    let mut latencies: Vec<_> = (1..=4 * SEED_COUNT).into_par_iter().flat_map(measure_seed).collect();
    latencies.sort_unstable();
    assert!(latencies[latencies.len() * 9 / 10] < MAX_PERCENTILE_90, "{latencies:.1?}");
}

/// Bug 3580.
#[test]
fn customer_that_the_staff_do_not_hear_pays_on_every_medium() {
    MEDIA.into_iter().for_each(|medium| assert_payments_are_relayed(medium, Outage::Uplink));
}

/// Bug 3705.
#[test]
fn customer_that_does_not_hear_the_staff_pays_on_every_medium() {
    MEDIA.into_iter().for_each(|medium| assert_payments_are_relayed(medium, Outage::Downlink));
}

/// The remainder of bug 3581. A change to the protocol or to the simulation redraws this seed.
#[test]
#[should_panic(expected = "bug 3581")]
fn every_relayed_payment_on_a_shared_unicast_channel_has_a_result_within_the_timeout() {
    let (staff_count, customer_count, seed) = (4, 14, 5);
    let latencies = measure_latencies("shared_unicast", staff_count, customer_count, Outage::Uplink, seed);
    assert!(latencies.iter().all(|&latency| latency < TIMEOUT), "bug 3581: no result in {TIMEOUT:?}: {latencies:.1?}");
}
