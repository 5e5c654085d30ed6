//! A customer's verdicts and tickets after crashes, full disks and restores.

mod dependencies;
mod withdrawals;

use std::collections::BTreeSet;

use huddle_engine::{Error, PageQuery};
use huddle_ledger::PrepareError;
use rand::rngs::ChaCha20Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

impl Stall {
    fn get_customer(&mut self) -> &mut Engine {
        &mut self.network.devices[self.customer].engine
    }

    fn copy_store(&self) -> MemoryDisk {
        self.network.devices[self.customer].disk.store.create_copy()
    }

    /// Starts the customer on a copy of `store`, with its present counter and tickets.
    fn restore_customer(&mut self, store: &MemoryDisk) {
        let counter = self.network.devices.pop().unwrap().disk.counter.create_copy();
        self.network.add_device(Disk { store: store.create_copy(), counter }, Engine::open);
        self.network.devices[self.customer].engine.set_ticket_store(self.wallet.clone());
    }

    fn restart_customer(&mut self) {
        self.restore_customer(&self.copy_store());
    }

    fn wipe_customer(&mut self) {
        let counter = self.network.devices.pop().unwrap().disk.counter.create_copy();
        self.add_customer(Disk { counter, ..Disk::default() }, 0);
    }

    /// Submits a purchase whose reference is its id.
    fn try_purchase(&mut self, id: &str, amount: u64) -> huddle_engine::Result<SubmissionView> {
        let (payee, now) = (crate::network::derive_key(0).get_public_key(), self.network.now);
        let request = Request::Purchase { payee, amount, reference: id.into(), ticket: None, timeout_s: Some(20) };
        self.get_customer().submit(now, id.parse().unwrap(), request)
    }

    /// Submits a purchase. If it is signed within 2 s, restarts the customer with the disk that it had at that moment.
    fn crash_after_draw(&mut self, id: &str, amount: u64) -> bool {
        let (wallet, customer) = (self.wallet.clone(), self.customer);
        *wallet.watched_disk.lock().unwrap() = Some(self.network.devices[customer].disk.clone());
        _ = self.try_purchase(id, amount);
        self.network.run_with_filter(Duration::from_secs(2), |source, destination| {
            wallet.disk_at_draw.lock().unwrap().is_none() || ![source, destination].contains(&customer)
        });
        *wallet.watched_disk.lock().unwrap() = None;
        let Some(disk) = wallet.disk_at_draw.lock().unwrap().take() else { return false };
        self.network.devices[customer].disk = disk;
        self.restart_customer();
        true
    }

    fn list_sold_references(&self) -> Vec<String> {
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let sales = self.network.devices[0].engine.read_sales(query).unwrap().entries;
        sales.into_iter().map(|sale| sale.reference).collect()
    }
}

fn open_stall() -> Stall {
    Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]))
}

#[test]
fn log_overrides_a_withdrawal_on_a_device_that_had_no_trace_of_the_purchase() {
    let mut stall = open_stall();
    stall.complete_purchase("lunch", 2000);
    stall.network.devices.pop();
    stall.wallet = Wallet::create(&[5000]);
    stall.add_customer(Disk::default(), 0);
    stall.submit_purchase("lunch", 2000, None);
    stall.run_without(&[1], 70);
    assert_eq!(stall.wait_for_result("lunch"), "Withdrawn: lapsed");
    assert_eq!((stall.wait_for_final_result("lunch"), stall.get_takings()), ("applied".to_owned(), 2000));
    assert_eq!(stall.get_customer().list_withdrawn_submissions().unwrap(), []);
}

#[test]
fn repeated_purchase_waits_on_a_device_with_the_tickets_of_another() {
    let mut stall = open_stall();
    stall.complete_purchase("lunch", 2000);
    stall.network.devices.pop();
    stall.wallet = Wallet::create(&[5000]);
    stall.wallet.tickets.lock().unwrap()[0].is_unverified = true;
    stall.add_customer(Disk::default(), 0);
    stall.submit_purchase("lunch", 2000, None);
    stall.run_without(&[1], 70);
    stall.restart_customer();
    stall.run_without(&[1], 5);
    assert_eq!(stall.wait_for_final_result("lunch"), "applied");
}

