//! The part of a stall's statement that proves the sales to customers without an account.
//!
//! The index must match the certified running hash, so it omits no sale and no refund. The signed requests then justify each
//! sale without trust in the roster. A statement that lacks some of them is incomplete, and other files complete it.

use std::collections::BTreeSet;

use huddle_types::{
    Account, IndexEntry, IndexedSale, LogRecord, PaymentSource, SaleId, SaleRequest, SourceFingerprint, SourceGrant,
    codec, verify_in_batch,
};
use serde::{Deserialize, Serialize};
use serde_with::{As, base64::Base64};

use crate::audit::Auditor;
use crate::execution::ensure;
use crate::{AuditError, MAX_SALES_INDEX_LENGTH, ProofError, SalesIndex};

/// How many requests have their signatures checked together. A longer batch is hardly cheaper per signature.
const BATCH_REQUEST_COUNT: usize = 256;

/// Both lists are in the binary encoding, which takes a fraction of their JSON.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StatementSales {
    /// The entries of the index at the checkpoint.
    #[serde(with = "As::<Base64>")]
    entries: Vec<u8>,
    /// The applied requests before the checkpoint that the exporter holds.
    #[serde(with = "As::<Base64>")]
    requests: Vec<u8>,
}

fn encode_all<'a, T: Serialize + 'a>(values: impl IntoIterator<Item = &'a T>) -> Vec<u8> {
    values.into_iter().flat_map(codec::encode).collect()
}

fn iter_decoded<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<T, ProofError>> {
    let decode_next = move || (!bytes.is_empty()).then(|| codec::decode_prefix(&mut bytes));
    std::iter::from_fn(decode_next).map(|result| result.map_err(|_| ProofError::Invalid("the sales do not decode")))
}

fn find_applied_request(record: &LogRecord) -> Option<&SaleRequest> {
    record.as_sale_record().filter(|sale| sale.rejection.is_none()).map(|sale| &sale.request)
}

impl StatementSales {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn set_entries(&mut self, index: &SalesIndex, length: u32) {
        self.entries = encode_all(index.iter_entries(0..length));
    }

    /// Returns how many of `records` are applied sale requests.
    pub fn add_requests(&mut self, records: &[LogRecord]) -> usize {
        let requests = Vec::from_iter(records.iter().filter_map(find_applied_request));
        self.requests.extend(encode_all(requests.iter().copied()));
        requests.len()
    }

    pub fn clear_requests(&mut self) {
        self.requests = Vec::new();
    }

    /// Fails if the index has over `certified_length` entries, without decoding those.
    pub fn decode_index(&self, certified_length: u32) -> Result<SalesIndex, ProofError> {
        let mut entries = iter_decoded::<IndexEntry>(&self.entries);
        let max_length = certified_length.min(MAX_SALES_INDEX_LENGTH) as usize;
        let index = entries.by_ref().take(max_length).collect::<Result<_, _>>()?;
        ensure(entries.next().is_none(), ProofError::Invalid("the sales index exceeds its certified length"))?;
        Ok(index)
    }

    /// Audits `index`, which is that after `tail_records`, against the requests and against `accounts`.
    pub fn verify(
        &self,
        auditor: &Auditor,
        index: SalesIndex,
        tail_records: &[LogRecord],
        accounts: &[&Account],
    ) -> Result<VerifiedSales, ProofError> {
        let mut sales = VerifiedSales { index, ..VerifiedSales::default() };
        let mut requests = iter_decoded::<SaleRequest>(&self.requests).peekable();
        while requests.peek().is_some() {
            let batch = requests.by_ref().take(BATCH_REQUEST_COUNT).collect::<Result<Vec<_>, _>>()?;
            let are_signed = verify_in_batch(auditor.verifier, |verifier| {
                batch.iter().all(|request| request.verify_signatures(auditor.genesis, &auditor.group, verifier))
            });
            ensure(are_signed, AuditError::Sale)?;
            batch.into_iter().try_for_each(|request| sales.insert_request(auditor, request))?;
        }
        // Their execution has verified these.
        for request in tail_records.iter().filter_map(find_applied_request) {
            sales.insert_request(auditor, request.clone())?;
        }
        audit_index(auditor, &sales.index, accounts)?;
        Ok(sales)
    }
}

