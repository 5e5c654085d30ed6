//! The receiving side of blob transfers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_types::{Instant, PeerId};

use super::{BlobTag, SymbolHeader, SymbolRequest};
use crate::api::{BlobId, FetchError, LinkError, LinkEvent, MAX_FETCH_COUNT, Priority, Sender};
use crate::channel::ChannelEstimator;
use crate::fountain::{self, MAX_EXTRA_SYMBOL_COUNT};
use crate::packet::Rejection;

/// How long to wait after a stream's last symbol for symbols that it overtook.
const REORDER_DELAY: Duration = Duration::from_millis(20);
/// About the time from a request until its effect on the symbols that arrive.
const ROUND_TRIP: Duration = Duration::from_millis(150);
/// On a busy channel symbols are far apart, and a stream counts as interrupted after this many intervals without one.
const MAX_SILENT_INTERVAL_COUNT: u32 = 4;
/// With it, about four of any number of receivers send a request before they overhear one.
const REQUEST_DELAY_PER_COMPETITOR: Duration = Duration::from_millis(20);
/// With more symbols to come it is too uncertain whether they suffice, and a crowd would send needless requests.
const MAX_IN_FLIGHT_COUNT: usize = 3;
/// How long the symbols of a failed fetch are kept for a fetch from another source.
const RESUME_TIMEOUT: Duration = Duration::from_secs(60);

/// The timing of a fetch, derived from the interval at which an honest source sends symbols.
#[derive(Clone, Copy)]
struct Timing {
    /// The silence after which the request is repeated.
    retry_interval: Duration,
    /// The silence after which the fetch fails.
    stall_timeout: Duration,
    /// How much each symbol extends the deadline. A source that is slower on average runs out of time.
    time_per_symbol: Duration,
    /// The margin for loss in a request.
    margin_sigmas: f64,
    /// Spreads the requests of simultaneous receivers, so that most overhear another and send none.
    max_request_delay: Duration,
}

impl Timing {
    fn new(priority: Priority, symbol_bytes: usize, competitor_count: u32, channel: &ChannelEstimator) -> Self {
        let symbol_airtime = channel.get_airtime(symbol_bytes);
        let is_busy = channel.get_symbol_interval(priority, symbol_bytes) > 2 * symbol_airtime;
        match priority {
            Priority::Urgent => Self {
                retry_interval: ROUND_TRIP + 4 * symbol_airtime,
                stall_timeout: Duration::from_millis(1500) + 32 * symbol_airtime,
                time_per_symbol: Duration::from_millis(50) + 32 * symbol_airtime,
                // On a busy channel a surplus symbol costs more time than it is likely to save.
                margin_sigmas: if is_busy { 1.4 } else { 2.5 },
                max_request_delay: REQUEST_DELAY_PER_COMPETITOR.max(2 * symbol_airtime) * competitor_count,
            },
            Priority::Spare => Self {
                retry_interval: Duration::from_millis(400) + 3 * channel.get_symbol_interval(priority, symbol_bytes),
                stall_timeout: Duration::from_secs(20) + 2400 * symbol_airtime,
                time_per_symbol: Duration::from_secs(1) + 2400 * symbol_airtime,
                margin_sigmas: 0.5,
                max_request_delay: Duration::from_millis(400),
            },
        }
    }
}

/// Symbols by index, each with the peer that sent it.
type Symbols = BTreeMap<u16, (PeerId, Vec<u8>)>;

struct Fetch {
    id: BlobId,
    source: Sender,
    priority: Priority,
    timing: Timing,
    symbols: Symbols,
    /// Set once symbols from several peers have decoded to wrong bytes.
    is_source_only: bool,
    /// Whether another receiver was heard to request the blob.
    is_shared: bool,
    request_time: Instant,
    request_delay: Duration,
    /// Other peers can postpone each request once.
    is_request_postponed: bool,
    /// The requests since the last symbol. Each adds `request_delay` to the retry interval.
    unanswered_count: u32,
    /// How many symbols the source will have sent by the time that the next request reaches it.
    in_flight_count: usize,
    /// Symbols that arrive before this time do not reflect the last request.
    answer_time: Instant,
    deadline: Instant,
    /// By how much the symbols of other blobs can still extend `deadline`.
    contention_credit: Duration,
}

