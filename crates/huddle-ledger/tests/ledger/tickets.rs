//! Draws on prepaid tickets, within a group and across groups.

use huddle_ledger::DrawIndex;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, derive_seed, issue_ticket};
use huddle_types::{
    Admission, BearerTicket, Currency, DirectVerifier, DoubleDrawProof, Draw, Entries, EntryTag, Genesis, GroupDraw,
    GroupVersion, Item, Join, Memo, Operation, Purchase, PurchaseTerms, Rejection, SignedEntries, TicketRevocation,
    Transfer, TransferDetails, codec,
};

use crate::support::{ALICE, assert_every_snapshot_resumes, list_balances};

fn create_payment(amount: u64, draw: Draw) -> Operation {
    Operation::Transfer(Transfer::new(FOUNDER, amount, TransferDetails { draw: Some(draw), ..Default::default() }))
}

/// Returns the proofs after one holder draws each of `ranges` in a different group.
pub fn find_proofs(bearer: &BearerTicket, ranges: &[std::ops::Range<u64>]) -> Vec<DoubleDrawProof> {
    let mut index = DrawIndex::default();
    for (group_index, range) in (100..).zip(ranges) {
        let mut stall = TestGroup::new(create_genesis(group_index));
        stall.join_by_ticket(bearer).unwrap();
        stall.pay_from_ticket(ALICE, bearer, range.clone(), 1).unwrap();
        index.add_account(stall.ledger.group(), stall.get_account(ALICE));
    }
    index.iter_proofs().collect()
}

#[test]
fn holder_joins_and_pays_twice_under_one_signature() {
    let mut group = TestGroup::new(create_genesis(0));
    let (bearer, key) = (issue_ticket(0, 1000), derive_key(ALICE).get_public_key());
    let admission = Admission::from_ticket(group.ledger.group(), &key, &bearer);
    let mut operations = vec![Operation::Join(Box::new(Join { name: Default::default(), admission }))];
    for (cursor, amount) in [(200, 300), (500, 50)] {
        let range = group.ledger.find_extensible_range(&bearer.ticket, &key, cursor, &operations);
        let draw = bearer.sign_draw(group.ledger.group(), &key, range.start..range.end + amount);
        operations.push(create_payment(amount, draw));
    }
    group.carry_item(group.sign_entries(ALICE, operations));
    assert_eq!(list_balances(&group), [350, 0]);
    let [range] = group.get_account(ALICE).get_drawn_ranges(&bearer.ticket.key) else { panic!("expected one range") };
    assert_eq!((range.start, range.end), (200, 550));
    assert_eq!(group.ledger.find_extensible_range(&bearer.ticket, &key, 0, []), 200..550);
    // The holder drew 550..700 elsewhere, so the next draw must not extend the first range.
    assert_eq!(group.ledger.find_extensible_range(&bearer.ticket, &key, 700, []), 700..700);
}

#[test]
fn version_2_rejects_overlap_excess_and_unfunded_payments_atomically() {
    let mut group = TestGroup::new(Genesis { version: GroupVersion::V2, draw_limit: 500, ..create_genesis(0) });
    let bearer = issue_ticket(0, 1000);
    group.join_by_ticket(&bearer).unwrap();
    for (range, amount, expected) in [
        (100..200, 100, Ok(())),
        (100..200, 100, Err(Rejection::DrawOverlap)),
        (100..150, 50, Err(Rejection::DrawOverlap)),
        (199..250, 51, Err(Rejection::DrawOverlap)),
        (300..400, 100, Ok(())),
        (100..301, 1, Err(Rejection::DrawOverlap)),
        (950..1001, 1, Err(Rejection::InvalidTicket)),
        (300..701, 1, Err(Rejection::DrawLimitExceeded)),
        (300..700, 301, Err(Rejection::InsufficientFunds)),
        (300..700, 300, Ok(())),
    ] {
        assert_eq!(group.pay_from_ticket(ALICE, &bearer, range.clone(), amount), expected, "{range:?}");
    }
    assert_eq!(list_balances(&group), [500, 0]);
}

