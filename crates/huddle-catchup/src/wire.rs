//! The messages and blobs of catch-up. None is authenticated: a client verifies the content that they lead to.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{BlobId, Link, Priority};
use huddle_store::{EpochRun, HistoryPage, LogPage, LogPageQuery, LogSlice, SliceQuery};
use huddle_types::{
    AccountId, ArchivedAccount, Certificate, Epoch, Hash, Height, Instant, Position, Roster, RosterChange, Signature,
};
use serde::{Deserialize, Serialize};

use crate::compression::{compress_value, decompress_value};
pub use crate::state_blob::{Dictionary, DictionaryId, encode_anchors};

/// A list of certificates or runs ends with the element that takes it past this size.
pub(crate) const CHAIN_PAGE_BYTES: usize = 32 * 1024;

/// The first records of a group are fetched at once, because only its founder holds them until then.
const MAX_URGENT_LOG_LENGTH: u64 = 32;
/// A catch-up that starts this soon after the client's buffer follows an absence.
pub const RETURN_DURATION: Duration = Duration::from_secs(1);

/// A control message between neighbors.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a queued message is boxed as a whole")]
pub enum Message {
    /// Asks for [`Offer`]s, and for a fresh checkpoint if the sender is far behind.
    Request(Request),
    /// Answers all recent requests at once.
    Offer(Offer),
    /// Asks for an [`Answer`].
    Query(Responders, Query),
    /// Answers the query with this digest.
    Reply(Digest, ReplyBody),
}

/// A short hash that matches messages to each other. Verification never relies on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    pub(crate) const ZERO: Self = Self([0; 8]);

    /// Returns the digest of a query or a checkpoint.
    pub fn compute(value: &impl Serialize) -> Self {
        let hash = Hash::compute("huddle/catch-up", value);
        Self(std::array::from_fn(|index| hash.0[index]))
    }

    /// Returns a [`Responders::offset`] that all clients with one query share. The first voters of a roster have been
    /// present the longest, and so are the likeliest to hold what a client missed.
    pub(crate) fn to_offset(self) -> u16 {
        u16::from(self.0[0] % 3)
    }
}

/// Selects the members that answer a message: `count` consecutive voters of their own roster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Responders {
    /// The roster index of the first one.
    pub offset: u16,
    /// Larger values select members outside the roster too, and [`Self::MAX_COUNT`] selects all.
    pub count: u8,
}

impl Responders {
    /// Selects every member.
    pub const MAX_COUNT: u8 = 128;
}

/// How far a node has executed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// Its number of finished blocks.
    pub height: Height,
    /// Its roster's epoch.
    pub epoch: Epoch,
    /// The length of its log.
    pub log_length: u64,
    /// Whether it holds the closing certificate, and so no longer gossips.
    pub is_closed: bool,
}

impl Progress {
    /// Requesting this many events costs about as much time and airtime as a checkpoint.
    const MAX_REPLAYED_EVENT_COUNT: u64 = 640;
    /// The same for a member on which no election relies: see [`prefers_checkpoint`].
    const MAX_ABSENT_EVENT_COUNT: u64 = 160;
    /// Under a flood of entries, a few blocks can hold more bytes than a checkpoint.
    const MAX_REPLAYED_RECORD_COUNT: u64 = 4096;
    /// A small group has a small checkpoint, so each of its blocks counts as at least this many events.
    const MIN_BLOCK_COST: usize = 24;

    /// Returns the progress of `ledger`.
    pub fn from_ledger(ledger: &Ledger) -> Self {
        Self {
            height: ledger.height(),
            epoch: ledger.roster().epoch,
            log_length: ledger.log().length(),
            is_closed: ledger.is_closed(),
        }
    }

    /// Returns whether gossip cannot cheaply close the distance to `peer`. A block has about one event per voter.
    pub(crate) fn is_far_behind(self, peer: Self, voter_count: usize, prefers_checkpoint: bool) -> bool {
        let max_count = if prefers_checkpoint { Self::MAX_ABSENT_EVENT_COUNT } else { Self::MAX_REPLAYED_EVENT_COUNT };
        peer.height.saturating_sub(self.height).saturating_mul(voter_count.max(Self::MIN_BLOCK_COST) as u64) > max_count
            || peer.log_length.saturating_sub(self.log_length) > Self::MAX_REPLAYED_RECORD_COUNT
            || peer.epoch > self.epoch.saturating_add(1)
            || (peer.is_closed && !self.is_closed)
    }
}

/// Returns whether a member that has heard the group for `buffered` is better served by a checkpoint than by a long
/// replay. A voter that was present all along may be needed for the next election, and unicast transfers are slow.
pub(crate) fn prefers_checkpoint(link: &Link, is_voter: bool, buffered: Duration) -> bool {
    link.is_broadcast() && (!is_voter || buffered < RETURN_DURATION)
}

