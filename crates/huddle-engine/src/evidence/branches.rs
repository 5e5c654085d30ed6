//! Finds another branch of the group that is in range. Both sides of a partition can keep a quorum if dishonest voters
//! serve both, and each then suspends the other's members. Neither stalls, so neither would ever sync.
//!
//! One voter per checkpoint announces its roster. If that differs from the other side's of the same epoch, the sides
//! search for their last common roster, exchange the certificates that follow it, and halt. If the fields of the
//! certificates could belong to one history, the side with the longer log compares the Merkle roots at the shorter one's length.
//!
//! A branch that is ahead never syncs from one that has halted or stalled, so that one announces its certificate. A halted
//! node alternates it with those of its proof, for the members of its own branch that do not hear the other one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_ledger::merkle::Subtrees;
use huddle_ledger::{LogConflict, Proof, VerifiedProof, verify_proof_file};
use huddle_link::{Link, Recipient};
use huddle_store::Result as StoreResult;
use huddle_types::{Certificate, CertificateConflict, Epoch, Genesis, Hash, Height, Instant, Roster, Transmit, codec};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Evidence;
use super::conflicts::{read_conflict_proof, save_certificate_conflict, save_log_conflict};
use crate::context::{Context, Effect};
use crate::message::{BranchMessage, Message, RosterTag};
use crate::node_view::NodeView;
use crate::presence::MAX_SMALL_VOTER_COUNT;

/// Each answer divides the epochs in which the branches may have parted into this many intervals.
const INTERVAL_COUNT: Epoch = 32;
/// Limits the answers to unsigned announcements. A node also waits this long to halt, so that its answer gets out.
const ANSWER_INTERVAL: Duration = Duration::from_secs(2);
/// The least interval between a node's announcements of its certificate, and the duration of a stall before the first.
const CERTIFICATE_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Branches {
    announced_height: Height,
    next_announcement_at: Instant,
    /// By the number of answers that the search still needs.
    next_answer_times: BTreeMap<u32, Instant>,
    next_request_at: Instant,
    /// A common roster, and the last valid certificate that it endorses and whose log exceeded this node's.
    longer_successor: Option<(Roster, Certificate)>,
    halt_at: Option<Instant>,
    next_certificate_at: Instant,
    /// The first and the last gossip frame since the closing, or since the last announcement of the certificate after it.
    gossip_times: Option<(Instant, Instant)>,
    /// A halted node's next announcements, which it repeats in turn.
    halted_announcements: VecDeque<Vec<BranchMessage>>,
    /// The datagrams of a halted node's announcement.
    halted_transmits: VecDeque<Transmit>,
}

fn compute_tag(roster: &Roster) -> RosterTag {
    (roster.epoch, Hash::compute("huddle/roster", roster).truncate())
}

fn build_successor(certificate: &Certificate) -> BranchMessage {
    BranchMessage::Successor(certificate.checkpoint.roster.epoch, certificate.clone().into())
}

/// Lists the announcements with which a node that holds `own_certificate` finds the conflict of `proof` too.
fn list_proof_announcements(proof: VerifiedProof, own_certificate: &Certificate) -> Vec<Vec<BranchMessage>> {
    let sides: Vec<(&Certificate, Option<BranchMessage>)> = match &proof {
        Proof::CertificateConflict(conflict) => conflict.certificates.iter().map(|each| (each, None)).collect(),
        Proof::HistoryConflict(conflict) => {
            conflict.statements.iter().filter_map(|statement| Some((statement.certificate()?, None))).collect()
        }
        Proof::LogConflict(conflict) => (conflict.certificates.iter().zip(conflict.subtrees.clone()))
            .map(|(each, subtrees)| (each, Some(BranchMessage::LogPrefix(conflict.length, subtrees))))
            .collect(),
        _ => Vec::new(),
    };
    // The own side comes first in a proof.
    let others = sides.into_iter().rev().filter(|(each, _)| each.checkpoint != own_certificate.checkpoint);
    others.map(|(each, prefix)| [build_successor(each)].into_iter().chain(prefix).collect()).collect()
}

impl Evidence {
    /// Returns the height of the latest checkpoint, if it selects this voter to announce and to answer.
    fn get_announcer_height(&self, node: NodeView) -> Option<Height> {
        let (height, voters) =
            (node.store.get_certified_state()?.certificate.checkpoint.height, &node.ledger.roster().voters);
        let index = u64::from_le_bytes(Hash::compute("huddle/announcer", &height).truncate()) % voters.len() as u64;
        (voters[index as usize].key == node.key).then_some(height)
    }

    /// The announcer may be one of the dishonest voters, so about five random voters answer too.
    pub(super) fn should_answer_branch(&mut self, context: &mut Context) -> bool {
        self.get_announcer_height(context.node()).is_some()
            || context.status.voter.is_some() && context.rng.random_range(0..context.ledger.roster().voters.len()) < 5
    }

