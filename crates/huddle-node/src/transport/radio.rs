//! UDP through the radio emulator.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use huddle_radio::emulator::wire::{KEEPALIVE_INTERVAL, Message};
use huddle_types::{GroupId, PeerId, Transmit};

use super::socket::{Datagram, Socket};
use super::{FrameHandler, NextRead, ReceivedFrame, Transport, TransportProperties};

const ATTACH_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const ATTACH_ATTEMPT_COUNT: u32 = 20;
/// Limit on the frames that are not due yet.
const MAX_HELD_FRAMES: usize = 4096;

/// Frames that the emulator has sent ahead, by arrival time.
#[derive(Default)]
struct HeldFrames(VecDeque<(Instant, PeerId, Vec<u8>)>);

impl HeldFrames {
    fn insert_datagram(&mut self, datagram: &Datagram) {
        let Some(Message::Deliver(frames)) = Message::decode(&datagram.bytes) else { return };
        for frame in frames.iter().take(MAX_HELD_FRAMES - self.0.len()) {
            let arrival_time = frame.compute_arrival_time(datagram.arrival_time);
            self.0.insert(self.count_due_frames(arrival_time), (arrival_time, frame.source, frame.payload.to_vec()));
        }
    }

    fn count_due_frames(&self, now: Instant) -> usize {
        self.0.partition_point(|&(arrival_time, ..)| arrival_time <= now)
    }

    fn release_due_frames(&mut self, next_read: NextRead, handle_frames: &mut FrameHandler) -> NextRead {
        let due_count = self.count_due_frames(Instant::now());
        if due_count == 0 && next_read == NextRead::Blocking {
            return next_read;
        }
        let due: Vec<_> = self.0.drain(..due_count).collect();
        let frames =
            due.iter().map(|&(arrival_time, source, ref payload)| ReceivedFrame { source, arrival_time, payload });
        handle_frames(&frames.collect::<Vec<_>>())
    }
}

pub(super) struct RadioTransport {
    socket: Socket,
    emulator: SocketAddr,
    station: PeerId,
    properties: TransportProperties,
    bitrate_bps: Option<NonZeroU64>,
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
        let (properties, bitrate_bps) = attach_station(&socket, emulator, station)?;
        Ok(Self { socket, emulator, station, properties, bitrate_bps })
    }
}

fn attach_station(
    socket: &Socket,
    emulator: SocketAddr,
    station: PeerId,
) -> io::Result<(TransportProperties, Option<NonZeroU64>)> {
    for _ in 0..ATTACH_ATTEMPT_COUNT {
        socket.send_datagram(emulator, &Message::Attach { station }.encode())?;
        let deadline = Instant::now() + ATTACH_RETRY_INTERVAL;
        for datagram in std::iter::from_fn(|| socket.receive_datagrams(NextRead::Blocking, Some(deadline))).flatten() {
            if let Some(Message::Welcome { medium, max_payload_bytes, bitrate_bps }) = Message::decode(&datagram.bytes)
            {
                return Ok((TransportProperties { medium, max_payload_bytes }, bitrate_bps));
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

    fn get_bitrate_bps(&self) -> Option<NonZeroU64> {
        self.bitrate_bps
    }

    fn send_frame(&self, _: GroupId, transmit: &Transmit) -> io::Result<()> {
        let Transmit { destination, ref payload } = *transmit;
        let message = Message::Transmit { station: self.station, destination, payload };
        self.socket.send_datagram(self.emulator, &message.encode())
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let keepalive = Message::Attach { station: self.station }.encode();
        let (mut held, mut keepalive_at, mut next_read) = (HeldFrames::default(), Instant::now(), NextRead::Blocking);
        while self.socket.is_open() {
            if keepalive_at <= Instant::now() {
                keepalive_at = Instant::now() + KEEPALIVE_INTERVAL;
                if let Err(error) = self.socket.send_datagram(self.emulator, &keepalive) {
                    tracing::debug!(%error, "failed to send a keepalive to the radio emulator");
                }
            }
            let deadline = held.0.front().map_or(keepalive_at, |&(arrival_time, ..)| arrival_time.min(keepalive_at));
            // At the deadline, the socket may hold frames that precede the held ones.
            let datagrams = self.socket.receive_datagrams(next_read, Some(deadline));
            let datagrams = datagrams.or_else(|| self.socket.receive_datagrams(NextRead::Immediate, None));
            datagrams.iter().flatten().for_each(|datagram| held.insert_datagram(datagram));
            next_read = held.release_due_frames(next_read, handle_frames);
        }
    }

    fn close(&self) {
        self.socket.close();
    }
}