/// The content of [`Message::Request`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The value of [`Responders::count`]. The offset follows from the epoch, so that all clients share their servers.
    pub responder_count: u8,
    /// `None` for a member without a ledger.
    pub progress: Option<Progress>,
    /// The epoch that the sender trusts. It cannot verify a checkpoint of an earlier one.
    pub min_epoch: Epoch,
    /// For how long the sender has buffered the events that it overhears.
    pub buffered_ms: u32,
    /// The largest dictionary that the sender has.
    pub dictionary: DictionaryId,
}

/// The content of [`Message::Offer`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The sender's monotonic clock, from which a client infers how long the offer was queued.
    pub clock_ms: u32,
    /// How far the sender has executed.
    pub progress: Progress,
    /// Whether the sender is catching up itself, so that the group may be further.
    pub is_catching_up: bool,
    /// Whether the sender finishes no blocks although it was asked for a checkpoint.
    pub is_stalled: bool,
    /// Its certified and its pending checkpoint, if they may be of use.
    pub checkpoints: [Option<CheckpointOffer>; 2],
}

/// A checkpoint that a neighbor can send.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointOffer {
    /// The digest of the checkpoint.
    pub digest: Digest,
    /// Its height.
    pub height: Height,
    /// The epoch of its roster.
    pub epoch: Epoch,
    /// For how long a client must have buffered events to continue from it.
    pub required_buffer_ms: u32,
    /// The output of [`Dictionary::encode_state`].
    pub state: BlobId,
    /// The dictionary of `state`.
    pub dictionary: DictionaryId,
    /// The output of [`encode_anchors`].
    pub anchors: BlobId,
    /// A [`SignatureBlob`], once at least a quorum has signed.
    pub signatures: Option<BlobId>,
}

/// The value of [`Certificate::signatures`].
pub type SignatureBlob = BTreeMap<u8, Signature>;

/// What a client asks of a neighbor's store.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// The certificates that carry trust onward from the roster of `epoch`.
    Chain {
        /// The epoch that the client trusts.
        epoch: Epoch,
        /// Whether the client holds only the hash of that epoch's roster.
        needs_roster: bool,
        /// The epoch to reach. Without it, the chain ends at the first roster that endorses the latest certificate.
        target_epoch: Option<Epoch>,
    },
    /// An account's records in a range of the log, without proofs.
    History(AccountId, Range<Position>),
    /// The record at a position, with the Merkle nodes of the range around it. The answer is [`Answer::Slice`].
    Record(Range<Position>, Position),
    /// Consecutive records.
    Page(LogPageQuery),
    /// An account's records in a gap, with proofs.
    Slice(SliceQuery),
    /// The present state of an archived account.
    RevivalProof(AccountId),
    /// The consecutive runs that cover these epochs, or the first of them.
    EpochRuns(Range<Epoch>),
    /// Some signatures of the pending or the latest certified checkpoint.
    Signatures {
        /// The checkpoint's height.
        height: Height,
        /// The roster indices of the signers that the client can use.
        indices: Vec<u8>,
        /// How many of them it needs.
        count: u8,
    },
    /// The keys and deposits, which a newcomer lacks.
    Dictionary,
    /// The change that ends each of these epochs.
    RosterChanges(Range<Epoch>),
}

impl Query {
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Page(query) if query.range.end <= MAX_URGENT_LOG_LENGTH => Priority::Urgent,
            Self::Slice(SliceQuery { filter: None | Some((_, 0)), .. })
            | Self::Page(_)
            | Self::EpochRuns(_)
            | Self::RosterChanges(_) => Priority::Spare,
            _ => Priority::Urgent,
        }
    }
}

/// The output of [`Answer::to_bytes`], or the blob that holds it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyBody {
    /// A short answer.
    Inline(Vec<u8>),
    /// A long answer.
    Blob(BlobId),
}

/// The answer to the [`Query`] of the same name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The roster if the client needs it, and the chain or its start.
    Chain(Option<Roster>, Vec<Certificate>),
    /// An account's records.
    History(HistoryPage),
    /// Consecutive records and their proof.
    Page(LogPage),
    /// Selected records and their proof.
    Slice(LogSlice),
    /// The account and its proof.
    RevivalProof(Box<ArchivedAccount>),
    /// At least one run.
    EpochRuns(Vec<EpochRun>),
    /// Signatures by roster index.
    Signatures(SignatureBlob),
    /// It is empty in a small group.
    Dictionary(Dictionary),
    /// One change per epoch.
    RosterChanges(Vec<RosterChange>),
}

impl Answer {
    /// Returns the compressed encoding. Consecutive certificates repeat most keys, and records most fields.
    pub fn to_bytes(&self) -> Vec<u8> {
        compress_value(self, &[])
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decompress_value(bytes, &[])
    }
}

pub(crate) fn to_milliseconds(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

/// Returns the time `milliseconds` before `now`.
pub(crate) fn subtract_milliseconds(now: Instant, milliseconds: u32) -> Option<Instant> {
    now.0.checked_sub(u64::from(milliseconds) * 1000).filter(|_| milliseconds != u32::MAX).map(Instant)
}
