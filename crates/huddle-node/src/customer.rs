//! The device as a customer of stalls whose ledgers it does not hold.
//!
//! Invariants:
//! - An offset of a ticket is signed for one request only. Both are committed in one transaction before the request is sent.
//! - A ticket's signed value is paid, returned or held by an unanswered request. Value returns in the transaction that
//!   stores the receipt which proves it.
//! - A stall with nothing unanswered has no timer, file or thread, and adds nothing to the cost of a frame or a purchase.

mod exchange;
mod funds;
mod orders;
mod records;
mod redirect;
mod steps;
mod tables;
mod views;

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;

use huddle_engine::{Error as EngineError, MAX_PENDING_COUNT, Request, SubmissionId, TicketStore};
use huddle_types::{GroupId, Instant, MAX_AMOUNT, Name, PublicKey, PurchaseTerms, Rejection, StallCode, TopUp};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::exchange::{Exchange, REFRESH_TIMEOUT};
use self::funds::Funds;
pub(crate) use self::records::{Order, Progress, PurchaseRecord, TopUpRecord, VisitRecord, VisitState};
pub(crate) use self::redirect::{find_top_up_stall, have_same_origin};
pub(crate) use self::tables::{CustomerTables, get_vendor};
pub(crate) use self::views::{VisitReader, build_summary, list_purchases};
use crate::context::Context;
use crate::device::{CLOSED_REASON, Frame};
use crate::device_store::{Durability, Row};
use crate::error::{Error, Result};
use crate::purchase_check::NewPurchase;

/// For how long a quiet exchange keeps listening, which saves the next purchase there a round trip and a search for refunds.
const LISTEN_DURATION: Duration = Duration::from_secs(60);
/// How many quiet exchanges do so.
const MAX_LISTENING_COUNT: usize = 2;

/// Runs the exchanges with the stalls at which something is unanswered.
///
/// The order of locks is this one, the tickets, the device store. No engine is called under any of them.
#[derive(Default)]
pub(crate) struct Customer {
    state: Mutex<State>,
    pub changes: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    exchanges: BTreeMap<GroupId, Exchange>,
    /// When a client stops waiting for a refresh.
    refresh_deadlines: BTreeSet<Instant>,
    is_in_background: bool,
    is_closed: bool,
}

fn build_argument_error(parameter: &'static str, reason: impl ToString) -> Error {
    EngineError::InvalidArgument { parameter, reason: reason.to_string() }.into()
}

impl Order {
    /// Checks `request`, a purchase or a transfer by the customer `name` at a stall whose founder is `till`.
    pub fn new(request: Request, name: &str, till: PublicKey, is_independent: bool) -> Result<Self> {
        let (payee, amount, reference, ticket, timeout_s) = match &request {
            Request::Purchase { payee, amount, reference, ticket, timeout_s } => {
                (payee, *amount, reference, *ticket, *timeout_s)
            }
            Request::Transfer { payee, amount, reference } => (payee, *amount, reference, None, None),
            _ => return Err(Error::CustomerOnly),
        };
        let timeout_s = timeout_s.unwrap_or(Request::DEFAULT_PURCHASE_TIMEOUT_S);
        let timeouts_s = Request::MIN_PURCHASE_TIMEOUT_S..=PurchaseTerms::MAX_TIMEOUT_S;
        if *payee != till {
            return Err(EngineError::Refused(Rejection::TicketRestricted.into()).into());
        } else if !(1..=MAX_AMOUNT).contains(&amount) {
            return Err(build_argument_error("amount", Rejection::InvalidAmount));
        } else if !timeouts_s.contains(&timeout_s) {
            let (min, max) = timeouts_s.into_inner();
            return Err(build_argument_error("timeout_s", format!("expected {min} to {max} seconds, got {timeout_s}")));
        }
        let memo = reference.parse().map_err(|error| build_argument_error("reference", error))?;
        let name = Name::parse_typed(name).map_err(|error| build_argument_error("name", error))?;
        Ok(Self { request, amount, memo, name, ticket, timeout_s, is_independent, may_be_foreign: true })
    }
}

