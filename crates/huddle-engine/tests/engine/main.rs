//! Tests that need cloned devices or hundreds of members. Fault tests are in `huddle-bench/tests/recovery`.

mod fixture;
mod network;
mod payment_requests;
mod purchases;
mod settlement;
mod stall;

use std::time::Duration;

use huddle_engine::{Engine, Phase};
use huddle_types::DirectVerifier;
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
fn conflicting_certificates_halt_the_group_and_are_kept_across_a_restart() {
    let mut network = Network::form_group(4);
    network.run_for(Duration::from_secs(30));
    let mut clones = Network { now: network.now, devices: Vec::new() };
    network.devices[..3].iter().for_each(|device| clones.add_device(device.disk.create_copy(), Engine::open));

    // The clones order more blocks and fewer entries, which no single history can hold.
    for index in 0..500 {
        network.submit_transfer(0, &format!("original-{index}"), 3, 1);
    }
    network.run_for(Duration::from_secs(40));
    (0..100).for_each(|index| clones.complete_transfer(0, &format!("clone-{index}"), 1, 1));

    let head = network.devices[3].engine.get_log_head();
    clones.add_device(network.devices[3].disk.create_copy(), Engine::open);
    clones.wait_for_phase(3, Phase::Halted);
    let disk = clones.devices.pop().unwrap().disk;
    clones.add_device(disk.create_copy(), Engine::open);

    let engine = &mut clones.devices[3].engine;
    let status = engine.get_status(clones.now);
    assert_eq!((status.fault.unwrap().code.as_str(), status.log_head), ("conflicting_certificates", head));
    assert!(engine.get_certificate_conflict().unwrap().unwrap().verify(&DirectVerifier));
    assert_eq!(engine.poll_transmit(clones.now), None);
}
