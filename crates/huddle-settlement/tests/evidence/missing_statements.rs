//! Settlement and a replacement need a final statement of every stall that any file names, and one from each vendor.

use huddle_ledger::{Attestation, Proof, attest_statement, mark_ticket_evidence, verify_proof_file};
use huddle_settlement::{MissingEvidence, SourceId};
use huddle_types::{Challenge, GroupId, GroupVersion, TicketRevocation};

use super::*;

fn create_vendor_terms() -> Terms {
    let tacos = issue_identity("Tacos");
    Terms { vendors: vec![Vendor { key: tacos.get_key(), name: tacos.name }], ..create_terms() }
}

const CHALLENGE: Challenge = Challenge([1; 10]);

fn create_challenge_terms() -> Terms {
    Terms { challenge: Some(CHALLENGE), ..create_vendor_terms() }
}

/// Returns the terms of a run with the challenge in which the operator declares `group` lost, and with it its till.
fn declare_lost_stall(group: GroupId) -> Terms {
    Terms { lost_groups: [group].into(), newly_lost_groups: [group].into(), ..create_challenge_terms() }
}

/// Returns the statement of the device `exporter`, which knows no other stall. Its clock is centuries ahead.
fn export_answer(stall: &TestGroup, exporter: AccountId, attestation: Attestation) -> VerifiedStatement {
    let vendor_key = issue_identity("Tacos").seed.to_secret_key();
    let statement = stall.export_statement().sign(&derive_key(exporter)).sign_known_stalls(&[], 1 << 45, &vendor_key);
    let file = attest_statement(&Proof::Statement(Box::new(statement)).to_json(), attestation, &vendor_key).unwrap();
    match verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap() {
        Proof::Statement(statement) => *statement,
        proof => panic!("expected a statement, got {proof}"),
    }
}

fn attest_challenge(challenge: Challenge) -> Attestation {
    Attestation { challenge: Some(challenge), ..Attestation::default() }
}

fn settle_files(files: &[&VerifiedStatement], terms: &Terms) -> Settlement {
    settle(files.iter().copied().cloned().collect(), terms)
}

fn list_stale_ids(settlement: &Settlement) -> Vec<SourceId> {
    settlement.stale_sources.iter().map(|source| source.id).collect()
}

fn list_absent_stalls(settlement: &Settlement) -> Vec<GroupId> {
    let absent = settlement.withheld_groups.iter().filter(|each| each.reason == WithholdingReason::NoStatement);
    absent.map(|each| each.group).collect()
}

/// Returns the leftover of ticket 0, whose value is 50, and the sources that may have drawn more.
fn compute_leftover(files: &[&VerifiedStatement], terms: &Terms) -> Result<(Amount, Vec<SourceId>), MissingEvidence> {
    let statements = files.iter().copied().cloned().collect();
    let remainder = compute_remainder(statements, terms.clone(), &issue_ticket(0, 50).ticket)?;
    Ok((remainder.leftover, remainder.stale_sources.iter().map(|source| source.id).collect()))
}

fn block_ticket(stall: &mut TestGroup, index: u64) {
    let revocation = TicketRevocation::sign(issue_ticket(index, 50).ticket.key, &derive_operator_key());
    stall.carry_item(Item::RevokeTicket(Box::new(revocation)));
}

/// Returns a customer's statement and the receipt of its purchase of 5. Ticket 0 then pays 40.
fn export_early_files(stall: &mut TestGroup) -> [VerifiedStatement; 2] {
    let bearers = [0, 1].map(|index| issue_ticket(index, 50));
    let [holder, customer] = bearers.each_ref().map(|bearer| stall.join_by_ticket(bearer).unwrap());
    let position = pay_account(stall, [customer, FOUNDER], &bearers[1], 0..5, 5);
    let statement = export_statement(stall, customer);
    let receipt = stall.export_receipt(position).verify(&DirectVerifier).unwrap().into_statement().unwrap();
    pay_account(stall, [holder, FOUNDER], &bearers[0], 0..40, 40);
    [statement, receipt]
}

