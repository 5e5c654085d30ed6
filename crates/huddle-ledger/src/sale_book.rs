//! Joins what the files of one stall show of its sale requests, and restates it as accounts for settlement.
//!
//! Invariants: a sale is paid only against its customer's and the issuer's signatures, and at most once. Only the stall's
//! statements and the customer's own endorsed receipt can reduce it.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    Account, AccountId, Amount, Balance, DepositTotal, DirectVerifier, GroupId, Name, PaymentSource, PublicKey, SaleId,
    SaleRequest, SaleResult, SourceFingerprint, SourceGrant, TicketDraws, TicketReturns,
};

use crate::sales::TAKINGS;
use crate::{ConflictingResult, SaleConflict, VerifiedSaleReceipt, VerifiedStatement};

/// The id of the first account that stands for one sale. Every real account has a lower one.
pub const FIRST_SALE_ACCOUNT: AccountId = AccountId(1 << 30);

/// What the files say about one request that at least one of them shows as applied.
#[derive(Default)]
struct Claim {
    /// The least and the greatest refunded total in the histories that applied it.
    statement_refunds: Option<(Amount, Amount)>,
    /// The least refunded total in a receipt that contradicts no statement, or that the customer endorsed.
    receipt_refund: Option<Amount>,
    /// The most that the customer's endorsed receipts show as returned, and whether a statement contradicts that one.
    endorsed_return: Option<(Amount, bool)>,
    /// What each ticket or top-up paid, less its refunds.
    net_draws: Vec<(SourceFingerprint, Amount)>,
}

/// The sale requests of one stall, from all its statements and receipts.
#[derive(Default)]
pub struct SaleBook {
    claims: BTreeMap<SaleId, Claim>,
    requests: BTreeMap<SaleId, SaleRequest>,
    grants: BTreeMap<SourceFingerprint, SourceGrant>,
    conflict: Option<SaleConflict>,
}

/// What [`SaleBook::add_accounts`] could not pay.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct UnpaidSales {
    /// The number of applied sales whose signed request or grant is in no file.
    pub missing_count: usize,
    /// What each ticket or top-up paid in those, less its refunds.
    pub missing_sources: BTreeMap<SourceFingerprint, Amount>,
    /// What a statement counts as paid, although its customer's receipt contradicts that.
    pub charged_back: Amount,
}

/// Returns a proof against the signers of one of `receipts`, which are sorted.
fn find_conflict(receipts: &[&VerifiedSaleReceipt], heads: &[&VerifiedStatement]) -> Option<SaleConflict> {
    let (mut by_id, mut by_position) = (BTreeMap::new(), BTreeMap::new());
    receipts.iter().find_map(|&receipt| {
        let same_position = receipt.get_position().map(|position| *by_position.entry(position).or_insert(receipt));
        let mut others = [*by_id.entry(receipt.id).or_insert(receipt)].into_iter().chain(same_position);
        let other = match others.find(|other| receipt.contradicts_receipt(other)) {
            Some(other) => ConflictingResult::Receipt(other.receipt.clone()),
            None => {
                let head = heads.iter().find(|head| receipt.contradicts_statement(head))?;
                ConflictingResult::Statement(head.source.clone().remove_sale_requests())
            }
        };
        Some(SaleConflict { receipt: receipt.receipt.clone(), other })
    })
}

impl SaleBook {
    /// Joins `copies`, which belong to one group and are sorted by increasing log length.
    pub fn new(copies: &[VerifiedStatement]) -> Self {
        let mut book = Self::default();
        let mut receipts = Vec::from_iter(copies.iter().filter_map(|copy| copy.sale_receipt.as_deref()));
        if receipts.is_empty() && copies.iter().all(|copy| copy.sales().head().length == 0) {
            return book;
        }
        // The order of the files must not select the proof.
        receipts.sort_by_cached_key(|each| (each.id, huddle_types::codec::encode(&each.receipt)));
        for copy in copies {
            copy.verified_sales
                .requests
                .iter()
                .for_each(|(id, request)| book.insert_request(copy.group(), *id, request));
        }
        let heads = VerifiedStatement::list_history_heads(copies);
        for index in heads.iter().map(|head| head.sales()) {
            for sale in index.iter_applied_sales() {
                let (claim, refunded) =
                    (book.claims.entry(sale.id).or_default(), index.get_refunded_total(sale.position));
                let (least, greatest) = claim.statement_refunds.unwrap_or((refunded, refunded));
                claim.statement_refunds = Some((least.min(refunded), greatest.max(refunded)));
                let draws = sale.draws.iter().zip(sale.split_refunds(least.min(refunded)));
                claim.net_draws = draws.map(|(draw, refunded)| (draw.source, draw.amount - refunded)).collect();
            }
        }
        for receipt in &receipts {
            book.add_receipt(receipt, heads.iter().any(|head| receipt.contradicts_statement(head)));
        }
        book.claims.retain(|_, claim| claim.statement_refunds.is_some() || claim.receipt_refund.is_some());
        Self { conflict: find_conflict(&receipts, &heads), ..book }
    }

