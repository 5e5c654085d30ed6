//! Settlements of stalls that have a vendor identity.

mod evidence;

use huddle_ledger::VerifiedStatement;
use huddle_ledger::testing::{TestGroup, create_genesis, derive_seed};
use huddle_settlement::{Settlement, Terms, Vendor, WithholdingReason, settle};
use huddle_types::{BearerTicket, Currency, DirectVerifier, Genesis, GroupVersion, SecretKey, VendorIdentity};

fn derive_operator_key() -> SecretKey {
    derive_seed("operator", 0).to_secret_key()
}

fn create_terms() -> Terms {
    Terms { issuer: Some(derive_operator_key().get_public_key()), ..Terms::default() }
}

fn issue_identity(name: &str) -> VendorIdentity {
    VendorIdentity::issue(
        name.parse().unwrap(),
        Currency::default(),
        4000,
        derive_seed(name, 0),
        &derive_operator_key(),
    )
}

/// Returns the statement of a stall at which the one ticket of these tests paid `range`.
fn run_stall(genesis: Genesis, range: std::ops::Range<u64>) -> VerifiedStatement {
    let bearer = BearerTicket::issue(Currency::default(), 1000, derive_seed("ticket", 0), &derive_operator_key());
    let mut stall = TestGroup::new(genesis);
    let customer = stall.join_by_ticket(&bearer).unwrap();
    stall.pay_from_ticket(customer, &bearer, range.clone(), range.end - range.start).unwrap();
    stall.certify_checkpoint();
    stall.export_statement().verify(&DirectVerifier).unwrap()
}

/// Returns the name, the amount and the disputed amount of each payout, which must be to a vendor's key.
fn list_payouts(settlement: &Settlement) -> Vec<(&str, i128, i128)> {
    let payouts = &settlement.currencies[0].payouts;
    assert!(payouts.iter().all(|each| each.is_vendor && each.key == issue_identity(each.name.as_str()).get_key()));
    let mut rows: Vec<_> = payouts.iter().map(|each| (each.name.as_str(), each.amount, each.disputed)).collect();
    rows.sort();
    rows
}

#[test]
fn an_old_reopened_stall_is_paid_with_its_predecessor_whose_absence_is_reported() {
    let create_genesis = |index| Genesis { version: GroupVersion::V4, ..create_genesis(index) };
    let [tacos, crepes] = ["Tacos", "Crepes"].map(issue_identity);
    let first = run_stall(tacos.sign_stall(create_genesis(0), None), 0..300);
    let second = run_stall(tacos.sign_stall(create_genesis(1), Some(*first.group())), 300..500);
    let both = settle(vec![first.clone(), second.clone()], &create_terms());
    assert_eq!((list_payouts(&both), &both.withheld_groups), (vec![("Tacos", 500, 0)], &vec![]));

    let vendors: Vec<_> = [tacos, crepes].map(|each| Vendor { key: each.get_key(), name: each.name }).into();
    let partial = settle(vec![second], &Terms { vendors: vendors.clone(), ..create_terms() });
    let [missing] = &partial.withheld_groups[..] else { panic!("expected one withheld group") };
    assert_eq!((missing.group, &missing.reason), (*first.group(), &WithholdingReason::NoStatement));
    assert_eq!(partial.missing_vendors, vendors[1..]);
}

#[test]
fn each_vendor_is_paid_for_the_same_ticket_value_once() {
    let [tacos, crepes] = ["Tacos", "Crepes"].map(issue_identity);
    let stalls = [(&tacos, 0..300), (&tacos, 0..300), (&tacos, 200..400), (&crepes, 0..300)];
    let statements = (stalls.into_iter().zip(0..))
        .map(|((identity, range), index)| run_stall(identity.sign_stall(create_genesis(index), None), range));
    let settlement = settle(statements.collect(), &create_terms());
    assert_eq!(list_payouts(&settlement), [("Crepes", 300, 0), ("Tacos", 400, 400)]);
}

#[test]
fn a_stall_that_only_copies_a_vendors_name_is_withheld() {
    let tacos = issue_identity("Tacos");
    let copy = Genesis { name: tacos.name.clone(), issuer: tacos.issuer, ..create_genesis(1) };
    let statements = vec![run_stall(tacos.sign_stall(create_genesis(0), None), 0..300), run_stall(copy, 300..500)];
    let settlement = settle(statements, &create_terms());
    assert_eq!(list_payouts(&settlement), [("Tacos", 300, 0)]);
    assert_eq!(settlement.withheld_groups[0].reason, WithholdingReason::Unregistered("2.00 EUR".into()));
}
