//! Expenses, carried entries and who owes whom.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key};
use huddle_ledger::{CopyState, Debts, GroupDebts, ProvisionalLedger, build_expense};
use huddle_types::{
    AccountId, Amount, CarriedAction, CarriedEntry, CopiedContent, DirectVerifier, Entries, EntryCopy, EntryOrigin,
    EntryTag, Genesis, GroupVersion, Item, MAX_AMOUNT, Memo, Operation, Party, Payload, Position, Rejection,
    SignedEntries,
};
use proptest::prelude::*;

use crate::support::{ALICE, BOB, CAROL, assert_every_snapshot_resumes, list_balances};

const MEMBERS: [AccountId; 4] = [FOUNDER, ALICE, BOB, CAROL];

fn create_kitty(index: u128) -> TestGroup {
    TestGroup::with_voters(Genesis { credit_limit: 10_000, ..create_genesis(index) }, MEMBERS.len())
}

fn get_party(account: AccountId) -> Party {
    Party::Member(derive_key(account).get_public_key())
}

/// Returns an expense of `ALICE` in equal shares.
fn create_expense(total: Amount, accounts: &[AccountId], guests: &[&str]) -> Operation {
    let accounts = Vec::from_iter(accounts.iter().map(|&account| (account, 1)));
    let guests = Vec::from_iter(guests.iter().map(|name| (name.parse().unwrap(), 1)));
    Operation::Expense(Box::new(build_expense(ALICE, total, &accounts, &guests, Memo::default()).unwrap()))
}

fn add_expense(group: &mut TestGroup, total: Amount, accounts: &[AccountId], guests: &[&str]) -> Position {
    group.submit_operation(ALICE, create_expense(total, accounts, guests)).unwrap();
    group.log.len() as u64 - 1
}

fn sum_debts(groups: &[&TestGroup]) -> Debts {
    Debts::sum_groups(&Vec::from_iter(groups.iter().map(|group| GroupDebts::from_ledger(&group.ledger, &[]))))
}

/// Returns the net position of each of [`MEMBERS`], after checking that the payments clear every position.
fn list_nets(debts: &Debts) -> [i128; 4] {
    for (party, position) in &debts.positions {
        let paid: Amount = debts.payments.iter().filter(|each| each.payer == *party).map(|each| each.amount).sum();
        let received: Amount = debts.payments.iter().filter(|each| each.payee == *party).map(|each| each.amount).sum();
        assert_eq!(position.signed + position.shares, i128::from(received) - i128::from(paid));
    }
    MEMBERS.map(|id| debts.positions.get(&get_party(id)).map_or(0, |each| each.signed + each.shares))
}

#[test]
fn share_counts_until_it_is_declined_and_its_payment_changes_no_position() {
    let mut group = create_kitty(0);
    let position = add_expense(&mut group, 400, &MEMBERS, &[]);
    assert_eq!((list_nets(&sum_debts(&[&group])), list_balances(&group)), ([-100, 300, -100, -100], vec![0; 4]));
    let payment = group.ledger.prepare_share_payment(position, BOB).unwrap();
    group.submit_operation(BOB, Operation::Transfer(payment)).unwrap();
    assert_eq!(list_nets(&sum_debts(&[&group])), [-100, 300, -100, -100]);
    group.submit_operation(CAROL, Operation::CancelRequest(position)).unwrap();
    assert_eq!(group.submit_operation(CAROL, Operation::CancelRequest(position)), Err(Rejection::UnknownRequest));
    group.certify_checkpoint();
    let statement = group.export_statement().verify(&DirectVerifier).unwrap();
    let debts = Debts::sum_groups(&[GroupDebts::from_statement(&statement)]);
    assert_eq!(list_nets(&debts), [-100, 200, -100, 0]);
    assert_eq!(debts.expenses[0].declined_shares, [(get_party(CAROL), 100)]);
    group.submit_operation(ALICE, Operation::CancelRequest(position)).unwrap();
    let debts = sum_debts(&[&group]);
    assert_eq!((list_nets(&debts), debts.expenses.len()), ([0, 100, -100, 0], 0));
    assert_every_snapshot_resumes(&group);
}

