//! Workers of one function. Those with a job do it under the lock at each tick. The last has none, and polls for ever.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::{sync::Mutex, thread, time::Instant};

static HAS_JOB: Mutex<[bool; 3]> = Mutex::new([true, true, false]);

#[inline(never)]
fn has_worked(me: usize) -> bool {
    let has_job = HAS_JOB.lock().unwrap();
    if has_job[me] {
        thread::sleep(millis(2));
    }
    has_job[me]
}

struct Server;

impl BlockingNode for Server {
    type Config = usize;
    type Command = ();
    type Event = ();

    fn main(workers: usize, link: Link<Blocking<Self>>) {
        let start = Instant::now();
        for me in 3 - workers..3 {
            thread::spawn(move || loop {
                let round: &dyn Fn() = &|| match has_worked(me) {
                    true => thread::sleep(millis(50 - start.elapsed().as_millis() as u64 % 50)),
                    false => thread::yield_now(),
                };
                std::hint::black_box(round)();
            });
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(workers = 3))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let workers: usize = sim.param("workers")?;
    sim.start("ada", workers);
    sim.run_for(millis(620))
}
