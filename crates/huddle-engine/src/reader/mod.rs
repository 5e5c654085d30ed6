//! Answers clients' queries from the reported prefix of the log, which is durable and final. It changes nothing.

mod debts;
pub(crate) mod diagnostics;
mod entries;
mod log;
pub(crate) mod lost_stores;
pub(crate) mod orders;
pub(crate) mod payment_requests;
mod purchases;
pub(crate) mod sales;
mod submissions;

use std::collections::BTreeMap;
use std::ops::Range;

use huddle_types::{AccountId, Amount, LogRecord, Nonce, Operation, Position};

use crate::commit_pipeline::CommitPipeline;
use crate::late_sales::LateSales;
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::planner::Planner;
use crate::report::{Report, build_member_view};
use crate::{AccountList, Balance, Result, SubmissionId, SubmissionView, WaitReason};

pub(crate) struct GroupReader<'a> {
    pub node: NodeView<'a>,
    pub planner: Planner<'a>,
    pub report: &'a Report,
    pub outbox: &'a Outbox,
    /// Tells which submissions and results are not durable yet.
    pub commits: &'a CommitPipeline,
    pub late_sales: &'a LateSales,
    /// The positions that the durable store lacks, and those of them that may hide an own record.
    pub log_gaps: &'a [Range<Position>],
    pub history_gaps: &'a [Range<Position>],
    /// Why each request got no nonce at the last attempt.
    pub wait_reasons: &'a BTreeMap<SubmissionId, WaitReason>,
    /// The nonce after the entries of an event that was taken from the rollback counter, if the outbox lacked them.
    pub redone_end_nonce: Option<Nonce>,
}

impl GroupReader<'_> {
    pub fn get_balance(&self, is_cancelled_join: bool, is_refreshing: bool) -> Balance {
        let member = self.node.own_account.and_then(|id| self.report.members.get(&id));
        let read_archived = || self.node.store.get_archived_account(self.node.own_account?).ok().flatten();
        let final_balance =
            member.map(|member| member.balance).or_else(|| Some(read_archived()?.account.balance)).unwrap_or(0);
        let assigned = self.outbox.iter_operations(self.report.own_nonce).map(Operation::get_debit);
        let unassigned = self.outbox.iter_unassigned().map(|(_, client)| self.planner.estimate_debit(&client.request));
        let unreported = self.iter_unreported_results().map(|view| self.get_unreported_debit(view));
        let pending_outgoing = assigned.chain(unassigned).chain(unreported).fold(0, Amount::saturating_add);
        let available = self.node.ledger.compute_spendable_funds(&self.node.key, final_balance);
        let is_closed = self.node.is_account_closed() || is_cancelled_join || self.node.ledger.is_dissolved();
        let can_pay = !self.is_account_unfetched() && !self.node.is_archive() && !is_closed;
        let spendable = if can_pay { available.saturating_sub(pending_outgoing) } else { 0 };
        Balance { final_balance, pending_outgoing, spendable, is_current: self.is_account_current(), is_refreshing }
    }

    fn is_account_unfetched(&self) -> bool {
        self.node.own_account.is_some() && self.node.find_own_account_state().is_none()
    }

    fn is_account_current(&self) -> bool {
        // A closed account can still be refunded, and a node whose radio is off does not hear of it.
        self.node.status.is_current
            && !self.is_account_unfetched()
            && (self.node.ledger.is_dissolved() || !self.node.is_account_closed())
    }

    /// Returns what the result `view`, which clients do not see yet, takes from the account's balance.
    fn get_unreported_debit(&self, view: &SubmissionView) -> Amount {
        let record = view.position.and_then(|position| self.node.store.get_record(position).ok().flatten());
        let debit = record.as_ref().and_then(LogRecord::as_entry).map(|entry| entry.operation.get_debit());
        debit.unwrap_or_else(|| self.planner.estimate_debit(&view.request))
    }

    pub fn list_accounts(&self) -> Result<AccountList> {
        let mut list = AccountList::default();
        for id in (0..self.report.account_count).map(AccountId) {
            let view = match self.report.members.get(&id) {
                Some(member) => Some(member.clone()),
                None if self.node.ledger.is_archived(id) => {
                    self.node.find_account_state(id)?.map(|account| build_member_view(self.node.ledger, &account))
                }
                // Clients do not see its revival yet.
                None => (self.node.store.get_archived_account(id)?)
                    .map(|archived| build_member_view(self.node.ledger, &archived.account)),
            };
            list.missing_ids.extend(view.is_none().then_some(id.0));
            list.accounts.extend(view);
        }
        Ok(list)
    }
}
