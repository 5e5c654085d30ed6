//! Moves unsigned purchases from a silent stall to the one that its staff have named.
//!
//! **An id is open at one stall only.** Both rows are staged together, so the commit that signs at the new stall also records
//! the move. A signed purchase never moves.

use huddle_engine::Request;
use huddle_types::{GroupId, Instant, StallCode};

use super::records::{Progress, PurchaseRecord};
use super::{State, check_funds, record_code};
use crate::context::Context;
use crate::device_store::Row;

/// Lists the purchases at `group_id` that may be paid at the stall of `code` instead.
fn list_movable_purchases(context: &Context, group_id: GroupId, code: &StallCode) -> Vec<PurchaseRecord> {
    let (tables, target_id) = (context.store.lock_tables(), code.genesis.compute_group_id());
    let purchases = tables.customer.get_purchases(group_id);
    let signed = Vec::from_iter(purchases.iter_open().filter(|each| each.get_request().is_some() && !each.is_left));
    // Only the silent stall knows whether another device has paid the id, or anybody the price code.
    let is_movable = |record: &&PurchaseRecord| {
        !signed.iter().any(|first| record.is_second_attempt_of(first))
            && !record.order.may_be_foreign
            && !record.order.has_price()
            && !tables.customer.get_purchases(target_id).by_id.contains_key(&record.id)
    };
    let mut records = Vec::from_iter(purchases.iter_unsigned().filter(is_movable).cloned());
    drop(tables);
    // A top-up pays only its own stall.
    records.retain(|record| check_funds(context, code, target_id, &record.order, false).is_ok());
    records
}

impl State {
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
