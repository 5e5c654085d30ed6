//! The records of a group's log.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, ArchivedAccount, Balance, DoubleDrawProof, EntryTag, Epoch, ForkProof, Genesis, Nonce,
    Operation, Rejection, RemovalReason, SaleRecord, TicketRevocation, TimestampMs, Transfer, VoterId,
};

/// The index of a record in the log, from 0.
pub type Position = u64;

/// One element of the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    /// The record's time, which is for display only: see [`Self::get_time_ms`] and [`Self::encode_time`].
    pub elapsed_s: u32,
    /// What happened.
    pub body: RecordBody,
}

/// The content of a [`LogRecord`]. Only an applied transfer, sale or refund, `Funded`, `RefundFunded` and `Returned`
/// change balances.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordBody {
    /// An account entry and its result.
    Entry(EntryRecord),
    /// The issuer's money entered the group. It follows the entry with the deposit or draw.
    Funded {
        /// The credited account.
        account: AccountId,
        /// The credit.
        amount: Amount,
        /// How the money entered.
        source: FundingSource,
    },
    /// An account closed. It follows the `Leave` entry.
    Left {
        /// The closed account.
        account: AccountId,
        /// Its closing balance.
        balance: Balance,
    },
    /// A voter is in the roster from the next block on.
    VoterAdded {
        /// The first epoch with the voter.
        epoch: Epoch,
        /// Its new id.
        voter: VoterId,
        /// Its account.
        account: AccountId,
    },
    /// A voter is out of the roster from the next block on.
    VoterRemoved {
        /// The first epoch without the voter.
        epoch: Epoch,
        /// Its retired id.
        voter: VoterId,
        /// Its account.
        account: AccountId,
        /// Why it was removed.
        reason: RemovalReason,
    },
    /// A fork proof closed an account.
    Expelled {
        /// The forker.
        account: AccountId,
        /// The evidence.
        proof: Box<ForkProof>,
    },
    /// The group refuses this ticket from now on.
    TicketBlocked(Box<DoubleDrawProof>),
    /// A dormant account left the snapshot. The content is what [`crate::Item::Revive`] and statements need.
    Archived(Box<ArchivedAccount>),
    /// An archived account returned to the snapshot.
    Revived(AccountId),
    /// The order ended. No later entry has an effect or a result.
    Dissolved,
    /// A stall's takings covered a refund that one of its hosts signed. It follows the entry with the refund.
    RefundFunded {
        /// The debited account, which received the refunded payment.
        takings: AccountId,
        /// The credited account, which signed the refund.
        host: AccountId,
        /// The amount of the refund.
        amount: Amount,
    },
    /// This account became a host because the last one left or was expelled.
    HostAppointed(AccountId),
    /// A refund went from its payee's balance back to the tickets that had funded the payment. It follows the refund.
    Returned {
        /// The debited account.
        account: AccountId,
        /// The debit.
        amount: Amount,
    },
    /// The group refuses this ticket from now on, by its issuer's order.
    TicketRevoked(Box<TicketRevocation>),
    /// One share of a payment request was withdrawn or declined. It follows the entry, in the other party's history.
    ShareCancelled {
        /// The position of the request.
        request: Position,
        /// The account that cancelled the share.
        sender: AccountId,
        /// The other party.
        counterparty: AccountId,
        /// The amount of the share.
        amount: Amount,
        /// Whether `sender` made the request. Otherwise it is the debtor.
        is_withdrawal: bool,
    },
    /// A request of a customer without an account, and its result. An applied one credits the takings.
    Sale(Box<SaleRecord>),
}

/// How money enters a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FundingSource {
    /// A deposit or top-up.
    Deposit,
    /// A draw on a ticket.
    Ticket,
}

/// An executed account entry. It consumed its nonce whatever its result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRecord {
    /// The account that signed it.
    pub account: AccountId,
    /// Its nonce.
    pub nonce: Nonce,
    /// Its tag, exactly as signed.
    pub tag: EntryTag,
    /// Its content, exactly as signed.
    pub operation: Operation,
    /// `None` if it was applied.
    pub rejection: Option<Rejection>,
}

