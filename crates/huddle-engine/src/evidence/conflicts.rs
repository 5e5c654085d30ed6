//! Halts the group, with a proof, when a certified checkpoint does not extend this node's log.
//!
//! A checkpoint's state shows any lost payment before it is installed. A rewrite that keeps every account's totals
//! shows only in the first slice of the skipped records, so the node stores its own statement until then.
//!
//! The caller must commit at once after a conflict is recorded.

use std::ops::Range;

use huddle_ledger::merkle::Subtrees;
use huddle_ledger::{Contradiction, HistoryConflict, Ledger, LogConflict, Proof, Statement};
use huddle_store::{CertifiedState, Direction, Result as StoreResult, RewrittenPrefix, Store, StoreError, Table};
use huddle_types::{Certificate, CertificateConflict, Checkpoint, Position};

use crate::Result;
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::statements::{REPLACED_STATEMENTS, append_journal, find_replaced_statement};
use crate::tables::CERTIFICATE_CONFLICT;

/// The text of the proof file. It is `None` if a version-2 node installed the checkpoint, which stored no evidence.
const CONFLICT_PROOF: Table<(), Option<String>> = Table::new("engine.conflict_proof");
pub(crate) const CONFLICT_MESSAGE: &str = "the group's voters made two different histories final, so at least a third of \
    them are dishonest, or continued from old devices or backups; save this node's statement and proofs, which \
    settlement accepts";

/// Returns the proof file behind the fault `conflicting_certificates`.
pub(crate) fn read_conflict_proof(store: &Store) -> Result<Option<String>> {
    let certificates = store.get_row(&CERTIFICATE_CONFLICT, &())?;
    let file = certificates.map(|conflict| Proof::CertificateConflict(Box::new(conflict)).to_json());
    Ok(file.or(store.get_row(&CONFLICT_PROOF, &())?.flatten()))
}

pub(super) fn has_conflict(store: &Store) -> StoreResult<bool> {
    Ok(store.get_row(&CONFLICT_PROOF, &())?.is_some() || store.get_row(&CERTIFICATE_CONFLICT, &())?.is_some())
}

pub(crate) fn save_certificate_conflict(store: &mut Store, conflict: &CertificateConflict) {
    store.put_row(&CERTIFICATE_CONFLICT, &(), conflict);
}

pub(super) fn save_log_conflict(store: &mut Store, conflict: LogConflict) {
    store.put_row(&CONFLICT_PROOF, &(), &Some(Proof::LogConflict(Box::new(conflict)).to_json()));
}

/// Halts and returns true if `certified`, from which `ledger` was restored, contradicts this node's log. Call it
/// before the checkpoint is installed. `chain` leads to it from genesis or from a roster of this node.
pub(crate) fn check_certified_branch(
    context: &mut Context,
    ledger: &Ledger,
    certified: &CertifiedState,
    chain: &[Certificate],
) -> StoreResult<bool> {
    let (own_certified, own_chain) = (context.store.get_certified_state(), read_own_chain(context.node())?);
    let certificates = [own_certified.map(|own| &own.certificate), Some(&certified.certificate)];
    let own = build_certified_statement(context.node(), own_certified, own_chain.clone())?;
    let own = append_journal(context.node(), own, &[])?;
    let Some(contradiction) = context.ledger.find_contradiction(ledger, certificates) else {
        return save_replaced_statement(context, &own).map(|()| false);
    };
    let next_rosters = own_chain.iter().map(|certificate| &certificate.checkpoint).map(Checkpoint::get_next_roster);
    let shared_count = (std::iter::once(ledger.genesis().get_initial_roster()).chain(next_rosters))
        .position(|roster| chain.first().is_some_and(|first| first.is_endorsed_by(&roster)));
    let chain = [&own_chain[..shared_count.unwrap_or(0)], chain].concat();
    let other = build_certified_statement(context.node(), Some(certified), chain)?.with_sales_index(ledger.sales());
    let statements = [own.with_sales_index(context.ledger.sales()), other];
    record_history_conflict(context, contradiction, Some(HistoryConflict { statements, subtrees: None }))?;
    Ok(true)
}

