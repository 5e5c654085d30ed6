//! A bounded model check of the implementation: every sequence of network partitions up to a given length.
//!
//! A dishonest voter runs as two honest instances that share its id, so it forks in whichever way each side accepts.

use huddle_types::OrderingState;

use crate::network::Network;
use crate::support::Membership;

const FORKER: u32 = 0;

/// A side exchanges this many events per member in one step. Three exchanges decide a slot at the earliest, so a
/// step can end at each phase of a decision.
const EXCHANGE_COUNTS: [usize; 2] = [1, 3];

/// Lists the ways to split the members in two such that instances of one voter are on different sides.
fn list_partitions(network: &Network) -> Vec<[Vec<usize>; 2]> {
    let members: Vec<usize> =
        (0..network.members.len()).filter(|&index| network.members[index].is_in_roster()).collect();
    let has_distinct_voters = |side: &Vec<usize>| {
        let get_voter = |member: usize| network.members[member].voter;
        side.iter().all(|&left| side.iter().all(|&right| left == right || get_voter(left) != get_voter(right)))
    };
    let select_side = |mask: usize, side: usize| {
        members.iter().enumerate().filter(|(bit, _)| (mask >> bit) & 1 == side).map(|(_, &member)| member).collect()
    };
    let partitions = (0..1 << (members.len() - 1)).map(|mask| [select_side(mask, 0), select_side(mask, 1)]);
    partitions.filter(|sides| sides.iter().all(has_distinct_voters)).collect()
}

/// Calls `check` on the result of every schedule of `step_count` steps.
fn explore_schedules(network: Network, step_count: usize, check: &mut impl FnMut(Network)) {
    if step_count == 0 {
        return check(network);
    }
    for sides in list_partitions(&network) {
        for exchange_count in EXCHANGE_COUNTS {
            let mut next = network.clone();
            for side in sides.iter().cycle().take(sides.len() * exchange_count) {
                next.exchange_events(side);
            }
            next.start_new_voters();
            explore_schedules(next, step_count - 1, check);
        }
    }
}

/// `HUDDLE_MODEL_STEPS` selects another bound.
fn check_all_schedules(change_roster: fn(&mut Membership, &OrderingState)) {
    let step_count = std::env::var("HUDDLE_MODEL_STEPS").map_or(3, |text| text.parse().unwrap());
    let mut network = Network::new(&Membership { change_roster, ..Membership::new(4) });
    network.fork_member(FORKER as usize);
    let (mut schedule_count, mut split_count) = (0, 0);
    explore_schedules(network, step_count, &mut |mut network| {
        let ahead_count = network.members.iter().filter(|member| member.node.membership.block_count > 0).count();
        schedule_count += 1;
        split_count += usize::from((1..network.members.len()).contains(&ahead_count));
        network.assert_payload_is_ordered(1, |voter| voter != FORKER);
    });
    println!("{schedule_count} schedules; {split_count} end with members on both sides of the first block's end");
    assert!(split_count > 0);
}

#[test]
fn constant_roster_is_safe_and_live() {
    check_all_schedules(|_, _| {});
}

#[test]
fn replacing_an_honest_voter_is_safe_and_live() {
    check_all_schedules(|membership, _| (membership.voters, membership.next_voter_id) = (vec![0, 1, 2, 4], 5));
}

#[test]
fn adding_a_voter_is_safe_and_live() {
    check_all_schedules(|membership, _| (membership.voters, membership.next_voter_id) = (vec![0, 1, 2, 3, 4], 5));
}

#[test]
fn expelling_the_forker_is_safe_and_live() {
    check_all_schedules(|membership, _| membership.voters.retain(|&voter| voter != FORKER));
}

#[test]
fn two_forkers_of_four_cause_a_conflict() {
    let mut network = Network::new(&Membership::new(4));
    network.fork_member(0);
    network.fork_member(1);
    let mut conflict_count = 0;
    explore_schedules(network, 2, &mut |mut network| {
        (0..network.members.len()).for_each(|member| network.deliver_all(member));
        conflict_count += usize::from(!network.has_agreement());
    });
    assert!(conflict_count > 0);
}
