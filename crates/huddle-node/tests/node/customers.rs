//! Customers that pay a stall without holding its ledger.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use huddle_ledger::{Proof, verify_proof_file};
use huddle_node::engine::{
    NextAction, PageQuery, Phase, PurchaseState, Request, ScannedCode, SubmissionState, SubmissionView,
};
use huddle_node::transport::{HostTransport, TransportProperties};
use huddle_node::types::{DirectVerifier, Medium, PeerId, TopUp};
use huddle_node::{Group, Node, PurchaseOptions, Transport};
use parking_lot::Mutex;

use crate::stalls::{dissolve_group, join_staff};
use crate::support::*;
use crate::tickets::{get_issuer, issue_ticket, issue_vendor_identity};

const ALL_ENTRIES: PageQuery = PageQuery { cursor: 0, limit: 100, is_descending: false };
/// Shares have about 100 bytes and requests over 200. Every other frame of a customer is shorter.
const MIN_REQUEST_BYTES: usize = 150;

/// A lossless broadcast medium.
#[derive(Default)]
struct Channel {
    stations: Mutex<Vec<Arc<HostTransport>>>,
    is_blocked: AtomicBool,
    /// Whether the channel blocks itself once it has delivered a customer's request.
    should_block_after_request: AtomicBool,
    /// The last datagram of station 0, the till.
    last_till_datagram: Mutex<Vec<u8>>,
}

impl Channel {
    fn add_station(self: &Arc<Self>, is_customer: bool) -> Arc<dyn Transport> {
        let (channel, mut stations) = (self.clone(), self.stations.lock());
        let (source, properties) =
            (stations.len(), TransportProperties { medium: Medium::Broadcast, max_payload_bytes: 1400 });
        stations.push(Arc::new(HostTransport::new(properties, move |transmit| {
            if source == 0 {
                *channel.last_till_datagram.lock() = transmit.payload.to_vec();
            }
            let is_last = is_customer
                && transmit.payload.len() >= MIN_REQUEST_BYTES
                && channel.should_block_after_request.swap(false, Ordering::SeqCst);
            if !channel.is_blocked.fetch_or(is_last, Ordering::SeqCst) {
                for (_, station) in channel.stations.lock().iter().enumerate().filter(|&(index, _)| index != source) {
                    station.deliver_frame(PeerId(source as u64), transmit.payload.clone());
                }
            }
        })));
        stations[source].clone()
    }

    fn set_blocked(&self, is_blocked: bool) {
        self.is_blocked.store(is_blocked, Ordering::SeqCst);
    }
}

/// A vendor's stall, and a customer with a ticket of 100.
struct Scenario {
    channel: Arc<Channel>,
    till: Device,
    stall: Group,
    code: ScannedCode,
    customer: Device,
}

fn submit_purchase(
    customer: &Device,
    code: &ScannedCode,
    id: &str,
    amount: u64,
) -> Result<SubmissionView, &'static str> {
    let options = PurchaseOptions { timeout_s: Some(5), ..PurchaseOptions::default() };
    customer
        .node
        .pay_code(code, "", id.parse().unwrap(), amount, String::new(), options)
        .map_err(|error| error.get_code())
}

/// Like [`submit_purchase`], with `is_new_id`, so that the purchase can follow a redirect.
fn submit_new_id(customer: &Device, code: &ScannedCode, id: &str, amount: u64) {
    let options = PurchaseOptions { timeout_s: Some(5), is_new_id: true, ..PurchaseOptions::default() };
    customer.node.pay_code(code, "", id.parse().unwrap(), amount, String::new(), options).unwrap();
}

async fn wait_for_result(customer: &Device, code: &ScannedCode, id: &str) -> SubmissionView {
    let visit = customer.node.get_group(code.get_genesis().compute_group_id()).unwrap();
    await_with_timeout(visit.wait_for_submission(&id.parse().unwrap())).await.unwrap()
}

async fn complete_purchase(customer: &Device, code: &ScannedCode, id: &str, amount: u64) -> u64 {
    submit_purchase(customer, code, id, amount).unwrap();
    wait_until_applied(customer, code, id).await
}

async fn wait_until_applied(customer: &Device, code: &ScannedCode, id: &str) -> u64 {
    let view = wait_for_result(customer, code, id).await;
    assert_eq!(view.state, SubmissionState::Applied, "{view:?}");
    view.position.unwrap()
}