#[test]
fn first_purchase_lapses_after_a_restart_during_sleep_and_without_a_quorum() {
    for fault in ["restart", "sleep", "no quorum"] {
        let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
        stall.submit_purchase("lunch", 2000, None);
        let (absent, now) = (if fault == "no quorum" { &[2, 3][..] } else { &[4] }, stall.network.now);
        match fault {
            "restart" => stall.restart_customer(),
            "sleep" => stall.get_customer().sleep(now).unwrap(),
            _ => {}
        }
        stall.run_without(absent, 62);
        assert_eq!(stall.get_submission("lunch").reason.as_deref(), Some("lapsed"), "{fault}");
    }
}

#[test]
fn purchase_gets_a_result_on_a_backup_from_before_a_leave() {
    // A leave alone does not advance the counter, so that backup signs a draw. A restart does.
    for is_restarted in [false, true] {
        let mut stall = open_stall();
        stall.complete_purchase("first", 100);
        let backup = stall.copy_store();
        if is_restarted {
            stall.restart_customer();
            stall.network.wait_for_phase(1, Phase::Following);
        }
        stall.network.devices[1].engine.leave(stall.network.now).unwrap();
        stall.network.wait_for_phase(1, Phase::Left);
        // Each export requests a checkpoint, which delays the backup's catch-up.
        for _ in 0..5 {
            stall.network.devices[0].engine.export_statement(stall.network.now).unwrap();
            stall.network.run_for(Duration::from_secs(5));
        }
        stall.restore_customer(&backup);
        stall.submit_purchase("second", 200, None);
        assert_eq!(stall.wait_for_result("second"), "Withdrawn: not_member");
        stall.network.wait_for_phase(1, Phase::Left);
        assert_eq!(stall.wallet.list_remaining(), [4900]);
    }
}

#[test]
fn refused_purchase_does_not_execute_from_a_backup() {
    for has_second_attempt in [true, false] {
        let mut stall = open_stall();
        stall.submit_purchase("first", if has_second_attempt { 2000 } else { 6000 }, None);
        let backup = stall.copy_store();
        if has_second_attempt {
            stall.complete_purchase("second", 2000);
        }
        let expected = if has_second_attempt { "Rejected: superseded" } else { "Rejected: ticket_exhausted" };
        assert_eq!(stall.wait_for_result("first"), expected);
        stall.wallet.tickets.lock().unwrap().push(HeldTicket::new(issue_ticket(1, 5000)));
        stall.restore_customer(&backup);
        stall.restart_customer();
        assert_eq!(stall.wait_for_result("first"), expected);
        assert_eq!(stall.get_takings(), if has_second_attempt { 2000 } else { 0 });
    }
}

#[test]
fn purchase_that_was_submitted_as_a_transfer_or_with_other_terms_is_recognized_after_a_wipe() {
    let (payee, reference) = (crate::network::derive_key(0).get_public_key(), String::new());
    let purchase = Request::Purchase { payee, amount: 2000, reference, ticket: None, timeout_s: Some(30) };
    for first_request in [purchase.clone().into_plain_form(), purchase] {
        let mut stall = open_stall();
        stall.submit_request(1, "lunch", first_request);
        assert_eq!(stall.wait_for_result("lunch"), "applied");
        stall.wipe_customer();
        stall.complete_purchase("lunch", 2000);
        assert_eq!((stall.get_takings(), stall.wallet.list_remaining()), (2000, vec![3000]));
    }
}

#[test]
fn draw_that_a_crash_kept_out_of_the_store_returns_without_contact() {
    for paid in [0, 100] {
        let mut stall = open_stall();
        if paid > 0 {
            stall.complete_purchase("first", paid);
        }
        assert!(stall.crash_after_draw("lunch", 3000));
        assert_eq!(stall.wallet.list_remaining(), [5000 - paid]);
    }
}

#[test]
fn draw_that_a_full_disk_kept_out_of_the_store_returns_without_contact() {
    let mut stall = open_stall();
    stall.complete_purchase("first", 100);
    stall.network.devices[1].disk.store.set_full(true);
    assert_eq!(stall.try_purchase("lunch", 3000).unwrap_err().get_code(), "storage_failed");
    assert_eq!(stall.wallet.list_remaining(), [1900]);
    stall.network.devices[1].disk.store.set_full(false);
    stall.run_without(&[1], 5);
    assert_eq!(stall.wallet.list_remaining(), [4900]);
}

