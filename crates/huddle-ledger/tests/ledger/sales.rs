//! Purchases of customers without an account.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use huddle_ledger::sale_testing::{TestSource, create_stall_genesis, derive_operator_key, issue_operator_ticket};
use huddle_ledger::testing::{FOUNDER, Input, TestGroup, create_genesis, derive_key};
use huddle_ledger::{Ledger, VerifiedSaleReceipt};
use huddle_types::{
    AccountId, Amount, DirectVerifier, Genesis, Item, Operation, Position, Price, Rejection, SaleRefund, SaleRequest,
    SaleResult, TicketRevocation, TopUp, VendorIdentity, codec,
};
use proptest::prelude::*;

fn create_stall() -> TestGroup {
    TestGroup::new(create_stall_genesis(0, 0))
}

fn issue_top_up(group: &TestGroup, account: AccountId, amount: Amount) -> (TopUp, TestSource) {
    let key = derive_key(account);
    let top_up = TopUp::issue(*group.ledger.group(), key.get_public_key(), amount, 7, &derive_operator_key());
    (top_up.clone(), TestSource::from_top_up(&top_up, key))
}

#[track_caller]
fn assert_rejected(group: &mut TestGroup, request: SaleRequest, reason: Rejection) {
    let position = group.log.len() as Position;
    assert_eq!(group.carry_sale(&request), Some(SaleResult::Rejected { position, reason }));
}

fn refund_sale(group: &mut TestGroup, sender: AccountId, position: Position, amount: Amount) -> Result<(), Rejection> {
    group.submit_operation(sender, Operation::SaleRefund(SaleRefund { position, amount, memo: Default::default() }))
}

#[test]
fn request_without_valid_signatures_has_no_effect() {
    let (mut group, ticket) = (create_stall(), TestSource::issue_ticket(0, 1000));
    let valid = group.sign_sale(&ticket, 0..100);
    let foreign = TestSource::from(&huddle_ledger::testing::issue_ticket(0, 1000));
    let mut altered = valid.clone();
    altered.terms.draws[0].amount = 99;
    let requests = [
        altered,
        valid.omit_grants(|_| true),
        group.sign_sale(&foreign, 0..100),
        group.sign_sale(&ticket, 3950..4050),
        group.sign_sale(&ticket, 5..5),
        group.sign_sale_with(0, &[], |_| {}),
        group.sign_sale_with(0, &[(&ticket, 0..1), (&ticket, 1..2)], |_| {}),
        TestGroup::new(create_stall_genesis(0, 1)).sign_sale(&ticket, 0..100),
    ];
    for (index, request) in requests.iter().enumerate() {
        assert_eq!((group.carry_sale(request), group.log.len()), (None, 0), "request {index}");
    }
    assert_eq!(group.carry_sale(&valid), Some(SaleResult::Applied { position: 0, refunded: 0 }));
    let abridged = group.ledger.abridge_request(&group.sign_sale(&ticket, 100..200));
    assert_eq!(abridged.authorizations[0].grant, None);
    assert_eq!(group.carry_sale(&abridged), Some(SaleResult::Applied { position: 1, refunded: 0 }));
}

#[test]
fn only_a_stall_that_restricts_ticket_value_accepts_requests() {
    let mut voting = Genesis { issuer: derive_operator_key().get_public_key(), ..create_genesis(0) };
    voting.extension.can_ticket_holders_vote = true;
    let mut group = TestGroup::new(voting);
    assert_eq!(group.carry_sale(&group.sign_sale(&TestSource::issue_ticket(0, 1000), 0..100)), None);
}

#[test]
fn front_running_a_tag_with_another_amount_does_not_answer_the_purchase() {
    let (mut group, [own, other]) = (create_stall(), [0, 1].map(|index| TestSource::issue_ticket(index, 1000)));
    group.carry_sale(&group.sign_sale_with(5, &[(&other, 0..1)], |_| {}));
    let request = group.sign_sale_with(5, &[(&own, 0..450)], |_| {});
    assert_eq!(group.carry_sale(&request), Some(SaleResult::Applied { position: 1, refunded: 0 }));
}

