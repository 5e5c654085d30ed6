//! The host's network interfaces.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::{InterfaceFlags, if_nametoindex};
use nix::sys::socket::SockaddrStorage;

use super::socket::convert_address;

/// Time between checks for a changed network. Android gives apps no netlink notifications, so the list is polled.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// One address of an interface that is up and has a carrier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Interface {
    pub name: String,
    /// Tells a recreated interface from its predecessor. An alias may have none.
    index: Option<u32>,
    pub address: IpAddr,
    /// The subnet's broadcast address, if this is an IPv4 address on a LAN. Loopback, cellular and tunnel interfaces
    /// cannot broadcast.
    pub broadcast_address: Option<Ipv4Addr>,
}

impl Interface {
    fn from_entry(entry: InterfaceAddress) -> Option<Self> {
        let get_ip = |address: Option<SockaddrStorage>| Some(convert_address(address?)?.ip());
        let address = get_ip(entry.address)?;
        let broadcast_address = match (address, get_ip(entry.netmask)) {
            (IpAddr::V4(address), Some(IpAddr::V4(mask))) if entry.flags.contains(InterfaceFlags::IFF_BROADCAST) => {
                Some(address | !mask)
            }
            _ => None,
        };
        // Another host could not use this address without its own scope id.
        let is_scoped = matches!(address, IpAddr::V6(address) if address.is_unicast_link_local());
        (entry.flags.contains(InterfaceFlags::IFF_UP | InterfaceFlags::IFF_RUNNING) && !is_scoped).then(|| Self {
            index: if_nametoindex(entry.interface_name.as_str()).ok(),
            name: entry.interface_name,
            address,
            broadcast_address,
        })
    }

    pub fn is_lan(&self) -> bool {
        self.broadcast_address.is_some()
    }
}

/// Lists the usable addresses, those on a LAN first.
pub(super) fn list_interfaces() -> io::Result<Vec<Interface>> {
    let mut interfaces: Vec<_> = getifaddrs()?.filter_map(Interface::from_entry).collect();
    interfaces.sort_by_key(|interface| !interface.is_lan());
    Ok(interfaces)
}
