//! Ordinary nodes that make many calls or spin briefly pass, with no declaration. They are generated.

use std::hint::{black_box, spin_loop};
use std::io::{Read, Seek, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Dice, Link, Signal, micros};
use seedbed_format::Run;

use crate::fixture::run;
use crate::held_up_loops::{RESTS, is_suspected, leak, rest, yield_a_while};

/// Each with the shortest period, in milliseconds, at which a node may do it.
const JOBS: [(&str, u64); 10] = [
    ("stamps entries", 400),
    ("scans a file", 400),
    ("backs off", 2),
    ("spins to be punctual", 500),
    ("yields to be punctual", 5),
    ("hands over and yields", 2),
    ("hands over and spins", 2),
    ("produces and yields", 100),
    ("uses rayon", 2),
    ("yields in a runtime", 100),
];
const STOPS: [&str; 6] = ["none", "kill", "restart", "pause", "signal", "exit"];

fn job_of(name: &'static str) -> Box<dyn FnMut()> {
    let until_punctual = |wait: fn()| {
        let start = Instant::now();
        while start.elapsed() < micros(100) {
            wait();
        }
    };
    match name {
        "stamps entries" => Box::new(|| (0..50_000).for_each(|_| _ = black_box(Instant::now()))),
        "scans a file" => {
            let mut file =
                std::fs::File::options().create(true).append(true).read(true).open("/tmp/log").unwrap();
            file.write_all(&[0; 30_000]).unwrap();
            Box::new(move || {
                file.rewind().unwrap();
                (0..30_000).for_each(|_| file.read_exact(&mut [0]).unwrap());
            })
        }
        "backs off" => Box::new(yield_a_while),
        "spins to be punctual" => Box::new(move || until_punctual(spin_loop)),
        "yields to be punctual" => Box::new(move || until_punctual(thread::yield_now)),
        "produces and yields" => {
            let (items, inbox) = mpsc::channel();
            thread::spawn(move || inbox.iter().for_each(|()| {}));
            Box::new(move || {
                (0..500).for_each(|_| (items.send(()).unwrap(), (0..15).for_each(|_| thread::yield_now())).0)
            })
        }
        "uses rayon" => Box::new(|| _ = rayon_core::join(|| black_box(1), || black_box(2))),
        "yields in a runtime" => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            Box::new(move || (0..5_000).for_each(|_| runtime.block_on(tokio::task::yield_now())))
        }
        _ => {
            let ((jobs, inbox), is_done) = (mpsc::channel(), leak(AtomicBool::new(false)));
            thread::spawn(move || inbox.iter().for_each(|()| is_done.store(true, SeqCst)));
            Box::new(move || {
                jobs.send(()).unwrap();
                while !is_done.swap(false, SeqCst) {
                    if name.ends_with("yields") { thread::yield_now() } else { spin_loop() }
                }
            })
        }
    }
}

/// A worker does a job again and again. At its start, the node may load a large file.
struct Worker;

impl BlockingNode for Worker {
    type Config = u64;
    type Command = ();
    type Event = ();

    fn main(seed: u64, link: Link<Blocking<Self>>) {
        let mut dice = Dice::new(seed, "worker");
        let mut draw = |count: usize| (dice.bits() % count as u64) as usize;
        let (name, period) = JOBS[seed as usize % JOBS.len()];
        let (period, way, is_fed) = (millis(period + period * draw(2) as u64), RESTS[draw(4)], draw(2) == 0);
        (0..draw(2) * 150_000).for_each(|_| _ = black_box(Instant::now()));
        let (ticks, inbox) = mpsc::sync_channel(0);
        thread::spawn(move || {
            let mut job = job_of(name);
            loop {
                job();
                if is_fed { inbox.recv().unwrap() } else { rest(way, period) }
            }
        });
        thread::spawn(move || {
            while ticks.send(()).is_ok() {
                thread::sleep(period);
            }
        });
        link.blocking_command();
        std::process::exit(0)
    }
}

#[seedbed::scenario]
fn stops_a_worker(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    let (seed, mut dice) = (sim.seed(), sim.dice("stop"));
    sim.allow_exits(None);
    if dice.bits().is_multiple_of(2) {
        sim.allow(Faults::PREEMPT);
    }
    let ada = sim.start("ada", seed);
    sim.run_for(micros(dice.bits() % 2_500_000))?;
    match STOPS[seed as usize / JOBS.len() % STOPS.len()] {
        "kill" => sim.kill(ada),
        "restart" => sim.restart(ada),
        "pause" => sim.pause(ada),
        "signal" => sim.signal(ada, Signal::Terminate),
        "exit" => sim.command(ada, ()),
        _ => {}
    }
    sim.run_for(millis(20))
}

#[test]
fn a_node_that_works_hard_or_spins_briefly_passes_however_it_stops() {
    let seeds = 0..(JOBS.len() * STOPS.len()) as u64;
    let suspects = seeds.filter(|&seed| is_suspected(Run { seed, ..run("stops_a_worker", &[]) }));
    assert_eq!(Vec::from_iter(suspects.map(|seed| (seed, JOBS[seed as usize % JOBS.len()].0))), []);
}
