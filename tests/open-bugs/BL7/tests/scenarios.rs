//! A thread polls the node's state for ever. On a command, `main` saves that state and exits.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::{sync::Mutex, thread};

static JOBS: Mutex<Vec<u8>> = Mutex::new(Vec::new());

struct Server;

impl BlockingNode for Server {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(unlocks: bool, link: Link<Blocking<Self>>) {
        thread::spawn(|| loop {
            JOBS.lock().unwrap().pop();
            thread::yield_now();
        });
        link.blocking_command();
        let jobs = JOBS.lock().unwrap();
        std::fs::write("/tmp/jobs", &*jobs).unwrap();
        if unlocks {
            drop(jobs);
        }
        std::process::exit(0)
    }
}

#[seedbed::scenario(params(unlocks = false))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let unlocks: bool = sim.param("unlocks")?;
    sim.allow_exits(None);
    let ada = sim.start("ada", unlocks);
    sim.run_for(secs(3))?;
    sim.command(ada, ());
    sim.run_for(millis(100))
}
