//! Assembly and timing of outgoing frames.

use std::sync::Arc;
use std::time::Duration;

use huddle_types::{Destination, Event, EventId, Instant, Sequence};
use rand::RngExt;

use super::Gossip;
use crate::coding::{Confidence, RepairPlan};
use crate::requester::{address_request, build_request, get_next_request_time, measure_lag};
use crate::wire::{Detail, ExplicitEvent, Frame, Section};

/// The mean interval between two unrequested summaries of the whole group.
const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stalled node goes without a summary at most, which bounds the time to notice a healed partition.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(800);
const DEFERRAL_PER_PROBER: Duration = Duration::from_millis(100);
/// On a slow channel, more frequent probes and their summaries would use up the recovery budget.
const FRAME_INTERVALS_PER_PROBE: u32 = 64;
/// A non-voter cannot tell from the roster how many others probe with it.
const ASSUMED_JOINER_COUNT: u32 = 32;
/// How many own events lie between two that are repeated unasked. Congestion makes every event overdue, and repeating
/// them all would sustain it.
const MIN_REPEAT_DISTANCE: Sequence = 5;
const PACED_ANSWER_BYTES: usize = 128;
const BACKLOG_SKIPPED_TURNS: u32 = 2;

impl Gossip {
    /// Returns the compact encoding of `event`, if it has one relative to the events that this node holds.
    pub fn encode_event(&self, event: &Event) -> Option<Vec<u8>> {
        self.pool.table.compact_event(event)?.encode(self.get_epochs())
    }

    /// Sends an own event, which must be on disk, and ends the turn.
    pub fn publish_event(&mut self, now: Instant, event: Arc<Event>) {
        let compact = self.encode_event(&event);
        let mut frame = Frame::default();
        if let Some(id) = self.pacer.find_overdue_event(now).filter(|&id| {
            self.repeated_event < Some(EventId { sequence: id.sequence.saturating_sub(MIN_REPEAT_DISTANCE), ..id })
        }) && now - self.probe.0 < self.pacer.get_base_window()
            && self.unicast.is_none()
        {
            self.repeat_event(id, &mut frame);
        }
        self.pacer.record_own_event(now, event.id());
        if compact.is_none() {
            frame.sections.push(Section::ExplicitEvent(Box::new(ExplicitEvent::new(&event, Detail::HashPrefixes))));
        }
        let shared: Option<Arc<[u8]>> = compact.as_deref().map(Arc::from);
        if let Some(bytes) = &shared {
            self.statistics.sent_event_bytes += bytes.len() as u64;
            self.add_coded_event(now, event.id(), bytes.clone(), Confidence::Verified);
            if let Some(unicast) = &mut self.unicast {
                unicast.record_event(now, bytes.len(), &self.pacer);
            }
        }
        self.statistics.sent_events += 1;
        self.pool.insert_trusted(now, event, shared);
        frame.event = compact;
        self.turn_frame = Some(frame);
        self.last_event_at = Some(now);
        self.is_waking = false;
    }

    /// Returns whether a timer runs for the next turn: for an event, or to send repair data without one.
    pub(super) fn is_turn_scheduled(&self) -> bool {
        self.is_active || self.pacer.has_repair_credit()
    }

