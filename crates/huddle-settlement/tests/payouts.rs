//! Payout batches over cumulative settlements.

use std::collections::BTreeMap;

use huddle_ledger::VerifiedStatement;
use huddle_ledger::sale_testing::{TestSource, create_stall_genesis, derive_operator_key, issue_operator_ticket};
use huddle_ledger::testing::{FOUNDER, TestGroup};
use huddle_settlement::{
    CommissionRate, PayeeKind, PayoutError, PayoutJournal, PayoutOptions, Terms, list_ticket_uses, settle,
};
use huddle_types::{Amount, DirectVerifier, Operation, Position, SaleRefund};
use proptest::prelude::*;

const VALUE: Amount = 10_000;

fn create_terms() -> Terms {
    Terms { issuer: Some(derive_operator_key().get_public_key()), ..Terms::default() }
}

fn export_statement(stall: &mut TestGroup) -> VerifiedStatement {
    stall.export_sales_statement(..).verify(&DirectVerifier).unwrap()
}

fn refund_sale(stall: &mut TestGroup, position: Position, amount: Amount) {
    let refund = SaleRefund { position, amount, memo: Default::default() };
    stall.submit_operation(FOUNDER, Operation::SaleRefund(refund)).unwrap();
}

/// Appends the batch for `statements`, if it is new, and returns its payments by payee name.
fn pay_batch(
    journal: &mut PayoutJournal,
    statements: Vec<VerifiedStatement>,
    options: &PayoutOptions,
) -> BTreeMap<String, i128> {
    let settlement = settle(statements, &create_terms());
    let Some(batch) = journal.plan_batch(&settlement, &create_terms(), options).unwrap() else {
        return BTreeMap::new();
    };
    let payments = batch.lines.iter().map(|line| (line.name.to_string(), line.compute_payment())).collect();
    journal.append_batch(batch).unwrap();
    assert_eq!(journal.plan_batch(&settlement, &create_terms(), options), Ok(None));
    payments
}

#[test]
fn entitlement_that_falls_and_recovers_is_paid_once() {
    let (mut stall, ticket) = (TestGroup::new(create_stall_genesis(0, 0)), TestSource::issue_ticket(0, VALUE));
    let (mut journal, options) = (PayoutJournal::default(), PayoutOptions::default());
    let (position, _) = stall.sell(&ticket, 0..100);
    assert_eq!(pay_batch(&mut journal, vec![export_statement(&mut stall)], &options)["vendor-0"], 100);
    refund_sale(&mut stall, position, 40);
    assert_eq!(pay_batch(&mut journal, vec![export_statement(&mut stall)], &options)["vendor-0"], 0);
    assert_eq!(journal.batches()[1].lines[0].compute_overpayment(), 40);
    stall.sell(&ticket, 100..145);
    assert_eq!(pay_batch(&mut journal, vec![export_statement(&mut stall)], &options)["vendor-0"], 5);
}

#[test]
fn omitted_or_shortened_log_and_broken_chain_are_refused() {
    let (mut stall, ticket) = (TestGroup::new(create_stall_genesis(0, 0)), TestSource::issue_ticket(0, VALUE));
    let (mut journal, options) = (PayoutJournal::default(), PayoutOptions::default());
    let early = export_statement(&mut stall);
    stall.sell(&ticket, 0..100);
    pay_batch(&mut journal, vec![export_statement(&mut stall)], &options);
    for statements in [vec![], vec![early]] {
        let result = journal.plan_batch(&settle(statements, &create_terms()), &create_terms(), &options);
        assert!(matches!(result, Err(PayoutError::ShorterLog { .. })), "{result:?}");
    }
    assert_eq!(journal.append_batch(journal.batches()[0].clone()), Err(PayoutError::BrokenChain));
}

/// Bug 1475.
#[test]
fn omitted_receipt_is_refused() {
    let (mut stall, ticket) = (TestGroup::new(create_stall_genesis(0, 0)), TestSource::issue_ticket(0, VALUE));
    let (mut journal, options) = (PayoutJournal::default(), PayoutOptions::default());
    stall.sell(&ticket, 0..100);
    let statement = export_statement(&mut stall);
    let (_, request) = stall.sell(&ticket, 100..700);
    let receipt = stall.sign_sale_receipt(&request, stall.ledger.find_sale_result(&request.terms).unwrap());
    let receipt = huddle_ledger::VerifiedSaleReceipt::verify(receipt, &DirectVerifier).unwrap().into_statement();
    assert_eq!(pay_batch(&mut journal, vec![statement.clone(), receipt], &options)["vendor-0"], 700);
    let result = journal.plan_batch(&settle(vec![statement], &create_terms()), &create_terms(), &options);
    assert_eq!(result, Err(PayoutError::MissingReceipt(*stall.ledger.group())));
}

