//! The build's allocator is mimalloc, and a node's memory is its own all the same.

use std::hint::black_box;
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

/// mimalloc asks for its first arena at a random place among these nodes' addresses.
#[seedbed::test(seeds = 3)]
fn its_arena_is_in_no_nodes_way(sim: &mut Sim<Blocking<Foreign>>) -> Outcome {
    let nodes = sim.start_many(300, ());
    sim.wait(nodes.each(event!(()))).within(secs(1)).map(drop)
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

#[link(name = "stdc++")]
unsafe extern "C" {
    #[link_name = "_Znwm"]
    safe fn new(size: usize) -> *mut u8;
    #[link_name = "_ZnwmSt11align_val_t"]
    safe fn new_aligned(size: usize, alignment: usize) -> *mut u8;
    #[link_name = "_ZdlPvm"]
    fn delete(block: *mut u8, size: usize);
    #[link_name = "_ZdlPvSt11align_val_t"]
    fn delete_aligned(block: *mut u8, alignment: usize);
    fn reallocarray(block: *mut u8, count: usize, each: usize) -> *mut u8;
    fn free(block: *mut u8);
}

/// With mimalloc's feature `override`, which `.ci/stacks` also turns on, all of these are mimalloc's.
fn allocate_as_c_and_cpp_do() {
    // The C library allocates the path, and Rust frees it.
    assert_eq!(std::fs::canonicalize("/").unwrap().as_os_str(), "/");
    // SAFETY: each block is freed once, by the function for its kind.
    unsafe {
        delete(black_box(new(100)), 100);
        let wide = black_box(new_aligned(100, 256));
        assert_eq!(wide.addr() % 256, 0);
        delete_aligned(wide, 256);
        free(black_box(reallocarray(black_box(reallocarray(std::ptr::null_mut(), 3, 5)), 300, 50)));
    }
}

struct Foreign;

impl BlockingNode for Foreign {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        allocate_as_c_and_cpp_do();
        link.emit(&());
    }
}

#[seedbed::test(seeds = 3)]
fn a_node_can_allocate_as_c_and_cpp_do(sim: &mut Sim<Blocking<Foreign>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(())).within(secs(1)).map(drop)
}

#[test]
fn so_can_an_ordinary_test() {
    allocate_as_c_and_cpp_do();
}
