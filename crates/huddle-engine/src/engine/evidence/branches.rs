//! Finds another branch of the group that is in range. Both sides of a partition can keep a quorum if dishonest voters
//! serve both, and each then suspends the other's members. Neither stalls, so neither would ever sync.
//!
//! One voter per checkpoint announces its roster. If that differs from the other side's of the same epoch, the sides
//! exchange the certificates that follow their last common roster, and halt.

use std::time::Duration;

use huddle_link::Recipient;
use huddle_store::Result as StoreResult;
use huddle_types::{Certificate, CertificateConflict, Epoch, Genesis, Hash, Height, Instant, Roster, codec};
use rand::RngExt;

use crate::engine::Engine;
use crate::message::{BranchMessage, Message, RosterTag};

/// How many epochs back two branches may have parted.
const MAX_EPOCH_COUNT: Epoch = 32;
/// Limits the answers to unsigned announcements. A node also waits this long to halt, so that its answer gets out.
const ANSWER_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Branches {
    announced_height: Height,
    next_announcement_at: Instant,
    next_answer_at: Instant,
    halt_at: Option<Instant>,
}

fn compute_tag(roster: &Roster) -> RosterTag {
    (roster.epoch, Hash::compute("huddle/roster", roster).truncate())
}

impl Engine {
    /// Returns the height of the latest checkpoint, if it selects this voter to announce and to answer.
    fn get_announcer_height(&self) -> Option<Height> {
        let (height, voters) =
            (self.store.get_certified_state()?.certificate.checkpoint.height, &self.ledger.roster().voters);
        let index = u64::from_le_bytes(Hash::compute("huddle/announcer", &height).truncate()) % voters.len() as u64;
        (voters[index as usize].key == self.key).then_some(height)
    }

    /// The announcer may be one of the dishonest voters, so about five random voters answer too.
    fn should_answer_branch(&mut self) -> bool {
        self.get_announcer_height().is_some()
            || self.creator.voter.is_some() && self.rng.random_range(0..self.ledger.roster().voters.len()) < 5
    }

    pub(super) fn watch_for_branches(&mut self) {
        if self.check_timer(self.evidence.branches.halt_at) {
            return self.halt_for_conflict();
        }
        let height = self.store.get_certified_state().map_or(0, |certified| certified.certificate.checkpoint.height);
        let has_removed_voter = self.ledger.roster().voters.len() < self.ledger.next_voter_id().0 as usize;
        let mut is_due = std::mem::replace(&mut self.evidence.branches.announced_height, height) != height
            && self.get_announcer_height().is_some();
        // The other branch's events can stall this one, which then certifies no further checkpoint.
        if has_removed_voter && self.progress.is_stalled(self.now) && self.creator.voter.is_some() {
            is_due |= self.now >= self.evidence.branches.next_announcement_at;
        }
        if is_due && has_removed_voter {
            let interval = ANSWER_INTERVAL * self.ledger.roster().voters.len() as u32;
            self.evidence.branches.next_announcement_at = self.now + interval;
            self.send_branch_message(BranchMessage::Rosters(vec![compute_tag(self.ledger.roster())]));
        }
    }

    fn send_branch_message(&mut self, message: BranchMessage) {
        self.send_message(Recipient::All, &Message::Branch(message));
    }

    pub(in crate::engine) fn handle_branch_message(&mut self, message: BranchMessage) -> StoreResult<()> {
        match message {
            _ if self.evidence.branches.halt_at.is_some() => Ok(()),
            BranchMessage::Rosters(tags) => self.answer_rosters(&tags),
            BranchMessage::Successor(epoch, certificate) => self.check_successor(epoch, *certificate),
        }
    }

    /// Returns the own roster of `epoch` if it is recent. A roster that tolerates no dishonest voter counts only while
    /// the group is that small, or the founder alone could halt it later.
    fn read_recent_roster(&self, epoch: Epoch) -> StoreResult<Option<Roster>> {
        let current = self.ledger.roster();
        let min_length = current.voters.len().min(Genesis::DEFAULT_MIN_VOTERS.into());
        Ok(match current.epoch.checked_sub(epoch) {
            Some(0) => Some(current.clone()),
            Some(1..MAX_EPOCH_COUNT) => self.store.read_roster(epoch)?.filter(|own| own.voters.len() >= min_length),
            _ => None,
        })
    }

    fn answer_rosters(&mut self, tags: &[RosterTag]) -> StoreResult<()> {
        if self.now < self.evidence.branches.next_answer_at || !self.should_answer_branch() {
            return Ok(());
        }
        let (mut has_diverged, mut common) = (false, None);
        for tag in tags.iter().take(MAX_EPOCH_COUNT as usize) {
            let Some(own) = self.read_recent_roster(tag.0)? else { continue };
            if compute_tag(&own) == *tag {
                common = Some(own);
                break;
            }
            has_diverged = true;
        }
        if !has_diverged {
            return Ok(());
        }
        self.evidence.branches.next_answer_at = self.now + ANSWER_INTERVAL;
        if let Some(common) = common {
            let successor = self.store.read_chain(&common)?.into_iter().flatten().next();
            successor
                .into_iter()
                .for_each(|own| self.send_branch_message(BranchMessage::Successor(common.epoch, own.into())));
        } else {
            let epochs = (0..=self.ledger.roster().epoch).rev().take(MAX_EPOCH_COUNT as usize);
            let rosters = epochs.map(|epoch| self.read_recent_roster(epoch)).collect::<StoreResult<Vec<_>>>()?;
            self.send_branch_message(BranchMessage::Rosters(rosters.iter().flatten().map(compute_tag).collect()));
        }
        Ok(())
    }

    fn check_successor(&mut self, epoch: Epoch, other: Certificate) -> StoreResult<()> {
        let Some(common) = self.read_recent_roster(epoch)?.filter(|common| other.is_endorsed_by(common)) else {
            return Ok(());
        };
        let mut own_chain = self.store.read_chain(&common)?.into_iter().flatten();
        let Some(own) = own_chain.find(|own| own.checkpoint.conflicts_with(&other.checkpoint)) else { return Ok(()) };
        let group = *self.ledger.group();
        if other.check_signatures(&group, &*self.verifier).is_ok() {
            if self.should_answer_branch() {
                // In the queue of messages it could wait past the halt, and the other branch would never learn.
                let answer = codec::encode(&Message::Branch(BranchMessage::Successor(epoch, own.clone().into())));
                if let Err(error) = self.link.send_sync_message(self.now, Recipient::All, &answer) {
                    tracing::warn!(%error, "dropped the answer to another branch");
                }
            }
            self.save_certificate_conflict(&CertificateConflict { group, certificates: [own, other] })?;
            self.evidence.branches.halt_at = Some(self.now + ANSWER_INTERVAL);
        }
        Ok(())
    }
}