#[test]
fn customer_file_is_paid_and_its_vendor_is_reported_as_missing() {
    for version in [GroupVersion::V4, GroupVersion::V5] {
        let (mut stall, terms) = (open_stall_with_rules(0, (version, false)), create_vendor_terms());
        let staff = stall.join_by_invite();
        let files = export_early_files(&mut stall);
        close_group(&mut stall, FOUNDER);
        for file in files {
            let settlement = settle_files(&[&file], &terms);
            assert_eq!(
                (list_payouts(&settlement), &settlement.missing_vendors),
                (vec![("Tacos", 5, 0)], &terms.vendors)
            );
            assert_eq!(
                compute_leftover(&[&file], &terms),
                Err(MissingEvidence::Vendor(terms.vendors[0].name.clone(), terms.vendors[0].key))
            );
            for exporter in [FOUNDER, staff] {
                let files = [&file, &export_statement(&mut stall, exporter)];
                assert_eq!(compute_leftover(&files, &terms), Ok((10, vec![])));
                assert!(settle_files(&files, &terms).is_complete());
            }
        }
    }
}

#[test]
fn open_file_does_not_complete_a_reopened_parallel_or_registered_stall() {
    let mut stall = open_stall(0);
    let ([file, _], group) = (export_early_files(&mut stall), *stall.ledger.group());
    let closing_file = close_group(&mut stall, AccountId(2));
    let registered_terms = Terms { registered_groups: [group].into(), ..create_terms() };
    for (previous_group, terms) in
        [(Some(group), create_terms()), (None, create_vendor_terms()), (None, registered_terms)]
    {
        let genesis = issue_identity("Tacos").sign_stall(create_genesis(1), previous_group);
        let other = close_group(&mut TestGroup::new(genesis), FOUNDER);
        assert_eq!(compute_leftover(&[&other, &file], &terms), Ok((50, vec![SourceId::Stall(group)])));
        assert_eq!(compute_leftover(&[&other, &closing_file], &terms), Ok((10, vec![])));
        assert!(!settle_files(&[&other, &file], &terms).is_complete());
        assert!(settle_files(&[&other, &closing_file], &terms).is_complete());
    }
}

#[test]
fn closing_statement_of_a_customer_does_not_hide_a_vendor_that_may_have_a_later_stall() {
    let (mut stall, terms) = (open_stall(0), create_vendor_terms());
    let leaver_file = export_statement(&mut stall, FOUNDER);
    let customer = spend_ticket(&mut stall, &issue_ticket(1, 5), FOUNDER);
    let closing_file = close_group(&mut stall, customer);
    assert_eq!(settle_files(&[&closing_file], &terms).missing_vendors, terms.vendors);
    let settlement = settle_files(&[&closing_file, &leaver_file], &terms);
    assert_eq!(list_stale_ids(&settlement), [SourceId::Vendor(terms.vendors[0].key)]);
}

/// Bug 285.
#[test]
fn every_stall_in_the_union_of_the_known_stalls_is_expected() {
    let mut stalls = [0, 1, 2, 3].map(open_stall);
    let genesis_records = stalls.each_ref().map(|stall| stall.ledger.genesis().clone());
    let files = stalls.each_mut().map(|stall| close_group(stall, FOUNDER));
    let [first, second] =
        [0, 1].map(|index| export_vendor_statement(&stalls[index], &genesis_records[index + 2..][..1], 0));
    let mut expected = [*files[2].group(), *files[3].group()];
    expected.sort();
    for terms in [create_terms(), create_vendor_terms()] {
        assert_eq!(list_absent_stalls(&settle_files(&[&first, &second], &terms)), expected);
        assert_eq!(compute_leftover(&[&first, &second], &terms), Err(MissingEvidence::Stall(expected[0])));
        assert!(settle_files(&[&first, &second, &files[2], &files[3]], &terms).is_complete());
    }
}

