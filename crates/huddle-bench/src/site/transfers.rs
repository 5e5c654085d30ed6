//! A group's transfers, which the payer's shard and the payee's shard derive independently.

use std::collections::HashMap;
use std::ops::Range;

use huddle_types::Hash;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::plan::{GroupKind, GroupPlan, Membership, Plan, draw_exponential};
use crate::driver::draw_zipf;
use crate::scenario::Load;

/// A member gets no load this shortly after it joins or wakes, or before it leaves or stops.
const MARGIN_S: f64 = 5.0;
const MIN_AMOUNT: u64 = 100;
/// Amounts between two members cycle through this many values, so that an entry identifies its transfer.
const AMOUNT_COUNT: u64 = 2400;

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub time_s: f64,
    pub payer: usize,
    pub payee: usize,
    pub amount: u64,
}

pub(super) struct Schedule {
    /// By time.
    pub transfers: Vec<Transfer>,
    /// The indices of the transfers of each (payer, payee).
    indices: HashMap<(usize, usize), Vec<usize>>,
}

impl Schedule {
    pub fn new(plan: &Plan, group_index: usize) -> Self {
        let rng = &mut Xoshiro256PlusPlus::from_seed(Hash::compute("site load", &(plan.scenario.seed, group_index)).0);
        let group = &plan.groups[group_index];
        let mut payer_ranking = group.members.clone();
        payer_ranking.shuffle(rng);
        let mut schedule = Self { transfers: Vec::new(), indices: HashMap::new() };
        let mut time_s = group.load_s.start;
        loop {
            time_s += draw_exponential(rng, group.transfers_per_s.recip());
            if time_s >= group.load_s.end {
                return schedule;
            }
            let parties = match group.kind {
                GroupKind::Stall => {
                    draw_customer(plan, group, time_s, rng).map(|payer| (payer, group.members[0].device))
                }
                _ => draw_members(plan, group, &payer_ranking, time_s, rng),
            };
            let Some((payer, payee)) = parties else { continue };
            let indices = schedule.indices.entry((payer, payee)).or_default();
            let amount = MIN_AMOUNT + indices.len() as u64 % AMOUNT_COUNT;
            indices.push(schedule.transfers.len());
            schedule.transfers.push(Transfer { time_s, payer, payee, amount });
        }
    }

    /// Returns whether `payer` has a transfer to `payee`.
    pub fn has_transfer(&self, payer: usize, payee: usize) -> bool {
        self.indices.contains_key(&(payer, payee))
    }

    /// Returns the index of the latest transfer with these fields that was due at `now_s` by the payer's clock.
    pub fn find_transfer(&self, payer: usize, payee: usize, amount: u64, now_s: f64) -> Option<usize> {
        let indices = self.indices.get(&(payer, payee))?.iter().copied();
        let candidates = indices.skip(amount.checked_sub(MIN_AMOUNT)? as usize).step_by(AMOUNT_COUNT as usize);
        let due = candidates.take_while(|&index| self.transfers[index].time_s <= now_s + MARGIN_S);
        due.last().filter(|&index| self.transfers[index].amount == amount)
    }
}

/// Draws a payer and a payee.
fn draw_members(
    plan: &Plan,
    group: &GroupPlan,
    payer_ranking: &[Membership],
    time_s: f64,
    rng: &mut impl Rng,
) -> Option<(usize, usize)> {
    let is_eligible = |member: &&Membership| {
        is_within(member.join_s..member.leave_s.unwrap_or(f64::INFINITY), time_s)
            && is_available(plan, member.device, time_s)
    };
    let load = Load::default();
    let payer = draw_zipf(payer_ranking.iter().filter(is_eligible).map(|member| &member.device), load.payer_zipf, rng)?;
    let payees = group.members.iter().filter(is_eligible).map(|member| &member.device);
    Some((payer, draw_zipf(payees.filter(|&&payee| payee != payer), load.payee_zipf, rng)?))
}

/// Draws uniformly, so that on a full channel most customers are new to the stall.
fn draw_customer(plan: &Plan, stall: &GroupPlan, time_s: f64, rng: &mut impl Rng) -> Option<usize> {
    stall.customers.iter().copied().filter(|&device| is_available(plan, device, time_s)).choose(rng)
}

fn is_within(interval_s: Range<f64>, time_s: f64) -> bool {
    (interval_s.start + MARGIN_S..interval_s.end - MARGIN_S).contains(&time_s)
}

fn is_available(plan: &Plan, device: usize, time_s: f64) -> bool {
    let device = &plan.devices[device];
    device.behavior.is_none() && device.uptimes.iter().any(|uptime| is_within(uptime.interval_s.clone(), time_s))
}
