//! One timer for all groups.

use huddle_types::Instant;
use parking_lot::{Condvar, Mutex};

use crate::clock::Clock;

#[derive(Default)]
struct State {
    deadline: Option<Instant>,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct Timer {
    state: Mutex<State>,
    state_changed: Condvar,
}

impl Timer {
    /// Makes the timer fire no later than `deadline`.
    pub fn schedule_deadline(&self, deadline: Instant) {
        let mut state = self.state.lock();
        if state.deadline.is_none_or(|current| deadline < current) {
            state.deadline = Some(deadline);
            self.state_changed.notify_one();
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.state.lock().deadline
    }

    /// Blocks until the earliest scheduled deadline, and forgets all deadlines. Returns false once closed.
    pub fn wait_for_deadline(&self, clock: &Clock) -> bool {
        let mut state = self.state.lock();
        while !state.is_closed {
            match state.deadline.map(|deadline| deadline - clock.read_monotonic()) {
                Some(remaining) if remaining.is_zero() => {
                    state.deadline = None;
                    return true;
                }
                Some(remaining) => _ = self.state_changed.wait_for(&mut state, remaining),
                None => self.state_changed.wait(&mut state),
            }
        }
        false
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.state_changed.notify_one();
    }
}
