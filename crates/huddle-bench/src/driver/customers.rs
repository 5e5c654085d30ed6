//! A stall's customers that hold no ledger. Each scans the stall's code, and pays from a ticket.

use std::sync::{Arc, LazyLock};

use huddle_engine::{EntryResult, SubmissionId, SubmissionState, SubmissionView};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::{CustomerCode, Instant, PublicKey, SaleResult};

use super::agenda::Action;
use super::group::{Group, Stage};
use super::matcher::FinalReport;
use super::member::{Funding, Presence};
use super::observation::UNKNOWN_NODE;
use super::submission::create_submission_id;
use crate::backend::{Command, NodeId};
use crate::history::{Content, FinalTransfer, Payment, ReceiptClaim};
use crate::scenario::FaultKind;
use crate::sim::CachingVerifier;

/// The receipts of one stall share their certificates, and often their shares.
static RECEIPT_VERIFIER: LazyLock<CachingVerifier> = LazyLock::new(CachingVerifier::default);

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

    pub(super) fn handle_receipt(
        &mut self,
        time: Instant,
        node: NodeId,
        id: &SubmissionId,
        file: Result<String, String>,
    ) {
        let Ok(id) = id.as_str().parse() else { return };
        let claim = file.and_then(|file| self.read_receipt(&file));
        self.add_record(time, node, Content::Receipt { id, claim });
    }

    /// Verifies the receipt `file` for this stall, and names its parties.
    fn read_receipt(&self, file: &str) -> Result<ReceiptClaim, String> {
        let genesis = &self.get_invite().expect("the founder has an invite").genesis;
        let proof = verify_proof_file(file.as_bytes(), Some(genesis.compute_group_id()), &*RECEIPT_VERIFIER);
        let Proof::SaleReceipt(verified) = proof.map_err(|error| error.to_string())? else {
            return Err("it is another kind of proof".to_owned());
        };
        let (position, result) = match verified.result {
            SaleResult::Applied { position, .. } | SaleResult::Repeated { position, rejection: None } => {
                (position, EntryResult::Applied)
            }
            SaleResult::Rejected { position, .. } | SaleResult::Repeated { position, .. } => {
                (position, EntryResult::Rejected)
            }
            SaleResult::NeverOrdered | SaleResult::SourceClosed => return Err("it names no position".to_owned()),
        };
        let find_node = |key: &PublicKey| self.nodes_by_key.get(key).copied().unwrap_or(UNKNOWN_NODE);
        let terms = &verified.receipt.request.terms;
        let (payer, payee) = (find_node(terms.draws[0].source.get_key()), find_node(&genesis.founder));
        Ok(ReceiptClaim {
            transfer: FinalTransfer { position, result, payment: Payment { payer, payee, amount: terms.get_amount() } },
            voters: verified.receipt.get_voters().as_slice().iter().map(find_node).collect(),
            signers: verified.list_signers().iter().map(find_node).collect(),
        })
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
