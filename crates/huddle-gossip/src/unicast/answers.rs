//! The sending side of pulls and requests: one neighbor's answer at a time, each within that neighbor's limit.

use std::time::Duration;

use huddle_types::{Destination, Instant, Medium, PeerId, VoterId, codec};

use super::Unicast;
use super::difference::{build_pull, is_ahead, iter_missing};
use super::neighbors::Neighbor;
use super::puller::EXPLICIT_FAILURE_COUNT;
use super::route::Route;
use super::send_queue::FrameClass;
use crate::pacer::Pacer;
use crate::pool::Pool;
use crate::responder::Responder;
use crate::wire::{Answer, AnswerEnd, Detail, ExplicitEvent, Frame, Pull, PullKind, Request, Section};

/// The most that pushed and requested events take, as a multiple of a node's airtime on its own link and on a shared
/// channel.
const MAX_RELAY_SHARES: (f64, f64) = (1.4, 0.9);
/// The most that the answers to one neighbor take, as a multiple of this node's share of its own link. All answers to pulls
/// beyond their neighbors' limits take as much of the group's share.
const MAX_ANSWER_SHARE: f64 = 0.5;
/// The same on a shared channel, as a multiple of an equal share.
const MAX_SHARED_ANSWER_SHARE: f64 = 3.0;
/// A request replaces the answers that have waited this long. The requester may have them from others by now.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const RELAY_BURST: Duration = Duration::from_millis(250);
/// The bytes that answer a pull in a mesh with pushes. A node that lags is pushed everything by all its neighbors, and
/// longer answers would overflow its link.
const MESH_ANSWER_BYTES: usize = 600;
/// One answer delays the other pullers by at most this long, and has at most this many frames.
const MAX_ANSWER_AIRTIME: Duration = Duration::from_millis(100);
const MAX_ANSWER_FRAMES: usize = 12;
/// An upper bound on the encoded size of [`Section::Answer`] without an end, and on what the end adds.
const ANSWER_SECTION_BYTES: (usize, usize) = (4, 4);
/// A puller that has been silent for this many periods is told of new events, at most this many times.
const NOTIFICATION_PERIODS: f64 = 1.25;
const MAX_NOTIFICATION_COUNT: u32 = 6;

impl Unicast {
    /// Queues the events that `peer` lacks.
    pub fn handle_pull(&mut self, now: Instant, peer: PeerId, pull: &Pull, pool: &Pool, pacer: &Pacer) {
        self.update_neighbor(peer, |neighbor| neighbor.needs_push = pull.kind == PullKind::Push);
        let (is_hub, is_relay) = (self.route == Route::Hub && !self.has_hub(), self.is_relay(pool));
        let Some(neighbor) = self.neighbors.peers.get_mut(&peer) else { return };
        match pull.kind {
            PullKind::Push => {
                let missing = iter_missing(pull, pool).filter_map(|event| Some((event.id, event.compact?)));
                return neighbor.relay_queue.handle_pull(now, pacer.get_answer_time(), missing, MESH_ANSWER_BYTES);
            }
            PullKind::Exchange { holdoff_ms, .. } => {
                neighbor.pulled_at = is_relay.then_some(now);
                // The pullers of any other node change their source often, and need it only when the group wakes.
                neighbor.notification_count = if is_hub { 0 } else { MAX_NOTIFICATION_COUNT };
                if holdoff_ms > 0 && now < neighbor.answered_at + Duration::from_millis(holdoff_ms.into()) {
                    return;
                }
            }
            PullKind::Reverse if neighbor.pull.is_some() => return,
            PullKind::Reverse => {}
        }
        neighbor.pull = Some((neighbor.pull.take().map_or(now, |(queued_at, _)| queued_at), pull.clone()));
    }

    /// Queues the answer to `request`. Nobody else hears it, so this node answers for every creator.
    pub fn handle_request(&mut self, now: Instant, peer: PeerId, request: &Request, pool: &Pool) {
        let Some(Neighbor { responder, requested_at, .. }) = self.neighbors.peers.get_mut(&peer) else { return };
        if responder.is_empty() || now - *requested_at > ANSWER_TIMEOUT {
            (*responder, *requested_at) = (Responder::default(), now);
        }
        responder.handle_request(now, peer, request, request.relay, &pool.table);
        if request.ranges.is_empty() && responder.is_empty() {
            responder.push_section(Section::Summary(pool.table.build_summary(Some(request.epoch))));
        }
    }

