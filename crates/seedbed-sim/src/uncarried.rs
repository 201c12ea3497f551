//! Traffic that Linux would send, and that the simulated network does not carry.

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Traffic that the network does not carry, with its destination. An IPv4 address is never in its mapped form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Uncarried {
    /// An attempt at a TCP connection to another machine.
    Dial {
        /// The address that was dialled.
        to: SocketAddr,
        /// The dialler's own port, which a NAT may keep. It is 0 if the dial did not get as far as to take one.
        from_port: u16,
    },
    /// An attempt at a TCP connection within the node's own machine.
    LocalDial {
        /// The address that was dialled.
        to: SocketAddr,
        /// Whether a socket listened there at that very moment.
        has_listener: bool,
    },
    /// A datagram for an IPv6 address, or for one of IPv4 that no node has.
    Datagram(SocketAddr),
    /// A datagram for a group of IPv6, of which not even the sender's own sockets get a copy.
    Ipv6Multicast {
        /// The group and its port.
        to: SocketAddr,
        /// Whether one of those would have got one at that very moment.
        has_own_receiver: bool,
        /// Whether the group reaches beyond the machine.
        leaves: bool,
    },
}

impl Uncarried {
    pub(crate) fn destination(self) -> SocketAddr {
        match self {
            Self::Dial { to, .. }
            | Self::LocalDial { to, .. }
            | Self::Datagram(to)
            | Self::Ipv6Multicast { to, .. } => to,
        }
    }
}
