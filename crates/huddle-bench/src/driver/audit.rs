//! The reads at the end of a run: the whole log, the root of every sampled prefix, fork proofs and metrics.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_engine::EntryPage;
use huddle_types::Instant;

use super::group::Group;
use super::member::Member;
use crate::backend::{Command, NodeId, Outcome};
use crate::history::Content;

/// Bounds the concurrent requests to the node whose log is audited.
const MAX_OUTSTANDING_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Audit {
    /// The lengths of the heads that members reported.
    pub sampled_lengths: BTreeSet<u64>,
    /// Those whose root has yet to be requested from the audited log.
    unchecked_lengths: Vec<u64>,
    /// The node whose log is audited, and that log's length.
    source: Option<(NodeId, u64)>,
    /// The pages of that log, which are recorded after every report of a final transfer.
    pages: Vec<Content>,
    outstanding_count: usize,
    last_request_time: Instant,
}

impl Group {
    pub(super) fn start_audit(&mut self) {
        if !self.is_converged() {
            self.notes.insert(format!("group {} has not converged: {}", self.index, self.describe_members()));
        }
        for node in self.select_nodes(Member::is_present_replica) {
            self.send_audit_request(node, Command::ReadMetrics);
        }
        for node in self.select_nodes(|member| member.is_honest() && member.is_present_replica()) {
            self.send_audit_request(node, Command::ReadForkProofs);
        }
        let statuses = self.list_active_nodes().into_iter().filter_map(|node| Some((node, self.get_status(node)?)));
        let complete_logs = statuses.filter(|(_, status)| status.missing_entry_count == 0);
        self.audit.source =
            complete_logs.map(|(node, status)| (node, status.log_head.length)).max_by_key(|source| source.1);
        let Some((node, length)) = self.audit.source else {
            self.notes.insert(format!("group {}: no member that is present holds the whole log", self.index));
            return;
        };
        self.audit.unchecked_lengths = self.audit.sampled_lengths.range(1..length + 1).copied().collect();
        self.send_audit_request(node, Command::ReadLog(0));
    }

    /// Returns whether every request is answered, or the latest is older than `timeout`.
    pub(super) fn is_audit_finished(&self, timeout: Duration) -> bool {
        self.audit.outstanding_count == 0 || self.now - self.audit.last_request_time > timeout
    }

    pub(super) fn count_audit_answer(&mut self, outcome: &Outcome) {
        let is_answer = match outcome {
            Outcome::Failed { command, .. } => matches!(
                **command,
                Command::ReadPrefix(_) | Command::ReadLog(_) | Command::ReadForkProofs | Command::ReadMetrics
            ),
            _ => matches!(outcome, Outcome::Prefix(_) | Outcome::Log(_) | Outcome::ForkProofs(_) | Outcome::Metrics(_)),
        };
        self.audit.outstanding_count = self.audit.outstanding_count.saturating_sub(is_answer.into());
        while let Some((node, _)) = self.audit.source
            && self.audit.outstanding_count < MAX_OUTSTANDING_COUNT
            && let Some(sampled_length) = self.audit.unchecked_lengths.pop()
        {
            self.send_audit_request(node, Command::ReadPrefix(sampled_length));
        }
    }

    pub(super) fn handle_log_page(&mut self, node: NodeId, page: &EntryPage) {
        let entries = page.entries.iter().map(|view| self.convert_entry(view)).collect();
        self.audit.pages.push(Content::Log { entries });
        if !page.entries.is_empty() && self.audit.source.is_some_and(|(_, length)| page.next_cursor < length) {
            self.send_audit_request(node, Command::ReadLog(page.next_cursor));
        }
    }

    pub(super) fn record_end(&mut self) {
        if self.audit.outstanding_count > 0 {
            self.notes
                .insert(format!("group {}: {} audit requests timed out", self.index, self.audit.outstanding_count));
        }
        let is_unacknowledged = |payer, id| self.members[&payer].unacknowledged.contains(&id);
        for report in self.matcher.match_remaining(is_unacknowledged) {
            self.add_record(report.time, report.node, report.to_content());
        }
        if let Some((node, _)) = self.audit.source {
            std::mem::take(&mut self.audit.pages).into_iter().for_each(|page| self.add_record(self.now, node, page));
        }
        for node in self.list_nodes() {
            for id in std::mem::take(&mut self.get_member_mut(node).unacknowledged) {
                self.add_record(self.now, node, Content::Unacknowledged { id });
            }
        }
        self.add_group_record(self.now, Content::End);
    }

    fn send_audit_request(&mut self, node: NodeId, command: Command) {
        self.audit.outstanding_count += 1;
        self.audit.last_request_time = self.now;
        self.send_command(node, command);
    }
}
