//! A hook between a group's engine and the transport.

use huddle_engine::Engine;
use huddle_types::{Instant, PeerId, Transmit};

/// Lets a test harness observe and alter one group's traffic. See [`crate::Group::set_interceptor`].
///
/// The node calls each method instead of the [`Engine`] method of the same name, to which it forwards by default.
pub trait Interceptor: Send {
    /// Processes a datagram from `source`.
    fn handle_datagram(&mut self, engine: &mut Engine, now: Instant, source: PeerId, datagram: &[u8]) {
        engine.handle_datagram(now, source, datagram);
    }

    /// Returns the next datagram to send.
    fn poll_transmit(&mut self, engine: &mut Engine, now: Instant) -> Option<Transmit> {
        engine.poll_transmit(now)
    }

    /// Returns when to run the engine's timers and call [`Self::poll_transmit`] again.
    fn poll_timeout(&self, engine: &Engine) -> Option<Instant> {
        engine.poll_timeout()
    }
}

pub(crate) struct PassThrough;

impl Interceptor for PassThrough {}