    pub fn watch_for_branches(&mut self, context: &mut Context) {
        if context.check_timer(self.branches.halt_at) {
            return context.push_effect(Effect::HaltForConflict);
        }
        if context.ledger.is_closed() {
            return;
        }
        let height = context.store.get_certified_state().map_or(0, |certified| certified.certificate.checkpoint.height);
        let has_removed_voter = context.ledger.has_removed_voter();
        let mut is_due = std::mem::replace(&mut self.branches.announced_height, height) != height
            && self.get_announcer_height(context.node()).is_some();
        // The other branch's events can stall this one, which then certifies no further checkpoint.
        if has_removed_voter && context.progress.is_stalled(context.now) && context.status.voter.is_some() {
            is_due |= context.now >= self.branches.next_announcement_at;
        }
        if is_due && has_removed_voter {
            let interval = ANSWER_INTERVAL * context.ledger.roster().voters.len() as u32;
            self.branches.next_announcement_at = context.now + interval;
            self.send_branch_message(context, BranchMessage::Rosters(vec![compute_tag(context.ledger.roster())]));
        }
    }

    /// Records a frame of a member that lacks the closing certificate. If such frames continue, it may be on another branch.
    pub fn record_gossip_after_closing(&mut self, now: Instant) {
        self.branches.gossip_times.get_or_insert((now, now)).1 = now;
    }

    /// Returns from when this node has reason to suspect another branch, which may have the same rosters as its own.
    fn get_suspicion_time(&self, node: NodeView) -> Option<Instant> {
        match node.fault {
            Some(fault) => matches!(&*fault.code, "conflicting_certificates" | "state_mismatch").then_some(node.now),
            // Most stalls have another cause, and larger or more certificates would prolong them.
            None if node.is_customer() || node.ledger.roster().voters.len() > MAX_SMALL_VOTER_COUNT => None,
            None if !node.status.is_radio_on => None,
            None if node.ledger.is_closed() => self
                .branches
                .gossip_times
                .and_then(|(first, last)| (last - first >= CERTIFICATE_INTERVAL).then_some(last)),
            None if self.proofs.contains_key(&node.key) => Some(node.now),
            None => node.progress.get_stall_time().map(|time| time + CERTIFICATE_INTERVAL),
        }
    }

    /// Sends the latest certificate if it is due, so that a branch which contradicts it halts. The store must be writable, and
    /// no commit may be running.
    pub fn announce_certificate(&mut self, context: &mut Context, link: &mut Link) {
        let due_at = self.get_suspicion_time(context.node()).map(|time| time.max(self.branches.next_certificate_at));
        if !context.check_timer(due_at) {
            return;
        }
        let Some(certificate) = context.store.get_certified_state().map(|state| state.certificate.clone()) else {
            return;
        };
        let interval = CERTIFICATE_INTERVAL.max(ANSWER_INTERVAL * context.ledger.roster().voters.len() as u32);
        self.branches.next_certificate_at = context.now + interval;
        context.set_deadline(Some(context.now + interval));
        let message = build_successor(&certificate);
        if context.fault.is_none() {
            if self.branches.gossip_times.take().is_some() {
                self.announce_last_events(context);
            }
            return self.send_branch_message(context, message);
        }
        // No commit may cover the datagrams that the link has held since the halt.
        while link.poll_transmit().is_some() {}
        if self.branches.halted_announcements.is_empty() {
            let file = read_conflict_proof(context.store).ok().flatten();
            let proof = file.and_then(|file| verify_proof_file(file.as_bytes(), None, context.verifier).ok());
            let others = proof.into_iter().flat_map(|proof| list_proof_announcements(proof, &certificate));
            self.branches.halted_announcements = [vec![message]].into_iter().chain(others).collect();
        }
        let announcements = &mut self.branches.halted_announcements;
        for message in &announcements[0] {
            let payload = codec::encode(&Message::Branch(message.clone()));
            if let Err(error) = link.send_unscheduled_message(context.now, Recipient::All, &payload) {
                tracing::warn!(%error, "dropped the announcement of the certificate");
            }
        }
        announcements.rotate_left(1);
        self.branches.halted_transmits = std::iter::from_fn(|| link.poll_transmit()).collect();
    }

    /// Returns the next datagram of [`Self::announce_certificate`], which is all that a halted node sends.
    pub fn poll_halted_transmit(&mut self) -> Option<Transmit> {
        self.branches.halted_transmits.pop_front()
    }

    pub(super) fn send_branch_message(&mut self, context: &mut Context, message: BranchMessage) {
        context.send_message(Recipient::All, Message::Branch(message));
    }