#[test]
fn blocks_price_codes_and_the_draw_limit_apply() {
    let (mut group, ticket) = (create_stall(), TestSource::issue_ticket(0, 50_000));
    let request = group.sign_sale(&ticket, 0..10_001);
    assert_rejected(&mut group, request, Rejection::DrawLimitExceeded);

    let reference = Price::new(100, 1, 0).reference;
    let [first, second] = [0, 1].map(|index| {
        group.sign_sale_with(10 + index, &[(&ticket, 100 * index..100 * index + 100)], |terms| {
            terms.memo = reference.clone();
        })
    });
    assert!(matches!(group.carry_sale(&first), Some(SaleResult::Applied { .. })));
    assert_rejected(&mut group, second, Rejection::PriceCodePaid);

    let revocation = TicketRevocation::sign(*ticket.source.get_key(), &derive_operator_key());
    group.carry_item(Item::RevokeTicket(Box::new(revocation)));
    let request = group.sign_sale(&ticket, 200..300);
    assert_rejected(&mut group, request, Rejection::TicketBlocked);
}

#[test]
fn source_pays_through_an_account_or_through_requests_and_never_both() {
    let (mut group, [joined, requested]) = (create_stall(), [0, 1].map(|index| issue_operator_ticket(index, 1000)));
    let customer = group.join_by_ticket(&joined).unwrap();
    let request = group.sign_sale(&TestSource::from(&joined), 0..100);
    assert_rejected(&mut group, request, Rejection::TicketUsed);
    group.sell(&TestSource::from(&requested), 0..100);
    assert_eq!(group.pay_from_ticket(customer, &requested, 100..200, 100), Err(Rejection::TicketUsed));
    assert_eq!(group.join_by_ticket(&requested), Err(Rejection::TicketUsed));

    let (top_up, source) = issue_top_up(&group, customer, 500);
    let deposit = Operation::Deposit(Box::new(top_up.deposit));
    let mut other = group.clone();
    group.submit_operation(customer, deposit.clone()).unwrap();
    let request = group.sign_sale(&source, 0..100);
    assert_rejected(&mut group, request, Rejection::DepositUsed);
    other.sell(&source, 0..100);
    assert_eq!(other.submit_operation(customer, deposit), Err(Rejection::DepositUsed));
}

#[test]
fn source_closes_after_256_rejections_and_every_source_at_dissolution() {
    let (mut group, [ticket, other]) = (create_stall(), [0, 1].map(|index| TestSource::issue_ticket(index, 1000)));
    let (position, applied) = group.sell(&ticket, 0..100);
    for _ in 0..256 {
        let request = group.sign_sale(&ticket, 0..1);
        assert_rejected(&mut group, request, Rejection::DrawOverlap);
    }
    assert_eq!(group.carry_sale(&group.sign_sale(&ticket, 100..200)), Some(SaleResult::SourceClosed));
    assert_eq!(group.log.len(), 257);
    let unsent = group.sign_sale(&other, 0..100);
    assert_eq!(group.ledger.find_sale_result(&unsent.terms), None);
    group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    assert_eq!(group.carry_sale(&unsent), Some(SaleResult::NeverOrdered));
    assert_eq!(group.carry_sale(&applied), Some(SaleResult::Applied { position, refunded: 0 }));
}

/// Bug 1210: the request read `NeverOrdered`, although its purchase was paid.
#[test]
fn request_at_a_dissolved_stall_repeats_the_result_of_its_purchase() {
    let (mut group, [ticket, other]) = (create_stall(), [0, 1].map(|index| TestSource::issue_ticket(index, 1000)));
    for tag_index in [0, 1] {
        group.carry_sale(&group.sign_sale_with(tag_index, &[(&ticket, 0..100)], |_| {}));
    }
    let requests = [0, 1, 2].map(|tag_index| group.sign_sale_with(tag_index, &[(&other, 0..100)], |_| {}));
    group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    let expected_results = [
        SaleResult::Repeated { position: 0, rejection: None },
        SaleResult::Repeated { position: 1, rejection: Some(Rejection::DrawOverlap) },
        SaleResult::NeverOrdered,
    ];
    let statement = group.export_sales_statement(..).verify(&DirectVerifier).unwrap();
    for (request, expected) in requests.iter().zip(expected_results) {
        assert_eq!(group.carry_sale(request), Some(expected));
        for result in expected_results {
            let receipt =
                VerifiedSaleReceipt::verify(group.sign_sale_receipt(request, result), &DirectVerifier).unwrap();
            assert_eq!(receipt.contradicts_statement(&statement), result != expected, "{result:?}");
        }
    }
}

/// Returns a stall that has applied tag 0 at position 0, and then closed the returned ticket.
fn create_stall_with_closed_ticket() -> (TestGroup, TestSource) {
    let (mut group, ticket) = (create_stall(), TestSource::issue_ticket(0, 1000));
    group.sell(&ticket, 0..100);
    for _ in 0..256 {
        group.carry_sale(&group.sign_sale(&ticket, 0..1));
    }
    (group, ticket)
}