impl State {
    /// Returns the exchange with the visited stall `group_id`. A new one first looks for refunds.
    fn get_exchange(&mut self, context: &Context, group_id: GroupId, now: Instant) -> Result<&mut Exchange> {
        self.drop_quiet_exchanges(context, now, MAX_LISTENING_COUNT);
        match self.exchanges.entry(group_id) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => {
                let exchange = entry.insert(Exchange::start(context, group_id, now)?);
                exchange.start_refresh(now, context.store.lock_tables().customer.get_purchases(group_id));
                Ok(exchange)
            }
        }
    }

    /// Keeps at most `max_count` of the exchanges that only listen. One with an unanswered request stays, because a share of
    /// its stall restarts its retries. So does one that has just ended a refresh, whose client has yet to read that.
    fn drop_quiet_exchanges(&mut self, context: &Context, now: Instant, max_count: usize) {
        let tables = context.store.lock_tables();
        let is_droppable = |id, exchange: &Exchange| {
            exchange.is_quiet() && !exchange.get_refresh_state(now).1 && !tables.customer.open_stalls.contains(id)
        };
        let quiet = self.exchanges.iter().filter(|(id, exchange)| is_droppable(id, exchange));
        let mut quiet = Vec::from_iter(quiet.map(|(&group_id, exchange)| (now - exchange.used_at, group_id)));
        quiet.sort_unstable();
        for (index, (age, group_id)) in quiet.into_iter().enumerate() {
            if index >= max_count || age >= LISTEN_DURATION {
                self.exchanges.remove(&group_id);
            }
        }
    }
}

/// Returns when to advance `exchange`. An answer that waits in the socket makes a retry needless.
fn get_read_deadline(context: &Context, exchange: &Exchange, now: Instant) -> Option<Instant> {
    exchange.get_deadline().map(|time| context.get_read_horizon(now).defer_timeout(time))
}

impl Customer {
    /// Resumes the purchases and top-ups that a restart interrupted.
    pub fn resume_purchases(&self, context: &Context) {
        let (now, now_ms) = (context.environment.read_monotonic(), context.read_wall_clock());
        context.store.lock_tables().customer.start_timeouts(now, now_ms);
        let group_ids = Vec::from_iter(context.store.lock_tables().customer.iter_pending_stalls());
        for group_id in group_ids {
            if let Err(error) =
                self.update_stall(context, group_id, |state, now| state.get_exchange(context, group_id, now).map(drop))
            {
                tracing::warn!(%error, %group_id, "failed to resume the purchases at a stall");
            }
        }
    }

    /// Returns the stalls whose purchases have changed.
    pub fn handle_frames(&self, context: &Context, frames: &[Frame]) -> Vec<GroupId> {
        self.advance_exchanges(context, |exchange, _| exchange.handle_frames(frames))
    }

    pub fn handle_timeout(&self, context: &Context) {
        let (mut state, now) = (self.state.lock(), context.environment.read_monotonic());
        if state.refresh_deadlines.extract_if(..=now, |_| true).count() > 0 {
            self.changes.send_replace(());
        }
        state
            .refresh_deadlines
            .first()
            .into_iter()
            .for_each(|&deadline| context.environment.schedule_deadline(deadline));
        drop(state);
        self.advance_exchanges(context, |exchange, now| {
            get_read_deadline(context, exchange, now).is_some_and(|time| time <= now)
        });
    }

    /// Makes the device silent, or retries everything that is unanswered.
    pub fn set_background(&self, context: &Context, is_in_background: bool) {
        let mut state = self.state.lock();
        state.is_in_background = is_in_background;
        state.exchanges.values_mut().for_each(|exchange| exchange.stop_discovery(context));
        drop(state);
        self.advance_exchanges(context, |exchange, now| {
            exchange.restart_retries(now);
            true
        });
    }

    pub fn close(&self, context: &Context) {
        let closed = std::mem::replace(&mut *self.state.lock(), State { is_closed: true, ..State::default() });
        closed.exchanges.into_values().for_each(|mut exchange| exchange.stop_discovery(context));
        self.changes.send_replace(());
    }

