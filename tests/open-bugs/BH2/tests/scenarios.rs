//! A worker polls a flag that is never set. Another thread sometimes sleeps while it holds a lock.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::Mutex;
use std::thread;

static DONE: Mutex<bool> = Mutex::new(false);
static OTHER: Mutex<bool> = Mutex::new(false);

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        let (spins, lock) = (way.contains("spins"), if way.contains("apart") { &OTHER } else { &DONE });
        thread::spawn(move || {
            while !*DONE.lock().unwrap() {
                if spins {
                    std::hint::black_box(std::time::Instant::now());
                } else {
                    thread::yield_now()
                }
            }
        });
        thread::spawn(move || {
            loop {
                thread::sleep(if spins { secs(5) } else { millis(100) });
                let _held = lock.lock();
                thread::sleep(millis(2));
            }
        });
        link.blocking_command();
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    let length = if way.contains("spins") { millis(1010) } else { millis(30_010) };
    sim.start("ada", way);
    sim.run_for(length)
}
