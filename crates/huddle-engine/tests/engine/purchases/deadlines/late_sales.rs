//! Purchases that become final after their deadline.
//!
//! No sale that the seller showed as timely, or accepted, is refunded automatically.

use huddle_engine::{EntryView, LateSaleView, PageQuery};
use huddle_types::SecretKey;

use super::*;

const FIRST_AMOUNT: u64 = 500;
const LUNCH_AMOUNT: u64 = 2000;
const REFUND_DELAY: Duration = Duration::from_secs(300);

impl Stall {
    /// Has the customer sign the purchase `lunch`, with a price code of `seller` if there is one.
    fn sign_lunch(&mut self, seller: Option<usize>) {
        let price = seller.map(|index| self.network.devices[index].engine.create_price(LUNCH_AMOUNT).unwrap());
        let request = Request::Purchase {
            payee: crate::network::derive_key(0).get_public_key(),
            amount: LUNCH_AMOUNT,
            reference: price.map(|price| price.reference.to_string()).unwrap_or_default(),
            ticket: None,
            timeout_s: None,
        };
        let (wallet, unsigned) = (self.wallet.clone(), self.wallet.list_remaining());
        self.submit_request(self.customer, "lunch", request);
        self.network.wait_until(self.customer, |_| wallet.list_remaining() != unsigned);
    }

    /// Returns the sale of the lunch, as staff device `index` shows it.
    fn find_lunch(&self, index: usize) -> Option<EntryView> {
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let sales = self.network.devices[index].engine.read_sales(query).unwrap().entries;
        sales.into_iter().find(|sale| sale.amount == Some(LUNCH_AMOUNT))
    }

    fn get_late_lunch(&self, index: usize) -> LateSaleView {
        self.find_lunch(index).unwrap().late_sale.expect("the sale is late")
    }

    fn display_late_sales(&mut self) {
        for device in &mut self.network.devices[..self.customer] {
            for sale in device.engine.list_late_sales().unwrap() {
                device.engine.record_late_sale_display(self.network.now, sale.position).unwrap();
            }
        }
    }

    fn accept_lunch(&mut self, index: usize) -> huddle_engine::Result<EntryView> {
        let position = self.find_lunch(index).unwrap().position;
        self.network.devices[index].engine.accept_late_sale(self.network.now, position)
    }

    /// Lets the delay pass, and returns whether the lunch is then refunded.
    fn is_refunded_after_delay(&mut self) -> bool {
        self.display_late_sales();
        self.network.run_for(REFUND_DELAY + Duration::from_secs(30));
        let takings = self.get_takings().cast_unsigned();
        assert_eq!(takings + self.wallet.list_remaining()[0], 5000);
        takings == FIRST_AMOUNT
    }

    /// Call it at the end of a fault that has outlasted the deadline. Checks that `seller` marks and refunds the lunch exactly
    /// if it has not shown it yet, and that some device marks it if none has. Returns whether none has and it applies.
    fn check_late_sale_rule(&mut self, seller: Option<usize>, end_fault: impl FnOnce(&mut Self), case: &str) -> bool {
        let was_shown = Vec::from_iter((0..self.customer).map(|index| self.find_lunch(index).is_some()));
        end_fault(self);
        if self.wait_for_result("lunch") != "applied" {
            return false;
        }
        self.network.run_for(Duration::from_secs(10));
        let late_sales = Vec::from_iter((0..self.customer).map(|index| self.find_lunch(index).unwrap().late_sale));
        for (index, late_sale) in late_sales.iter().enumerate() {
            let is_automatic = late_sale.is_some_and(|late| late.is_refund_automatic);
            assert_eq!(is_automatic, seller == Some(index) && !was_shown[index], "device {index}, {case}");
            assert!(!was_shown[index] || late_sale.is_none(), "device {index}, {case}");
        }
        assert!(was_shown.contains(&true) || late_sales.iter().any(Option::is_some), "{case}");
        assert_eq!(self.is_refunded_after_delay(), seller.is_some_and(|index| !was_shown[index]), "{case}");
        !was_shown.contains(&true)
    }