    /// Returns when the next answer, batch or notification is due.
    pub(super) fn get_answer_time(&self, pacer: &Pacer) -> Option<Instant> {
        let earliest_batch = self.relay_drained_at.saturating_sub(RELAY_BURST);
        let silence = pacer.get_period().mul_f64(NOTIFICATION_PERIODS);
        let times = self.neighbors.peers.values().flat_map(|neighbor| {
            let batch = neighbor.get_batch_time(self.max_frame_bytes).map(|due| due.max(earliest_batch));
            let answer = neighbor.pull.as_ref().map(|_| neighbor.answer_allowed_at.min(self.excess_allowed_at));
            [batch, answer, self.get_notification_time(neighbor, silence)]
        });
        Some(times.flatten().min()?.max(self.send_queue.get_release_time()))
    }

    /// Sends what is due. Events wait here rather than in the transport, so that an answer holds the latest ones.
    pub(super) fn send_answers(&mut self, now: Instant, pool: &Pool, pacer: &Pacer) {
        if self.send_queue.is_idle(now) && self.relay_drained_at <= now + RELAY_BURST {
            self.send_batch(now, pool, pacer);
        }
        while self.send_queue.is_idle(now) && (self.answer_pull(now, pool, pacer) || self.notify(now, pool, pacer)) {}
    }

    /// An idle puller stops pulling, so its source tells it of a new event once it has been quiet for `silence`.
    fn get_notification_time(&self, neighbor: &Neighbor, silence: Duration) -> Option<Instant> {
        let pulled_at = neighbor.pulled_at.filter(|_| neighbor.pull.is_none())?;
        (neighbor.notification_count < MAX_NOTIFICATION_COUNT && self.event_at > neighbor.answered_at).then(|| {
            let timeout = self.puller.get_timeout();
            (pulled_at + silence + 2 * timeout).max(neighbor.notified_at + timeout * neighbor.notification_count)
        })
    }

    fn notify(&mut self, now: Instant, pool: &Pool, pacer: &Pacer) -> bool {
        let silence = pacer.get_period().mul_f64(NOTIFICATION_PERIODS);
        let is_due = |neighbor| self.get_notification_time(neighbor, silence).is_some_and(|due| due <= now);
        let Some((&peer, neighbor)) = self.neighbors.peers.iter().find(|(_, neighbor)| is_due(neighbor)) else {
            return false;
        };
        let gets_copies = self.route != Route::Hub && self.is_copied(neighbor, pool);
        self.update_neighbor(peer, |neighbor| {
            (neighbor.notified_at, neighbor.notification_count) = (now, neighbor.notification_count + 1);
            neighbor.pulled_at.take_if(|_| gets_copies);
        });
        if !gets_copies {
            self.send_sections(Destination::Peer(peer), FrameClass::Pull, vec![Section::Notification], pool);
        }
        true
    }

    /// Answers the pull that has waited longest, and returns whether there was one.
    fn answer_pull(&mut self, now: Instant, pool: &Pool, pacer: &Pacer) -> bool {
        let is_allowed = |neighbor: &Neighbor| neighbor.answer_allowed_at.min(self.excess_allowed_at) <= now;
        let waiting =
            self.neighbors.peers.iter_mut().filter(|(_, neighbor)| neighbor.pull.is_some() && is_allowed(neighbor));
        let next = waiting.min_by_key(|(_, neighbor)| {
            (neighbor.answer_allowed_at.max(now), neighbor.pull.as_ref().map(|pull| pull.0))
        });
        let Some((&peer, neighbor)) = next else { return false };
        let Some((queued_at, pull)) = neighbor.pull.take() else { return false };
        let (is_excess, voter) = (neighbor.answer_allowed_at > now, neighbor.voter);
        if !is_excess {
            self.answer_delay = (now, now - queued_at.max(neighbor.answer_allowed_at));
        }
        let mut cost = Duration::ZERO;
        let reverse_pull = self.build_reverse_pull(now, voter, &pull, pool);
        for sections in self.build_answer(&pull, reverse_pull, pool, pacer) {
            let byte_count = self.send_sections(Destination::Peer(peer), FrameClass::Answer, sections, pool);
            cost += pacer.channel.get_frame_interval(byte_count as f64);
        }
        if is_excess {
            let share_count = if self.medium == Medium::Unicast { 1.0 } else { self.count_channel_users(pool) };
            self.excess_allowed_at = self.excess_allowed_at.max(now.saturating_sub(RELAY_BURST))
                + cost.div_f64(MAX_ANSWER_SHARE * share_count);
        } else {
            self.charge_answer(now, peer, cost, pool, pacer);
        }
        self.update_neighbor(peer, |neighbor| neighbor.answered_at = now);
        true
    }

