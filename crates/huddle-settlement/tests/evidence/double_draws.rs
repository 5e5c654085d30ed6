//! Who bears ticket value that was drawn at two stalls of one vendor.

use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::GroupVersion;
use proptest::prelude::*;

use super::*;

/// The rules under which a draw can pay any account.
const UNRESTRICTED_RULES: [(GroupVersion, bool); 3] =
    [(GroupVersion::V3, false), (GroupVersion::V4, false), (GroupVersion::V5, true)];
const RESTRICTED_RULES: (GroupVersion, bool) = (GroupVersion::V5, false);

/// Returns two stalls of one vendor. The first has drawn all of the returned ticket of 30.
fn open_stalls_with_copied_ticket(rules: (GroupVersion, bool)) -> ([TestGroup; 2], BearerTicket) {
    let (mut stalls, bearer) = ([0, 1].map(|index| open_stall_with_rules(index, rules)), issue_ticket(0, 30));
    spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    (stalls, bearer)
}

/// Returns the payouts to the vendor and to members, the disputed total, and whether the settlement is complete.
fn summarize_stalls(mut stalls: [TestGroup; 2]) -> (i128, i128, i128, bool) {
    let settlement = settle_checked(&stalls.each_mut().map(|stall| close_group(stall, FOUNDER)));
    let disputed = settlement.currencies[0].totals.disputed;
    (sum_payouts(&settlement, true), sum_payouts(&settlement, false), disputed, settlement.is_complete())
}

fn try_pay_from_ticket(stall: &mut TestGroup, [payer, payee]: [AccountId; 2], bearer: &BearerTicket) -> bool {
    let value = bearer.ticket.value;
    let draw = Some(bearer.sign_draw(stall.ledger.group(), &stall.get_account(payer).key, 0..value));
    let transfer = Transfer::new(payee, value, TransferDetails { draw, ..Default::default() });
    stall.submit_operation(payer, Operation::Transfer(transfer)).is_ok()
}

/// A customer pays another 20 from a top-up, and a third buys with a copied ticket.
fn settle_payment_beside_double_draw(rules: (GroupVersion, bool)) -> (i128, i128, i128, bool) {
    let (mut stalls, bearer) = open_stalls_with_copied_ticket(rules);
    let payer = join_with_top_up(&mut stalls[1], &issue_ticket(1, 1), 20);
    let payee = stalls[1].join_by_ticket(&issue_ticket(2, 1)).unwrap();
    transfer_amount(&mut stalls[1], [payer, payee], 20);
    spend_ticket(&mut stalls[1], &bearer, FOUNDER);
    summarize_stalls(stalls)
}

/// Bug 217.
#[test]
fn payment_between_honest_customers_bears_no_dispute() {
    assert_eq!(settle_payment_beside_double_draw(RESTRICTED_RULES), (30, 20, 30, true));
}

/// Bug 217.
#[test]
fn unrestricted_stall_with_a_payment_between_customers_pays_no_possible_bearer() {
    for rules in UNRESTRICTED_RULES {
        assert_eq!(settle_payment_beside_double_draw(rules), (30, 0, 50, false), "{rules:?}");
    }
}

#[test]
fn unrestricted_stall_is_named_with_the_sum_that_was_drawn_twice() {
    let (mut stalls, bearer) = open_stalls_with_copied_ticket(UNRESTRICTED_RULES[1]);
    let accomplice = spend_ticket(&mut stalls[1], &issue_ticket(1, 50), FOUNDER);
    spend_ticket(&mut stalls[1], &bearer, accomplice);
    let settlement = settle_checked(&stalls.each_mut().map(|stall| close_group(stall, FOUNDER)));
    let [withheld] = &settlement.withheld_groups[..] else { panic!("expected one withheld group") };
    let expected_reason = WithholdingReason::UnattributedDraws("0.30 EUR".to_owned());
    assert_eq!((&withheld.group, &withheld.reason), (stalls[1].ledger.group(), &expected_reason));
}

#[test]
fn takings_bear_a_double_draw_under_any_rules_if_no_customer_holds_a_payment() {
    for rules in UNRESTRICTED_RULES.into_iter().chain([RESTRICTED_RULES]) {
        let (mut stalls, bearer) = open_stalls_with_copied_ticket(rules);
        join_with_top_up(&mut stalls[1], &issue_ticket(1, 1), 20);
        spend_ticket(&mut stalls[1], &bearer, FOUNDER);
        assert_eq!(summarize_stalls(stalls), (30, 20, 30, true), "{rules:?}");
    }
}

