//! A store into a mapping needs space on the disk, as a write does.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use memmap2::{Advice, MmapMut};
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Exit, Link, Setup};

use crate::fixture::{attempt, run, runner};

/// At its command, stores into the first page of a file, which has space, and into the second, which may have none.
struct Storer;

impl BlockingNode for Storer {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        let file = File::options().read(true).write(true).open("/store").unwrap();
        file.set_len(8192).unwrap();
        // SAFETY: it takes no pointer.
        let allocate =
            |mode, at, length| assert_eq!(unsafe { libc::fallocate(file.as_raw_fd(), mode, at, length) }, 0);
        let punch = |at, length| allocate(libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE, at, length);
        match way.as_str() {
            "reserved" | "reserved-and-punched" | "half-punched" => allocate(0, 0, 8192),
            "reserved-beyond" => allocate(0, 8192, 4096),
            _ => {}
        }
        // SAFETY: nothing else changes the file's length.
        let map = || unsafe { MmapMut::map_mut(&file) }.unwrap();
        let mut early = (way != "mapped-late").then(map);
        match (way.as_str(), &mut early) {
            ("zeroed", Some(mapping)) => std::hint::black_box(&mut mapping[4096..]).fill(0),
            ("populated", Some(mapping)) => mapping.advise(Advice::PopulateWrite).unwrap(),
            ("punched" | "punched-and-reserved", Some(mapping)) => {
                std::hint::black_box(mapping)[4096] = 1;
                punch(4096, 4096);
                if way == "punched-and-reserved" {
                    allocate(0, 4096, 1);
                }
            }
            ("reserved-and-punched", _) => punch(4096, 4096),
            ("half-punched", _) => punch(4096, 2048),
            _ => {}
        }
        link.blocking_command();
        let mut mapping = early.unwrap_or_else(map);
        if way == "read" {
            file.read_at(&mut mapping[4096..4098], 0).unwrap();
        }
        for (at, byte) in [(0, 1), (4096, 1), (1, 1)] {
            // SAFETY: it is a valid place.
            unsafe { (&raw mut mapping[at]).write_volatile(byte) };
        }
        link.emit(&());
        link.blocking_command();
    }
}

fn store(sim: &mut Sim<Blocking<Storer>>, way: &str, fullness: std::time::Duration) -> Outcome<NodeId> {
    let ada = sim.start_with("ada", way.into(), Setup::new().file("/store", [0; 2]));
    sim.run_for(secs(1))?;
    sim.fill_disk(ada, fullness);
    sim.run_for(secs(1))?;
    sim.command(ada, ());
    Ok(ada)
}

#[seedbed::scenario(params(way = "", seconds = 5))]
fn stores_on_a_full_disk(sim: &mut Sim<Blocking<Storer>>) -> Outcome {
    let (way, seconds): (String, u64) = (sim.param("way")?, sim.param("seconds")?);
    store(sim, &way, secs(seconds))?;
    sim.wait(event!(())).within(secs(1)).map(drop)
}

#[test]
fn only_a_store_that_needs_more_space_fails() {
    let causes = [
        ("sparse", "5"),
        ("mapped-late", "5"),
        ("reserved", "5"),
        ("sparse", "1"),
        ("zeroed", "5"),
        ("populated", "5"),
    ]
    .map(|(way, seconds)| {
        let judged =
            runner().run(&run("stores_on_a_full_disk", &[("way", way), ("seconds", seconds)])).unwrap();
        judged.verdict.failures.first().map_or(format!("{:?}", judged.verdict.outcome), |it| it.cause.clone())
    });
    let cause = "a node stored into a mapped file on a full disk";
    assert_eq!(causes, [cause, cause, "Pass", "Pass", "Pass", "Pass"]);
}

#[test]
fn a_hole_needs_space_however_it_was_made_and_whoever_fills_it() {
    let mut runner = runner();
    let cause = Some("a node stored into a mapped file on a full disk");
    for (way, cause) in [
        ("punched", cause),
        ("reserved-and-punched", cause),
        ("reserved-beyond", cause),
        ("half-punched", None),
        ("punched-and-reserved", None),
        ("read", Some("a node had a call store into a mapped file on a full disk")),
    ] {
        let ending = attempt(&mut runner, &run("stores_on_a_full_disk", &[("way", way)]));
        assert_eq!(ending.conclusion.failure().map(|failure| failure.cause.as_str()), cause, "{way}");
    }
}

#[seedbed::test(seeds = 2)]
fn a_node_that_may_exit_ends_at_that_store(sim: &mut Sim<Blocking<Storer>>) -> Outcome {
    sim.allow_exits(None);
    let ada = store(sim, "sparse", secs(5))?;
    sim.run_for(secs(1))?;
    sim.check_eq("it was ended by SIGBUS", sim.view().exit(ada), Some(Exit::Signal(7)))?;
    let file = sim.read_file(ada, "/store").unwrap();
    sim.check_eq("only the earlier store was made", [file[0], file[4096], file[1]], [1, 0, 0])
}

/// Stores into every second page of a large mapping, twice.
struct Scatterer;

impl BlockingNode for Scatterer {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        let file = File::options().read(true).write(true).create_new(true).open("/table").unwrap();
        file.set_len(2 << 20).unwrap();
        // SAFETY: nothing else uses the file.
        let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
        for _ in 0..2 {
            std::hint::black_box(&mut mapping).iter_mut().step_by(8192).for_each(|byte| *byte += 1);
        }
        assert!(std::fs::read("/table").unwrap().iter().step_by(8192).all(|&byte| byte == 2));
        link.emit(&());
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 1)]
fn scattered_stores_do_not_use_up_the_machines_mappings(sim: &mut Sim<Blocking<Scatterer>>) -> Outcome {
    sim.start_many(150, ());
    sim.wait(event!(()).times(150)).within(secs(10)).map(drop)
}

/// Keeps storing into every second page of a mapping. Each store that is watched for costs a fault.
struct Hammerer;

impl BlockingNode for Hammerer {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        let file = File::create_new("/filter").unwrap();
        file.set_len(1 << 20).unwrap();
        // SAFETY: nothing else uses the file.
        let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
        for _ in 0..200_000 {
            std::hint::black_box(&mut mapping).iter_mut().step_by(8192).for_each(|byte| *byte ^= 1);
        }
        link.emit(&());
    }
}

/// It needs a fraction of a second. A fault for each store would take minutes.
#[seedbed::test(seeds = 1, wall_limit = secs(20))]
fn a_page_faults_once_in_a_turn(sim: &mut Sim<Blocking<Hammerer>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(())).within(secs(1)).map(drop)
}

/// Says at each boot whether it could write a file.
struct Starter;

impl BlockingNode for Starter {
    type Config = ();
    type Command = ();
    type Event = bool;

    fn main(_: (), link: Link<Blocking<Self>>) {
        link.emit(&std::fs::write(format!("/tmp/{}", link.now().0), "started").is_ok());
    }
}

#[seedbed::test(seeds = 1)]
fn a_declared_fault_of_a_disk_begins_while_its_node_is_down(sim: &mut Sim<Blocking<Starter>>) -> Outcome {
    use seedbed::{Action, DiskFault};
    let (node, at) = (sim.start("ada", ()), |time| VirtualTime::ZERO + millis(time));
    sim.declare(at(1000), Action::Restart { node, downtime: Some(secs(1)), wiped: false, moved: false });
    sim.declare(at(1500), Action::Disk { node, fault: DiskFault::Full, duration: secs(10) });
    sim.run_for(secs(1))?;
    sim.wait(event!(false)).within(secs(2)).map(drop)
}
