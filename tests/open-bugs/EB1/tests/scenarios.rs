use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::{Mutex, mpsc};
use std::{process::exit, thread};

static LOCK: Mutex<u64> = Mutex::new(0);

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        thread::spawn(|| loop {
            *LOCK.lock().unwrap() += 1;
            thread::yield_now();
        });
        link.blocking_command();
        match way.as_str() {
            "ender" => {
                let _guard = LOCK.lock();
                exit(0)
            }
            "joiner" => {
                let _guard = LOCK.lock();
                thread::spawn(|| (thread::sleep(millis(1)), exit(0))).join().unwrap();
            }
            _ => {
                let (stopped, hears) = mpsc::channel();
                thread::spawn(move || {
                    let _guard = LOCK.lock();
                    stopped.send(()).unwrap();
                    loop {
                        thread::park();
                    }
                });
                hears.recv().unwrap();
                exit(0)
            }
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