async fn wait_until(is_satisfied: impl Fn() -> bool) {
    await_with_timeout(async {
        while !is_satisfied() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

impl Scenario {
    fn start() -> Self {
        let channel = Arc::new(Channel::default());
        let [till, customer] = [false, true].map(|is_customer| Device::open(channel.add_station(is_customer)));
        let stall = till.node.open_stall(&issue_vendor_identity()).unwrap();
        customer.node.add_ticket(issue_ticket(0)).unwrap();
        Self { code: stall.create_payment_code(false).unwrap(), channel, till, stall, customer }
    }

    fn get_visit(&self) -> Group {
        self.customer.node.get_group(self.stall.get_id()).unwrap()
    }

    /// Returns the customer's spendable and held value.
    fn get_funds(&self) -> (u64, u64) {
        let balance = self.customer.node.get_customer_summary().unwrap().balances.remove(0);
        (balance.spendable, balance.held)
    }

    fn get_takings(&self) -> i64 {
        self.stall.get_balance().unwrap().final_balance
    }

    async fn complete_purchase(&self, id: &str, amount: u64) -> u64 {
        complete_purchase(&self.customer, &self.code, id, amount).await
    }

    /// Lets the stall apply a purchase whose answer is lost, and leaves the channel blocked.
    async fn lose_answer(&self, id: &str, amount: u64) {
        let expected_takings = self.get_takings() + amount as i64;
        self.channel.should_block_after_request.store(true, Ordering::SeqCst);
        submit_purchase(&self.customer, &self.code, id, amount).unwrap();
        wait_until(|| self.get_takings() == expected_takings).await;
    }

    async fn refund_sale(&self, position: u64, amount: u64) {
        let request = Request::Refund { position, amount: Some(amount), reference: String::new() };
        let id = self.stall.submit(format!("refund-{position}-{amount}").parse().unwrap(), request).unwrap().id;
        assert_eq!(
            await_with_timeout(self.stall.wait_for_submission(&id)).await.unwrap().state,
            SubmissionState::Applied
        );
    }

    async fn refresh_visit(&self) {
        self.get_visit().wake().unwrap();
        wait_until(|| self.get_visit().get_balance().unwrap().is_current).await;
    }

    /// Restarts the customer after running the shell `script` in the directory that holds `data` and `state`.
    fn restart_customer(&mut self, script: &str) {
        self.customer.node.close();
        assert!(
            Command::new("sh").args(["-ec", script]).current_dir(&self.customer.directory).status().unwrap().success()
        );
        self.customer.node =
            Node::open(create_config(&self.customer.directory), self.channel.add_station(true)).unwrap();
    }

    /// Opens a device that has only the customer's key.
    fn open_second_device(&self) -> Device {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("data")).unwrap();
        let [source, target] = [&self.customer.directory, &directory].map(|each| each.path().join("data/identity.key"));
        std::fs::copy(source, target).unwrap();
        Device { node: Node::open(create_config(&directory), self.channel.add_station(true)).unwrap(), directory }
    }

    /// Returns the code of a stall that replaces the scenario's, and the device of its till.
    async fn reopen_stall(&self) -> (ScannedCode, Device) {
        let staff = Device::open(self.channel.add_station(false));
        let replacement = staff.node.reopen_stall(&join_staff(&staff, &self.stall).await).unwrap();
        (replacement.create_payment_code(false).unwrap(), staff)
    }
}

const BACK_UP: &str = "cp -a data backup";
const KEEP_ONLY_KEY: &str = "mv data/identity.key .; rm -r data state; mkdir data; mv identity.key data";
const RESTORE: &str = "rm -r data; cp -a backup data";

#[tokio::test]
async fn purchase_pays_once_and_leaves_no_store_and_no_traffic() {
    let scenario = Scenario::start();
    let (customer, code) = (&scenario.customer, &scenario.code);
    let position = scenario.complete_purchase("lunch", 30).await;
    assert_eq!(scenario.complete_purchase("lunch", 30).await, position);
    assert_eq!(submit_purchase(customer, code, "lunch", 31), Err("submission_id_conflict"));
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((70, 0), 30));

    let [entry] = scenario.get_visit().read_history(ALL_ENTRIES).unwrap().entries.try_into().unwrap();
    let [sale] = scenario.stall.read(|engine, _| engine.read_sales(ALL_ENTRIES)).unwrap().entries.try_into().unwrap();
    assert_eq!((entry.position, entry.amount, entry.order_number), (sale.position, sale.amount, sale.order_number));
    assert_eq!(customer.node.get_customer_summary().unwrap().next_action, NextAction::ScanStall);
    assert_eq!(scenario.get_visit().create_invite().unwrap_err().get_code(), "customer_only");
    assert!(customer.node.list_groups().is_empty());
    assert_eq!(std::fs::read_dir(customer.directory.path().join("data/groups")).unwrap().count(), 0);
    let sent_count = customer.node.get_metrics().counters["sent_datagrams"];
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(customer.node.get_metrics().counters["sent_datagrams"], sent_count);
}

#[tokio::test]
async fn purchase_out_of_range_holds_no_value_and_is_never_signed() {
    let mut scenario = Scenario::start();
    assert_eq!(submit_purchase(&scenario.customer, &scenario.code, "feast", 101), Err("ticket_exhausted"));
    scenario.channel.set_blocked(true);
    submit_purchase(&scenario.customer, &scenario.code, "first", 30).unwrap();
    submit_purchase(&scenario.customer, &scenario.code, "second", 30).unwrap();
    assert_eq!(scenario.get_funds(), (100, 0));
    scenario.restart_customer(BACK_UP);
    for (id, expected_reason) in [("first", "superseded"), ("second", "lapsed")] {
        let view = wait_for_result(&scenario.customer, &scenario.code, id).await;
        assert_eq!((view.is_withdrawn, view.reason.as_deref()), (true, Some(expected_reason)));
    }
    scenario.channel.set_blocked(false);
    scenario.restart_customer(RESTORE);
    assert!(submit_purchase(&scenario.customer, &scenario.code, "second", 30).unwrap().is_withdrawn);
    scenario.complete_purchase("third", 1).await;
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((99, 0), 1));
}

