//! Copies the segments of the issuer's block list among a stall's staff, so that a failover stall or a new voter applies them too.
//!
//! Invariants: a device stores only whole segments that the stall's issuer has signed, and one that holds none sends nothing unasked.
//!
//! A holder repeats a digest of its segments. Staff with another digest request one part at a time, and the next digest
//! resumes a transfer that a lost message has stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_link::{MemberId, Recipient};
use huddle_types::{BlockSegment, Hash, Instant, PublicKey, codec};
use serde::{Deserialize, Serialize};

use crate::TicketStore;
use crate::context::Context;
use crate::message::Message;

/// The interval between digests doubles from the first to the second. Each part that is sent resets it.
const DIGEST_INTERVALS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));
/// A third of a full segment, which fits one message.
const MAX_PART_BYTES: usize = 6200;
/// A full segment has three parts.
const MAX_SEGMENT_BYTES: usize = 3 * MAX_PART_BYTES;
/// That many ids fit one message. They name four times the tickets that a list may have.
const MAX_HELD_COUNT: usize = 1000;

/// A prefix of [`BlockSegment::compute_id`].
type SegmentId = [u8; 8];

/// What staff tell each other about the block list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BlockListMessage {
    /// A prefix of the hash of the sender's segment ids.
    Digest([u8; 8]),
    /// Asks for one [`Self::Part`].
    Request {
        /// The segments that the sender holds.
        held_ids: Vec<SegmentId>,
        /// The segment that it has begun to receive, and how many bytes of that it has.
        position: Option<(SegmentId, u32)>,
    },
    /// A part of a segment's encoding.
    Part {
        /// The segment.
        id: SegmentId,
        /// The index of the first of `bytes`.
        offset: u32,
        /// At most 6,200.
        bytes: Vec<u8>,
    },
}

#[derive(Default)]
pub(crate) struct BlockListSync {
    next_digest_at: Instant,
    digest_interval: Duration,
    /// The requester, segment and offset of the part to send next.
    requested_part: Option<(MemberId, Hash, u32)>,
    next_part_at: Instant,
    /// The segment that is being received, and its bytes so far.
    download: Option<(SegmentId, Vec<u8>)>,
}

/// Returns the stall's issuer, if this device is staff of an open stall.
fn find_issuer(context: &Context) -> Option<PublicKey> {
    let (node, genesis) = (context.node(), context.ledger.genesis());
    (genesis.get_takings_account().is_some() && !node.is_customer() && !node.ledger.is_closed())
        .then_some(genesis.issuer)
}

fn compute_digest(ids: &BTreeSet<Hash>) -> [u8; 8] {
    Hash::compute("huddle/block-list-digest", ids).truncate()
}

fn send_message(context: &mut Context, member: MemberId, message: BlockListMessage) {
    context.send_message(Recipient::Member(member), Message::BlockList(message));
}

impl BlockListSync {
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        store: &dyn TicketStore,
        sender: MemberId,
        message: BlockListMessage,
    ) {
        let Some(issuer) = find_issuer(context) else { return };
        let ids = store.list_block_segment_ids(&issuer);
        match message {
            BlockListMessage::Digest(digest) if digest == compute_digest(&ids) => {}
            BlockListMessage::Digest(_) => self.send_request(context, sender, &ids),
            BlockListMessage::Request { held_ids, position } => {
                let held_ids = BTreeSet::from_iter(held_ids);
                let missing_ids = || ids.iter().filter(|id| !held_ids.contains(&id.truncate()));
                let resumed = position.and_then(|(begun_id, offset)| {
                    Some((sender, *missing_ids().find(|id| id.truncate() == begun_id)?, offset))
                });
                let first = missing_ids().next().map(|&id| (sender, id, 0));
                self.requested_part = resumed.or(first).or(self.requested_part);
            }
            BlockListMessage::Part { id, offset, bytes } => {
                if ids.iter().all(|held| held.truncate() != id)
                    && self.append_part(id, offset, &bytes)
                    && self.save_download(context, store, &issuer, bytes.len() == MAX_PART_BYTES)
                {
                    self.send_request(context, sender, &store.list_block_segment_ids(&issuer));
                }
            }
        }
    }

    fn send_request(&self, context: &mut Context, holder: MemberId, ids: &BTreeSet<Hash>) {
        let held_ids = ids.iter().take(MAX_HELD_COUNT).map(|id| id.truncate()).collect();
        let position = self.download.as_ref().map(|(id, bytes)| (*id, bytes.len() as u32));
        send_message(context, holder, BlockListMessage::Request { held_ids, position });
    }

    /// Returns whether `bytes` start or continue the download.
    fn append_part(&mut self, id: SegmentId, offset: u32, bytes: &[u8]) -> bool {
        match &mut self.download {
            Some((begun_id, received)) if *begun_id == id => {
                let is_next = received.len() == offset as usize;
                received.extend(bytes.iter().filter(|_| is_next));
                is_next
            }
            _ if offset == 0 => {
                self.download = Some((id, bytes.to_vec()));
                true
            }
            _ => false,
        }
    }

    /// Stores the download if it is a whole segment. Returns false if it has been dropped instead.
    fn save_download(
        &mut self,
        context: &mut Context,
        store: &dyn TicketStore,
        issuer: &PublicKey,
        is_part_full: bool,
    ) -> bool {
        let Some((id, bytes)) = self.download.take() else { return false };
        let Ok(segment) = codec::decode::<BlockSegment>(&bytes) else {
            let may_continue = is_part_full && bytes.len() < MAX_SEGMENT_BYTES;
            self.download = may_continue.then_some((id, bytes));
            return may_continue;
        };
        if segment.issuer != *issuer || segment.compute_id().truncate() != id || !segment.verify(context.verifier) {
            context.increment_counter("malformed_messages");
            return false;
        }
        let result = store.save_block_segment(&segment);
        result.inspect_err(|error| tracing::warn!(%error, "failed to store a segment of a block list")).is_ok()
    }

    /// Sends the part and the digests that are due. Each byte of a part delays the next one by `byte_interval`.
    pub fn send_due_messages(&mut self, context: &mut Context, store: &dyn TicketStore, byte_interval: Duration) {
        let Some(issuer) = find_issuer(context) else { return };
        if let Some((requester, id, offset)) = self.requested_part.take_if(|_| context.check_timer(self.next_part_at))
            && let Some(encoded) = store.read_block_segment(&id)
        {
            // An `offset` beyond the end gets no bytes, and the requester drops its download.
            let bytes = Vec::from_iter(encoded.into_iter().skip(offset as usize).take(MAX_PART_BYTES));
            self.next_part_at = context.now + byte_interval * bytes.len() as u32;
            (self.next_digest_at, self.digest_interval) = (self.next_part_at + DIGEST_INTERVALS.0, DIGEST_INTERVALS.0);
            context.increment_counter("sent_block_list_parts");
            send_message(context, requester, BlockListMessage::Part { id: id.truncate(), offset, bytes });
        }
        if context.check_timer(self.next_digest_at) {
            self.digest_interval = (2 * self.digest_interval).clamp(DIGEST_INTERVALS.0, DIGEST_INTERVALS.1);
            self.next_digest_at = context.now + self.digest_interval;
            context.set_deadline(Some(self.next_digest_at));
            let (ledger, digest) = (context.ledger, compute_digest(&store.list_block_segment_ids(&issuer)));
            for account in ledger.iter_accounts() {
                if account.is_open() && !ledger.is_customer(account.id) && account.key != context.key {
                    send_message(context, MemberId::from(&account.key), BlockListMessage::Digest(digest));
                }
            }
        }
    }
}
