//! The two transactions that move value: signing purchases, and storing their answers.
//!
//! Each function only plans. It changes a copy of the tickets and returns rows, which the caller commits together.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_customer::frame::CREDITED_NET_DRAWN;
use huddle_customer::{Output, StallState};
use huddle_engine::{HeldTicket, SubmissionId};
use huddle_types::{
    Amount, GroupId, Instant, OrderKey, PaymentSource, PublicKey, PurchaseId, PurchaseTag, Rejection, SaleId,
    SaleRequest, SaleResult, SaleTerms, SecretKey, SourceStatus, TimestampMs,
};

use super::funds::Funds;
use super::records::{ForeignUse, Progress, PurchaseRecord, TopUpRecord, VisitState};
use crate::device_store::{Row, Tables};

/// What both steps read.
pub(super) struct Step<'a> {
    pub group_id: GroupId,
    pub tables: &'a Tables,
    pub tickets: &'a mut Vec<HeldTicket>,
    pub now: Instant,
    pub now_ms: TimestampMs,
}

/// Returns the id by which the stall `group_id` knows the purchase of `record`.
pub(super) fn compute_purchase_id(group_id: &GroupId, device_key: &SecretKey, record: &PurchaseRecord) -> PurchaseId {
    let tag = PurchaseTag::compute(device_key, record.id.as_str());
    PurchaseId::compute(group_id, tag, record.order.amount, &record.order.memo)
}

/// Returns the key that signs the draws on `source`, if the device has it.
pub(crate) fn find_source_key(
    source: &PaymentSource,
    device_key: &SecretKey,
    tickets: &[HeldTicket],
) -> Option<SecretKey> {
    match source {
        PaymentSource::TopUp { .. } => Some(device_key.clone()),
        PaymentSource::Ticket(key) => {
            tickets.iter().find(|held| held.bearer.ticket.key == *key).map(|held| held.bearer.seed.to_secret_key())
        }
    }
}

/// Returns the row that stores `foreign_use` in `record`, unless that changes nothing.
fn build_top_up_row(record: &TopUpRecord, foreign_use: ForeignUse, is_dissolved: bool) -> Option<Row> {
    // A draw shows that another device of the key has redeemed it in time.
    let is_accepted = foreign_use.net_drawn != CREDITED_NET_DRAWN && (!is_dissolved || foreign_use.next_offset > 0);
    let is_confirmed = record.is_confirmed || record.is_pending() && is_accepted;
    let updated = TopUpRecord { foreign_use: Some(foreign_use), is_confirmed, ..record.clone() };
    (updated != *record).then(|| Row::TopUp(Box::new(updated)))
}

