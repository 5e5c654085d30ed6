//! Computes who owes whom, including the entries that are still pending.
//!
//! Invariant: each acknowledged request that can change a debt has a final entry, is counted, or has a row with its reason.

use std::collections::{BTreeMap, BTreeSet};

use huddle_consensus::Consensus;
use huddle_ledger::{GroupDebts, ProvisionalLedger};
use huddle_store::Direction;
use huddle_types::{AccountId, Entries, EntryOrigin, EntryRecord, EntryTag, Operation, Position, Rejection};

use super::GroupReader;
use super::payment_requests::PAGE_LENGTH;
use crate::debts::{EntryRow, build_carried_entry};
use crate::node_view::NodeView;
use crate::outbox::{ClientRequest, SubmissionIndex};
use crate::pending_pool::PendingPool;
use crate::planner::{Planner, Unprepared};
use crate::unordered::{iter_unordered_runs, list_member_joins};
use crate::{ContinuationView, DebtReport, Error, Result, SubmissionId, SubmissionView};

fn compute_tag(view: &SubmissionView) -> EntryTag {
    ClientRequest { id: view.id.clone(), request: view.request.clone() }.compute_tag()
}

impl GroupReader<'_> {
    pub fn build_debt_report(
        &self,
        origins: &[(EntryOrigin, Position)],
        consensus: &Consensus,
        pool: &PendingPool,
    ) -> Result<DebtReport> {
        let mut provisional = self.execute_signed_entries(consensus, pool)?;
        let invalid_requests = self.execute_unsigned_requests(&mut provisional)?;
        let ProvisionalLedger { ledger, entries } = provisional;
        let mut report =
            DebtReport::from_final_state(GroupDebts::from_ledger(&ledger, &self.node.store.list_archived_accounts()?));
        let final_length = self.node.status.reported_length;
        report.rank = ContinuationView::new(self.node).map_or(report.rank, |view| view.get_rank());
        report.final_length = final_length;
        report.is_current =
            self.is_account_current() && self.node.ledger.log().length() <= final_length + PAGE_LENGTH as u64;
        self.add_origin_results(&mut report, origins, &entries)?;
        let withheld = self.node.store.read_log(final_length, Direction::Ascending, PAGE_LENGTH)?;
        for entry in withheld.iter().filter_map(|(_, record)| record.as_entry()).chain(&entries) {
            let author = match ledger.get_account(entry.account) {
                Some(account) => Some(account.key),
                None => self.node.get_account_label(entry.account)?.key,
            };
            let Some(row) = author.and_then(|author| EntryRow::from_entry(author, entry)) else { continue };
            if row.tag == EntryTag::NONE {
                report.repeated_cancellations.push((row.author, build_carried_entry(self.node.ledger, &ledger, entry)));
            }
            report.provisional_entries.push(row);
        }
        report.provisional_entries.extend(invalid_requests);
        let foreign_entries = entries.iter().filter(|entry| entry.account != self.node.get_own_id());
        report.foreign_records =
            foreign_entries.filter_map(|entry| Some((ledger.get_account(entry.account)?.key, entry.clone()))).collect();
        // A checkpoint may have skipped the records of expenses that are not reported yet.
        let skipped_positions = final_length + withheld.len() as u64..self.node.ledger.log().length();
        let skipped =
            report.debts.iter_expenses().filter(|each| each.position.is_some_and(|at| skipped_positions.contains(&at)));
        report.provisional_entries.extend(Vec::from_iter(skipped.map(EntryRow::from_expense)));
        let is_own = |entry: &&EntryRecord| {
            entry.account == self.node.get_own_id() && entry.rejection.is_none() && entry.tag != EntryTag::NONE
        };
        let own_entries = entries.iter().filter(is_own);
        report.own_pending_entries =
            own_entries.filter_map(|entry| build_carried_entry(self.node.ledger, &ledger, entry)).collect();
        self.add_uncounted_requests(&mut report)?;
        Ok(report)
    }

    /// Executes the own outbox, the runs in unordered events and the held runs.
    fn execute_signed_entries(&self, consensus: &Consensus, pool: &PendingPool) -> Result<ProvisionalLedger> {
        let (own_id, account) = (self.node.get_own_id(), self.node.get_own_account());
        let build_run = |first_nonce| self.outbox.build_entries(account, first_nonce, usize::MAX);
        let own_runs: Vec<Entries> =
            std::iter::successors(build_run(0), |run| build_run(run.get_nonces().end)).collect();
        let unordered =
            iter_unordered_runs(consensus, self.node.ledger).filter(|(_, item)| self.node.ledger.can_carry(item));
        let runs = (own_runs.iter().map(|run| (own_id, run)))
            .chain(unordered.filter_map(|(account, item)| Some((account, item.get_entries()?))))
            .chain(pool.iter_runs());
        let mut joins = list_member_joins(consensus, self.node.ledger);
        joins.extend(self.node.local.join.iter().filter(|_| account.is_some()).map(|join| (self.node.key, join)));
        let mut provisional = ProvisionalLedger::new(self.node.ledger, runs, &joins);
        self.revive_accounts(&mut provisional, &[own_id])?;
        // A restored store signs the entries that it has got back only once its query has ended.
        for (tag, entry) in pool.known_entries.list_unsigned_entries(own_id, self.outbox) {
            let may_be_ordered = entry.nonce < self.node.get_final_nonce() && self.node.has_unknown_entries();
            if !may_be_ordered
                && self.node.has_open_account()
                && !provisional.entries.iter().any(|executed| (executed.account, executed.tag) == (own_id, tag))
            {
                provisional.execute_unsigned_entry(own_id, tag, entry.operation.clone());
            }
        }
        Ok(provisional)
    }

    fn revive_accounts(&self, provisional: &mut ProvisionalLedger, accounts: &[AccountId]) -> Result<()> {
        for &id in accounts.iter().filter(|&&id| self.node.ledger.is_archived(id)) {
            let archived = self.node.store.find_revival_proof(self.node.ledger, id)?;
            archived.inspect(|archived| provisional.revive_account(archived));
        }
        Ok(())
    }

    /// Executes the own requests that have no nonce, and returns the rows of those that are invalid.
    fn execute_unsigned_requests(&self, provisional: &mut ProvisionalLedger) -> Result<Vec<EntryRow>> {
        let (own_id, mut invalid_requests, mut estimated_refunds) = (self.node.get_own_id(), Vec::new(), Vec::new());
        let restored_requests = self.outbox.iter_restored_requests().filter(|_| self.planner.awaits_own_history());
        let undecided_indices = BTreeSet::from_iter(restored_requests.map(|(index, _)| index));
        for (index, client) in self.outbox.iter_unassigned() {
            let tag = client.compute_tag();
            // Another store of this key may have signed or executed the request.
            if self.planner.depends_on_unknown_entries(&client.id, &client.request)
                || undecided_indices.contains(&index)
                || client.find_tagged_entry(self.node)?.is_some()
                || provisional.entries.iter().any(|entry| (entry.account, entry.tag) == (own_id, tag))
                || provisional.ledger.get_account(own_id).is_none()
            {
                continue;
            }
            let mut prepared = self.prepare_operation(provisional, index, client, &mut estimated_refunds);
            if let Err(Unprepared::Archived(accounts)) = &prepared {
                self.revive_accounts(provisional, accounts)?;
                prepared = self.prepare_operation(provisional, index, client, &mut estimated_refunds);
            }
            match prepared {
                Ok(operation) => provisional.execute_unsigned_entry(own_id, tag, operation),
                // An account that this node does not know yet may exist, and the request would then count.
                Err(Unprepared::Invalid(Error::NotCaughtUp | Error::UnknownAccount(_)))
                    if !self.node.status.is_current => {}
                Err(Unprepared::Invalid(error)) => invalid_requests.extend(EntryRow::from_request(
                    self.node.key,
                    tag,
                    &client.request,
                    error.get_code(),
                )),
                Err(_) => {}
            }
        }
        Ok(invalid_requests)
    }

    /// Prepares the request of `client`, which is submission `index`, to follow the entries of `provisional`.
    fn prepare_operation(
        &self,
        provisional: &ProvisionalLedger,
        index: SubmissionIndex,
        client: &ClientRequest,
        estimated_refunds: &mut Vec<Operation>,
    ) -> Result<Operation, Unprepared> {
        let ledger = &provisional.ledger;
        let refuse = |reason: Rejection| Unprepared::Invalid(Error::Refused(reason.into()));
        if let Some(reason) = self.outbox.find_refusal(index, self.node) {
            return Err(refuse(reason));
        }
        if let Some(intent) = self.outbox.get_intent(index) {
            intent.check_members(ledger, &self.node.key).map_err(refuse)?;
        }
        let planner = Planner { node: NodeView { ledger, ..self.node }, ..self.planner };
        let result = planner.prepare_operation(&client.request);
        result.or_else(|unprepared| planner.estimate_refund(&client.request, estimated_refunds).ok_or(unprepared))
    }

    /// Adds a row for each own request that has neither a final entry nor a row, and the ids of all.
    fn add_uncounted_requests(&self, report: &mut DebtReport) -> Result<()> {
        let own_key = self.node.key;
        let own_rows = report.provisional_entries.iter().filter(|row| row.author == own_key);
        let listed_tags = BTreeSet::from_iter(own_rows.map(|row| row.tag));
        let pending = self.list_pending_submissions();
        for view in [pending, self.list_withdrawn_submissions()?, self.list_failed_submissions()?].concat() {
            let tag = compute_tag(&view);
            let wait_reason = view.waiting_for.map_or(Error::NotCaughtUp.get_code(), |reason| reason.get_code());
            let row =
                EntryRow::from_request(own_key, tag, &view.request, view.reason.as_deref().unwrap_or(wait_reason));
            let rows = if view.is_in_progress() { &mut report.undecided_requests } else { &mut report.ended_requests };
            rows.extend(row.filter(|_| !listed_tags.contains(&tag)));
            report.submission_ids.insert(tag, view.id);
        }
        Ok(())
    }

    /// Searches the log and then `pending` for `origins`. The results omit those that a gap of the log may hide.
    fn add_origin_results(
        &self,
        report: &mut DebtReport,
        origins: &[(EntryOrigin, Position)],
        pending: &[EntryRecord],
    ) -> Result<()> {
        let origins = Vec::from_iter(origins.iter().filter(|(origin, _)| origin.group == *self.node.ledger.group()));
        let Some(mut cursor) = origins.iter().map(|&&(_, position)| position).min() else { return Ok(()) };
        let by_entry =
            origins.iter().map(|(origin, _)| ((self.node.ledger.find_account_id(&origin.author), origin.tag), *origin));
        let (by_entry, results) = (BTreeMap::from_iter(by_entry), &mut report.debts.origin_results);
        let mut record_entry = |entry: &EntryRecord| {
            let origin = by_entry.get(&(Some(entry.account), entry.tag));
            results.extend(origin.filter(|_| entry.rejection.is_none()).map(|&origin| (origin, true)));
            origin.is_some()
        };
        pending.iter().for_each(|entry| _ = record_entry(entry));
        while let page @ [.., (last_position, _)] =
            &self.node.store.read_log(cursor, Direction::Ascending, PAGE_LENGTH)?[..]
        {
            for (position, entry) in page.iter().filter_map(|(position, record)| Some((*position, record.as_entry()?)))
            {
                if record_entry(entry)
                    && let Some(label) = self.node.store.get_label(position)?
                {
                    report.submission_ids.insert(entry.tag, SubmissionId::try_from(label)?);
                }
            }
            cursor = last_position + 1;
        }
        if cursor >= self.node.ledger.log().length() {
            origins.iter().for_each(|(origin, _)| _ = results.entry(*origin).or_insert(false));
        }
        Ok(())
    }
}