    /// Returns a stall of four voters in which an event carries the lunch, and the full disks of the two that cannot order it.
    ///
    /// The customer selects its carrier at random, and the lunch lapses if that has a full disk. Each barrier redraws it.
    fn carry_lunch_beside_full_disks(seller: Option<usize>) -> (Self, [MemoryDisk; 2]) {
        let try_barrier_count = |barrier_count| {
            let mut stall = Self::open_idle(4);
            for _ in 0..barrier_count {
                stall.network.devices[stall.customer].engine.request_barrier(stall.network.now);
                stall.network.run_for(Duration::from_secs(30));
            }
            let disks = [2, 3].map(|index| stall.network.devices[index].disk.store.clone());
            disks.iter().for_each(|disk| disk.set_full(true));
            stall.sign_lunch(seller);
            stall.network.run_for(Duration::from_secs(2));
            let events = stall.network.devices[0].engine.list_recent_events(usize::MAX);
            stall.network.run_for(Duration::from_secs(88));
            events.iter().any(|event| event.entry_count > 0 && !event.is_ordered).then_some((stall, disks))
        };
        (0..16).find_map(try_barrier_count).expect("no voter with a writable disk has carried the lunch")
    }

    /// Returns a stall of four voters that has just stored a late payment, of the price code of `seller` if that is given.
    fn delay_lunch(seller: Option<usize>) -> Self {
        let (mut stall, disks) = Self::carry_lunch_beside_full_disks(seller);
        disks.iter().for_each(|disk| disk.set_full(false));
        assert_eq!(stall.wait_for_result("lunch"), "applied");
        stall.network.run_for(Duration::from_secs(10));
        stall
    }

    /// Returns a stall of four voters whose device 0 has just stored the late payment of its price code.
    fn create_late_sale() -> Self {
        let stall = Self::delay_lunch(Some(0));
        assert!(stall.get_late_lunch(0).is_refund_automatic);
        stall
    }
}

#[test]
#[should_panic(expected = "bug 229")]
fn late_payment_of_the_printed_code_of_several_voters_is_refunded() {
    let mut stall = Stall::delay_lunch(None);
    assert!((0..stall.customer).any(|index| stall.find_lunch(index).unwrap().late_sale.is_some()));
    assert!(stall.is_refunded_after_delay(), "bug 229");
}

#[test]
fn purchase_whose_ordering_an_outage_interrupts_is_late_wherever_it_was_not_shown_in_time() {
    for seller in [None, Some(0)] {
        let mut late_count = 0;
        // An outage starts at every step of the network until all staff show the sale, and at every fifth after that.
        let mut is_shown_everywhere = false;
        for delay_ms in (0..1000).step_by(10) {
            if is_shown_everywhere && delay_ms % 50 != 0 {
                continue;
            }
            let mut stall = Stall::open_idle(4);
            stall.sign_lunch(seller);
            stall.network.run_for(Duration::from_millis(delay_ms));
            is_shown_everywhere = (0..stall.customer).all(|index| stall.find_lunch(index).is_some());
            stall.run_without(&[2, 3], 90);
            late_count += usize::from(stall.check_late_sale_rule(seller, |_| (), &format!("delay_ms = {delay_ms}")));
        }
        assert!(late_count > 0, "no outage interrupted the ordering");
    }
}

#[test]
fn purchase_at_the_start_of_a_one_way_outage_of_a_busy_stall_lapses_or_is_late() {
    for seller in [None, Some(0)] {
        let mut late_count = 0;
        for request_count in 20..30 {
            let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
            stall.complete_purchase("first", FIRST_AMOUNT);
            let payer = crate::network::derive_key(stall.customer).get_public_key();
            for index in 0..request_count {
                let request = Request::RequestPayment { payer, amount: 1, reference: String::new() };
                stall.submit_request(0, &index.to_string(), request);
                stall.network.run_for(Duration::from_millis(10));
            }
            stall.sign_lunch(seller);
            stall.network.run_with_filter(Duration::from_secs(90), |_, destination| ![2, 3].contains(&destination));
            let case = format!("request_count = {request_count}");
            late_count += usize::from(stall.check_late_sale_rule(seller, |_| (), &case));
        }
        assert!(late_count > 0, "every purchase lapsed or was timely");
    }
}

