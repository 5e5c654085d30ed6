//! Translates between clients' requests and the ledger's operations.

use std::borrow::Cow;

use huddle_ledger::PrepareError;
use huddle_store::Result as StoreResult;
use huddle_types::{
    AccountId, Amount, LogRecord, MAX_AMOUNT, MAX_VOTERS, Memo, Name, Operation, Position, PublicKey, PurchaseTerms,
    Purpose, Rejection, TopUp, Transfer, TransferDetails,
};

use super::Engine;
use crate::outbox::Intent;
use crate::{Error, Guest, Request, Result, SubmissionView};

/// Why a request has no operation yet.
pub(super) enum Unprepared {
    /// These accounts must be revived first.
    Archived(Vec<AccountId>),
    /// The refunded payment at this position is missing, or has no proof in a checkpoint yet.
    Unproven(Position),
    /// The amount depends on the result of an earlier refund, or the signed total on that of an earlier deposit.
    EarlierEntry,
    /// A payment's draws depend on the result of an earlier entry.
    UndeterminedDraws,
    /// A payment waits for the group's clock, an earlier purchase or returned ticket value.
    Waiting,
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
            PrepareError::Archived(account) => Self::Archived(vec![account]),
            PrepareError::ProofNeeded(position) => Self::Unproven(position),
            error => Self::Invalid(error.into()),
        }
    }
}

pub(super) fn check_amount(amount: Amount) -> Result<()> {
    if (1..=MAX_AMOUNT).contains(&amount) {
        return Ok(());
    }
    Err(Error::for_parameter("amount")(if amount == 0 {
        "it is zero; enter an amount above zero"
    } else {
        "it is too large; enter a smaller amount"
    }))
}

fn parse_memo(reference: &str) -> Result<Memo> {
    reference.parse().map_err(Error::for_parameter("reference"))
}

fn parse_guests(guests: &[Guest]) -> Result<Vec<(Name, u32)>> {
    let parse_guest = |guest: &Guest| Name::parse_required(&guest.name).map(|name| (name, guest.weight));
    guests.iter().map(parse_guest).collect::<Result<_, _>>().map_err(Error::for_parameter("guests"))
}

impl Engine {
    /// Returns what `request`, which has no nonce yet, takes from the account's balance if it is applied.
    pub(super) fn estimate_debit(&self, request: &Request) -> Amount {
        match *request {
            Request::Transfer { amount, .. }
            | Request::Purchase { amount, .. }
            | Request::Refund { amount: Some(amount), .. } => amount,
            Request::PayRequest { position } => self.find_own_share(position).unwrap_or(0),
            Request::Refund { position, amount: None, .. } => {
                self.store.get_record(position).ok().flatten().map_or(0, |record| {
                    let amount = record.as_applied_transfer().map_or(0, |(_, payment)| payment.amount);
                    amount.saturating_sub(self.find_refunded_amount(position, &record).ok().flatten().unwrap_or(0))
                })
            }
            _ => 0,
        }
    }

    /// Returns what the result `view`, which clients do not see yet, takes from the account's balance.
    pub(super) fn get_unreported_debit(&self, view: &SubmissionView) -> Amount {
        let record = view.position.and_then(|position| self.store.get_record(position).ok().flatten());
        let debit = record.as_ref().and_then(LogRecord::as_entry).map(|entry| entry.operation.get_debit());
        debit.unwrap_or_else(|| self.estimate_debit(&view.request))
    }

