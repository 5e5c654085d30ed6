//! Fetching from neighbors.

mod checkpoint;
mod offers;
mod records;
mod requester;
mod transfer;
mod trust;

use std::time::Duration;

pub(crate) use self::checkpoint::CheckpointClient;
pub(crate) use self::records::RecordClient;

/// After a peer has failed, a client selects at least this many responders and prefers what most of them offer.
const SURVEY_RESPONDER_COUNT: u8 = 24;
/// How long a client collects their replies before it chooses.
const SURVEY_DURATION: Duration = Duration::from_millis(400);
