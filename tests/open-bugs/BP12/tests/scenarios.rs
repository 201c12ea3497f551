use seedbed::prelude::*;
use std::net::SocketAddr;

struct Peer;

impl Node for Peer {
    type Config = ();
    type Command = (SocketAddr, u8);
    type Event = (SocketAddr, u8);

    fn boot(_: &(), _: &mut Context<Self::Event>) -> Self {
        Peer
    }

    fn on_command(&mut self, cx: &mut Context<Self::Event>, (to, number): Self::Command) {
        cx.send(to, &[number], Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<Self::Event>, from: SocketAddr, payload: &[u8]) {
        cx.emit(&(from, payload[0]));
    }
}

#[seedbed::scenario(params(moves = 250))]
fn moves(sim: &mut Sim<Peer>) -> Outcome {
    let ada = sim.start("ada", ());
    for _ in 0..sim.param::<u32>("moves")? {
        sim.relocate(ada);
        sim.restart(ada);
    }
    sim.check_eq("port", sim.view().address(ada).port(), 9000)
}
