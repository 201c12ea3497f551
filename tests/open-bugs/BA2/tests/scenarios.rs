//! A node appends a record, and exits if the sync fails. The power is then cut.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup, exited};
use std::fs::File;
use std::io::Write;

struct Store;

impl BlockingNode for Store {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(logs: bool, link: Link<Blocking<Self>>) {
        link.blocking_command();
        let mut journal = File::options().append(true).open("/var/lib/journal").unwrap();
        journal.write_all(b"new").unwrap();
        if journal.sync_all().is_err() {
            if logs {
                std::fs::write("/tmp/log", "the sync failed").unwrap();
            }
            std::process::exit(1);
        }
    }
}

#[seedbed::scenario(params(logs = false))]
fn power_cut(sim: &mut Sim<Blocking<Store>>) -> Outcome {
    let logs = sim.param("logs")?;
    sim.allow_exits(None);
    let ada = sim.start_with("ada", logs, Setup::new().file("/var/lib/journal", "old"));
    sim.fail_syncs(ada, secs(1));
    sim.command(ada, ());
    assert_eq!(sim.wait(exited(ada)).within(secs(1))?, seedbed::Exit::Status(1));
    sim.crash(ada);
    sim.restart(ada);
    sim.check_eq("the failed bytes are gone", sim.read_file(ada, "/var/lib/journal"), Some(b"old".to_vec()))
}
