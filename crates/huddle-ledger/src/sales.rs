//! Executes the requests of customers without an account, and their refunds.
//!
//! Invariants: a request has at most one record, and a purchase id at most one that is not `repeated_id`. The applied
//! draws on a source are disjoint, and less their refunds they never exceed its value.

mod witnesses;

use huddle_types::{
    AccountId, Amount, Balance, IndexEntry, IndexHead, IndexedDraw, IndexedSale, Memo, Operation, PaymentSource,
    Position, RecordBody, Rejection, SaleRecord, SaleRefund, SaleRequest, SaleResult, SaleTerms,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::witnesses::HeldSale;
use crate::execution::ensure;
use crate::money::{check_amount, check_credit};
use crate::{Ledger, PrepareError, SalesIndex, SnapshotError};

/// A stall dissolves once its sales index has this many entries, so that its statement stays a valid proof file.
pub const MAX_SALES_INDEX_LENGTH: u32 = 500_000;

/// The account that receives every sale.
pub(crate) const TAKINGS: AccountId = AccountId(0);

/// What a snapshot holds of the [`SalesIndex`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SalesSummary {
    pub head: IndexHead,
    /// [`SalesIndex::get_net_total`].
    pub net_total: i128,
}

impl From<&SalesIndex> for SalesSummary {
    fn from(index: &SalesIndex) -> Self {
        Self { head: index.head(), net_total: index.get_net_total() }
    }
}

fn sum_ticket_parts(sale: &IndexedSale, parts: impl IntoIterator<Item = Amount>) -> Amount {
    sale.draws.iter().zip(parts).filter(|(draw, _)| !draw.is_top_up).map(|(_, part)| part).sum()
}

impl Ledger {
    /// The stall's sales index. It is empty from [`Self::from_snapshot`] until [`Self::attach_sales_index`].
    pub fn sales(&self) -> &SalesIndex {
        &self.sales
    }

    /// Returns the head of the sales index that this ledger needs before it can execute events, if it lacks it.
    pub fn get_missing_sales_head(&self) -> Option<IndexHead> {
        Some(self.state.sales.head).filter(|head| *head != self.sales.head())
    }

    /// Gives a restored ledger the sales index to which its snapshot commits.
    pub fn attach_sales_index(&mut self, index: SalesIndex) -> Result<(), SnapshotError> {
        ensure(SalesSummary::from(&index) == self.state.sales, SnapshotError::Inconsistent("sales index"))?;
        self.sales = index;
        Ok(())
    }

    /// Returns the result of the request with `terms`, or `None` while it can still get a record. It checks no signature.
    pub fn find_sale_result(&self, terms: &SaleTerms) -> Option<SaleResult> {
        self.sales.find_result(&self.group, terms, self.state.is_dissolved && self.get_missing_sales_head().is_none())
    }

    /// Returns `request` without the grants that this ledger and all later ones do not need.
    pub fn abridge_request(&self, request: &SaleRequest) -> SaleRequest {
        request.omit_grants(|source| self.is_source_applied(source))
    }

    /// Returns whether an applied sale has drawn on `source`.
    pub(crate) fn is_source_applied(&self, source: &PaymentSource) -> bool {
        self.sales.find_source_value(&source.compute_fingerprint(&self.group)).is_some()
    }

    /// Returns the value of each source, unless one is unknown, differs from its grant or excludes its draw.
    fn find_source_values(&self, request: &SaleRequest) -> Option<Vec<Amount>> {
        (request.iter_draws())
            .map(|(draw, authorization)| {
                let granted = authorization.grant.map(|grant| grant.value);
                let value = self.sales.find_source_value(&draw.source.compute_fingerprint(&self.group)).or(granted)?;
                let is_in_range = draw.get_range().end <= draw.source.get_offset_limit(value);
                (is_in_range && granted.is_none_or(|granted| granted == value)).then_some(value)
            })
            .collect()
    }

