//! Gives every voter a new id when the quorum needs voters that have lost their stores.
//!
//! The voters agree on a [`Cut`] of the DAG, and sign no event beyond it. Each then extends the cut with the same
//! unsigned *virtual* events until all of it is ordered, and signs the checkpoints that follow. The result keeps every
//! entry that any member could have seen as final (`docs/safety.md`, theorem 3).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use huddle_consensus::{Consensus, Output, PASSING_VOTER_COUNT};
use huddle_types::{
    AccountStatus, Certificate, Checkpoint, EntryTag, Event, EventBody, EventId, EventRef, GroupId, Hash, Height,
    LogRecord, Operation, Payload, PublicKey, RemovalReason, Roster, RosterChange, Signature, Voter, VoterId,
};
use serde::{Deserialize, Serialize};

use crate::execution::ensure;
use crate::merkle::{Accumulator, hash_record};
use crate::{BlockOutcome, Ledger};

/// Far more virtual events per voter than a cut needs: each block takes a few, and orders some of every voter.
const MAX_VIRTUAL_ROUND_COUNT: usize = 4096;
const VIRTUAL_SIGNATURE: Signature = Signature([0; 64]);

/// The events on which a renewal builds, and the voters that it treats as having lost theirs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The number of blocks that those events decide.
    pub height: Height,
    /// Each voter's last complete event in the next block, or its frontier with a hash of zeros.
    pub tips: Vec<EventRef>,
    /// The voter ids that the pending checkpoint assigns. No roster has held one from the range's start on.
    pub pending_voters: Range<VoterId>,
    /// A salted `Resume` of each voter that cannot use its id. The renewal appends it to that account's entries.
    pub resumes: BTreeMap<PublicKey, Operation>,
}

impl Cut {
    /// Returns the cut of the events that `consensus` holds, with no `resumes`. `ledger` has executed its output.
    pub fn new(ledger: &Ledger, consensus: &Consensus) -> Self {
        let get_frontier = |voter: &Voter| {
            let sequence = ledger.ordering().frontier.get(&voter.id).copied().unwrap_or(0);
            (voter.id, EventRef { id: EventId { voter: voter.id, sequence }, hash: Hash([0; 32]) })
        };
        let mut tips: BTreeMap<_, _> = ledger.roster.voters.iter().map(get_frontier).collect();
        for event in consensus.iter_complete_events() {
            tips.entry(event.id().voter).and_modify(|tip| *tip = event.to_ref().max(*tip));
        }
        let assigned = ledger.iter_renewal_voters().map(|voter| VoterId(voter.id.0.saturating_add(1)));
        let pending_voters = ledger.next_voter_id()..assigned.fold(ledger.next_voter_id(), VoterId::max);
        Self { height: ledger.height(), tips: tips.into_values().collect(), pending_voters, resumes: BTreeMap::new() }
    }

    /// Returns the digest that a voter signs to endorse this cut.
    pub fn compute_hash(&self, group: &GroupId) -> Hash {
        Hash::compute("huddle/renewal-cut", &(group, self))
    }

    /// Returns whether event `id` lies beyond the cut. That of a voter which was retired before the cut does not.
    pub fn excludes_event(&self, id: EventId) -> bool {
        match self.tips.iter().find(|tip| tip.id.voter == id.voter) {
            Some(tip) => id.sequence > tip.id.sequence,
            None => id.sequence > 0 && id.voter >= self.pending_voters.start,
        }
    }

    /// Returns whether `ledger` shows that the renewal of this cut is complete, or never will be.
    pub fn is_superseded(&self, ledger: &Ledger) -> bool {
        let is_excluded = |(&voter, &sequence): (&_, &_)| self.excludes_event(EventId { voter, sequence });
        ledger.is_closed()
            || ledger.next_voter_id() > self.pending_voters.end
            || ledger.ordering().frontier.iter().any(is_excluded)
    }
}

