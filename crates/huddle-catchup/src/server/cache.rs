//! Keeps the blobs of recent answers, so that a repeated request continues the same transfer.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::blob::Blob;
use huddle_store::Result;
use huddle_types::Instant;
use serde::Serialize;

use crate::wire::{Digest, Piece};

/// How long a server keeps what it has stopped using. It exceeds the longest interval between a client's requests.
pub(super) const PIN_TIMEOUT: Duration = Duration::from_secs(20);
/// The limit on the blobs of one cache.
pub(super) const MAX_PINNED_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct PieceCache(BTreeMap<Digest, (Instant, Blob)>);

impl PieceCache {
    /// Returns the blob that is cached under `key`, or else that of the piece that `build_piece` returns.
    pub fn get_or_build(
        &mut self,
        now: Instant,
        key: &impl Serialize,
        build_piece: impl FnOnce() -> Result<Option<Piece>>,
    ) -> Result<Option<Blob>> {
        let digest = Digest::compute(key);
        let blob = match self.0.remove(&digest) {
            Some((_, blob)) => Some(blob),
            None => build_piece()?.as_ref().map(Piece::to_blob),
        };
        if self.0.len() >= MAX_PINNED_COUNT
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, (time, _))| *time)
        {
            self.0.remove(&oldest);
        }
        self.0.extend(blob.clone().map(|blob| (digest, (now, blob))));
        Ok(blob)
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|_, (time, _)| now - *time < PIN_TIMEOUT);
    }
}
