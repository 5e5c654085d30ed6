//! One check covers all of a customer's purchases from a vendor, whichever stall and kind of code they use.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use huddle_engine::{NextAction, PageQuery, PurchaseState, Request, SubmissionState};
use huddle_node::{Feed, Group, Node, PurchaseOptions};
use huddle_radio::RadioConfig;
use huddle_types::{TicketRevocation, TopUp};

use super::shop::{ALL_ENTRIES, FURTHER_ORDER, NEW_ID, STALL, STANDBY, Shop, TILL};
use crate::disk;

impl Shop {
    /// Like `huddle pay`. Returns the code of the error, if any.
    fn submit_transfer(&mut self, id: &str, amount: u64) -> Option<&'static str> {
        let request = Request::Transfer { payee: self.world.users[TILL].key, amount, reference: String::new() };
        let (device, submit) =
            (self.world.users[self.customer].device, |group: &Group| group.submit(id.parse().unwrap(), request));
        let result = self.world.call_group(device, "pay", STALL, submit).unwrap();
        self.advance_seconds(10);
        result.err().map(|error| error.get_code())
    }

    fn join_with_printed_code(&self) {
        self.world.run_on_node(self.customer, |node| node.join_code(&self.get_printed_code(), ""));
    }

    fn get_next_action(&self) -> NextAction {
        self.world.run_on_node(self.customer, Node::get_customer_summary).next_action
    }

    fn redeem_top_up(&mut self, group_id: huddle_types::GroupId, amount: u64) -> SubmissionState {
        let payee = self.world.users[self.customer].key;
        let top_up = TopUp::issue(group_id, payee, amount, 1, &self.world.issuer);
        let submit = |shop: &Self| {
            let request = Request::TopUp { top_up: top_up.clone() };
            shop.world
                .run_on_node(shop.customer, |node| node.get_group(group_id)?.submit("top-up".parse().unwrap(), request))
        };
        submit(self);
        self.advance_seconds(5);
        submit(self).state
    }

    fn list_history_amounts(&self, query: PageQuery) -> Vec<u64> {
        let (mut amounts, mut cursor) = (Vec::new(), query.cursor);
        loop {
            let page = self
                .world
                .run_on_group(self.customer, STALL, |group| group.read_history(PageQuery { cursor, ..query }));
            if page.entries.is_empty() {
                return amounts;
            }
            amounts.extend(
                page.entries.iter().filter(|entry| entry.order_number.is_some()).filter_map(|entry| entry.amount),
            );
            cursor = page.next_cursor;
        }
    }
}

/// Bug 2106.
#[test]
fn second_attempt_with_the_ledger_code_is_refused_while_the_first_is_signed() {
    let mut shop = Shop::open(1, &[2000, 2000]);
    shop.interrupt_purchase("first", 700, NEW_ID);
    assert_eq!(shop.start_purchase(&shop.get_ledger_code(), "second", 700, NEW_ID).err(), Some("purchase_pending"));
    // No tag links a member's purchase to the first attempt, so only a further order of that amount is accepted.
    shop.leave_stall();
    assert_eq!(shop.start_purchase(&shop.get_ledger_code(), "second", 700, NEW_ID).err(), Some("purchase_pending"));
    assert!(shop.start_purchase(&shop.get_ledger_code(), "second", 700, FURTHER_ORDER).is_ok());
}

/// Bug 2106.
#[test]
fn second_attempt_with_the_ledger_code_replaces_an_unsigned_one() {
    let mut shop = Shop::open(1, &[700, 2000]);
    shop.stop_till();
    shop.start_purchase(&shop.get_printed_code(), "first", 700, NEW_ID).unwrap();
    let options = PurchaseOptions { ticket: Some(shop.tickets[1].ticket.key), ..NEW_ID };
    shop.start_purchase(&shop.get_ledger_code(), "second", 700, options).unwrap();
    assert_eq!(shop.get_purchase("first").reason.as_deref(), Some("superseded"));
    shop.start_till();
    shop.advance_seconds(70);
    assert_eq!(shop.list_sales(700).len(), 1);
}

/// Bug 2107.
#[test]
fn id_of_a_deleted_visit_does_not_pay_again_as_a_member() {
    let mut shop = Shop::open(1, &[2000, 2000]);
    shop.join_with_printed_code();
    assert_eq!(shop.submit_transfer("order", 700), None);
    shop.world.run_on_node(shop.customer, |node| node.delete_group(shop.world.groups[STALL].id, true));
    assert_eq!(shop.buy(&shop.get_ledger_code(), "other", 100, NEW_ID), "applied");
    assert_eq!(shop.submit_transfer("order", 700), Some("ambiguous_group"));
    assert_eq!(shop.list_sales(700).len(), 1);
}