/// Returns the most voters of `roster` whose lost stores a renewal tolerates: every quorum must also hold a voter that
/// is honest and has its store. The argument does not cover a roster in which slots can be passed.
pub fn get_max_lost_count(roster: &Roster) -> usize {
    let voter_count = roster.voters.len();
    if voter_count < PASSING_VOTER_COUNT { (2 * roster.get_quorum()).saturating_sub(voter_count + 1) } else { 0 }
}

/// What one voter contributes to a renewal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoreStatus {
    /// It has the store that owns its id, and vouches for no other cut.
    Intact,
    /// It has lost that store, but runs on the device that held it. The device vouches for no other cut.
    LostOnSameDevice,
    /// It has a copy of a retired store, which shows that no device vouches under its id.
    Retired,
    /// It cannot exclude that another of its devices vouches for another cut.
    Lost,
}

impl StoreStatus {
    /// Returns the status of a voter of which only `is_lost` is known.
    pub fn from_loss(is_lost: bool) -> Self {
        if is_lost { Self::Lost } else { Self::Intact }
    }

    /// An honest voter's weights in two different renewals of one roster add up to at most 2.
    fn get_weight(self) -> usize {
        match self {
            Self::Intact | Self::LostOnSameDevice => 2,
            Self::Retired => 1,
            Self::Lost => 0,
        }
    }
}

/// What the stores of a roster allow, from the least to the most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Support {
    /// A quorum may have ordered entries that no intact store descends from.
    Insufficient,
    /// The renewal keeps what the roster has ordered, but the former devices of its lost voters can reach
    /// [`Self::Sufficient`] for another one. No user can exclude that.
    Ambiguous,
    /// Any other renewal of the roster needs a confirmation too, by a user whose key takes part in this one.
    NeedsConfirmation,
    /// No other renewal of the roster has this level of support.
    Sufficient,
}

/// Returns what the stores of `roster` allow.
///
/// With `f` dishonest voters of `n`, the weights in two renewals add up to at most `2(n - f) + 4f`. So at most one has
/// a weight above `n + f`. If only `h` intact stores count, that is `2h - n > f`. Beside a weight below `n + f`, another can.
pub fn assess_support(roster: &Roster, get_status: impl Fn(&PublicKey) -> StoreStatus) -> Support {
    let statuses = Vec::from_iter(roster.voters.iter().map(|voter| get_status(&voter.key)));
    let lost_count = statuses.iter().filter(|&&status| status != StoreStatus::Intact).count();
    let weight: usize = statuses.iter().map(|status| status.get_weight()).sum();
    let max_dishonest_count = statuses.len().saturating_sub(1) / 3;
    if lost_count > get_max_lost_count(roster) {
        Support::Insufficient
    } else if lost_count == 0 || weight > statuses.len() + max_dishonest_count {
        Support::Sufficient
    } else if weight == statuses.len() + max_dishonest_count {
        Support::NeedsConfirmation
    } else {
        Support::Ambiguous
    }
}

/// Why a cut cannot be renewed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum RenewalError {
    #[error("the held events do not form the cut")]
    OtherEvents,
    #[error("the cut holds a fork")]
    Fork,
    #[error("too many voters have lost their stores")]
    TooManyLost,
    #[error("the virtual events do not order the cut")]
    Undecided,
    #[error("this device has held final entries that the other voters' stores lack")]
    Outdated,
}

/// The blocks that follow a cut. Their last certificates have no signatures yet.
pub struct Renewal {
    /// The keys that must endorse the cut, and then sign [`Self::list_checkpoints`].
    pub keys: BTreeSet<PublicKey>,
    /// The roster of the cut, and the next one if the virtual events reach it. Each must [support](assess_support) the renewal.
    pub rosters: Vec<Roster>,
    /// The ledger after each block, and the outcome with all the records since the previous one.
    blocks: Vec<(Ledger, BlockOutcome)>,
    first_unsigned_index: usize,
    /// The log at the checkpoint from which it was planned, and the hash of each later record.
    initial_log: Accumulator,
    leaves: Vec<Hash>,
}

