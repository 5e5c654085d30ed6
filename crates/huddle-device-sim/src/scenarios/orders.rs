//! The oracle per order: an order is charged once, or else its excess charge is reported to staff, the customer and `settle`.
//! No report refunds anything by itself.

use std::time::Duration;

use huddle_engine::{Engine, PurchaseState, Request};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_node::{Group, PurchaseOptions};
use huddle_radio::RadioConfig;
use huddle_settlement::{Terms, settle};
use rand::RngExt;

use super::shop::{FURTHER_ORDER, NEW_ID, STALL, STANDBY, Shop, TILL};
use crate::disk_fault::DiskFault;

const PRICE: u64 = 600;

#[derive(Clone, Copy, Debug)]
enum Retry {
    PrintedCode,
    PriceCode,
    /// With the failover stall's own code, under an id that the client has chosen.
    ChosenId,
}

impl Shop {
    /// Starts the purchase `"first"`, and crashes the till at its sync number `sync_index`. Returns false if the purchase needs fewer.
    fn crash_till_during_purchase(&mut self, sync_index: u32) -> bool {
        self.make_stall_present();
        let device = self.world.users[TILL].device;
        self.world.scheduler.update_process(device, |process, _| process.crash_countdown = Some(sync_index));
        self.start_purchase(&self.get_printed_code(), "first", PRICE, NEW_ID).unwrap();
        while self.world.is_responsive(device) && self.get_purchase("first").state != PurchaseState::Paid {
            self.world.advance_time(Duration::from_millis(1));
        }
        // The world restarts a crashed device by itself.
        self.world.set_partition(&[TILL], Some(1));
        self.advance_seconds(4);
        self.get_purchase("first").state == PurchaseState::Unanswered
    }

    fn retry_order(&mut self, id: &str, retry: Retry) -> String {
        self.leave_stall();
        let (code, options) = match retry {
            Retry::PrintedCode => (self.get_printed_code(), NEW_ID),
            Retry::PriceCode => (self.create_price_code(STANDBY, PRICE), PurchaseOptions::default()),
            Retry::ChosenId => {
                let code = self.world.run_on_node(STANDBY, |node| {
                    node.find_serving_stall(&node.get_group(self.world.groups[STALL].id)?)?.create_customer_code()
                });
                (code.into(), PurchaseOptions::default())
            }
        };
        self.buy(&code, id, PRICE, options)
    }

    fn bring_till_back(&mut self) {
        self.world.set_partition(&[TILL], None);
        self.start_till();
        self.advance_seconds(100);
        self.world.run_on_group(self.customer, STALL, Group::wake);
        self.advance_seconds(20);
    }

    /// Checks that each charge beyond `order_count` is reported, and nothing else. Returns their number.
    #[track_caller]
    fn check_excess_charges(&self, order_count: usize, case: &str) -> usize {
        let excess_count = self.list_sales(PRICE).len().checked_sub(order_count).expect("an order is not paid");
        assert_eq!(self.count_duplicates_of_staff(), [excess_count; 2], "staff, {case}");
        assert_eq!(self.count_duplicates_of_customer(), excess_count, "customer, {case}");
        assert_eq!(self.count_duplicates_of_settlement(), excess_count, "settlement, {case}");
        excess_count
    }

    fn count_duplicates_of_staff(&self) -> [usize; 2] {
        [TILL, STANDBY].map(|user| self.list_flagged_sales(user).len())
    }

    fn count_duplicates_of_customer(&self) -> usize {
        let page = self.world.run_on_node(self.customer, |node| node.list_purchases(None, u64::MAX, 100));
        page.purchases.iter().filter(|purchase| purchase.duplicate_of.is_some()).count()
    }

