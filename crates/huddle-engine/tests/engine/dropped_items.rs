//! A new voter id drops the old one's unordered events. What they asked for must be asked again.

use std::time::Duration;

use huddle_engine::{Phase, Request, SubmissionState};

use crate::network::Network;

#[test]
fn refund_that_needs_a_checkpoint_applies_at_any_time_after_a_wake() {
    for (member_count, delay_ms) in [2, 4].into_iter().flat_map(|count| (0..40).map(move |step| (count, step * 20))) {
        let mut network = Network::form_group(member_count);
        network.devices[1].engine.sleep(network.now).unwrap();
        network.wait_for_phase(1, Phase::Asleep);
        network.devices[1].engine.wake(network.now).unwrap();
        network.run_for(Duration::from_millis(delay_ms));
        network.complete_transfer(0, "payment", 1, 5);
        let position = network.devices[0].engine.get_submission(&"payment".parse().unwrap()).unwrap().position.unwrap();
        let request = Request::Refund { position, amount: None, reference: String::new() };
        let id = network.devices[1].engine.submit(network.now, "refund".parse().unwrap(), request).unwrap().id;
        network.run_for(Duration::from_secs(20));
        let state = network.devices[1].engine.get_submission(&id).unwrap().state;
        assert_eq!(state, SubmissionState::Applied, "{member_count} members, {delay_ms} ms");
    }
}
