//! Labels QUIC's datagrams by their packet type, for any implementation of QUIC.
//!
//! A node calls `link.classify_with(seedbed_quic::classify)` before it sends. Its stories then name each datagram, and
//! patterns such as `packet!(Handshake)` work. Only the bits that QUIC leaves unencrypted are read.

#![forbid(unsafe_code)]

use std::net::SocketAddr;

use seedbed_node::{Kind, Label, kinds};

kinds! {
    /// Opens a connection, or answers such a packet.
    Initial,
    /// Carries data that a client sends before the handshake has finished.
    ZeroRtt,
    /// Carries the rest of the TLS handshake.
    Handshake,
    /// Asks a client to prove its address.
    Retry,
    /// Lists the versions that a server speaks.
    Versions,
    /// Has a short header, as all packets of an established connection do. A stateless reset looks the same.
    OneRtt,
}

const LONG_HEADER: u8 = 0x80;
/// The version that marks a version negotiation packet (RFC 8999, section 6).
const NO_VERSION: u32 = 0;
/// QUIC version 2, which numbers the packet types differently (RFC 9369, section 3.2).
const VERSION_2: u32 = 0x6b33_43cf;

/// The types of the datagram's packets, as in `Initial+ZeroRtt`. A datagram that is too short to have one gets no label.
pub fn classify(_to: SocketAddr, payload: &[u8]) -> Label {
    let packets = std::iter::successors(Some(payload), |packet| after_first_packet(packet));
    packets.map_while(kind).reduce(|all, next| all.and(next).unwrap_or(all)).map_or(Label::NONE, Label::new)
}

/// What follows a packet that states its length (RFC 9000, section 12.2), unless that is only padding.
fn after_first_packet(packet: &[u8]) -> Option<&[u8]> {
    let kind = kind(packet).filter(|kind| [Initial, ZeroRtt, Handshake].contains(kind))?;
    let mut rest = packet.get(5..)?;
    // The ids of the destination and of the source each follow their length.
    for _ in 0..2 {
        rest = rest.get(1 + usize::from(*rest.first()?)..)?;
    }
    if kind == Initial {
        rest = after_counted(rest)?;
    }
    after_counted(rest).filter(|rest| rest.iter().any(|&byte| byte != 0))
}

/// What follows a variable-length integer (RFC 9000, section 16) and that many bytes.
fn after_counted(bytes: &[u8]) -> Option<&[u8]> {
    let (&first, rest) = bytes.split_first()?;
    let (more, rest) = rest.split_at_checked((1 << (first >> 6)) - 1)?;
    rest.get(more.iter().fold(usize::from(first & 0x3f), |count, &byte| count << 8 | usize::from(byte))..)
}

fn kind(payload: &[u8]) -> Option<Kind> {
    let (&first, rest) = payload.split_first()?;
    if first & LONG_HEADER == 0 {
        return Some(OneRtt);
    }
    let packet_type = usize::from(first >> 4 & 0b11);
    Some(match u32::from_be_bytes(*rest.first_chunk()?) {
        NO_VERSION => Versions,
        VERSION_2 => [Retry, Initial, ZeroRtt, Handshake][packet_type],
        _ => [Initial, ZeroRtt, Handshake, Retry][packet_type],
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_packets_of_both_versions_get_their_types() {
        // The opening bytes of the samples in appendix A of RFC 9001, and of RFC 9369.
        assert_eq!(kind(&[0xc0, 0, 0, 0, 1, 8]), Some(Initial));
        assert_eq!(kind(&[0xff, 0, 0, 0, 1, 0]), Some(Retry));
        assert_eq!(kind(&[0x4c, 0xfe, 0x41, 0x89]), Some(OneRtt));
        assert_eq!(kind(&[0xd7, 0x6b, 0x33, 0x43, 0xcf, 8]), Some(Initial));
        assert_eq!(kind(&[0xcf, 0x6b, 0x33, 0x43, 0xcf, 0]), Some(Retry));
    }

    #[test]
    fn every_packet_of_a_datagram_is_in_its_label() {
        let initial = [0xc0, 0, 0, 0, 1, 1, 9, 0, 1, 9, 0x40, 2, 9, 9];
        let (early, handshake) = ([0xd0, 0, 0, 0, 1, 1, 9, 0, 1, 9], [0xe0, 0, 0, 0, 1, 0, 0, 0]);
        let label = |packets: &[&[u8]]| classify(([127, 0, 0, 1], 1).into(), &packets.concat()).kind;
        assert_eq!(label(&[&initial, &[0; 9]]), Initial);
        assert_eq!(label(&[&initial, &handshake, &handshake, &[0x40]]).name(), "Initial+Handshake+OneRtt");
        let resumed = label(&[&initial, &early]);
        assert!(resumed.includes(Initial) && resumed.includes(ZeroRtt) && !resumed.includes(OneRtt));
    }

    #[test]
    fn the_fixed_bit_may_be_cleared() {
        assert_eq!(kind(&[0xa0, 0, 0, 0, 1]), Some(Handshake));
        assert_eq!(kind(&[0x90, 0, 0, 0, 1]), Some(ZeroRtt));
        assert_eq!(kind(&[0x80, 0, 0, 0, 0]), Some(Versions));
    }

    #[test]
    fn a_datagram_that_is_cut_short_has_no_type() {
        assert_eq!([kind(&[]), kind(&[0xc0, 0, 0, 0])], [None; 2]);
    }
}
