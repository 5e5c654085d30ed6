//! The built-in transports and their text form.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroU64;
use std::str::FromStr;
use std::sync::Arc;

use huddle_types::PeerId;

use super::Transport;
use super::multicast::MulticastTransport;
use super::radio::RadioTransport;
use super::unicast::UnicastTransport;
use crate::error::{Error, Result};

/// In the administratively scoped range, which routers do not forward beyond the site.
const DEFAULT_MULTICAST_GROUP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(239, 255, 72, 85), 7285);
pub(super) const DEFAULT_UNICAST_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 7286));

/// Selects a built-in transport. The default is multicast on every LAN.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransportConfig {
    /// UDP multicast on a LAN: `multicast[:GROUP:PORT[@INTERFACE]]`.
    Multicast {
        /// The multicast address and port.
        group: SocketAddrV4,
        /// An address of the interface to use; unspecified selects every LAN.
        interface: Ipv4Addr,
    },
    /// UDP unicast, with peers found from the invite and the group: `unicast[:IP:PORT]`.
    Unicast {
        /// The local address to bind.
        address: SocketAddr,
    },
    /// UDP through the radio emulator: `radio:HOST:PORT[#STATION]`.
    Radio {
        /// The emulator's `HOST:PORT`.
        address: String,
        /// This node's station id; random if absent.
        station: Option<PeerId>,
    },
}

impl TransportConfig {
    /// Opens the transport's sockets. For [`Self::Radio`] this waits up to 5 s for the emulator's reply.
    pub fn open(&self) -> Result<Arc<dyn Transport>> {
        self.open_with_multicast_rate(None)
    }

    /// Like [`Self::open`], on a network that sends multicast at `bitrate_bps`. Only [`Self::Multicast`] uses it.
    pub fn open_with_multicast_rate(&self, bitrate_bps: Option<NonZeroU64>) -> Result<Arc<dyn Transport>> {
        let transport = match self {
            Self::Multicast { group, interface } => {
                MulticastTransport::open(*group, *interface, bitrate_bps).map(share_transport)
            }
            Self::Unicast { address } => UnicastTransport::open(*address).map(share_transport),
            Self::Radio { address, station } => {
                RadioTransport::open(address, station.unwrap_or_else(|| PeerId(rand::random()))).map(share_transport)
            }
        };
        transport.map_err(|cause| Error::Transport { transport: self.to_string(), cause })
    }
}

fn share_transport(transport: impl Transport + 'static) -> Arc<dyn Transport> {
    Arc::new(transport)
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self::Multicast { group: DEFAULT_MULTICAST_GROUP, interface: Ipv4Addr::UNSPECIFIED }
    }
}

impl fmt::Display for TransportConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Multicast { group, interface: Ipv4Addr::UNSPECIFIED } => write!(formatter, "multicast:{group}"),
            Self::Multicast { group, interface } => write!(formatter, "multicast:{group}@{interface}"),
            Self::Unicast { address } => write!(formatter, "unicast:{address}"),
            Self::Radio { address, station: None } => write!(formatter, "radio:{address}"),
            Self::Radio { address, station: Some(PeerId(id)) } => write!(formatter, "radio:{address}#{id}"),
        }
    }
}

/// The text is not a valid [`TransportConfig`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid transport {0:?}: expected multicast[:GROUP:PORT[@INTERFACE]] with an IPv4 multicast GROUP, \
     unicast[:IP:PORT] or radio:HOST:PORT[#STATION]"
)]
pub struct ParseTransportError(String);

impl FromStr for TransportConfig {
    type Err = ParseTransportError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_config(text).ok_or_else(|| ParseTransportError(text.to_owned()))
    }
}

fn parse_config(text: &str) -> Option<TransportConfig> {
    match split_suffix(text, ':') {
        ("multicast", None) => Some(TransportConfig::default()),
        ("multicast", Some(parameters)) => {
            let (group, interface) = split_suffix(parameters, '@');
            let group: SocketAddrV4 = group.parse().ok()?;
            let interface = interface.map_or(Ok(Ipv4Addr::UNSPECIFIED), str::parse).ok()?;
            (group.ip().is_multicast() && group.port() != 0).then_some(TransportConfig::Multicast { group, interface })
        }
        ("unicast", address) => {
            Some(TransportConfig::Unicast { address: address.map_or(Ok(DEFAULT_UNICAST_ADDRESS), str::parse).ok()? })
        }
        ("radio", Some(parameters)) => {
            let (address, station) = split_suffix(parameters, '#');
            address.rsplit_once(':')?.1.parse::<u16>().ok()?;
            let station = station.map(str::parse).transpose().ok()?.map(PeerId);
            Some(TransportConfig::Radio { address: address.to_owned(), station })
        }
        _ => None,
    }
}

fn split_suffix(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(prefix, suffix)| (prefix, Some(suffix)))
}
