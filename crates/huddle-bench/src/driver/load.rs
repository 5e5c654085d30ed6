//! Open-loop load: Poisson arrivals, with payers and payees drawn from Zipf distributions.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::agenda::Action;
use super::group::Group;
use crate::backend::NodeId;
use crate::history::Payment;

pub(super) struct Load {
    transfers_per_s: f64,
    /// The members from the most to the least frequent payer.
    payer_ranking: Vec<NodeId>,
    /// The same for payees, drawn independently.
    payee_ranking: Vec<NodeId>,
    rng: Xoshiro256PlusPlus,
}

impl Load {
    pub fn new(rng: Xoshiro256PlusPlus) -> Self {
        Self { transfers_per_s: 0.0, payer_ranking: Vec::new(), payee_ranking: Vec::new(), rng }
    }

    pub fn insert_node(&mut self, node: NodeId, rng: &mut impl Rng) {
        for ranking in [&mut self.payer_ranking, &mut self.payee_ranking] {
            ranking.insert(rng.random_range(0..=ranking.len()), node);
        }
    }

    pub fn remove_node(&mut self, node: NodeId) {
        for ranking in [&mut self.payer_ranking, &mut self.payee_ranking] {
            ranking.retain(|&other| other != node);
        }
    }
}

/// Draws the node of rank `r`, counted from 1, with a probability proportional to `r` to the power of `-exponent`.
pub(crate) fn draw_zipf<'a, T: Copy + 'a>(
    ranking: impl Iterator<Item = &'a T>,
    exponent: f64,
    rng: &mut impl Rng,
) -> Option<T> {
    let candidates: Vec<(u32, &T)> = (1..).zip(ranking).collect();
    candidates.choose_weighted(rng, |&(rank, _)| f64::from(rank).powf(-exponent)).ok().map(|&(_, &node)| node)
}

impl Group {
    /// Changes the rate of the random load from now on.
    pub fn set_rate(&mut self, transfers_per_s: f64) {
        self.load.transfers_per_s = transfers_per_s;
        self.agenda.remove_actions(|action| matches!(action, Action::SubmitRandomTransfer));
        self.plan_random_transfer();
    }

    pub(super) fn plan_load(&mut self) {
        self.set_rate(self.scenario.load.transfers_per_s);
        for phase in &self.scenario.load.phases {
            let time = self.now + Duration::from_secs_f64(phase.at_s);
            self.agenda.insert_action(time, Action::SetRate(phase.transfers_per_s));
        }
    }

    pub(super) fn submit_random_transfer(&mut self) {
        self.plan_random_transfer();
        let payers = Vec::from_iter(self.load.payer_ranking.iter().copied().filter(|&node| self.can_pay(node)));
        let payer = draw_zipf(payers.iter(), self.scenario.load.payer_zipf, &mut self.load.rng);
        if let Some(payment) = payer.and_then(|payer| self.draw_payment(payer)) {
            self.submit_transfer(payment);
        }
    }

    pub(super) fn submit_first_transfer(&mut self, payer: NodeId) {
        if self.can_pay(payer)
            && let Some(payment) = self.draw_payment(payer)
        {
            self.start_transfer(payment, true);
        }
    }

    fn plan_random_transfer(&mut self) {
        let Load { transfers_per_s, rng, .. } = &mut self.load;
        self.agenda.insert_arrival(self.now, *transfers_per_s, rng, Action::SubmitRandomTransfer);
    }

    fn can_pay(&self, node: NodeId) -> bool {
        let member = &self.members[&node];
        member.is_active() && (member.is_customer || !self.is_stall()) && (member.has_started || !member.is_light)
    }

    fn draw_payment(&mut self, payer: NodeId) -> Option<Payment> {
        let settings = &self.scenario.load;
        let stall = self.members.keys().next().filter(|_| self.is_stall());
        let payees = self.load.payee_ranking.iter().filter(|&node| {
            let member = &self.members[node];
            *node != payer && stall.is_none_or(|stall| stall == node) && member.is_active() && member.has_account
        });
        let payee = draw_zipf(payees, settings.payee_zipf, &mut self.load.rng)?;
        Some(Payment { payer, payee, amount: self.load.rng.random_range(settings.amount_min..=settings.amount_max) })
    }
}
