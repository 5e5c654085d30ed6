//! Turns what clients see into history records, and reacts to it.

use huddle_engine::{AccountLabel, EntryKind, EntryResult, EntryView, LogHead, Phase, Status};
use huddle_radio::CapturedFrame;
use huddle_types::Instant;

use super::airtime::{FrameClassifier, TotalsByKind, count_airtime_bytes};
use super::group::{Group, Stage};
use super::matcher::FinalReport;
use super::member::{Funding, Presence};
use crate::backend::{Command, NodeId, Observation, Outcome};
use crate::history::{Content, LogEntry};
use crate::scenario::FaultKind;

/// Stands for an account or voter that is no node of the run.
pub(super) const UNKNOWN_NODE: NodeId = NodeId(u32::MAX);

impl Group {
    pub(super) fn handle_observation(&mut self, Observation { time, node, outcome }: Observation) {
        self.count_audit_answer(&outcome);
        match outcome {
            Outcome::Status(status) => self.handle_status(time, node, status),
            Outcome::Entry(entry) => self.handle_entry(time, node, &entry),
            Outcome::Accepted(id) => self.handle_acknowledgement(node, &id),
            Outcome::CustomerStarted => self.handle_customer_start(node),
            Outcome::Purchase(view) => self.handle_purchase(time, node, &view),
            Outcome::Receipt(id, file) => self.handle_receipt(time, node, &id, file),
            Outcome::CustomerCode(code) => self.joining.customer_code = Some(code),
            Outcome::Invite(invite) => self.handle_invite(node, invite),
            Outcome::Prefix(LogHead { length, root }) => {
                self.add_record(time, node, Content::Prefix { position: length, log_root: root });
            }
            Outcome::Log(page) => self.handle_log_page(node, &page),
            Outcome::ForkProofs(proofs) => self.add_record(time, node, Content::ForkProofs { proofs }),
            Outcome::Metrics(metrics) if self.stage == Stage::Draining => {
                self.get_member_mut(node).final_metrics = Some(metrics);
            }
            Outcome::Metrics(metrics) => self.get_member_mut(node).initial_metrics = Some(metrics),
            Outcome::Failed { command, code, .. } => self.handle_failure(time, node, *command, code),
            Outcome::Crashed(reason) => self.handle_crash(time, node, reason),
        }
    }

    /// Adds the `frames` that this group's nodes sent in the last step to `totals` during the load, and records the airtime
    /// of their requests, replies and urgent bulk data while a member catches up.
    pub(super) fn record_traffic(&mut self, time: Instant, frames: &[CapturedFrame], totals: &mut TotalsByKind) {
        let has_returning_member = self.has_returning_member();
        let is_catching_up =
            std::mem::replace(&mut self.had_returning_member, has_returning_member) && has_returning_member;
        if self.frame_classifier.is_none() {
            self.frame_classifier = self.get_invite().map(|invite| FrameClassifier::new(invite, &self.scenario.radio));
        }
        let Some(classifier) = &mut self.frame_classifier else { return };
        let mut control_bytes = 0;
        for frame in frames {
            let (kind, bytes) =
                (classifier.classify_frame(time, frame), count_airtime_bytes(frame, &self.scenario.radio));
            control_bytes += if kind == FrameClassifier::CONTROL { bytes } else { 0 };
            if self.stage == Stage::Loaded {
                let totals = totals.entry(kind).or_default();
                totals.frame_count += 1;
                totals.payload_bytes += frame.payload.len() as u64;
                totals.airtime_bytes += bytes;
                self.airtime_bytes += bytes;
            }
        }
        if is_catching_up && control_bytes > 0 {
            self.add_group_record(time, Content::ControlTraffic { bytes: control_bytes });
        }
    }

    fn handle_failure(&mut self, time: Instant, node: NodeId, command: Command, code: String) {
        match command {
            Command::Submit(id, request) => self.handle_refusal(time, node, (id, request), code),
            Command::CreateInvite => self.joining.request_count -= 1,
            Command::AwaitPurchase(_) if code == "unreachable" => {}
            Command::AwaitPurchase(id) => self.handle_crash(time, node, format!("lost the purchase {id}: {code}")),
            Command::ReadStatus => {}
            Command::Create(_) | Command::Join(_) | Command::CreateCustomerCode => {
                self.handle_crash(time, node, format!("cannot join: {code}"))
            }
            Command::ReadPrefix(_) | Command::ReadLog(_) => {
                self.notes.insert(format!("the audit of the log of {node} is incomplete: {code}"));
            }
            _ => {
                self.notes.insert(format!("{command:?} failed on {node}: {code}"));
            }
        }
    }

    fn handle_crash(&mut self, time: Instant, node: NodeId, reason: String) {
        if std::mem::replace(&mut self.get_member_mut(node).presence, Presence::Crashed) == Presence::Crashed {
            return;
        }
        if !self.members[&node].is_honest() {
            self.notes.insert(format!("dishonest {node} stopped: {reason}"));
        }
        self.add_record(time, node, Content::Crash { reason });
    }

