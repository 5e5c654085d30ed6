//! Decides which operation a client's request becomes, or why it has none yet. It changes nothing.

mod draws;
mod history;
mod kitty;

use std::borrow::Cow;
use std::collections::BTreeSet;

use huddle_catchup::CatchUp;
use huddle_consensus::Consensus;
use huddle_ledger::PrepareError;
use huddle_types::{
    AccountId, Amount, CarriedAction, EntryTag, MAX_AMOUNT, MAX_VOTERS, Memo, Name, Operation, Position, PublicKey,
    PurchaseTerms, Rejection, Transfer, TransferDetails, fold_name,
};

use crate::node_view::NodeView;
use crate::outbox::{ClientRequest, Intent, Outbox};
use crate::pending_pool::exchange::can_hold_entries;
use crate::unordered::list_joining_members;
use crate::{Error, Guest, Request, Result, TicketStore};

/// Why a request has no operation yet.
pub(crate) enum Unprepared {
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

pub(crate) fn check_amount(amount: Amount) -> Result<()> {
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
    let guests: Vec<_> =
        guests.iter().map(parse_guest).collect::<Result<_, _>>().map_err(Error::for_parameter("guests"))?;
    let mut names = BTreeSet::new();
    match guests.iter().find(|(name, _)| !names.insert(fold_name(name.as_str()))) {
        Some((name, _)) => Err(Error::for_parameter("guests")(format!(
            "{:?} is listed twice, because case and spacing do not distinguish guests",
            name.as_str()
        ))),
        None => Ok(guests),
    }
}

/// What the planner needs from outside the replica and the outbox.
#[derive(Clone, Copy)]
pub(crate) struct PlannerInputs<'a> {
    /// Knows the accounts of the pinned roster before the node has a ledger.
    pub catch_up: &'a CatchUp,
    pub ticket_store: Option<&'a dyn TicketStore>,
    /// The group's clock, if it is known.
    pub clock_s: Option<u32>,
    /// Whether ticket value is due back, and its evidence is not saved.
    pub is_return_delayed: bool,
}

/// Plans each operation to follow the entries in `outbox`.
#[derive(Clone, Copy)]
pub(crate) struct Planner<'a> {
    pub node: NodeView<'a>,
    pub outbox: &'a Outbox,
    pub inputs: PlannerInputs<'a>,
}

impl<'a> Planner<'a> {
    /// Returns what `request`, which has no nonce yet, takes from the account's balance if it is applied.
    pub fn estimate_debit(&self, request: &Request) -> Amount {
        match *request {
            Request::Transfer { amount, .. }
            | Request::Purchase { amount, .. }
            | Request::Refund { amount: Some(amount), .. } => amount,
            Request::PayRequest { position } => self.find_own_share(position).unwrap_or(0),
            Request::Refund { position, amount: None, .. } => {
                self.node.store.get_record(position).ok().flatten().map_or(0, |record| {
                    let amount = record.as_applied_transfer().map_or(0, |(_, payment)| payment.amount);
                    amount.saturating_sub(self.node.find_refunded_amount(position, &record).ok().flatten().unwrap_or(0))
                })
            }
            _ => 0,
        }
    }

