//! An idle group certifies its last payments, because settlement pays nothing else.

use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{Config, Engine, GroupSettings, NewGroup, Request};
use huddle_store::{MemoryDisk, Store};
use huddle_types::{DirectVerifier, Instant, Medium, SecretKey};

/// Returns the founder's certified balance `idle_s` seconds after it deposits 500.
fn get_certified_balance(idle_s: u64, should_sleep: bool) -> Option<i64> {
    let (secret_key, verifier) = (SecretKey::from_seed([1; 32]), Arc::new(DirectVerifier));
    let request = Request::Deposit { account: secret_key.get_public_key(), amount: 500 };
    let config = Config {
        secret_key,
        medium: Medium::Broadcast,
        max_payload_bytes: 1200,
        seed: [2; 32],
        unix_time_ms: 0,
        verifier,
    };
    let group = NewGroup::new(&config, GroupSettings::default()).unwrap();
    let mut now = Instant::default();
    let mut engine = Engine::create(config, Store::open_memory(&MemoryDisk::default()).unwrap(), group, now).unwrap();
    engine.submit(now, "deposit".parse().unwrap(), request).unwrap();
    for step_index in 0..idle_s * 100 {
        now += Duration::from_millis(10);
        if should_sleep && step_index == 200 {
            engine.sleep(now).unwrap();
        }
        engine.handle_timeout(now);
        while engine.poll_transmit(now).is_some() {}
    }
    assert_eq!(engine.get_balance().final_balance, 500);
    Some(engine.export_statement(now).ok()?.balances[0].balance)
}

#[test]
fn money_is_certified_after_a_timeout_or_before_sleep() {
    assert_eq!(get_certified_balance(10, false), None);
    assert_eq!(get_certified_balance(30, false), Some(500));
    assert_eq!(get_certified_balance(10, true), Some(500));
}