impl LogRecord {
    /// Returns the record's wall-clock time.
    pub fn get_time_ms(&self, genesis: &Genesis) -> TimestampMs {
        if genesis.is_v3() {
            u64::from(self.elapsed_s.wrapping_add((genesis.created_ms / 1000) as u32)) * 1000
        } else {
            genesis.created_ms.saturating_add(u64::from(self.elapsed_s) * 1000)
        }
    }

    /// Returns the `elapsed_s` of a record at `time_ms`: the seconds since the group's creation. From version 3 they
    /// wrap around, because the founder's clock may have been ahead.
    pub fn encode_time(genesis: &Genesis, time_ms: TimestampMs) -> u32 {
        let convert_to_seconds = |time_ms: TimestampMs| (time_ms / 1000).try_into().unwrap_or(u32::MAX);
        if genesis.is_v3() {
            convert_to_seconds(time_ms).wrapping_sub((genesis.created_ms / 1000) as u32)
        } else {
            convert_to_seconds(time_ms.saturating_sub(genesis.created_ms))
        }
    }

    /// Returns the account entry, if this record is one.
    pub fn as_entry(&self) -> Option<&EntryRecord> {
        if let RecordBody::Entry(entry) = &self.body { Some(entry) } else { None }
    }

    /// Returns the sale request and its result, if this record is one.
    pub fn as_sale_record(&self) -> Option<&SaleRecord> {
        if let RecordBody::Sale(sale) = &self.body { Some(sale) } else { None }
    }

    /// Returns the reason if this record is a rejected entry or sale request.
    pub fn get_rejection(&self) -> Option<Rejection> {
        self.as_entry().and_then(|entry| entry.rejection).or_else(|| self.as_sale_record()?.rejection)
    }

    /// Returns the payer and the transfer, if this record is an applied transfer.
    pub fn as_applied_transfer(&self) -> Option<(AccountId, &Transfer)> {
        let entry = self.as_entry().filter(|entry| entry.rejection.is_none())?;
        Some((entry.account, entry.operation.as_transfer()?))
    }

    /// Returns whether this record is an applied payment to the takings of the stall of `genesis`.
    pub fn is_sale(&self, genesis: &Genesis) -> bool {
        self.as_sale_record().is_some_and(|sale| sale.rejection.is_none())
            || self.as_applied_transfer().is_some_and(|(_, transfer)| {
                Some(transfer.payee) == genesis.get_takings_account() && transfer.get_original().is_none()
            })
    }

    /// Returns the distinct accounts in whose history this record belongs. [`crate::Account::record_count`] counts
    /// by this function.
    pub fn get_involved_accounts(&self) -> Vec<AccountId> {
        match &self.body {
            RecordBody::Entry(entry) => entry.get_involved_accounts(),
            RecordBody::Funded { account, .. }
            | RecordBody::Returned { account, .. }
            | RecordBody::ShareCancelled { counterparty: account, .. }
            | RecordBody::Left { account, .. }
            | RecordBody::VoterAdded { account, .. }
            | RecordBody::VoterRemoved { account, .. }
            | RecordBody::Expelled { account, .. }
            | RecordBody::HostAppointed(account)
            | RecordBody::Revived(account) => vec![*account],
            RecordBody::RefundFunded { takings, host, .. } => vec![*takings, *host],
            RecordBody::Sale(_) => vec![AccountId(0)],
            RecordBody::Archived(archived) => vec![archived.account.id],
            RecordBody::TicketBlocked(_) | RecordBody::TicketRevoked(_) | RecordBody::Dissolved => Vec::new(),
        }
    }
}

impl EntryRecord {
    fn get_involved_accounts(&self) -> Vec<AccountId> {
        let mut accounts = vec![self.account];
        match (&self.operation, self.rejection) {
            // The ledger checks these three first, so with any other result the payee is a distinct active account.
            (_, Some(Rejection::UnknownAccount | Rejection::AccountArchived | Rejection::SelfPayment)) => {}
            (Operation::AppointHost(host), None) => accounts.push(*host),
            (Operation::SaleRefund(_), None) => accounts.push(AccountId(0)),
            (operation, rejection) => {
                accounts.extend(operation.as_transfer().map(|transfer| transfer.payee));
                let request = operation.as_request().filter(|_| rejection.is_none());
                accounts.extend(request.iter().flat_map(|request| &request.shares).map(|share| share.debtor));
            }
        }
        accounts.dedup();
        accounts
    }
}
