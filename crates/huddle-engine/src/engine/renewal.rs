//! Runs a renewal: connects [`Negotiation`] and [`Renewal`] to the link, the signer and the store.

mod announcer;
mod loss_report;
mod notice;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_ledger::{Cut, Ledger, Renewal, RenewalError, get_max_lost_count};
use huddle_link::{Recipient, Sender, TrafficClass};
use huddle_store::Result as StoreResult;
use huddle_types::{EventRef, GroupId, Hash, Height, Instant, LogRecord, Operation, PublicKey, Signature, Voter};

use self::announcer::{Announcer, Peers};
use self::loss_report::{LossReports, find_sole_voter};
use self::notice::{Situation, build_notice};
use self::plan::Plan;
use super::Engine;
use crate::StoreNotice;
use crate::message::{Agreement, Announcement, Ballot, Claim, Message, Stage, UserConfirmation, VoterState};
use crate::outbox::ChainHead;
use crate::signer::hash_entry;
use crate::signer::negotiation::{LocalView, Need, Negotiation, Permission, hash_endorsement, list_voter_ids};
use crate::statements::load_ledger;

/// A voter that cannot use its id says so once no block has ended for this long. Usually a quorum replaces the id first.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A store whose replacement has voted also waits until ordering has been stalled for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(6);
/// The interval between a voter's announcements, for each voter of the roster, and its minimum.
const ANNOUNCEMENT_INTERVAL_PER_VOTER: Duration = Duration::from_millis(15);
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct RenewalState {
    negotiation: Negotiation,
    /// The ledger's height, and since when this voter has been without a usable id at that height.
    waiting_since: Option<(Height, Instant)>,
    resume: Option<Operation>,
    /// The plan that this voter has signed, and an agreed one that it may not sign yet.
    signing: Option<Plan>,
    candidate: Option<Plan>,
    /// The hash of the last cut that this voter refused to sign, and the reason.
    refusal: Option<(Hash, RenewalError)>,
    /// The hash of the cut that waits for [`Engine::confirm_device`], and of the one that the user has confirmed.
    unconfirmed_cut: Option<Hash>,
    confirmed_cut: Option<Hash>,
    loss_reports: LossReports,
    /// Whether [`Engine::find_lost_sole_voter`] found one in the last step.
    had_lost_sole_voter: bool,
    /// The notice after the last step.
    notice: Option<StoreNotice>,
    /// The last height at which the announcements left no quorum that could sign events.
    blocked_height: Option<Height>,
    /// Whether a voter that signs no events has announced since the last step.
    has_request: bool,
    announcer: Announcer,
    next_step_at: Instant,
}

impl RenewalState {
    fn split_announcer(&mut self, own_key: PublicKey, height: Height) -> (&mut Announcer, Peers<'_>) {
        (&mut self.announcer, Peers { own_key, height, negotiation: &self.negotiation, signing: self.signing.as_ref() })
    }
}

fn hash_state(group: &GroupId, state: &VoterState) -> Hash {
    Hash::compute("huddle/renewal-state", &(group, state))
}

fn build_view(ledger: &Ledger, key: PublicKey, resume: Option<Operation>) -> LocalView<'_> {
    let (group, roster, height) = (ledger.group(), ledger.roster(), ledger.height());
    let keys = ledger.iter_renewal_voters().map(|voter| voter.key).collect();
    let voter_ids = list_voter_ids(ledger.iter_renewal_voters(), &key);
    LocalView { group, key, roster, keys, voter_ids, height, can_vote: false, resume, last_event: None }
}

impl Engine {
    /// Returns whether the group counts on this key under an id that this store must not use.
    pub(super) fn has_lost_voter_id(&self) -> bool {
        let is_lost = |voter: &Voter| voter.key == self.key && !self.signer.owns_voter_id(voter.id);
        self.has_ledger() && !self.ledger.is_closed() && self.ledger.iter_renewal_voters().any(is_lost)
    }

    /// Returns whether the roster and its pending additions hold no key but the own one.
    pub(super) fn is_only_renewal_voter(&self) -> bool {
        self.has_ledger() && find_sole_voter(&self.ledger).is_some_and(|voter| voter.key == self.key)
    }

    pub(super) fn handle_loss_report(&mut self, sender: Sender, signature: &Signature) {
        let report = (sender.peer, signature);
        self.renewal.loss_reports.handle_report(self.now, report, &self.ledger, &self.gossip, &*self.verifier);
    }

