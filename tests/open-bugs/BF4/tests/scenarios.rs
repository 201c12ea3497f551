use std::net::SocketAddr;

use seedbed::prelude::*;

/// A new feature, which has a bug.
const HAS_CACHE: bool = false;
const TELLS_OF_CACHE: bool = true;

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
enum Event {
    Cached,
    Answered(u8),
}

struct Clerk;

impl Node for Clerk {
    type Config = ();
    type Command = ();
    type Event = Event;

    fn boot(_: &(), _: &mut Context<Event>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<Event>, (): ()) {
        let [draw] = cx.random();
        if HAS_CACHE && TELLS_OF_CACHE {
            cx.emit(&Event::Cached);
        }
        cx.emit(&Event::Answered(if HAS_CACHE && draw < 64 { 4 } else { 3 }));
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn serves(sim: &mut Sim<Clerk>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.never("a wrong answer", event!(Event::Answered(sum) if *sum > 3)).over(..);
    sim.command(ada, ());
    sim.run_for(secs(1))
}
