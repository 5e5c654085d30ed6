//! Joins and leaves while a voter is absent.

use std::time::Duration;

use huddle_engine::Phase;

use crate::network::Network;

#[test]
fn joiner_that_departs_during_an_outage_of_a_group_of_two_gets_no_vote() {
    let mut network = Network::form_group(2);
    network.run_for(Duration::from_secs(20));
    network.start_member();
    network.run_without_devices(&[1], 30);
    network.run_without_devices(&[2], 30);
    assert_eq!(network.list_ordering_voters(1, &[2]), [0, 1]);
    network.wait_for_phase(2, Phase::Voting);
}

#[test]
fn retained_leaver_is_not_current_after_a_pause_until_it_holds_the_missed_entries() {
    let mut network = Network::form_group(4);
    network.run_for(Duration::from_secs(20));
    network.devices[2].engine.leave(network.now).unwrap();
    network.run_without_devices(&[3], 30);
    assert_eq!(network.devices[2].engine.get_phase(), Phase::Leaving);
    let earlier_head = network.devices[2].engine.get_log_head();
    network.submit_transfer(0, "missed", 1, 1);
    network.run_without_devices(&[2], 30);
    let expected_length = network.devices[0].engine.get_log_head().length;
    assert!(expected_length > earlier_head.length);

    network.devices[2].engine.handle_suspend(network.now);
    network.run_without_devices(&[2], 10);
    assert!(!network.devices[2].engine.get_status(network.now).is_current);
    network.wait_for_phase(2, Phase::Left);
    assert!(network.devices[2].engine.get_log_head().length >= expected_length);
}
