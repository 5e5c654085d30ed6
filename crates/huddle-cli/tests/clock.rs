//! The times of payments when a device's wall clock is wrong.

mod common;

use std::time::UNIX_EPOCH;

use common::{Network, Phone};
use huddle_engine::Phase;

const DAY_MS: i64 = 86_400_000;

/// Returns by how many whole days the latest entry of `phone` is dated ahead.
async fn read_error_days(phone: &Phone) -> i64 {
    let entries = phone.run_json(&["export", "--format", "json"]).await;
    let time_ms = entries.as_array().unwrap().last().unwrap()["unix_time_ms"].as_i64().unwrap();
    (time_ms - UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 + DAY_MS / 2).div_euclid(DAY_MS)
}

#[tokio::test]
async fn payments_have_the_right_date_once_the_founder_corrects_its_clock() {
    let network = Network::start().await;
    let ann = network.start_phone("Ann").await;
    ann.process.client().set_clock_offset(365 * DAY_MS).await.unwrap();
    ann.run_json(&["create", "Camp", "--name", "Ann"]).await;
    ann.run_json(&["deposit", "100"]).await;
    assert_eq!(read_error_days(&ann).await, 365);

    ann.process.client().set_clock_offset(0).await.unwrap();
    ann.run_json(&["deposit", "1"]).await;
    assert_eq!(read_error_days(&ann).await, 0);
    let ben = network.start_phone("Ben").await;
    ben.run_json(&["join", &ann.run_text(&["invite"]).await, "--name", "Ben"]).await;
    ben.wait_for_status(|status| status.phase == Phase::Voting).await;
    ann.run_json(&["pay", "Ben", "1"]).await;
    ben.run_json(&["pay", "Ann", "1"]).await;
    assert_eq!(read_error_days(&ben).await, 0);
}
