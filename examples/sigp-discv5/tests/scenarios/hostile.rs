//! The crate's address voting behind each kind of NAT, and its packet filter against bad peers.
//!
//! These tests have a small adapter of their own, so that what they show owes nothing to the kit.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use discv5::{ConfigBuilder, Discv5, Enr};
use enr::CombinedKey;
use seedbed::prelude::*;
use seedbed::{Damage, Forgery, Impairment, Link, Nat, NatKind, State, Tokio, TokioNode};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Config {
    number: u8,
    /// Whether its first record gives its address. If not, it must learn the address from its peers' votes.
    knows_address: bool,
    filters: bool,
}

/// Pings the node with this number and address, this many times at once.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Ping(u8, SocketAddr, u8);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Answered,
    Unanswered,
}

struct Bare;

fn key(number: u8) -> CombinedKey {
    CombinedKey::secp256k1_from_bytes(&mut [number + 1; 32]).unwrap()
}

fn record(number: u8, address: Option<SocketAddr>) -> Enr {
    let mut builder = Enr::builder();
    if let Some(address) = address {
        builder.ip(address.ip()).udp4(address.port());
    }
    builder.build(&key(number)).unwrap()
}

impl TokioNode for Bare {
    type Config = Config;
    type Command = Ping;
    type Event = Event;

    async fn run(Config { number, knows_address, filters }: Config, link: Link<Self>) {
        let mut settings = ConfigBuilder::new(link.address().into()).build();
        settings.enable_packet_filter = filters;
        let own = record(number, knows_address.then(|| link.address()));
        let mut service: Discv5 = Discv5::new(own, key(number), settings).unwrap();
        service.start().await.unwrap();
        let service = Arc::new(service);
        let mut ticks = tokio::time::interval(secs(1));
        loop {
            tokio::select! {
                _ = ticks.tick() => link.publish("advertised", &service.local_enr().udp4_socket().map(SocketAddr::V4)),
                Ping(peer, address, count) = link.command() => for _ in 0..count {
                    let pong = service.send_ping(record(peer, Some(address)));
                    tokio::spawn(async move { link.emit(&if pong.await.is_ok() { Event::Answered } else { Event::Unanswered }) });
                },
            }
        }
    }
}

fn start(sim: &mut Sim<Tokio<Bare>>, name: &str, knows_address: bool, filters: bool) -> NodeId {
    sim.start(name, Config { number: sim.next_node().0 as u8, knows_address, filters })
}

fn ping(sim: &mut Sim<Tokio<Bare>>, node: NodeId, peer: NodeId, count: u8) {
    sim.command(node, Ping(peer.0 as u8, sim.view().address(peer), count));
}

/// Ada is behind a NAT, and opens sessions with twelve public peers. The crate wants ten votes.
fn behind(kind: NatKind, sim: &mut Sim<Tokio<Bare>>) -> NodeId {
    let ada = start(sim, "ada", false, false);
    sim.impair(ada, Impairment::Nat(Nat { kind, timeout: secs(3600) }));
    for number in 0..12 {
        let peer = start(sim, &format!("peer{number}"), true, false);
        ping(sim, ada, peer, 1);
    }
    ada
}

fn advertises(
    node: NodeId,
    test: impl Fn(Option<SocketAddr>) -> bool + 'static,
) -> State<Option<SocketAddr>> {
    published("advertised", move |address| test(*address)).on(node)
}

fn is_public(address: Option<SocketAddr>) -> bool {
    address.is_some_and(|address| matches!(address.ip(), IpAddr::V4(ip) if !ip.is_private()))
}

#[seedbed::test(seeds = 2)]
fn behind_a_full_cone_it_learns_its_address_and_can_be_called_there(sim: &mut Sim<Tokio<Bare>>) -> Outcome {
    let ada = behind(NatKind::FullCone, sim);
    sim.wait(advertises(ada, is_public)).within(secs(3))?;
    let public = sim.view().published::<Option<SocketAddr>>(ada, "advertised").flatten().unwrap();
    let stranger = start(sim, "stranger", true, false);
    sim.command(stranger, Ping(0, public, 1));
    sim.wait(event!(Event::Answered).on(stranger)).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 2)]
fn behind_a_restricted_cone_it_withdraws_the_address_that_nobody_calls(
    sim: &mut Sim<Tokio<Bare>>,
) -> Outcome {
    let ada = behind(NatKind::PortRestrictedCone, sim);
    sim.wait(advertises(ada, is_public)).within(secs(3))?;
    sim.wait(advertises(ada, |address| address.is_none())).within(secs(310)).map(drop)
}