#[test]
fn limits_each_payment_and_never_credits_a_rejected_offset() {
    let mut group = TestGroup::new(Genesis { draw_limit: 500, ..create_genesis(0) });
    let bearer = issue_ticket(0, 1000);
    group.join_by_ticket(&bearer).unwrap();
    for (range, amount, expected) in [
        (100..200, 100, Ok(())),
        (100..200, 100, Err(Rejection::DrawOverlap)),
        (0..50, 50, Err(Rejection::DrawOverlap)),
        (100..300, 101, Err(Rejection::InsufficientFunds)),
        (100..300, 100, Err(Rejection::DrawOverlap)),
        (299..350, 51, Err(Rejection::DrawOverlap)),
        (350..851, 501, Err(Rejection::DrawLimitExceeded)),
        (851..1351, 500, Ok(())),
        (851..1651, 300, Ok(())),
        (851..1752, 101, Err(Rejection::InsufficientFunds)),
        (1752..1852, 100, Ok(())),
        (3999..4001, 1, Err(Rejection::InvalidTicket)),
    ] {
        assert_eq!(group.pay_from_ticket(ALICE, &bearer, range.clone(), amount), expected, "{range:?}");
    }
    assert_eq!(list_balances(&group), [1000, 0]);
    group.certify_checkpoint();
    assert_every_snapshot_resumes(&group);
}

#[test]
fn purchase_applies_all_its_draws_or_none() {
    let mut group = TestGroup::new(Genesis { draw_limit: 500, ..create_genesis(0) });
    group.join_by_ticket(&issue_ticket(0, 1000)).unwrap();
    let mut next_offset = 0;
    for (tickets, part, deadline_s, expected) in [
        (&[0, 0][..], 10, 60, Err(Rejection::DrawOverlap)),
        (&[0, 1, 2, 3, 4], 10, 60, Err(Rejection::LimitReached)),
        (&[0, 1], 251, 60, Err(Rejection::DrawLimitExceeded)),
        (&[0, 1], 10, 700, Err(Rejection::Lapsed)),
        (&[0, 1, 2, 3], 10, 60, Ok(())),
    ] {
        let (key, offsets) = (group.get_account(ALICE).key, next_offset..next_offset + part);
        let sign_draw = |&index: &u64| issue_ticket(index, 1000).sign_draw(group.ledger.group(), &key, offsets.clone());
        let transfer = Transfer { payee: FOUNDER, amount: part * tickets.len() as u64, details: None };
        let terms = PurchaseTerms { draws: tickets.iter().map(sign_draw).collect(), deadline_s };
        assert_eq!(
            group.submit_operation(ALICE, Operation::Purchase(Box::new(Purchase { transfer, terms }))),
            expected
        );
        next_offset += part;
    }
    assert_eq!(list_balances(&group), [40, 0]);
}

#[test]
fn only_the_issuer_revokes_a_ticket() {
    let (mut group, bearer) = (TestGroup::new(create_genesis(0)), issue_ticket(0, 1000));
    group.join_by_ticket(&bearer).unwrap();
    let [foreign, authentic] =
        [ALICE, FOUNDER].map(|signer| TicketRevocation::sign(bearer.ticket.key, &derive_key(signer)));
    let forged = TicketRevocation { issuer: authentic.issuer, ..foreign.clone() };
    for (revocation, record_count) in [(foreign, 0), (forged, 0), (authentic.clone(), 1), (authentic, 0)] {
        assert_eq!(group.carry_item(Item::RevokeTicket(Box::new(revocation))).len(), record_count);
    }
    assert_eq!(group.pay_from_ticket(ALICE, &bearer, 0..10, 10), Err(Rejection::TicketBlocked));
}

