//! K4's edit, a greeting before an unlabelled question, in a run that goes on for `beats` datagrams before it is judged.
use seedbed::prelude::*;
use std::net::SocketAddr;

kinds! { Beat }

/// The bug: a duplicated deposit is counted twice.
struct Bank {
    greets: bool,
    balance: u8,
    peer: Option<SocketAddr>,
}

impl Node for Bank {
    type Config = bool;
    type Command = Option<SocketAddr>;
    type Event = u8;
    fn boot(&greets: &bool, _: &mut Context<u8>) -> Self {
        Self { greets, balance: 0, peer: None }
    }
    fn on_command(&mut self, cx: &mut Context<u8>, peer: Option<SocketAddr>) {
        let Some(peer) = peer else { return cx.emit(&self.balance) };
        if self.greets {
            cx.send(peer, b"hi", Label::NONE);
        }
        cx.send(peer, b"deposit", Label::NONE);
        self.peer = Some(peer);
        cx.set_timer(millis(10), 0);
    }
    fn on_timer(&mut self, cx: &mut Context<u8>, _: u64) {
        cx.send(self.peer.unwrap(), b"b", Beat);
        cx.set_timer(millis(10), 0);
    }
    fn on_datagram(&mut self, _: &mut Context<u8>, _: SocketAddr, payload: &[u8]) {
        self.balance += u8::from(payload == b"deposit");
    }
}

#[seedbed::scenario(faults = [duplicate], params(greets = false, beats = 2000))]
fn far(sim: &mut Sim<Bank>) -> Outcome {
    let (greets, beats): (bool, u64) = (sim.param("greets")?, sim.param("beats")?);
    let (ada, bob) = (sim.start("ada", greets), sim.start("bob", greets));
    sim.command(ada, Some(sim.view().address(bob)));
    sim.run_for(millis(10 * beats))?;
    sim.command(bob, None);
    let balance = sim.wait(event!(_).on(bob)).within(secs(1))?.event;
    sim.check_eq("balance", balance, 1)
}
