//! The record that founds a group.

use serde::{Deserialize, Serialize};

use crate::extension::{self, Extensible, define_extensible_encoding};
use crate::{
    AccountId, Amount, Credential, Currency, DirectVerifier, GroupId, GroupKey, Hash, MAX_AMOUNT, MAX_VOTERS, Name,
    PublicKey, Roster, Ticket, TimestampMs, VendorProof, Voter, VoterId,
};

/// Starts a salt that commits to the group key. A random salt has this prefix with probability 2^-40.
const KEY_COMMITMENT_PREFIX: &[u8] = b"keyed";
/// The same in a failover stall.
const FAILOVER_PREFIX: &[u8; KEY_COMMITMENT_PREFIX.len()] = b"spare";

/// A group's immutable parameters. Its hash is the [`GroupId`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Genesis {
    /// Distinguishes groups with equal parameters: random bytes, or the result of [`Self::compute_key_commitment`].
    pub salt: [u8; 16],
    /// The founder's wall clock at creation.
    pub created_ms: TimestampMs,
    /// The group's name.
    pub name: Name,
    /// The key of account 0, which is the first voter and the first host.
    pub founder: PublicKey,
    /// The name of account 0.
    pub founder_name: Name,
    /// The key that signs deposits and tickets.
    pub issuer: PublicKey,
    /// The unit of every amount.
    pub currency: Currency,
    /// How far below zero a balance may go.
    pub credit_limit: Amount,
    /// The most that one payment may draw from tickets. In version 2, the most that one ticket may draw in all.
    pub draw_limit: Amount,
    /// Suspension never reduces the roster below this size.
    pub min_voters: u8,
    /// The rules by which the group orders and executes.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub version: GroupVersion,
    /// The parameters that version 2 lacks.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub extension: GenesisExtension,
    /// The most that one ticket may pay this stall in all, less its refunds. Only a [`crate::VendorIdentity`] sets it.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub ticket_cap: Option<Amount>,
}

/// The version of the rules by which a group orders and executes. It never changes after genesis.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GroupVersion {
    /// The rules of release 0.1, and the version of a genesis record without an extension.
    #[default]
    V2,
    /// The rules of release 0.2.
    V3,
    /// The rules of releases 0.3 and 0.4.
    V4,
    /// The rules of every new group.
    V5,
}

/// The parameters of a version-3 group. A version-2 group has the default, which must mean the version-2 behaviour.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenesisExtension {
    /// Present in a stall that was opened with a [`crate::VendorIdentity`].
    pub vendor: Option<Box<VendorProof>>,
    /// Whether an account that a ticket opened may vote. Off by default, because customers who walk off would take the
    /// quorum with them; it suits places where people stay, and spreads trust beyond the staff: journal/who-votes.md.
    pub can_ticket_holders_vote: bool,
}

/// The binary form of `version` and `ticket_cap`. Without a cap it is that of [`GroupVersion`].
#[derive(Serialize, Deserialize)]
pub(crate) enum VersionTag {
    V2,
    V3,
    V4,
    V5,
    CappedV5(Amount),
}

/// The marker is a `min_voters` of 0.
impl Extensible for Genesis {
    type Extension = (VersionTag, u8, GenesisExtension);

    fn split_extension(&self) -> Option<(Self, Self::Extension)> {
        let tag = match self.version {
            GroupVersion::V2 => VersionTag::V2,
            GroupVersion::V3 => VersionTag::V3,
            GroupVersion::V4 => VersionTag::V4,
            GroupVersion::V5 => self.ticket_cap.map_or(VersionTag::V5, VersionTag::CappedV5),
        };
        (self.is_v3() || self.has_marker())
            .then(|| (Self { min_voters: 0, ..self.clone() }, (tag, self.min_voters, self.extension.clone())))
    }

    fn has_marker(&self) -> bool {
        self.min_voters == 0
    }

