//! What happens between blocks: checkpoints start, become certified, and change the roster.

use std::collections::BTreeSet;

use huddle_types::{
    Certificate, Checkpoint, Fingerprint, Height, Item, LogRecord, OrderingState, RecordBody, RosterChange, SecretKey,
    Signature, Voter, VoterId,
};

use crate::{Ledger, Snapshot};

/// The bounds of what one block adds to *active time*, which paces suspension and checkpoints. Block time leaps after
/// an idle period, and stands still after most clocks were set back.
const STEP_RANGE_MS: (u64, u64) = (5, 1000);
/// The active time between periodic checkpoints, which bounds the events that a node keeps and replays.
const PERIODIC_INTERVAL_MS: u64 = 10_000;
/// A checkpoint costs a group about as much airtime as a lone payment, and each such payment adds over a second of active
/// time. So above this roster size, a periodic checkpoint also waits for about this many events.
const MAX_SMALL_VOTER_COUNT: usize = 8;
const PERIODIC_EVENT_COUNT: usize = 2500;
/// A checkpoint costs several voters more airtime than a sale request. So after one of those it waits for this many records,
/// which take about [`PERIODIC_EVENT_COUNT`] events.
const PERIODIC_RECORD_COUNT: usize = 256;
/// The least active time from the start of any checkpoint to the start of a requested one.
const REQUESTED_INTERVAL_MS: u64 = 1000;
const RECENT_CHECKPOINT_COUNT: usize = 16;

/// What has happened since the last checkpoint started.
#[derive(Debug, Clone, Default)]
pub(crate) struct CheckpointSchedule {
    pub is_requested: bool,
    /// The creator of an applied [`Item::YieldVote`].
    pub yielding_voter: Option<VoterId>,
    /// The creators of an applied [`Item::DeferSuspensions`].
    pub deferring_voters: BTreeSet<VoterId>,
    active_time_ms: u64,
    block_count: usize,
    record_count: usize,
    has_sales: bool,
}

impl CheckpointSchedule {
    pub fn count_record(&mut self, body: &RecordBody) {
        self.record_count += 1;
        self.has_sales |= matches!(body, RecordBody::Sale(_));
    }
}

/// The result of [`Ledger::finish_block`]. Handle the fields in their order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BlockOutcome {
    /// The records appended to the log.
    pub records: Vec<LogRecord>,
    /// The previous `certificate` again, with signatures that were ordered after its quorum. Replacing the stored copy
    /// shortens chains. A ledger restored from a snapshot reports none for checkpoints before that snapshot.
    pub extended_certificate: Option<Certificate>,
    /// The certificate that this block completed, which belongs to the previous `snapshot`. A ledger restored from a
    /// snapshot completes that snapshot's certificate again.
    pub certificate: Option<Certificate>,
    /// Whether `certificate` changed [`Ledger::roster`].
    pub is_roster_changed: bool,
    /// The checkpoint that started after this block.
    pub snapshot: Option<Snapshot>,
}

impl Ledger {
    /// Ends the current block. `ordering` is the consensus state after it.
    pub fn finish_block(&mut self, ordering: OrderingState) -> BlockOutcome {
        let mut outcome = BlockOutcome::default();
        if self.is_closed() {
            return outcome;
        }
        let elapsed_ms = ordering.block_time_ms.saturating_sub(self.state.ordering.block_time_ms);
        let step_ms = elapsed_ms.clamp(STEP_RANGE_MS.0, STEP_RANGE_MS.1);
        self.update_silences(&ordering.frontier, step_ms);
        self.advance_stall_timeouts(elapsed_ms, step_ms);
        self.schedule.active_time_ms += step_ms;
        self.schedule.block_count += 1;
        self.state.planner.drain_resume_buckets(elapsed_ms.max(step_ms));
        self.set_record_time(ordering.block_time_ms);
        let (times, leading_events) =
            (std::mem::take(&mut self.block_times), &mut self.state.v5_extension.leading_events);
        self.state.extension.clock.finish_block(&self.genesis, &self.roster, times, leading_events);
        self.state.ordering = ordering;
        self.state.height += 1;

        if std::mem::take(&mut self.has_late_signatures) {
            outcome.extended_certificate = self.completed.clone();
        }
        let quorum = self.roster.get_quorum();
        if let Some(certificate) = self.pending.take_if(|pending| pending.signatures.len() >= quorum) {
            self.apply_certificate(&certificate);
            outcome.is_roster_changed = certificate.checkpoint.ends_epoch();
            outcome.certificate = Some(certificate);
        }
        if self.pending.is_none() && !outcome.is_roster_changed && !self.is_closed() {
            outcome.snapshot = self.start_checkpoint_if_due();
        }
        outcome.records = std::mem::take(&mut self.new_records);
        outcome
    }

