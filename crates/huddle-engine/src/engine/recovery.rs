//! Decides when a node that restarted, woke or fell behind is current again, and when it may sign.

use std::time::Duration;

use huddle_link::{MemberId, Recipient, Sender};
use huddle_types::{EventId, Operation, PeerId, SignedHeader, Voter, VoterId};
use rand::RngExt;

use super::Engine;
use crate::challenge::{Challenge, Challenger, Claim, Reply};
use crate::message::Message;

/// With two copies, one round usually reaches a quorum despite the loss in both directions.
const CHALLENGE_COPY_COUNT: usize = 2;
/// Allows for the replies of a whole group that restarts together.
const CHALLENGE_INTERVAL_PER_VOTER: Duration = Duration::from_millis(10);
const MAX_CHALLENGE_INTERVAL: Duration = Duration::from_secs(2);
/// How long ordering may be stalled before a voter stops waiting for the log length that its challenge found.
const TARGET_TIMEOUT: Duration = Duration::from_secs(8);
const MEAN_REFUTER_COUNT: u32 = 6;
const MAX_REFUTATION_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Recovery {
    /// Whether this node has reached `target_length`, and so may submit entries.
    pub is_ready: bool,
    /// Whether the ledger holds every entry that was final anywhere when recovery started.
    pub is_fresh: bool,
    /// The first own event since then.
    barrier: Option<EventId>,
    /// Whether this process was fresh before, so that it has only been absent and cannot have forgotten anything.
    was_fresh: bool,
    /// The length of the group's log, as peers state it.
    target_length: Option<u64>,
    challenger: Option<Challenger>,
    /// The voter id for which a challenge has passed.
    confirmed_voter: Option<VoterId>,
    /// The latest `Resume` that this run created. Its salt is unique, so whatever is ordered after it is newer than
    /// any earlier run.
    pub own_resume: Option<Operation>,
    /// No earlier run has signed under an id from this one on.
    first_unused_voter: Option<VoterId>,
}

fn select_recipient(is_relayed: bool) -> Recipient {
    if is_relayed { Recipient::All } else { Recipient::Neighbors }
}

impl Engine {
    pub(super) fn start_recovery(&mut self) {
        self.recovery =
            Recovery { was_fresh: self.recovery.is_fresh || self.recovery.was_fresh, ..Recovery::default() };
        self.gossip.start_freshness_check(self.now);
        self.report.mark_outdated();
        self.creator.is_rule_stale = true;
        self.reset_contact();
        // A voter's challenge shows whether it needs to catch up. After a whole group restarts, none does.
        if self.creator.voter.is_none() {
            self.start_catch_up();
        }
    }

    /// Returns whether clients see this node's state as the group's.
    pub(super) fn is_current(&self) -> bool {
        self.is_caught_up() && self.recovery.is_fresh && self.report.is_current
    }

    /// Returns whether new entries may be reported, once they are durable. They are final whether or not later ones exist.
    pub(super) fn is_caught_up(&self) -> bool {
        self.recovery.is_ready && (self.recovery.is_fresh || self.recovery.confirmed_voter.is_some())
    }

    /// Returns whether only catch-up can tell how far the group is. Voters ignore the challenge of a retired id.
    pub(super) fn lacks_target(&self) -> bool {
        let is_ignored = |challenger: &Challenger| challenger.sent_count > 1 && challenger.confirmations.len() == 1;
        self.recovery.target_length.is_none() && self.recovery.challenger.as_ref().is_none_or(is_ignored)
    }

    /// Sets the prefix to reach from what neighbors claim, unless a quorum has stated it.
    pub(super) fn set_claimed_length(&mut self, log_length: u64) {
        if self.recovery.confirmed_voter.is_none() {
            self.recovery.target_length = Some(log_length);
        }
    }

    /// Returns the voter id under which this node may sign now.
    pub(super) fn get_signing_voter(&self) -> Option<VoterId> {
        self.creator.voter.filter(|&voter| self.recovery.is_ready && self.is_voter_id_usable(voter))
    }

    fn is_voter_id_usable(&self, voter: VoterId) -> bool {
        self.recovery.confirmed_voter == Some(voter) && self.replacement.has_ended()
            || self.recovery.first_unused_voter.is_some_and(|id| voter >= id)
    }

