//! What honest users do.

mod kitties;
pub mod late_sales;
pub mod membership;
pub mod payments;
pub mod stalls;
pub mod tickets;
pub mod top_ups;

use crate::{Step, WeightedStep};

/// The actions of every run.
pub const COMMON_ACTIONS: &[WeightedStep] =
    &[(22, payments::buy), (14, payments::pay), (18, payments::repeat_submission), (5, crate::faults::save_backup)];

/// The actions that a run may leave out.
pub const ACTIONS: &[WeightedStep] = &[
    (6, payments::refund),
    (8, late_sales::pay_price_code),
    (5, late_sales::review_late_sales),
    (3, payments::revisit_stall),
    (2, tickets::add_ticket),
    (1, tickets::clone_ticket),
    (3, top_ups::buy_top_up),
    (2, top_ups::redeem_top_ups_again),
    (1, stalls::reprint_customer_code),
    (8, membership::join_group),
    (5, membership::leave_group),
    (5, membership::delete_group),
    (1, membership::dissolve_group),
    (1, membership::depart_out_of_range),
    (3, stalls::open_stall),
    (2, stalls::reopen_stall),
    (4, stalls::save_statement),
    (8, kitties::split_expense),
    (4, kitties::answer_expense),
    (4, kitties::read_debts),
    (4, kitties::continue_kitty),
];

/// What a user does next after it has lost a store. Random steps would seldom reach these sequences.
pub const PLANS_AFTER_STORE_LOSS: &[&[Step]] = &[
    &[],
    &[],
    &[payments::repeat_submission, payments::repeat_submission],
    &[payments::buy, payments::repeat_submission],
    &[top_ups::redeem_top_ups_again, payments::buy],
    &[membership::join_group, payments::repeat_submission],
    &[membership::join_group, membership::leave_group],
    &[membership::join_group, membership::leave_group, membership::delete_group],
    &[stalls::open_stall],
];

/// The calls that write several files, so that a crash can separate their writes.
pub const PLANS_BEFORE_CRASH: &[&[Step]] = &[
    &[],
    &[payments::buy, payments::repeat_submission],
    &[payments::pay, payments::repeat_submission],
    &[tickets::add_ticket],
    &[top_ups::buy_top_up, top_ups::redeem_top_ups_again, payments::buy],
    &[tickets::add_ticket, payments::buy],
    &[membership::join_group],
    &[membership::delete_group],
    &[stalls::reopen_stall],
];
