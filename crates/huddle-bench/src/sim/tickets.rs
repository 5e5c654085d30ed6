//! A simulated device's tickets. Every update is durable at once.

use std::sync::Mutex;

use huddle_engine::{HeldTicket, Result, TicketStore};
use huddle_types::{BearerTicket, GroupId};

pub(super) struct MemoryTickets(Mutex<Vec<HeldTicket>>);

impl MemoryTickets {
    pub fn new(bearer: Option<BearerTicket>) -> Self {
        Self(Mutex::new(Vec::from_iter(bearer.map(HeldTicket::new))))
    }

    pub fn create_copy(&self) -> Self {
        Self(Mutex::new(self.list_tickets()))
    }
}

impl TicketStore for MemoryTickets {
    fn list_tickets(&self) -> Vec<HeldTicket> {
        self.0.lock().expect("an update of the tickets panicked").clone()
    }

    fn update_tickets(&self, update: &mut dyn FnMut(&mut Vec<HeldTicket>)) -> Result<()> {
        update(&mut self.0.lock().expect("an update of the tickets panicked"));
        Ok(())
    }

    /// A simulation runs no settlement, which is the only reader of the evidence.
    fn save_evidence(&self, _: &GroupId, _: &str) -> Result<()> {
        Ok(())
    }
}
