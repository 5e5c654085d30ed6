//! One timer for all groups.
//!
//! The timer thread waits for it, except while the receive thread polls for frames and so wakes often anyway.

use huddle_types::Instant;
use parking_lot::{Condvar, Mutex};

use crate::clock::Clock;

#[derive(Default)]
struct State {
    deadline: Option<Instant>,
    /// Whether the receive thread runs the timers.
    is_polling: bool,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct Timer {
    state: Mutex<State>,
    timer_thread: Condvar,
    receive_thread: Condvar,
}

impl Timer {
    /// Makes the timer fire no later than `deadline`.
    pub fn schedule_deadline(&self, deadline: Instant) {
        let mut state = self.state.lock();
        if state.deadline.is_none_or(|current| deadline < current) {
            state.deadline = Some(deadline);
            if state.is_polling { &self.receive_thread } else { &self.timer_thread }.notify_one();
        }
    }

    /// Blocks until the earliest scheduled deadline outside polling, and forgets all deadlines. Returns false once
    /// closed.
    pub fn wait_for_deadline(&self, clock: &Clock) -> bool {
        let mut state = self.state.lock();
        while !state.is_closed {
            match state.deadline.filter(|_| !state.is_polling).map(|deadline| deadline - clock.read_monotonic()) {
                Some(remaining) if remaining.is_zero() => {
                    state.deadline = None;
                    return true;
                }
                Some(remaining) => _ = self.timer_thread.wait_for(&mut state, remaining),
                None => self.timer_thread.wait(&mut state),
            }
        }
        false
    }

    /// Starts polling, blocks until the earliest scheduled deadline or `limit`, and forgets all deadlines.
    pub fn wait_for_poll(&self, clock: &Clock, limit: Instant) {
        let mut state = self.state.lock();
        state.is_polling = true;
        loop {
            let remaining = state.deadline.map_or(limit, |deadline| deadline.min(limit)) - clock.read_monotonic();
            if remaining.is_zero() {
                state.deadline = None;
                return;
            }
            self.receive_thread.wait_for(&mut state, remaining);
        }
    }

    /// Returns the deadlines to the timer thread.
    pub fn stop_polling(&self) {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.is_polling) && state.deadline.is_some() {
            self.timer_thread.notify_one();
        }
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.timer_thread.notify_one();
    }
}

/// Lets the kernel wake the calling thread up to 1 ms late, together with another timer (`journal/phone-cost.md`).
pub(crate) fn allow_timer_slack() {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    if let Err(error) = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1_000_000)) {
        tracing::debug!(%error, "failed to set the timer slack");
    }
}