#[test]
fn draw_that_a_lost_store_may_have_sent_returns_only_with_evidence() {
    let mut stall = open_stall();
    stall.complete_purchase("first", 100);
    stall.network.run_for(Duration::from_secs(30));
    let backup = stall.copy_store();
    stall.lose_purchase("lost", 3000);
    stall.restore_customer(&backup);
    stall.run_without(&[1], 70);
    assert_eq!(stall.wallet.list_remaining(), [1900]);
    stall.network.run_for(Duration::from_secs(60));
    assert_eq!((stall.wallet.list_remaining(), stall.read_evidence(), stall.get_takings()), (vec![4900], 100, 100));
}

#[test]
fn repeated_purchase_signs_no_draw_after_a_wipe() {
    let mut stall = open_stall();
    stall.complete_purchase("lunch", 2000);
    // The stall answers the clock query of a joiner with an unused ticket.
    stall.wallet.tickets.lock().unwrap().insert(0, HeldTicket::new(issue_ticket(1, 4000)));
    let tickets = stall.wallet.list_tickets();
    stall.wipe_customer();
    stall.complete_purchase("lunch", 2000);
    assert_eq!(stall.wallet.list_tickets(), tickets);
}

#[test]
fn blocked_ticket_does_not_keep_another_from_joining_and_paying() {
    for blocked_index in [0, 1] {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[300, 300, 2000]));
        let key = stall.wallet.list_tickets()[blocked_index].bearer.ticket.key;
        let revocation = huddle_types::TicketRevocation::sign(key, &derive_key(FOUNDER));
        stall.network.devices[0].engine.submit_revocation(stall.network.now, &revocation).unwrap();
        stall.run_without(&[1], 1);
        stall.complete_purchase("lunch", 500);
        assert_eq!(stall.wallet.list_remaining()[blocked_index], 300);
    }
}

#[test]
fn neither_a_replaced_nor_an_unconfirmed_ticket_is_drawn_on() {
    for (is_blocked, expected) in [(true, "Rejected: ticket_exhausted"), (false, "Rejected: ticket_unconfirmed")] {
        let wallet = Wallet::create(&[2500, 4000]);
        wallet
            .update_tickets(&mut |tickets| {
                (tickets[1].is_blocked, tickets[1].is_unconfirmed) = (is_blocked, !is_blocked)
            })
            .unwrap();
        let mut stall = Stall::open("Tacos", &[0; 2], &wallet);
        stall.submit_purchase("both", 2501, None);
        assert_eq!(stall.wait_for_result("both"), expected);
        stall.complete_purchase("valid", 2500);
    }
}

#[test]
fn pending_draw_that_the_ticket_does_not_list_returns_at_a_dissolution() {
    let mut stall = open_stall();
    stall.complete_purchase("first", 100);
    stall.network.run_for(Duration::from_secs(30));
    stall.lose_purchase("cancelled", 1000);
    stall.submit_request(0, "close", Request::Dissolve {});
    stall.run_without(&[1], 10);
    // A ticket from release 0.1 lists only its last range.
    stall.wallet = Wallet::create(&[5000]);
    stall.wallet.tickets.lock().unwrap()[0].record_range(GroupId([7; 32]), 1100..1600);
    stall.restart_customer();
    assert_eq!(stall.wait_for_result("cancelled"), "Failed: dissolved");
    stall.network.run_for(Duration::from_secs(5));
    assert_eq!(stall.wallet.list_remaining(), [4400]);
}

