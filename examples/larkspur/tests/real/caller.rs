//! A peer that a test drives one packet at a time, built from the wire format alone.

use std::net::{SocketAddr, UdpSocket};

use seedbed_discv5::cipher::{self, Key};
use seedbed_discv5::curve::{self, KeyPair};
use seedbed_discv5::message::{Body, Message};
use seedbed_discv5::packet::{Auth, Handshake, Header, Packet};
use seedbed_discv5::record::Record;
use seedbed_node::secs;

use crate::running::Running;

pub const PING: Message = Message { request_id: b"ping", body: Body::Ping { seq: 1 } };

pub struct Caller {
    socket: UdpSocket,
    key: KeyPair,
    pub record: Record,
    node: Record,
    /// To write with, and to read with.
    keys: [Key; 2],
    sent: u8,
    message: Vec<u8>,
}

fn bind() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(secs(60))).unwrap();
    socket
}

impl Caller {
    /// A caller with no session.
    pub fn new(number: u8, node: &Running) -> Caller {
        let (socket, key) = (bind(), KeyPair::new([number; 32]));
        let record = Record::sign(&key, 1, socket.local_addr().unwrap(), &[]).unwrap();
        let node = Record::verify(&node.record.bytes).unwrap();
        Caller { socket, key, record, node, keys: [[0; 16]; 2], sent: 0, message: Vec::new() }
    }

    /// A caller that has completed a handshake.
    pub fn connected(number: u8, node: &Running) -> Caller {
        let mut caller = Caller::new(number, node);
        let challenge = caller.provoke_challenge();
        caller.answer(&challenge, &PING);
        assert_eq!(caller.receive().request_id, PING.request_id);
        caller
    }

    pub fn addr(&self) -> SocketAddr {
        self.socket.local_addr().unwrap()
    }

    /// Moves to another port, keeping its keys.
    pub fn move_away(&mut self) {
        self.socket = bind();
    }

    pub fn send(&mut self, message: &Message) {
        self.send_with(Auth::Message { source: self.record.id }, message);
    }

    /// Sends a ping, and returns the data of the challenge that must follow.
    pub fn provoke_challenge(&mut self) -> Vec<u8> {
        self.send(&PING);
        let packet = self.next_packet();
        assert!(matches!(packet.header.auth, Auth::Challenge { .. }), "{packet:?}");
        packet.header_bytes
    }

    pub fn answer(&mut self, challenge: &[u8], message: &Message) {
        let (ephemeral, record) = (KeyPair::new([self.sent; 32]), self.record.clone());
        let shared = ephemeral.agree(&self.node.key).unwrap();
        self.keys = cipher::derive_keys(&shared, challenge, &record.id, &self.node.id);
        let ephemeral = ephemeral.public();
        let signature = self.key.sign(&curve::identity_proof(challenge, &ephemeral, &self.node.id));
        let handshake = Handshake { source: record.id, signature, ephemeral, record: record.bytes };
        self.send_with(Auth::Handshake(handshake), message);
    }

    /// The next message, which must be under the latest keys.
    pub fn receive(&mut self) -> Message<'_> {
        self.message = self.next_packet().decrypt(&self.keys[1]).unwrap();
        Message::decode(&self.message).unwrap()
    }

    fn send_with(&mut self, auth: Auth, message: &Message) {
        self.sent += 1;
        let header = Header { iv: [self.sent; 16], nonce: [self.sent; 12], auth };
        let datagram = Packet::encrypt(header, &self.keys[0], message).encode(&self.node.id);
        self.socket.send_to(&datagram, self.node.addr.unwrap()).unwrap();
    }

    fn next_packet(&self) -> Packet {
        let mut datagram = [0; 2000];
        let len = self.socket.recv(&mut datagram).unwrap();
        Packet::decode(&datagram[..len], &self.record.id).unwrap()
    }
}
