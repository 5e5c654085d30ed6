//! Processing of received frames.

use std::sync::Arc;
use std::time::Duration;

use huddle_types::{Event, EventId, ForkProof, Instant, Item, PeerId, VoterId};
use rand::RngExt;

use super::Gossip;
use super::history::HeardFrame;
use crate::coding::Confidence;
use crate::pool::{Origin, PoolOutput};
use crate::wire::{CompactEvent, Frame, FrameStatus, Repair, Section, WireError};

const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How many of the members that find a fork send both sides unasked, on average.
const FORK_ANNOUNCER_COUNT: f64 = 6.0;
const EXPOSURE_PAUSE_ROUND_TRIPS: u32 = 2;
const SYMBOLS_PER_LAG_REPORT: f64 = 2.0;

impl Gossip {
    /// Processes the plaintext of a gossip frame from `peer`.
    pub fn handle_frame(&mut self, now: Instant, peer: PeerId, bytes: &[u8]) {
        if !self.is_turn_scheduled() {
            self.pacer.skip_past_turns(now);
        }
        let frame = Frame::parse(bytes, self.get_epochs());
        let sections = frame.as_ref().map_or(&[][..], |frame| &frame.sections);
        let answer = self
            .unicast
            .as_mut()
            .and_then(|unicast| unicast.record_frame(now, peer, sections, bytes.len(), &self.pacer));
        let rejected_count = self.statistics.rejected_events;
        let is_unknown_epoch = frame == Err(WireError::UnknownEpoch);
        let has_event = is_unknown_epoch || frame.as_ref().is_ok_and(|frame| frame.event.is_some());
        // On unicast media a neighbor's frames do not share this node's airtime.
        let airtime_bytes =
            if self.unicast.is_none() { bytes.len() as f64 + self.pacer.channel.frame_overhead_bytes } else { 0.0 };
        let status = FrameStatus::parse(bytes);
        self.pacer.neighborhood.record_frame(now, peer, status, airtime_bytes, has_event);
        self.pacer.loss.record_frame(now, self.pacer.get_period());
        let result = frame.and_then(|mut frame| {
            if self.pool.peers.get_voter(peer).is_some_and(|voter| self.pool.forks.is_exposed(voter)) {
                frame = Frame { event: frame.event, ..Frame::default() };
            }
            self.process_lag(now, peer, frame.status.lag);
            if self.unicast.is_none() && !frame.sections.is_empty() {
                self.charge_overheard_frame(now, peer, &frame);
            }
            self.process_frame(now, peer, frame)
        });
        if let Some((unicast, answer)) = self.unicast.as_mut().zip(answer) {
            let is_rejected = result.is_err() || self.statistics.rejected_events > rejected_count;
            unicast.handle_answer(now, peer, answer, is_rejected, &self.pacer);
        }

        let is_read = result != Err(WireError::UnknownEpoch);
        self.statistics.malformed_frames += u64::from(result.is_err());
        self.pool.request_deadlocked_events(now);
        let is_stalled = now - self.frontier_moved_at > STALL_TIMEOUT;
        self.history.push(HeardFrame { heard_at: now, peer, bytes: bytes.into(), is_read }, is_stalled);
        // A few frames of an unknown epoch more likely come from members that are behind.
        if !is_read && self.history.is_mostly_unread() {
            self.pool.far_ahead_at = Some(now);
        }
    }

    pub(super) fn replay_unread_frames(&mut self) {
        let mut history = std::mem::take(&mut self.history);
        history.frames.iter().filter(|heard| !heard.is_read).for_each(|heard| self.preview_accusations(heard));
        for heard in history.frames.iter_mut().filter(|heard| !heard.is_read) {
            if let Ok(mut frame) = Frame::parse(&heard.bytes, self.get_epochs()) {
                frame
                    .sections
                    .retain(|section| !matches!(section, Section::Request(_) | Section::Hello(_) | Section::Pull(_)));
                // Coverage expands relative to what had arrived by then, so each frame keeps its own time.
                heard.is_read = self.process_frame(heard.heard_at, heard.peer, frame) != Err(WireError::UnknownEpoch);
            }
        }
        self.history = history;
    }

