//! Races that an edit moves without fixing them.
use seedbed::prelude::*;
use seedbed_node::VirtualTime;
use std::net::SocketAddr;

const AFTER_MS: u64 = 3000;

kinds! { Beat }

/// Saves in two steps 20 ms apart, at one of its ticks, or on a timer.
struct Store { ticks: u64, way: u8 }
impl Node for Store {
    type Config = u8;
    type Command = ();
    type Event = ();
    fn boot(&way: &u8, cx: &mut Context<()>) -> Self {
        if cx.read("begun").is_some() && cx.read("done").is_none() { cx.emit(&()); }
        if cx.read("begun").is_none() && way > 0 { cx.set_timer(millis(20), 0); }
        cx.set_timer(millis(100), 1);
        let _: VirtualTime = cx.now();
        Self { ticks: 0, way }
    }
    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
    fn on_timer(&mut self, cx: &mut Context<()>, token: u64) {
        if token == 1 {
            (0..3).for_each(|to| cx.send(([127, 1, 0, to], 9000).into(), b"b", Beat));
            cx.set_timer(millis(100), 1);
            return;
        }
        self.ticks += 1;
        let _ = self.way;
        if self.ticks == AFTER_MS / 20 { cx.write("begun", b"x"); cx.sync(0); }
        if self.ticks == AFTER_MS / 20 + 1 { cx.write("done", b"x"); cx.sync(0); }
        cx.set_timer(millis(20), 0);
    }
}
#[seedbed::scenario(faults = [restart], params(nodes = 0))]
fn saves(sim: &mut Sim<Store>) -> Outcome {
    sim.start("ada", 1);
    (0..sim.param::<u32>("nodes")?).for_each(|n| _ = sim.start(&format!("n{n}"), 0));
    sim.never("half saved", event!(())).during(secs(8))
}
