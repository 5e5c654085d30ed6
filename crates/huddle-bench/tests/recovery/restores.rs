//! Lost and restored stores that the quorum needs. The checker reports any reversed entry, and any fork proof against an
//! honest node.

use std::ops::Range;

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::{FaultKind, Scenario};
use huddle_bench::sim::create_driver;
use huddle_engine::message::{Message, Stage};
use huddle_engine::{Hook, HookContext, Phase, Request, SubmissionState};
use huddle_ledger::verify_proof_file;
use huddle_types::{DirectVerifier, Event, EventBody, EventId, ForkProof, Instant, Item, Payload, VoterId};

use crate::TestGroup;

/// Makes a voter sign one event at once, even in an idle group.
struct EventTrigger {
    /// The value of the counter `triggered_events` after that event.
    event_count: u64,
    has_signed: bool,
}

impl Hook for EventTrigger {
    fn should_force_event(&mut self, _: Instant) -> bool {
        !self.has_signed
    }

    fn edit_event(&mut self, context: &mut HookContext, _: &mut EventBody) {
        self.has_signed = true;
        context.counters.insert("triggered_events", self.event_count);
    }
}

impl TestGroup {
    fn get_notice_code(&self, node: u32) -> Option<String> {
        self.get_status(node).store_notice.map(|notice| notice.code)
    }

    /// Cuts `nodes` off, has each sign two events that no other node receives, and then wipes or restores their stores.
    fn lose_stores(&mut self, kind: FaultKind, nodes: Range<u32>) {
        if kind == FaultKind::RollbackDisk {
            nodes.clone().for_each(|node| self.start_rollback(node, 2.0));
        }
        self.run_for(1.7);
        self.start_fault(FaultKind::Partition, 0.5, nodes.clone());
        // The rollback counter holds the last event, so a backup that lacks only that one is intact.
        for event_count in 1..=2 {
            nodes.clone().for_each(|node| self.set_hook(node, EventTrigger { event_count, has_signed: false }));
            self.run_for(0.1);
            assert!(
                nodes.clone().all(|node| self.get_counter(node, "engine_triggered_events") == event_count),
                "{event_count}"
            );
        }
        if kind == FaultKind::WipeDisk {
            self.start_fault(kind, 0.1, nodes);
        }
        self.run_for(0.3);
    }

    fn wait_for_voters(&mut self, nodes: Range<u32>) {
        nodes.for_each(|node| self.wait_for_phase(node, Phase::Voting));
    }
}

#[test]
fn a_group_whose_quorum_needs_the_lost_stores_renews_its_voter_ids() {
    for (member_count, lost_count) in [(2, 1), (3, 1), (3, 2), (5, 2), (6, 2), (6, 3)] {
        for (seed, kind) in (0..4).zip([FaultKind::WipeDisk, FaultKind::RollbackDisk].into_iter().cycle()) {
            let mut group = TestGroup::form(member_count as usize, 30.0, seed);
            group.lose_stores(kind, member_count - lost_count..member_count);
            // A member that misses the last signature gets the renewal's checkpoint from another.
            let count_renewals =
                |group: &TestGroup| (0..member_count).map(|node| group.get_counter(node, "engine_renewals")).max();
            group.wait_until(12.0, |group| count_renewals(group) == Some(1));
            group.wait_for_voters(0..member_count);
            group.run_for(2.0);
            assert_eq!((group.get_notice_code(0), count_renewals(&group)), (None, Some(1)));
            assert_eq!(group.assert_convergence().resources.notes, [""; 0], "no user has to confirm");
        }
    }
}

#[test]
fn a_user_confirms_the_renewal_for_a_newcomer_that_lost_its_store_before_it_learned_its_id() {
    let mut confirmation_count = 0;
    for seed in 0..4 {
        let mut group = TestGroup::form(1, 0.0, seed);
        group.0.groups_mut()[0].add_newcomer();
        while group.get_engine(0).list_members().len() < 2 {
            group.run_for(0.001);
        }
        group.start_fault(FaultKind::WipeDisk, 10.0, [1]);
        group.run_for(10.0);
        group.wait_for_voters(0..2);
        confirmation_count += crate::count_confirmations(&group.assert_convergence_with_confirmations());
    }
    assert!(confirmation_count > 0);
}

/// Drops the announcements that a voter sends after it has completed a renewal.
struct CompletionFilter;

impl Hook for CompletionFilter {
    fn filter_message(&mut self, message: &Message) -> bool {
        !matches!(message, Message::Renewal(announcement) if announcement.state.stage == Stage::Complete)
    }
}

