//! The customer's rows of the device store in memory, with the indices that keep a purchase's cost independent of their number.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::SubmissionId;
use huddle_types::{Amount, GroupId, PaymentSource, Position, Rejection, SaleResult};

use super::records::{Progress, PurchaseRecord, TopUpRecord, VisitRecord};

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

/// The purchases and top-ups at one stall.
#[derive(Default)]
pub(crate) struct StallPurchases {
    pub by_id: BTreeMap<SubmissionId, PurchaseRecord>,
    /// The purchases that a log record has decided.
    pub by_position: BTreeMap<Position, SubmissionId>,
    /// The [open](PurchaseRecord::is_open) purchases, with their sequence.
    open_ids: BTreeSet<(u64, SubmissionId)>,
    pub source_uses: BTreeMap<PaymentSource, SourceUse>,
    /// By series.
    pub top_ups: BTreeMap<u64, TopUpRecord>,
}

static NO_PURCHASES: StallPurchases = StallPurchases {
    by_id: BTreeMap::new(),
    by_position: BTreeMap::new(),
    open_ids: BTreeSet::new(),
    source_uses: BTreeMap::new(),
    top_ups: BTreeMap::new(),
};

#[derive(Default)]
pub(crate) struct CustomerTables {
    pub visits: BTreeMap<GroupId, VisitRecord>,
    stalls: BTreeMap<GroupId, StallPurchases>,
    by_sequence: BTreeSet<(u64, GroupId, SubmissionId)>,
    stalls_by_id: BTreeMap<SubmissionId, BTreeSet<GroupId>>,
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

impl CustomerTables {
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

    /// Iterates over the purchases whose sequence is below `end`, newest first.
    pub fn iter_latest_purchases(&self, end: u64) -> impl Iterator<Item = (GroupId, &PurchaseRecord)> {
        let lowest_id = "-".parse().expect("it is a valid id");
        let keys = self.by_sequence.range(..(end, GroupId([0; 32]), lowest_id)).rev();
        keys.map(|(_, group_id, id)| (*group_id, &self.stalls[group_id].by_id[id]))
    }

    /// Iterates over the purchases under `id` at every stall.
    pub fn iter_purchases_with_id(&self, id: &SubmissionId) -> impl Iterator<Item = (GroupId, &PurchaseRecord)> {
        self.stalls_by_id
            .get(id)
            .into_iter()
            .flatten()
            .map(move |group_id| (*group_id, &self.stalls[group_id].by_id[id]))
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.by_sequence.last().map_or(0, |(sequence, ..)| sequence + 1)
    }

    /// Inserts or replaces `record`, and returns whether that is a change.
    pub fn insert_purchase(&mut self, group_id: GroupId, record: &PurchaseRecord) -> bool {
        let (stall, id) = (self.stalls.entry(group_id).or_default(), &record.id);
        let previous = stall.by_id.insert(id.clone(), record.clone());
        if let Some(previous) = &previous {
            stall.update_source_uses(previous, u64::saturating_sub);
            stall.open_ids.remove(&(previous.sequence, id.clone()));
            self.by_sequence.remove(&(previous.sequence, group_id, id.clone()));
        }
        stall.update_source_uses(record, u64::saturating_add);
        stall.open_ids.extend(record.is_open().then(|| (record.sequence, id.clone())));
        stall.by_position.extend(record.get_outcome().map(|(position, _)| (position, id.clone())));
        self.by_sequence.insert((record.sequence, group_id, id.clone()));
        self.stalls_by_id.entry(id.clone()).or_default().insert(group_id);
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
