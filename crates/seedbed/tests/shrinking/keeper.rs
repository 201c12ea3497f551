//! A node that keeps a value in memory, and can fetch it again from replicas which always have it.

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

kinds! { Ping, Pong, Fetch, Value }

const TICK: Duration = millis(250);
/// A replica that has been silent for this many ticks is no longer listed.
const PATIENCE: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bug {
    /// It lists a replica for ever.
    ForgetsNobody,
    /// It does not fetch a value that it has lost.
    SkipsFetch,
    /// It loses the value at its twentieth tick, and does not fetch it again.
    DropsValue,
    /// It says that it has restored its key, although its disk was empty.
    InventsKey,
    /// It lists only one replica, and so panics for want of a quorum.
    LosesQuorum,
    /// It counts a copy of an answer, although it has been told to be strict.
    StaysLax,
    /// It complains at its twentieth tick.
    Complains,
    /// It panics at its sixth tick, and so misses what it is told afterwards.
    Crashes,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Config {
    /// It fetches from these, and pings them and the anchor. A node without any only answers.
    pub replicas: Vec<SocketAddr>,
    pub anchor: Option<SocketAddr>,
    pub bug: Option<Bug>,
    /// Whether the bug sleeps until the node has had a duplicate.
    pub needs_duplicate: bool,
    /// Whether it has a second bug, which comes early and does no harm.
    pub grumbles: bool,
    pub needs_quorum: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Put,
    /// Makes it lose the value.
    Evict,
    BeStrict,
    Idle,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    AnchorAnswered,
    Restored,
    CountedTwice,
    Grumble,
    Complaint,
}

#[derive(Default)]
pub struct Keeper {
    config: Config,
    ticks: u32,
    has_value: bool,
    has_lost_value: bool,
    has_had_duplicate: bool,
    is_strict: bool,
    answers: BTreeSet<(SocketAddr, Vec<u8>)>,
    /// The tick at which each replica last answered.
    listed: BTreeMap<SocketAddr, u32>,
}

impl Keeper {
    fn has(&self, bug: Bug) -> bool {
        self.config.bug == Some(bug) && (self.has_had_duplicate || !self.config.needs_duplicate)
    }

    fn on_pong(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        if !self.answers.insert((from, payload.into())) {
            self.has_had_duplicate = true;
            if !self.is_strict || self.has(Bug::StaysLax) {
                cx.emit(&Event::CountedTwice);
            }
        } else if Some(from) == self.config.anchor {
            cx.emit(&Event::AnchorAnswered);
        } else {
            self.listed.insert(from, self.ticks);
        }
    }
}

impl Node for Keeper {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    fn boot(config: &Config, cx: &mut Context<Event>) -> Self {
        let is_restart = cx.now() > VirtualTime::ZERO + TICK;
        if !config.replicas.is_empty() {
            if cx.read("key").is_some() || (is_restart && config.bug == Some(Bug::InventsKey)) {
                cx.emit(&Event::Restored);
            }
            cx.write("key", b"key");
            cx.sync(0);
            cx.publish("has the value", &false);
            cx.set_timer(TICK, 0);
        }
        Self { config: config.clone(), has_lost_value: is_restart, ..Self::default() }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, _: u64) {
        self.ticks += 1;
        let (ticks, forgets) = (self.ticks, !self.has(Bug::ForgetsNobody));
        self.listed.retain(|_, last| ticks - *last < PATIENCE || !forgets);
        let counted = if self.has(Bug::LosesQuorum) { 1 } else { self.listed.len() };
        match ticks {
            2 if self.config.grumbles => cx.emit(&Event::Grumble),
            6 if self.has(Bug::Crashes) => panic!("it has crashed"),
            20 if self.has(Bug::Complains) => cx.emit(&Event::Complaint),
            20 if self.has(Bug::DropsValue) => (self.has_value, self.has_lost_value) = (false, true),
            20 if self.config.needs_quorum => assert!(counted >= 2, "it has no quorum"),
            _ => {}
        }
        cx.publish("lists the first", &self.listed.contains_key(&self.config.replicas[0]));
        cx.publish("has the value", &self.has_value);
        cx.publish("is strict", &self.is_strict);
        let ping = [&b"?"[..], &cx.now().0.to_le_bytes()].concat();
        self.config.replicas.iter().chain(&self.config.anchor).for_each(|&peer| cx.send(peer, &ping, Ping));
        let has_given_up = self.has_lost_value && (self.has(Bug::SkipsFetch) || self.has(Bug::DropsValue));
        if !self.has_value && !has_given_up {
            self.config.replicas.iter().for_each(|&replica| cx.send(replica, b"get", Fetch));
        }
        cx.set_timer(TICK, 0);
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match payload {
            [b'?', time @ ..] => cx.send(from, &[b"!", time].concat(), Pong),
            [b'!', ..] => self.on_pong(cx, from, payload),
            b"get" => cx.send(from, b"value", Value),
            _ => self.has_value = true,
        }
    }

    fn on_command(&mut self, _: &mut Context<Event>, command: Command) {
        match command {
            Command::Put => self.has_value = true,
            Command::Evict => (self.has_value, self.has_lost_value) = (false, true),
            Command::BeStrict => self.is_strict = true,
            Command::Idle => {}
        }
    }
}