/// Returns the results of a request with a closed ticket before and after another ticket has paid its purchase.
fn pay_refused_purchase_with_other_ticket() -> [Option<SaleResult>; 2] {
    let (mut group, ticket) = create_stall_with_closed_ticket();
    let request = group.sign_sale(&ticket, 100..200);
    let first_result = group.carry_sale(&request);
    group.sell(&TestSource::issue_ticket(1, 1000), 0..100);
    group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    [first_result, group.carry_sale(&request)]
}

#[test]
fn request_with_a_closed_ticket_repeats_an_earlier_result_and_keeps_its_own() {
    let (mut group, ticket) = create_stall_with_closed_ticket();
    let request = group.sign_sale_with(0, &[(&ticket, 100..200)], |_| {});
    assert_eq!(group.carry_sale(&request), Some(SaleResult::Repeated { position: 0, rejection: None }));
    let [first_result, last_result] = pay_refused_purchase_with_other_ticket();
    assert_eq!(first_result, last_result);
}

/// Bug 1213.
#[test]
fn purchase_that_reads_never_ordered_is_not_paid_with_another_ticket() {
    assert_eq!(pay_refused_purchase_with_other_ticket()[1], Some(SaleResult::SourceClosed));
}

const TICKET_CAP: Amount = 300;

fn create_capped_genesis(index: u128) -> Genesis {
    let (name, seed) = ("Tacos".parse().unwrap(), huddle_ledger::testing::derive_seed("vendor", 0));
    VendorIdentity::issue_with_cap(name, Default::default(), 1000, Some(TICKET_CAP), seed, &derive_operator_key())
        .sign_stall(create_genesis(index), None)
}

#[test]
fn ticket_cap_is_part_of_the_id_and_only_the_issuer_sets_it() {
    let genesis = create_capped_genesis(0);
    assert_eq!((genesis.check_limits(), codec::decode(&codec::encode(&genesis))), (Ok(()), Ok(genesis.clone())));
    let identity = VendorIdentity::from_genesis(&genesis, huddle_ledger::testing::derive_seed("vendor", 0)).unwrap();
    assert_eq!(identity.to_string().parse(), Ok(identity.clone()));
    for ticket_cap in [None, Some(TICKET_CAP + 1)] {
        assert_ne!(Genesis { ticket_cap, ..genesis.clone() }.compute_group_id(), genesis.compute_group_id());
        assert!(
            VendorIdentity { ticket_cap, ..identity.clone() }
                .sign_stall(create_genesis(0), None)
                .check_limits()
                .is_err()
        );
    }
    assert!(Genesis { ticket_cap: Some(1), ..create_genesis(0) }.check_limits().is_err());
}

proptest! {
    /// Copies of one ticket sign any offsets at any stall, and staff refund some sales.
    #[test]
    fn cloned_ticket_pays_each_stall_up_to_the_cap_and_no_more(
        steps in prop::collection::vec((0..3_usize, 0..800_u64, 1..200_u64, 0..4_u64), 1..60),
    ) {
        let (mut stalls, ticket) = ([0, 1, 2].map(|index| TestGroup::new(create_capped_genesis(index))), TestSource::issue_ticket(0, 1000));
        let mut takings = [0; 3];
        for (index, start, amount, refund_part) in steps {
            let stall = &mut stalls[index];
            match stall.carry_sale(&stall.sign_sale(&ticket, start..start + amount)).unwrap() {
                SaleResult::Applied { position, .. } => {
                    prop_assert!(takings[index] + amount <= TICKET_CAP);
                    let refunded = amount * refund_part / 4;
                    prop_assert!(refunded == 0 || refund_sale(stall, FOUNDER, position, refunded).is_ok());
                    takings[index] += amount - refunded;
                }
                SaleResult::Rejected { reason: Rejection::TicketCapExceeded, .. } => prop_assert!(takings[index] + amount > TICKET_CAP),
                result => prop_assert!(matches!(result, SaleResult::Rejected { reason: Rejection::DrawOverlap, .. }), "{result:?}"),
            }
            prop_assert_eq!(stall.ledger.sales().get_net_total(), i128::from(takings[index]));
        }
    }
}

