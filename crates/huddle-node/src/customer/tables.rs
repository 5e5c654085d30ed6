//! The customer's rows of the device store in memory, with the indices that keep a purchase's cost independent of their number.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::SubmissionId;
use huddle_types::{
    Amount, Genesis, GroupId, Instant, OrderKey, PaymentSource, Position, PublicKey, Rejection, SaleResult, TimestampMs,
};

use super::records::{Progress, PurchaseRecord, TopUpRecord, VisitRecord};
use crate::stored_receipt::ReceiptInterner;

/// What this device's purchases at one stall have done with one ticket or top-up.
#[derive(Clone, Copy, Default)]
pub(crate) struct SourceUse {
    /// The end of the signed offsets.
    pub signed_end: Amount,
    /// The draws of the unanswered requests.
    pub held: Amount,
    /// The applied draws, less their refunds.
    pub paid: Amount,
    /// How many requests the stall has refused for a cause that may lie with this source.
    pub refusal_count: u64,
}

pub(crate) type RefusedSources = BTreeMap<BTreeSet<PaymentSource>, Rejection>;

/// The purchases and top-ups at one stall.
#[derive(Default)]
pub(crate) struct StallPurchases {
    pub by_id: BTreeMap<SubmissionId, PurchaseRecord>,
    /// The purchases that a log record has decided.
    pub by_position: BTreeMap<Position, SubmissionId>,
    /// The [open](PurchaseRecord::is_open) purchases, with their sequence.
    open_ids: BTreeSet<(u64, SubmissionId)>,
    pub source_uses: BTreeMap<PaymentSource, SourceUse>,
    /// Each set of sources of which the stall will always refuse at least one, with its reason.
    pub refused_sources: RefusedSources,
    /// By series.
    pub top_ups: BTreeMap<u64, TopUpRecord>,
}

static NO_PURCHASES: StallPurchases = StallPurchases {
    by_id: BTreeMap::new(),
    by_position: BTreeMap::new(),
    open_ids: BTreeSet::new(),
    source_uses: BTreeMap::new(),
    refused_sources: BTreeMap::new(),
    top_ups: BTreeMap::new(),
};

#[derive(Default)]
pub(crate) struct CustomerTables {
    pub visits: BTreeMap<GroupId, VisitRecord>,
    stalls: BTreeMap<GroupId, StallPurchases>,
    by_sequence: BTreeSet<(u64, GroupId, SubmissionId)>,
    stalls_by_id: BTreeMap<SubmissionId, Vec<GroupId>>,
    /// The signed attempts of each order, with their sequence, sorted.
    attempts: BTreeMap<OrderKey, Vec<(u64, GroupId, SubmissionId)>>,
    receipt_interner: ReceiptInterner,
    /// The sets of sources of which some stall has blocked at least one.
    pub blocked_sources: RefusedSources,
    /// The stalls with an open purchase.
    pub open_stalls: BTreeSet<GroupId>,
}

impl StallPurchases {
    /// Iterates over the purchases that are unsigned or unanswered, oldest first.
    pub fn iter_open(&self) -> impl Iterator<Item = &PurchaseRecord> {
        self.open_ids.iter().map(|(_, id)| &self.by_id[id])
    }

    pub fn iter_unsigned(&self) -> impl Iterator<Item = &PurchaseRecord> {
        self.iter_open().filter(|record| record.progress == Progress::Unsigned)
    }

    pub fn iter_unanswered(&self) -> impl Iterator<Item = &PurchaseRecord> {
        self.iter_open().filter(|record| record.is_unanswered())
    }

    pub fn has_pending_top_up(&self) -> bool {
        self.top_ups.values().any(TopUpRecord::is_pending)
    }

    pub fn count_open(&self) -> usize {
        self.open_ids.len()
    }

    pub fn get_source_use(&self, source: &PaymentSource) -> SourceUse {
        self.source_uses.get(source).copied().unwrap_or_default()
    }

    pub fn find_top_up(&self, id: &SubmissionId) -> Option<&TopUpRecord> {
        self.top_ups.values().find(|record| record.id == *id)
    }

    pub fn find_top_up_by_source(&self, source: &PaymentSource) -> Option<&TopUpRecord> {
        let PaymentSource::TopUp { series, .. } = source else { return None };
        self.top_ups.get(series)
    }

    /// Returns whether the stall may have refunded something that this device counts as paid, by itself or another device.
    pub fn has_refundable_value(&self) -> bool {
        self.source_uses.values().any(|used| used.paid > 0)
            || self.top_ups.values().any(|record| record.foreign_use.is_some_and(|used| used.net_drawn > 0))
    }

