//! Verifies the other voters' announcements, and sends this voter's.

use std::collections::BTreeSet;

use huddle_consensus::Consensus;
use huddle_gossip::Gossip;
use huddle_link::{Link, Recipient, Sender, TrafficClass};
use huddle_types::{EventRef, GroupId, Hash, Height, Operation, PublicKey, Signature};

use super::announcer::{Announcer, Peers};
use super::{BLOCK_TIMEOUT, VoterRenewal, build_view};
use crate::context::{Context, Effect};
use crate::message::{Agreement, Announcement, Ballot, Claim, Message, Stage, UserConfirmation, VoterState};
use crate::node_view::NodeView;
use crate::signer::Signer;
use crate::signer::negotiation::{LocalView, hash_endorsement};

fn hash_state(group: &GroupId, state: &VoterState) -> Hash {
    Hash::compute("huddle/renewal-state", &(group, state))
}

impl VoterRenewal {
    fn split_announcer(&mut self, own_key: PublicKey, height: Height) -> (&mut Announcer, Peers<'_>) {
        (&mut self.announcer, Peers { own_key, height, negotiation: &self.negotiation, signing: self.signing.as_ref() })
    }

    pub fn send_loss_report(&mut self, context: &mut Context, signer: &Signer, has_lost_sole_voter: bool) {
        if std::mem::replace(&mut self.had_lost_sole_voter, has_lost_sole_voter) != has_lost_sole_voter {
            context.push_effect(Effect::StatusChanged);
        }
        let node = context.node();
        let report_time = if node.has_ledger() {
            (node.is_only_renewal_voter() && signer.has_lost_voter_id(node))
                .then(|| self.loss_reports.get_report_time())
        } else {
            (!node.is_customer()).then(|| self.loss_reports.get_joiner_report_time(node.now))
        };
        if context.check_timer(report_time) {
            let report = self.loss_reports.create_report(context.now, context.ledger.group(), context.secret_key);
            context.set_deadline(Some(self.loss_reports.get_report_time()));
            context.send_message(Recipient::All, report);
        }
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        consensus: &Consensus,
        announcement: Announcement,
        is_broadcast: bool,
    ) {
        let Announcement { state, signature, tips, agreement, missing_voter, forwarded } = announcement;
        let (announcer, peers) = self.split_announcer(context.key, context.ledger.height());
        if let Some((state, signature)) = forwarded.filter(|(state, _)| announcer.needs_forwarded_state(state, &peers))
        {
            self.handle_announcement(context, signer, consensus, Announcement::new(state, signature), is_broadcast);
        }
        if missing_voter == Some((&context.key).into()) {
            self.announcer.request_repetition();
        }
        if self.announcer.handle_request(&state, missing_voter, is_broadcast) {
            return;
        }
        let LocalView { group, keys, height, .. } = build_view(context.ledger, context.key, None);
        let verify = |key, digest, signature| context.verifier.verify(key, &digest, signature);
        let is_valid_state = || {
            self.negotiation.iter_states(state.height).any(|known| *known == state)
                || verify(&state.key, hash_state(group, &state), &signature)
                    && state.resume.iter().all(|resume| matches!(resume, Operation::Resume { .. }))
                    && (state.endorsement.iter())
                        .all(|(hash, each)| verify(&state.key, hash_endorsement(state.ballot, *hash), each))
        };
        let is_valid_agreement = |(ballot, Agreement { cut, endorsements }): &(Ballot, Agreement)| {
            let digest = hash_endorsement(*ballot, cut.compute_hash(group));
            let is_endorser =
                |key| endorsements.get(key).is_some_and(|each| context.verifier.verify(key, &digest, each));
            !cut.is_superseded(context.ledger)
                && keys.iter().chain(endorsements.keys()).collect::<BTreeSet<_>>().into_iter().all(is_endorser)
        };
        if state.key == context.key || !keys.contains(&state.key) || !keys.contains(&context.key) || !is_valid_state() {
            return context.increment_counter("refused_announcements");
        }
        let signed = signer.get_signed_agreement();
        let agreement = agreement.filter(|each| signed == Some((each.0, &each.1)) || is_valid_agreement(each));
        self.signing.iter_mut().for_each(|plan| plan.record_signatures(&state, context.verifier));
        self.has_request |= state.height == height && matches!(state.stage, Stage::Stopped | Stage::Signed);
        // A lost store takes no turns, so only its tips reveal the events that ended its later blocks.
        if state.height >= height && self.request_tips(context, consensus, &tips) && self.is_blocking(height) {
            // No turn spreads these events any more, and the sender may be their only holder.
            context.push_effect(Effect::SuggestPullServer((&state.key).into()));
        }
        self.announcer.record_state(state.clone(), signature);
        let presence_cutoff = context.now.saturating_sub(BLOCK_TIMEOUT);
        self.negotiation.record_state(state, agreement, context.now, presence_cutoff);
    }

