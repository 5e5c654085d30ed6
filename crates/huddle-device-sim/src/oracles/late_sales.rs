//! No sale that its seller showed as timely, or accepted, is refunded automatically.

use std::time::Duration;

use huddle_engine::EntryView;

use crate::world::{DeviceId, GroupIndex, World};

/// The memo of an automatic refund.
const REFUND_REFERENCE: &str = "Late sale";
/// The delay of that refund, and the time to order it.
const REFUND_TIMEOUT: Duration = Duration::from_secs(320);

/// Notes whether the owner of `device` would serve `entry`. A later store shows a refunded sale without its late mark.
pub fn record_entry(world: &mut World, device: DeviceId, group: GroupIndex, entry: &EntryView) {
    let is_refund =
        |each: &EntryView| each.refunded_position == Some(entry.position) && each.reference == REFUND_REFERENCE;
    let is_after_refund =
        || world.history.iter_applied_transfers().any(|(index, each)| index == group && is_refund(each));
    let is_timely = || entry.late_sale.is_none() && !is_after_refund();
    if entry.order_number.is_some() && (entry.late_sale.is_some_and(|late| late.is_accepted) || is_timely()) {
        world.history.served_sales.insert((world.devices[device].owner, group, entry.position));
    }
}

/// Lets the delay of the automatic refunds pass, if one is running.
pub fn wait_for_refunds(world: &mut World) {
    crate::actions::late_sales::review_late_sales(world);
    if world.history.has_displayed_late_sale {
        world.advance_time(REFUND_TIMEOUT);
    }
}

pub fn check_refunds(world: &mut World) {
    let refunds = world.history.iter_applied_transfers().filter(|(_, entry)| entry.reference == REFUND_REFERENCE);
    let refunds = Vec::from_iter(refunds.map(|(group, entry)| (group, entry.clone())));
    for (group, refund) in refunds {
        world.count("checked.late_refund");
        let key = refund.account.and_then(|account| account.key);
        let user = world.users.iter().position(|user| Some(user.key) == key);
        if let Some((user, position)) = user.zip(refund.refunded_position)
            && world.history.served_sales.contains(&(user, group, position))
        {
            let message = format!("user{user} served {position} of {}, and refunded it", world.format_group(group));
            world.report_violation("late_sales", message);
        }
    }
}