/// Bug 2107.
#[test]
fn id_of_a_lost_store_does_not_pay_again_at_the_visited_stall() {
    let mut shop = Shop::open(1, &[500, 5000]);
    shop.world.save_backup(shop.customer);
    shop.world.run_on_node(shop.customer, |node| node.join_code(&shop.get_ledger_code(), ""));
    shop.advance_seconds(5);
    assert_eq!(shop.submit_transfer("order", 500), None);
    shop.world.restore_backup(shop.customer);
    shop.join_with_printed_code();
    assert_eq!(shop.submit_transfer("order", 500), Some("ambiguous_group"));
    assert_eq!(shop.list_sales(500).len(), 1);
}

/// Bug 2108.
#[test]
fn id_that_a_visited_stall_has_paid_is_known_to_every_other_group() {
    let mut shop = Shop::open(1, &[2000]);
    shop.join_with_printed_code();
    assert_eq!(shop.submit_transfer("order", 500), None);
    let request = Request::Transfer { payee: shop.world.users[TILL].key, amount: 500, reference: String::new() };
    let find_group =
        |node: &Node| node.find_deleted_submission(huddle_types::GroupId([1; 32]), "order".parse().unwrap(), request);
    assert_eq!(shop.world.run_on_node(shop.customer, find_group), Some(shop.world.groups[STALL].id));
}

/// Bug 2109.
#[test]
fn blocked_ticket_costs_the_valid_one_beside_it_only_one_rejection() {
    let mut shop = Shop::open(1, &[200, 2000]);
    let revocation = TicketRevocation::sign(shop.tickets[0].ticket.key, &shop.world.issuer);
    shop.world
        .run_on_group(TILL, STALL, |group| group.update(|engine, now| engine.submit_revocation(now, &revocation)));
    shop.advance_seconds(2);
    for index in 0..6 {
        assert_eq!(shop.buy_with_printed_code(&format!("both{index}"), 2100), "ticket_blocked");
    }
    assert_eq!(shop.buy_with_printed_code("valid", 1800), "applied");
    assert_eq!(shop.sum_ticket_values(), 400);
}

/// Bug 2110.
#[test]
fn refund_of_the_failover_stall_pays_the_next_purchase_with_the_printed_code() {
    let mut shop = Shop::open(2, &[1000]);
    shop.stop_till();
    assert_eq!(shop.buy_with_printed_code("first", 800), "applied");
    let sale = shop.get_purchase("first");
    shop.advance_seconds(2);
    shop.refund_sale(STANDBY, sale.group_id, sale.position.unwrap());
    assert_eq!(shop.buy_with_printed_code("second", 800), "applied");
    let sale = shop.get_purchase("second");
    shop.refund_sale(STANDBY, sale.group_id, sale.position.unwrap());
    shop.world.run_on_group(shop.customer, STALL, Group::wake);
    shop.advance_seconds(3);
    assert_eq!(shop.sum_ticket_values(), 1000);
}

/// Bugs 2111 and 2115.
#[test]
fn customer_that_joins_the_stall_keeps_its_earlier_purchases_and_their_refunds() {
    let mut shop = Shop::open(1, &[1000, 2000]);
    assert_eq!(shop.buy_with_printed_code("visitor", 1000), "applied");
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 100, NEW_ID), "applied");
    shop.refund_sale(TILL, shop.world.groups[STALL].id, shop.get_purchase("visitor").position.unwrap());
    shop.advance_seconds(70);
    shop.world.run_on_group(shop.customer, STALL, Group::wake);
    shop.advance_seconds(3);
    assert_eq!(shop.sum_ticket_values(), 2900);

    shop.leave_stall();
    shop.advance_seconds(20);
    shop.add_ticket(50);
    let options = PurchaseOptions { ticket: Some(shop.tickets[2].ticket.key), ..NEW_ID };
    assert_eq!(shop.buy(&shop.get_printed_code(), "former", 50, options), "applied");
    for limit in [1, 2, 100] {
        assert_eq!(shop.list_history_amounts(PageQuery { limit, ..ALL_ENTRIES }), [1000, 100, 50]);
        assert_eq!(
            shop.list_history_amounts(PageQuery { cursor: u64::MAX, limit, is_descending: true }),
            [50, 100, 1000]
        );
    }
}

