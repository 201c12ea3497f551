//! What a loss of power can take from a node that synced too little, and what it cannot take from one that synced enough.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use memmap2::MmapMut;
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup};

/// Where `/store` has its data. Its header is its first byte.
const DATA: usize = 8192;

/// Sets the header and the data of `/store` to one, and syncs them in the way that its configuration names.
struct Saver;

fn open(flags: i32) -> File {
    File::options().read(true).write(true).custom_flags(flags).open("/store").unwrap()
}

impl BlockingNode for Saver {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        // SAFETY: nothing else changes the file's length.
        let mut mapping = unsafe { MmapMut::map_mut(&open(0)) }.unwrap();
        mapping[0] = 1;
        link.publish("header", &1);
        match way.as_str() {
            "flushed-range" => {
                mapping[DATA] = 1;
                mapping.flush_range(DATA, 1).unwrap();
            }
            "stored-again" => loop {
                mapping[DATA] = 1;
                if mapping.flush().is_ok() {
                    break;
                }
            },
            "stored-by-the-next-process" => {
                mapping[DATA] = 1;
                if mapping.flush().is_err() {
                    std::process::exit(1);
                }
            }
            "flushed-again" => {
                mapping[DATA] = 1;
                while mapping.flush().is_err() {}
            }
            "written-through" => open(libc::O_DSYNC).write_all_at(&[1], DATA as u64).unwrap(),
            "stored-beside-a-write" => {
                mapping[DATA] = 1;
                open(libc::O_DSYNC).write_all_at(&[1], DATA as u64 + 1).unwrap();
            }
            "copied" => {
                fs::write("/draft", [1]).unwrap();
                let mut store = open(libc::O_SYNC);
                std::io::Seek::seek_relative(&mut store, DATA as i64).unwrap();
                std::io::copy(&mut File::open("/draft").unwrap(), &mut store).unwrap();
            }
            _ => {
                let mut log = File::create("/log").unwrap();
                (0..12_000).for_each(|_| log.write_all(b"a line\n").unwrap());
                log.sync_data().unwrap();
                open(libc::O_DSYNC).write_all_at(&[1], DATA as u64).unwrap();
            }
        }
        link.emit(&());
    }
}

fn keeps_only_the_data_for_certain(sim: &mut Sim<Blocking<Saver>>, way: &str) -> Outcome<bool> {
    let ada = sim.start_with("ada", way.into(), Setup::new().file("/store", [0; DATA + 1]));
    sim.wait(event!(())).within(secs(1))?;
    sim.crash(ada);
    let store = sim.read_file(ada, "/store").unwrap();
    sim.check_eq("the data is kept", store[DATA], 1)?;
    Ok(store[0] == 0)
}

#[seedbed::test(seeds = 20)]
fn a_sync_of_a_range_leaves_the_rest_of_the_file_unsynced(sim: &mut Sim<Blocking<Saver>>) -> Outcome {
    let is_header_lost = keeps_only_the_data_for_certain(sim, "flushed-range")?;
    sim.sometimes("the header is lost", is_header_lost);
    Ok(())
}

#[seedbed::test(seeds = 20)]
fn a_write_that_syncs_itself_syncs_no_other(sim: &mut Sim<Blocking<Saver>>) -> Outcome {
    let is_header_lost = keeps_only_the_data_for_certain(sim, "written-through")?;
    sim.sometimes("the header is lost", is_header_lost);
    Ok(())
}

#[seedbed::test(seeds = 20)]
fn a_write_that_syncs_itself_syncs_the_stores_into_its_page(sim: &mut Sim<Blocking<Saver>>) -> Outcome {
    keeps_only_the_data_for_certain(sim, "stored-beside-a-write").map(drop)
}

#[seedbed::test(seeds = 20)]
fn a_copy_into_a_file_that_syncs_its_writes_is_durable(sim: &mut Sim<Blocking<Saver>>) -> Outcome {
    keeps_only_the_data_for_certain(sim, "copied").map(drop)
}

#[seedbed::test(seeds = 20)]
fn later_writes_make_no_earlier_one_durable(sim: &mut Sim<Blocking<Saver>>) -> Outcome {
    let is_header_lost = keeps_only_the_data_for_certain(sim, "after-a-long-log")?;
    sim.sometimes("the header is lost", is_header_lost);
    Ok(())
}

/// Linux gives up on a page whose sync has failed, until it is stored into again.
#[seedbed::test(seeds = 3)]
fn after_a_failed_sync_only_a_new_store_is_saved(sim: &mut Sim<Blocking<Saver>>) -> Outcome {
    sim.allow_exits(Some(millis(100)));
    for (way, data) in [("stored-again", 1), ("stored-by-the-next-process", 1), ("flushed-again", 0)] {
        let node = sim.start_with(way, way.into(), Setup::new().file("/store", [0; DATA + 1]));
        sim.fail_syncs(node, millis(12));
        sim.wait(event!(()).on(node)).within(secs(1))?;
        sim.crash(node);
        sim.check_eq("the data is as Linux leaves it", sim.read_file(node, "/store").unwrap()[DATA], data)?;
    }
    Ok(())
}

