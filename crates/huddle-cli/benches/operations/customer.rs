//! A customer without a ledger: when it is new, after `PURCHASE_COUNT` purchases at one stall, and after `STALL_COUNT` stalls.

use std::ops::Range;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use huddle_api::StallPayment;
use huddle_engine::{PageQuery, Request, ScannedCode};
use huddle_node::{Group, Node, PurchaseOptions};
use huddle_types::{BearerTicket, Currency, Hash, KeySeed};
use reqwest::Method;

use crate::common::{Network, Phone, run_with_timeout};
use crate::customer_load::get_issuer;
use crate::devices::{
    apply_request, generate_id, get_applied_position, issue_vendor, open_node, restart_as_process,
    start_lossless_network, wait_until_applied,
};
use crate::timing::{
    REPETITION_COUNT, print_header, read_size, time_call, time_command, time_delayed_operation, time_operation,
    time_request,
};

const CONCURRENT_PURCHASE_COUNT: usize = 16;
const PAGE_LIMIT: usize = 20;
/// Exceeds the 400 ms after an answer during which a customer ignores the answer to the same query.
const REFRESH_DELAY: Duration = Duration::from_millis(500);

/// Pays one minor unit, and waits until that is final.
pub async fn complete_purchase(customer: &Node, code: &ScannedCode) -> u64 {
    let options = PurchaseOptions { is_new_id: true, is_further_order: true, ..PurchaseOptions::default() };
    let id = customer.pay_code_async(code, "", generate_id(), 1, String::new(), options).await.unwrap().id;
    wait_until_applied(&customer.get_group(code.get_genesis().compute_group_id()).unwrap(), &id).await
}

/// Pays the stall of each vendor in `indices` once. Those stalls then stop.
async fn visit_stalls(network: &Network, customer: &Node, indices: Range<u64>) {
    for indices in Vec::from_iter(indices).chunks(CONCURRENT_PURCHASE_COUNT) {
        let name = format!("Till{}", indices[0]);
        let till = open_node(network, &name);
        let visit_stall = async |&index| {
            let code = till.open_stall(&issue_vendor(index)).unwrap().create_payment_code(false).unwrap();
            complete_purchase(customer, &code).await;
        };
        stream::iter(indices).for_each_concurrent(None, &visit_stall).await;
        till.close();
        std::fs::remove_dir_all(network.directory.path().join(name)).unwrap();
    }
}

async fn fetch_refunds(customer: &Node, visit: &Group) {
    let mut changes = customer.watch_purchases();
    visit.wake().unwrap();
    while visit.get_balance().unwrap().is_refreshing {
        changes.changed().await.unwrap();
    }
}

async fn time_embedded_customer(customer: &Node, code: &ScannedCode, ticket: &str) {
    time_call("Node::add_ticket_text", || customer.add_ticket_text(ticket)).await;
    time_operation("Node::pay_code, until final", REPETITION_COUNT, async || complete_purchase(customer, code).await)
        .await;
    time_call("Node::get_customer_summary", || customer.get_customer_summary()).await;
    time_call("Node::list_purchases", || customer.list_purchases(None, u64::MAX, PAGE_LIMIT)).await;
    let list_statuses = || customer.list_visited_stalls().iter().map(Group::get_status).collect::<Result<Vec<_>, _>>();
    time_call("Node::list_visited_stalls, get_status", list_statuses).await;
    time_call("Node::export_sale_receipts", || customer.export_sale_receipts(true)).await;
    let visit = customer.get_group(code.get_genesis().compute_group_id()).unwrap();
    let refresh_visit = async || fetch_refunds(customer, &visit).await;
    time_delayed_operation("Group::wake, until refreshed", REPETITION_COUNT, REFRESH_DELAY, refresh_visit).await;
}