/// Bug 2112.
#[test]
fn top_up_of_the_failover_stall_pays_with_the_printed_code_once_the_till_is_back() {
    let mut shop = Shop::open(2, &[600]);
    shop.stop_till();
    assert_eq!(shop.buy_with_printed_code("first", 500), "applied");
    let failover_id = shop.get_purchase("first").group_id;
    assert_eq!(shop.redeem_top_up(failover_id, 2000), SubmissionState::Applied);
    shop.start_till();
    shop.advance_seconds(20);
    assert_eq!(shop.buy_with_printed_code("second", 400), "applied");
    assert_eq!((shop.get_purchase("second").group_id, shop.sum_ticket_values()), (failover_id, 100));
    let text = shop.world.groups[STALL].customer_code.as_ref().unwrap().to_string();
    assert_eq!(shop.world.run_on_node(shop.customer, |node| node.preview_code(&text)).spendable, 1700);
}

/// Bug 2113.
#[test]
fn purchase_at_a_lost_till_holds_back_neither_a_further_order_nor_any_after_the_leave() {
    let mut shop = Shop::open(2, &[5000]);
    shop.interrupt_purchase("lost", 200, NEW_ID);
    assert_eq!(shop.buy(&shop.create_price_code(STANDBY, 300), "retry", 300, NEW_ID), "purchase_pending");
    assert_eq!(shop.buy(&shop.create_price_code(STANDBY, 300), "further", 300, FURTHER_ORDER), "applied");
    assert_eq!(shop.get_next_action(), NextAction::StayNearStall);
    shop.leave_stall();
    assert_eq!(shop.buy_with_printed_code("printed", 400), "applied");
    assert_eq!(shop.get_next_action(), NextAction::ScanStall);
    assert_eq!(shop.buy(&shop.create_price_code(STANDBY, 300), "later", 300, NEW_ID), "applied");
}

/// Bug 2114.
#[test]
fn refused_join_leaves_the_visit_usable() {
    let mut shop = Shop::open(1, &[2000]);
    assert_eq!(shop.buy_with_printed_code("first", 1000), "applied");
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 100, NEW_ID), "ticket_used");
    shop.advance_seconds(5);
    let status = shop.world.run_on_group(shop.customer, STALL, Group::get_status);
    assert!(status.is_visit && status.is_participating());
    assert_eq!(status.fault.map(|fault| fault.code).as_deref(), Some("join_rejected"));
    assert_eq!(shop.redeem_top_up(status.group_id, 2000), SubmissionState::Applied);
    shop.add_ticket(100);
    let options = PurchaseOptions { ticket: Some(shop.tickets[1].ticket.key), ..NEW_ID };
    assert_eq!(shop.buy(&shop.get_ledger_code(), "joined", 100, options), "applied");
}

/// Bugs 2116 and 2117.
#[test]
fn visit_with_an_unanswered_purchase_is_not_current_and_lists_its_paid_ones() {
    let mut shop = Shop::open(1, &[5000]);
    let code = shop.get_printed_code();
    shop.start_purchase(&code, "paid", 400, NEW_ID).unwrap();
    while shop.list_sales(400).is_empty() {
        shop.world.advance_time(std::time::Duration::from_millis(1));
    }
    shop.stop_till();
    assert!(!shop.world.run_on_group(shop.customer, STALL, Group::get_balance).is_current);
    shop.start_purchase(&code, "unanswered", 700, FURTHER_ORDER).unwrap();
    shop.advance_seconds(5);
    assert_eq!(
        ["paid", "unanswered"].map(|id| shop.get_purchase(id).state),
        [PurchaseState::Paid, PurchaseState::Unanswered]
    );
    let page = shop
        .world
        .run_on_node(shop.customer, |node| node.read_submitted_entries(shop.world.groups[STALL].id, ALL_ENTRIES));
    assert_eq!((page.entries.len(), page.is_current), (1, false));
}

/// Bug 2118.
#[test]
fn customer_that_returns_to_an_idle_stall_after_the_deadline_gets_its_result() {
    let mut shop = Shop::open(1, &[5000]);
    shop.interrupt_purchase("order", 500, NEW_ID);
    shop.advance_seconds(600);
    shop.start_till();
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "order"), "lapsed");
}