    pub fn handle_branch_message(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        message: BranchMessage,
    ) -> StoreResult<()> {
        match message {
            BranchMessage::Rosters(tags) => self.answer_rosters(context, &tags),
            BranchMessage::Successor(epoch, certificate) => self.check_successor(context, link, epoch, *certificate),
            BranchMessage::LogPrefix(length, subtrees) => match self.branches.longer_successor.clone() {
                Some((common, other)) => self.compare_logs(context, link, &common, other, length, subtrees),
                None => Ok(()),
            },
            BranchMessage::Events { salt, tags, is_answer } => {
                self.answer_event_tags(context, link, salt, &tags, is_answer);
                Ok(())
            }
            BranchMessage::Headers(headers) => {
                self.compare_headers(context, &headers);
                Ok(())
            }
        }
    }

    fn read_own_roster(&self, node: NodeView, epoch: Epoch) -> StoreResult<Option<Roster>> {
        match node.ledger.roster().epoch.checked_sub(epoch) {
            Some(0) => Ok(Some(node.ledger.roster().clone())),
            Some(_) => node.store.read_roster(epoch),
            None => Ok(None),
        }
    }

    fn answer_rosters(&mut self, context: &mut Context, tags: &[RosterTag]) -> StoreResult<()> {
        if !self.should_answer_branch(context) {
            return Ok(());
        }
        let (mut diverged_epoch, mut common) = (None, None);
        for tag in tags.iter().take(INTERVAL_COUNT as usize + 1) {
            let Some(own) = self.read_own_roster(context.node(), tag.0)? else { continue };
            if compute_tag(&own) == *tag {
                common = Some(own);
                break;
            }
            diverged_epoch = Some(own.epoch);
        }
        let Some(last_epoch) = diverged_epoch else { return Ok(()) };
        let first_epoch = common.as_ref().map_or(0, |common| common.epoch);
        let epoch_count = last_epoch.saturating_sub(first_epoch).max(1);
        let remaining_count = (epoch_count - 1).checked_ilog(INTERVAL_COUNT).map_or(0, |count| count + 1);
        let next_answer_at = self.branches.next_answer_times.entry(remaining_count).or_default();
        if context.now < *next_answer_at {
            return Ok(());
        }
        *next_answer_at = context.now + ANSWER_INTERVAL;
        // A gap in either side's rosters can end the search early, so every common roster gets its successor.
        if let Some(common) = common
            && let Some(own) = self.choose_successor(context, &common)?
        {
            self.send_branch_message(context, BranchMessage::Successor(common.epoch, own.into()));
        }
        let epochs = (first_epoch..last_epoch).step_by(epoch_count.div_ceil(INTERVAL_COUNT) as usize);
        let bounds = tags.last().zip(tags.first()).map(|(first, last)| (first.0, last.0));
        if remaining_count > 0 && bounds != Some((first_epoch, last_epoch)) {
            let rosters = epochs.chain([last_epoch]).map(|epoch| self.read_own_roster(context.node(), epoch));
            let rosters = rosters.collect::<StoreResult<Vec<_>>>()?;
            self.send_branch_message(
                context,
                BranchMessage::Rosters(rosters.iter().rev().flatten().map(compute_tag).collect()),
            );
        }
        Ok(())
    }

    /// Returns the earliest or the latest held certificate that `common` endorses, at random. Two checkpoints of different
    /// branches do not always show that they conflict.
    fn choose_successor(&mut self, context: &mut Context, common: &Roster) -> StoreResult<Option<Certificate>> {
        let successors =
            self.list_successors(context.node(), common)?.into_iter().filter(|own| own.is_endorsed_by(common));
        Ok(successors.choose(context.rng))
    }

    fn list_successors(&self, node: NodeView, common: &Roster) -> StoreResult<Vec<Certificate>> {
        let earliest = node.store.read_epoch_run(common.epoch)?.map(|run| run.certificate);
        Ok(earliest.into_iter().chain(node.store.read_chain(common)?.into_iter().flatten()).collect())
    }

    /// Returns the own roster of `epoch`, if it is trusted to endorse `other` and does.
    fn find_common_roster(&self, node: NodeView, epoch: Epoch, other: &Certificate) -> StoreResult<Option<Roster>> {
        // A roster that tolerates no dishonest voter counts only while the group is that small, or the founder alone
        // could halt it later.
        let min_length = node.ledger.roster().voters.len().min(Genesis::DEFAULT_MIN_VOTERS.into());
        let is_trusted = |common: &Roster| common.voters.len() >= min_length && other.is_endorsed_by(common);
        Ok(self.read_own_roster(node, epoch)?.filter(is_trusted))
    }

