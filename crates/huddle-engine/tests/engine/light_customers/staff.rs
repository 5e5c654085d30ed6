//! What the staff hold and show of their customers' purchases.

mod outages;

use std::time::Duration;

use huddle_engine::{AccountLabel, Engine, EntryView, PageQuery, Phase, Request};
use huddle_ledger::{Proof, VerifiedSaleReceipt, VerifiedStatement, verify_proof_file};
use huddle_store::MemoryDisk;
use huddle_types::{BearerTicket, Currency, DirectVerifier, Hash, KeySeed, PurchaseTag, SaleRequest, SaleResult};

use super::{Output, Stall, get_operator_key, issue_ticket};

impl Stall {
    fn list_sales(&self, index: usize) -> Vec<EntryView> {
        let query = PageQuery { cursor: 0, limit: 1000, is_descending: false };
        self.network.devices[index].engine.read_sales(query).unwrap().entries
    }

    /// Returns the verified statement of device `index`, and the number of sales that it says are missing.
    fn export_statement(&mut self, index: usize) -> (VerifiedStatement, u64) {
        let view = self.network.devices[index].engine.export_statement(self.network.now).unwrap();
        assert_eq!(view.balances[0].owed_by_issuer as i64, view.balances[0].balance);
        match verify_proof_file(view.file.as_bytes(), None, &DirectVerifier).unwrap() {
            Proof::Statement(statement) => (*statement, view.missing_sale_count),
            other => panic!("expected a statement, got {other}"),
        }
    }

    fn submit_refund(&mut self, index: usize, id: &str, position: u64, amount: Option<u64>) {
        let request = Request::Refund { position, amount, reference: "cold".to_owned() };
        self.network.devices[index].engine.submit(self.network.now, id.parse().unwrap(), request).unwrap();
    }
}

#[test]
fn every_staff_device_lists_a_sale_and_its_refunds_by_any_of_them() {
    let mut stall = Stall::open(3);
    stall.complete_purchase(0, 450);
    let position = stall.list_sales(0)[0].position;
    stall.run_for(Duration::from_secs(2));
    stall.submit_refund(1, "part", position, Some(100));
    stall.submit_refund(1, "rest", position, None);
    stall.run_for(Duration::from_secs(5));
    assert_eq!(stall.get_takings(), 0);
    for index in 0..3 {
        let [sale, part, rest] = &stall.list_sales(index)[..] else { panic!("device {index} lists other sales") };
        let customer = sale.account.clone().unwrap();
        assert_eq!((customer.id, customer.key), (AccountLabel::NO_ACCOUNT, Some(issue_ticket(0).ticket.key)));
        assert_eq!((sale.amount, sale.refunded_amount), (Some(450), Some(450)));
        for (refund, amount) in [(part, 100), (rest, 350)] {
            assert_eq!((refund.amount, refund.refunded_position), (Some(amount), Some(position)));
            assert_eq!((&refund.order_number, &refund.counterparty), (&sale.order_number, &sale.account));
        }
    }
    let request = Request::Refund { position, amount: Some(1), reference: String::new() };
    assert!(stall.network.devices[0].engine.submit(stall.network.now, "more".parse().unwrap(), request).is_err());
}

#[test]
fn restarted_till_keeps_the_index_below_and_above_its_checkpoint() {
    let mut stall = Stall::open(1);
    let certified = stall.complete_purchase(0, 100);
    stall.export_statement(0);
    stall.run_for(Duration::from_secs(5));
    let uncertified = stall.complete_purchase(1, 200);
    stall.restart_till(stall.network.devices[0].disk.create_copy());
    for request in [certified, uncertified] {
        stall.start_visit();
        stall.submit_request(&request);
        assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
    }
    let (statement, missing_count) = stall.export_statement(0);
    assert!(
        statement.certificate().is_some_and(|each| (1..statement.log().length()).contains(&each.checkpoint.log_length))
    );
    assert_eq!((stall.get_takings(), statement.list_proven_sales().len(), missing_count), (300, 2, 0));
}

