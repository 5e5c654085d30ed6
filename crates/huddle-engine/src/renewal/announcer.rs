//! Decides when a voter's announcement is sent, to whom, and with which optional parts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_link::MemberId;
use huddle_types::{Hash, Height, Instant, PublicKey, Signature};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::plan::Plan;
use crate::message::{Announcement, Claim, Stage, VoterState};
use crate::signer::negotiation::Negotiation;

/// An unchanged state is repeated after a third of its age, up to this interval. That leaves airtime for missing events.
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(1200);
/// On unicast media, the longest wait for the link's grant of the next copy.
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(1);
/// Of the voters that hold the same tips or agreement, about this many send them in each interval.
const SENDER_COUNT: u32 = 3;
/// An agreement has about 140 bytes per voter, and delays its sender's later states. In a larger roster it is broadcast
/// proportionally less often.
const MAX_FULL_RATE_VOTER_COUNT: u32 = 6;

/// What this voter knows of the others.
pub(super) struct Peers<'a> {
    pub own_key: PublicKey,
    pub height: Height,
    pub negotiation: &'a Negotiation,
    /// The plan that this voter has signed.
    pub signing: Option<&'a Plan>,
}

impl Peers<'_> {
    fn find_state(&self, key: &PublicKey) -> Option<&VoterState> {
        self.negotiation.iter_states(self.height).find(|state| state.key == *key)
    }
}

#[derive(Default)]
pub(super) struct Announcer {
    /// This voter's latest announcement, and whether to send it.
    own: Option<Announcement>,
    is_due: bool,
    /// When the own state last changed, and when it was last announced.
    changed_at: Instant,
    announced_at: Instant,
    /// On unicast media, the voters that have yet to get a copy in this pass.
    recipients: Vec<PublicKey>,
    copy_due_at: Instant,
    /// Each other voter's latest signed state, and the voter whose state it has asked for.
    signed_states: BTreeMap<MemberId, (VoterState, Signature)>,
    missing_voters: BTreeMap<PublicKey, MemberId>,
}

impl Announcer {
    pub fn get_own_state(&self) -> Option<&VoterState> {
        self.own.as_ref().map(|own| &own.state)
    }

    pub fn set_announcement(&mut self, now: Instant, announcement: Announcement) {
        if self.get_own_state() != Some(&announcement.state) {
            self.changed_at = now;
        }
        self.own = Some(announcement);
        if now - self.announced_at >= MAX_REPEAT_INTERVAL.min((now - self.changed_at) / 3) {
            (self.is_due, self.announced_at) = (true, now);
        }
    }

    /// Makes the next step repeat the announcement, because a voter lacks it.
    pub fn request_repetition(&mut self) {
        self.announced_at = Instant::default();
    }

    /// Keeps another voter's verified `state` for forwarding.
    pub fn record_state(&mut self, state: VoterState, signature: Signature) {
        self.signed_states.insert((&state.key).into(), (state, signature));
    }

    /// Handles what the sender of `state` asks for. Returns whether this voter has completed the sender's renewal, which
    /// may have removed the sender from the roster.
    pub fn handle_request(&mut self, state: &VoterState, missing_voter: Option<MemberId>, is_broadcast: bool) -> bool {
        let is_known = self.signed_states.contains_key(&(&state.key).into());
        self.missing_voters.extend(missing_voter.filter(|_| is_known).map(|missing| (state.key, missing)));
        let has_completed =
            self.get_own_state().is_some_and(|own| own.stage == Stage::Complete && state.height <= own.height);
        if has_completed && state.stage != Stage::Complete {
            self.is_due |= is_broadcast;
            if !is_broadcast && is_known && !self.recipients.contains(&state.key) {
                self.recipients.push(state.key);
            }
        }
        has_completed
    }

    /// Returns whether to use a forwarded `state`, which can be older than the one that this voter holds.
    pub fn needs_forwarded_state(&self, state: &VoterState, peers: &Peers) -> bool {
        self.is_voter_missing(&state.key, peers)
            && (self.matches_own_state(state) || peers.find_state(&state.key).is_none())
    }