/// Bug 277: a borrower buys with a loan, and repays it with what a third account draws twice.
#[test]
fn double_draw_that_repays_a_lender_is_rejected_or_reported() {
    for (rules, expected) in [(RESTRICTED_RULES, (60, 0, 0, true)), (UNRESTRICTED_RULES[1], (30, 0, 60, false))] {
        let (mut stalls, bearer) = open_stalls_with_copied_ticket(rules);
        let stall = &mut stalls[1];
        let lender = join_with_top_up(stall, &issue_ticket(1, 1), 30);
        let [borrower, cheat] = [&issue_ticket(2, 1), &bearer].map(|bearer| stall.join_by_ticket(bearer).unwrap());
        transfer_amount(stall, [lender, borrower], 30);
        transfer_amount(stall, [borrower, FOUNDER], 30);
        if try_pay_from_ticket(stall, [cheat, borrower], &bearer) {
            transfer_amount(stall, [borrower, lender], 30);
        }
        assert_eq!(summarize_stalls(stalls), expected, "{rules:?}");
    }
}

/// Bug 712: a cheat pays a customer from its balance, and then buys with a copied ticket, through an intermediary if it can.
#[test]
fn payee_of_a_valid_balance_does_not_bear_the_payers_later_double_draw() {
    for (rules, expected) in [(RESTRICTED_RULES, (30, 30, 30, true)), (UNRESTRICTED_RULES[1], (30, 0, 60, false))] {
        let (mut stalls, bearer) = open_stalls_with_copied_ticket(rules);
        let stall = &mut stalls[1];
        let [intermediary, payee] = [1, 2].map(|index| stall.join_by_ticket(&issue_ticket(index, 1)).unwrap());
        let cheat = join_with_top_up(stall, &issue_ticket(3, 1), 30);
        transfer_amount(stall, [cheat, payee], 30);
        if try_pay_from_ticket(stall, [cheat, intermediary], &bearer) {
            transfer_amount(stall, [intermediary, cheat], 30);
            transfer_amount(stall, [cheat, FOUNDER], 30);
        } else {
            // The rejection has consumed those offsets, so the cheat copies another ticket.
            let bearer = issue_ticket(4, 30);
            pay_account(stall, [cheat, FOUNDER], &bearer, 0..30, 30);
            stalls[0] = open_stall(0);
            spend_ticket(&mut stalls[0], &bearer, FOUNDER);
        }
        assert_eq!(summarize_stalls(stalls), expected, "{rules:?}");
    }
}

/// An account lists only its latest 32 refunds, so the older ones look like payments that it received.
#[test]
fn refunds_that_an_account_no_longer_lists_bear_no_dispute() {
    let (mut stalls, bearer) = open_stalls_with_copied_ticket(RESTRICTED_RULES);
    let customer = join_with_top_up(&mut stalls[1], &issue_ticket(1, 1), 100);
    for _ in 0..40 {
        let position = stalls[1].log.len() as Position;
        transfer_amount(&mut stalls[1], [customer, FOUNDER], 30);
        refund_sale(&mut stalls[1], position);
    }
    spend_ticket(&mut stalls[1], &bearer, FOUNDER);
    assert_eq!(summarize_stalls(stalls), (30, 100, 30, true));
}

#[test]
fn file_of_release_0_4_with_member_payments_verifies() {
    let mut stall = open_stall_with_rules(0, UNRESTRICTED_RULES[1]);
    let parties = [0, 1].map(|index| stall.join_by_ticket(&issue_ticket(index, 30)).unwrap());
    let position = pay_account(&mut stall, parties, &issue_ticket(0, 30), 0..30, 30);
    stall.certify_checkpoint();
    let text = Proof::Statement(Box::new(stall.export_statement())).to_json();
    let mut file: serde_json::Value = serde_json::from_str(&text).unwrap();
    let path = stall.build_proof(position, stall.ledger.get_checkpointed_length());
    file["member_payments"] = serde_json::json!([(position, &stall.log[position as usize], path)]);
    let proofs =
        [file.to_string(), text].map(|text| verify_proof_file(text.as_bytes(), None, &DirectVerifier).unwrap());
    assert_eq!(proofs[0], proofs[1]);
}

const CUSTOMER_COUNT: usize = 4;
const TICKET_VALUE: Amount = 40;

#[derive(Debug, Clone)]
enum Step {
    /// The payee is the takings if it equals the payer.
    Pay {
        payer: usize,
        payee: usize,
        amount: Amount,
        drawn: Amount,
    },
    RefundLastSale,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let payment = (0..CUSTOMER_COUNT, 0..CUSTOMER_COUNT, any::<bool>(), 1..12u64, 0..12u64).prop_map(
        |(payer, payee, is_sale, amount, drawn)| Step::Pay {
            payer,
            payee: if is_sale { payer } else { payee },
            amount,
            drawn: if drawn < 3 { 0 } else { drawn.min(amount + 2) },
        },
    );
    prop_oneof![6 => payment, 1 => Just(Step::RefundLastSale)]
}

