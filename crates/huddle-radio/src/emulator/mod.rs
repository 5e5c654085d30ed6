//! Passes UDP datagrams between stations through the radio model, in real time.

mod dispatcher;
pub mod wire;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use huddle_types::{Instant, PeerId};
use parking_lot::{Condvar, Mutex, MutexGuard};
use socket2::SockRef;

use self::dispatcher::Dispatcher;
use crate::{Placement, Radio, RadioConfig, RadioFault, RadioStatistics};

/// The delivery thread sleeps at least this long, so that one wake-up serves several frames even with no latency.
const MIN_SLEEP: Duration = Duration::from_micros(500);
/// How often an idle receive thread checks for shutdown.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(200);
/// Requested size of the socket's receive buffer, which absorbs the bursts of all stations.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// A snapshot of an [`Emulator`]'s cumulative counters.
#[derive(Clone, Debug)]
pub struct EmulatorStatistics {
    /// The model's counters.
    pub radio: RadioStatistics,
    /// Stations at present.
    pub station_count: usize,
    /// Datagrams dropped because they were malformed or came from a station beyond the limit.
    pub rejected_count: u64,
    /// Frames sent to a station's address.
    pub dispatched_count: u64,
    /// Median of the time by which frames were sent after their scheduled arrival; 0 for one sent ahead of it.
    pub lateness_p50: Duration,
    /// 99th percentile of that time. A high value means that the machine, not the radio, limited the run.
    pub lateness_p99: Duration,
    /// Maximum of that time.
    pub lateness_max: Duration,
}

/// A running emulator: one radio, one UDP socket and two threads. Dropping it stops them.
///
/// Stations speak the protocol in [`wire`], from any machine. A station that was not added beforehand is added to
/// network 0 by its first datagram. Faults and statistics are available only through this handle, so no datagram can
/// change the radio's conditions.
#[derive(Debug)]
pub struct Emulator {
    shared: Arc<Shared>,
    address: SocketAddr,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Debug)]
struct Shared {
    socket: UdpSocket,
    started_at: std::time::Instant,
    dispatcher: Mutex<Dispatcher>,
    deadline_changed: Condvar,
    is_stopping: AtomicBool,
}

impl Emulator {
    /// Binds `address` and starts the emulator. An invalid `config` gives [`io::ErrorKind::InvalidInput`].
    pub fn start(address: SocketAddr, config: RadioConfig, seed: u64) -> io::Result<Self> {
        let radio = Radio::new(config, seed).map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))?;
        let socket = UdpSocket::bind(address)?;
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let address = socket.local_addr()?;
        let shared = Arc::new(Shared {
            socket,
            started_at: std::time::Instant::now(),
            dispatcher: Mutex::new(Dispatcher::new(radio)),
            deadline_changed: Condvar::new(),
            is_stopping: AtomicBool::new(false),
        });
        let mut emulator = Self { shared, address, threads: Vec::new() };
        emulator.spawn_thread("radio-receive", Shared::receive_datagrams)?;
        emulator.spawn_thread("radio-deliver", Shared::deliver_frames)?;
        Ok(emulator)
    }

    /// Returns the bound UDP address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// See [`Radio::add_station`]. The station stays until it is removed.
    pub fn add_station(&self, station: PeerId, placement: Placement) {
        self.shared.update_dispatcher(|dispatcher, now| dispatcher.add_station(now, station, placement));
    }

    /// See [`Radio::remove_station`].
    pub fn remove_station(&self, station: PeerId) {
        self.shared.update_dispatcher(|dispatcher, now| dispatcher.remove_station(now, station));
    }

    /// See [`Radio::set_fault`].
    pub fn set_fault(&self, station: PeerId, fault: RadioFault) {
        self.shared.update_dispatcher(|dispatcher, now| dispatcher.radio.set_fault(now, station, fault));
    }

    /// See [`Radio::capture_frames`].
    pub fn capture_frames(&self, is_enabled: bool) -> Vec<crate::CapturedFrame> {
        self.shared.update_dispatcher(|dispatcher, _| dispatcher.radio.capture_frames(is_enabled))
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> EmulatorStatistics {
        self.shared.update_dispatcher(Dispatcher::get_statistics)
    }

    /// Forgets the lateness of the frames so far.
    pub fn reset_lateness(&self) {
        self.shared.dispatcher.lock().lateness_us.reset();
    }

    fn spawn_thread(&mut self, name: &str, run: fn(&Shared)) -> io::Result<()> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || run(&shared))?);
        Ok(())
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        // Under the lock, so that the delivery thread cannot miss the notification between its check and its wait.
        self.shared.update_dispatcher(|_, _| self.shared.is_stopping.store(true, Ordering::Relaxed));
        self.shared.deadline_changed.notify_all();
        for thread in self.threads.drain(..) {
            if thread.join().is_err() {
                tracing::error!("an emulator thread panicked");
            }
        }
    }
}

impl Shared {
    fn read_clock(&self) -> Instant {
        Instant(self.started_at.elapsed().as_micros() as u64)
    }

    /// Runs `update` with a time read under the lock, so that the model's clock never decreases.
    fn update_dispatcher<T>(&self, update: impl FnOnce(&mut Dispatcher, Instant) -> T) -> T {
        let mut dispatcher = self.dispatcher.lock();
        let previous_deadline = dispatcher.poll_timeout();
        let result = update(&mut dispatcher, self.read_clock());
        let is_earlier = |deadline| previous_deadline.is_none_or(|previous| deadline < previous);
        if dispatcher.poll_timeout().is_some_and(is_earlier) {
            self.deadline_changed.notify_all();
        }
        result
    }

    fn receive_datagrams(&self) {
        let mut buffer = vec![0; usize::from(u16::MAX)];
        while !self.is_stopping.load(Ordering::Relaxed) {
            // The errors of a bound UDP socket are timeouts and reports about earlier datagrams.
            let Ok((length, address)) = self.socket.recv_from(&mut buffer) else { continue };
            if let Some(reply) =
                self.update_dispatcher(|dispatcher, now| dispatcher.handle_datagram(now, address, &buffer[..length]))
            {
                self.send_datagram(address, &reply);
            }
        }
    }

    fn deliver_frames(&self) {
        let mut dispatcher = self.dispatcher.lock();
        while !self.is_stopping.load(Ordering::Relaxed) {
            let now = self.read_clock();
            if let Some(bundle) = dispatcher.poll_bundle(now) {
                MutexGuard::unlocked(&mut dispatcher, || {
                    self.send_datagram(bundle.address, &bundle.encode(self.read_clock()))
                });
            } else if let Some(deadline) = dispatcher.poll_timeout() {
                self.deadline_changed.wait_for(&mut dispatcher, (deadline - now).max(MIN_SLEEP));
            } else {
                self.deadline_changed.wait(&mut dispatcher);
            }
        }
    }

    fn send_datagram(&self, address: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.socket.send_to(datagram, address) {
            tracing::debug!(%address, %error, "failed to send a datagram to a station");
        }
    }
}