#[test]
fn purchase_whose_commit_a_crash_of_the_till_interrupts_lapses_or_is_late() {
    let mut late_count = 0;
    for operation_count in 0..4 {
        let mut stall = Stall::open_idle(1);
        let disk = stall.network.devices[0].disk.clone();
        disk.store.schedule_power_loss(operation_count);
        stall.sign_lunch(None);
        stall.network.run_for(Duration::from_secs(90));
        let was_shown = stall.get_takings().cast_unsigned() > FIRST_AMOUNT;
        stall.restart_till(disk, 0);
        if !was_shown && stall.find_lunch(0).is_some() {
            // The same files would result if the till had shown the sale, and then lost its last commit.
            assert!(!stall.get_late_lunch(0).is_refund_automatic, "operation_count = {operation_count}");
            late_count += 1;
        }
        if stall.wait_for_result("lunch") == "applied" {
            assert!(was_shown || !stall.network.devices[0].engine.list_late_sales().unwrap().is_empty());
            assert!(!stall.is_refunded_after_delay(), "operation_count = {operation_count}");
        }
    }
    assert!(late_count > 0, "no crash interrupted the commit");
}

#[test]
fn purchase_is_late_if_voters_with_full_disks_answer_its_clock_query() {
    for seller in [None, Some(0)] {
        let (mut stall, disks) = Stall::carry_lunch_beside_full_disks(seller);
        assert_eq!(stall.get_takings(), 500);
        assert!(stall.check_late_sale_rule(seller, |_| disks.iter().for_each(|disk| disk.set_full(false)), ""));
    }
}

#[test]
fn sale_that_a_crash_keeps_from_being_shown_is_late_after_the_restart() {
    let mut stall = Stall::open_idle(1);
    stall.network.devices[0].engine.delegate_commits();
    stall.sign_lunch(None);
    let commit = loop {
        stall.network.run_for(Duration::from_millis(10));
        if let Some(commit) = stall.network.devices[0].engine.poll_commit() {
            break commit;
        }
    };
    commit.run().unwrap();
    let disk = stall.network.devices[0].disk.create_copy();
    assert_eq!(stall.find_lunch(0), None);
    stall.network.now += Duration::from_secs(90);
    stall.restart_till(disk, 0);
    assert!(!stall.get_late_lunch(0).is_refund_automatic);
}

#[test]
fn staff_device_without_a_vote_that_crashes_after_showing_a_sale_judges_it_by_the_time_of_its_restart() {
    for (stopped_s, skew_ms, is_late) in [(2, 0, false), (90, 0, true), (2, -TWO_HOURS_MS, true)] {
        let bearer = BearerTicket::issue(Default::default(), 5000, KeySeed([7; 32]), &SecretKey::from_seed([1; 32]));
        let wallet = Arc::new(Wallet { tickets: Mutex::new(vec![HeldTicket::new(bearer)]), ..Wallet::default() });
        let mut stall = Stall { network: crate::stall::open_stall(), customer: 3, wallet };
        stall.add_customer(Disk::default(), 0);
        stall.complete_purchase("first", FIRST_AMOUNT);
        stall.sign_lunch(Some(1));
        while stall.find_lunch(1).is_none() {
            stall.network.run_for(Duration::from_millis(5));
        }
        assert_eq!(stall.find_lunch(1).unwrap().late_sale, None);
        let disk = stall.network.devices[1].disk.create_copy();
        stall.network.devices.truncate(1);
        stall.network.run_for(Duration::from_secs(stopped_s));
        stall.network.add_device(disk, |config, store, now| Engine::open(skew_clock(config, skew_ms), store, now));
        stall.network.run_for(Duration::from_secs(5));
        let late_sale = stall.find_lunch(1).unwrap().late_sale;
        assert_eq!(late_sale.is_some(), is_late, "stopped_s = {stopped_s}, skew_ms = {skew_ms}");
        assert!(!late_sale.is_some_and(|late| late.is_refund_automatic));
    }
}