/// Orders and executes events, and keeps each block's result.
struct Replay {
    ledger: Ledger,
    consensus: Consensus,
    records: Vec<LogRecord>,
    blocks: Vec<(Ledger, BlockOutcome)>,
    first_kept_height: Height,
    leaves: Vec<Hash>,
}

impl Replay {
    fn insert_event(&mut self, event: Arc<Event>) {
        self.consensus.insert_trusted_event(event);
        while let Some(output) = self.consensus.poll_output() {
            match output {
                Output::Ordered(events) => {
                    // A virtual event has no payload, and its timestamp is no reading of its voter's clock.
                    let signed = events.iter().filter(|event| event.signed_header().signature != VIRTUAL_SIGNATURE);
                    self.records.extend(signed.flat_map(|event| self.ledger.execute_event(event)));
                }
                Output::BlockEnd(ordering) => {
                    let outcome = self.ledger.finish_block(ordering);
                    self.consensus.start_block(self.ledger.roster.clone(), self.ledger.next_voter_id());
                    self.push_block(outcome);
                }
            }
        }
    }

    fn push_block(&mut self, mut outcome: BlockOutcome) {
        outcome.records.splice(..0, std::mem::take(&mut self.records));
        self.leaves.extend(outcome.records.iter().map(hash_record));
        if self.ledger.height() >= self.first_kept_height {
            self.blocks.push((self.ledger.clone(), outcome));
        }
    }

    /// Adds virtual events, each of which descends from all earlier events, until no event of `cut` is live.
    /// Returns the rosters that have ordered them.
    fn order_cut(&mut self, cut: &Cut) -> Result<Vec<Roster>, RenewalError> {
        let mut rosters: Vec<Roster> = Vec::new();
        let mut tips: BTreeMap<VoterId, EventRef> =
            cut.tips.iter().filter(|tip| tip.id.sequence > 0).map(|tip| (tip.id.voter, *tip)).collect();
        for index in 0..MAX_VIRTUAL_ROUND_COUNT * cut.tips.len() {
            let roster = &self.ledger.roster;
            if rosters.last().is_none_or(|last| last.epoch != roster.epoch) {
                let support = assess_support(roster, |key| StoreStatus::from_loss(cut.resumes.contains_key(key)));
                ensure(support != Support::Insufficient, RenewalError::TooManyLost)?;
                rosters.push(roster.clone());
            }
            let is_real = |event: &Arc<Event>| !cut.excludes_event(event.id());
            if !self.consensus.iter_complete_events().any(is_real) || self.ledger.is_closed() {
                return Ok(rosters);
            }
            let voter = roster.voters[index % roster.voters.len()].id;
            let body = EventBody {
                id: EventId { voter, sequence: tips.get(&voter).map_or(0, |tip| tip.id.sequence).saturating_add(1) },
                timestamp_ms: self.ledger.ordering().block_time_ms,
                coin: false,
                parents: tips.values().copied().collect(),
                payload: Payload::default(),
            };
            let event = Event::from_trusted_parts(&self.ledger.group, body, VIRTUAL_SIGNATURE);
            tips.insert(voter, event.to_ref());
            self.insert_event(Arc::new(event));
        }
        Err(RenewalError::Undecided)
    }
}