#[test]
fn stall_that_the_ledger_lists_is_expected_from_a_customers_file() {
    let (mut stall, other) = (open_stall(0), open_stall(1));
    stall.carry_item(Item::ListStall(Box::new(other.ledger.genesis().clone())));
    let [file, _] = export_early_files(&mut stall);
    assert_eq!(list_absent_stalls(&settle_files(&[&file], &create_terms())), [*other.ledger.group()]);
}

/// Bug 911.
#[test]
fn open_statement_of_an_archives_staff_completes_a_settlement_only_as_a_lost_stall() {
    let mut stall = open_stall_with_rules(0, (GroupVersion::V4, false));
    let ([customer_file, _], group) = (export_early_files(&mut stall), *stall.ledger.group());
    let file = export_statement(&mut stall, FOUNDER);
    let settlement = settle_files(&[&file], &create_vendor_terms());
    assert_eq!((settlement.is_complete(), settlement.are_leftovers_final), (false, false));
    assert_eq!(list_stale_ids(&settlement), [SourceId::Stall(group)]);
    assert_eq!(compute_leftover(&[&file], &create_vendor_terms()), Ok((10, vec![SourceId::Stall(group)])));
    assert!(settle_files(&[&file], &Terms { lost_groups: [group].into(), ..create_vendor_terms() }).is_complete());
    assert!(!settle_files(&[&file], &create_challenge_terms()).is_complete());
    assert!(settle_files(&[&file], &declare_lost_stall(group)).are_leftovers_final);
    assert!(!settle_files(&[&customer_file], &create_terms()).is_complete());
}

/// Bug 288.
#[test]
fn lost_stall_needs_no_file() {
    let lost_group = *open_stall(0).ledger.group();
    let genesis = issue_identity("Tacos").sign_stall(create_genesis(1), Some(lost_group));
    let file = close_group(&mut TestGroup::new(genesis), FOUNDER);
    assert_eq!(compute_leftover(&[&file], &create_vendor_terms()), Err(MissingEvidence::Stall(lost_group)));
    let terms = Terms { lost_groups: [lost_group, GroupId([7; 32])].into(), ..create_vendor_terms() };
    assert_eq!(compute_leftover(&[&file], &terms), Ok((50, vec![])));
    let settlement = settle_files(&[&file], &terms);
    assert_eq!((settlement.is_complete(), settlement.lost_stalls), (true, vec![lost_group]));
}

#[test]
fn customer_file_counts_as_the_statement_of_a_lost_stall() {
    let mut stall = open_stall(0);
    export_early_files(&mut stall);
    let terms = Terms { lost_groups: [*stall.ledger.group()].into(), ..create_vendor_terms() };
    assert_eq!(compute_leftover(&[&export_statement(&mut stall, AccountId(2))], &terms), Ok((10, vec![])));
}

#[test]
fn old_ticket_evidence_of_staff_counts_as_the_vendors_only_if_it_is_closed() {
    let (mut stall, terms) = (open_stall_with_rules(0, (GroupVersion::V4, false)), create_vendor_terms());
    let staff = stall.join_by_invite();
    let export_evidence = |stall: &TestGroup| {
        let file = Proof::Statement(Box::new(stall.export_statement().sign(&derive_key(staff)))).to_json();
        let file = mark_ticket_evidence(&file).unwrap();
        verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap()
    };
    stall.certify_checkpoint();
    let open_evidence = export_evidence(&stall);
    export_early_files(&mut stall);
    close_group(&mut stall, staff);
    let missing_vendor = MissingEvidence::Vendor(terms.vendors[0].name.clone(), terms.vendors[0].key);
    for (proof, expected) in [(open_evidence, Err(missing_vendor)), (export_evidence(&stall), Ok((10, vec![])))] {
        let Proof::Statement(file) = proof else { panic!("expected a statement, got {proof}") };
        assert_eq!(compute_leftover(&[&file], &terms), expected);
    }
}