#[tokio::test]
async fn lost_answer_holds_only_its_amount_and_arrives_after_a_restore() {
    let mut scenario = Scenario::start();
    scenario.restart_customer(BACK_UP);
    scenario.lose_answer("lunch", 30).await;
    assert_eq!(scenario.get_funds(), (70, 30));
    let summary = scenario.customer.node.get_customer_summary().unwrap();
    assert_eq!(
        (summary.next_action, summary.purchase.unwrap().state),
        (NextAction::StayNearStall, PurchaseState::Unanswered)
    );
    scenario.restart_customer(RESTORE);
    assert_eq!(scenario.get_funds(), (70, 30));
    scenario.channel.set_blocked(false);
    assert_eq!(wait_for_result(&scenario.customer, &scenario.code, "lunch").await.state, SubmissionState::Applied);
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((70, 0), 30));
}

/// Each of two orders of one amount has its own state, which the wallet shows: bug 241.
#[tokio::test]
async fn second_attempt_is_not_paid_and_a_further_order_is() {
    let scenario = Scenario::start();
    let (customer, code) = (&scenario.customer, &scenario.code);
    scenario.lose_answer("first", 30).await;
    submit_purchase(customer, code, "again", 30).unwrap();
    let options = PurchaseOptions { is_further_order: true, ..PurchaseOptions::default() };
    customer.node.pay_code(code, "", "further".parse().unwrap(), 30, String::new(), options).unwrap();
    scenario.channel.set_blocked(false);
    wait_until(|| scenario.get_visit().list_pending_submissions().unwrap().is_empty()).await;
    let purchases = customer.node.list_purchases(None, u64::MAX, 10).unwrap().purchases;
    let states = Vec::from_iter(purchases.iter().map(|each| (each.id.as_str(), each.state, each.reason.as_deref())));
    let refused = ("again", PurchaseState::Withdrawn, Some("already_paid"));
    assert_eq!(states, [("further", PurchaseState::Paid, None), refused, ("first", PurchaseState::Paid, None)]);
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((40, 0), 60));
}

/// Bug 1474: both were paid.
#[tokio::test]
async fn second_attempt_of_a_further_order_is_not_paid() {
    let scenario = Scenario::start();
    let (customer, code) = (&scenario.customer, &scenario.code);
    let submit_further_order = |id: &str| {
        let options = PurchaseOptions { is_further_order: true, ..PurchaseOptions::default() };
        customer.node.pay_code(code, "", id.parse().unwrap(), 30, String::new(), options).unwrap();
    };
    scenario.channel.set_blocked(true);
    submit_further_order("unsigned");
    submit_purchase(customer, code, "replacement", 10).unwrap();
    scenario.channel.set_blocked(false);
    wait_for_result(customer, code, "replacement").await;
    scenario.channel.should_block_after_request.store(true, Ordering::SeqCst);
    submit_further_order("signed");
    wait_until(|| scenario.get_takings() == 40).await;
    submit_purchase(customer, code, "again", 30).unwrap();
    scenario.channel.set_blocked(false);
    for (id, expected_reason) in [("signed", None), ("unsigned", Some("superseded")), ("again", Some("already_paid"))] {
        assert_eq!(wait_for_result(customer, code, id).await.reason.as_deref(), expected_reason, "{id}");
    }
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((60, 0), 40));
}

/// Bug 1425: the second refresh ended without the refund.
#[tokio::test]
async fn refresh_ignores_a_duplicate_of_the_previous_answer() {
    let scenario = Scenario::start();
    let position = scenario.complete_purchase("first", 10).await;
    scenario.refresh_visit().await;
    let answer = scenario.channel.last_till_datagram.lock().clone();
    scenario.channel.set_blocked(true);
    scenario.get_visit().wake().unwrap();
    let customer_station = scenario.channel.stations.lock()[1].clone();
    customer_station.deliver_frame(PeerId(0), answer);
    scenario.refund_sale(position, 4).await;
    scenario.channel.set_blocked(false);
    wait_until(|| scenario.get_funds() == (94, 0)).await;
}

#[tokio::test]
async fn refund_returns_once_and_funds_the_next_purchase() {
    let mut scenario = Scenario::start();
    let position = scenario.complete_purchase("first", 10).await;
    for index in 0..18 {
        scenario.complete_purchase(&index.to_string(), 5).await;
    }
    scenario.restart_customer(BACK_UP);
    scenario.refund_sale(position, 4).await;
    scenario.refresh_visit().await;
    assert_eq!(scenario.get_funds(), (4, 0));
    scenario.restart_customer(RESTORE);
    scenario.refresh_visit().await;
    assert_eq!(scenario.get_funds(), (4, 0));

    scenario.refund_sale(position, 6).await;
    scenario.complete_purchase("last", 10).await;
    assert_eq!(submit_purchase(&scenario.customer, &scenario.code, "beyond", 1), Err("ticket_exhausted"));
    scenario.channel.set_blocked(true);
    assert!(submit_purchase(&scenario.customer, &scenario.code, "beyond", 1).unwrap().is_in_progress());
    scenario.channel.set_blocked(false);
    let view = wait_for_result(&scenario.customer, &scenario.code, "beyond").await;
    assert!(view.is_withdrawn, "{view:?}");
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((0, 0), 100));
    assert_eq!(scenario.customer.node.list_sale_receipts(true).unwrap().len(), 1);
}

