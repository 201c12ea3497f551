//! The build's allocator is mimalloc, and a node's memory is its own all the same.

use std::process::Command;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

const LEAK: usize = 8 << 20;

/// Leaks a block, and reports where it lies.
struct Leaker;

impl BlockingNode for Leaker {
    type Config = ();
    type Command = ();
    type Event = usize;

    fn main((): (), link: Link<Blocking<Self>>) {
        link.emit(&vec![1u8; LEAK].leak().as_ptr().addr());
    }
}

#[seedbed::test(seeds = 3)]
fn a_leak_is_counted(sim: &mut Sim<Blocking<Leaker>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.wait(event!(_)).within(secs(1))?;
    sim.check("the leak is counted", sim.live_bytes(ada) >= LEAK)
}

#[test]
fn a_stripped_build_counts_it_too() {
    let stripped = concat!(env!("CARGO_TARGET_TMPDIR"), "/stripped");
    assert!(
        Command::new("strip")
            .arg(std::env::current_exe().unwrap())
            .args(["-o", stripped])
            .status()
            .unwrap()
            .success()
    );
    let output = Command::new(stripped).args(["--exact", "allocator::a_leak_is_counted"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
}
