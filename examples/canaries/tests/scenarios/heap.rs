//! The allocator inside the seal, under random use.

use std::alloc::{self, Layout};

use canaries::canary::Canary;
use seedbed::{Outcome, Sim};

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
