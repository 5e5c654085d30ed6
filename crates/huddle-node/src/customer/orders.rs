//! Relates the attempts of one order: a signed purchase that the customer has left, and its retries at the vendor's other stalls.
//!
//! **The device never causes a second charge.** It withholds a request that it has left, and withdraws the retry if that request
//! turns out to be paid first. If both stalls execute the order all the same, its attempts have one [`huddle_types::OrderKey`],
//! by which the customer, the staff and the operator each find the pair.

use huddle_types::{Amount, Genesis, GroupId, PurchaseTag, Rejection, TimestampMs};

use super::records::{Progress, PurchaseRecord};
use super::tables::CustomerTables;

/// A purchase of the same amount counts as a retry for this long.
const RETRY_WINDOW_MS: u64 = 600_000;

impl PurchaseRecord {
    /// Returns whether a purchase of `amount` at `submitted_ms` may be a retry of this one, which the customer has left.
    fn may_be_retried_by(&self, amount: Amount, submitted_ms: TimestampMs) -> bool {
        let is_recent = submitted_ms.saturating_sub(self.submitted_ms) <= RETRY_WINDOW_MS;
        self.is_left && self.order.amount == amount && is_recent
    }

    fn is_retry_of(&self, first: &Self) -> bool {
        self.is_second_attempt_of(first) && first.may_be_retried_by(self.order.amount, self.submitted_ms)
    }

    fn is_charged(&self) -> bool {
        self.get_refunded_amount() == Some(0)
    }
}

impl CustomerTables {
    /// Returns whether a later attempt of the order of `record` is or may be paid. No new purchase is then a second attempt of `record`.
    pub fn is_replaced(&self, record: &PurchaseRecord) -> bool {
        self.iter_attempts(record).any(|(_, other)| other.sequence > record.sequence && other.may_be_paid())
    }

    /// Iterates over the unanswered purchases at the vendor of `genesis` whose order has no paid attempt and no later one.
    fn iter_unpaid_orders(&self, genesis: &Genesis) -> impl Iterator<Item = (GroupId, &PurchaseRecord)> + use<'_> {
        self.iter_open_at_vendor(genesis).filter(|(_, record)| {
            record.is_unanswered()
                && !self.is_replaced(record)
                && self.iter_attempts(record).all(|(_, other)| other.get_refunded_amount().is_none())
        })
    }

    /// Returns the stall of an order that a purchase of `amount` from the vendor of `genesis` would retry at `now_ms`.
    pub fn find_interrupted_stall(&self, genesis: &Genesis, amount: Amount, now_ms: TimestampMs) -> Option<GroupId> {
        self.iter_unpaid_orders(genesis).find(|(_, first)| first.may_be_retried_by(amount, now_ms)).map(|(id, _)| id)
    }

    /// Returns the tag for the unsigned `record` at the stall of `genesis`, if it retries an order.
    pub fn find_retry_tag(&self, genesis: &Genesis, record: &PurchaseRecord) -> Option<PurchaseTag> {
        if record.order.is_independent {
            return None;
        }
        let firsts = self.iter_unpaid_orders(genesis).map(|(_, first)| first).filter(|first| record.is_retry_of(first));
        let (_, latest) = self.iter_attempts(firsts.max_by_key(|first| first.sequence)?).last()?;
        Some(latest.get_request()?.terms.tag.get_next_attempt())
    }

    /// Returns whether the unsigned `record` must wait for the result of `first`, which is unanswered at the same stall.
    pub fn must_await(&self, record: &PurchaseRecord, first: &PurchaseRecord) -> bool {
        record.is_second_attempt_of(first) && !self.is_replaced(first)
    }

    /// Returns whether the customer still means to pay the unanswered `record` at `group_id`. It does again once a second attempt
    /// waits at the same stall, which then pays only one of them.
    pub fn is_payment_intended(&self, group_id: GroupId, record: &PurchaseRecord) -> bool {
        !record.is_left || self.get_purchases(group_id).iter_unsigned().any(|second| self.must_await(second, record))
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
                && self.must_await(record, paid)
                && (stall_id == group_id || record.is_retry_of(paid))
        };
        let withdraw = |(stall_id, record): (GroupId, &PurchaseRecord)| {
            let is_repetition = (record.order.amount, &record.order.memo) == (paid.order.amount, &paid.order.memo);
            let reason = if is_repetition { Rejection::AlreadyPaid } else { Rejection::EarlierPurchaseApplied };
            (stall_id, record.withdraw(reason, now_ms))
        };
        self.iter_open_at_vendor(&self.visits[&group_id].code.genesis).filter(is_second_attempt).map(withdraw).collect()
    }

    /// Returns the first charged attempt of the order of `record` at `group_id`, if `record` is a further one.
    pub fn find_original(&self, group_id: GroupId, record: &PurchaseRecord) -> Option<&PurchaseRecord> {
        let vendor = super::tables::get_vendor(&self.visits.get(&group_id)?.code.genesis);
        let mut attempts =
            self.iter_attempts(record).filter(|&(stall_id, _)| self.is_visit_of_vendor(stall_id, vendor));
        let (stall_id, original) = attempts.find(|(_, attempt)| attempt.is_charged())?;
        (record.is_charged() && stall_id != group_id).then_some(original)
    }
}
