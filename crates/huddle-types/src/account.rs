//! The state of one account, with the signatures that justify its balance.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::extension::{self, Extensible, define_extensible_encoding};
use crate::{
    AccountId, Amount, Balance, DebitEvidence, DepositTotal, EntryDigest, ForkProof, GroupId, Hash, Height, Name,
    Nonce, Position, PublicKey, SignedRange, Ticket,
};

define_byte_array!(
    /// A short hash, salted with the group id. A collision can refuse a join or a draw, and can never move money.
    Fingerprint,
    5
);

impl Fingerprint {
    /// Returns the fingerprint in `group` of a key's or a hash's `bytes`.
    pub fn compute(group: &GroupId, bytes: &[u8; 32]) -> Self {
        Self(Hash::compute("huddle/fingerprint", &(group, bytes)).truncate())
    }
}

/// A key with a balance and a nonce.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Account {
    /// The account's number in its group.
    pub id: AccountId,
    /// The key that signs its entries.
    pub key: PublicKey,
    /// Its display name.
    pub name: Name,
    /// Whether it can pay.
    pub status: AccountStatus,
    /// Its final balance.
    pub balance: Balance,
    /// The nonce of its next entry.
    pub next_nonce: Nonce,
    /// The digest of its entries below `next_nonce`.
    pub entry_digest: EntryDigest,
    /// The sum of its applied transfers.
    pub spent_total: Amount,
    /// Its signature over a total of at least `spent_total`; `None` before its first transfer.
    pub debit_evidence: Option<DebitEvidence>,
    /// The latest total of each series of deposits, by increasing series.
    pub deposits: Vec<DepositTotal>,
    /// What it drew from each ticket.
    pub draws: Vec<TicketDraws>,
    /// How much of each of its latest refunded payments came back, by the payment's position.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    pub refunds: BTreeMap<Position, Amount>,
    /// The fingerprints of the invite and the tickets that it used. No other account can use them.
    pub credentials: Vec<Fingerprint>,
    /// The number of log records that involve it, with which a returning member checks that it fetched them all.
    pub record_count: u64,
    /// A hash chain over those records and their positions, except `Archived` records. It is zero before the first.
    pub history_digest: Hash,
    /// The height at the latest of those records.
    pub last_active_height: Height,
    /// The state that version 2 lacks.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub extension: AccountExtension,
}

/// The version-3 state of an account. The default takes no bytes, and is the only value in a version-2 group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountExtension {
    /// Whether a ticket opened the account in a group whose ticket holders do not vote.
    pub is_customer: bool,
    /// What the account's tickets got back, by ticket key.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    pub ticket_returns: BTreeMap<PublicKey, TicketReturns>,
}

/// The value that one account gave back to one ticket.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketReturns {
    /// The part of its draws that refunds returned.
    pub refunded: Amount,
    /// The highest end of a draw in a rejected entry.
    pub rejected_end: Amount,
}

/// The bit of an encoded [`Account::id`] that marks an extension.
const EXTENSION_MARKER: u32 = 1 << 31;

impl Extensible for Account {
    type Extension = AccountExtension;

    fn split_extension(&self) -> Option<(Self, AccountExtension)> {
        (self.extension != AccountExtension::default())
            .then(|| (Self { id: AccountId(self.id.0 | EXTENSION_MARKER), ..self.clone() }, self.extension.clone()))
    }

    fn has_marker(&self) -> bool {
        self.id.0 & EXTENSION_MARKER != 0
    }

    fn join_extension(self, extension: AccountExtension) -> Self {
        Self { id: AccountId(self.id.0 & !EXTENSION_MARKER), extension, ..self }
    }
}

define_extensible_encoding!(Account);

impl Account {
    /// Returns an open account with no history.
    pub fn new(id: AccountId, key: PublicKey, name: Name) -> Self {
        Self {
            id,
            key,
            name,
            status: AccountStatus::Open,
            balance: 0,
            next_nonce: 0,
            entry_digest: EntryDigest::INITIAL,
            spent_total: 0,
            debit_evidence: None,
            deposits: Vec::new(),
            draws: Vec::new(),
            refunds: BTreeMap::new(),
            credentials: Vec::new(),
            record_count: 0,
            history_digest: Hash::ZERO,
            last_active_height: 0,
            extension: AccountExtension::default(),
        }
    }

