//! The lies and floods of a bad peer. The schedule chooses the kind, and the node's own entropy the details.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use seedbed_node::discovery::{Event, Query};
use seedbed_node::{Misconduct, millis};
use sha2::{Digest, Sha256};

use super::persona::{Asker, Context, Persona, send_opener, sign};
use super::{ANSWER_SIZE, BadPeer, TRICKLE_TIMER, described, unmapped};
use crate::curve::KeyPair;
use crate::id::Id;
use crate::message::Body;
use crate::record::Record;

/// How many identities it makes up. Common clients let a table hold ten from one subnet.
const PERSONAS: u8 = 16;
/// How many of them ping a victim in one tick, which keeps within common rate limits.
const INTRODUCTIONS_PER_TICK: usize = 4;

/// A flood is a burst in every so many ticks, and each victim gets two bursts.
const TICKS_PER_BURST: usize = 3;

/// Shorter than any client waits for the next part of a reply.
const TRICKLE_GAP: Duration = millis(400);
const TRICKLED_PARTS: u8 = 64;

/// A reply whose parts come slowly, and never reach their total.
pub(super) struct Trickle {
    asker: Asker,
    sent: u8,
}

/// The secret of each identity that a bad peer at `own` makes up, and the address in its record. One in eight gives a
/// private address, for filters to refuse. A secret follows from that address, so that a tap can read what is sent there.
pub(crate) fn invented(own: SocketAddr) -> impl Iterator<Item = ([u8; 32], SocketAddr)> {
    let own = unmapped(own);
    (1..=PERSONAS).map(move |number| {
        let is_private = number.is_multiple_of(8) && !own.ip().is_loopback();
        let addr = if is_private { ([192, 168, 255, 1], 9000).into() } else { own };
        (Sha256::digest(format!("{addr} {number}")).into(), addr)
    })
}

/// An address of the same sort as `like`, which no place gives to a node.
pub(super) fn nowhere(like: SocketAddr) -> SocketAddr {
    let ip = match like.ip() {
        IpAddr::V4(ip) if ip.is_loopback() => IpAddr::from([127, 254, 255, 1]),
        IpAddr::V4(_) => IpAddr::from([12, 255, 255, 1]),
        IpAddr::V6(_) => IpAddr::from([0x2fff, 0, 0, 0, 0, 0, 0, 1]),
    };
    (ip, 9000).into()
}

fn below(cx: &mut Context, bound: usize) -> usize {
    u32::from_le_bytes(cx.random()) as usize % bound
}

impl BadPeer {
    /// Makes up its other identities, unless it has.
    pub(super) fn invent_personas(&mut self, cx: &mut Context) {
        for (secret, addr) in invented(cx.address()).skip(self.personas.len() - 1) {
            let persona = Persona::new(secret, 1, addr);
            cx.emit(&Event::Invented(described(&persona.record)));
            self.personas.push(persona);
        }
    }

    /// Has a few of those shake hands with one victim, since most tables take only peers that have.
    pub(super) fn introduce_personas(&mut self, cx: &mut Context) {
        let rounds = usize::from(PERSONAS) / INTRODUCTIONS_PER_TICK;
        let Some(victim) = self.peer_in_turn(rounds) else { return };
        self.invent_personas(cx);
        let first = 1 + self.ticks % rounds * INTRODUCTIONS_PER_TICK;
        for persona in &mut self.personas[first..][..INTRODUCTIONS_PER_TICK] {
            persona.ask(cx, &victim, Query::Ping);
        }
    }

    /// Sends one victim 15 to 40 pings or openers at once, or openers under 40 ids.
    pub(super) fn flood(&mut self, cx: &mut Context) {
        let victim =
            self.peer_in_turn(2 * TICKS_PER_BURST).filter(|_| self.ticks.is_multiple_of(TICKS_PER_BURST));
        let Some(victim @ Record { id, addr: Some(addr), .. }) = victim else { return };
        let way = below(cx, 3);
        for _ in 0..if way == 2 { 40 } else { 15 + below(cx, 26) } {
            match way {
                0 => self.personas[0].ask(cx, &victim, Query::Ping),
                1 => _ = send_opener(cx, self.personas[0].record.id, id, addr),
                _ => {
                    let source = Id(cx.random());
                    send_opener(cx, source, id, addr);
                }
            }
        }
    }

    /// Adds a record that was not asked for: an innocent peer's, a new identity's, or failing those its own.
    pub(super) fn add_unasked_record(
        &self,
        cx: &mut Context,
        records: &mut Vec<Record>,
        own: &Record,
        is_asked: impl Fn(&Id) -> bool,
    ) {
        let innocent = self.known.values().find(|record| !is_asked(&record.id)).filter(|_| below(cx, 2) == 0);
        let unasked = innocent.cloned().or_else(|| {
            let key = (0..24).map(|_| KeyPair::new(cx.random())).find(|key| !is_asked(&key.id()))?;
            let record = sign(&key, 1, nowhere(unmapped(cx.address())));
            cx.emit(&Event::Invented(described(&record)));
            Some(record)
        });
        records.truncate(ANSWER_SIZE - 1);
        records.insert(below(cx, records.len() + 1), unasked.unwrap_or_else(|| own.clone()));
    }

    /// Answers with a total of none, too few, too many, or more than could ever be sent.
    pub(super) fn answer_with_wrong_total(&mut self, cx: &mut Context, asker: &Asker, records: &[Record]) {
        let (parts, total) = [(1, 0), (3, 1), (3, 2), (1, 3), (24, 200), (1, u64::MAX)][below(cx, 6)];
        self.send_parts(cx, asker, records, parts, total);
        if total == u64::MAX && self.trickle.is_none() {
            self.trickle = Some(Trickle { asker: asker.clone(), sent: 1 });
            cx.set_timer(TRICKLE_GAP, TRICKLE_TIMER);
        }
    }

    pub(super) fn go_on_trickling(&mut self, cx: &mut Context) {
        let goes_on = |trickle: &Trickle| {
            trickle.sent < TRICKLED_PARTS && cx.misconduct() == Some(Misconduct::WrongTotals)
        };
        let Some(Trickle { asker, sent }) = self.trickle.take().filter(goes_on) else { return };
        let part = Body::Nodes { total: u64::MAX, records: Vec::new() };
        self.personas[asker.persona].answer(cx, &asker, part, sent + 1);
        self.trickle = Some(Trickle { asker, sent: sent + 1 });
        cx.set_timer(TRICKLE_GAP, TRICKLE_TIMER);
    }
}