/// Stores `own`, and deletes the earlier statements whose logs it is proven to extend.
fn save_replaced_statement(context: &mut Context, own: &Statement) -> StoreResult<()> {
    let (own_length, mut start) = (context.ledger.log().length(), 0);
    while let Some((length, _)) = context.store.read_rows(&REPLACED_STATEMENTS, start.., Direction::Ascending, 1)?.pop()
    {
        let gap = context.store.get_log_gaps().iter().find(|gap| gap.start == length);
        if context.store.read_subtrees(gap.cloned().unwrap_or_default())?.is_some() {
            context.store.delete_row(&REPLACED_STATEMENTS, &length);
        }
        start = length + 1;
    }
    let json = serde_json::to_string(own).expect("every map key is a number");
    context.store.put_row(&REPLACED_STATEMENTS, &own_length, &json);
    Ok(())
}

/// Halts and returns true if a slice of the log has shown that an installed checkpoint rewrote the records before it.
pub(crate) fn check_backfilled_log(context: &mut Context) -> StoreResult<bool> {
    let Some(rewritten) = context.store.take_rewritten_prefix() else { return Ok(false) };
    let (contradiction, conflict) = (Contradiction::Log(rewritten.length), prove_rewrite(context.node(), rewritten)?);
    record_history_conflict(context, contradiction, conflict).map(|()| true)
}

/// Pairs the first statement on each side of the rewrite, since further checkpoints may have been installed.
fn prove_rewrite(node: NodeView, rewritten: RewrittenPrefix) -> StoreResult<Option<HistoryConflict>> {
    let RewrittenPrefix { length, tree_length, subtrees } = rewritten;
    let extend_subtrees = |prefix: Option<Subtrees>, range: Range<Position>| {
        let parts = prefix.zip(node.store.read_subtrees(range)?);
        StoreResult::Ok(parts.map(|(prefix, suffix)| Subtrees([prefix.0, suffix.0].concat())))
    };
    let Some((own_length, own)) = find_replaced_statement(node, length)? else { return Ok(None) };
    let (other_length, other) = match find_replaced_statement(node, tree_length)? {
        Some(replaced) => replaced,
        None => {
            let latest = build_certified_statement(node, node.store.get_certified_state(), read_own_chain(node)?)?;
            (node.get_certified_length(), latest.with_sales_index(node.ledger.sales()))
        }
    };
    let statements = [own, other];
    let subtrees = extend_subtrees(node.store.read_subtrees(0..length)?, length..own_length)?
        .zip(extend_subtrees(Some(subtrees), tree_length..other_length)?);
    Ok(subtrees
        .filter(|_| own_length < tree_length)
        .map(|pair| HistoryConflict { statements, subtrees: Some(pair.into()) }))
}

/// Returns the chain from genesis, or only its last certificate while the node fetches it and so reports nothing.
fn read_own_chain(node: NodeView) -> StoreResult<Vec<Certificate>> {
    let chain = node.store.read_genesis_chain()?;
    Ok(chain.unwrap_or_else(|| Vec::from_iter(node.store.get_certified_state().map(|own| own.certificate.clone()))))
}

fn build_certified_statement(
    node: NodeView,
    certified: Option<&CertifiedState>,
    chain: Vec<Certificate>,
) -> StoreResult<Statement> {
    let genesis = node.ledger.genesis().clone();
    let Some(certified) = certified else { return Ok(Statement::from_genesis(genesis)) };
    Statement::new(genesis, chain, &certified.state.snapshot, &[]).map_err(StoreError::from)
}

fn record_history_conflict(
    context: &mut Context,
    contradiction: Contradiction,
    conflict: Option<HistoryConflict>,
) -> StoreResult<()> {
    tracing::error!(%contradiction, "a certified log conflicts with this node's");
    let proof = conflict.map(Box::new).map(Proof::HistoryConflict);
    if context.store.get_row(&CONFLICT_PROOF, &())?.is_none() {
        context.store.put_row(&CONFLICT_PROOF, &(), &proof.as_ref().map(Proof::to_json));
    }
    context.push_effect(Effect::HaltForConflict);
    Ok(())
}
