//! Lists a stall's sales and late sales.

use huddle_types::{Position, RecordBody};

use super::GroupReader;
use super::log::get_direction;
use crate::late_sales::State;
use crate::{EntryPage, EntryView, Error, LateSaleView, PageQuery, Result, SubmissionId, SubmissionState};

/// A sale comes with a few other entries, such as its customer's join.
const SCANNED_ENTRIES_PER_SALE: usize = 8;
/// [`GroupReader::list_late_sales`] returns at most this many.
const MAX_LISTED_LATE_SALES: usize = 100;

pub(crate) fn build_late_refund_id(position: Position) -> SubmissionId {
    format!("late-sale-{position}").parse().expect("it has only letters, digits and hyphens")
}

impl GroupReader<'_> {
    pub fn read_sales(&self, query: PageQuery) -> Result<EntryPage> {
        let scan_count =
            query.limit.saturating_mul(SCANNED_ENTRIES_PER_SALE).min(PageQuery::MAX_LIMIT).max(query.limit);
        let mut page = self.scan_sales(PageQuery { limit: scan_count, ..query })?;
        page.entries.retain(|entry| entry.order_number.is_some());
        if let Some(first_omitted) = page.entries.get(query.limit) {
            page.next_cursor = first_omitted.position + u64::from(query.is_descending);
            page.entries.truncate(query.limit);
        }
        Ok(page)
    }

    /// Reads a page that omits no sale or refund. A till keeps those when it discards other accounts' entries.
    fn scan_sales(&self, query: PageQuery) -> Result<EntryPage> {
        let takings = self.node.ledger.genesis().get_takings_account();
        if !(self.node.store.are_foreign_records_discarded() && takings.is_some() && takings == self.node.own_account) {
            return self.read_log(query);
        }
        let positions = self.select_positions(query, self.history_gaps)?;
        let records = self.node.store.read_held_records(positions, get_direction(query), query.limit)?;
        // It follows a refund by other staff, which the till may not have fetched before the discard.
        for (position, _) in records.iter().filter(|(_, record)| matches!(record.body, RecordBody::RefundFunded { .. }))
        {
            self.node.store.get_record(position - 1)?.ok_or_else(|| self.create_gap_error(position - 1))?;
        }
        self.build_page(query, records)
    }

    pub fn list_late_sales(&self) -> Result<Vec<EntryView>> {
        let positions =
            self.late_sales.iter_unaccepted_positions().rev().filter(|&each| each < self.node.status.reported_length);
        let sales = positions.filter_map(|position| self.read_late_sale(position).transpose());
        // A second charge is listed for as long as the order's charges exceed its amount.
        let is_excess =
            |position| self.late_sales.get_repeated_sales().get(&position).is_some_and(|sale| sale.is_excess);
        let is_open = |sale: &EntryView| {
            sale.refunded_amount == Some(0) || is_excess(sale.position) && sale.refunded_amount < sale.amount
        };
        sales.filter(|sale| sale.as_ref().map_or(true, is_open)).take(MAX_LISTED_LATE_SALES).collect()
    }

    /// Returns `None` unless clients see a late sale at `position`.
    fn read_late_sale(&self, position: Position) -> Result<Option<EntryView>> {
        let is_visible = self.late_sales.get_state(position).is_some() && position < self.node.status.reported_length;
        let record = if is_visible { self.node.store.get_record(position)? } else { None };
        Ok(record.map(|record| self.build_entry_view(position, &record, None)).transpose()?)
    }

    pub fn get_late_sale(&self, position: Position) -> Result<EntryView> {
        let reason = || format!("this device has no late sale at position {position}");
        self.read_late_sale(position)?.ok_or_else(|| Error::for_parameter("position")(reason()))
    }

    pub fn is_late_refund_submitted(&self, position: Position) -> bool {
        let id = build_late_refund_id(position);
        self.outbox.iter_requests().any(|client| client.id == id)
            || (self.get_submission(&id))
                .is_ok_and(|refund| matches!(refund.state, SubmissionState::Pending | SubmissionState::Applied))
    }

    pub fn build_late_sale_view(&self, position: Position) -> Option<LateSaleView> {
        let state = self.late_sales.get_state(position)?;
        let other_attempt = self.late_sales.get_repeated_sales().get(&position).map(|sale| sale.other_attempt);
        Some(LateSaleView {
            is_duplicate: state == State::Manual && !self.late_sales.is_late(position),
            other_attempt,
            is_accepted: state == State::Accepted,
            is_refund_automatic: matches!(state, State::Undisplayed | State::RefundAt(_)),
            refund_at_ms: if let State::RefundAt(time_ms) = state { Some(time_ms) } else { None },
            is_interrupted: self.late_sales.is_interrupted(self.node.store, position),
            is_refund_submitted: state == State::Manual && self.is_late_refund_submitted(position),
        })
    }
}
