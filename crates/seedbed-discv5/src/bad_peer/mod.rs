//! A discv5 peer that misbehaves when the schedule tells it to.
//!
//! Until then it joins, answers and pings like any other, so that it is in its victims' tables when it turns. It does not
//! retry, check signatures or forget a peer. `misdeeds.rs` says what each [`Misconduct`] means in discv5.

mod misdeeds;
mod persona;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use seedbed_node::discovery::{self, Command, DiscoveryConfig, Event, Identity, Profile, Query};
use seedbed_node::{Misconduct, Node, secs};
use serde::{Deserialize, Serialize};

use crate::curve::KeyPair;
use crate::id::Id;
use crate::message::{Body, Message};
use crate::packet::Packet;
use crate::record::Record;
use misdeeds::Trickle;
#[cfg(feature = "adapter")]
pub(crate) use misdeeds::invented;
use persona::{Asker, Context, Persona, sign};

const TICK: Duration = secs(1);
const TICK_TIMER: u64 = 0;
const TRICKLE_TIMER: u64 = 1;

/// It stops asking for peers once it knows this many.
const PEERS_WANTED: usize = 16;
const ANSWER_SIZE: usize = 15;
/// As many of the longest records as fit in a datagram.
const PART_SIZE: usize = 3;

/// The configuration of a [`BadPeer`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BadPeerConfig {
    identity: Identity,
    bootnodes: Vec<discovery::Record>,
}

impl BadPeerConfig {
    /// A bad peer that joins through these bootnodes.
    pub fn new(identity: Identity, bootnodes: Vec<discovery::Record>) -> Self {
        BadPeerConfig { identity, bootnodes }
    }
}

impl DiscoveryConfig for BadPeerConfig {
    fn profile(&self) -> Profile {
        Profile { settling: Duration::ZERO, ..Profile::DEFAULT }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> discovery::Record {
        described(&sign(&KeyPair::new(identity.secret), 1, addr))
    }
}

/// A discv5 node that does whatever [`Context::misconduct`](seedbed_node::Context::misconduct) says.
pub struct BadPeer {
    /// Its true identity, then those that it has made up. All are at its one address.
    personas: Vec<Persona>,
    known: BTreeMap<Id, Record>,
    ticks: usize,
    trickle: Option<Trickle>,
}

impl Node for BadPeer {
    type Config = BadPeerConfig;
    type Command = Command;
    type Event = Event;

    fn boot(config: &BadPeerConfig, cx: &mut Context) -> Self {
        let secret = config.identity.secret;
        // With no disk, the clock keeps a later boot's number ahead.
        let own = Persona::new(secret, 1 + cx.now().elapsed().as_millis() as u64, unmapped(cx.address()));
        cx.emit(&Event::Published(described(&own.record)));
        let mut peer = BadPeer { personas: vec![own], known: BTreeMap::new(), ticks: 0, trickle: None };
        config.bootnodes.iter().for_each(|record| peer.learn(&record.bytes));
        peer.tick(cx);
        peer
    }

    fn on_datagram(&mut self, cx: &mut Context, from: SocketAddr, datagram: &[u8]) {
        let unmask = |(index, persona): (usize, &Persona)| {
            Some((index, Packet::decode(datagram, &persona.record.id).ok()?))
        };
        let Some((persona, packet)) = self.personas.iter().enumerate().find_map(unmask) else { return };
        let addr = unmapped(from);
        match cx.misconduct() {
            Some(Misconduct::Silence) => {}
            Some(Misconduct::EndlessChallenges) => self.personas[persona].challenge(cx, addr, &packet),
            _ => {
                let Some(opened) = self.personas[persona].receive(cx, addr, &packet) else { return };
                self.learn(opened.record);
                if let Ok(Message { request_id, body }) = Message::decode(&opened.message) {
                    let asker = Asker { persona, id: opened.source, addr, request_id: request_id.into() };
                    self.on_message(cx, &asker, body);
                }
            }
        }
    }

    fn on_timer(&mut self, cx: &mut Context, token: u64) {
        if token == TICK_TIMER { self.tick(cx) } else { self.go_on_trickling(cx) }
    }

