//! The CPU time of a simulated process, and the socket in which datagrams wait meanwhile.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use huddle_engine::Engine;
use huddle_types::{Hash, Instant, PeerId, PublicKey, Signature, Verifier};

/// The datagrams that a socket holds. Linux's default of 212,992 bytes holds as many short ones.
pub(super) const SOCKET_CAPACITY: usize = 256;

/// The virtual time that a node's work takes. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuCost {
    /// For each datagram that it hears, of any group.
    pub datagram_time: Duration,
    /// For each signature that it verifies. This stands for all work on an event, whether that is new or replayed.
    pub signature_time: Duration,
}

/// Counts one node's verifications.
pub(super) struct CountingVerifier {
    verifier: Arc<dyn Verifier>,
    count: AtomicU32,
}

impl CountingVerifier {
    pub fn new(verifier: Arc<dyn Verifier>) -> Self {
        Self { verifier, count: AtomicU32::new(0) }
    }

    /// Returns the number of verifications since the last call.
    pub fn take_count(&self) -> u32 {
        self.count.swap(0, Ordering::Relaxed)
    }
}

impl Verifier for CountingVerifier {
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.count.fetch_add(1, Ordering::Relaxed);
        self.verifier.verify(key, digest, signature)
    }
}

/// Passes datagrams to an engine in batches, as the receive thread of `huddle-node` does.
#[derive(Default)]
pub(super) struct Receiver {
    /// While the process is busy with a batch, when it read that and when it finishes.
    batch: Option<Range<Instant>>,
    /// The next batch, with arrival times.
    socket: Vec<(Instant, PeerId, Arc<[u8]>)>,
    overflow_time: Option<Instant>,
    /// Whether a datagram has ever waited. Until then the engine needs no read horizon.
    has_queued: bool,
}

impl Receiver {
    /// Returns when the running batch ends.
    pub fn get_batch_end(&self) -> Option<Instant> {
        self.batch.as_ref().map(|batch| batch.end)
    }

    pub fn queue_datagram(&mut self, now: Instant, source: PeerId, datagram: Arc<[u8]>) {
        self.has_queued = true;
        if self.socket.len() < SOCKET_CAPACITY {
            self.socket.push((now, source, datagram));
        } else {
            self.overflow_time = Some(now);
        }
    }

    /// Tells `engine` how far the socket has been read, unless the process is busy beyond `now`.
    pub fn report_read_horizon(&self, now: Instant, engine: &mut Engine) {
        if self.has_queued && self.get_batch_end().is_none_or(|end| end <= now) {
            engine.advance_read_horizon(now, self.socket.first().map_or(now, |&(arrival_time, ..)| arrival_time));
        }
    }

    /// Returns the duration of the batch that has ended by `now`, once.
    pub fn finish_batch(&mut self, now: Instant) -> Option<Duration> {
        self.batch.take_if(|batch| batch.end <= now).map(|batch| batch.end - batch.start)
    }

    /// Reads the whole socket. The process is then busy with that, and with the `signature_count` verifications before it.
    pub fn start_batch(&mut self, now: Instant, engine: &mut Engine, cost: CpuCost, signature_count: u32) {
        self.report_read_horizon(now, engine);
        let duration = cost.datagram_time * self.socket.len() as u32 + cost.signature_time * signature_count;
        self.batch = (!self.socket.is_empty() || !duration.is_zero()).then(|| now..now + duration);
        self.overflow_time.take().into_iter().for_each(|time| engine.record_overflow(time));
        for (arrival_time, source, datagram) in self.socket.drain(..) {
            engine.handle_datagram(arrival_time, source, &datagram);
        }
    }
}