/// Checks that no request or offset counts twice, and that no source pays more than its value.
fn audit_index(auditor: &Auditor, index: &SalesIndex, accounts: &[&Account]) -> Result<(), AuditError> {
    let mut account_sources = BTreeSet::new();
    for account in accounts {
        let tickets = account.draws.iter().map(|drawn| PaymentSource::Ticket(drawn.ticket.key));
        let top_ups =
            account.deposits.iter().map(|each| PaymentSource::TopUp { payee: account.key, series: each.series });
        account_sources.extend(tickets.chain(top_ups).map(|source| source.compute_fingerprint(&auditor.group)));
    }
    let (mut ids, mut ranges, mut net_total) = (BTreeSet::new(), Vec::new(), 0);
    for sale in index.iter_applied_sales() {
        ensure(ids.insert(sale.id) && index.find_sale(sale.position) == Some(sale), AuditError::Sale)?;
        net_total += i128::from(sale.get_amount() - index.get_refunded_total(sale.position));
        for draw in &sale.draws {
            let is_within_value = index.find_source_value(&draw.source) == Some(draw.value)
                && index.get_source_status(&draw.source).net_drawn <= draw.value;
            ensure(is_within_value && !account_sources.contains(&draw.source), AuditError::Sale)?;
            ranges.push((draw.source, draw.start, draw.get_range().end));
        }
    }
    ranges.sort_unstable();
    let are_disjoint = ranges.is_sorted_by(|left, right| left.0 != right.0 || left.2 <= right.1);
    ensure(are_disjoint && net_total == index.get_net_total(), AuditError::Sale)
}

/// The sales of a [`crate::VerifiedStatement`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct VerifiedSales {
    pub index: SalesIndex,
    /// Each is applied in `index`.
    pub requests: imbl::OrdMap<SaleId, SaleRequest>,
    /// Those that `requests` hold.
    pub grants: imbl::OrdMap<SourceFingerprint, SourceGrant>,
}

impl VerifiedSales {
    /// Adds a `request` whose signatures are verified, and checks that the index describes it.
    fn insert_request(&mut self, auditor: &Auditor, request: SaleRequest) -> Result<(), AuditError> {
        let id = request.terms.compute_sale_id(&auditor.group);
        let sale = self.index.find_sale_by_id(&id).ok_or(AuditError::Sale)?;
        let values = sale.draws.iter().map(|draw| draw.value);
        ensure(
            *sale == IndexedSale::new(&auditor.group, sale.position, &request.terms, values, None),
            AuditError::Sale,
        )?;
        ensure(sale.draws.len() == request.terms.draws.len(), AuditError::Sale)?;
        for ((draw, authorization), indexed) in request.iter_draws().zip(&sale.draws) {
            ensure(draw.get_range().end <= draw.source.get_offset_limit(indexed.value), AuditError::Sale)?;
            if let Some(grant) = authorization.grant {
                ensure(grant.value == indexed.value, AuditError::Sale)?;
                self.grants.insert(indexed.source, grant);
            }
        }
        self.requests.insert(id, request);
        Ok(())
    }

    /// Adds the request of `record`, if that is an applied sale, once its signatures verify.
    pub fn add_record(&mut self, auditor: &Auditor, record: &LogRecord) -> Result<(), AuditError> {
        let Some(request) = find_applied_request(record) else { return Ok(()) };
        ensure(request.verify_signatures(auditor.genesis, &auditor.group, auditor.verifier), AuditError::Sale)?;
        self.insert_request(auditor, request.clone())
    }

