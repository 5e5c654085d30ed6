//! A customer restores a backup with a pending purchase, after a lost store has completed it and left.

use std::cell::RefCell;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use super::*;

impl Stall {
    /// Keeps the voters ordering for `duration`, so that a sync has blocks to fetch after its checkpoint.
    fn run_transfers(&mut self, duration: Duration, is_delivered: impl Fn(usize, usize) -> bool) {
        let end = self.network.now + duration;
        while self.network.now < end {
            self.network.submit_transfer(0, &self.network.now.0.to_string(), 1, 1);
            self.network.run_with_filter(Duration::from_millis(20), &is_delivered);
        }
    }
}

/// Bug 3701. The history can arrive before the end of the sync, and its results are withheld until the node is current.
#[test]
fn customer_shows_left_only_with_the_result_of_its_purchase() {
    for seed in 0..32 {
        let mut stall = Stall::open_with_credit(4);
        let customer = stall.customer;
        stall.lose_purchase("first", 10);
        let backup = stall.network.devices[customer].disk.store.create_copy();
        assert_eq!(stall.wait_for_result("first"), "applied");
        stall.network.devices[customer].engine.leave(stall.network.now).unwrap();
        stall.network.wait_for_phase(customer, Phase::Left);
        stall.network.devices[0].engine.export_statement(stall.network.now).unwrap();
        stall.run_transfers(Duration::from_millis(600), |_, _| true);
        let counter = stall.network.devices[customer].disk.counter.clone();
        stall.network.replace_device(customer, Disk { store: backup, counter });
        stall.network.devices[customer].engine.set_ticket_store(stall.wallet.clone());
        let rng = RefCell::new(ChaCha8Rng::seed_from_u64(seed));
        stall.run_transfers(Duration::from_secs(1), |_, destination| {
            destination != customer || rng.borrow_mut().random_bool(0.6)
        });
        stall.network.wait_for_phase(customer, Phase::Left);
        assert_eq!(stall.get_submission("first").state, SubmissionState::Applied, "seed {seed}");
    }
}
