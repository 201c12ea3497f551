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

struct Ticketing(std::rc::Rc<std::cell::RefCell<Vec<Vec<u8>>>>);

impl seedbed::Monitor<()> for Ticketing {
    fn observe(&mut self, _: &seedbed::Seen<'_, ()>, _: &mut seedbed::Review<'_>) {
        self.0.borrow_mut().push(vec![0; 40]);
    }
}

/// Uses the address of what a monitor has allocated as a delay, and then fails on purpose.
#[seedbed::scenario(faults = [restart])]
fn monitor_address(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    sim.start("ada", "nothing".into());
    sim.run_for(secs(10))?;
    let tickets = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    sim.monitor(Ticketing(tickets.clone()));
    sim.start("bob", "nothing".into());
    let id = tickets.borrow()[0].as_ptr().addr() as u64;
    sim.run_for(std::time::Duration::from_nanos(id % 1_000_000))?;
    sim.check("it fails", false)
}

/// Yields for five seconds in its first boot.
struct Yielder;

impl seedbed::TokioNode for Yielder {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), link: Link<Self>) {
        while link.now() < seedbed::VirtualTime::ZERO + secs(5) {
            tokio::task::yield_now().await;
        }
        std::future::pending().await
    }
}

#[seedbed::scenario(params(after = 1000))]
fn killed(sim: &mut Sim<seedbed::Tokio<Yielder>>) -> Outcome {
    let (ada, after) = (sim.start("ada", ()), sim.param("after")?);
    sim.run_for(millis(after))?;
    sim.crash(ada);
    sim.run_for(secs(1))
}
