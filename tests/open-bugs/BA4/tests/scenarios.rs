//! A node with no handler for SIGTERM. Its main thread commits, and another thread serves.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Faults, Link, Signal};
use std::io::Write;
use std::thread::{sleep, spawn};

struct Server;

impl BlockingNode for Server {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(syncs: bool, link: Link<Blocking<Self>>) {
        spawn(move || {
            loop {
                sleep(millis(1));
                link.emit(&());
            }
        });
        let mut journal = std::fs::File::create("/var/lib/journal").unwrap();
        loop {
            journal.write_all(b"record").unwrap();
            if syncs { journal.sync_all().unwrap() } else { sleep(millis(5)) }
        }
    }
}

#[seedbed::scenario(params(main = "syncs"))]
fn terminated(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let main: String = sim.param("main")?;
    if main == "stalls" {
        sim.allow(Faults::PREEMPT);
    }
    let ada = sim.start("ada", main == "syncs");
    sim.run_for(micros(500_500))?;
    sim.signal(ada, Signal::Terminate);
    sim.run_for(millis(2))?;
    sim.never("it serves after SIGTERM", event!(())).during(secs(3))
}
