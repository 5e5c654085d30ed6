//! The replicated state machine of one group: it executes ordered events and commits to the result.
//!
//! [`Ledger`] holds accounts, membership and the log's Merkle peaks. [`verify_chain`] and [`Ledger::from_snapshot`]
//! let a node skip ahead. The rules are specified in `docs/protocol/ledger.md` and `docs/protocol/membership.md`.

mod admission;
mod archive;
mod audit;
mod block;
mod chain;
mod execution;
mod ledger;
mod membership;
pub mod merkle;
mod money;
mod prepare;
mod requests;
mod roster_plan;
mod snapshot;
mod state;
#[cfg(feature = "testing")]
pub mod testing;

pub use audit::AuditError;
pub use block::BlockOutcome;
pub use chain::{ChainError, select_chain, verify_chain};
pub use ledger::Ledger;
pub use membership::Membership;
pub use prepare::{PrepareError, prepare_refund, split_expense};
pub use requests::OpenRequest;
pub use snapshot::{Snapshot, SnapshotError};