#[test]
fn registered_stall_is_paid_nightly_and_leftovers_only_in_a_final_batch() {
    let mut genesis = create_stall_genesis(0, 0);
    genesis.extension.vendor = None;
    let mut stall = TestGroup::new(genesis);
    stall.sell(&TestSource::issue_ticket(0, VALUE), 0..100);
    let terms = Terms { registered_groups: [*stall.ledger.group()].into(), ..create_terms() };
    let plan_payments = |stall: &mut TestGroup, is_final| {
        let options = PayoutOptions { is_final, commission_rate: "10".parse().ok(), ..PayoutOptions::default() };
        let batch =
            PayoutJournal::default().plan_batch(&settle(vec![export_statement(stall)], &terms), &terms, &options)?;
        Ok(Vec::from_iter(batch.unwrap().lines.iter().map(|line| (line.payee.kind, line.compute_payment()))))
    };
    assert_eq!(plan_payments(&mut stall, false), Ok(vec![(PayeeKind::Stall, 90)]));
    assert_eq!(plan_payments(&mut stall, true), Err(PayoutError::NotFinal));
    stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    assert_eq!(plan_payments(&mut stall, true), Ok(vec![(PayeeKind::Stall, 90), (PayeeKind::Ticket, 9900)]));
}

/// Release 0.5 recorded no registration, paid a founder's stalls in one line, and recorded the logs of strangers too.
#[test]
fn batch_of_release_0_5_is_continued() {
    let mut stalls = [0, 1, 2].map(|index| {
        let mut genesis = create_stall_genesis(0, index);
        genesis.extension.vendor = None;
        TestGroup::new(genesis)
    });
    let (ids, ticket) = (stalls.each_ref().map(|stall| *stall.ledger.group()), TestSource::issue_ticket(0, VALUE));
    stalls[0].sell(&ticket, 0..100);
    stalls[1].sell(&ticket, 100..300);
    stalls[2].join_by_invite();
    let terms = Terms { registered_groups: [ids[0], ids[1]].into(), ..create_terms() };
    let plan_batch = |journal: &PayoutJournal, stalls: &mut [TestGroup], terms: &Terms| {
        let settlement = settle(stalls.iter_mut().map(export_statement).collect(), terms);
        journal.plan_batch(&settlement, terms, &PayoutOptions::default())
    };
    let mut journal = PayoutJournal::default();
    let mut batch = plan_batch(&journal, &mut stalls, &terms).unwrap().unwrap();
    batch.lines.truncate(1);
    (batch.lines[0].payee.group, batch.lines[0].owed) = (None, 300);
    batch.registered_groups.clear();
    batch.log_lengths.insert(ids[2], 1);
    journal.append_batch(batch).unwrap();
    assert_eq!(plan_batch(&journal, &mut stalls, &terms), Ok(None));

    stalls[1].sell(&ticket, 300..340);
    stalls[2].sell(&ticket, 340..341);
    let other_terms = Terms { registered_groups: [huddle_types::GroupId([7; 32])].into(), ..create_terms() };
    assert!(matches!(plan_batch(&journal, &mut stalls, &other_terms), Err(PayoutError::UnregisteredStall(_))));
    let lines = plan_batch(&journal, &mut stalls, &terms).unwrap().unwrap().lines;
    let payments = BTreeMap::from_iter(lines.iter().map(|line| (line.payee.group, line.compute_payment())));
    assert_eq!(payments, [(Some(ids[0]), 0), (Some(ids[1]), 40)].into());
}

