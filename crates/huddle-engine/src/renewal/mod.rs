//! Replaces the ids of voters that have lost their stores: runs the [`Negotiation`] and signs the agreed [`Renewal`].

mod announcer;
mod loss_report;
mod messages;
mod notice;
mod plan;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_consensus::Consensus;
use huddle_ledger::{Cut, Ledger, Renewal, RenewalError, get_max_lost_count};
use huddle_store::Result as StoreResult;
use huddle_types::{EventRef, Hash, Height, Instant, LogRecord, Operation, PublicKey, Signature, Verifier, Voter};

use self::announcer::Announcer;
use self::loss_report::LossReports;
use self::notice::{Situation, build_notice};
use self::plan::Plan;
use crate::StoreNotice;
use crate::context::{Context, Effect};
use crate::message::{Agreement, Ballot, Stage, VoterState};
use crate::node_view::NodeView;
use crate::outbox::ChainHead;
use crate::signer::negotiation::{LocalView, Need, Negotiation, Permission, list_voter_ids};
use crate::signer::{Signer, hash_entry};
use crate::statements::load_ledger;

/// A voter that cannot use its id says so once no block has ended for this long. Usually a quorum replaces the id first.
pub(super) const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A store whose replacement has voted also waits until ordering has been stalled for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(6);
/// A node that hears no member for this long is out of range, so its stall says nothing about its replacement.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(7);
/// The interval between a voter's announcements, for each voter of the roster, and its minimum.
const ANNOUNCEMENT_INTERVAL_PER_VOTER: Duration = Duration::from_millis(15);
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct VoterRenewal {
    negotiation: Negotiation,
    /// The ledger's height, and since when this voter has been without a usable id at that height.
    waiting_since: Option<(Height, Instant)>,
    /// When this node last heard a member, and when it did so after [`CONTACT_TIMEOUT`] of silence.
    heard_at: Instant,
    returned_at: Instant,
    resume: Option<Operation>,
    /// The plan that this voter has signed, and an agreed one that it may not sign yet.
    signing: Option<Plan>,
    candidate: Option<Plan>,
    /// The hash of the last cut that this voter refused to sign, and the reason.
    refusal: Option<(Hash, RenewalError)>,
    /// The hash of the cut that waits for [`Self::confirm_cut`], and of the one that the user has confirmed.
    unconfirmed_cut: Option<Hash>,
    confirmed_cut: Option<Hash>,
    /// Whether the last step found that the former devices of the lost voters could contradict the agreed cut.
    is_ambiguous: bool,
    loss_reports: LossReports,
    /// Whether [`Self::find_lost_sole_voter`] found one in the last step.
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

pub(super) fn build_view(ledger: &Ledger, key: PublicKey, resume: Option<Operation>) -> LocalView<'_> {
    let (group, roster, height) = (ledger.group(), ledger.roster(), ledger.height());
    let keys = ledger.iter_renewal_voters().map(|voter| voter.key).collect();
    let voter_ids = list_voter_ids(ledger.iter_renewal_voters(), &key);
    LocalView { group, key, roster, keys, voter_ids, height, can_vote: false, resume, last_event: None }
}

