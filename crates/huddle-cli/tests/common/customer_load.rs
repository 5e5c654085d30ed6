//! Many customers with a ticket each, whose purchases one station sends to a real stall.

use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use huddle_customer::{Output, StallState, Visit, VisitConfig};
use huddle_node::TransportConfig;
use huddle_node::transport::NextRead;
use huddle_types::{
    BearerTicket, Currency, DirectVerifier, GroupId, Hash, Instant, KeySeed, PurchaseTag, SaleDraw, SaleRequest,
    SaleResult, SaleTerms, SecretKey, StallCode,
};

use crate::common::TIMEOUT;

pub fn get_issuer() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

pub fn issue_ticket(name: &str) -> BearerTicket {
    BearerTicket::issue(Currency::default(), 5000, KeySeed(Hash::compute("ticket", name).0), &get_issuer())
}

/// Returns the only request of customer `index`, which has a ticket of its own.
fn sign_request(group: &GroupId, index: u64, deadline_s: u32) -> SaleRequest {
    let bearer = issue_ticket(&index.to_string());
    let (source, grant) = bearer.ticket.to_source();
    let (tag, draws) = (PurchaseTag(index.to_le_bytes()), vec![SaleDraw { source, start: 0, amount: 1 }]);
    let terms = SaleTerms { tag, memo: Default::default(), name: Default::default(), deadline_s, draws };
    SaleRequest::sign(group, terms, [(&bearer.seed.to_secret_key(), grant)])
}

/// Sends the purchases of the customers in `indices` from one station, and waits until each is applied.
pub fn send_purchases(transport: &str, code: StallCode, indices: Range<u64>) {
    let transport = transport.parse::<TransportConfig>().unwrap().open().unwrap();
    let (customer_count, (sender, receiver)) = (indices.end - indices.start, mpsc::channel());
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
    while applied_count < customer_count {
        let now = read_clock();
        assert!(now - applied_at < TIMEOUT, "only {applied_count} purchases were applied");
        visit.set_waiting(now, sent_count < customer_count);
        while let StallState::Available { clock_s } = visit.get_stall_state(now)
            && sent_count < customer_count
        {
            visit.submit_request(now, sign_request(&group, indices.start + sent_count, clock_s + 600));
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
