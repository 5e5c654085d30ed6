//! Commits that take time: they are shared, and nothing that depends on one leaves the node before it ends.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::FaultKind;
use huddle_engine::{Error, Phase, Request, SubmissionState};

use crate::TestGroup;

impl TestGroup {
    /// Queues a transfer of 1 from node 1 to node 0, and returns its request.
    fn queue_transfer(&mut self, id: &str) -> Request {
        let request =
            Request::Transfer { payee: self.0.groups()[0].get_key(NodeId(0)), amount: 1, reference: "".into() };
        let queued = request.clone();
        let backend = &mut self.0.backend;
        backend
            .call_engine(NodeId(1), |engine, now| engine.queue_submission(now, id.parse().unwrap(), queued))
            .unwrap()
            .unwrap();
        request
    }

    fn is_acknowledged(&self, id: &str, request: &Request) -> huddle_engine::Result<bool> {
        Ok(self.get_engine(1).get_acknowledgement(&id.parse().unwrap(), request)?.is_some())
    }
}

/// Bug 1330: equal commit durations make the turns arrive in bursts, so a link defers its own turns as for an access point.
#[test]
fn consecutive_commits_do_not_starve_a_turn_that_waits_for_its_grant() {
    for seed in 1..=10 {
        let mut group = TestGroup::form_with_slow_disks(10, 150.0, seed, 400);
        group.run_for(20.0);
        assert_eq!(group.assert_convergence().findings.false_suspension_count, 0, "seed {seed}");
    }
}

#[test]
fn a_payer_keeps_up_with_many_submissions_per_sync() {
    let mut group = TestGroup::form_with_slow_disks(10, 150.0, 1, 400);
    let count_extra_syncs =
        |group: &TestGroup| group.get_counter(1, "engine_syncs") - group.get_counter(1, "gossip_sent_events");
    let extra_count = count_extra_syncs(&group);
    group.run_for(20.0);
    assert!(count_extra_syncs(&group) < extra_count + 5, "nearly every sync is expected to be an event's");
    let latency_ms = group.assert_convergence().findings.latency_ms;
    assert!(latency_ms.count > 2500 && latency_ms.max < 8000.0, "{latency_ms:?}");
}

#[test]
fn a_submission_is_visible_only_once_it_survives_power_loss() {
    let mut group = TestGroup::form_with_slow_disks(4, 0.0, 1, 200);
    let mut acknowledged_count = 0;
    for step in 0..10 {
        let id = format!("step-{step}");
        let request = group.queue_transfer(&id);
        group.run_for(0.05 * f64::from(step));
        let is_acknowledged = group.is_acknowledged(&id, &request).unwrap();
        assert_eq!(group.get_engine(1).get_submission(&id.parse().unwrap()).is_ok(), is_acknowledged);
        group.start_fault(FaultKind::PowerLoss, 0.0, [1]);
        assert!(!is_acknowledged || group.get_engine(1).get_submission(&id.parse().unwrap()).is_ok(), "step {step}");
        acknowledged_count += u32::from(is_acknowledged);
        group.wait_for_phase(1, Phase::Voting);
    }
    assert!((1..8).contains(&acknowledged_count), "{acknowledged_count}");
}

#[test]
fn power_loss_during_a_commit_loses_no_sent_event_and_no_reported_entry() {
    let mut group = TestGroup::form_with_slow_disks(4, 30.0, 1, 80);
    for step in 0..30 {
        group.run_for(0.3 + 0.05 * f64::from(step % 7));
        let head = group.get_status(1).log_head;
        group.start_fault(FaultKind::PowerLoss, 0.0, [1]);
        assert_eq!(group.get_engine(1).get_log_head_at(head.length).unwrap(), head);
        group.wait_for_phase(1, Phase::Voting);
        assert_eq!(group.get_counter(1, "engine_abandoned_voter_ids"), 0, "an event was sent before it was synced");
    }
    group.assert_convergence();
}

#[test]
fn a_full_disk_refuses_a_queued_submission_only_if_it_never_executes() {
    let mut group = TestGroup::form_with_slow_disks(5, 0.0, 1, 100);
    for step in 0..8 {
        let (balance, id) = (group.get_balance(0), format!("step-{step}"));
        group.queue_transfer(&format!("before-{step}"));
        group.run_for(0.3 + 0.15 * f64::from(step));
        let request = group.queue_transfer(&id);
        group.0.backend.get_disk(NodeId(1)).set_full(true);
        group.wait_for_phase(1, Phase::Halted);
        let error = group.is_acknowledged(&id, &request).unwrap_err();
        let is_listed = group.get_engine(1).list_pending_submissions().iter().any(|view| view.id.as_str() == id);
        assert_eq!(is_listed, matches!(error, Error::NotSynced), "step {step}: {error}");
        group.0.backend.get_disk(NodeId(1)).set_full(false);
        group.wait_for_phase(1, Phase::Voting);
        group.run_for(5.0);
        let is_retained = matches!(error, Error::NotSynced);
        assert_eq!(group.get_balance(0), balance + 1 + i64::from(is_retained), "step {step}: {error}");
        assert!(!is_retained || group.get_submission_state(1, &id) == SubmissionState::Applied);
    }
}

#[test]
fn a_member_that_sleeps_during_a_commit_gives_notice_first() {
    for step in 0..60 {
        let mut group = TestGroup::form_with_slow_disks(5, 0.0, 1, 200);
        group.run_for(10.0);
        group.submit_transfer(0, "waking", 1, 1).unwrap();
        group.run_for(f64::from(step) * 0.1);
        group.0.backend.call_engine(NodeId(1), |engine, now| engine.sleep(now)).unwrap().unwrap();
        assert_eq!(group.get_engine(1).get_phase(), Phase::Suspending, "step {step}");
    }
}