    /// Learns the group's suspects before a replay, which their symbols would otherwise spoil.
    fn preview_accusations(&mut self, &HeardFrame { heard_at, peer, ref bytes, .. }: &HeardFrame) {
        let Ok(frame) = Frame::parse(bytes, self.get_epochs()) else { return };
        self.pool.peers.record_frame(heard_at, peer);
        if let Some(Ok((id, ..))) = frame.event.map(|bytes| self.pool.parse_compact(&bytes)) {
            self.pool.peers.record_claim(peer, id.voter);
        }
        for section in frame.sections {
            if let Section::Suspects(voters) = section {
                self.pool.peers.handle_accusation(peer, voters, self.pool.table.get_voters());
            }
        }
    }

    fn process_frame(&mut self, now: Instant, peer: PeerId, frame: Frame) -> Result<(), WireError> {
        self.pool.peers.record_frame(now, peer);
        self.pool.period = self.pacer.get_period();
        if frame.event.is_some() && !frame.status.has_backlog {
            self.pool.peers.record_lead(now, peer);
        }
        if let Some(bytes) = frame.event
            && let parsed @ (id, ..) = self.pool.parse_compact(&bytes)?
            && self.may_be_cited(now, id.voter)
        {
            if let Some((last_heard_at, lost_count)) = self.pool.table.record_direct_event(now, id)
                && !self.is_catching_up
            {
                let voter_count = self.pool.table.get_voters().len() as u32;
                self.pacer.loss.record_direct_event(now, last_heard_at, lost_count, self.pool.period, voter_count);
            }
            self.check_for_collision(now, EventId { sequence: id.sequence.saturating_sub(1), ..id });
            self.last_event_at = Some(now);
            if let Some(unicast) = &mut self.unicast {
                unicast.record_turn(now, peer, id);
            }
            self.pool.peers.record_claim(peer, id.voter);
            self.subscriber.record_turn(now, peer, id.voter, frame.status.has_backlog);
            self.repeat_exposures(now, peer, &parsed.1);
            let origin = if Some(id.voter) == self.own_voter { Origin::Retransmission } else { Origin::Creator };
            self.pool.insert_compact(now, origin(peer), parsed);
            self.drain_outputs(now);
        }
        if let Some(repair) = frame.repair {
            let coverage = self.coder.handle_repair(now, peer, repair, self.own_voter, &mut self.pool);
            self.statistics.unreadable_repairs += u64::from(coverage.is_none());
            if let Some(coverage) = coverage {
                self.collisions.record_acknowledgement(now, |id| coverage.iter_ids().any(|covered| covered == id));
                self.collisions.record_coverage(now);
            }
        }
        let results = frame.sections.into_iter().map(|section| self.process_section(now, peer, section));
        let result = results.reduce(Result::and).unwrap_or(Ok(()));
        self.drain_outputs(now);
        result
    }

    /// Returns whether `peer` has sent a forged event, for which the caller should drop its datagrams.
    pub fn is_peer_muted(&self, now: Instant, peer: PeerId) -> bool {
        self.pool.peers.is_muted(now, peer)
    }

    /// Voters cite a forker until its exposure reaches them.
    fn may_be_cited(&self, now: Instant, voter: VoterId) -> bool {
        let delay = self.pacer.get_period() + 2 * self.pacer.get_round_trip();
        self.pool.forks.get_exposure_time(voter).is_none_or(|time| now < time + delay)
    }

    /// Has a few voters send the proof against a forker that `event` still cites: its creator has missed the exposure.
    fn repeat_exposures(&mut self, now: Instant, peer: PeerId, event: &CompactEvent) {
        if let Some(&(forker, _)) = event.parents.iter().find(|&&(voter, _)| !self.may_be_cited(now, voter))
            && self.pool.peers.get_voter(peer) == Some(event.voter)
            && self.responder.is_empty()
            && self.is_drawn(FORK_ANNOUNCER_COUNT / 2.0)
            && let Some(headers) = self.pool.forks.take_repetition(forker)
        {
            self.responder.push_section(Section::Fork(Box::new(headers)));
        }
    }

    /// Returns true at `mean_count` of the voters on average.
    fn is_drawn(&mut self, mean_count: f64) -> bool {
        self.rng.random::<f64>() * (self.pool.table.get_voters().len() as f64) < mean_count
    }

