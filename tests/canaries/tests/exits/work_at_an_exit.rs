//! A busy wait that is over is not blamed on a node that exits, and exits take little time to judge.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, mpsc};
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Tokio, TokioNode};
use seedbed_format::{Attempt, Choices, Run};

use crate::fixture::{attempt, run, runner, runner_with};
use crate::held_up_loops::{is_suspected, leak, lock_of, yield_a_while};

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
                    "toil" => (0..40).for_each(|_| yield_a_while()),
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

#[seedbed::scenario(params(work = "", busy = 0, idle = 0, end = ""))]
fn ends_by_itself(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let end: String = sim.param("end")?;
    if end != "exit without leave" {
        sim.allow_exits(None);
    }
    let config = (sim.param("work")?, sim.param("busy")?, sim.param("idle")?, end);
    sim.start("ada", config);
    sim.run_for(secs(1))
}

#[test]
fn an_exit_is_blamed_only_for_work_that_it_may_have_held_up() {
    // An end that comes after 1,000 ms is seen only apart from the run.
    let cases = [
        ("wait", "5", "0", "exit", false),
        ("wait", "50", "1", "exit", false),
        ("wait", "300", "500", "exit", false),
        ("wait", "5", "3000", "exit", false),
        ("wait", "5", "3000", "panic", false),
        ("wait", "5", "3000", "abort", false),
        ("wait", "5", "3000", "exit without leave", false),
        ("poll std", "5", "3000", "exit without leave", true),
        ("wait", "500", "3000", "exit twice", false),
        ("toil", "0", "0", "exit", false),
        ("toil", "0", "20", "exit", false),
        ("poll std", "5", "0", "exit", true),
        ("poll parking", "5", "500", "exit", true),
        ("poll written", "5", "3000", "panic", true),
        ("poll semaphore", "300", "100", "exit", true),
    ];
    let mut wrong = Vec::new();
    for case @ (work, busy, idle, end, is_endless) in cases {
        let run = run("ends_by_itself", &[("work", work), ("busy", busy), ("idle", idle), ("end", end)]);
        // A loop takes seconds to judge.
        let seeds = (u64::from(is_endless)..2)
            .filter(|&seed| is_suspected(Run { seed, ..run.clone() }) != is_endless);
        wrong.extend(seeds.map(|seed| (case, seed)));
    }
    assert!(wrong.is_empty(), "{wrong:?}");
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

/// Every exit finds its runtime busy, and so needs an execution of its own.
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

#[seedbed::scenario]
fn a_runtime_exits_often(sim: &mut Sim<Tokio<BusyRuntime>>) -> Outcome {
    exit_often(sim, 100)
}

#[test]
fn the_executions_that_judge_exits_share_one_limit() {
    let mut runner = runner_with(|options| options.wall_limit = secs(3).into());
    let attempt = Attempt::new(run("a_runtime_exits_often", &[]), Choices::Strategy);
    let why = runner.attempt(&attempt, drop).unwrap_err().to_string();
    assert!(why.contains("3s"), "{why}");
}
