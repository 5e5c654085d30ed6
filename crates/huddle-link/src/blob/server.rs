//! The sending side of blob transfers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_types::{Destination, Instant, PeerId};

use super::{BlobTag, SYMBOL_HEADER_BYTES, SymbolHeader, SymbolRequest};
use crate::api::{BlobId, MAX_BLOB_BYTES, Priority};
use crate::channel::ChannelEstimator;
use crate::fountain::{Encoder, Layout};
use crate::packet::Rejection;
use crate::peer_table::PeerTable;

const BLOB_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BLOB_COUNT: usize = 256;
const MAX_TOTAL_BYTES: usize = 2 * MAX_BLOB_BYTES;
/// After each publication, one peer may cause this many times a blob's symbols to be sent.
const MAX_GRANT_FACTOR: usize = 6;
/// Lets a blob of very few symbols be requested several times.
const EXTRA_GRANT_COUNT: usize = 16;
/// An overheard stream counts as ended after this many symbol intervals of silence.
const STREAM_TIMEOUT_INTERVALS: u32 = 4;

struct PublishedBlob {
    id: BlobId,
    encoder: Encoder,
    max_priority: Priority,
    next_index: u16,
    use_time: Instant,
    granted_counts: PeerTable<usize>,
}

struct Stream {
    tag: BlobTag,
    destination: Destination,
    /// How many more symbols each receiver has requested. Each symbol counts for all of them.
    remaining_counts: PeerTable<usize>,
}

impl Stream {
    fn get_remaining_count(&self) -> usize {
        self.remaining_counts.values().copied().max().unwrap_or(0)
    }

    fn count_symbol(&mut self) {
        self.remaining_counts.iter_mut().for_each(|(_, count)| *count = count.saturating_sub(1));
    }
}

/// The streams of one priority, which take turns.
#[derive(Default)]
struct SendQueue {
    streams: VecDeque<Stream>,
    /// When the last overheard stream counts as ended.
    free_time: Instant,
}

#[derive(Default)]
pub(crate) struct BlobServer {
    blobs: BTreeMap<BlobTag, PublishedBlob>,
    /// Indexed by priority.
    queues: [SendQueue; 2],
}

impl BlobServer {
    /// Stores `bytes`. `first_index` must be random, so that different sources send different symbols.
    pub fn publish_blob(
        &mut self,
        now: Instant,
        bytes: &[u8],
        priority: Priority,
        max_plaintext_bytes: usize,
        first_index: u16,
    ) -> BlobId {
        let layout = Layout::from_limit(bytes.len(), max_plaintext_bytes - SYMBOL_HEADER_BYTES);
        let id =
            BlobId { hash: BlobId::compute_hash(bytes), length: bytes.len() as u32, symbol_bytes: layout.symbol_bytes };
        let tag = id.compute_tag();
        let (encoder, next_index, max_priority) = match self.blobs.remove(&tag) {
            Some(blob) => (blob.encoder, blob.next_index, blob.max_priority.max(priority)),
            None => (Encoder::new(bytes, layout), first_index, priority),
        };
        while (self.blobs.len() >= MAX_BLOB_COUNT
            || self.blobs.values().map(|blob| blob.id.get_length()).sum::<usize>() + bytes.len() > MAX_TOTAL_BYTES)
            && let Some((&oldest, _)) = self.blobs.iter().min_by_key(|(_, blob)| blob.use_time)
        {
            self.blobs.remove(&oldest);
        }
        let granted_counts = PeerTable::default();
        self.blobs.insert(tag, PublishedBlob { id, encoder, max_priority, next_index, use_time: now, granted_counts });
        self.remove_expired(now);
        id
    }

    /// Extends or shortens the stream to `destination`. Requests that share a destination share its symbols.
    pub fn handle_request(
        &mut self,
        now: Instant,
        peer: PeerId,
        destination: Destination,
        request: SymbolRequest,
    ) -> Result<(), Rejection> {
        let tag = request.tag;
        let Some(blob) = self.blobs.get_mut(&tag) else { return Ok(()) };
        let max_granted_count = MAX_GRANT_FACTOR * blob.id.get_layout().symbol_count + EXTRA_GRANT_COUNT;
        let granted_count = blob.granted_counts.get_or_insert(now, peer);
        if *granted_count == max_granted_count {
            return Err(Rejection::RateLimited);
        }
        let streams = &mut self.queues[request.priority.min(blob.max_priority) as usize].streams;
        let index = streams.iter().position(|stream| stream.tag == tag && stream.destination == destination);
        let index = index.unwrap_or_else(|| {
            streams.push_back(Stream { tag, destination, remaining_counts: PeerTable::default() });
            streams.len() - 1
        });
        let stream = &mut streams[index];
        // A request is charged in full even if it overlaps another, whose sender could withdraw it.
        let own_count = stream.remaining_counts.get_or_insert(now, peer);
        *granted_count = granted_count.saturating_sub(*own_count);
        *own_count = usize::from(request.symbol_count).min(max_granted_count - *granted_count);
        *granted_count += *own_count;
        if stream.get_remaining_count() == 0 {
            streams.remove(index);
        }
        Ok(())
    }

    /// Records a symbol from another sender.
    pub fn handle_overheard_symbol(
        &mut self,
        now: Instant,
        header: SymbolHeader,
        symbol_bytes: usize,
        channel: &ChannelEstimator,
    ) {
        let queue = &mut self.queues[header.priority as usize];
        let interval = channel.get_symbol_interval(header.priority, symbol_bytes).div_f64(channel.get_delivery_ratio());
        queue.free_time = now + interval * (u32::from(header.remaining_count) + 1).min(STREAM_TIMEOUT_INTERVALS);
        // The receivers of an own stream of the same blob hear this symbol too. They ask again if it does not help.
        let stream = queue.streams.iter_mut().find(|stream| stream.tag == header.tag);
        stream.filter(|stream| stream.get_remaining_count() > 1).into_iter().for_each(Stream::count_symbol);
    }

    pub fn get_free_time(&self, priority: Priority) -> Instant {
        self.queues[priority as usize].free_time
    }

    pub fn poll_symbol(&mut self, now: Instant, priority: Priority) -> Option<(Destination, SymbolHeader, Vec<u8>)> {
        let queue = &mut self.queues[priority as usize];
        let mut stream @ Stream { tag, destination, .. } = queue.streams.pop_front()?;
        stream.count_symbol();
        let remaining_count = stream.get_remaining_count().try_into().unwrap_or(u8::MAX);
        let blob = self.blobs.get_mut(&tag)?;
        let header = SymbolHeader { tag, index: blob.next_index, priority, remaining_count };
        let symbol = blob.encoder.encode_symbol(header.index);
        blob.next_index = blob.next_index.wrapping_add(1);
        blob.use_time = now;
        if remaining_count > 0 {
            queue.streams.push_back(stream);
        }
        Some((destination, header, symbol))
    }

    pub fn has_symbol(&self, priority: Priority) -> bool {
        !self.queues[priority as usize].streams.is_empty()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.blobs.retain(|_, blob| now - blob.use_time < BLOB_TIMEOUT);
        for queue in &mut self.queues {
            queue.streams.retain(|stream| self.blobs.contains_key(&stream.tag));
        }
    }
}
