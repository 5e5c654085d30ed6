//! The calls with which a staff device finds the orders that two of its stalls have both charged.

use std::collections::BTreeMap;
use std::ops::Range;

use huddle_store::{Direction, subtract_range};
use huddle_types::{Instant, LogRecord, OrderKey, Position};

use super::Engine;
use crate::{OtherAttempt, Result};

/// A sale whose order has another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepeatedSale {
    /// The other sale.
    pub other_attempt: OtherAttempt,
    /// Whether this is the one that staff should refund or accept.
    pub is_excess: bool,
}

/// An applied sale request.
#[derive(Clone, Copy, Debug)]
pub struct OrderSale {
    /// The order that it pays.
    pub key: OrderKey,
    /// Whether staff have refunded it, wholly or in part.
    pub is_refunded: bool,
    /// Whether this device lists it as late.
    pub is_late: bool,
}

/// The positions that [`Engine::scan_order_keys`] has yet to read.
#[derive(Debug)]
pub struct SaleScan(Vec<Range<Position>>);

impl Default for SaleScan {
    fn default() -> Self {
        Self(Vec::from_iter(std::iter::once(0..Position::MAX)))
    }
}

fn find_order_key(record: &LogRecord) -> Option<OrderKey> {
    record.as_sale_record().filter(|sale| sale.rejection.is_none()).map(|sale| sale.request.terms.get_order_key())
}

impl Engine {
    /// Reads up to `limit` records that the store holds and `scan` has not, and returns the order of each applied sale request.
    /// Also returns whether more are left. Records that clients do not see yet are read again, because a failed commit undoes them.
    pub fn scan_order_keys(&self, scan: &mut SaleScan, limit: u64) -> Result<(Vec<(OrderKey, Position)>, bool)> {
        let mut held = scan.0.clone();
        subtract_range(&mut held, &(self.store.get_log_length()..Position::MAX));
        self.store.get_log_gaps().iter().for_each(|gap| subtract_range(&mut held, gap));
        let Some(first) = held.iter().find(|range| !range.is_empty()) else { return Ok((Vec::new(), false)) };
        let range = first.start..first.end.min(first.start + limit);
        let records = self.store.read_held_records(range.clone(), Direction::Ascending, usize::MAX)?;
        let reported = range.start..range.end.min(self.report.head.length);
        if !reported.is_empty() {
            subtract_range(&mut scan.0, &reported);
        }
        let keys = records.iter().filter_map(|(position, record)| Some((find_order_key(record)?, *position)));
        Ok((keys.collect(), reported == range && held.last().is_some_and(|last| last.end > range.end)))
    }

    /// Returns the applied sale request at `position`, if the store holds one.
    pub fn find_order_sale(&self, position: Position) -> Result<Option<OrderSale>> {
        let record = (position < self.store.get_log_length()).then(|| self.store.get_record(position)).transpose()?;
        Ok(record.flatten().as_ref().and_then(find_order_key).map(|key| OrderSale {
            key,
            is_refunded: self.ledger.sales().get_refunded_total(position) > 0,
            is_late: self.late_sales.is_late(position),
        }))
    }

    /// Returns the last argument of [`Self::set_repeated_sales`].
    pub fn get_repeated_sales(&self) -> &BTreeMap<Position, RepeatedSale> {
        self.late_sales.get_repeated_sales()
    }

    /// Sets, by position, the sales whose order has another one. [`Self::list_late_sales`] then has the excess ones. They are not stored.
    pub fn set_repeated_sales(&mut self, now: Instant, sales: BTreeMap<Position, RepeatedSale>) {
        self.begin_call(now);
        self.late_sales.set_repeated_sales(sales);
        self.commits.notify_status_change();
    }
}
