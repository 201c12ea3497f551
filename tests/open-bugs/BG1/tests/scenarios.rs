//! Bob dials Ada. A minute after the last fault he writes 60,000 bytes, which take three flights of at most 60 ms.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, tcp};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

struct Peer;

impl BlockingNode for Peer {
    /// Whom to dial, if anyone.
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = ();

    fn main(server: Self::Config, link: Link<Blocking<Self>>) {
        let mut bytes = vec![0; 60_000];
        if let Some(server) = server {
            let mut stream = TcpStream::connect(server).unwrap();
            link.blocking_command();
            stream.write_all(&bytes).unwrap();
        } else {
            let (mut stream, _) = TcpListener::bind(link.address()).unwrap().accept().unwrap();
            stream.read_exact(&mut bytes).unwrap();
            link.emit(&());
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(how = "control"))]
fn transfer(sim: &mut Sim<Blocking<Peer>>) -> Outcome {
    let how: String = sim.param("how")?;
    if how == "delay" {
        sim.allow(Faults::DELAY);
    }
    let gate = (how == "hold").then(|| sim.hold(packet!(tcp::Syn)));
    let ada = sim.start("ada", None);
    let bob = sim.start("bob", Some(sim.view().address(ada)));
    sim.run_for(secs(10))?;
    if let Some(gate) = gate {
        sim.release(gate);
    }
    sim.calm();
    sim.run_for(secs(60))?;
    sim.command(bob, ());
    sim.wait(event!(())).named("the bytes arrive").within(secs(1)).map(drop)
}
