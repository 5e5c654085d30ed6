//! Sliding-window random linear coding across all voters' events.
//!
//! A symbol is a combination over GF(256) of whole compact events, padded with zeros. Repair data is not signed, so
//! what it yields is verified like any other event, and its senders are audited against events that verified.

mod decoder;
mod field;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{EventId, Instant, PeerId, Sequence, VoterId, codec};
use rustc_hash::FxHashSet;

use crate::pool::{Pool, Table};
use crate::wire::{Coverage, CoverageRun, Repair};
use decoder::Decoder;
use field::{add_scaled, is_zero};
use window::Window;

/// How many used repair sections are kept, to find the sender of wrong data once decoding has failed.
const MAX_HISTORY_LENGTH: usize = 256;
/// How long after a decoding failure all repair data is audited.
const AUDIT_DURATION: Duration = Duration::from_secs(10);
const MIN_REBUILD_INTERVAL: Duration = Duration::from_millis(50);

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
    ids: Vec<EventId>,
    salt: u8,
    symbols: Vec<Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct Coder {
    window: Window,
    decoder: Decoder,
    unverified_solutions: FxHashSet<EventId>,
    /// The latest repair data that covers unverified events.
    history: VecDeque<ReceivedRepair>,
    /// Whether the decoder has used data that proved wrong.
    is_tainted: bool,
    rebuilt_at: Instant,
    audit_until: Instant,
}

fn get_latest(table: &Table, voter: VoterId) -> Sequence {
    table.get_chain(voter).map_or(0, |chain| chain.latest)
}

impl Coder {
    /// Makes the encoding of an event available for coding. Returns whether it was new.
    pub fn insert_event(&mut self, now: Instant, id: EventId, bytes: Arc<[u8]>, is_verified: bool) -> bool {
        let is_new = self.window.get(id).is_none();
        if is_verified {
            self.unverified_solutions.remove(&id);
        }
        if is_new || is_verified && self.window.get(id) != Some(&bytes) {
            self.is_tainted |= !is_new;
            self.decoder.substitute(id, &bytes);
            self.window.insert(now, id, bytes);
        }
        is_new
    }

    pub fn exclude_voter(&mut self, now: Instant, voter: VoterId) {
        self.window.exclude_voter(now, voter);
    }

    /// Returns whether peers will cover an event of `byte_count` bytes.
    pub fn is_codable(&self, byte_count: usize) -> bool {
        byte_count <= self.window.get_max_event_bytes()
    }

    pub fn get_mean_event_bytes(&self) -> f64 {
        self.window.mean_event_bytes
    }

    pub fn iter_pivots(&self) -> impl Iterator<Item = EventId> {
        self.decoder.iter_pivots()
    }

    pub fn take_solution(&mut self) -> Option<(EventId, Vec<u8>)> {
        self.decoder.take_solution().inspect(|&(id, _)| {
            self.unverified_solutions.insert(id);
        })
    }

    pub fn remove_unknowns(&mut self, is_obsolete: impl Fn(EventId) -> bool) {
        self.unverified_solutions.retain(|&id| !is_obsolete(id));
        self.decoder.remove_unknowns(is_obsolete);
    }

    /// Starts checking all repair data, because a decoded event did not verify.
    pub fn start_audit(&mut self, now: Instant) {
        self.audit_until = now + AUDIT_DURATION;
    }

    /// Decodes the recent repair data again without that of suspects, if wrong data has been found in it since.
    pub fn rebuild_if_tainted(&mut self, now: Instant, pool: &mut Pool) -> bool {
        if !self.is_tainted || now < self.rebuilt_at + MIN_REBUILD_INTERVAL {
            return false;
        }
        (self.is_tainted, self.rebuilt_at, self.decoder) = (false, now, Decoder::default());
        pool.discard_decoded(now);
        self.unverified_solutions.drain().for_each(|id| self.window.remove(id));
        let history = std::mem::take(&mut self.history);
        history.iter().for_each(|repair| self.add_equations(now, repair, pool));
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
        Coverage::new(table.epoch.into(), (max_lead.ilog2() + 2).min(u8::BITS), runs)
    }

    /// Builds repair symbols that together take at most `max_bytes`, or one symbol if none fits.
    pub fn build_repair(&self, now: Instant, table: &Table, plan: &RepairPlan, max_bytes: usize) -> Option<Repair> {
        let coverage = self.select_coverage(now, table, plan);
        let ids: Vec<EventId> = coverage.iter_ids().collect();
        let symbol_bytes = ids.iter().filter_map(|&id| self.window.get(id)).map(|bytes| bytes.len()).max()?;
        let symbol_count = plan.symbol_count.min(max_bytes / symbol_bytes).clamp(1, Repair::MAX_SYMBOLS);
        let symbols = self.combine_known(&ids, plan.salt, vec![Vec::new(); symbol_count]).map(|(_, sum)| sum).collect();
        Some(Repair { coverage, salt: plan.salt, symbols })
    }

