//! Runs a renewal: connects [`Negotiation`] and [`Renewal`] to the link, the signer and the store.

mod notice;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_ledger::{Cut, Ledger, Renewal, RenewalError, get_max_lost_count};
use huddle_link::{MemberId, Recipient, TrafficClass};
use huddle_store::Result as StoreResult;
use huddle_types::{EventRef, GroupId, Hash, Height, Instant, LogRecord, Operation, PublicKey, Signature, Voter};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Engine;
use super::start::load_ledger;
use crate::message::Message;
use crate::outbox::ChainHead;
use crate::signer::hash_entry;
use crate::signer::negotiation::{
    Agreement, Announcement, Ballot, LocalView, Need, Negotiation, Stage, VoterState, build_resume_salt,
    hash_endorsement, is_from_known_device,
};
use crate::{Notification, StoreNotice};

/// A voter that cannot use its id says so once no block has ended for this long. Usually a quorum replaces the id first.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A store whose replacement has voted also waits until ordering has been stalled for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(6);
/// The interval between a voter's announcements, for each voter of the roster, and its minimum.
const ANNOUNCEMENT_INTERVAL_PER_VOTER: Duration = Duration::from_millis(15);
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);
/// An unchanged state is repeated after a third of its age, up to this interval. That leaves airtime for missing events.
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(1200);
/// On unicast media, the longest wait for the link's grant of the next copy.
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(1);
/// Of the voters that hold the same tips or agreement, about this many send them in each interval.
const SENDER_COUNT: u32 = 3;

/// A renewal whose checkpoints this voter has signed.
struct Signing {
    cut: Cut,
    renewal: Renewal,
    digests: Vec<Hash>,
    signatures: BTreeMap<PublicKey, Vec<Signature>>,
}

#[derive(Default)]
pub(super) struct RenewalState {
    negotiation: Negotiation,
    /// The ledger's height, and since when this voter has been without a usable id at that height.
    waiting_since: Option<(Height, Instant)>,
    resume: Option<Operation>,
    signing: Option<Signing>,
    /// The hash of the last cut that this voter refused to sign, and the reason.
    refusal: Option<(Hash, RenewalError)>,
    /// Whether the order has shown this node to be current, and it has run without a pause since. No other device of its
    /// key can then have replaced it, if they run one at a time.
    is_latest_device: bool,
    /// The hash of the cut that this voter signs or repeats only after [`Engine::confirm_device`], and of the one that it confirmed.
    unconfirmed_cut: Option<Hash>,
    confirmed_cut: Option<Hash>,
    /// Whether the announcements omit the signed agreement.
    is_agreement_withheld: bool,
    /// The notice after the last step.
    notice: Option<StoreNotice>,
    /// The last height at which the announcements left no quorum that could sign events.
    blocked_height: Option<Height>,
    /// Whether a voter that signs no events has announced since the last step.
    has_request: bool,
    /// This voter's latest announcement, and whether to send it.
    announcement: Option<Announcement>,
    is_announcement_due: bool,
    /// On unicast media, the voters that have yet to get a copy in this pass.
    recipients: Vec<PublicKey>,
    copy_due_at: Instant,
    /// Each other voter's latest signed state, and the voter whose state it has asked for.
    signed_states: BTreeMap<MemberId, (VoterState, Signature)>,
    missing_voters: BTreeMap<PublicKey, MemberId>,
    /// When the own state last changed, and when it was last announced.
    changed_at: Instant,
    announced_at: Instant,
    next_step_at: Instant,
}

fn hash_state(group: &GroupId, state: &VoterState) -> Hash {
    Hash::compute("huddle/renewal-state", &(group, state))
}

fn build_view(ledger: &Ledger, key: PublicKey, resume: Option<Operation>) -> LocalView<'_> {
    let (group, roster, height) = (ledger.group(), ledger.roster(), ledger.height());
    let keys = ledger.iter_renewal_voters().map(|voter| voter.key).collect();
    LocalView { group, key, roster, keys, height, can_vote: false, resume, last_event: None }
}

impl Engine {
    /// Returns whether the group counts on this key under an id that this store must not use.
    pub(super) fn has_lost_voter_id(&self) -> bool {
        let is_lost = |voter: &Voter| voter.key == self.key && !self.signer.owns_voter_id(voter.id);
        self.has_ledger() && !self.ledger.is_closed() && self.ledger.iter_renewal_voters().any(is_lost)
    }

