//! The reference node, seen as an unmodified implementation is: through the tap.
//!
//! The node is known to be correct, so a failure here is a false alarm of the tap or the kit. With one of its defects
//! switched on, it shows what the wire alone can catch.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use larkspur::{Defects, Larkspur};
use seedbed::discovery::{
    Command, DiscoveryConfig, Event, Identity, Network, NodeType, Origin, Profile, Record, Reports, RequestId,
};
use seedbed::prelude::*;
use seedbed_discv5::{Keyring, Tap};
use seedbed_node::{Clock, Context, Disk, Entropy, Label, Node, Observer, TimerId, Transport, VirtualTime};
use serde::{Deserialize, Serialize};

/// The stock scenario on the tapped reference node.
#[seedbed::scenario(params(defect = "none", ..Network::STOCK.parameters()))]
fn tapped(sim: &mut Sim<Tapped>) -> Outcome {
    let (network, defects): (_, Defects) = (Network::read(sim)?, sim.param("defect")?);
    let keyring = Keyring::of(sim, network.nodes);
    let config = move |identity, bootnodes| Config {
        node: larkspur::Config { defects, ..larkspur::Config::new(identity, bootnodes) },
        keyring: keyring.clone(),
    };
    network.run(sim, &[NodeType::of::<Tapped>(config)])
}

#[seedbed::test(seeds = 6, params(defect = "none", nodes = 20, duration = "30s", ..Network::STOCK.parameters()))]
fn a_correct_node_raises_no_alarm_through_the_tap(sim: &mut Sim<Tapped>) -> Outcome {
    tapped(sim)
}

#[seedbed::test(
    seeds = 8,
    params(defect = "dead-peers-handed-on", nodes = 14, checks = "answer-true", ..Network::STOCK.parameters()),
    fails = "answer-true"
)]
fn the_tap_shows_a_node_that_gives_out_dead_peers(sim: &mut Sim<Tapped>) -> Outcome {
    tapped(sim)
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Config {
    node: larkspur::Config,
    keyring: Keyring,
}

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        Profile { reports: Reports::TAPPED, ..self.node.profile() }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        larkspur::Config::first_record(identity, addr)
    }
}

struct Tapped {
    node: Larkspur,
    watcher: Watcher,
}

struct Watcher {
    tap: Tap,
    /// The open requests that commands asked for. An adapter would know of no others.
    commanded: BTreeSet<u32>,
}

impl Watcher {
    /// Gives `act` a context through which the node reaches `cx` only by way of the tap.
    fn around<R>(&mut self, cx: &mut Context<Event>, act: impl FnOnce(&mut Context<Event>) -> R) -> R {
        act(&mut Context::new(&mut Proxy { cx, watcher: self }, &mut Vec::new()))
    }

    fn emit_from_tap(&mut self, cx: &mut Context<Event>) {
        self.tap.events().iter().for_each(|event| cx.emit(event));
    }

    /// Whether an adapter could report this event of the node's.
    fn passes_on(&mut self, event: &Event) -> bool {
        match *event {
            Event::RequestStarted { request: RequestId(id), origin, .. } => {
                matches!(origin, Origin::Command(_)) && self.commanded.insert(id)
            }
            Event::RequestEnded { request: RequestId(id), .. } => self.commanded.remove(&id),
            Event::Answered { .. }
            | Event::Ponged { .. }
            | Event::HandshakeAccepted { .. }
            | Event::Encrypted { .. } => false,
            _ => true,
        }
    }
}

impl Node for Tapped {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    fn boot(Config { node, keyring }: &Config, cx: &mut Context<Event>) -> Self {
        let mut watcher =
            Watcher { tap: Tap::new(&node.identity, keyring.clone()), commanded: BTreeSet::new() };
        Tapped { node: watcher.around(cx, |cx| Larkspur::boot(node, cx)), watcher }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        self.watcher.tap.received_from(from, payload);
        self.watcher.emit_from_tap(cx);
        self.watcher.around(cx, |cx| self.node.on_datagram(cx, from, payload));
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        self.watcher.around(cx, |cx| self.node.on_timer(cx, token));
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, token: u64) {
        self.watcher.around(cx, |cx| self.node.on_synced(cx, token));
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        self.watcher.around(cx, |cx| self.node.on_command(cx, command));
    }
}

/// A driver that replaces the node's labels and events with the tap's, and passes everything else on.
struct Proxy<'a, 'b> {
    cx: &'a mut Context<'b, Event>,
    watcher: &'a mut Watcher,
}

impl Transport for Proxy<'_, '_> {
    fn address(&self) -> SocketAddr {
        self.cx.address()
    }

    fn send(&mut self, to: SocketAddr, payload: &[u8], _: Label) {
        let label = self.watcher.tap.sent(to, payload);
        self.watcher.emit_from_tap(self.cx);
        self.cx.send(to, payload, label);
    }
}

impl Observer for Proxy<'_, '_> {
    fn emit(&mut self, event: &[u8]) {
        let event = postcard::from_bytes(event).expect("the node emits the kit's events");
        if self.watcher.passes_on(&event) {
            self.cx.emit(&event);
        }
    }

    fn publish(&mut self, _name: &str, _value: &[u8]) {}
}

impl Clock for Proxy<'_, '_> {
    fn now(&self) -> VirtualTime {
        self.cx.now()
    }

    fn set_timer(&mut self, deadline: VirtualTime, token: u64, peer: Option<SocketAddr>) -> TimerId {
        let delay = deadline - self.cx.now();
        match peer {
            Some(peer) => self.cx.set_peer_timer(peer, delay, token),
            None => self.cx.set_timer(delay, token),
        }
    }

    fn cancel_timer(&mut self, timer: TimerId) {
        self.cx.cancel_timer(timer);
    }
}

impl Entropy for Proxy<'_, '_> {
    fn fill_random(&mut self, bytes: &mut [u8]) {
        bytes.fill_with(|| u8::from_be_bytes(self.cx.random()));
    }
}

impl Disk for Proxy<'_, '_> {
    fn read(&mut self, name: &str) -> Option<&[u8]> {
        self.cx.read(name)
    }

    fn write(&mut self, name: &str, value: &[u8]) {
        self.cx.write(name, value);
    }

    fn sync(&mut self, token: u64) {
        self.cx.sync(token);
    }
}
