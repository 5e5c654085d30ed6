//! A customer that has left its stall's range sends nothing, and catches up on its return.

use huddle_types::PeerId;

use super::*;

impl Stall {
    /// Returns a stall with two idle customers, of which `customer` is the second.
    fn open_with_two_customers(staff_count: usize) -> Self {
        let mut stall = Self::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        stall.wallet = Arc::new(Wallet::default());
        stall.wallet.tickets.lock().unwrap().push(HeldTicket::new(issue_ticket(9, 5000)));
        stall.customer += 1;
        stall.add_customer(Disk::default(), 0);
        stall.complete_purchase("second", 100);
        stall.network.run_for(Duration::from_secs(5));
        stall
    }

    /// Runs the two customers alone for `duration_s`, and returns the number of their datagrams.
    fn count_customer_datagrams(&mut self, duration_s: u64) -> usize {
        let mut datagram_count = 0;
        for _ in 0..100 * duration_s {
            self.network.now += Duration::from_millis(10);
            let (now, devices) = (self.network.now, &mut self.network.devices);
            for (source, destination) in [(self.customer, self.customer - 1), (self.customer - 1, self.customer)] {
                devices[source].engine.handle_timeout(now);
                while let Some(sent) = devices[source].engine.poll_transmit(now) {
                    devices[destination].engine.handle_datagram(now, PeerId(source as u64), &sent.payload);
                    datagram_count += 1;
                }
            }
        }
        datagram_count
    }

    /// Pauses both customers, and lets them sleep and wake.
    fn lock_screens(&mut self) {
        for device in &mut self.network.devices[self.customer - 1..] {
            device.engine.sleep(self.network.now).unwrap();
            device.engine.wake(self.network.now + Duration::from_secs(5)).unwrap();
            device.engine.handle_suspend(self.network.now + Duration::from_secs(5));
        }
        self.network.now += Duration::from_secs(5);
    }
}

#[test]
fn departed_customers_are_silent_after_a_pause_and_current_on_their_return() {
    for staff_count in [1, 4] {
        let mut stall = Stall::open_with_two_customers(staff_count);
        // They may still be in range at the first pause.
        stall.lock_screens();
        assert!(stall.count_customer_datagrams(15) > 0);
        assert_eq!(stall.count_customer_datagrams(60), 0, "staff_count = {staff_count}");
        stall.lock_screens();
        assert_eq!(stall.count_customer_datagrams(60), 0, "staff_count = {staff_count}");
        assert_eq!(stall.network.devices[stall.customer].engine.get_phase(), Phase::CatchingUp);

        stall.network.run_for(Duration::from_secs(5));
        assert_eq!(stall.network.devices[stall.customer].engine.get_phase(), Phase::Following);
    }
}

#[test]
fn purchase_of_a_dormant_customer_applies_without_delay() {
    let mut stall = Stall::open_with_two_customers(1);
    stall.lock_screens();
    stall.count_customer_datagrams(120);
    let start = stall.network.now;
    stall.complete_purchase("third", 100);
    assert!(stall.network.now - start < Duration::from_millis(500), "{:?}", stall.network.now - start);
}

#[test]
fn dormant_customer_learns_of_a_dissolution() {
    let mut stall = Stall::open_with_two_customers(1);
    stall.lock_screens();
    stall.count_customer_datagrams(30);
    stall.submit_request(0, "end", Request::Dissolve {});
    stall.run_without(&[0], 30);
    stall.network.wait_for_phase(stall.customer, Phase::Dissolved);
}
