//! Overlapping requests get the results that they would get one at a time, although some of them are rejected.

use huddle_engine::WaitReason;
use huddle_types::TopUp;

use super::*;

const SEED_COUNT: u64 = 24;

fn get_key(device: usize) -> PublicKey {
    crate::network::derive_key(device).get_public_key()
}

fn build_transfer(payee: usize, amount: u64) -> Request {
    Request::Transfer { payee: get_key(payee), amount, reference: String::new() }
}

impl Network {
    fn close_account(&mut self, device: usize) {
        self.devices[device].engine.leave(self.now).unwrap();
        self.wait_for_phase(device, Phase::Left);
        self.run_for(Duration::from_secs(2));
    }

    /// Runs for up to 150 ms and drops a tenth of the datagrams.
    fn run_random_interval(&mut self, rng: &mut ChaCha20Rng) {
        let duration = Duration::from_millis(*[0, 0, 30, 150].choose(rng).unwrap());
        let rng = Mutex::new(rng);
        self.run_with_filter(duration, |_, _| rng.lock().unwrap().random_bool(0.9));
    }
}

#[test]
fn deposit_applies_once_after_rejected_deposits_restarts_and_restores() {
    const DEPOSIT_COUNT: u64 = 16;
    for seed in 0..SEED_COUNT {
        let (mut rng, mut network, payee) = (ChaCha20Rng::seed_from_u64(seed), Network::form_group(5), 4);
        network.close_account(payee);
        let invite = network.devices[0].engine.create_invite(network.now).unwrap();
        let group = invite.genesis.compute_group_id();
        for index in 0..DEPOSIT_COUNT {
            // The second large deposit that reaches the open account overflows its balance.
            let amount = if index % 4 == 3 { huddle_types::MAX_AMOUNT / 2 + 1 } else { rng.random_range(1..3) };
            let request = Request::Deposit { account: get_key(payee), amount };
            network.devices[0].engine.submit(network.now, index.to_string().parse().unwrap(), request).unwrap();
            if index == seed % 4 {
                let admission = Admission::from_invite(&group, &get_key(payee), invite.secret.as_ref().unwrap());
                network.devices[payee].engine.rejoin(network.now, "", admission).unwrap();
            }
            network.run_random_interval(&mut rng);
        }
        // With no delay, reopening the backup is a restart.
        if let Some(delay_ms) = [None, Some(0), Some(rng.random_range(100..1500))][seed as usize % 3] {
            let store = network.devices[0].disk.store.create_copy();
            network.run_for(Duration::from_millis(delay_ms));
            network.replace_device(0, Disk { store, counter: network.devices[0].disk.counter.create_copy() });
        }
        let mut expected_balance = 0;
        for id in (0..DEPOSIT_COUNT).map(|index| index.to_string().parse().unwrap()) {
            network.wait_until(0, |engine| engine.get_submission(&id).unwrap().state != SubmissionState::Pending);
            let view = network.devices[0].engine.get_submission(&id).unwrap();
            let Request::Deposit { amount, .. } = view.request else { panic!("expected a deposit, got {view:?}") };
            match view.reason.as_deref() {
                None => expected_balance += amount,
                Some("recipient_closed") if expected_balance == 0 => {}
                Some("overflow") if expected_balance + amount > huddle_types::MAX_AMOUNT => {}
                _ => panic!("seed = {seed}: {view:?}"),
            }
        }
        network.run_for(Duration::from_secs(20));
        let balance = network.devices[payee].engine.get_balance().final_balance;
        assert_eq!(balance, expected_balance.cast_signed(), "seed = {seed}");
    }
}

