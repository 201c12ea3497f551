//! Reading the frames that real hosts send, and forwarding them as the simulated network would.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::Host;
use super::wire::{Kind, Packet};

/// Where the Ethernet header starts, after the one about offloads.
const ETHERNET: usize = 10;
/// Where the IPv4 header starts. Only a report has options.
const IP: usize = ETHERNET + 14;
const IP_HEADER: usize = 20;
const UDP_HEADER: usize = 8;
const ICMP_HEADER: usize = 8;

/// Whether further fragments of the same packet follow this frame.
pub fn has_more_fragments(frame: &[u8]) -> bool {
    frame[IP + 6] & 0x20 != 0
}

/// Whether it reports membership in a group. A timer sends those, so one can come between any two frames.
pub fn is_report(frame: &[u8]) -> bool {
    i32::from(frame[IP + 9]) == libc::IPPROTO_IGMP
}

/// The source and the destination of a UDP or TCP packet.
fn ends(packet: &[u8]) -> [SocketAddrV4; 2] {
    [(12, IP_HEADER), (16, IP_HEADER + 2)].map(|(ip, port)| {
        let ip = Ipv4Addr::from(*packet[ip..].first_chunk::<4>().unwrap());
        SocketAddrV4::new(ip, u16::from_be_bytes([packet[port], packet[port + 1]]))
    })
}

/// The packet that these fragments make up.
pub fn decode(frames: Vec<Vec<u8>>) -> Packet {
    let first = &frames[0][IP..];
    let body = Vec::from_iter(frames.iter().flat_map(|frame| &frame[IP + IP_HEADER..]).copied());
    let (kind, [from, to], payload) = match i32::from(first[9]) {
        libc::IPPROTO_UDP => (Kind::Datagram, ends(first), &body[UDP_HEADER..]),
        libc::IPPROTO_TCP => (Kind::Segment, ends(first), &body[..]),
        libc::IPPROTO_ICMP => {
            assert_eq!(body[..2], [3, 3], "a host sent another ICMP message than for a closed port");
            let [sender, closed] = ends(&body[ICMP_HEADER..]);
            (Kind::PortClosed, [closed, sender], &body[ICMP_HEADER + IP_HEADER + UDP_HEADER..])
        }
        other => panic!("a host sent a packet of protocol {other}"),
    };
    Packet { frames, ..Packet::new(kind, from, to, payload.into()) }
}

/// The frame as it reaches its receiver. The simulated network clears the type of service, and fixes the time to live.
pub fn forwarded(frame: &[u8], receiver: Host) -> Vec<u8> {
    let mut frame = frame.to_vec();
    frame[ETHERNET..][..6].copy_from_slice(&receiver.hardware_address());
    let header = &mut frame[IP..][..IP_HEADER];
    (header[1], header[8], header[10], header[11]) = (0, 64, 0, 0);
    let sum: u32 = header.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum();
    header[10..12].copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
    frame
}
