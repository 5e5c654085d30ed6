//! Only the log gives a result. A store can withdraw a request that it has not signed.

use huddle_engine::{EntryKind, EntryView};

use super::*;

impl Stall {
    /// Lets the purchase `id` lapse while the customer is out of range.
    fn withdraw_purchase(&mut self, id: &str) {
        self.try_purchase(id, 700).unwrap();
        self.run_without(&[self.customer], 21);
        let view = self.get_submission(id);
        let expected = (SubmissionState::Pending, true, Some("lapsed"));
        assert_eq!((view.state, view.is_withdrawn, view.reason.as_deref()), expected);
    }

    /// Replaces the customer's device by one that has only its key and a new ticket.
    fn move_key(&mut self) {
        self.network.devices.pop();
        self.wallet = Wallet::create(&[0, 5000]);
        self.wallet.tickets.lock().unwrap().remove(0);
        self.add_customer(Disk::default(), 0);
    }

    fn list_voids(&self) -> Vec<EntryView> {
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let mut entries = self.network.devices[0].engine.read_log(query).unwrap().entries;
        entries.retain(|entry| entry.kind == EntryKind::Void);
        entries
    }
}

fn open_visited_stall() -> Stall {
    let mut stall = open_stall();
    stall.complete_purchase("first", 100);
    stall.network.run_for(Duration::from_secs(30));
    stall
}

#[test]
fn withdrawn_purchase_holds_no_value_sends_nothing_and_blocks_no_other_stall() {
    let mut stall = open_visited_stall();
    stall.withdraw_purchase("unheard");
    let now = stall.network.now;
    let engine = stall.get_customer();
    assert_eq!((engine.get_status(now).pending_count, engine.get_balance().pending_outgoing), (0, 0));
    assert_eq!(engine.list_pending_submissions(), []);
    assert_eq!(engine.list_withdrawn_submissions().unwrap().len(), 1);
    engine.supersede_purchases(now).unwrap();
    assert_eq!(stall.wallet.list_remaining(), [4900]);

    let sent_count = std::cell::Cell::new(0);
    stall.network.run_with_filter(Duration::from_secs(120), |source, _| {
        sent_count.set(sent_count.get() + usize::from(source == 1));
        true
    });
    assert_eq!((sent_count.get(), stall.list_voids()), (0, Vec::new()));
    assert!(stall.try_purchase("unheard", 700).unwrap().is_withdrawn);
}

#[test]
fn withdrawn_purchase_is_voided_with_the_next_purchase_or_the_leave() {
    for (is_first_visit, is_leaving) in [(true, false), (false, false), (false, true)] {
        let mut stall = if is_first_visit { open_stall() } else { open_visited_stall() };
        stall.withdraw_purchase("unheard");
        let withdrawn = stall.get_submission("unheard");
        if is_leaving {
            stall.network.devices[1].engine.leave(stall.network.now).unwrap();
        } else {
            stall.submit_purchase("next", 200, None);
        }
        // The view changes once, from withdrawn to rejected.
        stall.network.wait_until(1, |engine| !engine.get_submission(&"unheard".parse().unwrap()).unwrap().is_withdrawn);
        let view = stall.get_submission("unheard");
        assert_eq!((view.state, view.reason.as_deref()), (SubmissionState::Rejected, Some("lapsed")));
        assert_eq!(
            (view.failed_at_ms, view.failed_at_log_length),
            (withdrawn.failed_at_ms, withdrawn.failed_at_log_length)
        );
        stall.network.run_for(Duration::from_secs(30));
        assert_eq!(Vec::from_iter(stall.list_voids().iter().map(|entry| Some(entry.position))), [view.position]);
        stall.restart_customer();
        assert_eq!(stall.get_submission("unheard"), view);
        assert_eq!(stall.get_customer().list_withdrawn_submissions().unwrap(), []);
    }
}

/// Bug 134.
#[test]
fn voided_id_keeps_its_result_on_a_device_with_only_the_key() {
    let mut stall = open_visited_stall();
    stall.withdraw_purchase("unheard");
    stall.complete_purchase("next", 200);
    assert_eq!(stall.wait_for_final_result("unheard"), "Rejected: lapsed");
    let view = SubmissionView { failed_at_ms: None, failed_at_log_length: None, ..stall.get_submission("unheard") };
    stall.move_key();
    stall.try_purchase("unheard", 700).unwrap();
    stall.wait_for_final_result("unheard");
    assert_eq!((stall.get_submission("unheard"), stall.get_takings()), (view, 300));
}

#[test]
#[should_panic(expected = "bug 134")]
fn id_that_was_withdrawn_out_of_range_does_not_execute_on_a_device_with_only_the_key() {
    let mut stall = open_visited_stall();
    stall.withdraw_purchase("unheard");
    stall.move_key();
    stall.try_purchase("unheard", 700).unwrap();
    assert_ne!(stall.wait_for_final_result("unheard"), "applied", "bug 134");
}

