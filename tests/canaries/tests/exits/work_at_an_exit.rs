//! Nothing runs after an exit, so it is judged by how busy the node was just before.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Tokio, TokioNode};
use seedbed_format::Run;

use crate::fixture::{attempt, run, runner};
use crate::held_up_loops::{LOCKS, is_suspected, leak, lock_of};

struct Server;

impl BlockingNode for Server {
    /// What two workers do, for how many milliseconds `main` keeps them busy, how many later it ends, and how.
    type Config = (String, u64, u64, String);
    type Command = ();
    type Event = ();

    fn main((work, busy, idle, end): Self::Config, _: Link<Blocking<Self>>) {
        static IS_READY: AtomicBool = AtomicBool::new(false);
        let ((_jobs, inbox), (done, answers)) = (mpsc::channel::<()>(), mpsc::channel());
        let (inbox, work) = (leak(Mutex::new(inbox)), leak(work));
        let lock = lock_of(work.strip_prefix("poll ").unwrap_or("std"));
        for done in [done.clone(), done] {
            thread::spawn(move || {
                match work.as_str() {
                    "wait" => {
                        while !IS_READY.load(SeqCst) {
                            thread::yield_now();
                        }
                    }
                    _ => loop {
                        lock(&|| {});
                        thread::yield_now();
                    },
                }
                done.send(()).unwrap();
                inbox.lock().unwrap().recv()
            });
        }
        thread::sleep(millis(busy));
        IS_READY.store(true, SeqCst);
        if !work.starts_with("poll") {
            answers.iter().take(2).count();
        }
        if end == "exit twice" {
            thread::spawn(move || {
                thread::sleep(millis(idle + 1));
                std::process::exit(0)
            });
        }
        lock(&|| {
            thread::sleep(millis(idle));
            assert!(end != "panic", "as told");
            if end == "abort" {
                std::process::abort();
            }
            std::process::exit(0)
        })
    }
}

#[seedbed::scenario(params(work = "", busy = 0, idle = 0, end = "", bound = 20))]
fn ends_by_itself(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let (end, bound): (String, _) = (sim.param("end")?, sim.param("bound")?);
    if end != "exit without leave" {
        sim.allow_exits(None);
    }
    sim.set_busy_bound(millis(bound));
    let config = (sim.param("work")?, sim.param("busy")?, sim.param("idle")?, end);
    sim.start("ada", config);
    sim.run_for(secs(1))
}

