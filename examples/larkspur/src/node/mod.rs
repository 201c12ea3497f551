//! The node: its state, and where each input goes.
//!
//! Each sibling module adds one concern's methods to [`Larkspur`].

mod answers;
mod handshakes;
mod lookups;
mod open;
mod requests;
mod upkeep;

use std::net::SocketAddr;

use seedbed_node::discovery::{self, Command, DiscoveryConfig, Event, Identity, Origin, Profile, Reports};
use seedbed_node::{Node, VirtualTime};

use self::lookups::LOOKUP_DEADLINE;
use self::open::OpenRequests;
use self::requests::REQUEST_DEADLINE;
use self::upkeep::{PING_TIMER, REFRESH_TIMER};
use crate::challenge::{CHALLENGE_LIFETIME, Challenges};
use crate::cipher::{Key, Masking, Nonce};
use crate::curve::KeyPair;
use crate::id::Id;
use crate::lookup::{LOOKUP_SIZE, Lookup};
use crate::own_record::OwnRecord;
use crate::parts::Part;
use crate::scratch::{Purpose, Scratch};
use crate::session::Peer;
use crate::sessions::Sessions;
use crate::table::Table;
use crate::wire::message::{Body, Message};
use crate::wire::packet::{Auth, Packet};
use crate::wire::record::Record;
use crate::{Config, Defects, known, shared};

pub type Context<'a> = seedbed_node::Context<'a, Event>;

/// A discv5 5.1 node.
// What few datagrams need is boxed, so that the rest is quick to fetch.
pub struct Larkspur {
    config: Box<Config>,
    defects: Defects,
    key: Box<KeyPair>,
    id: Id,
    masking: Masking,
    record: OwnRecord,
    table: Table,
    sessions: Sessions,
    challenges: Challenges,
    requests: OpenRequests,
    requests_started: u32,
    lookups: Vec<Lookup>,
    lookups_started: u32,
    /// Peers that broke the protocol, and until when they are ignored.
    bans: Vec<(Id, VirtualTime)>,
    /// Commands that came before the record was published.
    deferred: Vec<Command>,
}

impl Node for Larkspur {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    fn boot(config: &Config, cx: &mut Context) -> Self {
        let key = shared::node_key(cx, config.identity.secret);
        let id = key.id();
        let mut node = Larkspur {
            config: config.clone().into(),
            defects: config.defects,
            id,
            masking: Masking::new(&id),
            record: OwnRecord::load(cx, &key, &config.identity, config.defects),
            key: key.into(),
            table: Table::new(id, config.defects),
            sessions: Sessions::default(),
            challenges: Challenges::new(config.defects),
            requests: OpenRequests::default(),
            requests_started: 0,
            lookups: Vec::new(),
            lookups_started: 0,
            bans: Vec::new(),
            deferred: Vec::new(),
        };
        if node.record.is_published() {
            node.begin(cx);
        }
        node
    }

    fn on_datagram(&mut self, cx: &mut Context, from: SocketAddr, datagram: &[u8]) {
        if !self.record.is_published() {
            return;
        }
        let mut header = Scratch::take(Purpose::Header);
        let Ok(packet) = Packet::unmask(datagram, &self.masking, &mut header) else { return };
        match packet.header.auth {
            Auth::Message { source } if !self.is_banned(&source, cx.now()) => {
                self.on_packet(cx, Peer { id: source, addr: from }, &packet);
            }
            Auth::Handshake(handshake) if !self.is_banned(&handshake.source, cx.now()) => {
                self.on_handshake(cx, Peer { id: handshake.source, addr: from }, &packet, &handshake);
            }
            Auth::Challenge { id_nonce, known_seq } => {
                self.on_challenge(cx, from, &packet, &id_nonce, known_seq)
            }
            Auth::Message { .. } | Auth::Handshake(_) => {}
        }
    }

    fn on_timer(&mut self, cx: &mut Context, token: u64) {
        match token {
            PING_TIMER => self.on_ping_timer(cx),
            REFRESH_TIMER => self.on_refresh_timer(cx),
            request => self.on_request_timer(cx, discovery::RequestId(request as u32)),
        }
    }

