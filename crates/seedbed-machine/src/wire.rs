//! How many bytes a packet takes on a link, and in a socket's buffer.

use std::net::SocketAddr;

use crate::address;

/// The bytes of a stream in one Ethernet frame.
pub const FRAME: usize = 1448;

/// The MTU of Ethernet, which an interface has unless it is given another.
pub const USUAL_MTU: u16 = 1500;

/// The size of a UDP socket's buffers, unless it asks for another.
pub const SOCKET_BUFFER: usize = 212_992;

const UDP_HEADER: u32 = 8;
/// With the option for timestamps, which Linux sends.
const TCP_HEADER: u32 = 32;

fn ip_header(to: SocketAddr) -> u32 {
    if address::is_ipv6(to) { 40 } else { 20 }
}

/// The bytes that UDP and IP add to a payload.
pub fn udp_headers(to: SocketAddr) -> u32 {
    ip_header(to) + UDP_HEADER
}

/// The size of a datagram with so long a payload.
pub fn udp_size(length: u32, to: SocketAddr) -> u32 {
    length + udp_headers(to)
}

/// The size of the longest packet in which such a datagram leaves an interface with this MTU.
pub fn longest_fragment(length: u32, to: SocketAddr, mtu: u16) -> u32 {
    const FRAGMENT_HEADER_V6: u32 = 8;
    let (whole, mtu) = (udp_size(length, to), u32::from(mtu));
    let headers = ip_header(to) + if address::is_ipv6(to) { FRAGMENT_HEADER_V6 } else { 0 };
    if whole <= mtu { whole } else { headers + mtu.saturating_sub(headers) / 8 * 8 }
}

/// The size of a segment with so long a payload, each of whose frames has headers.
pub fn tcp_size(length: u32, to: SocketAddr) -> u32 {
    length + length.div_ceil(FRAME as u32).max(1) * (ip_header(to) + TCP_HEADER)
}

/// About how much of a socket's buffer Linux charges for a message: an allocation that is rounded up, and a header.
pub fn memory_for(length: usize) -> usize {
    const OVERHEAD: usize = 380;
    const HEADER: usize = 256;
    const ALLOCATION_MIN: usize = 576;
    HEADER
        + match length + OVERHEAD {
            ..=ALLOCATION_MIN => ALLOCATION_MIN,
            size @ ..16_384 => size.next_power_of_two(),
            // Long payloads are kept in whole pages.
            _ => ALLOCATION_MIN + length,
        }
}
