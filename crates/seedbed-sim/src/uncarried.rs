//! Traffic that Linux would send, and that the simulated network does not carry.

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Traffic that the network does not carry, with its destination. An IPv4 address is never in its mapped form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Uncarried {
    /// An attempt at a TCP connection, which may be to the node's own machine.
    Dial(SocketAddr),
    /// A datagram for a multicast group, a broadcast address or an IPv6 address.
    Datagram(SocketAddr),
}