    /// Announces `state`, with the effects of signing or refusing its cut.
    pub(super) fn set_announcement(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        mut state: VoterState,
        tips: Vec<EventRef>,
    ) {
        let cut_hash = state.endorsement.map(|(hash, _)| hash);
        state.is_refused |= self.refusal.is_some_and(|(refused_hash, _)| Some(refused_hash) == cut_hash);
        state.is_waiting_to_sign = self.candidate.is_some();
        let mut agreement = None;
        if let Some(plan) = &self.signing {
            state.signatures = plan.get_signatures()[&context.key].clone();
            state.claim = signer.get_claim(&self.build_own_view(context.node(), signer).voter_ids);
            if !signer.has_lost_voter_id(context.node()) {
                state.stage = Stage::Signed;
                agreement = signer.get_signed_agreement().map(|(ballot, agreement)| (ballot, agreement.clone()));
            }
        }
        if self.confirmed_cut.is_some_and(|hash| state.claim == Claim::Vouched(hash)) {
            state.confirmation = UserConfirmation::Given;
        } else if self.unconfirmed_cut.is_some() {
            state.confirmation = UserConfirmation::Awaited;
        }
        let signature = context.secret_key.sign(&hash_state(context.ledger.group(), &state));
        let announcement = Announcement { tips, agreement, ..Announcement::new(state, signature) };
        self.announcer.set_announcement(context.now, announcement);
    }

    fn send_announcement_to(&mut self, context: &mut Context, recipient: Option<PublicKey>) {
        let LocalView { keys, height, .. } = build_view(context.ledger, context.key, None);
        let (announcer, peers) = self.split_announcer(context.key, height);
        if let Some(announcement) = announcer.build_message(recipient, &keys, &peers, context.rng) {
            let recipient = recipient.map_or(Recipient::All, |key| Recipient::Member((&key).into()));
            context.send_message(recipient, Message::Renewal(Box::new(announcement)));
        }
    }

    pub fn announce_completion(&mut self, context: &mut Context, signer: &Signer) {
        if let Some(state) = self.announcer.get_own_state().cloned() {
            self.set_announcement(context, signer, VoterState { stage: Stage::Complete, ..state }, Vec::new());
            self.next_step_at = context.now;
        }
    }

    pub fn handle_loss_report(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        sender: Sender,
        signature: &Signature,
    ) {
        self.loss_reports.handle_report(context.now, (sender, signature), context.ledger, gossip, context.verifier);
    }

    /// Returns the key of the only voter, if that is another member and has reported a lost store.
    pub fn find_lost_sole_voter(&self, node: NodeView, gossip: &Gossip, is_gossip_silent: bool) -> Option<PublicKey> {
        let key = self.loss_reports.find_lost_voter(node.now, node.ledger, gossip, is_gossip_silent);
        key.filter(|key| *key != node.key && node.status.is_radio_on)
    }

    /// Sends the due announcement, or starts its pass on a unicast medium. Returns whether to call [`Self::send_next_copy`].
    pub fn start_announcement(&mut self, context: &mut Context, link: &Link) -> bool {
        // Each step of a running renewal sends once. Answers after it are limited to the same rate.
        let Some(stage) = self.announcer.get_due_stage() else { return true };
        // A queued announcement would delay the later ones, so it too is built only when it is granted.
        if link.is_broadcast() && !context.check_timer(link.get_grant_time(TrafficClass::Message)) {
            return false;
        }
        if stage == Stage::Complete {
            if !context.check_timer(self.next_step_at) {
                return false;
            }
            self.next_step_at = context.now + self.get_announcement_interval(context.node());
        }
        // On unicast media, a message to all would be relayed to each voter several times.
        let keys = build_view(context.ledger, context.key, None).keys.into_iter();
        self.announcer.start_pass(keys.filter(|key| *key != context.key && !link.is_broadcast()).collect());
        if link.is_broadcast() {
            self.send_announcement_to(context, None);
        }
        !link.is_broadcast()
    }

    /// Returns whether a copy was due. It is built only when it is granted, because the link drops messages that have waited
    /// for long. After a timeout it is queued anyway, or the queued sync requests would take every grant.
    pub fn send_next_copy(&mut self, context: &mut Context, link: &Link) -> bool {
        let deadline = self.announcer.get_copy_deadline();
        let is_due =
            context.check_timer(deadline.map(|deadline| link.get_grant_time(TrafficClass::Message).min(deadline)));
        if is_due {
            // A message to a voter without a known address goes to every link, so one serves all such voters.
            let is_unaddressed = |key: &PublicKey| link.is_shared_unicast() && link.needs_large_flood(key.into());
            let recipient = self.announcer.pop_recipient(context.now, is_unaddressed);
            self.send_announcement_to(context, recipient);
        }
        is_due
    }
}