    fn count_duplicates_of_settlement(&self) -> usize {
        let mut statements = Vec::new();
        for user in [TILL, STANDBY] {
            for group in self.world.run_on_node(user, |node| Ok(node.list_groups())) {
                let view = self.world.run_on_node(user, |_| group.update(Engine::export_statement));
                match verify_proof_file(view.file.as_bytes(), None, &*self.world.verifier) {
                    Ok(Proof::Statement(statement)) => statements.push(*statement),
                    result => panic!("the statement does not verify: {:?}", result.err()),
                }
            }
        }
        let terms = Terms { issuer: Some(self.world.issuer.get_public_key()), ..Terms::default() };
        settle(statements, &terms).double_charges.len()
    }
}

/// Bug 2101.
#[test]
fn request_that_the_till_never_received_lapses_after_its_retry_is_paid() {
    for retry in [Retry::PrintedCode, Retry::PriceCode] {
        for is_customer_restarted in [false, true] {
            let mut shop = Shop::open(2, &[5000]);
            shop.interrupt_purchase("first", PRICE, NEW_ID);
            assert_eq!(shop.retry_order("retry", retry), "applied");
            if is_customer_restarted {
                shop.world.restart_device(shop.customer);
            }
            shop.start_till();
            // A later order at the returned till neither waits for the request nor has it sent.
            shop.advance_seconds(3);
            assert_eq!(shop.buy_with_printed_code("later", 100), "applied");
            assert_eq!(shop.get_purchase("first").state, PurchaseState::Unanswered);
            assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "first"), "lapsed", "{retry:?}");
            assert_eq!(shop.sum_ticket_values(), 5000 - 1 - PRICE - 100);
        }
    }
}

#[test]
fn member_does_not_send_its_signed_purchase_to_the_returned_till_after_it_has_paid_elsewhere() {
    let mut shop = Shop::open(2, &[5000]);
    let code = shop.get_ledger_code();
    assert_eq!(shop.buy(&code, "join", 1, NEW_ID), "applied");
    shop.world.set_partition(&[TILL], Some(1));
    shop.start_purchase(&code, "first", PRICE, NEW_ID).unwrap();
    shop.advance_seconds(4);
    assert_eq!(shop.sum_ticket_values(), 5000 - 1 - PRICE, "the purchase is not signed");
    assert_eq!(shop.retry_order("retry", Retry::PriceCode), "applied");
    shop.world.set_partition(&[TILL], None);
    assert_eq!(shop.wait_for_purchase(&code, "first"), "lapsed");
}

#[test]
fn retry_after_a_leave_is_one_prompt_charge_if_the_same_till_answers() {
    let mut shop = Shop::open(1, &[5000]);
    shop.interrupt_purchase("first", PRICE, NEW_ID);
    shop.leave_stall();
    shop.start_purchase(&shop.get_printed_code(), "retry", PRICE, NEW_ID).unwrap();
    shop.start_till();
    shop.advance_seconds(10);
    assert_eq!(shop.get_purchase("retry").reason.as_deref(), Some("already_paid"));
    assert_eq!(shop.list_sales(PRICE).len(), 1);
}

/// Bug 2102.
#[test]
fn order_whose_till_crashes_at_any_sync_is_charged_once_or_reported() {
    for retry in [Retry::PrintedCode, Retry::PriceCode, Retry::ChosenId] {
        let mut excess_count = 0;
        for sync_index in 1.. {
            let mut shop = Shop::open(2, &[5000]);
            if !shop.crash_till_during_purchase(sync_index) {
                break;
            }
            let case = format!("{retry:?}, sync {sync_index}");
            assert_eq!(shop.retry_order("retry", retry), "applied", "{case}");
            // A second drink of the same price is another order.
            assert_eq!(shop.buy_with_printed_code("second-order", PRICE), "applied", "{case}");
            shop.bring_till_back();
            if shop.check_excess_charges(2, &case) == 0 {
                continue;
            }
            excess_count += 1;
            // A cheat can link two sales that were both served, so only staff decide on a refund.
            let (group_id, sale) = shop.list_flagged_sales(STANDBY).remove(0);
            let display = |node: &huddle_node::Node| {
                node.get_group(group_id)?.update(|engine, now| engine.record_late_sale_display(now, sale.position))
            };
            shop.world.run_on_node(STANDBY, display);
            shop.world.restart_device(STANDBY);
            shop.advance_seconds(400);
            assert_eq!(shop.check_excess_charges(2, &case), 1);
            shop.refund_sale(STANDBY, group_id, sale.position);
            shop.bring_till_back();
            assert_eq!(shop.check_excess_charges(2, &case), 0);
            assert_eq!(shop.sum_ticket_values(), 5000 - 1 - 2 * PRICE, "{case}");
        }
        assert!(excess_count > 0, "no crash followed the storing of the sale");
    }
}

