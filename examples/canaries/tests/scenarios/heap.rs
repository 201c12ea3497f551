//! The allocator inside the seal, under random use.

use std::alloc::{self, Layout};

use canaries::canary::Canary;
use seedbed::{Link, Outcome, Sim, Tokio, TokioNode, secs};
use seedbed_format::{Attempt, Choices, Conclusion};

use crate::fixture::{run, runner_with};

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

/// Allocates 3 MB of buckets in a row, fills as many as its configuration says, and then reuses some for aligned blocks.
struct Table;

impl TokioNode for Table {
    type Config = usize;
    type Command = ();
    type Event = ();

    async fn run(filled: usize, link: Link<Self>) {
        let allocate = |size, align, mark| {
            let layout = Layout::from_size_align(size, align).unwrap();
            // SAFETY: no size is zero.
            Block { start: std::hint::black_box(unsafe { alloc::alloc_zeroed(layout) }), layout, mark }
        };
        let fill = |block: &Block| {
            assert!(block.holds(0, block.layout.size()));
            // SAFETY: the block is live.
            unsafe { block.start.write_bytes(block.mark, block.layout.size()) };
        };
        let mark = |number: usize| if number < filled { number as u8 | 1 } else { 0 };
        let mut buckets = Vec::from_iter((0..1000).map(|number| allocate(3000, 8, mark(number))));
        buckets.push(allocate(200_000, 8, 7));
        buckets.iter().for_each(fill);
        for bucket in buckets[..100].iter_mut().step_by(3) {
            for align in [256, 8] {
                // SAFETY: it is live, and is replaced at once.
                unsafe { alloc::dealloc(bucket.start, bucket.layout) };
                *bucket = allocate(3000 - align, align, 2);
                fill(bucket);
            }
        }
        assert!(buckets.iter().all(|bucket| bucket.holds(bucket.mark, bucket.layout.size())));
        link.command().await;
    }
}

#[seedbed::scenario(params(filled = 0))]
fn tables(sim: &mut Sim<Tokio<Table>>) -> Outcome {
    let filled: usize = sim.param("filled")?;
    let nodes = Vec::from_iter((0..20).map(|number| sim.start(&format!("node{number}"), filled)));
    sim.run_for(secs(1))?;
    nodes.into_iter().for_each(|node| sim.restart(node));
    sim.run_for(secs(1))
}

#[test]
fn empty_buckets_do_not_count_against_the_memory_limit_and_full_ones_do() {
    let attempt = |filled, limit: u64| {
        let attempt = Attempt::new(run("tables", &[("filled", filled)]), Choices::Strategy);
        runner_with(|options| options.memory_limit = limit << 20)
            .attempt(&attempt, drop)
            .map(|ending| ending.conclusion)
    };
    assert_eq!(attempt("50", 40).unwrap(), Conclusion::Passed);
    assert_eq!(attempt("1000", 100).unwrap(), Conclusion::Passed);
    assert!(attempt("1000", 40).unwrap_err().to_string().contains("memory"));
}
