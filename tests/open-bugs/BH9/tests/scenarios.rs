//! A pool whose workers share a receiver gets a job of 15,000 calls every 20 ms.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        let (jobs, queue) = mpsc::channel::<()>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..if way == "one" { 1 } else { 4 } {
            let queue = queue.clone();
            thread::spawn(move || {
                loop {
                    queue.lock().unwrap().recv().unwrap();
                    link.emit(&());
                    for _ in 0..15_000 {
                        std::hint::black_box(std::time::Instant::now());
                    }
                }
            });
        }
        loop {
            jobs.send(()).unwrap();
            thread::sleep(millis(20));
        }
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.start("ada", way);
    sim.run_for(millis(195))
}
