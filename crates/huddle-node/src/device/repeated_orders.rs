//! Finds the orders that two stalls of one vendor have both charged, on a device of their staff.
//!
//! The result follows from the logs, so nothing here must survive a crash. A device with one stall per vendor reads no record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_engine::{Engine, OrderSale, OtherAttempt, Phase, RepeatedSale, SaleScan};
use huddle_types::{GroupId, Instant, OrderKey, OrderLinks, Position, PublicKey};

use super::Device;
use crate::group::Group;

/// How often the set of stalls and the refunds of the repeated orders are read.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the time for which one step holds an engine.
const SCANNED_RECORD_COUNT: u64 = 512;
const SCAN_INTERVAL: Duration = Duration::from_millis(10);

struct StallOrders {
    vendor: PublicKey,
    scan: SaleScan,
    positions: BTreeMap<OrderKey, Position>,
}

#[derive(Default)]
pub(crate) struct RepeatedOrders {
    stalls: BTreeMap<GroupId, StallOrders>,
    /// The orders with a sale in several of `stalls`, by vendor.
    repeated_keys: BTreeSet<(PublicKey, OrderKey)>,
    links: OrderLinks,
    group_count: usize,
    refresh_at: Instant,
}

/// One sale of a repeated order.
struct Attempt {
    sale: OrderSale,
    reference: OtherAttempt,
    /// Orders the stalls by age.
    rank: (bool, u64),
    can_be_refunded: bool,
}

fn read_attempt(engine: &Engine, group_id: GroupId, position: Position) -> huddle_engine::Result<Option<Attempt>> {
    let genesis = engine.get_genesis();
    let is_successor = genesis.get_failover_origin().or(genesis.get_replaced_stall()).is_some();
    Ok(engine.find_order_sale(position)?.map(|sale| Attempt {
        sale,
        reference: OtherAttempt { group_id, position, is_refunded: sale.refunded_amount > 0 },
        rank: (is_successor, genesis.created_ms),
        can_be_refunded: engine.get_phase() != Phase::Dissolved,
    }))
}

impl Device {
    pub(super) fn find_repeated_orders(&self, groups: &[Group]) {
        let environment = &self.context.environment;
        let deadline = self.repeated_orders.lock().advance(environment.read_monotonic(), groups);
        deadline.into_iter().for_each(|deadline| environment.schedule_deadline(deadline));
    }
}

impl RepeatedOrders {
    /// Reads the new sales of `groups`, and tells their engines the repeated ones. Returns when to call it again, if sales are left.
    fn advance(&mut self, now: Instant, groups: &[Group]) -> Option<Instant> {
        let is_refresh_due =
            std::mem::replace(&mut self.group_count, groups.len()) != groups.len() || now >= self.refresh_at;
        if is_refresh_due {
            self.refresh_at = now + REFRESH_INTERVAL;
            self.select_stalls(groups);
        }
        let (mut has_new_attempt, mut has_backlog) = (false, false);
        for group in groups {
            let Some(stall) = self.stalls.get_mut(&group.get_id()) else { continue };
            // A group that is not running is read once it does.
            let Ok((keys, has_more)) =
                group.read(|engine, _| engine.scan_order_keys(&mut stall.scan, SCANNED_RECORD_COUNT))
            else {
                continue;
            };
            let vendor = stall.vendor;
            keys.iter().for_each(|&(keys, _)| self.links.insert_link(keys));
            let keys = keys.into_iter().flat_map(|(keys, position)| keys.map(|key| (key, position)));
            let new_keys =
                Vec::from_iter(keys.filter(|&(key, position)| stall.positions.insert(key, position) != Some(position)));
            for (key, _) in new_keys {
                if self.iter_positions(vendor, key).count() > 1 {
                    self.repeated_keys.insert((vendor, key));
                    has_new_attempt = true;
                }
            }
            has_backlog |= has_more;
        }
        if has_new_attempt || is_refresh_due && !self.repeated_keys.is_empty() {
            self.update_engines(groups);
        }
        has_backlog.then(|| now + SCAN_INTERVAL)
    }

    fn select_stalls(&mut self, groups: &[Group]) {
        let find_vendor = |group: &Group| {
            let vendor = group.read(|engine, _| Ok(engine.get_own_stall_issuer().and(engine.get_vendor_key())));
            Some((group.get_id(), vendor.ok()??))
        };
        let vendors = Vec::from_iter(groups.iter().filter(|_| groups.len() > 1).filter_map(find_vendor));
        for &(group_id, vendor) in &vendors {
            if vendors.iter().filter(|(_, other)| *other == vendor).count() > 1 {
                let create = || StallOrders { vendor, scan: SaleScan::default(), positions: BTreeMap::new() };
                self.stalls.entry(group_id).or_insert_with(create);
            }
        }
    }

    fn iter_positions(&self, vendor: PublicKey, key: OrderKey) -> impl Iterator<Item = (GroupId, Position)> {
        let stalls = self.stalls.iter().filter(move |(_, stall)| stall.vendor == vendor);
        stalls.filter_map(move |(&group_id, stall)| Some((group_id, *stall.positions.get(&key)?)))
    }

    fn update_engines(&mut self, groups: &[Group]) {
        let mut sales = BTreeMap::<GroupId, BTreeMap<Position, RepeatedSale>>::new();
        let mut orders = BTreeMap::<_, BTreeSet<_>>::new();
        for &(vendor, key) in &self.repeated_keys {
            let root = self.links.find_root(key);
            orders.entry((vendor, root)).or_default().extend(self.iter_positions(vendor, key));
        }
        for ((_, root), positions) in orders {
            let read = |(group_id, position)| {
                let group = groups.iter().find(|group| group.get_id() == group_id)?;
                group.read(|engine, _| read_attempt(engine, group_id, position)).ok()?
            };
            let attempts = positions.into_iter().filter_map(read);
            let mut attempts =
                Vec::from_iter(attempts.filter(|attempt| self.links.find_root(attempt.sale.key) == root));
            // A retry that staff have accepted is an order of its own.
            let first_rank = attempts.iter().map(|attempt| attempt.rank).min();
            attempts.retain(|attempt| !attempt.sale.is_accepted || Some(attempt.rank) == first_rank);
            // The first one stands. Only the logs decide which, so that every device has staff refund the same sale.
            attempts.sort_by_key(|attempt| (attempt.sale.refunded_amount, attempt.can_be_refunded, attempt.rank));
            let net_charge: u64 =
                attempts.iter().map(|each| each.sale.amount.saturating_sub(each.sale.refunded_amount)).sum();
            let [first, second, ..] = &attempts[..] else { continue };
            for (index, Attempt { sale, reference, .. }) in attempts.iter().enumerate() {
                let other_attempt = if index == 0 { second.reference } else { first.reference };
                let repeated = RepeatedSale {
                    other_attempt,
                    is_excess: index > 0 && sale.refunded_amount < sale.amount && net_charge > sale.amount,
                };
                sales.entry(reference.group_id).or_default().insert(reference.position, repeated);
            }
        }
        for group in groups.iter().filter(|group| self.stalls.contains_key(&group.get_id())) {
            let sales = sales.remove(&group.get_id()).unwrap_or_default();
            if group.read(|engine, _| Ok(*engine.get_repeated_sales() != sales)).unwrap_or(false) {
                // A group that has just stopped gets them at the next refresh.
                let _ = group.update(|engine, now| {
                    engine.set_repeated_sales(now, sales);
                    Ok(())
                });
            }
        }
    }
}
