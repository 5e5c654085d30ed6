//! UDP multicast on every LAN that the host is attached to, whatever its routing table prefers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

use huddle_types::{GroupId, Medium, Transmit};
use nix::errno::Errno;
use parking_lot::Mutex;

use super::interface::{Interface, REFRESH_INTERVAL, list_interfaces};
use super::socket::{Socket, compute_peer_id, create_udp_socket};
use super::{FrameHandler, NextRead, ReadProgress, Transport, TransportProperties, UDP_MAX_PAYLOAD_BYTES};

/// Nodes on one host share the receiving port. Each sends from ports of its own, which tell them apart.
pub(super) struct MulticastTransport {
    sockets: Mutex<Sockets>,
    bitrate_bps: Option<NonZeroU64>,
}

struct Sockets {
    group: SocketAddrV4,
    selection: Selection,
    /// It is replaced whenever `senders` changes, because a membership cannot be dropped portably once its interface
    /// has lost its address.
    receiver: Arc<Socket>,
    is_receiver_stale: bool,
    senders: Vec<Sender>,
}

/// The interfaces to use.
#[derive(Debug, PartialEq, Eq)]
enum Selection {
    /// Every LAN or, without one, loopback, on which the nodes of one host still reach each other.
    Automatic,
    /// The interface with this address, which has not appeared yet.
    Address(Ipv4Addr),
    /// The interface that had the configured address, whichever it has now.
    Name(String),
}

impl Selection {
    /// Returns one IPv4 address of each selected interface.
    fn select_interfaces(&mut self, mut interfaces: Vec<Interface>) -> Vec<Interface> {
        interfaces.retain(|interface| interface.address.is_ipv4());
        if let Self::Address(address) = *self
            && let Some(interface) = interfaces.iter().find(|interface| {
                interface.address == address || interface.address.is_loopback() && address.is_loopback()
            })
        {
            *self = Self::Name(interface.name.clone());
        }
        let has_lan = interfaces.iter().any(Interface::is_lan);
        interfaces.retain(|interface| match self {
            Self::Automatic if has_lan => interface.is_lan(),
            Self::Automatic => interface.address.is_loopback(),
            Self::Address(_) => false,
            Self::Name(name) => interface.name == *name,
        });
        interfaces.dedup_by(|next, previous| next.name == previous.name);
        interfaces
    }
}

struct Sender {
    interface: Interface,
    socket: UdpSocket,
    /// The source address by which the node recognizes its own looped-back frames.
    local_address: SocketAddrV4,
    has_failed: bool,
}

impl Sender {
    fn connect(group: SocketAddrV4, interface: Interface) -> io::Result<Self> {
        let IpAddr::V4(address) = interface.address else { return Err(io::ErrorKind::Unsupported.into()) };
        let socket = create_udp_socket(group.into())?;
        socket.bind(&SocketAddrV4::new(address, 0).into())?;
        socket.set_multicast_if_v4(&address)?;
        socket.set_multicast_ttl_v4(1)?;
        // Linux allows 20 memberships per socket, and passes the datagrams of any socket's membership to the receiver
        // (`IP_MULTICAST_ALL`).
        socket.join_multicast_v4(group.ip(), &address)?;
        socket.connect(&group.into())?;
        let socket = UdpSocket::from(socket);
        let local_address = SocketAddrV4::new(address, socket.local_addr()?.port());
        Ok(Self { interface, socket, local_address, has_failed: false })
    }

    fn send_datagram(&mut self, datagram: &[u8]) -> io::Result<()> {
        self.socket.send(datagram).map(drop).inspect_err(|error| {
            let is_queue_full =
                error.kind() == io::ErrorKind::WouldBlock || error.raw_os_error() == Some(Errno::ENOBUFS as i32);
            self.has_failed |= !is_queue_full;
        })
    }
}

fn open_receiver(group: SocketAddrV4, selection: &Selection, senders: &[Sender]) -> io::Result<Arc<Socket>> {
    let socket = create_udp_socket(group.into())?;
    socket.set_reuse_address(true)?;
    // By default, Linux passes the datagrams of every interface on which any socket of the host has joined the group.
    #[cfg(target_os = "linux")]
    socket.set_multicast_all_v4(*selection == Selection::Automatic)?;
    #[cfg(not(target_os = "linux"))]
    let _ = selection;
    socket.bind(&group.into())?;
    for sender in senders {
        // Other systems than Linux need the receiver's own membership.
        if let Err(error) = socket.join_multicast_v4(group.ip(), sender.local_address.ip()) {
            tracing::debug!(interface = sender.interface.name, %error, "failed to join the multicast group");
        }
    }
    Socket::new(socket).map(Arc::new)
}

