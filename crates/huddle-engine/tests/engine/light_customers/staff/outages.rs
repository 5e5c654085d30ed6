//! Outages of two of four tills that start while a busy stall orders a purchase, and outlast its deadline.

use std::time::Duration;

use huddle_engine::Request;
use huddle_types::SaleResult;

use crate::light_customers::{STEP, Stall, issue_ticket};
use crate::network::derive_key;

const OUTAGE_DURATION: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug)]
enum Outage {
    TwoWay,
    SendOnly,
    ReceiveOnly,
}

impl Stall {
    /// Returns whether each till shows a sale, and whether it marks one as late.
    fn list_sale_marks(&self) -> Vec<(bool, bool)> {
        let has_late_sale = |index: usize| !self.network.devices[index].engine.list_late_sales().unwrap().is_empty();
        (0..4).map(|index| (!self.list_sales(index).is_empty(), has_late_sale(index))).collect()
    }

    /// Has device 0 submit a payment request in each of `step_count` steps.
    fn run_busy_steps(&mut self, step_count: u32) {
        for _ in 0..step_count {
            let (now, payer) = (self.network.now, derive_key(1).get_public_key());
            let request = Request::RequestPayment { payer, amount: 1, reference: String::new() };
            self.network.devices[0].engine.submit(now, now.0.to_string().parse().unwrap(), request).unwrap();
            self.run_step();
        }
    }
}

/// Starts `outage` `delay_step_count` steps after a purchase, which follows `busy_step_count` other entries. Returns whether
/// the purchase applies although no till had shown it before the end of the outage.
fn check_outage(outage: Outage, busy_step_count: u32, delay_step_count: u32) -> bool {
    let case = format!("{outage:?}, busy_step_count = {busy_step_count}, delay_step_count = {delay_step_count}");
    let mut stall = Stall::open(4);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.run_busy_steps(busy_step_count);
    stall.submit_request(&request);
    stall.run_for(delay_step_count * STEP);
    stall.network.run_with_filter(OUTAGE_DURATION, |source, destination| match outage {
        Outage::TwoWay => source < 2 && destination < 2,
        Outage::SendOnly => destination < 2,
        Outage::ReceiveOnly => source < 2,
    });
    let was_shown = Vec::from_iter(stall.list_sale_marks().into_iter().map(|(is_shown, _)| is_shown));
    stall.resume_request(&request);
    let is_applied = matches!(stall.wait_for_result(), SaleResult::Applied { .. });
    stall.run_for(Duration::from_secs(10));

    let marks = stall.list_sale_marks();
    for (index, &(is_shown, is_late)) in marks.iter().enumerate() {
        assert_eq!(is_shown, is_applied, "device {index}, {case}");
        // Devices 2 and 3 judge only a purchase whose event they held in time.
        let is_exempt = index >= 2 && !was_shown[index];
        assert!(is_exempt || is_late == (is_applied && !was_shown[index]), "device {index}, {case}");
    }

    // A clock that had gained the outage would mark the next sale.
    stall.complete_purchase(1, 100);
    stall.run_for(Duration::from_secs(1));
    for (device, (_, is_late)) in stall.network.devices.iter().zip(marks) {
        assert_eq!(device.engine.list_late_sales().unwrap().len(), usize::from(is_late), "{case}");
    }
    is_applied && !was_shown.contains(&true)
}

/// Bugs 1020 and 1160.
#[test]
fn sale_that_an_outage_of_a_busy_stall_delays_is_late_and_the_next_is_timely() {
    for outage in [Outage::TwoWay, Outage::SendOnly, Outage::ReceiveOnly] {
        let cases = (20..30).flat_map(|busy_step_count| (0..4).map(move |delay| (busy_step_count, 2 * delay + 1)));
        let late_count = cases.filter(|&(busy_step_count, delay)| check_outage(outage, busy_step_count, delay)).count();
        assert!(late_count > 0, "no {outage:?} outage interrupted the ordering");
    }
}
