//! Bounds a wait. Swift cannot cancel a call, so the timeout must be on this side.

use std::time::Duration;

use futures_lite::FutureExt;
use futures_timer::Delay;
use huddle_engine::ErrorClass;
use huddle_engine::bindings::HuddleError;

use crate::{Result, convert_error};

/// Returns the result of `wait`, or the retryable error `timeout` after `timeout_ms`. A result that is ready wins.
pub(crate) async fn wait_with_timeout<T>(
    timeout_ms: Option<u32>,
    wait: impl Future<Output = huddle_node::Result<T>>,
) -> Result<T> {
    let wait = async { wait.await.map_err(convert_error) };
    let Some(timeout_ms) = timeout_ms else { return wait.await };
    wait.or(async {
        Delay::new(Duration::from_millis(timeout_ms.into())).await;
        let reason = format!("still waiting after {timeout_ms} ms; the operation continues, so wait again");
        Err(HuddleError::new("timeout", ErrorClass::Retryable, reason))
    })
    .await
}