    /// Passes each exchange to `handle_input`, and advances those for which it returns true. Returns the changed stalls.
    fn advance_exchanges(
        &self,
        context: &Context,
        handle_input: impl Fn(&mut Exchange, Instant) -> bool,
    ) -> Vec<GroupId> {
        let (state, mut changed_ids) = (&mut *self.state.lock(), Vec::new());
        if state.is_in_background || state.exchanges.is_empty() {
            return changed_ids;
        }
        let now = context.environment.read_monotonic();
        for (&group_id, exchange) in &mut state.exchanges {
            if handle_input(exchange, now) && exchange.advance(context, now) {
                changed_ids.push(group_id);
                self.changes.send_replace(());
            }
            get_read_deadline(context, exchange, now)
                .into_iter()
                .for_each(|deadline| context.environment.schedule_deadline(deadline));
        }
        let get_redirect = |(&group_id, exchange): (&GroupId, &Exchange)| Some((group_id, exchange.redirect.clone()?));
        for (group_id, code) in Vec::from_iter(state.exchanges.iter().filter_map(get_redirect)) {
            if state.follow_redirect(context, now, group_id, &code) {
                changed_ids.push(group_id);
                self.changes.send_replace(());
            }
        }
        state.drop_quiet_exchanges(context, now, MAX_LISTENING_COUNT);
        changed_ids
    }

