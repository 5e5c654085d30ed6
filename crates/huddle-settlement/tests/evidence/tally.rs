//! Random subsets of a vendor's files against a tally of the sales and refunds that each file shows.

use std::collections::BTreeMap;

use huddle_ledger::VerifiedStatement;
use huddle_ledger::testing::{FOUNDER, TestGroup, derive_key};
use huddle_settlement::{TicketHold, compute_remainder};
use huddle_types::{AccountId, Amount, Hash, Operation, Position};

use super::{
    close_group, export_receipt, export_statement, issue_ticket, open_stall, pay_account, refund_sale, revive_account,
    settle_checked, sum_payouts, sweep_customers,
};

const TICKET_COUNT: u64 = 40;
const TICKET_VALUE: Amount = 1000;

pub struct Random(pub Hash);

impl Random {
    pub fn pick_below(&mut self, end: u64) -> u64 {
        self.0 = Hash::compute("random", &self.0);
        u64::from_le_bytes(self.0.truncate()) % end
    }
}

#[derive(Clone, Copy)]
struct Customer {
    account: AccountId,
    paid: Amount,
    refunded: Amount,
    refundable_sale: Option<(Position, Amount)>,
}

/// One history of a stall, with its customers by ticket index.
#[derive(Clone)]
struct Till {
    group: TestGroup,
    /// 0 before the histories part, and then 1 or 2.
    branch: u64,
    customers: BTreeMap<u64, Customer>,
}

struct File {
    statement: VerifiedStatement,
    branch: u64,
    takings: Amount,
    shown_customers: BTreeMap<u64, Customer>,
    hidden_customers: BTreeMap<u64, Customer>,
    /// Of the archived accounts.
    segment_roots: BTreeMap<AccountId, Hash>,
}

struct Festival {
    random: Random,
    signed_ends: BTreeMap<u64, Amount>,
    files: Vec<File>,
}

impl Festival {
    fn add_file(&mut self, till: &Till, statement: VerifiedStatement, is_receipt: bool) {
        let is_shown = |(_, each): &(u64, Customer)| !is_receipt || !till.group.ledger.is_archived(each.account);
        let (shown_customers, hidden_customers): (BTreeMap<_, _>, _) =
            till.customers.clone().into_iter().partition(is_shown);
        let takings = till.customers.values().map(|each| each.paid - each.refunded).sum();
        let archived = till.group.list_archived_accounts().into_iter().map(|each| (each.account.id, each.segment_root));
        let segment_roots = archived.filter(|&(id, _)| till.group.ledger.is_archived(id)).collect();
        self.files.push(File {
            statement,
            branch: till.branch,
            takings,
            shown_customers,
            hidden_customers,
            segment_roots,
        });
    }

    /// Runs one sale or refund, and sometimes exports a file. Each ticket visits one of two branches only.
    fn serve_customer(&mut self, till: &mut Till) {
        let parity = if till.branch == 0 { self.random.pick_below(2) } else { till.branch - 1 };
        let index = self.random.pick_below(TICKET_COUNT / 2) * 2 + parity;
        let (bearer, group) = (issue_ticket(index, TICKET_VALUE), &mut till.group);
        let customer = till.customers.entry(index).or_insert_with(|| Customer {
            account: group.join_by_ticket(&bearer).unwrap(),
            paid: 0,
            refunded: 0,
            refundable_sale: None,
        });
        let account = customer.account;
        revive_account(group, account);
        if let Some((position, amount)) = customer.refundable_sale.take().filter(|_| self.random.pick_below(3) == 0) {
            refund_sale(group, position);
            customer.refunded += amount;
        } else {
            let (amount, end) = (1 + self.random.pick_below(20), self.signed_ends.entry(index).or_default());
            let position = pay_account(group, [account, FOUNDER], &bearer, *end..*end + amount, amount);
            (*end, customer.paid) = (*end + amount, customer.paid + amount);
            customer.refundable_sale = Some((position, amount));
        }
        match self.random.pick_below(10) {
            0..=2 => sweep_customers(group),
            choice @ 3..=5 => {
                let statement =
                    if choice == 3 { export_statement(group, FOUNDER) } else { export_receipt(group, account) };
                self.add_file(till, statement, choice != 3);
            }
            _ => {}
        }
    }