/// Bug 701.
#[test]
fn file_is_the_vendors_exactly_if_the_vendors_key_signed_it() {
    let (mut stall, terms) = (open_stall(0), create_vendor_terms());
    let staff = stall.join_by_invite();
    stall.submit_operation(staff, Operation::Leave).unwrap();
    stall.run_until_idle();
    let admission = Admission::from_ticket(stall.ledger.group(), &stall.get_account(staff).key, &issue_ticket(0, 5));
    stall
        .submit_operation(staff, Operation::Join(Box::new(Join { name: "staff".parse().unwrap(), admission })))
        .unwrap();
    close_group(&mut stall, staff);
    let vendor_key = issue_identity("Tacos").seed.to_secret_key();
    let [till_file, former_staff_file] = [FOUNDER, staff].map(|id| stall.export_statement().sign(&derive_key(id)));
    let settle_file = |file: Statement| settle(vec![file.verify(&DirectVerifier).unwrap()], &terms);
    assert!(settle_file(former_staff_file.sign_known_stalls(&[], 0, &vendor_key)).is_complete());
    assert_eq!(settle_file(till_file).missing_vendors, terms.vendors);
}

/// Bug 802.
#[test]
fn open_stall_is_stale_for_a_replacement_until_it_shows_that_tickets_block() {
    let (mut stall, terms) = (open_stall(0), create_vendor_terms());
    let stale_ids = vec![SourceId::Stall(*stall.ledger.group())];
    let early_file = export_statement(&mut stall, FOUNDER);
    assert_eq!(compute_leftover(&[&early_file], &terms), Ok((50, stale_ids.clone())));
    export_early_files(&mut stall);
    block_ticket(&mut stall, 1);
    assert_eq!(compute_leftover(&[&export_statement(&mut stall, FOUNDER)], &terms), Ok((10, stale_ids.clone())));
    block_ticket(&mut stall, 0);
    let file = export_statement(&mut stall, FOUNDER);
    assert_eq!(compute_leftover(&[&early_file, &file], &terms), Ok((10, vec![])));
    assert_eq!(list_stale_ids(&settle_files(&[&file], &terms)), stale_ids);
}

#[test]
fn old_closing_statement_is_stale_for_a_replacement_unless_it_shows_the_block() {
    let terms = Terms { blocked_tickets: [issue_ticket(0, 50).ticket.key].into(), ..create_vendor_terms() };
    for (is_blocked, expected_ids) in [(false, vec![SourceId::Vendor(terms.vendors[0].key)]), (true, vec![])] {
        let mut stall = open_stall(0);
        block_ticket(&mut stall, if is_blocked { 0 } else { 1 });
        assert_eq!(compute_leftover(&[&close_group(&mut stall, FOUNDER)], &terms), Ok((50, expected_ids)));
        let attestation = Attestation { blocked_tickets: terms.blocked_tickets.clone(), ..Attestation::default() };
        assert_eq!(compute_leftover(&[&export_answer(&stall, FOUNDER, attestation)], &terms), Ok((50, vec![])));
    }
}

#[test]
fn closed_copy_of_the_till_does_not_complete_the_history_that_is_open() {
    let mut stall = open_stall(0);
    let mut copy = stall.clone();
    spend_ticket(&mut stall, &issue_ticket(1, 5), FOUNDER);
    (2..9).for_each(|index| _ = spend_ticket(&mut copy, &issue_ticket(index, 5), FOUNDER));
    let files = [&export_statement(&mut stall, FOUNDER), &close_group(&mut copy, FOUNDER)];
    assert_eq!(compute_leftover(&files, &create_terms()), Ok((50, vec![SourceId::Stall(*stall.ledger.group())])));
}

