//! Brings a member that is new or far behind up to date, and serves others that are. It does no I/O of its own.
//!
//! [`CatchUp`] fetches a fresh certified checkpoint, then the member's own missed records, and then the remainder of
//! the log and the certificates in spare airtime. `docs/protocol/catch-up.md` specifies the protocol.

mod catch_up;
mod client;
mod compression;
mod context;
mod server;
mod state_blob;
pub mod wire;

pub use catch_up::{CatchUp, CatchUpConfig};
pub use context::{CatchUpStatistics, Context, Output};
pub use wire::Message;
