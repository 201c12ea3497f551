use std::net::SocketAddr;

use seedbed::prelude::*;

/// In how many runs of 256 the sum is wrong.
const ERRS: u16 = 64;
const IGNORES_COMMANDS: bool = false;

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
enum Event {
    Asked,
    Answered(u8),
}

struct Clerk;

impl Node for Clerk {
    type Config = ();
    type Command = bool;
    type Event = Event;

    fn boot(_: &(), _: &mut Context<Event>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<Event>, is_hard: bool) {
        if IGNORES_COMMANDS {
            return;
        }
        let [draw] = cx.random();
        cx.emit(&Event::Asked);
        cx.emit(&Event::Answered(if is_hard && u16::from(draw) < ERRS { 4 } else { 3 }));
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn serves(sim: &mut Sim<Clerk>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.never("a wrong answer", event!(Event::Answered(sum) if *sum > 3)).over(..);
    sim.command(ada, false);
    sim.command(ada, true);
    sim.run_for(secs(1))
}
