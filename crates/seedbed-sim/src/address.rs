//! Simulated addresses. All lie in 127.0.0.0/8, so a send that escapes reaches only loopback.
//!
//! Node `n` that has moved `m` times owns every port of `127.(1 + m).(n / 256).(n % 256)`, and of
//! the same address mapped into IPv6. Routing is arithmetic and needs no table. After 250 moves the
//! second byte starts again from 1, and the node's own port goes up by one, so its address is still a new one.
//! If the node is behind a NAT, that has the address `127.251.(n / 256).(n % 256)`.

use seedbed_format::NodeId;
use std::net::{IpAddr, SocketAddr};

/// How many nodes the scheme has room for.
pub(crate) const NODES_MAX: usize = 1 << 16;

const FIRST_PORT: u16 = 9000;
const MOVES_PER_PORT: u32 = 250;
/// The second byte of a NAT's address.
const PUBLIC: u8 = 251;

pub(crate) fn of(node: NodeId, moves: u32) -> SocketAddr {
    let [_, _, high, low] = node.0.to_be_bytes();
    let port = u16::try_from(u32::from(FIRST_PORT) + moves / MOVES_PER_PORT);
    let port = port.expect("a node has moved so often that it has had every address");
    SocketAddr::from(([127, 1 + (moves % MOVES_PER_PORT) as u8, high, low], port))
}

/// The address of the node's NAT.
pub(crate) fn public_ip(node: NodeId) -> IpAddr {
    let [_, _, high, low] = node.0.to_be_bytes();
    [127, PUBLIC, high, low].into()
}

/// Whether this is the address of a NAT.
#[inline]
pub(crate) fn is_public(address: SocketAddr) -> bool {
    matches!(address.ip().to_canonical(), IpAddr::V4(ip) if ip.octets()[..2] == [127, PUBLIC])
}

/// The address in its IPv4 form, if it has one.
pub(crate) fn unmapped(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// The address in its IPv6 form.
pub(crate) fn mapped(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V4(address) => (address.ip().to_ipv6_mapped(), address.port()).into(),
        SocketAddr::V6(_) => address,
    }
}

/// The node that this address was made for. After a swap another has it, which only the routes know.
#[inline]
pub(crate) fn owner(address: SocketAddr) -> Option<NodeId> {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => match ip.octets() {
            [127, 1..=PUBLIC, high, low] => Some(NodeId(u32::from_be_bytes([0, 0, high, low]))),
            _ => None,
        },
        IpAddr::V6(_) => None,
    }
}

/// The address as 64 bits, for the log hash.
#[inline]
pub(crate) fn bits(address: &SocketAddr) -> u64 {
    let host = match address {
        SocketAddr::V4(address) => u64::from(address.ip().to_bits()),
        SocketAddr::V6(address) => twox_hash::XxHash3_64::oneshot(&address.ip().octets()),
    };
    host << 16 | u64::from(address.port())
}