#[test]
fn verdicts_and_tickets_agree_with_the_log_under_random_faults() {
    const VALUE: u64 = 100_000;
    const PRICE: u64 = 100;
    let other_group = GroupId([7; 32]);
    let (mut sale_count, mut failure_count) = (0, 0);
    for seed in 0..60 {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[VALUE]));
        let (mut backups, mut ids, mut failed_ids) = (vec![stall.copy_store()], Vec::new(), BTreeSet::new());
        let (mut other_ranges, mut abandoned_ids) = (Vec::new(), BTreeSet::new());
        // The ids that only the present store has received.
        let mut exclusive_ids = BTreeSet::new();
        let mut results = BTreeMap::new();
        for step in 0..40 {
            let id = format!("order-{step}");
            let action = rng.random_range(0..13);
            exclusive_ids.retain(|_| !matches!(action, 8 | 9));
            exclusive_ids.extend(matches!(action, 0..=2 | 5 | 6).then(|| id.clone()));
            match action {
                0..=2 => _ = stall.try_purchase(&id, PRICE),
                3 | 4 if step > 0 => {
                    let id: &String = ids.choose(&mut rng).unwrap();
                    // A restore may have removed a withdrawal, and its id would then be a new request.
                    if !abandoned_ids.contains(id) {
                        _ = stall.try_purchase(id, PRICE);
                    }
                }
                5 => _ = stall.crash_after_draw(&id, PRICE),
                6 => {
                    stall.network.devices[1].disk.store.set_full(true);
                    if stall.try_purchase(&id, PRICE).is_err_and(|error| error.get_code() == "storage_failed") {
                        abandoned_ids.insert(id.clone());
                    }
                    stall.network.devices[1].disk.store.set_full(false);
                }
                7 => stall.restart_customer(),
                8 => stall.restore_customer(backups.choose(&mut rng).unwrap()),
                9 => stall.wipe_customer(),
                10 => _ = stall.network.devices[1].engine.leave(stall.network.now),
                _ => {
                    let held = &mut stall.wallet.tickets.lock().unwrap()[0];
                    let range = held.get_signed_end()..held.get_signed_end() + PRICE;
                    held.record_range(other_group, range.clone());
                    other_ranges.push(range);
                }
            }
            ids.push(id);
            backups.push(stall.copy_store());
            let (duration_ms, is_in_range) =
                (*[0, 20, 50, 300, 3000, 25_000].choose(&mut rng).unwrap(), rng.random_bool(0.6));
            stall.network.run_with_filter(Duration::from_millis(duration_ms), |_, _| is_in_range);
            let engine = &stall.network.devices[1].engine;
            let views = ids.iter().filter_map(|id| engine.get_submission(&id.parse().unwrap()).ok());
            for view in views.filter(|view| view.state != SubmissionState::Pending) {
                failed_ids.extend((view.state == SubmissionState::Rejected).then(|| view.id.to_string()));
                let result = (view.state, view.position, view.reason);
                assert_eq!(*results.entry(view.id).or_insert(result.clone()), result, "seed={seed} step={step}");
            }
            let withdrawn_ids =
                engine.list_withdrawn_submissions().unwrap().into_iter().map(|view| view.id.to_string());
            abandoned_ids.extend(withdrawn_ids.filter(|id| exclusive_ids.contains(id)));
            failed_ids.extend(abandoned_ids.iter().cloned());
            assert_eq!(engine.list_failed_submissions().unwrap(), [], "seed={seed} step={step}");
            let sold = stall.list_sold_references();
            assert_eq!(sold.iter().find(|id| failed_ids.contains(*id)), None, "seed={seed} step={step}");
        }
        _ = stall.network.devices[1].engine.wake(stall.network.now);
        stall.network.run_for(Duration::from_secs(90));
        let sold = stall.list_sold_references();
        assert_eq!(BTreeSet::from_iter(&sold).len(), sold.len(), "seed={seed}");
        assert_eq!(sold.iter().find(|id| failed_ids.contains(*id)), None, "seed={seed}");
        assert_eq!(stall.get_customer().list_pending_submissions(), [], "seed={seed}");
        let spent = (sold.len() + other_ranges.len()) as u64 * PRICE;
        assert_eq!(stall.wallet.list_remaining(), [VALUE - spent], "seed={seed}");
        let file = stall.network.devices[0].engine.export_statement(stall.network.now).unwrap().file;
        for account in verify_file(&file).unwrap().list_accounts() {
            for drawn in account.draws.iter().flat_map(|drawn| &drawn.ranges) {
                assert!(
                    other_ranges.iter().all(|other| drawn.count_offsets_in(other) == 0),
                    "seed={seed}: double draw"
                );
            }
        }
        (sale_count, failure_count) = (sale_count + sold.len(), failure_count + failed_ids.len());
    }
    assert!(sale_count > 100 && failure_count > 100, "sale_count={sale_count} failure_count={failure_count}");
}

