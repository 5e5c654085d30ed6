//! Moves a request or a response in chunks, which the receiver asks for until it has all.

use std::collections::{BTreeMap, VecDeque};

use crate::frame::Body;

/// The chunks that answer one poll. A payment's frame waits for at most these: 45 ms at 1 Mbit/s.
pub(crate) const CHUNKS_PER_POLL: usize = 4;

/// Returns the chunks of `content` with the first [`CHUNKS_PER_POLL`] of `indices`.
pub(crate) fn iter_chunks<'a>(
    content: &'a [u8],
    chunk_bytes: usize,
    indices: &'a [u32],
) -> impl Iterator<Item = Body> + 'a {
    indices.iter().take(CHUNKS_PER_POLL).filter_map(move |&index| {
        let bytes = content.chunks(chunk_bytes).nth(index as usize)?.to_vec();
        Some(Body::Chunk { length: content.len() as u32, index, bytes })
    })
}

/// Content that is being received. Its memory grows with the chunks that arrive and are asked for, not with a claimed length.
#[derive(Default)]
pub(crate) struct Reassembly {
    /// `None` until a chunk arrives.
    chunk_count: Option<u32>,
    chunks: BTreeMap<u32, Vec<u8>>,
    /// The first index that has never been asked for.
    next_index: u32,
    /// The indices that have been asked for, least recent first.
    requested_indices: VecDeque<u32>,
}

impl Reassembly {
    /// Returns the indices to ask for next. It repeats one only when no new one is left, so that few are still in flight.
    pub fn select_indices(&mut self) -> Vec<u32> {
        let end = self.chunk_count.unwrap_or(CHUNKS_PER_POLL as u32);
        let mut indices = Vec::from_iter((self.next_index..end).take(CHUNKS_PER_POLL));
        self.next_index += indices.len() as u32;
        while indices.len() < CHUNKS_PER_POLL
            && let Some(index) = self.requested_indices.pop_front()
        {
            indices.extend((index < end && !self.chunks.contains_key(&index)).then_some(index));
        }
        self.requested_indices.extend(&indices);
        indices
    }

    /// Adds a chunk of content with `length` bytes, and returns the content once it is complete.
    pub fn insert_chunk(&mut self, (length, index, bytes): (u32, u32, Vec<u8>), chunk_bytes: usize) -> Option<Vec<u8>> {
        let chunk_count = *self.chunk_count.get_or_insert(length.div_ceil(chunk_bytes as u32));
        if index < chunk_count.min(self.next_index) && bytes.len() <= chunk_bytes {
            self.chunks.insert(index, bytes);
        }
        (self.chunks.len() == chunk_count as usize)
            .then(|| std::mem::take(self).chunks.into_values().flatten().collect())
    }
}
