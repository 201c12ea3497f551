//! What a process still does as it ends, whether or not the scenario allows exits.

use std::fs::File;
use std::hint::black_box;
use std::io::Write;
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Tokio, TokioNode, exited};
use seedbed_format::{Conclusion, Run};
use tokio::task::{JoinSet, spawn_blocking};

use crate::fixture::{attempt, run, runner};

type Settings<'a> = Vec<(&'a str, &'a str)>;

/// Runs a scenario with each of the settings, and lists those that do not pass, or do not fail with the given words.
fn surprises(scenario: &str, cases: &[(Settings<'_>, Option<&str>)]) -> Vec<String> {
    let (mut runner, mut surprises) = (runner(), Vec::new());
    for (settings, words) in cases {
        let mut conclusions =
            (0..4).map(|seed| attempt(&mut runner, &Run { seed, ..run(scenario, settings) }).conclusion);
        let surprise = conclusions.find(|conclusion| match words {
            Some(words) => !conclusion.failure().is_some_and(|it| it.message.contains(words)),
            None => *conclusion != Conclusion::Passed,
        });
        surprises.extend(surprise.map(|it| format!("{settings:?}: {it:?}")));
    }
    surprises
}

fn save() {
    let mut file = File::create("/tmp/draft").unwrap();
    file.write_all(b"42").unwrap();
    file.sync_all().unwrap();
    std::fs::rename("/tmp/draft", "/tmp/result").unwrap();
}

fn check_result<T: seedbed::Launch>(sim: &mut Sim<T>, ada: NodeId) -> Outcome {
    sim.wait(exited(ada)).within(secs(60))?;
    sim.check_eq("the result is written", sim.read_file(ada, "/tmp/result"), Some(b"42".to_vec()))?;
    sim.run_for(secs(2))
}

struct OnDrop(fn());

impl Drop for OnDrop {
    fn drop(&mut self) {
        self.0()
    }
}

thread_local! {
    static SAVER: OnDrop = const { OnDrop(save) };
    static GUARD: OnDrop = const { OnDrop(|| panic!("work was left undone")) };
    static NAME: String = "ada".into();
}

fn leave_for_the_exit(act: &str) {
    extern "C" fn handler() {
        save()
    }
    NAME.with(|_| ());
    // SAFETY: the handler is an ordinary function, and the strings are terminated.
    unsafe {
        match act {
            "handler" => _ = libc::atexit(handler),
            "stream" => _ = libc::fputs(c"42".as_ptr(), libc::fopen(c"/tmp/result".as_ptr(), c"w".as_ptr())),
            "local" => SAVER.with(|_| ()),
            _ => (save(), GUARD.with(|_| ())).0,
        }
    }
}

/// Leaves an act for its exit, and may leave something running.
struct Job;

impl BlockingNode for Job {
    const MAY_RETURN: bool = true;
    type Config = (String, String);
    type Command = ();
    type Event = ();

    fn main((act, left): Self::Config, _: Link<Blocking<Self>>) {
        leave_for_the_exit(&act);
        if left == "blocking-thread" {
            thread::spawn(thread::park);
        }
    }
}

impl TokioNode for Job {
    const MAY_RETURN: bool = true;
    type Config = (String, String);
    type Command = ();
    type Event = ();

    async fn run((act, left): Self::Config, link: Link<Self>) {
        leave_for_the_exit(&act);
        if left == "pool" {
            spawn_blocking(|| ()).await.unwrap();
        } else if left != "nothing" {
            tokio::spawn(async move {
                loop {
                    NAME.with(|name| _ = black_box(name));
                    if left == "server" {
                        return link.emit(&());
                    }
                    tokio::time::sleep(millis(100)).await;
                }
            });
        }
    }
}

/// The same with nothing left, so that it needs no declaration.
struct LoneJob;

impl BlockingNode for LoneJob {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(act: String, _: Link<Blocking<Self>>) {
        leave_for_the_exit(&act);
    }
}

#[seedbed::scenario(params(act = "", left = ""))]
fn leaves_an_act(sim: &mut Sim<Tokio<Job>>) -> Outcome {
    let config: (String, String) = (sim.param("act")?, sim.param("left")?);
    let ada = match config.1.as_str() {
        "undeclared" => sim.start_as::<Blocking<LoneJob>>("ada", config.0),
        "blocking" | "blocking-thread" => sim.start_as::<Blocking<Job>>("ada", config),
        _ => sim.start("ada", config),
    };
    check_result(sim, ada)
}

#[test]
fn a_return_runs_exit_handlers_and_destructors_and_flushes_streams() {
    let mut cases = Vec::new();
    for left in ["undeclared", "blocking", "blocking-thread", "nothing", "pool", "ticker", "server"] {
        cases.push((vec![("act", "panic"), ("left", left)], Some("work was left undone")));
        for act in ["handler", "stream", "local"] {
            cases.push((vec![("act", act), ("left", left)], None));
        }
    }
    assert_eq!(surprises("leaves_an_act", &cases), [""; 0]);
}

/// Has tasks, and returns while a job of the pool saves its result.
struct Client;

impl TokioNode for Client {
    const MAY_RETURN: bool = true;
    type Config = String;
    type Command = ();
    type Event = ();

    async fn run(way: String, link: Link<Self>) {
        let mut tasks = JoinSet::new();
        for _ in 0..if way == "many-aborted" { 200 } else { 1 } {
            tasks.spawn(async move {
                loop {
                    tokio::time::sleep(millis(10)).await;
                    link.emit(&());
                }
            });
        }
        tokio::time::sleep(millis(15)).await;
        spawn_blocking(save);
        match way.as_str() {
            "aborted" | "many-aborted" => {}
            "idle" => drop(tokio::spawn(std::future::pending::<()>())),
            "two-jobs" => drop(spawn_blocking(|| File::create("/tmp/other").unwrap().sync_all())),
            "detached" => tasks.detach_all(),
            "short-task" => drop(tokio::spawn(async move { link.emit(&()) })),
            _ => drop(tokio::spawn(async { drop(spawn_blocking(save)) })),
        }
    }
}

#[seedbed::test(seeds = 40, faults = [preempt], params(way = "aborted"))]
fn a_last_write_outlives_aborted_tasks(sim: &mut Sim<Tokio<Client>>) -> Outcome {
    let way = sim.param("way")?;
    let ada = sim.start("ada", way);
    check_result(sim, ada)
}

#[test]
fn a_job_at_the_disk_finishes_whatever_tasks_are_left() {
    let ways = ["many-aborted", "idle", "two-jobs", "detached", "short-task", "task-gives-a-job"];
    let cases = ways.map(|way| (vec![("way", way)], None));
    assert_eq!(surprises("a_last_write_outlives_aborted_tasks", &cases), [""; 0]);
}

/// Asks for more memory than any node can have.
struct Parser;

impl BlockingNode for Parser {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, _: Link<Blocking<Self>>) {
        let (length, mut bytes) = (black_box(1 << 40), vec![1u8]);
        match way.as_str() {
            "new" => bytes = Vec::with_capacity(length),
            "zeroed" => bytes = vec![0; length],
            "grown" => bytes.reserve(length),
            "in-a-thread" => bytes = thread::spawn(move || vec![1; length]).join().unwrap(),
            "small" => bytes.reserve(1 << 20),
            _ => assert!(bytes.try_reserve(length).is_err()),
        }
        black_box(bytes);
    }
}

#[seedbed::scenario(params(way = ""))]
fn trusts_a_length(sim: &mut Sim<Blocking<Parser>>) -> Outcome {
    let way = sim.param("way")?;
    sim.start("ada", way);
    sim.run_for(secs(1))
}

#[test]
fn an_abort_for_an_allocation_that_no_limit_would_allow_is_a_failure() {
    let right = ["small", "tried"].map(|way| (vec![("way", way)], None));
    let wrong = ["new", "zeroed", "grown", "in-a-thread"].map(|way| {
        (vec![("way", way)], Some("aborted the process (an allocation of over 12 GiB had failed)"))
    });
    assert_eq!(surprises("trusts_a_length", &[&right[..], &wrong].concat()), [""; 0]);
}