    /// Returns whether other members may depend on this node for new events.
    fn is_relay(&self, pool: &Pool) -> bool {
        (self.own_voter.is_some() || self.topology.is_sparse) && !self.lacks_ledger(pool)
    }

    /// Asks the sender of `pull`, which claims to be `voter`, for the events that only it holds. While another peer may be
    /// sending the same ones, it asks only for those of `voter`.
    fn build_reverse_pull(&mut self, now: Instant, voter: Option<VoterId>, pull: &Pull, pool: &Pool) -> Option<Pull> {
        if pull.kind == PullKind::Reverse || !self.is_relay(pool) || !is_ahead(pull, pool, None) {
            return None;
        }
        let mut reverse = build_pull(PullKind::Reverse, 0, pool, self.max_frame_bytes);
        if self.puller.get_exchange_start().is_none() && now - self.reversed_at > 2 * self.puller.get_timeout() {
            self.reversed_at = now;
            return Some(reverse);
        }
        let index = pool.table.get_voters().binary_search(&voter?).ok().filter(|_| pull.epoch == reverse.epoch)?;
        let own_sequence = std::mem::replace(&mut reverse.sequences, pull.sequences.clone())[index];
        *reverse.sequences.get_mut(index)? = own_sequence;
        is_ahead(pull, pool, voter).then_some(reverse)
    }

    /// Returns the sections of each frame that answers `pull`.
    fn build_answer(&self, pull: &Pull, reverse_pull: Option<Pull>, pool: &Pool, pacer: &Pacer) -> Vec<Vec<Section>> {
        let frame_airtime = self.send_queue.compute_airtime(self.max_frame_bytes, pacer);
        let max_frame_count = (MAX_ANSWER_AIRTIME.div_duration_f64(frame_airtime) as usize).clamp(2, MAX_ANSWER_FRAMES);
        let max_frame_count = if pull.failure_count > EXPLICIT_FAILURE_COUNT { 1 } else { max_frame_count };
        let max_bytes = self.max_frame_bytes - Frame::HEADER_BYTES - ANSWER_SECTION_BYTES.0;
        let mut packer = Packer { frames: Vec::new(), free_bytes: 0, total_bytes: 0, max_bytes };
        let mut is_incomplete = pull.epoch < pool.table.epochs.iter().next().map_or(0, |(epoch, _)| epoch);
        let mut has_more = pull.epoch < pool.table.epoch;
        for missing in iter_missing(pull, pool) {
            let section = match (missing.compact, missing.event) {
                (_, Some(event)) if pull.failure_count >= EXPLICIT_FAILURE_COUNT => {
                    Section::ExplicitEvent(Box::new(ExplicitEvent::new(&event, Detail::HashPrefixes)))
                }
                (Some(compact), _) => Section::RelayedEvent(compact.to_vec()),
                (None, Some(event)) => Section::ExplicitEvent(Box::new(ExplicitEvent::new(&event, Detail::Compact))),
                // What follows an event that is not supplied would not verify.
                (None, None) => {
                    is_incomplete = true;
                    break;
                }
            };
            if packer.total_bytes + codec::get_encoded_size(&section) > max_frame_count * max_bytes
                && !packer.frames.is_empty()
            {
                has_more = true;
                break;
            }
            packer.push_section(section);
        }
        let PullKind::Exchange { id: pull_id, .. } = pull.kind else { return packer.frames };
        if is_incomplete {
            packer.push_section(Section::Summary(pool.table.build_summary(Some(pull.epoch))));
        }
        reverse_pull.into_iter().for_each(|pull| packer.push_section(Section::Pull(pull)));
        packer.reserve_bytes(ANSWER_SECTION_BYTES.1);
        let end = AnswerEnd { has_more, period_ms: pacer.get_period().as_millis() as u16 };
        let last_index = packer.frames.len() - 1;
        for (index, sections) in packer.frames.iter_mut().enumerate() {
            let end = (index == last_index).then_some(end);
            sections.push(Section::Answer(Answer { pull_id, index: index as u8, end }));
        }
        packer.frames
    }

