//! A tapped node that saves its session's key, so that only an earlier boot's tap saw the handshake.

use std::net::SocketAddr;

use seedbed::discovery::{
    Check, CheckSet, Command, DiscoveryConfig, Event, Identity, Kit, Profile, Record, Reports,
};
use seedbed::prelude::*;
use seedbed_discv5::cipher::{Key, derive_keys};
use seedbed_discv5::curve::{KeyPair, identity_proof};
use seedbed_discv5::id::Id;
use seedbed_discv5::message::{Body, Message};
use seedbed_discv5::packet::{Auth, Handshake, Header, Packet};
use seedbed_discv5::{Keyring, Tap};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Config {
    identity: Identity,
    keyring: Keyring,
    peer: Record,
    /// Whether its nonces count from zero in each boot. Otherwise they are random.
    counts_nonces: bool,
}

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        Profile { reports: Reports { encryptions: true, ..Reports::NONE }, ..Profile::DEFAULT }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        seedbed_discv5::first_record(identity, addr)
    }
}

/// Pings one peer every second.
struct Pinger {
    config: Config,
    key: KeyPair,
    sent: u8,
    tap: Tap,
}

impl Pinger {
    fn ping(&mut self, cx: &mut Context<Event>, auth: Auth) {
        self.sent += 1;
        let saved = cx.read("session").map(|key| Key::try_from(key).unwrap());
        let key = saved.unwrap_or_else(|| cx.random());
        let nonce = if self.config.counts_nonces { [self.sent; 12] } else { cx.random() };
        let message = Message { request_id: &cx.random::<8>(), body: Body::Ping { seq: 1 } };
        let Record { id, addr, .. } = self.config.peer;
        let datagram =
            Packet::encrypt(Header { iv: cx.random(), nonce, auth }, &key, &message).encode(&Id(id.0));
        let label = self.tap.sent(addr, &datagram);
        self.tap.events().iter().for_each(|event| cx.emit(event));
        cx.send(addr, &datagram, label);
    }
}

impl Node for Pinger {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    fn boot(config: &Config, cx: &mut Context<Event>) -> Self {
        cx.emit(&Event::Published(Config::first_record(&config.identity, cx.address())));
        cx.set_timer(secs(1), 0);
        let tap = Tap::new(&config.identity, config.keyring.clone());
        Pinger { config: config.clone(), key: KeyPair::new(config.identity.secret), sent: 0, tap }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, _: u64) {
        self.ping(cx, Auth::Message { source: self.key.id() });
        cx.set_timer(secs(1), 0);
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        self.tap.received_from(from, payload);
        let (source, peer) = (self.key.id(), Id(self.config.peer.id.0));
        let Packet { header, header_bytes: challenge, .. } = Packet::decode(payload, &source).unwrap();
        if !matches!(header.auth, Auth::Challenge { .. }) {
            return;
        }
        let peers_key = seedbed_discv5::record::Record::verify(&self.config.peer.bytes).unwrap().key;
        let ephemeral = KeyPair::new(cx.random());
        let [key, _] = derive_keys(&ephemeral.agree(&peers_key).unwrap(), &challenge, &source, &peer);
        cx.write("session", &key);
        cx.sync(0);
        let signature = self.key.sign(&identity_proof(&challenge, &ephemeral.public(), &peer));
        let record = Config::first_record(&self.config.identity, cx.address()).bytes;
        self.ping(
            cx,
            Auth::Handshake(Handshake { source, signature, ephemeral: ephemeral.public(), record }),
        );
    }
}

fn restart_with_session(sim: &mut Sim<Pinger>, counts_nonces: bool) -> Outcome {
    let keyring = Keyring::of(sim, 2);
    let mut sim = Kit::with_checks(sim, CheckSet::only(Check::NonceUnique));
    let bob = sim
        .start_as::<larkspur::Larkspur>("bob", |id, bootnodes| larkspur::Config::new(id, bootnodes).quiet());
    let peer = sim.record(bob);
    let ada = sim.start("ada", |identity, _| Config { identity, keyring, peer, counts_nonces });
    sim.run_for(millis(3500))?;
    sim.restart(ada);
    sim.wait(sent!(seedbed::discovery::kind::Ping).from(ada).times(3)).within(secs(4)).map(drop)
}

#[seedbed::test(seeds = 1, fails = "nonce-unique")]
fn a_nonce_of_an_earlier_boot_is_caught_through_the_tap(sim: &mut Sim<Pinger>) -> Outcome {
    restart_with_session(sim, true)
}

#[seedbed::test(seeds = 3)]
fn the_tap_reads_a_saved_session(sim: &mut Sim<Pinger>) -> Outcome {
    restart_with_session(sim, false)
}
