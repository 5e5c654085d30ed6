//! What a stall knows of its customers without an account. It is a function of the [`IndexEntry`] list alone.
//!
//! Every collection is persistent, so a clone takes constant time, and an entry takes time logarithmic in the length.

use std::ops::Range;

use huddle_types::{
    Amount, GroupId, IndexEntry, IndexHead, IndexedSale, Position, PurchaseId, Rejection, SaleId, SaleResult,
    SaleTerms, SourceFingerprint, SourceStatus,
};
use imbl::{OrdMap, OrdSet, Vector};

/// A source with this many rejected requests is closed. Otherwise one ticket could fill the index at no cost.
const MAX_REJECTION_COUNT: u32 = 256;
/// The head of any prefix takes fewer than this many hashes to compute.
const HEAD_INTERVAL: u32 = 64;

#[derive(Debug, Clone, Copy, Default)]
struct Source {
    status: SourceStatus,
    /// `None` before the first applied draw.
    value: Option<Amount>,
    rejection_count: u32,
    /// The position of the last rejection that it may have. No later request that draws on it gets a record.
    closed_at: Option<Position>,
}

/// The entries of one stall, and the lookups that execution and customers' queries need.
#[derive(Clone, Default)]
pub struct SalesIndex {
    head: IndexHead,
    entries: Vector<IndexEntry>,
    /// The head at each multiple of [`HEAD_INTERVAL`] below the length.
    earlier_heads: Vector<IndexHead>,
    /// This and the next two maps hold indices into `entries`.
    by_id: OrdMap<SaleId, u32>,
    first_by_purchase: OrdMap<PurchaseId, u32>,
    by_position: OrdMap<Position, u32>,
    sources: OrdMap<SourceFingerprint, Source>,
    /// The end of each applied draw, by its source and start.
    drawn_ends: OrdMap<(SourceFingerprint, Amount), Amount>,
    refunded_totals: OrdMap<Position, Amount>,
    refunded_sales: OrdSet<(SourceFingerprint, Position)>,
    net_total: i128,
}

impl PartialEq for SalesIndex {
    fn eq(&self, other: &Self) -> bool {
        self.head == other.head
    }
}

impl Eq for SalesIndex {}

impl std::fmt::Debug for SalesIndex {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("SalesIndex").field(&self.head).finish()
    }
}

impl Extend<IndexEntry> for SalesIndex {
    fn extend<I: IntoIterator<Item = IndexEntry>>(&mut self, entries: I) {
        entries.into_iter().for_each(|entry| self.append_entry(entry));
    }
}

impl FromIterator<IndexEntry> for SalesIndex {
    fn from_iter<I: IntoIterator<Item = IndexEntry>>(entries: I) -> Self {
        let mut index = Self::default();
        index.extend(entries);
        index
    }
}

fn describe_repetition(first: &IndexedSale) -> SaleResult {
    SaleResult::Repeated { position: first.position, rejection: first.rejection }
}

impl SalesIndex {
    /// The length and running hash.
    pub fn head(&self) -> IndexHead {
        self.head
    }

    /// Returns the head of the first `length` entries, if there are that many.
    pub fn compute_head_at(&self, length: u32) -> Option<IndexHead> {
        if length >= self.head.length {
            return (length == self.head.length).then_some(self.head);
        }
        let start = self.earlier_heads[(length / HEAD_INTERVAL) as usize];
        Some(self.iter_entries(start.length..length).fold(start, IndexHead::append_entry))
    }

    /// Returns whether the first entries are those of `head`.
    pub fn has_prefix(&self, head: &IndexHead) -> bool {
        self.compute_head_at(head.length) == Some(*head)
    }

    /// Returns the index of the first `length` entries. Unless that is all of them, it takes time linear in `length`.
    pub fn to_prefix(&self, length: u32) -> Self {
        if length >= self.head.length { self.clone() } else { self.iter_entries(0..length).cloned().collect() }
    }