    fn join_extension(self, (tag, min_voters, extension): Self::Extension) -> Self {
        let (version, ticket_cap) = match tag {
            VersionTag::V2 => (GroupVersion::V2, None),
            VersionTag::V3 => (GroupVersion::V3, None),
            VersionTag::V4 => (GroupVersion::V4, None),
            VersionTag::V5 => (GroupVersion::V5, None),
            VersionTag::CappedV5(cap) => (GroupVersion::V5, Some(cap)),
        };
        Self { min_voters, version, extension, ticket_cap, ..self }
    }
}

define_extensible_encoding!(Genesis);

/// Why a [`Genesis`] cannot found a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidGenesis {
    /// A limit exceeds [`MAX_AMOUNT`].
    #[error("credit_limit or draw_limit is too large; enter a smaller limit")]
    Limit,
    /// `min_voters` is out of range.
    #[error("min_voters must be between 1 and {MAX_VOTERS}")]
    MinVoters,
    /// A version-2 genesis record cannot encode `extension`.
    #[error("a version-2 group must not set a version-3 parameter")]
    Extension,
    /// No vendor identity of a version-5 stall signs `ticket_cap`.
    #[error("ticket_cap needs a version-5 stall with a vendor identity")]
    TicketCap,
    /// The [`VendorProof`] does not verify.
    #[error("the vendor identity is not signed by the issuer for this stall")]
    Vendor,
    /// The issuer's key has small order.
    #[error("anyone can sign for the issuer's key; use the key that `huddle issuer create-key` prints")]
    Issuer,
}

impl Genesis {
    /// The default of `min_voters`: the smallest roster that tolerates a dishonest voter.
    pub const DEFAULT_MIN_VOTERS: u8 = 4;
    /// The default of `draw_limit`.
    pub const DEFAULT_DRAW_LIMIT: Amount = 10_000;

    /// Returns the default parameters: empty names, euros, no credit, and `founder` as the issuer.
    pub fn new(founder: PublicKey, salt: [u8; 16], created_ms: TimestampMs) -> Self {
        Self {
            salt,
            created_ms,
            name: Name::default(),
            founder,
            founder_name: Name::default(),
            issuer: founder,
            currency: Currency::default(),
            credit_limit: 0,
            draw_limit: Self::DEFAULT_DRAW_LIMIT,
            min_voters: Self::DEFAULT_MIN_VOTERS,
            version: GroupVersion::V5,
            extension: GenesisExtension::default(),
            ticket_cap: None,
        }
    }

    /// Returns whether the group follows the version-3 rules. Every ordering or execution rule that differs from
    /// version 2 depends on this, because a restart replays a version-2 journal.
    pub fn is_v3(&self) -> bool {
        self.version >= GroupVersion::V3
    }

    /// Returns whether the group follows the version-4 rules. Every ordering or execution rule that differs from
    /// version 3 depends on this, because restarts and statements replay an older group's journal.
    pub fn is_v4(&self) -> bool {
        self.version >= GroupVersion::V4
    }

    /// Returns whether the group follows the version-5 rules. Every ordering or execution rule that differs from
    /// version 4 depends on this, because archives and statements replay an older group's journal.
    pub fn is_v5(&self) -> bool {
        self.version >= GroupVersion::V5
    }

    /// Returns the account that receives a stall's sales: the founder's, in a group whose issuer is someone else.
    pub fn get_takings_account(&self) -> Option<AccountId> {
        (self.issuer != self.founder).then_some(AccountId(0))
    }

    /// Returns whether ticket value stays in the takings: a draw pays nothing else, and only refunds take it out. A double
    /// draw then costs no other account anything. Ticket holders that vote share expenses, so their groups are exempt.
    pub fn restricts_ticket_value(&self) -> bool {
        self.is_v5() && self.get_takings_account().is_some() && !self.extension.can_ticket_holders_vote
    }

    /// Returns whether customers can pay with a [`crate::SaleRequest`], which needs no account.
    pub fn accepts_sale_requests(&self) -> bool {
        self.restricts_ticket_value()
    }

    /// Returns whether a payment to `payee` may draw on tickets.
    pub fn accepts_draws_for(&self, payee: AccountId) -> bool {
        !self.restricts_ticket_value() || self.get_takings_account() == Some(payee)
    }

