//! A TCP echo among many tokio nodes, which `benches/tcp-echo` times beside other simulators.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Group, Link, Links, Tokio, TokioNode};
use tokio::net::{TcpListener, TcpStream};
use tokio::spawn;
use tokio::time::sleep;

mod workload;

struct Echo;

impl TokioNode for Echo {
    /// Its peers, and how many messages it sends through each.
    type Config = ([SocketAddr; workload::CONNECTIONS], u32);
    type Command = ();
    type Event = ();

    async fn run((peers, rounds): Self::Config, link: Link<Self>) {
        workload::take_part(peers, rounds).await;
        link.emit(&());
        std::future::pending().await
    }
}

#[seedbed::test(seeds = 2, params(nodes = 20, rounds = 5))]
fn tcp_echo(sim: &mut Sim<Tokio<Echo>>) -> Outcome {
    let (nodes, rounds): (u32, u32) = (sim.param("nodes")?, sim.param("rounds")?);
    sim.set_links(Links { latency: workload::LATENCY, keep_order: false, ..Links::default() });
    let start = |index| {
        let peers = workload::peers(index, nodes).map(|peer| sim.view().address(NodeId(peer)));
        sim.background(format!("n{index}"), || (peers, rounds), sim.now())
    };
    let swarm: Group = (0..nodes).map(start).collect();
    sim.wait(swarm.each(event!(()))).within(secs(1) * (rounds + 1))?;
    Ok(())
}