#[test]
fn an_exit_has_no_answer_if_it_follows_a_second_over_the_bound() {
    // An end that comes after 1,000 ms is seen only apart from the run.
    let cases = [
        ("wait", "5", "0", "exit", "20", false),
        ("wait", "50", "1", "exit", "20", true),
        ("wait", "50", "1", "exit", "200", false),
        ("wait", "300", "3000", "exit", "20", false),
        ("wait", "5", "3000", "panic", "20", false),
        ("wait", "5", "3000", "abort", "20", false),
        ("wait", "5", "3000", "exit without leave", "20", false),
        ("wait", "500", "3000", "exit twice", "20", false),
        ("poll std", "5", "0", "exit", "2", true),
        ("poll parking", "15", "500", "exit", "20", true),
        ("poll std", "300", "3000", "exit", "20", true),
        ("poll parking", "300", "8000", "exit", "20", true),
        ("poll std", "5", "3000", "exit", "20", false),
        ("poll semaphore", "300", "100", "exit", "20", true),
    ];
    let mut wrong = Vec::new();
    for case @ (work, busy, idle, end, bound, is_over) in cases {
        let parameters = [("work", work), ("busy", busy), ("idle", idle), ("end", end), ("bound", bound)];
        let run = run("ends_by_itself", &parameters);
        let seeds = (0..2).filter(|&seed| is_suspected(Run { seed, ..run.clone() }) != is_over);
        wrong.extend(seeds.map(|seed| (case, seed)));
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

/// A thread loops at a lock. At a command the process ends, in the way that the seed draws.
struct Looper;

const WAYS: [&str; 7] = [
    "plainly",
    "with the lock",
    "joined",
    "behind a third",
    "with a flag",
    "with a panic",
    "beside a producer",
];

impl BlockingNode for Looper {
    /// The seed, and for how many milliseconds the thread loops.
    type Config = (usize, u64);
    type Command = ();
    type Event = ();

    fn main((seed, length): Self::Config, link: Link<Blocking<Self>>) {
        static IS_STOPPING: AtomicBool = AtomicBool::new(false);
        let (lock, way) = (lock_of(LOCKS[seed % LOCKS.len()]), WAYS[seed % WAYS.len()]);
        // SAFETY: it takes no pointer. Unlike `exit` it wants no stream's lock.
        let (start, exit) = (Instant::now(), || unsafe { libc::_exit(0) });
        thread::spawn(move || {
            while start.elapsed() < millis(length) && !IS_STOPPING.load(SeqCst) {
                (lock(&|| {}), thread::yield_now()).0
            }
            assert!(way != "with a panic" || !IS_STOPPING.load(SeqCst));
            thread::park();
        });
        link.blocking_command();
        let (sender, receiver) = mpsc::channel();
        match way {
            "with the lock" => lock(&|| exit()),
            "joined" => lock(&|| thread::spawn(exit).join().unwrap()),
            "behind a third" => {
                thread::spawn(move || lock(&|| (sender.send(Vec::new()).unwrap(), thread::park()).0));
                receiver.recv().unwrap();
            }
            "beside a producer" => {
                thread::spawn(move || {
                    while sender.send(vec![1u8; 1 << 20]).is_ok() {
                        thread::sleep(millis(1));
                    }
                });
                receiver.iter().take(5).for_each(drop);
            }
            _ => IS_STOPPING.store(way != "plainly", SeqCst),
        }
        exit()
    }
}

#[seedbed::scenario(params(length = 0, told_at = 0))]
fn is_told_to_exit(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    let (length, told_at) = (sim.param("length")?, sim.param("told_at")?);
    sim.allow_exits(None);
    let ada = sim.start("ada", (sim.seed() as usize, length));
    sim.run_for(millis(told_at))?;
    sim.command(ada, ());
    sim.wait(seedbed::exited(ada)).within(secs(1)).map(drop)
}

#[test]
fn no_way_of_exiting_hides_a_loop_or_blames_a_brief_one() {
    let mut wrong = Vec::new();
    for seed in 0..(LOCKS.len() * WAYS.len()) as u64 {
        let told_at = [50, 1020, 3000][seed as usize % 3].to_string();
        for (length, is_endless) in [("3", false), ("1000000", true)] {
            let run = run("is_told_to_exit", &[("length", length), ("told_at", &told_at)]);
            wrong.extend((is_suspected(Run { seed, ..run }) != is_endless).then_some((seed, length)));
        }
    }
    assert_eq!(wrong, []);
}

/// Its workers yield after each job, as those of a work-stealing pool do.
struct Pool;

impl BlockingNode for Pool {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        for _ in 0..3 {
            let (jobs, inbox) = mpsc::channel();
            thread::spawn(move || {
                while jobs.send(()).is_ok() {
                    thread::sleep(millis(7))
                }
            });
            thread::spawn(move || inbox.iter().for_each(|()| (0..40).for_each(|_| thread::yield_now())));
        }
        link.blocking_command();
        std::process::exit(0)
    }
}

fn exit_often<T: seedbed::Launch<Config = (), Command = ()>>(sim: &mut Sim<T>, count: u32) -> Outcome {
    sim.allow_exits(None);
    let ada = sim.start("ada", ());
    (0..count).try_for_each(|_| {
        sim.run_for(millis(200))?;
        sim.command(ada, ());
        sim.run_for(millis(20))?;
        sim.restart(ada);
        Ok(())
    })
}

#[seedbed::scenario]
fn a_pool_exits_often(sim: &mut Sim<Blocking<Pool>>) -> Outcome {
    exit_often(sim, 80)
}

#[test]
fn many_exits_do_not_cost_their_square() {
    let ending = attempt(&mut runner(), &run("a_pool_exits_often", &[]));
    assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed);
}

/// Every exit finds its runtime busy.
struct BusyRuntime;

impl TokioNode for BusyRuntime {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), link: Link<Self>) {
        tokio::spawn(async {
            tokio::time::sleep(millis(197)).await;
            let start = std::time::Instant::now();
            while start.elapsed() < millis(6) {
                tokio::task::yield_now().await;
            }
        });
        link.command().await;
    }
}

#[seedbed::test(seeds = 1)]
fn a_runtime_may_exit_often_in_the_midst_of_brief_work(sim: &mut Sim<Tokio<BusyRuntime>>) -> Outcome {
    exit_often(sim, 100)
}
