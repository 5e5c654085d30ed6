//! Each check fails on a history that breaks its promise, and passes on a similar one that does not.

use huddle_bench::analysis::Promise::{self, *};
use huddle_bench::backend::{NodeId, TransferId};
use huddle_bench::history::{Content, FinalTransfer, LogEntry, Payment, ReceiptClaim};
use huddle_bench::scenario::{Behavior, FaultKind};
use huddle_engine::EntryKind::{self, Deposit, Join, Leave, Transfer};
use huddle_engine::{EntryResult, Phase};
use huddle_types::{Event, EventBody, EventId, ForkProof, GroupId, Hash, VoterId};

use crate::history::{DISHONEST_NODE, History, PAYMENT, create_key, create_transfer};

impl History {
    #[track_caller]
    fn assert_violation(&mut self, promise: Promise, text: &str) {
        let violations = self.compute_findings().violations;
        assert!(
            matches!(&violations[..], [violation] if violation.promise == promise && violation.message.contains(text)),
            "{violations:?}"
        );
    }

    #[track_caller]
    fn assert_no_violation(&mut self) {
        assert_eq!(self.compute_findings().violations, []);
    }

    /// Adds a log whose transfers and deposits are the payer's, and whose other entries are the payee's.
    fn add_log(&mut self, first_position: u64, kinds: &[EntryKind]) -> &mut Self {
        let entries = (first_position..).zip(kinds).map(|(position, &kind)| LogEntry {
            position,
            kind,
            account: Some(if matches!(kind, Transfer | Deposit) { PAYMENT.payer } else { PAYMENT.payee }),
            counterparty: (kind == Transfer).then_some(PAYMENT.payee),
            amount: PAYMENT.amount,
            result: EntryResult::Applied,
            is_outdated_attempt: false,
        });
        self.add_record(2, Content::Log { entries: entries.collect() })
    }

    /// Adds a proof against `accused`, which is valid only if the two `coins` differ.
    fn add_fork_proof(&mut self, holder: u32, accused: u32, coins: [bool; 2]) -> &mut Self {
        let (group, key, id) =
            (GroupId([0; 32]), create_key(accused), EventId { voter: VoterId(accused), sequence: 1 });
        let headers = coins.map(|coin| {
            let body = EventBody { id, timestamp_ms: 0, coin, parents: Vec::new(), payload: Default::default() };
            *Event::sign(&group, body, &key).signed_header()
        });
        self.add_record(
            holder,
            Content::ForkProofs { proofs: vec![ForkProof::new(group, key.get_public_key(), headers)] },
        )
    }

    fn add_restart(&mut self, node: u32, cause: FaultKind) -> &mut Self {
        self.add_departure(node, cause).add_return(node, cause)
    }

    fn start_forking(&mut self) -> &mut Self {
        self.add_record(DISHONEST_NODE, Content::Attack { behavior: Behavior::Equivocate }).advance_ms(60_000)
    }
}

#[test]
fn a_transfer_has_one_position_and_one_result() {
    History::new().add_submit(0).add_final(0, 0, 5).add_final(1, 0, 5).add_final(1, 0, 5).assert_no_violation();
    History::new().add_submit(0).add_final(0, 0, 5).add_final(1, 0, 6).assert_violation(P1, "at position 5");
    let transfer = FinalTransfer { result: EntryResult::Rejected, ..create_transfer(5) };
    let rejection = Content::Final { id: TransferId(0), transfer };
    History::new().add_submit(0).add_final(0, 0, 5).add_record(1, rejection).assert_violation(P2, "one position");
    History::new()
        .add_submit(0)
        .add_submit(1)
        .add_final(0, 0, 5)
        .add_final(0, 1, 5)
        .assert_violation(P2, "one position");
}

