//! The check that each new purchase passes, over all of its vendor's visits and stores on this device.
//!
//! No order spans two stalls, or the two kinds of code of one stall. So only this check keeps an id from paying twice, and
//! only the customer can decide to pay again while an earlier purchase is pending: by leaving its stall, or with a further order.

use huddle_engine::{Engine, Error as EngineError, Request, SubmissionId};
use huddle_types::{Genesis, GroupId, Instant, TimestampMs};

use crate::context::Context;
use crate::customer::{PurchaseRecord, VisitState, get_vendor, have_same_origin};
use crate::device_store::Tables;
use crate::error::{Error, Result};
use crate::group::Group;

/// A payment to a stall, under an id that its store or visit does not have. Hold [`crate::group::Stalls::lock_purchases`] from
/// its checks until it is queued.
pub(crate) struct NewPurchase<'a> {
    pub genesis: &'a Genesis,
    pub id: &'a SubmissionId,
    pub request: &'a Request,
    /// Whether it pays through an account, and not with a customer's request.
    pub is_member: bool,
    /// Whether no other device can have used `id` at another stall.
    pub is_new_id: bool,
    /// Whether it is no second attempt of a pending purchase.
    pub is_further_order: bool,
}

impl NewPurchase<'_> {
    fn build_repetition_error(&self, group_id: GroupId) -> Error {
        Error::PurchaseAtOtherStall { id: self.id.clone(), group_id }
    }

    /// Runs both checks for a member. A customer's runs [`Self::check_visits`] in the transaction that stores the purchase.
    pub fn check_as_member(&self, context: &Context) -> Result<()> {
        self.check_stores(context)?;
        context.customer.supersede_purchases(context, self)
    }

    /// Fails if a visit, even a deleted one, has a pending purchase or may have paid under the id. The caller must hold the
    /// customer's lock, because a redirect moves purchases between visits.
    pub fn check_visits(&self, tables: &Tables, now: Instant, now_ms: TimestampMs) -> Result<()> {
        let (group_id, vendor, customer) =
            (self.genesis.compute_group_id(), get_vendor(self.genesis), &tables.customer);
        let is_pending = |&(stall_id, record): &(GroupId, &PurchaseRecord)| {
            let visit = &customer.visits[&stall_id];
            // At its own stall, it replaces an unsigned purchase, and as a request it waits for a signed one.
            (stall_id != group_id || self.is_member && record.is_unanswered())
                && !customer.is_abandoned(record)
                && visit.state != VisitState::Dissolved
                && !(self.is_further_order && have_same_origin(&visit.code.genesis, self.genesis))
        };
        if let Some((stall_id, _)) = customer.iter_open_at_vendor(self.genesis).find(is_pending) {
            return Err(EngineError::PurchasePending(stall_id).into());
        }
        let is_other_stall =
            |&stall_id: &GroupId| stall_id != group_id && customer.is_visit_of_vendor(stall_id, vendor);
        let mut paid_ids = tables.customer.iter_stalls_that_may_have_paid(self.id);
        let paid_id = paid_ids.find(|stall_id| is_other_stall(stall_id) || self.is_member && *stall_id == group_id);
        let find_unsynced_id = || tables.iter_unsynced_visits().filter(|_| !self.is_new_id).find(is_other_stall);
        if let Some(stall_id) = paid_id.or_else(find_unsynced_id) {
            return Err(self.build_repetition_error(stall_id));
        }
        match *self.request {
            Request::Purchase { amount, .. } if self.is_member && !self.is_further_order => {
                let interrupted_id = customer.find_interrupted_stall(self.genesis, amount, now, now_ms);
                interrupted_id.map_or(Ok(()), |stall_id| Err(Error::UnlinkedRetry(stall_id)))
            }
            _ => Ok(()),
        }
    }

    /// Fails if a store, even a lost or deleted one, has a pending purchase or may have paid under the id. Withdraws the unsigned
    /// purchases of the stores that the customer has left.
    pub fn check_stores(&self, context: &Context) -> Result<()> {
        let (group_id, vendor) = (self.genesis.compute_group_id(), get_vendor(self.genesis));
        let mut stalls = context.stalls.list_running_stalls(group_id, vendor);
        for own_stall in Vec::from_iter(stalls.extract_if(.., |stall| self.is_member && stall.get_id() == group_id)) {
            // An account has one purchase pending at a time, so its engine would take a further order for a second attempt.
            let result = if self.is_further_order { own_stall.supersede_purchases() } else { Ok(()) };
            if matches!(result, Err(Error::Engine(EngineError::PurchasePending(_)))) {
                return Err(Error::FurtherOrderPending);
            }
            result?;
        }
        stalls.iter().try_for_each(Group::supersede_purchases)?;
        let mut answered_ids = Vec::from_iter(self.is_member.then_some(group_id));
        for stall in &stalls {
            match self.may_be_paid_at(stall) {
                Ok(Some(true)) => return Err(self.build_repetition_error(stall.get_id())),
                Ok(Some(false)) => answered_ids.push(stall.get_id()),
                Ok(None) | Err(Error::GroupUnavailable { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        // Release 0.4 did not record the vendor of a group whose store is gone, so such a group counts if this one replaces a stall.
        let tables = context.store.lock_tables();
        let is_of_vendor = |&stall_id: &GroupId| {
            let proof = self.genesis.extension.vendor.as_ref();
            stall_id == group_id
                || proof.is_some_and(|proof| {
                    tables.is_stall_of_vendor(stall_id, proof.key).unwrap_or(proof.previous_group.is_some())
                })
        };
        let fingerprints = Engine::compute_submission_fingerprints(self.id.clone(), self.request.clone());
        let lost_id =
            tables.iter_submission_groups(&fingerprints).filter(|id| !answered_ids.contains(id)).find(is_of_vendor);
        lost_id.map_or(Ok(()), |stall_id| Err(self.build_repetition_error(stall_id)))
    }

    /// Returns whether the running `stall` is or may be paid under the id, or `None` if only an earlier store can have used that.
    fn may_be_paid_at(&self, stall: &Group) -> Result<Option<bool>> {
        let may_be_foreign =
            !self.is_new_id && stall.get_id() != self.genesis.compute_group_id() && stall.is_unsynced();
        stall.read(|engine, _| {
            if engine.may_have_applied(self.id)? {
                return Ok(Some(true));
            } else if engine.get_submission(self.id).is_ok() {
                return Ok(Some(false));
            }
            let mut request = self.request.clone();
            if let Request::Purchase { payee, .. } | Request::Transfer { payee, .. } = &mut request {
                *payee = engine.get_genesis().founder;
            }
            Ok((may_be_foreign || engine.has_submission(self.id.clone(), request)?).then_some(true))
        })
    }
}
