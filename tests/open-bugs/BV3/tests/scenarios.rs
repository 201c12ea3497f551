use seedbed::prelude::*;
use seedbed::{Link, Signal, Tokio, TokioNode};
use tokio::signal::unix::{SignalKind, signal};

/// Serves every command that is queued before it heeds the signal.
struct Drainer;

impl TokioNode for Drainer {
    type Config = bool;
    type Command = ();
    type Event = ();

    async fn run(is_client: bool, link: Link<Self>) {
        let mut terminate = signal(SignalKind::terminate()).unwrap();
        let (socket, mut buffer) = (tokio::net::UdpSocket::bind(link.address()).await.unwrap(), [0]);
        if is_client {
            link.command().await;
            socket.send_to(b"x", "10.0.0.1:9000").await.unwrap();
            return std::future::pending().await;
        }
        loop {
            tokio::select! {
                biased;
                _ = socket.recv(&mut buffer) => link.emit(&()),
                _ = link.command() => link.emit(&()),
                _ = terminate.recv() => return,
            }
        }
    }
}

#[seedbed::scenario(params(pauses = true, datagram = false))]
fn case(sim: &mut Sim<Tokio<Drainer>>) -> Outcome {
    let (ada, bob, datagram) = (sim.start("ada", false), sim.start("bob", true), sim.param("datagram")?);
    if datagram {
        sim.split_backlogs();
    }
    sim.run_for(secs(1))?;
    let served = sim.watch(event!(()));
    if sim.param("pauses")? {
        sim.pause(ada);
    }
    sim.command(if datagram { bob } else { ada }, ());
    sim.run_for(secs(1))?;
    sim.signal(ada, Signal::Terminate);
    sim.resume(ada);
    sim.wait(served).within(secs(1)).map(drop)
}
