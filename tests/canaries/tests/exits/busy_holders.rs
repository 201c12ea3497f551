//! A loop does not pass because the thread that holds it up is busy too. Threads that work side by side pass.

use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::Run;

use crate::fixture::run;
use crate::held_up_loops::{LOCKS, RESTS, is_suspected, leak, lock_of, rest, yield_a_while};

fn work_for(length: u64) {
    let start = Instant::now();
    while start.elapsed() < millis(length) {
        thread::yield_now();
    }
}

fn repeat(round: impl Fn() + Send + 'static) {
    thread::spawn(move || {
        loop {
            round()
        }
    });
}

struct Server;

impl BlockingNode for Server {
    /// What the workers and the holders do, and the seed, which picks the lock and the way to rest.
    type Config = (String, String, usize);
    type Command = ();
    type Event = ();

    fn main((workers, holders, seed): Self::Config, link: Link<Blocking<Self>>) {
        let (lock, way) = (lock_of(LOCKS[seed % LOCKS.len()]), RESTS[seed % RESTS.len()]);
        let (ticks, ticker) = mpsc::sync_channel(0);
        let inboxes = [(); 2].map(|()| mpsc::channel());
        let jobs = leak(inboxes.each_ref().map(|(jobs, _)| jobs.clone()));
        for (_, inbox) in inboxes.into_iter().take(if workers == "polls" { 1 } else { 2 }) {
            match workers.as_str() {
                "polls" => repeat(move || (lock(&|| {}), thread::yield_now()).0),
                "do jobs" => repeat(move || (inbox.recv().unwrap(), yield_a_while(), lock(&|| {})).0),
                _ => unreachable!(),
            }
        }
        let hold = move |length| {
            lock(&|| rest(way, millis(5)));
            jobs.iter().for_each(|jobs| _ = jobs.send(()));
            work_for(length);
        };
        match holders.as_str() {
            "one" => repeat(move || hold(1)),
            "two" => [20, 23].into_iter().for_each(|length| repeat(move || hold(length))),
            "one that is woken" => {
                repeat(move || (thread::sleep(millis(9)), ticks.send(()).unwrap()).0);
                repeat(move || (lock(&|| ticker.recv().unwrap()), yield_a_while()).0);
            }
            _ => unreachable!(),
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(workers = "", holders = ""))]
fn has_busy_holders(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let config = (sim.param("workers")?, sim.param("holders")?, sim.seed() as usize);
    sim.start("ada", config);
    sim.run_for(millis(100))
}

#[test]
fn only_work_that_ends_without_its_holders_help_passes() {
    let cases = [
        ("polls", "one", 0..11, true),
        ("polls", "two", 0..3, true),
        ("polls", "one that is woken", 6..9, true),
        ("do jobs", "one", 0..11, false),
        ("do jobs", "one that is woken", 0..3, false),
    ];
    let mut wrong = Vec::new();
    for (workers, holders, seeds, is_endless) in cases {
        let run = run("has_busy_holders", &[("workers", workers), ("holders", holders)]);
        let seeds = seeds.filter(|&seed| is_suspected(Run { seed, ..run.clone() }) != is_endless);
        wrong.extend(seeds.map(|seed| (workers, holders, seed)));
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}