#[test]
fn ticket_serves_one_account_per_group() {
    let mut group = TestGroup::new(create_genesis(0));
    let bearer = issue_ticket(0, 1000);
    group.join_by_ticket(&bearer).unwrap();
    assert_eq!(group.join_by_ticket(&bearer), Err(Rejection::TicketUsed));
    let other = group.join_by_invite();
    assert_eq!(group.pay_from_ticket(other, &bearer, 0..10, 10), Err(Rejection::TicketUsed));
    let overheard = issue_ticket(1, 1000).sign_draw(group.ledger.group(), &group.get_account(ALICE).key, 0..10);
    assert_eq!(group.submit_operation(other, create_payment(10, overheard.clone())), Err(Rejection::InvalidTicket));
    assert_eq!(group.submit_operation(ALICE, create_payment(10, overheard)), Ok(()));
}

#[test]
fn refuses_tickets_of_another_issuer_currency_or_value() {
    let mut group = TestGroup::new(create_genesis(0));
    let issue = |currency, issuer| BearerTicket::issue(currency, 10, derive_seed("ticket", 0), &derive_key(issuer));
    let mut inflated = issue_ticket(0, 10);
    inflated.ticket.value = 1000;
    for bearer in [issue(Currency::default(), ALICE), issue(Currency::new("JPY", 0).unwrap(), FOUNDER), inflated] {
        assert_eq!(group.join_by_ticket(&bearer), Err(Rejection::InvalidTicket));
    }
}

#[test]
fn double_draw_proof_blocks_the_ticket_in_other_groups() {
    let bearer = issue_ticket(0, 1000);
    let item = Item::BlockTicket(Box::new(find_proofs(&bearer, &[0..100, 100..200, 199..300]).remove(0)));
    let mut visited = TestGroup::new(create_genesis(0));
    let mut unvisited = visited.clone();
    visited.join_by_ticket(&bearer).unwrap();
    for group in [&mut visited, &mut unvisited] {
        assert_eq!(group.carry_item(item.clone()).len(), 1);
        assert_eq!(group.carry_item(item.clone()), []);
    }
    assert_eq!(visited.pay_from_ticket(ALICE, &bearer, 300..400, 100), Err(Rejection::TicketBlocked));
    assert_eq!(unvisited.join_by_ticket(&bearer), Err(Rejection::TicketBlocked));
}

#[test]
fn honest_holder_cannot_be_framed() {
    let bearer = issue_ticket(0, 1000);
    assert_eq!(find_proofs(&bearer, &[100..200, 0..100, 200..1000]), []);
    let (group, account_key) = (create_genesis(0).compute_group_id(), derive_key(ALICE).get_public_key());
    let draws = [100, 200].map(|end| GroupDraw {
        group,
        account_key,
        range: bearer.sign_draw(&group, &account_key, 0..end).range,
    });
    let mut extension = DoubleDrawProof { ticket: bearer.ticket, draws };
    assert!(!extension.verify(&DirectVerifier));
    extension.draws[1].group = create_genesis(1).compute_group_id();
    assert_eq!(TestGroup::new(create_genesis(0)).carry_item(Item::BlockTicket(Box::new(extension))), []);
}

#[test]
fn abridged_purchase_has_the_effect_of_its_full_form_and_only_for_its_signer() {
    let mut group = TestGroup::new(create_genesis(0));
    let bearers = [0, 1].map(|index| issue_ticket(index, 1000));
    let accounts = bearers.each_ref().map(|bearer| group.join_by_ticket(bearer).unwrap());
    for (account, bearer) in accounts.into_iter().zip(&bearers) {
        group.pay_from_ticket(account, bearer, 0..100, 100).unwrap();
    }
    let (group_id, account) = (*group.ledger.group(), group.get_account(ALICE));
    let terms = PurchaseTerms { draws: vec![bearers[0].sign_draw(&group_id, &account.key, 0..150)], deadline_s: 60 };
    let purchase = Purchase { transfer: Transfer { payee: FOUNDER, amount: 50, details: None }, terms };
    let entries = Entries {
        tags: vec![EntryTag::NONE],
        previous_digest: Some(account.entry_digest),
        ..Entries::new(account.next_nonce, account.spent_total, vec![Operation::Purchase(Box::new(purchase))])
    };
    let signed = SignedEntries::sign(&group_id, entries, &derive_key(ALICE));
    let (full, abridged) = (Item::Carried(Box::new(signed.clone())), group.ledger.abridge_entries(signed));
    assert!(2 * codec::get_encoded_size(&abridged) < codec::get_encoded_size(&full));

    let Item::CarriedPurchases(mut misattributed) = abridged.clone() else { panic!("{abridged:?} is not abridged") };
    misattributed.account = accounts[1];
    assert_eq!(group.carry_item(Item::CarriedPurchases(misattributed)), []);
    let mut twin = group.clone();
    assert_eq!(group.carry_item(abridged), twin.carry_item(full));
    assert_eq!((list_balances(&group), group.get_account(ALICE)), (vec![250, 0, 0], twin.get_account(ALICE)));
}