    /// Checks what does not depend on the ledger's state, and so can be checked before the node has caught up.
    pub fn validate_request(&self, request: &Request) -> Result<()> {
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
            Request::Transfer { payee, .. } | Request::Purchase { payee, .. } if *payee == self.node.key => {
                Err(Error::for_parameter("payee")(Rejection::SelfPayment))
            }
            // The shares would be paid to the device's own account, which is not the vendor's.
            Request::RequestPayment { .. }
            | Request::Split { .. }
            | Request::SplitAmongAll { .. }
            | Request::SplitWithGuests { .. }
                if self.node.get_vendor_key().is_some()
                    && self.node.key != self.node.ledger.genesis().founder
                    && !self.node.is_customer() =>
            {
                Err(Error::PermissionDenied { role: "till" })
            }
            Request::RequestPayment { payer, .. } if *payer == self.node.key => {
                Err(Error::for_parameter("payer")(Rejection::SelfPayment))
            }
            Request::Split { participants, .. } | Request::SplitWithGuests { participants, .. }
                if participants.len() > MAX_VOTERS =>
            {
                Err(Error::for_parameter("participants")(format!("expected at most {MAX_VOTERS}")))
            }
            Request::SplitWithGuests { .. } | Request::Carry { .. } if self.node.is_customer() => {
                Err(Error::PermissionDenied { role: "member" })
            }
            Request::SplitWithGuests { total, guests, reference, .. } => {
                parse_guests(guests).and(parse_memo(reference)).and(check_amount(*total))
            }
            Request::Carry { entry } if entry.origin.tag == EntryTag::NONE => {
                Err(Error::for_parameter("entry")("its origin has no tag; pass a request that the node has built"))
            }
            Request::Carry { entry }
                if entry.action != CarriedAction::Cancel
                    && self.node.ledger.genesis().get_lineage().generation == 0 =>
            {
                Err(Error::for_parameter("entry")("it is a copy, and this group continues no other"))
            }
            // A larger one would fit no event, and so would block the account's later entries.
            Request::Carry { entry } => Ok(huddle_ledger::check_carried_size(entry).map_err(PrepareError::from)?),
            Request::Refund { amount, reference, .. } => parse_memo(reference).and(amount.map_or(Ok(()), check_amount)),
            Request::Transfer { amount, reference, .. }
            | Request::Purchase { amount, reference, .. }
            | Request::RequestPayment { amount, reference, .. }
            | Request::SplitAmongAll { total: amount, reference }
            | Request::Split { total: amount, reference, .. } => parse_memo(reference).and(check_amount(*amount)),
            Request::Deposit { .. } if self.node.ledger.genesis().issuer != self.node.key => {
                Err(Error::PermissionDenied { role: "issuer" })
            }
            Request::Deposit { amount, .. } => check_amount(*amount),
            Request::TopUp { top_up } if top_up.group != *self.node.ledger.group() => {
                Err(Error::for_parameter("top_up")("it was issued for another group; redeem it there"))
            }
            Request::TopUp { top_up } => {
                top_up.check_currency(&self.node.ledger.genesis().currency).map_err(Error::for_parameter("top_up"))
            }
            Request::AppointHost { .. }
            | Request::PayRequest { .. }
            | Request::CancelRequest { .. }
            | Request::Dissolve {} => Ok(()),
        }
    }

    /// Returns what the new `request` means now. The user selected some of its accounts by `names`.
    pub fn build_intent(&self, request: &Request, names: &[String], consensus: &Consensus) -> Result<Intent> {
        let mut intent = Intent::new(request, self.node.ledger, &self.node.key, || {
            list_joining_members(consensus, self.node.ledger)
        });
        if !names.is_empty() {
            let (keys, mut accounts) = (request.list_account_keys(), Vec::new());
            for id in keys.iter().filter_map(|key| self.node.ledger.find_account_id(key)) {
                accounts.extend(self.node.find_account_state(id)?.map(Cow::into_owned));
            }
            let result = names.iter().try_for_each(|name| intent.require_name(name, &accounts));
            result.map_err(|error| if accounts.len() < keys.len() { Error::NotCaughtUp } else { error })?;
        }
        Ok(intent)
    }

    /// Builds the operation of `request`, to follow all assigned ones.
    pub fn prepare_operation(&self, request: &Request) -> Result<Operation, Unprepared> {
        if !self.node.has_ledger()
            && !self.node.is_customer()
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
                let may_be_rejected = *account != self.node.key || self.predict_own_balance() > MAX_AMOUNT.into();
                // Without a quorum, only a signed deposit reaches the other members.
                let can_wait = !(self.node.progress.is_stalled(self.node.now)
                    && can_hold_entries(self.node)
                    && self.outbox.have_deposits_equal_conditions(account));
                if may_be_rejected && can_wait && self.outbox.has_issuer_deposit(self.node.get_final_nonce(), account) {
                    return Err(Unprepared::EarlierEntry);
                }
                let pending = self.outbox.iter_operations(self.node.get_final_nonce());
                self.node.ledger.prepare_deposit(self.node.secret_key, *account, *amount, pending)?
            }
            Request::TopUp { top_up } if self.node.ledger.holds_locked_takings(&top_up.deposit.payee) => {
                let cause = "its account opened this stall and holds its takings, so it cannot spend a top-up";
                return Err(Error::for_parameter("top_up")(cause).into());
            }
            Request::TopUp { top_up } => {
                // A joiner's own account opens earlier in the same run of entries.
                if top_up.deposit.payee != self.node.key {
                    self.resolve_account(&top_up.deposit.payee)?;
                }
                Operation::Deposit(Box::new(top_up.deposit.clone()))
            }
            Request::AppointHost { account } => {
                self.node.get_host_account()?;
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
                Operation::Transfer(self.node.ledger.prepare_share_payment(*position, self.node.get_own_id())?)
            }
            Request::CancelRequest { position } => self.require_active_parties(Operation::CancelRequest(*position))?,
            Request::Refund { position, amount, reference } => {
                self.prepare_refund(*position, *amount, parse_memo(reference)?)?
            }
            Request::Dissolve {} => Operation::Dissolve,
        })
    }

    /// Returns `operation` unless it names archived accounts.
    pub fn require_active_parties(&self, operation: Operation) -> Result<Operation, Unprepared> {
        let accounts = self.node.ledger.list_archived_parties(self.node.get_own_id(), &operation);
        if accounts.is_empty() { Ok(operation) } else { Err(Unprepared::Archived(accounts)) }
    }

    fn resolve_account(&self, key: &PublicKey) -> Result<AccountId, Unprepared> {
        if !self.node.has_ledger()
            && let Some(id) = self.inputs.catch_up.find_trusted_account(key)
        {
            return Ok(id);
        }
        let id = self.node.ledger.find_account_id(key).ok_or(Error::UnknownAccount(*key))?;
        if self.node.ledger.is_archived(id) { Err(Unprepared::Archived(vec![id])) } else { Ok(id) }
    }

    /// Returns the amount of this account's unpaid share of the request at `position`.
    pub fn find_own_share(&self, position: Position) -> Option<Amount> {
        let shares = &self.node.ledger.get_open_request(position)?.request.shares;
        shares.iter().find(|share| Some(share.debtor) == self.node.own_account).map(|share| share.amount)
    }

    /// Returns why `request` is invalid by this node's present ledger and tickets.
    pub fn predict_refusal(&self, request: &Request) -> Option<Error> {
        let result = self.prepare_operation(request).and_then(|operation| self.check_ticket_funds(request, &operation));
        if let Err(Unprepared::Invalid(error)) = result { Some(error) } else { None }
    }

    pub fn has_pending_leave(&self) -> bool {
        crate::membership::has_pending_leave(self.node, self.outbox)
    }

    /// Returns whether this customer signs and sends a payment while it fetches the ledger, because the stall has
    /// answered. The payee is in the genesis record. The entries name the digest of those that precede them, so they have
    /// no effect if the account has a history that this store lacks.
    ///
    /// An invited newcomer does the same once the roster that its invite pins has shown the payee's account.
    pub fn can_pay_before_sync(&self, has_clock_answer: bool) -> bool {
        let is_signed = self.outbox.iter_operations(self.node.get_final_nonce()).any(|entry| entry.get_debit() > 0);
        if !self.node.has_ledger() && !self.node.is_customer() {
            let has_known_payee = |client: &ClientRequest| match &client.request {
                Request::Transfer { payee, .. } => self.inputs.catch_up.find_trusted_account(payee).is_some(),
                _ => false,
            };
            return !self.node.status.is_restored
                && self.node.key != self.node.ledger.genesis().founder
                && (is_signed || self.outbox.iter_requests().any(has_known_payee))
                && self.list_accepted_tickets().is_empty();
        }
        let is_answered = self.outbox.get_request_count() > 0 && has_clock_answer;
        (is_signed || is_answered)
            && self.node.is_customer()
            && (!self.node.has_ledger() || self.node.status.is_verified)
    }
}
