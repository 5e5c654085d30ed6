//! What a collector asks of a staff device.

use std::collections::BTreeSet;
use std::io::Read;

use flate2::Compression;
use flate2::read::{ZlibDecoder, ZlibEncoder};
use huddle_ledger::MAX_FILE_BYTES;
use huddle_types::{BlockList, Challenge, GroupId, Hash, KeyPrefix, PublicKey, codec, get_key_prefix};
use serde::{Deserialize, Serialize};

/// A collector's request. Each concerns only the issuer that granted the collector's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Asks for [`Response::Inventory`].
    GetInventory,
    /// Has the device store these blocks durably, and asks for [`Response::Done`].
    StoreBlocks(BlockList),
    /// Asks for [`Response::Stalls`].
    ListStalls,
    /// Asks for [`Response::Statement`], signed with the challenge.
    ExportStatement(GroupId, Challenge),
    /// Frees the last response, and asks for [`Response::Done`]. Only a collector of release 0.5.0 sends it.
    Finish,
    /// Asks for [`Response::DeviceToken`]. Release 0.5.0 answers with [`Response::Failure`].
    GetDeviceToken,
    /// Like [`Self::Finish`], and names the stalls whose statements of this session the collector has saved. Release 0.5.0
    /// answers with [`Response::Failure`].
    ConfirmSaved(Vec<GroupId>),
}

/// A staff device's response.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The blocks that the device holds.
    Inventory(Inventory),
    /// The stalls of whose staff the device is or was.
    Stalls(Vec<StallSummary>),
    /// A proof file.
    Statement(String),
    /// The request has been carried out.
    Done,
    /// The request has failed for this reason.
    Failure(String),
    /// A value that stays the same when the device restarts, and that only it and the issuer's collectors know.
    DeviceToken(Hash),
}

/// The blocks that a device holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The prefixes of the keys in [`BlockList::revocations`].
    pub revoked_keys: BTreeSet<KeyPrefix>,
    /// The prefixes of the ids of [`BlockList::segments`].
    pub segment_ids: BTreeSet<[u8; 8]>,
}

impl Inventory {
    /// Returns the part of `list` that the device lacks.
    pub(crate) fn select_missing(&self, list: &BlockList) -> BlockList {
        let is_revoked = |key: &PublicKey| self.revoked_keys.contains(&get_key_prefix(key));
        let segments = list.segments.iter().filter(|each| !self.segment_ids.contains(&each.compute_id().truncate()));
        BlockList {
            revocations: list.revocations.iter().filter(|each| !is_revoked(&each.key)).cloned().collect(),
            segments: segments.cloned().collect(),
        }
    }
}

/// One stall on a staff device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StallSummary {
    /// The stall's id.
    pub group: GroupId,
    /// Those of [`Inventory::revoked_keys`] that the stall has yet to order, or none if it has ended.
    pub unordered_keys: BTreeSet<KeyPrefix>,
}

impl StallSummary {
    /// Returns how many revocations of `list` the stall has yet to order.
    pub(crate) fn count_unordered_blocks(&self, list: &BlockList) -> usize {
        list.revocations.iter().filter(|each| self.unordered_keys.contains(&get_key_prefix(&each.key))).count()
    }
}

impl Response {
    pub(crate) fn encode_compressed(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        (ZlibEncoder::new(&codec::encode(self)[..], Compression::default()).read_to_end(&mut bytes))
            .expect("compressing in memory cannot fail");
        bytes
    }

    pub(crate) fn decode_compressed(bytes: &[u8]) -> Option<Self> {
        let mut encoded = Vec::new();
        ZlibDecoder::new(bytes).take(MAX_FILE_BYTES).read_to_end(&mut encoded).ok()?;
        codec::decode(&encoded).ok()
    }
}
