//! Decoders meet hostile bytes: they never panic, and never accept what was tampered with.

use std::net::SocketAddr;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use seedbed_discv5::cipher::Masking;
use seedbed_discv5::curve::KeyPair;
use seedbed_discv5::id::Id;
use seedbed_discv5::message::{Body, Message, PART_RECORD_BYTES_MAX};
use seedbed_discv5::packet::{Auth, DATAGRAM_MAX, Handshake, Header, Packet};
use seedbed_discv5::record::Record;

const RECIPIENT: Id = Id([2; 32]);
const KEY: [u8; 16] = [3; 16];
const PLAIN: Auth = Auth::Message { source: Id([1; 32]) };

fn datagram(auth: Auth, message: &Message) -> Vec<u8> {
    Packet::encrypt(Header { iv: [4; 16], nonce: [5; 12], auth }, &KEY, message).encode(&RECIPIENT)
}

/// The decrypted message, if the datagram gets that far.
fn receive(datagram: &[u8]) -> Option<Vec<u8>> {
    Packet::decode(datagram, &RECIPIENT).ok()?.decrypt(&KEY)
}

/// One message of each type, made from `number` and `bytes`, which must be one RLP item.
fn bodies(number: u64, observed: SocketAddr, bytes: &[u8]) -> [Body<'_>; 6] {
    [
        Body::Ping { seq: number },
        Body::Pong { seq: number, observed },
        Body::FindNode(bytes.iter().take(300).map(|&byte| u64::from(byte) + 1).collect()),
        Body::Nodes { total: number, records: vec![bytes] },
        Body::TalkRequest { protocol: b"test", request: bytes },
        Body::TalkResponse(bytes),
    ]
}

/// An RLP string of up to `len` bytes.
fn item(len: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(any::<u8>(), 0..len).prop_map(|bytes| alloy_rlp::encode(&bytes[..]))
}

fn address() -> impl Strategy<Value = SocketAddr> {
    any::<(std::net::IpAddr, u16)>().prop_map(SocketAddr::from)
}

/// Changes one byte, or cuts the end off, or adds to it.
fn damage(bytes: &[u8], (at, how, mask): (Index, u8, u8)) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), at.index(bytes.len()));
    match how % 4 {
        0 => bytes.truncate(at),
        1 => bytes.push(mask),
        _ => bytes[at] ^= mask.max(1),
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 4000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default()
    })]

    #[test]
    fn messages_survive_the_trip_only_undamaged(
        request_id in vec(any::<u8>(), 0..=8), number: u64, observed in address(),
        bytes in item(700), record in vec(any::<u8>(), 0..300), is_handshake: bool, how: (Index, u8, u8),
    ) {
        let handshake = Handshake { source: Id([1; 32]), signature: [6; 64], ephemeral: [7; 33], record };
        for body in bodies(number, observed, &bytes) {
            let message = Message { request_id: &request_id, body };
            let datagram = datagram(if is_handshake { Auth::Handshake(handshake.clone()) } else { PLAIN }, &message);
            let received = receive(&datagram).unwrap();
            prop_assert_eq!(Message::decode(&received), Ok(message));
            prop_assert_eq!(receive(&damage(&datagram, how)), None);
        }
    }

    /// Random bytes never pass the masked protocol id, so this starts behind it.
    #[test]
    fn an_accepted_header_is_exactly_what_the_encoder_writes(
        flag in 0..4u8, authdata_len in prop_oneof![Just(24), Just(32), 0..200u16, any::<u16>()],
        mut rest in prop_oneof![vec(any::<u8>(), 24), vec(any::<u8>(), 0..1300)], is_v4: bool,
    ) {
        if let Some(lengths) = rest.get_mut(32..34).filter(|_| is_v4) {
            lengths.copy_from_slice(&[64, 33]);
        }
        let mut masked = [&b"discv5\x00\x01"[..], &[flag], &[5; 12], &authdata_len.to_be_bytes(), &rest].concat();
        Masking::new(&RECIPIENT, &[4; 16]).apply(&mut masked);
        let datagram = [&[4; 16], &masked[..]].concat();
        if let Ok(packet) = Packet::decode(&datagram, &RECIPIENT) {
            prop_assert_eq!(Packet::new(packet.header, Vec::new()).header_bytes, packet.header_bytes);
            prop_assert!(datagram.len() <= DATAGRAM_MAX);
        }
    }

    #[test]
    fn a_damaged_message_is_refused_or_read_within_its_bytes(
        number: u64, observed in address(), bytes in item(80), how: (Index, u8, u8),
    ) {
        for body in bodies(number, observed, &bytes) {
            let encoded = Message { request_id: &[1; 8], body }.encode();
            let damaged = damage(&encoded, how);
            let read = match Message::decode(&damaged).map(|message| message.body) {
                Ok(Body::Nodes { records, .. }) => records.concat().len(),
                Ok(Body::FindNode(distances)) => distances.len(),
                _ => 0,
            };
            prop_assert!(read < damaged.len().max(1));
        }
    }

    #[test]
    fn records_verify_only_undamaged(
        secret: [u8; 32], seq in 0..1u64 << 48, addr in address(), payload in vec(any::<u8>(), 0..=140),
        how: (Index, u8, u8),
    ) {
        let record = Record::sign(&KeyPair::new(secret), seq, addr, &payload).unwrap();
        prop_assert_eq!(Record::verify(&record.bytes), Ok(record.clone()));
        prop_assert_eq!(record.payload(), payload);
        prop_assert!(Record::verify(&damage(&record.bytes, how)).is_err());
    }
}

#[test]
fn the_fullest_part_fills_a_datagram_exactly() {
    let body = Body::Nodes { total: 5, records: vec![&[0; PART_RECORD_BYTES_MAX]] };
    assert_eq!(datagram(PLAIN, &Message { request_id: &[0xff; 8], body }).len(), DATAGRAM_MAX);
}

#[test]
fn a_nine_byte_request_id_is_refused() {
    let encoded = Message { request_id: &[1; 9], body: Body::Ping { seq: 1 } }.encode();
    assert!(Message::decode(&encoded).is_err());
}

#[test]
fn an_oversize_record_is_not_made() {
    assert!(Record::sign(&KeyPair::new([1; 32]), 1, ([127, 0, 0, 1], 1).into(), &[0; 200]).is_err());
}
