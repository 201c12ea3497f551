//! The allocator inside the seal, under random use.

use std::alloc::{self, Layout};
use std::hint::black_box;
use std::net::SocketAddr;

use canaries::canary::Canary;
use seedbed::{Context, Node, Outcome, Sim, secs};
use seedbed_format::Conclusion;

use crate::fixture::{attempt, run, runner_with};

/// A block, filled with its mark.
struct Block {
    start: *mut u8,
    layout: Layout,
    mark: u8,
}

impl Block {
    fn holds(&self, byte: u8, length: usize) -> bool {
        // SAFETY: the block is live, and callers ask only about bytes that have been written.
        let bytes = unsafe { std::slice::from_raw_parts(self.start, length) };
        self.start.addr().is_multiple_of(self.layout.align()) && bytes == vec![byte; length]
    }
}

#[seedbed::test(seeds = 8)]
fn blocks_are_aligned_zeroed_and_never_overlap(sim: &mut Sim<Canary>) -> Outcome {
    let (mut dice, mut live) = (sim.dice("heap"), Vec::<Block>::new());
    for step in 0..1500u32 {
        let bits = if dice.chance(1, 100) { 23 } else { dice.below(16) };
        let size = 1 + dice.below(1 << bits) as usize;
        let old = dice.chance(1, 2).then(|| live.pop()).flatten();
        let align = old.as_ref().map_or(1 << dice.below(9), |old| old.layout.align());
        let (layout, mark) = (Layout::from_size_align(size, align).unwrap(), step as u8 | 1);
        // SAFETY: no size is zero, and each block is resized or freed once, with its own layout.
        unsafe {
            let (start, byte, kept) = match &old {
                Some(old) => {
                    (alloc::realloc(old.start, old.layout, size), old.mark, size.min(old.layout.size()))
                }
                None => (alloc::alloc_zeroed(layout), 0, size),
            };
            let block = Block { start, layout, mark };
            sim.check("a block starts with the right bytes", block.holds(byte, kept))?;
            start.write_bytes(mark, size);
            live.push(block);
            dice.shuffle(&mut live);
            if let Some(block) = live.pop_if(|_| dice.chance(2, 5)) {
                sim.check("a block keeps its bytes", block.holds(block.mark, block.layout.size()))?;
                alloc::dealloc(block.start, block.layout);
            }
        }
    }
    Ok(())
}

/// Fills large blocks and frees them, and then fills small ones. Each must start as zeros, and keep its bytes.
struct Filler;

impl Node for Filler {
    type Config = usize;
    type Command = ();
    type Event = ();

    fn boot(&largest: &usize, _: &mut Context<()>) -> Self {
        for (count, size) in [(1, largest), (300, 6000), (9000, 200)] {
            let layout = Layout::from_size_align(size, 8).unwrap();
            // SAFETY: no size is zero, and each block is freed once.
            unsafe {
                let blocks = Vec::from_iter((0..count).map(|number: u32| {
                    let block = Block {
                        start: black_box(alloc::alloc_zeroed(layout)),
                        layout,
                        mark: number as u8 | 1,
                    };
                    assert!(block.holds(0, size));
                    block.start.write_bytes(block.mark, size);
                    block
                }));
                for block in blocks {
                    assert!(block.holds(block.mark, size));
                    alloc::dealloc(block.start, layout);
                }
            }
        }
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

/// Guards pages in each part of its heap, as crates for secrets do.
struct Guard;

impl Node for Guard {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        for size in [4096; 20].into_iter().chain([200_000]) {
            // SAFETY: the block has a whole page, and is not used again.
            unsafe {
                let block = alloc::alloc(Layout::from_size_align(size, 4096).unwrap());
                block.write_bytes(1, size);
                assert_eq!(libc::mprotect(block.cast(), 4096, libc::PROT_NONE), 0);
            }
        }
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 2)]
fn a_crash_lifts_the_guards_on_a_heap(sim: &mut Sim<Guard>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.run_for(secs(1))?;
    sim.restart(ada);
    sim.run_for(secs(1))
}

/// The pages of half the nodes are kept for their next boots.
#[seedbed::scenario]
fn refills(sim: &mut Sim<Filler>) -> Outcome {
    for number in 0..10 {
        let node = sim.start(&format!("node{number}"), [200_000, 1_200_000][number % 2]);
        for _ in 0..3 {
            sim.run_for(secs(1))?;
            sim.restart(node);
        }
    }
    sim.run_for(secs(1))
}

#[test]
fn small_blocks_take_the_room_of_large_ones_and_each_boot_finds_it_clean() {
    let mut runner = runner_with(|options| options.memory_limit = 45 << 20);
    assert_eq!(attempt(&mut runner, &run("refills", &[])).conclusion, Conclusion::Passed);
}
