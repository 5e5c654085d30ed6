//! By true time, a seller marks the payment of its price code as late if it shows it after its deadline, and not if before.

use std::time::Duration;

use huddle_engine::{Engine, EntryView, PageQuery, PurchaseState, Request};
use huddle_types::Instant;

use crate::world::{DeviceId, GroupIndex, UserId, World};

/// A customer's reading of the stall's clock is older by a frame's delay, and clocks and timeouts count whole seconds.
const READING_ERROR: Duration = Duration::from_millis(1250);
/// The most by which two devices' clocks differ.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(4);
/// A sale that is shown this long before its deadline is timely at any skew.
const MAX_TIMELY_MARGIN: Duration = Duration::from_millis(4250);

/// A price code that a customer has paid.
pub struct PricedSale {
    seller: DeviceId,
    group: GroupIndex,
    /// An index into `History::submissions`.
    submission_index: usize,
    /// `None` until the customer's device has accepted the purchase at this stall.
    deadline: Option<Instant>,
    /// The deadline by a call that has crashed, until the restart shows whether that call has stored the purchase.
    unconfirmed_deadline: Option<Instant>,
    /// Whether the seller showed the sale well before the deadline.
    is_timely: bool,
    /// Whether it did not show it yet when it was first observed well after the deadline.
    is_overdue: Option<bool>,
}

/// Records that the next submission pays a price code of `seller` in `group`.
pub fn record_price_code(world: &mut World, seller: DeviceId, group: GroupIndex) {
    let submission_index = world.history.submissions.len();
    let sale = PricedSale {
        seller,
        group,
        submission_index,
        deadline: None,
        unconfirmed_deadline: None,
        is_timely: false,
        is_overdue: None,
    };
    world.history.priced_sales.push(sale);
}

/// Records that a device has accepted the submission at `index` in `group`, or `has_crashed` in that call.
pub fn record_purchase(world: &mut World, index: usize, group: GroupIndex, has_crashed: bool) {
    let Request::Purchase { timeout_s: Some(timeout_s), .. } = world.history.submissions[index].request else { return };
    let deadline = world.scheduler.get_time() + Duration::from_secs(timeout_s.into());
    for sale in
        world.history.priced_sales.iter_mut().filter(|sale| (sale.submission_index, sale.group) == (index, group))
    {
        if has_crashed { &mut sale.unconfirmed_deadline } else { &mut sale.deadline }.get_or_insert(deadline);
    }
}

/// Returns the greatest difference between any two clocks that the staff of `group` have had.
fn measure_clock_skew(world: &World, group: GroupIndex) -> Duration {
    let is_staff = |(user, _): &&(UserId, i64)| world.users[*user].vendor == world.groups[group].vendor;
    let offsets = world.history.clock_offsets_ms.iter().filter(is_staff).map(|&(_, offset_ms)| offset_ms);
    Duration::from_millis(offsets.clone().max().unwrap_or(0).abs_diff(offsets.min().unwrap_or(0)))
}

/// Moves the deadline of each purchase that `device` has restarted with unsigned, and with a wall clock that is `step_ms` ahead of
/// its earlier one. Only that clock tells the new process how much of the timeout is left.
pub fn record_restart(world: &mut World, device: DeviceId, step_ms: i64) {
    for index in 0..world.history.priced_sales.len() {
        let sale = &world.history.priced_sales[index];
        let (submission, group_id) = (&world.history.submissions[sale.submission_index], world.groups[sale.group].id);
        if submission.device != device {
            continue;
        }
        let is_stored =
            || world.query_group(device, sale.group, |group| group.get_submission(&submission.id)).is_some();
        let mut deadline = sale.deadline.or_else(|| sale.unconfirmed_deadline.filter(|_| is_stored()));
        let page = world.query_node(device, |node| node.list_purchases(Some(group_id), u64::MAX, PageQuery::MAX_LIMIT));
        let mut purchases = page.and_then(Result::ok).into_iter().flat_map(|page| page.purchases);
        if purchases.any(|view| view.id == submission.id && view.state == PurchaseState::Waiting) {
            let step = Duration::from_millis(step_ms.unsigned_abs());
            deadline = deadline.map(|time| if step_ms > 0 { time.saturating_sub(step) } else { time + step });
        }
        let sale = &mut world.history.priced_sales[index];
        (sale.deadline, sale.unconfirmed_deadline) = (deadline, None);
    }
}

/// Returns whether the seller's log or own history has `sale`. Its log length also counts the entries that await backfill.
fn is_sale_shown(world: &World, sale: &PricedSale) -> bool {
    let id = world.history.submissions[sale.submission_index].id.as_str();
    let has_sale = |engine: &Engine, cursor| {
        let query = PageQuery { cursor, limit: 1, is_descending: false };
        let pages = [engine.read_log(query), engine.read_history(query)].into_iter().flatten();
        pages.flat_map(|page| page.entries).any(|entry| entry.reference == id && entry.order_number.is_some())
    };
    let search_log =
        |engine: &Engine, _| Ok((0..engine.get_log_head().length).rev().any(|each| has_sale(engine, each)));
    world.query_group(sale.seller, sale.group, |group| group.read(search_log)) == Some(true)
}

/// Records which payments of its price codes `device` shows now.
pub fn observe_sales(world: &mut World, device: DeviceId, group: GroupIndex) {
    let (now, skew) = (world.scheduler.get_time(), measure_clock_skew(world, group));
    for index in 0..world.history.priced_sales.len() {
        let sale = &world.history.priced_sales[index];
        let is_open = (sale.seller, sale.group) == (device, group) && !sale.is_timely && sale.is_overdue.is_none();
        let Some(deadline) = sale.deadline.filter(|_| is_open) else { continue };
        if now + (skew + READING_ERROR).min(MAX_TIMELY_MARGIN) < deadline {
            world.history.priced_sales[index].is_timely = is_sale_shown(world, sale);
        } else if now > deadline + MAX_CLOCK_SKEW + READING_ERROR {
            world.history.priced_sales[index].is_overdue = Some(!is_sale_shown(world, sale));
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
    let is_overdue = sale.is_overdue == Some(true);
    if is_exempt || !is_overdue && !sale.is_timely {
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