/// Bug 2622.
#[test]
fn wake_at_the_scanned_stall_asks_for_a_purchase_that_has_moved() {
    let mut shop = Shop::open(2, &[5000]);
    shop.stop_till();
    shop.start_purchase(&shop.get_printed_code(), "order", 400, NEW_ID).unwrap();
    while shop.get_purchase("order").state == PurchaseState::Waiting {
        shop.world.advance_time(std::time::Duration::from_millis(1));
    }
    shop.world.set_partition(&[shop.customer], Some(1));
    shop.advance_seconds(80);
    assert!(!shop.world.run_on_group(shop.customer, STALL, Group::get_balance).is_current);
    shop.world.set_partition(&[shop.customer], None);
    shop.world.run_on_group(shop.customer, STALL, Group::wake);
    shop.advance_seconds(1);
    assert_eq!(shop.get_purchase("order").state, PurchaseState::Paid);
}

/// Bug 2119.
#[test]
fn visited_stall_refuses_a_purchase_beyond_the_limit_of_pending_submissions() {
    let mut shop = Shop::open(1, &[5000]);
    shop.stop_till();
    let code = shop.get_printed_code();
    let find_error = |index| Some((index, shop.start_purchase(&code, &format!("id{index}"), 1, FURTHER_ORDER).err()?));
    assert_eq!((0..2100).find_map(find_error), Some((2048, "overloaded")));
}

/// Bug 2137.
#[test]
fn pages_of_purchases_skip_none_after_the_merge_of_two_devices() {
    let mut shop = Shop::open(1, &[5000]);
    let (customer, first_device) = (shop.customer, shop.world.users[shop.customer].device);
    assert_eq!(shop.buy_with_printed_code("common", 1), "applied");
    shop.world.save_backup(customer);
    assert_eq!(shop.buy_with_printed_code("first", 2), "applied");
    shop.world.stop_device(first_device);
    let second_device = shop.world.add_device(customer);
    let [first, second] = [first_device, second_device].map(|device| shop.world.devices[device].directory.clone());
    disk::restore_backup(&first, &second);
    shop.world.users[customer].device = second_device;
    shop.world.start_device(second_device, None);
    shop.add_ticket(2000);
    assert_eq!(shop.buy_with_printed_code("second", 3), "applied");
    shop.world.stop_device(second_device);
    disk::copy_data_directory(&second, &first);
    shop.world.users[customer].device = first_device;
    shop.world.start_device(first_device, None);
    let (mut amounts, mut cursor) = (Vec::new(), u64::MAX);
    while let page = shop.world.run_on_node(customer, |node| node.list_purchases(None, cursor, 1))
        && let [purchase] = &page.purchases[..]
    {
        amounts.push(purchase.amount);
        cursor = page.next_cursor;
    }
    amounts.sort_unstable();
    assert_eq!(amounts, [1, 2, 3]);
}

/// Bug 241.
#[test]
fn further_order_with_the_ledger_code_is_refused_while_a_purchase_is_pending() {
    let mut shop = Shop::open(1, &[5000]);
    let code = shop.get_ledger_code();
    shop.start_purchase(&code, "first", 400, NEW_ID).unwrap();
    assert_eq!(shop.start_purchase(&code, "second", 400, FURTHER_ORDER).err(), Some("purchase_pending"));
    assert_eq!(shop.wait_for_purchase(&code, "first"), "applied");
    assert_eq!(shop.buy(&code, "second", 400, FURTHER_ORDER), "applied");
}

#[test]
fn top_up_that_an_account_was_credited_with_is_refused_at_the_visited_stall() {
    let mut shop = Shop::open(1, &[100]);
    let group_id = shop.world.groups[STALL].id;
    assert_eq!(shop.buy(&shop.get_ledger_code(), "join", 100, NEW_ID), "applied");
    assert_eq!(shop.redeem_top_up(group_id, 2000), SubmissionState::Applied);
    shop.leave_stall();
    shop.advance_seconds(20);
    shop.world.run_on_node(shop.customer, |node| node.delete_group(group_id, true));
    shop.join_with_printed_code();
    assert_eq!(shop.redeem_top_up(group_id, 2000), SubmissionState::Failed);
    assert_eq!(shop.world.wait_for_submission(shop.customer, STALL, "top-up").reason.as_deref(), Some("deposit_used"));
    assert_eq!(shop.world.run_on_group(shop.customer, STALL, Group::get_balance).spendable, 0);
}

