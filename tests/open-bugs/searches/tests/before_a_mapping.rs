use seedbed::prelude::*;
use std::net::SocketAddr;

struct Sender;

impl Node for Sender {
    type Config = ();
    type Command = (SocketAddr, u8);
    type Event = u8;

    fn boot(_: &(), _: &mut Context<u8>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<u8>, (to, number): (SocketAddr, u8)) {
        cx.send(to, &[number], Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<u8>, _: SocketAddr, payload: &[u8]) {
        cx.emit(&payload[0]);
    }
}

#[seedbed::scenario(params(member = 1))]
fn t(sim: &mut Sim<Sender>) -> Outcome {
    let (peer, nat) = (sim.start("peer", ()), SocketAddr::from(([38, 141, 223, 251], 9000)));
    sim.set_place(Place::Home(0));
    let member = ["ada", "bob"].map(|name| sim.start(name, ()))[sim.param::<usize>("member")?];
    for (from, to, number) in [(peer, nat, 1), (member, sim.view().address(peer), 0), (peer, nat, 2)] {
        sim.command(from, (to, number));
        sim.run_for(millis(1))?;
    }
    let first = sim.wait(event!(_).on(member)).within(secs(1))?.event;
    sim.check_eq("the link keeps order", first, 1)
}