    fn on_command(&mut self, cx: &mut Context, command: Command) {
        match command {
            Command::Request { to, query, .. } if cx.misconduct() != Some(Misconduct::Silence) => {
                if let Ok(record) = Record::decode_trusted(&to.bytes) {
                    self.personas[0].ask(cx, &Record { addr: Some(to.addr), ..record }, query);
                }
            }
            Command::Learn(records) => records.iter().for_each(|record| self.learn(&record.bytes)),
            _ => {}
        }
    }
}

impl BadPeer {
    /// Asks its peers in turn, which also shows whether one that has banned it keeps the ban.
    fn tick(&mut self, cx: &mut Context) {
        cx.set_timer(TICK, TICK_TIMER);
        match cx.misconduct() {
            Some(Misconduct::Silence) => {}
            Some(Misconduct::Flood) => self.flood(cx),
            Some(Misconduct::OneSubnet) => self.introduce_personas(cx),
            _ => {
                let wants_peers = self.known.len() < PEERS_WANTED && self.ticks.is_multiple_of(3);
                let query = if wants_peers { Query::FindNodes(vec![256, 255, 254]) } else { Query::Ping };
                if let Some(peer) = self.peer_in_turn(1) {
                    if cx.misconduct() == Some(Misconduct::WrongSignatures) {
                        self.personas[0].forget_session(&peer.id);
                    }
                    self.personas[0].ask(cx, &peer, query);
                }
            }
        }
        self.ticks += 1;
    }

    /// The peer whose turn it is, if each turn lasts so many ticks.
    fn peer_in_turn(&self, ticks: usize) -> Option<Record> {
        self.known.values().nth((self.ticks / ticks).checked_rem(self.known.len())?).cloned()
    }

    fn learn(&mut self, bytes: &[u8]) {
        if let Ok(record) = Record::decode_trusted(bytes)
            && record.addr.is_some()
            && self.personas.iter().all(|persona| persona.record.id != record.id)
            && self.known.get(&record.id).is_none_or(|known| known.seq < record.seq)
        {
            self.known.insert(record.id, record);
        }
    }

    fn on_message(&mut self, cx: &mut Context, asker: &Asker, body: Body) {
        let answer = match body {
            Body::Ping { .. } => {
                let is_lying = cx.misconduct() == Some(Misconduct::FalseAddress);
                let observed = if is_lying { misdeeds::nowhere(asker.addr) } else { asker.addr };
                Body::Pong { seq: self.personas[asker.persona].record.seq, observed }
            }
            Body::TalkRequest { .. } => Body::TalkResponse(&[]),
            Body::FindNode(distances) => return self.answer_find_node(cx, asker, &distances),
            Body::Nodes { records, .. } => return records.into_iter().for_each(|record| self.learn(record)),
            Body::Pong { .. } | Body::TalkResponse(_) => return,
        };
        self.personas[asker.persona].answer(cx, asker, answer, 0);
    }

    fn answer_find_node(&mut self, cx: &mut Context, asker: &Asker, distances: &[u64]) {
        let (misconduct, own) = (cx.misconduct(), self.personas[asker.persona].record.clone());
        let is_asked = |id: &Id| distances.contains(&own.id.log_distance(id).into());
        let offered: Vec<&Record> = if misconduct == Some(Misconduct::OneSubnet) {
            self.invent_personas(cx);
            self.personas.iter().map(|persona| &persona.record).collect()
        } else {
            [&own].into_iter().chain(self.known.values()).collect()
        };
        let asked = offered.into_iter().filter(|record| is_asked(&record.id));
        let mut records: Vec<Record> = asked.take(ANSWER_SIZE).cloned().collect();
        match misconduct {
            Some(Misconduct::WrongTotals) => return self.answer_with_wrong_total(cx, asker, &records),
            Some(Misconduct::WrongDistances) => self.add_unasked_record(cx, &mut records, &own, is_asked),
            _ => {}
        }
        let parts = records.len().div_ceil(PART_SIZE).max(1);
        self.send_parts(cx, asker, &records, parts, parts as u64);
    }

    /// Sends the first `parts` parts of an answer, which are empty once the records have run out.
    fn send_parts(&self, cx: &mut Context, asker: &Asker, records: &[Record], parts: usize, total: u64) {
        let contents = records.chunks(PART_SIZE).chain(std::iter::repeat(&[][..]));
        for (part, records) in (1..).zip(contents.take(parts)) {
            let records = records.iter().map(|record| &record.bytes[..]).collect();
            self.personas[asker.persona].answer(cx, asker, Body::Nodes { total, records }, part);
        }
    }
}

fn described(record: &Record) -> discovery::Record {
    record.to_discovery().expect("a bad peer's records give an address")
}

fn unmapped(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}
