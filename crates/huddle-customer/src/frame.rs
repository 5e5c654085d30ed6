//! The frames between a customer and a stall's voters. [`huddle_link::CustomerLink`] carries their encoding.

use std::time::Duration;

use huddle_types::{
    Epoch, ExchangeKey, GroupId, Hash, PaymentSource, PublicKey, PurchaseId, ResultShare, ResultSubject, RosterDigest,
    SaleId, SaleRequest, SecretKey, Signature, TicketRevocation, Verifier,
};
use serde::{Deserialize, Serialize};

use crate::{RosterPage, RosterProof};

/// The longest time for which a voter collects answers for one share.
pub const MAX_SHARE_INTERVAL: Duration = Duration::from_millis(300);

/// The [`huddle_types::SourceStatus::net_drawn`] of a top-up that the stall has credited to an account. It exceeds every value.
pub const CREDITED_NET_DRAWN: huddle_types::Amount = huddle_types::MAX_AMOUNT + 1;

/// Voters by their index in [`huddle_types::VoterKeys`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet(u128);

impl VoterSet {
    /// Returns whether the set holds `index`.
    pub fn contains(self, index: u8) -> bool {
        self.0.checked_shr(index.into()).is_some_and(|bits| bits & 1 == 1)
    }
}

impl FromIterator<u8> for VoterSet {
    fn from_iter<I: IntoIterator<Item = u8>>(indices: I) -> Self {
        Self(indices.into_iter().filter_map(|index| 1_u128.checked_shl(index.into())).fold(0, |set, bit| set | bit))
    }
}

/// A prefix of a [`RosterDigest`]. It only tells a voter whether the customer needs a [`RosterProof`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterHint([u8; 3]);

impl From<RosterDigest> for RosterHint {
    fn from(digest: RosterDigest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// A prefix of a [`SaleId`], which tells one customer's requests apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleHint([u8; 2]);

impl From<SaleId> for SaleHint {
    fn from(id: SaleId) -> Self {
        Self(std::array::from_fn(|index| id.0[index]))
    }
}

/// What crosses the air.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    /// A customer's sealed [`Query`].
    Query {
        /// The customer's session.
        session: SessionName,
        /// See [`crate::StallSecret::unseal_query`].
        ciphertext: Vec<u8>,
    },
    /// A voter's answers to the latest queries, other than results.
    Open {
        /// A sealed [`Open`] for each customer that needs one: see [`crate::Session::unseal_open`].
        ciphertexts: Vec<Vec<u8>>,
        /// The stall's present roster, for every customer in range.
        roster: Option<RosterProof>,
    },
    /// A voter's results, for every customer in range.
    Share(ResultShare),
    /// Other staff's answer to a `Hello` while the till is silent: another stall of the vendor.
    Redirect(Box<huddle_types::StallCode>),
    /// A sealed invite to that stall, for one of the other staff: see [`crate::Standby::send_invite`].
    Invite(Vec<u8>),
    /// A part of a roster's proof that [`Self::Open`] cannot hold. Release 0.5.0 ignores it.
    RosterPage(RosterPage),
}

/// How a query names its session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionName {
    /// The customer's ephemeral key, with which a till needs no state. Every retry has it.
    Key(ExchangeKey),
    /// The start of a key that the till has probably seen.
    Prefix([u8; 3]),
}

/// Everything that a customer has to say at one time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Modulo the roster's size, the index of the voter that carries the requests and sends a [`RosterProof`].
    pub first_voter: u8,
    /// The roster that the customer has verified, if any.
    pub roster: Option<RosterHint>,
    /// The epoch from which a [`RosterProof`] must descend.
    pub trusted_epoch: Epoch,
    /// [`Open::round`] repeats it.
    pub round: u8,
    /// The voters whose [`Open`] of this round the customer has.
    pub opened: VoterSet,
    /// At most [`Self::MAX_PARTS`] are read.
    pub parts: Vec<Part>,
}

impl Query {
    /// The limit of `parts`.
    pub const MAX_PARTS: usize = 32;
}

/// One element of a [`Query`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// Asks for an [`Open`].
    Hello,
    /// Asks the voters to order `request`, or to repeat its result.
    Request {
        /// The purchase.
        request: SaleRequest,
        /// How long before the deadline the customer sent this, having just heard a quorum. It makes a replay harmless.
        remaining_s: u32,
    },
    /// The block of a ticket that the customer has replaced.
    Revocation(TicketRevocation),
    /// Asks for shares. A voter that has never seen the sale answers with an [`Open`].
    Poll {
        /// The question.
        subject: Subject,
        /// The voters whose shares the customer has.
        answered: VoterSet,
    },
    /// Like [`Self::Poll`], for an answer that can change. Only a share with the [`Echo`] of `subject` and `nonce` answers it.
    Refresh {
        /// The question.
        subject: Subject,
        /// The voters whose shares the customer has.
        answered: VoterSet,
        /// New whenever the customer needs a later answer.
        nonce: Nonce,
    },
}

/// Tells the polls of one [`Subject`] apart.
pub type Nonce = [u8; 4];

/// Shows that a share's answer about a subject was read after the [`Part::Refresh`] with this nonce had arrived.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Echo(pub Subject, pub Nonce);

impl ResultSubject for Echo {
    type Answer = ();
    const KIND: u8 = 4;
}

/// What a share can answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The result of a request.
    Sale(SaleId),
    /// The status of a ticket or top-up.
    Source(SourceQuery),
    /// The result of a purchase's first request, which any device of the customer's key may have signed.
    Purchase(PurchaseId),
    /// Whether the customer's key may have paid an id that the stall's sales index lacks.
    Account(PublicKey),
}

/// The right to ask one stall what it has recorded of a ticket or top-up. Other stalls know the source's public key too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SourceQuery {
    /// The ticket or top-up.
    pub source: PaymentSource,
    /// By the source's key. It crosses the air only sealed, and is the secret under which shares answer.
    pub signature: Signature,
}

impl SourceQuery {
    fn compute_digest(group: &GroupId, source: &PaymentSource) -> Hash {
        Hash::compute("huddle/source-query", &(group, source))
    }

    /// Signs the query for the stall `group` with the secret `key` of `source`.
    pub fn sign(group: &GroupId, source: PaymentSource, key: &SecretKey) -> Self {
        Self { source, signature: key.sign(&Self::compute_digest(group, &source)) }
    }

    /// Returns whether the holder of the source signed it for the stall `group`.
    pub fn verify(&self, group: &GroupId, verifier: &dyn Verifier) -> bool {
        verifier.verify(self.source.get_key(), &Self::compute_digest(group, &self.source), &self.signature)
    }
}

/// A voter's sign of life.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// [`Query::round`].
    pub round: u8,
    /// The voter's index in [`huddle_types::VoterKeys`].
    pub voter_index: u8,
    /// The size of its roster.
    pub voter_count: u8,
    /// Whether its group is ordering now, so that this answer stands for a quorum's.
    pub is_quorum_present: bool,
    /// Whether the stall takes new purchases.
    pub service: Service,
    /// Its reading of the group's clock.
    pub clock_s: u32,
    /// The time from a request to its shares that is rarely exceeded.
    pub expected_wait_ms: u16,
    /// The polled sales that the voter has never seen.
    pub unknown_sales: Vec<SaleHint>,
}

/// Whether a stall takes new purchases.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    /// It does.
    Available,
    /// Not until it has worked off the signed ones.
    Overloaded,
    /// Never again.
    Dissolved,
}