    fn run_stall(&mut self, index: u64) {
        let mut trunk = Till { group: open_stall(index), branch: 0, customers: BTreeMap::new() };
        let staff = trunk.group.join_by_invite();
        (0..70).for_each(|_| self.serve_customer(&mut trunk));
        for branch in [1, 2] {
            let mut till = Till { branch, ..trunk.clone() };
            // Every later file holds this account, so any two of different branches contradict each other.
            till.group.submit_operation(staff, Operation::new_transfer(FOUNDER, branch)).unwrap_err();
            (0..self.random.pick_below(40)).for_each(|_| self.serve_customer(&mut till));
            let statement = close_group(&mut till.group, FOUNDER);
            self.add_file(&till, statement, false);
        }
    }
}

/// Returns the sales less the refunds of ticket `index` in the last of `files` that shows its customer.
fn sum_shown_spending(files: &[&File], index: u64) -> Amount {
    let versions = files.iter().filter_map(|file| file.shown_customers.get(&index));
    versions.map(|each| (each.paid, each.refunded)).max().map_or(0, |(paid, refunded)| paid - refunded)
}

/// Returns the refunds to ticket `index` in `files`, or in those of its holder if `is_holder_required`.
fn find_refunded_total(files: &[&File], index: u64, is_holder_required: bool) -> Amount {
    let totals = files.iter().filter_map(|file| {
        let customer = file.shown_customers.get(&index)?;
        let is_own = file.statement.get_exporter() == Some(derive_key(customer.account).get_public_key());
        (is_own || !is_holder_required).then_some(customer.refunded)
    });
    totals.max().unwrap_or(0)
}

/// Returns the last file of each branch if the `copies` of one stall show both, and otherwise none.
fn list_conflicting_heads<'a>(copies: &[&'a File]) -> Vec<&'a File> {
    let heads = (1..=2).map(|branch| copies.iter().copied().rfind(|file| file.branch == branch));
    heads.collect::<Option<_>>().unwrap_or_default()
}

/// Returns what ticket `index` has spent in `head`, if one of `copies` shows that very state of its customer.
fn find_head_spending(head: &File, copies: &[&File], index: u64) -> Option<Amount> {
    let has_archived_state = |hidden: &&Customer| {
        let has_same_root =
            |file: &File| file.segment_roots.get(&hidden.account) == head.segment_roots.get(&hidden.account);
        copies.iter().any(|file| file.hidden_customers.is_empty() && has_same_root(file))
    };
    let customer = head.shown_customers.get(&index).or(head.hidden_customers.get(&index).filter(has_archived_state))?;
    Some(customer.paid - customer.refunded)
}

/// Returns whether the customer of ticket `index` is archived in the last state of a history, and no file in `copies` has that state.
fn is_customer_missing(copies: &[&File], index: u64) -> bool {
    let heads = Some(list_conflicting_heads(copies)).filter(|heads| !heads.is_empty());
    let is_missing =
        |head: &&File| head.hidden_customers.contains_key(&index) && find_head_spending(head, copies, index).is_none();
    heads.unwrap_or_else(|| vec![copies[copies.len() - 1]]).iter().any(is_missing)
}

/// Returns by how much the spending that `copies` show for the accounts of `head` exceeds its takings.
fn sum_hidden_refunds(head: &File, copies: &[&File]) -> Amount {
    // An account that opened after the histories parted has the same key and another ticket in the other branch.
    let sum_account_spending = |account| {
        let customers = copies.iter().flat_map(|file| &file.shown_customers);
        let tickets = BTreeMap::from_iter(customers.filter(|(_, each)| each.account == account));
        tickets.into_keys().map(|&index| sum_shown_spending(copies, index)).sum()
    };
    (head.shown_customers.iter().chain(&head.hidden_customers))
        .map(|(&index, each)| {
            find_head_spending(head, copies, index).unwrap_or_else(|| sum_account_spending(each.account))
        })
        .sum::<Amount>()
        .saturating_sub(head.takings)
}