impl Fetch {
    fn handle_symbol(
        &mut self,
        now: Instant,
        peer: PeerId,
        header: SymbolHeader,
        symbol: &[u8],
        symbol_interval: Duration,
    ) -> Option<Result<Vec<u8>, FetchError>> {
        let is_from_source = peer == self.source.peer;
        if (self.is_source_only && !is_from_source) || self.symbols.contains_key(&header.index) {
            return None;
        }
        let retry_interval = self
            .timing
            .retry_interval
            .max(symbol_interval * MAX_SILENT_INTERVAL_COUNT)
            .min(self.timing.stall_timeout / 3);
        self.symbols.insert(header.index, (peer, symbol.to_vec()));
        if is_from_source {
            // A stream that will probably end too early is extended before it ends.
            let remaining_count = usize::from(header.remaining_count);
            let is_short = !outlasts_request(header, symbol_interval)
                && remaining_count <= self.count_missing().min(MAX_IN_FLIGHT_COUNT);
            let delay = if is_short { REORDER_DELAY.max(self.answer_time - now) } else { retry_interval };
            self.in_flight_count = if is_short { remaining_count } else { 0 };
            (self.request_time, self.is_request_postponed) = (now + self.request_delay + delay, false);
        } else {
            self.postpone_request(now + retry_interval);
        }
        // Wrong symbols from other peers extend the deadline only until the first attempt to decode.
        self.extend_deadline(now, self.timing.time_per_symbol);
        self.unanswered_count = 0;
        self.try_decode()
    }

    fn count_missing(&self) -> usize {
        self.id.get_layout().symbol_count.saturating_sub(self.symbols.len()).max(1)
    }

    fn create_request(&self, symbol_count: usize) -> (PeerId, SymbolRequest) {
        let (tag, symbol_count) = (self.id.compute_tag(), symbol_count.try_into().unwrap_or(u16::MAX));
        (self.source.peer, SymbolRequest { source: self.source.member, tag, symbol_count, priority: self.priority })
    }

    fn extend_deadline(&mut self, now: Instant, extension: Duration) {
        self.deadline = (self.deadline + extension).min(now + self.timing.stall_timeout).max(self.deadline);
    }

    fn postpone_request(&mut self, time: Instant) {
        if !std::mem::replace(&mut self.is_request_postponed, true) {
            self.request_time = time.max(self.request_time + self.timing.retry_interval);
        }
    }

    fn try_decode(&mut self) -> Option<Result<Vec<u8>, FetchError>> {
        let layout = self.id.get_layout();
        let symbols = self.symbols.iter().map(|(index, (_, symbol))| (*index, &symbol[..]));
        match fountain::decode_symbols(self.id.get_length(), layout, symbols) {
            Some(bytes) if BlobId::compute_hash(&bytes) == self.id.hash => Some(Ok(bytes)),
            None if self.symbols.len() < layout.symbol_count + MAX_EXTRA_SYMBOL_COUNT => None,
            _ if self.symbols.values().all(|(peer, _)| *peer == self.source.peer) => Some(Err(FetchError::Corrupt)),
            _ => {
                self.symbols.retain(|_, (peer, _)| *peer == self.source.peer);
                self.is_source_only = true;
                None
            }
        }
    }
}

/// Returns whether the stream of `header` is still running when a request that is sent now reaches its source.
fn outlasts_request(header: SymbolHeader, symbol_interval: Duration) -> bool {
    symbol_interval * header.remaining_count.into() > ROUND_TRIP
}

struct FailedFetch {
    id: BlobId,
    symbols: Symbols,
    failure_time: Instant,
}

#[derive(Default)]
pub(crate) struct BlobClient {
    fetches: BTreeMap<BlobTag, Fetch>,
    /// The latest fetch of each priority that timed out.
    failed_fetches: [Option<FailedFetch>; 2],
    /// The requests for no symbols, with which completed fetches end their streams.
    withdrawals: Vec<(PeerId, SymbolRequest)>,
    pub competitor_count: u32,
}

impl BlobClient {
    /// `jitter` is random, from 0 to 1.
    pub fn start_fetch(
        &mut self,
        now: Instant,
        id: BlobId,
        source: Sender,
        priority: Priority,
        channel: &ChannelEstimator,
        jitter: f64,
    ) -> Result<(), LinkError> {
        if !id.is_valid() {
            return Err(LinkError::InvalidBlobId);
        }
        let tag = id.compute_tag();
        let active_symbols = self.fetches.remove(&tag).map(|fetch| fetch.symbols);
        if self.fetches.len() >= MAX_FETCH_COUNT {
            return Err(LinkError::TooManyFetches);
        }
        let failed = self.failed_fetches.iter_mut().find_map(|slot| slot.take_if(|failed| failed.id == id));
        let symbols = active_symbols.or(failed.map(|failed| failed.symbols)).unwrap_or_default();
        let timing = Timing::new(priority, id.symbol_bytes.into(), self.competitor_count, channel);
        let (deadline, request_delay) =
            (now + timing.stall_timeout + 4 * timing.max_request_delay, timing.max_request_delay.mul_f64(jitter));
        let fetch = Fetch {
            id,
            source,
            priority,
            timing,
            symbols,
            is_source_only: false,
            is_shared: false,
            request_time: now + request_delay,
            request_delay,
            is_request_postponed: false,
            unanswered_count: 0,
            in_flight_count: 0,
            answer_time: now,
            deadline,
            contention_credit: timing.stall_timeout + timing.time_per_symbol * id.get_layout().symbol_count as u32,
        };
        self.fetches.insert(tag, fetch);
        Ok(())
    }