    fn check_successor(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        epoch: Epoch,
        other: Certificate,
    ) -> StoreResult<()> {
        // The other branch may have had more epochs than this one.
        let epoch =
            context.store.get_certified_state().map_or(epoch, |own| epoch.min(own.certificate.checkpoint.roster.epoch));
        let Some(common) = self.find_common_roster(context.node(), epoch, &other)? else { return Ok(()) };
        let (group, length) = (*context.ledger.group(), other.checkpoint.log_length);
        let mut own_chain = self.list_successors(context.node(), &common)?.into_iter();
        let conflicting = own_chain.find(|own| own.checkpoint.conflicts_with(&other.checkpoint));
        if conflicting.is_none() && length <= context.node().get_certified_length() {
            return self.compare_logs(context, link, &common, other, length, Subtrees::default());
        }
        if other.check_signatures(&group, context.verifier).is_err() {
            return Ok(());
        }
        let Some(own) = conflicting else { return self.request_log_comparison(context, common, other) };
        self.schedule_halt(context, link, [BranchMessage::Successor(epoch, own.clone().into())]);
        save_certificate_conflict(context.store, &CertificateConflict { group, certificates: [own, other] });
        Ok(())
    }

    fn find_latest_successor(&self, node: NodeView, common: &Roster) -> StoreResult<Option<Certificate>> {
        let successors = self.list_successors(node, common)?.into_iter().filter(|own| own.is_endorsed_by(common));
        Ok(successors.max_by_key(|own| own.checkpoint.height))
    }

    /// Sends an own certificate to the branch of `other`, because only the longer log has a root at the other's length.
    fn request_log_comparison(&mut self, context: &mut Context, common: Roster, other: Certificate) -> StoreResult<()> {
        if context.now >= self.branches.next_request_at
            && self.should_answer_branch(context)
            && let Some(own) = self.find_latest_successor(context.node(), &common)?
        {
            self.branches.next_request_at = context.now + ANSWER_INTERVAL;
            self.send_branch_message(context, BranchMessage::Successor(common.epoch, own.into()));
        }
        self.branches.longer_successor = Some((common, other));
        Ok(())
    }

    /// Returns subtrees that cover the log of the own `certificate` with a boundary at `length`, unless a gap hides them.
    fn read_split_subtrees(
        &self,
        node: NodeView,
        certificate: &Certificate,
        length: u64,
    ) -> StoreResult<Option<Subtrees>> {
        let log_length = certificate.checkpoint.log_length;
        if length > log_length {
            return Ok(None);
        }
        let parts = node.store.read_subtrees(0..length)?.zip(node.store.read_subtrees(length..log_length)?);
        Ok(parts.map(|(prefix, suffix)| Subtrees([prefix.0, suffix.0].concat())))
    }

    /// Halts if the first `length` records in the log of `other`, which `common` endorses, are not this node's.
    fn compare_logs(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        common: &Roster,
        other: Certificate,
        length: u64,
        subtrees: Subtrees,
    ) -> StoreResult<()> {
        let Some(other_root) = LogConflict::compute_prefix_root(&other.checkpoint, length, &subtrees) else {
            return Ok(());
        };
        if context.store.compute_log_root(length)?.is_none_or(|own_root| own_root == other_root) {
            return Ok(());
        }
        for own in self.list_successors(context.node(), common)? {
            let Some(own_subtrees) = self.read_split_subtrees(context.node(), &own, length)? else { continue };
            let (certificates, subtrees) = ([own, other.clone()], [own_subtrees, subtrees.clone()]);
            let conflict = LogConflict { group: *context.ledger.group(), certificates, length, subtrees };
            if conflict.verify(context.verifier) {
                let mut answers = Vec::new();
                if let Some(latest) = self.find_latest_successor(context.node(), common)? {
                    let prefix = self.read_split_subtrees(context.node(), &latest, length)?;
                    answers.push(BranchMessage::Successor(common.epoch, latest.into()));
                    answers.extend(prefix.map(|subtrees| BranchMessage::LogPrefix(length, subtrees)));
                }
                self.schedule_halt(context, link, answers);
                save_log_conflict(context.store, conflict);
                return Ok(());
            }
        }
        Ok(())
    }

    /// Sends the `answers` with which the other branch halts too, and halts once they are out.
    fn schedule_halt(
        &mut self,
        context: &mut Context,
        link: &mut Link,
        answers: impl IntoIterator<Item = BranchMessage>,
    ) {
        let should_answer = self.should_answer_branch(context);
        for answer in answers.into_iter().filter(|_| should_answer) {
            // In the queue of messages it could wait past the halt, and the other branch would never learn.
            let payload = codec::encode(&Message::Branch(answer));
            if let Err(error) = link.send_sync_message(context.now, Recipient::All, &payload) {
                tracing::warn!(%error, "dropped the answer to another branch");
            }
        }
        self.branches.halt_at = Some(context.now + ANSWER_INTERVAL);
    }

    /// Returns whether a message has shown a conflict, so that the node is about to halt.
    pub fn is_halt_scheduled(&self) -> bool {
        self.branches.halt_at.is_some()
    }
}
