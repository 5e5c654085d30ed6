//! Deadlines under clock corrections, replayed datagrams and stopped tills.

mod late_sales;

use huddle_types::PeerId;

use super::*;

impl Stall {
    pub(super) fn restart_till(&mut self, disk: Disk, skew_ms: i64) {
        let others = self.network.devices.split_off(1);
        self.network.devices.clear();
        self.network.add_device(disk, |config, store, now| Engine::open(skew_clock(config, skew_ms), store, now));
        self.network.devices.extend(others);
    }

    /// Returns a stall with takings of 500 that has been idle for 30 s.
    fn open_idle(staff_count: usize) -> Self {
        let mut stall = Self::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 500);
        stall.network.run_for(Duration::from_secs(30));
        stall
    }

    /// Submits a purchase, and runs the network until the customer has signed its draw.
    fn sign_purchase(&mut self, id: &str, amount: u64) {
        let (wallet, unsigned) = (self.wallet.clone(), self.wallet.list_remaining());
        self.submit_purchase(id, amount, None);
        self.network.wait_until(self.customer, |_| wallet.list_remaining() != unsigned);
    }

    /// Returns what the till sends while another customer buys and this one is out of range.
    fn record_till_datagrams(&mut self) -> Vec<Vec<u8>> {
        let wallet = Arc::new(Wallet::default());
        wallet.tickets.lock().unwrap().push(HeldTicket::new(issue_ticket(9, 5000)));
        let mut other = Self { network: std::mem::take(&mut self.network), customer: 2, wallet };
        other.add_customer(Disk::default(), 0);
        other.submit_purchase("other", 100, None);
        let (Network { mut now, mut devices }, mut datagrams) = (other.network, Vec::new());
        for _ in 0..100 {
            now += Duration::from_millis(10);
            for (source, destination) in [(0, 2), (2, 0)] {
                devices[source].engine.handle_timeout(now);
                while let Some(sent) = devices[source].engine.poll_transmit(now) {
                    devices[destination].engine.handle_datagram(now, PeerId(source as u64), &sent.payload);
                    datagrams.extend((source == 0).then(|| sent.payload.to_vec()));
                }
            }
        }
        assert_eq!(devices.pop().unwrap().engine.list_pending_submissions(), []);
        self.network = Network { now, devices };
        datagrams
    }

    fn replay_datagrams(&mut self, datagrams: &[Vec<u8>], is_till_running: bool) {
        for datagram in datagrams {
            self.network.devices[1].engine.handle_datagram(self.network.now, PeerId(0), datagram);
            self.network.run_with_filter(Duration::from_millis(10), |_, _| is_till_running);
        }
    }
}

#[test]
fn purchase_lapses_although_the_clocks_of_the_staff_are_set_back() {
    for (staff_count, setback_ms, is_restarted) in
        [(1, 300_000, false), (1, 100_000, false), (4, 300_000, false), (1, 300_000, true)]
    {
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        stall.network.run_for(Duration::from_secs(120));
        stall.lose_purchase("abandoned", 2000);
        stall.run_without(&[stall.customer], 30);
        let now = stall.network.now;
        if is_restarted {
            stall.restart_till(stall.network.devices[0].disk.create_copy(), -setback_ms);
        } else {
            for device in &mut stall.network.devices[..staff_count] {
                device.engine.set_wall_clock(now, 1_800_000_000_000 + now.0 / 1000 - setback_ms as u64);
            }
        }
        stall.run_without(&[stall.customer], 32);
        assert_eq!(stall.wait_for_result("abandoned"), "Rejected: lapsed", "{staff_count} {setback_ms} {is_restarted}");
        stall.network.run_for(Duration::from_secs(5));
        stall.complete_purchase("next", 4900);
    }
}

#[test]
fn purchases_apply_after_repeated_resets_of_the_clocks_of_the_staff() {
    for staff_count in [1, 4] {
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        for (index, base_ms) in [0, 1_800_000_000_000].repeat(5).into_iter().enumerate() {
            let now = stall.network.now;
            for device in &mut stall.network.devices[..staff_count] {
                device.engine.set_wall_clock(now, base_ms + now.0 / 1000);
            }
            stall.network.run_for(Duration::from_secs(30));
            stall.complete_purchase(&index.to_string(), 100);
        }
        stall.network.run_for(Duration::from_secs(30));
        stall.lose_purchase("abandoned", 100);
        stall.run_without(&[stall.customer], 62);
        assert_eq!(stall.wait_for_result("abandoned"), "Rejected: lapsed");
    }
}