    /// Returns whether the roster and its pending additions hold no key but `key`.
    pub(super) fn is_only_renewal_key(&self, key: &PublicKey) -> bool {
        self.ledger.iter_renewal_voters().all(|voter| voter.key == *key)
    }

    /// Returns this voter's view for an assessment, which needs neither its last event nor its salt.
    fn build_own_view(&self) -> LocalView<'_> {
        let resume = self.has_lost_voter_id().then(|| self.ledger.prepare_resume(Default::default()));
        LocalView { can_vote: self.creator.voter.is_some(), ..build_view(&self.ledger, self.key, resume) }
    }

    pub(super) fn handle_announcement(&mut self, announcement: Announcement) {
        let Announcement { state, signature, tips, agreement, missing_voter, forwarded } = announcement;
        // A forwarded state can be older than the one that this voter holds.
        if let Some((state, signature)) = forwarded
            && self.is_voter_missing(&state.key)
            && (self.matches_own_state(&state) || self.find_voter_state(&state.key).is_none())
        {
            self.handle_announcement(Announcement::new(state, signature));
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
        let is_known = self.renewal.signed_states.contains_key(&(&state.key).into());
        self.renewal.missing_voters.extend(missing_voter.filter(|_| is_known).map(|missing| (state.key, missing)));
        // The renewal may have removed the sender from the roster.
        if let Some(own) = self.renewal.announcement.as_ref().filter(|own| own.state.stage == Stage::Complete)
            && state.height <= own.state.height
        {
            match state.stage {
                Stage::Complete => {}
                _ if self.link.is_broadcast() => self.renewal.is_announcement_due = true,
                _ if is_known && !self.renewal.recipients.contains(&state.key) => {
                    self.renewal.recipients.push(state.key)
                }
                _ => {}
            }
            return;
        }
        if state.key == self.key || !keys.contains(&state.key) || !keys.contains(&self.key) || !is_valid_state() {
            return self.increment_counter("refused_announcements");
        }
        let signed = self.signer.get_signed_agreement();
        let agreement = agreement.filter(|each| signed == Some((each.0, &each.1)) || is_valid_agreement(each));
        self.record_renewal_signatures(&state);
        if state.height == height {
            self.renewal.has_request |= matches!(state.stage, Stage::Stopped | Stage::Signed);
            self.request_tips(&tips);
        }
        self.renewal.signed_states.insert((&state.key).into(), (state.clone(), signature));
        let presence_cutoff = self.now.saturating_sub(BLOCK_TIMEOUT);
        self.renewal.negotiation.record_state(state, agreement, self.now, presence_cutoff);
    }

    fn find_voter_state(&self, key: &PublicKey) -> Option<&VoterState> {
        self.renewal.negotiation.iter_states(self.ledger.height()).find(|state| state.key == *key)
    }

    /// Returns whether `state` endorses the own cut, and has signatures if the own state has.
    fn matches_own_state(&self, state: &VoterState) -> bool {
        let get_proposal = |state: &VoterState| (state.ballot, state.endorsement.map(|(hash, _)| hash));
        self.renewal.announcement.as_ref().is_some_and(|Announcement { state: own, .. }| {
            get_proposal(state) == get_proposal(own) && state.signatures.len() >= own.signatures.len()
        })
    }

    fn is_voter_missing(&self, key: &PublicKey) -> bool {
        *key != self.key && !self.find_voter_state(key).is_some_and(|state| self.matches_own_state(state))
    }

    fn record_renewal_signatures(&mut self, VoterState { key, signatures, .. }: &VoterState) {
        if let Some(signing) = self.renewal.signing.as_mut().filter(|signing| !signing.signatures.contains_key(key))
            && signatures.len() == signing.digests.len()
            && signing.digests.iter().zip(signatures).all(|(digest, each)| self.verifier.verify(key, digest, each))
        {
            signing.signatures.insert(*key, signatures.clone());
        }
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
        // A closed account counts as fresh without a proof.
        self.renewal.is_latest_device =
            self.recovery.is_fresh && (self.renewal.is_latest_device || !self.is_account_closed());
        let is_lost = self.check_lost_voter_id();
        let is_involved = is_lost || self.signer.get_pledge().is_some() || self.renewal.has_request;
        let is_undecided = !is_lost && (self.has_lost_voter_id() || self.signer.is_unconfirmed());
        if is_involved && !is_undecided && self.check_timer(self.renewal.next_step_at) {
            self.run_negotiation(is_lost)?;
        }
        self.complete_renewal()
    }

    fn run_negotiation(&mut self, is_lost: bool) -> StoreResult<()> {
        self.renewal.next_step_at = self.now + self.get_announcement_interval();
        self.set_deadline(Some(self.renewal.next_step_at));
        self.renewal.has_request = false;
        if self.renewal.signing.is_none()
            && let Some((ballot, agreement)) = self.signer.get_signed_agreement()
        {
            self.sign_renewal(ballot, agreement.clone())?;
        }

        let resume = is_lost.then(|| self.select_renewal_resume()).transpose()?;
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
            signer_count = self.renewal.signing.as_ref().map(|signing| signing.signatures.len()),
            "negotiating a renewal"
        );
        // Only a voter that has endorsed a cut depends on the answer of one that still signs events.
        let is_awaited = |other: &VoterState| other.stage == Stage::Stopped && other.resume.is_none();
        let is_due =
            state.stage != Stage::Voting || state.is_refused || negotiation.iter_states(view.height).any(is_awaited);
        let cut = agreement.as_ref().map(|(_, agreement)| &agreement.cut);
        self.renewal.unconfirmed_cut = cut
            .filter(|cut| negotiation.requires_latest_device(&view, &self.signer, cut))
            .and_then(|cut| self.hash_unconfirmed_cut(cut));
        if let Some((ballot, agreement)) = agreement.filter(|_| self.renewal.unconfirmed_cut.is_none()) {
            self.sign_renewal(ballot, agreement)?;
        }
        self.update_withheld_agreement();
        self.creator.is_rule_stale = true;
        if self.signer.has_changes() {
            self.report.request_sync(self.now);
        }
        if is_due {
            self.set_announcement(state, if need == Need::Renewal { tips } else { Vec::new() });
        }
        let notice = self.build_store_notice();
        if notice != self.renewal.notice {
            self.renewal.notice = notice;
            self.notifications.push_back(Notification::StatusChanged);
        }
        Ok(())
    }

    /// Returns the hash of `cut`, unless this device counts as its key's latest for it.
    fn hash_unconfirmed_cut(&self, cut: &Cut) -> Option<Hash> {
        // A join or a renewal that stopped before the others cited this voter's first event continues without its user.
        let is_cited = |voter| self.get_ordered_sequence(voter) > 0 || self.consensus.is_chain_cited(voter);
        (self.creator.voter.is_some_and(is_cited) && !self.renewal.is_latest_device)
            .then(|| cut.compute_hash(self.ledger.group()))
            .filter(|&hash| Some(hash) != self.renewal.confirmed_cut)
    }

    /// Applies [`Negotiation::can_repeat_agreement`] to a device that may have been replaced since it signed.
    fn update_withheld_agreement(&mut self) {
        let cut_hash = self.signer.get_signed_agreement().and_then(|(_, each)| self.hash_unconfirmed_cut(&each.cut));
        let can_repeat = self.renewal.negotiation.can_repeat_agreement(&self.build_own_view(), &self.signer);
        self.renewal.is_agreement_withheld = cut_hash.is_some() && can_repeat != Some(true);
        if can_repeat == Some(false) {
            self.renewal.unconfirmed_cut = self.renewal.unconfirmed_cut.or(cut_hash);
        }
    }

    /// Makes a signer forget the announcements from before a pause, since their keys may have changed devices.
    pub(super) fn expire_announcements(&mut self) {
        if self.signer.get_signed_agreement().is_some() {
            self.renewal.negotiation = Negotiation::default();
            self.renewal.announcement.iter_mut().for_each(|own| own.agreement = None);
        }
    }

    /// Records the user's statement that this member has run the group on no other device since it last ran on this one. It
    /// applies only to the renewal for which the notice `device_unconfirmed` is shown.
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
    pub(super) fn get_announcement_interval(&self) -> Duration {
        let roster = self.ledger.roster();
        let minimum = if get_max_lost_count(roster) == 0 { BLOCK_TIMEOUT } else { MIN_ANNOUNCEMENT_INTERVAL };
        minimum.max(ANNOUNCEMENT_INTERVAL_PER_VOTER * roster.voters.len() as u32)
    }

    /// Returns whether this voter cannot use its id, and the group has not replaced it in time.
    fn check_lost_voter_id(&mut self) -> bool {
        let (height, is_lost) = (self.ledger.height(), self.has_lost_voter_id());
        self.renewal.waiting_since.take_if(|(waiting_height, _)| !is_lost || *waiting_height != height);
        if !is_lost || self.is_only_renewal_key(&self.key) {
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
    fn select_renewal_resume(&mut self) -> StoreResult<Operation> {
        let is_known_device = self.is_known_device()?;
        self.renewal.resume.take_if(|resume| is_from_known_device(resume) != is_known_device);
        let signed = self.signer.get_pledge().and_then(|pledge| pledge.get_cut().resumes.get(&self.key));
        let mut candidates = signed.into_iter().chain(&self.renewal.resume);
        let unordered = candidates.find(|resume| self.signer.has_salted_entry(&hash_entry(resume))).cloned();
        let resume = unordered
            .unwrap_or_else(|| self.ledger.prepare_resume(build_resume_salt(self.rng.random(), is_known_device)));
        self.register_salted_entry(&resume);
        Ok(self.renewal.resume.insert(resume).clone())
    }

    /// Signs the checkpoints that follow `agreement`, if this node holds its events and they keep every final entry.
    fn sign_renewal(&mut self, ballot: Ballot, agreement: Agreement) -> StoreResult<()> {
        let (cut, cut_hash) = (agreement.cut.clone(), agreement.cut.compute_hash(self.ledger.group()));
        if self.renewal.signing.as_ref().is_some_and(|signing| signing.cut == cut)
            || self.renewal.refusal.is_some_and(|(refused_hash, _)| refused_hash == cut_hash)
        {
            return Ok(());
        }
        let ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone())?;
        let journal: Vec<_> = self.store.read_journal()?.collect::<StoreResult<_>>()?;
        let result = Renewal::plan(ledger, journal, &cut).and_then(|renewal| {
            let mut counter_head = self.watermark.log_head.iter();
            let is_safe = renewal.extends_ledger(&self.ledger)
                && counter_head.all(|(length, root)| renewal.has_log_prefix(*length, root));
            if is_safe { Ok(renewal) } else { Err(RenewalError::Outdated) }
        });
        match result {
            Ok(renewal) if renewal.keys.iter().all(|key| agreement.endorsements.contains_key(key)) => {
                let checkpoints = renewal.list_checkpoints().into_iter();
                let digests = Vec::from_iter(checkpoints.map(|each| each.compute_hash(self.ledger.group())));
                let signatures = [(self.key, digests.iter().map(|each| self.secret_key.sign(each)).collect())].into();
                self.signer.sign_agreement(ballot, agreement, &self.key);
                if self.creator.voter.is_some_and(|voter| !self.signer.owns_voter_id(voter)) {
                    self.apply_roster();
                }
                self.renewal.signing = Some(Signing { cut, renewal, digests, signatures });
                let states = Vec::from_iter(self.renewal.negotiation.iter_states(self.ledger.height()).cloned());
                states.iter().for_each(|state| self.record_renewal_signatures(state));
            }
            Ok(_) => {}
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
        let is_result =
            |signing: &mut Signing| signing.renewal.list_checkpoints().pop() == restored.get_pending_checkpoint();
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
        let mut agreement = None;
        if let Some(signing) = &self.renewal.signing {
            state.signatures = signing.signatures[&self.key].clone();
            if !self.has_lost_voter_id() {
                state.stage = Stage::Signed;
                let signed = self.signer.get_signed_agreement().filter(|_| !self.renewal.is_agreement_withheld);
                agreement = signed.map(|(ballot, agreement)| (ballot, agreement.clone()));
            }
        }
        let signature = self.secret_key.sign(&hash_state(self.ledger.group(), &state));
        let renewal = &mut self.renewal;
        if renewal.announcement.as_ref().is_none_or(|previous| previous.state != state) {
            renewal.changed_at = self.now;
        }
        renewal.announcement = Some(Announcement { tips, agreement, ..Announcement::new(state, signature) });
        if self.now - renewal.announced_at >= MAX_REPEAT_INTERVAL.min((self.now - renewal.changed_at) / 3) {
            (renewal.is_announcement_due, renewal.announced_at) = (true, self.now);
        }
    }

    /// Applies the renewal once every voter has signed it.
    fn complete_renewal(&mut self) -> StoreResult<()> {
        let is_signed = |signing: &Signing| signing.renewal.keys.iter().all(|key| signing.signatures.contains_key(key));
        // A voter that the cut counts as intact may have lost its store before it signed.
        let is_complete = self.renewal.signing.as_ref().is_some_and(is_signed)
            && self.renewal.negotiation.assess_need(&self.build_own_view(), &self.signer) != Need::Unsafe;
        let Some(Signing { renewal, signatures, .. }) = self.renewal.signing.take_if(|_| is_complete) else {
            return Ok(());
        };
        tracing::info!(height = self.ledger.height(), "all voters have signed the renewal of their ids");
        self.increment_counter("renewals");
        for (ledger, outcome) in renewal.into_blocks(&self.ledger, &signatures) {
            self.ledger = ledger;
            self.store.save_block(&self.ledger, &outcome, Vec::new)?;
            self.process_new_records(outcome.records)?;
        }
        // Every node continues from the stored bytes, however it got them.
        self.ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone())?;
        if let Some(Announcement { state, .. }) = self.renewal.announcement.take() {
            self.set_announcement(VoterState { stage: Stage::Complete, ..state }, Vec::new());
            self.renewal.next_step_at = self.now;
        }
        self.signer.release_pledge(|_| true);
        self.save_local_state();
        self.progress.record_ordered(self.now);
        self.report.request_sync(self.now);
        self.replay_journal()
    }

    pub(super) fn send_announcement(&mut self) {
        let is_due = self.renewal.is_announcement_due || !self.renewal.recipients.is_empty();
        let announcement = self.renewal.announcement.as_ref().filter(|_| is_due && !self.signer.has_changes());
        let Some(announcement) = announcement.cloned() else { return };
        // Each step of a running renewal sends once. Answers after it are limited to the same rate.
        if self.renewal.recipients.is_empty() {
            if announcement.state.stage == Stage::Complete {
                if !self.check_timer(self.renewal.next_step_at) {
                    return;
                }
                self.renewal.next_step_at = self.now + self.get_announcement_interval();
            }
            self.renewal.is_announcement_due = false;
            if self.link.is_broadcast() {
                return self.send_abridged_announcement(announcement, None);
            }
            // A message to all would be relayed to each voter several times.
            let keys = build_view(&self.ledger, self.key, None).keys;
            self.renewal.recipients = keys.into_iter().filter(|key| *key != self.key).collect();
        }
        // A copy is built only when it is granted, because the link drops messages that have waited for long.
        // After a timeout it is queued anyway, or the queued sync requests would take every grant.
        while !self.renewal.recipients.is_empty()
            && self.check_timer(self.link.get_grant_time(TrafficClass::Message).min(self.renewal.copy_due_at))
            && let Some(key) = self.renewal.recipients.pop()
        {
            self.renewal.copy_due_at = self.now + MAX_COPY_INTERVAL;
            self.send_abridged_announcement(announcement.clone(), Some(key));
        }
    }

    /// Sends `announcement` to `recipient` or to all, without the parts that they have or probably get from others.
    fn send_abridged_announcement(&mut self, mut announcement: Announcement, recipient: Option<PublicKey>) {
        let (own, keys) = (&announcement.state, build_view(&self.ledger, self.key, None).keys);
        let mut should_send = |has_part: &dyn Fn(&VoterState) -> bool| {
            let states = self.renewal.negotiation.iter_states(own.height).chain([own]);
            let holders = Vec::from_iter(states.filter(|state| has_part(state)));
            let sender_count = holders.iter().filter(|state| state.stage == own.stage).count() as u32;
            recipient.map_or(holders.len() < keys.len(), |key| holders.iter().all(|state| state.key != key))
                && self.rng.random_ratio(SENDER_COUNT, sender_count.max(SENDER_COUNT))
        };
        if !should_send(&|state| state.tips_tag == own.tips_tag) {
            announcement.tips.clear();
        }
        let signers = self.renewal.signing.as_ref().map(|signing| &signing.signatures);
        if !should_send(&|state| signers.is_some_and(|signers| signers.contains_key(&state.key))) {
            announcement.agreement = None;
        }
        if let Some(recipient) = recipient {
            let missing = Vec::from_iter(keys.iter().filter(|&key| *key != recipient && self.is_voter_missing(key)));
            announcement.missing_voter = missing.choose(&mut self.rng).map(|&key| key.into());
            let requested = self.renewal.missing_voters.remove(&recipient);
            let signed_state = requested.and_then(|voter| self.renewal.signed_states.get(&voter));
            announcement.forwarded =
                signed_state.filter(|(state, _)| state.resume.is_some() || self.matches_own_state(state)).cloned();
        }
        let recipient = recipient.map_or(Recipient::All, |key| Recipient::Member((&key).into()));
        self.send_message(recipient, &Message::Renewal(Box::new(announcement)));
    }
}
