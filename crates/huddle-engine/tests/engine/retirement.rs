//! Retirements that overlap with each other and with a change of the roster.

use std::time::Duration;

use huddle_engine::Phase;

use crate::network::Network;

const STEP: Duration = Duration::from_millis(10);

/// Retires each device of `indices` as soon as its check passes, and returns those.
fn retire_devices(network: &mut Network, indices: &[usize]) -> Vec<usize> {
    let (mut running_indices, mut retired_indices) = (indices.to_vec(), Vec::new());
    for &index in &running_indices {
        network.devices[index].engine.start_retirement_check(network.now).unwrap();
    }
    while !running_indices.is_empty() {
        network.run_for(STEP);
        running_indices.retain(|&index| {
            let engine = &mut network.devices[index].engine;
            let result = engine.has_passed_retirement_check();
            if matches!(result, Ok(true)) {
                engine.retire_store(network.now).unwrap();
                retired_indices.push(index);
            }
            matches!(result, Ok(false))
        });
    }
    retired_indices
}

/// Bug 3302. A renewal replaces two of five voters, but only one of four.
#[test]
fn group_recovers_if_two_voters_retire_while_a_third_goes_to_sleep() {
    const SLEEPER: usize = 4;
    for delay_step_count in 0..30 {
        let mut network = Network::form_group(5);
        network.run_for(Duration::from_secs(3));
        network.devices[SLEEPER].engine.sleep(network.now).unwrap();
        network.run_for(STEP * delay_step_count);
        let retired_indices = retire_devices(&mut network, &[1, 2]);
        assert!(!retired_indices.is_empty(), "delay_step_count {delay_step_count}");
        for index in retired_indices {
            network.replace_device(index, network.devices[index].disk.store.create_copy().into());
        }
        network.devices[SLEEPER].engine.wake(network.now).unwrap();
        network.complete_transfer(0, "rent", 1, 1);
    }
}

/// Bug 3302. Nobody can replace the only voter.
#[test]
fn voter_keeps_its_vote_if_it_retires_while_the_only_other_member_leaves() {
    for delay_step_count in 0..30 {
        let mut network = Network::form_group(2);
        network.run_for(Duration::from_secs(3));
        network.devices[1].engine.leave(network.now).unwrap();
        network.run_for(STEP * delay_step_count);
        retire_devices(&mut network, &[0]);
        let status = network.devices[0].engine.get_status(network.now);
        if status.fault.is_some() {
            network.replace_device(0, network.devices[0].disk.store.create_copy().into());
        }
        network.run_for(Duration::from_secs(20));
        let status = network.devices[0].engine.get_status(network.now);
        assert_eq!((status.phase, status.voter_count), (Phase::Voting, 1), "delay_step_count {delay_step_count}");
    }
}

/// Moves the store of device `index` to a device without its rollback counter.
fn move_store(network: &mut Network, index: usize) {
    network.replace_device(index, network.devices[index].disk.store.create_copy().into());
}

/// Bug 3600. A quorum replaces two of seven voters, but nothing replaces two of the four that remain.
#[test]
fn group_recovers_if_two_voters_retire_while_three_go_to_sleep() {
    const SLEEPERS: [usize; 3] = [4, 5, 6];
    for delay_step_count in 0..40 {
        let mut network = Network::form_group(7);
        network.run_for(Duration::from_secs(3));
        SLEEPERS.into_iter().for_each(|index| network.devices[index].engine.sleep(network.now).unwrap());
        network.run_for(STEP * delay_step_count);
        let retired_indices = retire_devices(&mut network, &[1, 2]);
        assert!(!retired_indices.is_empty(), "delay_step_count {delay_step_count}");
        network.run_for(Duration::from_secs(2));
        retired_indices.into_iter().for_each(|index| move_store(&mut network, index));
        SLEEPERS.into_iter().for_each(|index| network.devices[index].engine.wake(network.now).unwrap());
        network.complete_transfer(0, "rent", 1, 1);
    }
}

/// Bug 3603.
#[test]
fn voter_with_a_full_disk_does_not_pass_the_check() {
    for is_full_before_check in [true, false] {
        let mut network = Network::form_group(4);
        network.run_for(Duration::from_secs(3));
        if !is_full_before_check {
            network.devices[1].engine.start_retirement_check(network.now).unwrap();
        }
        network.devices[1].disk.store.set_full(true);
        network.complete_transfer(0, "rent", 1, 1);
        network.wait_for_phase(1, Phase::Halted);
        let engine = &mut network.devices[1].engine;
        if is_full_before_check {
            assert_eq!(engine.start_retirement_check(network.now).map_err(|error| error.get_code()), Err("halted"));
        }
        assert!(!engine.has_passed_retirement_check().unwrap_or(false), "is_full_before_check {is_full_before_check}");
    }
}

/// Bug 3604. The retired id stays in the roster for some blocks after the `Resume` of its new device.
#[test]
fn group_recovers_if_one_voter_finishes_its_move_while_another_waits_to_retire() {
    for delay_step_count in 0..10 {
        let mut network = Network::form_group(4);
        network.run_for(Duration::from_secs(3));
        let mut running_indices = vec![2, 3];
        for &index in &running_indices {
            network.devices[index].engine.start_retirement_check(network.now).unwrap();
            network.run_for(STEP * delay_step_count);
        }
        while !running_indices.is_empty() {
            network.run_for(STEP);
            running_indices.retain(|&index| {
                let result = network.devices[index].engine.has_passed_retirement_check();
                if matches!(result, Ok(true)) {
                    network.devices[index].engine.retire_store(network.now).unwrap();
                    move_store(&mut network, index);
                }
                matches!(result, Ok(false))
            });
        }
        (0..4).for_each(|index| network.wait_for_phase(index, Phase::Voting));
    }
}