    fn insert_request(&mut self, group: &GroupId, id: SaleId, request: &SaleRequest) {
        for (draw, grant) in request.iter_draws().filter_map(|(draw, each)| Some((draw, each.grant?))) {
            self.grants.entry(draw.source.compute_fingerprint(group)).or_insert(grant);
        }
        self.requests.entry(id).or_insert_with(|| request.clone());
    }

    fn add_receipt(&mut self, receipt: &VerifiedSaleReceipt, is_contradicted: bool) {
        let request = &receipt.receipt.request;
        self.insert_request(&receipt.group, receipt.id, request);
        let returned = receipt.result.get_returned_amount(request.terms.get_amount());
        let claim = self.claims.entry(receipt.id).or_default();
        if claim.net_draws.is_empty() {
            let draws = request.terms.draws.iter().zip(request.terms.split_refunds(returned));
            claim.net_draws = (draws
                .map(|(draw, returned)| (draw.source.compute_fingerprint(&receipt.group), draw.amount - returned)))
            .collect();
        }
        if receipt.is_endorsed {
            claim.endorsed_return = claim.endorsed_return.max(Some((returned, is_contradicted)));
        }
        if matches!(receipt.result, SaleResult::Applied { .. }) && (receipt.is_endorsed || !is_contradicted) {
            claim.receipt_refund = Some(claim.receipt_refund.unwrap_or(returned).min(returned));
        }
    }

    /// Takes the grants that no file holds from `sources`, which the operator has issued. A request omits the grant of a source
    /// that the stall already knows.
    pub fn add_missing_grants(
        &mut self,
        statement: &VerifiedStatement,
        sources: impl Iterator<Item = (PaymentSource, SourceGrant)>,
    ) {
        let group = statement.group();
        let claims = self.claims.iter().filter(|(id, _)| self.requests.contains_key(id));
        let drawn = claims.flat_map(|(id, claim)| claim.net_draws.iter().zip(&self.requests[id].terms.draws));
        let missing = drawn.filter(|((fingerprint, _), _)| !self.grants.contains_key(fingerprint));
        let missing_sources = BTreeSet::from_iter(missing.map(|(_, draw)| draw.source));
        if missing_sources.is_empty() {
            return;
        }
        for (source, grant) in sources.filter(|(source, _)| missing_sources.contains(source)) {
            if grant.verify(statement.genesis(), group, &source, &DirectVerifier) {
                self.grants.insert(source.compute_fingerprint(group), grant);
            }
        }
    }

    /// Iterates over the signed requests in the files.
    pub fn iter_requests(&self) -> impl Iterator<Item = &SaleRequest> {
        self.requests.values()
    }

    /// Lists the applied sales whose signed requests are in the files, by increasing id.
    pub fn list_applied_ids(&self) -> Vec<SaleId> {
        self.claims.keys().filter(|id| self.requests.contains_key(id)).copied().collect()
    }

    /// Removes the proof that the stall's voters signed contradicting results, if there is one.
    pub fn take_conflict(&mut self) -> Option<SaleConflict> {
        self.conflict.take()
    }

    /// Returns the request of the sale `id` with the grant of each of its draws.
    fn find_evidence(&self, group: &GroupId, id: &SaleId) -> Option<(&SaleRequest, Vec<SourceGrant>)> {
        let request = self.requests.get(id)?;
        let grants = request.terms.draws.iter().map(|draw| self.grants.get(&draw.source.compute_fingerprint(group)));
        Some((request, grants.map(Option::<&_>::copied).collect::<Option<_>>()?))
    }

    /// Makes [`VerifiedStatement::list_accounts`] return an account for each top-up's payee, and one from
    /// [`FIRST_SALE_ACCOUNT`] on for each sale, which has drawn its tickets and paid the takings. The takings then hold
    /// these sales in place of those of `statement` alone.
    pub fn add_accounts(&self, statement: &mut VerifiedStatement) -> UnpaidSales {
        let mut unpaid = UnpaidSales::default();
        if self.claims.is_empty() {
            return unpaid;
        }
        let mut builder = AccountBuilder::new(statement);
        for (id, claim) in &self.claims {
            let Some((request, grants)) = self.find_evidence(statement.group(), id) else {
                unpaid.missing_count += 1;
                for &(source, amount) in &claim.net_draws {
                    let total = unpaid.missing_sources.entry(source).or_default();
                    *total = total.saturating_add(amount);
                }
                continue;
            };
            let receipt_refunds = claim.receipt_refund.map(|refunded| (refunded, refunded));
            let (least, greatest) = claim.statement_refunds.or(receipt_refunds).unwrap_or_default();
            let (endorsed, is_contradicted) = claim.endorsed_return.unwrap_or_default();
            if is_contradicted && claim.statement_refunds.is_some() {
                unpaid.charged_back += endorsed.saturating_sub(greatest);
            }
            builder.add_sale(statement, request, &grants, least.max(endorsed), greatest.max(endorsed));
        }
        builder.reserve_missing_draws(statement.group(), &unpaid.missing_sources);
        builder.finish(statement);
        unpaid
    }
}