    fn on_synced(&mut self, cx: &mut Context, token: u64) {
        let was_silent = !self.record.is_published();
        self.record.on_synced(cx, token, self.defects);
        if was_silent && self.record.is_published() {
            self.begin(cx);
        }
    }

    fn on_command(&mut self, cx: &mut Context, command: Command) {
        if !self.record.is_published() {
            return self.deferred.push(command);
        }
        match command {
            Command::Request { ticket, to, query } => {
                if let Some(record) = known::verify(cx, &to.bytes) {
                    self.start_request(cx, record, to.addr, query, Origin::Command(ticket));
                }
            }
            Command::Lookup { ticket, target } => self.start_lookup(cx, Id(target.0), Some(ticket)),
            Command::Learn(records) => learn(cx, &mut self.table, &records),
            Command::UpdateRecord(payload) => self.record.update(cx, &self.key, &payload),
        }
    }
}

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        Profile {
            request_deadline: REQUEST_DEADLINE,
            lookup_deadline: LOOKUP_DEADLINE,
            challenge_lifetime: CHALLENGE_LIFETIME,
            settling: REQUEST_DEADLINE + CHALLENGE_LIFETIME,
            survives_one_loss: true,
            survives_overtaken_handshake: true,
            rejoins_within: self.ping_interval.map(|interval| interval * 3 / 2 + LOOKUP_DEADLINE),
            refreshes_records: self.ping_interval.is_some(),
            lookup_size: LOOKUP_SIZE,
            reports: Reports::ALL,
            ..Profile::DEFAULT
        }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> discovery::Record {
        let record = Record::sign(&KeyPair::new(identity.secret), 1, addr, &identity.payload);
        record.expect("the payload must fit in a record").published()
    }
}

impl Larkspur {
    /// Starts work, once there is a record to show.
    fn begin(&mut self, cx: &mut Context) {
        self.start_upkeep(cx);
        learn(cx, &mut self.table, &self.config.stored);
        for command in std::mem::take(&mut self.deferred) {
            self.on_command(cx, command);
        }
    }

    fn is_banned(&self, id: &Id, now: VirtualTime) -> bool {
        self.bans.iter().any(|(banned, until)| banned == id && now < *until)
    }

    fn on_packet(&mut self, cx: &mut Context, peer: Peer, packet: &Packet) {
        let mut message = Scratch::take(Purpose::Message);
        match self.sessions.get(&peer, cx.now()).and_then(|session| session.open(packet, &mut message)) {
            Some(key) => self.on_message(cx, peer, &message, key, packet.header.nonce),
            None => self.challenge(cx, peer, packet.header.nonce),
        }
    }

    fn on_message(&mut self, cx: &mut Context, peer: Peer, message: &[u8], key: Key, nonce: Nonce) {
        let Ok(Message { request_id, body }) = Message::decode(message) else { return };
        match body {
            Body::Ping { seq } => {
                self.answer_ping(cx, peer, request_id);
                self.fetch_if_newer(cx, peer, seq);
            }
            Body::FindNode(distances) => self.answer_find_node(cx, peer, request_id, distances),
            Body::TalkRequest { .. } => self.answer_talk(cx, peer, request_id),
            Body::Pong { seq, .. } => {
                self.on_whole_reply(cx, peer, request_id, &discovery::Query::Ping);
                self.fetch_if_newer(cx, peer, seq);
            }
            Body::Nodes { total, records } => {
                self.on_part(cx, peer, request_id, Part { total, records, key, nonce });
            }
            Body::TalkResponse(_) => self.on_whole_reply(cx, peer, request_id, &discovery::Query::Talk),
        }
    }
}

fn learn(cx: &mut Context, table: &mut Table, records: &[discovery::Record]) {
    for record in records {
        if let Some(record) = known::verify(cx, &record.bytes) {
            table.add_live(cx, &record);
        }
    }
}