#[test]
fn only_hosts_refund_and_the_takings_keep_ticket_value() {
    let genesis = Genesis { issuer: derive_operator_key().get_public_key(), ..create_genesis(0) };
    let (mut group, ticket) = (TestGroup::new(genesis), TestSource::issue_ticket(0, 1000));
    let (member, (_, top_up)) = (group.join_by_invite(), issue_top_up(&group, AccountId(9), 500));
    let position = group.log.len() as Position;
    group.carry_sale(&group.sign_sale_with(0, &[(&ticket, 0..300), (&top_up, 0..200)], |_| {}));
    assert_eq!(refund_sale(&mut group, member, position, 1), Err(Rejection::InvalidRefund));
    let pay_member = |amount| Operation::new_transfer(member, amount);
    assert_eq!(group.submit_operation(FOUNDER, pay_member(201)), Err(Rejection::TakingsLocked));
    group.submit_operation(FOUNDER, pay_member(150)).unwrap();
    // The top-up is refunded first, and only 50 of its value remain.
    assert_eq!(refund_sale(&mut group, FOUNDER, position, 51), Err(Rejection::TakingsLocked));
    refund_sale(&mut group, FOUNDER, position, 50).unwrap();
    assert_eq!(group.get_account(FOUNDER).balance, 300);
}

#[test]
fn snapshot_does_not_grow_and_executes_nothing_without_its_index() {
    let mut group = create_stall();
    let mut sell_until = |count: u64| {
        (group.log.len() as u64..count)
            .for_each(|index| drop(group.sell(&TestSource::issue_ticket(index, 900), 0..450)));
        group.certify_checkpoint()
    };
    let (early, late) = (sell_until(16), sell_until(2048));
    // It has one more recent log root and checkpoint, and longer integers.
    assert!(late.bytes.len() <= early.bytes.len() + 56, "{} and {} bytes", early.bytes.len(), late.bytes.len());

    let genesis = group.ledger.genesis().clone();
    let mut restored = Ledger::from_snapshot(genesis, &late.checkpoint, &late.bytes, Arc::new(DirectVerifier)).unwrap();
    assert!(restored.is_diverged());
    assert!(restored.attach_sales_index(group.ledger.sales().to_prefix(2047)).is_err());
    restored.attach_sales_index(group.ledger.sales().clone()).unwrap();
    assert!(!restored.is_diverged());
}

const SOURCE_VALUE: Amount = 12;

#[derive(Debug, Clone)]
enum Action {
    Buy { tag_index: u64, draws: BTreeMap<usize, Range<Amount>>, is_lapsed: bool },
    Repeat(prop::sample::Index),
    Refund(prop::sample::Index, Amount),
    Checkpoint,
}

fn generate_action() -> impl Strategy<Value = Action> {
    let range = (0..40u64, 1..5u64).prop_map(|(start, amount)| start..start + amount);
    let buy = (0..12u64, prop::collection::btree_map(0..3usize, range, 1..3), prop::bool::weighted(0.1));
    prop_oneof![
        6 => buy.prop_map(|(tag_index, draws, is_lapsed)| Action::Buy { tag_index, draws, is_lapsed }),
        1 => any::<prop::sample::Index>().prop_map(Action::Repeat),
        3 => (any::<prop::sample::Index>(), 1..5u64).prop_map(|(index, amount)| Action::Refund(index, amount)),
        1 => Just(Action::Checkpoint),
    ]
}

/// The rules as scans of the list of requests with their results.
#[derive(Default)]
struct Model(Vec<(SaleRequest, SaleResult)>);

impl Model {
    /// Iterates over the offsets of each applied draw on `source`, and the part of it that is refunded.
    fn iter_draws<'a>(&'a self, source: &'a TestSource) -> impl Iterator<Item = (Range<Amount>, Amount)> + 'a {
        self.0.iter().flat_map(move |(request, result)| {
            let SaleResult::Applied { refunded, .. } = *result else { return None };
            let index = request.terms.draws.iter().position(|draw| draw.source == source.source)?;
            let later_total: Amount = request.terms.draws[index + 1..].iter().map(|draw| draw.amount).sum();
            let draw = request.terms.draws[index];
            Some((draw.get_range(), refunded.saturating_sub(later_total).min(draw.amount)))
        })
    }

    fn sum_net_drawn(&self, source: &TestSource) -> Amount {
        self.iter_draws(source).map(|(range, refunded)| range.end - range.start - refunded).sum()
    }

