//! Client calls with retries, and the journal's records of a payment's submission.
//!
//! Invariant: a payment is recorded before its first call, and no call is abandoned. The node may execute it at any time.

use std::time::{Duration, Instant};

use huddle_engine::SubmissionView;

use super::journal::Observation;

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A payment is not retried later than this after its first call.
pub(super) const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);

/// A payee is unknown until the payer's node has ordered its join.
fn can_succeed_later(error: &huddle_api::Error) -> bool {
    error.is_retryable() || error.get_code() == "unknown_account"
}

/// Repeats `call` while it may succeed later.
pub(super) async fn retry_call<T, F: Future<Output = huddle_api::Result<T>>>(call: impl Fn() -> F) {
    while call().await.map(drop).is_err_and(|error| can_succeed_later(&error)) {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the state of a payment, and the node's reason for it.
pub(super) fn describe_state(view: &SubmissionView) -> String {
    let state = if view.is_withdrawn { "Withdrawn".to_owned() } else { format!("{:?}", view.state) };
    let reason = view.reason.clone().or_else(|| Some(format!("{:?}", view.waiting_for.as_ref()?)));
    format!("{state}, {}", reason.as_deref().unwrap_or("no reason"))
}

/// Submits payment `index` with `call`. It counts as refused only if the node refused every call.
pub(super) async fn submit_payment<T, F: Future<Output = huddle_api::Result<T>>>(
    index: usize,
    call: impl Fn() -> F,
    measure_latency_ms: impl Fn() -> u32,
    record_observation: impl Fn(Observation),
) {
    record_observation(Observation::Submitted(index));
    let (deadline, mut is_refused) = (Instant::now() + SUBMIT_TIMEOUT, true);
    while let Err(error) = call().await.map(drop) {
        is_refused &= matches!(error, huddle_api::Error::Refused(_));
        if !can_succeed_later(&error) || Instant::now() + RETRY_INTERVAL > deadline {
            if is_refused {
                record_observation(Observation::Refused(index, error.get_code().to_owned()));
            }
            return;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    record_observation(Observation::Accepted(index, measure_latency_ms()));
}