/// Submits top-ups, transfers and a purchase on each seed, and checks their results and the totals. Returns how many
/// transfers were rejected because an earlier entry was.
fn run_overlapping_payments() -> usize {
    const TICKET_VALUE: u64 = 5000;
    let mut dependent_rejection_count = 0;
    for seed in 0..SEED_COUNT {
        let (mut rng, closed_device) = (ChaCha20Rng::seed_from_u64(seed), [1, 4][seed as usize % 2]);
        let mut stall =
            Stall::open("Tacos", &vec![0; closed_device + 2], &Wallet::create_for_issuing_founder(TICKET_VALUE));
        stall.complete_purchase("first", 100);
        // The customer does not see this leave before it signs, so the group rejects payments that have draws.
        stall.network.devices[closed_device].engine.leave(stall.network.now).unwrap();
        stall.run_without(&[stall.customer], 10);
        let (group, issuer) = (stall.get_customer().get_group_id(), crate::network::derive_key(0));
        let (mut expected_results, mut redeemed_series, mut paid_total) = (Vec::new(), BTreeSet::new(), 100);
        for index in 0..10 {
            let (amount, series) = (rng.random_range(1..450), rng.random_range(1..3));
            let top_up = TopUp::issue(group, get_key(stall.customer), 300, series, &issuer);
            let (request, expected) = match rng.random_range(0..3) {
                0 if redeemed_series.insert(series) => (Request::TopUp { top_up }, "applied"),
                0 => (Request::TopUp { top_up }, "Rejected: deposit_used"),
                1 => (build_transfer(closed_device, amount), "Rejected: recipient_closed"),
                _ => {
                    paid_total += amount;
                    (build_transfer(0, amount), "applied")
                }
            };
            stall.submit_request(stall.customer, &index.to_string(), request);
            expected_results.push(expected);
            stall.network.run_random_interval(&mut rng);
        }
        let total_funds = TICKET_VALUE + 300 * redeemed_series.len() as u64;
        stall.submit_purchase("10", total_funds - paid_total, None);
        expected_results.push("applied");
        let is_restored = seed % 3 == 2;
        if seed % 3 > 0 {
            let backup = stall.copy_store();
            stall.network.run_for(Duration::from_millis(if is_restored { rng.random_range(100..1500) } else { 0 }));
            stall.restore_customer(&backup);
        }
        let mut unpaid_total = 0;
        for (index, expected) in expected_results.into_iter().enumerate() {
            let mut result = stall.wait_for_result(&index.to_string());
            // The lost store may have withdrawn an unsigned request, so the client repeats it under a new id.
            if is_restored && result == "Rejected: store_restored" {
                let id = format!("repeated-{index}");
                stall.submit_request(stall.customer, &id, stall.get_submission(&index.to_string()).request);
                result = stall.wait_for_result(&id);
            }
            if let Request::Transfer { amount, .. } = stall.get_submission(&index.to_string()).request
                && ["Rejected: draw_overlap", "Rejected: insufficient_funds"].contains(&result.as_str())
            {
                dependent_rejection_count += 1;
                unpaid_total += if expected == "applied" { amount } else { 0 };
                continue;
            }
            assert_eq!(result, expected, "seed = {seed}, index = {index}");
        }
        let actual = (stall.get_takings(), stall.wallet.list_remaining());
        assert_eq!(actual, ((total_funds - unpaid_total).cast_signed(), vec![unpaid_total]), "seed = {seed}");
        stall.submit_purchase("uncovered", unpaid_total + 1, None);
        assert_eq!(stall.wait_for_result("uncovered"), "Rejected: ticket_exhausted", "seed = {seed}");
    }
    dependent_rejection_count
}

#[test]
fn covered_purchase_applies_once_after_rejected_entries_restarts_and_restores() {
    run_overlapping_payments();
}

#[test]
#[should_panic(expected = "bug 558")]
fn covered_transfer_applies_after_rejected_entries() {
    assert_eq!(run_overlapping_payments(), 0, "bug 558");
}

