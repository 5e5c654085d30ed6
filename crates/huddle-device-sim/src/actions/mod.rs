//! What honest users do.

pub mod membership;
mod payments;
pub mod stalls;
pub mod tickets;

use crate::Step;

/// The actions of every run.
pub const COMMON_ACTIONS: &[Step] =
    &[(22, payments::buy), (14, payments::pay), (18, payments::repeat_submission), (5, crate::faults::save_backup)];

/// The actions that a run may leave out.
pub const ACTIONS: &[Step] = &[
    (6, payments::refund),
    (2, tickets::add_ticket),
    (8, membership::join_group),
    (5, membership::leave_group),
    (5, membership::delete_group),
    (1, membership::dissolve_group),
    (3, stalls::open_stall),
    (2, stalls::reopen_stall),
    (2, stalls::save_statement),
];
