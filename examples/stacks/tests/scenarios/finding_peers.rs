//! How libp2p finds and reaches peers: mDNS, names through hickory, AutoNAT, and a hole that is punched through a relay.
//!
//! Run these nodes only in the simulator, since they would use the real network's multicast and name server.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use futures::StreamExt;
use libp2p::identity::Keypair;
use libp2p::multiaddr::Protocol;
use libp2p::swarm::behaviour::toggle::Toggle;
use libp2p::swarm::{DialError, NetworkBehaviour, SwarmEvent};
use libp2p::{Multiaddr, Swarm, SwarmBuilder, autonat, dcutr, identify, mdns, noise, relay, tcp, yamux};
use seedbed::prelude::*;
use seedbed::{Group, Impairment, Link, Nat, NatKind, Tokio, TokioNode};
use serde::{Deserialize, Serialize};

use crate::kademlia::{key, peer_id};

#[derive(NetworkBehaviour)]
struct Behaviour {
    identify: identify::Behaviour,
    mdns: Toggle<mdns::tokio::Behaviour>,
    autonat: Toggle<autonat::Behaviour>,
    relay: Toggle<relay::Behaviour>,
    relayed: relay::client::Behaviour,
    dcutr: dcutr::Behaviour,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Role {
    Plain,
    Mdns,
    /// It listens on its own address alone, so that identify does not tell its peers of 127.0.0.1.
    AutoNat,
    /// The same, but it listens on the wildcard address, as the other roles do.
    AutoNatOnLoopbackToo,
    Relay,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Config {
    node: NodeId,
    role: Role,
    uses_tcp: bool,
}

/// Each holds a multiaddress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Command {
    Dial(String),
    Listen(String),
    /// Has AutoNAT ask this node.
    Probe(NodeId, String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Connected;

fn multiaddr(address: SocketAddr, uses_tcp: bool) -> Multiaddr {
    let (ip, port) = (Multiaddr::from(address.ip()), address.port());
    if uses_tcp { ip.with(Protocol::Tcp(port)) } else { ip.with(Protocol::Udp(port)).with(Protocol::QuicV1) }
}

fn swarm(
    Config { node, role, .. }: Config,
    enable_ipv6: bool,
) -> Result<Swarm<Behaviour>, Box<dyn std::error::Error>> {
    let (id, multicast) = (peer_id(node), mdns::Config { enable_ipv6, ..Default::default() });
    let behaviour = |key: &Keypair, relayed| Behaviour {
        identify: identify::Behaviour::new(identify::Config::new("/test/1".into(), key.public())),
        mdns: (role == Role::Mdns).then(|| mdns::tokio::Behaviour::new(multicast, id).unwrap()).into(),
        autonat: matches!(role, Role::AutoNat | Role::AutoNatOnLoopbackToo)
            .then(|| autonat::Behaviour::new(id, Default::default()))
            .into(),
        relay: (role == Role::Relay)
            .then(|| relay::Behaviour::new(id, relay::Config { max_circuits: 256, ..Default::default() }))
            .into(),
        relayed,
        dcutr: dcutr::Behaviour::new(id),
    };
    Ok(SwarmBuilder::with_existing_identity(key(node))
        .with_tokio()
        .with_tcp(tcp::Config::default(), noise::Config::new, yamux::Config::default)?
        .with_quic()
        .with_dns()?
        .with_relay_client(noise::Config::new, yamux::Config::default)?
        .with_behaviour(behaviour)?
        .build())
}

struct Peer;

impl TokioNode for Peer {
    type Config = Config;
    type Command = Command;
    type Event = Connected;

    async fn run(config: Config, link: Link<Self>) {
        let (own, mut discovered) = (link.address(), HashSet::new());
        let any: IpAddr =
            if own.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let mut swarm = swarm(config, own.is_ipv6()).unwrap();
        let listened = if config.role == Role::AutoNat { own.ip() } else { any };
        swarm.listen_on(multiaddr((listened, own.port()).into(), config.uses_tcp)).unwrap();
        if config.role == Role::Relay {
            swarm.add_external_address(multiaddr(own, config.uses_tcp));
        }
        loop {
            tokio::select! {
                command = link.command() => match command {
                    Command::Dial(address) => swarm.dial(address.parse::<Multiaddr>().unwrap()).unwrap(),
                    Command::Listen(address) => _ = swarm.listen_on(address.parse().unwrap()).unwrap(),
                    Command::Probe(server, address) => {
                        let autonat = swarm.behaviour_mut().autonat.as_mut().unwrap();
                        autonat.add_server(peer_id(server), address.parse().ok());
                    }
                },
                event = swarm.select_next_some() => match event {
                    SwarmEvent::ConnectionEstablished { .. } => link.emit(&Connected),
                    SwarmEvent::OutgoingConnectionError { error: DialError::WrongPeerId { obtained, .. }, .. } => {
                        link.publish("has dialled itself", &(obtained == peer_id(config.node)));
                    }
                    SwarmEvent::Behaviour(BehaviourEvent::Mdns(mdns::Event::Discovered(peers))) => {
                        discovered.extend(peers.into_iter().map(|(peer, _)| peer));
                        link.publish("discovered", &discovered.len());
                    }
                    SwarmEvent::Behaviour(BehaviourEvent::Autonat(autonat::Event::StatusChanged { new, .. })) => {
                        link.publish("is public", &new.is_public());
                    }
                    SwarmEvent::Behaviour(BehaviourEvent::Dcutr(event)) if event.result.is_ok() => link.publish("has punched", &true),
                    _ => {}
                },
            }
        }
    }
}

type Peers = Sim<Tokio<Peer>>;

fn start(sim: &mut Peers, name: &str, role: Role, uses_tcp: bool) -> NodeId {
    sim.start(name, Config { node: sim.next_node(), role, uses_tcp })
}

fn start_many(sim: &mut Peers, count: usize, role: Role, uses_tcp: bool) -> Group {
    let start = |_| {
        let node = sim.next_node();
        sim.background(format!("n{}", node.0), || Config { node, role, uses_tcp }, sim.now())
    };
    (0..count).map(start).collect()
}

#[seedbed::test(seeds = 4, faults = [drop, duplicate, reorder, delay, pause, partition, restart], params(nodes = 5, ipv6 = false))]
fn mdns_finds_every_neighbour(sim: &mut Peers) -> Outcome {
    if sim.param("ipv6")? {
        sim.set_families(Families::V6);
    }
    let count = sim.param("nodes")?;
    let nodes = start_many(sim, count, Role::Mdns, false);
    sim.run_for(secs(10))?;
    sim.calm();
    let others = sim.view().nodes().count().saturating_sub(1);
    sim.wait(nodes.each(published("discovered", move |&count: &usize| count == others))).within(secs(600))?;
    Ok(())
}

#[seedbed::test(seeds = 4, faults = [duplicate, reorder])]
fn hickory_follows_a_text_record_to_a_name(sim: &mut Peers) -> Outcome {
    let [ada, boot] = ["ada", "boot"].map(|name| start(sim, name, Role::Plain, false));
    sim.add_name("boot.example", boot);
    sim.add_text(
        "_dnsaddr.peers.example",
        &format!("dnsaddr=/dns4/boot.example/udp/9000/quic-v1/p2p/{}", peer_id(boot)),
    );
    sim.command(ada, Command::Dial("/dnsaddr/peers.example".into()));
    sim.wait(event!(Connected).on(ada)).within(secs(30))?;
    Ok(())
}

#[seedbed::test(seeds = 2, faults = [drop, duplicate, reorder, delay, pause], params(nodes = 5, tcp = false))]
fn autonat_tells_public_nodes_from_private_ones(sim: &mut Peers) -> Outcome {
    let (count, uses_tcp) = (sim.param::<usize>("nodes")? / 2, sim.param("tcp")?);
    sim.set_place(Place::Internet);
    let public = start_many(sim, count + 1, Role::AutoNat, uses_tcp);
    let servers = Vec::from_iter(sim.view().nodes());
    sim.set_place(Place::Home(0));
    let private = start_many(sim, count, Role::AutoNat, uses_tcp);
    // A server answers only so many probes, so the nodes ask different ones.
    let pairs = Vec::from_iter(sim.view().nodes().zip(servers.iter().cycle().skip(1)));
    // libp2p forgets a server's address once a dial to it has failed, so it is given again when the faults are over.
    for _ in 0..2 {
        for &(node, &server) in &pairs {
            sim.command(
                node,
                Command::Probe(server, multiaddr(sim.view().address(server), uses_tcp).to_string()),
            );
        }
        sim.run_for(secs(20))?;
        sim.calm();
        sim.run_for(secs(20))?;
    }
    for (nodes, expected) in [(public, true), (private, false)] {
        sim.wait(nodes.each(published("is public", move |&is_public: &bool| is_public == expected)))
            .within(secs(600))?;
    }
    Ok(())
}

/// It dials all the addresses that identify has brought, and the first connection ends the others, even if that is with itself.
#[seedbed::test(seeds = 1)]
fn a_second_probe_fails_if_the_server_has_the_same_port_on_loopback(sim: &mut Peers) -> Outcome {
    sim.set_place(Place::Internet);
    let [ada, server] = ["ada", "server"].map(|name| start(sim, name, Role::AutoNatOnLoopbackToo, false));
    sim.command(ada, Command::Probe(server, multiaddr(sim.view().address(server), false).to_string()));
    for value in ["is public", "has dialled itself"] {
        sim.wait(published(value, |&is_true: &bool| is_true).on(ada)).within(secs(600))?;
    }
    Ok(())
}

#[seedbed::test(seeds = 4, faults = [drop, duplicate, reorder, delay, pause], params(nodes = 3, tcp = false))]
fn nodes_behind_nats_punch_a_hole_through_a_relay(sim: &mut Peers) -> Outcome {
    let (count, uses_tcp) = (sim.param::<usize>("nodes")? / 2, sim.param("tcp")?);
    sim.set_place(Place::Internet);
    let relay = start(sim, "relay", Role::Relay, uses_tcp);
    let circuit =
        format!("{}/p2p/{}/p2p-circuit", multiaddr(sim.view().address(relay), uses_tcp), peer_id(relay));
    let start_pair = |pair| {
        ["ada", "bob"].map(|name| {
            let node = start(sim, &format!("{name}{pair}"), Role::Plain, uses_tcp);
            sim.impair(node, Impairment::Nat(Nat { kind: NatKind::PortPreserving, timeout: secs(120) }));
            node
        })
    };
    let mut pairs = Vec::from_iter((0..count).map(start_pair));
    // A fault can make the first round fail, and an application would then try again. If it spoils identify, a node
    // learns its public address only when that is repeated, after five minutes.
    for rest in [60, 300, 60].map(secs) {
        sim.run_for(secs(1))?;
        pairs.iter().flatten().for_each(|&node| sim.command(node, Command::Listen(circuit.clone())));
        sim.run_for(secs(3))?;
        pairs.iter().for_each(|&[ada, bob]| {
            sim.command(ada, Command::Dial(format!("{circuit}/p2p/{}", peer_id(bob))))
        });
        sim.run_for(secs(5))?;
        sim.calm();
        sim.run_for(rest)?;
        pairs.retain(|pair| {
            pair.iter().all(|&node| sim.view().published::<bool>(node, "has punched").is_none())
        });
    }
    sim.check("every pair has a direct connection", pairs.is_empty())
}