#[test]
fn payment_applies_after_an_earlier_draw_lapses() {
    // The larger amount needs the value that the lapsed purchase returns.
    for amount in [200, 4900] {
        let mut stall = open_stall();
        stall.complete_purchase("first", 100);
        stall.try_purchase("lapsing", 3000).unwrap();
        let wallet = stall.wallet.clone();
        stall.network.wait_until(stall.customer, |_| wallet.list_remaining() == [1900]);
        stall.submit_request(stall.customer, "covered", build_transfer(0, amount));
        stall.network.devices[stall.customer].engine.leave(stall.network.now).unwrap();
        stall.run_without(&[stall.customer], 25);
        assert_eq!(["lapsing", "covered"].map(|id| stall.wait_for_result(id)), ["Rejected: lapsed", "applied"]);
        assert_eq!((stall.get_takings(), wallet.list_remaining()), (100 + amount.cast_signed(), vec![4900 - amount]));
    }
}

#[test]
fn transfer_does_not_pass_the_deposit_that_funds_it() {
    let mut network = Network::form_group(3);
    for id in ["first", "second"] {
        let request = Request::Deposit { account: get_key(0), amount: 2_000_000 };
        network.devices[0].engine.submit(network.now, id.parse().unwrap(), request).unwrap();
    }
    network.complete_transfer(0, "transfer", 1, 4_000_000);
}

#[test]
fn deposits_to_the_own_account_overlap() {
    let [short, long] = [1, 50].map(|count| {
        let mut network = Network::form_group(3);
        let start = network.now;
        for index in 0..count {
            let request = Request::Deposit { account: get_key(0), amount: 2_000_000 };
            network.devices[0].engine.submit(start, format!("own-{index}").parse().unwrap(), request).unwrap();
        }
        network.complete_transfer(0, "transfer", 1, count * 2_000_000);
        network.now - start
    });
    assert!(long < 10 * short, "50 deposits took {long:?}, and one took {short:?}");
}

#[test]
fn partial_refund_applies_after_a_rejected_full_refund() {
    let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create_for_issuing_founder(5000));
    stall.complete_purchase("sale", 500);
    assert_eq!(stall.get_takings(), 500);
    stall.network.complete_transfer(0, "expense", 1, 400);
    let position = stall.get_submission("sale").position.unwrap();
    for (id, amount) in [("full", 500), ("partial", 100)] {
        stall.submit_request(0, id, Request::Refund { position, amount: Some(amount), reference: String::new() });
    }
    stall.customer = 0;
    assert_eq!(["full", "partial"].map(|id| stall.wait_for_result(id)), ["Rejected: insufficient_funds", "applied"]);
}

#[test]
fn own_deposit_applies_after_one_that_overflows() {
    let mut network = Network::form_group(4);
    for (id, amount) in [("first", 1), ("overflowing", huddle_types::MAX_AMOUNT), ("valid", 100)] {
        let request = Request::Deposit { account: get_key(0), amount };
        network.devices[0].engine.submit(network.now, id.parse().unwrap(), request).unwrap();
    }
    network.wait_until(0, |engine| engine.list_pending_submissions().is_empty());
    let get_reason = |id: &str| network.devices[0].engine.get_submission(&id.parse().unwrap()).unwrap().reason;
    assert_eq!(["overflowing", "valid"].map(get_reason), [Some("overflow".to_owned()), None]);
}

#[test]
fn transfers_overlap_and_a_purchase_reports_why_it_waits() {
    let mut stall = open_stall_with_waiting_purchase();
    assert_eq!(stall.wallet.list_remaining(), [4700]);
    assert_eq!(stall.get_submission("c").waiting_for, Some(WaitReason::EarlierRequest));
    assert_eq!(["a", "b", "c"].map(|id| stall.wait_for_result(id)), ["applied"; 3]);
}

/// Returns a stall whose customer has signed transfers `a` and `b`, and has submitted purchase `c`.
fn open_stall_with_waiting_purchase() -> Stall {
    let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 100);
    for id in ["a", "b"] {
        stall.submit_request(stall.customer, id, build_transfer(0, 100));
    }
    stall.submit_purchase("c", 100, None);
    let wallet = stall.wallet.clone();
    stall.network.wait_until(stall.customer, |_| wallet.list_remaining() != [4900]);
    stall
}