    /// Lists the voters that have not confirmed the open challenge, once a quorum has and this node is ready.
    pub(super) fn list_unconfirming_voters(&self) -> Option<Vec<Voter>> {
        let has_passed = self.recovery.is_ready && self.recovery.confirmed_voter == self.creator.voter;
        let confirmations = &self.recovery.challenger.as_ref().filter(|_| has_passed)?.confirmations;
        Some(
            self.ledger
                .roster()
                .voters
                .iter()
                .copied()
                .filter(|voter| !confirmations.contains_key(&voter.key))
                .collect(),
        )
    }

    pub(super) fn verify_own_sequence(&mut self) {
        if let Some(voter) = self.creator.voter {
            self.check_for_unknown_own_event(EventId { voter, sequence: self.get_ordered_sequence(voter) });
        }
        match self.creator.voter.filter(|&voter| !self.is_voter_id_usable(voter) && !self.ledger.is_closed()) {
            Some(voter) => self.run_challenge(voter),
            None => self.recovery.challenger = None,
        }
    }

    pub(super) fn update_readiness(&mut self) {
        let has_reached_target = self.recovery.target_length.is_some_and(|target| self.ledger.log().length() >= target);
        // Others may have ordered that far with a dishonest voter's help, and this node can follow only by voting itself.
        let is_target_unreachable = !self.recovery.is_ready
            && self.recovery.confirmed_voter.is_some()
            && self.check_timer(self.progress.get_stall_time().map(|time| time + TARGET_TIMEOUT));
        if !self.recovery.is_ready
            && (self.recovery.challenger.is_none() || self.recovery.confirmed_voter == self.creator.voter)
            && (has_reached_target || is_target_unreachable || self.ledger.is_closed())
        {
            self.become_ready();
        }
    }

    pub(super) fn update_freshness(&mut self) {
        if !self.recovery.is_fresh && self.check_freshness() {
            tracing::debug!(log_length = self.ledger.log().length(), "the log is current");
            self.recovery.is_fresh = true;
            self.report.mark_outdated();
            self.report.request_sync(self.now);
        }
    }

    /// Returns whether the order holds something that this node signed after recovery started, or can hold nothing more
    /// for this account.
    fn check_freshness(&mut self) -> bool {
        if self.recovery.first_unused_voter.is_some() || self.ledger.is_closed() || self.is_account_closed() {
            return true;
        }
        // After a sleep this is quicker. Anyone can replay events, but only from its own address, and a third of the
        // senders include an honest one.
        if self.recovery.was_fresh
            && self.recovery.is_ready
            && 3 * self.gossip.count_fresh_senders() >= self.ledger.roster().voters.len()
        {
            return true;
        }
        let Some(next_event) = self.create_barrier() else { return false };
        self.recovery.barrier.take_if(|barrier| barrier.voter != next_event.voter);
        let barrier = *self.recovery.barrier.get_or_insert(next_event);
        // Nothing becomes final without the only voter.
        self.ledger.roster().voters.len() == 1 || self.check_barrier(barrier)
    }

    fn become_ready(&mut self) {
        tracing::debug!(log_length = self.ledger.log().length(), "caught up with the neighbors");
        self.recovery.is_ready = true;
        self.report.mark_outdated();
        if self.local.min_voter_id.is_none() {
            self.local.min_voter_id = Some(self.ledger.next_voter_id());
            self.save_local_state();
        }
        (self.lifecycle.is_outbox_stale, self.creator.is_rule_stale) = (true, true);
        self.report.request_sync(self.now);
    }

    /// Records that this account's `operation` has just been ordered.
    pub(super) fn record_ordered_operation(&mut self, operation: &Operation) {
        if self.recovery.own_resume.take_if(|resume| resume == operation).is_some() {
            self.recovery.first_unused_voter.get_or_insert(self.ledger.next_voter_id());
        }
    }

