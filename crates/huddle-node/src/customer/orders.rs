//! Relates the attempts of one order: a signed purchase that the customer has left, and its retries at the vendor's stalls.
//!
//! **The device never causes a second charge.** It signs or sends an attempt only while it knows of no paid attempt of that
//! order, and has none unanswered at the same stall. If two stalls execute the order all the same, its attempts have one
//! [`OrderKey`], by which the customer, the staff and the operator each find the pair.
//!
//! **An order that is paid refuses only its own retry.** It ends with that retry, with a refund of the whole amount, with the
//! [retry window](RETRY_WINDOW), or with another order that the customer places at the vendor after the result is stored.

use std::time::Duration;

use huddle_types::{Amount, Genesis, GroupId, Instant, OrderKey, Rejection, TimestampMs};

use super::records::{Progress, PurchaseRecord};
use super::tables::{CustomerTables, get_vendor};

/// A purchase of the same amount counts as a retry for this long. A start reads the wall clock once, and the monotonic one then counts.
pub(super) const RETRY_WINDOW: Duration = Duration::from_secs(600);
/// How many of the device's latest purchases are searched for the paid attempt of a retry.
const MAX_SEARCHED_COUNT: usize = 32;

impl PurchaseRecord {
    /// Resumes the [`RETRY_WINDOW`] of a stored purchase. If the clock was set back, its age is unknown, and the window starts again.
    pub(super) fn resume_retry_window(&mut self, now: Instant, now_ms: TimestampMs) {
        let age = Duration::from_millis(now_ms.saturating_sub(self.submitted_ms));
        self.retry_deadline = RETRY_WINDOW.checked_sub(age).map(|remaining| now + remaining);
    }

    /// Returns whether a purchase of `amount` at `now` or `now_ms` may be a retry of this one, which the customer has left.
    fn may_be_retried_by(&self, amount: Amount, now: Option<Instant>, now_ms: TimestampMs) -> bool {
        let is_recent = match (now, self.retry_deadline) {
            (Some(now), Some(deadline)) => now <= deadline,
            (Some(_), None) => Duration::from_millis(now_ms.abs_diff(self.submitted_ms)) <= RETRY_WINDOW,
            // Both are from earlier runs. If the clock was set back between them, their distance is unknown.
            (None, _) => Duration::from_millis(now_ms.saturating_sub(self.submitted_ms)) <= RETRY_WINDOW,
        };
        self.is_left && self.order.amount == amount && is_recent
    }

    fn is_retry_of(&self, first: &Self) -> bool {
        self.is_second_attempt_of(first)
            && first.may_be_retried_by(self.order.amount, self.submitted_at, self.submitted_ms)
    }

    /// Returns what is paid and not refunded.
    fn get_net_charge(&self) -> Amount {
        self.get_refunded_amount().map_or(0, |refunded| self.order.amount.saturating_sub(refunded))
    }

    fn withdraw_after_payment(&self, paid: &Self, now_ms: TimestampMs) -> Self {
        let is_repetition = (self.order.amount, &self.order.memo) == (paid.order.amount, &paid.order.memo);
        self.withdraw(if is_repetition { Rejection::AlreadyPaid } else { Rejection::EarlierPurchaseApplied }, now_ms)
    }
}

impl CustomerTables {
    /// Returns whether the device has the receipt of a paid attempt of the order of `record`.
    fn is_order_paid(&self, record: &PurchaseRecord) -> bool {
        self.iter_attempts(record).any(|(_, attempt)| attempt.get_refunded_amount().is_some())
    }

    /// Returns whether the customer no longer waits for the open `record`, so that it holds no other order back.
    pub fn is_abandoned(&self, record: &PurchaseRecord) -> bool {
        record.is_left || self.is_order_paid(record)
    }

