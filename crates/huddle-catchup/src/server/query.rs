//! Answers queries from the store.

use std::ops::Range;

use huddle_ledger::Ledger;
use huddle_store::{EpochRun, Result, Store};
use huddle_types::{Epoch, codec};

use crate::wire::{Answer, MAX_QUERY_LENGTH, MAX_SALES_PAGE_LENGTH, Query};

/// A list of certificates or runs ends with the element that takes it past this size.
pub(super) const PAGE_BYTES: usize = 32 * 1024;

pub(super) fn answer_query(store: &Store, ledger: &Ledger, query: &Query) -> Result<Option<Answer>> {
    match query {
        Query::History(id, range) => Ok(store.read_history_page(*id, range.clone())?.map(Answer::History)),
        Query::Record(range, position) => Ok(store.read_record_slice(range.clone(), *position)?.map(Answer::Slice)),
        Query::Page(query) => Ok(store.read_page(query)?.map(|page| Answer::Page(page, query.tree_length))),
        Query::Slice(query) => Ok(store.read_slice(query)?.map(Answer::Slice)),
        Query::RevivalProof(id) => Ok(store.find_revival_proof(ledger, *id)?.map(Box::new).map(Answer::RevivalProof)),
        Query::GenesisChain(_) => Ok(store.read_genesis_chain()?.map(Answer::GenesisChain)),
        Query::TicketBlocks(fingerprints) => {
            let fingerprints = &fingerprints[..fingerprints.len().min(MAX_QUERY_LENGTH)];
            let mut blocks = store.list_ticket_blocks()?;
            blocks.retain(|key, _| fingerprints.contains(&ledger.compute_fingerprint(key)));
            Ok((!blocks.is_empty()).then(|| Answer::TicketBlocks(blocks.into_values().collect())))
        }
        Query::ArchivedAccounts(ids) => {
            let held =
                ids.iter().take(MAX_QUERY_LENGTH).filter_map(|&id| store.find_revival_proof(ledger, id).transpose());
            let accounts = held.collect::<Result<Vec<_>>>()?;
            Ok((!accounts.is_empty()).then_some(Answer::ArchivedAccounts(accounts)))
        }
        Query::Sales(range) => {
            let sales = ledger.sales();
            let is_held = range.len() <= MAX_SALES_PAGE_LENGTH as usize && range.end <= sales.head().length;
            let previous = sales.compute_head_at(range.start).filter(|_| is_held);
            Ok(previous.map(|head| Answer::Sales(head, sales.iter_entries(range.clone()).cloned().collect())))
        }
        Query::EpochRuns(epochs) => read_epoch_runs(store, epochs.clone()),
        Query::RosterChanges(epochs) if epochs.len() >= EpochRun::MAX_LENGTH => Ok(None),
        Query::RosterChanges(epochs) => Ok(store.read_changes(epochs.clone())?.map(Answer::RosterChanges)),
    }
}

fn read_epoch_runs(store: &Store, mut epochs: Range<Epoch>) -> Result<Option<Answer>> {
    let mut runs = Vec::new();
    let mut page_bytes = 0;
    while page_bytes < PAGE_BYTES
        && !epochs.is_empty()
        && let Some(run) = store.read_epoch_run(epochs.start)?
    {
        epochs.start = run.certificate.checkpoint.roster.epoch + 1;
        page_bytes += codec::get_encoded_size(&run);
        runs.push(run);
    }
    Ok((!runs.is_empty()).then_some(Answer::EpochRuns(runs)))
}