#[test]
fn voter_that_skips_sales_with_a_checkpoint_refuses_their_offsets_and_completes_its_statement() {
    let mut stall = Stall::open(4);
    stall.absent = vec![3];
    (0..120).for_each(|index| drop(stall.complete_purchase(index, 100)));
    stall.run_for(Duration::from_secs(60));
    stall.absent.clear();
    let length = stall.network.devices[0].engine.get_log_head().length;
    stall.wait_for(|stall| (stall.network.devices[3].engine.get_log_head().length >= length).then_some(()));
    let (statement, missing_count) = stall.export_statement(3);
    assert!(missing_count > 0, "the device has installed no checkpoint");
    assert_eq!(statement.list_proven_sales().len() as u64 + missing_count, 120);

    stall.run_for(Duration::from_secs(30));
    assert_eq!(stall.network.devices[3].engine.get_phase(), Phase::Voting);
    // Every quorum now needs its share.
    stall.absent = vec![0];
    let overlapping = stall.sign_request(&issue_ticket(60), 200, 50, 100);
    stall.submit_request(&overlapping);
    let Output::Answered { receipt, .. } = stall.wait_for(|stall| stall.outputs.pop()) else { panic!() };
    let result = VerifiedSaleReceipt::verify(*receipt, &DirectVerifier).unwrap().result;
    assert!(matches!(result, SaleResult::Rejected { reason: huddle_types::Rejection::DrawOverlap, .. }), "{result:?}");
    let (statement, missing_count) = stall.export_statement(3);
    assert_eq!((statement.list_proven_sales().len(), missing_count), (120, 0));
}

/// Serves the new customers in `indices`, and returns the bytes that all devices have sent and the till has written.
fn measure_purchases(stall: &mut Stall, indices: std::ops::Range<u64>) -> [u64; 2] {
    let get_written_bytes = |stall: &Stall| stall.network.devices[0].disk.store.get_written_bytes();
    let (start_bytes, group) = (get_written_bytes(stall), stall.code.genesis.compute_group_id());
    stall.sent.clear();
    for index in indices {
        let seed = KeySeed(Hash::compute("ticket", &index).0);
        let ticket = BearerTicket::issue(Currency::default(), 5000, seed, &get_operator_key());
        let mut terms = stall.sign_request(&ticket, 0, 0, 450).terms;
        terms.tag = PurchaseTag(index.to_le_bytes());
        stall.submit_request(&SaleRequest::sign(&group, terms, [(&seed.to_secret_key(), ticket.ticket.to_source().1)]));
        assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
    }
    [stall.sent.iter().map(|(_, transmit)| transmit.payload.len() as u64).sum(), get_written_bytes(stall) - start_bytes]
}

#[test]
fn bytes_of_a_purchase_do_not_grow_with_the_earlier_customers() {
    let mut stall = Stall::open(1);
    let [first, _, last] = [0..1000, 1000..3000, 3000..4000].map(|indices| measure_purchases(&mut stall, indices));
    assert!(first.iter().zip(last).all(|(first, last)| 10 * last <= 11 * first), "{first:?} grew to {last:?}");
}

#[test]
fn staff_receipt_of_a_sale_verifies_before_and_after_a_checkpoint() {
    let mut stall = Stall::open(1);
    stall.complete_purchase(0, 450);
    for _ in 0..2 {
        let position = stall.list_sales(0)[0].position;
        let file = stall.network.devices[0].engine.export_receipt(stall.network.now, position).unwrap();
        let finding = verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap().to_string();
        assert!(finding.contains("purchase of 4.50 EUR") && finding.contains("applied"), "{finding}");
        stall.run_for(Duration::from_secs(5));
    }
}

#[test]
fn printed_code_pays_after_fifty_changes_of_staff() {
    let mut stall = Stall::open(4);
    stall.complete_purchase(0, 450);
    for index in 0..50 {
        let network = &mut stall.network;
        let invite = network.devices[index + 3].engine.create_invite(network.now).unwrap();
        network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
        network.wait_for_phase(index + 4, Phase::Voting);
        network.devices[index].engine.leave(network.now).unwrap();
        network.wait_for_phase(index, Phase::Left);
    }
    let request = stall.sign_request(&issue_ticket(1), 1, 0, 100);
    stall.submit_request(&request);
    stall.run_for(Duration::from_secs(30));
    assert!(stall.outputs.iter().any(|output| matches!(output, Output::Answered { .. })), "bug 2602");
}
