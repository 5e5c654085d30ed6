//! Runs one stall's [`Visit`], and commits what it must not send or show before it is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_customer::{Output, StallState, Visit, VisitConfig};
use huddle_engine::{Error as EngineError, SubmissionId, TicketStore};
use huddle_types::{
    GroupId, Instant, PaymentSource, Position, PurchaseId, Rejection, SaleId, SaleResult, SourceStatus,
};

use super::records::{Progress, PurchaseRecord, TopUpRecord, VisitState};
use super::steps::{Step, compute_purchase_id};
use super::tables::StallPurchases;
use crate::context::Context;
use crate::device::Frame;
use crate::device_store::Row;
use crate::error::Result;

/// Time between attempts to commit after a storage fault.
const COMMIT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Time between the polls for a purchase that the customer has not left, once its stall has been silent beyond the deadline.
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(20);
/// For how long the target of a redirect is asked whether it runs, before its backoff starts again.
const SEARCH_DURATION: Duration = Duration::from_secs(3);
/// How many sales are asked for their refunds at a time, newest first. As many purchases are asked for other devices' results.
const REFUND_BATCH_COUNT: usize = 8;
/// For how long clients wait for the next answer of a refresh, and for how long its result counts as current.
pub(super) const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);

/// The search for refunds and for other devices' results that the device has not heard of.
#[derive(Default)]
struct Refresh {
    /// The sources whose status is outstanding.
    sources: BTreeSet<PaymentSource>,
    /// Those that are yet to be asked for, because the tickets' keys cannot be read while the tables are locked.
    unsigned_sources: Vec<PaymentSource>,
    /// For each source with a refund: what the stall says is paid, and the position below which sales are yet to be asked.
    searches: BTreeMap<PaymentSource, (SourceStatus, Position)>,
    /// The sales whose refunds are outstanding.
    sales: BTreeSet<SaleId>,
    /// The purchases whose first result is outstanding. The device store may lack them.
    purchases: BTreeMap<PurchaseId, PurchaseRecord>,
    /// The purchases that are yet to be asked for, oldest first.
    queued_purchases: Vec<PurchaseRecord>,
}

/// Returns whether `output` suggests that another device of the key has drawn on a top-up.
fn is_top_up_conflict(output: &Output) -> bool {
    let Output::Answered { result: SaleResult::Rejected { reason, .. }, receipt, .. } = output else { return false };
    matches!(reason, Rejection::DrawOverlap | Rejection::InsufficientFunds)
        && receipt.request.terms.draws.iter().any(|draw| matches!(draw.source, PaymentSource::TopUp { .. }))
}

/// The volatile state of one stall. Dropping it loses nothing.
pub(super) struct Exchange {
    group_id: GroupId,
    visit: Visit,
    /// The purchase of each request that `visit` asks about.
    ids: BTreeMap<SaleId, SubmissionId>,
    /// Not committed yet.
    outputs: Vec<Output>,
    refresh: Option<Refresh>,
    /// When the running refresh started or was last answered, or the last one ended.
    refreshed_at: Option<Instant>,
    /// Whether the key may have paid ids that the stall's index lacks. It holds only for the purchases that wait now.
    is_index_incomplete: Option<bool>,
    commit_retry_at: Option<Instant>,
    slow_poll_at: Option<Instant>,
    /// When the next unsigned purchase lapses.
    lapse_at: Option<Instant>,
    is_discovering: bool,
    /// The stall to which the staff send the unsigned purchases, while those wait for a stall that does not answer.
    pub redirect: Option<Box<huddle_types::StallCode>>,
    /// Until when this stall is asked on behalf of another one's `redirect`.
    searched_until: Option<Instant>,
    /// When a client last used it, or a purchase last changed.
    pub used_at: Instant,
}

