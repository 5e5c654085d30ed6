//! In a stall, ticket value pays only the takings and stays there.

use std::collections::BTreeMap;
use std::ops::Range;

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_seed};
use huddle_types::{
    AccountId, Amount, BearerTicket, Currency, Deposit, DepositTotal, Genesis, GenesisExtension, GroupVersion, Memo,
    Operation, Position, Purchase, PurchaseTerms, Rejection, Transfer,
};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::stalls::derive_operator_key;
use crate::support::{ALICE, BOB, assert_every_snapshot_resumes, list_balances};

fn issue_ticket(holder: AccountId, index: u64) -> BearerTicket {
    let seed = derive_seed("ticket", u64::from(holder.0) * 2 + index);
    BearerTicket::issue(Currency::default(), 5000, seed, &derive_operator_key())
}

fn create_stall_genesis() -> Genesis {
    Genesis { issuer: derive_operator_key().get_public_key(), ..create_genesis(0) }
}

/// Returns a group that [`ALICE`] and [`BOB`] have joined with tickets, each with a top-up of `amount`.
fn open_stall(genesis: Genesis, amount: Amount) -> TestGroup {
    let mut group = TestGroup::new(genesis);
    for customer in [ALICE, BOB] {
        group.join_by_ticket(&issue_ticket(customer, 0)).unwrap();
        let payee = group.get_account(customer).key;
        let signed_total = DepositTotal::sign(group.ledger.group(), &payee, 1, amount, &derive_operator_key());
        group
            .submit_operation(customer, Operation::Deposit(Box::new(Deposit { payee, amount, signed_total })))
            .unwrap();
    }
    group
}

/// Pays with one of `ranges` from each of the payer's two tickets. An empty range is omitted.
fn pay(
    group: &mut TestGroup,
    (payer, payee): (AccountId, AccountId),
    amount: Amount,
    ranges: [Range<Amount>; 2],
) -> Result<(), Rejection> {
    let key = group.get_account(payer).key;
    let draws = (0..).zip(ranges).filter(|(_, range)| !range.is_empty());
    let draws = draws.map(|(index, range)| issue_ticket(payer, index).sign_draw(group.ledger.group(), &key, range));
    let terms = PurchaseTerms { draws: draws.collect(), deadline_s: group.ledger.get_block_clock_s() + 60 };
    let transfer = Transfer { payee, amount, details: None };
    group.submit_operation(payer, Operation::Purchase(Box::new(Purchase { transfer, terms })))
}

/// Has the payee of the payment at `position` refund `amount`, and returns whether that applied.
fn refund_payment(group: &mut TestGroup, position: Position, amount: Amount) -> bool {
    group.certify_checkpoint();
    let record = &group.log[position as usize];
    let refunder = record.as_applied_transfer().unwrap().1.payee;
    let original = (position, record, group.build_proof(position, group.ledger.get_checkpointed_length()));
    let refund = group.ledger.prepare_refund(refunder, original, Some(amount), Memo::default(), []);
    refund.is_ok_and(|refund| group.submit_operation(refunder, refund).is_ok())
}

#[test]
fn draw_pays_only_the_takings_and_never_more_than_the_purchase() {
    let mut group = open_stall(create_stall_genesis(), 20);
    for (payee, amount, ranges, expected) in [
        (BOB, 30, [0..30, 0..0], Err(Rejection::TicketRestricted)),
        (FOUNDER, 30, [30..61, 0..0], Err(Rejection::InvalidTicket)),
        (FOUNDER, 30, [61..81, 0..20], Err(Rejection::InvalidTicket)),
        (FOUNDER, 30, [100..130, 0..0], Ok(())),
        // A refund of this purchase would give 30 to the first ticket, and later 20 of the second's to the balance.
        (FOUNDER, 30, [100..140, 20..40], Err(Rejection::InvalidTicket)),
        (FOUNDER, 30, [140..150, 40..50], Ok(())),
        (FOUNDER, 30, [140..180, 0..0], Ok(())),
        (BOB, 10, [0..0, 0..0], Ok(())),
    ] {
        assert_eq!(pay(&mut group, (ALICE, payee), amount, ranges.clone()), expected, "{ranges:?}");
    }
    assert_eq!(list_balances(&group), [90, 0, 30]);
}

