//! Traffic that Linux would send, and that the simulated network does not carry.

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Traffic that the network does not carry, with its destination. An IPv4 address is never in its mapped form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Uncarried {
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
            Self::Datagram(to) | Self::Ipv6Multicast { to, .. } => to,
        }
    }
}
