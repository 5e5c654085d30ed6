//! The report's figures, on histories with known answers.

use huddle_bench::analysis::{Distribution, TransferCounts};
use huddle_bench::backend::TransferId;
use huddle_bench::history::Content;
use huddle_bench::scenario::FaultKind;

use crate::history::{History, PAYMENT};

fn create_distribution(sample: f64) -> Distribution {
    Distribution { count: 1, p50: sample, p99: sample, max: sample }
}

#[test]
fn latency_ends_with_the_later_of_payer_and_payee() {
    let mut history = History::new();
    for id in 1..=200 {
        history.add_submit(id).add_final(0, id, id.into()).add_final(0, id, id.into());
        history.advance_ms(id.into()).add_final(1, id, id.into());
    }
    assert_eq!(history.compute_findings().latency_ms, Distribution { count: 200, p50: 100.0, p99: 198.0, max: 200.0 });
}

#[test]
fn a_sample_that_never_completes_lasts_until_the_end() {
    let findings = History::new().add_submit(0).add_departure(2, FaultKind::Kill).advance_ms(700).compute_findings();
    assert_eq!(findings.latency_ms, create_distribution(700.0));
    assert_eq!(findings.suspension_ms, create_distribution(700.0));
    assert_eq!((findings.transfers.pending, findings.longest_stall_ms), (1, 700.0));
}

#[test]
fn a_lost_disk_abandons_only_the_transfers_that_are_never_ordered() {
    let mut history = History::new();
    history.add_submit(0).add_submit(1).add_departure(0, FaultKind::WipeDisk).add_final(1, 0, 5);
    let findings = history.compute_findings();
    assert_eq!(findings.transfers, TransferCounts { submitted: 2, applied: 1, abandoned: 1, ..Default::default() });
    assert_eq!((findings.latency_ms.count, findings.interrupted_count), (0, 2));
}

#[test]
fn a_return_is_timed_until_the_prefix_and_the_first_transfer() {
    let mut history = History::new();
    history.add_departure(0, FaultKind::Disconnect).advance_ms(9000).add_roster(1, 2, &[1, 2, 3]).add_head(1, 50);
    history.add_record(0, Content::ControlTraffic { bytes: 1 }).add_return(0, FaultKind::Disconnect);
    history.add_record(0, Content::Submit { id: TransferId(0), payment: PAYMENT, is_first: true });
    history.advance_ms(100).add_head(0, 49).add_head(1, 60).add_record(0, Content::ControlTraffic { bytes: 4000 });
    history.advance_ms(200).add_head(0, 50).advance_ms(500).add_final(0, 0, 70).add_final(1, 0, 70);
    let findings = history.compute_findings();
    assert_eq!(findings.suspension_ms, create_distribution(9000.0));
    assert_eq!(findings.catch_up_ms, create_distribution(300.0));
    assert_eq!(findings.catch_up_bytes, create_distribution(4000.0));
    assert_eq!(findings.arrival_ms, create_distribution(800.0));
    assert_eq!((findings.latency_ms.count, findings.interrupted_count), (0, 1));
}

#[test]
fn time_without_a_quorum_counts_as_latency_and_not_as_a_stall() {
    let mut history = History::new();
    history.add_submit(0).advance_ms(100).set_side(0, Some(1)).set_side(1, Some(1)).advance_ms(30_000);
    history.set_side(0, None).set_side(1, None).advance_ms(400).add_final(0, 0, 5).add_final(1, 0, 5);
    let findings = history.compute_findings();
    assert_eq!(findings.recovery_ms, create_distribution(400.0));
    assert_eq!(findings.longest_stall_ms, 400.0);
    assert_eq!(findings.latency_ms, create_distribution(30_500.0));
}

const PAUSE_START: Content = Content::FaultStart { fault_index: 1, kind: FaultKind::Pause };
const PAUSE_END: Content = Content::FaultEnd { fault_index: 1, kind: FaultKind::Pause };

#[test]
fn a_backlog_is_timed_from_the_last_return_until_earlier_transfers_are_final_at_both_ends() {
    let mut history = History::new();
    history.add_record(2, PAUSE_END).advance_ms(1000).add_submit(0).add_submit(1).add_final(0, 0, 5);
    history.advance_ms(1000).add_record(1, PAUSE_END).add_submit(2);
    history.advance_ms(100).add_final(0, 1, 6).add_final(1, 1, 6).advance_ms(200).add_final(1, 0, 5).advance_ms(5000);
    assert_eq!(history.compute_findings().backlog_clear_ms, create_distribution(300.0));
}

#[test]
fn a_backlog_waits_for_present_members_until_the_end_and_not_for_absent_ones() {
    let compute_clear_time = |is_payee_absent: bool| {
        let mut history = History::new();
        history.add_submit(0).add_departure(if is_payee_absent { 1 } else { 3 }, FaultKind::Sleep);
        history.add_record(2, PAUSE_END).advance_ms(100).add_final(0, 0, 5).advance_ms(900);
        history.compute_findings().backlog_clear_ms
    };
    assert_eq!(compute_clear_time(true), create_distribution(100.0));
    assert_eq!(compute_clear_time(false), create_distribution(1000.0));
}

#[test]
fn unaffected_latency_excludes_transfers_from_the_start_of_a_fault_until_30_s_after_its_end() {
    let mut history = History::new();
    history.add_submit(0).add_record(1, PAUSE_START).add_submit(1).advance_ms(40_000).add_submit(2);
    history.add_record(1, PAUSE_END).advance_ms(29_999).add_submit(3).advance_ms(1).add_submit(4);
    let findings = history.add_record(2, PAUSE_START).advance_ms(500).compute_findings();
    assert_eq!((findings.unaffected_latency_ms, findings.latency_ms.count), (create_distribution(500.0), 5));
}