/// Fails one sync of `/store`. Once the disk is sound again, it syncs twice in each other way, and names the ways that fail.
struct Bystander;

impl BlockingNode for Bystander {
    type Config = ();
    type Command = ();
    type Event = Vec<String>;

    fn main((): (), link: Link<Blocking<Self>>) {
        let (flusher, writer, through, other) =
            (open(0), open(0), open(libc::O_DSYNC), File::create("/other").unwrap());
        // SAFETY: nothing else changes the file's length.
        let (mapping, duplicate) =
            (unsafe { MmapMut::map_mut(&open(0)) }.unwrap(), flusher.try_clone().unwrap());
        writer.write_all_at(&[1], 0).unwrap();
        flusher.sync_all().unwrap_err();
        std::thread::sleep(secs(1));
        let later = open(0);
        let ways: [(&str, &dyn Fn() -> bool); _] = [
            ("flusher", &|| flusher.sync_all().is_ok()),
            ("duplicate", &|| duplicate.sync_all().is_ok()),
            ("later", &|| later.sync_all().is_ok()),
            ("other", &|| other.sync_all().is_ok()),
            ("writer", &|| writer.sync_data().is_ok()),
            ("through", &|| through.write_all_at(&[1], 1).is_ok()),
            ("mapping", &|| mapping.flush().is_ok()),
            // SAFETY: the descriptor is open.
            ("syncfs", &|| unsafe { libc::syncfs(other.as_raw_fd()) } == 0),
        ];
        let failures = ways.repeat(2).into_iter().filter(|(_, succeeds)| !succeeds());
        link.emit(&failures.map(|(way, _)| way.into()).collect());
    }
}

#[seedbed::test(seeds = 1)]
fn every_open_file_reports_a_failed_sync_once(sim: &mut Sim<Blocking<Bystander>>) -> Outcome {
    let ada = sim.start_with("ada", (), Setup::new().file("/store", [0; 2]));
    sim.fail_syncs(ada, millis(100));
    let failures = sim.wait(event!(_)).within(secs(2))?.event;
    sim.check_eq("those that were open fail", failures, ["writer", "through", "mapping", "syncfs"])
}

/// Appends to the file that it is given, and tries to sync that.
struct Scribbler;

impl BlockingNode for Scribbler {
    type Config = ();
    type Command = String;
    /// Whether the file is a key, and could be linked from the root directory.
    type Event = bool;

    fn main((): (), link: Link<Blocking<Self>>) {
        loop {
            let path = std::path::PathBuf::from(link.blocking_command());
            File::options().append(true).create(true).open(&path).unwrap().write_all(b"new").unwrap();
            _ = File::open(&path).unwrap().sync_all();
            _ = File::open(path.parent().unwrap()).unwrap().sync_all();
            let linked = || {
                fs::hard_link(&path, "/link")
                    .inspect_err(|it| assert_eq!(it.raw_os_error(), Some(libc::EXDEV)))
            };
            link.emit(&(path.ends_with("key") && linked().is_ok()));
        }
    }
}

#[seedbed::test(seeds = 3)]
fn power_takes_the_bytes_of_a_failed_sync_from_a_node_that_is_down(
    sim: &mut Sim<Blocking<Scribbler>>,
) -> Outcome {
    let ada = sim.start_with("ada", (), Setup::new().file("/store", "old"));
    sim.fail_syncs(ada, secs(1));
    sim.command(ada, "/store".into());
    sim.wait(event!(_)).within(secs(1))?;
    sim.kill(ada);
    sim.check_eq("a kill keeps them", sim.read_file(ada, "/store").unwrap(), b"oldnew")?;
    sim.crash(ada);
    sim.check_eq("they are gone", sim.read_file(ada, "/store").unwrap(), b"old")
}

#[seedbed::test(seeds = 3)]
fn power_takes_the_files_that_linux_keeps_in_memory(sim: &mut Sim<Blocking<Scribbler>>) -> Outcome {
    let ada = sim.start_with("ada", (), Setup::new().file("/run/secrets/given", "old"));
    for path in ["/dev/shm/key", "/run/key", "/var/lib/key"] {
        sim.command(ada, path.into());
        let is_linked = sim.wait(event!(_)).within(secs(1))?.event;
        sim.check_eq("only the disk's file can be linked", is_linked, path == "/var/lib/key")?;
    }
    sim.kill(ada);
    sim.check("a kill keeps them", sim.read_file(ada, "/run/key").is_some())?;
    sim.crash(ada);
    let left = Vec::from_iter(sim.files(ada).into_iter().filter(|path| path != "/link"));
    sim.check_eq("the setup's is put back", left, ["/run/secrets/given", "/var/lib/key"])
}

/// Writes and syncs a page in the directory that it is given, and makes one inside it. Reports which of those work.
struct Prober;

impl BlockingNode for Prober {
    type Config = ();
    type Command = String;
    type Event = [bool; 4];

