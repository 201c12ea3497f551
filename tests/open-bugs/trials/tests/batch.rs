use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

const JOBS: u64 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Event { Done(u64) }

/// Does its jobs in turn, one a second. The bug: it panics at the fourth.
struct Worker(u64);
impl Node for Worker {
    type Config = ();
    type Command = ();
    type Event = Event;
    fn boot((): &(), _: &mut Context<Event>) -> Self { Self(0) }
    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
    fn on_command(&mut self, cx: &mut Context<Event>, (): ()) { self.0 += 1; cx.set_timer(secs(self.0), self.0); }
    fn on_timer(&mut self, cx: &mut Context<Event>, job: u64) {
        assert!(job < 4, "the ring of jobs overflowed");
        cx.emit(&Event::Done(job));
    }
}
fn batch(sim: &mut Sim<Worker>, pause: u64) -> Outcome {
    let ada = sim.start("ada", ());
    if pause > 0 { sim.run_for(secs(pause))?; }
    (0..JOBS).for_each(|_| sim.command(ada, ()));
    sim.wait(event!(Event::Done(job) if *job == JOBS)).named("all are done").within(secs(10)).map(drop)
}
#[seedbed::test(seeds = 1)]
fn batch_at_once(sim: &mut Sim<Worker>) -> Outcome { batch(sim, 0) }
#[seedbed::test(seeds = 1)]
fn batch_later(sim: &mut Sim<Worker>) -> Outcome { batch(sim, 1) }