#[seedbed::test(seeds = 2)]
fn behind_a_symmetric_nat_it_advertises_nothing(sim: &mut Sim<Tokio<Bare>>) -> Outcome {
    let ada = behind(NatKind::Symmetric, sim);
    sim.never("an address wins the vote", advertises(ada, |address| address.is_some()))
        .over(secs(0)..secs(700));
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn after_a_rebinding_it_learns_the_new_port_at_its_next_pings(sim: &mut Sim<Tokio<Bare>>) -> Outcome {
    let ada = behind(NatKind::FullCone, sim);
    sim.wait(advertises(ada, is_public)).within(secs(3))?;
    let old = sim.view().published::<Option<SocketAddr>>(ada, "advertised").flatten();
    // Two strangers show it that it can be reached, so that it keeps advertising.
    for name in ["one", "another"] {
        let stranger = start(sim, name, true, false);
        sim.command(stranger, Ping(0, old.unwrap(), 1));
    }
    sim.run_for(secs(5))?;
    sim.rebind(ada);
    sim.wait(advertises(ada, move |address| is_public(address) && address != old)).within(secs(310)).map(drop)
}

/// Bob filters. Ada and Mallory each have a session with him.
fn filtered(sim: &mut Sim<Tokio<Bare>>) -> Outcome<[NodeId; 3]> {
    let nodes @ [ada, bob, mallory] =
        ["ada", "bob", "mallory"].map(|name| start(sim, name, true, name == "bob"));
    for node in [ada, mallory] {
        ping(sim, node, bob, 1);
        sim.wait(event!(Event::Answered).on(node)).within(secs(1))?;
    }
    sim.run_for(secs(5))?;
    Ok(nodes)
}

fn is_served(sim: &mut Sim<Tokio<Bare>>, node: NodeId, peer: NodeId) -> Outcome<bool> {
    sim.run_for(secs(5))?;
    ping(sim, node, peer, 1);
    let end = sim.wait(event!(Event::Answered | Event::Unanswered).on(node)).within(secs(3))?;
    Ok(matches!(end.event, Event::Answered))
}

#[seedbed::test(seeds = 3)]
fn the_filter_bans_a_peer_that_floods_its_session_and_serves_the_others(
    sim: &mut Sim<Tokio<Bare>>,
) -> Outcome {
    let [ada, bob, mallory] = filtered(sim)?;
    ping(sim, mallory, bob, 30);
    let served = (is_served(sim, mallory, bob)?, is_served(sim, ada, bob)?);
    sim.check_eq("only the flooder is banned", served, (false, true))
}

#[seedbed::test(seeds = 3)]
fn a_spoofed_flood_does_not_get_the_owner_of_the_address_banned(sim: &mut Sim<Tokio<Bare>>) -> Outcome {
    let [ada, bob, mallory] = filtered(sim)?;
    sim.forge(Packets::any().from(mallory), Forgery::From(ada));
    ping(sim, mallory, bob, 30);
    let served = is_served(sim, ada, bob)?;
    sim.check("the honest peer is served", served)
}

#[seedbed::test(seeds = 3, fails = "the flooder is banned")]
fn an_open_challenge_lets_a_flood_past_the_filter(sim: &mut Sim<Tokio<Bare>>) -> Outcome {
    let [bob, mallory] = ["bob", "mallory"].map(|name| start(sim, name, true, name == "bob"));
    for _ in 0..30 {
        sim.duplicate(Packets::any().from(mallory).first(1));
    }
    ping(sim, mallory, bob, 1);
    let served = is_served(sim, mallory, bob)?;
    sim.check("the flooder is banned", !served)
}

#[seedbed::test(seeds = 3, fails = "the flooder is banned")]
fn challenged_handshake_lifts_filter(sim: &mut Sim<Tokio<Bare>>) -> Outcome {
    let [bob, mallory] = ["bob", "mallory"].map(|name| start(sim, name, true, name == "bob"));
    // Mallory challenges Bob's handshake, since she gets a damaged copy of it first.
    ping(sim, bob, mallory, 1);
    let challenge = sim.hold(Packets::any().from(mallory).first(1));
    sim.wait(challenge.caught(1)).within(secs(1))?;
    sim.forge(Packets::any().from(bob).first(1), Forgery::Damaged(Damage::Truncate(u32::MAX)));
    let originals = sim.hold(Packets::any().from(bob).first(1));
    sim.release(challenge);
    sim.wait(event!(Event::Unanswered).on(bob)).within(millis(500))?;
    sim.release(originals);
    let has_session = is_served(sim, mallory, bob)?;
    sim.check("they have a session", has_session)?;
    sim.run_for(secs(5))?;

    ping(sim, mallory, bob, 30);

    let served = is_served(sim, mallory, bob)?;
    sim.check("the flooder is banned", !served)
}