/// Bug 2816. Release 0.5 recorded a stall's rate under its founder's key.
#[test]
fn rate_of_release_0_5_stays_with_the_stall_that_had_it() {
    let (ticket, mut statements, mut terms) = (TestSource::issue_ticket(0, VALUE), Vec::new(), create_terms());
    let mut journal = PayoutJournal::default();
    for index in [0, 1] {
        let mut genesis = create_stall_genesis(0, index.into());
        genesis.extension.vendor = None;
        let (founder, mut stall) = (genesis.founder, TestGroup::new(genesis));
        stall.sell(&ticket, index * 1000..(index + 1) * 1000);
        statements.push(export_statement(&mut stall));
        terms.registered_groups.insert(*stall.ledger.group());
        let settlement = settle(statements.clone(), &terms);
        let mut batch = journal.plan_batch(&settlement, &terms, &PayoutOptions::default()).unwrap().unwrap();
        if index == 1 {
            assert_eq!(batch.lines.iter().map(|line| line.commission).sum::<i128>(), 100);
            return;
        }
        let rate: CommissionRate = "10".parse().unwrap();
        (batch.lines[0].payee.group, batch.lines[0].commission) = (None, 100);
        (batch.own_rates, batch.registered_groups) = ([(founder, rate)].into(), Default::default());
        journal.append_batch(batch).unwrap();
        let own_rates = [(huddle_types::PublicKey(stall.ledger.group().0), rate)].into();
        assert_eq!(
            journal.plan_batch(&settlement, &terms, &PayoutOptions { own_rates, ..Default::default() }),
            Ok(None)
        );
    }
}

#[test]
fn commission_rate_is_a_percentage() {
    for (text, expected) in
        [("2.5", "2.5"), ("2,50 %", "2.5"), ("0", "0"), ("100", "100"), ("10", "10"), ("0.0001", "0.0001")]
    {
        assert_eq!(text.parse::<CommissionRate>().unwrap().to_string(), expected);
    }
    for text in ["", "-1", "+1", "100.01", "1.23456", "1e1", ".", "1.2.3", "99999999999"] {
        assert!(text.parse::<CommissionRate>().is_err(), "{text}");
    }
}

#[test]
fn lookup_lists_each_sale_of_a_ticket_once() {
    let mut stalls = [0, 1].map(|index| TestGroup::new(create_stall_genesis(index, 0)));
    let [ticket, other_ticket] = [0, 1].map(|index| TestSource::issue_ticket(index, VALUE));
    let (position, _) = stalls[0].sell(&ticket, 0..100);
    let early = export_statement(&mut stalls[0]);
    refund_sale(&mut stalls[0], position, 40);
    stalls[1].sell(&other_ticket, 0..7);
    stalls[1].sell(&ticket, 100..130);
    let statements = stalls.iter_mut().map(export_statement).chain([early]).collect();
    let uses = list_ticket_uses(statements, &issue_operator_ticket(0, VALUE).ticket.key);
    let mut actual =
        Vec::from_iter(uses.iter().map(|each| (each.name.as_str(), each.position, each.amount, each.refunded)));
    actual.sort();
    assert_eq!(actual, [("vendor-0", Some(0), 100, 40), ("vendor-1", Some(1), 30, 0)]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Each step sells or refunds at one of two stalls, and may be followed by a batch.
    #[test]
    fn total_paid_equals_the_highest_cumulative_entitlement(
        steps in prop::collection::vec((0..2usize, 1..300u64, any::<bool>(), any::<bool>()), 1..24),
        rate_hundredths in 0..2000i128,
    ) {
        let mut stalls = [0, 1].map(|index| TestGroup::new(create_stall_genesis(index, 0)));
        let (mut sales, mut takings, mut highest, mut paid) = ([vec![], vec![]], [0; 2], [0; 2], [0; 2]);
        let (ticket, mut offset, mut journal) = (TestSource::issue_ticket(0, VALUE), 0, PayoutJournal::default());
        let mut commission_rate = format!("{}.{:02}", rate_hundredths / 100, rate_hundredths % 100).parse().ok();
        for (index, amount, is_refund, is_night) in steps {
            if let Some((position, sold)) = sales[index].pop_if(|_| is_refund) {
                refund_sale(&mut stalls[index], position, amount.min(sold));
                takings[index] -= i128::from(amount.min(sold));
            } else {
                sales[index].push((stalls[index].sell(&ticket, offset..offset + amount).0, amount));
                (offset, takings[index]) = (offset + amount, takings[index] + i128::from(amount));
            }
            if !is_night {
                continue;
            }
            // Only the first batch names the rate.
            let options = PayoutOptions { commission_rate: commission_rate.take(), ..PayoutOptions::default() };
            let payments = pay_batch(&mut journal, stalls.iter_mut().map(export_statement).collect(), &options);
            for index in 0..2 {
                paid[index] += payments.get(&format!("vendor-{index}")).unwrap_or(&0);
                highest[index] = (takings[index] - takings[index] * rate_hundredths / 10_000).max(highest[index]);
            }
            prop_assert_eq!(paid, highest);
        }
    }
}
