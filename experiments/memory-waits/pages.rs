//! Times a chain of dependent loads from the same number of cache lines, packed together and then one to a page.

use std::hash::{BuildHasher, RandomState};
use std::hint::black_box;
use std::time::Instant;

const MADV_HUGEPAGE: i32 = 14;
const LOADS: u32 = 3_000_000;

unsafe extern "C" {
    fn madvise(start: usize, length: usize, advice: i32) -> i32;
}

fn main() {
    for (lines, stride) in [(32_000, 64), (32_000, 4160), (128_000, 64), (128_000, 4160), (2_000_000, 64)] {
        let (words, random) = (stride / 8, RandomState::new());
        let mut memory = vec![0usize; lines * words];
        // SAFETY: the advice changes no contents.
        unsafe { madvise(memory.as_ptr().addr() & !4095, lines * stride, MADV_HUGEPAGE) };
        let mut order = Vec::from_iter(0..lines);
        order.sort_by_cached_key(|line| random.hash_one(line));
        for (place, line) in order.iter().enumerate() {
            memory[line * words] = order[(place + 1) % lines] * words;
        }
        let start = Instant::now();
        black_box((0..LOADS).fold(0, |at, _| memory[at]));
        println!("{lines} lines, {stride} bytes apart: {:?}", start.elapsed() / LOADS);
    }
}