    /// Runs a client's `command` for the stall `group_id`, which ends a sleep, and then advances that stall's exchange.
    fn update_stall(
        &self,
        context: &Context,
        group_id: GroupId,
        command: impl FnOnce(&mut State, Instant) -> Result<()>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(Error::GroupUnavailable { group_id, reason: CLOSED_REASON.to_owned() });
        }
        let was_in_background = std::mem::take(&mut state.is_in_background);
        let result = command(&mut state, context.environment.read_monotonic());
        if let Some(exchange) = state.exchanges.get_mut(&group_id) {
            exchange.advance(context, context.environment.read_monotonic());
            exchange.get_deadline().into_iter().for_each(|deadline| context.environment.schedule_deadline(deadline));
        }
        drop(state);
        if was_in_background {
            self.set_background(context, false);
        }
        self.changes.send_replace(());
        result
    }

    /// Records that the device has scanned `code`, which must be verified.
    pub fn open_visit(&self, context: &Context, code: &StallCode) -> Result<()> {
        let group_id = code.genesis.compute_group_id();
        self.update_stall(context, group_id, |state, now| {
            record_code(state, context, group_id, code);
            if context.store.lock_tables().customer.iter_pending_stalls().any(|each| each == group_id) {
                state.get_exchange(context, group_id, now)?.restart_retries(now);
            }
            context.store.merge_rows([], Durability::Synced)
        })
    }

    /// Asks the stall if the purchase `id` would otherwise be refused or shown as withdrawn, although a refund
    /// may cover it or have ended the order that it retries, or another device of the key may have paid it. For a refund it also asks the vendor's other stalls.
    /// Returns until when to wait for [`Self::is_refreshing`] to show the end of that.
    pub fn refresh_before_purchase(
        &self,
        context: &Context,
        code: &StallCode,
        id: &SubmissionId,
        order: &Order,
    ) -> Result<Option<Instant>> {
        let group_id = code.genesis.compute_group_id();
        let stored = context.store.lock_tables().customer.get_purchases(group_id).by_id.get(id).cloned();
        let needs_foreign_result = order.may_be_foreign && context.store.lock_tables().is_key_imported();
        let (now, mut asks_other_stalls) = (context.environment.read_monotonic(), false);
        let record = if VisitReader::check_repetition(context, group_id, id, &order.request)? {
            match stored.filter(|record| needs_foreign_result && record.depends_on_other_device()) {
                None => return Ok(None),
                record => record,
            }
        } else {
            let coverage = check_funds(context, code, group_id, order, false);
            let needs_refund = !matches!(coverage, Ok(true)) || is_late_retry(context, code, id, order);
            asks_other_stalls = needs_refund && !list_stalls_to_refresh(context, code).is_empty();
            match coverage {
                Ok(true) if needs_refund => None,
                Ok(true) => return Ok(None),
                _ if needs_foreign_result => {
                    Some(PurchaseRecord::new(id.clone(), 0, order.clone(), now, context.read_wall_clock()))
                }
                Ok(false) => None,
                Err(_) if asks_other_stalls => None,
                Err(_) => return Ok(None),
            }
        };
        let deadline = now + REFRESH_TIMEOUT;
        if asks_other_stalls {
            self.refresh_other_stalls(context, code)?;
        }
        self.update_stall(context, group_id, |state, now| {
            record_code(state, context, group_id, code);
            state.refresh_deadlines.insert(deadline);
            context.environment.schedule_deadline(deadline);
            refresh_stall(state, context, group_id, now, Vec::from_iter(record))
        })?;
        Ok(Some(deadline))
    }

    /// Returns whether an answer that may give value back is due from the stall of `code`, or, while only a refund lets
    /// the purchase `id` of `order` be signed, from another stall of its vendor.
    pub fn is_refreshing(&self, context: &Context, code: &StallCode, id: &SubmissionId, order: &Order) -> bool {
        let (group_id, now) = (code.genesis.compute_group_id(), context.environment.read_monotonic());
        let is_signable = matches!(check_funds(context, code, group_id, order, false), Ok(true))
            && !is_late_retry(context, code, id, order);
        let other_ids = if is_signable { Vec::new() } else { list_stalls_to_refresh(context, code) };
        let state = self.state.lock();
        let mut exchanges = other_ids.iter().chain([&group_id]).filter_map(|id| state.exchanges.get(id));
        exchanges.any(|exchange| exchange.get_refresh_state(now).0)
    }

    /// Prepares for `purchase`, which a member is about to submit: checks the visits, and withdraws the attempts that wait at its stall.
    pub fn supersede_purchases(&self, context: &Context, purchase: &NewPurchase) -> Result<()> {
        let (group_id, state) = (purchase.genesis.compute_group_id(), self.state.lock());
        let (tables, now_ms) = (context.store.lock_tables(), context.read_wall_clock());
        purchase.check_visits(&tables, context.environment.read_monotonic(), now_ms)?;
        let unsigned = tables.customer.get_purchases(group_id).iter_unsigned();
        let attempts = unsigned
            .filter(|each| !purchase.is_further_order && matches!(each.order.request, Request::Purchase { .. }));
        let rows = Vec::from_iter(
            attempts.map(|each| Row::Purchase(group_id, Box::new(each.withdraw(Rejection::Superseded, now_ms)))),
        );
        drop(tables);
        if rows.is_empty() {
            return Ok(());
        }
        commit_submission(context, rows)?;
        drop(state);
        self.update_stall(context, group_id, |_, _| Ok(()))
    }

    /// Stores `order` under the id of `purchase`, unless that is stored, and pays once the stall answers. `code` must be verified.
    pub fn submit_purchase(
        &self,
        context: &Context,
        code: &StallCode,
        purchase: &NewPurchase,
        order: Order,
    ) -> Result<()> {
        let (group_id, id) = (code.genesis.compute_group_id(), purchase.id);
        self.update_stall(context, group_id, |state, now| {
            context.tickets.check_available()?;
            if VisitReader::check_repetition(context, group_id, id, &order.request)? {
                let tables = context.store.lock_tables();
                let is_open = tables.customer.open_stalls.contains(&group_id);
                let is_listed = tables.is_visit_listed(group_id);
                let record = tables.customer.get_purchases(group_id).by_id.get(id);
                let stall_id = record.map_or(group_id, |record| tables.customer.resolve_purchase(group_id, record).0);
                drop(tables);
                if let Some(exchange) = state.exchanges.get_mut(&stall_id).filter(|_| stall_id != group_id) {
                    exchange.restart_retries(now);
                    context.environment.schedule_deadline(now);
                }
                if is_open || !is_listed {
                    record_code(state, context, group_id, code);
                    state.get_exchange(context, group_id, now)?.restart_retries(now);
                }
                return Ok(());
            }
            purchase.check_visits(&context.store.lock_tables(), now, context.read_wall_clock())?;
            let pending_count = context.store.lock_tables().customer.get_purchases(group_id).count_open();
            if pending_count >= MAX_PENDING_COUNT {
                return Err(EngineError::Overloaded { pending_count }.into());
            }
            let (submitted_ms, sequence) =
                (context.read_wall_clock(), context.store.lock_tables().customer.get_next_sequence());
            let record = PurchaseRecord::new(id.clone(), sequence, order.clone(), now, submitted_ms);
            let withdrawn = context.store.lock_tables().customer.withdraw_late_retry(&code.genesis, &record);
            if let Some(withdrawn) = withdrawn {
                record_code(state, context, group_id, code);
                return commit_submission(context, [Row::Purchase(group_id, Box::new(withdrawn))]);
            }
            let is_refreshed = state.exchanges.get(&group_id).is_some_and(|exchange| exchange.get_refresh_state(now).1);
            let coverage = check_funds(context, code, group_id, &order, is_refreshed);
            let top_up_stall =
                (!matches!(coverage, Ok(true))).then(|| find_covering_stall(context, code, &order)).flatten();
            let is_covered = top_up_stall.is_some() || coverage?;
            record_code(state, context, group_id, code);
            let exchange = state.get_exchange(context, group_id, now)?;
            let tables = context.store.lock_tables();
            let purchases = tables.customer.get_purchases(group_id);
            if !is_covered {
                exchange.start_refresh(now, purchases);
            }
            let attempts = purchases.iter_unsigned().filter(|each| record.is_second_attempt_of(each));
            let mut records = Vec::from_iter(attempts.map(|each| each.withdraw(Rejection::Superseded, submitted_ms)));
            drop(tables);
            if !record.order.is_independent {
                exchange.restart_retries(now);
            }
            exchange.send_hello(context, now);
            records.push(record);
            commit_submission(context, records.into_iter().map(|record| Row::Purchase(group_id, Box::new(record))))?;
            top_up_stall.inspect(|target| _ = state.redirect_purchases(context, now, group_id, target));
            Ok(())
        })
    }

    /// Stores `top_up` under `id`. It can be spent once its stall has said what is left of it.
    pub fn submit_top_up(&self, context: &Context, id: &SubmissionId, top_up: &TopUp) -> Result<()> {
        let group_id = top_up.group;
        self.update_stall(context, group_id, |state, now| {
            if !VisitReader::check_repetition(context, group_id, id, &Request::TopUp { top_up: top_up.clone() })? {
                check_top_up(context, top_up)?;
                let record =
                    TopUpRecord { id: id.clone(), top_up: top_up.clone(), is_confirmed: false, foreign_use: None };
                commit_submission(context, [Row::TopUp(Box::new(record))])?;
            }
            refresh_stall(state, context, group_id, now, Vec::new())
        })
    }

    fn refresh_other_stalls(&self, context: &Context, code: &StallCode) -> Result<()> {
        list_stalls_to_refresh(context, code).into_iter().try_for_each(|other_id| {
            self.update_stall(context, other_id, |state, now| refresh_stall(state, context, other_id, now, Vec::new()))
        })
    }

    /// Asks the stall `group_id` for its refunds and for the results that are missing, including those of other devices. It asks
    /// the vendor's other stalls for refunds and results too.
    pub fn refresh_stall(&self, context: &Context, group_id: GroupId) -> Result<()> {
        let tables = context.store.lock_tables();
        let code = tables.customer.visits.get(&group_id).ok_or(Error::UnknownGroup(group_id))?.code.clone();
        let records = tables.customer.get_purchases(group_id).by_id.values();
        let mut records = Vec::from_iter(records.filter(|record| record.depends_on_other_device()).cloned());
        drop(tables);
        records.sort_by_key(|record| record.sequence);
        self.update_stall(context, group_id, |state, now| refresh_stall(state, context, group_id, now, records))?;
        self.refresh_other_stalls(context, &code)
    }

    /// Withdraws the unsigned purchases at `group_id`, and gives the visit `visit_state`. Signed ones still get their results.
    pub fn end_visit(&self, context: &Context, group_id: GroupId, visit_state: VisitState) -> Result<()> {
        self.update_stall(context, group_id, |_, _| {
            let (tables, now_ms) = (context.store.lock_tables(), context.read_wall_clock());
            let end_purchase = |record: &PurchaseRecord| match record.progress {
                Progress::Unsigned => record.withdraw(Rejection::Lapsed, now_ms),
                _ => PurchaseRecord { is_left: true, ..record.clone() },
            };
            let records = tables.customer.get_purchases(group_id).iter_open().map(end_purchase);
            let mut rows = Vec::from_iter(records.map(|record| Row::Purchase(group_id, Box::new(record))));
            rows.extend(tables.build_visit_row(group_id, |visit| visit.state = visit_state));
            drop(tables);
            context.store.commit_rows(&rows)
        })
    }

    /// Withdraws the unsigned purchases at all stalls. The device to which the data moves would have no receipt of one that
    /// this device signed later.
    pub fn withdraw_unsigned_purchases(&self, context: &Context) -> Result<()> {
        let state = self.state.lock();
        let (tables, now_ms) = (context.store.lock_tables(), context.read_wall_clock());
        let list_rows = |group_id| {
            let records = tables.customer.get_purchases(group_id).iter_unsigned();
            records.map(move |record| Row::Purchase(group_id, Box::new(record.withdraw(Rejection::Lapsed, now_ms))))
        };
        let rows = Vec::from_iter(tables.customer.iter_pending_stalls().flat_map(list_rows));
        drop(tables);
        if rows.is_empty() {
            return Ok(());
        }
        context.store.commit_rows(&rows)?;
        drop(state);
        self.advance_exchanges(context, |_, _| true);
        self.changes.send_replace(());
        Ok(())
    }

    /// Returns the queries on the visited stall `group_id`.
    pub fn read_visit<T>(
        &self,
        context: &Context,
        group_id: GroupId,
        query: impl FnOnce(&VisitReader) -> Result<T>,
    ) -> Result<T> {
        let (state, now) = (self.state.lock(), context.environment.read_monotonic());
        if state.is_closed {
            return Err(Error::GroupUnavailable { group_id, reason: CLOSED_REASON.to_owned() });
        }
        let (exchange, tickets) = (state.exchanges.get(&group_id), context.tickets.list_tickets());
        let (is_refreshing, is_refreshed) = exchange.map_or((false, false), |each| each.get_refresh_state(now));
        let tables = context.store.lock_tables();
        query(&VisitReader {
            group_id,
            visit: tables.customer.visits.get(&group_id).ok_or(Error::UnknownGroup(group_id))?,
            purchases: tables.customer.get_purchases(group_id),
            tables: &tables.customer,
            tickets: &tickets,
            device_key: &context.secret_key,
            is_stall_heard: exchange.is_some_and(|each| each.is_stall_heard(now)),
            is_refreshing,
            is_refreshed,
            may_lack_purchases: tables.is_key_imported(),
        })
    }
}

