//! What this node has learned about each link-layer sender.
//!
//! Every member holds the group key, so a frame does not prove who sent it. Only signatures decide what is accepted.
//! The records here decide whose unverified data is worth using early.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, PeerId, VoterId};
use rustc_hash::FxHashMap;

const MAX_PEERS: usize = 1024;
/// A voter moves to another peer only after this long without an event from its present one.
const BINDING_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that passes this many audits is forgiven one penalty.
const AUDITS_PER_PENALTY: u32 = 64;
const MAX_PENALTY_COUNT: u32 = 10;
const ACCUSATION_DURATION: Duration = Duration::from_secs(10);
/// The number of frames that list the suspects after the list has changed.
const ANNOUNCEMENT_COUNT: u8 = 2;

#[derive(Default)]
struct Peer {
    heard_at: Instant,
    voter: Option<VoterId>,
    claimed_voter: Option<VoterId>,
    penalty_count: u32,
    /// Consecutive repair symbols that proved correct.
    passed_audit_count: u32,
    is_suspect: bool,
    /// Consecutive items that this node itself found wrong, and the time of the last.
    failure_count: u32,
    failed_at: Instant,
}

/// The peer from which each voter's new events verify, and when the last one did.
type Bindings = FxHashMap<VoterId, (PeerId, Instant)>;

impl Peer {
    /// Falls back to the peer's own claim, because no event verifies at a member that has only just restored.
    fn get_probable_voter(&self, bindings: &Bindings) -> Option<VoterId> {
        self.voter.or(self.claimed_voter.filter(|voter| !bindings.contains_key(voter)))
    }

    fn has_failed_recently(&self, now: Instant) -> bool {
        self.failure_count > 0 && now - self.failed_at < ACCUSATION_DURATION
    }

    fn add_penalty(&mut self) {
        self.penalty_count = (self.penalty_count + u32::from(!self.is_suspect)).min(MAX_PENALTY_COUNT);
        (self.is_suspect, self.passed_audit_count) = (true, 0);
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    peers: FxHashMap<PeerId, Peer>,
    bindings: Bindings,
    /// Their frames wait for seconds in their own queues, which also drop most of them.
    pub flooders: Vec<PeerId>,
    /// The suspects that each voter last listed, in increasing order.
    accusations: BTreeMap<VoterId, Vec<VoterId>>,
    pending_announcement_count: u8,
}

impl Peers {
    pub fn record_frame(&mut self, now: Instant, peer: PeerId) {
        self.peers.entry(peer).or_default().heard_at = now;
        if self.peers.len() > MAX_PEERS
            && let Some((_, oldest)) = self.peers.iter().map(|(&id, peer)| (peer.heard_at, id)).min()
        {
            self.peers.remove(&oldest);
        }
    }

    /// Records that `peer` sent a valid event of `voter` as its own. Its previous id stays bound if it `has_same_key`,
    /// because a node that has not finished the epoch of that id still addresses it.
    pub fn bind_voter(&mut self, now: Instant, peer: PeerId, voter: VoterId, has_same_key: impl Fn(VoterId) -> bool) {
        if self.may_be_voter(now, peer, voter)
            && let Some(state) = self.peers.get_mut(&peer)
        {
            if let Some(previous) =
                state.voter.replace(voter).filter(|&previous| previous != voter && !has_same_key(previous))
            {
                self.bindings.remove(&previous);
            }
            self.bindings.insert(voter, (peer, now));
        }
    }

    /// Records that `peer` sent an event of `voter` as its own, which may not have verified.
    pub fn record_claim(&mut self, peer: PeerId, voter: VoterId) {
        self.peers.entry(peer).and_modify(|peer| peer.claimed_voter = Some(voter));
    }

    pub fn may_be_voter(&self, now: Instant, peer: PeerId, voter: VoterId) -> bool {
        self.bindings.get(&voter).is_none_or(|&(bound, bound_at)| bound == peer || now - bound_at > BINDING_TIMEOUT)
    }

    pub fn get_voter(&self, peer: PeerId) -> Option<VoterId> {
        self.peers.get(&peer)?.voter
    }

    /// Like [`Self::get_voter`], but falls back to the unverified claim of `peer`.
    pub fn get_probable_voter(&self, peer: PeerId) -> Option<VoterId> {
        self.peers.get(&peer)?.get_probable_voter(&self.bindings)
    }

    /// Returns when a frame last came from `voter` itself, if it has ever been in range.
    pub fn get_heard_at(&self, voter: VoterId) -> Option<Instant> {
        Some(self.peers.get(&self.bindings.get(&voter)?.0)?.heard_at)
    }