    /// Has the group send more symbols if the coding window covers `lag` and the recovery budget allows.
    fn process_lag(&mut self, now: Instant, peer: PeerId, lag: Duration) {
        // Under fading some neighbor always lags, and the repair rate already allows for that.
        if lag.is_zero() || self.pacer.is_fading() || lag > self.pacer.get_window() || self.own_voter.is_none() {
            return;
        }
        let cost = self.pacer.get_byte_cost(SYMBOLS_PER_LAG_REPORT * Repair::CHUNK_BYTES as f64);
        if self.budget.get_group_available_time() <= now
            && self.budget.charge_peer(now, peer, cost, self.pool.table.get_voters().len())
        {
            self.pacer.add_symbols(SYMBOLS_PER_LAG_REPORT);
        }
    }

    fn process_section(&mut self, now: Instant, peer: PeerId, section: Section) -> Result<(), WireError> {
        let origin = Origin::Retransmission(peer);
        self.responder.cancel_duplicate(now, &section);
        match section {
            Section::Feedback(feedback) => {
                let active_count = self.pool.table.count_active_voters(now.saturating_sub(3 * self.pool.period));
                self.pacer.record_active_count(now, active_count);
                self.pacer.neighborhood.record_feedback(now, peer, feedback, active_count);
                // No event verifies at a member that has only just restored, and it needs the period too.
                let claimed_voter = self.pool.peers.get_probable_voter(peer).filter(|_| self.own_voter.is_none());
                self.pacer.record_feedback(now, self.pool.peers.get_voter(peer).or(claimed_voter), feedback);
            }
            Section::Request(request) => self.process_request(now, peer, request),
            Section::Summary(summary) => self.process_summary(now, peer, &summary),
            Section::CompactEvent(bytes) => {
                let parsed = self.pool.parse_compact(&bytes);
                if parsed.is_err() && self.pool.peers.is_trusted(peer) {
                    self.pool.missing.unreadable_answer_at = now;
                }
                let parsed @ (id, ..) = parsed?;
                if self.pool.peers.get_voter(peer) == Some(id.voter) {
                    self.check_for_collision(now, id);
                }
                self.pool.insert_compact(now, origin, parsed);
            }
            Section::CitedSides(sides) => self.pool.handle_cited_sides(now, peer, sides),
            Section::Fork(headers) => self.pool.handle_fork(*headers),
            Section::Suspects(voters) => self.pool.peers.handle_accusation(peer, voters, self.pool.table.get_voters()),
            Section::CopyIndex(_) | Section::Answer(_) => {}
            Section::Notification => self.unicast.iter_mut().for_each(|unicast| unicast.handle_notification(now)),
            Section::Hello(hello) => {
                if let Some(unicast) = &mut self.unicast {
                    unicast.handle_hello(now, peer, hello, &self.pool, &self.pacer);
                }
            }
            Section::Pull(pull) => {
                if let Some(unicast) = &mut self.unicast {
                    unicast.handle_pull(now, peer, &pull, &self.pool, &self.pacer);
                }
            }
            Section::Subscription(relay) => self.process_subscription(now, peer, relay),
            // Only a subscriber takes such an event as a claim that it exists.
            Section::RelayedEvent(bytes) if self.unicast.is_none() && !self.expects_relay(now) => {
                self.pool.insert_compact(now, origin, self.pool.parse_compact(&bytes)?)
            }
            Section::RelayedEvent(bytes) => {
                let parsed @ (id, ..) = self.pool.parse_compact(&bytes)?;
                if let Some(unicast) = &mut self.unicast {
                    unicast.record_held(now, peer, id);
                }
                self.pool.record_held_by_peer(now, id, Duration::ZERO);
                self.pool.insert_compact(now, origin, parsed);
            }
            Section::ExplicitEvent(event) => self.pool.insert_explicit(now, origin, *event),
        }
        Ok(())
    }

    /// Passes events between the pool and the decoder until neither makes progress.
    pub(super) fn drain_outputs(&mut self, now: Instant) {
        loop {
            if let Some(output) = self.pool.outputs.pop_front() {
                self.process_output(now, output);
            } else if self.coder.rebuild_if_tainted(now, &mut self.pool) {
                self.statistics.decoder_resets += 1;
            } else if let Some((id, bytes)) = self.coder.take_solution() {
                self.process_solution(now, id, &bytes);
            } else {
                return;
            }
        }
    }