impl Shop {
    /// Leaves the purchase `"first"` unanswered, while the till has stored it and is out of range.
    fn open_with_stored_purchase() -> Self {
        Self::open_with_stored_purchase_and_clock(0)
    }

    /// Like [`Self::open_with_stored_purchase`], while the customer's wall clock is `offset_ms` ahead.
    fn open_with_stored_purchase_and_clock(offset_ms: i64) -> Self {
        let crash_till = |sync_index| {
            let mut shop = Self::open(2, &[5000]);
            shop.set_clock_offset(shop.customer, offset_ms);
            assert!(shop.crash_till_during_purchase(sync_index), "no crash followed the storing of the sale");
            shop.start_till();
            shop.advance_seconds(1);
            (!shop.list_sales(PRICE).is_empty()).then_some(shop)
        };
        (1..).find_map(crash_till).unwrap()
    }

    /// Gives the customer a new device with only its key and a new ticket.
    fn change_to_device_with_key(&mut self) {
        let devices = [self.world.users[self.customer].device, self.world.add_device(self.customer)];
        let [first, second] = devices.map(|device| self.world.devices[device].directory.clone());
        crate::disk::copy_key(&first, &second);
        self.world.users[self.customer].device = devices[1];
        self.world.start_device(devices[1], None);
        self.add_ticket(5000);
    }

    fn open_with_double_charge() -> Self {
        let mut shop = Self::open_with_stored_purchase();
        assert_eq!(shop.retry_order("retry", Retry::PrintedCode), "applied");
        shop.bring_till_back();
        assert_eq!(shop.check_excess_charges(1, "double charge"), 1);
        shop
    }

    /// Leaves the purchase `"retry"` signed for the failover stall, which has not received it and is out of range.
    fn interrupt_retry(&mut self) {
        self.leave_stall();
        assert_eq!(self.buy_with_printed_code("other", 1), "applied");
        let code = self.create_price_code(STANDBY, PRICE);
        self.world.set_partition(&[STANDBY], Some(2));
        self.start_purchase(&code, "retry", PRICE, NEW_ID).unwrap();
        self.advance_seconds(3);
        assert_eq!(self.get_purchase("retry").state, PurchaseState::Unanswered);
    }
}

/// Bug 2850.
#[test]
fn retry_is_withdrawn_once_if_the_left_purchase_is_paid_before_it() {
    let mut shop = Shop::open_with_stored_purchase();
    shop.leave_stall();
    shop.bring_till_back();
    assert_eq!(shop.buy_with_printed_code("retry", PRICE), "already_paid");
    assert_eq!(shop.buy_with_printed_code("second-order", PRICE), "applied");
}

/// Bug 2911.
#[test]
fn purchase_is_no_retry_of_a_left_one_that_is_wholly_refunded() {
    for is_answered_first in [true, false] {
        let mut shop = Shop::open_with_stored_purchase();
        shop.leave_stall();
        if is_answered_first {
            shop.bring_till_back();
        }
        let (group_id, position) = shop.list_sales(PRICE).into_keys().next().unwrap();
        shop.refund_sale(TILL, group_id, position);
        shop.world.set_partition(&[STANDBY], Some(2));
        shop.world.set_partition(&[TILL], None);
        assert_eq!(shop.buy_with_printed_code("next", PRICE), "applied", "{is_answered_first}");
        assert_eq!(shop.list_sales(PRICE).len(), 1);
    }
}

