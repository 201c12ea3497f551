//! A node's files, as ordinary code uses them. The kernel's own tests compare each call with Linux.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Instant;

use memmap2::{Mmap, MmapMut, RemapOptions};
use seedbed::prelude::*;
use seedbed::{Link, Setup, Tokio, TokioNode};
use serde::{Deserialize, Serialize};

use crate::fixture::{HOSTINGS, canary, events, run, runner};
use crate::seal::without_guards;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Job {
    /// Overwrites `/data` with this byte, and does not sync it.
    Write(u8),
    Sync,
    /// Stores this byte through a mapping of `/data` that is never unmapped.
    Store(u8),
    TimeSyncs,
    MapTwice,
    UseStdio,
    UseTemporaryFiles,
    MakeDirectory,
    /// Puts this byte into the buffer of a C stream for `/data`, which stays open.
    Buffer(u8),
    FlushEveryStream,
}

/// Where a real directory would appear if a call escaped.
const UNMADE: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/made-by-a-node");

/// Does each job that it is given, and reports the result.
struct Clerk;

impl TokioNode for Clerk {
    type Config = ();
    type Command = Job;
    type Event = String;

    async fn run((): (), link: Link<Self>) {
        loop {
            link.emit(
                &work(link.command().await).unwrap_or_else(|error| format!("{:?}", error.raw_os_error())),
            );
        }
    }
}

fn work(job: Job) -> io::Result<String> {
    let data = || File::options().read(true).write(true).create(true).truncate(false).open("/data");
    match job {
        Job::Write(byte) => data()?.write_all_at(&[byte], 0)?,
        Job::Sync => data()?.sync_all()?,
        // SAFETY: nothing else uses the file.
        Job::Store(byte) => Box::leak(Box::new(unsafe { MmapMut::map_mut(&data()?) }?))[0] = byte,
        Job::TimeSyncs => {
            let start = Instant::now();
            File::options()
                .write(true)
                .create_new(true)
                .custom_flags(libc::O_SYNC)
                .open("/a")?
                .write_all(b"x")?;
            File::open("/")?.sync_all()?;
            return Ok(format!("{:?}", start.elapsed()));
        }
        Job::MapTwice => return map_twice(&data()?),
        Job::UseStdio => return Ok(use_stdio()),
        Job::Buffer(byte) => {
            // SAFETY: the strings end in zeros.
            _ = unsafe { libc::fputc(byte.into(), libc::fopen(c"/data".as_ptr(), c"w".as_ptr())) }
        }
        // SAFETY: a null pointer stands for every stream.
        Job::FlushEveryStream => _ = unsafe { libc::fflush(std::ptr::null_mut()) },
        Job::MakeDirectory => fs::create_dir(UNMADE)?,
        Job::UseTemporaryFiles => {
            let directory = tempfile::tempdir()?;
            tempfile::tempfile_in(&directory)?.write_all(b"unnamed")?;
            tempfile::NamedTempFile::new_in(&directory)?
                .persist(directory.path().join("a"))?
                .write_all(b"x")?;
            fs::copy(directory.path().join("a"), "/copy")?;
            assert_eq!(fs::read_dir(directory.path().canonicalize()?)?.count(), 1);
        }
    }
    Ok("done".into())
}

fn map_twice(file: &File) -> io::Result<String> {
    file.set_len(3)?;
    // SAFETY: no reference into a mapping is held while the file changes.
    unsafe {
        let (mut writer, mut reader) = (MmapMut::map_mut(file)?, Mmap::map(file)?);
        writer[0] = b'a';
        file.write_all_at(b"b", 1)?;
        writer[2] = b'c';
        let seen = [String::from_utf8_lossy(&reader).into(), fs::read_to_string("/data")?];
        file.write_all_at(b"d", 9000)?;
        reader.remap(9001, RemapOptions::new().may_move(true))?;
        writer.flush()?;
        Ok(format!("{seen:?} {}", String::from_utf8_lossy(&[reader[0], reader[9000]])))
    }
}

/// Writes a line with the C library, and reads it back. These calls are made inside the library.
fn use_stdio() -> String {
    let mut line = [0; 16];
    // SAFETY: the strings end in zeros, and the length is that of `line`.
    unsafe {
        let file = libc::fopen(c"/tmp/a".as_ptr(), c"w+".as_ptr());
        libc::fputs(c"hello".as_ptr(), file);
        libc::rewind(file);
        libc::fgets(line.as_mut_ptr(), line.len() as i32, file);
        libc::fclose(file);
        CStr::from_ptr(line.as_ptr()).to_string_lossy().into()
    }
}

type Office = Sim<Tokio<Clerk>>;

#[track_caller]
fn expect(sim: &mut Office, node: NodeId, job: Job, result: &str) -> Outcome {
    sim.command(node, job);
    let seen = sim.wait(event!(_).on(node)).within(secs(1))?.event;
    sim.check_eq("the job has its result", seen.as_str(), result)
}

fn error(number: i32) -> String {
    format!("{:?}", Some(number))
}

fn start_with_data(sim: &mut Office) -> NodeId {
    sim.start_with("ada", (), Setup::new().file("/data", [0]))
}

