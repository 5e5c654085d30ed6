//! The stream of a device that has both a store and a visit of one stall yields each entry of its final history once.

use std::pin::Pin;
use std::sync::mpsc::{Receiver, channel};
use std::task::{Context, Waker};
use std::time::Duration;

use huddle_engine::{EntryKind, EntryView, PageQuery, Phase, PurchaseState, Request, SubmissionState};
use huddle_node::{Feed, Group, PurchaseOptions};
use huddle_radio::{Partition, RadioFault};
use huddle_types::{PeerId, TopUp};

use super::shop::{ALL_ENTRIES, NEW_ID, STALL, Shop, TILL};
use crate::setup::add_user;

/// A consumer of the customer's history.
struct StreamConsumer {
    /// Keeps its pending call, so that it reads again only after a notification.
    task: Pin<Box<dyn Future<Output = ()>>>,
    receiver: Receiver<EntryView>,
    entries: Vec<EntryView>,
}

impl StreamConsumer {
    fn subscribe(shop: &Shop) -> Self {
        let mut subscription =
            shop.world.run_on_group(shop.customer, STALL, |group| Ok(group.subscribe(Feed::History, 0)));
        let (sender, receiver) = channel();
        let task = Box::pin(async move {
            loop {
                sender.send(subscription.next_entry().await.unwrap()).unwrap();
            }
        });
        Self { task, receiver, entries: Vec::new() }
    }

    /// Takes each entry that is ready, every 5 ms for `seconds`.
    fn consume_entries(&mut self, shop: &mut Shop, seconds: u64) {
        for _ in 0..seconds * 200 {
            let mut context = Context::from_waker(Waker::noop());
            assert!(shop.world.run_on_node(shop.customer, |_| Ok(self.task.as_mut().poll(&mut context).is_pending())));
            self.entries.extend(self.receiver.try_iter());
            shop.world.advance_time(Duration::from_millis(5));
        }
    }

    /// Lists the amounts of the purchases, and those of the refunds as negative ones.
    fn list_payments(&self) -> Vec<i64> {
        let get_amount = |entry: &EntryView| match entry.refunded_position {
            Some(_) => Some(-(entry.amount? as i64)),
            None => entry.order_number.as_ref().and(Some(entry.amount? as i64)),
        };
        self.entries.iter().filter_map(get_amount).collect()
    }

    /// Wakes the customer, and compares the stream with the history that it has then.
    #[track_caller]
    fn expect_whole_history(&mut self, shop: &mut Shop) {
        shop.world.run_on_group(shop.customer, STALL, Group::wake);
        self.consume_entries(shop, 15);
        let mut expected_positions: Vec<u64> = Vec::new();
        loop {
            let query = PageQuery { cursor: expected_positions.last().map_or(0, |last| last + 1), ..ALL_ENTRIES };
            let page = shop.world.run_on_group(shop.customer, STALL, |group| group.read_known_history(query));
            if page.entries.is_empty() {
                break;
            }
            expected_positions.extend(page.entries.iter().map(|entry| entry.position));
        }
        assert_eq!(Vec::from_iter(self.entries.iter().map(|entry| entry.position)), expected_positions);
    }
}

/// Pays 300 with the ledger code, calls `stop_following`, and has the till refund that purchase.
fn refund_member_after(shop: &mut Shop, stop_following: fn(&Group) -> huddle_node::Result<()>, expected_phase: Phase) {
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 300, NEW_ID), "applied");
    let position = shop.world.wait_for_submission(shop.customer, STALL, "member").position.unwrap();
    shop.world.run_on_group(shop.customer, STALL, stop_following);
    shop.advance_seconds(40);
    assert_eq!(shop.world.run_on_group(shop.customer, STALL, Group::get_status).phase, expected_phase);
    shop.refund_sale(TILL, shop.world.groups[STALL].id, position);
}

fn redeem_top_up_as_visitor(shop: &mut Shop) {
    let (group_id, payee) = (shop.world.groups[STALL].id, shop.world.users[shop.customer].key);
    let top_up = TopUp::issue(group_id, payee, 100, 1, &shop.world.issuer);
    shop.world.run_on_node(shop.customer, |node| node.join_code(&shop.get_printed_code(), ""));
    shop.world.submit_request(shop.customer, STALL, "top-up", Request::TopUp { top_up });
    assert_eq!(shop.world.wait_for_submission(shop.customer, STALL, "top-up").state, SubmissionState::Applied);
}

