//! The answers that wait for this voter's next [`Frame::Open`]. Their rate is bounded, however many customers ask.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_customer::frame::Frame;
use huddle_customer::{RosterPage, RosterProof};
use huddle_link::MAX_MESSAGE_BYTES;
use huddle_types::{Destination, Instant, codec};

use super::Context;

/// A frame costs four times the airtime of an answer in it, so a voter collects a crowd's answers for this long.
const OPEN_INTERVAL: Duration = Duration::from_millis(60);
/// About the delay of a datagram.
const LINK_DELAY: Duration = Duration::from_millis(60);
/// Further customers retry.
const MAX_OPEN_COUNT: usize = 24;
/// The most that a [`Frame::Open`] without answers adds to its proof.
const PROOF_OVERHEAD_BYTES: usize = 3;

struct Batch {
    customer: Destination,
    ciphertexts: Vec<Vec<u8>>,
    roster: Option<RosterProof>,
}

impl Batch {
    /// Returns one frame, or two if the answers do not fit beside the proof.
    fn into_frames(self) -> impl Iterator<Item = (Destination, Frame)> {
        let Self { customer, ciphertexts, mut roster } = self;
        let is_too_large = codec::get_encoded_size(&(&ciphertexts, &roster)) + PROOF_OVERHEAD_BYTES > MAX_MESSAGE_BYTES;
        let separate = roster.take_if(|_| is_too_large && !ciphertexts.is_empty());
        let proof_frame = separate.map(|proof| Frame::Open { ciphertexts: Vec::new(), roster: Some(proof) });
        proof_frame.into_iter().chain([Frame::Open { ciphertexts, roster }]).map(move |frame| (customer, frame))
    }
}

#[derive(Default)]
pub(super) struct OpenQueue {
    batches: Vec<Batch>,
    next_frame_at: Instant,
    /// The last proof that any voter has broadcast, and until when the queries that arrive were sent before it arrived.
    last_proof: Option<(RosterProof, Instant)>,
    /// The unsent pages of one proof that exceeds a frame, and their receiver. One is sent per [`OPEN_INTERVAL`].
    pages: Option<(Destination, VecDeque<RosterPage>)>,
    /// Until when the queries that arrive were sent while some voter was broadcasting pages.
    pages_crossed_until: Instant,
}

impl OpenQueue {
    /// Returns the batch for `customer`, unless the queue is full.
    fn get_or_insert(&mut self, customer: Destination) -> Option<&mut Batch> {
        if self.batches.iter().map(|batch| batch.ciphertexts.len().max(1)).sum::<usize>() >= MAX_OPEN_COUNT {
            return None;
        }
        if self.batches.iter().all(|batch| batch.customer != customer) {
            self.batches.push(Batch { customer, ciphertexts: Vec::new(), roster: None });
        }
        self.batches.iter_mut().find(|batch| batch.customer == customer)
    }

    pub fn push_open(&mut self, customer: Destination, ciphertext: Vec<u8>) {
        if let Some(batch) = self.get_or_insert(customer) {
            batch.ciphertexts.push(ciphertext);
        }
    }

    pub fn record_overheard_proof(&mut self, now: Instant, proof: RosterProof) {
        self.last_proof = Some((proof, now + LINK_DELAY));
    }

    pub fn record_overheard_page(&mut self, now: Instant) {
        self.pages_crossed_until = now + OPEN_INTERVAL + LINK_DELAY;
    }

    /// Queues `proof`, unless the query that asks for it has crossed it, or its pages must wait for those of another.
    pub fn push_roster_proof(&mut self, now: Instant, customer: Destination, proof: RosterProof) {
        if codec::get_encoded_size(&proof) + PROOF_OVERHEAD_BYTES > MAX_MESSAGE_BYTES {
            if self.pages.is_none() && now >= self.pages_crossed_until {
                self.pages = Some((customer, RosterPage::split_proof(&proof)));
            }
        } else if self.last_proof.as_ref().is_none_or(|(last, crossed_until)| now > *crossed_until || *last != proof)
            && let Some(batch) = self.get_or_insert(customer)
        {
            batch.roster.get_or_insert(proof);
        }
    }

    pub fn get_due_time(&self) -> Option<Instant> {
        (!self.batches.is_empty() || self.pages.is_some()).then_some(self.next_frame_at)
    }

    pub fn take_due_frames(&mut self, context: &Context) -> Vec<(Destination, Frame)> {
        if self.get_due_time().is_none_or(|time| time > context.now) {
            return Vec::new();
        }
        self.next_frame_at = context.now + OPEN_INTERVAL.mul_f64(context.backoff_factor);
        let broadcast = self.batches.iter().find(|batch| batch.customer == Destination::Broadcast);
        if let Some(proof) = broadcast.and_then(|batch| batch.roster.clone()) {
            self.record_overheard_proof(context.now + LINK_DELAY, proof);
        }
        let mut frames = Vec::from_iter(self.batches.drain(..).flat_map(Batch::into_frames));
        if let Some((customer, mut pages)) = self.pages.take() {
            frames.extend(pages.pop_front().map(|page| (customer, Frame::RosterPage(page))));
            self.pages = (!pages.is_empty()).then_some((customer, pages));
            if customer == Destination::Broadcast {
                self.record_overheard_page(context.now);
            }
        }
        frames
    }
}
