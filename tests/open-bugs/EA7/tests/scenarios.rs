use std::net::{TcpListener, TcpStream};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

#[path = "parts/one.rs"]
mod one;
#[path = "parts/two.rs"]
mod two;

/// The first connects to the second. The third has no connection.
struct Peer;

impl BlockingNode for Peer {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(connects: bool, link: Link<Blocking<Self>>) {
        let _listener = TcpListener::bind(link.address()).unwrap();
        std::thread::sleep(millis(5));
        let _stream = connects.then(|| TcpStream::connect("10.0.1.1:9000").unwrap());
        link.blocking_command();
    }
}

type Peers = Sim<Blocking<Peer>>;

#[seedbed::scenario(params(has_other = true))]
fn case(sim: &mut Peers) -> Outcome {
    let (ada, bob, cyd) = (sim.start("ada", true), sim.start("bob", false), sim.start("cyd", false));
    sim.run_for(secs(1))?;
    if sim.param("has_other")? {
        one::cut(sim, ada, bob);
    }
    two::cut(sim, ada, cyd);
    sim.run_for(secs(1))
}