    fn process_output(&mut self, now: Instant, output: PoolOutput) {
        match output {
            PoolOutput::Credible { id, compact, origin } => {
                let confidence = match origin {
                    Origin::Creator(_) => Confidence::FromCreator,
                    Origin::Retransmission(_) => Confidence::Retransmitted,
                    Origin::Decoder => Confidence::Decoded,
                };
                self.add_coded_event(now, id, compact, confidence);
            }
            PoolOutput::Verified { event, compact } => self.process_verified(now, event, compact),
            PoolOutput::Fork(proof) => self.process_fork(now, *proof),
            PoolOutput::Rejected { id, origin } => {
                tracing::debug!(?id, ?origin, "rejected an event");
                self.statistics.rejected_events += 1;
                if origin == Origin::Decoder {
                    self.coder.reject_solution(now, id);
                }
            }
        }
    }

    fn process_verified(&mut self, now: Instant, event: Arc<Event>, compact: Option<Arc<[u8]>>) {
        if let Some(compact) = compact {
            if let Some(unicast) = &mut self.unicast {
                unicast.relay_event(now, event.id(), &compact, &mut self.pacer);
            }
            self.relay_event(now, &compact);
            self.add_coded_event(now, event.id(), compact, Confidence::Verified);
        }
        for item in &event.body().payload.items {
            if let Item::Expel(proof) = item {
                self.pool.handle_fork(proof.headers);
            }
        }
        self.coder.release_symbols(now, event.id(), &mut self.pool);
        self.pacer.loss.record_verified_event(now, self.pool.peers.get_heard_at(event.id().voter), self.pool.period);
        let mut parents = event.body().parents.iter().map(|parent| parent.id);
        let cited = parents.find(|parent| Some(parent.voter) == self.own_voter);
        self.pacer.record_foreign_event(now, cited);
        self.collisions.record_acknowledgement(now, |id| Some(id) <= cited);
        self.last_event_at = Some(now);
        self.probe = (now, 0);
        self.events.push_back(event);
    }

    fn process_fork(&mut self, now: Instant, proof: ForkProof) {
        let id = proof.headers[0].header.id;
        if !self.pool.forks.record_fork(now, proof.headers) {
            return;
        }
        self.pool.stop_seeking(id.voter);
        self.coder.exclude_voter(now, id.voter);
        if let Some(own_voter) = self.own_voter {
            self.pool.forks.plan_announcements(&self.pool.table, own_voter, id.voter);
        }
        self.fork_proofs.push_back(proof);
        // Colluders fork together. Voters that wait for all their exposures cite none of them, so no event is ambiguous.
        let paused_until = now + EXPOSURE_PAUSE_ROUND_TRIPS * self.pacer.get_round_trip();
        while self.unicast.is_none() && self.pacer.get_next_turn() < paused_until {
            self.pacer.skip_turns(1);
        }
        // A member without a vote cannot order the proof.
        if self.is_drawn(FORK_ANNOUNCER_COUNT) || self.own_voter.is_none() {
            self.responder.push_unrequested(now, &self.pool.table, id);
        }
    }

    fn process_solution(&mut self, now: Instant, id: EventId, bytes: &[u8]) {
        match self.pool.parse_compact(bytes) {
            Ok(parsed) if parsed.0 == id => {
                self.statistics.decoded_events += 1;
                self.add_coded_event(now, id, parsed.2.clone(), Confidence::Decoded);
                self.pool.insert_compact(now, Origin::Decoder, parsed);
            }
            _ => self.coder.reject_solution(now, id),
        }
    }

    pub(super) fn add_coded_event(&mut self, now: Instant, id: EventId, compact: Arc<[u8]>, confidence: Confidence) {
        if let Some(chunk_count) = self.coder.insert_event(now, id, compact, confidence)
            && self.own_voter.is_some()
            // Symbols do not reach back to the backlog of an outage.
            && (confidence != Confidence::Retransmitted || now < self.restart_repair_until || !self.pool.table.has_backlog())
        {
            self.pacer.add_repair_credit(now, chunk_count);
        }
    }
}