    /// Iterates over the entries whose indices are in `range`.
    pub fn iter_entries(&self, range: Range<u32>) -> impl Iterator<Item = &IndexEntry> {
        (range.start..range.end.min(self.head.length)).map(|index| &self.entries[index as usize])
    }

    /// Iterates over the applied sales in the order of the log.
    pub fn iter_applied_sales(&self) -> impl Iterator<Item = &IndexedSale> {
        self.entries.iter().filter_map(|entry| match entry {
            IndexEntry::Sale(sale) if sale.rejection.is_none() => Some(sale),
            _ => None,
        })
    }

    /// Returns the sum of the applied sales, less their refunds.
    pub fn get_net_total(&self) -> i128 {
        self.net_total
    }

    fn get_sale(&self, index: u32) -> Option<&IndexedSale> {
        if let IndexEntry::Sale(sale) = self.entries.get(index as usize)? { Some(sale) } else { None }
    }

    /// Returns the request whose record is at `position`.
    pub fn find_sale(&self, position: Position) -> Option<&IndexedSale> {
        self.get_sale(*self.by_position.get(&position)?)
    }

    /// Returns the applied sale at `position`.
    pub fn find_applied_sale(&self, position: Position) -> Option<&IndexedSale> {
        self.find_sale(position).filter(|sale| sale.rejection.is_none())
    }

    /// Returns the sum of the refunds of the sale at `position`.
    pub fn get_refunded_total(&self, position: Position) -> Amount {
        self.refunded_totals.get(&position).copied().unwrap_or(0)
    }

    pub(crate) fn find_sale_by_id(&self, id: &SaleId) -> Option<&IndexedSale> {
        self.get_sale(*self.by_id.get(id)?)
    }

    /// Returns the result of the request `id`, if it has a record.
    pub fn find_request(&self, id: &SaleId) -> Option<SaleResult> {
        let sale = self.find_sale_by_id(id)?;
        Some(match self.find_first_sale(&sale.purchase) {
            Some(first) if sale.rejection == Some(Rejection::RepeatedId) => describe_repetition(first),
            _ => self.describe_sale(sale),
        })
    }

    /// Returns the result of the request with `terms` at the stall `group`, or `None` while it can still get a record.
    ///
    /// A request without a record repeats only a record that precedes the closing of its sources. Otherwise its result could
    /// change, and two receipts of an honest quorum would conflict.
    pub(crate) fn find_result(&self, group: &GroupId, terms: &SaleTerms, is_dissolved: bool) -> Option<SaleResult> {
        self.find_request(&terms.compute_sale_id(group)).or_else(|| {
            let sources =
                terms.draws.iter().filter_map(|draw| self.sources.get(&draw.source.compute_fingerprint(group)));
            let (closed_at, result) = match sources.filter_map(|each| each.closed_at).min() {
                Some(closed_at) => (closed_at, SaleResult::SourceClosed),
                None => is_dissolved.then_some((Position::MAX, SaleResult::NeverOrdered))?,
            };
            let first =
                self.find_first_sale(&terms.compute_purchase_id(group)).filter(|sale| sale.position <= closed_at);
            Some(first.map_or(result, describe_repetition))
        })
    }

    /// Returns the result of the first request for the purchase `id`, if there is one.
    pub fn find_purchase(&self, id: &PurchaseId) -> Option<SaleResult> {
        self.find_first_sale(id).map(|sale| self.describe_sale(sale))
    }

    fn find_first_sale(&self, id: &PurchaseId) -> Option<&IndexedSale> {
        self.get_sale(*self.first_by_purchase.get(id)?)
    }

    fn describe_sale(&self, sale: &IndexedSale) -> SaleResult {
        let position = sale.position;
        match sale.rejection {
            None => SaleResult::Applied { position, refunded: self.get_refunded_total(position) },
            Some(reason) => SaleResult::Rejected { position, reason },
        }
    }

