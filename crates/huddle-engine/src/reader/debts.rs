//! Computes who owes whom, including the entries that are still pending.

use std::collections::BTreeMap;

use huddle_consensus::Consensus;
use huddle_ledger::{GroupDebts, ProvisionalLedger, affects_debts};
use huddle_store::Direction;
use huddle_types::{Entries, EntryOrigin, EntryRecord, Position};

use super::GroupReader;
use super::payment_requests::PAGE_LENGTH;
use crate::debts::build_carried_entry;
use crate::pending_pool::PendingPool;
use crate::unordered::iter_unordered_runs;
use crate::{DebtReport, Result};

impl GroupReader<'_> {
    pub fn build_debt_report(
        &self,
        origins: &[(EntryOrigin, Position)],
        consensus: &Consensus,
        pool: &PendingPool,
    ) -> Result<DebtReport> {
        let ProvisionalLedger { ledger, entries } = self.execute_pending_entries(consensus, pool)?;
        let mut debts = GroupDebts::from_ledger(&ledger, &self.node.store.list_archived_accounts()?);
        debts.origin_results = self.find_origin_results(origins, &entries)?;
        let is_own = |entry: &&EntryRecord| entry.account == self.node.get_own_id() && entry.rejection.is_none();
        let own_pending_entries =
            entries.iter().filter(is_own).filter_map(|entry| build_carried_entry(self.node.ledger, entry)).collect();
        let withheld = self.node.store.read_log(self.node.status.reported_length, Direction::Ascending, PAGE_LENGTH)?;
        let withheld = withheld.iter().filter_map(|(_, record)| record.as_entry());
        let mut provisional_entries = Vec::new();
        for entry in withheld.filter(|entry| affects_debts(&entry.operation)).chain(&entries) {
            provisional_entries.extend(self.node.get_account_label(entry.account)?.key.map(|key| (key, entry.clone())));
        }
        Ok(DebtReport {
            debts,
            generation: self.node.ledger.genesis().get_lineage().generation,
            is_current: self.is_account_current()
                && self.node.ledger.log().length() <= self.node.status.reported_length + PAGE_LENGTH as u64,
            final_length: self.node.status.reported_length,
            provisional_entries,
            own_pending_entries,
        })
    }

    fn execute_pending_entries(&self, consensus: &Consensus, pool: &PendingPool) -> Result<ProvisionalLedger> {
        let (own_id, account) = (self.node.get_own_id(), self.node.get_own_account());
        let build_run = |first_nonce| self.outbox.build_entries(account, first_nonce, usize::MAX);
        let own_runs: Vec<Entries> =
            std::iter::successors(build_run(0), |run| build_run(run.get_nonces().end)).collect();
        let unordered =
            iter_unordered_runs(consensus, self.node.ledger).filter(|(_, item)| self.node.ledger.can_carry(item));
        let runs = (own_runs.iter().map(|run| (own_id, run)))
            .chain(unordered.filter_map(|(account, item)| Some((account, item.get_entries()?))))
            .chain(pool.iter_runs());
        let mut provisional = ProvisionalLedger::new(self.node.ledger, runs);
        let mut estimated_refunds = Vec::new();
        for (index, client) in self.outbox.iter_unassigned() {
            let tag = client.compute_tag();
            // Another store of this key may have signed or executed the request.
            let may_be_counted = self.planner.depends_on_unknown_entries(&client.id, &client.request)
                || client.find_tagged_entry(self.node)?.is_some()
                || provisional.entries.iter().any(|entry| (entry.account, entry.tag) == (own_id, tag));
            if !may_be_counted
                && self.outbox.find_refusal(index, self.node).is_none()
                && let Some(operation) = (self.planner.prepare_operation(&client.request).ok())
                    .or_else(|| self.planner.estimate_refund(&client.request, &mut estimated_refunds))
            {
                provisional.execute_unsigned_entry(own_id, tag, operation);
            }
        }
        Ok(provisional)
    }

    /// Searches the log and then `pending` for `origins`. The result omits those that a gap of the log may hide.
    fn find_origin_results(
        &self,
        origins: &[(EntryOrigin, Position)],
        pending: &[EntryRecord],
    ) -> Result<BTreeMap<EntryOrigin, bool>> {
        let origins = Vec::from_iter(origins.iter().filter(|(origin, _)| origin.group == *self.node.ledger.group()));
        let Some(mut cursor) = origins.iter().map(|&&(_, position)| position).min() else { return Ok(BTreeMap::new()) };
        let by_entry =
            origins.iter().map(|(origin, _)| ((self.node.ledger.find_account_id(&origin.author), origin.tag), *origin));
        let (by_entry, mut results) = (BTreeMap::from_iter(by_entry), BTreeMap::new());
        let mut record_entry = |entry: &EntryRecord| {
            let origin = by_entry.get(&(Some(entry.account), entry.tag)).filter(|_| entry.rejection.is_none());
            results.extend(origin.map(|&origin| (origin, true)));
        };
        pending.iter().for_each(&mut record_entry);
        while let page @ [.., (last_position, _)] =
            &self.node.store.read_log(cursor, Direction::Ascending, PAGE_LENGTH)?[..]
        {
            page.iter().filter_map(|(_, record)| record.as_entry()).for_each(&mut record_entry);
            cursor = last_position + 1;
        }
        if cursor >= self.node.ledger.log().length() {
            origins.iter().for_each(|(origin, _)| _ = results.entry(*origin).or_insert(false));
        }
        Ok(results)
    }
}