#[test]
fn a_signer_that_gets_a_renewal_by_sync_keeps_its_records() {
    let mut synced_count = 0;
    for (seed, filtered_nodes) in (0..16).flat_map(|seed| [(seed, 0..0), (seed, 1..3)]) {
        let mut group = TestGroup::form(3, 10.0, seed);
        let epoch = group.get_status(0).epoch;
        group.lose_stores(FaultKind::WipeDisk, 2..3);
        for node in filtered_nodes {
            group.0.backend.call_engine(NodeId(node), |engine, now| engine.set_hook(now, Box::new(CompletionFilter)));
        }
        group.wait_until(12.0, |group| group.get_status(0).epoch > epoch);
        assert_eq!(group.get_status(0).missing_entry_count, 0, "seed {seed}");
        synced_count += 1 - group.get_counter(0, "engine_renewals");
        group.wait_for_voters(0..3);
        group.assert_convergence();
    }
    assert!(synced_count > 0);
}

#[test]
fn a_renewal_ends_on_a_shared_unicast_channel() {
    for seed in 0..4 {
        let text = format!(
            "name = 'test'\nseed = {seed}\nduration_s = 20\ngroup.members = 6\nload.transfers_per_s = 2\n\
             radio.medium = 'shared_unicast'\nfault = [{{ at_s = 5, kind = 'wipe_disk', count = 2, duration_s = 2 }}]"
        );
        let report = create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap().run_scenario().unwrap();
        assert!(crate::is_successful(&report) && report.findings.longest_stall_ms < 25_000.0, "{report}");
    }
}

#[test]
fn a_renewal_survives_power_loss_at_any_time() {
    for step in 0..24 {
        let mut group = TestGroup::form(3, 10.0, step);
        group.lose_stores(FaultKind::RollbackDisk, 2..3);
        group.run_for(1.6 + 0.2 * (step / 3) as f64);
        group.start_fault(FaultKind::PowerLoss, 0.3, [(step % 3) as u32]);
        group.run_for(0.4);
        group.wait_for_voters(0..3);
        group.assert_convergence();
    }
}

#[test]
fn a_renewal_survives_a_second_loss_and_a_roster_change_at_any_time() {
    for step in 0..12 {
        let mut group = TestGroup::form(3, 10.0, step);
        group.lose_stores(FaultKind::WipeDisk, 2..3);
        group.run_for(3.0 + 0.3 * step as f64);
        group.start_fault(FaultKind::WipeDisk, 0.1, [2]);
        group.run_for(0.2);
        group.wait_for_voters(0..3);
        group.assert_convergence();

        let mut group = TestGroup::form(2, 10.0, step);
        group.0.groups_mut()[0].add_newcomer();
        group.wait_until(20.0, |group| group.get_engine(0).list_members().len() == 3);
        group.run_for(0.05 * step as f64);
        group.start_fault(FaultKind::WipeDisk, 0.1, [1]);
        group.run_for(0.2);
        group.wait_for_voters(0..3);
        group.assert_convergence();
    }
}

#[test]
fn a_renewal_names_the_absent_voter_and_waits_for_it() {
    let mut group = TestGroup::from_settings("members = 5, min_voters = 5", 10.0, 1);
    group.start_fault(FaultKind::Disconnect, 60.0, [2]);
    group.lose_stores(FaultKind::RollbackDisk, 3..5);
    group.run_for(50.0);
    for node in [0, 3] {
        let notice = group.get_status(node).store_notice.unwrap();
        assert_eq!((notice.code.as_str(), group.get_counter(node, "engine_renewals")), ("renewal_needs_all_voters", 0));
        let absent =
            group.get_engine(0).list_members().into_iter().find(|member| member.key == group.get_status(2).key);
        assert!(notice.message.ends_with(&format!("(account {}).", absent.unwrap().id)), "{}", notice.message);
    }
    group.wait_for_voters(0..5);
    group.assert_convergence();
}

#[test]
fn a_group_that_cannot_recover_safely_says_so_and_still_exports_its_statement() {
    for (member_count, lost) in [(4, 2..4), (2, 0..2)] {
        let mut group = TestGroup::form(member_count, 10.0, 1);
        group.lose_stores(FaultKind::RollbackDisk, lost);
        group.run_for(10.0);
        let head = group.get_status(0).log_head;
        group.run_for(100.0);
        assert_eq!(group.get_status(0).log_head, head);
        assert_eq!(group.get_notice_code(0).as_deref(), Some("too_few_intact_voters"));
        group.0.backend.call_engine(NodeId(0), |engine, now| engine.export_statement(now)).unwrap().unwrap();
    }
}

