//! The points at which a test harness can observe and alter what an engine sends.
//!
//! Without the `hook` feature nothing can install a hook, and the calls compile to nothing. A build of the whole
//! workspace has the feature, but the linker drops `set_hook` from `huddle`, which never calls it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_link::{Link, LinkEvent};
use huddle_store::Store;
use huddle_types::{Destination, Event, EventBody, Instant, SecretKey, Transmit};
use rand::rngs::ChaCha20Rng;

use crate::message::Message;

/// Observes and alters an engine's traffic, for tests of its peers. Each default method changes nothing.
#[allow(unused_variables)]
pub trait Hook: Send {
    /// Sees each received datagram, still encrypted.
    fn observe_datagram(&mut self, datagram: &[u8]) {}

    /// Sees each received frame, message and symbol before the engine does.
    fn observe_input(&mut self, context: &mut HookContext, input: &LinkEvent) {}

    /// Returns whether a voter should create an event now, whatever the creation rule and its turn.
    fn should_force_event(&mut self, now: Instant) -> bool {
        false
    }

    /// Alters an own event before it is signed.
    fn edit_event(&mut self, context: &mut HookContext, body: &mut EventBody) {}

    /// Returns whether the engine should send this gossip frame. The hook can send others in its stead.
    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        true
    }

    /// Returns whether the engine should send this message.
    fn filter_message(&mut self, message: &Message) -> bool {
        true
    }

    /// Returns whether the node should wait for a block, and so sync, although it knows of nothing to order.
    fn should_force_wait(&self) -> bool {
        false
    }

    /// Returns whether the engine should answer its neighbors' catch-up requests.
    fn should_serve_requests(&self) -> bool {
        true
    }

    /// Runs after each batch of inputs, and returns when to run again at the latest.
    fn run_timers(&mut self, context: &mut HookContext) -> Option<Instant> {
        None
    }

    /// Returns the next datagram to send.
    fn poll_transmit(&mut self, link: &mut Link) -> Option<Transmit> {
        link.poll_transmit()
    }
}

/// The engine's state during a call of a [`Hook`].
pub struct HookContext<'a> {
    /// The time of the call.
    pub now: Instant,
    /// The member's key.
    pub secret_key: &'a SecretKey,
    /// The executed state.
    pub ledger: &'a Ledger,
    /// The durable state.
    pub store: &'a Store,
    /// Encodes events and frames.
    pub gossip: &'a Gossip,
    /// Sends frames, messages and blobs.
    pub link: &'a mut Link,
    /// The latest ordered events, oldest first.
    pub ordered_events: &'a VecDeque<Arc<Event>>,
    /// The engine's randomness.
    pub rng: &'a mut ChaCha20Rng,
    /// Counters that [`get_metrics`](super::Engine::get_metrics) reports with the prefix `engine_`.
    pub counters: &'a mut BTreeMap<&'static str, u64>,
}

/// Returns the installed hook. Without the feature it is constantly `None`, which removes every caller's branch.
#[inline(always)]
pub(super) fn get_hook(hook: &mut Option<Box<dyn Hook>>) -> Option<&mut (dyn Hook + 'static)> {
    if cfg!(feature = "hook") { hook.as_deref_mut() } else { None }
}
