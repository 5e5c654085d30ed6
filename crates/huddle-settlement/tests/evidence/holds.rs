//! The leftover of an unlisted or a blocked ticket is reserved.

use huddle_settlement::TicketHold;
use huddle_types::TicketRevocation;

use super::*;

/// Returns a stall at which ticket 0, whose value is 50, has paid 20.
fn open_stall_with_sale() -> TestGroup {
    let (mut stall, bearer) = (open_stall(0), issue_ticket(0, 50));
    let customer = stall.join_by_ticket(&bearer).unwrap();
    pay_account(&mut stall, [customer, FOUNDER], &bearer, 0..20, 20);
    stall
}

fn block_ticket(stall: &mut TestGroup) {
    let revocation = TicketRevocation::sign(issue_ticket(0, 50).ticket.key, &derive_operator_key());
    stall.carry_item(Item::RevokeTicket(Box::new(revocation)));
}

/// Returns the hold, the reserved value and the leftover of ticket 0, and whether the settlement is complete.
fn summarize_ticket(statements: &[VerifiedStatement], terms: &Terms) -> (Option<TicketHold>, i128, i128, bool) {
    let settlement = settle(statements.to_vec(), terms);
    assert_eq!(list_payouts(&settlement), [("Tacos", 20, 0)]);
    let book = &settlement.currencies[0];
    assert_eq!(book.totals.tickets.leftover, book.tickets.iter().map(|each| each.amounts.leftover).sum::<i128>());
    let ticket = book.tickets.iter().find(|each| each.key == issue_ticket(0, 50).ticket.key).unwrap();
    (ticket.hold, ticket.amounts.reserved, ticket.amounts.leftover, settlement.is_complete())
}

/// Bug 801.
#[test]
fn unlisted_ticket_pays_the_vendor_and_has_no_leftover() {
    let statements = [close_group(&mut open_stall_with_sale(), FOUNDER)];
    let summarize_with = |bearer: BearerTicket| {
        summarize_ticket(&statements, &Terms { issued_tickets: vec![bearer.ticket], ..create_terms() })
    };
    assert_eq!(summarize_with(issue_ticket(1, 50)), (Some(TicketHold::Unlisted), 30, 0, false));
    assert_eq!(summarize_with(issue_ticket(0, 50)), (None, 0, 30, true));
}

#[test]
fn listed_key_with_another_value_is_unlisted() {
    let terms = Terms { issued_tickets: vec![issue_ticket(0, 5).ticket], ..create_terms() };
    let settlement = settle(vec![close_group(&mut open_stall_with_sale(), FOUNDER)], &terms);
    assert_eq!((settlement.currencies[0].totals.tickets.leftover, settlement.is_complete()), (5, false));
}

/// Bug 804.
#[test]
fn blocked_ticket_has_no_leftover_unless_it_is_replaced() {
    let (mut stall, key) = (open_stall_with_sale(), issue_ticket(0, 50).ticket.key);
    let recorded_terms = Terms { blocked_tickets: [key].into(), ..create_terms() };
    let unblocked = [close_group(&mut stall.clone(), FOUNDER)];
    assert_eq!(summarize_ticket(&unblocked, &recorded_terms), (Some(TicketHold::Blocked), 30, 0, true));

    block_ticket(&mut stall);
    let (group, blocked) = (*stall.ledger.group(), [close_group(&mut stall, FOUNDER)]);
    assert_eq!(summarize_ticket(&blocked, &create_terms()), (Some(TicketHold::BlockedAt(group)), 30, 0, false));
    assert_eq!(summarize_ticket(&blocked, &recorded_terms), (Some(TicketHold::Blocked), 30, 0, true));
    let replacements = [(key, [issue_ticket(1, 25).ticket].into())].into();
    assert_eq!(summarize_ticket(&blocked, &Terms { replacements, ..recorded_terms }), (None, 0, 5, true));
}

#[test]
fn block_in_a_group_that_the_operator_does_not_accept_reserves_nothing() {
    let mut outsider = TestGroup::new(Genesis { issuer: derive_operator_key().get_public_key(), ..create_genesis(1) });
    block_ticket(&mut outsider);
    let statements = [close_group(&mut open_stall_with_sale(), FOUNDER), close_group(&mut outsider, FOUNDER)];
    assert_eq!(summarize_ticket(&statements, &create_terms()), (None, 0, 30, true));
}
