//! The pending and the latest certified checkpoint, and what a new one changes in the other tables.

use std::sync::Arc;

use huddle_ledger::{BlockOutcome, Ledger, SalesIndex};
use huddle_types::{Certificate, Checkpoint, Frontier};
use serde::{Deserialize, Serialize};

use crate::database::Database;
use crate::journal::Cutoff;
use crate::sales::StoredSales;
use crate::{Result, Store, Table};

const STATE: Table<(), Arc<CheckpointState>> = Table::new("store.checkpoint_state");
const CERTIFICATE: Table<(), Certificate> = Table::new("store.checkpoint_certificate");

/// What a node needs, besides the [`Checkpoint`], to continue from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointState {
    /// The bytes for [`Ledger::from_snapshot`].
    #[serde(with = "serde_bytes")]
    pub snapshot: Vec<u8>,
    /// The gossip layer's description of the last ordered events.
    #[serde(with = "serde_bytes")]
    pub anchors: Vec<u8>,
}

/// A certified checkpoint and its state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CertifiedState {
    /// The checkpoint and its signatures.
    pub certificate: Certificate,
    /// The state that it commits to.
    pub state: Arc<CheckpointState>,
}

/// A checkpoint that awaits its certificate. It is in memory only, because replaying the journal starts it again.
struct Pending {
    checkpoint: Checkpoint,
    state: Arc<CheckpointState>,
    cutoff: Cutoff,
    own_record_count: Option<u64>,
    sales: SalesIndex,
}

pub(crate) struct Checkpoints {
    certified: Option<CertifiedState>,
    pending: Option<Pending>,
    /// The sales index at `certified`.
    sales: StoredSales,
}

impl Checkpoints {
    pub fn load(database: &Database) -> Result<Self> {
        let rows = database.get_row(&CERTIFICATE, &())?.zip(database.get_row(&STATE, &())?);
        let certified = rows.map(|(certificate, state)| CertifiedState { certificate, state });
        Ok(Self { certified, pending: None, sales: StoredSales::load(database)? })
    }
}

impl Store {
    /// Returns the latest certified checkpoint, at which the stored log ends and the journal starts.
    pub fn get_certified_state(&self) -> Option<&CertifiedState> {
        self.checkpoints.certified.as_ref()
    }

    /// Returns the sales index at [`Self::get_certified_state`]. Replaying the journal appends the later entries.
    pub fn get_certified_sales(&self) -> &SalesIndex {
        self.checkpoints.sales.get_index()
    }

    /// Returns the checkpoint that started after [`Self::get_certified_state`], with its state and frontier.
    pub fn get_pending_state(&self) -> Option<(&Checkpoint, &Arc<CheckpointState>, &Frontier)> {
        self.checkpoints.pending.as_ref().map(|pending| (&pending.checkpoint, &pending.state, &pending.cutoff.frontier))
    }

    /// Saves the `outcome` that `ledger` just returned: its records, certificates and snapshot. `export_anchors` is
    /// called if a checkpoint started.
    pub fn save_block(
        &mut self,
        ledger: &Ledger,
        outcome: &BlockOutcome,
        export_anchors: impl FnOnce() -> Vec<u8>,
    ) -> Result<()> {
        self.append_records(ledger, &outcome.records)?;
        for certificate in outcome.extended_certificate.iter().chain(&outcome.certificate) {
            match self.checkpoints.pending.take_if(|pending| pending.checkpoint == certificate.checkpoint) {
                Some(pending) => self.advance_checkpoint(pending, certificate.clone())?,
                None => self.merge_signatures(certificate)?,
            }
        }
        if let Some(snapshot) = &outcome.snapshot {
            let state = Arc::new(CheckpointState { snapshot: snapshot.bytes.clone(), anchors: export_anchors() });
            self.checkpoints.pending = Some(self.create_pending(ledger, &snapshot.checkpoint, state)?);
        }
        self.derive_expected_own_count(ledger)
    }

    /// Skips ahead to the verified checkpoint `certified`, from which `ledger` was just restored. The records between
    /// the present log and the checkpoint become a gap.
    pub fn install_checkpoint(&mut self, ledger: &Ledger, certified: &CertifiedState) -> Result<()> {
        self.skip_log(ledger)?;
        self.skip_epochs(ledger.roster().epoch);
        self.checkpoints.pending = None;
        let pending = self.create_pending(ledger, &certified.certificate.checkpoint, certified.state.clone())?;
        self.advance_checkpoint(pending, certified.certificate.clone())?;
        self.extend_genesis_chain()
    }

    fn create_pending(&self, ledger: &Ledger, checkpoint: &Checkpoint, state: Arc<CheckpointState>) -> Result<Pending> {
        let get_sequence = |voter| ledger.ordering().frontier.get(&voter).copied().unwrap_or(0);
        let frontier = checkpoint.roster.voters.iter().map(|voter| (voter.id, get_sequence(voter.id))).collect();
        Ok(Pending {
            checkpoint: checkpoint.clone(),
            state,
            cutoff: Cutoff { frontier, next_voter_id: ledger.next_voter_id() },
            own_record_count: self.count_own_records(ledger)?,
            sales: ledger.sales().clone(),
        })
    }

    fn advance_checkpoint(&mut self, pending: Pending, certificate: Certificate) -> Result<()> {
        self.flush_log(pending.checkpoint.log_length, pending.own_record_count)?;
        self.prune_journal(&pending.cutoff)?;
        self.database.put_row(&STATE, &(), &pending.state);
        self.checkpoints.sales.save_index(&mut self.database, pending.sales);
        self.set_certified(CertifiedState { certificate, state: pending.state })
    }

    fn merge_signatures(&mut self, certificate: &Certificate) -> Result<()> {
        let Some(mut certified) = self.checkpoints.certified.clone() else { return Ok(()) };
        let held = &mut certified.certificate;
        if held.checkpoint != certificate.checkpoint
            || certificate.signatures.keys().all(|index| held.signatures.contains_key(index))
        {
            return Ok(());
        }
        held.signatures.extend(&certificate.signatures);
        self.set_certified(certified)
    }

    fn set_certified(&mut self, certified: CertifiedState) -> Result<()> {
        self.database.put_row(&CERTIFICATE, &(), &certified.certificate);
        self.insert_certificate(&certified.certificate)?;
        self.checkpoints.certified = Some(certified);
        if self.lacks_genesis_chain() { self.extend_genesis_chain() } else { Ok(()) }
    }
}