#[test]
fn guests_and_closed_accounts_owe_shares_and_a_closed_account_can_decline() {
    let mut group = create_kitty(0);
    group.submit_operation(CAROL, Operation::Leave).unwrap();
    let position = add_expense(&mut group, 300, &[ALICE, CAROL], &["Dora"]);
    let guest_position = add_expense(&mut group, 50, &[], &[" DORA"]);
    let debts = sum_debts(&[&group]);
    assert_eq!(list_nets(&debts), [0, 250, 0, -100]);
    assert_eq!(debts.positions[&Party::Guest("Dora".parse().unwrap())].shares, -150);
    group.submit_operation(CAROL, Operation::CancelRequest(position)).unwrap();
    assert_eq!(group.submit_operation(BOB, Operation::CancelRequest(guest_position)), Err(Rejection::UnknownRequest));
    group.submit_operation(ALICE, Operation::CancelRequest(guest_position)).unwrap();
    assert_eq!(list_nets(&sum_debts(&[&group])), [0, 100, 0, 0]);
}

/// Bug 807.
#[test]
fn absent_debtor_leaves_room_for_256_expenses_which_all_count() {
    let mut group = create_kitty(0);
    let positions = Vec::from_iter((0..256).map(|_| add_expense(&mut group, 30, &[ALICE, BOB, CAROL], &[])));
    assert_eq!(list_nets(&sum_debts(&[&group])), [0, 5120, -2560, -2560]);
    assert_eq!(group.submit_operation(ALICE, create_expense(30, &[BOB], &[])), Err(Rejection::LimitReached));
    for debtor in [BOB, CAROL] {
        let payment = group.ledger.prepare_share_payment(positions[0], debtor).unwrap();
        group.submit_operation(debtor, Operation::Transfer(payment)).unwrap();
    }
    add_expense(&mut group, 30, &[BOB], &[]);
}

#[test]
fn invalid_expense_is_rejected() {
    let mut group = create_kitty(0);
    let Operation::Expense(valid) = create_expense(300, &[BOB, CAROL], &["Dora"]) else { unreachable!() };
    let cases: [(fn(&mut huddle_types::Expense), _); 6] = [
        (|expense| expense.split.total = 299, Rejection::InvalidSplit),
        (|expense| expense.guest_shares[0].amount = 0, Rejection::InvalidAmount),
        (|expense| expense.split.request.shares.reverse(), Rejection::InvalidRequest),
        (|expense| expense.split.request.shares[0].debtor = ALICE, Rejection::SelfPayment),
        (|expense| expense.split.request.shares[1].debtor = AccountId(9), Rejection::UnknownAccount),
        (|expense| (expense.split.request.shares, expense.guest_shares) = Default::default(), Rejection::InvalidSplit),
    ];
    for (edit, expected) in cases {
        let mut expense = valid.clone();
        edit(&mut expense);
        assert_eq!(group.submit_operation(ALICE, Operation::Expense(expense)), Err(expected));
    }
    let mut old_group = TestGroup::with_voters(Genesis { version: GroupVersion::V4, ..create_genesis(0) }, 4);
    assert_eq!(old_group.submit_operation(ALICE, Operation::Expense(valid)), Err(Rejection::InvalidArgument));
}

/// Returns a copy of the next entry of `ALICE` in `group`, with the tag that [`TestGroup::submit_operation`] gives it.
fn create_copy(group: &TestGroup, content: CopiedContent) -> CarriedEntry {
    let account = group.get_account(ALICE);
    let (min_nonce, min_position) = (account.next_nonce, group.log.len() as u64);
    CarriedEntry {
        origin: EntryOrigin { group: *group.ledger.group(), author: account.key, tag: EntryTag::NONE },
        action: CarriedAction::Copy(EntryCopy { min_nonce, min_position, memo: Memo::default(), content }),
    }
}

fn submit_carried(group: &mut TestGroup, sender: AccountId, entry: &CarriedEntry) -> Result<(), Rejection> {
    group.submit_operation(sender, Operation::Carried(Box::new(entry.clone())))
}

