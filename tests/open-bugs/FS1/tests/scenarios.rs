//! A node emits an event and then writes to a connection, and panics if that fails. The scenario resets it at the event.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};

struct Peer;

impl BlockingNode for Peer {
    type Config = Option<(SocketAddr, bool)>;
    type Command = ();
    type Event = ();

    fn main(server: Self::Config, link: Link<Blocking<Self>>) {
        let listener = TcpListener::bind(link.address()).unwrap();
        let mut stream = server.map_or_else(|| listener.accept().unwrap().0, |(it, _)| TcpStream::connect(it).unwrap());
        if let Some((_, sleeps)) = server {
            link.emit(&());
            if sleeps {
                std::thread::sleep(seedbed::micros(1));
            }
            stream.write_all(b"x").unwrap();
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(control = false))]
fn case(sim: &mut Sim<Blocking<Peer>>) -> Outcome {
    let bob = sim.start("bob", None);
    let server = (sim.view().address(bob), sim.param("control")?);
    let ada = sim.start("ada", Some(server));
    sim.wait(event!(())).within(secs(1))?;
    sim.reset_connections(ada, bob);
    sim.run_for(secs(1))
}
