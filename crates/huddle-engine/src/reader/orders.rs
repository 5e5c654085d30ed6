//! Reads the orders of the sales, by which a staff device finds those that two of its stalls have both charged.

use std::ops::Range;

use huddle_store::{Direction, subtract_range};
use huddle_types::{Amount, LogRecord, OrderKey, Position};

use super::GroupReader;
use crate::late_sales::State;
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
    /// Its price.
    pub amount: Amount,
    /// The sum of its refunds.
    pub refunded_amount: Amount,
    /// Whether staff have accepted it on this device.
    pub is_accepted: bool,
}

/// The result of [`huddle_types::SaleTerms::list_order_keys`] for the sale at a position.
pub type SaleKeys = ([OrderKey; 2], Position);

/// The positions that [`crate::Engine::scan_order_keys`] has yet to read.
#[derive(Debug)]
pub struct SaleScan(Vec<Range<Position>>);

impl Default for SaleScan {
    fn default() -> Self {
        Self(Vec::from_iter(std::iter::once(0..Position::MAX)))
    }
}

fn find_order_keys(record: &LogRecord) -> Option<[OrderKey; 2]> {
    record.as_sale_record().filter(|sale| sale.rejection.is_none()).map(|sale| sale.request.terms.list_order_keys())
}

impl GroupReader<'_> {
    pub fn scan_order_keys(&self, scan: &mut SaleScan, limit: u64) -> Result<(Vec<SaleKeys>, bool)> {
        let mut held = scan.0.clone();
        subtract_range(&mut held, &(self.node.store.get_log_length()..Position::MAX));
        self.node.store.get_log_gaps().iter().for_each(|gap| subtract_range(&mut held, gap));
        let Some(first) = held.iter().find(|range| !range.is_empty()) else { return Ok((Vec::new(), false)) };
        let range = first.start..first.end.min(first.start + limit);
        let records = self.node.store.read_held_records(range.clone(), Direction::Ascending, usize::MAX)?;
        let reported = range.start..range.end.min(self.node.status.reported_length);
        if !reported.is_empty() {
            subtract_range(&mut scan.0, &reported);
        }
        let keys = records.iter().filter_map(|(position, record)| Some((find_order_keys(record)?, *position)));
        Ok((keys.collect(), reported == range && held.last().is_some_and(|last| last.end > range.end)))
    }

    pub fn find_order_sale(&self, position: Position) -> Result<Option<OrderSale>> {
        let record =
            (position < self.node.store.get_log_length()).then(|| self.node.store.get_record(position)).transpose()?;
        Ok(record.flatten().as_ref().and_then(find_order_keys).map(|[key, _]| OrderSale {
            key,
            amount: self.node.ledger.sales().find_sale(position).map_or(0, |sale| sale.get_amount()),
            refunded_amount: self.node.ledger.sales().get_refunded_total(position),
            is_accepted: self.late_sales.get_state(position) == Some(State::Accepted),
        }))
    }
}
