//! A duplicate leaves an entry behind, which is noticed when entries expire after 40 s. The edits shorten the scenario and change a value.
use seedbed::prelude::*;
use std::net::SocketAddr;

const SECONDS: u64 = 60;
const VERSION: u8 = 1;

kinds! { Ask }

struct Table { entries: u8, panics: bool }
impl Node for Table {
    type Config = bool;
    type Command = SocketAddr;
    type Event = bool;
    fn boot(&panics: &bool, cx: &mut Context<bool>) -> Self {
        cx.publish("version", &VERSION);
        cx.set_timer(secs(40), 0);
        Self { entries: 0, panics }
    }
    fn on_command(&mut self, cx: &mut Context<bool>, peer: SocketAddr) { cx.send(peer, b"?", Ask); }
    fn on_datagram(&mut self, cx: &mut Context<bool>, _: SocketAddr, _: &[u8]) {
        self.entries += 1;
        cx.emit(&true);
    }
    fn on_timer(&mut self, cx: &mut Context<bool>, _: u64) {
        if self.entries > 1 {
            assert!(!self.panics, "an entry is left behind");
            cx.emit(&false);
        }
    }
}

/// Faults for a while, then calm, and then the network must still work.
fn soak(sim: &mut Sim<Table>, panics: bool) -> Outcome {
    let (ada, bob) = (sim.start("ada", panics), sim.start("bob", panics));
    sim.command(ada, sim.view().address(bob));
    for _ in 0..SECONDS {
        sim.check("ada is up", sim.view().is_up(ada))?;
        sim.run_for(secs(1))?;
    }
    sim.calm();
    if sim.param("probe")? {
        sim.command(bob, sim.view().address(ada));
        sim.wait(event!(true).on(ada)).within(secs(1))?;
    }
    Ok(())
}
#[seedbed::test(seeds = 20, faults = [duplicate], params(probe = true))]
fn window(sim: &mut Sim<Table>) -> Outcome {
    sim.never("an entry is left behind", event!(false)).over(..);
    soak(sim, false)
}
#[seedbed::test(seeds = 20, faults = [duplicate], params(probe = true))]
fn panic(sim: &mut Sim<Table>) -> Outcome {
    sim.never("an entry is left behind", event!(false)).over(..secs(1));
    soak(sim, true)
}