    /// Gives up this node's voter id if the authentic event `id` shows that the disk is old.
    pub(super) fn check_for_unknown_own_event(&mut self, id: EventId) {
        if self.creator.voter == Some(id.voter) && id > self.get_last_event_id(id.voter) {
            tracing::warn!(?id, "the store lacks an event that this key signed; resuming under a new voter id");
            self.increment_counter("abandoned_voter_ids");
            self.local.min_voter_id = Some(VoterId(id.voter.0.saturating_add(1)));
            self.save_local_state();
            self.report.request_sync(self.now);
            self.apply_roster();
            self.start_catch_up();
        }
    }

    fn run_challenge(&mut self, voter: VoterId) {
        let challenger =
            self.recovery.challenger.take().filter(|challenger| challenger.claim.last_event.voter == voter);
        let mut challenger = challenger.unwrap_or_else(|| Challenger {
            claim: Claim { last_event: self.get_last_event_id(voter), salt: self.rng.random() },
            confirmations: [(self.key, self.ledger.log().length())].into(),
            send_at: self.now,
            sent_count: 0,
        });
        let is_listening = self.check_sole_voter(self.recovery.target_length);
        let roster = self.ledger.roster();
        if self.recovery.confirmed_voter != Some(voter)
            && !is_listening
            && let Some(log_length) = challenger.get_confirmed_log_length(roster)
        {
            tracing::debug!(?voter, log_length, "a quorum confirmed the last own event");
            (self.recovery.confirmed_voter, self.recovery.target_length) = (Some(voter), Some(log_length));
            (self.recovery.is_ready, self.creator.is_rule_stale) = (false, true);
        }
        // A node that is far behind was probably suspended, and learns that from its checkpoint. After the quorum, the
        // remaining voters are asked until the order shows that the stored id is being replaced.
        let is_replaced = self.recovery.confirmed_voter == Some(voter) && self.recovery.is_fresh;
        let is_useful = !self.catch_up.needs_checkpoint() && !is_replaced;
        if is_useful && challenger.send_at <= self.now {
            let interval = 2 * self.gossip.get_round_trip() + CHALLENGE_INTERVAL_PER_VOTER * roster.voters.len() as u32;
            challenger.send_at = self.now + interval.min(MAX_CHALLENGE_INTERVAL);
            if challenger.sent_count == 0 {
                self.gossip.repeat_own_events(self.now, challenger.claim.last_event);
            }
            challenger.sent_count += 1;
            let challenge = challenger.build_challenge(roster);
            let (recipient, message) = (select_recipient(challenge.is_relayed), Message::Challenge(challenge));
            (0..CHALLENGE_COPY_COUNT).for_each(|_| self.send_message(recipient, &message));
            self.increment_counter("sent_challenges");
        }
        self.set_deadline(is_useful.then_some(challenger.send_at));
        self.recovery.challenger = Some(challenger);
    }

    pub(super) fn handle_reply(&mut self, sender: Sender, reply: &Reply) {
        let Some(voter) = self.creator.voter else { return };
        let (group, verifier) = (self.ledger.group(), &*self.verifier);
        let refutation = reply.refutations.iter().find(|signed| signed.header.id.voter == voter);
        if let Some(signed) = refutation.filter(|signed| signed.verify(group, &self.key, verifier)) {
            return self.check_for_unknown_own_event(signed.header.id);
        }
        let Some(challenger) = &mut self.recovery.challenger else { return };
        if !reply.confirmed.contains(&challenger.claim) {
            return;
        }
        for voter in self.ledger.roster().voters.iter().filter(|voter| MemberId::from(&voter.key) == sender.member) {
            if !challenger.confirmations.contains_key(&voter.key) && reply.verify(group, &voter.key, verifier) {
                challenger.confirmations.insert(voter.key, reply.log_length);
                // While replies still arrive, the missing ones are more likely queued than lost.
                challenger.send_at = challenger.send_at.max(self.now + self.gossip.get_round_trip());
            }
        }
    }