/// Returns whether the stored results would have a new purchase `id` of `order` withdrawn as the retry of a paid one.
fn is_late_retry(context: &Context, code: &StallCode, id: &SubmissionId, order: &Order) -> bool {
    let (now, now_ms) = (context.environment.read_monotonic(), context.read_wall_clock());
    let customer = &context.store.lock_tables().customer;
    let record = PurchaseRecord::new(id.clone(), customer.get_next_sequence(), order.clone(), now, now_ms);
    customer.withdraw_late_retry(&code.genesis, &record).is_some()
}

/// Lists the other stalls of the vendor of `code` that may give value back.
fn list_stalls_to_refresh(context: &Context, code: &StallCode) -> Vec<GroupId> {
    let tables = context.store.lock_tables();
    let may_return_value = |&other_id: &GroupId| {
        let purchases = tables.customer.get_purchases(other_id);
        purchases.has_refundable_value() || purchases.iter_unanswered().next().is_some()
    };
    tables.customer.iter_other_visits(&code.genesis).map(|(other_id, _)| other_id).filter(may_return_value).collect()
}

/// Returns the code of a stall beside that of `code` at which a top-up lets the funds cover `order`.
fn find_covering_stall(context: &Context, code: &StallCode, order: &Order) -> Option<StallCode> {
    let (target, _) = find_top_up_stall(&context.store.lock_tables().customer, &code.genesis)?;
    let coverage = check_funds(context, &target, target.genesis.compute_group_id(), order, false);
    (order.is_movable() && matches!(coverage, Ok(true))).then_some(target)
}