    /// Checks that every parameter is in range, and that a vendor proof verifies.
    pub fn check_limits(&self) -> Result<(), InvalidGenesis> {
        if self.credit_limit.max(self.draw_limit) > MAX_AMOUNT {
            return Err(InvalidGenesis::Limit);
        }
        if self.ticket_cap.is_some() && !(self.is_v5() && self.extension.vendor.is_some()) {
            return Err(InvalidGenesis::TicketCap);
        }
        if !self.is_v3() && self.extension != GenesisExtension::default() {
            return Err(InvalidGenesis::Extension);
        }
        // The store of an older group must still open. Its statements do not verify.
        if self.is_v4() && self.issuer.has_small_order() {
            return Err(InvalidGenesis::Issuer);
        }
        if self.extension.vendor.as_ref().is_some_and(|proof| !proof.verify(self, &DirectVerifier)) {
            return Err(InvalidGenesis::Vendor);
        }
        if (1..=MAX_VOTERS).contains(&self.min_voters.into()) { Ok(()) } else { Err(InvalidGenesis::MinVoters) }
    }

    /// Returns whether an account that `credential` opens is a customer, which pays without a vote.
    pub fn admits_as_customer(&self, credential: &Credential) -> bool {
        matches!(credential, Credential::Ticket(_)) && self.is_v3() && !self.extension.can_ticket_holders_vote
    }

    /// Returns whether one ticket may have paid this stall `net_drawn` in all.
    pub fn is_within_ticket_cap(&self, net_drawn: i128) -> bool {
        self.ticket_cap.is_none_or(|cap| net_drawn <= cap.into())
    }

    /// Returns whether `ticket` names this group's issuer and currency. It checks no signature.
    pub fn accepts_ticket(&self, ticket: &Ticket) -> bool {
        ticket.issuer == self.issuer && ticket.currency == self.currency
    }

    /// Returns a `salt` that commits to `group_key` with 88 bits of its hash.
    pub fn compute_key_commitment(group_key: &GroupKey) -> [u8; 16] {
        let mut salt: [u8; 16] = Hash::compute("huddle/key-commitment", group_key).truncate();
        salt[..KEY_COMMITMENT_PREFIX.len()].copy_from_slice(KEY_COMMITMENT_PREFIX);
        salt
    }

    /// Like [`Self::compute_key_commitment`], for a stall that is a failover for its [`VendorProof::previous_group`].
    pub fn compute_failover_salt(group_key: &GroupKey) -> [u8; 16] {
        let mut salt = Self::compute_key_commitment(group_key);
        salt[..FAILOVER_PREFIX.len()].copy_from_slice(FAILOVER_PREFIX);
        salt
    }

    /// Returns the stall whose customers this one serves while its till is silent. It does not replace that stall.
    pub fn get_failover_origin(&self) -> Option<GroupId> {
        self.extension.vendor.as_ref().filter(|_| self.salt.starts_with(FAILOVER_PREFIX))?.previous_group
    }

    /// Returns the stall that this one replaces.
    pub fn get_replaced_stall(&self) -> Option<GroupId> {
        self.extension.vendor.as_ref().filter(|_| !self.salt.starts_with(FAILOVER_PREFIX))?.previous_group
    }

    /// Returns false if `salt` commits to a key other than `group_key`.
    pub fn accepts_group_key(&self, group_key: &GroupKey) -> bool {
        let (prefix, commitment) = self.salt.split_at(KEY_COMMITMENT_PREFIX.len());
        ![KEY_COMMITMENT_PREFIX, FAILOVER_PREFIX].contains(&prefix)
            || Self::compute_key_commitment(group_key).ends_with(commitment)
    }

    /// Returns the group's id.
    pub fn compute_group_id(&self) -> GroupId {
        GroupId(Hash::compute("huddle/genesis", self).0)
    }

    /// Returns the roster of epoch 0, which is the founder alone.
    pub fn get_initial_roster(&self) -> Roster {
        Roster { epoch: 0, voters: vec![Voter { id: VoterId(0), account: AccountId(0), key: self.founder }] }
    }
}
