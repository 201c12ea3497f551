//! A node that reports a nonce. The case changes one byte of a copy of the build, which is then the node after a refactoring.

use std::hint::black_box;
use std::net::SocketAddr;

use seedbed::prelude::*;

static EDITION: [u8; 24] = *b"the probe's edition is 0";

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
enum Event {
    Asked { nonce: u32 },
}

struct Asker;

impl Node for Asker {
    type Config = ();
    type Command = ();
    type Event = Event;

    fn boot(_: &(), _: &mut Context<Event>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<Event>, _: ()) {
        let is_edited = black_box(&EDITION)[23] != b'0';
        let nonce = if is_edited { u32::from_be_bytes(cx.random()) } else { u32::from_le_bytes(cx.random()) };
        cx.emit(&Event::Asked { nonce });
    }

    fn on_timer(&mut self, _: &mut Context<Event>, _: u64) {}

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn asks(sim: &mut Sim<Asker>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.command(ada, ());
    sim.run_for(millis(10))?;
    sim.check("it got to the end", true)
}