#[test]
fn top_up_is_refused_at_a_closed_stall() {
    let mut shop = Shop::open(1, &[100]);
    shop.make_stall_present();
    shop.world.submit_request(TILL, STALL, "close", Request::Dissolve {});
    shop.advance_seconds(3);
    assert_eq!(shop.redeem_top_up(shop.world.groups[STALL].id, 2000), SubmissionState::Failed);
    assert_eq!(shop.world.wait_for_submission(shop.customer, STALL, "top-up").reason.as_deref(), Some("dissolved"));
    assert_eq!(shop.world.run_on_group(shop.customer, STALL, Group::get_balance).spendable, 0);
}

#[test]
fn pending_top_up_completes_after_a_restart_and_after_a_long_absence() {
    for is_restarted in [false, true] {
        let mut shop = Shop::open(1, &[]);
        shop.join_with_printed_code();
        shop.stop_till();
        assert_eq!(shop.redeem_top_up(shop.world.groups[STALL].id, 2000), SubmissionState::Pending);
        if is_restarted {
            shop.world.restart_device(shop.customer);
        }
        shop.advance_seconds(100);
        shop.start_till();
        assert_eq!(shop.world.wait_for_submission(shop.customer, STALL, "top-up").state, SubmissionState::Applied);
    }
}

#[test]
fn top_up_of_the_visit_pays_with_the_printed_code_after_a_purchase_with_the_ledger_code() {
    let mut shop = Shop::open(1, &[500]);
    shop.join_with_printed_code();
    assert_eq!(shop.redeem_top_up(shop.world.groups[STALL].id, 2000), SubmissionState::Applied);
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 100, NEW_ID), "applied");
    assert_eq!(shop.world.run_on_group(shop.customer, STALL, Group::get_balance).spendable, 2000);
    assert_eq!(shop.buy_with_printed_code("visitor", 1000), "applied");
    assert_eq!(shop.sum_ticket_values(), 400);
}

/// Bug 3761.
#[test]
fn leaver_pays_the_printed_code_from_a_ticket_that_its_account_has_not_used() {
    let mut shop = Shop::open(1, &[1000, 500]);
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 100, NEW_ID), "applied");
    shop.leave_stall();
    shop.advance_seconds(20);
    assert_eq!(shop.buy_with_printed_code("visitor", 500), "applied");
    assert_eq!(shop.buy_with_printed_code("used", 100), "ticket_used");
    assert_eq!(shop.buy(&shop.get_ledger_code(), "returned", 100, FURTHER_ORDER), "applied");
}

#[test]
fn subscription_to_a_visited_stall_has_the_purchases_after_a_join() {
    let mut shop = Shop::open(1, &[100, 2000]);
    assert_eq!(shop.buy_with_printed_code("visitor", 100), "applied");
    let mut subscription = shop.world.run_on_group(shop.customer, STALL, |group| Ok(group.subscribe(Feed::History, 0)));
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 300, NEW_ID), "applied");
    let poll_entry = || match pin!(subscription.next_entry()).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(entry) => Some(entry.unwrap()),
        Poll::Pending => None,
    };
    let entries = shop.world.run_on_node(shop.customer, |_| Ok(Vec::from_iter(std::iter::from_fn(poll_entry))));
    let sales = entries.iter().filter(|entry| entry.order_number.is_some());
    assert_eq!(Vec::from_iter(sales.filter_map(|entry| entry.amount)), [100, 300]);
}

#[test]
fn scan_of_a_later_code_keeps_the_pending_purchase_running() {
    let mut shop = Shop::open(4, &[500]);
    shop.world.set_partition(&[shop.customer], Some(1));
    shop.start_purchase(&shop.get_printed_code(), "order", 400, NEW_ID).unwrap();
    let later_code = shop.world.run_on_group(TILL, STALL, Group::create_customer_code);
    assert_ne!(Some(&later_code), shop.world.groups[STALL].customer_code.as_ref());
    shop.world.run_on_node(shop.customer, |node| node.join_code(&later_code.into(), ""));
    shop.world.set_partition(&[shop.customer], None);
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "order"), "applied");
}

#[test]
fn history_of_a_visit_is_neither_current_nor_exported_on_a_device_with_an_older_backup() {
    let mut shop = Shop::open(1, &[500]);
    let (customer, first_device) = (shop.customer, shop.world.users[shop.customer].device);
    shop.join_with_printed_code();
    shop.world.save_backup(customer);
    shop.make_stall_present();
    let device = shop.world.add_device(customer);
    disk::restore_backup(&shop.world.devices[first_device].directory, &shop.world.devices[device].directory);
    shop.world.users[customer].device = device;
    shop.world.start_device(device, None);
    assert!(!shop.world.run_on_group(customer, STALL, |group| group.read_history(ALL_ENTRIES)).is_current);
    let result = shop.world.call_group(device, "export", STALL, |group| group.read_known_history(ALL_ENTRIES));
    assert_eq!(result.unwrap().unwrap_err().get_code(), "log_unavailable");
}