#[test]
fn a_final_transfer_is_what_its_payer_submitted() {
    let transfer = FinalTransfer { payment: Payment { amount: 11, ..PAYMENT }, ..create_transfer(5) };
    let altered = Content::Final { id: TransferId(0), transfer };
    History::new().add_submit(0).add_record(0, altered).assert_violation(P1, "was not submitted");
    History::new().add_record(1, Content::Unsolicited(create_transfer(5))).assert_violation(P1, "no submission");
    let transfer = FinalTransfer { payment: Payment { payer: NodeId(DISHONEST_NODE), ..PAYMENT }, ..transfer };
    History::new().add_record(1, Content::Unsolicited(transfer)).assert_no_violation();
    let refusal = Content::Refusal { id: TransferId(0), code: "unknown_account".into(), is_permanent: true };
    History::new().add_submit(0).add_record(0, refusal).add_final(0, 0, 5).assert_violation(P1, "was refused");
}

#[test]
fn the_audited_log_must_hold_exactly_what_was_final() {
    let log = [Join, Deposit, Transfer];
    History::new().add_submit(0).add_final(0, 0, 2).add_log(0, &log).assert_no_violation();
    History::new().add_submit(0).add_log(0, &log).assert_no_violation();
    History::new().add_submit(0).add_final(0, 0, 1).add_log(0, &log[..2]).assert_violation(P1, "the log now holds");
    let duplicated = [Join, Deposit, Deposit, Transfer, Transfer];
    History::new().add_submit(0).add_log(0, &duplicated).assert_violation(P1, "matches no submission");
    History::new().add_log(0, &[Join]).add_log(2, &[Deposit]).assert_violation(P2, "expected position 1");
}

#[test]
fn an_attempt_that_its_node_repeats_is_not_the_result_of_the_transfer() {
    let add_rejection = |is_outdated_attempt| {
        let (account, counterparty, amount) = (Some(PAYMENT.payer), Some(PAYMENT.payee), PAYMENT.amount);
        let result = EntryResult::Rejected;
        let entry =
            LogEntry { position: 2, kind: Transfer, account, counterparty, amount, result, is_outdated_attempt };
        let mut history = History::new();
        history.add_submit(0).add_final(0, 0, 3).add_log(0, &[Join, Deposit]);
        history.add_record(2, Content::Log { entries: vec![entry] }).add_log(3, &[Transfer]);
        history
    };
    add_rejection(true).assert_no_violation();
    add_rejection(false).assert_violation(P1, "matches no submission");
}

#[test]
fn money_cannot_be_spent_twice() {
    let log = [Join, Deposit, Transfer, Transfer];
    History::new().add_submit(0).add_submit(1).add_log(0, &log).assert_violation(P1, "overdraws");
}

#[test]
fn heads_agree_and_never_shrink() {
    History::new().add_head(0, 7).add_head(1, 7).advance_ms(5000).add_head(0, 7).assert_no_violation();
    let other_root = Content::Prefix { position: 7, log_root: Hash::ZERO };
    History::new().add_head(0, 7).add_record(1, other_root).assert_violation(P2, "the root of 7 entries");
    History::new().advance_ms(5000).add_head(0, 7).advance_ms(5000).add_head(0, 6).assert_violation(P1, "shrank");
}

#[test]
fn membership_changes_are_ordered_entries() {
    History::new().add_roster(1, 1, &[0, 1, 2]).assert_violation(P3, "two rosters");
    History::new().add_submit(0).add_log(0, &[Deposit, Transfer]).assert_violation(P3, "not open");
    History::new().add_submit(0).add_log(0, &[Join, Deposit, Leave, Transfer]).assert_violation(P3, "not open");
    let [voting, left] = [Phase::Voting, Phase::Left].map(|phase| Content::Phase { phase });
    History::new().add_record(1, voting).add_log(0, &[Deposit]).assert_violation(P3, "the join of n1");
    History::new().add_record(1, left.clone()).add_log(0, &[Join]).assert_violation(P3, "the leave of n1");
    History::new().add_record(1, left).add_log(0, &[Join, Leave]).assert_no_violation();
}

