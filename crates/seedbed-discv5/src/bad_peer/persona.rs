//! One identity of a bad peer, with just enough of the handshake to hold sessions.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use seedbed_node::discovery::{Event, Query, kind};
use seedbed_node::{Label, Misconduct};

use crate::cipher::{Key, Nonce, derive_keys};
use crate::curve::{KeyPair, identity_proof};
use crate::id::Id;
use crate::message::{Body, Message};
use crate::packet::{Auth, Handshake, Header, Packet};
use crate::record::Record;

/// How many of its latest requests can still answer a challenge.
const REQUESTS_KEPT: usize = 64;

pub(super) struct Persona {
    pub record: Record,
    key: KeyPair,
    sessions: BTreeMap<Id, Session>,
    /// The data of the latest challenge to each peer.
    challenges: BTreeMap<Id, Vec<u8>>,
    requests: VecDeque<(Nonce, Record, Query)>,
}

struct Session {
    write: Key,
    read: Key,
}

/// A packet that could be read.
pub(super) struct Opened<'a> {
    pub source: Id,
    pub message: Vec<u8>,
    /// The record that came with it, or nothing.
    pub record: &'a [u8],
}

impl Persona {
    pub fn new(secret: [u8; 32], seq: u64, addr: SocketAddr) -> Persona {
        let key = KeyPair::new(secret);
        let record = sign(&key, seq, addr);
        let (sessions, challenges, requests) = Default::default();
        Persona { record, key, sessions, challenges, requests }
    }

    /// Sends a request, or an opener for it.
    pub fn ask(&mut self, cx: &mut Context, peer: &Record, query: Query) {
        let Some(addr) = peer.addr else { return };
        let nonce = match self.sessions.get(&peer.id) {
            Some(session) => {
                let message = Message { request_id: &cx.random::<8>(), body: self.body_of(&query) };
                let header = header(cx, Auth::Message { source: self.record.id });
                let packet = Packet::encrypt(header, &session.write, &message);
                cx.send(addr, &packet.encode(&peer.id), message.body.kind());
                packet.header.nonce
            }
            None => send_opener(cx, self.record.id, peer.id, addr),
        };
        self.requests.truncate(REQUESTS_KEPT - 1);
        self.requests.push_front((nonce, peer.clone(), query));
    }

    pub fn forget_session(&mut self, peer: &Id) {
        self.sessions.remove(peer);
    }

    /// Sends an answer, or its `part`th part.
    pub fn answer(&self, cx: &mut Context, asker: &Asker, body: Body, part: u8) {
        let Some(session) = self.sessions.get(&asker.id) else { return };
        let label = match body {
            Body::Nodes { total, .. } => {
                Label::new(kind::Nodes).part(part, total.try_into().unwrap_or(u8::MAX))
            }
            _ => body.kind().into(),
        };
        let header = header(cx, Auth::Message { source: self.record.id });
        let packet =
            Packet::encrypt(header, &session.write, &Message { request_id: &asker.request_id, body });
        cx.send(asker.addr, &packet.encode(&asker.id), label);
    }

    /// Plays its part in the handshake, and returns the packet's message if it has one that can be read.
    pub fn receive<'a>(
        &mut self,
        cx: &mut Context,
        from: SocketAddr,
        packet: &'a Packet,
    ) -> Option<Opened<'a>> {
        match &packet.header.auth {
            Auth::Challenge { .. } => {
                self.answer_challenge(cx, from, packet);
                None
            }
            &Auth::Message { source } => {
                let message = self.sessions.get(&source).and_then(|session| packet.decrypt(&session.read));
                if message.is_none() {
                    self.challenge(cx, from, packet);
                }
                Some(Opened { source, message: message?, record: &[] })
            }
            Auth::Handshake(Handshake { source, ephemeral, record, .. }) => {
                let (challenge, secret) = (self.challenges.get(source)?, self.key.agree(ephemeral)?);
                let [read, write] = derive_keys(&secret, challenge, source, &self.record.id);
                let message = packet.decrypt(&read)?;
                self.sessions.insert(*source, Session { write, read });
                Some(Opened { source: *source, message, record })
            }
        }
    }

    /// Sends a new challenge to a packet's sender, unless the packet is itself a challenge.
    pub fn challenge(&mut self, cx: &mut Context, from: SocketAddr, packet: &Packet) {
        let (Auth::Message { source } | Auth::Handshake(Handshake { source, .. })) = packet.header.auth
        else {
            return;
        };
        let auth = Auth::Challenge { id_nonce: cx.random(), known_seq: 0 };
        let challenge = Packet::new(Header { iv: cx.random(), nonce: packet.header.nonce, auth }, Vec::new());
        cx.send(from, &challenge.encode(&source), kind::Challenge);
        self.challenges.insert(source, challenge.header_bytes);
    }

    fn answer_challenge(&mut self, cx: &mut Context, from: SocketAddr, challenge: &Packet) -> Option<()> {
        let place = self.requests.iter().position(|request| request.0 == challenge.header.nonce)?;
        let ((_, peer, query), data) = (self.requests.remove(place)?, &challenge.header_bytes);
        let ephemeral = KeyPair::new(cx.random());
        let [write, read] = derive_keys(&ephemeral.agree(&peer.key)?, data, &self.record.id, &peer.id);
        // Whoever poses as another node must sign with some other key.
        let is_false = cx.misconduct() == Some(Misconduct::WrongSignatures);
        let (signer, kind) =
            if is_false { (&ephemeral, kind::FalseHandshake) } else { (&self.key, kind::Handshake) };
        let auth = Auth::Handshake(Handshake {
            source: self.record.id,
            signature: signer.sign(&identity_proof(data, &ephemeral.public(), &peer.id)),
            ephemeral: ephemeral.public(),
            record: self.record.bytes.clone(),
        });
        let message = Message { request_id: &cx.random::<8>(), body: self.body_of(&query) };
        let packet = Packet::encrypt(header(cx, auth), &write, &message);
        cx.send(from, &packet.encode(&peer.id), kind);
        self.sessions.insert(peer.id, Session { write, read });
        Some(())
    }

    fn body_of(&self, query: &Query) -> Body<'static> {
        match query {
            Query::Ping => Body::Ping { seq: self.record.seq },
            Query::FindNodes(distances) => Body::FindNode(distances.iter().copied().map(u64::from).collect()),
            Query::Talk => Body::TalkRequest { protocol: b"unknown", request: &[] },
        }
    }
}

/// Sends a packet that its recipient can only challenge, and returns its nonce.
pub(super) fn send_opener(cx: &mut Context, source: Id, to: Id, addr: SocketAddr) -> Nonce {
    let packet = Packet::new(header(cx, Auth::Message { source }), cx.random::<20>().into());
    cx.send(addr, &packet.encode(&to), kind::Opener);
    packet.header.nonce
}

fn header(cx: &mut Context, auth: Auth) -> Header {
    Header { iv: cx.random(), nonce: cx.random(), auth }
}

pub(super) type Context<'a> = seedbed_node::Context<'a, Event>;

/// A request that has arrived.
#[derive(Clone)]
pub(super) struct Asker {
    /// Which of the peer's identities was asked.
    pub(super) persona: usize,
    pub(super) id: Id,
    pub(super) addr: SocketAddr,
    pub(super) request_id: Vec<u8>,
}

pub(super) fn sign(key: &KeyPair, seq: u64, addr: SocketAddr) -> Record {
    Record::sign(key, seq, addr, &[]).expect("a record without a payload is short")
}
