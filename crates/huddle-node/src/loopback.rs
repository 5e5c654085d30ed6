//! Carries datagrams between a device's visit of a stall and its own engine of that stall.
//!
//! No transport returns a datagram to its sender. **A customer that has become a voter gets that voter's answer too**, because
//! the other voters may be fewer than a quorum. The datagrams are queued, since no engine is called under the customer's lock.

use std::collections::BTreeSet;

use huddle_types::{Destination, GroupId, PeerId, Transmit};
use parking_lot::Mutex;

use crate::context::Context;
use crate::device::{Device, Frame};

/// The source of a datagram from this device. No transport assigns it.
const LOCAL_PEER: PeerId = PeerId(u64::MAX - 1);

#[derive(Default)]
pub(crate) struct Loopback(Mutex<State>);

#[derive(Default)]
struct State {
    /// The stalls of this device whose visits await an answer.
    group_ids: BTreeSet<GroupId>,
    queries: Vec<(GroupId, Vec<u8>)>,
    answers: Vec<Vec<u8>>,
}

impl Loopback {
    /// Queues a visit's `transmit` for the engine of `group_id`, if the device has one.
    pub fn push_query(&self, context: &Context, group_id: GroupId, transmit: &Transmit) {
        if !context.stalls.list_running_stalls(group_id, None).is_empty() {
            let mut state = self.0.lock();
            state.group_ids.insert(group_id);
            state.queries.push((group_id, transmit.payload.clone()));
            context.environment.schedule_deadline(context.environment.read_monotonic());
        }
    }

    /// Queues an engine's `transmit` for the visit of `group_id`, if that awaits an answer. Returns whether it is for no other device.
    pub fn push_answer(&self, context: &Context, group_id: GroupId, transmit: &Transmit) -> bool {
        let (mut state, is_local) = (self.0.lock(), transmit.destination == Destination::Peer(LOCAL_PEER));
        if state.group_ids.contains(&group_id) && (is_local || transmit.destination == Destination::Broadcast) {
            state.answers.push(transmit.payload.clone());
            context.environment.schedule_deadline(context.environment.read_monotonic());
        }
        is_local
    }

    /// Ends the answers for the visit of `group_id`, until its next query.
    pub fn stop_visit(&self, group_id: GroupId) {
        self.0.lock().group_ids.remove(&group_id);
    }

    /// Passes each queued datagram to its receiver.
    pub fn deliver_datagrams(&self, device: &Device) {
        let arrival_time = device.context.environment.read_monotonic();
        let queries = std::mem::take(&mut self.0.lock().queries);
        for (group_id, payload) in queries {
            let stalls = device.context.stalls.list_running_stalls(group_id, None);
            for stall in stalls.iter().filter(|stall| !stall.is_reclaiming_space() && stall.is_voter()) {
                _ = stall.update(|engine, now| {
                    engine.handle_datagram(now, LOCAL_PEER, &payload);
                    Ok(())
                });
            }
        }
        let answers = std::mem::take(&mut self.0.lock().answers);
        let frames = Vec::from_iter(answers.iter().map(|payload| Frame { source: LOCAL_PEER, arrival_time, payload }));
        if !frames.is_empty() {
            device.handle_visit_frames(&frames);
        }
    }
}
