//! A published value that skips nothing, and whose `Debug` adds a short tag in capitals.
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Serialize, Deserialize)]
struct Status {
    term: u32,
}

impl fmt::Debug for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Status").field("term", &self.term).field("tag", &format_args!("QXRT")).finish()
    }
}

struct Publisher;

impl Node for Publisher {
    type Config = ();
    type Command = ();
    type Event = ();
    fn boot((): &(), cx: &mut Context<()>) -> Self {
        cx.publish("status", &Status { term: 3 });
        Self
    }
    fn on_datagram(&mut self, _: &mut Context<()>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn t(sim: &mut Sim<Publisher>) -> Outcome {
    sim.start("ada", ());
    sim.always("the term", published("status", |it: &Status| it.term == 3)).during(secs(1))
}