#[test]
fn a_withdrawn_join_has_no_entry_unless_a_lost_store_signed_it() {
    let withdrawn = Content::Phase { phase: Phase::JoinWithdrawn };
    History::new().add_record(1, withdrawn.clone()).add_log(0, &[Deposit]).assert_no_violation();
    History::new().add_record(1, withdrawn.clone()).add_log(0, &[Join]).assert_violation(P3, "withdrew its join");
    History::new()
        .add_restart(1, FaultKind::WipeDisk)
        .add_record(1, withdrawn)
        .add_log(0, &[Join])
        .assert_no_violation();
}

#[test]
fn nothing_is_confirmed_without_a_quorum() {
    let submit_after_split = |nodes: &[u32]| {
        let mut history = History::new();
        nodes.iter().for_each(|&node| _ = history.set_side(node, Some(1)));
        history.advance_ms(1000).add_submit(0);
        history
    };
    submit_after_split(&[0, 1]).add_final(0, 0, 5).assert_violation(P4, "no quorum");
    submit_after_split(&[0]).add_final(1, 0, 5).assert_violation(P4, "no quorum");
    submit_after_split(&[2]).add_final(0, 0, 5).assert_no_violation();
    submit_after_split(&[0]).set_side(0, None).add_final(0, 0, 5).assert_no_violation();
    History::new().add_submit(0).set_side(0, Some(1)).advance_ms(1000).add_final(1, 0, 5).assert_no_violation();

    let mut history = History::new();
    history.add_departure(1, FaultKind::Kill).add_departure(2, FaultKind::Pause).advance_ms(1000);
    history.add_submit(0).add_final(0, 0, 5).assert_violation(P4, "no quorum");
}

#[test]
fn a_one_way_partition_isolates_only_the_side_that_is_not_heard() {
    let submit_after_split = |nodes: [u32; 2]| {
        let mut history = History::new();
        nodes
            .iter()
            .for_each(|&node| _ = history.add_record(node, Content::Partition { side: Some(1), one_way: true }));
        history.advance_ms(1000).add_submit(0);
        history
    };
    submit_after_split([0, 1]).add_final(1, 0, 5).assert_violation(P4, "no quorum");
    submit_after_split([1, 2]).add_final(1, 0, 5).assert_no_violation();
}

#[test]
fn forkers_are_exposed_by_valid_proofs() {
    History::new().start_forking().assert_violation(P5, "no honest member holds a proof");
    History::new().add_fork_proof(0, DISHONEST_NODE, [true, true]).assert_violation(P5, "is invalid");
    for (holder_count, expected_counts) in [(2, (0, 1)), (3, (1, 0))] {
        let mut history = History::new();
        history.start_forking();
        (0..holder_count).for_each(|holder| _ = history.add_fork_proof(holder, DISHONEST_NODE, [true, false]));
        let findings = history.compute_findings();
        assert_eq!(findings.violations, []);
        assert_eq!((findings.exposed_count, findings.unexposed_count), expected_counts);
    }
}

#[test]
fn a_forking_attack_needs_a_proof_only_once_its_member_has_had_a_vote() {
    let start_without_vote = || {
        let mut history = History::new();
        history.add_roster(0, 2, &[0, 1, 2]).start_forking();
        history
    };
    start_without_vote().assert_no_violation();
    start_without_vote().add_roster(0, 3, &[0, 1, 2, 3]).advance_ms(1000).assert_no_violation();
    let mut history = start_without_vote();
    history.add_roster(0, 3, &[0, 1, 2, 3]).add_roster(0, 4, &[0, 1, 2]).advance_ms(60_000);
    history.assert_violation(P5, "no honest member holds a proof");
}

