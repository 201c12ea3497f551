//! A published value that skips only a marker, which can hold nothing.
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default)]
struct Mainnet;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Status {
    term: u32,
    #[serde(skip)]
    _network: Mainnet,
}

struct Publisher;

impl Node for Publisher {
    type Config = ();
    type Command = ();
    type Event = ();
    fn boot((): &(), cx: &mut Context<()>) -> Self {
        cx.publish("status", &Status { term: 3, _network: Mainnet });
        Self
    }
    fn on_command(&mut self, _: &mut Context<()>, (): ()) {}
    fn on_datagram(&mut self, _: &mut Context<()>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn t(sim: &mut Sim<Publisher>) -> Outcome {
    sim.start("ada", ());
    sim.always("the term", published("status", |it: &Status| it.term == 3)).during(secs(1))
}