/// Returns how many of twelve purchases lapse just after two voters with fast clocks and a third have joined.
fn count_lapses_after_fast_voters_join(seed: u64) -> usize {
    let mut shop = Shop::open_with_radio(seed, RadioConfig { loss: 0.2, ..RadioConfig::default() }, 1, &[5000]);
    for offset_s in [120, 130, 0] {
        let user = crate::setup::add_user(&mut shop.world, Some(0));
        shop.set_clock_offset(user, offset_s * 1000);
        crate::actions::membership::join_group_as(&mut shop.world, user, STALL);
        shop.advance_seconds(1);
    }
    (0..12).filter(|index| shop.buy_with_printed_code(&format!("order{index}"), 1) == "lapsed").count()
}

#[test]
#[should_panic(expected = "bug 2629")]
fn purchase_does_not_lapse_just_after_voters_with_fast_clocks_have_joined() {
    (0..16).for_each(|seed| assert_eq!(count_lapses_after_fast_voters_join(seed), 0, "bug 2629: seed {seed}"));
}

#[test]
fn customer_whose_purchase_has_lapsed_reads_the_clock_again() {
    let counts = Vec::from_iter((0..16).map(count_lapses_after_fast_voters_join));
    assert!(counts.iter().all(|&count| count <= 1), "{counts:?}");
}

/// Seed 105009451 of bug 1595.
#[test]
fn voter_whose_clock_has_just_stepped_ahead_gives_no_customer_its_deadline() {
    for voter in 0..4 {
        let mut shop = Shop::open(4, &[5000]);
        let (code, busy_customer) = (shop.get_printed_code(), shop.customer);
        let add_customer = |_| {
            shop.customer = crate::setup::add_user(&mut shop.world, None);
            shop.add_ticket(5000);
            shop.customer
        };
        let customers = Vec::from_iter((0..6).map(add_customer));
        // A voter vouches for a quorum only while the stall is ordering.
        shop.customer = busy_customer;
        for index in 0..20 {
            shop.start_purchase(&code, &format!("busy{index}"), 1, FURTHER_ORDER).unwrap();
            shop.world.advance_time(std::time::Duration::from_millis(100));
        }
        shop.set_clock_offset(voter, 17_000_000);
        for &customer in &customers {
            shop.customer = customer;
            shop.start_purchase(&code, "order", 100, NEW_ID).unwrap();
        }
        shop.advance_seconds(20);
        for customer in customers {
            shop.customer = customer;
            let purchase = shop.get_purchase("order");
            assert_eq!((purchase.state, purchase.reason), (PurchaseState::Paid, None), "voter {voter}");
        }
    }
}

/// Bug 2143.
#[test]
fn clock_that_is_set_back_does_not_extend_the_timeout() {
    for has_ledger in [false, true] {
        let mut shop = Shop::open(1, &[5000]);
        let code = if has_ledger { shop.get_ledger_code() } else { shop.get_printed_code() };
        assert_eq!(shop.buy(&code, "first", 1, NEW_ID), "applied");
        shop.world.set_partition(&[shop.customer], Some(1));
        shop.advance_seconds(6);
        shop.start_purchase(&code, "order", 700, PurchaseOptions { timeout_s: Some(20), ..NEW_ID }).unwrap();
        shop.advance_seconds(15);
        shop.set_clock_offset(shop.customer, -30_000);
        shop.advance_seconds(25);
        shop.world.set_partition(&[shop.customer], None);
        assert_eq!(shop.wait_for_purchase(&code, "order"), "lapsed", "has_ledger: {has_ledger}");
    }
}

/// Bug 2144.
#[test]
fn till_that_restarts_with_a_corrected_clock_does_not_pay_a_purchase_after_its_timeout() {
    let mut shop = Shop::open(1, &[5000]);
    shop.set_clock_offset(TILL, 40_000);
    shop.advance_seconds(2);
    shop.interrupt_purchase("order", 700, PurchaseOptions { timeout_s: Some(10), ..NEW_ID });
    shop.advance_seconds(41);
    shop.start_till();
    shop.world.run_on_group(shop.customer, STALL, Group::wake);
    assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "order"), "lapsed");
}
