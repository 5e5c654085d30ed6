//! A stall's 10,000th customer costs what its first did. The till and the measured customers are real processes.

mod common;
#[path = "common/customer_load.rs"]
mod customer_load;

use common::{Network, Phone};
use customer_load::{get_issuer, issue_ticket, send_purchases};
use huddle_types::{Currency, CustomerCode, KeySeed, VendorIdentity};

const EARLIER_CUSTOMER_COUNT: u64 = 10_000;
/// The cheapest of these counts, because a busy machine makes a customer retry.
const MEASURED_CUSTOMERS: [[&str; 5]; 2] = [["A1", "A2", "A3", "A4", "A5"], ["B1", "B2", "B3", "B4", "B5"]];

/// Returns the bytes that `customer` has sent and received.
async fn count_traffic_bytes(customer: &Phone) -> u64 {
    let request = customer.process.client().build_request(reqwest::Method::GET, "/metrics");
    let text = request.send().await.unwrap().text().await.unwrap();
    let is_traffic = |line: &&str| line.starts_with("huddle_sent_bytes") || line.starts_with("huddle_received_bytes");
    let counts = Vec::from_iter(
        text.lines().filter(is_traffic).map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()),
    );
    assert_eq!(counts.len(), 2, "{text}");
    counts.iter().sum()
}

/// Returns the least traffic that the first purchase of one of `names` causes.
async fn measure_first_purchase(network: &Network, code: &str, names: [&'static str; 5]) -> u64 {
    let mut byte_counts = Vec::new();
    for name in names {
        let customer = network.start_phone(name).await;
        customer.run_json(&["ticket", "add", &issue_ticket(name).to_string()]).await;
        customer.run_json(&["buy", code, "4.50"]).await;
        byte_counts.push(count_traffic_bytes(&customer).await);
    }
    println!("bytes of each first purchase: {byte_counts:?}");
    byte_counts.into_iter().min().unwrap()
}

async fn start_fast_network() -> Network {
    Network::start_with_radio_options(&["--latency-ms=0", "--jitter-ms=0", "--loss=0", "--bitrate-bps=50000000"]).await
}

/// Returns the till of a new stall, and its code.
async fn open_stall(network: &Network) -> (Phone, String) {
    let till = network.start_phone("Till").await;
    let vendor =
        VendorIdentity::issue("Tacos".parse().unwrap(), Currency::default(), 5000, KeySeed([3; 32]), &get_issuer());
    till.run_json(&["stall", "open", &vendor.to_string()]).await;
    let code = till.run_text(&["invite", "--stall"]).await;
    (till, code)
}

#[tokio::test]
async fn first_purchase_costs_no_more_after_10_000_customers() {
    let network = start_fast_network().await;
    let (till, code) = open_stall(&network).await;
    let first_bytes = measure_first_purchase(&network, &code, MEASURED_CUSTOMERS[0]).await;

    let (transport, stall) = (network.get_transport(), code.parse::<CustomerCode>().unwrap().stall);
    tokio::task::spawn_blocking(move || send_purchases(&transport, stall, 0..EARLIER_CUSTOMER_COUNT)).await.unwrap();
    let last_bytes = measure_first_purchase(&network, &code, MEASURED_CUSTOMERS[1]).await;
    assert!(10 * last_bytes <= 12 * first_bytes, "{last_bytes} bytes against {first_bytes}");
    till.wait_for_balance(EARLIER_CUSTOMER_COUNT as i64 + 10 * 450).await;
}

/// Pays 0.01 for each of `indices`, and returns the bytes of anonymous memory that `customer` then has.
async fn measure_memory_after_purchases(customer: &Phone, code: &str, indices: std::ops::Range<u64>) -> u64 {
    for index in indices {
        let body = serde_json::json!({
            "id": index.to_string(), "code": code, "amount": 1, "is_new_id": true, "is_further_order": true,
        });
        customer.process.client().pay_stall(&serde_json::from_value(body).unwrap()).await.unwrap();
        if index % 50 == 49 {
            customer.wait_for_status(|status| status.pending_count == 0).await;
        }
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", customer.process.get_pid().unwrap())).unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() * 1024
}

#[tokio::test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "bug 3080")]
async fn memory_of_a_customer_does_not_grow_with_its_purchases() {
    let network = start_fast_network().await;
    let (_till, code) = open_stall(&network).await;
    let customer = network.start_phone("Ada").await;
    customer.run_json(&["ticket", "add", &issue_ticket("Ada").to_string()]).await;
    let first_bytes = measure_memory_after_purchases(&customer, &code, 0..1000).await;
    let last_bytes = measure_memory_after_purchases(&customer, &code, 1000..3000).await;
    assert!(last_bytes < first_bytes + 2000 * 500, "bug 3080: {last_bytes} bytes against {first_bytes}");
}
