//! Halts the group, with a proof, when a certified checkpoint does not extend this node's log.
//!
//! A checkpoint's state shows any lost payment before it is installed. A rewrite that keeps every account's totals
//! shows only in the first slice of the skipped records, so the node stores its own statement until then.

use std::ops::Range;

use huddle_ledger::merkle::Subtrees;
use huddle_ledger::{Contradiction, HistoryConflict, Ledger, LogConflict, Proof, Statement};
use huddle_store::{CertifiedState, Direction, Result as StoreResult, RewrittenPrefix, StoreError, Table};
use huddle_types::{Certificate, CertificateConflict, Checkpoint, Position};

use crate::Result;
use crate::engine::Engine;
use crate::statements::{REPLACED_STATEMENTS, append_journal, find_replaced_statement};
use crate::tables::CERTIFICATE_CONFLICT;

/// The text of the proof file. It is `None` if a version-2 node installed the checkpoint, which stored no evidence.
const CONFLICT_PROOF: Table<(), Option<String>> = Table::new("engine.conflict_proof");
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
        let own = self.build_certified_statement(own_certified, own_chain.clone())?;
        let own = append_journal(self.node(), own, &[])?;
        let Some(contradiction) = self.ledger.find_contradiction(ledger, certificates) else {
            self.save_skipped_tips();
            return self.save_replaced_statement(&own).map(|()| false);
        };
        let next_rosters = own_chain.iter().map(|certificate| &certificate.checkpoint).map(Checkpoint::get_next_roster);
        let shared_count = (std::iter::once(ledger.genesis().get_initial_roster()).chain(next_rosters))
            .position(|roster| chain.first().is_some_and(|first| first.is_endorsed_by(&roster)));
        let chain = [&own_chain[..shared_count.unwrap_or(0)], chain].concat();
        let other = self.build_certified_statement(Some(certified), chain)?.with_sales_index(ledger.sales());
        let statements = [own.with_sales_index(self.ledger.sales()), other];
        self.record_history_conflict(contradiction, Some(HistoryConflict { statements, subtrees: None }))?;
        Ok(true)
    }

    /// Stores `own`, and deletes the earlier statements whose logs it is proven to extend.
    fn save_replaced_statement(&mut self, own: &Statement) -> StoreResult<()> {
        let (own_length, mut start) = (self.ledger.log().length(), 0);
        while let Some((length, _)) =
            self.store.read_rows(&REPLACED_STATEMENTS, start.., Direction::Ascending, 1)?.pop()
        {
            let gap = self.store.get_log_gaps().iter().find(|gap| gap.start == length);
            if self.store.read_subtrees(gap.cloned().unwrap_or_default())?.is_some() {
                self.store.delete_row(&REPLACED_STATEMENTS, &length);
            }
            start = length + 1;
        }
        let json = serde_json::to_string(own).expect("every map key is a number");
        self.store.put_row(&REPLACED_STATEMENTS, &own_length, &json);
        Ok(())
    }

    /// Halts if a slice of the log has shown that an installed checkpoint rewrote the records before it.
    pub(in crate::engine) fn check_backfilled_log(&mut self) -> StoreResult<()> {
        let Some(rewritten) = self.store.take_rewritten_prefix() else { return Ok(()) };
        self.record_history_conflict(Contradiction::Log(rewritten.length), self.prove_rewrite(rewritten)?)
    }

    /// Pairs the first statement on each side of the rewrite, since further checkpoints may have been installed.
    fn prove_rewrite(&self, rewritten: RewrittenPrefix) -> StoreResult<Option<HistoryConflict>> {
        let RewrittenPrefix { length, tree_length, subtrees } = rewritten;
        let extend_subtrees = |prefix: Option<Subtrees>, range: Range<Position>| {
            let parts = prefix.zip(self.store.read_subtrees(range)?);
            StoreResult::Ok(parts.map(|(prefix, suffix)| Subtrees([prefix.0, suffix.0].concat())))
        };
        let Some((own_length, own)) = find_replaced_statement(self.node(), length)? else { return Ok(None) };
        let (other_length, other) = match find_replaced_statement(self.node(), tree_length)? {
            Some(replaced) => replaced,
            None => {
                let latest =
                    self.build_certified_statement(self.store.get_certified_state(), self.read_own_chain()?)?;
                (self.get_certified_length(), latest.with_sales_index(self.ledger.sales()))
            }
        };
        let statements = [own, other];
        let subtrees = extend_subtrees(self.store.read_subtrees(0..length)?, length..own_length)?
            .zip(extend_subtrees(Some(subtrees), tree_length..other_length)?);
        Ok(subtrees
            .filter(|_| own_length < tree_length)
            .map(|pair| HistoryConflict { statements, subtrees: Some(pair.into()) }))
    }

    /// Returns the chain from genesis, or only its last certificate while the node fetches it and so reports nothing.
    fn read_own_chain(&self) -> StoreResult<Vec<Certificate>> {
        let chain = self.store.read_genesis_chain()?;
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
        conflict: Option<HistoryConflict>,
    ) -> StoreResult<()> {
        tracing::error!(%contradiction, "a certified log conflicts with this node's");
        let proof = conflict.map(Box::new).map(Proof::HistoryConflict);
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

    pub(super) fn save_log_conflict(&mut self, conflict: LogConflict) -> StoreResult<()> {
        self.store.put_row(&CONFLICT_PROOF, &(), &Some(Proof::LogConflict(Box::new(conflict)).to_json()));
        self.sync_store()
    }

    pub(super) fn halt_for_conflict(&mut self) {
        let message = "the group's voters made two different histories final, so at least a third of them are \
                       dishonest, or continued from old devices or backups; save this node's statement and \
                       proofs, which settlement accepts";
        self.halt("conflicting_certificates", message.to_owned());
    }
}