impl Renewal {
    /// Computes the renewal of `cut` from `ledger`, which is at a checkpoint, and the `journal` of the events above it.
    pub fn plan(
        ledger: Ledger,
        journal: impl IntoIterator<Item = Arc<Event>>,
        cut: &Cut,
    ) -> Result<Self, RenewalError> {
        let (consensus, first_kept_height) = (ledger.create_consensus(), cut.height.saturating_add(1));
        let (initial_log, (records, blocks, leaves)) = (ledger.log().clone(), Default::default());
        let mut replay = Replay { ledger, consensus, records, blocks, first_kept_height, leaves };
        journal
            .into_iter()
            .filter(|event| !cut.excludes_event(event.id()))
            .for_each(|event| replay.insert_event(event));
        let held_cut = Cut { resumes: cut.resumes.clone(), ..Cut::new(&replay.ledger, &replay.consensus) };
        ensure(held_cut == *cut && !replay.ledger.is_closed(), RenewalError::OtherEvents)?;
        let live_ids: BTreeSet<EventId> = replay.consensus.iter_live_events().map(|event| event.id()).collect();
        ensure(live_ids.len() == replay.consensus.get_live_event_count(), RenewalError::Fork)?;
        let keys = replay.ledger.iter_renewal_voters().map(|voter| voter.key).collect();

        let rosters = replay.order_cut(cut)?;
        // No honest voter has signed a checkpoint that only virtual events lead to, so it has no certificate.
        replay.ledger.pending.take_if(|pending| pending.checkpoint.height > cut.height);
        let (first_unsigned_index, mut is_replaced) = (replay.blocks.len(), false);
        while !replay.ledger.is_closed() && !is_replaced {
            is_replaced = replay.blocks.len() > first_unsigned_index;
            let outcome = replay.ledger.finish_renewal_block(Some(cut).filter(|_| !is_replaced));
            replay.push_block(outcome);
        }
        // The new roster's first checkpoint stays pending, as in any ledger that is restored from it.
        if let Some(certificate) = replay.ledger.pending.clone() {
            replay.push_block(BlockOutcome { certificate: Some(certificate), ..BlockOutcome::default() });
        }
        Ok(Self { keys, rosters, blocks: replay.blocks, first_unsigned_index, initial_log, leaves: replay.leaves })
    }

    /// Lists the checkpoints that need signatures, oldest first.
    pub fn list_checkpoints(&self) -> Vec<&Checkpoint> {
        let outcomes = self.blocks[self.first_unsigned_index..].iter().map(|(_, outcome)| outcome);
        outcomes.filter_map(|outcome| Some(&outcome.certificate.as_ref()?.checkpoint)).collect()
    }

    /// Iterates over the records of the blocks that follow the cut's height.
    pub fn iter_records(&self) -> impl Iterator<Item = &LogRecord> {
        self.blocks.iter().flat_map(|(_, outcome)| &outcome.records)
    }

    /// Returns the ledger after the renewal.
    pub fn get_last_ledger(&self) -> &Ledger {
        &self.blocks.last().expect("a renewal has a block").0
    }

    /// Returns whether this renewal's log has the Merkle `root` at `length` records, or `length` precedes the checkpoint
    /// from which it was planned.
    pub fn has_log_prefix(&self, length: u64, root: &Hash) -> bool {
        let Some(leaf_count) = length.checked_sub(self.initial_log.length()) else { return true };
        let mut log = self.initial_log.clone();
        self.leaves.iter().take(leaf_count as usize).for_each(|&leaf| log.append_leaf(leaf));
        log.length() == length && log.compute_root() == *root
    }

    /// Returns whether this renewal's log and blocks include all of `ledger`'s.
    pub fn extends_ledger(&self, ledger: &Ledger) -> bool {
        let next = self.blocks.iter().find(|(later, _)| later.height() > ledger.height());
        next.is_some_and(|(later, outcome)| {
            let Some(records) = get_new_records(ledger, later, &outcome.records) else { return false };
            let mut log = ledger.log().clone();
            records.iter().for_each(|record| log.append_leaf(hash_record(record)));
            log == *later.log()
        })
    }

    /// Returns the blocks after `ledger`, each as the resulting ledger and the outcome to store. `signatures` has each
    /// key's signatures over [`Self::list_checkpoints`].
    pub fn into_blocks(
        mut self,
        ledger: &Ledger,
        signatures: &BTreeMap<PublicKey, Vec<Signature>>,
    ) -> Vec<(Ledger, BlockOutcome)> {
        let unsigned = self.blocks[self.first_unsigned_index..].iter_mut();
        for (index, certificate) in unsigned.filter_map(|(_, outcome)| outcome.certificate.as_mut()).enumerate() {
            let voters = (0..).zip(&certificate.checkpoint.roster.voters);
            certificate.signatures = voters
                .filter_map(|(voter_index, voter)| Some((voter_index, signatures.get(&voter.key)?[index])))
                .collect();
        }
        self.blocks.retain(|(later, _)| later.height() > ledger.height());
        if let Some((later, outcome)) = self.blocks.first_mut() {
            outcome.records = get_new_records(ledger, later, &outcome.records).unwrap_or_default().to_vec();
        }
        self.blocks
    }
}

