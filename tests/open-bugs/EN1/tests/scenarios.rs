//! Bob is killed just before he asks for his closing to be a reset.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup};
use std::io::Read;
use std::net::{SocketAddr, TcpListener, TcpStream};

struct Peer;

impl BlockingNode for Peer {
    type Config = Option<SocketAddr>;
    type Command = ();
    /// Whether nothing has gone wrong.
    type Event = bool;

    fn main(server: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        let mut stream = match server {
            Some(server) => TcpStream::connect(server).unwrap(),
            None => TcpListener::bind(link.address()).unwrap().accept().unwrap().0,
        };
        match server {
            Some(_) => link.emit(&stream.read(&mut [0]).is_ok()),
            None => link.emit(&true),
        }
        if std::env::var_os("LINGERS").is_some() {
            socket2::SockRef::from(&stream).set_linger(Some(secs(0))).unwrap();
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(lingers = true))]
fn killed(sim: &mut Sim<Blocking<Peer>>) -> Outcome {
    let setup = if sim.param("lingers")? { Setup::new().env("LINGERS", "1") } else { Setup::new() };
    let bob = sim.start_with("bob", None, setup);
    let ada = sim.start("ada", Some(sim.view().address(bob)));
    sim.wait(event!(_).on(bob)).within(secs(1))?;
    sim.kill(bob);
    sim.wait(event!(true).on(ada)).within(secs(1)).map(drop)
}