#[tokio::test]
async fn return_reaches_a_ticket_whose_secret_a_restore_has_removed() {
    let mut scenario = Scenario::start();
    let position = scenario.complete_purchase("lunch", 30).await;
    scenario.refund_sale(position, 30).await;
    scenario.restart_customer("rm data/tickets");
    scenario.refresh_visit().await;
    assert_eq!(scenario.customer.node.add_ticket(issue_ticket(0)).unwrap().get_remaining_value(), 100);
}

#[tokio::test]
async fn device_with_only_the_key_gets_the_first_result_and_claims_no_empty_history() {
    let mut scenario = Scenario::start();
    let position = scenario.complete_purchase("lunch", 30).await;
    let read_entries = |scenario: &Scenario| {
        let result = scenario.customer.node.read_submitted_entries(scenario.stall.get_id(), ALL_ENTRIES);
        result.map(|page| page.entries.len()).map_err(|error| error.get_code())
    };
    assert_eq!(read_entries(&scenario), Ok(1));
    scenario.restart_customer(KEEP_ONLY_KEY);
    scenario.customer.node.add_ticket(issue_ticket(1)).unwrap();
    assert_eq!(read_entries(&scenario), Err("log_unavailable"));
    assert_eq!(scenario.complete_purchase("lunch", 30).await, position);
    assert_eq!(read_entries(&scenario), Err("log_unavailable"));
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((100, 0), 30));
}

#[tokio::test]
async fn customer_with_a_ledger_and_only_its_key_claims_no_empty_history() {
    let mut scenario = Scenario::start();
    scenario.code = scenario.stall.create_payment_code(true).unwrap();
    let position = scenario.complete_purchase("lunch", 30).await;
    scenario.channel.set_blocked(true);
    scenario.restart_customer(KEEP_ONLY_KEY);
    scenario.customer.node.add_ticket(issue_ticket(1)).unwrap();
    scenario.customer.node.join_code(&scenario.code, "").unwrap();
    let read_entries = || scenario.customer.node.read_submitted_entries(scenario.stall.get_id(), ALL_ENTRIES);
    assert_eq!(read_entries().unwrap_err().get_code(), "log_unavailable");
    scenario.channel.set_blocked(false);
    wait_until(|| read_entries().is_ok()).await;
    assert!(read_entries().unwrap().entries.iter().any(|entry| entry.position == position));
}

#[tokio::test]
async fn moved_backup_signs_nothing_old_and_refuses_chosen_ids_at_the_vendors_other_stall() {
    let mut scenario = Scenario::start();
    let (other_code, _staff) = scenario.reopen_stall().await;
    scenario.channel.set_blocked(true);
    submit_purchase(&scenario.customer, &scenario.code, "waiting", 30).unwrap();
    scenario.restart_customer("rm -r state");
    scenario.channel.set_blocked(false);
    let view = wait_for_result(&scenario.customer, &scenario.code, "waiting").await;
    assert_eq!(view.reason.as_deref(), Some("store_restored"));
    assert_eq!(scenario.customer.node.get_customer_summary().unwrap().next_action, NextAction::ReplaceTicket);

    scenario.customer.node.add_ticket(issue_ticket(1)).unwrap();
    assert_eq!(submit_purchase(&scenario.customer, &other_code, "later", 5), Err("ambiguous_group"));
    scenario.customer.node.delete_group(scenario.stall.get_id(), false).unwrap();
    complete_purchase(&scenario.customer, &other_code, "later", 5).await;
    assert_eq!(scenario.get_takings(), 0);
}

#[tokio::test]
async fn unanswered_purchase_blocks_the_vendors_other_stall_until_the_customer_leaves() {
    let scenario = Scenario::start();
    let (customer, (other_code, _staff)) = (&scenario.customer, scenario.reopen_stall().await);
    scenario.lose_answer("lunch", 30).await;
    scenario.till.node.close();
    scenario.channel.set_blocked(false);
    assert_eq!(submit_purchase(customer, &other_code, "again", 30), Err("purchase_pending"));
    assert_eq!(customer.node.delete_group(scenario.stall.get_id(), true).unwrap_err().get_code(), "group_active");
    scenario.get_visit().leave().unwrap();
    assert_eq!(scenario.get_visit().get_status().unwrap().phase, Phase::Left);
    customer.node.delete_group(scenario.stall.get_id(), false).unwrap();
    assert_eq!(customer.node.get_group(scenario.stall.get_id()).unwrap_err().get_code(), "unknown_group");
    assert_eq!(submit_purchase(customer, &other_code, "lunch", 30), Err("ambiguous_group"));
    complete_purchase(customer, &other_code, "again", 30).await;
    assert_eq!(scenario.get_funds(), (40, 30));
}

