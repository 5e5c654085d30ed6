//! Finds the voters that stay available, before this one takes a step that the group survives only if enough of them do.
//!
//! The caller has a *marker* ordered, which is a `Barrier` with a known prefix. Another voter is available if it has signed an
//! event since, and no recent marker of it precedes the caller's. So of two voters that call together, the later one knows.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_gossip::Gossip;
use huddle_types::{AccountId, EntryRecord, Instant, LogRecord, Operation, Position, Voter};
use rand::RngExt;

use super::queue_operation;
use crate::context::Context;
use crate::node_view::NodeView;
use crate::outbox::Outbox;

const MARKER_PREFIX: [u8; 4] = *b"gone";
/// A caller takes its step within this time of the start of its call, or not at all.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long another voter's marker applies. It exceeds [`CALL_TIMEOUT`].
const MARKER_TIMEOUT: Duration = Duration::from_secs(8);

struct Call {
    marker: Operation,
    started_at: Instant,
    position: Option<Position>,
}

#[derive(Default)]
pub(super) struct RollCall {
    own_call: Option<Call>,
    /// The position of each other account's last marker, and when this node executed it.
    markers: BTreeMap<AccountId, (Position, Instant)>,
}

impl RollCall {
    pub fn record_entry(&mut self, now: Instant, position: Position, record: &LogRecord) {
        let Some(EntryRecord { account, operation, rejection, .. }) = record.as_entry() else { return };
        match (operation, &mut self.own_call) {
            (_, Some(call)) if call.marker == *operation => call.position = Some(position),
            (Operation::Barrier { salt }, _) if salt.starts_with(&MARKER_PREFIX) => {
                // A voter that repeats its call keeps its precedence.
                let previous = self.markers.get(account).filter(|(_, time)| now < *time + MARKER_TIMEOUT);
                self.markers.insert(*account, (previous.map_or(position, |(position, _)| *position), now));
            }
            (Operation::Resume { .. } | Operation::Leave, _) if rejection.is_none() => _ = self.markers.remove(account),
            _ => {}
        }
    }

    pub fn is_marker_ordered(&self) -> bool {
        self.own_call.as_ref().is_some_and(|call| call.position.is_some())
    }

    pub fn end_call(&mut self) {
        self.own_call = None;
    }

    /// Queues a marker if this node is current, unless one is pending or the last call started within `interval`.
    pub fn start_call(&mut self, context: &mut Context, outbox: &mut Outbox, interval: Duration) {
        let is_running = |call: &Call| {
            context.now < call.started_at + interval
                || outbox.iter_operations(context.node().get_final_nonce()).any(|pending| *pending == call.marker)
        };
        if context.status.is_current && !self.own_call.as_ref().is_some_and(is_running) {
            let mut salt: [u8; 8] = context.rng.random();
            salt[..MARKER_PREFIX.len()].copy_from_slice(&MARKER_PREFIX);
            let marker = Operation::Barrier { salt };
            self.own_call = Some(Call { marker: marker.clone(), started_at: context.now, position: None });
            queue_operation(context.node(), outbox, marker);
        }
    }

    /// Lists the other voters that are known to be available. It is empty until the own marker is ordered.
    pub fn list_available_voters<'a>(&self, node: NodeView<'a>, gossip: &Gossip) -> Vec<&'a Voter> {
        let Some(Call { started_at, position: Some(own_position), .. }) = self.own_call else { return Vec::new() };
        let is_earlier =
            |&(position, time): &(Position, Instant)| position < own_position && started_at < time + MARKER_TIMEOUT;
        let is_available = |voter: &&Voter| {
            voter.key != node.key
                && gossip.get_last_event_time(voter.id) > Some(started_at)
                && !self.markers.get(&voter.account).is_some_and(is_earlier)
        };
        node.ledger.roster().voters.iter().filter(is_available).collect()
    }
}
