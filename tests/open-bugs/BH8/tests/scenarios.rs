//! Correct readers and writers of a DashMap, in a node that exits when it is told to.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::Arc;
use std::thread;

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        drop(way);
        let map = Arc::new(dashmap::DashMap::<u8, u8>::from_iter([(1, 1)]));
        let nap = move || {
            link.emit(&());
            thread::sleep(millis(3))
        };
        for reads in [true, true, true, false, false] {
            let map = map.clone();
            thread::spawn(move || {
                loop {
                    if reads {
                        let _held = map.get(&1);
                        nap()
                    } else {
                        let _held = map.get_mut(&1);
                        nap()
                    }
                    nap()
                }
            });
        }
        link.blocking_command();
        std::process::exit(0);
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.allow_exits(None);
    let ada = sim.start("ada", way.clone());
    if way.contains("stalls") {
        sim.allow(Faults::PREEMPT);
    }
    if way.contains("exits") {
        sim.command_within(ada, (), millis(0)..millis(200));
    }
    sim.run_for(millis(200))
}
