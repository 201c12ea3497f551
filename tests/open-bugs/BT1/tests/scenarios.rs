use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::{sync::Mutex, thread, time::Instant};

static LOCK: Mutex<()> = Mutex::new(());
struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        // The bug.
        thread::spawn(|| loop {
            drop(LOCK.lock());
            thread::yield_now();
        });
        thread::spawn(move || loop {
            drop((LOCK.lock(), thread::sleep(millis(20))));
            let start = Instant::now();
            match &*way {
                "sleeps" => thread::sleep(millis(3)),
                "yields" => (0..50).for_each(|_| thread::yield_now()),
                "works" => while start.elapsed() < millis(1) { thread::yield_now() },
                _ => while start.elapsed() < millis(50) { thread::yield_now() },
            }
        });
        link.blocking_command();
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way = sim.param("way")?;
    sim.start("ada", way);
    sim.run_for(millis(600))
}
