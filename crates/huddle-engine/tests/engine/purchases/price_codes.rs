//! Customers that pay one price code.

use huddle_types::Price;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::*;

const TICKET_VALUE: u64 = 5000;

impl Stall {
    /// Adds a customer with a ticket of its own, and makes it `self.customer`.
    fn add_next_customer(&mut self) {
        self.customer = self.network.devices.len();
        let ticket = HeldTicket::new(issue_ticket(self.customer as u64, TICKET_VALUE));
        self.wallet = Arc::new(Wallet { tickets: Mutex::new(vec![ticket]), ..Wallet::default() });
        self.add_customer(Disk::default(), 0);
    }

    /// Submits a purchase of `price` whose id is `"order"`.
    fn submit_price(&mut self, device: usize, price: &Price) {
        let (payee, reference) = (crate::network::derive_key(0).get_public_key(), price.reference.to_string());
        let request = Request::Purchase { payee, amount: price.amount, reference, ticket: None, timeout_s: None };
        self.submit_request(device, "order", request);
    }
}

#[test]
fn exactly_one_of_concurrent_customers_pays_a_price_code() {
    for seed in 0..12 {
        let rng = Mutex::new(ChaCha20Rng::seed_from_u64(seed));
        let staff_count = [1, 4, 7][seed as usize % 3];
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[TICKET_VALUE]));
        let mut customers = vec![(stall.customer, stall.wallet.clone())];
        for _ in 0..3 {
            stall.add_next_customer();
            customers.push((stall.customer, stall.wallet.clone()));
        }
        let price = stall.network.devices[0].engine.create_price(450).unwrap();
        customers.iter().for_each(|&(device, _)| stall.submit_price(device, &price));
        stall.network.run_with_filter(Duration::from_secs(20), |_, _| rng.lock().unwrap().random_bool(0.8));

        let mut results = Vec::new();
        for (device, wallet) in customers {
            (stall.customer, stall.wallet) = (device, wallet);
            let result = stall.wait_for_result("order");
            stall.network.run_for(Duration::from_secs(3));
            results.push((result, stall.wallet.list_remaining()[0]));
        }
        results.sort();
        let mut expected = vec![("Rejected: price_code_paid".to_owned(), TICKET_VALUE); 3];
        expected.push(("applied".to_owned(), TICKET_VALUE - 450));
        assert_eq!((results, stall.get_takings()), (expected, 450), "seed = {seed}");
    }
}

#[test]
fn price_code_that_a_voter_paid_first_stays_paid_after_a_restart() {
    let mut stall = Stall::open("Tacos", &[0; 3], &Wallet::create(&[TICKET_VALUE]));
    let price = stall.network.devices[0].engine.create_price(450).unwrap();
    let staff_wallet = Wallet::default();
    staff_wallet.tickets.lock().unwrap().push(HeldTicket::new(issue_ticket(9, TICKET_VALUE)));
    stall.network.devices[1].engine.set_ticket_store(Arc::new(staff_wallet));
    stall.submit_price(1, &price);
    assert_eq!(stall.get_takings(), 450);

    stall.restart_till(stall.network.devices[0].disk.create_copy(), 0);
    stall.submit_price(stall.customer, &price);
    assert_eq!(stall.wait_for_result("order"), "Rejected: price_code_paid");
    stall.network.run_for(Duration::from_secs(3));
    // The customer's evidence shows only the voter's draw.
    assert_eq!((stall.wallet.list_remaining(), stall.read_evidence()), (vec![TICKET_VALUE], 450));
}