#[test]
#[should_panic(expected = "bug 473")]
fn purchase_applies_immediately_after_the_clock_of_the_till_is_set_forward() {
    let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 100);
    let now = stall.network.now;
    stall.network.devices[0].engine.set_wall_clock(now, 1_800_000_300_000 + now.0 / 1000);
    stall.submit_purchase("second", 200, None);
    assert_eq!(stall.wait_for_result("second"), "applied", "bug 473");
}

#[test]
fn replayed_datagrams_neither_lock_ticket_value_nor_falsify_the_clock() {
    for (is_till_running, delay_s, expected) in [(false, 5, "Withdrawn: lapsed"), (true, 75, "applied")] {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 500);
        let datagrams = stall.record_till_datagrams();
        stall.run_without(&[1], delay_s);
        stall.replay_datagrams(&datagrams, false);
        stall.submit_purchase("second", 4500, None);
        stall.replay_datagrams(&datagrams, is_till_running);
        stall.run_without(if is_till_running { &[] } else { &[0] }, 62);
        assert_eq!(stall.wait_for_result("second"), expected);
    }
}

#[test]
fn no_draw_is_signed_for_a_till_that_has_stopped_after_a_restore() {
    for delay_s in [2, 15] {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
        let store = stall.network.devices[0].disk.store.create_copy();
        stall.complete_purchase("first", 500);
        stall.restart_till(Disk { store, counter: stall.network.devices[0].disk.counter.create_copy() }, 0);
        stall.network.run_for(Duration::from_secs(delay_s));
        stall.submit_purchase("second", 3000, None);
        stall.network.run_for(Duration::from_secs(62));
        assert_eq!(
            (stall.get_submission("second").reason, stall.wallet.list_remaining()),
            (Some("lapsed".into()), vec![4500])
        );
    }
}

#[test]
fn purchase_that_no_quorum_saw_before_its_deadline_lapses() {
    let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 500);
    stall.network.run_for(Duration::from_secs(30));
    stall.submit_purchase("lunch", 2000, None);
    let wallet = stall.wallet.clone();
    stall.network.run_with_filter(Duration::from_secs(120), |source, destination| {
        wallet.list_remaining() == [4500] || [source, destination].iter().all(|index| ![2, 3].contains(index))
    });
    assert_eq!(stall.wait_for_result("lunch"), "Rejected: lapsed");
}

#[test]
fn purchase_that_arrives_after_the_loss_of_the_quorum_applies_only_if_that_returns_in_time() {
    for (staff_count, outage_s, expected) in
        [(4, 20, "applied"), (4, 90, "Rejected: lapsed"), (7, 20, "applied"), (7, 90, "Rejected: lapsed")]
    {
        // The group is still busy with the first purchase, or idle.
        for idle_ms in [0, 100, 300, 1000, 30_000] {
            let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
            stall.complete_purchase("first", 500);
            stall.network.run_for(Duration::from_millis(idle_ms));
            stall.sign_purchase("lunch", 2000);
            stall.run_without(&Vec::from_iter(staff_count * 2 / 3..staff_count), outage_s);
            let case = format!("staff_count = {staff_count}, outage_s = {outage_s}, idle_ms = {idle_ms}");
            assert_eq!(stall.wait_for_result("lunch"), expected, "{case}");
            let takings = stall.get_takings();
            assert_eq!(takings + stall.wallet.list_remaining()[0] as i64, 5000, "{case}");
        }
    }
}

#[test]
fn own_purchase_of_a_voter_that_has_just_lost_its_quorum_lapses() {
    for idle_ms in [0, 100, 300, 1000] {
        let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
        let wallet = Arc::new(Wallet::default());
        wallet.tickets.lock().unwrap().push(HeldTicket::new(issue_ticket(9, 5000)));
        stall.network.devices[1].engine.set_ticket_store(wallet.clone());
        stall.customer = 1;
        stall.complete_purchase("first", 500);
        stall.network.run_for(Duration::from_millis(idle_ms));
        stall.submit_purchase("lunch", 2000, None);
        stall.run_without(&[2, 3], 90);
        let result = (stall.wait_for_result("lunch"), wallet.list_remaining());
        assert_eq!(result, ("Withdrawn: lapsed".to_owned(), vec![4500]), "idle_ms = {idle_ms}");
        stall.complete_purchase("dinner", 100);
    }
}

