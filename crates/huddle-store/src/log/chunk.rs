//! The unit in which log records are stored.

use huddle_types::{LogRecord, Position};
use serde::{Deserialize, Serialize};

/// The level of the Merkle node that covers one chunk. About nine chunks of transfers fill a page.
pub(super) const CHUNK_LEVEL: u32 = 6;
pub(super) const CHUNK_LENGTH: u64 = 1 << CHUNK_LEVEL;

/// The held records of the positions `index * CHUNK_LENGTH..(index + 1) * CHUNK_LENGTH`, in order.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Chunk(#[serde(with = "super::packing")] pub Vec<(Position, LogRecord)>);
