//! A UDP socket whose sends never block and whose blocking receive can be cancelled.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use huddle_types::PeerId;
use mio::{Events, Interest, Poll, Token, Waker};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use socket2::{Domain, Type};

use super::{NextRead, ReceivedFrame};

/// A buffer of this size holds any UDP datagram.
const MAX_DATAGRAM_BYTES: usize = u16::MAX as usize;
/// A batch ends once it has this many bytes, counting one per datagram, so a flood cannot prolong it indefinitely.
const MAX_BATCH_BYTES: usize = 32 * 1024;

pub(super) struct Datagram {
    pub source: SocketAddr,
    pub bytes: Vec<u8>,
    pub arrival_time: Instant,
}

impl Datagram {
    /// Returns a frame with this datagram's arrival time.
    pub fn create_frame<'a>(&self, source: PeerId, payload: &'a [u8]) -> ReceivedFrame<'a> {
        ReceivedFrame { source, arrival_time: self.arrival_time, payload }
    }
}

pub(super) struct Socket {
    /// `None` once closed, which frees the port even while handles of the node exist.
    socket: RwLock<Option<mio::net::UdpSocket>>,
    reader: Mutex<Reader>,
    waker: Waker,
    is_ipv6: bool,
}

struct Reader {
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    /// Whether the last read would have blocked. Readiness is edge-triggered, so only then is it safe to wait.
    is_drained: bool,
}

/// Creates an unbound UDP socket in the address family of `address`.
pub(super) fn create_udp_socket(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Returns the id of the peer at `address`. The hash is keyed, so a peer cannot choose to collide with another.
pub(super) fn compute_peer_id(address: SocketAddr) -> PeerId {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    PeerId(HASHER.hash_one(address))
}

/// Returns `address` if it is an IP address.
pub(super) fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let ipv4 = address.as_sockaddr_in().map(|&ipv4| SocketAddr::from(ipv4));
    ipv4.or_else(|| address.as_sockaddr_in6().map(|&ipv6| ipv6.into()))
}

/// Converts an IPv4-mapped IPv6 `address` to IPv4, so that a peer has one address on every kind of socket.
pub(super) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

impl Socket {
    /// A socket on `[::]` also carries IPv4, whatever the host's default is.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = create_udp_socket(address)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        Self::new(socket)
    }

    /// Wraps a bound `socket` from [`create_udp_socket`].
    pub fn new(socket: socket2::Socket) -> io::Result<Self> {
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        let mut socket = mio::net::UdpSocket::from_std(socket.into());
        let poll = Poll::new()?;
        poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
        Ok(Self {
            is_ipv6: socket.local_addr()?.is_ipv6(),
            socket: RwLock::new(Some(socket)),
            waker: Waker::new(poll.registry(), Token(1))?,
            reader: Mutex::new(Reader {
                poll,
                events: Events::with_capacity(2),
                buffer: vec![0; MAX_DATAGRAM_BYTES],
                is_drained: false,
            }),
        })
    }

    fn get_open_socket(&self) -> io::Result<MappedRwLockReadGuard<'_, mio::net::UdpSocket>> {
        RwLockReadGuard::try_map(self.socket.read(), Option::as_ref).map_err(|_| io::ErrorKind::NotConnected.into())
    }

    pub fn set_broadcast(&self, is_allowed: bool) -> io::Result<()> {
        self.get_open_socket()?.set_broadcast(is_allowed)
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.get_open_socket()?.local_addr()
    }

    pub fn send_datagram(&self, mut address: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        if self.is_ipv6
            && let IpAddr::V4(ip) = address.ip()
        {
            address.set_ip(ip.to_ipv6_mapped().into());
        }
        self.get_open_socket()?.send_to(datagram, address).map(drop)
    }

    /// Returns the datagrams that have arrived, after waiting for one if `next_read` is [`NextRead::Blocking`]. Returns
    /// `None` at `deadline` and once closed.
    pub fn receive_datagrams(&self, next_read: NextRead, deadline: Option<Instant>) -> Option<Vec<Datagram>> {
        let reader = &mut *self.reader.lock();
        while self.is_open() {
            let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if timeout.is_some_and(|timeout| timeout.is_zero()) {
                break;
            }
            if reader.is_drained
                && next_read == NextRead::Blocking
                && let Err(error) = reader.poll.poll(&mut reader.events, timeout)
            {
                tracing::debug!(%error, "the wait for a datagram was interrupted");
            }
            let batch = self.read_batch(reader);
            if !batch.is_empty() || next_read == NextRead::Immediate {
                return Some(batch);
            }
        }
        None
    }

    fn read_batch(&self, reader: &mut Reader) -> Vec<Datagram> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        reader.is_drained = false;
        while batch_bytes < MAX_BATCH_BYTES {
            match self.read_datagram(&mut reader.buffer) {
                Ok(datagram) => {
                    batch_bytes += datagram.bytes.len() + 1;
                    batch.push(datagram);
                }
                // Any other error is a signal or a report about an earlier datagram.
                Err(error) => {
                    reader.is_drained = error.kind() == io::ErrorKind::WouldBlock;
                    break;
                }
            }
        }
        batch
    }

    /// Takes the arrival time from the kernel, because the datagram may have waited during a disk sync.
    fn read_datagram(&self, buffer: &mut [u8]) -> io::Result<Datagram> {
        let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal));
        let socket = self.get_open_socket()?;
        let message =
            recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
        let source = message.address.and_then(convert_address).map(canonicalize_address);
        let age = message.cmsgs()?.find_map(|control| match control {
            ControlMessageOwned::ScmTimestamp(time) => {
                (UNIX_EPOCH + Duration::from_micros(time.num_microseconds().try_into().ok()?)).elapsed().ok()
            }
            _ => None,
        });
        let (length, now) = (message.bytes, Instant::now());
        Ok(Datagram {
            source: source.ok_or(io::ErrorKind::InvalidData)?,
            bytes: buffer[..length].to_vec(),
            arrival_time: age.and_then(|age| now.checked_sub(age)).unwrap_or(now),
        })
    }

    pub fn is_open(&self) -> bool {
        self.socket.read().is_some()
    }

    pub fn close(&self) {
        *self.socket.write() = None;
        if let Err(error) = self.waker.wake() {
            tracing::error!(%error, "failed to wake the receive thread");
        }
    }
}
