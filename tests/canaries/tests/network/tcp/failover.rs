//! A client keeps a connection to its primary. If that breaks, it turns to the backups.

use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use seedbed_format::Run;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::fixture::{run, runner};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Role {
    Server,
    Client { primary: SocketAddr, backups: Vec<SocketAddr> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Stranded;

struct Peer;

async fn dial_until_connected(servers: &[SocketAddr]) -> TcpStream {
    loop {
        for server in servers {
            if let Ok(Ok(stream)) = timeout(millis(500), TcpStream::connect(server)).await {
                return stream;
            }
        }
        sleep(millis(50)).await;
    }
}

impl TokioNode for Peer {
    type Config = Role;
    type Command = ();
    type Event = Stranded;

    async fn run(role: Role, link: Link<Self>) {
        let Role::Client { primary, mut backups } = role else {
            let listener = TcpListener::bind(link.address()).await.unwrap();
            loop {
                let (mut stream, _) = listener.accept().await.unwrap();
                tokio::spawn(async move { while let Ok(1..) = stream.read(&mut [0; 64]).await {} });
            }
        };
        // The bug.
        backups.iter_mut().for_each(|backup| backup.set_port(backup.port() + 1));
        let mut stream = dial_until_connected(&[primary]).await;
        while stream.write_all(b"beat").await.is_ok() {
            sleep(millis(200)).await;
        }
        if timeout(secs(8), dial_until_connected(&backups)).await.is_err() {
            link.emit(&Stranded);
        }
        std::future::pending().await
    }
}

#[seedbed::scenario(faults = [reset])]
fn fails_over(sim: &mut Sim<Tokio<Peer>>) -> Outcome {
    let primary = sim.start("primary", Role::Server);
    let backups = sim.start_many(3, Role::Server);
    let backups = backups.iter().map(|&backup| sim.view().address(backup)).collect();
    sim.start("client", Role::Client { primary: sim.view().address(primary), backups });
    sim.never("the client is stranded", event!(Stranded)).over(..);
    sim.run_for(secs(5))?;
    sim.calm();
    sim.run_for(secs(15))
}

#[test]
fn shrinking_keeps_the_nodes_that_are_needed_after_a_reset() {
    let mut runner = runner();
    let mut traces = (0..100).map(|seed| runner.run(&Run { seed, ..run("fails_over", &[]) }).unwrap().trace);
    let failure = traces.find(|trace| trace.artifact().is_some()).unwrap();
    assert_eq!(failure.artifact().unwrap().shrunk.log.nodes, 5);
}
