//! What catch-up borrows from its caller, and what it returns.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{Link, Recipient};
use huddle_store::{CertifiedState, Store};
use huddle_types::{
    ArchivedAccount, CertificateConflict, Checkpoint, Genesis, GroupId, Instant, Medium, PublicKey, Verifier,
};
use rand::rngs::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::Message;
use crate::wire::SignatureBlob;

/// A little below 1 Mbit/s, so that the error of the estimate changes no timer there.
const REFERENCE_BYTES_PER_S: f64 = 110_000.0;
const MAX_SLOWDOWN: f64 = 8.0;

/// The parts of a node that one call of [`CatchUp`](crate::CatchUp) uses.
pub struct Context<'a> {
    /// The time of the call.
    pub now: Instant,
    /// Publishes and fetches blobs.
    pub link: &'a mut Link,
    /// Answers queries and receives fetched records. Catch-up never commits it.
    pub store: &'a mut Store,
    /// `None` for a newcomer until its first [`Output::Restored`].
    pub ledger: Option<&'a Ledger>,
    /// Returns the unverified signatures of a checkpoint that the node overheard in the voters' events.
    pub find_overheard_signatures: &'a dyn Fn(&Checkpoint) -> SignatureBlob,
}

impl Context<'_> {
    /// Lengthens `duration`, which suits a channel of 1 Mbit/s or more, in proportion to a slower channel's airtime.
    pub fn scale_duration(&self, duration: Duration) -> Duration {
        let slowdown = REFERENCE_BYTES_PER_S / self.link.get_channel_estimate().bytes_per_s;
        duration.mul_f64(slowdown.clamp(1.0, MAX_SLOWDOWN))
    }
}

/// An output of [`CatchUp::poll_output`](crate::CatchUp::poll_output).
pub enum Output {
    /// Send this control message.
    Message(Recipient, Box<Message>),
    /// A neighbor needs a fresh checkpoint. A voter puts `Item::RequestCheckpoint` into its next event.
    CheckpointNeeded,
    /// An event holds such a request. A second one, if ordered in a later block, would start a second checkpoint.
    CheckpointRequested,
    /// Catch-up ended with a verified checkpoint above the own ledger. Pass both to [`Store::install_checkpoint`]
    /// before executing anything else, and continue with this ledger.
    Restored(Box<Ledger>, Box<CertifiedState>),
    /// Catch-up ended because the neighbors are close enough for gossip to supply the missing events.
    Close {
        /// The median of the log lengths that they claim. Nothing authenticates it.
        log_length: u64,
    },
    /// [`Store::get_history_length`] rose, so [`Store::read_history`] returns records that the node missed.
    HistoryExtended,
    /// The result of [`CatchUp::request_revival_proof`](crate::CatchUp::request_revival_proof). The store holds it too.
    RevivalProof(Box<ArchivedAccount>),
    /// A trusted roster certified a checkpoint that conflicts with the stored one. The group must halt.
    Conflict(Box<CertificateConflict>),
}

/// Cumulative counters of catch-up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpStatistics {
    /// Checkpoints that this node verified and restored.
    pub restored_count: u64,
    /// Checkpoints, signatures and answers that failed verification.
    pub rejected_count: u64,
    /// Requests and queries beyond their sender's limit.
    pub rate_limited_count: u64,
}

/// The state that all parts of catch-up share.
pub(crate) struct Shared {
    pub genesis: Genesis,
    pub group: GroupId,
    pub key: PublicKey,
    pub verifier: Arc<dyn Verifier>,
    pub medium: Medium,
    /// How many responders a first attempt selects.
    pub initial_responder_count: u8,
    pub rng: ChaCha8Rng,
    pub outputs: VecDeque<Output>,
    pub statistics: CatchUpStatistics,
}

impl Shared {
    pub fn send_message(&mut self, recipient: Recipient, message: Message) {
        tracing::trace!(content = ?message, "sending a catch-up message");
        self.outputs.push_back(Output::Message(recipient, Box::new(message)));
    }
}
