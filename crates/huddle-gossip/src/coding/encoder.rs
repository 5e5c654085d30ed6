//! Chooses the events that a repair section covers, and combines them.

use huddle_types::{EventId, Instant};

use super::{Coder, RepairPlan, list_chunks};
use crate::pool::Table;
use crate::wire::{Coverage, CoverageRun, Repair};

/// One misread sequence makes all symbols of a section useless, and the receiver that needs them most is the furthest off.
const MIN_SEQUENCE_BITS: u32 = 4;
/// A section covers a random range of this many voters, and the sender. That bounds its header and the work per symbol.
const MAX_RUN_COUNT: usize = 40;

/// A self-clocked voter's earlier events were cited before it created these.
const SELF_CLOCKED_RUN_LENGTH: u32 = 2;

impl Coder {
    /// Leaves out the events of several chunks, which would lengthen the symbol and are sent twice.
    fn select_last_events(&self, now: Instant, table: &Table, plan: &RepairPlan) -> Coverage {
        let find_run = |&voter| {
            let last = EventId { voter, sequence: table.get_latest(voter) };
            let last =
                EventId { sequence: last.sequence.checked_sub((Some(last) == plan.frame_event).into())?, ..last };
            let run = self.window.find_run(now, last, SELF_CLOCKED_RUN_LENGTH)?;
            let encodings =
                (0..run.length).filter_map(|age| self.window.get(EventId { sequence: last.sequence - age, ..last }));
            let length = encodings.take_while(|encoding| encoding.count_chunks() == 1).count() as u32;
            (length > 0).then_some(CoverageRun { length, ..run })
        };
        Coverage::new(table.epoch.into(), MIN_SEQUENCE_BITS, table.get_voters().iter().filter_map(find_run).collect())
    }

    fn select_coverage(&self, now: Instant, table: &Table, plan: &RepairPlan) -> Coverage {
        let max_length = (plan.window.div_duration_f64(plan.period).ceil() as u32).clamp(1, CoverageRun::MAX_LENGTH);
        let mut runs = Vec::new();
        // The most events of one voter that a receiver may hold beyond the last one covered.
        let mut max_lead = 1;
        let mut candidates =
            self.window.select_runs(now, now.saturating_sub(plan.window), table.get_voters(), max_length);
        let first_index = (usize::from(plan.salt) * candidates.len()) >> u8::BITS;
        let mut ranks = (0..candidates.len()).cycle().skip(first_index);
        candidates.retain(|(run, _)| ranks.next() < Some(MAX_RUN_COUNT) || Some(run.voter) == plan.own_voter);
        for (run, arrived_at) in candidates {
            let last = EventId { voter: run.voter, sequence: run.last_sequence };
            if Some(last) == plan.frame_event {
                // If a collision took the previous own event from every receiver, nobody else can repair it.
                runs.extend(self.window.find_run(now, EventId { sequence: last.sequence - 1, ..last }, max_length));
                continue;
            }
            let known_lead = table.get_latest(run.voter).saturating_sub(last.sequence);
            let expected_lead = (now - arrived_at + plan.round_trip.mul_f64(1.5)).div_duration_f64(plan.period);
            max_lead = max_lead.max(known_lead + 1).max(expected_lead as u32);
            runs.push(run);
        }
        // A receiver can be as many turns behind as the window is long, and still use the symbols.
        let max_distance = max_lead.max(plan.window.div_duration_f64(plan.period).ceil() as u32);
        let sequence_bits = (2 * max_distance).next_power_of_two().ilog2() + 1;
        Coverage::new(table.epoch.into(), sequence_bits.clamp(MIN_SEQUENCE_BITS, u8::BITS), runs)
    }

    /// Builds repair symbols that together take at most `max_bytes`, or one symbol if none fits.
    pub fn build_repair(&self, now: Instant, table: &Table, plan: &RepairPlan, max_bytes: usize) -> Option<Repair> {
        let select = if plan.is_self_clocked { Self::select_last_events } else { Self::select_coverage };
        let coverage = select(self, now, table, plan);
        let encodings: Vec<_> = coverage.iter_ids().filter_map(|id| self.window.get(id)).collect();
        let chunk_counts: Vec<u8> = encodings.iter().map(|encoding| encoding.count_chunks() as u8).collect();
        let symbol_bytes = encodings.iter().map(|encoding| encoding.bytes.len()).max()?.min(Repair::CHUNK_BYTES);
        let symbol_count = plan.symbol_count.min(max_bytes / symbol_bytes).clamp(1, Repair::MAX_SYMBOLS);
        let chunks = list_chunks(&coverage, &chunk_counts);
        let symbols =
            self.combine_known(&chunks, plan.salt, vec![Vec::new(); symbol_count]).map(|(_, sum)| sum).collect();
        Some(Repair { coverage, chunk_counts, salt: plan.salt, symbols })
    }
}