    fn main((): (), link: Link<Blocking<Self>>) {
        loop {
            let directory = std::path::PathBuf::from(link.blocking_command());
            let mut file = File::create(directory.join("file")).unwrap();
            let outcomes = [
                file.write_all(&[1; 4096]),
                file.sync_all(),
                File::open(&directory).unwrap().sync_all(),
                fs::create_dir(directory.join("inner")),
            ];
            link.emit(&outcomes.map(|it| it.is_ok()));
        }
    }
}

#[seedbed::test(seeds = 1)]
fn no_fault_of_the_disk_touches_what_is_in_memory(sim: &mut Sim<Blocking<Prober>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.fill_disk(ada, secs(10));
    sim.fail_syncs(ada, secs(10));
    for (directory, works) in [("/run", true), ("/run/inner", true), ("/dev/shm", true), ("/var/lib", false)]
    {
        sim.command(ada, directory.into());
        let outcomes = sim.wait(event!(_)).within(secs(1))?.event;
        sim.check_eq("only the disk fails", outcomes, [works; 4])?;
    }
    Ok(())
}

/// At its first boot it writes a key, and each file that its configuration names, and syncs nothing.
struct Careless;

impl BlockingNode for Careless {
    type Config = Vec<String>;
    type Command = ();
    type Event = ();

    fn main(paths: Vec<String>, link: Link<Blocking<Self>>) {
        if std::env::var("LATER").is_err() {
            for path in paths.iter().map(String::as_str).chain(["/var/lib/key"]).map(std::path::Path::new) {
                fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "own")).unwrap();
            }
        }
        link.emit(&());
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 40)]
fn a_new_setup_waits_for_the_next_boot_and_saves_only_its_own_files(
    sim: &mut Sim<Blocking<Careless>>,
) -> Outcome {
    const GIVEN: [&str; 3] = ["/etc/new", "/etc/replaced", "/made/deep/new"];
    for (name, is_killed_first) in [("ada", false), ("bob", true)] {
        let node = sim.start(name, vec![GIVEN[1].into(), "/made/deep/other".into()]);
        sim.wait(event!(()).on(node)).within(secs(1))?;
        sim.set_up(
            node,
            GIVEN.iter().fold(Setup::new().env("LATER", 1), |all, path| all.file(path, "given")),
        );
        sim.check("this boot has none of them", sim.read_file(node, GIVEN[0]).is_none())?;
        if is_killed_first {
            sim.kill(node);
            sim.restart(node);
            sim.run_for(secs(1))?;
        }
        sim.restart(node);
        sim.run_for(secs(1))?;
        sim.check("all are there", GIVEN.iter().all(|it| sim.read_file(node, it) == Some(b"given".into())))?;
        let is_lost = sim.read_file(node, "/var/lib/key").is_none();
        sim.sometimes("the key is lost at once", is_lost && !is_killed_first);
        sim.sometimes("the key is lost after a kill", is_lost && is_killed_first);
    }
    Ok(())
}

/// At a command, reports how many milliseconds ago that path was modified and changed. It first writes a file itself.
struct Dater;

impl BlockingNode for Dater {
    type Config = ();
    type Command = String;
    type Event = [i64; 2];

    fn main((): (), link: Link<Blocking<Self>>) {
        fs::write("/var/lib/own", "old").unwrap();
        loop {
            let status = fs::metadata(link.blocking_command()).unwrap();
            let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
            let times = [(status.mtime(), status.mtime_nsec()), (status.ctime(), status.ctime_nsec())];
            link.emit(&times.map(|(seconds, nanos)| now - seconds * 1000 - nanos / 1_000_000));
        }
    }
}

#[seedbed::test(seeds = 2)]
fn a_file_that_the_scenario_writes_has_the_time_of_that(sim: &mut Sim<Blocking<Dater>>) -> Outcome {
    let ada = sim.start_with("ada", (), Setup::new().file("/etc/given", "old"));
    let check_age = |sim: &mut Sim<Blocking<Dater>>, path: &str, age| {
        sim.command(ada, path.into());
        let ages = sim.wait(event!(_)).within(secs(1))?.event;
        sim.check_eq(path, ages, [age; 2])
    };
    check_age(sim, "/etc/given", 86_400_000)?;
    for (written, seen) in ["/var/lib/own", "/etc/given", "/new/file"]
        .map(|it| (it, it))
        .into_iter()
        .chain([("/tmp/file", "/tmp")])
    {
        sim.run_for(secs(5))?;
        sim.write_file(ada, written, "new");
        sim.run_for(secs(2))?;
        check_age(sim, seen, 2000)?;
    }
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn a_file_that_is_replaced_again_and_again_is_never_dated_ahead(sim: &mut Sim<Blocking<Dater>>) -> Outcome {
    let ada = sim.start("ada", ());
    for (path, gap) in
        ["/var/lib/own", "/etc/peers"].into_iter().flat_map(|it| [0, 1, 100, 100, 1500].map(|gap| (it, gap)))
    {
        sim.write_file(ada, path, "new");
        sim.run_for(millis(gap))?;
        sim.command(ada, path.into());
        let [age, _] = sim.wait(event!(_)).within(secs(1))?.event;
        sim.check_eq(path, age, gap as i64)?;
    }
    Ok(())
}
