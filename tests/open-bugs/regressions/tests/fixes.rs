//! Ordinary bugs, each with its real fix behind `fixed`.
use seedbed::prelude::*;
use std::net::SocketAddr;

kinds! { Ask, Answer }

/// The bug: it announces a record and its index without waiting for them in order.
struct Store(String);

impl Node for Store {
    type Config = String;
    type Command = ();
    type Event = bool;
    fn boot(fix: &String, cx: &mut Context<bool>) -> Self {
        let is_sound = cx.read("index").is_none() || cx.read("record").is_some();
        cx.emit(&is_sound);
        Self(fix.clone())
    }
    fn on_command(&mut self, cx: &mut Context<bool>, (): ()) {
        cx.write("record", b"r");
        if self.0 == "none" {
            cx.write("index", b"i");
        }
        cx.sync(0);
    }
    fn on_synced(&mut self, cx: &mut Context<bool>, token: u64) {
        if token == 0 && self.0 != "none" {
            cx.write("index", b"i");
            cx.sync(1);
        }
    }
    fn on_datagram(&mut self, _: &mut Context<bool>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(params(fix = "none"))]
fn ordered_writes(sim: &mut Sim<Store>) -> Outcome {
    let fix = sim.param("fix")?;
    let ada = sim.start("ada", fix);
    sim.command(ada, ());
    sim.restart(ada);
    sim.never("an index without its record", event!(false)).during(secs(1))
}

/// The bug: it never asks again.
struct Asker(bool, Option<SocketAddr>);

impl Node for Asker {
    type Config = bool;
    type Command = SocketAddr;
    type Event = ();
    fn boot(&retries: &bool, _: &mut Context<()>) -> Self {
        Self(retries, None)
    }
    fn on_command(&mut self, cx: &mut Context<()>, peer: SocketAddr) {
        self.1 = Some(peer);
        self.on_timer(cx, 0);
    }
    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        let Some(peer) = self.1 else { return };
        cx.send(peer, b"?", Ask);
        if self.0 {
            cx.set_timer(millis(300), 0);
        }
    }
    fn on_datagram(&mut self, cx: &mut Context<()>, from: SocketAddr, payload: &[u8]) {
        if payload == b"?" {
            cx.send(from, b"!", Answer);
        } else if self.1.take().is_some() {
            cx.emit(&());
        }
    }
}

#[seedbed::test(faults = [drop], params(fix = "none"))]
fn retry(sim: &mut Sim<Asker>) -> Outcome {
    let retries = sim.param::<String>("fix")? != "none";
    let (ada, bob) = (sim.start("ada", retries), sim.start("bob", retries));
    sim.command(ada, sim.view().address(bob));
    sim.wait(event!(())).within(secs(60)).map(drop)
}

/// The bug: an id that begins with `bits` zero bits is taken for no id.
struct Minter;

impl Node for Minter {
    type Config = (bool, u32);
    type Command = ();
    type Event = bool;
    fn boot(&(fixed, bits): &(bool, u32), cx: &mut Context<bool>) -> Self {
        let id = u32::from_le_bytes(cx.random::<4>());
        cx.emit(&(fixed || id.leading_zeros() < bits));
        Self
    }
    fn on_datagram(&mut self, _: &mut Context<bool>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(fix = "none", bits = 11))]
fn rare_id(sim: &mut Sim<Minter>) -> Outcome {
    let config = (sim.param::<String>("fix")? != "none", sim.param("bits")?);
    sim.start("ada", config);
    sim.never("no id", event!(false)).during(secs(1))
}
