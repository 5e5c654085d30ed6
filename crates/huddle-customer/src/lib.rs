//! The exchange between a stall and a customer that holds no ledger and no group key, with no I/O.
//!
//! [`Visit`] is the customer's state machine. [`frame`] and [`StallSecret`] are what a till needs to answer it.
//! [`Standby`] is the other staff, which redirect customers while the till is silent.
//! `docs/protocol/customers.md` has the invariants.

pub mod frame;
mod inquiry;
mod presence;
mod roster;
mod roster_pages;
mod seal;
mod standby;
mod visit;

pub use presence::{PRESENCE_TIMEOUT, StallState};
pub use roster::{RosterLink, RosterProof, TrustedRoster};
pub use roster_pages::RosterPage;
pub use seal::{Session, StallSecret};
pub use standby::{Standby, StandbyConfig, StandbyOutput, TillState};
pub use visit::{Output, Visit, VisitConfig, VisitError};
