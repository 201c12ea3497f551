//! Nodes that promise what they have stored. Each has a planted bug, which a crash must expose.

use std::fs::{self, File};
use std::io::Write;

use redb::{Database, Durability, ReadableDatabase, TableDefinition};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use seedbed_format::log::{Filter, What};
use seedbed_format::{Attempt, Choices, Run};
use serde::{Deserialize, Serialize};

use crate::fixture::{run, runner};

type Fallible<T> = Result<T, Box<dyn std::error::Error>>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Store {
    /// A file that is replaced by renaming another. The bug is not to sync the directory.
    Renamed,
    /// A redb database. The bug is to commit without durability.
    Database,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Report {
    /// The count that the boot found.
    Found(u64),
    /// This count is on the disk for good.
    Saved(u64),
}

/// Counts upwards, and saves each count.
struct Counter;

impl TokioNode for Counter {
    type Config = (Store, bool);
    type Command = ();
    type Event = Report;

    async fn run((store, fixed): Self::Config, link: Link<Self>) {
        let database = matches!(store, Store::Database).then(|| open_database().unwrap());
        let found = database.as_ref().map_or_else(read_file, read_database).unwrap();
        link.emit(&Report::Found(found));
        for count in found + 1.. {
            match &database {
                Some(database) => commit(database, count, fixed).unwrap(),
                None => replace_file(count, fixed).unwrap(),
            }
            link.emit(&Report::Saved(count));
            tokio::time::sleep(millis(10)).await;
        }
    }
}

fn read_file() -> Fallible<u64> {
    Ok(if fs::exists("/count")? { fs::read_to_string("/count")?.parse()? } else { 0 })
}

fn replace_file(count: u64, syncs_directory: bool) -> Fallible<()> {
    let mut draft = File::create("/count.new")?;
    write!(draft, "{count}")?;
    draft.sync_all()?;
    fs::rename("/count.new", "/count")?;
    if syncs_directory {
        File::open("/")?.sync_all()?;
    }
    Ok(())
}

const COUNTS: TableDefinition<u64, u64> = TableDefinition::new("counts");
/// How many of the latest counts the database holds.
const KEPT_COUNTS: u64 = 200;

/// redb leaves it to its user to make a new database's name durable, and cannot open one whose creation was cut short.
fn open_database() -> Fallible<Database> {
    if !fs::exists("/counts.redb")? {
        File::create("/counts.new")?;
        commit(&Database::create("/counts.new")?, 0, true)?;
        fs::rename("/counts.new", "/counts.redb")?;
    }
    File::open("/")?.sync_all()?;
    Ok(Database::open("/counts.redb")?)
}

fn read_database(database: &Database) -> Fallible<u64> {
    let table = database.begin_read()?.open_table(COUNTS)?;
    let counts = table.range(0..)?.map(|row| Ok(row?.1.value())).collect::<Fallible<Vec<_>>>()?;
    let latest = counts.iter().copied().max().unwrap_or(0);
    assert_eq!(counts.len() as u64, KEPT_COUNTS.min(latest + 1), "a commit before {latest} is missing");
    Ok(latest)
}

fn commit(database: &Database, count: u64, is_durable: bool) -> Fallible<()> {
    let mut transaction = database.begin_write()?;
    transaction.set_durability(if is_durable { Durability::Immediate } else { Durability::None })?;
    transaction.open_table(COUNTS)?.insert(count % KEPT_COUNTS, count)?;
    Ok(transaction.commit()?)
}

#[seedbed::scenario(faults = [restart], params(store = "renamed", fixed = true, kills = false))]
fn counter(sim: &mut Sim<Tokio<Counter>>) -> Outcome {
    let store = if sim.param::<String>("store")? == "redb" { Store::Database } else { Store::Renamed };
    if sim.param("kills")? {
        sim.allow(Faults::KILL);
    }
    let fixed = sim.param("fixed")?;
    let ada = sim.start("ada", (store, fixed));
    sim.keep_restarting(&[ada], millis(5)..millis(200), secs(4));
    let mut saved = 0;
    while sim.now() < VirtualTime::ZERO + secs(4) {
        match sim.wait(event!(_)).within(secs(60))?.event {
            Report::Saved(count) => saved = count,
            Report::Found(count) => sim.check("no saved count is lost", count >= saved)?,
        }
    }
    Ok(())
}

fn counting(store: &str, fixed: &str, kills: &str, seed: u64) -> Run {
    Run { seed, ..run("counter", &[("store", store), ("fixed", fixed), ("kills", kills)]) }
}

#[test]
fn a_rename_without_a_sync_of_its_directory_is_caught_shrunk_and_told() {
    let (mut runner, run) = (runner(), counting("renamed", "false", "false", 1));
    let trace = runner.run(&run).unwrap().trace;
    let shrunk = &trace.artifact().unwrap().shrunk;
    assert_eq!((&*shrunk.failure.check, shrunk.schedule.decisions()), ("no saved count is lost", 1));

    let choices = Choices::Recorded(shrunk.schedule.whole().unwrap().clone());
    let mut lost = Vec::new();
    let attempt = Attempt { log: Some(Filter::default()), ..Attempt::new(run, choices) };
    let ending = runner.attempt(&attempt, |entry| {
        if let What::Kept { lost: names, .. } = entry.what {
            lost.extend(names);
        }
    });
    assert!(ending.is_ok() && lost.contains(&"/ (rename count.new to count)".into()), "{lost:?}");
}

#[test]
fn a_database_without_durability_is_caught_and_shrunk() {
    let trace = runner().run(&counting("redb", "false", "false", 1)).unwrap().trace;
    let shrunk = &trace.artifact().unwrap().shrunk;
    assert_eq!((&*shrunk.failure.check, shrunk.schedule.decisions()), ("no saved count is lost", 1));
}

#[test]
fn once_fixed_neither_loses_a_count() {
    let mut runner = runner();
    for (store, kills) in [("renamed", "false"), ("renamed", "true"), ("redb", "false"), ("redb", "true")] {
        for seed in 0..5 {
            let verdict = runner.run(&counting(store, "true", kills, seed)).unwrap().verdict;
            assert_eq!(
                verdict.outcome.to_string(),
                "pass",
                "{store} with seed {seed}: {:?}",
                verdict.failures
            );
        }
    }
}