/// Checks the settlement of `files`, which are in the order of their export.
fn check_subset(files: &[&File], lost_index: u64) {
    let (mut expected_payout, mut expected_drawn) = (0, BTreeMap::new());
    let (mut hidden_indices, mut expected_reserved) = (Vec::<u64>::new(), BTreeMap::new());
    for copies in files.chunk_by(|left, right| left.statement.group() == right.statement.group()) {
        let (mut proven_total, heads) = (0, list_conflicting_heads(copies));
        for index in 0..TICKET_COUNT {
            let spent = sum_shown_spending(copies, index);
            let head_spending = heads.iter().filter_map(|head| find_head_spending(head, copies, index));
            let unconfirmed_refunds =
                find_refunded_total(copies, index, false) - find_refunded_total(copies, index, true);
            *expected_reserved.entry(index).or_insert(0) +=
                (head_spending.fold(spent, Amount::max) - spent).min(unconfirmed_refunds);
            *expected_drawn.entry(index).or_insert(0) += spent;
            proven_total += spent;
        }
        let hidden_refunds = heads.iter().map(|head| sum_hidden_refunds(head, copies));
        expected_payout += if heads.is_empty() {
            proven_total.min(copies[copies.len() - 1].takings)
        } else {
            proven_total - hidden_refunds.sum::<Amount>()
        };
        let last_files = (0..3).filter_map(|branch| copies.iter().rfind(|file| file.branch == branch));
        hidden_indices.extend(last_files.flat_map(|file| file.hidden_customers.keys()));
    }
    let statements = Vec::from_iter(files.iter().map(|file| file.statement.clone()));
    let settlement = settle_checked(&statements);
    assert_eq!((sum_payouts(&settlement, true), sum_payouts(&settlement, false)), (expected_payout.into(), 0));
    for (&index, &expected) in &expected_drawn {
        let key = issue_ticket(index, TICKET_VALUE).ticket.key;
        let ticket = settlement.currencies[0].tickets.iter().find(|each| each.key == key);
        assert_eq!(ticket.map_or(0, |each| each.amounts.drawn), expected.into(), "ticket {index}");
        let Some(ticket) = ticket else {
            assert_eq!(expected_reserved[&index], 0, "ticket {index}");
            continue;
        };
        let mut stalls = files.chunk_by(|left, right| left.statement.group() == right.statement.group());
        let is_held = stalls.any(|copies| is_customer_missing(copies, index));
        assert_eq!(matches!(ticket.hold, Some(TicketHold::MissingAccount(_))), is_held, "ticket {index}");
        let reserved = if is_held {
            TICKET_VALUE - expected
        } else {
            assert_eq!(expected, sum_spending(files, index), "ticket {index}");
            expected_reserved[&index]
        };
        assert_eq!(ticket.amounts.reserved, reserved.into(), "ticket {index}");
    }
    match compute_remainder(statements, crate::create_terms(), &issue_ticket(lost_index, TICKET_VALUE).ticket) {
        Ok(remainder) => {
            assert_eq!(remainder.reserved, expected_reserved[&lost_index]);
            assert_eq!(remainder.leftover, TICKET_VALUE - sum_spending(files, lost_index) - remainder.reserved);
        }
        Err(missing) => assert!(hidden_indices.contains(&lost_index), "{missing}"),
    }
}

/// Returns what ticket `index` had really paid at the time of the last of `files`, whether or not they show it.
fn sum_spending(files: &[&File], index: u64) -> Amount {
    let stalls = files.chunk_by(|left, right| left.statement.group() == right.statement.group());
    let find_totals = |copies: &[&File]| {
        let versions =
            copies.iter().filter_map(|file| file.shown_customers.get(&index).or(file.hidden_customers.get(&index)));
        versions.map(|each| (each.paid, each.refunded)).max()
    };
    stalls.filter_map(find_totals).map(|(paid, refunded)| paid - refunded).sum()
}

#[test]
fn any_subset_of_files_settles_and_reissues_what_it_proves() {
    for seed in 0..12u64 {
        println!("seed {seed}");
        let random = Random(Hash::compute("seed", &seed));
        let mut festival = Festival { random, signed_ends: BTreeMap::new(), files: Vec::new() };
        (0..2).for_each(|index| festival.run_stall(index));
        let Festival { mut random, files, .. } = festival;
        assert!(files.iter().any(|file| !file.hidden_customers.is_empty()));
        for _ in 0..25 {
            let divisor = 1 + random.pick_below(16);
            let subset = Vec::from_iter(files.iter().filter(|_| random.pick_below(divisor) == 0));
            if !subset.is_empty() {
                check_subset(&subset, random.pick_below(TICKET_COUNT));
            }
        }
    }
}
