//! A stall with one till and its operator: with 10 sales and blocked tickets, and with `SALE_COUNT` and `BLOCK_COUNT`.

use huddle_api::BlockListPart;
use huddle_engine::{PageQuery, Request};
use huddle_node::{Group, Node};
use huddle_types::{BlockList, CustomerCode, Hash};
use reqwest::Method;

use crate::common::{Network, Phone};
use crate::customer::complete_purchase;
use crate::customer_load::{get_issuer, issue_ticket, send_purchases};
use crate::devices::{apply_http_request, apply_request, open_node, restart_as_process, start_lossless_network};
use crate::support::Operator;
use crate::timing::{
    REPETITION_COUNT, print_header, read_size, time_call, time_command, time_operation, time_operator_command,
    time_request,
};

const SMALL_SIZE: u64 = 10;
const PAGE_LIMIT: usize = 20;
const SLOW_REPETITION_COUNT: usize = 3;

/// Returns an operator that has the key of [`get_issuer`] and `vendors.csv`, and the text of its only vendor.
async fn create_operator() -> (Operator, String) {
    let mut operator = Operator::create().await;
    std::fs::remove_file(operator.get_path("issuer.key")).unwrap();
    huddle_node::store_key(&operator.get_path("issuer.key"), &get_issuer()).unwrap();
    operator.issuer = get_issuer().get_public_key().to_string();
    operator.write_file("applications.csv", "name\nTacos\n");
    operator.run_text("issuer vendor --csv applications.csv --output vendors.csv --key issuer.key").await;
    let vendor = operator.read_csv("vendors.csv").remove(0).remove("vendor").unwrap();
    (operator, vendor)
}

/// Returns the positions of enough sales for each repetition of a refund through each interface.
async fn create_refundable_sales(network: &Network, stall: &Group) -> Vec<u64> {
    let (customer, mut positions) = (open_node(network, "Customer"), Vec::new());
    customer.add_ticket(issue_ticket("Customer")).unwrap();
    let code = stall.create_payment_code(false).unwrap();
    for _ in 0..3 * REPETITION_COUNT {
        positions.push(complete_purchase(&customer, &code).await);
    }
    positions
}

fn build_refund(positions: &mut Vec<u64>) -> Request {
    Request::Refund { position: positions.pop().unwrap(), amount: None, reference: String::new() }
}

async fn time_embedded_till(till: &Node, stall: &Group, positions: &mut Vec<u64>) {
    time_call("Group::create_order_code", || stall.create_order_code(450, false)).await;
    let query = PageQuery { cursor: u64::MAX, limit: PAGE_LIMIT, is_descending: true };
    time_call("Engine::read_sales", || stall.read(|engine, _| engine.read_sales(query))).await;
    time_call("Engine::list_late_sales", || stall.read(|engine, _| engine.list_late_sales())).await;
    let refund_sale = async || apply_request(stall, build_refund(positions)).await;
    time_operation("Request::Refund, until final", REPETITION_COUNT, refund_sale).await;
    time_call("Node::export_statement", || till.export_statement(stall, None)).await;
}

async fn time_till_process(till: &Phone, operator: &Operator, positions: &mut Vec<u64>) {
    till.wait_for_status(|status| status.is_current).await;
    let (stall, price) = (till.connect_group().await, serde_json::json!({ "amount": 450 }));
    time_request("POST …/price-codes", || stall.build_request(Method::POST, "/price-codes").json(&price)).await;
    for path in [&format!("/sales?order=descending&limit={PAGE_LIMIT}"), "/late-sales", "/statement"] {
        time_request(&format!("GET …{path}"), || stall.build_request(Method::GET, path)).await;
    }
    let refund_sale = async || apply_http_request(&stall, &build_refund(positions)).await;
    time_operation("PUT of a refund, until final", REPETITION_COUNT, refund_sale).await;
    let refund_sale = async || till.run_line(format!("refund {}", positions.pop().unwrap())).await;
    time_operation("huddle refund", REPETITION_COUNT, refund_sale).await;
    for command in ["stall price 4.50", "stall sales", "stall late"] {
        time_command(till, REPETITION_COUNT, command).await;
    }
    let command = format!("statement --output {}", operator.get_path("statement.json").display());
    time_operation("huddle statement, to a new file", 1, async || till.run_line(&command).await).await;
    time_command(till, SLOW_REPETITION_COUNT, &command).await;
}

