//! The scenario replaces a file while the node is paused just before it writes that file.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup};
use std::fs::{self, File};

const STATE: &str = "/var/lib/state";

struct Store;

impl BlockingNode for Store {
    type Config = ();
    type Command = ();
    /// Whether it has saved, or is about to.
    type Event = bool;

    fn main(_: (), link: Link<Blocking<Self>>) {
        std::thread::sleep(millis(1));
        link.emit(&false);
        fs::write(STATE, "node's").unwrap();
        File::open(STATE).unwrap().sync_all().unwrap();
        link.emit(&true);
        link.blocking_command();
    }
}

#[seedbed::scenario(params(at_event = true))]
fn replaced(sim: &mut Sim<Blocking<Store>>) -> Outcome {
    let ada = sim.start_with("ada", (), Setup::new().file(STATE, "old"));
    if sim.param("at_event")? {
        sim.wait(event!(false)).within(secs(1))?;
    }
    sim.pause(ada);
    sim.write_file(ada, STATE, "scenario's");
    sim.resume(ada);
    sim.wait(event!(true)).within(secs(1))?;
    let synced = sim.read_file(ada, STATE).map(String::from_utf8);
    sim.crash(ada);
    sim.check_eq("a crash keeps a synced file", sim.read_file(ada, STATE).map(String::from_utf8), synced)
}