    /// Charges an answer to the limit of `peer`. `cost` is an interval at this node's share.
    fn charge_answer(&mut self, now: Instant, peer: PeerId, cost: Duration, pool: &Pool, pacer: &Pacer) {
        let max_share = match self.medium {
            Medium::SharedUnicast => MAX_SHARED_ANSWER_SHARE.min(MAX_ANSWER_SHARE * self.count_channel_users(pool)),
            _ => MAX_ANSWER_SHARE,
        };
        let earliest = now.saturating_sub(RELAY_BURST + pacer.get_period());
        self.update_neighbor(peer, |neighbor| {
            neighbor.answer_allowed_at = neighbor.answer_allowed_at.max(earliest) + cost.div_f64(max_share);
        });
    }

    /// Sends one frame of requested or pushed events, if one is due.
    fn send_batch(&mut self, now: Instant, pool: &Pool, pacer: &Pacer) {
        let max_bytes = self.max_frame_bytes;
        let is_due = |neighbor: &Neighbor| neighbor.get_batch_time(max_bytes).is_some_and(|due| due <= now);
        let due = self.neighbors.peers.iter_mut().filter(|(_, neighbor)| is_due(neighbor));
        let Some((&peer, neighbor)) = due.min_by_key(|(peer, _)| **peer <= self.batch_peer) else { return };
        let is_answer = neighbor.get_answer_time().is_some_and(|due| due <= now);
        let sections = if is_answer {
            neighbor.responder.take_sections(max_bytes.saturating_sub(Frame::HEADER_BYTES), now)
        } else {
            neighbor.relay_queue.take_batch(now, max_bytes)
        };
        let (max_share, class) = match (self.medium, self.route) {
            (Medium::Unicast, _) => (MAX_RELAY_SHARES.0, FrameClass::Extra),
            // Most requests go to the hub.
            (_, Route::Hub) => (MAX_ANSWER_SHARE * self.count_channel_users(pool), FrameClass::Pull),
            _ => (MAX_RELAY_SHARES.1, FrameClass::Extra),
        };
        let cost = pacer.channel.get_frame_interval(codec::get_encoded_size(&sections) as f64);
        if is_answer {
            self.charge_answer(now, peer, cost, pool, pacer);
        }
        (self.batch_peer, self.relay_drained_at) = (peer, self.relay_drained_at.max(now) + cost.div_f64(max_share));
        self.send_sections(Destination::Peer(peer), class, sections, pool);
    }
}

/// Divides sections among frames. A section above `max_bytes` takes a frame of its own, which the link fragments.
struct Packer {
    frames: Vec<Vec<Section>>,
    max_bytes: usize,
    free_bytes: usize,
    total_bytes: usize,
}

impl Packer {
    fn reserve_bytes(&mut self, byte_count: usize) {
        if byte_count > self.free_bytes {
            self.frames.push(Vec::new());
            self.free_bytes = self.max_bytes.max(byte_count + ANSWER_SECTION_BYTES.1);
        }
        (self.free_bytes, self.total_bytes) = (self.free_bytes - byte_count, self.total_bytes + byte_count);
    }

    fn push_section(&mut self, section: Section) {
        self.reserve_bytes(codec::get_encoded_size(&section));
        self.frames.last_mut().expect("reserve_bytes adds a frame").push(section);
    }
}