/// Bug 1320: a sale that was stored in time read like one that arrived after its deadline.
#[test]
fn sale_whose_display_a_crash_interrupts_is_marked_as_such_only_if_it_was_stored_in_time() {
    for is_timely in [true, false] {
        let mut stall = if is_timely {
            let mut stall = Stall::open_idle(4);
            stall.sign_lunch(Some(0));
            stall
        } else {
            let (stall, disks) = Stall::carry_lunch_beside_full_disks(Some(0));
            disks.iter().for_each(|disk| disk.set_full(false));
            stall
        };
        while stall.find_lunch(0).is_none() {
            stall.network.run_for(Duration::from_millis(5));
        }
        assert_eq!(stall.find_lunch(0).unwrap().late_sale.is_none(), is_timely);
        let disk = stall.network.devices[0].disk.create_copy();
        stall.network.now += Duration::from_secs(90);
        stall.restart_till(disk, 0);
        stall.network.run_for(Duration::from_secs(10));
        assert_eq!(stall.get_late_lunch(0).is_interrupted, is_timely);
        assert_eq!(stall.is_refunded_after_delay(), !is_timely);
        assert!(!is_timely || stall.accept_lunch(0).unwrap().late_sale.unwrap().is_interrupted, "bug 3666");
    }
}

#[test]
fn timely_sales_stay_timely_on_skewed_clocks_and_across_restarts() {
    for skews_ms in [&[0, 0][..], &[TWO_HOURS_MS, -TWO_HOURS_MS, 0, 2 * TWO_HOURS_MS, 0]] {
        let mut stall = Stall::open("Tacos", skews_ms, &Wallet::create(&[5000]));
        stall.complete_purchase("first", FIRST_AMOUNT);
        stall.sign_lunch(Some(0));
        stall.network.run_for(Duration::from_secs(120));
        stall.restart_till(stall.network.devices[0].disk.create_copy(), skews_ms[0]);
        stall.network.run_for(Duration::from_secs(10));
        assert!(stall.network.devices.iter().all(|device| device.engine.list_late_sales().unwrap().is_empty()));
        assert!(!stall.is_refunded_after_delay());
    }
}

#[test]
fn late_sale_is_refunded_once_and_only_five_minutes_after_its_display() {
    let mut stall = Stall::create_late_sale();
    stall.network.run_for(2 * REFUND_DELAY);
    stall.display_late_sales();
    stall.network.run_for(REFUND_DELAY / 2);
    stall.restart_till(stall.network.devices[0].disk.create_copy(), 0);
    stall.display_late_sales();
    stall.network.run_for(REFUND_DELAY / 2 - Duration::from_secs(5));
    assert_eq!(stall.find_lunch(0).unwrap().refunded_amount, Some(0));

    // The refund stays pending across a restart.
    stall.network.wait_until(0, |engine| engine.list_late_sales().unwrap()[0].late_sale.unwrap().is_refund_submitted);
    stall.run_without(&[0], 10);
    stall.restart_till(stall.network.devices[0].disk.create_copy(), 0);
    assert_eq!(stall.accept_lunch(0).unwrap_err().get_code(), "sale_refunded");
    assert!(stall.is_refunded_after_delay());
    assert_eq!(stall.accept_lunch(1).unwrap_err().get_code(), "sale_refunded");
    assert!(stall.network.devices.iter().all(|device| device.engine.list_late_sales().unwrap().is_empty()));
}

#[test]
fn accepted_sale_is_not_refunded_after_a_restart_or_a_restore() {
    for is_restored in [false, true] {
        let mut stall = Stall::create_late_sale();
        stall.display_late_sales();
        let backup = stall.network.devices[0].disk.store.create_copy();
        assert!(stall.accept_lunch(0).unwrap().late_sale.unwrap().is_accepted);
        let disk = stall.network.devices[0].disk.create_copy();
        stall.restart_till(if is_restored { Disk { store: backup, ..disk } } else { disk }, 0);
        let late = stall.get_late_lunch(0);
        assert_eq!((late.is_accepted, late.is_refund_automatic), (!is_restored, false));
        assert!(!stall.is_refunded_after_delay(), "is_restored = {is_restored}");
    }
}