    /// Changes the sums of the sources of `record` by its parts, with `apply` as addition or subtraction.
    fn update_source_uses(&mut self, record: &PurchaseRecord, apply: fn(u64, u64) -> u64) {
        use Rejection::{DepositUsed, DrawOverlap, InsufficientFunds, TicketBlocked, TicketUsed};
        let Some(request) = record.get_request() else { return };
        let is_refused = matches!(
            record.get_result(),
            Some(SaleResult::SourceClosed)
                | Some(SaleResult::Rejected {
                    reason: TicketBlocked | TicketUsed | DepositUsed | DrawOverlap | InsufficientFunds,
                    ..
                })
        );
        for (draw, returned) in
            request.terms.draws.iter().zip(request.terms.split_refunds(record.get_returned_amount()))
        {
            let used = self.source_uses.entry(draw.source).or_default();
            let sum = if record.is_open() { &mut used.held } else { &mut used.paid };
            *sum = apply(*sum, draw.amount - returned);
            used.refusal_count = apply(used.refusal_count, is_refused.into());
            used.signed_end = used.signed_end.max(draw.get_range().end);
        }
    }
}

/// Returns the sources of `record`, if the stall has refused one of them for a cause that never ends.
fn find_refused_sources(record: &PurchaseRecord) -> Option<(BTreeSet<PaymentSource>, Rejection)> {
    use Rejection::{DepositUsed, TicketBlocked, TicketUsed, TicketVisitLimit};
    let reason = match record.get_result()? {
        SaleResult::Rejected { reason: reason @ (TicketBlocked | TicketUsed | DepositUsed), .. } => reason,
        SaleResult::SourceClosed => TicketVisitLimit,
        _ => return None,
    };
    Some((record.get_request()?.terms.draws.iter().map(|draw| draw.source).collect(), reason))
}

/// Adds `value` to the sorted set `values`. Most of these sets have one element, for which a `BTreeSet` allocates eleven.
fn insert_sorted<T: Ord>(values: &mut Vec<T>, value: T) {
    if let Err(index) = values.binary_search(&value) {
        values.reserve_exact(1);
        values.insert(index, value);
    }
}

pub(crate) fn get_vendor(genesis: &Genesis) -> Option<PublicKey> {
    genesis.extension.vendor.as_ref().map(|proof| proof.key)
}

impl CustomerTables {
    /// Returns whether `other_id` is a visited stall of `vendor`.
    pub fn is_visit_of_vendor(&self, other_id: GroupId, vendor: Option<PublicKey>) -> bool {
        vendor.is_some() && self.visits.get(&other_id).is_some_and(|visit| get_vendor(&visit.code.genesis) == vendor)
    }