impl VoterRenewal {
    /// Returns this voter's view for an assessment, which needs neither its last event nor its salt.
    fn build_own_view<'a>(&self, node: NodeView<'a>, signer: &Signer) -> LocalView<'a> {
        let resume = signer.has_lost_voter_id(node).then(|| node.ledger.prepare_resume(Default::default()));
        LocalView {
            can_vote: node.status.voter.is_some_and(|voter| signer.owns_voter_id(voter)),
            ..build_view(node.ledger, node.key, resume)
        }
    }

    /// Says why this node or its group waits, if a lost or restored store is the cause.
    pub fn build_store_notice(
        &self,
        node: NodeView,
        signer: &Signer,
        lost_sole_voter: Option<PublicKey>,
        is_replaced_device: bool,
    ) -> Option<StoreNotice> {
        if node.ledger.is_closed() || !node.has_ledger() {
            return None;
        }
        let situation = Situation {
            need: self.assess_need(node, signer, lost_sole_voter),
            own_state: self.announcer.get_own_state(),
            lost_sole_voter,
            reporters: self.loss_reports.iter_reporters(node.now).collect(),
            refusal: self.refusal.map(|(_, error)| error),
            is_unconfirmed: self.unconfirmed_cut.is_some(),
            is_ambiguous: self.is_ambiguous,
            is_replaced: is_replaced_device && !self.is_blocking(node.ledger.height()),
            is_unverified: signer.is_restored && !signer.is_verified() && !node.status.is_current,
        };
        build_notice(node.ledger, &self.build_own_view(node, signer), &self.negotiation, situation)
    }

    /// Requests those of `tips` that would change the own cut, including the other side of a fork. Returns whether any would.
    fn request_tips(&mut self, context: &mut Context, consensus: &Consensus, tips: &[EventRef]) -> bool {
        let mut has_requested = false;
        for (&tip, own_tip) in tips.iter().zip(Cut::new(context.ledger, consensus).tips) {
            if tip.id.voter == own_tip.id.voter && tip > own_tip {
                context.push_effect(Effect::PullEvent(tip));
                has_requested = true;
            }
        }
        has_requested
    }

    /// Takes the next step of a renewal, and returns whether one was due. No commit may be running.
    pub fn run_step(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        consensus: &Consensus,
        verifier: &Arc<dyn Verifier>,
    ) -> StoreResult<bool> {
        if signer.release_pledge(|cut| cut.is_superseded(context.ledger)) {
            context.push_effect(Effect::CreationRuleStale);
        }
        self.signing.take_if(|_| signer.get_signed_agreement().is_none());
        let is_lost = self.check_lost_voter_id(context, signer);
        let is_involved = is_lost || signer.get_pledge().is_some() || self.has_request;
        let is_undecided = !is_lost && signer.has_lost_voter_id(context.node());
        // The lost stores sign after the intact ones, and do not also wait for their next step.
        let mut candidates = self.candidate.iter().filter(|_| self.has_request);
        let can_sign =
            candidates.any(|plan| self.check_permission(context.node(), signer, plan) == Permission::Granted);
        let is_due = is_involved && !is_undecided && (can_sign || context.check_timer(self.next_step_at));
        if is_due {
            self.run_negotiation(context, signer, consensus, verifier, is_lost).map(|()| true)
        } else {
            Ok(false)
        }
    }

    fn run_negotiation(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        consensus: &Consensus,
        verifier: &Arc<dyn Verifier>,
        is_lost: bool,
    ) -> StoreResult<()> {
        self.next_step_at = context.now + self.get_announcement_interval(context.node());
        context.set_deadline(Some(self.next_step_at));
        self.has_request = false;
        if self.signing.is_none()
            && let Some((ballot, agreement)) = signer.get_signed_agreement()
        {
            self.sign_renewal(context, signer, consensus, verifier, (ballot, agreement.clone()), None)?;
        }

        let resume = is_lost.then(|| self.select_renewal_resume(context, signer));
        let last_event = context.local.last_event.map(|event| event.id).filter(|id| signer.owns_voter_id(id.voter));
        let view = LocalView {
            can_vote: context.status.voter.is_some_and(|voter| signer.owns_voter_id(voter)),
            last_event,
            ..build_view(context.ledger, context.key, resume)
        };
        let held = Cut::new(context.ledger, consensus);
        let (negotiation, tips) = (&self.negotiation, held.tips.clone());
        let (state, agreement) = negotiation.run_step(&view, signer, held, |each| context.secret_key.sign(each));
        let need = negotiation.assess_need(&view, signer);
        self.blocked_height = (need == Need::Renewal).then_some(view.height);
        tracing::debug!(
            ?need, ?state.stage, state.ballot, state.height, cut = ?state.endorsement.map(|(hash, _)| hash), ?state.tips_tag,
            heard_count = negotiation.iter_states(view.height).count(),
            signer_count = self.signing.as_ref().map(|plan| plan.get_signatures().len()),
            "negotiating a renewal"
        );
        // Only a voter that has endorsed a cut depends on the answer of one that still signs events.
        let is_awaited = |other: &VoterState| other.stage == Stage::Stopped && other.resume.is_none();
        let is_due =
            state.stage != Stage::Voting || state.is_refused || negotiation.iter_states(view.height).any(is_awaited);
        let candidate = self.candidate.take();
        if let Some(agreement) = agreement {
            self.sign_renewal(context, signer, consensus, verifier, agreement, candidate)?;
        }
        // An intact voter that has signed is asked too if another one loses its store before signing.
        let plan = self.candidate.as_ref().or(self.signing.as_ref());
        let permission = plan.map(|plan| self.check_permission(context.node(), signer, plan));
        self.unconfirmed_cut =
            plan.filter(|_| permission == Some(Permission::NeedsConfirmation)).map(|plan| plan.cut_hash);
        self.is_ambiguous = permission == Some(Permission::Refused);
        context.push_effect(Effect::CreationRuleStale);
        if signer.has_changes() {
            context.push_effect(Effect::UrgentSync);
        }
        if is_due {
            self.set_announcement(context, signer, state, if need == Need::Renewal { tips } else { Vec::new() });
        }
        Ok(())
    }

    fn check_permission(&self, node: NodeView, signer: &Signer, plan: &Plan) -> Permission {
        let (view, is_confirmed) = (self.build_own_view(node, signer), self.confirmed_cut == Some(plan.cut_hash));
        self.negotiation.check_permission(&view, signer, &plan.cut, &plan.renewal.rosters, is_confirmed)
    }

    /// A roster that cannot be renewed announces only so that its members can say why it has stopped.
    fn get_announcement_interval(&self, node: NodeView) -> Duration {
        let roster = node.ledger.roster();
        let minimum = if get_max_lost_count(roster) == 0 { BLOCK_TIMEOUT } else { MIN_ANNOUNCEMENT_INTERVAL };
        minimum.max(ANNOUNCEMENT_INTERVAL_PER_VOTER * roster.voters.len() as u32)
    }

    /// Records that a frame of this group has arrived.
    pub fn record_contact(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.heard_at, now) >= CONTACT_TIMEOUT {
            self.returned_at = now;
        }
    }

    /// Returns whether this voter cannot use its id, and the group has not replaced it in time.
    fn check_lost_voter_id(&mut self, context: &mut Context, signer: &Signer) -> bool {
        let (height, is_lost) = (context.ledger.height(), signer.has_lost_voter_id(context.node()));
        self.waiting_since.take_if(|(waiting_height, _)| !is_lost || *waiting_height != height);
        if !is_lost || context.node().is_only_renewal_voter() {
            return false;
        }
        let (_, since) = *self.waiting_since.get_or_insert((height, context.now));
        let has_voted = |voter: &Voter| context.node().get_ordered_sequence(voter.id) > 0;
        let has_replacement_voted =
            signer.is_replaced() && context.ledger.roster().find_voter_by_key(&context.key).is_some_and(has_voted);
        let takeover_time = context.progress.get_stall_time().map(|time| time.max(self.returned_at) + TAKEOVER_TIMEOUT);
        signer.get_signed_agreement().is_some()
            || context.check_timer(since + BLOCK_TIMEOUT)
                && (!has_replacement_voted || context.check_timer(takeover_time))
    }

    /// Returns this store's `Resume` for the cut. One that the signer has dropped may precede another store's in the log.
    fn select_renewal_resume(&mut self, context: &mut Context, signer: &mut Signer) -> Operation {
        let signed = signer.get_pledge().and_then(|pledge| pledge.get_cut().resumes.get(&context.key));
        let mut candidates = signed.into_iter().chain(&self.resume);
        let unordered = candidates.find(|resume| signer.has_salted_entry(&hash_entry(resume))).cloned();
        let resume = unordered.unwrap_or_else(|| signer.prepare_resume(context));
        signer.register_salted_entry(context, &resume);
        self.resume.insert(resume).clone()
    }

    /// Signs the checkpoints that follow `agreement`, if this node holds its events, they keep every final entry, and the
    /// cut has the support for it. `candidate` is the plan from the previous step.
    fn sign_renewal(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        consensus: &Consensus,
        verifier: &Arc<dyn Verifier>,
        (ballot, agreement): (Ballot, Agreement),
        candidate: Option<Plan>,
    ) -> StoreResult<()> {
        let (cut, cut_hash) = (&agreement.cut, agreement.cut.compute_hash(context.ledger.group()));
        if self.signing.as_ref().is_some_and(|plan| plan.cut_hash == cut_hash)
            || self.refusal.is_some_and(|(refused_hash, _)| refused_hash == cut_hash)
        {
            return Ok(());
        }
        let result = match candidate.filter(|plan| plan.cut_hash == cut_hash) {
            Some(plan) => Ok(plan),
            None => {
                let ledger = load_ledger(context.store, context.ledger.genesis().clone(), verifier.clone())?;
                let journal: Vec<_> = context.store.read_journal()?.collect::<StoreResult<_>>()?;
                Renewal::plan(ledger, journal, cut)
                    .map(|renewal| Plan::new(context.ledger.group(), cut.clone(), renewal))
            }
        };
        let is_safe = |Plan { renewal, .. }: &Plan| {
            renewal.extends_ledger(context.ledger)
                && signer.get_log_head().is_none_or(|(length, root)| renewal.has_log_prefix(length, &root))
        };
        match result.and_then(|plan| if is_safe(&plan) { Ok(plan) } else { Err(RenewalError::Outdated) }) {
            Ok(plan) if !plan.renewal.keys.iter().all(|key| agreement.endorsements.contains_key(key)) => {}
            Ok(plan)
                if !signer.has_signed_cut(cut)
                    && self.check_permission(context.node(), signer, &plan) != Permission::Granted =>
            {
                self.candidate = Some(plan)
            }
            Ok(mut plan) => {
                let voter_ids =
                    list_voter_ids(plan.renewal.rosters.iter().flat_map(|roster| &roster.voters), &context.key);
                signer.sign_agreement(context.ledger.group(), ballot, agreement, &context.key, &voter_ids);
                if context.status.voter.is_some_and(|voter| !signer.owns_voter_id(voter)) {
                    context.push_effect(Effect::VoterIdsChanged);
                }
                plan.sign_checkpoints(context.secret_key);
                for state in self.negotiation.iter_states(context.ledger.height()) {
                    plan.record_signatures(state, context.verifier);
                }
                self.signing = Some(plan);
            }
            Err(RenewalError::OtherEvents) => _ = self.request_tips(context, consensus, &cut.tips),
            Err(error) => {
                tracing::warn!(%error, "refusing to renew the voter ids");
                self.refusal = Some((cut_hash, error));
            }
        }
        Ok(())
    }

    /// Returns the head that this account's entries have after the renewal that this voter has signed, unless the
    /// renewal logs a `Resume` of another store.
    pub fn find_renewed_head(&self, node: NodeView, signer: &Signer) -> Option<ChainHead> {
        let renewal = &self.signing.as_ref()?.renewal;
        let entries = renewal.iter_records().filter_map(LogRecord::as_entry);
        let has_foreign_resume = entries.filter(|entry| Some(entry.account) == node.own_account).any(|entry| {
            matches!(entry.operation, Operation::Resume { .. })
                && !signer.has_salted_entry(&hash_entry(&entry.operation))
        });
        (!has_foreign_resume).then(|| ChainHead::from_account(renewal.get_last_ledger().find_account(&node.key)))
    }

    /// Returns the renewal and its signatures, once every voter has signed it. Call [`Self::announce_completion`] after applying it.
    pub fn take_signed_renewal(
        &mut self,
        ledger: &Ledger,
        key: &PublicKey,
    ) -> Option<(Renewal, BTreeMap<PublicKey, Vec<Signature>>)> {
        // A voter that the renewal removes turns its radio off afterwards, so another voter must have its signatures first.
        let has_other_completed =
            || self.negotiation.iter_states(ledger.height()).any(|state| state.stage == Stage::Complete);
        let can_complete = |plan: &mut Plan| {
            plan.has_all_signatures()
                && (plan.renewal.get_last_ledger().roster().find_voter_by_key(key).is_some() || has_other_completed())
        };
        let plan = self.signing.take_if(can_complete)?;
        (self.candidate, self.unconfirmed_cut) = (None, None);
        Some(plan.into_parts())
    }

    /// Returns the renewal that this voter has signed, if the `restored` ledger is its result.
    pub fn take_renewal_of(&mut self, restored: &Ledger) -> Option<Renewal> {
        let is_result = |plan: &mut Plan| plan.renewal.list_checkpoints().pop() == restored.get_pending_checkpoint();
        Some(self.signing.take_if(is_result)?.renewal)
    }

    /// Records that the user has confirmed the cut that waits for it.
    pub fn confirm_cut(&mut self) {
        self.confirmed_cut = self.unconfirmed_cut.take().or(self.confirmed_cut);
    }

    /// Returns whether nothing can be ordered at `height` before a renewal ends, so that a carry request would only delay it.
    pub fn is_blocking(&self, height: Height) -> bool {
        self.blocked_height == Some(height)
    }

    /// Returns whether `notice` differs from that after the previous step.
    pub fn replace_notice(&mut self, notice: Option<StoreNotice>) -> bool {
        std::mem::replace(&mut self.notice, notice) != self.notice
    }

    /// Returns what the lost stores that this node knows of require.
    pub fn assess_need(&self, node: NodeView, signer: &Signer, lost_sole_voter: Option<PublicKey>) -> Need {
        lost_sole_voter
            .map_or_else(|| self.negotiation.assess_need(&self.build_own_view(node, signer), signer), |_| Need::Unsafe)
    }
}
