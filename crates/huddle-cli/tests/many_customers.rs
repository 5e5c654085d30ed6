//! A stall's 10,000th customer costs what its first did. The till and the measured customers are real processes.

mod common;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use common::{Network, Phone, TIMEOUT};
use huddle_customer::{Output, StallState, Visit, VisitConfig};
use huddle_node::TransportConfig;
use huddle_node::transport::NextRead;
use huddle_types::{
    BearerTicket, Currency, CustomerCode, DirectVerifier, GroupId, Hash, Instant, KeySeed, PurchaseTag, SaleDraw,
    SaleRequest, SaleResult, SaleTerms, SecretKey, StallCode, VendorIdentity,
};

const EARLIER_CUSTOMER_COUNT: u64 = 10_000;
/// The cheapest of these counts, because a busy machine makes a customer retry.
const MEASURED_CUSTOMERS: [[&str; 5]; 2] = [["A1", "A2", "A3", "A4", "A5"], ["B1", "B2", "B3", "B4", "B5"]];

fn get_issuer() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn issue_ticket(name: &str) -> BearerTicket {
    BearerTicket::issue(Currency::default(), 5000, KeySeed(Hash::compute("ticket", name).0), &get_issuer())
}

/// Returns the only request of the earlier customer `index`, which has a ticket of its own.
fn sign_request(group: &GroupId, index: u64, deadline_s: u32) -> SaleRequest {
    let bearer = issue_ticket(&index.to_string());
    let (source, grant) = bearer.ticket.to_source();
    let (tag, draws) = (PurchaseTag(index.to_le_bytes()), vec![SaleDraw { source, start: 0, amount: 1 }]);
    let terms = SaleTerms { tag, memo: Default::default(), name: Default::default(), deadline_s, draws };
    SaleRequest::sign(group, terms, [(&bearer.seed.to_secret_key(), grant)])
}

/// Sends the purchases of [`EARLIER_CUSTOMER_COUNT`] customers from one station, and waits until each is applied.
fn send_earlier_purchases(transport: &str, code: StallCode) {
    let transport = transport.parse::<TransportConfig>().unwrap().open().unwrap();
    let (sender, receiver) = mpsc::channel();
    let receiving_transport = transport.clone();
    std::thread::spawn(move || {
        receiving_transport.receive_frames(&mut |frames| {
            frames.iter().for_each(|frame| _ = sender.send((frame.source, frame.payload.to_vec())));
            NextRead::Blocking
        })
    });
    let (group, properties) = (code.genesis.compute_group_id(), transport.get_properties());
    let mut visit = Visit::new(VisitConfig {
        code,
        roster: None,
        revocations: Vec::new(),
        medium: properties.medium,
        max_payload_bytes: properties.max_payload_bytes,
        seed: [2; 32],
        verifier: Arc::new(DirectVerifier),
    })
    .unwrap();
    let (origin, mut sent_count, mut applied_count, mut applied_at) =
        (std::time::Instant::now(), 0, 0, Instant::default());
    let read_clock = || Instant::default() + origin.elapsed();
    while applied_count < EARLIER_CUSTOMER_COUNT {
        let now = read_clock();
        assert!(now - applied_at < TIMEOUT, "only {applied_count} purchases were applied");
        visit.set_waiting(now, sent_count < EARLIER_CUSTOMER_COUNT);
        while let StallState::Available { clock_s } = visit.get_stall_state(now)
            && sent_count < EARLIER_CUSTOMER_COUNT
        {
            visit.submit_request(now, sign_request(&group, sent_count, clock_s + 600));
            sent_count += 1;
        }
        std::iter::from_fn(|| visit.poll_transmit(now)).for_each(|transmit| _ = transport.send_frame(group, &transmit));
        if let Ok((peer, datagram)) = receiver.recv_timeout(Duration::from_millis(5)) {
            visit.handle_datagram(read_clock(), peer, &datagram);
        }
        while let Some(output) = visit.poll_output() {
            if let Output::Answered { result, .. } = output {
                assert!(matches!(result, SaleResult::Applied { .. }), "{result:?}");
                (applied_count, applied_at) = (applied_count + 1, now);
            }
        }
    }
    transport.close();
}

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

#[tokio::test]
async fn first_purchase_costs_no_more_after_10_000_customers() {
    let network =
        Network::start_with_radio_options(&["--latency-ms=0", "--jitter-ms=0", "--loss=0", "--bitrate-bps=50000000"])
            .await;
    let till = network.start_phone("Till").await;
    let vendor =
        VendorIdentity::issue("Tacos".parse().unwrap(), Currency::default(), 5000, KeySeed([3; 32]), &get_issuer());
    till.run_json(&["stall", "open", &vendor.to_string()]).await;
    let code = till.run_text(&["invite", "--stall"]).await;
    let first_bytes = measure_first_purchase(&network, &code, MEASURED_CUSTOMERS[0]).await;

    let (transport, stall) = (network.get_transport(), code.parse::<CustomerCode>().unwrap().stall);
    tokio::task::spawn_blocking(move || send_earlier_purchases(&transport, stall)).await.unwrap();
    let last_bytes = measure_first_purchase(&network, &code, MEASURED_CUSTOMERS[1]).await;
    assert!(10 * last_bytes <= 12 * first_bytes, "{last_bytes} bytes against {first_bytes}");
    till.wait_for_balance(EARLIER_CUSTOMER_COUNT as i64 + 10 * 450).await;
}
