//! Settlements of scripted groups against totals computed in the test.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, issue_ticket};
use huddle_ledger::{Proof, Receipt, Statement, VerifiedStatement};
use huddle_settlement::{Payment, Terms, TicketAmounts, WithholdingReason, read_statements, settle};
use huddle_types::{AccountId, BearerTicket, DirectVerifier, Genesis, Operation, TopUp};
use proptest::prelude::*;

/// The founder of every test group is also the operator.
fn create_terms() -> Terms {
    Terms { issuer: Some(derive_key(FOUNDER).get_public_key()), ..Terms::default() }
}

fn verify_statement(group: &TestGroup) -> VerifiedStatement {
    group.export_statement().verify(&DirectVerifier).unwrap()
}

fn close_group(group: &mut TestGroup) -> VerifiedStatement {
    group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    group.run_until_idle();
    verify_statement(group)
}

fn serve_customer(stall: &mut TestGroup, bearer: &BearerTicket, range: std::ops::Range<u64>) -> AccountId {
    let customer = stall.join_by_ticket(bearer).unwrap();
    stall.pay_from_ticket(customer, bearer, range.clone(), range.end - range.start).unwrap();
    customer
}

fn create_kitty(transfers: &[(u32, u32, u64)]) -> TestGroup {
    let mut kitty = TestGroup::with_voters(Genesis { credit_limit: 100_000, ..create_genesis(9) }, 6);
    for &(payer, payee, amount) in transfers.iter().filter(|(payer, payee, _)| payer != payee) {
        kitty.submit_operation(AccountId(payer), Operation::new_transfer(AccountId(payee), amount)).unwrap();
    }
    kitty
}

#[test]
fn festival_reconciles_with_duplicates_a_cheat_and_an_unclosed_group() {
    let [honest, cheat, late, unused] = [0, 1, 2, 3].map(|index| issue_ticket(index, 1000));
    let [mut first, mut second, mut unclosed] = [0, 1, 2].map(|index| TestGroup::new(create_genesis(index)));
    let refunded = serve_customer(&mut first, &honest, 0..300);
    first.certify_checkpoint();
    let older_copy = verify_statement(&first);
    first.submit_operation(FOUNDER, Operation::new_transfer(refunded, 40)).unwrap();
    serve_customer(&mut first, &cheat, 0..800);
    serve_customer(&mut second, &cheat, 100..700);
    second.deposit_amount(FOUNDER, 25).unwrap();
    serve_customer(&mut unclosed, &honest, 300..450);
    unclosed.certify_checkpoint();
    serve_customer(&mut unclosed, &late, 0..70);

    let [first, second] = [&mut first, &mut second].map(close_group);
    let mut statements = vec![older_copy, first.clone(), second, first, verify_statement(&unclosed)];
    let registered_groups = statements.iter().map(|statement| *statement.group()).collect();
    let terms = Terms {
        registered_groups,
        issued_tickets: vec![unused.ticket, honest.ticket, late.ticket, cheat.ticket.clone()],
        ..create_terms()
    };
    let settlement = settle(statements.clone(), &terms);
    statements.reverse();
    assert_eq!(settle(statements, &terms), settlement);
    assert!(serde_json::to_string(&settlement).is_ok());

    let [issuer] = &settlement.currencies[..] else { panic!("expected one issuer") };
    let expected = TicketAmounts {
        value: 4000,
        drawn: 1850,
        reserved: 70,
        reissued: 0,
        leftover: 550 + 930 + 1000,
        overdraft: 400,
    };
    assert_eq!((issuer.totals.owed, issuer.totals.deposited, issuer.totals.tickets), (1875, 25, expected));
    let mut payouts: Vec<_> = issuer.payouts.iter().map(|each| (each.amount, each.unclosed_amount, each.key)).collect();
    payouts.sort();
    assert_eq!(payouts, [(40, 0, derive_key(refunded).get_public_key()), (1835, 150, issuer.issuer)]);
    let proofs: Vec<_> = issuer.tickets.iter().filter_map(|ticket| ticket.proof.as_ref()).collect();
    assert!(matches!(proofs[..], [proof] if proof.ticket == cheat.ticket && proof.verify(&DirectVerifier)));
    let mut groups: Vec<_> = settlement
        .groups
        .iter()
        .map(|each| (each.is_closed, each.double_drawn, each.accounts[0].uncertified_change))
        .collect();
    groups.sort();
    assert_eq!(groups, [(false, 0, 70), (true, 600, 0), (true, 600, 0)]);
}

