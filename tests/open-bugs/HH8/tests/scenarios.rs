use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

struct Server;

impl TokioNode for Server {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), link: Link<Self>) {
        let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
        let runtime = tokio::runtime::Handle::current();
        // The bug: `run` returns, and the job's socket stops working.
        tokio::task::spawn_blocking(move || runtime.block_on(socket.recv_from(&mut [0; 9])).unwrap());
    }
}

#[seedbed::scenario(params(exits = false))]
fn case(sim: &mut Sim<Tokio<Server>>) -> Outcome {
    if sim.param("exits")? {
        sim.allow_exits(None);
    }
    sim.start("ada", ());
    sim.run_for(secs(20))
}
