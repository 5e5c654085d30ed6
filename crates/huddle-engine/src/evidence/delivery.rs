//! Passes on what only this node may know of a fork, once it can submit nothing more.
//!
//! Invariant: a node in contact with its group neither ends its leave nor deletes its headers while it has an unannounced tip,
//! awaits an answer to one, or holds a proof that the log lacks and that it has not broadcast.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, PublicKey};

use super::Evidence;
use crate::context::{Context, Effect};
use crate::message::BranchMessage;

/// A broadcast gets no answer, so it is repeated against loss.
const BROADCAST_COUNT: u32 = 3;
const BROADCAST_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Delivery {
    /// How often this run has broadcast the proof against each key.
    broadcast_counts: BTreeMap<PublicKey, u32>,
    next_broadcast_at: Instant,
    is_running: bool,
}

impl Evidence {
    /// Returns whether this node has ended its participation, and is still passing on its evidence. A status change follows
    /// the end of that.
    pub fn is_delivering(&self) -> bool {
        self.delivery.is_running
    }

    /// Broadcasts the proofs that are due, and updates [`Self::is_delivering`].
    pub fn deliver_evidence(&mut self, context: &mut Context) {
        let is_running = context.node().has_ended() && self.is_comparing_tips(context) | self.broadcast_proofs(context);
        if std::mem::replace(&mut self.delivery.is_running, is_running) && !is_running {
            context.push_effect(Effect::StatusChanged);
        }
    }

    /// Returns whether a proof has broadcasts left. Each member that holds one of its headers then has the proof too.
    fn broadcast_proofs(&mut self, context: &mut Context) -> bool {
        if self.proofs.is_empty() || !context.ledger.is_dissolved() && !context.node().is_account_closed() {
            return false;
        }
        let is_undelivered = |key: &&PublicKey| {
            self.delivery.broadcast_counts.get(key).is_none_or(|&count| count < BROADCAST_COUNT)
                && !context.ledger.find_account(key).is_some_and(|account| account.is_expelled())
        };
        let Some(&key) = self.proofs.keys().find(is_undelivered) else { return false };
        if context.check_timer(self.delivery.next_broadcast_at) {
            *self.delivery.broadcast_counts.entry(key).or_default() += 1;
            self.delivery.next_broadcast_at = context.now + BROADCAST_INTERVAL;
            context.set_deadline(Some(self.delivery.next_broadcast_at));
            self.send_branch_message(context, BranchMessage::Headers(self.proofs[&key].headers.to_vec()));
        }
        true
    }
}
