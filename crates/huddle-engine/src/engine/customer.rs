//! A customer joined with a ticket. It follows the order and verifies finality itself, and never asks for a vote.

use huddle_types::Operation;
use rand::RngExt;

use super::Engine;

impl Engine {
    pub(super) fn is_customer(&self) -> bool {
        match (self.order.own_account, &self.local.join) {
            (Some(account), _) => self.ledger.is_customer(account),
            (None, Some(join)) => self.ledger.genesis().admits_as_customer(&join.admission.credential),
            (None, None) => false,
        }
    }

    /// Queues the entry whose ordering shows a customer that its log is current, unless it knows that or one is pending.
    pub(super) fn queue_barrier(&mut self) {
        let mut pending = self.outbox.iter_operations(self.get_final_nonce());
        let is_pending = pending.any(|operation| matches!(operation, Operation::Barrier { .. } | Operation::Leave));
        drop(pending);
        if !self.recovery.is_fresh && !is_pending && !self.is_account_closed() {
            let barrier = Operation::Barrier { salt: self.rng.random() };
            self.register_salted_entry(&barrier);
            self.queue_operation(barrier);
        }
    }
}
