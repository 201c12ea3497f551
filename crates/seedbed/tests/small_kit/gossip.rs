//! A tiny gossip protocol, with a defect for each way in which the small kit's checks can fail.
//!
//! Each node sends the latest heartbeat of every member to its bootnodes and to a few members. A member whose heartbeat
//! is old is dropped. A node finds a member by pinging it, or else lists them all.

use seedbed::discovery::small::{Answer, Answers, Lookup, Promises, Start};
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

const ROUND: Duration = millis(500);
const EXPIRY: Duration = secs(10);
const PING_TIMEOUT: Duration = secs(1);

/// The tokens of timers. Any other is a lookup's ticket.
const NEXT_ROUND: u64 = u64::MAX;
const FORGOTTEN: u64 = u64::MAX - 1;

/// The deadlines are exact, so a check that is too strict by an instant fails this node.
pub fn promises(lists: bool) -> Promises {
    let answers = if lists { Answers::Members } else { Answers::Target };
    Promises { answers, lookup_deadline: PING_TIMEOUT, settling: EXPIRY + secs(5), ..Promises::FINDS }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Config {
    pub start: Start,
    pub lists: bool,
    pub fanout: usize,
    /// The name of its defect, if it has one.
    pub defect: String,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Heartbeat {
    address: SocketAddr,
    booted: VirtualTime,
    /// This orders one member's heartbeats. It tells nobody else their age, since a clock stands still in a sleep.
    at: VirtualTime,
    /// How many rounds its holders have kept it for.
    rounds: u32,
}

impl Heartbeat {
    fn is_old(&self) -> bool {
        self.rounds * ROUND >= EXPIRY
    }
}

#[derive(Serialize, Deserialize)]
enum Packet {
    Heartbeats(BTreeMap<String, Heartbeat>),
    Ping(u32),
    Pong(u32),
}

pub struct Gossip {
    config: Config,
    booted: VirtualTime,
    has_restarted: bool,
    members: BTreeMap<String, Heartbeat>,
    open: BTreeSet<u32>,
    /// What only defects keep.
    first_heard: BTreeMap<String, Heartbeat>,
    evicted: BTreeMap<String, VirtualTime>,
    counts: BTreeMap<String, (VirtualTime, VirtualTime)>,
    asked_for: BTreeSet<String>,
    leaked: Vec<Vec<u8>>,
}

impl Gossip {
    fn has(&self, defect: &str) -> bool {
        self.config.defect == defect
    }

    fn send(cx: &mut Context<Answer>, to: SocketAddr, packet: &Packet) {
        cx.send(to, &postcard::to_stdvec(packet).unwrap(), Label::NONE);
    }

    fn gossip(&mut self, cx: &mut Context<Answer>) {
        let at = cx.now();
        let keeps_all =
            self.has("never-evicts") || (self.has("stops-evicting") && at > self.booted + secs(100));
        self.members.values_mut().for_each(|heartbeat| heartbeat.rounds += 1);
        let evicted = self.members.extract_if(.., |_, heartbeat| heartbeat.is_old() && !keeps_all);
        self.evicted.extend(evicted.map(|(name, heartbeat)| (name, heartbeat.at)));
        let at = if self.has("counts-from-its-boot") { VirtualTime::ZERO + (at - self.booted) } else { at };
        let own = Heartbeat { address: cx.address(), booted: self.booted, at, rounds: 0 };
        self.members.insert(self.config.start.own.name.clone(), own);

        let members = Vec::from_iter(self.members.values().map(|heartbeat| heartbeat.address));
        let fanout = if self.has("chatters") { 400 } else { self.config.fanout };
        let drawn = Vec::from_iter(
            (0..fanout).map(|_| members[u32::from_le_bytes(cx.random()) as usize % members.len()]),
        );
        let packet = Packet::Heartbeats(self.members.clone());
        for to in self.config.start.bootnodes.iter().map(|&(_, address)| address).chain(drawn) {
            Self::send(cx, to, &packet);
        }
        cx.set_timer(ROUND, NEXT_ROUND);
        if self.has("leaks") {
            self.leaked.push(vec![1; 4096]);
        }
        if self.has("forgets-timers") {
            cx.set_timer(secs(3600), FORGOTTEN);
        }
    }

    fn hear(&mut self, name: String, mut heartbeat: Heartbeat, now: VirtualTime) {
        let first = *self.first_heard.entry(name.clone()).or_insert(heartbeat);
        if self.has("keeps-first-address") {
            heartbeat.address = first.address;
        }
        let is_long_gone = self.evicted.get(&name).is_some_and(|&last| now > last + EXPIRY + secs(10));
        let is_refused = (self.has("refuses-later-boots") && heartbeat.booted != first.booted)
            || (self.has("refuses-the-long-gone") && !self.members.contains_key(&name) && is_long_gone)
            || (self.has("refuses-latecomers") && first.booted > self.booted + secs(100))
            || (self.has("deaf-after-restart") && self.has_restarted)
            || (self.has("tiny-table") && self.members.len() == 2 && !self.members.contains_key(&name));
        if self.has("counts-from-its-boot") {
            // It remembers a member's count until that has been silent for a while.
            let (count, heard) = self.counts.entry(name.clone()).or_insert((heartbeat.at, now));
            if heartbeat.at >= *count || now > *heard + EXPIRY + secs(5) {
                *count = heartbeat.at;
            }
            if heartbeat.rounds == 0 {
                *heard = now;
            }
            if heartbeat.at < *count {
                return;
            }
        }
        let is_newer = self.members.get(&name).is_none_or(|known| known.at < heartbeat.at);
        if is_newer && !heartbeat.is_old() && !is_refused {
            self.members.insert(name, heartbeat);
        }
    }

    fn list(&self) -> Vec<SocketAddr> {
        let first = self.first_heard.iter().filter(|(name, _)| self.members.contains_key(*name));
        let former = first.map(|(_, heartbeat)| heartbeat).filter(|_| self.has("lists-first-address-too"));
        let invented = self.has("invents-a-member").then(|| SocketAddr::from(([192, 0, 2, 1], 1)));
        self.members.values().chain(former).map(|heartbeat| heartbeat.address).chain(invented).collect()
    }
}

impl Node for Gossip {
    type Config = Config;
    type Command = Lookup;
    type Event = Answer;

    fn boot(config: &Config, cx: &mut Context<Answer>) -> Self {
        let (booted, has_restarted) = (cx.now(), cx.read("booted").is_some());
        cx.write("booted", &[]);
        cx.sync(0);
        let (members, open, first_heard, evicted, counts, asked_for, leaked) = Default::default();
        let mut node = Gossip {
            config: config.clone(),
            booted,
            has_restarted,
            members,
            open,
            first_heard,
            evicted,
            counts,
            asked_for,
            leaked,
        };
        node.gossip(cx);
        node
    }

    fn on_command(&mut self, cx: &mut Context<Answer>, Lookup { ticket, target }: Lookup) {
        let known = self.members.get(&target.name).map(|heartbeat| heartbeat.address);
        let is_first_try = self.asked_for.insert(target.name);
        if self.has("leaks-per-lookup") {
            self.leaked.push(vec![1; 16 << 10]);
        }
        // This falls among the repeated lookups of a long run, far from any probe.
        let is_blind = self.has("goes-blind-for-a-minute")
            && (secs(420)..secs(480)).contains(&(cx.now() - VirtualTime::ZERO));
        match known {
            _ if is_blind || self.has("finds-nobody") || (self.has("misses-first-tries") && is_first_try) => {
                cx.emit(&Answer::new(ticket, []))
            }
            _ if self.config.lists || self.has("finds-everyone") => {
                cx.emit(&Answer::new(ticket, self.list()))
            }
            Some(address) if !self.has("never-evicts") => {
                Self::send(cx, address, &Packet::Ping(ticket));
                self.open.insert(ticket);
                let is_late = self.has("times-out-late")
                    || (self.has("late-with-wide-fanout") && self.config.fanout > 3);
                cx.set_peer_timer(address, PING_TIMEOUT + micros(is_late.into()), ticket.into());
            }
            _ => cx.emit(&Answer::new(ticket, known)),
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Answer>, from: SocketAddr, payload: &[u8]) {
        match postcard::from_bytes(payload) {
            Ok(Packet::Heartbeats(all)) => {
                all.into_iter().for_each(|(name, it)| self.hear(name, it, cx.now()))
            }
            Ok(Packet::Ping(ticket)) => Self::send(cx, from, &Packet::Pong(ticket)),
            Ok(Packet::Pong(ticket)) if self.open.remove(&ticket) || self.has("answers-twice") => {
                cx.emit(&Answer::new(ticket, [from]));
            }
            _ => {}
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Answer>, token: u64) {
        match u32::try_from(token) {
            Ok(ticket) if self.open.remove(&ticket) => cx.emit(&Answer::new(ticket, [])),
            _ if token == NEXT_ROUND => self.gossip(cx),
            _ => {}
        }
    }
}
