//! The sending side of blob transfers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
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
/// Beyond this backlog the channel is congested. The guaranteed rate would then put more members behind than it helps.
const MAX_BURST_BACKLOG: Duration = Duration::from_millis(200);
/// The most that congestion delays an urgent symbol, so that a flood cannot stop a transfer.
const MAX_CONGESTION_DELAY: Duration = Duration::from_millis(200);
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
    /// When the guaranteed rate allows the next symbol.
    next_send_time: Instant,
    /// The limit to which other senders' symbols can postpone `next_send_time`.
    max_send_time: Instant,
    /// When the last overheard stream counts as ended.
    free_time: Instant,
}

#[derive(Default)]
pub(crate) struct BlobServer {
    blobs: BTreeMap<BlobTag, PublishedBlob>,
    /// Indexed by priority.
    queues: [SendQueue; 2],
    /// No symbol is sent in this interval.
    pub reserved: Range<Instant>,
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

    /// Postpones the next own symbol for one from another sender, so that all senders together keep to the rate.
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
        let delay =
            channel.get_guaranteed_interval(header.priority, symbol_bytes).div_f64(channel.get_delivery_ratio());
        queue.next_send_time = (queue.next_send_time + delay).min(queue.max_send_time);
        // The receivers of an own stream of the same blob hear this symbol too. They ask again if it does not help.
        let stream = queue.streams.iter_mut().find(|stream| stream.tag == header.tag);
        stream.filter(|stream| stream.get_remaining_count() > 1).into_iter().for_each(Stream::count_symbol);
    }

    pub fn get_free_time(&self, priority: Priority) -> Instant {
        let queue = &self.queues[priority as usize];
        if queue.streams.is_empty() { queue.free_time } else { queue.free_time.max(queue.next_send_time) }
    }

    pub fn poll_symbol(
        &mut self,
        now: Instant,
        priority: Priority,
        channel: &ChannelEstimator,
    ) -> Option<(Destination, SymbolHeader, Vec<u8>)> {
        if now < self.get_send_time(now, priority, channel)? {
            return None;
        }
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
        let interval = channel.get_guaranteed_interval(priority, symbol.len());
        // A timer that fires late must not lower the rate.
        let send_time = if now - queue.next_send_time < interval { queue.next_send_time.min(now) } else { now };
        queue.next_send_time = send_time + interval;
        queue.max_send_time = send_time + interval * get_max_slowdown(priority);
        Some((destination, header, symbol))
    }

    /// Returns when the next symbol of `priority` is due, if there is one.
    fn get_send_time(&self, now: Instant, priority: Priority, channel: &ChannelEstimator) -> Option<Instant> {
        let queue = Some(&self.queues[priority as usize]).filter(|queue| !queue.streams.is_empty())?;
        let time = match priority {
            Priority::Urgent => {
                let idle_time = channel.get_idle_time();
                let drained_time = idle_time.saturating_sub(MAX_BURST_BACKLOG);
                drained_time.clamp(queue.next_send_time, queue.next_send_time + MAX_CONGESTION_DELAY).min(idle_time)
            }
            Priority::Spare => queue.next_send_time,
        };
        Some(if self.reserved.contains(&time.max(now)) { self.reserved.end } else { time })
    }

    pub fn poll_timeout(&self, now: Instant, channel: &ChannelEstimator) -> Option<Instant> {
        [Priority::Urgent, Priority::Spare].into_iter().filter_map(|each| self.get_send_time(now, each, channel)).min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.blobs.retain(|_, blob| now - blob.use_time < BLOB_TIMEOUT);
        for queue in &mut self.queues {
            queue.streams.retain(|stream| self.blobs.contains_key(&stream.tag));
        }
    }
}

/// Returns the factor by which other senders, dishonest ones included, can slow this node's symbols.
fn get_max_slowdown(priority: Priority) -> u32 {
    match priority {
        Priority::Urgent => 4,
        Priority::Spare => 12,
    }
}
