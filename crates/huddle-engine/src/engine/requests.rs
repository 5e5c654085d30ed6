//! Translates between clients' requests and the ledger's operations.

use huddle_ledger::PrepareError;
use huddle_store::Result as StoreResult;
use huddle_types::{
    AccountId, Amount, MAX_AMOUNT, MAX_VOTERS, Memo, Operation, Position, PublicKey, Purpose, Rejection, TopUp,
    Transfer, TransferDetails,
};

use super::Engine;
use crate::{Error, Participant, Request, Result};

/// Why a request has no operation yet.
pub(super) enum Unprepared {
    /// The account must be revived first.
    Archived(AccountId),
    /// A checkpoint must first cover the refunded payment at this position.
    Unproven(Position),
    /// The request is invalid in the ledger's present state.
    Invalid(Error),
}

impl From<Error> for Unprepared {
    fn from(error: Error) -> Self {
        Self::Invalid(error)
    }
}

impl From<PrepareError> for Unprepared {
    fn from(error: PrepareError) -> Self {
        match error {
            PrepareError::Archived(account) => Self::Archived(account),
            PrepareError::ProofNeeded(position) => Self::Unproven(position),
            error => Self::Invalid(error.into()),
        }
    }
}

pub(super) fn check_amount(amount: Amount) -> Result<()> {
    if (1..=MAX_AMOUNT).contains(&amount) {
        return Ok(());
    }
    Err(Error::for_parameter("amount")(format!("enter an amount above zero and at most {MAX_AMOUNT}, not {amount}")))
}

fn parse_memo(reference: &str) -> Result<Memo> {
    reference.parse().map_err(Error::for_parameter("reference"))
}

impl Request {
    /// Returns what the request takes from the account's balance if it is applied.
    pub(super) fn get_debit(&self) -> Amount {
        if let Self::Transfer { amount, .. } | Self::Refund { amount: Some(amount), .. } = self { *amount } else { 0 }
    }
}

impl Engine {
    /// Checks what does not depend on the ledger's state, and so can be checked before the node has caught up.
    pub(super) fn validate_request(&self, request: &Request) -> Result<()> {
        match request {
            Request::Transfer { payee, .. } if *payee == self.key => {
                Err(Error::for_parameter("payee")(Rejection::SelfPayment))
            }
            Request::RequestPayment { payer, .. } if *payer == self.key => {
                Err(Error::for_parameter("payer")(Rejection::SelfPayment))
            }
            Request::Split { participants, .. } if participants.len() > MAX_VOTERS => {
                Err(Error::for_parameter("participants")(format!("expected at most {MAX_VOTERS}")))
            }
            Request::Refund { amount, reference, .. } => parse_memo(reference).and(amount.map_or(Ok(()), check_amount)),
            Request::Transfer { amount, reference, .. }
            | Request::RequestPayment { amount, reference, .. }
            | Request::Split { total: amount, reference, .. } => parse_memo(reference).and(check_amount(*amount)),
            Request::Deposit { .. } if self.ledger.genesis().issuer != self.key => {
                Err(Error::PermissionDenied { role: "issuer" })
            }
            Request::Deposit { amount, .. } => check_amount(*amount),
            Request::TopUp { top_up } if top_up.group != *self.ledger.group() => {
                Err(Error::for_parameter("top_up")("it was issued for another group"))
            }
            Request::AppointHost { .. }
            | Request::TopUp { .. }
            | Request::PayRequest { .. }
            | Request::CancelRequest { .. }
            | Request::Dissolve {} => Ok(()),
        }
    }

    /// Builds the operation of `request`, to follow all assigned ones.
    pub(super) fn prepare_operation(&self, request: &Request) -> Result<Operation, Unprepared> {
        Ok(match request {
            Request::Transfer { payee, amount, reference } => {
                let details = TransferDetails { memo: parse_memo(reference)?, ..TransferDetails::default() };
                Operation::Transfer(Transfer::new(self.resolve_account(payee)?, *amount, details))
            }
            Request::Deposit { account, amount } => {
                self.resolve_account(account)?;
                let pending = self.outbox.iter_operations(self.get_final_nonce());
                self.ledger.prepare_deposit(&self.secret_key, *account, *amount, pending)?
            }
            Request::TopUp { top_up } => {
                // A joiner's own account opens earlier in the same run of entries.
                if top_up.deposit.payee != self.key {
                    self.resolve_account(&top_up.deposit.payee)?;
                }
                Operation::Deposit(Box::new(top_up.deposit.clone()))
            }
            Request::AppointHost { account } => {
                self.get_host_account()?;
                Operation::AppointHost(self.resolve_account(account)?)
            }
            Request::RequestPayment { payer, amount, reference } => {
                self.prepare_split(*amount, &[Participant { account: *payer, weight: 1 }], parse_memo(reference)?)?
            }
            Request::Split { total, participants, reference } => {
                self.prepare_split(*total, participants, parse_memo(reference)?)?
            }
            Request::PayRequest { position } => {
                Operation::Transfer(self.ledger.prepare_share_payment(*position, self.get_own_id())?)
            }
            Request::CancelRequest { position } => Operation::CancelRequest(*position),
            Request::Refund { position, amount, reference } => {
                self.prepare_refund(*position, *amount, parse_memo(reference)?)?
            }
            Request::Dissolve {} => Operation::Dissolve,
        })
    }

    pub(super) fn resolve_account(&self, key: &PublicKey) -> Result<AccountId, Unprepared> {
        let id = self.ledger.find_account_id(key).ok_or(Error::UnknownAccount(*key))?;
        if self.ledger.is_archived(id) { Err(Unprepared::Archived(id)) } else { Ok(id) }
    }

    /// Returns the request that gives `operation`, if the operation determines it.
    pub(super) fn restate_request(&self, operation: &Operation) -> StoreResult<Option<Request>> {
        Ok(match operation {
            Operation::Transfer(transfer) if transfer.get_purpose() == Purpose::Payment => {
                let (amount, reference) = (transfer.amount, transfer.get_memo().to_owned());
                self.get_account_label(transfer.payee)?.key.map(|payee| Request::Transfer { payee, amount, reference })
            }
            Operation::Deposit(deposit) if deposit.signed_total.series != 0 => {
                Some(Request::TopUp { top_up: TopUp { group: *self.ledger.group(), deposit: (**deposit).clone() } })
            }
            Operation::Deposit(deposit) => Some(Request::Deposit { account: deposit.payee, amount: deposit.amount }),
            Operation::AppointHost(host) => {
                self.get_account_label(*host)?.key.map(|account| Request::AppointHost { account })
            }
            _ => None,
        })
    }
}