#[test]
fn a_restored_quorum_of_an_early_roster_confirms_nothing_and_then_shows_the_log_of_the_group() {
    for (early_count, medium) in [(1, "broadcast"), (2, "broadcast"), (3, "broadcast"), (1, "unicast"), (3, "unicast")]
    {
        let text = format!(
            "name = 'test'\nduration_s = 1000\ngroup.members = {early_count}\nradio.medium = '{medium}'\nload.transfers_per_s = 0"
        );
        let mut group = TestGroup(create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap());
        group.0.form_groups().unwrap();
        group.0.groups_mut()[0].stop_load();
        (0..early_count).for_each(|node| group.start_rollback(node, 60.0));
        (0..2 * early_count + 2).for_each(|_| group.0.groups_mut()[0].add_newcomer());
        group.run_for(59.9);
        group.start_fault(FaultKind::Partition, 100.0, 0..early_count);
        group.run_for(1.0);

        // On a branch of their own, this would give them a closing statement that verifies.
        let stored = group.get_status(0);
        let request = Request::Dissolve {};
        group
            .0
            .backend
            .call_engine(NodeId(0), |engine, now| engine.submit(now, "d".parse().unwrap(), request))
            .unwrap()
            .unwrap();
        group.run_for(90.0);
        let status = group.get_status(0);
        assert_eq!((status.is_current, status.log_head, status.height), (false, stored.log_head, stored.height));
        assert!(status.store_notice.is_some());
        assert_eq!(group.get_submission_state(0, "d"), SubmissionState::Pending);

        group.run_for(10.0);
        (0..=early_count).for_each(|node| group.wait_for_phase(node, Phase::Dissolved));
        group.wait_until(10.0, |group| group.get_submission_state(0, "d") == SubmissionState::Applied);
        group.wait_until(10.0, |group| group.get_status(0).log_head == group.get_status(early_count).log_head);
    }
}

#[test]
fn a_restored_voter_that_the_quorum_needs_waits_for_the_only_holder_of_its_events() {
    for seed in 0..4 {
        let mut group = TestGroup::form(4, 10.0, seed);
        group.start_fault(FaultKind::Partition, 1.5, [2, 3]);
        group.start_rollback(3, 1.4);
        group.run_for(1.3);
        group.start_fault(FaultKind::Pause, 40.0, [2]);
        group.run_for(39.0);
        assert_eq!(group.get_counter(3, "gossip_sent_events"), 0);
        assert_eq!(group.get_notice_code(0).as_deref(), Some("store_unverified"));
        group.wait_for_voters(0..4);
        group.assert_convergence();
    }
}

#[test]
fn a_restart_while_others_depart_stalls_a_connected_quorum_for_under_five_seconds() {
    for (seed, member_count) in (0..6).zip([5, 7, 10].into_iter().cycle()) {
        let mut group = TestGroup::form(member_count as usize, 50.0, seed);
        group.start_fault(FaultKind::Kill, 0.4, [1]);
        group.run_for(0.25);
        group.start_fault(FaultKind::Kill, 60.0, 2 * member_count / 3 + 1..member_count);
        group.run_for(0.1);
        group.submit_transfer(0, "probe", 1, 1).unwrap();
        group.wait_until(5.0, |group| group.get_submission_state(0, "probe") == SubmissionState::Applied);
        group.wait_until(1.0, |group| group.get_status(1).is_current);
    }
}

#[test]
fn a_paused_node_is_not_current_until_it_has_what_became_final_meanwhile() {
    for transfers_per_s in [0.0, 20.0] {
        let mut group = TestGroup::form(5, transfers_per_s, 1);
        group.start_fault(FaultKind::Pause, 60.0, [4]);
        group.run_for(20.0);
        group.submit_transfer(0, "during-pause", 4, 5).unwrap();
        group.run_for(39.0);
        let expected_length = group.get_status(0).log_head.length;
        group.run_for(0.96);
        group.wait_until(10.0, |group| group.get_status(4).is_current);
        assert!(group.get_status(4).log_head.length >= expected_length);
    }
}

/// Puts its item into the voter's next event.
struct ItemInjector(Option<Item>);

impl Hook for ItemInjector {
    fn edit_event(&mut self, _: &mut HookContext, body: &mut EventBody) {
        body.payload.items.extend(self.0.take());
    }
}

