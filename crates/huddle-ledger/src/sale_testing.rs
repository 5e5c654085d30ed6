//! Extends [`TestGroup`] to a stall whose customers have no account.

use std::ops::{Range, RangeBounds};

use huddle_types::{
    Amount, BearerTicket, Currency, Genesis, IndexMark, Item, Name, PaymentSource, Position, PurchaseTag, ResultShare,
    SaleDraw, SaleReceipt, SaleRequest, SaleResult, SaleTerms, SealedResult, SecretKey, SourceGrant, TopUp,
    VendorIdentity, VoterKeys,
};

use crate::Statement;
use crate::testing::{TestGroup, create_genesis, derive_key, derive_seed};

/// Returns the key that issues the vendor identities, tickets and top-ups of [`create_stall_genesis`].
pub fn derive_operator_key() -> SecretKey {
    derive_seed("operator", 0).to_secret_key()
}

/// Returns the genesis record of test stall `index` of vendor number `vendor_index`.
pub fn create_stall_genesis(vendor_index: u64, index: u128) -> Genesis {
    let (name, seed) = (format!("vendor-{vendor_index}").parse().unwrap(), derive_seed("vendor", vendor_index));
    VendorIdentity::issue(name, Currency::default(), Genesis::DEFAULT_DRAW_LIMIT, seed, &derive_operator_key())
        .sign_stall(create_genesis(index), None)
}

/// A ticket or a top-up, with the key that draws on it.
#[derive(Debug, Clone)]
pub struct TestSource {
    /// How a request names it.
    pub source: PaymentSource,
    /// The operator's signature.
    pub grant: SourceGrant,
    /// The holder's key.
    pub key: SecretKey,
}

impl From<&BearerTicket> for TestSource {
    fn from(bearer: &BearerTicket) -> Self {
        let (source, grant) = bearer.ticket.to_source();
        Self { source, grant, key: bearer.seed.to_secret_key() }
    }
}

/// Returns the operator's ticket number `index`.
pub fn issue_operator_ticket(index: u64, value: Amount) -> BearerTicket {
    BearerTicket::issue(Currency::default(), value, derive_seed("ticket", index), &derive_operator_key())
}

impl TestSource {
    /// Returns the operator's ticket number `index`.
    pub fn issue_ticket(index: u64, value: Amount) -> Self {
        Self::from(&issue_operator_ticket(index, value))
    }

    /// Returns `top_up`, whose payee has `key`.
    pub fn from_top_up(top_up: &TopUp, key: SecretKey) -> Self {
        let (source, grant) = top_up.to_source();
        Self { source, grant, key }
    }
}

impl TestGroup {
    /// Signs a purchase with tag number `tag_index` that `draws` pay for, after `alter_terms` has changed its terms.
    pub fn sign_sale_with(
        &self,
        tag_index: u64,
        draws: &[(&TestSource, Range<Amount>)],
        alter_terms: impl FnOnce(&mut SaleTerms),
    ) -> SaleRequest {
        let to_draw = |(each, range): &(&TestSource, Range<Amount>)| SaleDraw {
            source: each.source,
            start: range.start,
            amount: range.end - range.start,
        };
        let mut terms = SaleTerms {
            tag: PurchaseTag(tag_index.to_le_bytes()),
            memo: Default::default(),
            name: Name::default(),
            deadline_s: self.ledger.get_block_clock_s() + 60,
            draws: draws.iter().map(to_draw).collect(),
        };
        alter_terms(&mut terms);
        SaleRequest::sign(self.ledger.group(), terms, draws.iter().map(|(each, _)| (&each.key, each.grant)))
    }

    /// Signs a purchase that draws `range` of `source`, with the log's length as its tag.
    pub fn sign_sale(&self, source: &TestSource, range: Range<Amount>) -> SaleRequest {
        self.sign_sale_with(self.log.len() as u64, &[(source, range)], |_| {})
    }

    /// Orders `request`, and returns its result if it has one.
    pub fn carry_sale(&mut self, request: &SaleRequest) -> Option<SaleResult> {
        self.carry_item(Item::Sale(Box::new(request.clone())));
        for voter in self.get_live_voters() {
            if self.ledger.iter_held_sales().any(|terms| *terms == request.terms) {
                self.execute_event(self.sign_event(voter.account, vec![Item::Sale(Box::new(request.clone()))]));
            }
        }
        self.ledger.find_sale_result(&request.terms)
    }

    /// Orders a purchase that draws `range` of `source` and must apply. Returns its position and its request.
    pub fn sell(&mut self, source: &TestSource, range: Range<Amount>) -> (Position, SaleRequest) {
        let request = self.sign_sale(source, range);
        let result = self.carry_sale(&request);
        let Some(SaleResult::Applied { position, .. }) = result else { panic!("the sale has the result {result:?}") };
        (position, request)
    }

    /// Certifies a checkpoint, and returns its statement with the sale requests at `positions`.
    pub fn export_sales_statement(&mut self, positions: impl RangeBounds<usize>) -> Statement {
        self.certify_checkpoint();
        let mut statement = self.export_statement().with_sales_index(self.ledger.sales());
        statement.add_sale_requests(&self.log[(positions.start_bound().cloned(), positions.end_bound().cloned())]);
        statement.with_founder_transfers(self.list_founder_transfers())
    }

    /// Returns the receipt in which every voter gives `request` this `result`, whatever the ledger says.
    pub fn sign_sale_receipt(&self, request: &SaleRequest, result: SaleResult) -> SaleReceipt {
        let (genesis, group, roster) = (self.ledger.genesis().clone(), self.ledger.group(), self.ledger.roster());
        let (voters, mark) =
            (VoterKeys::from(roster), IndexMark { length: self.ledger.sales().head().length, salt: [0; 8] });
        let results = vec![SealedResult::seal(&request.terms.compute_sale_id(group), &mark, &result)];
        let sign_share = |account| ResultShare::sign(group, &voters, mark, 0, results.clone(), &derive_key(account));
        let shares = roster.voters.iter().filter_map(|voter| sign_share(voter.account)).collect();
        let chain = if roster.epoch == 0 { Vec::new() } else { self.select_chain(&genesis.get_initial_roster()) };
        SaleReceipt { genesis, chain, request: request.clone(), shares, endorsement: None }
    }
}
