//! UDP multicast on one LAN.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};

use huddle_types::{GroupId, Medium, Transmit};
use parking_lot::Mutex;

use super::socket::{Socket, create_udp_socket};
use super::{FrameHandler, NextRead, Transport, TransportProperties, UDP_MAX_PAYLOAD_BYTES};

/// Nodes on one host share the receiving port. Each sends from a port of its own, which tells them apart.
pub(super) struct MulticastTransport {
    group: SocketAddrV4,
    interface: Ipv4Addr,
    receiver: Socket,
    sender: Mutex<Sender>,
}

struct Sender {
    socket: UdpSocket,
    /// The source address by which the node recognizes its own looped-back frames.
    local_address: SocketAddr,
}

impl Sender {
    fn connect(group: SocketAddrV4, interface: Ipv4Addr) -> io::Result<Self> {
        let socket = create_udp_socket(group.into())?;
        socket.set_multicast_if_v4(&interface)?;
        socket.set_multicast_ttl_v4(1)?;
        socket.set_multicast_loop_v4(true)?;
        socket.connect(&group.into())?;
        let socket = UdpSocket::from(socket);
        Ok(Self { local_address: socket.local_addr()?, socket })
    }
}

impl MulticastTransport {
    pub fn open(group: SocketAddrV4, interface: Ipv4Addr) -> io::Result<Self> {
        let socket = create_udp_socket(group.into())?;
        socket.set_reuse_address(true)?;
        socket.bind(&group.into())?;
        socket.join_multicast_v4(group.ip(), &interface)?;
        Ok(Self { group, interface, receiver: Socket::new(socket)?, sender: Sender::connect(group, interface)?.into() })
    }
}

impl Transport for MulticastTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties { medium: Medium::Broadcast, max_payload_bytes: UDP_MAX_PAYLOAD_BYTES }
    }

    fn send_frame(&self, _: GroupId, transmit: &Transmit) -> io::Result<()> {
        let mut sender = self.sender.lock();
        let Err(error) = sender.socket.send(&transmit.payload) else { return Ok(()) };
        if error.kind() != io::ErrorKind::WouldBlock {
            // A connected socket fails permanently once the interface has another address.
            *sender = Sender::connect(self.group, self.interface)?;
        }
        Err(error)
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let mut next_read = NextRead::Blocking;
        while let Some(datagrams) = self.receiver.receive_datagrams(next_read, None) {
            let own_address = self.sender.lock().local_address;
            let foreign = datagrams.iter().filter(|datagram| datagram.source != own_address);
            let frames = foreign
                .map(|datagram| datagram.create_frame(self.receiver.compute_peer_id(datagram.source), &datagram.bytes));
            next_read = handle_frames(&frames.collect::<Vec<_>>());
        }
    }

    fn close(&self) {
        self.receiver.close();
    }
}
