use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::{sync::mpsc, thread};

struct Server;

impl BlockingNode for Server {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        for _ in 0..3 {
            let (jobs, inbox) = mpsc::channel();
            thread::spawn(move || while jobs.send(()).is_ok() { thread::sleep(millis(7)) });
            thread::spawn(move || inbox.iter().for_each(|()| (0..40).for_each(|_| thread::yield_now())));
        }
        link.blocking_command();
        std::process::exit(0)
    }
}

#[seedbed::scenario(params(exits = true))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let exits = sim.param("exits")?;
    sim.allow_exits(None);
    let ada = sim.start("ada", ());
    for _ in 0..150 {
        sim.run_for(millis(590))?;
        if exits { sim.command(ada, ()) } else { sim.kill(ada) }
        sim.run_for(millis(20))?;
        sim.restart(ada);
    }
    Ok(())
}
