//! The link's events that wait for the next batch, with the times at which their datagrams arrived.
//!
//! Gossip aligns its turns and measures the round trip by these times. The time of the batch would make both late.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_link::{Link, LinkEvent};
use huddle_types::Instant;

const SOCKET_DRAIN_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Arrivals {
    events: VecDeque<(Instant, LinkEvent)>,
    /// The latest time that [`Self::poll_event`] has returned, or at which it found no event.
    last_time: Instant,
    /// Datagrams before this time waited in the socket while the process was stopped.
    stale_until: Instant,
}

impl Arrivals {
    /// Drops the datagrams that the socket buffered during a long stop. They would pass for recent ones.
    pub fn skip_buffered_datagrams(&mut self, now: Instant) {
        self.stale_until = now + SOCKET_DRAIN_TIME;
    }

    pub fn is_stale(&self, arrival_time: Instant) -> bool {
        arrival_time < self.stale_until
    }

    /// Takes the events of `link`, whose last datagram arrived at `arrival_time`.
    pub fn collect_events(&mut self, arrival_time: Instant, link: &mut Link) {
        self.events.extend(std::iter::from_fn(|| link.poll_event()).map(|event| (arrival_time, event)));
    }

    /// Returns the next event and its arrival time. That time never decreases, and is at most `max_age` before `now`.
    pub fn poll_event(&mut self, now: Instant, max_age: Duration, link: &mut Link) -> Option<(Instant, LinkEvent)> {
        self.collect_events(now, link);
        let (arrival_time, event) = self.events.pop_front().unzip();
        self.last_time = arrival_time.unwrap_or(now).max(self.last_time).max(now.saturating_sub(max_age));
        Some((self.last_time, event?))
    }
}
