//! Verifies a customer's receipt, and finds the contradictions that only a dishonest quorum can sign.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_types::{GroupId, Position, PublicKey, SaleId, SaleReceipt, SaleResult, SaleTerms, Verifier};
use serde::{Deserialize, Serialize};

use crate::chain::verify_chain_from_genesis;
use crate::execution::ensure;
use crate::{ProofError, SnapshotError, Statement, VerifiedStatement};

/// A [`SaleReceipt`] whose result a quorum has signed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedSaleReceipt {
    /// The verified content.
    pub receipt: SaleReceipt,
    /// The stall's id.
    pub group: GroupId,
    /// The id of the request.
    pub id: SaleId,
    /// The result that the shares confirm.
    pub result: SaleResult,
    /// See [`SaleReceipt::endorse`].
    pub is_endorsed: bool,
}

/// Returns the position of the request's own record.
fn get_own_position(result: &SaleResult) -> Option<Position> {
    match *result {
        SaleResult::Applied { position, .. } | SaleResult::Rejected { position, .. } => Some(position),
        SaleResult::Repeated { .. } | SaleResult::NeverOrdered | SaleResult::SourceClosed => None,
    }
}

impl VerifiedStatement {
    /// Iterates over the signed requests in this statement or receipt, with their results.
    pub fn iter_sale_results(&self) -> impl Iterator<Item = (&SaleTerms, SaleResult)> {
        let requests = self.verified_sales.requests.iter();
        let results = requests.filter_map(|(id, request)| Some((&request.terms, self.sales().find_request(id)?)));
        results.chain(self.sale_receipt.iter().map(|each| (&each.receipt.request.terms, each.result)))
    }
}

impl VerifiedSaleReceipt {
    /// Checks the chain from genesis, the customer's and the issuer's signatures, and the shares of `receipt`.
    pub fn verify(receipt: SaleReceipt, verifier: &dyn Verifier) -> Result<Self, ProofError> {
        let SaleReceipt { genesis, chain, request, shares, endorsement } = &receipt;
        genesis.check_limits().map_err(SnapshotError::from)?;
        ensure(genesis.accepts_sale_requests(), ProofError::Invalid("the receipt's group accepts no sale requests"))?;
        if !chain.is_empty() {
            verify_chain_from_genesis(genesis, chain, verifier)?;
        }
        let (group, voters) = (genesis.compute_group_id(), receipt.get_voters());
        let is_funded = request.iter_draws().all(|(draw, authorization)| {
            authorization.grant.is_some_and(|grant| draw.get_range().end <= draw.source.get_offset_limit(grant.value))
        });
        ensure(
            is_funded && request.verify_signatures(genesis, &group, verifier),
            ProofError::Invalid("the request lacks a valid signature of the customer or the issuer"),
        )?;
        let (id, mut signer_indices) = (request.terms.compute_sale_id(&group), BTreeSet::new());
        let results = shares.iter().map(|share| {
            let is_valid = signer_indices.insert(share.signer_index) && share.verify(&group, &voters, verifier);
            share.find_answer(&id).filter(|_| is_valid)
        });
        let results = (results.collect::<Option<Vec<_>>>())
            .ok_or(ProofError::Invalid("a share is repeated, is about another request or does not verify"))?;
        let result = SaleResult::find_confirmed(&results, voters.get_quorum())
            .ok_or(ProofError::Invalid("fewer than a quorum of the voters signed one result"))?;
        let is_endorsed = receipt.is_endorsed(verifier);
        ensure(is_endorsed || endorsement.is_none(), ProofError::Invalid("the endorsement does not verify"))?;
        Ok(Self { receipt, group, id, result, is_endorsed })
    }

    /// Returns the keys that signed the shares.
    pub fn list_signers(&self) -> Vec<PublicKey> {
        let voters = self.receipt.get_voters();
        self.receipt.shares.iter().filter_map(|share| share.get_signer(&voters).copied()).collect()
    }

    /// Returns the form in which settlement takes the receipt: the stall's empty statement, with this one result beyond it.
    pub fn into_statement(self) -> VerifiedStatement {
        let statement = Statement::from_genesis(self.receipt.genesis.clone()).verify(&huddle_types::DirectVerifier);
        let mut statement = statement.expect("the genesis record is verified");
        (statement.is_receipt, statement.sale_receipt) = (true, Some(Arc::new(self)));
        statement
    }

    /// Returns the position of the request's record, unless it is a repetition or has none.
    pub(crate) fn get_position(&self) -> Option<Position> {
        get_own_position(&self.result)
    }

    /// Returns whether no single history holds both receipts.
    pub fn contradicts_receipt(&self, other: &Self) -> bool {
        self.group == other.group
            && match self.id == other.id {
                true => self.result.contradicts(&other.result),
                false => self.get_position().is_some() && self.get_position() == other.get_position(),
            }
    }

    /// Returns whether no continuation of `statement` gives the request this receipt's result.
    pub fn contradicts_statement(&self, statement: &VerifiedStatement) -> bool {
        self.group == *statement.group()
            && match statement.sales().find_request(&self.id) {
                Some(result) if statement.is_closed() => !result.implies(&self.result),
                Some(result) => result.contradicts(&self.result),
                None if statement.is_closed() => {
                    statement.sales().find_result(&self.group, &self.receipt.request.terms, true) != Some(self.result)
                }
                None => self.get_position().is_some_and(|position| position < statement.log().length()),
            }
    }
}

/// What contradicts the receipt of a [`SaleConflict`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictingResult<S = Statement, R = SaleReceipt> {
    /// Another receipt.
    Receipt(R),
    /// A statement of the stall.
    Statement(S),
}

/// A receipt and other evidence that no single history holds together. After verification, `S` is [`VerifiedStatement`] and
/// `R` is [`VerifiedSaleReceipt`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SaleConflict<S = Statement, R = SaleReceipt> {
    /// The result that a customer was shown.
    pub receipt: R,
    /// What contradicts it.
    pub other: ConflictingResult<S, R>,
}

impl SaleConflict {
    /// Checks both parts, and that they contradict each other.
    pub fn verify(
        self,
        verifier: &dyn Verifier,
    ) -> Result<SaleConflict<VerifiedStatement, VerifiedSaleReceipt>, ProofError> {
        let receipt = VerifiedSaleReceipt::verify(self.receipt, verifier)?;
        let other = match self.other {
            ConflictingResult::Receipt(other) => {
                ConflictingResult::Receipt(VerifiedSaleReceipt::verify(other, verifier)?)
            }
            ConflictingResult::Statement(other) => ConflictingResult::Statement(other.verify(verifier)?),
        };
        let is_conflict = match &other {
            ConflictingResult::Receipt(other) => receipt.contradicts_receipt(other),
            ConflictingResult::Statement(other) => receipt.contradicts_statement(other),
        };
        ensure(is_conflict, ProofError::Invalid("the two results do not contradict each other"))?;
        Ok(SaleConflict { receipt, other })
    }
}

impl SaleConflict<VerifiedStatement, VerifiedSaleReceipt> {
    /// Returns both parts in the form in which settlement takes them.
    pub fn into_statements(self) -> [VerifiedStatement; 2] {
        let other = match self.other {
            ConflictingResult::Receipt(other) => other.into_statement(),
            ConflictingResult::Statement(other) => other,
        };
        [self.receipt.into_statement(), other]
    }
}