#[seedbed::test(seeds = 1)]
fn libraries_use_files_as_on_linux(sim: &mut Office) -> Outcome {
    let ada = sim.start("ada", ());
    expect(sim, ada, Job::TimeSyncs, "10ms")?;
    expect(sim, ada, Job::MapTwice, r#"["abc", "abc"] ad"#)?;
    expect(sim, ada, Job::UseStdio, "hello")?;
    expect(sim, ada, Job::UseTemporaryFiles, "done")?;
    sim.check_eq("the files are left", sim.files(ada), ["/a", "/copy", "/data", "/tmp/a"])
}

#[seedbed::test(seeds = 1)]
fn a_scenario_gives_a_node_files_that_no_other_sees(sim: &mut Office) -> Outcome {
    let (ada, bob) = (start_with_data(sim), sim.start("bob", ()));
    expect(sim, ada, Job::Write(1), "done")?;
    sim.write_file(ada, "/etc/node/key", "secret");
    sim.crash(ada);
    sim.check_eq("both are durable", sim.files(ada), ["/data", "/etc/node/key"])?;
    sim.check_eq("bob has none", sim.read_file(bob, "/data"), None)?;
    sim.wipe(ada);
    sim.check_eq(
        "a wipe leaves the setup's",
        (sim.files(ada).len(), sim.read_file(ada, "/data")),
        (1, Some(vec![0])),
    )
}

#[seedbed::test(seeds = 1)]
fn a_node_flushes_only_its_own_streams(sim: &mut Office) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    expect(sim, ada, Job::Buffer(1), "done")?;
    expect(sim, bob, Job::Buffer(2), "done")?;
    expect(sim, bob, Job::FlushEveryStream, "done")?;
    let written = [ada, bob].map(|node| sim.read_file(node, "/data"));
    sim.check_eq("only bob's byte is written", written, [Some(vec![]), Some(vec![2])])
}

#[seedbed::test(seeds = 20)]
fn a_kill_keeps_writes_and_stores_that_a_later_crash_can_lose(sim: &mut Office) -> Outcome {
    let ada = start_with_data(sim);
    for (job, byte) in [(Job::Write(1), 1), (Job::Store(2), 2)] {
        expect(sim, ada, job, "done")?;
        sim.kill(ada);
        sim.restart(ada);
        sim.check_eq("it is visible", sim.read_file(ada, "/data"), Some(vec![byte]))?;
    }
    sim.kill(ada);
    sim.crash(ada);
    sim.sometimes("both are lost", sim.read_file(ada, "/data") == Some(vec![0]));
    sim.sometimes("the store is kept", sim.read_file(ada, "/data") == Some(vec![2]));
    Ok(())
}

#[seedbed::test(seeds = 20)]
fn a_crash_can_fall_inside_a_sync(sim: &mut Office) -> Outcome {
    let ada = start_with_data(sim);
    expect(sim, ada, Job::Write(1), "done")?;
    sim.command(ada, Job::Sync);
    sim.run_for(millis(4))?;
    sim.restart(ada);
    sim.sometimes("the write is lost", sim.read_file(ada, "/data") == Some(vec![0]));
    expect(sim, ada, Job::Write(2), "done")?;
    expect(sim, ada, Job::Sync, "done")?;
    sim.crash(ada);
    sim.check_eq("a finished sync keeps it", sim.read_file(ada, "/data"), Some(vec![2]))
}

#[seedbed::test(seeds = 3)]
fn a_disk_fills_up_and_fails_its_syncs_for_a_while(sim: &mut Office) -> Outcome {
    let ada = sim.start("ada", ());
    sim.fill_disk(ada, secs(1));
    expect(sim, ada, Job::Write(1), &error(libc::ENOSPC))?;
    sim.run_for(secs(1))?;
    expect(sim, ada, Job::Write(1), "done")?;
    sim.write_file(ada, "/data", [0]);
    expect(sim, ada, Job::Write(2), "done")?;
    sim.fail_syncs(ada, millis(6));
    expect(sim, ada, Job::Sync, &error(libc::EIO))?;
    expect(sim, ada, Job::Sync, "done")?;
    sim.crash(ada);
    sim.check_eq("the second sync saved nothing", sim.read_file(ada, "/data"), Some(vec![0]))
}

#[seedbed::test(seeds = 10, faults = [full_disk, failed_sync])]
fn a_strategy_fills_disks_and_fails_syncs(sim: &mut Office) -> Outcome {
    let ada = sim.start("ada", ());
    for job in [Job::Write(1), Job::Sync].repeat(100) {
        sim.command(ada, job);
        let seen = sim.wait(event!(_)).within(secs(1))?.event;
        sim.sometimes("a write fails", seen == error(libc::ENOSPC));
        sim.sometimes("a sync fails", seen == error(libc::EIO));
        sim.write_file(ada, "/data", []);
    }
    Ok(())
}

#[test]
fn no_real_file_is_found_with_or_without_the_c_library() {
    let mut runner = runner();
    assert!(fs::exists("Cargo.toml").unwrap());
    let absent = [
        ("real-file", format!("{:?}", ErrorKind::NotFound)),
        ("raw-system-call", format!("-{}", libc::ENOENT)),
    ];
    for (case, answer) in absent {
        for hosting in HOSTINGS {
            let seen = events(&mut runner, &canary(case, hosting)).1;
            assert!(seen[0].contains(&answer), "{case} as {hosting}: {seen:?}");
        }
    }
}

#[seedbed::scenario(params(uses_stdio = false))]
fn first_file_call(sim: &mut Office) -> Outcome {
    let (ada, uses_stdio) = (sim.start("ada", ()), sim.param("uses_stdio")?);
    sim.command(ada, if uses_stdio { Job::UseStdio } else { Job::MakeDirectory });
    sim.run_for(millis(1))
}

#[test]
fn without_the_trap_the_first_file_call_is_refused_with_the_remedy() {
    without_guards(|| {
        for uses_stdio in ["false", "true"] {
            let verdict =
                runner().run(&run("first_file_call", &[("uses_stdio", uses_stdio)])).unwrap().verdict;
            let failure = &verdict.failures[0];
            assert!(failure.check == "no-escape" && failure.message.contains("Linux 5.11"), "{failure:?}");
        }
    });
    assert!(!fs::exists(UNMADE).unwrap());
}
