//! A stall's customers that hold no ledger. Each scans the stall's code, and pays from a ticket.

use std::sync::Arc;

use huddle_engine::{EntryResult, SubmissionState, SubmissionView};
use huddle_types::{CustomerCode, Instant};

use super::agenda::Action;
use super::group::{Group, Stage};
use super::matcher::FinalReport;
use super::member::{Funding, Presence};
use super::submission::create_submission_id;
use crate::backend::{Command, NodeId};
use crate::history::{Content, FinalTransfer};
use crate::scenario::FaultKind;

impl Group {
    pub(super) fn start_customer(&mut self, code: Arc<CustomerCode>) {
        let node = self.add_member(None, true);
        let member = self.get_member_mut(node);
        (member.is_light, member.funding) = (true, Funding::Final);
        self.add_record(self.now, node, Content::Ticket { value: self.scenario.group.initial_balance });
        self.send_command(node, Command::StartCustomer(code));
    }

    /// A customer that arrives during the load scans the code as soon as its node runs.
    pub(super) fn handle_customer_start(&mut self, node: NodeId) {
        if !std::mem::replace(&mut self.get_member_mut(node).has_started, true) && self.stage == Stage::Loaded {
            *self.started_fault_counts.entry(FaultKind::Join).or_default() += 1;
            self.agenda.insert_action(self.now, Action::SubmitFirstTransfer(node));
        }
    }

    /// Records the result of a purchase that has a position.
    pub(super) fn handle_purchase(&mut self, time: Instant, node: NodeId, view: &SubmissionView) {
        let (Ok(id), Some(position), Some(payment)) =
            (view.id.as_str().parse(), view.position, self.find_payment(node, &view.request))
        else {
            return;
        };
        self.get_member_mut(node).unanswered.remove(&id);
        let result = if view.state == SubmissionState::Applied { EntryResult::Applied } else { EntryResult::Rejected };
        let transfer = FinalTransfer { position, result, payment };
        for report in self.matcher.match_report(FinalReport { time, node, transfer, id: Some(id) }) {
            self.add_record(report.time, report.node, report.to_content());
        }
    }

    /// Has a restarted customer wait again for the purchases that it had acknowledged.
    pub(super) fn await_purchases(&mut self, node: NodeId) {
        let member = &self.members[&node];
        for id in Vec::from_iter(member.unanswered.difference(&member.unacknowledged).copied()) {
            self.send_command(node, Command::AwaitPurchase(create_submission_id(id)));
        }
    }

    /// Stops each customer that has given notice, once it has the results of its purchases. It has no group to tell.
    pub(super) fn release_customers(&mut self) {
        for node in self.select_nodes(|member| member.is_light && member.unanswered.is_empty()) {
            if let Presence::Stopping { kind, is_permanent } = self.members[&node].presence {
                self.remove_member(node, kind, is_permanent);
            }
        }
    }
}
