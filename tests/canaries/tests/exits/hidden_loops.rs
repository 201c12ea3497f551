//! A loop does not pass because its calls are made by threads that end or sleep, or because a shutdown drops its task.
//! Large bursts of work that end by themselves pass.

use std::hint::black_box;
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Signal};
use seedbed_format::Run;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::fixture::{attempt, run, runner};
use crate::held_up_loops::{is_suspected, leak};

static LOCK: Mutex<()> = Mutex::new(());

fn make_calls(count: u32) {
    (0..count).for_each(|_| _ = black_box(Instant::now()));
}

fn repeat(round: impl Fn() + Send + 'static) {
    thread::spawn(move || {
        loop {
            round()
        }
    });
}

/// Takes the lock every so many milliseconds, makes so many calls, and sleeps with it for so long.
fn hold(every: u64, calls: u32, length: u64) {
    repeat(move || {
        thread::sleep(millis(every));
        let _held = LOCK.lock();
        make_calls(calls);
        thread::sleep(millis(length));
    });
}

async fn task(work: String) {
    let (start, lock) = (tokio::time::Instant::now(), leak(tokio::sync::Mutex::new(())));
    if work == "shares a lock with a timer" {
        tokio::spawn(async {
            loop {
                sleep(millis(200)).await;
                let _held = lock.lock().await;
                sleep(millis(5)).await;
            }
        });
    }
    loop {
        match work.as_str() {
            "yields" => tokio::task::yield_now().await,
            "waits for the past" => (tokio::time::sleep_until(start).await, make_calls(1)).1,
            "shares a lock with a timer" => (drop(lock.lock().await), make_calls(1)).1,
            "scans now and then" => (make_calls(400_000), sleep(secs(5)).await).1,
            "yields through a batch" => {
                for _ in 0..150_000 {
                    tokio::task::yield_now().await;
                }
                sleep(secs(5)).await;
            }
            _ => sleep(secs(1)).await,
        }
    }
}

/// Does its work in threads, or in a task of a runtime with so many workers. It returns at SIGTERM, or after 3 s if it works briefly.
struct Worker;

impl BlockingNode for Worker {
    type Config = (String, usize);
    type Command = ();
    type Event = ();

    fn main((work, workers): Self::Config, _: Link<Blocking<Self>>) {
        let job = || (drop(LOCK.lock()), make_calls(200)).1;
        match work.as_str() {
            "respawns" => (hold(100, 0, 5), repeat(move || thread::spawn(job).join().unwrap())).1,
            "respawns seldom" => (hold(5, 0, 500), repeat(move || thread::spawn(job).join().unwrap())).1,
            "opens scopes" => {
                hold(1000, 0, 5);
                repeat(move || thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(job)))));
            }
            "polls beside a hard worker" => (hold(10, 900_000, 10), repeat(job)).1,
            "polls a lock that is long held" => (hold(500, 0, 11_000), repeat(job)).1,
            "bursts now and then" => {
                let inbox = Mutex::new(mpsc::channel::<()>());
                repeat(move || (make_calls(600_000), _ = inbox.lock().unwrap().1.recv_timeout(secs(8))).0);
            }
            _ => {}
        }
        let mut builder =
            if workers == 0 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
        builder.worker_threads(workers.max(1)).enable_all().build().unwrap().block_on(async {
            let mut told = signal(SignalKind::terminate()).unwrap();
            let returns_at_once = work == "returns at once";
            let limit = secs(if work.starts_with("briefly ") { 3 } else { 1_000_000 });
            tokio::spawn(task(work.replace("briefly ", "")));
            if !returns_at_once {
                _ = tokio::time::timeout(limit, told.recv()).await;
            }
        });
    }
}

#[seedbed::scenario(params(work = "", workers = 0, stop = ""))]
fn stops_its_work(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    let (config, stop): (_, String) = ((sim.param("work")?, sim.param("workers")?), sim.param("stop")?);
    let ada = sim.start("ada", config);
    sim.run_for(millis(1900 + sim.seed() * 377 % 1000))?;
    match stop.as_str() {
        "signal" => sim.signal(ada, Signal::Terminate),
        "kill" => sim.kill(ada),
        "timer" => (sim.allow_exits(None), sim.run_for(secs(2))?).1,
        _ => return Ok(()),
    }
    sim.run_for(millis(100))
}

/// The cases that get the other answer, each with a seed of its own.
fn misjudged(works: &[&str], ways: &[(&str, &str)], is_endless: bool) -> Vec<String> {
    let cases = works.iter().flat_map(|work| ways.iter().map(move |(workers, stop)| (work, workers, stop)));
    let wrong = (0..).zip(cases).filter(|&(seed, (work, workers, stop))| {
        let run = run("stops_its_work", &[("work", work), ("workers", workers), ("stop", stop)]);
        is_suspected(Run { seed, ..run }) != is_endless
    });
    wrong.map(|case| format!("{case:?}")).collect()
}

#[test]
fn a_graceful_shutdown_hides_no_task_that_keeps_a_runtime_busy() {
    let ways = [("0", "signal"), ("2", "signal")];
    assert_eq!(misjudged(&["yields", "waits for the past"], &ways, true), [""; 0]);
    assert_eq!(misjudged(&["sleeps"], &ways, false), [""; 0]);
}

#[test]
fn a_runtime_that_returns_by_its_own_timer_hides_no_task() {
    let ways = [("0", "timer"), ("2", "timer")];
    assert_eq!(misjudged(&["briefly yields", "briefly waits for the past"], &ways, true), [""; 0]);
    assert_eq!(misjudged(&["briefly sleeps"], &ways, false), [""; 0]);
}

#[test]
fn a_loop_is_found_whichever_thread_makes_its_calls() {
    let works = [
        "respawns",
        "respawns seldom",
        "opens scopes",
        "polls beside a hard worker",
        "polls a lock that is long held",
        "shares a lock with a timer",
    ];
    assert_eq!(misjudged(&works, &[("0", "kill")], true), [""; 0]);
}

#[test]
fn a_large_burst_every_few_seconds_passes() {
    let works = ["scans now and then", "yields through a batch", "bursts now and then"];
    assert_eq!(misjudged(&works, &[("0", "none"), ("2", "kill")], false), [""; 0]);
}

#[test]
fn a_main_that_has_spawned_a_task_on_its_own_runtime_must_declare_its_return() {
    let conclusion =
        attempt(&mut runner(), &run("stops_its_work", &[("work", "returns at once")])).conclusion;
    assert!(conclusion.failure().unwrap().message.contains("it had spawned a task"));
}
