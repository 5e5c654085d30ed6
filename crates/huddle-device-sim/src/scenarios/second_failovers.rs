//! A standby that is the till of two failover stalls with one origin.

use huddle_engine::Phase;
use huddle_node::Group;
use huddle_radio::RadioConfig;

use super::shop::{STALL, STANDBY, Shop, TILL};
use crate::actions::membership::join_group_as;
use crate::world::{GroupIndex, UserId, World};

fn is_in_phase(world: &World, user: UserId, group: GroupIndex, phase: Phase) -> bool {
    world.query_group(world.users[user].device, group, Group::get_status).is_some_and(|status| status.phase == phase)
}

/// Has the customer pay while the till is off, and waits until the till follows the resulting stall `failover`.
fn sell_without_till(shop: &mut Shop, failover: GroupIndex) {
    shop.stop_till();
    shop.advance_seconds(5);
    assert_eq!(shop.buy_with_printed_code(&format!("order{failover}"), 100), "applied");
    shop.start_till();
    shop.world.expect_within_timeout(|world| is_in_phase(world, TILL, failover, Phase::Following));
}

/// Bug 3425. The seed selects the stalls' ids, and so the order of their invites.
#[test]
fn till_of_two_failover_stalls_invites_the_staff_to_both() {
    for seed in 0..6 {
        let mut shop = Shop::open_with_radio(seed, RadioConfig { loss: 0.0, ..RadioConfig::default() }, 2, &[5000]);
        sell_without_till(&mut shop, 1);
        shop.world.run_on_group(STANDBY, STALL, Group::leave);
        shop.world.expect_within_timeout(|world| (0..2).all(|stall| is_in_phase(world, STANDBY, stall, Phase::Left)));
        for (stall, phase) in [(STALL, Phase::Following), (1, Phase::Voting)] {
            join_group_as(&mut shop.world, STANDBY, stall).unwrap();
            shop.world.expect_within_timeout(|world| is_in_phase(world, STANDBY, stall, phase));
        }
        shop.advance_seconds(70);
        sell_without_till(&mut shop, 2);
    }
}
