//! Reading the frames that real hosts send, and forwarding them as the simulated network would.

use std::net::{IpAddr, SocketAddr};

use super::Host;
use super::wire::{Kind, Packet};

/// Where the Ethernet header starts, after the one about offloads.
const ETHERNET: usize = 10;
/// Where the IP header starts.
const IP: usize = ETHERNET + 14;
const UDP_HEADER: usize = 8;
const ICMP_HEADER: usize = 8;

/// A packet of either version of IP, or a fragment of one. Only a report has options.
struct IpPacket<'a> {
    ips: [IpAddr; 2],
    protocol: i32,
    has_more_fragments: bool,
    body: &'a [u8],
}

impl<'a> IpPacket<'a> {
    fn read(bytes: &'a [u8]) -> Self {
        let v4 = |at: usize| IpAddr::from(*bytes[at..].first_chunk::<4>().unwrap());
        let v6 = |at: usize| IpAddr::from(*bytes[at..].first_chunk::<16>().unwrap());
        let (ips, protocol, has_more_fragments, header) = match (bytes[0] >> 4, bytes[6].into()) {
            (4, _) => ([12, 16].map(v4), bytes[9], bytes[6] & 0x20 != 0, 20),
            (_, libc::IPPROTO_FRAGMENT) => ([8, 24].map(v6), bytes[40], bytes[43] & 1 != 0, 48),
            _ => ([8, 24].map(v6), bytes[6], false, 40),
        };
        Self { ips, protocol: protocol.into(), has_more_fragments, body: &bytes[header..] }
    }

    /// The source and the destination, if it is of UDP or TCP.
    fn ends(&self) -> [SocketAddr; 2] {
        [0, 1].map(|end| {
            (self.ips[end], u16::from_be_bytes([self.body[2 * end], self.body[2 * end + 1]])).into()
        })
    }
}

/// Whether further fragments of the same packet follow this frame.
pub fn has_more_fragments(frame: &[u8]) -> bool {
    IpPacket::read(&frame[IP..]).has_more_fragments
}

/// Whether no socket of any host could notice it. Reports of membership and searches for a router come from timers, and so
/// between any two frames. And no host takes a packet from `::1`.
pub fn is_noise(frame: &[u8]) -> bool {
    const ROUTER_SOLICITATION: u8 = 133;
    let IpPacket { ips: [source, _], protocol, body, .. } = IpPacket::read(&frame[IP..]);
    matches!(protocol, libc::IPPROTO_IGMP | libc::IPPROTO_HOPOPTS)
        || protocol == libc::IPPROTO_ICMPV6 && body[0] == ROUTER_SOLICITATION
        || source.is_ipv6() && source.is_loopback()
}

/// The packet that these fragments make up.
pub fn decode(frames: Vec<Vec<u8>>) -> Packet {
    let first = IpPacket::read(&frames[0][IP..]);
    let body = Vec::from_iter(frames.iter().flat_map(|frame| IpPacket::read(&frame[IP..]).body).copied());
    let (kind, [from, to], payload) = match (first.protocol, &body[..2]) {
        (libc::IPPROTO_UDP, _) => (Kind::Datagram, first.ends(), &body[UDP_HEADER..]),
        (libc::IPPROTO_TCP, _) => (Kind::Segment, first.ends(), &body[..]),
        (libc::IPPROTO_ICMP, [3, 3]) | (libc::IPPROTO_ICMPV6, [1, 4]) => {
            let returned = IpPacket::read(&body[ICMP_HEADER..]);
            let [sender, closed] = returned.ends();
            (Kind::PortClosed, [closed, sender], &returned.body[UDP_HEADER..])
        }
        other => panic!("a host sent a packet whose protocol and first bytes are {other:?}"),
    };
    let packet = Packet::new(kind, from, to, payload.into());
    Packet { frames, ..packet }
}

/// The frame as it reaches its receiver. The simulated network clears the type of service, and fixes the time to live.
pub fn forwarded(frame: &[u8], receiver: Host) -> Vec<u8> {
    let mut frame = frame.to_vec();
    frame[ETHERNET..][..6].copy_from_slice(&receiver.hardware_address());
    let header = &mut frame[IP..][..20];
    if header[0] >> 4 == 6 {
        (header[0], header[1], header[7]) = (0x60, header[1] & 0xf, 64);
        return frame;
    }
    (header[1], header[8], header[10], header[11]) = (0, 64, 0, 0);
    let sum: u32 = header.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum();
    header[10..12].copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
    frame
}