    /// Returns what the index holds of `source`, which is the default if no request has drawn on it.
    pub fn get_source_status(&self, source: &SourceFingerprint) -> SourceStatus {
        self.sources.get(source).map(|each| each.status).unwrap_or_default()
    }

    /// Returns the value of `source`, once a draw on it is applied. Its requests then need no grant.
    pub fn find_source_value(&self, source: &SourceFingerprint) -> Option<Amount> {
        self.sources.get(source)?.value
    }

    /// Returns whether at least `count` applied sales have drawn on `source`.
    pub fn has_draw_count(&self, source: SourceFingerprint, count: usize) -> bool {
        self.drawn_ends.range((source, 0)..=(source, Amount::MAX)).take(count).count() == count
    }

    /// Returns whether an applied draw on `source` holds one of `offsets`.
    pub(crate) fn is_drawn(&self, source: SourceFingerprint, offsets: Range<Amount>) -> bool {
        let last = self.drawn_ends.range((source, 0)..(source, offsets.end)).next_back();
        last.is_some_and(|(_, &end)| end > offsets.start)
    }

    /// Iterates over the id and the result of each sale that drew on `source` and has a refund, newest first.
    pub fn iter_refunded_sales(&self, source: &SourceFingerprint) -> impl Iterator<Item = (SaleId, SaleResult)> {
        (self.refunded_sales.range((*source, 0)..=(*source, Position::MAX)).rev())
            .filter_map(|&(_, position)| self.find_sale(position))
            .map(|sale| (sale.id, self.describe_sale(sale)))
    }

    /// Appends `entry`. It accepts any entry, because a dishonest quorum can certify any index.
    pub fn append_entry(&mut self, entry: IndexEntry) {
        match &entry {
            IndexEntry::Sale(sale) => self.insert_sale(sale),
            IndexEntry::Refund { position, amount } => self.insert_refund(*position, *amount),
        }
        if self.head.length.is_multiple_of(HEAD_INTERVAL) {
            self.earlier_heads.push_back(self.head);
        }
        self.head = self.head.append_entry(&entry);
        self.entries.push_back(entry);
    }

    fn insert_sale(&mut self, sale: &IndexedSale) {
        let index = self.head.length;
        self.by_id.entry(sale.id).or_insert(index);
        self.first_by_purchase.entry(sale.purchase).or_insert(index);
        self.by_position.entry(sale.position).or_insert(index);
        for draw in &sale.draws {
            let (source, end) = (self.sources.entry(draw.source).or_default(), draw.get_range().end);
            source.status.next_offset = source.status.next_offset.max(end);
            if sale.rejection.is_some() {
                source.rejection_count = source.rejection_count.saturating_add(1);
                if source.rejection_count == MAX_REJECTION_COUNT {
                    source.closed_at = Some(sale.position);
                }
            } else {
                source.value.get_or_insert(draw.value);
                source.status.net_drawn = source.status.net_drawn.saturating_add(draw.amount);
                self.drawn_ends.insert((draw.source, draw.start), end);
                self.net_total += i128::from(draw.amount);
            }
        }
    }

    fn insert_refund(&mut self, position: Position, amount: Amount) {
        let Some(sale) = self.find_applied_sale(position).cloned() else { return };
        let earlier_total = self.get_refunded_total(position);
        let total = earlier_total.saturating_add(amount).min(sale.get_amount());
        self.refunded_totals.insert(position, total);
        let parts = sale.split_refunds(total).into_iter().zip(sale.split_refunds(earlier_total));
        for (draw, (part, earlier_part)) in sale.draws.iter().zip(parts) {
            let status = &mut self.sources.entry(draw.source).or_default().status;
            status.net_drawn = status.net_drawn.saturating_sub(part - earlier_part);
            self.refunded_sales.insert((draw.source, position));
            self.net_total -= i128::from(part - earlier_part);
        }
    }
}