/// Bug 2912.
#[test]
fn restart_opens_no_new_retry_window() {
    for (delay_s, expected) in [(60, "already_paid"), (700, "applied")] {
        let mut shop = Shop::open_with_stored_purchase();
        shop.leave_stall();
        shop.advance_seconds(delay_s);
        shop.world.restart_device(shop.customer);
        shop.bring_till_back();
        assert_eq!(shop.get_purchase("first").state, PurchaseState::Paid);
        assert_eq!(shop.buy_with_printed_code("next", PRICE), expected);
    }
}

/// Bug 3303.
#[test]
fn step_of_the_clock_neither_extends_nor_ends_the_retry_window() {
    for (offset_s, should_restart) in [(-3600, false), (-3600, true), (3600, false), (3600, true)] {
        for (delay_s, expected) in [(60, "already_paid"), (700, "applied")] {
            let mut shop = Shop::open_with_stored_purchase();
            shop.leave_stall();
            if should_restart {
                shop.world.restart_device(shop.customer);
            }
            shop.set_clock_offset(shop.customer, offset_s * 1000);
            shop.advance_seconds(delay_s);
            shop.bring_till_back();
            let result = shop.buy_with_printed_code("next", PRICE);
            assert_eq!(result, expected, "offset_s {offset_s}, should_restart {should_restart}");
        }
    }
}

/// Bug 2913.
#[test]
fn order_ends_with_a_purchase_that_follows_its_result() {
    for (is_answered_first, expected) in [(true, "applied"), (false, "earlier_purchase_applied")] {
        let mut shop = Shop::open_with_stored_purchase();
        shop.leave_stall();
        if is_answered_first {
            shop.bring_till_back();
        }
        assert_eq!(shop.buy_with_printed_code("other", 100), "applied");
        shop.bring_till_back();
        assert_eq!(shop.buy(&shop.create_price_code(TILL, PRICE), "next", PRICE, NEW_ID), expected);
    }
}

/// Bug 2851.
#[test]
fn id_of_a_retry_at_the_reopened_stall_does_not_pay_again_on_a_device_with_only_the_key() {
    for (id, options) in [("retry", PurchaseOptions::default()), ("new_retry", NEW_ID), ("retry", NEW_ID)] {
        let mut shop = Shop::open(2, &[5000]);
        shop.interrupt_purchase("first", PRICE, NEW_ID);
        shop.leave_stall();
        let reopen = |node: &huddle_node::Node| {
            node.reopen_stall(&node.get_group(shop.world.groups[STALL].id)?)?.create_customer_code()
        };
        let code = shop.world.run_on_node(STANDBY, reopen).into();
        assert_eq!(shop.buy(&code, id, PRICE, options), "applied");
        assert_eq!(shop.buy(&code, "new_other", 100, NEW_ID), "applied");
        let list_retried_amounts = |node: &huddle_node::Node| {
            let receipts = node.list_sale_receipts(false)?.into_iter().map(|receipt| receipt.request.terms);
            let is_retry = |terms: &huddle_types::SaleTerms| terms.name != terms.get_customer_name();
            Ok(Vec::from_iter(receipts.filter(is_retry).map(|terms| terms.get_amount())))
        };
        assert_eq!(shop.world.run_on_node(shop.customer, list_retried_amounts), [PRICE], "{id} is not linked");
        shop.change_to_device_with_key();
        for (id, amount) in [(id, PRICE), ("new_other", 100), ("chosen", 200)] {
            assert_eq!(shop.buy(&code, id, amount, PurchaseOptions::default()), "applied");
            assert_eq!(shop.list_sales(amount).len(), 1, "{id}, {options:?}");
        }
    }
}

