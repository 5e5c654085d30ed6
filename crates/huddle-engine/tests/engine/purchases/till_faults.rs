//! Purchases after faults of the till's clock, and refunds to several tickets.

use super::*;

#[test]
fn purchases_apply_and_lapse_after_repeated_resets_of_the_clock_of_the_till() {
    for is_restarted in [false, true] {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        for (index, base_ms) in [0, 1_800_000_000_000].repeat(5).into_iter().enumerate() {
            let network = &mut stall.network;
            let unix_time_ms = base_ms + network.now.0 / 1000;
            if is_restarted {
                let (customer, till) = (network.devices.pop(), network.devices.pop().unwrap());
                let disk = till.disk.create_copy();
                network
                    .add_device(disk, |config, store, now| Engine::open(Config { unix_time_ms, ..config }, store, now));
                network.devices.extend(customer);
            } else {
                network.devices[0].engine.set_wall_clock(network.now, unix_time_ms);
            }
            stall.network.run_for(Duration::from_secs(30));
            stall.complete_purchase(&index.to_string(), 100);
        }
        stall.network.run_for(Duration::from_secs(30));
        stall.lose_purchase("abandoned", 100);
        stall.run_without(&[stall.customer], 62);
        assert_eq!(stall.wait_for_result("abandoned"), "Rejected: lapsed", "is_restarted: {is_restarted}");
    }
}

#[test]
fn purchases_apply_after_repeated_jumps_of_the_clock_of_the_till_into_the_future() {
    let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 100);
    for base_ms in [3_600_000_000_000, 1_800_000_000_000].repeat(3) {
        let now = stall.network.now;
        stall.network.devices[0].engine.set_wall_clock(now, base_ms + now.0 / 1000);
        stall.network.run_for(Duration::from_secs(30));
    }
    stall.submit_purchase("last", 100, None);
    stall.network.run_for(Duration::from_secs(90));
    assert_eq!(stall.wait_for_result("last"), "applied");
}

/// Returns the value of two tickets after a purchase from both is refunded. Those at `used_indices` had paid 500 before.
fn refund_divided_purchase(used_indices: &[usize]) -> Vec<u64> {
    let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[1000, 5000]));
    for &index in used_indices {
        stall.submit_purchase(&index.to_string(), 500, Some(stall.wallet.list_tickets()[index].bearer.ticket.key));
        assert_eq!(stall.wait_for_result(&index.to_string()), "applied");
    }
    stall.complete_purchase("divided", 1100);
    let position = stall.get_submission("divided").position.unwrap();
    stall.submit_request(0, "refund", Request::Refund { position, amount: None, reference: String::new() });
    stall.network.run_for(Duration::from_secs(30));
    stall.wallet.list_remaining()
}

#[test]
fn each_ticket_gets_back_what_it_paid_whichever_had_paid_before() {
    let expected = [[1000, 5000], [500, 5000], [1000, 4500], [500, 4500]];
    assert_eq!([&[][..], &[0], &[1], &[0, 1]].map(refund_divided_purchase), expected);
}
