//! A node with one timer for two deadlines. The first to pass cancels the other.
use seedbed::{Links, TimerId, prelude::*};
use std::net::SocketAddr;

#[derive(Default)]
struct Multiplexer {
    /// The timer, and when it is due.
    timer: Option<(TimerId, VirtualTime)>,
}

impl Multiplexer {
    fn add_deadline(&mut self, cx: &mut Context<u64>, milliseconds: u64) {
        let due = cx.now() + millis(milliseconds);
        if self.timer.is_none_or(|(_, set)| due < set) {
            self.timer.into_iter().for_each(|(timer, _)| cx.cancel_timer(timer));
            self.timer = Some((cx.set_timer(millis(milliseconds), milliseconds), due));
        }
    }
}

impl Node for Multiplexer {
    type Config = ();
    type Command = Option<SocketAddr>;
    type Event = u64;
    fn boot((): &(), _: &mut Context<u64>) -> Self {
        Self::default()
    }
    fn on_datagram(&mut self, cx: &mut Context<u64>, _: SocketAddr, _: &[u8]) {
        self.add_deadline(cx, 25);
    }
    fn on_command(&mut self, cx: &mut Context<u64>, peer: Option<SocketAddr>) {
        match peer {
            Some(peer) => cx.send(peer, b"x", Label::NONE),
            None => self.add_deadline(cx, 10),
        }
    }
    fn on_timer(&mut self, cx: &mut Context<u64>, length: u64) {
        cx.emit(&length);
    }
}

#[seedbed::scenario(params(options = 1))]
fn t(sim: &mut Sim<Multiplexer>) -> Outcome {
    let options: u32 = sim.param("options")?;
    let option = [sim.choose("one option", 0..options), sim.choose("another", 0..options)];
    sim.set_links(Links { latency: millis(10)..millis(30), ..Links::default() });
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, Some(sim.view().address(bob)));
    sim.run_for(millis(32))?;
    sim.command(bob, None);
    sim.never("the short deadline passes", event!(10 if option == [20, 20])).during(secs(1))
}
