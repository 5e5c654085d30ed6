//! Tests that need cloned devices or hundreds of members. Fault tests are in `huddle-bench/tests/recovery`.

mod arrivals;
mod confirmations;
mod conflicts;
mod departures;
mod devices;
mod dropped_items;
mod fixture;
mod gaps;
mod handover;
mod intent;
mod lag;
mod last_copy;
mod leaving;
mod light_customers;
mod lost_records;
mod network;
mod newcomers;
mod payment_requests;
mod pins;
mod purchases;
mod restored_membership;
mod retirement;
mod roster;
mod settlement;
mod stall;

use std::time::Duration;

use huddle_engine::Phase;
use network::Network;

#[test]
fn archived_accounts_are_revived_to_pay_and_to_be_paid() {
    let mut network = Network::form_group(6);
    let (payer, payee) = (4, 5);
    for index in [payer, payee] {
        network.devices[index].engine.sleep(network.now).unwrap();
        network.wait_for_phase(index, Phase::Asleep);
    }
    while network.devices[0].engine.list_members().iter().any(|member| [payer, payee].contains(&(member.id as usize))) {
        let customer = network.add_member();
        assert!(customer < 200, "no account was archived");
        network.devices[customer].engine.leave(network.now).unwrap();
    }

    network.complete_transfer(1, "to-archived", payee, 70);
    network.devices[payer].engine.wake(network.now).unwrap();
    let wake_time = network.now;
    network.complete_transfer(payer, "from-archived", payee, 5);
    assert!(network.now - wake_time < Duration::from_secs(5));
    network.wait_for_phase(payer, Phase::Voting);

    network.devices[payee].engine.wake(network.now).unwrap();
    network.wait_for_phase(payee, Phase::Voting);
    assert_eq!(network.devices[payee].engine.get_balance().final_balance, 75);
}

#[test]
fn voter_knows_of_a_newcomer_before_its_join_is_final_anywhere() {
    let mut network = Network::form_group(3);
    network.start_member();
    let key = network::derive_key(3).get_public_key();
    let is_member = |engine: &huddle_engine::Engine| engine.list_members().iter().any(|member| member.key == key);
    network.wait_until(0, |engine| engine.list_pending_joins().iter().any(|join| join.key == key));
    assert!(!network.devices.iter().any(|device| is_member(&device.engine)));
    network.wait_until(0, |engine| engine.list_pending_joins().is_empty());
    assert!(is_member(&network.devices[0].engine));
}