impl Exchange {
    /// Starts from the stored visit of `group_id`, and asks for the results of its unanswered requests.
    pub fn start(context: &Context, group_id: GroupId, now: Instant) -> Result<Self> {
        context.tickets.check_available()?;
        let tables = context.store.lock_tables();
        let (record, properties) = (&tables.customer.visits[&group_id], context.transport.get_properties());
        let config = VisitConfig {
            code: record.code.clone(),
            roster: record.roster.clone(),
            revocations: Vec::new(),
            medium: properties.medium,
            max_payload_bytes: properties.max_payload_bytes,
            seed: context.environment.generate_seed(),
            verifier: context.environment.get_verifier(),
        };
        let mut visit = Visit::new(config).map_err(|error| EngineError::InvalidInvite(error.to_string()))?;
        context.transport.get_bitrate_bps().into_iter().for_each(|bitrate_bps| visit.set_bitrate(bitrate_bps));
        let (ids, outputs, refresh, refreshed_at, commit_retry_at, lapse_at) = Default::default();
        let mut exchange = Self {
            group_id,
            visit,
            ids,
            outputs,
            refresh,
            refreshed_at,
            is_index_incomplete: None,
            slow_poll_at: None,
            commit_retry_at,
            lapse_at,
            is_discovering: false,
            redirect: None,
            searched_until: None,
            used_at: now,
        };
        tables.customer.get_purchases(group_id).iter_open().for_each(|record| _ = exchange.ask_for_result(now, record));
        drop(tables);
        exchange.add_revocations(context);
        Ok(exchange)
    }

    /// Has the next requests carry the blocks of the lost tickets that the device's present ones replace.
    fn add_revocations(&mut self, context: &Context) {
        let issuer = self.visit.get_code().genesis.issuer;
        let revocations = context.tickets.list_tickets().into_iter().filter_map(|held| held.revocation);
        self.visit.add_revocations(revocations.filter(|revocation| revocation.issuer == issuer));
    }

    /// Returns whether the stall has just answered that it takes purchases.
    pub fn is_stall_present(&self, now: Instant) -> bool {
        matches!(self.visit.get_stall_state(now), StallState::Available { .. } | StallState::Overloaded)
    }

    /// Returns whether [`Self::start_search`] would repeat a running search, or one that the stall has ended.
    pub fn is_search_useless(&self, now: Instant) -> bool {
        self.searched_until.is_some_and(|time| now < time) || self.visit.get_stall_state(now) != StallState::Unheard
    }

    /// Asks the stall whether it runs, for [`SEARCH_DURATION`], although no purchase waits for it.
    pub fn start_search(&mut self, context: &Context, now: Instant) {
        self.searched_until = Some(now + SEARCH_DURATION);
        self.restart_retries(now);
        self.advance(context, now);
        self.get_deadline().into_iter().for_each(|deadline| context.environment.schedule_deadline(deadline));
    }

    fn ask_for_result(&mut self, now: Instant, record: &PurchaseRecord) -> Option<SaleId> {
        let request = record.get_request()?;
        let sale_id = request.terms.compute_sale_id(&self.group_id);
        self.ids.insert(sale_id, record.id.clone());
        let query = if record.is_open() { Visit::resume_request } else { Visit::query_refunds };
        query(&mut self.visit, now, request.clone());
        Some(sale_id)
    }

    /// Retries everything at once, because a client has asked.
    pub fn restart_retries(&mut self, now: Instant) {
        self.visit.restart_retries(now);
        self.used_at = now;
    }

    /// Asks the stall for the refunds of `purchases`, and for what is left of each top-up, which other devices of the key may spend.
    pub fn start_refresh(&mut self, now: Instant, purchases: &StallPurchases) {
        let paid = purchases.source_uses.iter().filter(|(_, used)| used.paid > 0).map(|(&source, _)| source);
        for source in paid.chain(purchases.top_ups.values().map(|record| record.top_up.to_source().0)) {
            let refresh = self.refresh.get_or_insert_default();
            refresh.sources.insert(source);
            refresh.unsigned_sources.push(source);
        }
        self.refreshed_at = Some(now);
    }

    fn sign_source_queries(&mut self, context: &Context, now: Instant) {
        let Some(mut refresh) = self.refresh.take_if(|refresh| !refresh.unsigned_sources.is_empty()) else { return };
        let tickets = context.tickets.list_tickets();
        let is_new = |source: &PaymentSource| {
            let tables = context.store.lock_tables();
            tables
                .customer
                .get_purchases(self.group_id)
                .find_top_up_by_source(source)
                .is_some_and(TopUpRecord::is_pending)
        };
        for source in refresh.unsigned_sources.drain(..) {
            let key = match source {
                PaymentSource::Ticket(key) => tickets
                    .iter()
                    .find(|held| held.bearer.ticket.key == key)
                    .map(|held| held.bearer.seed.to_secret_key()),
                PaymentSource::TopUp { .. } => Some(context.secret_key.clone()),
            };
            match key {
                Some(key) if is_new(&source) => self.visit.query_new_source(now, source, &key),
                Some(key) => self.visit.query_source(now, source, &key),
                // A restore has removed the ticket's secret. A sum of 0 makes the search ask for each of its sales.
                None => {
                    refresh.sources.remove(&source);
                    refresh.searches.insert(source, (SourceStatus::default(), Position::MAX));
                }
            }
        }
        self.continue_refresh(now, refresh, context.store.lock_tables().customer.get_purchases(self.group_id));
    }