    /// Iterates over the unanswered purchases at the vendor of `genesis` whose order has no paid attempt.
    fn iter_unpaid_orders(&self, genesis: &Genesis) -> impl Iterator<Item = (GroupId, &PurchaseRecord)> + use<'_> {
        self.iter_open_at_vendor(genesis).filter(|(_, record)| record.is_unanswered() && !self.is_order_paid(record))
    }

    /// Returns the stall of an order that a purchase of `amount` from the vendor of `genesis` would retry at `now` and `now_ms`.
    pub fn find_interrupted_stall(
        &self,
        genesis: &Genesis,
        amount: Amount,
        now: Instant,
        now_ms: TimestampMs,
    ) -> Option<GroupId> {
        let mut orders = self.iter_unpaid_orders(genesis);
        orders.find(|(_, first)| first.may_be_retried_by(amount, Some(now), now_ms)).map(|(id, _)| id)
    }

    /// Returns the order that the unsigned `record` at the stall of `genesis` retries.
    pub fn find_retried_order(&self, genesis: &Genesis, record: &PurchaseRecord) -> Option<OrderKey> {
        let firsts = self.iter_unpaid_orders(genesis).map(|(_, first)| first).filter(|first| record.is_retry_of(first));
        Some(firsts.max_by_key(|first| first.sequence)?.get_request()?.terms.get_order_key())
    }

    /// Returns whether the unsigned `record` must wait for the result of `first`, which is unanswered at the same stall.
    pub fn must_await(&self, record: &PurchaseRecord, first: &PurchaseRecord) -> bool {
        let has_other_amount = first.is_left && first.order.amount != record.order.amount;
        record.is_second_attempt_of(first) && !has_other_amount && !self.is_order_paid(first)
    }

    /// Returns whether the customer still means to pay the unanswered `record` at `group_id`. It does again once its retry
    /// waits at the same stall, which then pays only one of them.
    pub fn is_payment_intended(&self, group_id: GroupId, record: &PurchaseRecord) -> bool {
        !self.is_abandoned(record)
            || self.get_purchases(group_id).iter_unsigned().any(|retry| self.must_await(retry, record))
    }

    /// Returns the unsigned purchases that must not be signed now that `paid` is paid at `group_id`, withdrawn at `now_ms`.
    pub fn withdraw_second_attempts(
        &self,
        group_id: GroupId,
        paid: &PurchaseRecord,
        now_ms: TimestampMs,
    ) -> Vec<(GroupId, PurchaseRecord)> {
        let is_second_attempt = |&(stall_id, record): &(GroupId, &PurchaseRecord)| {
            record.progress == Progress::Unsigned
                && (!paid.is_left || paid.get_net_charge() > 0)
                && self.must_await(record, paid)
                && (stall_id == group_id || record.is_retry_of(paid))
        };
        let attempts = self.iter_open_at_vendor(&self.visits[&group_id].code.genesis).filter(is_second_attempt);
        attempts.map(|(stall_id, record)| (stall_id, record.withdraw_after_payment(paid, now_ms))).collect()
    }

    /// Returns the new `record` at the stall of `genesis` as withdrawn, if it is the first retry of a purchase that was paid
    /// after the customer had left it. So the order of that answer and the retry does not matter.
    pub fn withdraw_late_retry(&self, genesis: &Genesis, record: &PurchaseRecord) -> Option<PurchaseRecord> {
        let (group_id, vendor) = (genesis.compute_group_id(), get_vendor(genesis));
        let iter_vendor_purchases = || {
            let latest = self.iter_latest_purchases(u64::MAX).take(MAX_SEARCHED_COUNT);
            latest.filter(|&(id, _)| id == group_id || self.is_visit_of_vendor(id, vendor)).map(|(_, each)| each)
        };
        let ends_order = |earlier: &&PurchaseRecord| {
            let reason = earlier.get_withdrawal_reason();
            earlier.order.amount == record.order.amount
                && (earlier.may_be_paid()
                    || matches!(reason, Some(Rejection::AlreadyPaid | Rejection::EarlierPurchaseApplied)))
        };
        let first = iter_vendor_purchases().find(ends_order).filter(|first| record.is_retry_of(first))?;
        let (_, paid) = self.iter_attempts(first).find(|(_, attempt)| attempt.get_net_charge() > 0)?;
        let is_later_order = |other: &PurchaseRecord| {
            other.sequence > first.sequence
                && matches!(paid.progress, Progress::Answered { at_ms, .. } if at_ms < other.submitted_ms)
                && other.get_refunded_amount().is_some()
                && self.iter_attempts(other).count() == 1
        };
        (!iter_vendor_purchases().any(is_later_order)).then(|| record.withdraw_after_payment(paid, record.submitted_ms))
    }

    /// Returns the first charged attempt of the order of `record` at `group_id`, if `record` is a further one and the order's
    /// charges exceed its amount.
    pub fn find_original(&self, group_id: GroupId, record: &PurchaseRecord) -> Option<&PurchaseRecord> {
        let vendor = get_vendor(&self.visits.get(&group_id)?.code.genesis);
        let attempts = || self.iter_attempts(record).filter(|&(stall_id, _)| self.is_visit_of_vendor(stall_id, vendor));
        let (stall_id, original) = attempts().find(|(_, attempt)| attempt.get_net_charge() > 0)?;
        let is_excessive =
            attempts().map(|(_, attempt)| attempt.get_net_charge()).sum::<Amount>() > record.order.amount;
        (is_excessive && record.get_net_charge() > 0 && (stall_id, &original.id) != (group_id, &record.id))
            .then_some(original)
    }
}