/// Asks for the refunds, and for other devices' results of `records`.
fn refresh_stall(
    state: &mut State,
    context: &Context,
    group_id: GroupId,
    now: Instant,
    records: Vec<PurchaseRecord>,
) -> Result<()> {
    let exchange = state.get_exchange(context, group_id, now)?;
    exchange.start_refresh(now, context.store.lock_tables().customer.get_purchases(group_id));
    exchange.query_foreign_results(context, now, records);
    exchange.restart_retries(now);
    Ok(())
}

/// Opens the visit of `code`, and keeps `code` unless the stored one pins a later roster under the vendor's signature.
/// The next commit makes that durable.
fn record_code(state: &mut State, context: &Context, group_id: GroupId, code: &StallCode) {
    let tables = context.store.lock_tables();
    let stored = tables.customer.visits.get(&group_id);
    let kept_code = stored.map(|visit| &visit.code).filter(|kept| kept.signature.is_some() && kept.epoch > code.epoch);
    let code = StallCode { addresses: code.addresses.clone(), ..kept_code.unwrap_or(code).clone() };
    if stored.is_some_and(|visit| visit.code != code) {
        state.exchanges.remove(&group_id).into_iter().for_each(|mut exchange| exchange.stop_discovery(context));
    }
    let row = match stored {
        Some(_) => tables.build_visit_row(group_id, |visit| {
            // An unsigned pin may be an impostor's, and so may every roster that descends from it.
            if code.signature.is_none() && visit.code.exchange_key != code.exchange_key {
                visit.roster = None;
            }
            (visit.code, visit.state) = (code, VisitState::Open);
        }),
        None => Some(Row::Visit(
            group_id,
            Box::new(VisitRecord { revision: 0, code, roster: None, state: VisitState::Open }),
        )),
    };
    drop(tables);
    context.store.stage_rows(row);
}

