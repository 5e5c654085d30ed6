//! What a device's groups share: key, files, environment, transport and traffic counters.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};

use huddle_engine::{Config, Engine, Metrics};
use huddle_types::{GroupId, Instant, ReadHorizon, SecretKey, TimestampMs, Transmit};

use crate::customer::Customer;
use crate::device_store::DeviceStore;
use crate::directory::{DataDirectory, StateDirectory};
use crate::environment::Environment;
use crate::group::Stalls;
use crate::loopback::Loopback;
use crate::ticket_file::TicketFile;
use crate::transport::Transport;

#[derive(Default)]
pub(crate) struct Counters {
    sent_datagrams: AtomicU64,
    sent_bytes: AtomicU64,
    send_errors: AtomicU64,
    send_time_us: AtomicU64,
    received_datagrams: AtomicU64,
    received_bytes: AtomicU64,
}

impl Counters {
    pub fn record_reception(&self, datagram: &[u8]) {
        self.received_datagrams.fetch_add(1, Ordering::Relaxed);
        self.received_bytes.fetch_add(datagram.len() as u64, Ordering::Relaxed);
    }

    /// Returns how many datagrams and bytes all groups of the device have sent.
    pub fn get_sent_counts(&self) -> [u64; 2] {
        [&self.sent_datagrams, &self.sent_bytes].map(|counter| counter.load(Ordering::Relaxed))
    }

    pub fn get_metrics(&self) -> Metrics {
        let counters = [
            ("sent_datagrams", &self.sent_datagrams),
            ("sent_bytes", &self.sent_bytes),
            ("send_errors", &self.send_errors),
            ("send_time_us", &self.send_time_us),
            ("received_datagrams", &self.received_datagrams),
            ("received_bytes", &self.received_bytes),
        ];
        let syncs = huddle_store::get_sync_statistics();
        let counters = counters.map(|(name, counter)| (name, counter.load(Ordering::Relaxed))).into_iter();
        let counters =
            counters.chain([("sync_count", syncs.count), ("sync_time_us", syncs.duration.as_micros() as u64)]);
        Metrics { counters: counters.map(|(name, value)| (name.to_owned(), value)).collect(), ..Metrics::default() }
    }
}

pub(crate) struct Context {
    pub secret_key: SecretKey,
    pub directory: DataDirectory,
    pub state_directory: StateDirectory,
    pub store: Arc<DeviceStore>,
    pub tickets: Arc<TicketFile>,
    pub stalls: Stalls,
    pub customer: Customer,
    pub loopback: Loopback,
    pub transport: Arc<dyn Transport>,
    pub environment: Arc<dyn Environment>,
    /// Added to the environment's wall clock.
    pub clock_offset_ms: AtomicI64,
    pub counters: Counters,
    /// Every group has got the frames that arrived before this time, in microseconds.
    pub read_until_us: AtomicU64,
    /// True from `enter_background` until `enter_foreground`. Both set it before they visit the groups.
    pub is_in_background: AtomicBool,
    /// Changes each time the device has run its timers, and when it closes.
    pub timer_ticks: tokio::sync::watch::Sender<()>,
}

impl Context {
    /// Puts `engine` to sleep if the device is in the background. The caller holds the lock of its group, so a concurrent change
    /// of mode reaches `engine` afterwards.
    pub fn apply_background_mode(&self, engine: &mut Engine) {
        if self.is_in_background.load(Ordering::SeqCst) {
            // A halted engine is silent, and keeps the request.
            let _ = engine.sleep(self.environment.read_monotonic());
        }
    }

    /// Returns the time up to which every group has got its frames.
    pub fn get_read_time(&self, now: Instant) -> Instant {
        match self.transport.get_read_progress() {
            Some(_) => Instant(self.read_until_us.load(Ordering::Acquire)),
            None => now,
        }
    }

    /// Returns [`ReadProgress::read_until`](crate::transport::ReadProgress::read_until) and the time of the last overflow, for
    /// the batch of frames that the calling thread handles.
    pub fn get_batch_progress(&self) -> (Instant, Option<Instant>) {
        let now = self.environment.read_monotonic();
        let Some(progress) = self.transport.get_read_progress() else { return (now, None) };
        let convert_instant = |instant: std::time::Instant| now.saturating_sub(instant.elapsed());
        (convert_instant(progress.read_until), progress.overflow_time.map(convert_instant))
    }

    /// Records that every group has got the batch of frames that the calling thread handles.
    pub fn finish_batch(&self) {
        self.read_until_us.fetch_max(self.get_batch_progress().0.0, Ordering::Release);
    }

    /// Returns the horizon for the receive timeouts that no engine owns.
    pub fn get_read_horizon(&self, now: Instant) -> ReadHorizon {
        ReadHorizon::new(now, self.get_read_time(now))
    }

    /// Returns the parameters for one start of an engine, with a fresh seed.
    pub fn create_engine_config(&self) -> Config {
        let properties = self.transport.get_properties();
        Config {
            secret_key: self.secret_key.clone(),
            medium: properties.medium,
            max_payload_bytes: properties.max_payload_bytes,
            seed: self.environment.generate_seed(),
            unix_time_ms: self.read_wall_clock(),
            verifier: self.environment.get_verifier(),
        }
    }

    pub fn read_wall_clock(&self) -> TimestampMs {
        self.environment.read_wall_clock().saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
    }

    pub fn set_clock_offset(&self, offset_ms: i64) {
        self.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Blocks until `future` is complete, and returns its output.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let mut output = None;
        self.environment.block_on(pin!(async { output = Some(future.await) }));
        output.expect("`Environment::block_on` returned before the future was complete")
    }

    /// Sends `transmit`. The protocol tolerates loss, so a failure is only counted.
    pub fn send_frame(&self, group_id: GroupId, transmit: &Transmit) {
        if !self.loopback.push_answer(self, group_id, transmit) {
            self.record_transmission(transmit, || self.transport.send_frame(group_id, transmit));
        }
    }

    /// Runs `send`, which sends `transmit`, and counts its result and duration.
    pub fn record_transmission(&self, transmit: &Transmit, send: impl FnOnce() -> std::io::Result<()>) {
        let (start, result) = (std::time::Instant::now(), send());
        self.counters.send_time_us.fetch_add(start.elapsed().as_micros() as u64, Ordering::Relaxed);
        if let Err(error) = result {
            tracing::debug!(%error, "failed to send a datagram");
            self.counters.send_errors.fetch_add(1, Ordering::Relaxed);
        } else {
            self.counters.sent_datagrams.fetch_add(1, Ordering::Relaxed);
            self.counters.sent_bytes.fetch_add(transmit.payload.len() as u64, Ordering::Relaxed);
        }
    }
}