#[test]
fn sale_that_a_lost_store_showed_as_timely_is_not_refunded() {
    let mut stall = Stall::open_idle(4);
    let price = stall.network.devices[0].engine.create_price(LUNCH_AMOUNT).unwrap();
    stall.network.run_for(Duration::from_secs(1));
    let backup = stall.network.devices[0].disk.store.create_copy();
    let (payee, reference) = (crate::network::derive_key(0).get_public_key(), price.reference.to_string());
    let request = Request::Purchase { payee, amount: LUNCH_AMOUNT, reference, ticket: None, timeout_s: None };
    stall.submit_request(stall.customer, "lunch", request);
    stall.network.run_for(Duration::from_secs(120));
    assert_eq!(stall.find_lunch(0).unwrap().late_sale, None);
    stall.restart_till(Disk { store: backup, ..stall.network.devices[0].disk.create_copy() }, 0);
    stall.network.wait_for_phase(0, Phase::Voting);
    assert!(!stall.is_refunded_after_delay());
}

#[test]
fn partial_refund_by_staff_cancels_the_automatic_one() {
    let mut stall = Stall::create_late_sale();
    stall.display_late_sales();
    let position = stall.find_lunch(0).unwrap().position;
    stall.submit_request(0, "part", Request::Refund { position, amount: Some(300), reference: String::new() });
    assert!(!stall.is_refunded_after_delay());
    assert_eq!(stall.get_takings(), 2200);
    let error = stall.network.devices[0].engine.accept_late_sale(stall.network.now, 0).unwrap_err();
    assert_eq!(error.get_code(), "invalid_argument");
}

#[test]
fn partial_refund_cancels_the_automatic_one_while_the_seller_is_out_of_range() {
    for refunder in [0, 1] {
        let mut stall = Stall::create_late_sale();
        let appointment = Request::AppointHost { account: crate::network::derive_key(1).get_public_key() };
        stall.submit_request(0, "appointment", appointment);
        stall.network.run_for(Duration::from_secs(5));
        stall.display_late_sales();
        let position = stall.find_lunch(0).unwrap().position;
        stall.submit_request(
            refunder,
            "part",
            Request::Refund { position, amount: Some(300), reference: String::new() },
        );
        stall.run_without(&[0], REFUND_DELAY.as_secs() + 30);
        assert!(!stall.is_refunded_after_delay());
        assert_eq!(stall.get_takings(), 2200, "refunder = {refunder}");
    }
}

#[test]
fn sale_that_a_moved_store_has_accepted_is_not_refunded_by_the_old_device() {
    let mut stall = Stall::create_late_sale();
    stall.display_late_sales();
    let old_disk = stall.network.devices[0].disk.create_copy();
    stall.restart_till(old_disk.store.create_copy().into(), 0);
    assert_eq!(stall.accept_lunch(0).unwrap_err().get_code(), "not_caught_up");
    stall.network.wait_for_phase(0, Phase::Voting);
    stall.accept_lunch(0).unwrap();
    stall.restart_till(old_disk, 0);
    assert!(!stall.is_refunded_after_delay());
    assert!(stall.network.devices[0].engine.get_status(stall.network.now).is_current);
}

#[test]
fn displayed_sale_is_refunded_before_its_seller_dissolves_or_leaves_the_stall() {
    for (is_dissolution, is_displayed) in [(true, true), (false, true), (true, false)] {
        let mut stall = Stall::create_late_sale();
        if !is_displayed {
            let result =
                stall.network.devices[0].engine.submit(stall.network.now, "end".parse().unwrap(), Request::Dissolve {});
            assert_eq!(result.unwrap_err().get_code(), "late_sale_undisplayed");
        }
        stall.display_late_sales();
        match is_dissolution {
            true => stall.submit_request(0, "end", Request::Dissolve {}),
            false => stall.network.devices[0].engine.leave(stall.network.now).unwrap(),
        }
        stall.network.run_for(Duration::from_secs(60));
        assert!(stall.network.devices[0].engine.has_ended() && !stall.get_late_lunch(0).is_refund_automatic);
        assert_eq!(
            stall.find_lunch(1).unwrap().refunded_amount,
            Some(LUNCH_AMOUNT),
            "is_dissolution = {is_dissolution}"
        );
    }
}

