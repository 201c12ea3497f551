//! The classic mistake after a failed sync: the next process reads the record, syncs, and takes it for durable.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup};
use std::fs::{self, File};
use std::io::Write;

const JOURNAL: &str = "/var/lib/journal";

struct Store;

impl BlockingNode for Store {
    type Config = bool;
    type Command = ();
    /// Whether the record is saved.
    type Event = bool;

    fn main(logs: bool, link: Link<Blocking<Self>>) {
        loop {
            link.blocking_command();
            let mut journal = File::options().append(true).open(JOURNAL).unwrap();
            // The bug: a record that can be read may be one that a sync has given up on.
            if fs::read(JOURNAL).unwrap().is_empty() {
                journal.write_all(b"record").unwrap();
            }
            let is_saved = journal.sync_all().is_ok();
            link.emit(&is_saved);
            if logs && !is_saved {
                fs::write("/tmp/log", "the sync failed").unwrap();
            }
        }
    }
}

#[seedbed::scenario(params(logs = true))]
fn retry(sim: &mut Sim<Blocking<Store>>) -> Outcome {
    let logs = sim.param("logs")?;
    let ada = sim.start_with("ada", logs, Setup::new().file(JOURNAL, ""));
    sim.fail_syncs(ada, millis(10));
    sim.command(ada, ());
    sim.wait(event!(false)).within(secs(1))?;
    sim.kill(ada);
    sim.run_for(secs(1))?;
    sim.restart(ada);
    sim.command(ada, ());
    sim.wait(event!(true)).within(secs(1))?;
    sim.crash(ada);
    sim.check_eq("a saved record stays", sim.read_file(ada, JOURNAL), Some(b"record".to_vec()))
}