#[test]
fn purchase_after_a_leave_and_a_deletion_reopens_the_account() {
    for seed in 0..40 {
        let (mut stall, rng) = (open_stall(), Mutex::new(ChaCha20Rng::seed_from_u64(seed)));
        let run_with_loss = |stall: &mut Stall, is_done: &dyn Fn(&mut Stall) -> bool| {
            let has_finished = (0..6000).any(|_| {
                stall.network.run_with_filter(Duration::from_millis(10), |_, _| rng.lock().unwrap().random_bool(0.8));
                is_done(stall)
            });
            assert!(has_finished, "seed {seed}: timeout in phase {:?}", stall.get_customer().get_phase());
        };
        for id in (0..10).map(|index| index.to_string()) {
            stall.submit_purchase(&id, 10, None);
            run_with_loss(&mut stall, &|stall| stall.get_submission(&id).state != SubmissionState::Pending);
            assert_eq!(stall.wait_for_result(&id), "applied", "seed {seed}, purchase {id}");
            stall.network.run_for(Duration::from_millis(rng.lock().unwrap().random_range(0..12_000)));
            let now = stall.network.now;
            stall.get_customer().leave(now).unwrap();
            run_with_loss(&mut stall, &|stall| stall.get_customer().get_phase() == Phase::Left);
            stall.wipe_customer();
        }
    }
}

#[test]
fn join_after_a_deletion_outlasts_a_ledger_that_precedes_the_leave() {
    let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 10);
    stall.network.run_for(Duration::from_secs(5));
    let now = stall.network.now;
    stall.get_customer().leave(now).unwrap();
    stall.run_without(&[3], 15);
    assert_eq!(stall.get_customer().get_phase(), Phase::Left);
    stall.wipe_customer();
    stall.submit_purchase("second", 10, None);
    stall.run_without(&[0, 1, 2], 5);
    assert_eq!(stall.wait_for_result("second"), "applied");
}

#[test]
fn purchase_spends_a_final_refund_that_the_customer_has_not_received_yet() {
    let mut stall = open_stall();
    stall.complete_purchase("refunded", 5000);
    let position = stall.get_submission("refunded").position.unwrap();
    stall.submit_request(0, "refund", Request::Refund { position, amount: None, reference: String::new() });
    stall.run_without(&[stall.customer], 5);
    let refund = stall.network.devices[0].engine.get_submission(&"refund".parse().unwrap()).unwrap();
    assert_eq!(refund.state, SubmissionState::Applied);

    let result = stall.try_purchase("next", 400);
    let is_exhausted = matches!(result, Err(Error::Refused(PrepareError::TicketExhausted { .. })));
    assert!(!is_exhausted, "the purchase is refused by a ledger that lacks the refund");
    result.unwrap();
    assert_eq!(stall.wait_for_result("next"), "applied");
}

#[test]
fn purchase_spends_a_final_credit_that_the_customer_has_not_received_yet() {
    // The first purchase exhausts the ticket, or leaves more on it than the draw limit.
    for (ticket_value, amount) in [(5000, 400), (50_000, 10_400)] {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create_for_issuing_founder(ticket_value));
        stall.complete_purchase("first", 5000);
        let payee = crate::network::derive_key(1).get_public_key();
        stall.submit_request(0, "credit", Request::Transfer { payee, amount: 400, reference: String::new() });
        stall.run_without(&[stall.customer], 5);
        stall.try_purchase("next", amount).unwrap();
        assert_eq!(stall.wait_for_result("next"), "applied", "ticket_value = {ticket_value}");
    }
}

