//! Traffic that Linux would send, and that the simulated network does not carry.

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Traffic that the network does not carry, with its destination. An IPv4 address is never in its mapped form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Uncarried {
    /// An attempt at a TCP connection to another machine.
    Dial(SocketAddr),
    /// An attempt at a TCP connection within the node's own machine.
    LocalDial {
        /// The address that was dialled.
        to: SocketAddr,
        /// Whether a socket listened there at that very moment.
        has_listener: bool,
    },
    /// A datagram for a multicast group, a broadcast address or an IPv6 address.
    Datagram(SocketAddr),
}

impl Uncarried {
    pub(crate) fn destination(self) -> SocketAddr {
        match self {
            Self::Dial(to) | Self::LocalDial { to, .. } | Self::Datagram(to) => to,
        }
    }
}
