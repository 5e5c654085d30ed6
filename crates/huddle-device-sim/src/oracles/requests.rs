//! A device signs an offset of a ticket or top-up for one request only, and never signs a purchase again.
//!
//! It reads the customers' frames with the stall's key, so it also sees the requests that no till received.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use huddle_customer::StallSecret;
use huddle_customer::frame::{Frame, Part};
use huddle_link::{CustomerInput, CustomerLink};
use huddle_types::{GroupId, PaymentSource, PeerId, PurchaseId, SaleId, SaleTerms, codec};

use crate::world::{DeviceId, World};

const ORACLE: &str = "requests";

/// What the customers' frames have held.
#[derive(Default)]
pub struct SentRequests {
    links: BTreeMap<GroupId, CustomerLink>,
    secrets: BTreeMap<GroupId, StallSecret>,
    by_purchase: BTreeMap<(DeviceId, PurchaseId), SaleId>,
    /// The stall and memo of each request that a device has sent, or has got with a copy of a data directory.
    pub held_requests: BTreeMap<DeviceId, BTreeSet<(GroupId, String)>>,
    /// The same, as of each device's backup.
    pub backup_requests: BTreeMap<DeviceId, BTreeSet<(GroupId, String)>>,
    sale_ids: BTreeSet<SaleId>,
    ranges_by_source: BTreeMap<PaymentSource, Vec<(DeviceId, Range<u64>)>>,
    /// The number of frames that each device has sent as a customer.
    pub frame_counts: BTreeMap<DeviceId, u64>,
}

/// Checks the frames that customers have sent since the previous call.
pub fn check_sent_frames(world: &mut World) {
    let frames = std::mem::take(&mut world.scheduler.lock_state().customer_frames);
    for (device, group_id, datagram) in frames {
        *world.history.sent_requests.frame_counts.entry(device).or_default() += 1;
        for part in read_parts(world, device, group_id, &datagram) {
            if let Part::Request { request, .. } = part {
                check_terms(world, device, &group_id, &request.terms);
            }
        }
    }
}

/// Returns the [`SentRequests::held_requests`] of `device`, including those of its latest frames.
pub fn list_held_requests(world: &mut World, device: DeviceId) -> BTreeSet<(GroupId, String)> {
    check_sent_frames(world);
    world.history.sent_requests.held_requests.get(&device).cloned().unwrap_or_default()
}

/// Returns the parts of the query that `datagram` completes, if it completes one.
fn read_parts(world: &mut World, device: DeviceId, group_id: GroupId, datagram: &[u8]) -> Vec<Part> {
    let create_link = || CustomerLink::new(&group_id, 1400, 0).expect("the payload limit is valid");
    let link = world.history.sent_requests.links.entry(group_id).or_insert_with(create_link);
    let input = link.handle_datagram(world.scheduler.get_time(), PeerId(device as u64), datagram);
    let CustomerInput::Frame(frame) = input else { return Vec::new() };
    let Ok(Frame::Query { session, ciphertext }) = codec::decode(&frame) else {
        panic!("device{device} has sent a customer's frame that is not a query");
    };
    let create_secret = || {
        // A stall that was opened in the background has started no discovery.
        let code = world.groups.iter().find(|group| group.id == group_id).and_then(|group| group.stall_code.as_ref());
        let key = code.map_or_else(|| world.scheduler.lock_state().group_keys[&group_id], |code| code.group_key);
        StallSecret::from_group_key(&key)
    };
    let secret = world.history.sent_requests.secrets.entry(group_id).or_insert_with(create_secret);
    secret.unseal_query(session, &ciphertext).expect("the stall's key opens the query").1.parts
}

fn check_terms(world: &mut World, device: DeviceId, group_id: &GroupId, terms: &SaleTerms) {
    let (sale_id, purchase_id) = (terms.compute_sale_id(group_id), terms.compute_purchase_id(group_id));
    world.history.sent_requests.held_requests.entry(device).or_default().insert((*group_id, terms.memo.to_string()));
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
        // Every device of its payee's key holds a top-up, and the stall rejects the second draw on an offset.
        let is_shared = matches!(draw.source, PaymentSource::TopUp { .. })
            || world.history.cloned_tickets.contains(draw.source.get_key());
        let (range, ranges) =
            (draw.get_range(), world.history.sent_requests.ranges_by_source.entry(draw.source).or_default());
        let overlaps = |(_, other): &&(DeviceId, Range<u64>)| other.start < range.end && range.start < other.end;
        let signers = Vec::from_iter(ranges.iter().filter(overlaps).map(|&(signer, _)| signer));
        ranges.push((device, range.clone()));
        if signers.iter().any(|&signer| signer == device || !is_shared) {
            let message =
                format!("device{device} has signed {range:?} for {}, as have devices {signers:?}", terms.memo);
            world.report_violation(ORACLE, message);
        } else if !signers.is_empty() {
            world.count("request.cloned_offsets");
        }
    }
}
