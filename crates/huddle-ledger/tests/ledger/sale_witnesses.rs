//! A sale request of a stall with several voters applies only once a quorum has ordered events that had it in time.

use std::sync::Arc;

use huddle_ledger::Ledger;
use huddle_ledger::sale_testing::{TestSource, create_stall_genesis};
use huddle_ledger::testing::{FOUNDER, TestGroup, derive_key};
use huddle_types::{AccountId, DirectVerifier, Event, EventRef, Item, Operation, Rejection, SaleRequest, SaleResult};

/// Returns a stall of four voters, and a request that the founder's last event has carried.
fn carry_request() -> (TestGroup, SaleRequest, EventRef) {
    let mut group = TestGroup::with_voters(create_stall_genesis(0, 0), 4);
    let request = group.sign_sale(&TestSource::issue_ticket(0, 1000), 0..100);
    let event = group.sign_event(FOUNDER, vec![Item::Sale(Box::new(request.clone()))]);
    let event_ref = event.to_ref();
    assert_eq!(group.execute_event(event), []);
    (group, request, event_ref)
}

/// Orders an empty event of the voter `account` that cites `parent`.
fn cite_event(group: &mut TestGroup, account: u32, parent: EventRef) -> EventRef {
    let mut body = group.sign_event(AccountId(account), Vec::new()).body().clone();
    body.parents.push(parent);
    body.parents.sort_by_key(|parent| parent.id.voter);
    let event = Event::sign(group.ledger.group(), body, &derive_key(AccountId(account)));
    let event_ref = event.to_ref();
    group.execute_event(event);
    event_ref
}

fn is_applied(ledger: &Ledger, request: &SaleRequest) -> bool {
    matches!(ledger.find_sale_result(&request.terms), Some(SaleResult::Applied { .. }))
}

#[test]
fn request_applies_at_the_third_voter_whose_event_descends_from_it() {
    let (mut group, request, carrier_event) = carry_request();
    group.run_block();
    let second_event = cite_event(&mut group, 1, carrier_event);
    cite_event(&mut group, 1, carrier_event);
    assert_eq!(group.ledger.find_sale_result(&request.terms), None);
    assert!(!group.ledger.has_effect(&Item::Sale(Box::new(request.clone()))));
    cite_event(&mut group, 2, second_event);
    assert!(is_applied(&group.ledger, &request));
    assert_eq!(group.ledger.iter_held_sales().count(), 0);
}

/// Bug 229.
#[test]
fn request_that_only_two_voters_had_in_time_lapses() {
    let (mut group, request, carrier_event) = carry_request();
    cite_event(&mut group, 1, carrier_event);
    group.time_ms += 90_000;
    [2, 3].into_iter().for_each(|account| _ = cite_event(&mut group, account, carrier_event));
    assert_eq!(group.ledger.find_sale_result(&request.terms), None);
    group.run_block();
    group.run_block();
    let result = group.ledger.find_sale_result(&request.terms);
    assert!(matches!(result, Some(SaleResult::Rejected { reason: Rejection::Lapsed, .. })), "result is {result:?}");
}

#[test]
fn one_voter_with_a_fast_clock_makes_no_request_lapse() {
    let (mut group, request, carrier_event) = carry_request();
    group.time_ms += 90_000;
    cite_event(&mut group, 1, carrier_event);
    group.time_ms -= 90_000;
    [2, 3].into_iter().for_each(|account| _ = cite_event(&mut group, account, carrier_event));
    assert!(is_applied(&group.ledger, &request));
}

#[test]
fn snapshot_holds_a_request_and_its_witnesses() {
    let (mut group, request, carrier_event) = carry_request();
    cite_event(&mut group, 1, carrier_event);
    let (snapshot, genesis) = (group.certify_checkpoint(), group.ledger.genesis().clone());
    group.ledger =
        Ledger::from_snapshot(genesis, &snapshot.checkpoint, &snapshot.bytes, Arc::new(DirectVerifier)).unwrap();
    cite_event(&mut group, 2, carrier_event);
    assert!(is_applied(&group.ledger, &request));
}

#[test]
fn roster_change_drops_a_held_request_which_can_then_be_carried_again() {
    let (mut group, request, _) = carry_request();
    let account = group.join_by_invite();
    group.resume_account(account);
    group.run_until_idle();
    assert_eq!((group.ledger.roster().voters.len(), group.ledger.iter_held_sales().count()), (5, 0));
    assert!(matches!(group.carry_sale(&request), Some(SaleResult::Applied { .. })));
}

#[test]
fn dissolution_ends_a_held_request_without_a_record() {
    let (mut group, request, carrier_event) = carry_request();
    group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    [1, 2, 3].into_iter().for_each(|account| _ = cite_event(&mut group, account, carrier_event));
    assert_eq!(group.ledger.find_sale_result(&request.terms), Some(SaleResult::NeverOrdered));
    assert_eq!(group.ledger.iter_held_sales().count(), 0);
}

#[test]
fn several_voters_that_order_only_sales_start_a_periodic_checkpoint_after_256_of_them() {
    let (mut group, ticket) =
        (TestGroup::with_voters(create_stall_genesis(0, 0), 4), TestSource::issue_ticket(0, 1000));
    group.certify_checkpoint();
    group.block_interval_ms = 1000;
    let starts_checkpoint = |index: &u64| {
        group.sell(&ticket, index - 1..*index);
        group.run_block().snapshot.is_some()
    };
    assert_eq!((1..1000).find(starts_checkpoint), Some(256));
}