#[tokio::test]
async fn top_up_pays_first_and_continues_on_a_new_device() {
    let mut scenario = Scenario::start();
    let top_up = TopUp::issue(scenario.stall.get_id(), scenario.customer.node.get_public_key(), 50, 7, &get_issuer());
    let redeem_top_up = async |scenario: &Scenario, id: &str| {
        let visit = scenario.customer.node.join_code(&scenario.code, "").unwrap();
        visit
            .submit(id.parse().unwrap(), Request::TopUp { top_up: top_up.clone() })
            .map_err(|error| error.get_code())?;
        wait_for_result(&scenario.customer, &scenario.code, id).await;
        Ok(visit.get_balance().unwrap().spendable)
    };
    assert_eq!(redeem_top_up(&scenario, "top-up").await, Ok(50));
    scenario.complete_purchase("lunch", 30).await;
    assert_eq!(redeem_top_up(&scenario, "top-up").await, Ok(20));
    assert_eq!(redeem_top_up(&scenario, "again").await, Err("deposit_used"));

    scenario.restart_customer(KEEP_ONLY_KEY);
    assert_eq!(redeem_top_up(&scenario, "top-up").await, Ok(20));
    scenario.customer.node.add_ticket(issue_ticket(1)).unwrap();
    scenario.complete_purchase("dinner", 45).await;
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((75, 0), 75));
}

/// Bug 1212: each device read the other's draws only once.
#[tokio::test]
async fn two_devices_of_one_key_show_what_is_left_of_their_top_up() {
    let scenario = Scenario::start();
    let (first, second, code) = (&scenario.customer, &scenario.open_second_device(), &scenario.code);
    let top_up = TopUp::issue(scenario.stall.get_id(), first.node.get_public_key(), 50, 7, &get_issuer());
    let visits = [first, second].map(|device| device.node.join_code(code, "").unwrap());
    for (device, visit) in [first, second].into_iter().zip(&visits) {
        visit.submit("top-up".parse().unwrap(), Request::TopUp { top_up: top_up.clone() }).unwrap();
        wait_for_result(device, code, "top-up").await;
    }
    let assert_balances = async |expected: u64| {
        for visit in &visits {
            visit.wake().unwrap();
            wait_until(|| visit.get_balance().unwrap().is_current).await;
            assert_eq!(visit.get_balance().unwrap().spendable, expected);
        }
    };
    let lunch_position = complete_purchase(first, code, "lunch", 20).await;
    assert_balances(30).await;
    let dinner_position = complete_purchase(second, code, "dinner", 10).await;

    submit_purchase(first, code, "overlapping", 5).unwrap();
    assert_eq!(wait_for_result(first, code, "overlapping").await.reason.as_deref(), Some("draw_overlap"));
    wait_until(|| visits[0].get_balance().unwrap().spendable == 20).await;
    assert_balances(20).await;

    scenario.refund_sale(lunch_position, 7).await;
    scenario.refund_sale(dinner_position, 4).await;
    assert_balances(31).await;
    complete_purchase(second, code, "remainder", 31).await;
    assert_balances(0).await;
    assert_eq!(scenario.get_takings(), 50);
}

/// Bug 1214.
#[tokio::test]
async fn withdrawn_id_reads_applied_once_another_device_has_paid_it() {
    let scenario = Scenario::start();
    let second = scenario.open_second_device();
    second.node.add_ticket(issue_ticket(1)).unwrap();
    scenario.complete_purchase("lunch", 30).await;
    dissolve_group(&scenario.stall).await;
    submit_purchase(&second, &scenario.code, "lunch", 30).unwrap();
    assert_eq!(wait_for_result(&second, &scenario.code, "lunch").await.state, SubmissionState::Applied);
}

/// Bug 1214, on the device that paid second and on the one that generated the key.
#[tokio::test]
async fn lapsed_id_shows_the_payment_of_another_device_once_the_stall_is_in_range() {
    let scenario = Scenario::start();
    let (first, second, code) = (&scenario.customer, &scenario.open_second_device(), &scenario.code);
    second.node.add_ticket(issue_ticket(1)).unwrap();
    scenario.channel.set_blocked(true);
    for (device, id) in [(first, "dinner"), (second, "lunch")] {
        submit_purchase(device, code, id, 30).unwrap();
    }
    for (device, id) in [(first, "dinner"), (second, "lunch")] {
        assert!(wait_for_result(device, code, id).await.is_withdrawn);
    }
    scenario.channel.set_blocked(false);
    let lunch_position = complete_purchase(first, code, "lunch", 30).await;
    assert_eq!(submit_purchase(second, code, "lunch", 30).unwrap().position, Some(lunch_position));

    let dinner_position = complete_purchase(second, code, "dinner", 30).await;
    scenario.get_visit().wake().unwrap();
    let get_dinner = || scenario.get_visit().get_submission(&"dinner".parse().unwrap()).unwrap();
    wait_until(|| !get_dinner().is_withdrawn).await;
    assert_eq!((get_dinner().state, get_dinner().position), (SubmissionState::Applied, Some(dinner_position)));
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((70, 0), 60));
}

