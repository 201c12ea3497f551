//! Decoders meet hostile bytes: they never panic, and never accept what was tampered with.

use std::net::SocketAddr;

use larkspur::cipher::{Cipher, Masking};
use larkspur::curve::KeyPair;
use larkspur::id::Id;
use larkspur::wire::message::{Body, Distances, Message, PART_RECORD_BYTES_MAX, Records};
use larkspur::wire::packet::{self, Auth, DATAGRAM_MAX, Handshake, Header, Packet};
use larkspur::wire::record::Record;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

const RECIPIENT: Id = Id([2; 32]);
const KEY: [u8; 16] = [3; 16];
const PLAIN: Auth = Auth::Message { source: Id([1; 32]) };

fn datagram(auth: Auth, message: &Message) -> Vec<u8> {
    let mut datagram = Vec::new();
    Header { iv: [4; 16], nonce: [5; 12], auth }.write(&mut datagram);
    packet::seal(&mut datagram, &Cipher::new(&KEY), &[5; 12], message);
    packet::mask(&mut datagram, &Masking::new(&RECIPIENT));
    datagram
}

/// The decrypted message, if the datagram gets that far.
fn receive(datagram: &[u8]) -> Option<Vec<u8>> {
    let (mut scratch, mut message) = Default::default();
    let packet = Packet::unmask(datagram, &Masking::new(&RECIPIENT), &mut scratch).ok()?;
    packet.open(&KEY, &mut message).then(|| message.to_vec())
}

/// One message of each type, made from `number` and `bytes`.
fn bodies(number: u64, observed: SocketAddr, bytes: &[u8]) -> [Body<'_>; 6] {
    [
        Body::Ping { seq: number },
        Body::Pong { seq: number, observed },
        Body::FindNode(Distances(bytes)),
        Body::Nodes { total: number, records: Records(bytes) },
        Body::TalkRequest { protocol: b"test", request: bytes },
        Body::TalkResponse(bytes),
    ]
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
        bytes in vec(any::<u8>(), 0..700), record in vec(any::<u8>(), 0..300), is_handshake: bool, how: (Index, u8, u8),
    ) {
        let handshake = Handshake { source: Id([1; 32]), signature: &[6; 64], ephemeral: &[7; 33], record: &record };
        for body in bodies(number, observed, &bytes) {
            let message = Message { request_id: &request_id, body };
            let datagram = datagram(if is_handshake { Auth::Handshake(handshake) } else { PLAIN }, &message);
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
        let masking = Masking::new(&RECIPIENT);
        masking.apply(&[4; 16], &mut masked);
        let (datagram, mut scratch) = ([&[4; 16], &masked[..]].concat(), Default::default());
        if let Ok(packet) = Packet::unmask(&datagram, &masking, &mut scratch) {
            let mut written = Vec::new();
            packet.header.write(&mut written);
            prop_assert_eq!(packet.header_bytes, written);
            prop_assert!(datagram.len() <= DATAGRAM_MAX);
        }
    }

    #[test]
    fn a_damaged_message_is_refused_or_read_within_its_bytes(
        number: u64, observed in address(), bytes in vec(any::<u8>(), 0..80), how: (Index, u8, u8),
    ) {
        for body in bodies(number, observed, &bytes) {
            let mut encoded = Vec::new();
            Message { request_id: &[1; 8], body }.encode(&mut encoded);
            let damaged = damage(&encoded, how);
            let read = match Message::decode(&damaged).map(|message| message.body) {
                Ok(Body::Nodes { records, .. }) => records.iter().map(<[u8]>::len).sum(),
                Ok(Body::FindNode(distances)) => distances.iter().count(),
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
        prop_assert_eq!(Record::verify(&record.bytes), Ok(record.view()));
        prop_assert_eq!(record.payload(), payload);
        prop_assert!(Record::verify(&damage(&record.bytes, how)).is_err());
    }
}

#[test]
fn the_fullest_part_fills_a_datagram_exactly() {
    let body = Body::Nodes { total: 5, records: Records(&[0; PART_RECORD_BYTES_MAX]) };
    assert_eq!(datagram(PLAIN, &Message { request_id: &[0xff; 8], body }).len(), DATAGRAM_MAX);
}

#[test]
fn a_nine_byte_request_id_is_refused() {
    let mut encoded = Vec::new();
    Message { request_id: &[1; 9], body: Body::Ping { seq: 1 } }.encode(&mut encoded);
    assert!(Message::decode(&encoded).is_err());
}

#[test]
fn an_oversize_record_is_not_made() {
    assert!(Record::sign(&KeyPair::new([1; 32]), 1, ([127, 0, 0, 1], 1).into(), &[0; 200]).is_err());
}
