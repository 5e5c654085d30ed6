//! What members tell each other about their copies of the log and the certificates.

use std::ops::Range;

use huddle_catchup::Inventory;
use huddle_types::{AccountId, Epoch, GroupId, Hash, Position, PublicKey, SecretKey, Signature, Verifier};
use serde::{Deserialize, Serialize};

/// A random value in a query. A reply signs it, so that the reply cannot be replayed for a later query.
pub type Salt = [u8; 8];

/// A value that can be [`Signed`].
pub trait SignedContent: Serialize {
    /// Separates its signatures from those of every other type.
    const DOMAIN: &'static str;
}

/// A member's statement about one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The member's key.
    pub key: PublicKey,
    /// What it states.
    pub content: T,
    /// The signature by `key` over the group id and `content`.
    pub signature: Signature,
}

impl<T: SignedContent> Signed<T> {
    /// Signs `content` for `group`.
    pub fn sign(content: T, group: &GroupId, secret_key: &SecretKey) -> Self {
        let signature = secret_key.sign(&Hash::compute(T::DOMAIN, &(group, &content)));
        Self { key: secret_key.get_public_key(), content, signature }
    }

    /// Returns whether `key` signed `content` for `group`.
    pub fn is_authentic(&self, group: &GroupId, verifier: &dyn Verifier) -> bool {
        verifier.verify(&self.key, &Hash::compute(T::DOMAIN, &(group, &self.content)), &self.signature)
    }
}

/// A query about the log's copies, or its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationMessage {
    /// Asks the members to confirm what the sender holds.
    HandoverQuery(HandoverQuery),
    /// Answers a [`ReplicationMessage::HandoverQuery`], or follows the closing of the group.
    Confirmation(Box<Signed<Confirmation>>),
    /// Asks the voters what they hold of the sender's gaps.
    GapQuery(GapQuery),
    /// Answers a [`ReplicationMessage::GapQuery`].
    GapReply(Box<Signed<GapReply>>),
}

/// What a device that has left, or whose group has closed, still has to hand over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandoverQuery {
    /// `None` if the sender's group is closed.
    pub salt: Option<Salt>,
    /// What it holds, and no member that it may rely on has confirmed.
    pub unconfirmed: Inventory,
    /// The members that need not reply again.
    pub complete_members: Vec<AccountId>,
}

/// What a member holds durably.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    /// The query's salt. `None` only if the signer's group is closed.
    pub salt: Option<Salt>,
    /// The signer's ranges that overlap those of the query, or its first ranges.
    pub held: Inventory,
}

impl SignedContent for Confirmation {
    const DOMAIN: &'static str = "huddle/log-confirmation";
}

/// The first gaps of a log whose backfill gets no answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GapQuery {
    /// It changes with the gaps.
    pub salt: Salt,
    /// In increasing order.
    pub gaps: Vec<Range<Position>>,
}

/// A voter's answer to a [`GapQuery`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GapReply {
    /// The query that it answers.
    pub query: GapQuery,
    /// The parts of the gaps that the voter holds durably.
    pub held: Vec<Range<Position>>,
}

impl SignedContent for GapReply {
    const DOMAIN: &'static str = "huddle/gap-reply";
}

/// A node's statement that it lacks the certificate chain from genesis.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChainMissing {
    /// The signer's epoch. The statement does not count in a later one.
    pub epoch: Epoch,
    /// Whether the signer asks the voters that lack the chain too to say so.
    pub is_waiting: bool,
}

impl SignedContent for ChainMissing {
    const DOMAIN: &'static str = "huddle/chain-missing";
}