    /// Postpones the own request for the same blob, so that a crowd of receivers does not fill the channel.
    pub fn handle_overheard_request(&mut self, now: Instant, request: SymbolRequest) {
        if let Some(fetch) = self.fetches.get_mut(&request.tag).filter(|_| request.symbol_count > 0) {
            fetch.is_shared = true;
            fetch.postpone_request(now + 2 * fetch.timing.retry_interval);
        }
    }

    pub fn cancel_fetch(&mut self, id: &BlobId) {
        self.fetches.remove(&id.compute_tag());
    }

    /// Returns the event of the fetch that `symbol` ends, if any.
    pub fn handle_symbol(
        &mut self,
        now: Instant,
        peer: PeerId,
        header: SymbolHeader,
        symbol: &[u8],
        symbol_interval: Duration,
    ) -> Result<Option<LinkEvent>, Rejection> {
        // Transfers share the idle airtime, so a source is not at fault for the time that the others take.
        for (_, fetch) in self.fetches.iter_mut().filter(|(tag, _)| **tag != header.tag) {
            if fetch.priority == header.priority {
                let extension = (2 * symbol_interval).min(fetch.contention_credit);
                fetch.contention_credit -= extension;
                fetch.extend_deadline(now, extension);
                if peer == fetch.source.peer
                    && fetch.unanswered_count == 0
                    && fetch.request_time > now + REORDER_DELAY + fetch.request_delay
                {
                    fetch.request_time += extension / 2;
                }
            }
        }
        let Some(fetch) = self.fetches.get_mut(&header.tag) else { return Ok(None) };
        if symbol.len() != usize::from(fetch.id.symbol_bytes) {
            return Err(Rejection::Malformed);
        }
        let Some(result) = fetch.handle_symbol(now, peer, header, symbol, symbol_interval) else { return Ok(None) };
        let event = LinkEvent::Blob { id: fetch.id, source: fetch.source, result };
        // Streams take turns, and the stream of a crowd lasts for its slowest member anyway.
        let withdrawal =
            (peer == fetch.source.peer && header.priority == Priority::Urgent).then(|| fetch.create_request(0));
        let is_useful = !fetch.is_shared && outlasts_request(header, symbol_interval * self.fetches.len() as u32);
        self.withdrawals.extend(withdrawal.filter(|_| is_useful));
        self.fetches.remove(&header.tag);
        Ok(Some(event))
    }

    /// Ends the fetches whose deadline has passed, and appends their events to `events`.
    pub fn handle_timeout(&mut self, now: Instant, events: &mut VecDeque<LinkEvent>) {
        for (_, fetch) in self.fetches.extract_if(.., |_, fetch| fetch.deadline <= now) {
            let Fetch { id, source, priority, symbols, .. } = fetch;
            self.failed_fetches[priority as usize] = Some(FailedFetch { id, symbols, failure_time: now });
            events.push_back(LinkEvent::Blob { id, source, result: Err(FetchError::Timeout) });
        }
    }

    pub fn poll_request(&mut self, now: Instant, delivery_ratio: f64) -> Option<(PeerId, SymbolRequest)> {
        if !self.withdrawals.is_empty() {
            return self.withdrawals.pop();
        }
        let fetch = self.fetches.values_mut().find(|fetch| fetch.request_time <= now)?;
        fetch.answer_time = now + ROUND_TRIP;
        fetch.unanswered_count += 1;
        (fetch.request_time, fetch.is_request_postponed) =
            (now + fetch.timing.retry_interval + fetch.request_delay * fetch.unanswered_count, false);
        let send_count =
            fountain::compute_send_count(fetch.count_missing(), delivery_ratio, fetch.timing.margin_sigmas);
        let in_flight_count = std::mem::take(&mut fetch.in_flight_count);
        Some(fetch.create_request(send_count.saturating_sub(in_flight_count).max(1)))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let withdrawal_time = self.withdrawals.first().map(|_| Instant::default());
        self.fetches.values().map(|fetch| fetch.request_time.min(fetch.deadline)).chain(withdrawal_time).min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        for slot in &mut self.failed_fetches {
            slot.take_if(|failed| now - failed.failure_time >= RESUME_TIMEOUT);
        }
    }
}
