//! An attempt's limits count its nodes' processes, and none of those outlives it.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::process::{Command, Stdio};
use std::{env, fs, thread};

use seedbed::Bounds;
use seedbed::prelude::*;
use seedbed_exec::Lines;

use crate::fixture::{attempt, lines, run, runner, runner_with};
use crate::{program, tell};

#[test]
fn a_loop_that_counts_while_it_waits_is_inconclusive_and_says_where() {
    let mut runner = runner_with(|options| options.wall_limit = Some(secs(2)));
    let error = attempt(&mut runner, &lines("c", "counting_spin")).unwrap_err().to_string();
    assert!(error.contains("made no system call in 1s of processor time, in `counting_spin`"), "{error}");
    assert!(runner.cpu() >= secs(1), "{:?}", runner.cpu());
}

#[test]
fn computations_add_up_to_the_limit_on_time() {
    let mut runner = runner_with(|options| options.wall_limit = Some(secs(2)));
    let error = attempt(&mut runner, &lines("c", "toil")).unwrap_err().to_string();
    assert!(error.contains("still running after 2s"), "{error}");
    assert!(runner.cpu() >= millis(2000), "{:?}", runner.cpu());
}

#[test]
fn the_limit_on_memory_counts_the_process() {
    let mut runner = runner_with(|options| options.memory_limit = 64 << 20);
    for case in ["hog", "hog_in_file", "hog_hidden"] {
        let error = attempt(&mut runner, &lines("static-c", case)).map(drop).expect_err(case).to_string();
        assert!(error.contains("MiB of memory"), "{error}");
    }
}

#[test]
fn pages_that_were_only_read_take_no_memory() {
    let mut runner = runner_with(|options| options.memory_limit = 64 << 20);
    assert_eq!(attempt(&mut runner, &lines("static-c", "scan")).unwrap().1, ["ready", "done"]);
}

#[test]
fn a_process_that_allows_itself_no_more_threads_gets_none() {
    let (_, printed) = attempt(&mut runner(), &lines("c", "no_more_threads")).unwrap();
    assert_eq!(printed[1], "Resource temporarily unavailable");
}

#[test]
fn a_process_beyond_the_bound_on_memory_does_not_pass() {
    let error = attempt(&mut runner(), &lines("c", "hog,hog,hog")).map(drop).unwrap_err().to_string();
    assert!(error.contains("holds over 1024 MiB, and may be a runaway"), "{error}");
}

#[seedbed::scenario(params(line = ""))]
fn has_a_low_bound(sim: &mut Sim<Lines>) -> Outcome {
    let line: String = sim.param("line")?;
    sim.set_bounds(Bounds { memory: 64 << 20, ..Bounds::DEFAULT });
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, &line)
}

#[test]
fn a_lower_bound_holds_for_a_process_too() {
    let mut runner = runner();
    let mut outcome = |line| attempt(&mut runner, &run("has_a_low_bound", &[("line", line)])).map(drop);
    ["fill 40", "reserve", "scan"].into_iter().for_each(|line| outcome(line).expect(line));
    let error = outcome("fill 250").unwrap_err().to_string();
    assert!(error.contains("holds over 64 MiB, and may be a runaway"), "{error}");
}

#[test]
fn pages_that_linux_would_bring_in_count_as_held() {
    let mut runner = runner();
    let is_held = |way: &char| {
        let run = run("has_a_low_bound", &[("line", &format!("populate {way}"))]);
        attempt(&mut runner, &run).inspect_err(|it| assert!(it.to_string().contains("over 64 MiB"))).is_err()
    };
    assert_eq!(String::from_iter("PLAMFCWrudofn".chars().filter(is_held)), "PLAMFCW");
}

/// A node's process among the descendants of `pid`.
fn node_below(pid: u32) -> Option<u32> {
    if fs::read_to_string(format!("/proc/{pid}/comm")).ok()? == "seedbed-node\n" {
        return Some(pid);
    }
    let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let children =
        String::from_iter(threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))));
    children.split_whitespace().find_map(|child| node_below(child.parse().unwrap()))
}

#[test]
fn no_process_outlives_a_runner_that_is_killed() {
    const ROLE: &str = "IS_THE_RUNNER";
    if env::var_os(ROLE).is_some() {
        return drop(attempt(&mut runner(), &lines("c", "counting_spin")));
    }
    let mut command = Command::new(env::current_exe().unwrap());
    let mut runner = command.arg("no_process_outlives").env(ROLE, "1").stdout(Stdio::null()).spawn().unwrap();
    let node = loop {
        assert_eq!(runner.try_wait().unwrap(), None);
        match node_below(runner.id()) {
            Some(pid) => {
                // SAFETY: the call takes no pointer, and gives a new descriptor.
                break unsafe { OwnedFd::from_raw_fd(libc::syscall(libc::SYS_pidfd_open, pid, 0) as i32) };
            }
            None => thread::yield_now(),
        }
    };

    runner.kill().unwrap();
    runner.wait().unwrap();

    let mut end = libc::pollfd { fd: node.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: the list has one entry.
    assert_eq!(unsafe { libc::poll(&mut end, 1, 20_000) }, 1);
}
