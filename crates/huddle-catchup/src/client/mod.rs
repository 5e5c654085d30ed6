//! Fetching from neighbors.

mod backfill;
mod checkpoint;
mod dictionary;
mod history;
mod offers;
mod proofs;
mod records;
mod requester;
mod signatures;
mod transfer;
mod trust;

use std::time::Duration;

pub(crate) use self::checkpoint::CheckpointClient;
pub(crate) use self::history::MissedHistory;
pub(crate) use self::proofs::Subject;
pub(crate) use self::records::RecordClient;

/// After a peer has failed, a client selects at least this many responders and prefers what most of them offer.
const SURVEY_RESPONDER_COUNT: u8 = 24;
/// How long a client collects their replies before it chooses.
const SURVEY_DURATION: Duration = Duration::from_millis(400);