/// Has the till apply a purchase of 200 whose answer is lost. The customer then leaves, so that it does not ask again.
fn lose_answer(shop: &mut Shop) {
    shop.make_stall_present();
    let (now, till) = (shop.world.scheduler.get_time(), PeerId(shop.world.users[TILL].device as u64));
    let fault = RadioFault::Partition(Some(Partition { id: 1, one_way: true }));
    shop.world.scheduler.lock_state().radio.set_fault(now, till, fault);
    shop.start_purchase(&shop.get_printed_code(), "lost", 200, NEW_ID).unwrap();
    shop.advance_seconds(5);
    assert_eq!(shop.list_sales(200).len(), 1);
    shop.leave_stall();
    shop.advance_seconds(120);
    shop.world.set_partition(&[TILL], None);
}

const REFUNDED_PAYMENTS: [i64; 3] = [300, -300, 50];

/// Bug 3646.
#[test]
fn stream_of_a_leaver_fetches_the_refund_before_a_purchase_without_an_account() {
    let mut shop = Shop::open(1, &[1000, 1000]);
    refund_member_after(&mut shop, Group::leave, Phase::Left);
    let mut consumer = StreamConsumer::subscribe(&shop);
    let options = PurchaseOptions { ticket: Some(shop.tickets[1].ticket.key), ..NEW_ID };
    assert_eq!(shop.buy(&shop.get_printed_code(), "visitor", 50, options), "applied");
    consumer.consume_entries(&mut shop, 15);
    assert_eq!(consumer.list_payments(), REFUNDED_PAYMENTS);
    consumer.expect_whole_history(&mut shop);
}

/// Bug 3646.
#[test]
fn stream_of_a_leaver_out_of_range_ends_its_fetch_and_skips_nothing() {
    let mut shop = Shop::open(1, &[1000, 1000]);
    refund_member_after(&mut shop, Group::leave, Phase::Left);
    let mut consumer = StreamConsumer::subscribe(&shop);
    let options = PurchaseOptions { ticket: Some(shop.tickets[1].ticket.key), ..NEW_ID };
    assert_eq!(shop.buy(&shop.get_printed_code(), "visitor", 50, options), "applied");
    shop.world.set_partition(&[shop.customer], Some(1));
    consumer.consume_entries(&mut shop, 30);
    assert!(!shop.world.run_on_group(shop.customer, STALL, |group| group.read(|engine, _| Ok(engine.is_radio_on()))));
    shop.world.set_partition(&[shop.customer], None);
    consumer.expect_whole_history(&mut shop);
    assert_eq!(consumer.list_payments(), REFUNDED_PAYMENTS);
}

/// Bug 3821.
#[test]
fn stream_of_a_leaver_repeats_a_failed_fetch_with_a_backoff() {
    let mut shop = Shop::open(1, &[1000, 1000]);
    refund_member_after(&mut shop, Group::leave, Phase::Left);
    let mut consumer = StreamConsumer::subscribe(&shop);
    assert_eq!(shop.buy_with_printed_code("visitor", 50), "applied");
    shop.world.set_partition(&[shop.customer], Some(1));
    let is_radio_on = |group: &Group| group.read(|engine, _| Ok(engine.is_radio_on()));
    let mut radio_seconds = 0;
    for _ in 0..300 {
        consumer.consume_entries(&mut shop, 1);
        radio_seconds += u32::from(shop.world.run_on_group(shop.customer, STALL, is_radio_on));
    }
    assert!(radio_seconds <= 60, "{radio_seconds}");
    shop.world.set_partition(&[shop.customer], None);
    consumer.consume_entries(&mut shop, 100);
    assert_eq!(consumer.list_payments(), REFUNDED_PAYMENTS);
}

