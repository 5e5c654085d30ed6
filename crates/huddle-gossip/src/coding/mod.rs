//! Sliding-window random linear coding across all voters' events.
//!
//! A symbol is a combination over GF(256) of the chunks of compact events, padded with zeros. Repair data is not signed, so
//! what it yields is verified like any other event, and its senders are audited against events that verified.

mod audit;
mod decoder;
mod encoder;
mod field;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{EventId, Instant, PeerId, Sequence, VoterId, codec};
use rustc_hash::FxHashMap;

use crate::pool::{Pool, Table};
use crate::wire::{Coverage, Repair};
use decoder::{Chunk, Decoder, Sources};
use field::{Combination, PaddedChunk};
pub(crate) use window::Confidence;
use window::Window;

/// Bounds the work and memory per repair section. Sender and receiver both ignore further chunks.
const MAX_COVERED_CHUNKS: usize = 1024;

/// Which events a repair section covers, and how many symbols it has.
pub(crate) struct RepairPlan {
    /// Events that arrived at most this long ago are covered.
    pub window: Duration,
    pub period: Duration,
    pub round_trip: Duration,
    pub own_voter: Option<VoterId>,
    /// The event in the same frame, which needs no repair at any receiver of that frame.
    pub frame_event: Option<EventId>,
    pub symbol_count: usize,
    /// Whether to cover each voter's last short events, whatever their age, in place of `window`.
    pub is_self_clocked: bool,
    pub salt: u8,
}

struct ReceivedRepair {
    peer: PeerId,
    chunks: Vec<Chunk>,
    salt: u8,
    symbols: Vec<Vec<u8>>,
    /// Whether a symbol raised the decoder's rank.
    is_used: bool,
    source: Sources,
    /// The events that were solved with it.
    solutions: Vec<EventId>,
    /// The event whose wrong solution keeps it out of the decoder until that event verifies.
    set_aside_for: Option<EventId>,
}

#[derive(Default)]
pub(crate) struct Coder {
    window: Window,
    decoder: Decoder,
    /// Each voter's last covered sequence, if this node has not received that event.
    covered_sequences: FxHashMap<VoterId, Sequence>,
    /// The latest repair data that covers unverified events.
    history: VecDeque<ReceivedRepair>,
    /// Whether the decoder has used data that proved wrong.
    is_tainted: bool,
    repair_count: u64,
    rejected_solutions: VecDeque<Arc<[u8]>>,
    rebuild_allowed_at: Instant,
    audit_until: Instant,
    /// When symbols were last but one, and last, set aside.
    failure_times: [Option<Instant>; 2],
}

fn list_chunks(coverage: &Coverage, chunk_counts: &[u8]) -> Vec<Chunk> {
    let events = coverage.iter_ids().zip(chunk_counts);
    events
        .flat_map(|(id, &count)| (0..count).map(move |index| Chunk { id, index, count }))
        .take(MAX_COVERED_CHUNKS)
        .collect()
}

impl ReceivedRepair {
    fn iter_ids(&self) -> impl Iterator<Item = EventId> {
        self.chunks.iter().map(|chunk| chunk.id)
    }
}

impl Coder {
    /// Makes the encoding of an event available for coding. Returns its number of chunks if it is new.
    pub fn insert_event(
        &mut self,
        now: Instant,
        id: EventId,
        bytes: Arc<[u8]>,
        confidence: Confidence,
    ) -> Option<usize> {
        if confidence == Confidence::Retransmitted && now < self.audit_until {
            return None;
        }
        let held = self.window.get(id);
        let is_new = held.is_none();
        self.is_tainted |=
            held.is_some_and(|held| !held.is_ambiguous && held.bytes != bytes && confidence >= Confidence::FromCreator);
        self.decoder.substitute(id, &bytes);
        self.window.insert(now, id, bytes, confidence);
        self.window.get(id).filter(|_| is_new).map(|encoding| encoding.count_chunks())
    }

    /// Makes the verified encoding of an old event available for decoding only.
    pub fn restore_event(&mut self, now: Instant, id: EventId, bytes: Arc<[u8]>) {
        self.decoder.substitute(id, &bytes);
        if self.window.get(id).is_none() {
            self.window.restore(now, id, bytes);
        }
    }

    /// Leaves the events of `voter` out of this node's symbols, because receivers may hold other bytes for them.
    pub fn exclude_voter(&mut self, now: Instant, voter: VoterId) {
        self.window.exclude_voter(now, voter);
    }

    pub fn count_equations(&self) -> usize {
        self.decoder.count_equations()
    }

    /// Returns how many more equations would solve every unknown.
    pub fn get_deficit(&self) -> usize {
        self.decoder.count_unknowns() - self.decoder.count_equations()
    }

    pub fn iter_pivots(&self) -> impl Iterator<Item = EventId> {
        self.decoder.iter_pivots()
    }

    pub fn take_solution(&mut self) -> Option<(EventId, Vec<u8>)> {
        let (id, bytes, sources) = self.decoder.take_solution()?;
        for repair in self.history.iter_mut().filter(|repair| repair.is_used && repair.source & sources != 0) {
            repair.solutions.push(id);
        }
        Some((id, bytes))
    }