#[test]
fn uncovered_purchase_is_refused_before_it_supersedes_a_waiting_one() {
    let mut stall = open_stall_with_waiting_purchase();
    let results = [4700, 4701].map(|amount| {
        let request =
            Request::Purchase { payee: get_key(0), amount, reference: String::new(), ticket: None, timeout_s: None };
        stall.get_customer().check_references(&"d".parse().unwrap(), &request).map_err(|error| error.get_code())
    });
    assert_eq!(results, [Ok(()), Err("ticket_exhausted")]);
    assert_eq!(stall.wait_for_result("c"), "applied");
}

/// Submits several transfers per ordering delay, to each of `payees` in turn. All must apply, and leave no backlog.
fn assert_steady_transfers_apply(stall: &mut Stall, payees: &[usize]) {
    let ids = Vec::from_iter((0..900).map(|index| index.to_string()));
    for (id, &payee) in ids.iter().zip(payees.iter().cycle()) {
        stall.submit_request(stall.customer, id, build_transfer(payee, 1));
        stall.network.run_for(Duration::from_millis(20));
    }
    stall.network.run_for(Duration::from_secs(2));
    for id in &ids {
        assert_eq!(stall.get_submission(id).state, SubmissionState::Applied, "id = {id}");
    }
}

#[test]
fn steady_transfers_to_alternating_payees_apply_and_leave_the_ticket_usable() {
    let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create_for_issuing_founder(5000));
    stall.complete_purchase("first", 100);
    assert_steady_transfers_apply(&mut stall, &[0, 1]);
    stall.complete_purchase("remainder", 4000);
}

#[test]
fn steady_transfers_on_credit_apply_on_a_device_with_a_spent_ticket() {
    let (mut network, wallet) = (Network::default(), Wallet::create(&[5000]));
    network.add_device(MemoryDisk::new(), |config, store, now| {
        let issuer = Some(derive_key(FOUNDER).get_public_key());
        let group = NewGroup::new(&config, GroupSettings { issuer, credit_limit: 1000, ..Default::default() })?;
        Engine::create(config, store, group, now)
    });
    let [_, _, customer] = [(); 3].map(|()| network.add_member());
    network.devices[customer].engine.set_ticket_store(wallet.clone());
    network.complete_transfer(customer, "whole-ticket", 0, 5000);
    assert_eq!(wallet.list_remaining(), [0]);
    assert_steady_transfers_apply(&mut Stall { network, customer, wallet }, &[0]);
}

#[test]
fn transfers_that_are_signed_shortly_before_their_deadline_leave_the_ticket_usable() {
    let mut stall = open_stall();
    stall.complete_purchase("first", 100);
    stall.run_without(&[stall.customer], 30);
    let ids = Vec::from_iter((0..80).map(|index| index.to_string()));
    ids.iter().for_each(|id| stall.submit_request(stall.customer, id, build_transfer(0, 10)));
    stall.run_without(&[stall.customer], 51);
    for id in &ids {
        assert_eq!(stall.wait_for_result(id), "applied", "id = {id}");
    }
    stall.complete_purchase("remainder", 4100);
}

#[test]
#[should_panic(expected = "bug 558")]
fn transfer_applies_after_an_overlapping_transfer_to_its_payee_lapses() {
    let mut stall = open_stall();
    stall.complete_purchase("first", 100);
    stall.run_without(&[stall.customer], 30);
    for id in ["lapsing", "covered"] {
        stall.submit_request(stall.customer, id, build_transfer(0, 400));
        stall.run_without(&[stall.customer], if id == "lapsing" { 30 } else { 1 });
    }
    let wallet = stall.wallet.clone();
    stall.network.run_with_filter(Duration::from_secs(32), |_, _| wallet.list_remaining() == [4900]);
    assert_eq!(stall.wait_for_result("lapsing"), "Rejected: lapsed");
    let result = stall.wait_for_result("covered");
    assert_eq!(stall.get_takings() + wallet.list_remaining()[0].cast_signed(), 5000);
    assert_ne!(result, "Rejected: draw_overlap", "bug 558");
    assert_eq!(result, "applied");
}