    /// Returns whether the ledger has work that only further blocks complete, even if no payload is unordered: a
    /// checkpoint to start or certify, or a voter whose silence may lead to suspension. Voters must keep creating
    /// events while it is true.
    pub fn needs_blocks(&self) -> bool {
        !self.is_closed()
            && (self.state.is_dissolved
                || self.pending.is_some()
                || self.schedule.is_requested
                || self.has_dissolve_quorum()
                || self.is_roster_unsettled())
    }

    /// Returns whether the closing checkpoint is certified. The state never changes again.
    pub fn is_closed(&self) -> bool {
        self.completed.as_ref().is_some_and(|certificate| certificate.checkpoint.is_closing)
    }

    /// Returns the checkpoint that awaits a quorum's signatures.
    pub fn get_pending_checkpoint(&self) -> Option<&Checkpoint> {
        self.pending.as_ref().map(|pending| &pending.checkpoint)
    }

    /// Signs the pending checkpoint. Returns `None` if there is none, `key` is not in its roster, or a signature by
    /// `key` is already ordered. Signing twice is harmless.
    pub fn sign_checkpoint(&self, key: &SecretKey) -> Option<Item> {
        let Certificate { checkpoint, signatures } = self.pending.as_ref()?;
        let public_key = key.get_public_key();
        let index = checkpoint.roster.voters.iter().position(|voter| voter.key == public_key)?;
        (!signatures.contains_key(&(index as u8))).then(|| Item::CheckpointSignature {
            height: checkpoint.height,
            signature: key.sign(&checkpoint.compute_hash(&self.group)),
        })
    }

    /// Returns whether a quorum has signed a checkpoint that differs from this ledger's state, or the ledger lacks its
    /// sales index. Further events would get other results here than in the group, so the caller must execute none.
    pub fn is_diverged(&self) -> bool {
        self.mismatched_signers.len() >= self.roster.get_quorum() || self.get_missing_sales_head().is_some()
    }

    pub(crate) fn add_signature(&mut self, signer: &Voter, height: Height, signature: &Signature) {
        let oldest = self.completed.as_ref().or(self.pending.as_ref());
        if oldest.is_some_and(|oldest| height < oldest.checkpoint.height) {
            return;
        }
        let is_late = self.get_pending_checkpoint().is_none_or(|checkpoint| checkpoint.height != height);
        let target = if is_late { &mut self.completed } else { &mut self.pending };
        let Some(Certificate { checkpoint, signatures }) =
            target.as_mut().filter(|Certificate { checkpoint, .. }| {
                checkpoint.height == height
                    && self.verifier.verify(&signer.key, &checkpoint.compute_hash(&self.group), signature)
            })
        else {
            self.mismatched_signers.insert(signer.id);
            return;
        };
        if let Some(index) = checkpoint.roster.find_index(signer.id)
            && !signatures.contains_key(&(index as u8))
        {
            signatures.insert(index as u8, *signature);
            self.has_late_signatures |= is_late;
        }
    }

    /// Returns the fingerprint of the last checkpoint that started, or of the group id before the first.
    pub(crate) fn get_latest_fingerprint(&self) -> Fingerprint {
        let pending = self.get_pending_checkpoint().map(|checkpoint| self.compute_checkpoint_fingerprint(checkpoint));
        (pending.or(self.state.recent_checkpoints.back().copied())).expect("recent_checkpoints is never empty")
    }

