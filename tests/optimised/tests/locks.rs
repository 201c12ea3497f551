//! The functions in which locks wait have no symbols here.

use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::{env, thread};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

/// Takes a lock twice, or leaves a pool of workers idle.
struct Locker;

impl BlockingNode for Locker {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(is_stuck: bool, _: Link<Blocking<Self>>) {
        if is_stuck {
            let lock = parking_lot::Mutex::new(());
            drop((lock.lock(), std::hint::black_box(&lock).lock()));
        }
        let (_sender, jobs) = mpsc::channel::<()>();
        let jobs = Arc::new(Mutex::new(jobs));
        let workers = [jobs.clone(), jobs].map(|jobs| thread::spawn(move || jobs.lock().unwrap().recv()));
        workers.into_iter().for_each(|worker| _ = worker.join());
    }
}

#[seedbed::test(seeds = 1, fails = "no-deadlock")]
fn a_deadlock_is_found(sim: &mut Sim<Blocking<Locker>>) -> Outcome {
    sim.start("ada", true);
    sim.run_for(secs(1))
}

#[seedbed::test(seeds = 1)]
fn an_idle_pool_is_none(sim: &mut Sim<Blocking<Locker>>) -> Outcome {
    sim.start("ada", false);
    sim.start_as::<Blocking<TokioPool>>("bob", false);
    sim.start_as::<Blocking<TokioPool>>("cy", true);
    sim.run_for(secs(1))
}

/// Workers share a receiver of tokio's, on plain threads or on those of a blocking pool.
struct TokioPool;

impl BlockingNode for TokioPool {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(uses_runtime: bool, _: Link<Blocking<Self>>) {
        let (_sender, jobs) = tokio::sync::mpsc::channel::<()>(1);
        let jobs = Arc::new(Mutex::new(jobs));
        let workers = [jobs.clone(), jobs].map(|jobs| move || jobs.lock().unwrap().blocking_recv());
        if uses_runtime {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            drop(workers.map(|worker| runtime.spawn_blocking(worker)));
            std::mem::forget(runtime);
            _ = thread::spawn(thread::park).join();
        } else {
            workers.map(thread::spawn).into_iter().for_each(|worker| _ = worker.join());
        }
    }
}

#[test]
fn nor_is_it_without_line_tables() {
    let stripped = concat!(env!("CARGO_TARGET_TMPDIR"), "/stripped");
    let strip = Command::new("strip")
        .args(["--strip-debug", "-o", stripped])
        .arg(env::current_exe().unwrap())
        .status();
    assert!(strip.unwrap().success());
    let output = Command::new(stripped).args(["--exact", "an_idle_pool_is_none"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
}