/// Bug 2852.
#[test]
fn purchase_of_another_amount_neither_awaits_nor_sends_the_left_one() {
    let mut shop = Shop::open(1, &[5000]);
    shop.interrupt_purchase("first", PRICE, NEW_ID);
    shop.leave_stall();
    shop.start_till();
    assert_eq!(shop.buy_with_printed_code("other", 300), "applied");
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "first"), "lapsed");
}

/// Bug 2853.
#[test]
fn partial_refund_leaves_a_double_charge_reported() {
    let mut shop = Shop::open_with_double_charge();
    let (group_id, sale) = shop.list_flagged_sales(STANDBY).remove(0);
    let request = Request::Refund { position: sale.position, amount: Some(50), reference: String::new() };
    shop.world.run_on_node(STANDBY, |node| node.get_group(group_id)?.submit("part".parse().unwrap(), request));
    shop.bring_till_back();
    assert_eq!(
        (shop.count_duplicates_of_staff(), shop.count_duplicates_of_customer(), shop.count_duplicates_of_settlement()),
        ([1, 1], 1, 1)
    );
}

/// Bug 2854.
#[test]
fn late_sale_has_no_automatic_refund_beside_its_retry_which_every_device_lists() {
    let mut shop = Shop::open(2, &[5000]);
    shop.make_stall_present();
    shop.advance_seconds(1);
    let device = shop.world.users[TILL].device;
    shop.world.scheduler.lock_state().disk_faults.insert(device, DiskFault::SlowSyncs(Duration::from_secs(20)));
    shop.start_purchase(&shop.get_printed_code(), "first", PRICE, PurchaseOptions { timeout_s: Some(5), ..NEW_ID })
        .unwrap();
    shop.advance_seconds(1);
    shop.world.scheduler.lock_state().disk_faults.remove(&device);
    shop.world.set_partition(&[TILL], Some(1));
    shop.advance_seconds(3);
    assert_eq!(shop.retry_order("retry", Retry::PrintedCode), "applied");
    shop.advance_seconds(20);
    assert!(shop.list_flagged_sales(TILL)[0].1.late_sale.unwrap().is_refund_automatic);
    shop.bring_till_back();
    for user in [TILL, STANDBY] {
        let sales =
            Vec::from_iter(shop.list_flagged_sales(user).into_iter().map(|(id, sale)| (id, sale.late_sale.unwrap())));
        assert!(sales.iter().all(|(_, late)| !late.is_refund_automatic));
        let duplicate_ids = sales.iter().filter(|(_, late)| late.is_duplicate).map(|(id, _)| *id);
        assert_eq!(Vec::from_iter(duplicate_ids), [shop.get_purchase("retry").group_id]);
    }
}

/// Bug 2855.
#[test]
fn third_attempt_awaits_the_first_at_their_stall() {
    let mut shop = Shop::open_with_stored_purchase();
    shop.interrupt_retry();
    let failover_id = shop.get_purchase("retry").group_id;
    shop.world.run_on_node(shop.customer, |node| node.get_group(failover_id)?.leave());
    shop.start_purchase(&shop.get_printed_code(), "third", PRICE, NEW_ID).unwrap();
    shop.world.set_partition(&[TILL], None);
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "third"), "already_paid");
}

/// Bug 2915.
#[test]
fn third_attempt_is_withdrawn_if_the_answer_to_the_first_precedes_it() {
    let mut shop = Shop::open_with_stored_purchase();
    shop.interrupt_retry();
    let failover_id = shop.get_purchase("retry").group_id;
    shop.world.run_on_node(shop.customer, |node| node.get_group(failover_id)?.leave());
    shop.world.set_partition(&[TILL], None);
    shop.world.run_on_node(shop.customer, |node| node.get_group(shop.world.groups[STALL].id)?.wake());
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "first"), "applied");
    assert_eq!(shop.buy_with_printed_code("third", PRICE), "already_paid");
}

