use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{sync::mpsc, thread};

static IS_SAVED: AtomicBool = AtomicBool::new(false);
struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(then: String, link: Link<Blocking<Self>>) {
        let ((orders, inbox), (done, answers)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            for () in inbox {
                while !IS_SAVED.load(SeqCst) {
                    thread::yield_now();
                }
                done.send(()).unwrap();
            }
        });
        link.blocking_command();
        orders.send(()).unwrap();
        thread::sleep(millis(5));
        IS_SAVED.store(true, SeqCst);
        answers.recv().unwrap();
        match then.parse() {
            Ok(0) => {}
            Ok(time) => thread::sleep(millis(time)),
            Err(_) => link.blocking_command(),
        }
        std::process::exit(0)
    }
}

#[seedbed::scenario(params(then = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let then = sim.param("then")?;
    sim.allow_exits(None);
    let ada = sim.start("ada", then);
    sim.run_for(millis(100))?;
    sim.command(ada, ());
    sim.run_for(millis(100))?;
    sim.command(ada, ());
    sim.run_for(secs(15))
}
