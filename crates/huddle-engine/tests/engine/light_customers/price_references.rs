//! Price references that staff have not created.

use std::ops::Range;

use huddle_types::{BearerTicket, Price, Rejection, SaleRequest, SaleResult};

use super::{Output, Stall, TIMEOUT_S, issue_ticket};

impl Stall {
    /// Submits a payment of each of `prices` from `ticket`, from the offset `start` on.
    fn submit_prices(&mut self, ticket: &BearerTicket, start: u64, prices: &[Price]) {
        let (mut terms, group) = (self.sign_request(ticket, 0, start, 1).terms, self.code.genesis.compute_group_id());
        for price in prices {
            (terms.memo, terms.draws[0].amount) = (price.reference.clone(), price.amount);
            let signers = [(&ticket.seed.to_secret_key(), ticket.ticket.to_source().1)];
            self.submit_request(&SaleRequest::sign(&group, terms.clone(), signers));
            terms.draws[0].start += price.amount;
        }
    }

    fn pay_price(&mut self, ticket: &BearerTicket, start: u64, price: &Price) -> SaleResult {
        self.submit_prices(ticket, start, std::slice::from_ref(price));
        self.wait_for_result()
    }

    /// Pays 1 under a made-up reference for each of `offsets`, and returns `None` if a result is missing after 5 s.
    fn pay_made_up_prices(&mut self, ticket: &BearerTicket, offsets: Range<u64>) -> Option<()> {
        let log_length = self.network.devices[0].engine.get_log_head().length;
        let prices = Vec::from_iter(offsets.clone().map(|offset| Price::new(1, offset as u32, log_length)));
        self.submit_prices(ticket, offsets.start, &prices);
        let deadline = self.network.now + std::time::Duration::from_secs(5);
        self.wait_for(|stall| (stall.outputs.len() == prices.len() || stall.network.now > deadline).then_some(()));
        (self.outputs.drain(..).count() == prices.len()).then_some(())
    }
}

/// Bug 2146.
#[test]
fn references_that_a_payer_makes_up_expire_no_displayed_price_code() {
    for staff_count in [1, 4] {
        let (mut stall, ticket) = (Stall::open(staff_count), issue_ticket(0));
        let displayed = stall.network.devices[staff_count - 1].engine.create_price(450).unwrap();
        // Staff on release 0.5.0 choose a random salt.
        let old_displayed = Price::new(450, 0xdead_beef, stall.network.devices[0].engine.get_log_head().length);
        let starts = (0..4224).step_by(64);
        let paid_count = starts.map_while(|start| stall.pay_made_up_prices(&ticket, start..start + 64)).count() * 64;
        if paid_count < 4224 {
            stall.run_for(std::time::Duration::from_secs(u64::from(TIMEOUT_S) + 10));
            let is_lapsed = |output: Output| {
                matches!(
                    output,
                    Output::Answered { result: SaleResult::Rejected { reason: Rejection::Lapsed, .. }, .. }
                )
            };
            assert!(stall.outputs.drain(..).any(is_lapsed), "a withheld request must get its result");
        }
        let result = stall.pay_price(&issue_ticket(1), 0, &old_displayed);
        assert!(matches!(result, SaleResult::Applied { .. }), "{result:?} after {paid_count} payments");
        let regular = issue_ticket(2);
        for start in 0..20 {
            let request = stall.sign_request(&regular, 100 + start, start.into(), 1);
            stall.submit_request(&request);
            stall.wait_for_result();
        }
        assert!(matches!(stall.pay_price(&regular, 20, &displayed), SaleResult::Applied { .. }));
    }
}