    pub(super) fn handle_challenge(&mut self, peer: PeerId, challenge: &Challenge) {
        let roster = self.ledger.roster();
        let own_index = roster.voters.iter().position(|voter| voter.key == self.key);
        if roster.find_index(challenge.claim.last_event.voter).is_some_and(|index| Some(index) != own_index) {
            self.replacement.record_challenger(challenge.claim.last_event.voter, peer);
        }
        let is_needed =
            challenge.epoch != roster.epoch || own_index.is_some_and(|index| challenge.replied >> index & 1 == 0);
        // Neither an empty disk nor a node that is far behind knows the challenger's last event.
        let is_far_behind =
            !self.recovery.is_ready && self.gossip.is_group_far_ahead(self.now) && !challenge.is_relayed;
        if !is_needed
            || is_far_behind
            || self.local.min_voter_id.is_none()
            || self.is_retired(challenge.claim.last_event.voter)
        {
            return;
        }
        self.replies.is_relayed |= challenge.is_relayed;
        if !self.replies.push_claim(self.now, peer, challenge.claim, roster.voters.len(), self.rng.random()) {
            self.increment_counter("refused_challenges");
        }
    }

    fn is_retired(&self, voter: VoterId) -> bool {
        voter < self.ledger.next_voter_id() && self.ledger.roster().find_index(voter).is_none()
    }

    /// A challenger gets no answer if the order refutes it or retired its id, because it learns both by catching up.
    pub(super) fn answer_challenges(&mut self) {
        let claims = self.replies.take_due_claims(self.now, self.ledger.roster().voters.len());
        self.set_deadline(self.replies.send_at);
        let voter_count = self.ledger.roster().voters.len() as u32;
        let is_refuter = claims.is_some() && self.rng.random_range(0..voter_count) < MEAN_REFUTER_COUNT;
        let (mut confirmed, mut refutations) = (Vec::new(), Vec::new());
        let mut claims = claims.unwrap_or_default();
        claims.retain(|claim| !self.is_retired(claim.last_event.voter));
        for claim in claims {
            let EventId { voter, sequence } = claim.last_event;
            match self.order.latest_headers.get(&voter).copied().filter(|latest| latest.header.id.sequence > sequence) {
                Some(latest) if refutations.len() < MAX_REFUTATION_COUNT => {
                    // One refutation is enough, and every voter holds one that is ordered or was just sent.
                    let is_common = sequence < self.get_ordered_sequence(voter)
                        || self
                            .gossip
                            .get_last_heard(voter)
                            .is_some_and(|time| self.now - time < 4 * self.gossip.get_period());
                    if !is_common || is_refuter {
                        refutations.push(latest);
                    }
                }
                None if sequence >= self.get_ordered_sequence(voter) && !self.should_abstain(claim) => {
                    confirmed.push(claim)
                }
                _ => {}
            }
        }
        if confirmed.is_empty() && refutations.is_empty() {
            return;
        }
        // On unicast media each receiver costs a copy, so a challenger gets only what concerns it.
        let voters = if self.link.is_broadcast() { Vec::new() } else { self.ledger.roster().voters.clone() };
        for voter in voters {
            let own_claims = confirmed.extract_if(.., |claim| claim.last_event.voter == voter.id).collect();
            let own_refutations = refutations.extract_if(.., |signed| signed.header.id.voter == voter.id).collect();
            self.send_reply(Recipient::Member(MemberId::from(&voter.key)), own_claims, own_refutations);
        }
        let recipient =
            if std::mem::take(&mut self.replies.is_relayed) { Recipient::All } else { Recipient::Requesters };
        self.send_reply(recipient, confirmed, refutations);
    }

    /// Returns whether to wait for an event that would refute `claim`, and that lacks its parents or was only named.
    fn should_abstain(&mut self, claim: Claim) -> bool {
        let latest = self.order.latest_headers.get(&claim.last_event.voter);
        let last_verified = latest.map_or(EventId { sequence: 0, ..claim.last_event }, |signed| signed.header.id);
        self.gossip.has_heard_of_successor(claim.last_event)
            && self.replies.should_abstain(self.now, last_verified, self.ledger.roster())
    }

    fn send_reply(&mut self, recipient: Recipient, confirmed: Vec<Claim>, refutations: Vec<SignedHeader>) {
        if !confirmed.is_empty() || !refutations.is_empty() {
            let log_length = self.ledger.log().length();
            let reply = Reply::sign(self.ledger.group(), &self.secret_key, log_length, confirmed, refutations);
            self.send_message(recipient, &Message::Reply(reply));
        }
    }
}