    /// Returns whether the account has neither left nor been expelled.
    pub fn is_open(&self) -> bool {
        self.status == AccountStatus::Open
    }

    /// Returns whether a fork proof closed the account.
    pub fn is_expelled(&self) -> bool {
        matches!(self.status, AccountStatus::Expelled(_))
    }

    /// Returns the sum of its deposits in `series`.
    pub fn get_series_total(&self, series: u64) -> Amount {
        self.deposits.iter().find(|deposit| deposit.series == series).map_or(0, |deposit| deposit.total)
    }

    /// Returns the ranges that it drew from the ticket with `ticket_key`.
    pub fn get_drawn_ranges(&self, ticket_key: &PublicKey) -> &[SignedRange] {
        self.draws.iter().find(|drawn| drawn.ticket.key == *ticket_key).map_or(&[], |drawn| &drawn.ranges)
    }

    /// Returns what it gave back to the ticket with `ticket_key`.
    pub fn get_ticket_returns(&self, ticket_key: &PublicKey) -> TicketReturns {
        self.extension.ticket_returns.get(ticket_key).copied().unwrap_or_default()
    }

    /// Returns the offset of that ticket below which a version-3 group credits nothing more to this account.
    pub fn get_next_offset(&self, ticket_key: &PublicKey) -> Amount {
        let drawn_end = self.get_drawn_ranges(ticket_key).last().map_or(0, |range| range.end);
        drawn_end.max(self.get_ticket_returns(ticket_key).rejected_end)
    }

    /// Returns its draws on that ticket, less their refunds.
    pub fn get_net_drawn(&self, ticket_key: &PublicKey) -> i128 {
        let drawn: i128 = self.get_drawn_ranges(ticket_key).iter().map(|range| i128::from(range.get_amount())).sum();
        drawn - i128::from(self.get_ticket_returns(ticket_key).refunded)
    }

    /// Returns the sum of its deposits.
    pub fn get_deposited_total(&self) -> i128 {
        self.deposits.iter().map(|deposit| i128::from(deposit.total)).sum()
    }

    /// Returns the sum of its draws, less their refunds.
    pub fn get_drawn_total(&self) -> i128 {
        self.draws
            .iter()
            .map(|drawn| drawn.get_total() - i128::from(self.get_ticket_returns(&drawn.ticket.key).refunded))
            .sum()
    }

    /// Returns the sum of the transfers that it received, including refunds.
    pub fn get_received_total(&self) -> i128 {
        self.get_net_transfers() + i128::from(self.spent_total)
    }

    /// Returns the part of its refunds that went back to its tickets.
    pub fn get_returned_total(&self) -> i128 {
        self.extension.ticket_returns.values().map(|returns| i128::from(returns.refunded)).sum()
    }

    /// Returns the transfers received minus the transfers paid. Over all accounts of a group this sums to zero.
    pub fn get_net_transfers(&self) -> i128 {
        i128::from(self.balance) - self.get_deposited_total() - self.get_drawn_total()
    }
}

/// Whether an account can pay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    /// It can, whether or not it is in the roster.
    Open,
    /// It left, and may join again.
    Left,
    /// It forked, and is closed for good.
    Expelled(Box<ForkProof>),
}

/// The parts of one ticket that one account drew.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketDraws {
    /// The ticket.
    pub ticket: Ticket,
    /// Disjoint ranges in increasing order.
    pub ranges: Vec<SignedRange>,
}

impl TicketDraws {
    /// Returns the sum of the ranges' lengths.
    pub fn get_total(&self) -> i128 {
        self.ranges.iter().map(|range| i128::from(range.get_amount())).sum()
    }
}

/// An account that was moved out of the snapshot, with the Merkle path that ties it to the snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedAccount {
    /// The account's state when it was archived.
    pub account: Account,
    /// The Merkle root of its segment.
    pub segment_root: Hash,
    /// Its index in the segment.
    pub index: u8,
    /// The path from it to `segment_root`.
    pub proof: InclusionProof,
}

/// The sibling hashes from a leaf up to a Merkle root.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InclusionProof(pub Vec<Hash>);
