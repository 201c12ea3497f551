use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        // A worker waits busily for 3 ms at its start, and then for jobs.
        let (_jobs, inbox) = mpsc::channel::<()>();
        thread::spawn(move || {
            let start = Instant::now();
            while way == "busy" && start.elapsed() < millis(3) {
                thread::yield_now();
            }
            inbox.recv()
        });
        let (blocks, queue) = mpsc::channel();
        thread::spawn(move || {
            while blocks.send(vec![1u8; 1 << 20]).is_ok() {
                thread::sleep(millis(1));
            }
        });
        thread::spawn(move || {
            queue.iter().take(50).count();
            std::process::exit(0)
        });
        loop {
            link.blocking_command();
        }
    }
}

#[seedbed::scenario(params(way = "", length = 50))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let (way, length) = (sim.param("way")?, sim.param("length")?);
    sim.allow_exits(None);
    let ada = sim.start("ada", way);
    sim.run_for(millis(length))?;
    sim.command(ada, ());
    sim.run_for(millis(600))
}
