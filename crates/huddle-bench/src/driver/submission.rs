//! The clients: they submit, and retry under the same id until the node acknowledges.

use std::sync::atomic::Ordering;
use std::time::Duration;

use huddle_engine::{EntryView, Phase, Request, SubmissionId};
use huddle_types::{Instant, TopUp};

use super::group::Group;
use super::member::{Funding, Presence};
use crate::backend::{Command, NodeId, TransferId};
use crate::history::{Content, Payment};

const TOP_UP_ID: &str = "top-up";
/// Every top-up has the same series, so the ledger rejects one that is submitted again after a disk fault.
const TOP_UP_SERIES: u64 = 1;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRIES_PER_INTERVAL: usize = 64;

pub(super) fn create_submission_id(text: impl ToString) -> SubmissionId {
    text.to_string().parse().expect("the driver's submission ids are short and alphanumeric")
}

impl Group {
    /// Submits a transfer now, which the history records and the checker follows.
    pub fn submit_transfer(&mut self, payment: Payment) -> TransferId {
        self.start_transfer(payment, false)
    }

    pub(super) fn start_transfer(&mut self, payment: Payment, is_first: bool) -> TransferId {
        let id = TransferId(self.id_counters.transfer.fetch_add(1, Ordering::Relaxed));
        self.matcher.insert_submission(id, payment);
        self.add_record(self.now, payment.payer, Content::Submit { id, payment, is_first });
        let request = self.build_request(payment);
        let payer = self.get_member_mut(payment.payer);
        payer.unacknowledged.insert(id);
        payer.unanswered.extend(payer.is_light.then_some(id));
        if payer.funding == Funding::Submitted {
            payer.retry_queue.push_back((create_submission_id(id), request));
        } else {
            self.send_command(payment.payer, Command::Submit(create_submission_id(id), request));
        }
        id
    }

    fn build_request(&self, payment: Payment) -> Request {
        let (payee, amount, reference) = (self.get_key(payment.payee), payment.amount, String::new());
        match self.members[&payment.payer].is_light {
            true => Request::Purchase { payee, amount, reference, ticket: None, timeout_s: None },
            false => Request::Transfer { payee, amount, reference },
        }
    }

    /// Returns the payment from which [`Self::build_request`] has made the `request` of `payer`.
    pub(super) fn find_payment(&self, payer: NodeId, request: &Request) -> Option<Payment> {
        let (&Request::Transfer { payee, amount, .. } | &Request::Purchase { payee, amount, .. }) = request else {
            return None;
        };
        Some(Payment { payer, payee: *self.nodes_by_key.get(&payee)?, amount })
    }

    /// Repeats the acknowledged transfers of `payer` that are not final and may have failed or lapsed, to learn whether they have.
    pub(super) fn query_unresolved_transfers(&mut self, time: Instant, payer: NodeId, phase: Phase) {
        for (payment, id) in self.matcher.list_unmatched(payer) {
            let can_have_failed = phase == Phase::Dissolved || self.analysis.can_have_lapsed(id, time.0);
            if can_have_failed && self.analysis.is_pending(id) && !self.members[&payer].unacknowledged.contains(&id) {
                self.send_command(payer, Command::Submit(create_submission_id(id), self.build_request(payment)));
            }
        }
    }

    /// Submits the initial balance of `node`, unless it is final. Its transfers wait for the acknowledgement.
    pub(super) fn submit_top_up(&mut self, node: NodeId) {
        let amount = if self.is_stall() { 0 } else { self.scenario.group.initial_balance };
        let member = self.get_member_mut(node);
        if amount == 0 || member.funding == Funding::Final {
            member.funding = Funding::Final;
            return;
        }
        member.funding = Funding::Submitted;
        let group_id = member.invite.as_ref().expect("funding follows the invite").genesis.compute_group_id();
        let top_up = TopUp::issue(group_id, self.get_key(node), amount, TOP_UP_SERIES, &self.issuer);
        self.send_command(node, Command::Submit(create_submission_id(TOP_UP_ID), Request::TopUp { top_up }));
    }