    fn handle_status(&mut self, time: Instant, node: NodeId, status: Box<Status>) {
        if self.members[&node].is_honest() {
            self.record_status(time, node, &status);
        }
        // A node continues by itself once its disk is writable. If it does not, the run fails to converge.
        if let Some(fault) = status.fault.as_ref().filter(|fault| fault.code != "storage_failed") {
            self.handle_crash(time, node, format!("halted with {}: {}", fault.code, fault.message));
        }
        // Each member has one device, so its user can always confirm truthfully.
        if status.store_notice.as_ref().is_some_and(|notice| notice.code == "device_unconfirmed") {
            self.notes.insert(format!("the user of {node} confirmed its device for a renewal"));
            self.send_command(node, Command::ConfirmDevice);
        }
        let (phase, pending_count) = (status.phase, status.pending_count);
        let member = self.get_member_mut(node);
        member.has_account |= matches!(phase, Phase::Following | Phase::Resuming | Phase::Voting);
        member.status = Some(status);
        match (member.presence, phase) {
            (Presence::Stopping { kind: kind @ FaultKind::Sleep, is_permanent }, Phase::Asleep)
            | (
                Presence::Stopping { kind: kind @ FaultKind::Leave, is_permanent },
                Phase::Left | Phase::JoinWithdrawn,
            ) => self.remove_member(node, kind, is_permanent),
            // The group ended first. As on a real device, the node keeps serving the closing checkpoint.
            (Presence::Stopping { kind: FaultKind::Leave, .. }, Phase::Dissolved) => {
                member.presence = Presence::Present
            }
            _ => {}
        }
        if pending_count == 0 && (phase == Phase::Dissolved || self.is_stall()) {
            self.query_unresolved_transfers(time, node, phase);
        }
    }

    fn record_status(&mut self, time: Instant, node: NodeId, status: &Status) {
        let previous = self.get_member_mut(node).status.take();
        let LogHead { length: position, root: log_root } = status.log_head;
        if status.is_current {
            self.add_record(time, node, Content::Head { position, log_root, pending_count: status.pending_count });
        } else if position > 0 && previous.as_ref().is_none_or(|previous| previous.log_head != status.log_head) {
            self.add_record(time, node, Content::Prefix { position, log_root });
        }
        self.audit.sampled_lengths.insert(position);
        if previous.as_ref().is_none_or(|previous| previous.phase != status.phase) {
            self.add_record(time, node, Content::Phase { phase: status.phase });
        }
        if !status.voters.is_empty()
            && previous.is_none_or(|previous| previous.epoch != status.epoch || previous.voters != status.voters)
        {
            let voters = status.voters.iter().map(|key| self.nodes_by_key.get(key).copied().unwrap_or(UNKNOWN_NODE));
            self.add_record(time, node, Content::Roster { epoch: status.epoch, voters: voters.collect() });
        }
    }

    fn handle_entry(&mut self, time: Instant, node: NodeId, view: &EntryView) {
        let entry = self.convert_entry(view);
        let member = self.get_member_mut(node);
        match (entry.kind, entry.result) {
            (EntryKind::Deposit, EntryResult::Applied) => member.funding = Funding::Final,
            (EntryKind::AppointHost, EntryResult::Applied) => member.is_host = true,
            (EntryKind::Void, _) => return self.handle_void(time, node, view),
            _ => {}
        }
        if let Some(transfer) = entry.to_transfer().filter(|_| member.is_honest()) {
            let id = view.submission_id.as_ref().and_then(|id| id.as_str().parse().ok());
            for report in self.matcher.match_report(FinalReport { time, node, transfer, id }) {
                self.add_record(report.time, report.node, report.to_content());
            }
        }
    }

    pub(super) fn convert_entry(&mut self, view: &EntryView) -> LogEntry {
        LogEntry {
            position: view.position,
            kind: view.kind,
            account: view.account.as_ref().map(|label| self.find_node(label)),
            counterparty: view.counterparty.as_ref().map(|label| self.find_node(label)),
            amount: view.amount.unwrap_or(0),
            result: view.result,
            is_outdated_attempt: view.kind == EntryKind::Transfer
                && matches!(view.reason.as_deref(), Some("account_archived" | "stale_refund")),
        }
    }

    /// The label of an archived account has no key, so the node of each account id is remembered.
    fn find_node(&mut self, label: &AccountLabel) -> NodeId {
        match label.key.and_then(|key| self.nodes_by_key.get(&key)) {
            Some(&node) => {
                self.nodes_by_account.extend((label.id != AccountLabel::NO_ACCOUNT).then_some((label.id, node)));
                node
            }
            None => self.nodes_by_account.get(&label.id).copied().unwrap_or(UNKNOWN_NODE),
        }
    }
}
