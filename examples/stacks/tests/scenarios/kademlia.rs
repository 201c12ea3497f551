//! libp2p's Kademlia over QUIC, with aws-lc, and over TCP, Noise and Yamux. The nodes know only the scenario's own bootnode.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use libp2p::identity::Keypair;
use libp2p::kad::{self, QueryResult, store::MemoryStore};
use libp2p::swarm::NetworkBehaviour;
use libp2p::{Multiaddr, PeerId, StreamProtocol, Swarm, SwarmBuilder, identify, noise, tcp, yamux};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use serde::{Deserialize, Serialize};

/// libp2p closes a connection that has been idle for this long.
const IDLE_TIMEOUT: Duration = secs(10);

/// A lookup misses a peer that is just closing their connection, so the scenario leaves time for requests to time out,
/// and for every connection to close.
const ALL_CLOSED: Duration = secs(40);

#[derive(NetworkBehaviour)]
struct Behaviour {
    kad: kad::Behaviour<MemoryStore>,
    identify: identify::Behaviour,
}

/// A lookup has ended. `hit` says whether it returned its target.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Found {
    target: NodeId,
    hit: bool,
}

pub fn key(node: NodeId) -> Keypair {
    let mut secret = [7; 32];
    secret[..4].copy_from_slice(&node.0.to_le_bytes());
    Keypair::ed25519_from_bytes(secret).unwrap()
}

pub fn peer_id(node: NodeId) -> PeerId {
    key(node).public().to_peer_id()
}

fn multiaddr(address: SocketAddr, tcp: bool) -> Multiaddr {
    let (ip, port) = (address.ip(), address.port());
    if tcp { format!("/ip4/{ip}/tcp/{port}") } else { format!("/ip4/{ip}/udp/{port}/quic-v1") }
        .parse()
        .unwrap()
}

fn swarm(node: NodeId) -> Swarm<Behaviour> {
    let (id, config) = (peer_id(node), kad::Config::new(StreamProtocol::new("/test/kad/1")));
    let behaviour = |key: &Keypair| Behaviour {
        kad: kad::Behaviour::with_config(id, MemoryStore::new(id), config),
        identify: identify::Behaviour::new(identify::Config::new("/test/1".into(), key.public())),
    };
    SwarmBuilder::with_existing_identity(key(node))
        .with_tokio()
        .with_tcp(tcp::Config::default(), noise::Config::new, yamux::Config::default)
        .unwrap()
        .with_quic()
        .with_behaviour(behaviour)
        .unwrap()
        .build()
}

struct Kademlia;

impl TokioNode for Kademlia {
    /// The node itself, the bootnode, and whether to use TCP.
    type Config = (NodeId, Option<(NodeId, SocketAddr)>, bool);
    /// The node to look for.
    type Command = NodeId;
    type Event = Found;

    async fn run((own, boot, tcp): Self::Config, link: Link<Self>) {
        link.classify_with(seedbed_quic::classify);
        let (mut swarm, mut lookups) = (swarm(own), HashMap::new());
        swarm.behaviour_mut().kad.set_mode(Some(kad::Mode::Server));
        swarm.listen_on(multiaddr(link.address(), tcp)).unwrap();
        if let Some((boot, address)) = boot {
            swarm.behaviour_mut().kad.add_address(&peer_id(boot), multiaddr(address, tcp));
        }
        loop {
            tokio::select! {
                target = link.command() => {
                    lookups.insert(swarm.behaviour_mut().kad.get_closest_peers(peer_id(target)), target);
                }
                event = swarm.select_next_some() => match event.try_into_behaviour_event() {
                    Ok(BehaviourEvent::Identify(identify::Event::Received { peer_id, info, .. })) => {
                        info.listen_addrs.into_iter().for_each(|at| _ = swarm.behaviour_mut().kad.add_address(&peer_id, at));
                    }
                    Ok(BehaviourEvent::Kad(kad::Event::OutboundQueryProgressed { id, result: QueryResult::GetClosestPeers(result), .. })) => {
                        let Some(target) = lookups.remove(&id) else { continue };
                        let hit = result.is_ok_and(|found| found.peers.iter().any(|peer| peer.peer_id == peer_id(target)));
                        link.emit(&Found { target, hit });
                    }
                    _ => {}
                },
            }
        }
    }
}

/// Restarts are left out, since a bootnode that restarts forgets its peers, and a lookup may then rightly miss.
#[seedbed::test(seeds = 32, faults = [drop, duplicate, reorder, delay, pause], params(nodes = 5))]
fn kademlia(sim: &mut Sim<Tokio<Kademlia>>) -> Outcome {
    find_after_faults(sim, false)
}

#[seedbed::test(seeds = 32, faults = [drop, reorder, delay, pause, split, small_buffers], params(nodes = 5))]
fn kademlia_over_tcp(sim: &mut Sim<Tokio<Kademlia>>) -> Outcome {
    find_after_faults(sim, true)
}

fn find_after_faults(sim: &mut Sim<Tokio<Kademlia>>, tcp: bool) -> Outcome {
    let boot = sim.start("boot", (sim.next_node(), None, tcp));
    let boot = Some((boot, sim.view().address(boot)));
    let [ada, bob] = ["ada", "bob"].map(|name| sim.start(name, (sim.next_node(), boot, tcp)));
    for index in 3..sim.param("nodes")? {
        sim.background(format!("n{index}"), || (NodeId(index), boot, tcp), sim.now() + millis(100) * index);
    }
    sim.run_for(secs(10))?;

    sim.calm();
    sim.run_for(ALL_CLOSED)?;
    // If the faults made its first connection fail, bob would stay unknown until its next bootstrap, five minutes later.
    sim.command(bob, bob);
    sim.run_for(ALL_CLOSED)?;
    sim.command(ada, bob);
    sim.wait(event!(Found { hit: true, .. }).on(ada)).within(secs(61))?;
    Ok(())
}

/// No fault is needed. The end that answered closes first, and Kademlia does not ask again on a new connection.
#[seedbed::test(seeds = 2)]
fn a_lookup_misses_a_peer_that_is_closing_their_idle_connection(sim: &mut Sim<Tokio<Kademlia>>) -> Outcome {
    let bob = sim.start("bob", (sim.next_node(), None, false));
    let ada = sim.start("ada", (sim.next_node(), Some((bob, sim.view().address(bob))), false));
    let mut finds_after = |gap| -> Outcome<bool> {
        sim.run_for(gap)?;
        sim.command(ada, bob);
        Ok(sim.wait(event!(Found { .. }).on(ada)).within(secs(1))?.event.hit)
    };
    let mut results = Vec::new();
    for early in (0..10).map(|step| millis(10) * step) {
        results.push([
            finds_after(ALL_CLOSED)?,
            finds_after(IDLE_TIMEOUT / 2)?,
            finds_after(IDLE_TIMEOUT - early)?,
        ]);
    }
    sim.check("a closed or a busy connection is no harm", results.iter().all(|finds| finds[0] && finds[1]))?;
    sim.check("one that is closing is", results.iter().any(|finds| !finds[2]))
}