/// Bug 1691. `FOUNDER` has no share, so its cancellation has no effect.
#[test]
fn cancellation_of_a_pending_expense_closes_its_shares_in_either_order() {
    let cases = [(ALICE, [0; 4], 0), (BOB, [0, 100, 0, -100], 1), (FOUNDER, [0, 200, -100, -100], 2)];
    for (sender, expected_nets, expected_share_count) in cases {
        for is_expense_first in [true, false] {
            let mut group = create_kitty(0);
            let author = group.get_account(ALICE).key;
            let origin = EntryOrigin { group: *group.ledger.group(), author, tag: EntryTag::NONE };
            let cancellation = Operation::Carried(Box::new(CarriedEntry { origin, action: CarriedAction::Cancel }));
            let mut entries = [(sender, cancellation), (ALICE, create_expense(300, &[ALICE, BOB, CAROL], &[]))];
            entries.rotate_left(is_expense_first.into());
            entries.into_iter().for_each(|(account, operation)| group.submit_operation(account, operation).unwrap());

            // A statement omits the carried entries.
            let mut debts = GroupDebts::from_ledger(&group.ledger, &[]);
            assert_eq!(debts.remove_carried_entries(), 0);
            assert_eq!(list_nets(&Debts::sum_groups(&[debts])), expected_nets);
            let shares = group.ledger.iter_open_requests().flat_map(|(_, open)| &open.request.shares);
            assert_eq!(shares.count(), expected_share_count);
            assert_every_snapshot_resumes(&group);
        }
    }
}

#[test]
fn only_the_author_copies_an_entry_and_a_copy_changes_no_balance() {
    let (old, mut new) = (create_kitty(0), create_kitty(1));
    let payment = CopiedContent::Payment { payee: derive_key(BOB).get_public_key(), amount: 700 };
    let copy = create_copy(&old, payment.clone());
    assert_eq!(submit_carried(&mut new, BOB, &copy), Err(Rejection::InvalidArgument));
    let own_copy = create_copy(&new, payment);
    assert_eq!(submit_carried(&mut new, ALICE, &own_copy), Err(Rejection::InvalidArgument));
    submit_carried(&mut new, ALICE, &copy).unwrap();
    assert_eq!((list_nets(&sum_debts(&[&old, &new])), list_balances(&new)), ([0, -700, 700, 0], vec![0; 4]));
}

#[test]
fn copy_of_a_payment_is_undetermined_only_while_the_log_of_its_revived_group_is_unread() {
    let (mut old, mut new) = (create_kitty(0), create_kitty(1));
    let copy = create_copy(&old, CopiedContent::Payment { payee: derive_key(BOB).get_public_key(), amount: 700 });
    submit_carried(&mut new, ALICE, &copy).unwrap();
    old.submit_operation(ALICE, Operation::new_transfer(BOB, 20_000)).unwrap_err();
    for (result, expected) in [(None, (CopyState::Undetermined, 0)), (Some(false), (CopyState::Counted, 700))] {
        let mut groups = [&old, &new].map(|group| GroupDebts::from_ledger(&group.ledger, &[]));
        groups[0].origin_results.extend(result.map(|result| (copy.origin, result)));
        let debts = Debts::sum_groups(&groups);
        assert_eq!((debts.copies[&copy.origin].1, list_nets(&debts)[2]), expected);
    }
}

#[test]
fn largest_expense_with_guests_and_largest_copy_fit_into_a_payload() {
    let (name, memo): (huddle_types::Name, Memo) = ("n".repeat(64).parse().unwrap(), "m".repeat(128).parse().unwrap());
    let guests = Vec::from_iter((0..16).map(|index| (format!("{index:n<64}").parse().unwrap(), 1)));
    let mut operations =
        vec![Operation::Expense(Box::new(build_expense(ALICE, MAX_AMOUNT, &[], &guests, memo.clone()).unwrap()))];
    let group = create_kitty(0);
    for (party, count) in [(get_party(BOB), 30), (Party::Guest(name), 15)] {
        let shares = vec![(party, MAX_AMOUNT / 32); count];
        let mut entry = create_copy(&group, CopiedContent::Expense { total: MAX_AMOUNT, shares });
        let CarriedAction::Copy(copy) = &mut entry.action else { unreachable!() };
        (copy.memo, copy.min_nonce, copy.min_position) = (memo.clone(), u64::MAX, u64::MAX);
        assert_eq!(huddle_ledger::check_carried_size(&entry), Ok(()));
        operations.push(Operation::Carried(Box::new(entry)));
    }
    for operation in operations {
        let entries =
            Entries { tags: vec![EntryTag([1; 6])], ..Entries::new(u32::MAX.into(), MAX_AMOUNT, vec![operation]) };
        let signed = SignedEntries::sign(group.ledger.group(), entries, &derive_key(ALICE));
        assert!(Payload { items: vec![Item::Carried(Box::new(signed))] }.is_within_limits());
    }
}