#[test]
fn price_code_that_a_lost_store_paid_is_not_paid_again() {
    for (staff_count, is_wiped, idle_s) in [(1, false, 0), (1, true, 0), (4, false, 0), (4, true, 0), (4, false, 300)] {
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        let (backup, payee) = (stall.copy_store(), crate::network::derive_key(0).get_public_key());
        let reference = stall.network.devices[0].engine.create_price(800).unwrap().reference.to_string();
        let request = Request::Purchase { payee, amount: 800, reference, ticket: None, timeout_s: None };
        let ids = ["original", "blind", "original", "deliberate"];
        for (id, expected) in
            ids.into_iter().zip(["applied", "Rejected: already_paid", "applied", "Rejected: price_code_paid"])
        {
            match id {
                "blind" if is_wiped => stall.wipe_customer(),
                "blind" => stall.restore_customer(&backup),
                _ => {}
            }
            stall.submit_request(stall.customer, id, request.clone());
            assert_eq!(stall.wait_for_result(id), expected, "{staff_count} {is_wiped} {idle_s} {id}");
            stall.network.run_for(Duration::from_secs(idle_s));
        }
        assert_eq!((stall.get_takings(), stall.wallet.list_remaining()), (900, vec![4100]));
    }
}

#[test]
fn restored_customer_rejoins_if_its_lost_store_has_left() {
    for (staff_count, has_left, outage_s) in [1, 4]
        .into_iter()
        .flat_map(|count| [(count, true, 0), (count, true, 10), (count, false, 0), (count, false, 10)])
    {
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        let (backup, customer) = (stall.copy_store(), stall.customer);
        stall.complete_purchase("second", 100);
        if has_left {
            stall.network.devices[customer].engine.leave(stall.network.now).unwrap();
            stall.network.wait_for_phase(customer, Phase::Left);
        }
        stall.restore_customer(&backup);
        assert!(stall.get_customer().may_need_rejoin());
        stall.rejoin_with_ticket(customer).unwrap();
        stall.submit_purchase("third", 500, None);
        stall.run_without(&[customer], outage_s);
        assert_eq!(stall.wait_for_result("third"), "applied", "{staff_count} {has_left} {outage_s}");
        stall.network.wait_for_phase(customer, Phase::Following);
        assert_eq!((stall.get_takings(), stall.wallet.list_remaining()), (700, vec![4300]));
    }
}

#[test]
fn store_that_was_restored_from_a_leave_refuses_no_id_until_it_has_heard_the_group() {
    for (is_customer, is_open) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut stall = Stall::open("Tacos", &[0; 6], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        let invite = stall.network.devices[0].engine.create_invite(stall.network.now).unwrap();
        let (device, group) = (stall.customer, invite.genesis.compute_group_id());
        let rejoin = |stall: &mut Stall| {
            if is_customer {
                return stall.rejoin_with_ticket(device).unwrap();
            }
            let (key, now) = (crate::network::derive_key(device).get_public_key(), stall.network.now);
            let admission = Admission::from_invite(&group, &key, invite.secret.as_ref().unwrap());
            stall.get_customer().rejoin(now, "", admission).unwrap();
            stall.network.wait_for_phase(device, Phase::Voting);
        };
        rejoin(&mut stall);
        stall.network.devices[device].engine.leave(stall.network.now).unwrap();
        stall.network.wait_for_phase(device, Phase::Left);
        let backup = stall.copy_store();
        rejoin(&mut stall);
        stall.try_purchase("order", 200).unwrap();
        assert_eq!(stall.wait_for_result("order"), "applied");
        if !is_open {
            stall.network.devices[device].engine.leave(stall.network.now).unwrap();
            stall.network.wait_for_phase(device, Phase::Left);
        }
        stall.restore_customer(&backup);
        let case = format!("{is_customer} {is_open}");
        for outage_s in [0, 30] {
            stall.run_without(&[device], outage_s);
            assert_eq!(stall.try_purchase("order", 200).unwrap_err().get_code(), "not_caught_up", "{case}");
        }
        stall.network.devices[device].engine.wake(stall.network.now).unwrap();
        for _ in 0..1000 {
            stall.network.run_for(Duration::from_millis(10));
            let code = stall.try_purchase("order", 200).err().map(|error| error.get_code());
            assert!(matches!(code, None | Some("not_caught_up")), "{case} {code:?}");
        }
        assert_eq!(stall.wait_for_result("order"), "applied", "{case}");
        let code = stall.try_purchase("other", 200).err().map(|error| error.get_code());
        assert_eq!(code, (!is_open).then_some("not_member"), "{case}");
    }
}
