//! Fetching from neighbors.

mod assembly;
mod backfill;
mod base;
mod exchange;
mod history;
mod proofs;
mod query;
mod records;
mod sales;
mod sync;
mod tickets;

pub(crate) use self::assembly::{is_endorsed, is_endorsed_for_voter};
pub(crate) use self::exchange::RESPONDER_GROWTH;
pub(crate) use self::proofs::ProofSubject;
pub(crate) use self::records::RecordClient;
pub(crate) use self::sales::SalesClient;
pub(crate) use self::sync::SyncClient;
