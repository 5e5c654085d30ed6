//! Encodes the state at a checkpoint, and restores a ledger from it.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_types::codec::DecodeError;
use huddle_types::{Certificate, Checkpoint, Genesis, Hash, InvalidGenesis, Roster, RosterChange, Verifier};

use crate::admission::MAX_ACTIVE_ACCOUNTS;
use crate::execution::ensure;
use crate::state::State;
use crate::{AuditError, Ledger};

/// A checkpoint and the state that it commits to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Snapshot {
    /// The commitment.
    pub checkpoint: Checkpoint,
    /// The encoded state.
    pub bytes: Vec<u8>,
}

/// Why a snapshot is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The bytes are not those that the roster signed. Every other variant means that a quorum signed a bad state.
    #[error("the snapshot does not match the checkpoint's snapshot_hash")]
    HashMismatch,
    /// The genesis record is out of range.
    #[error(transparent)]
    Genesis(#[from] InvalidGenesis),
    /// The bytes do not decode.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The state contradicts itself or the checkpoint.
    #[error("the snapshot is inconsistent in its {0}")]
    Inconsistent(&'static str),
    /// The state breaks a rule about money.
    #[error(transparent)]
    Audit(#[from] AuditError),
}

impl Snapshot {
    /// Returns the value of [`Checkpoint::snapshot_hash`] for the encoded state `bytes`.
    pub fn compute_hash(bytes: &[u8]) -> Hash {
        Hash::compute("huddle/snapshot", bytes)
    }

    pub(crate) fn new(state: &State, roster: Roster, change: RosterChange) -> Self {
        let bytes = state.encode();
        let checkpoint = Checkpoint {
            height: state.height,
            block_time_ms: state.ordering.block_time_ms,
            log_length: state.log.length(),
            log_root: state.log.compute_root(),
            snapshot_hash: Self::compute_hash(&bytes),
            identity_root: state.compute_identity_root(),
            roster,
            change,
            is_closing: state.is_dissolved,
        };
        Self { checkpoint, bytes }
    }
}

impl State {
    /// Checks that `checkpoint` commits to this state, and the invariants on which execution relies.
    pub(crate) fn check_consistency(&self, checkpoint: &Checkpoint) -> Result<(), SnapshotError> {
        let check = |condition, subject| ensure(condition, SnapshotError::Inconsistent(subject));
        let expected = Snapshot::new(self, checkpoint.roster.clone(), checkpoint.change.clone()).checkpoint;
        ensure(expected.snapshot_hash == checkpoint.snapshot_hash, SnapshotError::HashMismatch)?;
        check(expected == *checkpoint && !self.recent_checkpoints.is_empty(), "checkpoint")?;
        check(self.height.max(self.log.length()) < 1 << 62, "counters")?;
        check(self.log.peaks().len() == self.log.length().count_ones() as usize, "log peaks")?;

        let mut ids: Vec<u32> =
            self.accounts.keys().copied().chain(self.archive.iter_account_ids()).map(|id| id.0).collect();
        ids.sort_unstable();
        check(ids.into_iter().eq(0..self.account_count), "account count")?;
        check(self.accounts.iter().all(|(&id, account)| account.id == id), "account ids")?;
        let waiting = &self.planner.waiting;
        check(self.accounts.len().max(waiting.len()) <= MAX_ACTIVE_ACCOUNTS, "number of active accounts")?;
        check(BTreeSet::from_iter(waiting).len() == waiting.len(), "waiting accounts")?;

        let (voters, added) = (&checkpoint.roster.voters, &checkpoint.change.added);
        let get_key = |id| self.accounts.get(&id).map(|account| account.key);
        check(voters.iter().chain(added).all(|voter| get_key(voter.account) == Some(voter.key)), "voter keys")?;
        check(voters.iter().all(|voter| voter.id < self.planner.next_voter_id), "voter ids")?;
        check(added.iter().all(|voter| voter.id >= self.planner.next_voter_id), "added voter ids")
    }
}

impl Ledger {
    /// Restores the ledger as it was when `checkpoint` started, after checking the snapshot `bytes` against it, the
    /// conservation of money, and the signature behind every active account's credits and debits.
    ///
    /// The caller must already trust `checkpoint` to be certified: see [`crate::verify_chain`]. Execution continues
    /// with the next block, under `checkpoint.roster`, and orders the checkpoint's signatures again. A stall first needs
    /// [`Self::attach_sales_index`].
    pub fn from_snapshot(
        genesis: Genesis,
        checkpoint: &Checkpoint,
        bytes: &[u8],
        verifier: Arc<dyn Verifier>,
    ) -> Result<Self, SnapshotError> {
        genesis.check_limits()?;
        ensure(Snapshot::compute_hash(bytes) == checkpoint.snapshot_hash, SnapshotError::HashMismatch)?;
        let state = State::decode(bytes)?;
        state.check_consistency(checkpoint)?;
        let ledger = Self::from_checkpoint(genesis, checkpoint, state, verifier);
        ledger.get_auditor().audit_active_accounts(&ledger.state)?;
        Ok(ledger)
    }

    /// Like [`Self::from_snapshot`], for a `state` that the caller checks.
    pub(crate) fn from_checkpoint(
        genesis: Genesis,
        checkpoint: &Checkpoint,
        state: State,
        verifier: Arc<dyn Verifier>,
    ) -> Self {
        let mut ledger = Self::from_state(genesis, checkpoint.roster.clone(), state, verifier);
        let slot = if checkpoint.is_closing { &mut ledger.completed } else { &mut ledger.pending };
        *slot = Some(Certificate::new_unsigned(checkpoint.clone()));
        ledger
    }
}