    fn add_request(&mut self, request: SaleRequest, sources: &[TestSource], position: Position, is_lapsed: bool) {
        let get_purchase = |request: &SaleRequest| (request.terms.tag, request.terms.get_amount());
        let find_draw_error = |draw: &huddle_types::SaleDraw| {
            let source = sources.iter().find(|each| each.source == draw.source)?;
            if self.iter_draws(source).any(|(range, _)| draw.get_range().any(|offset| range.contains(&offset))) {
                return Some(Rejection::DrawOverlap);
            }
            (self.sum_net_drawn(source) + draw.amount > SOURCE_VALUE).then_some(Rejection::InsufficientFunds)
        };
        let result = match self.0.iter().find(|(other, _)| get_purchase(other) == get_purchase(&request)) {
            Some(&(_, SaleResult::Applied { position, .. })) => SaleResult::Repeated { position, rejection: None },
            Some(&(_, SaleResult::Rejected { position, reason })) => {
                SaleResult::Repeated { position, rejection: Some(reason) }
            }
            _ => (is_lapsed
                .then_some(Rejection::Lapsed)
                .or_else(|| request.terms.draws.iter().find_map(find_draw_error)))
            .map_or(SaleResult::Applied { position, refunded: 0 }, |reason| SaleResult::Rejected { position, reason }),
        };
        if self.0.iter().all(|(other, _)| other.terms != request.terms) {
            self.0.push((request, result));
        }
    }
}

/// Checks that a ledger that resumes from each checkpoint with a rebuilt index reaches the same state.
fn check_restored_ledgers(group: &TestGroup, index_lengths: &[u32]) {
    for (snapshot, &length) in group.snapshots.iter().zip(index_lengths) {
        let (genesis, verifier) = (group.ledger.genesis().clone(), Arc::new(DirectVerifier));
        let mut ledger = Ledger::from_snapshot(genesis, &snapshot.checkpoint, &snapshot.bytes, verifier).unwrap();
        ledger.attach_sales_index(group.ledger.sales().iter_entries(0..length).cloned().collect()).unwrap();
        let mut height = 0;
        for input in &group.inputs {
            match input {
                Input::BlockEnd(_) if height < snapshot.checkpoint.height => height += 1,
                _ if height < snapshot.checkpoint.height => {}
                Input::Event(event) => drop(ledger.execute_event(event)),
                Input::BlockEnd(ordering) => drop(ledger.finish_block(ordering.clone())),
            }
        }
        assert_eq!(ledger.format_state(), group.ledger.format_state());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn ledger_agrees_with_the_model(actions in prop::collection::vec(generate_action(), 1..80)) {
        let (mut group, mut model, mut index_lengths) = (create_stall(), Model::default(), Vec::new());
        let [first, second] = [0, 1].map(|index| TestSource::issue_ticket(index, SOURCE_VALUE));
        let sources = [first, second, issue_top_up(&group, AccountId(9), SOURCE_VALUE).1];
        for action in actions {
            match action {
                Action::Buy { tag_index, draws, is_lapsed } => {
                    let draws = Vec::from_iter(draws.into_iter().map(|(index, range)| (&sources[index], range)));
                    let request = group.sign_sale_with(tag_index, &draws, |terms| {
                        terms.deadline_s += if is_lapsed { 10_000 } else { 0 };
                    });
                    model.add_request(request.clone(), &sources, group.log.len() as Position, is_lapsed);
                    group.carry_sale(&group.ledger.abridge_request(&request));
                }
                Action::Repeat(index) if !model.0.is_empty() => {
                    prop_assert_eq!(group.carry_item(Item::Sale(Box::new(index.get(&model.0).0.clone()))), []);
                }
                Action::Refund(index, amount) if !model.0.is_empty() => {
                    let (request, result) = index.get_mut(&mut model.0);
                    let (position, expected) = match result {
                        SaleResult::Applied { position, refunded } if *refunded + amount <= request.terms.get_amount() => {
                            *refunded += amount;
                            (*position, Ok(()))
                        }
                        SaleResult::Applied { position, .. } => (*position, Err(Rejection::RefundTooLarge)),
                        SaleResult::Rejected { position, .. } => (*position, Err(Rejection::InvalidRefund)),
                        _ => (Position::MAX, Err(Rejection::InvalidRefund)),
                    };
                    prop_assert_eq!(refund_sale(&mut group, FOUNDER, position, amount), expected);
                }
                Action::Checkpoint => {
                    group.certify_checkpoint();
                    index_lengths.resize(group.snapshots.len(), group.ledger.sales().head().length);
                }
                Action::Repeat(_) | Action::Refund(..) => {}
            }
            for (request, result) in &model.0 {
                prop_assert_eq!(group.ledger.find_sale_result(&request.terms), Some(*result));
            }
            let net_drawn = sources.each_ref().map(|source| model.sum_net_drawn(source));
            let get_status = |each: &TestSource| {
                group.ledger.sales().get_source_status(&each.source.compute_fingerprint(group.ledger.group()))
            };
            prop_assert_eq!(sources.each_ref().map(|source| get_status(source).net_drawn), net_drawn);
            prop_assert_eq!(group.get_account(FOUNDER).balance as Amount, net_drawn.iter().sum::<Amount>());
        }
        check_restored_ledgers(&group, &index_lengths);
    }
}