    /// Returns whether `request` is authentic, has no result and is not ordered yet.
    pub(crate) fn can_execute_sale(&self, request: &SaleRequest) -> bool {
        self.genesis.accepts_sale_requests()
            && self.find_sale_result(&request.terms).is_none()
            && self.can_hold_sale(&request.terms)
            && self.find_source_values(request).is_some()
            && request.verify_signatures(&self.genesis, &self.group, &*self.verifier)
    }

    /// Executes an authentic `request` that has no result.
    fn execute_sale(&mut self, request: &SaleRequest) {
        let Some(values) = self.find_source_values(request) else { return };
        let mut sale = IndexedSale::new(&self.group, self.state.log.length(), &request.terms, values, None);
        sale.rejection = self.check_sale(&request.terms, &sale).err();
        let record = SaleRecord { request: request.clone(), rejection: sale.rejection };
        self.append_record(RecordBody::Sale(Box::new(record)));
        if sale.rejection.is_none() {
            self.record_paid_price(TAKINGS, sale.get_amount(), request.terms.memo.as_str());
            self.state.get_account_mut(TAKINGS).balance += sale.get_amount() as Balance;
            let ticket_value = sum_ticket_parts(&sale, sale.draws.iter().map(|draw| draw.amount));
            self.adjust_takings_ticket_value(ticket_value as Balance);
        }
        self.append_index_entry(IndexEntry::Sale(sale));
    }

    fn check_sale(&self, terms: &SaleTerms, sale: &IndexedSale) -> Result<(), Rejection> {
        ensure(self.sales.find_purchase(&sale.purchase).is_none(), Rejection::RepeatedId)?;
        let takings = self.state.get_account(TAKINGS)?;
        ensure(self.can_receive_payments(takings), Rejection::RecipientClosed)?;
        self.check_deadline(terms.deadline_s)?;
        self.check_unpaid_price(TAKINGS, sale.get_amount(), terms.memo.as_str())?;
        for (draw, indexed) in terms.draws.iter().zip(&sale.draws) {
            self.check_sale_draw(&draw.source, indexed)?;
        }
        self.check_draw_limit(sum_ticket_parts(sale, sale.draws.iter().map(|draw| draw.amount)))?;
        check_credit(takings, sale.get_amount())
    }

    /// A source pays either through an account or through requests, so that the stall never holds more than its value.
    fn check_sale_draw(&self, source: &PaymentSource, draw: &IndexedDraw) -> Result<(), Rejection> {
        match source {
            PaymentSource::Ticket(key) => {
                ensure(!self.is_ticket_blocked(key), Rejection::TicketBlocked)?;
                ensure(!self.is_account_credential(key), Rejection::TicketUsed)?;
            }
            PaymentSource::TopUp { payee, series } => {
                ensure(!self.holds_locked_takings(payee), Rejection::TakingsLocked)?;
                let account = self.find_account_id(payee).map(|id| self.state.get_account(id)).transpose()?;
                ensure(account.is_none_or(|account| account.get_series_total(*series) == 0), Rejection::DepositUsed)?;
            }
        }
        ensure(!self.sales.is_drawn(draw.source, draw.get_range()), Rejection::DrawOverlap)?;
        let net_drawn = self.sales.get_source_status(&draw.source).net_drawn;
        let net_drawn = net_drawn.saturating_add(draw.amount);
        ensure(net_drawn <= draw.value, Rejection::InsufficientFunds)?;
        ensure(draw.is_top_up || self.genesis.is_within_ticket_cap(net_drawn.into()), Rejection::TicketCapExceeded)
    }

    fn append_index_entry(&mut self, entry: IndexEntry) {
        self.sales.append_entry(entry);
        self.state.sales = SalesSummary::from(&self.sales);
        if self.sales.head().length >= MAX_SALES_INDEX_LENGTH {
            self.dissolve_group();
        }
    }