    /// Returns whether `state` endorses the own cut, and has signatures if this voter has signed or waits for them.
    fn matches_own_state(&self, state: &VoterState) -> bool {
        let get_proposal = |state: &VoterState| (state.ballot, state.endorsement.map(|(hash, _)| hash));
        self.get_own_state().is_some_and(|own| {
            // Intact stores sign first, then the lost ones that can vouch, and then the others.
            let is_earlier = state.resume.is_none() || own.claim != Claim::Unused && state.claim != Claim::Absent;
            let min_signature_count = own.signatures.len().max((own.is_waiting_to_sign && is_earlier).into());
            get_proposal(state) == get_proposal(own) && state.signatures.len() >= min_signature_count
        })
    }

    fn is_voter_missing(&self, key: &PublicKey, peers: &Peers) -> bool {
        *key != peers.own_key && !peers.find_state(key).is_some_and(|state| self.matches_own_state(state))
    }

    /// Returns the own stage if the announcement is due, and no pass is running.
    pub fn get_due_stage(&self) -> Option<Stage> {
        self.get_own_state().filter(|_| self.is_due && self.recipients.is_empty()).map(|own| own.stage)
    }

    /// Starts to send the due announcement. On unicast media each of `recipients` gets a copy.
    pub fn start_pass(&mut self, recipients: Vec<PublicKey>) {
        (self.is_due, self.recipients) = (false, recipients);
    }

    /// Returns the latest time for the next copy of this pass, if there is one.
    pub fn get_copy_deadline(&self) -> Option<Instant> {
        (!self.recipients.is_empty()).then_some(self.copy_due_at)
    }

    /// Returns the recipient of the next copy, or `None` for a message to all, which replaces the copies for the voters that
    /// `is_unaddressed` selects.
    pub fn pop_recipient(&mut self, now: Instant, is_unaddressed: impl Fn(&PublicKey) -> bool) -> Option<PublicKey> {
        self.copy_due_at = now + MAX_COPY_INTERVAL;
        let recipient = self.recipients.pop().filter(|key| !is_unaddressed(key));
        if recipient.is_none() {
            self.recipients.retain(|key| !is_unaddressed(key));
        }
        recipient
    }

    /// Returns the announcement for `recipient` or for all of `keys`, without the parts that they have or probably get from
    /// others.
    pub fn build_message(
        &mut self,
        recipient: Option<PublicKey>,
        keys: &BTreeSet<PublicKey>,
        peers: &Peers,
        rng: &mut impl Rng,
    ) -> Option<Announcement> {
        let mut announcement = self.own.clone()?;
        let own = &announcement.state;
        let mut should_send = |has_part: &dyn Fn(&VoterState) -> bool| {
            let states = peers.negotiation.iter_states(own.height).chain([own]);
            let holders = Vec::from_iter(states.filter(|state| has_part(state)));
            let sender_count = holders.iter().filter(|state| state.stage == own.stage).count() as u32;
            recipient.map_or(holders.len() < keys.len(), |key| holders.iter().all(|state| state.key != key))
                && rng.random_ratio(SENDER_COUNT, sender_count.max(SENDER_COUNT))
        };
        if !should_send(&|state| state.tips_tag == own.tips_tag) {
            announcement.tips.clear();
        }
        let has_agreement = |state: &VoterState| {
            let is_same_cut = |(hash, _): (Hash, _)| peers.signing.is_some_and(|plan| plan.cut_hash == hash);
            state.is_waiting_to_sign && state.endorsement.is_some_and(is_same_cut)
                || peers.signing.is_some_and(|plan| plan.get_signatures().contains_key(&state.key))
        };
        let voter_count = MAX_FULL_RATE_VOTER_COUNT.max(keys.len() as u32);
        if !should_send(&has_agreement)
            || recipient.is_none() && !rng.random_ratio(MAX_FULL_RATE_VOTER_COUNT, voter_count)
        {
            announcement.agreement = None;
        }
        if recipient.is_some() || own.endorsement.is_some() {
            let is_missing = |key: &&PublicKey| Some(**key) != recipient && self.is_voter_missing(key, peers);
            announcement.missing_voter =
                Vec::from_iter(keys.iter().filter(is_missing)).choose(rng).map(|&key| key.into());
        }
        if let Some(recipient) = recipient {
            let requested = self.missing_voters.remove(&recipient).and_then(|voter| self.signed_states.get(&voter));
            announcement.forwarded =
                requested.filter(|(state, _)| state.resume.is_some() || self.matches_own_state(state)).cloned();
        }
        Some(announcement)
    }
}