/// Commits the `rows` of a new submission. Only a full disk shows that a failed commit has stored nothing.
fn commit_submission(context: &Context, rows: impl IntoIterator<Item = Row>) -> Result<()> {
    context.store.commit_rows(&Vec::from_iter(rows)).map_err(|error| match error {
        Error::File { cause, .. } if cause.kind() == std::io::ErrorKind::StorageFull => {
            EngineError::from(huddle_store::StoreError::DiskFull).into()
        }
        _ => EngineError::NotSynced.into(),
    })
}

/// Returns whether the device's funds cover `order`, and fails if no answer of the stall can change that they do not.
/// `is_refreshed` says that the stall has just told its refunds.
fn check_funds(
    context: &Context,
    code: &StallCode,
    group_id: GroupId,
    order: &Order,
    is_refreshed: bool,
) -> Result<bool> {
    let (genesis, mut tickets) = (&code.genesis, context.tickets.list_tickets());
    tickets.retain(|held| genesis.accepts_ticket(&held.bearer.ticket));
    let tables = context.store.lock_tables();
    let purchases = tables.customer.get_purchases(group_id);
    if let Some(key) = order.ticket.filter(|&key| tickets.iter().all(|held| held.bearer.ticket.key != key)) {
        return Err(build_argument_error(
            "ticket",
            format!("this device holds no ticket {key} that this group accepts"),
        ));
    } else if tickets.is_empty() && purchases.top_ups.is_empty() {
        return Err(crate::node::build_no_ticket_error(genesis).into());
    }
    let may_gain_funds = purchases.has_refundable_value() && !is_refreshed
        || purchases.iter_unanswered().next().is_some()
        || purchases.top_ups.values().any(|record| record.foreign_use.is_none());
    match Funds::new(genesis, &tables.customer, &tickets).take_draws(order) {
        Ok(_) => Ok(true),
        Err(error) if may_gain_funds && error.get_code() != Rejection::DrawLimitExceeded.get_code() => Ok(false),
        Err(error) => Err(error.into()),
    }
}

fn check_top_up(context: &Context, top_up: &TopUp) -> Result<()> {
    let tables = context.store.lock_tables();
    let genesis = &tables.customer.visits[&top_up.group].code.genesis;
    top_up.check_currency(&genesis.currency).map_err(|reason| build_argument_error("top_up", reason))?;
    let ((source, grant), deposit) = (top_up.to_source(), &top_up.deposit);
    let is_valid = deposit.payee == context.secret_key.get_public_key()
        && grant.verify(genesis, &top_up.group, &source, &*context.environment.get_verifier());
    let is_used = tables.customer.get_purchases(top_up.group).top_ups.contains_key(&deposit.signed_total.series);
    match (is_valid, is_used) {
        (false, _) => Err(EngineError::Refused(Rejection::InvalidDeposit.into()).into()),
        (true, true) => Err(EngineError::Refused(Rejection::DepositUsed.into()).into()),
        (true, false) => Ok(()),
    }
}