/// Bug 2910.
#[test]
fn retry_of_any_age_awaits_the_unanswered_purchase_at_its_stall() {
    let mut shop = Shop::open_with_stored_purchase();
    shop.world.set_partition(&[STANDBY], Some(2));
    shop.advance_seconds(700);
    shop.leave_stall();
    shop.start_purchase(&shop.get_printed_code(), "retry", PRICE, NEW_ID).unwrap();
    shop.world.set_partition(&[TILL], None);
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "retry"), "already_paid");
}

/// Bug 2856.
#[test]
fn signed_retry_is_withheld_once_the_first_attempt_is_paid() {
    let mut shop = Shop::open_with_stored_purchase();
    shop.interrupt_retry();
    shop.world.set_partition(&[TILL], None);
    shop.world.run_on_group(shop.customer, STALL, Group::wake);
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "first"), "applied");
    shop.world.set_partition(&[STANDBY], None);
    shop.advance_seconds(100);
    assert_eq!(shop.get_purchase("retry").reason.as_deref(), Some("lapsed"));
}

/// Bug 2857.
#[test]
fn step_of_the_customer_clock_does_not_unlink_the_retry() {
    let mut shop = Shop::open_with_stored_purchase();
    shop.set_clock_offset(shop.customer, 660_000);
    assert_eq!(shop.retry_order("retry", Retry::PrintedCode), "applied");
    shop.bring_till_back();
    assert_eq!(shop.check_excess_charges(1, "clock step"), 1);
}

/// Resets the customer's clock offset to 0, and has the failover stall apply a retry that was submitted before a restart.
fn retry_across_clock_step_and_restart(shop: &mut Shop) {
    shop.leave_stall();
    shop.set_clock_offset(shop.customer, 0);
    shop.world.set_partition(&[shop.customer], Some(2));
    shop.start_purchase(&shop.get_printed_code(), "retry", PRICE, NEW_ID).unwrap();
    shop.advance_seconds(5);
    shop.world.restart_device(shop.customer);
    shop.world.set_partition(&[shop.customer], None);
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "retry"), "applied");
    shop.bring_till_back();
}

/// Bug 3602.
#[test]
fn retry_that_waits_across_a_restart_is_reported_after_the_clock_was_set_back() {
    let mut shop = Shop::open_with_stored_purchase_and_clock(3_600_000);
    retry_across_clock_step_and_restart(&mut shop);
    assert_eq!(shop.check_excess_charges(1, "restart"), 1);
}

/// Bug 3668. The step of the wall clock exceeds the retry window of 600 s.
#[test]
#[should_panic(expected = "bug 3668")]
fn retry_that_waits_across_a_restart_is_reported_after_the_clock_was_set_forward() {
    let mut shop = Shop::open_with_stored_purchase_and_clock(-660_000);
    retry_across_clock_step_and_restart(&mut shop);
    assert_eq!(shop.list_sales(PRICE).len(), 2);
    let duplicate_counts =
        (shop.count_duplicates_of_staff(), shop.count_duplicates_of_customer(), shop.count_duplicates_of_settlement());
    assert_ne!(duplicate_counts, ([0, 0], 0, 0), "bug 3668: the second charge is not reported");
    assert_eq!(shop.check_excess_charges(1, "restart"), 1);
}

/// Bug 2858.
#[test]
fn accepted_retry_ends_the_pair_also_after_its_stall_has_closed() {
    let mut shop = Shop::open_with_double_charge();
    let (group_id, sale) = shop.list_flagged_sales(STANDBY).remove(0);
    shop.world.run_on_node(STANDBY, |node| {
        let group = node.get_group(group_id)?;
        group.update(|engine, now| engine.accept_late_sale(now, sale.position))?;
        group.submit("close".parse().unwrap(), Request::Dissolve {})
    });
    shop.advance_seconds(10);
    assert_eq!(shop.list_flagged_sales(STANDBY), []);
}