/// Returns the refunds of two tickets that paid 1000 and 100 of one purchase. The second had paid 2000 before.
fn refund_purchase_from_two_tickets(version: GroupVersion) -> [u64; 2] {
    let mut group = TestGroup::new(Genesis { version, draw_limit: 5000, ..create_genesis(0) });
    let tickets = [issue_ticket(0, 1000), issue_ticket(1, 5000)];
    group.join_by_ticket(&tickets[0]).unwrap();
    group.pay_from_ticket(ALICE, &tickets[1], 0..2000, 2000).unwrap();
    let (key, position) = (group.get_account(ALICE).key, group.log.len() as u64);
    let draws = tickets.iter().zip([0..1000, 2000..2100]);
    let draws = draws.map(|(ticket, offsets)| ticket.sign_draw(group.ledger.group(), &key, offsets)).collect();
    let transfer = Transfer { payee: FOUNDER, amount: 1100, details: None };
    let purchase = Purchase { transfer, terms: PurchaseTerms { draws, deadline_s: 60 } };
    group.submit_operation(ALICE, Operation::Purchase(Box::new(purchase))).unwrap();
    group.certify_checkpoint();
    let proof = group.build_proof(position, group.ledger.get_checkpointed_length());
    let original = (position, &group.log[position as usize], proof);
    let refund = group.ledger.prepare_refund(FOUNDER, original, None, Memo::default(), []).unwrap();
    group.submit_operation(FOUNDER, refund).unwrap();
    let returns = &group.get_account(ALICE).extension.ticket_returns;
    tickets.map(|bearer| returns.get(&bearer.ticket.key).map_or(0, |returned| returned.refunded))
}

#[test]
fn version_3_refund_fills_the_last_ticket_as_in_its_release() {
    assert_eq!([GroupVersion::V4, GroupVersion::V5].map(refund_purchase_from_two_tickets), [[1000, 100]; 2]);
    assert_eq!(refund_purchase_from_two_tickets(GroupVersion::V3), [0, 1100]);
}

#[test]
fn ticket_pays_at_200_visits_that_alternate_with_another_stall() {
    for (version, visit_count, rejection) in
        [(GroupVersion::V4, 64, Rejection::LimitReached), (GroupVersion::V5, 200, Rejection::TicketVisitLimit)]
    {
        let (mut group, bearer) = (TestGroup::new(Genesis { version, ..create_genesis(0) }), issue_ticket(0, 10_000));
        let customer = group.join_by_ticket(&bearer).unwrap();
        for start in (0..visit_count).map(|index| index * 20) {
            assert_eq!(group.pay_from_ticket(customer, &bearer, start..start + 10, 10), Ok(()), "bug 813");
        }
        let end = visit_count * 20;
        assert_eq!(group.pay_from_ticket(customer, &bearer, end - 20..end - 5, 5), Ok(()));
        assert_eq!(group.pay_from_ticket(customer, &bearer, end..end + 10, 10), Err(rejection));
        assert!(huddle_types::codec::get_encoded_size(group.get_account(customer)) <= 16 * 1024);
        group.certify_checkpoint();
        group.export_statement().verify(&huddle_types::DirectVerifier).unwrap();
    }
}