    /// Checks what does not depend on the ledger's state, and so can be checked before the node has caught up.
    pub(super) fn validate_request(&self, request: &Request) -> Result<()> {
        match request {
            Request::Purchase { timeout_s: Some(timeout_s), .. }
                if !(Request::MIN_PURCHASE_TIMEOUT_S..=PurchaseTerms::MAX_TIMEOUT_S).contains(timeout_s) =>
            {
                let range = format!("{} to {}", Request::MIN_PURCHASE_TIMEOUT_S, PurchaseTerms::MAX_TIMEOUT_S);
                Err(Error::for_parameter("timeout_s")(format!("expected {range} seconds, got {timeout_s}")))
            }
            Request::Purchase { ticket: Some(key), .. }
                if self.list_accepted_tickets().iter().all(|held| held.bearer.ticket.key != *key) =>
            {
                Err(Error::for_parameter("ticket")(format!(
                    "this device holds no ticket {key} that this group accepts"
                )))
            }
            Request::Transfer { payee, .. } | Request::Purchase { payee, .. } if *payee == self.key => {
                Err(Error::for_parameter("payee")(Rejection::SelfPayment))
            }
            // The shares would be paid to the device's own account, which is not the vendor's.
            Request::RequestPayment { .. }
            | Request::Split { .. }
            | Request::SplitAmongAll { .. }
            | Request::SplitWithGuests { .. }
                if self.get_vendor_key().is_some()
                    && self.key != self.ledger.genesis().founder
                    && !self.is_customer() =>
            {
                Err(Error::PermissionDenied { role: "till" })
            }
            Request::RequestPayment { payer, .. } if *payer == self.key => {
                Err(Error::for_parameter("payer")(Rejection::SelfPayment))
            }
            Request::Split { participants, .. } | Request::SplitWithGuests { participants, .. }
                if participants.len() > MAX_VOTERS =>
            {
                Err(Error::for_parameter("participants")(format!("expected at most {MAX_VOTERS}")))
            }
            Request::SplitWithGuests { .. } | Request::Carry { .. } if self.is_customer() => {
                Err(Error::PermissionDenied { role: "member" })
            }
            Request::SplitWithGuests { total, guests, reference, .. } => {
                parse_guests(guests).and(parse_memo(reference)).and(check_amount(*total))
            }
            // A larger one would fit no event, and so would block the account's later entries.
            Request::Carry { entry } => Ok(huddle_ledger::check_carried_size(entry).map_err(PrepareError::from)?),
            Request::Refund { amount, reference, .. } => parse_memo(reference).and(amount.map_or(Ok(()), check_amount)),
            Request::Transfer { amount, reference, .. }
            | Request::Purchase { amount, reference, .. }
            | Request::RequestPayment { amount, reference, .. }
            | Request::SplitAmongAll { total: amount, reference }
            | Request::Split { total: amount, reference, .. } => parse_memo(reference).and(check_amount(*amount)),
            Request::Deposit { .. } if self.ledger.genesis().issuer != self.key => {
                Err(Error::PermissionDenied { role: "issuer" })
            }
            Request::Deposit { amount, .. } => check_amount(*amount),
            Request::TopUp { top_up } if top_up.group != *self.ledger.group() => {
                Err(Error::for_parameter("top_up")("it was issued for another group; redeem it there"))
            }
            Request::TopUp { top_up } => {
                top_up.check_currency(&self.ledger.genesis().currency).map_err(Error::for_parameter("top_up"))
            }
            Request::AppointHost { .. }
            | Request::PayRequest { .. }
            | Request::CancelRequest { .. }
            | Request::Dissolve {} => Ok(()),
        }
    }

    /// Returns what the new `request` means now. The user selected some of its accounts by `names`.
    pub(super) fn build_intent(&self, request: &Request, names: &[String]) -> Result<Intent> {
        let mut intent = Intent::new(request, &self.ledger, &self.key, || self.list_joining_members());
        if !names.is_empty() {
            let (keys, mut accounts) = (request.list_account_keys(), Vec::new());
            for id in keys.iter().filter_map(|key| self.ledger.find_account_id(key)) {
                accounts.extend(self.find_account_state(id)?.map(Cow::into_owned));
            }
            let result = names.iter().try_for_each(|name| intent.require_name(name, &accounts));
            result.map_err(|error| if accounts.len() < keys.len() { Error::NotCaughtUp } else { error })?;
        }
        Ok(intent)
    }

