//! Bob's process ends, by a panic or by an exit. Ada expects the end of their connection.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::io::Read;
use std::net::{SocketAddr, TcpListener, TcpStream};

struct Peer;

impl BlockingNode for Peer {
    type Config = ();
    /// Whom to dial, if anyone, and whether to panic.
    type Command = Option<(SocketAddr, bool)>;
    type Event = ();

    fn main(_: (), link: Link<Blocking<Self>>) {
        loop {
            if let Some((server, panics)) = link.blocking_command() {
                let _stream = TcpStream::connect(server).unwrap();
                std::thread::sleep(secs(1));
                assert!(!panics, "a known bug");
                std::process::exit(101);
            }
            let (mut stream, _) = TcpListener::bind(link.address()).unwrap().accept().unwrap();
            _ = stream.read(&mut [0]);
            link.emit(&());
        }
    }
}

#[seedbed::scenario(params(panics = true))]
fn closed(sim: &mut Sim<Blocking<Peer>>) -> Outcome {
    let panics = sim.param("panics")?;
    sim.allow_exits(Some(secs(1)));
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, None);
    sim.command(bob, Some((sim.view().address(ada), panics)));
    sim.wait(event!(())).named("the connection ends").within(secs(600)).map(drop)
}
