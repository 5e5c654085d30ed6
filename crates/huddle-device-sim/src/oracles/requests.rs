//! A device signs an offset of a ticket for one request only, and never signs a purchase again.
//!
//! It reads the customers' frames with the stall's key, so it also sees the requests that no till received.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use huddle_customer::StallSecret;
use huddle_customer::frame::{Frame, Part, SessionName};
use huddle_link::{CustomerInput, CustomerLink};
use huddle_types::{GroupId, PaymentSource, PeerId, PublicKey, PurchaseId, SaleId, SaleTerms, codec};

use crate::world::{DeviceId, World};

const ORACLE: &str = "requests";

struct SealedQuery {
    device: DeviceId,
    group_id: GroupId,
    session: SessionName,
    ciphertext: Vec<u8>,
}

/// What the customers' frames have held.
#[derive(Default)]
pub struct SentRequests {
    links: BTreeMap<GroupId, CustomerLink>,
    secrets: BTreeMap<GroupId, StallSecret>,
    /// The queries to stalls whose key is unknown so far. An abridged query needs an earlier one of its session.
    deferred_queries: Vec<SealedQuery>,
    by_purchase: BTreeMap<(DeviceId, PurchaseId), SaleId>,
    sale_ids: BTreeSet<SaleId>,
    ranges_by_ticket: BTreeMap<PublicKey, Vec<(DeviceId, Range<u64>)>>,
    /// The number of frames that each device has sent as a customer.
    pub frame_counts: BTreeMap<DeviceId, u64>,
}

/// Checks the frames that customers have sent since the previous call.
pub fn check_sent_frames(world: &mut World) {
    let frames = std::mem::take(&mut world.scheduler.lock_state().customer_frames);
    let mut queries = std::mem::take(&mut world.history.sent_requests.deferred_queries);
    for (device, group_id, datagram) in frames {
        *world.history.sent_requests.frame_counts.entry(device).or_default() += 1;
        queries.extend(reassemble_query(world, device, group_id, &datagram));
    }
    for query in queries {
        let Some(parts) = read_parts(world, &query) else {
            world.history.sent_requests.deferred_queries.push(query);
            continue;
        };
        for part in parts {
            if let Part::Request { request, .. } = part {
                check_terms(world, query.device, &query.group_id, &request.terms);
            }
        }
    }
}

/// Returns `None` for a fragment that completes no frame.
fn reassemble_query(world: &mut World, device: DeviceId, group_id: GroupId, datagram: &[u8]) -> Option<SealedQuery> {
    let create_link = || CustomerLink::new(&group_id, 1400, 0).expect("the payload limit is valid");
    let link = world.history.sent_requests.links.entry(group_id).or_insert_with(create_link);
    let input = link.handle_datagram(world.scheduler.get_time(), PeerId(device as u64), datagram);
    let CustomerInput::Frame(frame) = input else { return None };
    let Ok(Frame::Query { session, ciphertext }) = codec::decode(&frame) else {
        panic!("device{device} has sent a customer's frame that is not a query");
    };
    Some(SealedQuery { device, group_id, session, ciphertext })
}

/// Returns `None` while the stall's key is unknown. A failover stall can go down before it is first observed.
fn read_parts(world: &mut World, query: &SealedQuery) -> Option<Vec<Part>> {
    let group_key = world.groups.iter().find(|group| group.id == query.group_id)?.stall_code.as_ref()?.group_key;
    let create_secret = || StallSecret::from_group_key(&group_key);
    let secret = world.history.sent_requests.secrets.entry(query.group_id).or_insert_with(create_secret);
    Some(secret.unseal_query(query.session, &query.ciphertext).expect("the stall's key opens the query").1.parts)
}

fn check_terms(world: &mut World, device: DeviceId, group_id: &GroupId, terms: &SaleTerms) {
    let (sale_id, purchase_id) = (terms.compute_sale_id(group_id), terms.compute_purchase_id(group_id));
    match world.history.sent_requests.by_purchase.insert((device, purchase_id), sale_id) {
        Some(earlier) if earlier == sale_id => return world.count("request.resent"),
        Some(_) => world.report_violation(ORACLE, format_args!("device{device} has signed {} twice", terms.memo)),
        None => world.count("request.sent"),
    }
    // A backup or a move takes the signed requests to another device.
    if !world.history.sent_requests.sale_ids.insert(sale_id) {
        return world.count("request.resent_by_other_device");
    }
    for draw in &terms.draws {
        let PaymentSource::Ticket(key) = draw.source else { continue };
        let (range, is_cloned) = (draw.get_range(), world.history.cloned_tickets.contains(&key));
        let ranges = world.history.sent_requests.ranges_by_ticket.entry(key).or_default();
        let overlaps = |(_, other): &&(DeviceId, Range<u64>)| other.start < range.end && range.start < other.end;
        let signers = Vec::from_iter(ranges.iter().filter(overlaps).map(|&(signer, _)| signer));
        ranges.push((device, range.clone()));
        if signers.iter().any(|&signer| signer == device || !is_cloned) {
            let message =
                format!("device{device} has signed {range:?} for {}, as have devices {signers:?}", terms.memo);
            world.report_violation(ORACLE, message);
        } else if !signers.is_empty() {
            world.count("request.cloned_offsets");
        }
    }
}
