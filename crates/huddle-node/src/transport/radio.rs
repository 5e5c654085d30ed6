//! UDP through the radio emulator.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use huddle_radio::emulator::wire::{KEEPALIVE_INTERVAL, Message};
use huddle_types::{GroupId, PeerId, Transmit};

use super::socket::Socket;
use super::{FrameHandler, Transport, TransportProperties};

const ATTACH_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const ATTACH_ATTEMPT_COUNT: u32 = 20;

pub(super) struct RadioTransport {
    socket: Socket,
    emulator: SocketAddr,
    station: PeerId,
    properties: TransportProperties,
}

impl RadioTransport {
    pub fn open(address: &str, station: PeerId) -> io::Result<Self> {
        // The minimum is an IPv4 address if the host has one.
        let emulator = address.to_socket_addrs()?.min().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let local_ip = match emulator.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = Socket::bind(SocketAddr::new(local_ip, 0))?;
        let properties = attach_station(&socket, emulator, station)?;
        Ok(Self { socket, emulator, station, properties })
    }
}

fn attach_station(socket: &Socket, emulator: SocketAddr, station: PeerId) -> io::Result<TransportProperties> {
    for _ in 0..ATTACH_ATTEMPT_COUNT {
        socket.send_datagram(emulator, &Message::Attach { station }.encode())?;
        let deadline = Instant::now() + ATTACH_RETRY_INTERVAL;
        for datagram in std::iter::from_fn(|| socket.receive_datagrams(Some(deadline))).flatten() {
            if let Some(Message::Welcome { medium, max_payload_bytes }) = Message::decode(&datagram.bytes) {
                return Ok(TransportProperties { medium, max_payload_bytes });
            }
        }
    }
    let timeout = ATTACH_RETRY_INTERVAL * ATTACH_ATTEMPT_COUNT;
    Err(io::Error::new(io::ErrorKind::TimedOut, format!("no radio emulator answered at {emulator} within {timeout:?}")))
}

impl Transport for RadioTransport {
    fn get_properties(&self) -> TransportProperties {
        self.properties
    }

    fn send_frame(&self, _: GroupId, transmit: &Transmit) -> io::Result<()> {
        let Transmit { destination, ref payload } = *transmit;
        let message = Message::Transmit { station: self.station, destination, payload };
        self.socket.send_datagram(self.emulator, &message.encode())
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let keepalive = Message::Attach { station: self.station }.encode();
        while self.socket.is_open() {
            if let Err(error) = self.socket.send_datagram(self.emulator, &keepalive) {
                tracing::debug!(%error, "failed to send a keepalive to the radio emulator");
            }
            let deadline = Instant::now() + KEEPALIVE_INTERVAL;
            while let Some(datagrams) = self.socket.receive_datagrams(Some(deadline)) {
                let frames = datagrams.iter().filter_map(|datagram| match Message::decode(&datagram.bytes)? {
                    Message::Deliver { source, payload } => Some(datagram.create_frame(source, payload)),
                    _ => None,
                });
                handle_frames(&frames.collect::<Vec<_>>());
            }
        }
    }

    fn close(&self) {
        self.socket.close();
    }
}
