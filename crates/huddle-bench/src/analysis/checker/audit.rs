//! Replays the log that a member serves at the end, against what clients saw earlier (P1, P3).

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::{EntryKind, EntryResult, Phase};

use super::finality::Finality;
use super::{Verdict, require};
use crate::analysis::members::Members;
use crate::analysis::transfers::{State, Transfers};
use crate::backend::NodeId;
use crate::history::{Content, LogEntry, Payment, Record};

#[derive(Default)]
pub(super) struct Audit {
    pub entry_count: u64,
    balances: BTreeMap<NodeId, i128>,
    /// The latest transfer, while the draws that fund it may follow.
    open_transfer: Option<LogEntry>,
    joined: BTreeSet<NodeId>,
    closed: BTreeSet<NodeId>,
    /// The number of submissions of each payment that no client saw as final, built on first use.
    unreported: Option<BTreeMap<Payment, usize>>,
    /// For each node, the length that it last reported.
    lengths: BTreeMap<NodeId, u64>,
    /// For each node, the length of its log when it first reported that it votes.
    voting_lengths: BTreeMap<NodeId, u64>,
    /// For each node, the length of its log when it first reported that it has left.
    left_lengths: BTreeMap<NodeId, u64>,
    /// The nodes that reported that they withdrew their join.
    withdrawn_nodes: BTreeSet<NodeId>,
    /// The nodes that have lost a store, which may have joined.
    wiped_nodes: BTreeSet<NodeId>,
    /// The nodes that reported the group as dissolved.
    dissolved_nodes: BTreeSet<NodeId>,
    is_dissolved: bool,
}

impl Audit {
    pub fn check_record(
        &mut self,
        record: &Record,
        members: &Members,
        transfers: &Transfers,
        finality: &Finality,
    ) -> Verdict {
        let node = record.node;
        match &record.content {
            // The genesis record opens the founder's account.
            Content::Join { .. } if self.joined.is_empty() => {
                self.joined.insert(node);
            }
            &Content::Ticket { value } => {
                self.joined.insert(node);
                self.balances.insert(node, value.into());
            }
            Content::Head { position, .. } | Content::Prefix { position, .. } => {
                self.lengths.insert(node, *position);
            }
            Content::Phase { phase: phase @ (Phase::Voting | Phase::Left) } => {
                let lengths = if *phase == Phase::Left { &mut self.left_lengths } else { &mut self.voting_lengths };
                lengths.entry(node).or_insert(self.lengths.get(&node).copied().unwrap_or(0));
            }
            Content::Phase { phase: Phase::JoinWithdrawn } => {
                self.withdrawn_nodes.insert(node);
            }
            Content::Return { cause } if cause.is_disk_loss() => {
                self.wiped_nodes.insert(node);
            }
            Content::Phase { phase: Phase::Dissolved } => {
                self.dissolved_nodes.insert(node);
            }
            Content::Log { entries } => {
                // Every entry is replayed, also after a violation, so that later balances stay right.
                let mut verdict = Ok(());
                for entry in entries {
                    verdict = verdict.and(self.check_reports(entry, members, transfers, finality));
                    if entry.kind != EntryKind::Funded {
                        verdict = verdict.and(self.check_overdraft());
                    }
                    verdict = verdict.and(self.replay_entry(entry));
                }
                return verdict;
            }
            Content::End => self.check_overdraft().and(self.check_membership())?,
            _ => {}
        }
        Ok(())
    }

    fn check_reports(
        &mut self,
        entry: &LogEntry,
        members: &Members,
        transfers: &Transfers,
        finality: &Finality,
    ) -> Verdict {
        let expected_position = std::mem::replace(&mut self.entry_count, entry.position + 1);
        require!(P2, entry.position == expected_position, "expected position {expected_position}, found {entry:?}");
        let logged = entry.to_transfer();
        if let Some((_, reported)) = finality.by_position.get(&entry.position) {
            require!(P1, logged == Some(*reported), "{reported:?} was final, but the log now holds {entry:?}");
        } else if let Some(transfer) = logged.filter(|transfer| members.is_honest(transfer.payment.payer)) {
            let unreported = self.unreported.get_or_insert_with(|| count_unreported(transfers));
            let count = unreported.entry(transfer.payment).or_default();
            require!(P1, *count > 0, "the log holds {transfer:?}, which matches no submission");
            *count -= 1;
        }
        Ok(())
    }

    fn replay_entry(&mut self, entry: &LogEntry) -> Verdict {
        self.is_dissolved |= entry.kind == EntryKind::Dissolved;
        let (Some(account), EntryResult::Applied) = (entry.account, entry.result) else { return Ok(()) };
        let amount = i128::from(entry.amount);
        match (entry.kind, entry.counterparty) {
            (EntryKind::Join, _) => {
                self.joined.insert(account);
                self.closed.remove(&account);
            }
            (EntryKind::Leave | EntryKind::Expel, _) => {
                self.closed.insert(account);
            }
            (EntryKind::Deposit, _) => *self.balances.entry(account).or_default() += amount,
            (EntryKind::Funded, _) if self.open_transfer.is_some() => {
                *self.balances.entry(account).or_default() += amount
            }
            (EntryKind::Transfer, Some(payee)) => {
                self.open_transfer = Some(*entry);
                *self.balances.entry(account).or_default() -= amount;
                *self.balances.entry(payee).or_default() += amount;
                let is_open = |node| self.joined.contains(&node) && !self.closed.contains(&node);
                require!(P3, is_open(account) && is_open(payee), "{entry:?} involves an account that is not open");
            }
            _ => {}
        }
        Ok(())
    }

    fn check_overdraft(&mut self) -> Verdict {
        if let Some(entry @ LogEntry { account: Some(payer), .. }) = self.open_transfer.take() {
            let balance = self.balances[&payer];
            require!(P1, balance >= 0, "{entry:?} overdraws the payer's account to {balance}");
        }
        Ok(())
    }

    fn check_membership(&self) -> Verdict {
        for (lengths, logged, kind) in
            [(&self.voting_lengths, &self.joined, "join"), (&self.left_lengths, &self.closed, "leave")]
        {
            for (node, _) in lengths.iter().filter(|&(_, &length)| length <= self.entry_count) {
                require!(P3, logged.contains(node), "the {kind} of {node} took effect without an entry in the log");
            }
        }
        for node in self.withdrawn_nodes.difference(&self.wiped_nodes) {
            require!(P3, !self.joined.contains(node), "{node} withdrew its join, which is in the log");
        }
        for node in self.dissolved_nodes.iter().filter(|_| self.entry_count > 0) {
            let is_audited = self.lengths.get(node).is_none_or(|&length| length <= self.entry_count);
            require!(P3, self.is_dissolved || !is_audited, "the group dissolved on {node} without an entry in the log");
        }
        Ok(())
    }
}

fn count_unreported(transfers: &Transfers) -> BTreeMap<Payment, usize> {
    let mut counts = BTreeMap::new();
    for transfer in
        transfers.by_id.values().filter(|transfer| matches!(transfer.state, State::Pending | State::Abandoned))
    {
        *counts.entry(transfer.payment).or_default() += 1;
    }
    counts
}