/// Bug 1213: the first device read `failed`.
#[tokio::test]
async fn purchase_with_a_closed_ticket_is_withdrawn_until_another_device_pays_it() {
    let scenario = Scenario::start();
    let (first, second, code) = (&scenario.customer, &scenario.open_second_device(), &scenario.code);
    let price = scenario.stall.create_order_code(1, false).unwrap();
    let price_code = ScannedCode::parse(&price.code).unwrap();
    complete_purchase(first, &price_code, "paid", 1).await;
    let mut rejected_ids = Vec::new();
    for index in 0..256 {
        let options = PurchaseOptions { is_further_order: true, ..PurchaseOptions::default() };
        first.node.pay_code(&price_code, "", index.to_string().parse().unwrap(), 1, String::new(), options).unwrap();
        rejected_ids.push(index.to_string());
        for id in rejected_ids.drain(..if index % 32 == 31 { 32 } else { 0 }) {
            assert_eq!(wait_for_result(first, code, &id).await.reason.as_deref(), Some("price_code_paid"));
        }
    }
    submit_purchase(first, code, "lunch", 30).unwrap();
    let view = wait_for_result(first, code, "lunch").await;
    assert_eq!((view.state, view.reason.as_deref()), (SubmissionState::Pending, Some("ticket_visit_limit")));

    second.node.add_ticket(issue_ticket(1)).unwrap();
    let position = complete_purchase(second, code, "lunch", 30).await;
    scenario.refresh_visit().await;
    assert_eq!(wait_for_result(first, code, "lunch").await.position, Some(position));
    assert_eq!((scenario.get_funds(), scenario.get_takings()), ((99, 0), 31));
}

/// Bug 1420: the repetition showed no refund, and without a ticket it was refused.
#[tokio::test]
async fn second_device_shows_the_refunds_of_a_repeated_id_with_or_without_a_ticket() {
    let scenario = Scenario::start();
    let position = scenario.complete_purchase("lunch", 30).await;
    scenario.refund_sale(position, 4).await;
    let devices = [(); 2].map(|()| scenario.open_second_device());
    devices[0].node.add_ticket(issue_ticket(1)).unwrap();
    let get_refunded =
        |device: &Device| device.node.list_purchases(None, u64::MAX, 1).unwrap().purchases[0].refunded_amount;
    for device in &devices {
        assert_eq!(complete_purchase(device, &scenario.code, "lunch", 30).await, position);
        wait_until(|| get_refunded(device) == 4).await;
    }
    scenario.refund_sale(position, 6).await;
    for device in &devices {
        device.node.get_group(scenario.stall.get_id()).unwrap().wake().unwrap();
        wait_until(|| get_refunded(device) == 10).await;
    }
    assert_eq!(submit_purchase(&devices[0], &scenario.code, "feast", 101), Err("ticket_exhausted"));
    assert_eq!((devices[0].node.list_tickets()[0].get_remaining_value(), scenario.get_takings()), (100, 20));
}

/// Bug 1421: the stall does not relate a member's entry to a customer's request, so the id paid twice.
#[tokio::test]
async fn device_with_only_the_key_does_not_repeat_a_members_id_as_a_customer() {
    let scenario = Scenario::start();
    complete_purchase(&scenario.customer, &scenario.stall.create_payment_code(true).unwrap(), "lunch", 30).await;
    let second = scenario.open_second_device();
    second.node.add_ticket(issue_ticket(1)).unwrap();
    submit_purchase(&second, &scenario.code, "lunch", 30).unwrap();
    assert_eq!(wait_for_result(&second, &scenario.code, "lunch").await.reason.as_deref(), Some("ambiguous_id"));
    let options = PurchaseOptions { is_new_id: true, ..PurchaseOptions::default() };
    second.node.pay_code(&scenario.code, "", "new".parse().unwrap(), 5, String::new(), options).unwrap();
    assert_eq!(wait_for_result(&second, &scenario.code, "new").await.state, SubmissionState::Applied);
    assert_eq!(scenario.get_takings(), 35);
}

/// Bug 1421, in the other direction.
#[tokio::test]
async fn device_with_only_the_key_does_not_repeat_a_customers_id_as_a_member() {
    let scenario = Scenario::start();
    scenario.complete_purchase("lunch", 30).await;
    let (second, code) = (scenario.open_second_device(), scenario.stall.create_payment_code(true).unwrap());
    second.node.add_ticket(issue_ticket(1)).unwrap();
    submit_purchase(&second, &code, "lunch", 30).unwrap();
    assert_eq!(wait_for_result(&second, &code, "lunch").await.reason.as_deref(), Some("repeated_id"));
    complete_purchase(&second, &code, "new", 5).await;
    assert_eq!(scenario.get_takings(), 35);
}

