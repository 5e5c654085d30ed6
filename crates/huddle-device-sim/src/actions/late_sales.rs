//! Price codes whose payment reaches the seller late, and what staff do about that.

use std::time::Duration;

use huddle_engine::{Engine, Request, ScannedCode};
use rand::RngExt;

use super::payments::send_submission_with_id;
use super::tickets;
use crate::faults::disconnect_temporarily;
use crate::oracles;
use crate::world::World;

/// Staff show a price code, and a customer pays it. The seller often loses contact in between.
pub fn pay_price_code(world: &mut World) -> Option<()> {
    let (_, seller, group) = world.choose_membership(|group, status| group.has_codes() && !status.is_customer)?;
    let amount = world.rng.random_range(1..900);
    let view = world.call_group(seller, "create_price_code", group, |each| each.create_price_code(amount))?.ok()?;
    let payee = ScannedCode::parse(&view.code).expect("the code is valid").get_genesis().founder;
    if world.rng.random_bool(0.6) {
        let delay = world.choose_duration(0..200);
        world.schedule_repair(delay, move |world| disconnect_temporarily(world, seller));
    }
    let (user, _) = world.choose_user(|world, user| !world.users[user].tickets.is_empty())?;
    tickets::ensure_ticket(world, user);
    let id = view.reference.parse().expect("a price's reference is a valid id");
    let request = Request::Purchase { payee, amount, reference: view.reference, ticket: None, timeout_s: Some(5) };
    oracles::late_marks::record_price_code(world, seller, group);
    send_submission_with_id(world, user, group, id, request)?;
    world.advance_time(Duration::from_millis(200));
    Some(())
}

/// Every staff device displays its late sales, and staff accept some of them.
pub fn review_late_sales(world: &mut World) -> Option<()> {
    for user in 0..world.users.len() {
        let device = world.users[user].device;
        for (group, _) in world.list_statuses(device) {
            let sales = world.query_group(device, group, |each| each.read(|engine, _| engine.list_late_sales()));
            for sale in sales.unwrap_or_default() {
                let is_automatic = sale.late_sale.is_some_and(|late| late.is_refund_automatic);
                world.history.has_displayed_late_sale |= is_automatic;
                let (name, action) = match world.rng.random_bool(0.3) {
                    true => ("accept_late_sale", Engine::accept_late_sale as fn(&mut _, _, _) -> _),
                    false => ("display_late_sale", Engine::record_late_sale_display as _),
                };
                let call = |each: &huddle_node::Group| each.update(|engine, now| action(engine, now, sale.position));
                if let Some(Ok(view)) = world.call_group(device, name, group, call) {
                    oracles::late_sales::record_entry(world, device, group, &view);
                }
            }
        }
    }
    Some(())
}
