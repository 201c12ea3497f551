//! The stock scenario finds a node that cannot take two datagrams at once, as after a pause.

use std::net::SocketAddr;

use seedbed::discovery::{
    Command, Digest, DiscoveryConfig, Event, Identity, Network, NodeType, PeerId, Profile, Record,
};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
struct Config(Identity);

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        Profile::DEFAULT
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        Record { id: PeerId(identity.secret), seq: 1, addr, content: Digest::of(&[]), bytes: Vec::new() }
    }
}

struct Fragile;

impl TokioNode for Fragile {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    async fn run(Config(identity): Config, link: Link<Self>) {
        let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
        link.emit(&Event::Published(Config::first_record(&identity, link.address())));
        let mut buffer = [0; 8];
        loop {
            tokio::select! {
                command = link.command() => if let Command::Request { to, .. } = command {
                    _ = socket.send_to(b"ping", to.addr).await;
                },
                _ = socket.recv_from(&mut buffer) => assert!(socket.try_recv_from(&mut buffer).is_err(), "a batch"),
            }
        }
    }
}

#[seedbed::test(seeds = 16, fails = "no-panic",
    params(nodes = 6, request_interval = "100ms", checks = "datagram-fits", ..Network::STOCK.parameters()))]
fn a_pause_gives_a_node_a_batch(sim: &mut Sim<Tokio<Fragile>>) -> Outcome {
    Network::read(sim)?.run(sim, &[NodeType::of::<Tokio<Fragile>>(|identity, _| Config(identity))])
}

#[seedbed::test(seeds = 16, fails = "no-panic", params(
    nodes = 6, request_interval = "100ms", checks = "datagram-fits", shape = "fixed", faults = "all,preempt",
    ..Network::STOCK.parameters()
))]
fn so_does_a_stall_in_any_shape(sim: &mut Sim<Tokio<Fragile>>) -> Outcome {
    Network::read(sim)?.run(sim, &[NodeType::of::<Tokio<Fragile>>(|identity, _| Config(identity))])
}
