//! Correct nodes whose logs sharing changes.

use std::collections::HashSet;
use std::hint::black_box;
use std::sync::{Mutex, OnceLock};
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

struct Record {
    key: usize,
    digest: OnceLock<usize>,
}

impl Record {
    fn digest(&self) -> usize {
        *self.digest.get_or_init(|| black_box(HashSet::<usize>::from_iter(0..=self.key)).len())
    }
}

#[inline(never)]
fn verify(record: &Record) -> usize {
    black_box(record.digest()) + 1
}

static TABLE: Mutex<[usize; 3]> = Mutex::new([1, 2, 3]);

#[inline(never)]
fn look_up(key: usize) -> usize {
    TABLE.lock().unwrap()[key]
}

seedbed::share!(verify => fn(record: &Record) -> usize, inputs = record.key);
seedbed::share!(look_up => fn(key: usize) -> usize);

struct Caller;

impl BlockingNode for Caller {
    type Config = String;
    type Command = ();
    type Event = Vec<u8>;

    fn main(case: String, link: Link<Blocking<Self>>) {
        for key in [0, 1, 2, 0].map(black_box) {
            let record = Record { key, digest: OnceLock::new() };
            black_box(if case == "argument" { verify(&record) + record.digest() } else { look_up(key) });
        }
        if case == "sleeper" {
            thread::spawn(|| TABLE.lock().map(|_guard| thread::sleep(millis(10))).unwrap());
            thread::sleep(millis(1));
            black_box(look_up(black_box(0)));
        }
        link.emit(&HashSet::<u8>::from_iter(0..12).into_iter().collect());
        link.blocking_command();
    }
}

#[seedbed::scenario(params(case = "nothing"))]
fn shares(sim: &mut Sim<Blocking<Caller>>) -> Outcome {
    let case: String = sim.param("case")?;
    sim.start_many(5, case);
    sim.run_for(secs(1))
}