#[test]
fn purchase_at_a_till_with_a_full_disk_applies_only_if_space_returns_in_time() {
    for (outage_s, expected) in [(10, "applied"), (90, "Rejected: lapsed")] {
        for (staff_count, is_restarted) in [(1, false), (1, true), (2, false), (2, true)] {
            let case = format!("outage_s = {outage_s}, staff_count = {staff_count}, is_restarted = {is_restarted}");
            let mut stall = Stall::open_idle(staff_count);
            let (disk, customer) = (stall.network.devices[0].disk.clone(), stall.customer);
            disk.store.set_full(true);
            stall.sign_purchase("lunch", 2000);
            // Only the till can carry the purchase.
            let is_delivered = |source, destination| source != customer || destination == 0;
            stall.network.run_with_filter(Duration::from_secs(outage_s), is_delivered);
            assert_eq!(stall.network.devices[0].engine.get_phase(), Phase::Halted, "{case}");

            disk.store.set_full(false);
            if is_restarted {
                stall.restart_till(disk, 0);
            }
            assert_eq!(stall.wait_for_result("lunch"), expected, "{case}");
            stall.network.run_for(Duration::from_secs(5));
            stall.complete_purchase("dinner", 100);
            assert_eq!(stall.get_takings() + stall.wallet.list_remaining()[0] as i64, 5000, "{case}");
            assert!(stall.network.devices.iter().all(|device| device.engine.list_fork_proofs().is_empty()), "{case}");
        }
    }
}

#[test]
fn till_that_discards_a_purchase_keeps_delegating_commits_and_passes_an_earlier_barrier() {
    let mut stall = Stall::open_idle(1);
    stall.network.devices[0].disk.store.set_full(true);
    stall.sign_purchase("lunch", 2000);
    stall.network.wait_for_phase(0, Phase::Halted);
    let (mut now, till) = (stall.network.now, &mut stall.network.devices[0]);
    till.disk.store.set_full(false);
    till.engine.delegate_commits();
    let (barrier, mut commit_count) = (till.engine.request_barrier(now), 0);
    while !till.engine.has_passed_barrier(barrier).unwrap() {
        now += Duration::from_millis(10);
        till.engine.handle_timeout(now);
        while till.engine.poll_transmit(now).is_some() {}
        commit_count += till.engine.poll_commit().iter().count();
        till.engine.handle_commit(now);
    }
    assert_eq!(till.engine.get_balance().final_balance, 500);
    till.engine.queue_submission(now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    till.engine.poll_transmit(now + Duration::from_secs(1));
    assert!(commit_count > 0 || till.engine.poll_commit().is_some());
}

/// Starts a one-way outage as a purchase is signed, `idle_ms` after the previous one. The purchase must lapse.
fn check_one_way_outage(staff_count: usize, idle_ms: u64) {
    let case = format!("staff_count = {staff_count}, idle_ms = {idle_ms}");
    let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 500);
    stall.network.run_for(Duration::from_millis(idle_ms));
    stall.sign_purchase("lunch", 2000);
    let unreachable = staff_count * 2 / 3..staff_count;
    stall.network.run_with_filter(Duration::from_secs(90), |_, destination| !unreachable.contains(&destination));
    let status = stall.network.devices[0].engine.get_status(stall.network.now);
    assert_eq!(stall.wait_for_result("lunch"), "Rejected: lapsed", "{case}");
    let missing = Vec::from_iter(status.missing_voters.iter().map(|voter| voter.id as usize));
    assert_eq!((status.needed_voter_count, missing), (1, Vec::from_iter(unreachable)), "{case}");
}

#[test]
fn purchase_lapses_while_voters_of_its_quorum_send_but_do_not_receive() {
    for staff_count in [4, 7] {
        for idle_ms in [500, 1000, 3000, 6000, 30_000] {
            check_one_way_outage(staff_count, idle_ms);
        }
    }
}

#[test]
fn expelled_sole_till_closes_its_stall() {
    let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 500);
    stall.network.run_for(Duration::from_secs(5));
    let (disk, payee) = (stall.network.devices[0].disk.create_copy(), crate::network::derive_key(1).get_public_key());
    for amount in [1, 2] {
        stall.restart_till(disk.create_copy(), 0);
        stall.submit_request(0, "fork", Request::Transfer { payee, amount, reference: String::new() });
        stall.network.run_for(Duration::from_secs(5));
    }
    stall.network.wait_until(0, |engine| engine.list_fork_proofs().iter().any(|proof| proof.is_expelled));
    stall.network.wait_for_phase(0, Phase::Dissolved);
}