#[test]
fn open_group_that_the_operator_does_not_accept_is_not_stale() {
    let outsider_genesis = Genesis { issuer: derive_operator_key().get_public_key(), ..create_genesis(1) };
    let outsider_file = export_statement(&mut TestGroup::new(outsider_genesis), FOUNDER);
    let files = [&close_group(&mut open_stall(0), FOUNDER), &outsider_file];
    assert!(settle_files(&files, &create_vendor_terms()).is_complete());
    assert!(settle_files(&[&outsider_file], &Terms::default()).is_complete());
}

/// Bug 803: the vendor exports its first stall, and may then open a second.
#[test]
fn leftovers_are_final_only_if_each_vendor_exported_after_the_event() {
    let mut stall = open_stall(0);
    export_early_files(&mut stall);
    close_group(&mut stall, FOUNDER);
    let file = export_answer(&stall, FOUNDER, attest_challenge(CHALLENGE));
    let later_challenge = Some(Challenge([2; 10]));
    for (challenge, expected) in
        [(None, (true, false)), (later_challenge, (false, false)), (Some(CHALLENGE), (true, true))]
    {
        let settlement = settle_files(&[&file], &Terms { challenge, ..create_vendor_terms() });
        assert_eq!((settlement.is_complete(), settlement.are_leftovers_final), expected, "{challenge:?}");
    }
    let unlisted_vendor_terms =
        Terms { challenge: Some(CHALLENGE), registered_groups: [*file.group()].into(), ..create_terms() };
    assert!(!settle_files(&[&file], &unlisted_vendor_terms).are_leftovers_final);
}

/// Bug 803. The file is the same whether or not the second stall exists.
#[test]
fn stall_that_was_opened_after_the_last_export_leaves_the_leftovers_provisional() {
    let file = close_group(&mut open_stall(0), FOUNDER);
    let bearer = issue_ticket(0, 50);
    spend_ticket(&mut open_stall(1), &bearer, FOUNDER);
    let terms = Terms { issued_tickets: vec![bearer.ticket], ..create_vendor_terms() };
    assert!(settle_files(&[&file], &terms).has_provisional_leftovers());
}

/// The device of the second stall is lost, and the first one's has never heard of it.
#[test]
#[should_panic(expected = "bug 803")]
fn sale_at_a_stall_that_no_file_names_leaves_the_leftovers_provisional() {
    let (mut stall, bearer) = (open_stall(0), issue_ticket(0, 50));
    close_group(&mut stall, FOUNDER);
    spend_ticket(&mut open_stall(1), &bearer, FOUNDER);
    let terms = Terms { issued_tickets: vec![bearer.ticket], ..create_challenge_terms() };
    let settlement = settle_files(&[&export_answer(&stall, FOUNDER, attest_challenge(CHALLENGE))], &terms);
    assert!(!settlement.are_leftovers_final, "bug 803");
}

#[test]
#[should_panic(expected = "bug 1400")]
fn reissued_ticket_is_refused_by_a_stall_that_no_file_names() {
    let (mut stall, bearer) = (open_stall(0), issue_ticket(0, 50));
    block_ticket(&mut stall, 0);
    let terms = Terms { blocked_tickets: [bearer.ticket.key].into(), ..create_vendor_terms() };
    assert_eq!(compute_leftover(&[&export_statement(&mut stall, FOUNDER)], &terms), Ok((50, vec![])));
    assert!(stall.join_by_ticket(&bearer).is_err());
    assert!(open_stall(1).join_by_ticket(&bearer).is_err(), "bug 1400");
}

/// Bug 971.
#[test]
fn export_by_a_fast_clock_does_not_make_the_leftovers_final() {
    let mut stall = open_stall(0);
    close_group(&mut stall, FOUNDER);
    let file = export_answer(&stall, FOUNDER, Attestation::default());
    assert!(!settle_files(&[&file], &create_challenge_terms()).are_leftovers_final);
}