    /// Returns the applied sale at `position`, if `sender` may refund it, and the amount that is not refunded.
    fn find_refundable_sale(&self, sender: AccountId, position: Position) -> Option<(&IndexedSale, Amount)> {
        let sale = self.sales.find_applied_sale(position)?;
        let remaining = sale.get_amount() - self.sales.get_refunded_total(position);
        self.iter_refundable_payees(sender).any(|payee| payee == TAKINGS).then_some((sale, remaining))
    }

    /// Returns the part of a further refund of `amount` of `sale` that goes back to tickets.
    fn compute_returned_ticket_value(&self, sale: &IndexedSale, amount: Amount) -> Amount {
        let earlier_total = self.sales.get_refunded_total(sale.position);
        sum_ticket_parts(sale, sale.split_refunds(earlier_total + amount))
            - sum_ticket_parts(sale, sale.split_refunds(earlier_total))
    }

    pub(crate) fn check_sale_refund(&self, sender: AccountId, refund: &SaleRefund) -> Result<(), Rejection> {
        let (sale, remaining) = self.find_refundable_sale(sender, refund.position).ok_or(Rejection::InvalidRefund)?;
        check_amount(refund.amount)?;
        ensure(refund.amount <= remaining, Rejection::RefundTooLarge)?;
        self.check_takings_debit(refund.amount, self.compute_returned_ticket_value(sale, refund.amount))
    }

    pub(crate) fn apply_sale_refund(&mut self, &SaleRefund { position, amount, .. }: &SaleRefund) {
        let Some(sale) = self.sales.find_applied_sale(position) else { return };
        self.adjust_takings_ticket_value(-(self.compute_returned_ticket_value(sale, amount) as Balance));
        self.state.get_account_mut(TAKINGS).balance -= amount as Balance;
        self.append_index_entry(IndexEntry::Refund { position, amount });
    }

    /// Returns the operation with which `refunder` refunds `amount`, or all that remains, of the sale request at
    /// `position`. `pending` holds the operations of `refunder` that have no result yet.
    pub fn prepare_sale_refund<'a>(
        &self,
        refunder: AccountId,
        position: Position,
        amount: Option<Amount>,
        memo: Memo,
        pending: impl IntoIterator<Item = &'a Operation>,
    ) -> Result<Operation, PrepareError> {
        let (_, remaining) =
            self.find_refundable_sale(refunder, position).ok_or(PrepareError::NotRefundable(position))?;
        let pending = pending.into_iter().filter_map(Operation::as_sale_refund);
        let pending = pending.filter(|refund| refund.position == position).map(|refund| refund.amount);
        let amount = self.select_refund_amount(amount, pending.fold(remaining, Amount::saturating_sub))?;
        Ok(Operation::SaleRefund(SaleRefund { position, amount, memo }))
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{IndexEntry, Item, RecordBody, SaleResult};

    use super::{MAX_SALES_INDEX_LENGTH, SalesSummary};
    use crate::sale_testing::{TestSource, create_stall_genesis};
    use crate::testing::{FOUNDER, TestGroup};

    #[test]
    fn sale_that_fills_the_index_applies_and_dissolves_the_stall() {
        let (mut group, ticket) = (TestGroup::new(create_stall_genesis(0, 0)), TestSource::issue_ticket(0, 1000));
        let ledger = &mut group.ledger;
        ledger.sales.extend((1..MAX_SALES_INDEX_LENGTH).map(|_| IndexEntry::Refund { position: 9, amount: 0 }));
        ledger.state.sales = SalesSummary::from(&ledger.sales);
        let requests = [0, 1].map(|index| group.sign_sale_with(index, &[(&ticket, index..index + 1)], |_| {}));
        let items = requests.iter().map(|request| Item::Sale(Box::new(request.clone()))).collect();
        let records = group.execute_event(group.sign_event(FOUNDER, items));
        assert_eq!((records.len(), &records[1].body), (2, &RecordBody::Dissolved));
        assert_eq!(
            requests.map(|request| group.ledger.find_sale_result(&request.terms)),
            [Some(SaleResult::Applied { position: 0, refunded: 0 }), Some(SaleResult::NeverOrdered)]
        );
    }
}
