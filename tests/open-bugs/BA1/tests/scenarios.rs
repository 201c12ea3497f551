//! A node that forgets to sync a directory, and then does something correct in another one.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::fs::{self, File};
use std::io::Result;

fn sync(path: &str) -> Result<()> {
    File::open(path)?.sync_all()
}

fn save(path: &str) -> Result<()> {
    fs::write(path, "x")?;
    sync(path)
}

/// Writes a file at `staged`, and moves it into `directory`, with every sync that this needs.
fn install(staged: &str, directory: &str) -> Result<()> {
    save(staged)?;
    fs::rename(staged, format!("{directory}/peers"))?;
    sync(directory)
}

fn work(bug: &str, across: bool) -> Result<()> {
    if bug == "rename" {
        fs::create_dir("/var/lib/snapshot.new")?;
        save("/var/lib/snapshot.new/state")?;
        sync("/var/lib/snapshot.new")?;
        fs::rename("/var/lib/snapshot.new", "/var/lib/snapshot")?; // The bug: /var/lib is never synced.
        install(if across { "/tmp/peers.new" } else { "/home/node/peers.new" }, "/home/node")
    } else {
        fs::create_dir("/var/lib/staging")?;
        save("/home/node/key")?; // The bug: /home/node is never synced.
        fs::create_dir("/var/lib/db")?;
        install(if across { "/var/lib/staging/peers.new" } else { "/var/lib/db/peers.new" }, "/var/lib/db")?;
        sync("/var/lib")
    }
}

struct Store;

impl BlockingNode for Store {
    type Config = ();
    type Command = (String, bool);
    type Event = ();

    fn main(_: (), link: Link<Blocking<Self>>) {
        loop {
            let (bug, across) = link.blocking_command();
            link.emit(&work(&bug, across).unwrap());
        }
    }
}

#[seedbed::scenario(params(bug = "rename", across = true))]
fn saved(sim: &mut Sim<Blocking<Store>>) -> Outcome {
    let (bug, across): (String, bool) = (sim.param("bug")?, sim.param("across")?);
    let path = if bug == "rename" { "/var/lib/snapshot/state" } else { "/home/node/key" };
    let ada = sim.start("ada", ());
    sim.command(ada, (bug, across));
    sim.wait(event!(())).within(secs(1))?;
    sim.crash(ada);
    sim.check("what was saved is there", sim.read_file(ada, path).is_some())
}
