//! The segments of the issuers' block lists, one file each in the data directory. The set only grows.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use huddle_types::{
    BlockSegment, DirectVerifier, Hash, KeyPrefix, PublicKey, Signature, TicketRevocation, codec, get_key_prefix,
};
use parking_lot::{Mutex, RwLock};

use crate::directory::{create_directory_durably, list_paths, write_private_file};
use crate::error::Result;

const DIRECTORY_NAME: &str = "blocks";

#[derive(Default)]
struct IssuerBlocks {
    segment_ids: BTreeSet<Hash>,
    entries: BTreeSet<(KeyPrefix, Signature)>,
}

pub(crate) struct BlockStore {
    directory: PathBuf,
    by_issuer: RwLock<BTreeMap<PublicKey, IssuerBlocks>>,
    /// A collector and other staff can deliver one segment at the same time.
    write_lock: Mutex<()>,
}

impl BlockStore {
    /// Skips a damaged file, whose segment the next collector delivers again.
    pub fn open(data_directory: &Path) -> Self {
        let store = Self {
            directory: data_directory.join(DIRECTORY_NAME),
            by_issuer: RwLock::default(),
            write_lock: Mutex::default(),
        };
        for path in list_paths(&store.directory).unwrap_or_default() {
            let segment = std::fs::read(&path).ok().and_then(|bytes| codec::decode::<BlockSegment>(&bytes).ok());
            match segment.filter(|segment| segment.verify(&DirectVerifier)) {
                Some(segment) => store.insert_segment(&segment),
                None => tracing::warn!(path = %path.display(), "skipped a damaged segment of a block list"),
            }
        }
        store
    }

    fn insert_segment(&self, segment: &BlockSegment) {
        let (id, mut by_issuer) = (segment.compute_id(), self.by_issuer.write());
        let blocks = by_issuer.entry(segment.issuer).or_default();
        blocks.segment_ids.insert(id);
        blocks.entries.extend(&segment.entries);
    }

    /// Durably stores the verified `segment`.
    pub fn save_segment(&self, segment: &BlockSegment) -> Result<()> {
        let (id, _guard) = (segment.compute_id(), self.write_lock.lock());
        if !self.list_segment_ids(&segment.issuer).contains(&id) {
            create_directory_durably(&self.directory)?;
            write_private_file(&self.directory.join(id.to_string()), &codec::encode(segment))?;
            self.insert_segment(segment);
        }
        Ok(())
    }

    /// Returns the encoding of the stored segment `id`.
    pub fn read_segment(&self, id: &Hash) -> Option<Vec<u8>> {
        std::fs::read(self.directory.join(id.to_string())).ok()
    }

    pub fn has_issuer(&self, issuer: &PublicKey) -> bool {
        self.by_issuer.read().contains_key(issuer)
    }

    pub fn list_segment_ids(&self, issuer: &PublicKey) -> BTreeSet<Hash> {
        self.by_issuer.read().get(issuer).map(|blocks| blocks.segment_ids.clone()).unwrap_or_default()
    }

    /// Returns a revocation for each entry with the prefix of `key`. Only its signature shows whether it is that ticket's.
    pub fn list_candidates(&self, issuer: &PublicKey, key: &PublicKey) -> Vec<TicketRevocation> {
        let (by_issuer, prefix) = (self.by_issuer.read(), get_key_prefix(key));
        let range = (prefix, Signature([0; 64]))..=(prefix, Signature([u8::MAX; 64]));
        let entries = by_issuer.get(issuer).into_iter().flat_map(|blocks| blocks.entries.range(range.clone()));
        entries.map(|&(_, signature)| TicketRevocation { issuer: *issuer, key: *key, signature }).collect()
    }
}