    /// Adds to each of `symbols` its combination of the held events among `ids`. Yields the terms that are left, and
    /// the sum. Starting from empty symbols this encodes; starting from received ones it cancels what is known.
    fn combine_known(
        &self,
        ids: &[EventId],
        salt: u8,
        symbols: Vec<Vec<u8>>,
    ) -> impl Iterator<Item = (Vec<(EventId, u8)>, Vec<u8>)> {
        let mut generator = blake3::Hasher::new().update(&codec::encode(&(salt, ids))).finalize_xof();
        symbols.into_iter().map(move |mut sum| {
            let mut coefficients = vec![0; ids.len()];
            generator.fill(&mut coefficients);
            let mut unknown_terms = Vec::new();
            for (&id, coefficient) in ids.iter().zip(coefficients) {
                match self.window.get(id) {
                    Some(bytes) => add_scaled(&mut sum, bytes, coefficient.max(1)),
                    None => unknown_terms.push((id, coefficient.max(1))),
                }
            }
            (unknown_terms, sum)
        })
    }

    /// Feeds `repair` to the decoder if `peer` is trusted, and tells `pool` which events it reveals as missing. Returns
    /// whether its coverage was readable.
    pub fn handle_repair(&mut self, now: Instant, peer: PeerId, repair: Repair, pool: &mut Pool) -> bool {
        // An event that has only just arrived here had not reached the sender yet.
        let get_reference = |voter| {
            let chain = pool.table.get_chain(voter);
            chain.map_or(0, |chain| {
                chain.latest.saturating_sub(chain.direct_at.is_some_and(|at| now - at < pool.period / 2).into())
            })
        };
        let Some(coverage) = repair.coverage.expand(get_reference) else { return false };
        let repair =
            ReceivedRepair { peer, ids: coverage.iter_ids().collect(), salt: repair.salt, symbols: repair.symbols };
        // A peer's first symbols are checked before any harm is done, if this node holds all that they cover.
        let is_audit_due = now < self.audit_until || !pool.peers.is_proven(peer);
        match is_audit_due.then(|| self.check_repair(&repair, pool)).flatten() {
            Some(is_correct) => pool.peers.record_audit(peer, is_correct),
            None => {
                self.add_equations(now, &repair, pool);
                self.history.push_back(repair);
            }
        }
        self.audit_history(now, pool);
        true
    }

    fn add_equations(&mut self, now: Instant, repair: &ReceivedRepair, pool: &mut Pool) {
        if !pool.peers.is_trusted(repair.peer) || repair.ids.iter().all(|&id| self.window.get(id).is_some()) {
            return;
        }
        let equations: Vec<_> = self.combine_known(&repair.ids, repair.salt, repair.symbols.clone()).collect();
        for (mut terms, value) in equations {
            terms.sort_by_key(|&(id, _)| i64::from(id.sequence) - i64::from(get_latest(&pool.table, id.voter)));
            let is_useful = self.decoder.add_equation(&terms, value);
            for (id, _) in terms {
                match pool.missing.gaps.get_mut(&id.into()) {
                    Some(gap) if is_useful && gap.request_count == 0 => gap.updated_at = now,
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
            let is_settled = |&id: &EventId| !pool.table.get_records(id).is_empty() || pool.is_ordered(id);
            if !repair.ids.iter().all(is_settled) {
                break;
            }
            if let Some(is_correct) = is_audit_due.then(|| self.check_repair(repair, pool)).flatten() {
                self.is_tainted |= !is_correct && pool.peers.is_trusted(repair.peer);
                pool.peers.record_audit(repair.peer, is_correct);
            }
            self.history.pop_front();
        }
        if self.history.len() > MAX_HISTORY_LENGTH {
            self.history.pop_front();
        }
    }

    /// Returns whether `repair` is correct, or `None` unless each covered event has one verified encoding.
    fn check_repair(&self, repair: &ReceivedRepair, pool: &Pool) -> Option<bool> {
        let is_verified = |&id: &EventId| match pool.table.get_records(id) {
            [record] => record.compact.is_some() && record.compact.as_ref() == self.window.get(id),
            _ => false,
        };
        repair.ids.iter().all(is_verified).then(|| {
            self.combine_known(&repair.ids, repair.salt, repair.symbols.clone()).all(|(_, residual)| is_zero(&residual))
        })
    }
}