/// Bug 717.
#[test]
fn paid_id_gets_no_result_out_of_range_on_a_device_with_only_the_key() {
    let mut stall = open_stall();
    stall.try_purchase("lunch", 700).unwrap();
    assert_eq!(stall.wait_for_result("lunch"), "applied");
    let view = stall.get_submission("lunch");
    stall.move_key();
    stall.withdraw_purchase("lunch");
    assert!(stall.get_customer().may_have_applied(&view.id).unwrap());
    stall.wait_for_final_result("lunch");
    assert_eq!((stall.get_submission("lunch"), stall.get_takings(), stall.list_voids()), (view, 700, Vec::new()));
}

#[test]
fn void_that_a_skipped_checkpoint_covers_is_not_signed_again() {
    let mut stall = open_visited_stall();
    stall.withdraw_purchase("unheard");
    let unsigned = stall.wallet.list_remaining();
    stall.submit_purchase("next", 200, None);
    let wallet = stall.wallet.clone();
    stall.network.run_with_filter(Duration::from_secs(2), |_, destination| {
        destination != 1 || wallet.list_remaining() == unsigned
    });
    assert_eq!((stall.list_voids().len(), stall.get_submission("unheard").is_withdrawn), (1, true));
    for _ in 0..20 {
        // An export requests a checkpoint.
        stall.network.devices[0].engine.export_statement(stall.network.now).unwrap();
        stall.run_without(&[1], 15);
    }
    stall.restart_customer();
    assert_eq!(stall.wait_for_final_result("unheard"), "Rejected: lapsed");
    stall.complete_purchase("last", 300);
    assert_eq!((stall.get_takings(), stall.list_voids().len()), (600, 1));
}

#[test]
fn withdrawn_purchase_fails_once_the_stall_is_dissolved() {
    let mut stall = open_visited_stall();
    stall.withdraw_purchase("unheard");
    stall.submit_request(0, "close", Request::Dissolve {});
    assert_eq!(stall.wait_for_final_result("unheard"), "Failed: dissolved");
    stall.network.run_for(Duration::from_secs(1));
    assert_eq!(stall.get_customer().list_withdrawn_submissions().unwrap(), []);
    assert_eq!(stall.get_customer().list_failed_submissions().unwrap().len(), 1);
}

/// Bug 730. The ids arrive together, at each moment of the catch-up.
#[test]
fn paid_ids_that_are_repeated_concurrently_after_a_wipe_all_read_applied() {
    let ids = Vec::from_iter((0..12).map(|index| format!("order-{index}")));
    for delay_ms in (0..200).step_by(5) {
        let mut stall = open_stall();
        for (index, id) in ids.iter().enumerate().rev() {
            if index == 0 {
                // An export requests a checkpoint. The first id to be repeated follows it, so its result arrives first.
                stall.network.devices[0].engine.export_statement(stall.network.now).unwrap();
                stall.network.run_for(Duration::from_secs(30));
            }
            stall.try_purchase(id, 100).unwrap();
            assert_eq!(stall.wait_for_result(id), "applied");
        }
        stall.wipe_customer();
        stall.network.run_for(Duration::from_millis(delay_ms));
        for id in &ids {
            stall.try_purchase(id, 100).unwrap_or_else(|error| panic!("{id}, delay_ms = {delay_ms}: {error}"));
        }
        for id in &ids {
            assert_eq!(stall.wait_for_result(id), "applied", "{id}, delay_ms = {delay_ms}");
        }
        assert_eq!(stall.get_takings(), 1200);
    }
}

/// Bug 810.
#[test]
fn second_attempt_reads_already_paid_only_if_it_repeats_the_applied_purchase() {
    for (amount, expected) in [(1500, "already_paid"), (900, "earlier_purchase_applied")] {
        let mut stall = open_visited_stall();
        stall.lose_purchase("before-kill", 1500);
        stall.restart_customer();
        stall.submit_purchase("after-kill", amount, None);
        assert_eq!(stall.wait_for_result("before-kill"), "applied");
        stall.wait_for_result("after-kill");
        assert_eq!(stall.get_submission("after-kill").reason.as_deref(), Some(expected));
        assert_eq!(stall.get_takings(), 1600);
    }
}

#[test]
fn full_disk_and_a_restart_do_not_count_as_a_restore() {
    let mut acknowledged_count = 0;
    for (delay_ms, is_counter_full) in (0..60).step_by(3).flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)]) {
        let mut stall = open_visited_stall();
        let set_full = |stall: &Stall, is_full: bool| {
            let Disk { store, counter } = &stall.network.devices[1].disk;
            if is_counter_full { counter } else { store }.set_full(is_full);
        };
        set_full(&stall, delay_ms == 0);
        acknowledged_count += usize::from(stall.try_purchase("lunch", 700).is_ok());
        stall.network.run_for(Duration::from_millis(delay_ms));
        set_full(&stall, true);
        stall.network.run_for(Duration::from_secs(5));
        set_full(&stall, false);
        stall.restart_customer();
        stall.try_purchase("lunch", 700).unwrap();
        assert_eq!(stall.wait_for_result("lunch"), "applied", "{delay_ms} ms, is_counter_full = {is_counter_full}");
    }
    assert!(acknowledged_count > 0);
}