/// Bug 271.
#[test]
fn id_that_another_device_pays_again_at_the_returned_till_is_reported() {
    let mut shop = Shop::open(2, &[5000]);
    let (customer, first_device) = (shop.customer, shop.world.users[shop.customer].device);
    shop.stop_till();
    shop.change_to_device_with_key();
    assert_eq!(shop.buy_with_printed_code("order", PRICE), "applied");
    shop.world.users[customer].device = first_device;
    shop.start_till();
    shop.advance_seconds(5);
    assert_eq!(shop.buy(&shop.get_printed_code(), "order", PRICE, PurchaseOptions::default()), "applied");
    shop.bring_till_back();
    assert_eq!((shop.count_duplicates_of_staff(), shop.count_duplicates_of_settlement()), ([1, 1], 1));
}

/// Bug 3520.
#[test]
fn id_of_a_retry_that_another_device_pays_again_at_the_returned_till_is_reported() {
    let mut shop = Shop::open(2, &[5000]);
    shop.interrupt_purchase("first", PRICE, NEW_ID);
    assert_eq!(shop.retry_order("retry", Retry::PrintedCode), "applied");
    shop.change_to_device_with_key();
    shop.world.set_partition(&[STANDBY], Some(2));
    shop.start_till();
    shop.advance_seconds(5);
    assert_eq!(shop.buy(&shop.get_printed_code(), "retry", PRICE, PurchaseOptions::default()), "applied");
    shop.world.set_partition(&[STANDBY], None);
    shop.bring_till_back();
    assert_eq!((shop.count_duplicates_of_staff(), shop.count_duplicates_of_settlement()), ([1, 1], 1));
}

#[test]
fn further_order_at_the_failover_stall_is_not_reported() {
    let mut shop = Shop::open(2, &[5000]);
    shop.interrupt_purchase("first", PRICE, NEW_ID);
    assert_eq!(shop.buy(&shop.get_printed_code(), "second", PRICE, FURTHER_ORDER), "applied");
    shop.bring_till_back();
    assert_eq!(shop.check_excess_charges(2, "further order"), 0);
}

/// The till loses contact at a random time, and the customer retries until it has a result.
#[test]
fn order_whose_till_leaves_the_range_at_any_time_is_charged_once_or_reported() {
    let mut excess_count = 0;
    for seed in 0..24 {
        let radio = RadioConfig { loss: [0.0, 0.2][seed as usize % 2], ..RadioConfig::default() };
        let mut shop = Shop::open_with_radio(seed, radio, 2, &[5000]);
        shop.make_stall_present();
        shop.start_purchase(&shop.get_printed_code(), "attempt0", PRICE, NEW_ID).unwrap();
        let (delay, outage) = (shop.world.choose_duration(0..80), shop.world.choose_duration(3000..40_000));
        shop.world.advance_time(delay);
        shop.world.set_partition(&[TILL], Some(1));
        shop.world.schedule_repair(outage, |world| world.set_partition(&[TILL], None));
        shop.advance_seconds(3);
        let is_paid = |shop: &Shop, count| {
            (0..count).any(|index| shop.get_purchase(&format!("attempt{index}")).state == PurchaseState::Paid)
        };
        for index in 1..10 {
            if !is_paid(&shop, index) {
                let retry = if shop.world.rng.random_bool(0.7) { Retry::PrintedCode } else { Retry::PriceCode };
                shop.retry_order(&format!("attempt{index}"), retry);
            } else {
                break;
            }
        }
        shop.bring_till_back();
        excess_count += shop.check_excess_charges(1, &format!("seed {seed}"));
    }
    assert!(excess_count > 0, "no till stored a sale whose result was lost");
}
