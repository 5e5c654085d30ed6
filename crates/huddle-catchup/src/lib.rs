//! Brings a member that waits up to date from any neighbor, and serves others that wait. It does no I/O of its own.
//!
//! [`CatchUp`] fetches a neighbor's checkpoint and journal, then the member's own missed records, and then the
//! remainder of the log and the certificates in spare airtime. `docs/protocol/catch-up.md` specifies the protocol.

mod base;
mod budget;
mod catch_up;
mod client;
mod compression;
mod context;
mod delta;
mod dictionary;
mod journal;
mod round_trip;
mod segment;
mod server;
pub mod wire;

pub use catch_up::{CatchUp, CatchUpConfig};
pub use context::{CatchUpStatistics, Context, Inventory, Output};
pub use wire::Message;
