//! Ada greets a bootnode that starts 30 ms later. It is wrong if it is greeted in its first 100 ms.
use seedbed::prelude::*;
use seedbed::{Context, Node, Place, kinds};
use std::net::SocketAddr;

kinds! { Hello }

struct Peer {
    is_ready: bool,
}

impl Node for Peer {
    type Config = ();
    type Command = SocketAddr;
    /// It has served before it was ready.
    type Event = ();

    fn boot(_: &(), cx: &mut Context<()>) -> Self {
        cx.set_timer(millis(100), 0);
        Self { is_ready: false }
    }

    fn on_command(&mut self, cx: &mut Context<()>, peer: SocketAddr) {
        cx.send(peer, b"hello", Hello);
    }

    fn on_timer(&mut self, _: &mut Context<()>, _: u64) {
        self.is_ready = true;
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, _: &[u8]) {
        if !self.is_ready {
            cx.emit(&());
        }
    }
}

#[seedbed::scenario(params(address_first = false))]
fn early_hello(sim: &mut Sim<Peer>) -> Outcome {
    let (address, address_first): (SocketAddr, bool) = (([203, 0, 113, 9], 30303).into(), sim.param("address_first")?);
    sim.set_place(Place::Internet);
    let ada = sim.start("ada", ());
    if address_first {
        sim.set_address(sim.next_node(), address);
    }
    sim.command(ada, address);
    sim.run_for(millis(30))?;
    if !address_first {
        sim.set_address(sim.next_node(), address);
    }
    sim.start("bootnode", ());
    sim.never("it serves too early", event!(())).during(secs(1))
}
