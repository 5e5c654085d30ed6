//! Money that the issuer credits to one account in one group.

use serde::{Deserialize, Serialize};

use crate::text_form::{TextFormError, decode_text, encode_text};
use crate::{Amount, Currency, GroupId, Hash, PublicKey, SecretKey, Signature, Verifier};

/// The issuer's signature over the running total of one series of deposits. The ledger keeps only the latest of each
/// series, which both prevents replay and proves the sum.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositTotal {
    /// 0 for an issuer that can read the previous total from the ledger; random for an offline [`TopUp`].
    pub series: u64,
    /// The sum of the series so far.
    pub total: Amount,
    /// The issuer's signature, which also covers the group and the payee.
    pub signature: Signature,
}

fn compute_digest(group: &GroupId, payee: &PublicKey, series: u64, total: Amount) -> Hash {
    Hash::compute("huddle/deposit", &(group, payee, series, total))
}

impl DepositTotal {
    /// Signs that the deposits of `series` to `payee` in `group` sum to `total`.
    pub fn sign(group: &GroupId, payee: &PublicKey, series: u64, total: Amount, issuer: &SecretKey) -> Self {
        Self { series, total, signature: issuer.sign(&compute_digest(group, payee, series, total)) }
    }

    /// Returns whether `issuer` signed this total for `payee` in `group`.
    pub fn verify(&self, group: &GroupId, payee: &PublicKey, issuer: &PublicKey, verifier: &dyn Verifier) -> bool {
        verifier.verify(issuer, &compute_digest(group, payee, self.series, self.total), &self.signature)
    }
}

/// One deposit. Only the issuer's own account may submit series 0; any account may submit another series.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    /// The key of the credited account.
    pub payee: PublicKey,
    /// The credit, which must equal the increase of the series' total.
    pub amount: Amount,
    /// The series' total after this deposit.
    pub signed_total: DepositTotal,
}

/// A deposit issued offline. `Display` and `FromStr` use the text form `huddle-topup:...`.
#[derive(Debug, Clone, Eq, Serialize, Deserialize)]
pub struct TopUp {
    /// The only group that accepts the deposit.
    pub group: GroupId,
    /// What to submit as [`crate::Operation::Deposit`].
    pub deposit: Deposit,
    /// The currency in which the issuer typed the amount. Only the text form holds it, and release 0.2 wrote none.
    #[serde(skip)]
    pub currency: Option<Box<Currency>>,
}

/// Ignores `currency`, so that a repeated submission equals the stored one.
impl PartialEq for TopUp {
    fn eq(&self, other: &Self) -> bool {
        (self.group, &self.deposit) == (other.group, &other.deposit)
    }
}

impl std::fmt::Display for TopUp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&match &self.currency {
            Some(currency) => encode_text("topup", &(self, currency)),
            None => encode_text("topup", self),
        })
    }
}

impl std::str::FromStr for TopUp {
    type Err = TextFormError;

    fn from_str(text: &str) -> Result<Self, TextFormError> {
        let with_currency = decode_text("topup", text).map(|(top_up, currency)| Self::with_currency(top_up, currency));
        with_currency.or_else(|_| decode_text("topup", text))
    }
}

impl TopUp {
    /// Issues `amount` to `payee`. `series` must be nonzero and unique among that account's top-ups: draw it at random.
    pub fn issue(group: GroupId, payee: PublicKey, amount: Amount, series: u64, issuer: &SecretKey) -> Self {
        let signed_total = DepositTotal::sign(&group, &payee, series, amount, issuer);
        Self { group, deposit: Deposit { payee, amount, signed_total }, currency: None }
    }

    /// Fails with advice if the top-up was issued in another currency than `expected`.
    pub fn check_currency(&self, expected: &Currency) -> Result<(), String> {
        if self.currency.as_deref().is_none_or(|currency| currency == expected) {
            return Ok(());
        }
        let (code, digit_count) = (expected.code(), expected.minor_digits());
        Err(format!(
            "it is for another currency; the operator must issue it with --currency {code} --decimal-places {digit_count}"
        ))
    }

    /// Makes a node refuse this top-up in a group with another `currency`.
    pub fn with_currency(self, currency: Currency) -> Self {
        Self { currency: Some(Box::new(currency)), ..self }
    }
}
