//! What the two programs share.

use std::net::{Ipv4Addr, SocketAddr};

/// The address of the node with this number.
pub fn address(index: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(0x0a00_0001 + index), 9000).into()
}

/// The numbers of nodes and of rounds.
pub fn arguments() -> [u32; 2] {
    [1, 2].map(|place| std::env::args().nth(place).and_then(|text| text.parse().ok()).expect("NODES ROUNDS"))
}
