//! Ada sends data, and later a goodbye that is spared delays. Bob is wrong if the data comes after the goodbye.
use seedbed::prelude::*;
use seedbed::{Context, Faults, Node, kinds};
use std::net::SocketAddr;

kinds! { Data, Goodbye }

#[derive(Default)]
struct Peer {
    peer: Option<SocketAddr>,
    is_closed: bool,
}

impl Node for Peer {
    type Config = ();
    /// The peer, and the milliseconds until the goodbye.
    type Command = (SocketAddr, u64);
    /// It has used a session that was closed.
    type Event = ();

    fn boot(_: &(), _: &mut Context<()>) -> Self {
        Self::default()
    }

    fn on_command(&mut self, cx: &mut Context<()>, (peer, gap): Self::Command) {
        self.peer = Some(peer);
        cx.send(peer, b"data", Data);
        cx.set_timer(millis(gap), 0);
    }

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        cx.send(self.peer.unwrap(), b"goodbye", Goodbye);
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        if payload == b"goodbye" {
            self.is_closed = true;
        } else if self.is_closed {
            cx.emit(&());
        }
    }
}

#[seedbed::scenario(faults = [delay], params(gap = 100, reorder = false))]
fn late_data(sim: &mut Sim<Peer>) -> Outcome {
    if sim.param("reorder")? {
        sim.allow(Faults::DELAY | Faults::REORDER);
    }
    sim.spare(packet!(Goodbye), Faults::DELAY);
    let (ada, bob, gap) = (sim.start("ada", ()), sim.start("bob", ()), sim.param("gap")?);
    sim.command(ada, (sim.view().address(bob), gap));
    sim.never("a closed session is used", event!(())).during(secs(5))
}