impl Sockets {
    /// Makes the sockets match the host's present interfaces. Senders that still work keep their ports.
    fn refresh(&mut self) -> io::Result<()> {
        if !self.receiver.is_open() {
            return Ok(());
        }
        let mut interfaces = self.selection.select_interfaces(list_interfaces()?);
        let is_obsolete = |sender: &mut Sender| sender.has_failed || !interfaces.contains(&sender.interface);
        self.is_receiver_stale |= self.senders.extract_if(.., is_obsolete).count() > 0;
        interfaces.retain(|interface| self.senders.iter().all(|sender| sender.interface != *interface));
        for interface in interfaces {
            match Sender::connect(self.group, interface.clone()) {
                Ok(sender) => {
                    self.senders.push(sender);
                    self.is_receiver_stale = true;
                }
                Err(error) => tracing::debug!(interface = interface.name, %error, "failed to use an interface"),
            }
        }
        if self.is_receiver_stale {
            for (index, sender) in self.senders.iter().enumerate() {
                // The other nodes of this host get one copy.
                sender.socket.set_multicast_loop_v4(index == 0)?;
            }
            self.receiver = open_receiver(self.group, &self.selection, &self.senders)?;
            self.is_receiver_stale = false;
            let addresses: Vec<_> = self.senders.iter().map(|sender| sender.local_address.ip()).collect();
            tracing::info!(?addresses, "selected the multicast interfaces");
        }
        Ok(())
    }

    fn is_own_address(&self, address: SocketAddr) -> bool {
        self.senders.iter().any(|sender| address == sender.local_address.into())
    }
}

impl MulticastTransport {
    /// Succeeds without a network. An unspecified `interface` selects every LAN.
    pub fn open(group: SocketAddrV4, interface: Ipv4Addr, bitrate_bps: Option<NonZeroU64>) -> io::Result<Self> {
        let selection = if interface.is_unspecified() { Selection::Automatic } else { Selection::Address(interface) };
        let receiver = open_receiver(group, &selection, &[])?;
        let mut sockets = Sockets { group, selection, receiver, is_receiver_stale: true, senders: Vec::new() };
        sockets.refresh()?;
        if matches!(sockets.selection, Selection::Address(_)) {
            tracing::warn!(%interface, "no interface has this address yet");
        }
        Ok(Self { sockets: Mutex::new(sockets), bitrate_bps })
    }

    fn get_open_receiver(&self) -> Option<Arc<Socket>> {
        Some(self.sockets.lock().receiver.clone()).filter(|receiver| receiver.is_open())
    }
}

impl Transport for MulticastTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties { medium: Medium::Broadcast, max_payload_bytes: UDP_MAX_PAYLOAD_BYTES }
    }

    fn get_bitrate_bps(&self) -> Option<NonZeroU64> {
        self.bitrate_bps
    }

    fn send_frame(&self, _: GroupId, transmit: &Transmit) -> io::Result<()> {
        let mut result = Err(io::ErrorKind::NetworkDown.into());
        for sender in &mut self.sockets.lock().senders {
            result = result.or(sender.send_datagram(&transmit.payload));
        }
        result
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let mut next_read = NextRead::Blocking;
        while let Some(receiver) = self.get_open_receiver() {
            let deadline = Instant::now() + REFRESH_INTERVAL;
            while let Some(mut datagrams) = receiver.receive_datagrams(next_read, Some(deadline)) {
                let sockets = self.sockets.lock();
                datagrams.retain(|datagram| !sockets.is_own_address(datagram.source));
                drop(sockets);
                let frames = datagrams
                    .iter()
                    .map(|datagram| datagram.create_frame(compute_peer_id(datagram.source), &datagram.bytes));
                next_read = handle_frames(&frames.collect::<Vec<_>>());
            }
            if let Err(error) = self.sockets.lock().refresh() {
                tracing::warn!(%error, "failed to follow a change of network");
            }
            next_read = handle_frames(&[]);
        }
    }

    fn get_read_progress(&self) -> Option<ReadProgress> {
        self.get_open_receiver()?.get_read_progress()
    }

    fn close(&self) {
        let mut sockets = self.sockets.lock();
        sockets.receiver.close();
        sockets.senders.clear();
    }

    fn is_offline(&self) -> bool {
        let sockets = self.sockets.lock();
        let is_selected = |sender: &Sender| sender.interface.is_lan() || sockets.selection != Selection::Automatic;
        !sockets.senders.iter().any(is_selected)
    }
}
