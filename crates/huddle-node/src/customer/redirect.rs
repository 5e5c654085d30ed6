//! Moves unsigned purchases from a silent stall to the one that its staff have named.
//!
//! **An id is open at one stall only.** Both rows are staged together, so the commit that signs at the new stall also records
//! the move. A signed purchase never moves.

use huddle_engine::Request;
use huddle_types::{Amount, Genesis, GroupId, Instant, StallCode};

use super::funds::Funds;
use super::records::{Progress, PurchaseRecord, VisitState};
use super::tables::CustomerTables;
use super::{State, check_funds, record_code};
use crate::context::Context;
use crate::device_store::Row;

/// Lists the purchases at `group_id` that may be paid at the stall of `code` instead.
fn list_movable_purchases(context: &Context, group_id: GroupId, code: &StallCode) -> Vec<PurchaseRecord> {
    let (tables, target_id) = (context.store.lock_tables(), code.genesis.compute_group_id());
    let purchases = tables.customer.get_purchases(group_id);
    let signed = Vec::from_iter(purchases.iter_unanswered().filter(|each| !tables.customer.is_abandoned(each)));
    let is_movable = |record: &&PurchaseRecord| {
        !signed.iter().any(|first| record.is_second_attempt_of(first))
            && record.order.is_movable()
            && !tables.customer.get_purchases(target_id).by_id.contains_key(&record.id)
    };
    let mut records = Vec::from_iter(purchases.iter_unsigned().filter(is_movable).cloned());
    drop(tables);
    // A top-up pays only its own stall.
    records.retain(|record| check_funds(context, code, target_id, &record.order, false).is_ok());
    records
}

/// Returns whether the stalls of `left` and `right` are one, or are failovers for the other or for the same stall.
pub(crate) fn have_same_origin(left: &Genesis, right: &Genesis) -> bool {
    let get_origin = |genesis: &Genesis| genesis.get_failover_origin().unwrap_or_else(|| genesis.compute_group_id());
    get_origin(left) == get_origin(right)
}

/// Returns the stall with the most top-up value left, and that value, among those that serve beside the stall of `genesis`.
pub(crate) fn find_top_up_stall(tables: &CustomerTables, genesis: &Genesis) -> Option<(StallCode, Amount)> {
    let visits = tables.iter_other_visits(genesis).map(|(_, visit)| visit);
    let visits =
        visits.filter(|visit| visit.state != VisitState::Dissolved && have_same_origin(&visit.code.genesis, genesis));
    let values = visits.map(|visit| (&visit.code, Funds::new(&visit.code.genesis, tables, &[]).sum_top_ups()));
    values.filter(|&(_, value)| value > 0).max_by_key(|&(_, value)| value).map(|(code, value)| (code.clone(), value))
}

impl State {
    /// Like [`Self::redirect_purchases`], once the stall of `code` has answered. Anyone can replay a redirect, and a purchase
    /// that moves to an absent stall would lapse beside its running till.
    pub(super) fn follow_redirect(
        &mut self,
        context: &Context,
        now: Instant,
        group_id: GroupId,
        code: &StallCode,
    ) -> bool {
        let target_id = code.genesis.compute_group_id();
        let target = self.exchanges.get(&target_id);
        if target.is_some_and(|target| target.is_stall_present(now)) {
            return self.redirect_purchases(context, now, group_id, code);
        }
        if target.is_none_or(|target| !target.is_search_useless(now))
            && !list_movable_purchases(context, group_id, code).is_empty()
        {
            record_code(self, context, target_id, code);
            self.get_exchange(context, target_id, now).into_iter().for_each(|target| target.start_search(context, now));
        }
        false
    }

    /// Moves the purchases that wait at `group_id` to the stall of `code`, which must be verified. Returns whether any has moved.
    pub(super) fn redirect_purchases(
        &mut self,
        context: &Context,
        now: Instant,
        group_id: GroupId,
        code: &StallCode,
    ) -> bool {
        let (records, target_id) = (list_movable_purchases(context, group_id, code), code.genesis.compute_group_id());
        if records.is_empty() {
            return false;
        }
        record_code(self, context, target_id, code);
        let Ok(exchange) = self.get_exchange(context, target_id, now) else { return false };
        exchange.restart_retries(now);
        let build_rows = |record: PurchaseRecord| {
            let mut moved = record.clone();
            if let Request::Purchase { payee, .. } | Request::Transfer { payee, .. } = &mut moved.order.request {
                *payee = code.genesis.founder;
            }
            let original = PurchaseRecord { progress: Progress::Moved(target_id), ..record };
            [Row::Purchase(group_id, Box::new(original)), Row::Purchase(target_id, Box::new(moved))]
        };
        context.store.stage_rows(records.into_iter().flat_map(build_rows));
        for id in [target_id, group_id] {
            let Some(exchange) = self.exchanges.get_mut(&id) else { continue };
            exchange.advance(context, now);
            exchange.get_deadline().into_iter().for_each(|deadline| context.environment.schedule_deadline(deadline));
        }
        true
    }
}
