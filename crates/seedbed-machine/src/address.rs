//! The forms of an address. `place.rs` says which addresses nodes have, and only the world's routes resolve them.

use std::net::SocketAddr;

/// How many nodes the places have room for.
pub const NODES_MAX: usize = 1 << 16;

/// The address in its IPv4 form, if it has one.
pub fn unmapped(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// Whether the address is of IPv6, and not a mapped one.
#[inline]
pub fn is_ipv6(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_ipv6()
}

/// Whether the address means something only to its owner's neighbours.
#[inline]
pub fn is_link_local(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(address) if address.ip().is_unicast_link_local())
}

/// The address in its IPv6 form.
pub fn mapped(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V4(address) => (address.ip().to_ipv6_mapped(), address.port()).into(),
        SocketAddr::V6(_) => address,
    }
}

/// The address as 64 bits, for the log hash.
#[inline]
pub fn bits(address: &SocketAddr) -> u64 {
    let host = match address {
        SocketAddr::V4(address) => u64::from(address.ip().to_bits()),
        SocketAddr::V6(address) => twox_hash::XxHash3_64::oneshot(&address.ip().octets()),
    };
    host << 16 | u64::from(address.port())
}