    fn compute_checkpoint_fingerprint(&self, checkpoint: &Checkpoint) -> Fingerprint {
        Fingerprint::compute(&self.group, &checkpoint.compute_hash(&self.group).0)
    }

    pub(crate) fn apply_certificate(&mut self, certificate: &Certificate) {
        let checkpoint = &certificate.checkpoint;
        if self.state.recent_checkpoints.len() >= RECENT_CHECKPOINT_COUNT {
            self.state.recent_checkpoints.pop_front();
        }
        self.state.recent_checkpoints.push_back(self.compute_checkpoint_fingerprint(checkpoint));
        self.completed = Some(certificate.clone());
        self.state.is_deferring_suspensions = 2 * self.schedule.deferring_voters.len() > checkpoint.roster.voters.len();
        self.roster = checkpoint.get_next_roster();
        // New voters cite no retired voter's events. A customer sends its request again.
        self.state.held_sales.retain(|_| !checkpoint.ends_epoch());
        self.state.v5_extension.has_removed_voter |= self.genesis.is_v5() && !checkpoint.change.removed.is_empty();
        let epoch = self.roster.epoch;
        for voter in &checkpoint.roster.voters {
            if let Some(&reason) = checkpoint.change.removed.get(&voter.id) {
                self.append_record(RecordBody::VoterRemoved { epoch, voter: voter.id, account: voter.account, reason });
            }
        }
        for voter in &checkpoint.change.added {
            self.state.planner.next_voter_id = VoterId(voter.id.0.saturating_add(1));
            self.append_record(RecordBody::VoterAdded { epoch, voter: voter.id, account: voter.account });
        }
        self.state
            .planner
            .suspending
            .retain(|&account| self.roster.voters.iter().any(|voter| voter.account == account));
        let votes = std::mem::take(&mut self.state.dissolve_votes);
        self.state.dissolve_votes = votes.into_iter().filter(|&account| self.can_vote_to_dissolve(account)).collect();
    }

    fn is_checkpoint_due(&self) -> bool {
        let CheckpointSchedule { is_requested, active_time_ms, block_count, .. } = self.schedule;
        let voter_count = self.roster.voters.len();
        let has_few_sales =
            voter_count > 1 && self.schedule.has_sales && self.schedule.record_count < PERIODIC_RECORD_COUNT;
        let is_worthwhile = !self.genesis.is_v3()
            || voter_count <= MAX_SMALL_VOTER_COUNT && !has_few_sales
            || block_count * voter_count >= PERIODIC_EVENT_COUNT;
        is_requested && active_time_ms >= REQUESTED_INTERVAL_MS
            || is_worthwhile && active_time_ms >= PERIODIC_INTERVAL_MS
    }

    fn start_checkpoint_if_due(&mut self) -> Option<Snapshot> {
        let change = self.plan_roster_change();
        let is_abandoned = change.added.is_empty() && change.removed.len() == self.roster.voters.len();
        if !self.state.is_dissolved && (is_abandoned || self.has_dissolve_quorum()) {
            self.dissolve_group();
        }
        if self.state.is_dissolved {
            return Some(self.start_checkpoint(RosterChange::default()));
        }
        (!change.is_empty() || self.is_checkpoint_due()).then(|| {
            self.archive_dormant_accounts();
            self.start_checkpoint(change)
        })
    }

    pub(crate) fn start_checkpoint(&mut self, change: RosterChange) -> Snapshot {
        for voter in &change.added {
            self.state.planner.cancel_addition(voter.account);
        }
        self.state.v5_extension.voter_tags.retain(|account, _| self.state.planner.waiting.contains(account));
        // No snapshot holds these, so this ledger must continue without them, like one that is restored from it.
        (self.schedule, self.block_times, self.silence_reports, self.elapsed_s) = Default::default();
        self.revival_parts.clear();
        self.record_log_root();
        let snapshot = Snapshot::new(&self.state, self.roster.clone(), change);
        self.pending = Some(Certificate::new_unsigned(snapshot.checkpoint.clone()));
        snapshot
    }
}