struct AccountBuilder {
    /// The real accounts and the payees of top-ups, by increasing id.
    accounts: Vec<Account>,
    indices_by_key: BTreeMap<PublicKey, usize>,
    next_id: AccountId,
    sale_accounts: Vec<Account>,
    paid_total: i128,
    contested_refunds: Vec<(PublicKey, i128)>,
    unproven_balances: Vec<(AccountId, Amount)>,
}

impl AccountBuilder {
    fn new(statement: &VerifiedStatement) -> Self {
        let accounts = Vec::from_iter(statement.list_accounts().into_iter().cloned());
        Self {
            indices_by_key: accounts.iter().enumerate().map(|(index, account)| (account.key, index)).collect(),
            next_id: AccountId(accounts.last().map_or(0, |last| last.id.0 + 1).max(statement.state.account_count)),
            accounts,
            sale_accounts: Vec::new(),
            paid_total: 0,
            contested_refunds: Vec::new(),
            unproven_balances: Vec::new(),
        }
    }

    /// Adds a sale of which `refunded` is back with its sources. Only `proven_refund` of that is not contested.
    fn add_sale(
        &mut self,
        statement: &VerifiedStatement,
        request: &SaleRequest,
        grants: &[SourceGrant],
        proven_refund: Amount,
        refunded: Amount,
    ) {
        let (terms, group) = (&request.terms, statement.group());
        let id = AccountId(FIRST_SALE_ACCOUNT.0 + self.sale_accounts.len() as u32);
        let mut account = Account::new(id, terms.compute_key(group), Name::default());
        let mut ranges = request.iter_ticket_draws(group).map(|(_, draw)| draw.range);
        let refunds = terms.split_refunds(refunded).into_iter().zip(terms.split_refunds(proven_refund));
        for ((draw, grant), (refunded, proven_refund)) in terms.draws.iter().zip(grants).zip(refunds) {
            let (paid, contested) = (draw.amount - refunded, refunded - proven_refund);
            match draw.source {
                PaymentSource::Ticket(key) => {
                    let ticket = grant.to_ticket(statement.genesis(), key);
                    account.draws.push(TicketDraws { ticket, ranges: Vec::from_iter(ranges.next()) });
                    account.extension.ticket_returns.insert(key, TicketReturns { refunded, rejected_end: 0 });
                    account.spent_total += paid;
                    self.contested_refunds.extend((contested > 0).then_some((key, contested.into())));
                    self.paid_total += i128::from(paid);
                }
                PaymentSource::TopUp { payee, series } => {
                    let payee = self.credit_top_up(payee, &terms.get_customer_name(), grant.to_deposit_total(series));
                    // Only two histories can spend more than a top-up's value, and the vendor bears that.
                    let (paid, id) = (paid.min(payee.balance.max(0) as Amount), payee.id);
                    payee.balance -= paid as Balance;
                    payee.spent_total = payee.spent_total.saturating_add(paid);
                    self.unproven_balances.extend((contested > 0).then_some((id, contested)));
                    self.paid_total += i128::from(paid);
                }
            }
        }
        self.sale_accounts.push(account);
    }

    /// Keeps each credited top-up from paying back what `missing_sources` has for it.
    fn reserve_missing_draws(&mut self, group: &GroupId, missing_sources: &BTreeMap<SourceFingerprint, Amount>) {
        for account in &self.accounts {
            for deposit in &account.deposits {
                let source = PaymentSource::TopUp { payee: account.key, series: deposit.series };
                let amount = missing_sources.get(&source.compute_fingerprint(group));
                self.unproven_balances.extend(amount.map(|&amount| (account.id, amount.min(deposit.total))));
            }
        }
    }

    /// Returns the account of `key`, which is opened with `name` if necessary and has been credited `total` once.
    fn credit_top_up(&mut self, key: PublicKey, name: &Name, total: DepositTotal) -> &mut Account {
        let index = *self.indices_by_key.entry(key).or_insert_with(|| {
            self.accounts.push(Account::new(self.next_id, key, name.clone()));
            self.next_id.0 += 1;
            self.accounts.len() - 1
        });
        let account = &mut self.accounts[index];
        if account.get_series_total(total.series) == 0 {
            account.deposits.push(total);
            account.balance = account.balance.saturating_add_unsigned(total.total);
        }
        account
    }

    fn finish(mut self, statement: &mut VerifiedStatement) {
        if let Some(takings) = self.accounts.first_mut().filter(|account| account.id == TAKINGS) {
            crate::reconcile::add_to_balance(takings, self.paid_total - statement.sales().get_net_total());
        }
        for (id, amount) in self.unproven_balances {
            *statement.unproven_balances.entry(id).or_default() += i128::from(amount);
        }
        statement.contested_refunds.extend(self.contested_refunds);
        self.accounts.extend(self.sale_accounts);
        statement.reconciled_accounts = Some(self.accounts);
    }
}