/// Runs `steps` in a stall at which every customer draws its ticket from offset 0, and returns the accounts that
/// another customer paid. The ledger rejects some of the steps.
fn run_steps(stall: &mut TestGroup, steps: &[Step]) -> Vec<AccountId> {
    let bearers: [_; CUSTOMER_COUNT] = std::array::from_fn(|index| issue_ticket(index as u64, TICKET_VALUE));
    let customers = bearers.each_ref().map(|bearer| join_with_top_up(stall, bearer, 15));
    let (mut last_sale, mut payees) = (None, Vec::new());
    for step in steps {
        let &Step::Pay { payer, payee, amount, drawn } = step else {
            last_sale.take().into_iter().for_each(|position| refund_sale(stall, position));
            continue;
        };
        let (account, bearer) = (stall.get_account(customers[payer]), &bearers[payer]);
        let start = account.get_next_offset(&bearer.ticket.key);
        let draw = (drawn > 0).then(|| bearer.sign_draw(stall.ledger.group(), &account.key, start..start + drawn));
        let (position, payee) = (stall.log.len() as Position, if payer == payee { FOUNDER } else { customers[payee] });
        let transfer = Transfer::new(payee, amount, TransferDetails { draw, ..Default::default() });
        match stall.submit_operation(customers[payer], Operation::Transfer(transfer)) {
            Ok(()) if payee == FOUNDER => last_sale = Some(position),
            Ok(()) => payees.push(payee),
            Err(_) => {}
        }
    }
    payees
}

/// Returns the value that `stalls` hold beyond one claim on each offset of each ticket, up to its value.
fn count_excess_draws(stalls: &[TestGroup]) -> i128 {
    let count_ticket_excess = |index: usize| {
        let key = issue_ticket(index as u64, TICKET_VALUE).ticket.key;
        let accounts = stalls.iter().map(|stall| stall.get_account(AccountId(index as u32 + 1)));
        let holders = Vec::from_iter(accounts.filter(|account| account.get_net_drawn(&key) > 0));
        let ranges = holders.iter().flat_map(|account| account.get_drawn_ranges(&key));
        let offsets = std::collections::BTreeSet::from_iter(ranges.flat_map(|range| range.start..range.end));
        let net_drawn: i128 = holders.iter().map(|account| account.get_net_drawn(&key)).sum();
        (net_drawn - (offsets.len() as i128).min(TICKET_VALUE.into())).max(0)
    };
    (0..CUSTOMER_COUNT).map(count_ticket_excess).sum()
}

proptest! {
    #[test]
    fn settlement_conserves_value_and_withholds_only_from_possible_bearers(
        scripts in prop::collection::vec((0..6usize, prop::collection::vec(generate_step(), 0..16)), 2..4),
    ) {
        let (mut stalls, mut payees) = (Vec::new(), Vec::new());
        for (index, (rules_index, steps)) in (0..).zip(&scripts) {
            let mut stall = open_stall_with_rules(index, *UNRESTRICTED_RULES.get(*rules_index).unwrap_or(&RESTRICTED_RULES));
            payees.push(run_steps(&mut stall, steps));
            stalls.push(stall);
        }
        let settlement = settle_checked(&Vec::from_iter(stalls.iter_mut().map(|stall| close_group(stall, FOUNDER))));
        let (totals, excess) = (settlement.currencies[0].totals, count_excess_draws(&stalls));
        let amounts = totals.tickets;
        prop_assert_eq!(amounts.value + amounts.overdraft, amounts.drawn + amounts.reserved + amounts.leftover);
        prop_assert!(totals.disputed >= excess, "disputed {}, excess {excess}", totals.disputed);
        prop_assert!(totals.disputed == excess || !settlement.is_complete());
        for (stall, payees) in stalls.iter().zip(&payees) {
            let group = settlement.groups.iter().find(|group| group.group == *stall.ledger.group()).unwrap();
            let is_named = settlement.withheld_groups.iter().any(|withheld| withheld.group == group.group);
            let is_restricted = stall.ledger.genesis().restricts_ticket_value();
            prop_assert!(!is_named || !is_restricted && !payees.is_empty());
            for account in &group.accounts {
                prop_assert_eq!((account.owed_by_issuer + account.disputed) as i64, account.balance);
                let has_drawn = !stall.get_account(account.account).draws.is_empty();
                let may_bear = !is_restricted && (has_drawn || payees.contains(&account.account));
                prop_assert!(account.disputed == 0 || account.account == FOUNDER || may_bear, "{account:?}");
                let is_other_bearer = !is_restricted && group.accounts[0].disputed > 0 && payees.contains(&account.account);
                prop_assert!(!is_other_bearer || account.balance == 0 || account.disputed > 0 && is_named, "{account:?}");
            }
        }
    }
}