    /// Builds the operation of `request`, to follow all assigned ones.
    pub(super) fn prepare_operation(&self, request: &Request) -> Result<Operation, Unprepared> {
        if !self.has_ledger()
            && !self.is_customer()
            && !matches!(request, Request::Transfer { .. } | Request::TopUp { .. })
        {
            return Err(Error::NotCaughtUp.into());
        }
        Ok(match request {
            Request::Transfer { payee, amount, reference } | Request::Purchase { payee, amount, reference, .. } => {
                let details = TransferDetails { memo: parse_memo(reference)?, ..TransferDetails::default() };
                Operation::Transfer(Transfer::new(self.resolve_account(payee)?, *amount, details))
            }
            Request::Deposit { account, amount } => {
                self.resolve_account(account)?;
                // The group rejects a total that includes a rejected deposit. Only another payee can close between two entries.
                let may_be_rejected = *account != self.key || self.predict_own_balance() > MAX_AMOUNT.into();
                if may_be_rejected && self.outbox.has_issuer_deposit(self.get_final_nonce(), account) {
                    return Err(Unprepared::EarlierEntry);
                }
                let pending = self.outbox.iter_operations(self.get_final_nonce());
                self.ledger.prepare_deposit(&self.secret_key, *account, *amount, pending)?
            }
            Request::TopUp { top_up } if self.ledger.holds_locked_takings(&top_up.deposit.payee) => {
                let cause = "its account opened this stall and holds its takings, so it cannot spend a top-up";
                return Err(Error::for_parameter("top_up")(cause).into());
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
                self.prepare_payment_request(payer, *amount, parse_memo(reference)?)?
            }
            Request::Split { total, participants, reference } => {
                self.prepare_split(*total, participants, &[], parse_memo(reference)?)?
            }
            Request::SplitWithGuests { total, participants, guests, reference } => {
                self.prepare_split(*total, participants, &parse_guests(guests)?, parse_memo(reference)?)?
            }
            Request::Carry { entry } => Operation::Carried(Box::new(entry.clone())),
            Request::SplitAmongAll { total, reference } => {
                self.prepare_split_among_all(*total, parse_memo(reference)?)?
            }
            Request::PayRequest { position } => {
                Operation::Transfer(self.ledger.prepare_share_payment(*position, self.get_own_id())?)
            }
            Request::CancelRequest { position } => self.require_active_parties(Operation::CancelRequest(*position))?,
            Request::Refund { position, amount, reference } => {
                self.prepare_refund(*position, *amount, parse_memo(reference)?)?
            }
            Request::Dissolve {} => Operation::Dissolve,
        })
    }

    /// Returns `operation` unless it names archived accounts.
    pub(super) fn require_active_parties(&self, operation: Operation) -> Result<Operation, Unprepared> {
        let accounts = self.ledger.list_archived_parties(self.get_own_id(), &operation);
        if accounts.is_empty() { Ok(operation) } else { Err(Unprepared::Archived(accounts)) }
    }

    fn resolve_account(&self, key: &PublicKey) -> Result<AccountId, Unprepared> {
        if !self.has_ledger()
            && let Some(id) = self.catch_up.find_trusted_account(key)
        {
            return Ok(id);
        }
        let id = self.ledger.find_account_id(key).ok_or(Error::UnknownAccount(*key))?;
        if self.ledger.is_archived(id) { Err(Unprepared::Archived(vec![id])) } else { Ok(id) }
    }

    /// Returns the request that gives `operation`, if the operation determines it.
    pub(super) fn restate_request(&self, operation: &Operation) -> StoreResult<Option<Request>> {
        if let Some(transfer) = operation.as_transfer().filter(|transfer| transfer.get_purpose() == Purpose::Payment) {
            let (amount, reference) = (transfer.amount, transfer.get_memo().to_owned());
            return Ok(self.get_account_label(transfer.payee)?.key.map(|payee| Request::Transfer {
                payee,
                amount,
                reference,
            }));
        }
        Ok(match operation {
            Operation::Deposit(deposit) if deposit.signed_total.series != 0 => Some(Request::TopUp {
                top_up: TopUp { group: *self.ledger.group(), deposit: (**deposit).clone(), currency: None },
            }),
            Operation::Deposit(deposit) => Some(Request::Deposit { account: deposit.payee, amount: deposit.amount }),
            Operation::AppointHost(host) => {
                self.get_account_label(*host)?.key.map(|account| Request::AppointHost { account })
            }
            _ => None,
        })
    }
}