/// Bug 1423: another refresh moved the end of the wait, and nothing woke the call then.
#[tokio::test]
async fn wait_for_refunds_ends_although_a_wake_restarts_the_refresh() {
    let scenario = Scenario::start();
    scenario.complete_purchase("first", 100).await;
    scenario.channel.set_blocked(true);
    let (id, node) = ("beyond".parse().unwrap(), &scenario.customer.node);
    let purchase = node.pay_code_async(&scenario.code, "", id, 1, String::new(), PurchaseOptions::default());
    let wake_later = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        scenario.get_visit().wake().unwrap();
    };
    assert!(tokio::join!(await_with_timeout(purchase), wake_later).0.unwrap().is_in_progress());
}

/// Returns a scenario with a second staff device, and that device's handle of the stall.
async fn start_with_standby() -> (Scenario, Device, Group) {
    let scenario = Scenario::start();
    let standby = Device::open(scenario.channel.add_station(false));
    let stall = join_staff(&standby, &scenario.stall).await;
    (scenario, standby, stall)
}

#[tokio::test]
async fn signed_purchase_and_its_second_attempt_stay_with_the_silent_till_until_the_customer_leaves() {
    let (scenario, standby, stall) = start_with_standby().await;
    let (customer, code) = (&scenario.customer, &scenario.code);
    // A standby that is awake would take a pause of the till for its loss.
    stall.sleep().unwrap();
    scenario.lose_answer("lunch", 30).await;
    scenario.till.node.close();
    stall.wake().unwrap();
    scenario.channel.set_blocked(false);
    submit_new_id(customer, code, "again", 30);
    wait_until(|| standby.node.list_groups().len() == 2).await;
    let view = wait_for_result(customer, code, "again").await;
    assert_eq!((view.reason.as_deref(), view.failover_group_id), (Some("lapsed"), None));
    scenario.get_visit().leave().unwrap();
    submit_new_id(customer, code, "with-consent", 30);
    wait_until_applied(customer, code, "with-consent").await;
    assert_eq!(scenario.get_funds(), (40, 30));
}

#[tokio::test]
async fn price_code_stays_with_its_stall_and_staff_get_a_new_one_from_the_failover() {
    let (scenario, standby, stall) = start_with_standby().await;
    let create_code = |stall: &Group| ScannedCode::parse(&stall.create_order_code(30, false).unwrap().code).unwrap();
    let old_code = create_code(&stall);
    scenario.till.node.close();
    submit_new_id(&scenario.customer, &old_code, "old", 30);
    assert!(wait_for_result(&scenario.customer, &old_code, "old").await.is_withdrawn);
    let failover = standby.node.find_serving_stall_async(&stall).await.unwrap();
    assert_eq!(failover.get_status().unwrap().stall.unwrap().failover_for, Some(stall.get_id()));
    complete_purchase(&scenario.customer, &create_code(&failover), "new", 30).await;
}

#[tokio::test]
async fn staff_that_have_closed_the_stall_or_its_failover_sell_nothing() {
    for has_failover in [false, true] {
        let (scenario, standby, stall) = start_with_standby().await;
        scenario.till.node.close();
        if has_failover {
            dissolve_group(&standby.node.find_serving_stall_async(&stall).await.unwrap()).await;
        } else {
            stall.submit("close".parse().unwrap(), Request::Dissolve {}).unwrap();
        }
        submit_new_id(&scenario.customer, &scenario.code, "lunch", 30);
        assert!(wait_for_result(&scenario.customer, &scenario.code, "lunch").await.is_withdrawn);
        assert_eq!(standby.node.list_groups().len(), 1 + usize::from(has_failover));
    }
}

#[tokio::test]
async fn moved_id_is_not_paid_again_at_the_returned_till_by_any_device_of_the_key() {
    let (mut scenario, standby, stall) = start_with_standby().await;
    scenario.restart_customer(BACK_UP);
    scenario.till.node.close();
    submit_new_id(&scenario.customer, &scenario.code, "lunch", 30);
    let position = wait_until_applied(&scenario.customer, &scenario.code, "lunch").await;
    let second = scenario.open_second_device();
    second.node.add_ticket(issue_ticket(1)).unwrap();
    second
        .node
        .pay_code(&scenario.code, "", "while-silent".parse().unwrap(), 30, String::new(), PurchaseOptions::default())
        .unwrap();
    let view = wait_for_result(&second, &scenario.code, "while-silent").await;
    assert_eq!((view.reason.as_deref(), view.failover_group_id), (Some("ambiguous_id"), None));
    let till = Node::open(create_config(&scenario.till.directory), scenario.channel.add_station(false)).unwrap();
    scenario.stall = till.get_group(stall.get_id()).unwrap();
    scenario.restart_customer(RESTORE);
    assert_eq!(scenario.complete_purchase("lunch", 30).await, position);
    let has_listed_failover = || {
        let file = scenario.stall.update(huddle_node::engine::Engine::export_statement).map(|view| view.file);
        let proof = verify_proof_file(file.unwrap_or_default().as_bytes(), None, &DirectVerifier);
        matches!(proof, Ok(Proof::Statement(statement)) if statement.iter_listed_stalls().count() == 1)
    };
    wait_until(|| till.list_groups().len() == 2).await;
    // A statement shows the listing only with a later record.
    let price_code = ScannedCode::parse(&scenario.stall.create_order_code(1, false).unwrap().code).unwrap();
    complete_purchase(&scenario.customer, &price_code, "later", 1).await;
    wait_until(has_listed_failover).await;
    submit_purchase(&second, &scenario.code, "lunch", 30).unwrap();
    assert_eq!(wait_for_result(&second, &scenario.code, "lunch").await.reason.as_deref(), Some("ambiguous_id"));
    assert_eq!((scenario.get_takings(), standby.node.list_groups().len()), (1, 2));
}

