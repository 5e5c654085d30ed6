//! Sliding-window random linear coding across all voters' events.
//!
//! A symbol is a combination over GF(256) of the chunks of compact events, padded with zeros. Repair data is not signed, so
//! what it yields is verified like any other event, and its senders are audited against events that verified.

mod decoder;
mod field;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{EventId, Instant, PeerId, Sequence, VoterId, codec};

use crate::pool::{Pool, Table};
use crate::wire::{Coverage, CoverageRun, Repair};
use decoder::{Chunk, Decoder, Sources};
use field::{add_scaled, is_zero};
pub(crate) use window::Confidence;
use window::Window;

/// How many used repair sections are kept, to find the sender of wrong data once decoding has failed.
const MAX_HISTORY_LENGTH: usize = 768;
/// How long after a decoding failure all repair data is audited.
const AUDIT_DURATION: Duration = Duration::from_secs(10);
/// Bounds the work and memory per repair section. Sender and receiver both ignore further chunks.
const MAX_COVERED_CHUNKS: usize = 1024;
/// How long this node sends more bits per sequence after it could not read a coverage, as peers may have that trouble too.
const IRREGULAR_DURATION: Duration = Duration::from_secs(2);
/// Keeps rebuilding the decoder to a few percent of a core.
const REBUILD_DELAY_PER_CHUNK: Duration = Duration::from_micros(3);
const REPEATED_FAILURE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REJECTED_SOLUTIONS: usize = 64;

