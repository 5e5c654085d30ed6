//! By true time, a seller marks the payment of its price code as late if it shows it after its deadline, and not if before.

use std::time::Duration;

use huddle_engine::{EntryView, Request, Status};
use huddle_types::Instant;

use crate::world::{DeviceId, GroupIndex, UserId, World};

/// A customer's reading of the stall's clock is older by a frame's delay, and clocks and timeouts count whole seconds.
const READING_ERROR: Duration = Duration::from_millis(1250);
/// The most by which two devices' clocks differ.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(4);

/// A price code that a customer has paid.
pub struct PricedSale {
    seller: DeviceId,
    group: GroupIndex,
    /// An index into `History::submissions`.
    submission_index: usize,
    /// `None` until the customer's device has accepted the purchase at this stall.
    deadline: Option<Instant>,
    /// The seller's log length when it was last observed well before the deadline, and first observed well after it.
    timely_length: u64,
    overdue_length: Option<u64>,
}

/// Records that the next submission pays a price code of `seller` in `group`.
pub fn record_price_code(world: &mut World, seller: DeviceId, group: GroupIndex) {
    let submission_index = world.history.submissions.len();
    let sale = PricedSale { seller, group, submission_index, deadline: None, timely_length: 0, overdue_length: None };
    world.history.priced_sales.push(sale);
}

/// Records that a device has accepted the submission at `index` in `group`.
pub fn record_purchase(world: &mut World, index: usize, group: GroupIndex) {
    let Request::Purchase { timeout_s: Some(timeout_s), .. } = world.history.submissions[index].request else { return };
    let deadline = world.scheduler.get_time() + Duration::from_secs(timeout_s.into());
    for sale in
        world.history.priced_sales.iter_mut().filter(|sale| (sale.submission_index, sale.group) == (index, group))
    {
        sale.deadline.get_or_insert(deadline);
    }
}

/// Returns the greatest difference between any two clocks that the staff of `group` have had.
fn measure_clock_skew(world: &World, group: GroupIndex) -> Duration {
    let is_staff = |(user, _): &&(UserId, i64)| world.users[*user].vendor == world.groups[group].vendor;
    let offsets = world.history.clock_offsets_ms.iter().filter(is_staff).map(|&(_, offset_ms)| offset_ms);
    Duration::from_millis(offsets.clone().max().unwrap_or(0).abs_diff(offsets.min().unwrap_or(0)))
}

pub fn record_status(world: &mut World, device: DeviceId, group: GroupIndex, status: &Status) {
    let (now, skew) = (world.scheduler.get_time(), measure_clock_skew(world, group));
    for sale in world.history.priced_sales.iter_mut().filter(|sale| (sale.seller, sale.group) == (device, group)) {
        let Some(deadline) = sale.deadline else { continue };
        if now + skew + READING_ERROR < deadline {
            sale.timely_length = status.log_head.length;
        } else if now > deadline + MAX_CLOCK_SKEW + READING_ERROR {
            sale.overdue_length.get_or_insert(status.log_head.length);
        }
    }
}

/// Checks the mark with which `device` shows `entry`.
pub fn check_entry(world: &mut World, device: DeviceId, group: GroupIndex, entry: &EntryView) {
    let history = &world.history;
    let is_paid = |sale: &&PricedSale| {
        (sale.seller, sale.group) == (device, group)
            && history.submissions[sale.submission_index].id.as_str() == entry.reference
    };
    let Some(sale) = history.priced_sales.iter().find(is_paid).filter(|_| entry.order_number.is_some()) else { return };
    let (submission, vendor) = (&history.submissions[sale.submission_index], world.groups[group].vendor);
    // Another store of the customer signs with another deadline, and another store of the seller has not created the code.
    let is_exempt = submission.has_lost_store
        || world.groups[group].store_facts.is_affected(world.devices[device].owner)
        || history.stepped_users.iter().any(|&user| user == submission.user || world.users[user].vendor == vendor);
    let is_overdue = sale.overdue_length.is_some_and(|length| entry.position >= length);
    if is_exempt || !is_overdue && entry.position >= sale.timely_length {
        return;
    }
    world.count(if is_overdue { "checked.late_mark.overdue" } else { "checked.late_mark.timely" });
    let is_marked = entry.late_sale.is_some_and(|late| !late.is_duplicate && (is_overdue || !late.is_interrupted));
    if is_marked != is_overdue {
        let message = format!(
            "device{device} shows {} with {:?}, and is_overdue is {is_overdue}",
            entry.reference, entry.late_sale
        );
        world.report_violation("late_sales", message);
    }
}