async fn time_collection(network: &Network, operator: &Operator) {
    time_operator_command(operator, SLOW_REPETITION_COUNT, "verify statement.json").await;
    let (identity, transport) = (operator.run_text("issuer collector --key issuer.key").await, network.get_transport());
    let command = format!("collect {identity} --transport {transport} --output statements --idle-timeout 2");
    time_operator_command(operator, SLOW_REPETITION_COUNT, &command).await;
    let command = format!("payout statements --issuer {} --vendors vendors.csv --journal payouts", operator.issuer);
    time_operator_command(operator, 1, &format!("{command} --new-journal")).await;
    time_operator_command(operator, SLOW_REPETITION_COUNT, &command).await;
}

/// A device stores a list only once, so each interface loads it on a new till.
async fn time_block_list(network: &Network, operator: &Operator, vendor: &str, block_count: u64) {
    let keys = (0..block_count).map(|index| format!("{}\n", Hash::compute("blocked", &index)));
    operator.write_file("stolen.csv", format!("ticket_key\n{}", String::from_iter(keys)));
    let command = "issuer block-list --key issuer.key --output blocks.bin --add stolen.csv";
    time_operator_command(operator, SLOW_REPETITION_COUNT, command).await;
    let path = operator.get_path("blocks.bin");
    let list = BlockList::decode_file(&std::fs::read(&path).unwrap()).unwrap();

    let (http_till, cli_till) = (network.start_phone("HttpTill").await, network.start_phone("CliTill").await);
    for till in [&http_till, &cli_till] {
        till.run_line(format!("stall open {vendor}")).await;
    }
    let send_parts = async || {
        for part in list.split_parts() {
            let part = BlockListPart { content: hex::encode(part.encode_file()) };
            http_till.process.client().store_block_list(&part).await.unwrap();
        }
    };
    time_operation("POST /v1/block-list, all parts", 1, send_parts).await;
    time_command(&cli_till, 1, &format!("ticket block {}", path.display())).await;

    let (till, customer) = (open_node(network, "RustTill"), open_node(network, "LateCustomer"));
    let code = till.open_stall(&vendor.parse().unwrap()).unwrap().create_payment_code(false).unwrap();
    time_operation("Node::store_block_list", 1, async || till.store_block_list(&list).unwrap()).await;
    customer.add_ticket(issue_ticket("LateCustomer")).unwrap();
    time_operation("Node::pay_code, until final", REPETITION_COUNT, async || complete_purchase(&customer, &code).await)
        .await;
    restart_as_process(network, "RustTill", till).await;
}

pub async fn time_stall() {
    let large_sizes = (read_size("SALE_COUNT", 10_000), read_size("BLOCK_COUNT", 60_000));
    for (sale_count, block_count) in [(SMALL_SIZE, SMALL_SIZE), large_sizes] {
        let (network, (operator, vendor)) = (start_lossless_network().await, create_operator().await);
        let till = open_node(&network, "Till");
        let stall = till.open_stall(&vendor.parse().unwrap()).unwrap();
        let CustomerCode { stall: code, .. } = stall.create_customer_code().unwrap();
        send_purchases(&network.get_transport(), code, 0..sale_count);
        let mut positions = create_refundable_sales(&network, &stall).await;

        print_header(&format!("After {sale_count} customers"));
        time_embedded_till(&till, &stall, &mut positions).await;
        let till = restart_as_process(&network, "Till", till).await;
        time_till_process(&till, &operator, &mut positions).await;
        time_collection(&network, &operator).await;
        drop(till);

        print_header(&format!("With {block_count} blocked tickets"));
        time_block_list(&network, &operator, &vendor, block_count).await;
    }
}