/// The customer searches its purchases at `stall` for a refund, newest first.
async fn time_refund_discovery(customer: &Node, stall: &Group) {
    let (visit, mut changes) = (customer.get_group(stall.get_id()).unwrap(), customer.watch_purchases());
    let get_spendable = || customer.get_customer_summary().unwrap().balances[0].spendable;
    for (age, cursor, is_descending) in [("newest", u64::MAX, true), ("oldest", 0, false)] {
        let position = visit.read_history(PageQuery { cursor, limit: 1, is_descending }).unwrap().entries[0].position;
        apply_request(stall, Request::Refund { position, amount: None, reference: String::new() }).await;
        let initial_spendable = get_spendable();
        let wait_for_refund = async || {
            visit.wake().unwrap();
            while get_spendable() == initial_spendable {
                run_with_timeout(changes.changed()).await.unwrap();
            }
        };
        let name = format!("Group::wake, until it has the refund of the {age} purchase");
        time_delayed_operation(&name, 1, REFRESH_DELAY, wait_for_refund).await;
    }
}

async fn time_customer_process(customer: &Phone, code: &ScannedCode, ticket: &str) {
    let (client, group_id) = (customer.process.client(), code.get_genesis().compute_group_id());
    let (visit, ticket_body) = (client.select_group(group_id), serde_json::json!({ "ticket": ticket }));
    time_request("POST /v1/tickets", || client.build_request(Method::POST, "/v1/tickets").json(&ticket_body)).await;
    let pay_stall = async || {
        let payment = StallPayment {
            id: generate_id(),
            code: code.to_string(),
            amount: 1,
            name: String::new(),
            reference: String::new(),
            ticket: None,
            timeout_s: None,
            is_new_id: true,
            is_further_order: false,
        };
        client.pay_stall(&payment).await.unwrap();
        get_applied_position(visit.wait_for_outcome(&payment.id).await.unwrap())
    };
    time_operation("POST /v1/stall-payments, until final", REPETITION_COUNT, pay_stall).await;
    for path in ["/v1/customer", &format!("/v1/purchases?limit={PAGE_LIMIT}"), "/v1/groups", "/v1/ticket-evidence"] {
        time_request(&format!("GET {path}"), || client.build_request(Method::GET, path)).await;
    }
    let refresh_visit = async || visit.list_accounts_after_barrier().await.unwrap();
    time_delayed_operation("GET …/accounts?barrier=true", REPETITION_COUNT, REFRESH_DELAY, refresh_visit).await;
    for command in ["wake", "history"] {
        let run_command = async || customer.run_text(&[command, "--group", &group_id.to_string()]).await;
        time_delayed_operation(&format!("huddle {command} --group …"), REPETITION_COUNT, REFRESH_DELAY, run_command)
            .await;
    }
    let commands = [format!("ticket add {ticket}"), format!("buy {code} 0.01"), format!("status --group {group_id}")];
    for command in commands.iter().map(String::as_str).chain(["ticket list", "purchases", "groups"]) {
        time_command(customer, REPETITION_COUNT, command).await;
    }
}

pub async fn time_customer() {
    let (purchase_count, stall_count) = (read_size("PURCHASE_COUNT", 10_000), read_size("STALL_COUNT", 1000));
    let network = start_lossless_network().await;
    for (index, (name, purchase_count, stall_count)) in
        (0..).zip([("New", 0, 0), ("Regular", purchase_count, 0), ("Visitor", 0, stall_count)])
    {
        let (till, customer) = (open_node(&network, &format!("{name}Till")), open_node(&network, name));
        let seed = KeySeed(Hash::compute("ticket", name).0);
        let ticket = BearerTicket::issue(Currency::default(), 100_000_000, seed, &get_issuer()).to_string();
        customer.add_ticket_text(&ticket).unwrap();
        let stall = till.open_stall(&issue_vendor(stall_count + index)).unwrap();
        let code = stall.create_payment_code(false).unwrap();
        let pay_stall = async |_| _ = complete_purchase(&customer, &code).await;
        stream::iter(0..purchase_count).for_each_concurrent(CONCURRENT_PURCHASE_COUNT, &pay_stall).await;
        visit_stalls(&network, &customer, 0..stall_count).await;

        print_header(&format!("After {purchase_count} purchases at this stall, and {stall_count} other stalls"));
        time_embedded_customer(&customer, &code, &ticket).await;
        time_refund_discovery(&customer, &stall).await;
        time_customer_process(&restart_as_process(&network, name, customer).await, &code, &ticket).await;
    }
}