/// Bug 935.
#[test]
fn seller_with_a_displayed_sale_dissolves_or_leaves_the_stall_only_once_it_is_current() {
    for is_dissolution in [true, false] {
        let end_membership = |stall: &mut Stall| {
            let (engine, now) = (&mut stall.network.devices[0].engine, stall.network.now);
            match is_dissolution {
                true => engine.submit(now, "end".parse().unwrap(), Request::Dissolve {}).map(drop),
                false => engine.leave(now),
            }
        };
        let mut stall = Stall::create_late_sale();
        stall.display_late_sales();
        stall.network.replace_device(0, stall.network.devices[0].disk.create_copy());
        assert_eq!(end_membership(&mut stall).unwrap_err().get_code(), "not_caught_up");
        stall.network.wait_for_phase(0, Phase::Voting);
        end_membership(&mut stall).unwrap();
        stall.network.run_for(Duration::from_secs(60));
        assert!(stall.network.devices[0].engine.has_ended());
        let refunded_amount = stall.find_lunch(1).unwrap().refunded_amount;
        assert_eq!(refunded_amount, Some(LUNCH_AMOUNT), "is_dissolution = {is_dissolution}");
    }
}

#[test]
fn history_of_a_till_never_shows_a_skipped_late_sale_as_timely() {
    let mut stall = Stall::open_idle(5);
    let mut till = stall.network.devices.remove(0);
    stall.customer -= 1;
    let reference = till.engine.create_price(LUNCH_AMOUNT).unwrap().reference.to_string();
    let payee = crate::network::derive_key(0).get_public_key();
    for index in 0..100 {
        let (amount, reference) = if index == 0 { (LUNCH_AMOUNT, reference.clone()) } else { (1, String::new()) };
        let request = Request::Purchase { payee, amount, reference, ticket: None, timeout_s: None };
        stall.submit_request(stall.customer, &index.to_string(), request);
        assert_eq!(stall.wait_for_result(&index.to_string()), "applied");
    }
    stall.network.run_for(Duration::from_secs(120));

    till.engine.handle_suspend(stall.network.now);
    stall.network.devices.push(till);
    let find_lunch = |engine: &Engine| {
        let page = engine.read_history(PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false });
        page.ok()?.entries.into_iter().find(|entry| entry.amount == Some(LUNCH_AMOUNT))
    };
    stall.network.wait_until(5, |engine| find_lunch(engine).is_some());
    let till = &stall.network.devices[5].engine;
    assert!(till.find_log_gap().is_some(), "backfill has preceded the history");
    assert!(find_lunch(till).unwrap().late_sale.is_some());
}

#[test]
fn staff_device_that_was_away_marks_only_the_payment_of_its_own_price_code() {
    // Many missed entries make the device skip them with a checkpoint.
    for missed_count in [1, 100] {
        let mut stall = Stall::open_idle(5);
        let appointment = Request::AppointHost { account: crate::network::derive_key(4).get_public_key() };
        stall.submit_request(0, "appointment", appointment);
        stall.network.run_for(Duration::from_secs(5));
        let mut absent = stall.network.devices.remove(4);
        stall.customer -= 1;
        let reference = absent.engine.create_price(LUNCH_AMOUNT).unwrap().reference.to_string();
        absent.engine.sleep(stall.network.now).unwrap();
        let payee = crate::network::derive_key(0).get_public_key();
        let request = Request::Purchase { payee, amount: LUNCH_AMOUNT, reference, ticket: None, timeout_s: None };
        stall.submit_request(stall.customer, "lunch", request);
        assert_eq!(stall.wait_for_result("lunch"), "applied");
        (0..missed_count).for_each(|index| stall.complete_purchase(&index.to_string(), 1));
        stall.network.run_for(Duration::from_secs(120));

        absent.engine.wake(stall.network.now).unwrap();
        stall.network.devices.push(absent);
        stall.network.run_for(Duration::from_secs(30));
        let sales = stall.network.devices[5].engine.list_late_sales().unwrap();
        let summaries =
            Vec::from_iter(sales.iter().map(|sale| (sale.amount, sale.late_sale.unwrap().is_refund_automatic)));
        assert_eq!(summaries, [(Some(LUNCH_AMOUNT), false)], "missed_count = {missed_count}");
        let restored_count = stall.network.devices[5].engine.get_metrics().counters["catch_up_restored_count"];
        assert!(missed_count == 1 || restored_count > 0);
    }
}
