//! Correct nodes that do not pass.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

struct Worker;

impl BlockingNode for Worker {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(job: String, link: Link<Blocking<Self>>) {
        link.blocking_command();
        match job.as_str() {
            "spins" => {
                static IS_READY: AtomicBool = AtomicBool::new(false);
                std::thread::spawn(|| IS_READY.store(true, SeqCst));
                while !IS_READY.load(SeqCst) {}
            }
            _ => {}
        }
        link.blocking_command();
        link.emit(&());
    }
}

#[seedbed::scenario(params(job = "nothing"), wall_limit = secs(2))]
fn works(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    let job = sim.param("job")?;
    let ada = sim.start("ada", job);
    sim.command(ada, ());
    sim.run_for(millis(100))?;
    sim.pause(ada);
    sim.run_for(millis(100))?;
    sim.resume(ada);
    sim.command(ada, ());
    sim.wait(event!(())).within(secs(5)).map(drop)
}

/// Holds a lock that another thread wants, and waits for an idle thread in a scope or by its handle.
struct Holder;

impl BlockingNode for Holder {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(is_scoped: bool, _: Link<Blocking<Self>>) {
        static GATE: std::sync::Mutex<()> = std::sync::Mutex::new(());
        fn idle() {
            loop {
                std::thread::park();
            }
        }
        let _closed = GATE.lock();
        std::thread::spawn(|| drop(GATE.lock()));
        match is_scoped {
            true => std::thread::scope(|scope| _ = scope.spawn(idle)),
            false => std::thread::spawn(idle).join().unwrap(),
        }
    }
}

#[seedbed::scenario(params(scope = false))]
fn idles(sim: &mut Sim<Blocking<Holder>>) -> Outcome {
    let is_scoped = sim.param("scope")?;
    sim.start("ada", is_scoped);
    sim.run_for(secs(1))
}
