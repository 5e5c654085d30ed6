//! A member returns or joins at a position where only customers are in range.

mod dormancy;

use super::*;

/// Short enough that the group never looks idle, which would end a returning voter's wait.
const LOAD_INTERVAL: Duration = Duration::from_millis(10);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

impl Stall {
    /// Forms a group of `voter_count` voters with credit, and one customer. The last voter has paid once.
    pub(super) fn open_with_credit(voter_count: usize) -> Self {
        let (mut network, issuer) = (Network::default(), Some(derive_key(FOUNDER).get_public_key()));
        network.add_device(MemoryDisk::new(), |config, store, now| {
            let settings = GroupSettings { credit_limit: 1_000_000, issuer, ..Default::default() };
            let group = NewGroup::new(&config, settings)?;
            Engine::create(config, store, group, now)
        });
        (1..voter_count).for_each(|_| _ = network.add_member());
        network.complete_transfer(voter_count - 1, "before", 0, 1);
        network.run_for(Duration::from_secs(5));
        let mut stall = Self { network, customer: voter_count, wallet: Wallet::create(&[90]) };
        stall.add_customer(Disk::default(), 0);
        stall.network.wait_for_phase(voter_count, Phase::Following);
        stall
    }

    /// Submits a transfer at device 0, and runs for [`LOAD_INTERVAL`] with only `neighbors` in range of the last voter.
    fn run_load_step(&mut self, neighbors: &[usize]) {
        let remote_voter = self.customer - 1;
        self.network.submit_transfer(0, &self.network.now.0.to_string(), 1, 1);
        self.network.run_with_filter(LOAD_INTERVAL, |source, destination| {
            let endpoints = [source, destination];
            !endpoints.contains(&remote_voter) || neighbors.iter().any(|index| endpoints.contains(index))
        });
    }

    /// Returns whether a transfer of the last voter, which hears only the customer, applies within [`TRANSFER_TIMEOUT`].
    fn try_remote_transfer(&mut self) -> bool {
        let (remote_voter, deadline) = (self.customer - 1, self.network.now + TRANSFER_TIMEOUT);
        let id = self.network.submit_transfer(remote_voter, "after", 0, 1);
        while self.network.now < deadline {
            self.run_load_step(&[self.customer]);
            let state = self.network.devices[remote_voter].engine.get_submission(&id).unwrap().state;
            if state != SubmissionState::Pending {
                assert_eq!(state, SubmissionState::Applied);
                return true;
            }
        }
        false
    }
}

#[test]
fn suspended_voter_pays_through_a_customer_after_a_restart() {
    let mut stall = Stall::open_with_credit(5);
    (0..60).for_each(|_| stall.run_load_step(&[0, 1, 2, 3, 5]));
    let disk_at_crash = stall.network.devices[4].disk.create_copy();
    (0..800).for_each(|_| stall.run_load_step(&[]));
    assert_eq!(stall.network.devices[0].engine.get_status(stall.network.now).voter_count, 4);
    stall.network.replace_device(4, disk_at_crash);
    assert!(stall.try_remote_transfer(), "bug 479: the transfer is pending after {TRANSFER_TIMEOUT:?}");
}

#[test]
fn wiped_voter_pays_through_a_customer() {
    let mut stall = Stall::open_with_credit(2);
    let invite = stall.network.devices[0].engine.create_invite(stall.network.now).unwrap();
    stall.network.wipe_store(1, &invite);
    let is_applied = stall.try_remote_transfer();
    // The same transfer applies once a voter is in range.
    stall.network.complete_transfer(1, "after", 0, 1);
    assert!(is_applied, "bug 480: the transfer is pending after {TRANSFER_TIMEOUT:?}");
}

#[test]
fn customer_runs_backfill_only_for_a_wiped_voter_that_hears_no_voter() {
    for (neighbors, is_backfill_expected) in [(&[2][..], true), (&[0, 2], false)] {
        let mut stall = Stall::open_with_credit(2);
        let invite = stall.network.devices[0].engine.create_invite(stall.network.now).unwrap();
        stall.network.wipe_store(1, &invite);
        let deadline = stall.network.now + TRANSFER_TIMEOUT;
        while stall.network.now < deadline {
            stall.run_load_step(neighbors);
        }
        let [_, voter, customer] = &stall.network.devices[..] else { unreachable!() };
        assert_eq!((voter.engine.get_phase(), voter.engine.find_log_gap()), (Phase::Voting, None));
        assert_eq!(customer.engine.find_log_gap().is_none(), is_backfill_expected);
    }
}

#[test]
fn customers_with_many_neighbors_join_from_beyond_the_range_of_the_till() {
    const NEARBY_CUSTOMER_COUNT: usize = 5;
    let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[90]));
    let is_in_range = |source: usize, destination: usize| {
        source.min(destination) > 0 || source.max(destination) <= NEARBY_CUSTOMER_COUNT
    };
    for index in 2..=2 * NEARBY_CUSTOMER_COUNT {
        (stall.customer, stall.wallet) = (index, Wallet::create(&vec![90; index]));
        // Each ticket admits one key.
        stall.wallet.tickets.lock().unwrap().drain(..index - 1);
        stall.add_customer(Disk::default(), 0);
    }
    stall.network.run_with_filter(TRANSFER_TIMEOUT, is_in_range);
    let phases = Vec::from_iter(stall.network.devices[1..].iter().map(|device| device.engine.get_phase()));
    assert_eq!(phases, [Phase::Following; 2 * NEARBY_CUSTOMER_COUNT]);
}

/// Returns the latency of a transfer in an idle group of three voters, the last of which hears only `neighbors`.
fn measure_idle_transfer_latency(neighbors: &[usize]) -> Duration {
    let mut network = Stall::open_with_credit(3).network;
    let is_in_range = |source, destination| {
        let endpoints = [source, destination];
        !endpoints.contains(&2) || neighbors.iter().any(|index| endpoints.contains(index))
    };
    network.run_for(Duration::from_secs(2));
    let (submitted_at, id) = (network.now, network.submit_transfer(0, "after", 1, 1));
    while network.devices[0].engine.get_submission(&id).unwrap().state != SubmissionState::Applied {
        assert!(network.now - submitted_at < TRANSFER_TIMEOUT, "the transfer did not apply in {TRANSFER_TIMEOUT:?}");
        network.run_with_filter(LOAD_INTERVAL, is_in_range);
    }
    network.now - submitted_at
}

/// Bug 491.
#[test]
fn voters_connected_only_by_a_customer_order_a_transfer_within_five_seconds() {
    const MAX_LATENCY: Duration = Duration::from_secs(5);
    assert!(measure_idle_transfer_latency(&[0, 1, 3]) < MAX_LATENCY);
    let latency = measure_idle_transfer_latency(&[3]);
    assert!(latency < MAX_LATENCY, "the transfer took {latency:?}");
}