    /// Returns the key of the only voter, if that is another member and has reported a lost store.
    pub(super) fn find_lost_sole_voter(&self) -> Option<PublicKey> {
        let key =
            self.renewal.loss_reports.find_lost_voter(self.now, &self.ledger, &self.gossip, self.is_gossip_silent());
        key.filter(|key| *key != self.key && self.is_radio_on())
    }

    fn send_loss_report(&mut self) {
        let has_lost_sole_voter = self.find_lost_sole_voter().is_some();
        if std::mem::replace(&mut self.renewal.had_lost_sole_voter, has_lost_sole_voter) != has_lost_sole_voter {
            self.commits.notify_status_change();
        }
        if self.is_only_renewal_voter()
            && self.has_lost_voter_id()
            && self.check_timer(self.renewal.loss_reports.get_report_time())
        {
            let report = self.renewal.loss_reports.create_report(self.now, self.ledger.group(), &self.secret_key);
            self.set_deadline(Some(self.renewal.loss_reports.get_report_time()));
            self.send_message(Recipient::All, &report);
        }
    }

    /// Returns this voter's view for an assessment, which needs neither its last event nor its salt.
    fn build_own_view(&self) -> LocalView<'_> {
        let resume = self.has_lost_voter_id().then(|| self.ledger.prepare_resume(Default::default()));
        LocalView { can_vote: self.creator.voter.is_some(), ..build_view(&self.ledger, self.key, resume) }
    }

    pub(super) fn handle_announcement(&mut self, announcement: Announcement) {
        let Announcement { state, signature, tips, agreement, missing_voter, forwarded } = announcement;
        let (announcer, peers) = self.renewal.split_announcer(self.key, self.ledger.height());
        if let Some((state, signature)) = forwarded.filter(|(state, _)| announcer.needs_forwarded_state(state, &peers))
        {
            self.handle_announcement(Announcement::new(state, signature));
        }
        if missing_voter == Some((&self.key).into()) {
            self.renewal.announcer.request_repetition();
        }
        if self.renewal.announcer.handle_request(&state, missing_voter, self.link.is_broadcast()) {
            return;
        }
        let LocalView { group, keys, height, .. } = build_view(&self.ledger, self.key, None);
        let verify = |key, digest, signature| self.verifier.verify(key, &digest, signature);
        let is_valid_state = || {
            self.renewal.negotiation.iter_states(state.height).any(|known| *known == state)
                || verify(&state.key, hash_state(group, &state), &signature)
                    && state.resume.iter().all(|resume| matches!(resume, Operation::Resume { .. }))
                    && (state.endorsement.iter())
                        .all(|(hash, each)| verify(&state.key, hash_endorsement(state.ballot, *hash), each))
        };
        let is_valid_agreement = |(ballot, Agreement { cut, endorsements }): &(Ballot, Agreement)| {
            let digest = hash_endorsement(*ballot, cut.compute_hash(group));
            let is_endorser = |key| endorsements.get(key).is_some_and(|each| self.verifier.verify(key, &digest, each));
            !cut.is_superseded(&self.ledger)
                && keys.iter().chain(endorsements.keys()).collect::<BTreeSet<_>>().into_iter().all(is_endorser)
        };
        if state.key == self.key || !keys.contains(&state.key) || !keys.contains(&self.key) || !is_valid_state() {
            return self.increment_counter("refused_announcements");
        }
        let signed = self.signer.get_signed_agreement();
        let agreement = agreement.filter(|each| signed == Some((each.0, &each.1)) || is_valid_agreement(each));
        self.renewal.signing.iter_mut().for_each(|plan| plan.record_signatures(&state, &*self.verifier));
        self.renewal.has_request |= state.height == height && matches!(state.stage, Stage::Stopped | Stage::Signed);
        // A lost store takes no turns, so only its tips reveal the events that ended its later blocks.
        if state.height >= height {
            self.request_tips(&tips);
        }
        self.renewal.announcer.record_state(state.clone(), signature);
        let presence_cutoff = self.now.saturating_sub(BLOCK_TIMEOUT);
        self.renewal.negotiation.record_state(state, agreement, self.now, presence_cutoff);
    }

    /// Returns what the lost stores that this node knows of require.
    pub(super) fn assess_renewal_need(&self) -> Need {
        match self.find_lost_sole_voter() {
            Some(_) => Need::Unsafe,
            None => self.renewal.negotiation.assess_need(&self.build_own_view(), &self.signer),
        }
    }

    /// Says why this node or its group waits, if a lost or restored store is the cause.
    pub(super) fn build_store_notice(&self) -> Option<StoreNotice> {
        if self.ledger.is_closed() || !self.has_ledger() {
            return None;
        }
        let situation = Situation {
            need: self.assess_renewal_need(),
            own_state: self.renewal.announcer.get_own_state(),
            lost_sole_voter: self.find_lost_sole_voter(),
            refusal: self.renewal.refusal.map(|(_, error)| error),
            is_unconfirmed: self.renewal.unconfirmed_cut.is_some(),
            is_replaced: self.is_replaced_device() && !self.is_renewing(),
            is_unverified: self.signer.is_restored && !self.signer.is_verified() && !self.is_current(),
        };
        build_notice(&self.ledger, &self.build_own_view(), &self.renewal.negotiation, situation)
    }

    /// Requests those of `tips` that would change the own cut, including the other side of a fork.
    fn request_tips(&mut self, tips: &[EventRef]) {
        for (&tip, own_tip) in tips.iter().zip(Cut::new(&self.ledger, &self.consensus).tips) {
            if tip.id.voter == own_tip.id.voter && tip > own_tip {
                self.gossip.request_event(self.now, tip);
            }
        }
    }

    /// Takes the next step of a renewal, if one may be needed. No commit is running.
    pub(super) fn run_renewal(&mut self) -> StoreResult<()> {
        self.creator.is_rule_stale |= self.signer.release_pledge(|cut| cut.is_superseded(&self.ledger));
        self.renewal.signing.take_if(|_| self.signer.get_signed_agreement().is_none());
        let is_lost = self.check_lost_voter_id();
        let is_involved = is_lost || self.signer.get_pledge().is_some() || self.renewal.has_request;
        let is_undecided = !is_lost && self.has_lost_voter_id();
        // The lost stores sign after the intact ones, and do not also wait for their next step.
        let mut candidates = self.renewal.candidate.iter().filter(|_| self.renewal.has_request);
        let can_sign = candidates.any(|plan| self.check_permission(plan) == Permission::Granted);
        if is_involved && !is_undecided && (can_sign || self.check_timer(self.renewal.next_step_at)) {
            self.run_negotiation(is_lost)?;
        }
        self.complete_renewal()?;
        self.record_held_voter();
        Ok(())
    }

    fn run_negotiation(&mut self, is_lost: bool) -> StoreResult<()> {
        self.renewal.next_step_at = self.now + self.get_announcement_interval();
        self.set_deadline(Some(self.renewal.next_step_at));
        self.renewal.has_request = false;
        if self.renewal.signing.is_none()
            && let Some((ballot, agreement)) = self.signer.get_signed_agreement()
        {
            self.sign_renewal(ballot, agreement.clone(), None)?;
        }

        let resume = is_lost.then(|| self.select_renewal_resume());
        let last_event = self.local.last_event.map(|event| event.id).filter(|id| self.signer.owns_voter_id(id.voter));
        let view = LocalView {
            can_vote: self.creator.voter.is_some(),
            last_event,
            ..build_view(&self.ledger, self.key, resume)
        };
        let held = Cut::new(&self.ledger, &self.consensus);
        let (negotiation, tips) = (&self.renewal.negotiation, held.tips.clone());
        let (state, agreement) = negotiation.run_step(&view, &mut self.signer, held, |each| self.secret_key.sign(each));
        let need = negotiation.assess_need(&view, &self.signer);
        self.renewal.blocked_height = (need == Need::Renewal).then_some(view.height);
        tracing::debug!(
            ?need, ?state.stage, state.ballot, state.height, cut = ?state.endorsement.map(|(hash, _)| hash), ?state.tips_tag,
            heard_count = negotiation.iter_states(view.height).count(),
            signer_count = self.renewal.signing.as_ref().map(|plan| plan.get_signatures().len()),
            "negotiating a renewal"
        );
        // Only a voter that has endorsed a cut depends on the answer of one that still signs events.
        let is_awaited = |other: &VoterState| other.stage == Stage::Stopped && other.resume.is_none();
        let is_due =
            state.stage != Stage::Voting || state.is_refused || negotiation.iter_states(view.height).any(is_awaited);
        let candidate = self.renewal.candidate.take();
        if let Some((ballot, agreement)) = agreement {
            self.sign_renewal(ballot, agreement, candidate)?;
        }
        // An intact voter that has signed is asked too if another one loses its store before signing.
        let plan = self.renewal.candidate.as_ref().or(self.renewal.signing.as_ref());
        self.renewal.unconfirmed_cut =
            plan.filter(|plan| self.check_permission(plan) == Permission::NeedsConfirmation).map(|plan| plan.cut_hash);
        self.creator.is_rule_stale = true;
        if self.signer.has_changes() {
            self.commits.request_sync(self.now);
        }
        if is_due {
            self.set_announcement(state, if need == Need::Renewal { tips } else { Vec::new() });
        }
        let notice = self.build_store_notice();
        if notice != self.renewal.notice {
            self.renewal.notice = notice;
            self.commits.notify_status_change();
        }
        Ok(())
    }

    fn check_permission(&self, plan: &Plan) -> Permission {
        let (view, is_confirmed) = (self.build_own_view(), self.renewal.confirmed_cut == Some(plan.cut_hash));
        self.renewal.negotiation.check_permission(&view, &self.signer, &plan.cut, &plan.renewal.rosters, is_confirmed)
    }

    /// Records the user's statement that no other device of this member has run the group since this one got its vote, and
    /// that the lost voters' former devices will not run it again. It applies only to the renewal for which the notice
    /// `device_unconfirmed` is shown.
    pub fn confirm_device(&mut self, now: Instant) -> crate::Result<()> {
        self.begin_call(now);
        self.renewal.confirmed_cut = self.renewal.unconfirmed_cut.take().or(self.renewal.confirmed_cut);
        Ok(())
    }

    /// Returns whether nothing can be ordered before a renewal ends, so that a carry request would only delay it.
    pub(super) fn is_renewing(&self) -> bool {
        self.renewal.blocked_height == Some(self.ledger.height())
    }

    /// A roster that cannot be renewed announces only so that its members can say why it has stopped.
    fn get_announcement_interval(&self) -> Duration {
        let roster = self.ledger.roster();
        let minimum = if get_max_lost_count(roster) == 0 { BLOCK_TIMEOUT } else { MIN_ANNOUNCEMENT_INTERVAL };
        minimum.max(ANNOUNCEMENT_INTERVAL_PER_VOTER * roster.voters.len() as u32)
    }

    /// Returns whether this voter cannot use its id, and the group has not replaced it in time.
    fn check_lost_voter_id(&mut self) -> bool {
        let (height, is_lost) = (self.ledger.height(), self.has_lost_voter_id());
        self.renewal.waiting_since.take_if(|(waiting_height, _)| !is_lost || *waiting_height != height);
        if !is_lost || self.is_only_renewal_voter() {
            return false;
        }
        let (_, since) = *self.renewal.waiting_since.get_or_insert((height, self.now));
        let has_voted = |voter: &Voter| self.get_ordered_sequence(voter.id) > 0;
        let has_replacement_voted =
            self.signer.is_replaced() && self.ledger.roster().find_voter_by_key(&self.key).is_some_and(has_voted);
        let takeover_time = self.progress.get_stall_time().map(|time| time + TAKEOVER_TIMEOUT);
        self.signer.get_signed_agreement().is_some()
            || self.check_timer(since + BLOCK_TIMEOUT) && (!has_replacement_voted || self.check_timer(takeover_time))
    }

    /// Returns this store's `Resume` for the cut. One that the signer has dropped may precede another store's in the log.
    fn select_renewal_resume(&mut self) -> Operation {
        let signed = self.signer.get_pledge().and_then(|pledge| pledge.get_cut().resumes.get(&self.key));
        let mut candidates = signed.into_iter().chain(&self.renewal.resume);
        let unordered = candidates.find(|resume| self.signer.has_salted_entry(&hash_entry(resume))).cloned();
        let resume = unordered.unwrap_or_else(|| self.prepare_resume());
        self.register_salted_entry(&resume);
        self.renewal.resume.insert(resume).clone()
    }

    /// Signs the checkpoints that follow `agreement`, if this node holds its events, they keep every final entry, and the
    /// cut has the support for it. `candidate` is the plan from the previous step.
    fn sign_renewal(&mut self, ballot: Ballot, agreement: Agreement, candidate: Option<Plan>) -> StoreResult<()> {
        let (cut, cut_hash) = (&agreement.cut, agreement.cut.compute_hash(self.ledger.group()));
        if self.renewal.signing.as_ref().is_some_and(|plan| plan.cut_hash == cut_hash)
            || self.renewal.refusal.is_some_and(|(refused_hash, _)| refused_hash == cut_hash)
        {
            return Ok(());
        }
        let result = match candidate.filter(|plan| plan.cut_hash == cut_hash) {
            Some(plan) => Ok(plan),
            None => {
                let ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone())?;
                let journal: Vec<_> = self.store.read_journal()?.collect::<StoreResult<_>>()?;
                Renewal::plan(ledger, journal, cut).map(|renewal| Plan::new(self.ledger.group(), cut.clone(), renewal))
            }
        };
        let is_safe = |Plan { renewal, .. }: &Plan| {
            renewal.extends_ledger(&self.ledger)
                && self.signer.get_log_head().is_none_or(|(length, root)| renewal.has_log_prefix(length, &root))
        };
        match result.and_then(|plan| if is_safe(&plan) { Ok(plan) } else { Err(RenewalError::Outdated) }) {
            Ok(plan) if !plan.renewal.keys.iter().all(|key| agreement.endorsements.contains_key(key)) => {}
            Ok(plan) if !self.signer.has_signed_cut(cut) && self.check_permission(&plan) != Permission::Granted => {
                self.renewal.candidate = Some(plan)
            }
            Ok(mut plan) => {
                let voter_ids =
                    list_voter_ids(plan.renewal.rosters.iter().flat_map(|roster| &roster.voters), &self.key);
                self.signer.sign_agreement(self.ledger.group(), ballot, agreement, &self.key, &voter_ids);
                if self.creator.voter.is_some_and(|voter| !self.signer.owns_voter_id(voter)) {
                    self.apply_roster();
                }
                plan.sign_checkpoints(&self.secret_key);
                for state in self.renewal.negotiation.iter_states(self.ledger.height()) {
                    plan.record_signatures(state, &*self.verifier);
                }
                self.renewal.signing = Some(plan);
            }
            Err(RenewalError::OtherEvents) => self.request_tips(&cut.tips),
            Err(error) => {
                tracing::warn!(%error, "refusing to renew the voter ids");
                self.renewal.refusal = Some((cut_hash, error));
            }
        }
        Ok(())
    }

    /// Appends the records of the renewal that this voter has signed, if a sync has brought its result, `restored`. Only
    /// the signers hold those records, and the one that completed the renewal may lose its store again.
    pub(super) fn keep_renewal_records(&mut self, restored: &Ledger) -> StoreResult<()> {
        let is_result = |plan: &mut Plan| plan.renewal.list_checkpoints().pop() == restored.get_pending_checkpoint();
        let Some(signing) = self.renewal.signing.take_if(is_result) else { return Ok(()) };
        for (ledger, outcome) in signing.renewal.into_blocks(&self.ledger, &BTreeMap::new()) {
            self.ledger = ledger;
            self.store.append_records(&self.ledger, &outcome.records)?;
            self.process_new_records(outcome.records)?;
        }
        Ok(())
    }

    /// Returns the head that this account's entries have after the renewal that this voter has signed, unless the
    /// renewal logs a `Resume` of another store.
    pub(super) fn find_renewed_head(&self) -> Option<ChainHead> {
        let renewal = &self.renewal.signing.as_ref()?.renewal;
        let entries = renewal.iter_records().filter_map(LogRecord::as_entry);
        let has_foreign_resume = entries.filter(|entry| Some(entry.account) == self.order.own_account).any(|entry| {
            matches!(entry.operation, Operation::Resume { .. })
                && !self.signer.has_salted_entry(&hash_entry(&entry.operation))
        });
        (!has_foreign_resume).then(|| ChainHead::from_account(renewal.get_last_ledger().find_account(&self.key)))
    }

    /// Announces `state`, with the effects of signing or refusing its cut.
    fn set_announcement(&mut self, mut state: VoterState, tips: Vec<EventRef>) {
        let cut_hash = state.endorsement.map(|(hash, _)| hash);
        state.is_refused |= self.renewal.refusal.is_some_and(|(refused_hash, _)| Some(refused_hash) == cut_hash);
        state.is_waiting_to_sign = self.renewal.candidate.is_some();
        let mut agreement = None;
        if let Some(plan) = &self.renewal.signing {
            state.signatures = plan.get_signatures()[&self.key].clone();
            state.claim = self.signer.get_claim(&self.build_own_view().voter_ids);
            if !self.has_lost_voter_id() {
                state.stage = Stage::Signed;
                agreement = self.signer.get_signed_agreement().map(|(ballot, agreement)| (ballot, agreement.clone()));
            }
        }
        if self.renewal.confirmed_cut.is_some_and(|hash| state.claim == Claim::Vouched(hash)) {
            state.confirmation = UserConfirmation::Given;
        } else if self.renewal.unconfirmed_cut.is_some() {
            state.confirmation = UserConfirmation::Awaited;
        }
        let signature = self.secret_key.sign(&hash_state(self.ledger.group(), &state));
        let announcement = Announcement { tips, agreement, ..Announcement::new(state, signature) };
        self.renewal.announcer.set_announcement(self.now, announcement);
    }

    /// Applies the renewal once every voter has signed it.
    fn complete_renewal(&mut self) -> StoreResult<()> {
        // A voter that the renewal removes turns its radio off afterwards, so another voter must have its signatures first.
        let has_other_completed =
            || self.renewal.negotiation.iter_states(self.ledger.height()).any(|state| state.stage == Stage::Complete);
        let can_complete = |plan: &mut Plan| {
            plan.has_all_signatures()
                && (plan.renewal.get_last_ledger().roster().find_voter_by_key(&self.key).is_some()
                    || has_other_completed())
        };
        let Some(plan) = self.renewal.signing.take_if(can_complete) else { return Ok(()) };
        let (renewal, signatures) = plan.into_parts();
        (self.renewal.candidate, self.renewal.unconfirmed_cut) = (None, None);
        tracing::info!(height = self.ledger.height(), "all voters have signed the renewal of their ids");
        self.increment_counter("renewals");
        for (ledger, outcome) in renewal.into_blocks(&self.ledger, &signatures) {
            self.ledger = ledger;
            self.store.save_block(&self.ledger, &outcome, Vec::new)?;
            self.process_new_records(outcome.records)?;
        }
        // Every node continues from the stored bytes, however it got them.
        self.ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone())?;
        if let Some(state) = self.renewal.announcer.get_own_state().cloned() {
            self.set_announcement(VoterState { stage: Stage::Complete, ..state }, Vec::new());
            self.renewal.next_step_at = self.now;
        }
        self.signer.release_pledge(|_| true);
        self.save_local_state();
        self.progress.record_ordered(self.now);
        self.commits.request_sync(self.now);
        self.replay_journal()
    }

    pub(super) fn send_announcement(&mut self) {
        self.send_loss_report();
        if self.signer.has_changes() {
            return;
        }
        // Each step of a running renewal sends once. Answers after it are limited to the same rate.
        if let Some(stage) = self.renewal.announcer.get_due_stage() {
            // A queued announcement would delay the later ones, so it too is built only when it is granted.
            if self.link.is_broadcast() && !self.check_timer(self.link.get_grant_time(TrafficClass::Message)) {
                return;
            }
            if stage == Stage::Complete {
                if !self.check_timer(self.renewal.next_step_at) {
                    return;
                }
                self.renewal.next_step_at = self.now + self.get_announcement_interval();
            }
            // On unicast media, a message to all would be relayed to each voter several times.
            let keys = build_view(&self.ledger, self.key, None).keys.into_iter();
            self.renewal
                .announcer
                .start_pass(keys.filter(|key| *key != self.key && !self.link.is_broadcast()).collect());
            if self.link.is_broadcast() {
                return self.send_announcement_to(None);
            }
        }
        // A copy is built only when it is granted, because the link drops messages that have waited for long.
        // After a timeout it is queued anyway, or the queued sync requests would take every grant.
        while let Some(deadline) = self.renewal.announcer.get_copy_deadline()
            && self.check_timer(self.link.get_grant_time(TrafficClass::Message).min(deadline))
        {
            let recipient = self.renewal.announcer.pop_recipient(self.now);
            self.send_announcement_to(recipient);
        }
    }

    fn send_announcement_to(&mut self, recipient: Option<PublicKey>) {
        let LocalView { keys, height, .. } = build_view(&self.ledger, self.key, None);
        let (announcer, peers) = self.renewal.split_announcer(self.key, height);
        if let Some(announcement) = announcer.build_message(recipient, &keys, &peers, &mut self.rng) {
            let recipient = recipient.map_or(Recipient::All, |key| Recipient::Member((&key).into()));
            self.send_message(recipient, &Message::Renewal(Box::new(announcement)));
        }
    }
}
