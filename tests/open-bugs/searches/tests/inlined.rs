//! Two plain functions, each with an `assert_eq!`. `bug=3` and `bug=4` are the same with `#[inline(never)]`.
use seedbed::prelude::*;
use std::net::SocketAddr;

#[derive(Default)]
struct Peer {
    table: Option<u8>,
    store: Option<u8>,
}

impl Peer {
    fn evict(&self) {
        assert_eq!(self.table, Some(1));
    }
    fn compact(&self) {
        assert_eq!(self.store, Some(2));
    }
    #[inline(never)]
    fn evict_apart(&self) {
        assert_eq!(self.table, Some(1));
    }
    #[inline(never)]
    fn compact_apart(&self) {
        assert_eq!(self.store, Some(2));
    }
}

impl Node for Peer {
    type Config = ();
    type Command = u8;
    type Event = u8;
    fn boot(_: &(), _: &mut Context<u8>) -> Self {
        Self::default()
    }
    fn on_datagram(&mut self, _: &mut Context<u8>, _: SocketAddr, payload: &[u8]) {
        (self.table, self.store) = (payload.first().copied(), payload.last().copied());
    }
    fn on_command(&mut self, cx: &mut Context<u8>, bug: u8) {
        match bug {
            1 => self.evict(),
            2 => self.compact(),
            3 => self.evict_apart(),
            _ => self.compact_apart(),
        }
        cx.emit(&bug);
    }
}

#[seedbed::scenario(params(bug = 1u8))]
fn t(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bug) = (sim.start("ada", ()), sim.param("bug")?);
    sim.command(ada, bug);
    sim.run_for(secs(1))
}