    /// Iterates over the other visited stalls of the vendor of `genesis`, including deleted ones.
    pub fn iter_other_visits(&self, genesis: &Genesis) -> impl Iterator<Item = (GroupId, &VisitRecord)> + use<'_> {
        let (group_id, vendor) = (genesis.compute_group_id(), get_vendor(genesis));
        let is_other = move |visit: &(GroupId, &VisitRecord)| {
            vendor.is_some() && visit.0 != group_id && get_vendor(&visit.1.code.genesis) == vendor
        };
        self.visits.iter().map(|(&id, visit)| (id, visit)).filter(is_other)
    }

    /// Iterates over the open purchases at the stall of `genesis` and at the other stalls of its vendor.
    pub fn iter_open_at_vendor(&self, genesis: &Genesis) -> impl Iterator<Item = (GroupId, &PurchaseRecord)> + use<'_> {
        let (group_id, vendor) = (genesis.compute_group_id(), get_vendor(genesis));
        let stall_ids =
            self.open_stalls.iter().filter(move |&&id| id == group_id || self.is_visit_of_vendor(id, vendor));
        stall_ids.flat_map(|&id| self.get_purchases(id).iter_open().map(move |record| (id, record)))
    }

    /// Iterates over the signed attempts of the order of `record`, oldest first. If `record` is signed, it is one of them.
    pub fn iter_attempts(&self, record: &PurchaseRecord) -> impl Iterator<Item = (GroupId, &PurchaseRecord)> + use<'_> {
        let keys = record.get_request().and_then(|request| self.attempts.get(&request.terms.get_order_key()));
        let attempts =
            keys.into_iter().flatten().map(|(_, group_id, id)| (*group_id, &self.stalls[group_id].by_id[id]));
        // One id and amount give the same key at every vendor.
        let own_id = attempts.clone().find(|(_, each)| each.get_request() == record.get_request()).map(|(id, _)| id);
        let vendor = own_id.and_then(|id| get_vendor(&self.visits.get(&id)?.code.genesis));
        attempts.filter(move |&(id, _)| Some(id) == own_id || self.is_visit_of_vendor(id, vendor))
    }

    /// Iterates over the stalls at which a purchase or a top-up has no result.
    pub fn iter_pending_stalls(&self) -> impl Iterator<Item = GroupId> {
        let stalls = self.stalls.iter().filter(|(_, stall)| stall.count_open() > 0 || stall.has_pending_top_up());
        stalls.map(|(&group_id, _)| group_id).filter(|group_id| self.visits.contains_key(group_id))
    }

    /// Starts the timeouts of the stored purchases. The wall clock reads `now_ms` at `now`.
    pub fn start_timeouts(&mut self, now: Instant, now_ms: TimestampMs) {
        for record in self.stalls.values_mut().flat_map(|stall| stall.by_id.values_mut()) {
            record.resume_retry_window(now, now_ms);
            if record.is_open() {
                record.deadline = record.get_expiry().start(now, now_ms).deadline;
            }
        }
    }

    pub fn get_purchases(&self, group_id: GroupId) -> &StallPurchases {
        self.stalls.get(&group_id).unwrap_or(&NO_PURCHASES)
    }

    /// Returns the record that continues `record` of `group_id`, which is that one unless it has moved, and its stall.
    pub fn resolve_purchase<'a>(
        &'a self,
        group_id: GroupId,
        record: &'a PurchaseRecord,
    ) -> (GroupId, &'a PurchaseRecord) {
        let find_next = |&(_, record): &(GroupId, &PurchaseRecord)| {
            let Progress::Moved(next_id) = record.progress else { return None };
            Some((next_id, self.get_purchases(next_id).by_id.get(&record.id)?))
        };
        // Two devices of one key can move an id in opposite directions.
        std::iter::successors(Some((group_id, record)), find_next)
            .take(self.stalls.len())
            .last()
            .unwrap_or((group_id, record))
    }

    /// Iterates over the purchases whose sequence is at most `max_sequence`, newest first.
    pub fn iter_latest_purchases(&self, max_sequence: u64) -> impl Iterator<Item = (GroupId, &PurchaseRecord)> {
        let lowest_id = "-".parse().expect("it is a valid id");
        let keys = self.by_sequence.range(..(max_sequence.saturating_add(1), GroupId([0; 32]), lowest_id)).rev();
        keys.map(|(_, group_id, id)| (*group_id, &self.stalls[group_id].by_id[id]))
    }

    /// Iterates over the stalls at which the purchase `id` is or may be paid.
    pub fn iter_stalls_that_may_have_paid(&self, id: &SubmissionId) -> impl Iterator<Item = GroupId> {
        let group_ids = self.stalls_by_id.get(id).into_iter().flatten().copied();
        group_ids.filter(move |group_id| self.stalls[group_id].by_id[id].may_be_paid())
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.by_sequence.last().map_or(0, |(sequence, ..)| sequence + 1)
    }

    /// Inserts or replaces `record`, and returns whether that is a change.
    pub fn insert_purchase(&mut self, group_id: GroupId, record: &PurchaseRecord) -> bool {
        let (stall, id) = (self.stalls.entry(group_id).or_default(), &record.id);
        let mut stored = record.clone();
        stored.intern_receipt(&mut self.receipt_interner);
        let previous = stall.by_id.insert(id.clone(), stored);
        if let Some(previous) = &previous {
            stall.update_source_uses(previous, u64::saturating_sub);
            stall.open_ids.remove(&(previous.sequence, id.clone()));
            self.by_sequence.remove(&(previous.sequence, group_id, id.clone()));
            if let Some(request) = previous.get_request() {
                let attempts = self.attempts.entry(request.terms.get_order_key()).or_default();
                attempts.retain(|attempt| *attempt != (previous.sequence, group_id, id.clone()));
            }
        }
        if let Some(request) = record.get_request() {
            let attempts = self.attempts.entry(request.terms.get_order_key()).or_default();
            insert_sorted(attempts, (record.sequence, group_id, id.clone()));
        }
        let refusal = find_refused_sources(record);
        self.blocked_sources.extend(refusal.clone().filter(|(_, reason)| *reason == Rejection::TicketBlocked));
        stall.refused_sources.extend(refusal);
        stall.update_source_uses(record, u64::saturating_add);
        stall.open_ids.extend(record.is_open().then(|| (record.sequence, id.clone())));
        stall.by_position.extend(record.get_outcome().map(|(position, _)| (position, id.clone())));
        self.by_sequence.insert((record.sequence, group_id, id.clone()));
        insert_sorted(self.stalls_by_id.entry(id.clone()).or_default(), group_id);
        if stall.open_ids.is_empty() {
            self.open_stalls.remove(&group_id);
        } else {
            self.open_stalls.insert(group_id);
        }
        previous.as_ref() != Some(record)
    }

    /// Inserts or replaces `record`, and returns whether that is a change.
    pub fn insert_top_up(&mut self, record: &TopUpRecord) -> bool {
        let top_ups = &mut self.stalls.entry(record.top_up.group).or_default().top_ups;
        top_ups.insert(record.top_up.deposit.signed_total.series, record.clone()).as_ref() != Some(record)
    }
}
