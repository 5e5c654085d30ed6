//! Halts the group, with a proof, when a certified checkpoint does not extend this node's log.
//!
//! A checkpoint's state shows any lost payment before it is installed. A rewrite that keeps every account's totals
//! shows only in the Merkle nodes that backfill fetches afterwards, so the node keeps its evidence until then.

use std::collections::BTreeMap;

use huddle_ledger::merkle::Subtrees;
use huddle_ledger::{Contradiction, HistoryConflict, Ledger, Proof, Statement};
use huddle_store::{CertifiedState, JournalReader, Result as StoreResult, StoreError, Table};
use huddle_types::{Certificate, CertificateConflict, Checkpoint, Position};

use crate::Result;
use crate::engine::Engine;
use crate::tables::CERTIFICATE_CONFLICT;

/// The text of the proof file, or `None` if a restart had discarded the evidence.
const CONFLICT_PROOF: Table<(), Option<String>> = Table::new("engine.conflict_proof");
/// Bounds the memory of a node that installs checkpoints faster than it fills their gaps.
const MAX_REPLACED_HISTORY_COUNT: usize = 4;

/// The parts of this node's statement, which take milliseconds to encode.
pub(super) struct OwnHistory {
    certified: Statement,
    journal: JournalReader,
    ledger: Ledger,
}

impl OwnHistory {
    fn into_statement(self) -> StoreResult<Statement> {
        Ok(self.certified.with_tail(self.journal.collect::<StoreResult<_>>()?, &self.ledger, &[]))
    }
}

/// The histories that installed checkpoints replaced, by the start of the gap that follows each.
pub(super) type ReplacedHistories = BTreeMap<Position, OwnHistory>;

impl Engine {
    /// Returns the proof file behind the fault `conflicting_certificates`.
    pub fn export_conflict_proof(&self) -> Result<Option<String>> {
        let certificates = self.store.get_row(&CERTIFICATE_CONFLICT, &())?;
        let file = certificates.map(|conflict| Proof::CertificateConflict(Box::new(conflict)).to_json());
        Ok(file.or(self.store.get_row(&CONFLICT_PROOF, &())?.flatten()))
    }

    pub(super) fn load_conflict(&mut self) -> StoreResult<()> {
        if self.store.get_row(&CONFLICT_PROOF, &())?.is_some()
            || self.store.get_row(&CERTIFICATE_CONFLICT, &())?.is_some()
        {
            self.halt_for_conflict();
        }
        Ok(())
    }

    /// Halts and returns true if `certified`, from which `ledger` was restored, contradicts this node's log. Call it
    /// before the checkpoint is installed. `chain` leads to it from genesis or from a roster of this node.
    pub(in crate::engine) fn check_certified_branch(
        &mut self,
        ledger: &Ledger,
        certified: &CertifiedState,
        chain: &[Certificate],
    ) -> StoreResult<bool> {
        if !self.has_ledger() {
            return Ok(false);
        }
        let (own_certified, own_chain) = (self.store.get_certified_state(), self.read_own_chain()?);
        let certificates = [own_certified.map(|own| &own.certificate), Some(&certified.certificate)];
        let own_history = OwnHistory {
            certified: self.build_certified_statement(own_certified, own_chain.clone())?,
            journal: self.store.read_journal()?,
            ledger: self.ledger.clone(),
        };
        let Some(contradiction) = self.ledger.find_contradiction(ledger, certificates) else {
            let replaced = &mut self.evidence.replaced_histories;
            if replaced.len() < MAX_REPLACED_HISTORY_COUNT {
                replaced.insert(self.ledger.log().length(), own_history);
            }
            return Ok(false);
        };
        let next_rosters = own_chain.iter().map(|certificate| &certificate.checkpoint).map(Checkpoint::get_next_roster);
        let shared_count = (std::iter::once(ledger.genesis().get_initial_roster()).chain(next_rosters))
            .position(|roster| chain.first().is_some_and(|first| first.is_endorsed_by(&roster)));
        let chain = [&own_chain[..shared_count.unwrap_or(0)], chain].concat();
        let other = self.build_certified_statement(Some(certified), chain)?;
        self.record_history_conflict(contradiction, Some(own_history), other, None)?;
        Ok(true)
    }

    /// Halts if backfill has shown that an installed checkpoint rewrote the log before it.
    pub(in crate::engine) fn check_backfilled_log(&mut self) -> StoreResult<()> {
        if let Some((length, subtrees)) = self.store.take_rewritten_prefix()? {
            let other = self.build_certified_statement(self.store.get_certified_state(), self.read_own_chain()?)?;
            let own_history = self.evidence.replaced_histories.remove(&length);
            self.record_history_conflict(Contradiction::Log(length), own_history, other, Some(subtrees))?;
        }
        let gaps = self.store.get_log_gaps();
        self.evidence.replaced_histories.retain(|length, _| gaps.iter().any(|gap| gap.start == *length));
        Ok(())
    }

    /// Returns the chain from genesis, or only its last certificate while the earlier epochs await backfill.
    fn read_own_chain(&self) -> StoreResult<Vec<Certificate>> {
        let chain = self.store.read_chain(&self.ledger.genesis().get_initial_roster())?;
        Ok(chain.unwrap_or_else(|| Vec::from_iter(self.store.get_certified_state().map(|own| own.certificate.clone()))))
    }

    fn build_certified_statement(
        &self,
        certified: Option<&CertifiedState>,
        chain: Vec<Certificate>,
    ) -> StoreResult<Statement> {
        let genesis = self.ledger.genesis().clone();
        let Some(certified) = certified else { return Ok(Statement::from_genesis(genesis)) };
        Statement::new(genesis, chain, &certified.state.snapshot, &[]).map_err(StoreError::from)
    }

    fn record_history_conflict(
        &mut self,
        contradiction: Contradiction,
        own_history: Option<OwnHistory>,
        other: Statement,
        subtrees: Option<Subtrees>,
    ) -> StoreResult<()> {
        tracing::error!(%contradiction, "a certified log conflicts with this node's");
        let own = own_history.map(OwnHistory::into_statement).transpose()?;
        let proof =
            own.map(|own| Proof::HistoryConflict(Box::new(HistoryConflict { statements: [own, other], subtrees })));
        if self.store.get_row(&CONFLICT_PROOF, &())?.is_none() {
            self.store.put_row(&CONFLICT_PROOF, &(), &proof.as_ref().map(Proof::to_json));
        }
        self.halt_for_conflict();
        self.sync_store()
    }

    /// Keeps `conflict` and halts the group for good.
    pub(in crate::engine) fn record_conflict(&mut self, conflict: &CertificateConflict) -> StoreResult<()> {
        self.halt_for_conflict();
        self.save_certificate_conflict(conflict)
    }

    pub(super) fn save_certificate_conflict(&mut self, conflict: &CertificateConflict) -> StoreResult<()> {
        self.store.put_row(&CERTIFICATE_CONFLICT, &(), conflict);
        self.sync_store()
    }

    pub(super) fn halt_for_conflict(&mut self) {
        let message = "the group's voters made two different histories final, so at least a third of them are \
                       dishonest; save this node's statement and proofs, which settlement accepts";
        self.halt("conflicting_certificates", message.to_owned());
    }
}
