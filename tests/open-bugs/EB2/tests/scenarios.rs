use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, TryRecvError};
use std::thread;

static STOP: AtomicBool = AtomicBool::new(false);

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        let (jobs, inbox) = mpsc::channel::<()>();
        thread::spawn(move || {
            while !STOP.load(SeqCst) {
                assert!(inbox.try_recv() != Err(TryRecvError::Disconnected));
                thread::yield_now();
            }
        });
        link.blocking_command();
        match way.as_str() {
            "flag" => STOP.store(true, SeqCst),
            "panic" => drop(jobs),
            _ => {}
        }
        std::process::exit(0)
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