#[test]
fn provisional_ledger_is_independent_of_the_order_of_runs_and_leaves_the_ledger_unchanged() {
    let group = create_kitty(0);
    let build_run = |account, offset, operations| {
        (account, Entries::new(group.get_account(account).next_nonce + offset, 10_000, operations))
    };
    let mut runs = [
        build_run(FOUNDER, 0, vec![Operation::Dissolve]),
        build_run(ALICE, 0, vec![create_expense(200, &[ALICE, BOB], &[])]),
        build_run(ALICE, 1, vec![Operation::new_transfer(CAROL, 30), Operation::new_transfer(CAROL, 10_000)]),
        build_run(BOB, 1, vec![Operation::new_transfer(CAROL, 5)]),
    ];
    for _ in 0..runs.len() {
        runs.rotate_left(1);
        let provisional = ProvisionalLedger::new(&group.ledger, runs.iter().map(|(account, run)| (*account, run)), &[]);
        let rejections = Vec::from_iter(provisional.entries.iter().map(|entry| entry.rejection));
        assert_eq!(rejections, [None, None, Some(Rejection::InsufficientFunds)]);
        let debts = Debts::sum_groups(&[GroupDebts::from_ledger(&provisional.ledger, &[])]);
        assert_eq!(list_nets(&debts), [0, 70, -100, 30]);
    }
    assert_eq!(list_nets(&sum_debts(&[&group])), [0; 4]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// The inputs are the old group before and after its revival, and two continuations that both hold the copy.
    #[test]
    fn origin_counts_at_most_once_for_any_subset_and_order_of_groups(
        selection in prop::collection::vec(0..4usize, 0..7),
        is_declined_in_continuation in any::<bool>(),
    ) {
        let [stuck, mut revived, mut first, mut second] = [0, 0, 1, 2].map(create_kitty);
        let shares = vec![(get_party(BOB), 100), (get_party(CAROL), 100)];
        let copy = create_copy(&stuck, CopiedContent::Expense { total: 300, shares });
        add_expense(&mut revived, 300, &[ALICE, BOB, CAROL], &[]);
        for group in [&mut first, &mut second] {
            submit_carried(group, ALICE, &copy).unwrap();
        }
        if is_declined_in_continuation {
            submit_carried(&mut second, BOB, &CarriedEntry { action: CarriedAction::Cancel, ..copy }).unwrap();
        }
        let groups = [&stuck, &revived, &first, &second];
        let nets = list_nets(&sum_debts(&Vec::from_iter(selection.iter().map(|&index| groups[index]))));
        let share = if selection.iter().any(|&index| index > 0) { 100 } else { 0 };
        let bob_share = if is_declined_in_continuation && selection.contains(&3) { 0 } else { share };
        prop_assert_eq!(nets, [0, share + bob_share, -bob_share, -share]);
    }
}

/// Bug 3465. Release 0.5.0 knows no links, and marks a sum as provisional if it lacks the origin of a copy.
#[test]
fn link_is_a_copy_that_names_its_group_and_changes_no_debt() {
    let ([mut group, continuation], sender) = ([0, 1].map(create_kitty), derive_key(ALICE).get_public_key());
    let (linked_id, expected_content) =
        (*continuation.ledger.group(), CopiedContent::Payment { payee: sender, amount: 2 });
    let link = CarriedEntry::new_link(sender, linked_id, 2);
    assert!(matches!(&link.action, CarriedAction::Copy(copy) if copy.content == expected_content));
    assert_eq!((link.origin.group, link.as_link()), (linked_id, Some((linked_id, 2))));
    submit_carried(&mut group, ALICE, &link).unwrap();
    let debts = sum_debts(&[&group]);
    assert!(group.ledger.has_link(&linked_id) && debts.copies.is_empty() && debts.payments.is_empty());
}
