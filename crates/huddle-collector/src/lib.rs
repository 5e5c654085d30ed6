//! The exchange between the operator's [`Collector`] and the [`Server`] on each staff device in range, with no I/O.
//!
//! The collector broadcasts the issuer's grant of its key, and each staff device of that issuer offers a session. In it the
//! collector makes calls of any size, one at a time: it delivers ticket blocks, and then fetches each statement.
//!
//! Invariants: only the holder of a granted key can make a call or read its response. A server has no timer, and sends only
//! in reply to a frame, so the collector alone paces the channel.

mod call;
mod collector;
mod frame;
mod server;
mod transfer;
mod visit;

pub use call::{Inventory, Request, Response, StallSummary};
pub use collector::Collector;
pub use frame::{has_granted_secret, is_collection_frame, issue_identity};
pub use server::{Call, CallId, Server};
pub use visit::Report;
