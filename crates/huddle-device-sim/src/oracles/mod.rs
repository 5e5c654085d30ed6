//! The promises. Each module reports its violations under its own name.

pub mod accusations;
pub mod convergence;
pub mod debts;
mod executions;
mod failover;
mod final_debts;
mod final_payout;
pub mod finality;
pub mod last_copy;
pub mod late_marks;
pub mod late_sales;
mod membership;
mod missing_evidence;
mod payouts;
pub mod receipts;
pub mod requests;
mod settlement;
mod silence;
mod tickets;

use crate::world::World;

/// Runs the checks that need a healed world. The others run at each observation.
pub fn check_final_state(world: &mut World) {
    late_sales::wait_for_refunds(world);
    convergence::count_outcomes(world);
    final_debts::check_healed_views(world);
    debts::check_healed_views(world);
    membership::check_memberships(world);
    silence::check_idle_customers(world);
    failover::check_sale_without_till(world);
    crate::healing::close_stalls(world);
    executions::check_executions(world);
    late_sales::check_refunds(world);
    accusations::check_proofs(world);
    tickets::check_held_value(world);
    settlement::check_settlements(world);
}
