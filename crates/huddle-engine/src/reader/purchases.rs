//! Lists the purchases that an account has in progress, in the form of those at a visited stall.

use super::GroupReader;
use crate::{PurchaseState, PurchaseView, Request};

impl GroupReader<'_> {
    pub fn list_pending_purchases(&self) -> Vec<PurchaseView> {
        let genesis = self.node.ledger.genesis();
        let views = self.outbox.iter_expiring().filter_map(|(index, request, expiry, is_signed)| {
            let Request::Purchase { amount, reference, .. } = request else { return None };
            Some(PurchaseView {
                id: self.outbox.get_request(index)?.id.clone(),
                group_id: *self.node.ledger.group(),
                stall_name: genesis.name.to_string(),
                vendor: self.node.get_vendor_key(),
                currency: genesis.currency.code().to_owned(),
                decimal_places: genesis.currency.minor_digits(),
                amount: *amount,
                reference: reference.clone(),
                unix_time_ms: expiry.submitted_ms,
                state: if is_signed { PurchaseState::Unanswered } else { PurchaseState::Waiting },
                position: None,
                order_number: None,
                refunded_amount: 0,
                reason: None,
                customer_key: is_signed.then_some(self.node.key),
                is_left: self.node.local.is_leaving,
                duplicate_of: None,
            })
        });
        let is_running = self.node.fault.is_none() && !self.node.is_archive();
        views.filter(|view| is_running && !self.commits.is_submission_unsynced(&view.id)).collect()
    }
}