    /// Asks the stall whether another device of the key has a result for each of `records`, which are sorted by age.
    pub fn query_foreign_results(&mut self, context: &Context, now: Instant, records: Vec<PurchaseRecord>) {
        if records.is_empty() {
            return;
        }
        let mut refresh = self.refresh.take().unwrap_or_default();
        refresh.queued_purchases.retain(|queued| records.iter().all(|record| record.id != queued.id));
        refresh.queued_purchases.extend(records);
        self.query_queued_purchases(context, now, &mut refresh);
        (self.refresh, self.refreshed_at) = (Some(refresh), Some(now));
    }

    fn query_queued_purchases(&mut self, context: &Context, now: Instant, refresh: &mut Refresh) {
        while refresh.purchases.len() < REFUND_BATCH_COUNT
            && let Some(record) = refresh.queued_purchases.pop()
        {
            let purchase_id = compute_purchase_id(&self.group_id, &context.secret_key, &record);
            refresh.purchases.insert(purchase_id, record);
            self.visit.query_purchase(now, purchase_id);
        }
    }

    /// Returns whether a refresh is running and has started or been answered within [`REFRESH_TIMEOUT`], and whether one has ended within it.
    pub fn get_refresh_state(&self, now: Instant) -> (bool, bool) {
        let is_recent = self.refreshed_at.is_some_and(|time| now - time < REFRESH_TIMEOUT);
        (is_recent && self.refresh.is_some(), is_recent && self.refresh.is_none())
    }

    pub fn is_stall_heard(&self, now: Instant) -> bool {
        self.visit.get_stall_state(now) != StallState::Unheard
    }

