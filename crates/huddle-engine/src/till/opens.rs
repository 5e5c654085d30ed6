//! The answers that wait for this voter's next [`Frame::Open`]. Their rate is bounded, however many customers ask.

use std::time::Duration;

use huddle_customer::RosterProof;
use huddle_customer::frame::Frame;
use huddle_types::{Destination, Instant};

use super::Context;

/// A frame costs four times the airtime of an answer in it, so a voter collects a crowd's answers for this long.
const OPEN_INTERVAL: Duration = Duration::from_millis(60);
/// About the delay of a datagram.
const LINK_DELAY: Duration = Duration::from_millis(60);
/// Further customers retry.
const MAX_OPEN_COUNT: usize = 24;

struct Batch {
    customer: Destination,
    ciphertexts: Vec<Vec<u8>>,
    roster: Option<RosterProof>,
}

#[derive(Default)]
pub(super) struct OpenQueue {
    batches: Vec<Batch>,
    next_frame_at: Instant,
    /// The last proof that any voter has broadcast, and until when the queries that arrive were sent before it arrived.
    last_proof: Option<(RosterProof, Instant)>,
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

    /// Queues `proof`, unless the query that asks for it has crossed it.
    pub fn push_roster_proof(&mut self, now: Instant, customer: Destination, proof: RosterProof) {
        if self.last_proof.as_ref().is_none_or(|(last, crossed_until)| now > *crossed_until || *last != proof)
            && let Some(batch) = self.get_or_insert(customer)
        {
            batch.roster.get_or_insert(proof);
        }
    }

    pub fn get_due_time(&self) -> Option<Instant> {
        (!self.batches.is_empty()).then_some(self.next_frame_at)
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
        let build_frame = |Batch { customer, ciphertexts, roster }| (customer, Frame::Open { ciphertexts, roster });
        self.batches.drain(..).map(build_frame).collect()
    }
}