#[test]
fn money_of_a_self_appointed_issuer_stays_separate() {
    let impostor = derive_key(AccountId(7));
    let mut fake = TestGroup::new(Genesis { issuer: impostor.get_public_key(), ..create_genesis(0) });
    let top_up = TopUp::issue(*fake.ledger.group(), fake.get_account(FOUNDER).key, 9999, 1, &impostor);
    fake.submit_operation(FOUNDER, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
    let colluders = close_group(&mut create_kitty(&[(1, 2, 50_000)]));
    let settlement = settle(vec![close_group(&mut fake), colluders], &create_terms());
    let [book] = &settlement.currencies[..] else { panic!("expected one currency") };
    assert_eq!((Some(book.issuer), book.totals.owed, book.payouts.len()), (create_terms().issuer, 0, 0));
}

#[test]
fn colluders_gain_nothing_by_drawing_one_ticket_in_groups_of_their_own() {
    let (cheat, mut stall) = (issue_ticket(0, 1000), TestGroup::new(create_genesis(0)));
    serve_customer(&mut stall, &cheat, 0..1000);
    let terms = Terms { registered_groups: [*stall.ledger.group()].into(), ..create_terms() };
    let mut statements = vec![close_group(&mut stall)];
    for index in 1..=5 {
        let mut group = TestGroup::new(create_genesis(index));
        let bystander = group.join_by_invite();
        group.deposit_amount(bystander, 7).unwrap();
        let customer = group.join_by_ticket(&cheat).unwrap();
        group.pay_from_ticket(customer, &cheat, 0..1000, 600).unwrap();
        statements.push(close_group(&mut group));
    }
    let settlement = settle(statements.clone(), &terms);
    let totals = settlement.currencies[0].totals;
    assert_eq!((totals.owed, totals.disputed, totals.tickets.drawn), (1000, 0, 1000));
    let reasons: Vec<_> = settlement.withheld_groups.into_iter().map(|group| group.reason).collect();
    assert_eq!(reasons, vec![WithholdingReason::Unregistered("10.00 EUR".to_owned()); 5]);

    let book = &settle(statements, &create_terms()).currencies[0];
    assert_eq!((book.totals.owed, book.totals.disputed, book.totals.tickets.drawn), (35, 6000, 6000));
    let mut payouts: Vec<_> = book.payouts.iter().map(|payout| (payout.amount, payout.disputed)).collect();
    payouts.sort();
    assert_eq!(payouts, [(0, 2000), (0, 4000), (35, 0)]);
}

#[test]
fn holders_statement_clears_it_and_charges_the_vendor_that_uses_a_rejected_draw() {
    let bearer = issue_ticket(0, 5000);
    let [mut tacos, mut beer] = [0, 1].map(|index| TestGroup::new(create_genesis(index)));
    let customer = serve_customer(&mut tacos, &bearer, 0..500);
    let mut rewritten = tacos.clone();
    tacos.pay_from_ticket(customer, &bearer, 0..3500, 3001).unwrap_err();
    tacos.certify_checkpoint();
    serve_customer(&mut beer, &bearer, 3500..8000);

    // The vendor's log is longer and later, so no pair of certificates shows the rewrite.
    rewritten.pay_from_ticket(customer, &bearer, 0..3500, 3000).unwrap();
    // With one more entry of the holder, settlement takes the account from the vendor's log.
    rewritten.submit_operation(customer, Operation::Leave).unwrap();
    (0..20).for_each(|_| drop(rewritten.run_block()));
    let mut statements = vec![close_group(&mut rewritten), close_group(&mut beer)];
    let registered_groups = statements.iter().map(|statement| *statement.group()).collect();
    let terms = Terms { registered_groups, ..create_terms() };
    let totals = settle(statements.clone(), &terms).currencies[0].totals;
    assert_eq!((totals.owed, totals.tickets.overdraft), (8000, 3000));

    statements.push(tacos.export_statement().sign(&derive_key(customer)).verify(&DirectVerifier).unwrap());
    let settlement = settle(statements, &terms);
    let book = &settlement.currencies[0];
    assert_eq!(book.tickets[0].amounts, TicketAmounts { value: 5000, drawn: 5000, ..TicketAmounts::default() });
    let charged: Vec<_> = settlement.groups.iter().filter(|group| group.charged_back > 0).collect();
    assert_eq!((charged[0].group, charged[0].charged_back), (*tacos.ledger.group(), 3000));
    assert_eq!((book.totals.owed, book.totals.disputed, &book.tickets[0].proof), (5000, 0, &None));
}

#[test]
fn holder_cannot_charge_the_vendor_for_a_purchase_that_it_repeated() {
    let (mut stall, bearer) = (TestGroup::new(create_genesis(0)), issue_ticket(0, 5000));
    let customer = serve_customer(&mut stall, &bearer, 0..500);
    stall.pay_from_ticket(customer, &bearer, 0..500, 500).unwrap_err();
    stall.pay_from_ticket(customer, &bearer, 0..3500, 3001).unwrap_err();
    stall.certify_checkpoint();
    let evidence = verify_statement(&stall);
    stall.pay_from_ticket(customer, &bearer, 3500..6500, 3000).unwrap();
    let settlement = settle(vec![evidence, close_group(&mut stall)], &create_terms());
    assert_eq!((settlement.currencies[0].totals.owed, settlement.groups[0].charged_back), (3500, 0));
}

#[test]
fn offsets_beyond_the_value_are_disputed_unless_value_came_back() {
    let bearer = issue_ticket(0, 1000);
    let [mut first, mut second] = [0, 1].map(|index| TestGroup::new(create_genesis(index)));
    serve_customer(&mut first, &bearer, 0..1000);
    serve_customer(&mut second, &bearer, 1000..1400);
    let settlement = settle(vec![close_group(&mut first), close_group(&mut second)], &create_terms());
    let totals = settlement.currencies[0].totals;
    assert_eq!((totals.owed, totals.disputed, totals.tickets.overdraft), (600, 800, 400));
}

#[test]
fn withholds_a_look_alike_stall_and_reserves_its_draws() {
    let [mut genuine, mut look_alike] = [0, 1].map(|index| TestGroup::new(create_genesis(index)));
    serve_customer(&mut genuine, &issue_ticket(0, 100), 0..60);
    serve_customer(&mut look_alike, &issue_ticket(1, 100), 0..30);
    let terms = Terms { registered_groups: [*genuine.ledger.group()].into(), ..create_terms() };
    let settlement = settle(vec![close_group(&mut genuine), close_group(&mut look_alike)], &terms);
    assert_eq!(Vec::from_iter(settlement.withheld_groups.iter().map(|each| each.group)), [*look_alike.ledger.group()]);
    let totals = settlement.currencies[0].totals;
    assert_eq!((totals.owed, totals.tickets.reserved, totals.tickets.leftover), (60, 30, 110));
}

#[test]
fn reports_a_registered_stall_with_no_statement() {
    let terms = Terms { registered_groups: [create_genesis(0).compute_group_id()].into(), ..create_terms() };
    assert_eq!(settle(Vec::new(), &terms).withheld_groups[0].reason, WithholdingReason::NoStatement);
}

#[test]
fn copies_with_partial_archives_complete_each_other() {
    let mut stall = TestGroup::new(create_genesis(0));
    for index in 0..130 {
        serve_customer(&mut stall, &issue_ticket(index, 10), 0..10);
        stall.run_block();
    }
    close_group(&mut stall);
    let [even, odd] = [0, 1].map(|parity| {
        let (genesis, bytes) = (stall.ledger.genesis(), &stall.snapshots.last().unwrap().bytes);
        let archived: Vec<_> = stall.list_archived_accounts().into_iter().skip(parity).step_by(2).collect();
        let chain = stall.select_chain(&genesis.get_initial_roster());
        Statement::new(genesis.clone(), chain, bytes, &archived).unwrap().verify(&DirectVerifier).unwrap()
    });
    let partial = settle(vec![even.clone()], &create_terms());
    assert_eq!(partial.withheld_groups[0].reason, WithholdingReason::MissingAccounts(16));
    assert_eq!(partial.currencies[0].totals.owed, 1300 - 160);
    assert_eq!(settle(vec![even, odd], &create_terms()).currencies[0].totals.owed, 1300);
}

#[test]
fn equal_debts_and_claims_are_paired() {
    let mut kitty = create_kitty(&[(0, 1, 60), (2, 3, 50), (4, 3, 40)]);
    let expected = [(0, 1, 60), (2, 3, 50), (4, 3, 40)].map(|(payer, payee, amount)| Payment {
        payer: AccountId(payer),
        payee: AccountId(payee),
        amount,
    });
    assert_eq!(settle(vec![close_group(&mut kitty)], &create_terms()).groups[0].payments, expected);
}

#[test]
fn reports_each_unusable_file_and_keeps_the_rest() {
    let mut kitty = create_kitty(&[]);
    close_group(&mut kitty);
    let statement = Proof::Statement(Box::new(kitty.export_statement())).to_json();
    let receipt = Proof::Receipt(Box::new(Receipt::remove_statement(kitty.export_receipt(0)).unwrap())).to_json();
    let directory = tempfile::tempdir().unwrap();
    let paths = ["valid", "truncated", "receipt", "missing"].map(|name| directory.path().join(name));
    for (path, content) in paths.iter().zip([&statement, &statement[..100], &receipt]) {
        std::fs::write(path, content).unwrap();
    }
    let (sender, receiver) = std::sync::mpsc::channel();
    let (statements, refused) = read_statements(&paths, || sender.send(()).unwrap());
    assert_eq!((statements.len(), receiver.try_iter().count()), (1, 4));
    assert_eq!(refused.into_iter().map(|file| file.path).collect::<Vec<_>>(), paths[1..]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn payouts_and_payments_clear_every_balance(
        transfers in prop::collection::vec((0..6u32, 0..6u32, 1..20u64), 0..20),
        deposits in prop::collection::vec((0..6u32, 1..20u64), 0..4),
        has_operator in any::<bool>(),
    ) {
        let mut kitty = create_kitty(&transfers);
        deposits.iter().for_each(|&(payee, amount)| kitty.deposit_amount(AccountId(payee), amount).unwrap());
        let terms = if has_operator { create_terms() } else { Terms::default() };
        let settlement = settle(vec![close_group(&mut kitty)], &terms);
        let (group, deposited) = (&settlement.groups[0], deposits.iter().map(|&(_, amount)| amount as i64).sum::<i64>());
        let owed = settlement.currencies.iter().map(|book| book.totals.owed as i64).sum::<i64>();
        prop_assert_eq!(owed, if has_operator { deposited } else { 0 });
        let mut remaining: Vec<i64> = group.accounts.iter().map(|each| each.balance - each.owed_by_issuer as i64).collect();
        remaining[0] -= deposited - owed;
        for payment in &group.payments {
            remaining[payment.payer.0 as usize] += payment.amount as i64;
            remaining[payment.payee.0 as usize] -= payment.amount as i64;
        }
        prop_assert_eq!(remaining, [0; 6]);
        prop_assert!(group.payments.len() < 6);
    }
}