/// Bug 1772: the device that generated the key moved the id to the failover stall, which paid it again.
#[tokio::test]
async fn redirect_withdraws_an_id_that_a_second_device_has_paid() {
    let (scenario, _standby, stall) = start_with_standby().await;
    let (first, second, code) = (&scenario.customer, scenario.open_second_device(), &scenario.code);
    let pay = |device: &Device, id: &str, is_new_id| {
        let options = PurchaseOptions { is_new_id, ..PurchaseOptions::default() };
        device.node.pay_code(code, "", id.parse().unwrap(), 30, String::new(), options).unwrap();
    };
    second.node.add_ticket(issue_ticket(1)).unwrap();
    stall.sleep().unwrap();
    pay(&second, "lunch", true);
    wait_until_applied(&second, code, "lunch").await;
    scenario.till.node.close();
    stall.wake().unwrap();
    pay(first, "lunch", false);
    let view = wait_for_result(first, code, "lunch").await;
    assert_eq!((view.reason.as_deref(), view.failover_group_id), (Some("ambiguous_id"), None));
    assert_eq!((view.is_withdrawn, scenario.get_funds()), (true, (100, 0)));
    pay(first, "dinner", true);
    let view = wait_for_result(first, code, "dinner").await;
    assert_eq!((view.state, view.failover_group_id.is_some()), (SubmissionState::Applied, true));
}

#[tokio::test]
async fn customer_on_unicast_pays_the_failover_stall() {
    let [till, standby, customer] = [(); 3].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let stall = till.node.open_stall(&issue_vendor_identity()).unwrap();
    let joined = join_staff(&standby, &stall).await;
    let code = stall.create_payment_code(false).unwrap();
    customer.node.add_ticket(issue_ticket(0)).unwrap();
    joined.sleep().unwrap();
    complete_purchase(&customer, &code, "first", 5).await;
    joined.wake().unwrap();
    till.node.close();
    // The customer takes the till to be present for 2 s after its last answer, and would sign for it.
    tokio::time::sleep(huddle_customer::PRESENCE_TIMEOUT).await;
    let options = PurchaseOptions { is_new_id: true, ..PurchaseOptions::default() };
    customer.node.pay_code(&code, "", "second".parse().unwrap(), 5, String::new(), options).unwrap();
    let view = wait_for_result(&customer, &code, "second").await;
    assert_eq!((view.state, view.failover_group_id.is_some()), (SubmissionState::Applied, true));
}

#[tokio::test]
async fn dissolved_stall_takes_no_purchase() {
    let scenario = Scenario::start();
    dissolve_group(&scenario.stall).await;
    submit_purchase(&scenario.customer, &scenario.code, "lunch", 30).unwrap();
    assert_eq!(wait_for_result(&scenario.customer, &scenario.code, "lunch").await.reason.as_deref(), Some("dissolved"));
    assert_eq!((scenario.get_visit().get_status().unwrap().phase, scenario.get_funds()), (Phase::Dissolved, (100, 0)));
}

#[tokio::test]
async fn customer_on_unicast_finds_the_voters_that_joined_after_the_code_was_made() {
    let devices = [(); 5].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let [till, staff @ .., customer] = &devices;
    let stall = till.node.open_stall(&issue_vendor_identity()).unwrap();
    let code = stall.create_payment_code(false).unwrap();
    customer.node.add_ticket(issue_ticket(0)).unwrap();
    complete_purchase(customer, &code, "first", 5).await;
    let groups =
        staff.each_ref().map(|device| device.node.join_group(&stall.create_invite().unwrap(), "staff").unwrap());
    wait_until(|| groups.iter().all(|group| group.get_status().unwrap().voter_count == 4)).await;
    complete_purchase(customer, &code, "second", 5).await;
    assert_eq!(customer.node.get_group(stall.get_id()).unwrap().get_status().unwrap().voter_count, 4);
}

/// Bug 2150.
#[tokio::test]
async fn former_till_on_unicast_refers_customers_to_its_successor() {
    let [till, successor, customer] = [(); 3].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let stall = till.node.open_stall(&issue_vendor_identity()).unwrap();
    let code = stall.create_payment_code(false).unwrap();
    crate::stalls::hand_over_vote(&stall, &join_staff(&successor, &stall).await).await;
    wait_until(|| stall.read(|engine, _| Ok(engine.get_phase() == Phase::Left && !engine.is_radio_on())).unwrap())
        .await;
    customer.node.add_ticket(issue_ticket(0)).unwrap();
    customer.node.pay_code(&code, "", "lunch".parse().unwrap(), 1, String::new(), PurchaseOptions::default()).unwrap();
    wait_until_applied(&customer, &code, "lunch").await;
}