impl Step<'_> {
    fn build_row(&self, record: PurchaseRecord) -> Row {
        Row::Purchase(self.group_id, Box::new(record))
    }

    /// Stores `outputs`, and gives back the value that they return. `ids` names the purchase of each request.
    pub fn store_outputs(
        self,
        outputs: &[Output],
        ids: &BTreeMap<SaleId, SubmissionId>,
        is_dissolved: bool,
    ) -> Vec<Row> {
        let purchases = self.tables.customer.get_purchases(self.group_id);
        let (mut rows, mut answered, mut returns) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for output in outputs {
            match output {
                Output::Roster(roster) => rows.extend(self.tables.build_visit_row(self.group_id, |visit| {
                    visit.roster = Some(roster.clone());
                })),
                Output::Answered { id, result, receipt } => {
                    let Some(earlier) = ids.get(id).map(|id| answered.get(id).unwrap_or(&purchases.by_id[id])) else {
                        continue;
                    };
                    // The first result stands, whatever a stall that has lost its log says later.
                    if earlier.get_result().is_some_and(|known| known == *result || !result.implies(&known)) {
                        continue;
                    }
                    let at_ms =
                        if let Progress::Answered { at_ms, .. } = earlier.progress { at_ms } else { self.now_ms };
                    let stored = Arc::new((**receipt).clone().into());
                    let progress = Progress::Answered { result: *result, receipt: stored, at_ms };
                    let (record, terms) = (PurchaseRecord { progress, ..earlier.clone() }, &receipt.request.terms);
                    let [old_parts, new_parts] =
                        [earlier, &record].map(|each| terms.split_refunds(each.get_returned_amount()));
                    for ((draw, old_part), new_part) in terms.draws.iter().zip(old_parts).zip(new_parts) {
                        if let PaymentSource::Ticket(key) = draw.source {
                            *returns.entry(key).or_default() += new_part - old_part;
                        }
                    }
                    if earlier.is_open() && record.may_be_paid() {
                        let attempts =
                            self.tables.customer.withdraw_second_attempts(self.group_id, &record, self.now_ms);
                        rows.extend(attempts.into_iter().map(|(id, attempt)| Row::Purchase(id, Box::new(attempt))));
                    }
                    answered.insert(record.id.clone(), record);
                }
                Output::SourceStatus { source: source @ PaymentSource::TopUp { series, .. }, status } => {
                    let Some(record) = purchases.top_ups.get(series) else { continue };
                    let (used, known) = (purchases.get_source_use(source), record.foreign_use.unwrap_or_default());
                    // This is a lower bound: `status` may lack requests of this device, or hold refunds that it has not seen.
                    let net_drawn = status.net_drawn.saturating_sub(used.paid + used.held).max(known.net_drawn);
                    let foreign_use = ForeignUse { next_offset: status.next_offset.max(known.next_offset), net_drawn };
                    rows.extend(build_top_up_row(record, foreign_use, is_dissolved));
                }
                _ => {}
            }
        }
        rows.extend(answered.into_values().map(|record| self.build_row(record)));
        rows.extend(self.credit_tickets(returns));
        rows
    }

    /// Stores each result of a purchase's first request in `answers`, unless this device signed that request. A purchase that
    /// the device has not stored gets a record only if it has a result. Withdraws each other one that cannot be signed.
    pub fn store_foreign_results(
        self,
        answers: &[(PurchaseRecord, Option<SaleResult>)],
        is_index_incomplete: Option<bool>,
    ) -> Vec<Row> {
        let customer = &self.tables.customer;
        let is_dissolved = customer.visits[&self.group_id].state == VisitState::Dissolved;
        let mut next_sequences = customer.get_next_sequence()..;
        let build_row = |(asked, result): &(PurchaseRecord, Option<SaleResult>)| {
            let mut record = match customer.get_purchases(self.group_id).by_id.get(&asked.id) {
                Some(stored) if stored.order.request != asked.order.request => return None,
                Some(stored) => stored.clone(),
                None => PurchaseRecord { sequence: result.and_then(|_| next_sequences.next())?, ..asked.clone() },
            };
            let is_unsigned = record.progress == Progress::Unsigned;
            let Some(result) = *result else {
                let is_ambiguous = record.order.may_be_paid_elsewhere() && is_index_incomplete == Some(true);
                let reason = if is_ambiguous { Rejection::AmbiguousId } else { Rejection::Dissolved };
                let withdraw = || self.build_row(record.withdraw(reason, self.now_ms));
                return (is_unsigned && (is_dissolved || is_ambiguous)).then(withdraw);
            };
            if is_unsigned {
                record = record.withdraw(Rejection::RepeatedId, self.now_ms);
            }
            let updated = PurchaseRecord { foreign_result: Some(result), ..record.clone() };
            let get_position = |record: &PurchaseRecord| record.get_outcome().map(|(position, _)| position);
            let is_consistent = get_position(&record).is_none_or(|position| Some(position) == get_position(&updated));
            (record.depends_on_other_device() && is_consistent && updated.get_rank() > record.get_rank())
                .then(|| self.build_row(updated))
        };
        answers.iter().filter_map(build_row).collect()
    }

    /// Credits each top-up with the refunds of other devices' sales. The device has read the refunds of all its own sales
    /// from a source since that source's entry in `statuses`.
    pub fn credit_foreign_refunds(self, statuses: &[(PaymentSource, SourceStatus)]) -> Vec<Row> {
        let purchases = self.tables.customer.get_purchases(self.group_id);
        let build_row = |(source, status): &(PaymentSource, SourceStatus)| {
            let (record, used) = (purchases.find_top_up_by_source(source)?, purchases.get_source_use(source));
            let known = record.foreign_use.filter(|_| used.held == 0 && used.signed_end <= status.next_offset)?;
            let net_drawn = status.net_drawn.saturating_sub(used.paid).min(known.net_drawn);
            build_top_up_row(record, ForeignUse { net_drawn, ..known }, false)
        };
        statuses.iter().filter_map(build_row).collect()
    }

    /// Adds `returns` to the tickets. Returns the rows of those whose secrets a restore has removed.
    fn credit_tickets(self, returns: BTreeMap<PublicKey, Amount>) -> Vec<Row> {
        let mut rows = Vec::new();
        for (key, amount) in returns.into_iter().filter(|&(_, amount)| amount > 0) {
            if let Some(held) = self.tickets.iter_mut().find(|held| held.bearer.ticket.key == key) {
                held.usage.add_sale_return(amount);
            } else if let Some(mut record) = self.tables.get_ticket_records().get(&key).cloned() {
                record.usage.add_sale_return(amount);
                rows.push(Row::Ticket(key, record));
            }
        }
        rows
    }

    /// Signs or withdraws each unsigned purchase that `state` and the time decide. While `may_gain_funds`, a purchase that
    /// the funds do not cover keeps waiting. One at a dissolved stall waits for [`Self::store_foreign_results`].
    /// So does one that may be foreign under an imported key, unless `is_index_incomplete`, the stall's answer about that key,
    /// is false. If `is_redirected`, each one that may be foreign is withdrawn: neither stall knows the other's sales.
    pub fn sign_purchases(
        self,
        state: StallState,
        device_key: &SecretKey,
        may_gain_funds: bool,
        is_index_incomplete: Option<bool>,
        is_redirected: bool,
    ) -> Vec<Row> {
        let customer = &self.tables.customer;
        let (purchases, visit) = (customer.get_purchases(self.group_id), &customer.visits[&self.group_id]);
        let mut funds = Funds::new(&visit.code.genesis, customer, self.tickets);
        let signed = Vec::from_iter(purchases.iter_unanswered());
        let awaits_top_up = purchases.top_ups.values().any(|record| record.foreign_use.is_none());
        let awaits_index = self.tables.is_key_imported() && is_index_incomplete != Some(false);
        let min_position = purchases.by_position.last_key_value().map_or(0, |(position, _)| position + 1);
        let mut rows = Vec::new();
        if state == StallState::Dissolved && visit.state == VisitState::Open {
            rows.extend(self.tables.build_visit_row(self.group_id, |visit| visit.state = VisitState::Dissolved));
        }
        for record in purchases.iter_unsigned() {
            let remaining = record.get_expiry().get_remaining_time(self.now, self.now_ms);
            let withdraw = |reason| Row::Purchase(self.group_id, Box::new(record.withdraw(reason, self.now_ms)));
            let clock_s = match state {
                _ if remaining.is_zero() && visit.state == VisitState::Dissolved => Err(Rejection::Dissolved),
                _ if remaining.is_zero() => Err(Rejection::Lapsed),
                _ if record.order.may_be_paid_elsewhere() && is_redirected => Err(Rejection::AmbiguousId),
                _ if record.order.may_be_paid_elsewhere() && awaits_index => continue,
                _ if signed.iter().any(|first| customer.must_await(record, first)) => continue,
                StallState::Available { clock_s } if !awaits_top_up => Ok(clock_s),
                _ => continue,
            };
            let signable = clock_s.map(|clock_s| (clock_s, funds.take_draws(&record.order)));
            let (clock_s, draws) = match signable {
                Ok((clock_s, Ok(draws))) => (clock_s, draws),
                Ok(_) if may_gain_funds || !signed.is_empty() => continue,
                Ok((_, Err(error))) => {
                    rows.push(withdraw(error.get_code().parse().unwrap_or(Rejection::TicketExhausted)));
                    continue;
                }
                Err(reason) => {
                    rows.push(withdraw(reason));
                    continue;
                }
            };
            let terms = SaleTerms {
                tag: PurchaseTag::compute(device_key, record.id.as_str()),
                memo: record.order.memo.clone(),
                name: OrderKey::encode_name(
                    customer.find_retried_order(&visit.code.genesis, record),
                    &record.order.name,
                ),
                deadline_s: clock_s.saturating_add(remaining.as_secs() as u32),
                draws: draws.iter().map(|&(draw, _)| draw).collect(),
            };
            let find_key = |draw: &huddle_types::SaleDraw| {
                find_source_key(&draw.source, device_key, self.tickets).expect("the funds hold only these tickets")
            };
            let keys = Vec::from_iter(terms.draws.iter().map(find_key));
            for draw in &terms.draws {
                let held = self.tickets.iter_mut().filter(|held| held.bearer.ticket.to_source().0 == draw.source);
                held.for_each(|held| held.usage.advance_signed_end(draw.get_range().end));
            }
            let request =
                SaleRequest::sign(&self.group_id, terms, keys.iter().zip(draws.iter().map(|&(_, grant)| grant)));
            let progress = Progress::Signed { request, min_position };
            rows.push(self.build_row(PurchaseRecord { progress, ..record.clone() }));
        }
        rows
    }
}