    /// Returns the ids of the applied sales that have their request and its grants.
    pub fn list_proven_ids(&self) -> BTreeSet<SaleId> {
        let has_grants = |sale: &IndexedSale| sale.draws.iter().all(|draw| self.grants.contains_key(&draw.source));
        let is_proven = |sale: &&IndexedSale| self.requests.contains_key(&sale.id) && has_grants(sale);
        self.index.iter_applied_sales().filter(is_proven).map(|sale| sale.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{DirectVerifier, DrawAuthorization, IndexEntry, IndexedSale, RecordBody, SaleId};

    use super::BATCH_REQUEST_COUNT;
    use crate::sale_testing::{TestSource, create_stall_genesis};
    use crate::sales::{SalesSummary, TAKINGS};
    use crate::testing::TestGroup;
    use crate::{AuditError, ProofError, SalesIndex};

    /// Has the voters certify the index that `forge` makes of one sale, with takings to match.
    fn verify_forged_index(forge: fn(IndexedSale) -> Vec<IndexedSale>) -> Result<(), ProofError> {
        let mut group = TestGroup::new(create_stall_genesis(0, 0));
        let (position, _) = group.sell(&TestSource::issue_ticket(0, 1000), 0..600);
        let sale = group.ledger.sales.find_sale(position).unwrap().clone();
        let index = SalesIndex::from_iter(forge(sale).into_iter().map(IndexEntry::Sale));
        group.ledger.state.get_account_mut(TAKINGS).balance = index.get_net_total() as i64;
        (group.ledger.state.sales, group.ledger.sales) = (SalesSummary::from(&index), index);
        group.export_sales_statement(..).verify(&DirectVerifier).map(drop)
    }

    #[test]
    fn captured_roster_cannot_credit_more_than_customers_signed() {
        verify_forged_index(|sale| vec![sale]).unwrap();
        let forgeries: [fn(IndexedSale) -> Vec<IndexedSale>; 5] = [
            |mut sale| {
                sale.draws[0].amount += 1;
                vec![sale]
            },
            |mut sale| {
                sale.draws[0].value += 1;
                vec![sale]
            },
            |sale| vec![sale.clone(), IndexedSale { position: 1, ..sale }],
            |sale| {
                let mut overlapping = IndexedSale { position: 1, id: SaleId([0; 16]), ..sale.clone() };
                overlapping.draws[0].amount = 1;
                vec![sale, overlapping]
            },
            |sale| {
                let mut beyond_value = IndexedSale { position: 1, id: SaleId([0; 16]), ..sale.clone() };
                beyond_value.draws[0].start = 600;
                vec![sale, beyond_value]
            },
        ];
        for (index, forge) in forgeries.into_iter().enumerate() {
            assert!(matches!(verify_forged_index(forge), Err(ProofError::Audit(AuditError::Sale))), "forgery {index}");
        }
    }

    #[test]
    fn invalid_signature_in_any_batch_refuses_the_statement() {
        let mut group = TestGroup::new(create_stall_genesis(0, 0));
        let sell_ticket = |index| group.sell(&TestSource::issue_ticket(index as u64, 1000), 0..600).0 as usize;
        let positions = Vec::from_iter((0..=BATCH_REQUEST_COUNT).map(sell_ticket));
        group.export_sales_statement(..).verify(&DirectVerifier).unwrap();
        let forgeries: [fn(&mut DrawAuthorization); 2] =
            [|each| each.signature.0[0] ^= 1, |each| each.grant.as_mut().unwrap().signature.0[32] ^= 1];
        for index in [0, BATCH_REQUEST_COUNT - 1, BATCH_REQUEST_COUNT] {
            for forge in forgeries {
                let mut statement = group.export_sales_statement(..0);
                let mut records = group.log.clone();
                let RecordBody::Sale(sale) = &mut records[positions[index]].body else { panic!("expected a sale") };
                forge(&mut sale.request.authorizations[0]);
                statement.add_sale_requests(&records);
                let result = statement.verify(&DirectVerifier).map(drop);
                assert!(matches!(result, Err(ProofError::Audit(AuditError::Sale))), "request {index}: {result:?}");
            }
        }
    }

    #[test]
    fn statement_needs_its_whole_index() {
        let mut group = TestGroup::new(create_stall_genesis(0, 0));
        (0..2).for_each(|index| drop(group.sell(&TestSource::issue_ticket(index, 1000), 0..600)));
        let statement = group.export_sales_statement(..0).with_sales_index(&group.ledger.sales.to_prefix(1));
        assert!(matches!(statement.verify(&DirectVerifier), Err(ProofError::Snapshot(_))));
    }
}