#[test]
fn founder_spends_only_what_no_ticket_paid_and_has_no_credit() {
    let mut group = open_stall(Genesis { credit_limit: 100, ..create_stall_genesis() }, 20);
    let pay_bob = |group: &mut TestGroup, amount| group.submit_operation(FOUNDER, Operation::new_transfer(BOB, amount));
    assert_eq!(pay_bob(&mut group, 1), Err(Rejection::InsufficientFunds));
    let position = group.log.len() as Position;
    pay(&mut group, (ALICE, FOUNDER), 50, [0..30, 0..0]).unwrap();
    pay(&mut group, (BOB, FOUNDER), 40, [0..40, 0..0]).unwrap();
    assert_eq!(group.ledger.compute_spendable_funds(&group.get_account(FOUNDER).key, 90), 20);
    assert_eq!([21, 15].map(|amount| pay_bob(&mut group, amount)), [Err(Rejection::TakingsLocked), Ok(())]);
    // The refund of the part that a balance paid cannot come from another customer's ticket.
    assert_eq!([36, 20, 16, 15].map(|amount| refund_payment(&mut group, position, amount)), [false, true, false, true]);
    assert_eq!(list_balances(&group), [40, 5, 35]);
}

#[test]
fn older_groups_and_groups_whose_ticket_holders_vote_are_exempt() {
    let extension = GenesisExtension { can_ticket_holders_vote: true, vendor: None };
    for genesis in [
        Genesis { extension, ..create_stall_genesis() },
        Genesis { version: GroupVersion::V4, ..create_stall_genesis() },
    ] {
        let mut group = open_stall(genesis, 1);
        pay(&mut group, (ALICE, BOB), 30, [0..40, 0..0]).unwrap();
        pay(&mut group, (ALICE, FOUNDER), 30, [0..70, 0..0]).unwrap();
        group.submit_operation(FOUNDER, Operation::new_transfer(BOB, 5)).unwrap();
        assert_eq!(list_balances(&group), [25, 11, 36]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The model knows what each payment drew from each ticket, which the ledger's refunds must infer from ranges.
    #[test]
    fn ticket_value_stays_in_the_takings_and_refunds_return_it_to_its_ticket(
        steps in prop::collection::vec((0..10u32, 1..5u64, [0..4u64, 0..4u64], any::<[bool; 3]>(), any::<Index>()), 0..80),
    ) {
        let mut group = open_stall(Genesis { credit_limit: 10, ..create_stall_genesis() }, 30);
        let mut unrefunded_draws: Vec<(Position, AccountId, [Amount; 2])> = Vec::new();
        for (kind, amount, credits, [is_alice, extends_first, extends_second], index) in steps {
            let payer = if kind == 0 { FOUNDER } else if is_alice { ALICE } else { BOB };
            if kind >= 8 && !unrefunded_draws.is_empty() {
                let (position, _, parts) = index.get_mut(&mut unrefunded_draws);
                let mut remainder = if refund_payment(&mut group, *position, amount) { amount } else { 0 };
                for part in parts.iter_mut().rev() {
                    let returned = remainder.min(*part);
                    (*part, remainder) = (*part - returned, remainder - returned);
                }
            } else {
                let credits = if payer == FOUNDER { [0; 2] } else { credits };
                let ranges = [(0, extends_first), (1, extends_second)].map(|(ticket_index, is_extension)| {
                    let (account, key) = (group.get_account(payer), issue_ticket(payer, ticket_index).ticket.key);
                    let (offset, credit) = (account.get_next_offset(&key), credits[ticket_index as usize]);
                    let last_range = account.get_drawn_ranges(&key).last().filter(|_| is_extension && credit > 0);
                    last_range.map_or(offset, |range| range.start)..offset + credit
                });
                let payee = if kind <= 2 { AccountId(1 + index.index(2) as u32) } else { FOUNDER };
                let position = group.log.len() as Position;
                if pay(&mut group, (payer, payee), amount, ranges).is_ok() {
                    prop_assert!(payee == FOUNDER || credits == [0; 2]);
                    prop_assert!(credits[0] + credits[1] <= amount);
                    unrefunded_draws.push((position, payer, credits));
                }
            }
            let mut expected_draws: BTreeMap<_, i128> = BTreeMap::new();
            for &(_, payer, parts) in &unrefunded_draws {
                (0..).zip(parts).for_each(|(index, part)| *expected_draws.entry((payer, index)).or_default() += i128::from(part));
            }
            for (&(payer, index), &expected) in &expected_draws {
                prop_assert_eq!(group.get_account(payer).get_net_drawn(&issue_ticket(payer, index).ticket.key), expected);
            }
            let takings = group.get_account(FOUNDER);
            let spendable = group.ledger.compute_spendable_funds(&takings.key, takings.balance);
            prop_assert_eq!(i128::from(takings.balance) - i128::from(spendable), expected_draws.values().sum::<i128>());
        }
        group.certify_checkpoint();
        assert_every_snapshot_resumes(&group);
    }
}
