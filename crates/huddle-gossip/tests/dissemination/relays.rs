//! Dissemination over several broadcast hops.

use huddle_gossip::wire::{HopCounts, Section};
use huddle_radio::RadioConfig;

use crate::network::Network;
use crate::{SECOND, assert_convergence, start_network};

fn start_line(member_count: u32, hop_count: u32) -> Network {
    start_network(member_count, RadioConfig { hop_count, ..RadioConfig::default() })
}

/// Bug 1171.
#[test]
fn relays_alone_carry_events_along_a_lossless_line() {
    for seed in 1..=16 {
        let mut network = Network::new(24, RadioConfig { hop_count: 4, loss: 0.0, ..RadioConfig::default() }, seed);
        network.run_for(11 * SECOND);
        for member in &mut network.members {
            member.tamper = Some(|frame| {
                frame.repair = None;
                frame.sections.retain(|section| !matches!(section, Section::Pull(_)));
            });
        }
        network.run_for(5 * SECOND);
        assert_convergence(&mut network, 4 * SECOND);
    }
}

#[test]
fn periods_agree_over_three_hops() {
    let mut network = start_line(24, 3);
    network.run_for(20 * SECOND);
    let periods = || network.members.iter().map(|member| member.gossip.get_period());
    assert!(periods().max().unwrap() < periods().min().unwrap().mul_f64(1.25), "{:?}", Vec::from_iter(periods()));
    assert_convergence(&mut network, 5 * SECOND);
}

#[test]
fn line_tolerates_relays_that_claim_to_hear_every_voter_and_relay_nothing() {
    let mut network = start_line(24, 3);
    for member in network.members.iter_mut().step_by(4) {
        member.tamper = Some(|frame| {
            frame.sections.retain(|section| !matches!(section, Section::RelayedEvent(_) | Section::HopCounts(_)));
            frame.sections.push(Section::HopCounts(HopCounts::new(0, false, std::iter::repeat_n(1, 24))));
        });
    }
    network.run_for(15 * SECOND);
    assert_convergence(&mut network, 8 * SECOND);
}

#[test]
fn a_false_need_for_relays_less_than_doubles_the_period() {
    let mut network = start_line(24, 1);
    network.run_for(5 * SECOND);
    let usual_period = network.members[1].gossip.get_period();
    network.members[0].tamper = Some(|frame| {
        let counts = (0..24).map(|index| if index < 3 { 1 } else { HopCounts::MAX_COUNT });
        frame.sections.push(Section::HopCounts(HopCounts::new(0, true, counts)));
    });
    assert_convergence(&mut network, 10 * SECOND);
    let period = network.members[1].gossip.get_period();
    assert!(period < 2 * usual_period, "the period grew from {usual_period:?} to {period:?}");
}