/// Bug 3646.
#[test]
fn stream_of_a_sleeper_has_the_refund_before_a_purchase_from_a_top_up() {
    let mut shop = Shop::open(1, &[1000]);
    redeem_top_up_as_visitor(&mut shop);
    refund_member_after(&mut shop, Group::sleep, Phase::Asleep);
    let mut consumer = StreamConsumer::subscribe(&shop);
    assert_eq!(shop.buy_with_printed_code("visitor", 50), "applied");
    consumer.consume_entries(&mut shop, 5);
    assert_eq!(shop.world.run_on_group(shop.customer, STALL, Group::get_status).phase, Phase::Asleep);
    let query = PageQuery { cursor: u64::MAX, limit: 1, is_descending: true };
    let newest = shop.world.run_on_group(shop.customer, STALL, |group| group.read_history(query));
    assert_eq!((newest.entries[0].amount, newest.is_current), (Some(50), false));
    consumer.expect_whole_history(&mut shop);
    assert_eq!(consumer.list_payments(), REFUNDED_PAYMENTS);
}

#[test]
fn stream_of_a_lagging_member_has_its_purchase_from_a_top_up_once_the_store_catches_up() {
    let mut shop = Shop::open(1, &[1000]);
    redeem_top_up_as_visitor(&mut shop);
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 300, NEW_ID), "applied");
    let (mut consumer, member) = (StreamConsumer::subscribe(&shop), shop.customer);
    consumer.consume_entries(&mut shop, 5);
    shop.world.set_partition(&[member], Some(1));
    shop.customer = add_user(&mut shop.world, None);
    shop.add_ticket(1000);
    (0..3).for_each(|index| assert_eq!(shop.buy_with_printed_code(&format!("other{index}"), 10), "applied"));
    shop.customer = member;
    shop.world.set_partition(&[member], None);
    shop.start_purchase(&shop.get_printed_code(), "visitor", 50, NEW_ID).unwrap();
    consumer.consume_entries(&mut shop, 15);
    assert_eq!(consumer.list_payments(), [300, 50]);
}

/// Bug 3645.
#[test]
fn stream_of_a_joiner_has_its_unanswered_purchase_and_the_entries_after_it() {
    let mut shop = Shop::open(1, &[1000]);
    lose_answer(&mut shop);
    let mut consumer = StreamConsumer::subscribe(&shop);
    let invite = shop.world.run_on_group(TILL, STALL, Group::create_invite);
    shop.world.run_on_node(shop.customer, |node| node.join_group(&invite, "Staff"));
    consumer.consume_entries(&mut shop, 15);
    assert_eq!(shop.get_purchase("lost").state, PurchaseState::Unanswered);
    assert_eq!(consumer.list_payments(), [1, 200]);
    assert!(consumer.entries.iter().any(|entry| entry.kind == EntryKind::Join));
    consumer.expect_whole_history(&mut shop);
    assert_eq!(shop.get_purchase("lost").state, PurchaseState::Paid);
}

#[test]
fn purchase_that_the_stall_never_got_does_not_block_the_stream_of_a_joiner() {
    let mut shop = Shop::open(1, &[1000]);
    shop.interrupt_purchase("lost", 200, NEW_ID);
    shop.leave_stall();
    shop.advance_seconds(120);
    shop.start_till();
    shop.advance_seconds(5);
    let mut consumer = StreamConsumer::subscribe(&shop);
    let invite = shop.world.run_on_group(TILL, STALL, Group::create_invite);
    shop.world.run_on_node(shop.customer, |node| node.join_group(&invite, "Staff"));
    consumer.consume_entries(&mut shop, 15);
    assert_eq!(shop.get_purchase("lost").state, PurchaseState::Unanswered);
    assert!(consumer.entries.iter().any(|entry| entry.kind == EntryKind::Join));
    consumer.expect_whole_history(&mut shop);
}

#[test]
fn cancelled_join_does_not_block_the_stream_of_a_visit() {
    let mut shop = Shop::open(1, &[1000]);
    shop.world.set_partition(&[shop.customer], Some(1));
    shop.world.run_on_node(shop.customer, |node| node.join_code(&shop.get_ledger_code(), ""));
    shop.leave_stall();
    shop.world.set_partition(&[shop.customer], None);
    let mut consumer = StreamConsumer::subscribe(&shop);
    assert_eq!(shop.buy_with_printed_code("visitor", 50), "applied");
    consumer.consume_entries(&mut shop, 1);
    assert_eq!(consumer.list_payments(), [50]);
}