    /// Returns whether it has nothing to send or commit, now or later.
    pub fn is_quiet(&self) -> bool {
        self.get_deadline().is_none()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        [self.visit.poll_timeout(), self.commit_retry_at.or(self.lapse_at), self.slow_poll_at]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns whether one of `frames` is this stall's.
    pub fn handle_frames(&mut self, frames: &[Frame]) -> bool {
        let mut handle_frame =
            |frame: &Frame| self.visit.handle_datagram(frame.arrival_time, frame.source, frame.payload);
        frames.iter().filter(|frame| handle_frame(frame)).count() > 0
    }

    /// Looks for the stall before a new purchase is durable. That gives nothing of the purchase away.
    pub fn send_hello(&mut self, context: &Context, now: Instant) {
        self.visit.set_waiting(now, true);
        self.send_datagrams(context, now);
    }

    /// Commits what is due, then sends. Returns whether anything changed that clients can see.
    pub fn advance(&mut self, context: &Context, now: Instant) -> bool {
        while let Some(output) = self.visit.poll_output() {
            match output {
                Output::Redirect(code) => self.redirect = Some(code),
                output => self.outputs.push(output),
            }
        }
        let mut has_changed = false;
        if self.commit_retry_at.is_none_or(|time| time <= now) {
            let result = self.commit_outputs(context, now).and_then(|is_stored| {
                has_changed = is_stored;
                self.commit_purchases(context, now)
            });
            self.commit_retry_at = result.is_err().then(|| now + COMMIT_RETRY_INTERVAL);
            has_changed |=
                result.inspect_err(|error| tracing::warn!(%error, "failed to store a purchase")).unwrap_or(false);
        }
        let (tables, now_ms) = (context.store.lock_tables(), context.read_wall_clock());
        let unsigned = tables.customer.get_purchases(self.group_id).iter_unsigned();
        self.lapse_at = unsigned.map(|record| now + record.get_expiry().get_remaining_time(now, now_ms)).min();
        drop(tables);
        let is_unheard = self.visit.get_stall_state(now) == StallState::Unheard;
        self.redirect.take_if(|_| !is_unheard || self.lapse_at.is_none());
        self.searched_until.take_if(|time| !is_unheard || *time <= now);
        self.visit.set_waiting(now, self.lapse_at.is_some() || self.searched_until.is_some());
        self.is_index_incomplete = self.is_index_incomplete.filter(|_| self.lapse_at.is_some());
        self.sign_source_queries(context, now);
        if has_changed {
            self.used_at = now;
        }
        self.send_datagrams(context, now);
        has_changed
    }

    fn commit_step(&self, context: &Context, plan: impl FnOnce(Step) -> Vec<Row>) -> Result<Vec<Row>> {
        let (group_id, now, now_ms) = (self.group_id, context.environment.read_monotonic(), context.read_wall_clock());
        context.tickets.commit_with_usage(|tables, tickets| plan(Step { group_id, tables, tickets, now, now_ms }))
    }

    fn commit_outputs(&mut self, context: &Context, now: Instant) -> Result<bool> {
        if self.outputs.is_empty() {
            return Ok(false);
        }
        self.commit_step(context, |step| step.store_outputs(&self.outputs, &self.ids, self.visit.is_dissolved()))?;
        let find_answer = |output: &Output| {
            let Output::PurchaseStatus { id, result } = output else { return None };
            Some((self.refresh.as_ref()?.purchases.get(id)?.clone(), *result))
        };
        let answers = Vec::from_iter(self.outputs.iter().filter_map(find_answer));
        if !answers.is_empty() {
            self.commit_step(context, |step| step.store_foreign_results(&answers, self.is_index_incomplete))?;
        }
        let is_top_up_outdated = self.outputs.iter().any(is_top_up_conflict);
        let (mut refresh, mut repeated_ids) = (self.refresh.take(), Vec::new());
        for output in std::mem::take(&mut self.outputs) {
            match (output, &mut refresh) {
                (Output::Answered { id, result, .. }, refresh) => {
                    let is_paid_repetition = matches!(result, SaleResult::Repeated { rejection: None, .. });
                    repeated_ids.extend(self.ids.remove(&id).filter(|_| is_paid_repetition));
                    refresh.iter_mut().for_each(|refresh| _ = refresh.sales.remove(&id));
                }
                (Output::SourceStatus { source, status }, Some(refresh)) => {
                    refresh.sources.remove(&source);
                    refresh.searches.insert(source, (status, Position::MAX));
                }
                (Output::AccountStatus { has_account }, _) => {
                    self.is_index_incomplete = self.is_index_incomplete.max(Some(has_account))
                }
                (Output::PurchaseStatus { id, .. }, Some(refresh)) => {
                    refresh.purchases.remove(&id);
                    self.query_queued_purchases(context, now, refresh);
                }
                _ => {}
            }
        }
        let tables = context.store.lock_tables();
        let purchases = tables.customer.get_purchases(self.group_id);
        let statuses = refresh.map(|refresh| self.continue_refresh(now, refresh, purchases)).unwrap_or_default();
        if is_top_up_outdated {
            self.start_refresh(now, purchases);
        }
        // A repetition's result omits the refunds.
        self.query_foreign_results(context, now, repeated_ids.iter().map(|id| purchases.by_id[id].clone()).collect());
        drop(tables);
        if !statuses.is_empty() {
            self.commit_step(context, |step| step.credit_foreign_refunds(&statuses))?;
        }
        Ok(true)
    }

    /// Asks for the refunds of further sales, until this device's sum for each source is the stall's. Returns the status of each
    /// top-up whose sum its own refunds do not explain.
    fn continue_refresh(
        &mut self,
        now: Instant,
        mut refresh: Refresh,
        purchases: &StallPurchases,
    ) -> Vec<(PaymentSource, SourceStatus)> {
        let mut statuses = Vec::new();
        while refresh.sales.is_empty()
            && let Some((source, (status, end))) = refresh.searches.pop_first()
        {
            let top_up = purchases.find_top_up_by_source(&source);
            let foreign_drawn = top_up.and_then(|record| record.foreign_use).map_or(0, |used| used.net_drawn);
            let used = purchases.get_source_use(&source);
            // The stall's sum may include the held value, which would hide a refund.
            if used.paid + used.held + foreign_drawn <= status.net_drawn {
                continue;
            }
            let is_refundable = |(_, record): &(&Position, &PurchaseRecord)| {
                matches!(record.get_result(), Some(SaleResult::Applied { refunded, .. }) if refunded < record.order.amount)
                    && record
                        .get_request()
                        .is_some_and(|each| each.terms.draws.iter().any(|draw| draw.source == source))
            };
            let sales = purchases.by_position.range(..end).rev().map(|(position, id)| (position, &purchases.by_id[id]));
            for (&position, record) in sales.filter(is_refundable).take(REFUND_BATCH_COUNT) {
                refresh.sales.extend(self.ask_for_result(now, record));
                refresh.searches.insert(source, (status, position));
            }
            statuses.extend((refresh.sales.is_empty() && foreign_drawn > 0).then_some((source, status)));
        }
        let is_running = !(refresh.sources.is_empty() && refresh.sales.is_empty() && refresh.purchases.is_empty());
        // A client that timed out on a long refresh would start it again from its first question.
        (self.refresh, self.refreshed_at) = (is_running.then_some(refresh), Some(now));
        statuses
    }

    fn commit_purchases(&mut self, context: &Context, now: Instant) -> Result<bool> {
        // The previous commit took time, and a purchase must be signed only while the stall is present.
        let state = self.visit.get_stall_state(now.max(context.environment.read_monotonic()));
        let is_waiting =
            context.store.lock_tables().customer.get_purchases(self.group_id).iter_unsigned().next().is_some();
        if !is_waiting && state != StallState::Dissolved {
            return Ok(false);
        }
        let (may_gain_funds, is_redirected) =
            (self.refresh.is_some(), self.redirect.is_some() && self.visit.is_stall_silent(now));
        let rows = self.commit_step(context, |step| {
            step.sign_purchases(state, &context.secret_key, may_gain_funds, self.is_index_incomplete, is_redirected)
        })?;
        for row in &rows {
            if let Row::Purchase(_, record) = row
                && let Progress::Signed { request, .. } = &record.progress
            {
                self.ids.insert(request.terms.compute_sale_id(&self.group_id), record.id.clone());
                self.add_revocations(context);
                self.visit.submit_request(now, request.clone());
            }
        }
        let tables = context.store.lock_tables();
        let purchases = tables.customer.get_purchases(self.group_id);
        let is_unsignable = |record: &&PurchaseRecord| {
            state == StallState::Dissolved
                || record.order.may_be_paid_elsewhere() && self.is_index_incomplete == Some(true)
        };
        self.query_foreign_results(context, now, purchases.iter_unsigned().filter(is_unsignable).cloned().collect());
        if tables.is_key_imported()
            && self.is_index_incomplete.is_none()
            && purchases.iter_unsigned().any(|record| record.order.may_be_paid_elsewhere())
        {
            self.visit.query_account(now, context.secret_key.get_public_key());
        }
        Ok(!rows.is_empty())
    }

    /// Withholds each request that has timed out or that the customer has left. Returns whether the customer awaits a result.
    fn withhold_requests(&mut self, context: &Context, now: Instant) -> bool {
        let (tables, now_ms, mut is_awaited) = (context.store.lock_tables(), context.read_wall_clock(), false);
        let purchases = tables.customer.get_purchases(self.group_id);
        for (&sale_id, id) in &self.ids {
            let Some(record) = purchases.by_id.get(id).filter(|record| record.is_unanswered()) else { continue };
            let has_lapsed = record.get_expiry().get_remaining_time(now, now_ms).is_zero();
            self.visit.set_withheld(sale_id, has_lapsed || !tables.customer.is_payment_intended(self.group_id, record));
            is_awaited |= !record.is_left;
        }
        is_awaited || tables.customer.visits[&self.group_id].state == VisitState::Open && purchases.has_pending_top_up()
    }

    fn send_datagrams(&mut self, context: &Context, now: Instant) {
        let is_awaited = self.withhold_requests(context, now);
        if self.slow_poll_at.take_if(|time| *time <= now).is_some() {
            self.visit.repeat_stopped_polls(now);
        }
        if self.visit.poll_timeout().is_some() && !std::mem::replace(&mut self.is_discovering, true) {
            context.transport.start_visit(self.group_id, &self.visit.get_code().addresses);
        }
        while let Some(transmit) = self.visit.poll_transmit(now) {
            context.record_transmission(&transmit, || context.transport.send_visit_frame(self.group_id, &transmit));
            context.loopback.push_query(context, self.group_id, &transmit);
        }
        let has_stopped = self.visit.poll_timeout().is_none();
        self.slow_poll_at = (has_stopped && is_awaited).then(|| self.slow_poll_at.unwrap_or(now + SLOW_POLL_INTERVAL));
        if has_stopped {
            self.stop_discovery(context);
        }
    }

    pub fn stop_discovery(&mut self, context: &Context) {
        if std::mem::take(&mut self.is_discovering) {
            context.transport.stop_visit(self.group_id);
            context.loopback.stop_visit(self.group_id);
        }
    }
}
