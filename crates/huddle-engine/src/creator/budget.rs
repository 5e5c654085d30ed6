//! Limits how many own entries an event holds, and refuses the submissions that would wait long for one.

use std::time::Duration;

use huddle_types::{Payload, codec};

use crate::node_view::NodeView;
use crate::outbox::Outbox;

/// Leaves half of [`Payload::MAX_BYTES`] to checkpoint signatures, proofs and other accounts' entries.
const MAX_ENTRY_BYTES: usize = 1024;
/// By how much a voter's entries may grow from one event to the next, so that the period can follow a surge of load.
const ENTRY_BYTES_STEP: usize = 144;
/// Beyond this the group is at its capacity: more would lengthen the period and add little throughput.
const MAX_PAYLOAD_BYTES_PER_PERIOD: f64 = 8192.0;
/// The most pending submissions of one device in one group. It bounds memory without a quorum.
pub const MAX_PENDING_COUNT: usize = 2048;
/// A voter refuses a submission if its events take longer than this and [`ORDERING_PERIODS`] for the pending ones.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(1500);
const ORDERING_PERIODS: u32 = 4;
/// The part of the spare capacity that one voter expects to get, since others may be surging too.
const SPARE_FRACTION: f64 = 0.125;
/// About the size of a transfer with its tag.
const ENTRY_BYTES: usize = 12;

#[derive(Default)]
pub(crate) struct EntryBudget {
    /// The size of the own entries in this voter's last event.
    last_entry_bytes: usize,
    /// A moving average over the other voters' events.
    mean_payload_bytes: f64,
}

impl EntryBudget {
    /// Averages over two periods. A shorter window misleads the voter whose turn follows those of the busiest payers.
    pub fn record_payload(&mut self, payload: &Payload, voter_count: usize) {
        let difference = codec::get_encoded_size(payload) as f64 - self.mean_payload_bytes;
        self.mean_payload_bytes += difference / (2 * voter_count) as f64;
    }

    /// Records the size of the own entries in the event that this voter is creating.
    pub fn record_own_entries(&mut self, byte_count: usize) {
        self.last_entry_bytes = byte_count;
    }

    /// Returns how many bytes of own entries the next event may hold.
    pub fn compute_entry_budget(&self, node: NodeView) -> usize {
        let last_bytes = self.last_entry_bytes;
        if self.compute_spare_bytes(node) < 0.0 {
            (last_bytes * 3 / 4).max(ENTRY_BYTES_STEP)
        } else {
            (last_bytes + ENTRY_BYTES_STEP).min(MAX_ENTRY_BYTES)
        }
    }

    /// Returns how much more payload the group could order per period.
    fn compute_spare_bytes(&self, node: NodeView) -> f64 {
        MAX_PAYLOAD_BYTES_PER_PERIOD - self.mean_payload_bytes * node.ledger.roster().voters.len() as f64
    }

    /// Returns whether this voter's events would take too long for the entries in `outbox`.
    pub fn is_queue_delay_exceeded(&self, node: NodeView, outbox: &Outbox, period: Duration) -> bool {
        let bytes_per_turn = (self.compute_entry_budget(node)
            + (self.compute_spare_bytes(node) * SPARE_FRACTION) as usize)
            .min(MAX_ENTRY_BYTES);
        let turn_count = (MAX_QUEUEING_DELAY + ORDERING_PERIODS * period).div_duration_f64(period);
        let max_count = (turn_count * (bytes_per_turn / ENTRY_BYTES) as f64) as u64;
        outbox.iter_operations(node.get_final_nonce() + max_count).next().is_some()
    }
}
