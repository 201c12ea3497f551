//! A thread loops for ever, and the node exits when it is told to.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::thread;

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        let spins = way.contains("spins");
        thread::spawn(move || {
            loop {
                if spins {
                    std::hint::black_box(std::time::Instant::now());
                } else {
                    thread::yield_now()
                }
            }
        });
        link.blocking_command();
        std::process::exit(0);
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.allow_exits(None);
    let ada = sim.start("ada", way.clone());
    sim.run_for(secs(if way.contains("spins") { 5 } else { 30 }))?;
    if way.contains("killed") {
        sim.kill(ada)
    } else {
        sim.command(ada, ())
    }
    sim.run_for(millis(10))
}
