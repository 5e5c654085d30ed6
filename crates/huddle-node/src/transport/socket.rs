//! A UDP socket whose sends never block and whose blocking receive can be cancelled.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use huddle_types::PeerId;
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::Mutex;
use socket2::{Domain, Type};

/// A buffer of this size holds any UDP datagram.
pub(super) const MAX_DATAGRAM_BYTES: usize = u16::MAX as usize;

pub(super) struct Socket {
    socket: mio::net::UdpSocket,
    poll: Mutex<(Poll, Events)>,
    waker: Waker,
    is_closed: AtomicBool,
    address_hasher: RandomState,
}

/// Creates an unbound UDP socket in the address family of `address`.
pub(super) fn create_udp_socket(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = create_udp_socket(address)?;
        socket.bind(&address.into())?;
        Self::new(socket)
    }

    /// Wraps a bound `socket` from [`create_udp_socket`].
    pub fn new(socket: socket2::Socket) -> io::Result<Self> {
        let mut socket = mio::net::UdpSocket::from_std(socket.into());
        let poll = Poll::new()?;
        poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
        Ok(Self {
            socket,
            waker: Waker::new(poll.registry(), Token(1))?,
            poll: Mutex::new((poll, Events::with_capacity(2))),
            is_closed: AtomicBool::new(false),
            address_hasher: RandomState::new(),
        })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the id of the peer at `address`. The hash is keyed, so a peer cannot choose to collide with another.
    pub fn compute_peer_id(&self, address: SocketAddr) -> PeerId {
        PeerId(self.address_hasher.hash_one(address))
    }

    pub fn send_datagram(&self, address: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        self.socket.send_to(datagram, address).map(drop)
    }

    /// Waits for a datagram and returns its source and bytes. Returns `None` at `deadline` and once closed.
    pub fn receive_datagram<'a>(
        &self,
        buffer: &'a mut [u8],
        deadline: Option<Instant>,
    ) -> Option<(SocketAddr, &'a [u8])> {
        let (poll, events) = &mut *self.poll.lock();
        while self.is_open() {
            let now = Instant::now();
            if deadline.is_some_and(|deadline| deadline <= now) {
                break;
            }
            let result = match self.socket.recv_from(buffer) {
                Ok((length, source)) => return Some((source, &buffer[..length])),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    poll.poll(events, deadline.map(|deadline| deadline - now))
                }
                Err(error) => Err(error),
            };
            // The remaining errors are signals and reports about earlier datagrams.
            if let Err(error) = result {
                tracing::debug!(%error, "failed to receive a datagram");
            }
        }
        None
    }

    pub fn is_open(&self) -> bool {
        !self.is_closed.load(Ordering::SeqCst)
    }

    pub fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        if let Err(error) = self.waker.wake() {
            tracing::error!(%error, "failed to wake the receive thread");
        }
    }
}