    /// Returns when [`Self::is_turn_due`] or [`Self::poll_frame`] next has something to do.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let turn = self.is_turn_scheduled().then(|| self.pacer.get_next_turn());
        let summary = self.get_summary_time();
        let request = self.get_request_time().map(|due| due.max(self.request_allowed_at));
        let unicast = self.unicast.as_ref().map(|unicast| unicast.poll_timeout(&self.pool, &self.pacer));
        [turn, summary, request, unicast, self.relay.poll_timeout(), self.get_response_time(), self.get_probe_time()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the next frame to send.
    pub fn poll_frame(&mut self, now: Instant) -> Option<(Destination, Vec<u8>)> {
        let (destination, bytes) = match self.unicast {
            Some(_) => self.poll_unicast_frame(now)?,
            None => (Destination::Broadcast, self.poll_broadcast_frame(now).or_else(|| self.poll_relay_frame(now))?),
        };
        self.statistics.sent_frames += 1;
        self.statistics.sent_bytes += bytes.len() as u64;
        Some((destination, bytes))
    }

    fn poll_broadcast_frame(&mut self, now: Instant) -> Option<Vec<u8>> {
        let bytes = self.build_frame(now)?.encode(self.get_epochs());
        // A node that skips its turns sends in their airtime.
        if self.is_active {
            self.pacer.record_sent_frame(bytes.len());
        }
        if self.own_voter.is_some() {
            let cost = self.pacer.channel.get_frame_interval(bytes.len() as f64);
            self.budget.charge_total(now, cost, self.pool.table.get_voters().len(), self.pacer.get_period());
        }
        Some(bytes)
    }

    fn poll_unicast_frame(&mut self, now: Instant) -> Option<(Destination, Vec<u8>)> {
        self.unicast.as_mut()?.update_route(now, &self.pool, &mut self.pacer, &mut self.rng);
        while let Some(frame) = self.build_frame(now) {
            let extra_cost = self.unicast.as_mut()?.send_frame(now, frame, &self.pool, &self.pacer, &mut self.rng);
            self.budget.charge_own(now, extra_cost, 1, 0.0);
        }
        self.unicast.as_mut()?.poll_frame(now, &self.pool, &mut self.pacer, &mut self.rng)
    }

    /// Returns the next frame for all members in range.
    fn build_frame(&mut self, now: Instant) -> Option<Frame> {
        let mut frame = self.turn_frame.take().unwrap_or_default();
        // An active voter's turn stays due until its event, which may have to wait for a running commit.
        let is_repair_turn = !self.is_active && self.pacer.has_repair_credit() && now >= self.pacer.get_next_turn();
        let is_turn = !frame.is_empty() || is_repair_turn;
        let mut feedback = None;
        let mut answer_bytes = None;
        if is_turn {
            self.pacer.has_collisions = self.collisions.are_common(now);
            feedback = self.pacer.start_turn(now);
            if let Some(voter) = self.own_voter {
                self.pacer.align_phase(now, &self.pool.table, voter);
            }
            let is_due = now < self.responder.paced_until && self.budget.get_answer_time() <= now;
            answer_bytes = is_due.then_some(PACED_ANSWER_BYTES);
        } else if self.get_response_time().is_some_and(|due| due <= now) {
            answer_bytes = Some(self.config.max_frame_bytes.saturating_sub(Frame::HEADER_BYTES));
        }
        if let Some(max_bytes) = answer_bytes {
            let answers = self.responder.take_sections(max_bytes, now + self.pacer.get_round_trip());
            self.statistics.retransmitted_events += answers.len() as u64;
            frame.sections.extend(answers);
        }
        if let Some(id) = self.pacer.get_last_own_event().filter(|_| frame.event.is_some()) {
            self.collisions.record_own_event(now, id);
        } else if frame.is_empty()
            && let Some(id) = self.collisions.take_repeat()
        {
            self.repeat_event(id, &mut frame);
        }
        if is_turn || frame.is_empty() {
            self.add_request(now, &mut frame);
            self.add_summary(now, &mut frame);
            self.add_subscription(now, &mut frame);
        }
        let is_split = frame.event.is_some() && self.pacer.is_turn_split;
        if is_turn || self.pacer.is_repair_urgent() {
            self.unsent_repair = self.pacer.plan_repair(frame.event.is_some() && !is_split, self.rng.random());
        }
        if let Some(plan) = self.unsent_repair.take_if(|_| !is_split) {
            self.add_repair(now, plan, &mut frame);
        }
        if frame.is_empty() {
            feedback = None;
        }
        if !self.is_active && self.unicast.is_none() {
            let is_following = !self.is_group_far_ahead(now);
            feedback = feedback.or_else(|| self.pacer.take_listener_feedback(now, is_following));
        }
        if frame.is_empty() && feedback.is_none() {
            return None;
        }
        frame.sections.extend(feedback.map(Section::Feedback));
        frame.sections.extend(self.pool.peers.take_announcement(now, feedback.is_some()).map(Section::Suspects));
        frame.sections.extend(self.pool.forks.take_announcements().map(Section::CitedSides));
        if !self.is_catching_up {
            frame.status.lag = measure_lag(now, &self.pool, &self.coder, &self.pacer);
        }
        frame.status.has_backlog = self.pool.table.has_backlog();
        // When most voters have a backlog, as after a partition, new events would only compete with it for airtime.
        if is_turn && frame.status.has_backlog && !self.pacer.neighborhood.is_group_advancing(now) {
            self.pacer.skip_turns(BACKLOG_SKIPPED_TURNS);
        }
        let cost = self.get_recovery_cost(&frame);
        if !cost.is_zero() {
            self.budget.charge_own(now, cost, self.pacer.count_members(now), self.rng.random());
        }
        Some(frame)
    }

    /// Returns what `frame` takes from the recovery budget. A turn's frame pays its own overhead.
    pub(super) fn get_recovery_cost(&self, frame: &Frame) -> Duration {
        match frame.count_recovery_bytes() as f64 {
            0.0 => Duration::ZERO,
            byte_count if frame.event.is_some() => self.pacer.get_byte_cost(byte_count),
            byte_count => self.pacer.channel.get_frame_interval(byte_count),
        }
    }

    fn get_response_time(&self) -> Option<Instant> {
        let has_answers = !self.responder.is_empty();
        // The whole group may wait for a side that only this node holds, and its requests exhaust the budget.
        let is_urgent =
            |voter| self.pool.forks.is_exposed(voter) && self.pool.forks.has_recent_fork(self.history.get_last_heard());
        has_answers.then(|| {
            if self.responder.has_explicit_event(is_urgent) {
                Instant::default()
            } else if self.unicast.is_some() {
                self.budget.get_available_time()
            } else {
                self.budget.get_answer_time().max(self.responder.paced_until)
            }
        })
    }

    fn get_request_time(&self) -> Option<Instant> {
        if self.is_catching_up
            && !self.pacer.has_relay
            && self.pacer.neighborhood.is_group_advancing(self.history.get_last_heard())
        {
            return None;
        }
        let due = get_next_request_time(&self.pool, &self.pacer)?.max(self.budget.get_available_time());
        let due = self.unicast.as_ref().map_or(Some(due), |unicast| unicast.get_request_time(&self.pool))?.max(due);
        // A node that hears nothing while the group is busy is in a fade, and would not hear the answer either.
        let is_deaf = self.is_active && self.unicast.is_none() && self.history.get_last_heard() < due;
        Some(if is_deaf { due + 2 * self.pacer.get_round_trip() } else { due })
    }

    /// Returns when a node that waits in vain for events next asks a peer for its summary.
    fn get_probe_time(&self) -> Option<Instant> {
        let (since, probe_count) = self.probe;
        let voter_count = self.pool.table.get_voters().len() as u32;
        let first_timeout = self.pacer.get_round_trip() + self.pacer.get_period();
        let timeout = (first_timeout * (1 << probe_count.min(8))).min(first_timeout.max(MAX_PROBE_TIMEOUT));
        let jitter = 0.75 + self.probe_jitter;
        // The answer to one probe serves every member in range, but a dishonest one could send summaries forever.
        let prober_count = if self.own_voter.is_some() { voter_count } else { voter_count.max(ASSUMED_JOINER_COUNT) };
        let affordable = self.pacer.channel.get_frame_interval(0.0) * FRAME_INTERVALS_PER_PROBE;
        let interval = if self.unicast.is_none() { DEFERRAL_PER_PROBER.max(affordable) } else { DEFERRAL_PER_PROBER };
        let deferral =
            (self.summary_heard_at - since).min((interval * prober_count).saturating_sub(timeout).mul_f64(jitter));
        (self.is_waiting && voter_count > 0).then_some(since + deferral + timeout.mul_f64(jitter))
    }

    fn add_request(&mut self, now: Instant, frame: &mut Frame) {
        // An overdue own event is the first sign of congestion, in which every member would request at once.
        if frame.is_empty() && self.is_active && self.unicast.is_none() && self.pacer.find_overdue_event(now).is_some()
        {
            self.request_allowed_at = self.request_allowed_at.max(self.pacer.get_next_turn());
        }
        let is_allowed = !frame.is_empty() || now >= self.request_allowed_at;
        let mut content = None;
        if is_allowed && self.get_request_time().is_some_and(|due| due <= now) {
            let max_bytes = self.config.max_frame_bytes * 3 / 4;
            content = build_request(now, &mut self.pool, &self.coder, &self.pacer, max_bytes, &mut self.rng);
            self.request_allowed_at = self.request_allowed_at.max(now + self.pacer.get_answer_time() / 2);
        }
        if content.is_none() && self.get_probe_time().is_some_and(|due| due <= now) {
            (self.probe, self.probe_jitter) = ((now, self.probe.1 + 1), self.rng.random());
            content = Some((Vec::new(), 0));
            if self.probe.1 > 2 {
                self.pool.request_blocked_events(now, &mut self.rng);
            }
        }
        let request = content.and_then(|content| address_request(&self.pool, self.own_voter, content, &mut self.rng));
        let request = request.map(|request| self.redirect_request(now, request));
        self.statistics.sent_requests += u64::from(request.is_some());
        frame.sections.extend(request.map(Section::Request));
    }

    fn get_summary_time(&self) -> Option<Instant> {
        self.serving_voter.map(|_| self.next_summary_at).into_iter().chain(self.bridge.summary_at).min()
    }

    fn add_summary(&mut self, now: Instant, frame: &mut Frame) {
        if self.get_summary_time().is_none_or(|due| now < due) {
            return;
        }
        let summary = self.pool.table.build_summary(self.summary_epoch.take());
        let interval = SUMMARY_INTERVAL * summary.sequences.len() as u32;
        self.next_summary_at = now + SUMMARY_INTERVAL + interval.mul_f64(self.rng.random_range(0.0..2.0));
        self.summary_sent_at = now;
        self.bridge.record_sent_summary(now);
        frame.sections.push(Section::Summary(summary));
    }

    fn add_repair(&mut self, now: Instant, plan: RepairPlan, frame: &mut Frame) {
        if self.unicast.as_ref().is_some_and(|unicast| !unicast.should_send_repair(&self.pacer)) {
            return;
        }
        // The coverage takes up to 2 bytes per voter.
        let used_bytes = frame.encode(self.get_epochs()).len() + 2 * self.pool.table.get_voters().len();
        let free_bytes = self.config.max_frame_bytes.saturating_sub(used_bytes);
        frame.repair = self.coder.build_repair(now, &self.pool.table, &plan, free_bytes);
        let symbols = frame.repair.iter().flat_map(|repair| &repair.symbols);
        self.statistics.sent_repair_bytes += symbols.map(|symbol| symbol.len() as u64).sum::<u64>();
        let sent_count = frame.repair.as_ref().map_or(plan.symbol_count, |repair| repair.symbols.len());
        if sent_count < plan.symbol_count && self.unicast.as_ref().is_none_or(|unicast| unicast.has_small_frames()) {
            let symbol_count = plan.symbol_count - sent_count;
            self.unsent_repair = Some(RepairPlan { symbol_count, salt: self.rng.random(), frame_event: None, ..plan });
        }
    }
}
