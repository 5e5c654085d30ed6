//! Issues tickets, and adds them to devices.

use huddle_node::Node;
use huddle_types::{BearerTicket, KeySeed};
use rand::RngExt;

use super::payments;
use crate::setup::get_currency;
use crate::world::{UserId, World};

pub fn add_ticket(world: &mut World) -> Option<()> {
    let (user, _) = world.choose_user(|world, user| !world.users[user].tickets.is_empty())?;
    issue_ticket(world, user)
}

/// Two customers without a ledger add the same new ticket, and are then the only users who cheat. Both first spend it at
/// one stall concurrently, so that their draws overlap.
pub fn clone_ticket(world: &mut World) -> Option<()> {
    let (user, _) = world.choose_user(|world, user| world.users[user].is_light)?;
    let accomplice = world
        .choose(Vec::from_iter((0..world.users.len()).filter(|&each| each != user && world.users[each].is_light)))?;
    issue_ticket(world, user);
    let (bearer, _) = world.users[user].tickets.last().expect("a ticket was just issued").clone();
    let ticket = bearer.ticket.key;
    world.history.cloned_tickets.insert(ticket);
    let device = world.users[accomplice].device;
    world.users[accomplice].tickets.push((bearer, device));
    ensure_ticket(world, accomplice)?;
    payments::buy_concurrently(world, [user, accomplice], ticket)
}

pub fn issue_ticket(world: &mut World, user: UserId) -> Option<()> {
    let (value, seed) = (world.rng.random_range(500..6000), KeySeed(world.rng.random()));
    let (bearer, device) = (BearerTicket::issue(get_currency(), value, seed, &world.issuer), world.users[user].device);
    world.users[user].tickets.push((bearer.clone(), device));
    world.call_node(device, "add_ticket", format_args!("of {value}"), |node| node.add_ticket(bearer)).map(drop)
}

/// Adds the tickets of the user's device again if it has lost them, or issues the first ticket of a new device. Adding
/// another device's ticket would be a double draw.
pub fn ensure_ticket(world: &mut World, user: UserId) -> Option<()> {
    let device = world.users[user].device;
    let own_tickets = Vec::from_iter(world.users[user].tickets.iter().filter(|(_, each)| *each == device).cloned());
    if own_tickets.is_empty() {
        return issue_ticket(world, user);
    }
    let held_tickets = world.query_node(device, Node::list_tickets)?;
    for (bearer, _) in
        own_tickets.into_iter().filter(|(bearer, _)| held_tickets.iter().all(|held| held.bearer != *bearer))
    {
        world
            .call_node(device, "add_lost_ticket", format!("of {}", bearer.ticket.value), |node| {
                node.add_ticket(bearer)
            })?
            .ok();
    }
    Some(())
}