#[test]
fn a_node_that_was_expelled_while_away_resolves_its_submissions_and_has_nothing_to_spend() {
    for (seed, absence_s) in [(1, 3.0), (2, 40.0), (3, 40.0)] {
        let mut group = TestGroup::form(5, 100.0, seed);
        let (group_id, key) = (group.get_status(0).group_id, group.0.backend.get_secret_key(NodeId(4)).clone());
        let headers = [false, true].map(|coin| {
            let id = EventId { voter: VoterId(0), sequence: 1 };
            let body = EventBody { id, timestamp_ms: 0, coin, parents: Vec::new(), payload: Payload::default() };
            *Event::sign(&group_id, body, &key).signed_header()
        });
        let proof = Item::Expel(Box::new(ForkProof::new(group_id, key.get_public_key(), headers)));
        group.start_fault(FaultKind::Disconnect, absence_s, [4]);
        group.submit_transfer(4, "pending", 0, 1).unwrap();
        group.0.backend.call_engine(NodeId(0), |engine, now| engine.set_hook(now, Box::new(ItemInjector(Some(proof)))));
        group.run_for(absence_s);
        group.wait_for_phase(4, Phase::Expelled);
        let balance = group.get_engine(4).get_balance();
        assert!(balance.final_balance > 0);
        assert_eq!((balance.spendable, group.get_status(4).pending_count), (0, 0));
        assert_eq!(group.get_submission_state(4, "pending"), SubmissionState::Failed);
    }
}

#[test]
fn customers_follow_a_renewal_of_the_staff_and_its_statement_verifies() {
    for seed in 0..12 {
        let mut group = TestGroup::from_settings("members = 9, staff_count = 5, has_full_customers = true", 5.0, seed);
        group.wait_for_voters(0..5);
        group.lose_stores(FaultKind::RollbackDisk, 3..5);
        group.wait_for_voters(3..5);
        let epoch = group.get_status(3).epoch;
        group.wait_until(10.0, |group| (0..9).all(|node| group.get_status(node).epoch >= epoch));
        assert!((0..5).any(|node| group.get_counter(node, "engine_renewals") == 1), "no renewal on seed {seed}");
        let statement = group.0.backend.call_engine(NodeId(0), |engine, now| engine.export_statement(now));
        verify_proof_file(statement.unwrap().unwrap().file.as_bytes(), None, &DirectVerifier).unwrap();
        group.assert_convergence();
    }
}

#[test]
fn a_joiner_that_skips_its_resume_with_a_checkpoint_votes_without_a_renewal() {
    for seed in 1..=10 {
        let text = format!(
            "name = 'test'\nseed = {seed}\nduration_s = 1\ngroup.members = 4\nradio = {{bitrate_bps = 100000, loss = 0.4}}"
        );
        let mut group = TestGroup(create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap());
        group.0.form_groups().unwrap();
        assert!((0..4).all(|node| group.get_counter(node, "engine_renewals") == 0), "seed {seed}");
    }
}

#[test]
fn a_node_whose_state_differs_from_the_checkpoint_of_a_quorum_confirms_nothing_more() {
    let mut group = TestGroup::form(4, 0.0, 1);
    for node in 0..3 {
        let item = Item::CheckpointSignature { height: 1000, signature: huddle_types::Signature([1; 64]) };
        let hook = Box::new(ItemInjector(Some(item)));
        group.0.backend.call_engine(NodeId(node), |engine, now| engine.set_hook(now, hook));
    }
    group.submit_transfer(0, "before", 1, 1).unwrap();
    group.wait_for_phase(3, Phase::Halted);
    let expected_head = group.get_status(3).log_head;
    group.run_for(1.0);
    group.start_fault(FaultKind::Kill, 1.0, [3]);
    group.run_for(2.0);
    assert_eq!(group.get_status(3).fault.unwrap().code, "state_mismatch");
    assert_eq!(group.get_engine(3).get_log_head_at(expected_head.length).unwrap(), expected_head);
    assert!(group.submit_transfer(3, "after", 1, 1).is_err());
    let statement = group.0.backend.call_engine(NodeId(3), |engine, now| engine.export_statement(now));
    verify_proof_file(statement.unwrap().unwrap().file.as_bytes(), None, &DirectVerifier).unwrap();
}

#[test]
fn a_renewal_of_many_voters_ends_within_its_stated_time() {
    for (medium, member_count, lost_count, max_stall_ms, seed_count) in
        [("broadcast", 35, 12, 15_000.0, 2), ("shared_unicast", 12, 4, 60_000.0, 6)]
    {
        for seed in 0..seed_count {
            let text = format!(
                "name = 'test'\nseed = {seed}\nduration_s = 20\ngroup.members = {member_count}\nload.transfers_per_s = 2\n\
                 radio.medium = '{medium}'\nfault = [{{ at_s = 5, kind = 'wipe_disk', count = {lost_count}, duration_s = 0.1 }}]"
            );
            let report = create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap().run_scenario().unwrap();
            assert!(crate::is_successful(&report) && report.findings.longest_stall_ms < max_stall_ms, "{report}");
        }
    }
}