    pub fn remove_unknowns(&mut self, is_obsolete: impl Fn(EventId) -> bool) {
        self.decoder.remove_unknowns(is_obsolete);
    }

    /// Adds to each of `symbols` its combination of the held ones among `chunks`. Yields the terms that are left, and
    /// the sum. Starting from empty symbols this encodes; starting from received ones it cancels what is known.
    fn combine_known(
        &self,
        chunks: &[Chunk],
        salt: u8,
        symbols: Vec<Vec<u8>>,
    ) -> impl Iterator<Item = (Vec<(Chunk, u8)>, Vec<u8>)> {
        let mut generator = blake3::Hasher::new().update(&codec::encode(&(salt, chunks))).finalize_xof();
        let find_held = |chunk: &Chunk| Some(PaddedChunk::new(chunk.slice(&self.window.get(chunk.id)?.bytes)));
        let held_chunks: Vec<_> = chunks.iter().map(find_held).collect();
        symbols.into_iter().map(move |mut sum| {
            let mut coefficients = vec![0; chunks.len()];
            generator.fill(&mut coefficients);
            let mut unknown_terms = Vec::new();
            let mut combination = Combination::default();
            for ((&chunk, held), coefficient) in chunks.iter().zip(&held_chunks).zip(coefficients) {
                match held {
                    Some(held) => combination.add_term(held, coefficient.max(1)),
                    None => unknown_terms.push((chunk, coefficient.max(1))),
                }
            }
            combination.add_sum_to(&mut sum);
            (unknown_terms, sum)
        })
    }

    /// Feeds `repair` to the decoder if `peer` is trusted, and tells `pool` which events it reveals as missing. Returns
    /// its coverage, if that was readable.
    pub fn handle_repair(&mut self, now: Instant, peer: PeerId, repair: Repair, pool: &mut Pool) -> Option<Coverage> {
        let coverage = self.expand_coverage(&repair.coverage, &pool.table)?;
        // A sender's window can reach further back than this node's.
        for id in coverage.iter_ids() {
            if self.window.get(id).is_none()
                && let [record] = pool.table.get_records(id)
                && let Some(bytes) = &record.compact
            {
                self.restore_event(now, id, bytes.clone());
            }
        }
        self.repair_count += 1;
        let repair = ReceivedRepair {
            peer,
            chunks: list_chunks(&coverage, &repair.chunk_counts),
            salt: repair.salt,
            symbols: repair.symbols,
            is_used: false,
            source: 1 << (self.repair_count % u64::from(Sources::BITS)),
            solutions: Vec::new(),
            set_aside_for: None,
        };
        self.admit_repair(now, repair, pool);
        self.audit_history(now, pool);
        Some(coverage)
    }

    /// Restores the whole sequences of `coverage`. A node that loses many frames has not heard every voter recently, so
    /// its second reference is what earlier repair data covered.
    fn expand_coverage(&mut self, coverage: &Coverage, table: &Table) -> Option<Coverage> {
        let get_covered = |voter| self.covered_sequences.get(&voter).copied().unwrap_or(0);
        let expanded = (coverage.expand(|voter| table.get_latest(voter)))
            .or_else(|| coverage.expand(|voter| table.get_latest(voter).max(get_covered(voter))))?;
        self.covered_sequences
            .retain(|&voter, sequence| table.get_chain(voter).is_some_and(|chain| chain.latest < *sequence));
        let unheard = expanded.get_runs().iter().filter(|run| run.last_sequence > table.get_latest(run.voter));
        self.covered_sequences.extend(unheard.map(|run| (run.voter, run.last_sequence)));
        Some(expanded)
    }

    fn add_equations(&mut self, now: Instant, repair: &mut ReceivedRepair, pool: &mut Pool) {
        repair.is_used = false;
        repair.solutions.clear();
        let unknown_count = repair.iter_ids().try_fold(0, |count, id| match self.window.get(id) {
            Some(encoding) => (!encoding.is_ambiguous).then_some(count),
            None => Some(count + 1),
        });
        if matches!(unknown_count, None | Some(0))
            || repair.set_aside_for.is_some()
            || !pool.peers.is_trusted(repair.peer)
        {
            return;
        }
        let equations: Vec<_> = self.combine_known(&repair.chunks, repair.salt, repair.symbols.clone()).collect();
        for (mut terms, value) in equations {
            terms.sort_by_key(|&(Chunk { id, .. }, _)| {
                i64::from(id.sequence) - i64::from(pool.table.get_latest(id.voter))
            });
            let is_useful = self.decoder.add_equation(&terms, value, repair.source);
            repair.is_used |= is_useful;
            for (Chunk { id, .. }, _) in terms {
                let is_withheld = pool.is_withholding(id.voter) || pool.peers.is_flooding(id.voter);
                match pool.gaps.entries.get_mut(&id.into()) {
                    Some(gap) if is_useful && !self.has_failed_twice(now) && gap.pull_count == 0 => {
                        gap.updated_at = now
                    }
                    Some(_) => {}
                    // Symbols also cover events that their sender could not verify.
                    None if is_withheld => {}
                    None => pool.record_held_by_peer(now, id),
                }
            }
        }
    }
}