/// Returns those of `records`, with which the log of `later` ends, that `ledger` lacks.
fn get_new_records<'a>(ledger: &Ledger, later: &Ledger, records: &'a [LogRecord]) -> Option<&'a [LogRecord]> {
    let new_count = later.log().length().checked_sub(ledger.log().length())?;
    records.get(records.len().checked_sub(usize::try_from(new_count).ok()?)?..)
}

impl Ledger {
    /// Iterates over the roster and the voters that the pending checkpoint adds. A replaced key occurs twice.
    pub fn iter_renewal_voters(&self) -> impl Iterator<Item = &Voter> {
        let added = self.get_pending_checkpoint().into_iter().flat_map(|checkpoint| &checkpoint.change.added);
        self.roster.voters.iter().chain(added)
    }

    /// Ends a block with no events that certifies the pending checkpoint and starts another. With a `cut`, that one
    /// replaces every voter id.
    fn finish_renewal_block(&mut self, cut: Option<&Cut>) -> BlockOutcome {
        let mut outcome = BlockOutcome::default();
        self.state.height += 1;
        self.set_record_time(self.state.ordering.block_time_ms);
        if let Some(pending) = self.pending.take() {
            let certificate = Certificate::new_unsigned(pending.checkpoint);
            self.apply_certificate(&certificate);
            outcome.is_roster_changed = certificate.checkpoint.ends_epoch();
            outcome.certificate = Some(certificate);
        }
        if !self.is_closed() {
            let cut = cut.filter(|_| !self.is_dissolved());
            let mut change = cut.map(|cut| self.replace_voter_ids(cut)).unwrap_or_default();
            // As after any block, a group without voters dissolves under its last roster.
            if change.added.is_empty() && !change.removed.is_empty() {
                self.dissolve_group();
                change = RosterChange::default();
            }
            self.state.ordering.frontier = self.roster.voters.iter().map(|voter| (voter.id, 0)).collect();
            self.state.ordering.turn_offsets.clear();
            outcome.snapshot = Some(self.start_checkpoint(change));
        }
        outcome.records = std::mem::take(&mut self.new_records);
        outcome
    }

    fn replace_voter_ids(&mut self, cut: &Cut) -> RosterChange {
        let mut change = RosterChange::default();
        let mut next_id = self.next_voter_id();
        for voter in self.roster.voters.clone() {
            let tag = match cut.resumes.get(&voter.key) {
                Some(Operation::Resume { salt, .. }) => VoterId::read_tag(*salt),
                _ => voter.id.get_tag(),
            };
            let status = self.get_account(voter.account).map(|account| &account.status);
            // A closed account logs no `Resume`, so its store could not use a new id either.
            let reason = match (cut.resumes.get(&voter.key), status) {
                (Some(_), Some(AccountStatus::Left)) => RemovalReason::Left,
                (Some(_), Some(AccountStatus::Expelled(_))) => RemovalReason::Expelled,
                (Some(resume @ Operation::Resume { .. }), Some(AccountStatus::Open)) => {
                    self.append_entry(voter.account, EntryTag::NONE, resume.clone(), None);
                    RemovalReason::Replaced
                }
                _ => RemovalReason::Replaced,
            };
            change.removed.insert(voter.id, reason);
            if reason == RemovalReason::Replaced
                && let Some(id) = next_id.find_next(self.genesis.is_v5().then_some(tag))
            {
                next_id = VoterId(id.0 + 1);
                change.added.push(Voter { id, ..voter });
            }
        }
        change
    }
}
