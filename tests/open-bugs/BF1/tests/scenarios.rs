use std::net::SocketAddr;

use seedbed::prelude::*;

kinds! { Ask, Part }

/// The bug. Retries and duplicates both bring it on.
const COUNTS_TWICE: bool = true;
/// Half of its fix, which leaves it open to duplicates.
const RENUMBERS: bool = false;
/// Another bug, which needs a restart.
const ERRS_AFTER_RESTART: bool = true;

/// Adds up the two parts of a reply, and asks again while it lacks one.
struct Adder {
    offset: u8,
    peer: Option<SocketAddr>,
    request: u8,
    parts: Vec<u8>,
}

impl Adder {
    fn ask(&mut self, cx: &mut Context<u8>) {
        if RENUMBERS {
            self.request += 1;
            self.parts.clear();
        }
        cx.send(self.peer.unwrap(), &[self.request], Ask);
        cx.set_timer(millis(300), 0);
    }
}

impl Node for Adder {
    type Config = ();
    type Command = SocketAddr;
    type Event = u8;

    fn boot(_: &(), cx: &mut Context<u8>) -> Self {
        let [draw] = cx.random();
        let offset = u8::from(ERRS_AFTER_RESTART && cx.now() > VirtualTime::ZERO && draw < 16);
        Self { offset, peer: None, request: 0, parts: Vec::new() }
    }

    fn on_command(&mut self, cx: &mut Context<u8>, peer: SocketAddr) {
        self.peer = Some(peer);
        self.ask(cx);
    }

    fn on_timer(&mut self, cx: &mut Context<u8>, _: u64) {
        if self.parts.len() < 2 {
            self.ask(cx);
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<u8>, from: SocketAddr, payload: &[u8]) {
        match *payload {
            [request] => (1..=2).for_each(|it| cx.send(from, &[request, it + self.offset], Label::new(Part).part(it, 2))),
            [request, part] if self.peer.is_some() && request == self.request && self.parts.len() < 2 => {
                self.parts.extend((COUNTS_TWICE || !self.parts.contains(&part)).then_some(part));
                if self.parts.len() == 2 {
                    cx.emit(&self.parts.iter().sum());
                }
            }
            _ => {}
        }
    }
}

#[seedbed::scenario(faults = [drop, duplicate, restart])]
fn adds(sim: &mut Sim<Adder>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.never("a wrong sum", event!(sum if *sum != 3)).over(..);
    sim.run_for(secs(3))?;
    sim.command(ada, sim.view().address(bob));
    sim.run_for(secs(2))
}
