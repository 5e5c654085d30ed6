//! The demo's automatic payments.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use huddle_engine::Request;
use rand::seq::SliceRandom;

use super::group::DemoGroup;
use super::tracker::Payment;

const AMOUNT_RANGE: RangeInclusive<u64> = 50..=500;

/// Submits payments between random active members at the group's present rate. Never returns.
pub async fn generate_payments(group: &Arc<DemoGroup>) {
    let mut rate_changes = group.payments_per_s.subscribe();
    loop {
        let payments_per_s = *rate_changes.borrow_and_update();
        let submit_periodically = async {
            let mut ticks = tokio::time::interval(Duration::from_secs(1) / payments_per_s.into());
            loop {
                ticks.tick().await;
                start_payment(group);
            }
        };
        tokio::select! {
            _ = rate_changes.changed() => {}
            () = submit_periodically, if payments_per_s > 0 => {}
        }
    }
}

fn start_payment(group: &Arc<DemoGroup>) {
    let mut indices = group.list_active_indices();
    indices.shuffle(&mut rand::rng());
    let [payer_index, payee_index, ..] = indices[..] else { return };
    let (payee, amount) = (group.members[payee_index].key, rand::random_range(AMOUNT_RANGE));
    let id = group.tracker.lock().record_submission(Payment { payer_index, payee, amount });
    let group = group.clone();
    tokio::spawn(async move {
        let request = Request::Transfer { payee, amount, reference: String::new() };
        // After any other error the outcome is unknown, so the payment stays pending for the check.
        if let Err(huddle_api::Error::Refused(_)) = group.members[payer_index].client.submit(&id, &request).await {
            group.tracker.lock().record_rejection(&id);
        }
    });
}
