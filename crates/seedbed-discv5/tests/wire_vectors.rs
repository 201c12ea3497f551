//! The official test vectors of discv5 5.1. They carry no licence, so they are not in the repository, and these tests
//! are ignored unless asked for. `DISCV5_WIRE_VECTORS` names the file.

use seedbed_discv5::cipher;
use seedbed_discv5::curve::{self, KeyPair};
use seedbed_discv5::id::Id;
use seedbed_discv5::message::{Body, Message};
use seedbed_discv5::packet::{Auth, Handshake, Header, Packet};
use seedbed_discv5::record::Record;
use serde_json::Value;

fn with_vectors(test: impl FnOnce(&Value)) {
    let path = std::env::var("DISCV5_WIRE_VECTORS").expect("DISCV5_WIRE_VECTORS must name the vectors' file");
    let json = std::fs::read(&path).unwrap_or_else(|error| panic!("cannot read {path}: {error}"));
    test(&serde_json::from_slice(&json).unwrap());
}

fn bytes(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn array<const N: usize>(value: &Value) -> [u8; N] {
    bytes(value).try_into().unwrap()
}

/// Checks that `auth` and the vector's PING encode to its packet, and that the packet decodes to them.
fn assert_ping_packet(vector: &Value, auth: Auth) {
    let (key, recipient) = (array(&vector["read_key"]), Id(array(&vector["dest_node_id"])));
    let header = Header { iv: [0; 16], nonce: array(&vector["nonce"]), auth };
    let body = Body::Ping { seq: vector["ping_enr_seq"].as_u64().unwrap() };
    let ping = Message { request_id: &bytes(&vector["ping_req_id"]), body };

    let datagram = Packet::encrypt(header.clone(), &key, &ping).encode(&recipient);
    assert_eq!(hex::encode(&datagram), vector["packet"]);

    let packet = Packet::decode(&datagram, &recipient).unwrap();
    assert_eq!(packet.header, header);
    let message = packet.decrypt(&key).unwrap();
    assert_eq!(Message::decode(&message), Ok(ping));
}

/// Makes node A's handshake from its keys alone, and checks it from node B's side.
fn assert_handshake(vectors: &Value, vector: &Value, record: &[u8]) {
    let [a, b] = ["node_a_key", "node_b_key"].map(|name| KeyPair::new(array(&vectors["keys"][name])));
    let (ephemeral, challenge) =
        (KeyPair::new(array(&vector["ephemeral_key"])), &vector["whoareyou_challenge_data"]);
    let shared = ephemeral.agree(&b.public()).unwrap();
    assert_eq!(b.agree(&ephemeral.public()), Some(shared));
    assert_eq!(
        cipher::derive_keys(&shared, &bytes(challenge), &a.id(), &b.id())[0],
        array(&vector["read_key"])
    );

    let proof = curve::identity_proof(&bytes(challenge), &ephemeral.public(), &b.id());
    let (signature, ephemeral) = (a.sign(&proof), ephemeral.public());
    assert_eq!(curve::signer(&a.public(), &proof, &signature), Some(a.id()));
    assert_ping_packet(
        vector,
        Auth::Handshake(Handshake { source: a.id(), signature, ephemeral, record: record.to_vec() }),
    );
}

// This and the ignored tests below check the codec against the official vectors. They are off because the file is not
// in the repository, so run them after a change to the codec. No journal entry has them.
#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn ping_in_a_session() {
    with_vectors(|vectors| {
        let vector = &vectors["packets"]["ping_message"];
        assert_ping_packet(vector, Auth::Message { source: Id(array(&vector["src_node_id"])) });
    });
}

#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn challenge() {
    with_vectors(|vectors| {
        let vector = &vectors["packets"]["whoareyou"];
        let recipient = Id(array(&vector["dest_node_id"]));
        let auth = Auth::Challenge { id_nonce: array(&vector["whoareyou_id_nonce"]), known_seq: 0 };
        let header = Header { iv: [0; 16], nonce: array(&vector["whoareyou_request_nonce"]), auth };
        let datagram = Packet::new(header.clone(), Vec::new()).encode(&recipient);
        assert_eq!(hex::encode(&datagram), vector["packet"]);

        let packet = Packet::decode(&datagram, &recipient).unwrap();
        assert_eq!(packet.header, header);
        assert_eq!(hex::encode(packet.header_bytes), vector["whoareyou_challenge_data"]);
    });
}

#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn handshake() {
    with_vectors(|vectors| assert_handshake(vectors, &vectors["packets"]["ping_handshake"], &[]));
}

#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn handshake_with_record() {
    with_vectors(|vectors| {
        let vector = &vectors["packets"]["ping_handshake_with_record"];
        let recipient = Id(array(&vector["dest_node_id"]));
        let packet = Packet::decode(&bytes(&vector["packet"]), &recipient).unwrap();
        let Auth::Handshake(Handshake { record, source, .. }) = &packet.header.auth else {
            panic!("{packet:?}")
        };
        assert_eq!(Record::verify(record).map(|record| (record.id, record.seq)), Ok((*source, 1)));
        assert_handshake(vectors, vector, record);
    });
}

#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn key_agreement() {
    with_vectors(|vectors| {
        let vector = &vectors["primitives"]["ecdh"];
        let shared = KeyPair::new(array(&vector["secret_key"])).agree(&array(&vector["public_key"]));
        assert_eq!(shared, Some(array(&vector["shared_secret"])));
    });
}

#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn key_derivation() {
    with_vectors(|vectors| {
        let vector = &vectors["primitives"]["key_derivation"];
        let shared =
            KeyPair::new(array(&vector["ephemeral_key"])).agree(&array(&vector["dest_pubkey"])).unwrap();
        let [a, b] = ["node_id_a", "node_id_b"].map(|name| Id(array(&vector[name])));
        let keys = cipher::derive_keys(&shared, &bytes(&vector["challenge_data"]), &a, &b);
        assert_eq!(keys, ["initiator_key", "recipient_key"].map(|name| array(&vector[name])));
    });
}

#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn identity_signature() {
    with_vectors(|vectors| {
        let vector = &vectors["primitives"]["id_signature"];
        let (ephemeral, recipient) = (array(&vector["ephemeral_pubkey"]), Id(array(&vector["node_id_b"])));
        let proof = curve::identity_proof(&bytes(&vector["challenge_data"]), &ephemeral, &recipient);
        assert_eq!(KeyPair::new(array(&vector["static_key"])).sign(&proof), array(&vector["id_signature"]));
    });
}

#[test]
#[ignore = "needs DISCV5_WIRE_VECTORS"]
fn message_encryption() {
    with_vectors(|vectors| {
        let vector = &vectors["primitives"]["aes_gcm"];
        let (key, nonce) = (array(&vector["encryption_key"]), array(&vector["nonce"]));
        let ciphertext = cipher::encrypt(&key, &nonce, &bytes(&vector["ad"]), bytes(&vector["pt"]));
        assert_eq!(hex::encode(ciphertext), vector["message_ciphertext"]);
    });
}