/// Which events a repair section covers, and how many symbols it has.
pub(crate) struct RepairPlan {
    /// Events that arrived at most this long ago are covered.
    pub window: Duration,
    pub period: Duration,
    pub round_trip: Duration,
    /// The event in the same frame, which needs no repair at any receiver of that frame.
    pub frame_event: Option<EventId>,
    pub symbol_count: usize,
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
    /// The latest repair data that covers unverified events.
    history: VecDeque<ReceivedRepair>,
    /// Whether the decoder has used data that proved wrong.
    is_tainted: bool,
    repair_count: u64,
    rejected_solutions: VecDeque<Arc<[u8]>>,
    rebuild_allowed_at: Instant,
    irregular_until: Instant,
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

fn get_latest(table: &Table, voter: VoterId) -> Sequence {
    table.get_chain(voter).map_or(0, |chain| chain.latest)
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

    /// Handles a solution for `id` that does not parse or verify. The symbols that gave it are set aside: the surplus
    /// ones then yield the true event without a round trip, and the audit finds whose symbol was wrong.
    pub fn reject_solution(&mut self, now: Instant, id: EventId) {
        self.audit_until = now + AUDIT_DURATION;
        if self.is_tainted {
            return;
        }
        // If other symbols give the same bytes, the cause is a forked parent or the event's creator.
        if let Some(solution) = self.window.get(id).map(|encoding| encoding.bytes.clone()) {
            if self.rejected_solutions.contains(&solution) {
                return;
            }
            self.rejected_solutions.push_front(solution);
            self.rejected_solutions.truncate(MAX_REJECTED_SOLUTIONS);
        }
        for repair in self.history.iter_mut().filter(|repair| repair.solutions.contains(&id)) {
            repair.set_aside_for = Some(id);
        }
        self.failure_times = [self.failure_times[1], Some(now)];
        self.is_tainted = true;
    }

    /// Returns whether wrong data keeps arriving from an unknown sender, so that requests should not wait for coding.
    fn has_failed_twice(&self, now: Instant) -> bool {
        self.failure_times[0].is_some_and(|time| now - time < REPEATED_FAILURE_INTERVAL)
    }

    /// Audits the symbols that were set aside for the event `id`, which has verified, or uses them again.
    pub fn release_symbols(&mut self, now: Instant, id: EventId, pool: &mut Pool) {
        while let Some(index) = self.history.iter().position(|repair| repair.set_aside_for == Some(id))
            && let Some(repair) = self.history.remove(index)
        {
            self.admit_repair(now, ReceivedRepair { set_aside_for: None, ..repair }, pool);
        }
    }

    /// Decodes the recent repair data again without what is suspect, if wrong data has been found in it.
    pub fn rebuild_if_tainted(&mut self, now: Instant, pool: &mut Pool) -> bool {
        if !self.is_tainted || now < self.rebuild_allowed_at {
            return false;
        }
        let chunk_count: usize = self.history.iter().map(|repair| repair.chunks.len() * repair.symbols.len()).sum();
        self.rebuild_allowed_at = now + REBUILD_DELAY_PER_CHUNK * chunk_count as u32;
        (self.is_tainted, self.decoder) = (false, Decoder::default());
        pool.discard_decoded(now);
        self.window.remove_second_hand();
        let mut history = std::mem::take(&mut self.history);
        history.iter_mut().for_each(|repair| self.add_equations(now, repair, pool));
        self.history = history;
        true
    }

    fn select_coverage(&self, now: Instant, table: &Table, plan: &RepairPlan) -> Coverage {
        let max_length = (plan.window.div_duration_f64(plan.period).ceil() as u32).clamp(1, CoverageRun::MAX_LENGTH);
        let mut runs = Vec::new();
        // The most events of one voter that a receiver may hold beyond the last one covered.
        let mut max_lead = 1;
        for (run, arrived_at) in
            self.window.select_runs(now, now.saturating_sub(plan.window), table.get_voters(), max_length)
        {
            let last = EventId { voter: run.voter, sequence: run.last_sequence };
            if Some(last) == plan.frame_event {
                // If a collision took the previous own event from every receiver, nobody else can repair it.
                runs.extend(self.window.find_run(now, EventId { sequence: last.sequence - 1, ..last }, max_length));
                continue;
            }
            let known_lead = get_latest(table, run.voter).saturating_sub(last.sequence);
            let expected_lead = (now - arrived_at + plan.round_trip.mul_f64(1.5)).div_duration_f64(plan.period);
            max_lead = max_lead.max(known_lead + 1).max(expected_lead as u32);
            runs.push(run);
        }
        Coverage::new(
            table.epoch.into(),
            (max_lead.ilog2() + if now < self.irregular_until { 4 } else { 2 }).min(u8::BITS),
            runs,
        )
    }

    /// Builds repair symbols that together take at most `max_bytes`, or one symbol if none fits.
    pub fn build_repair(&self, now: Instant, table: &Table, plan: &RepairPlan, max_bytes: usize) -> Option<Repair> {
        let coverage = self.select_coverage(now, table, plan);
        let encodings: Vec<_> = coverage.iter_ids().filter_map(|id| self.window.get(id)).collect();
        let chunk_counts: Vec<u8> = encodings.iter().map(|encoding| encoding.count_chunks() as u8).collect();
        let symbol_bytes = encodings.iter().map(|encoding| encoding.bytes.len()).max()?.min(Repair::CHUNK_BYTES);
        let symbol_count = plan.symbol_count.min(max_bytes / symbol_bytes).clamp(1, Repair::MAX_SYMBOLS);
        let chunks = list_chunks(&coverage, &chunk_counts);
        let symbols =
            self.combine_known(&chunks, plan.salt, vec![Vec::new(); symbol_count]).map(|(_, sum)| sum).collect();
        Some(Repair { coverage, chunk_counts, salt: plan.salt, symbols })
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
        symbols.into_iter().map(move |mut sum| {
            let mut coefficients = vec![0; chunks.len()];
            generator.fill(&mut coefficients);
            let mut unknown_terms = Vec::new();
            for (&chunk, coefficient) in chunks.iter().zip(coefficients) {
                match self.window.get(chunk.id) {
                    Some(encoding) => add_scaled(&mut sum, chunk.slice(&encoding.bytes), coefficient.max(1)),
                    None => unknown_terms.push((chunk, coefficient.max(1))),
                }
            }
            (unknown_terms, sum)
        })
    }

    /// Feeds `repair` to the decoder if `peer` is trusted, and tells `pool` which events it reveals as missing. Returns
    /// whether its coverage was readable.
    pub fn handle_repair(
        &mut self,
        now: Instant,
        peer: PeerId,
        repair: Repair,
        own_voter: Option<VoterId>,
        pool: &mut Pool,
    ) -> bool {
        // An event that has only just arrived here had not reached the sender yet.
        let get_reference = |voter| {
            let chain = pool.table.get_chain(voter);
            chain.map_or(0, |chain| {
                chain.latest.saturating_sub(chain.direct_at.is_some_and(|at| now - at < pool.period / 2).into())
            })
        };
        // While nothing decodes, `latest` falls behind for each voter whose last few frames were lost. Own frames
        // can wait in a queue.
        let predict_reference = |voter| {
            pool.table.get_chain(voter).map_or(0, |chain| {
                if Some(voter) == own_voter {
                    chain.latest.saturating_sub(2)
                } else {
                    chain.predict_sequence(now, pool.period)
                }
            })
        };
        let Some(coverage) =
            repair.coverage.expand(get_reference).or_else(|| repair.coverage.expand(predict_reference))
        else {
            self.irregular_until = now + IRREGULAR_DURATION;
            return false;
        };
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
        true
    }

    fn admit_repair(&mut self, now: Instant, mut repair: ReceivedRepair, pool: &mut Pool) {
        let peer = repair.peer;
        // A peer's first symbols are checked before any harm is done, if this node holds all that they cover.
        let is_audit_due = now < self.audit_until || !pool.peers.is_proven(peer);
        match is_audit_due.then(|| self.check_repair(&repair)).flatten() {
            Some(is_correct) => self.record_audit(now, peer, is_correct, pool),
            None => {
                self.add_equations(now, &mut repair, pool);
                self.history.push_back(repair);
            }
        }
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
                i64::from(id.sequence) - i64::from(get_latest(&pool.table, id.voter))
            });
            let is_useful = self.decoder.add_equation(&terms, value, repair.source);
            repair.is_used |= is_useful;
            for (Chunk { id, .. }, _) in terms {
                match pool.missing.gaps.get_mut(&id.into()) {
                    Some(gap) if is_useful && !self.has_failed_twice(now) && gap.request_count == 0 => {
                        gap.updated_at = now
                    }
                    Some(_) => {}
                    None => pool.record_held_by_peer(now, id, Duration::ZERO),
                }
            }
        }
    }

    /// Checks earlier repair data once its events have verified: after a failure all of it, else that of unproven peers.
    fn audit_history(&mut self, now: Instant, pool: &mut Pool) {
        while let Some(repair) = self.history.front() {
            let is_audit_due = now < self.audit_until || !pool.peers.is_proven(repair.peer);
            let is_settled = |id| !pool.table.get_records(id).is_empty() || pool.is_ordered(id);
            if !repair.iter_ids().all(is_settled) {
                break;
            }
            if let Some(is_correct) = is_audit_due.then(|| self.check_repair(repair)).flatten() {
                self.record_audit(now, repair.peer, is_correct, pool);
            }
            self.history.pop_front();
        }
        if self.history.len() > MAX_HISTORY_LENGTH {
            self.history.pop_front();
        }
    }

    fn record_audit(&mut self, now: Instant, peer: PeerId, is_correct: bool, pool: &mut Pool) {
        self.is_tainted |= !is_correct && self.history.iter().any(|repair| repair.peer == peer && repair.is_used);
        pool.peers.record_audit(now, peer, is_correct);
    }

    /// Returns whether `repair` is correct, or `None` unless each covered event has one verified encoding.
    fn check_repair(&self, repair: &ReceivedRepair) -> Option<bool> {
        let is_verified =
            |id| self.window.get(id).is_some_and(|held| held.confidence == Confidence::Verified && !held.is_ambiguous);
        repair.iter_ids().all(is_verified).then(|| {
            self.combine_known(&repair.chunks, repair.salt, repair.symbols.clone())
                .all(|(_, residual)| is_zero(&residual))
        })
    }
}