    pub fn get_peer(&self, voter: VoterId) -> Option<PeerId> {
        Some(self.bindings.get(&voter)?.0)
    }

    pub fn is_flooding(&self, voter: VoterId) -> bool {
        self.get_peer(voter).is_some_and(|peer| self.flooders.contains(&peer))
    }

    fn is_voter_trusted(&self, voter: VoterId) -> bool {
        self.bindings.get(&voter).is_none_or(|&(peer, _)| self.is_trusted(peer))
    }

    pub fn retain_voters(&mut self, is_retained: impl Fn(VoterId) -> bool) {
        self.bindings.retain(|&voter, _| is_retained(voter));
        self.accusations.retain(|&voter, _| is_retained(voter));
    }

    pub fn is_trusted(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_none_or(|peer| !peer.is_suspect)
    }

    pub fn is_proven(&self, peer: PeerId) -> bool {
        self.peers
            .get(&peer)
            .is_some_and(|peer| !peer.is_suspect && peer.penalty_count == 0 && peer.passed_audit_count > 0)
    }

    /// Returns the suspects to list in the next frame: after a change, and otherwise only if `is_repetition_due`.
    pub fn take_announcement(&mut self, now: Instant, is_repetition_due: bool) -> Option<Vec<VoterId>> {
        if self.pending_announcement_count == 0 && !is_repetition_due {
            return None;
        }
        self.pending_announcement_count = self.pending_announcement_count.saturating_sub(1);
        let failing = self.peers.values().filter(|peer| peer.has_failed_recently(now));
        let mut suspects: Vec<VoterId> = failing.filter_map(|peer| peer.voter).collect();
        suspects.sort();
        Some(suspects).filter(|suspects| !suspects.is_empty())
    }

    /// Suspects each voter that over a third of `voters`, and so an honest one, has listed. A node whose decoder holds
    /// wrong data lacks the events with which it could find the sender by itself.
    pub fn handle_accusation(&mut self, peer: PeerId, mut suspects: Vec<VoterId>, voters: &[VoterId]) {
        let accuser = self.peers.get(&peer).and_then(|peer| peer.get_probable_voter(&self.bindings));
        let Some(accuser) = accuser.filter(|_| suspects.len() <= voters.len()) else { return };
        suspects.retain(|&voter| self.is_voter_trusted(voter));
        self.accusations.insert(accuser, suspects.clone());
        for voter in suspects {
            let lists = voters.iter().filter_map(|accuser| self.accusations.get(accuser));
            if 3 * lists.filter(|list| list.binary_search(&voter).is_ok()).count() > voters.len() {
                let peers = self.peers.values_mut();
                peers.filter(|peer| peer.get_probable_voter(&self.bindings) == Some(voter)).for_each(Peer::add_penalty);
                self.accusations.values_mut().for_each(|list| list.retain(|&other| other != voter));
            }
        }
    }

    /// Records that `peer` retransmitted an invalid event. It stays trusted if a third of `voter_count` peers have failed
    /// recently: further failures indicate forged addresses, and a node that suspects most peers has no coded repair.
    pub fn record_invalid_event(&mut self, now: Instant, peer: PeerId, voter_count: usize) {
        let count_failing = || self.peers.values().filter(|peer| peer.has_failed_recently(now)).count();
        if !self.is_trusted(peer) || count_failing() < (voter_count / 3).max(1) {
            self.record_audit(now, peer, false);
        }
    }

    /// Records whether data from `peer` proved correct. A fork makes honest peers fail once, so a first failure is
    /// soon forgiven; each further one doubles the passes that restore trust.
    pub fn record_audit(&mut self, now: Instant, peer: PeerId, is_correct: bool) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        if !is_correct {
            if peer.failure_count == 0 {
                self.pending_announcement_count = ANNOUNCEMENT_COUNT;
            }
            (peer.failure_count, peer.failed_at) = (peer.failure_count.saturating_add(1), now);
            return peer.add_penalty();
        }
        peer.failure_count = 0;
        peer.passed_audit_count += 1;
        if peer.is_suspect {
            peer.is_suspect = 2 * peer.passed_audit_count < 1 << peer.penalty_count;
        } else if peer.passed_audit_count >= AUDITS_PER_PENALTY << peer.penalty_count {
            (peer.penalty_count, peer.passed_audit_count) = (peer.penalty_count.saturating_sub(1), 0);
        }
    }
}