#[test]
fn an_honest_node_never_forks_or_crashes() {
    History::new().add_fork_proof(0, 1, [true, false]).assert_violation(P6, "honest n1 signed a fork");
    History::new().add_record(1, Content::Phase { phase: Phase::Expelled }).assert_violation(P6, "expelled");
    History::new().add_record(1, Content::Crash { reason: "panicked".into() }).assert_violation(P6, "panicked");
}

#[test]
fn a_restarted_node_catches_up_before_it_reports() {
    let wipe_node = || {
        let mut history = History::new();
        history.add_head(0, 9).add_head(1, 8).add_head(2, 7).add_restart(0, FaultKind::WipeDisk);
        history
    };
    wipe_node().add_head(0, 7).assert_no_violation();
    wipe_node().add_head(0, 6).assert_violation(P6, "7 were final before the restart");
    let mut history = History::new();
    history.add_submit(0).add_final(0, 0, 5).add_restart(0, FaultKind::PowerLoss);
    history.add_head(0, 5).assert_violation(P6, "6 were final before the restart");
}

#[test]
fn an_acknowledged_submission_is_not_forgotten() {
    let forget_submission = || {
        let mut history = History::new();
        history.add_submit(0).add_restart(0, FaultKind::PowerLoss).add_head(0, 1).advance_ms(20_000).add_head(0, 1);
        history
    };
    forget_submission().assert_violation(P6, "neither as pending nor as final");
    forget_submission().add_record(0, Content::Unacknowledged { id: TransferId(0) }).assert_no_violation();
}

#[test]
fn a_transfer_that_failed_in_a_dissolved_group_never_executes() {
    let refusal = Content::Refusal { id: TransferId(0), code: "dissolved".into(), is_permanent: true };
    let fail_transfer = || {
        let mut history = History::new();
        history.add_submit(0).add_record(0, Content::Phase { phase: Phase::Dissolved }).add_record(0, refusal.clone());
        history
    };
    fail_transfer().add_log(0, &[Join, Deposit, EntryKind::Dissolved]).assert_no_violation();
    fail_transfer().add_log(0, &[Join, Deposit]).assert_violation(P3, "dissolved on n0 without an entry");
    fail_transfer().add_log(0, &[Join, Deposit, Transfer, EntryKind::Dissolved]).assert_violation(P1, "no submission");
    fail_transfer().add_final(1, 0, 2).assert_violation(P1, "was refused");
    History::new().add_submit(0).add_final(1, 0, 2).add_record(0, refusal).assert_violation(P1, "now refused");
}

#[test]
fn receipt_needs_the_reported_result_and_a_quorum_of_a_reported_roster() {
    let create_history = |position, voters: &[u32], signers: &[u32]| {
        let [voters, signers] = [voters, signers].map(|nodes| nodes.iter().copied().map(NodeId).collect());
        let claim = Ok(ReceiptClaim { transfer: create_transfer(position), voters, signers });
        let mut history = History::new();
        history.add_submit(0).add_final(0, 0, 2).add_record(0, Content::Receipt { id: TransferId(0), claim });
        history
    };
    let findings =
        create_history(2, &[0, 1, 2, 3], &[0, 1, 2]).add_log(0, &[Join, Deposit, Transfer]).compute_findings();
    assert_eq!((findings.violations, findings.audited_receipt_count), (Vec::new(), 1));
    create_history(2, &[0, 1, 2, 3], &[0, 1, 2])
        .add_log(0, &[Join, Deposit, Deposit])
        .assert_violation(P1, "now holds");
    create_history(1, &[0, 1, 2, 3], &[0, 1, 2]).assert_violation(P1, "the receipt of t0 states");
    create_history(2, &[0, 1, 2, 3], &[0, 1, 7]).assert_violation(P4, "no quorum has signed");
    create_history(2, &[3], &[3]).assert_violation(P3, "no member has reported the roster");
    let receipt = Content::Receipt { id: TransferId(0), claim: Err("truncated".to_owned()) };
    History::new().add_record(0, receipt).assert_violation(P1, "no valid receipt: truncated");
}