    pub(super) fn handle_acknowledgement(&mut self, node: NodeId, id: &SubmissionId) {
        let member = self.get_member_mut(node);
        if let Ok(transfer_id) = id.as_str().parse() {
            member.unacknowledged.remove(&transfer_id);
        } else if id.as_str() == TOP_UP_ID && member.funding == Funding::Submitted {
            member.funding = Funding::Acknowledged;
        }
    }

    /// Counts the transfer that the `Void` `entry` of `payer` ended as refused for its reason.
    pub(super) fn handle_void(&mut self, time: Instant, payer: NodeId, entry: &EntryView) {
        let is_voided = |&(_, id): &(Payment, TransferId)| entry.submission_id == Some(create_submission_id(id));
        if let Some((payment, id)) = self.matcher.list_unmatched(payer).into_iter().find(is_voided) {
            let submission = (create_submission_id(id), self.build_request(payment));
            self.handle_refusal(time, payer, submission, entry.reason.clone().unwrap_or_default());
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        time: Instant,
        node: NodeId,
        submission: (SubmissionId, Request),
        code: String,
    ) {
        let is_witness = |&(&each, _): &(&NodeId, _)| each == node || self.members[&node].is_light;
        let is_dissolved = code == "dissolved"
            && self.members.iter().filter(is_witness).any(|(_, member)| member.get_phase() == Some(Phase::Dissolved));
        if submission.0.as_str() == TOP_UP_ID && is_dissolved {
            return self.handle_acknowledgement(node, &submission.0);
        } else if submission.0.as_str() == TOP_UP_ID {
            return self.get_member_mut(node).retry_queue.push_front(submission);
        }
        let (Ok(id), Some(payment)) = (submission.0.as_str().parse(), self.find_payment(node, &submission.1)) else {
            return;
        };
        // The wait for a result has ended with the node's process.
        if code == "unreachable" && self.members[&node].is_light && !self.members[&node].unacknowledged.contains(&id) {
            return;
        }
        let can_lapse_early = self.members[&node].purchases_at_clock_step.contains(&id);
        let is_lapsed = code == "lapsed" && (can_lapse_early || self.analysis.can_have_lapsed(id, time.0));
        let is_permanent = is_dissolved
            || is_lapsed
            || code == "unknown_account" && self.members[&payment.payee].presence == Presence::Gone;
        self.add_record(time, node, Content::Refusal { id, code, is_permanent });
        let payer = self.get_member_mut(node);
        if is_permanent {
            payer.unacknowledged.remove(&id);
            payer.unanswered.remove(&id);
            self.matcher.remove_submission(id, payment);
        } else if payer.unacknowledged.contains(&id) {
            payer.retry_queue.push_back(submission);
        }
    }

    pub(super) fn retry_submissions(&mut self) {
        for (&node, member) in &mut self.members {
            if member.presence != Presence::Present || self.now < member.next_retry_time {
                continue;
            }
            for _ in 0..MAX_RETRIES_PER_INTERVAL {
                let is_ready =
                    |(id, _): &mut (SubmissionId, _)| member.funding != Funding::Submitted || id.as_str() == TOP_UP_ID;
                let Some((id, request)) = member.retry_queue.pop_front_if(is_ready) else { break };
                member.next_retry_time = self.now + RETRY_INTERVAL;
                self.commands.push((self.now, node, Command::Submit(id, request)));
            }
        }
    }

    /// Drops the retries of `node`, whose client loses its ids together with the disk.
    pub(super) fn abandon_submissions(&mut self, node: NodeId) {
        let member = self.get_member_mut(node);
        member.unacknowledged.clear();
        member.unanswered.clear();
        member.retry_queue.clear();
    }
}
