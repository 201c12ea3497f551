//! Two threads add to one atomic. With `LOSES_UPDATES` set at compilation they use a load and a store, which only a build
//! with points between basic blocks can part.

use seedbed::{Blocking, BlockingNode, Link, prelude::*};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread;

struct Counts;
impl BlockingNode for Counts {
    type Config = ();
    type Command = ();
    type Event = u32;

    fn main(_: (), link: Link<Blocking<Self>>) {
        loop {
            link.blocking_command();
            let count = AtomicU32::new(0);
            let add = || match option_env!("LOSES_UPDATES") {
                Some(_) => count.store(count.load(SeqCst) + 1, SeqCst),
                None => _ = count.fetch_add(1, SeqCst),
            };
            thread::scope(|scope| [(); 2].map(|()| drop(scope.spawn(add))));
            link.emit(&count.into_inner());
        }
    }
}

#[seedbed::scenario(faults = [preempt])]
fn no_update_is_lost(sim: &mut Sim<Blocking<Counts>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.never("an update is lost", event!(1)).over(..);
    for _ in 0..50 {
        sim.command(ada, ());
        sim.run_for(millis(100))?;
    }
    Ok(())
}