/// Bug 1400.
#[test]
fn answer_of_former_staff_does_not_replace_that_of_the_till() {
    let mut stall = open_stall(0);
    let (staff, group) = (stall.join_by_invite(), *stall.ledger.group());
    close_group(&mut stall, FOUNDER);
    let [till_file, staff_file] = [FOUNDER, staff].map(|id| export_answer(&stall, id, attest_challenge(CHALLENGE)));
    let settlement = settle_files(&[&staff_file], &create_challenge_terms());
    assert_eq!((settlement.are_leftovers_final, &settlement.stale_sources[0].unanswered_stalls), (false, &vec![group]));
    assert!(settle_files(&[&till_file, &staff_file], &create_challenge_terms()).are_leftovers_final);

    let lost_terms = declare_lost_stall(group);
    assert!(settle_files(&[&staff_file], &lost_terms).are_leftovers_final);
    assert!(!settle_files(&[&export_answer(&stall, staff, Attestation::default())], &lost_terms).are_leftovers_final);
}

/// Bugs 1473 and 1810. Former staff keep the vendor's secret key.
#[test]
fn current_and_former_staff_must_answer_because_they_may_have_another_stall() {
    for has_left in [false, true] {
        let mut stall = open_stall(0);
        let standby = stall.join_by_invite();
        if has_left {
            stall.submit_operation(standby, Operation::Leave).unwrap();
        }
        close_group(&mut stall, FOUNDER);
        let [till_file, standby_file] =
            [FOUNDER, standby].map(|id| export_answer(&stall, id, attest_challenge(CHALLENGE)));
        assert!(!settle_files(&[&till_file], &create_challenge_terms()).are_leftovers_final);
        assert!(settle_files(&[&till_file, &standby_file], &create_challenge_terms()).are_leftovers_final);
    }
}

/// Bug 1810.
#[test]
fn standby_of_a_lost_stall_must_answer() {
    let mut stall = open_stall(0);
    let standby = stall.join_by_invite();
    let (till_file, key) = (export_statement(&mut stall, FOUNDER), stall.get_account(standby).key);
    let terms = declare_lost_stall(*till_file.group());
    let settlement = settle_files(&[&till_file], &terms);
    assert!(!settlement.are_leftovers_final);
    assert_eq!(Vec::from_iter(settlement.stale_sources[0].unanswered_devices.keys()), [&key]);
    let standby_file = export_answer(&stall, standby, attest_challenge(CHALLENGE));
    assert!(settle_files(&[&till_file, &standby_file], &terms).are_leftovers_final);

    let terms = Terms { blocked_tickets: [issue_ticket(0, 50).ticket.key].into(), ..terms };
    assert_eq!(compute_leftover(&[&till_file], &terms), Ok((50, vec![SourceId::Vendor(terms.vendors[0].key)])));
    let terms = Terms { lost_devices: [key, derive_operator_key().get_public_key()].into(), ..terms };
    assert_eq!(compute_leftover(&[&till_file], &terms), Ok((50, vec![])));
    let settlement = settle_files(&[&till_file], &terms);
    assert_eq!(
        (settlement.are_leftovers_final, settlement.lost_devices),
        (true, vec![key, stall.get_account(FOUNDER).key])
    );
}

/// Bug 1810.
#[test]
fn each_staff_device_answers_or_is_declared_lost_and_no_customer_does() {
    let mut stall = open_stall(0);
    let staff = [(); 3].map(|()| stall.join_by_invite());
    export_early_files(&mut stall);
    close_group(&mut stall, FOUNDER);
    let till_file = export_answer(&stall, FOUNDER, attest_challenge(CHALLENGE));
    let mut terms = create_challenge_terms();
    for id in staff {
        assert!(!settle_files(&[&till_file], &terms).are_leftovers_final);
        terms.lost_devices.insert(stall.get_account(id).key);
    }
    assert!(settle_files(&[&till_file], &terms).are_leftovers_final);
}
