//! Having the standard library call the first thread of every process `main`.
//!
//! It does so for the thread whose id is in a static, which only the start of a real `main` sets.

use std::num::NonZeroU64;
use std::ops::Range;
use std::{io, mem, thread};

use super::allocator_counters;

/// Finds that static as the word of `statics` that gives this thread its name, and sets it. The thread gets only its id, since
/// its handle would be common to all nodes.
///
/// # Safety
/// The ranges must be mapped and include this thread's thread-locals, and only this thread may use them.
pub(crate) unsafe fn name(statics: &[Range<usize>]) {
    let words =
        statics.iter().flat_map(|range| (range.start.next_multiple_of(8)..range.end / 8 * 8).step_by(8));
    let words = words.filter(|&address| !allocator_counters::has(address)).map(|address| address as *mut u64);
    // Locking a stream takes the thread's id.
    drop(io::stderr().lock());
    // SAFETY: the caller's promise. While a word is changed, only the name is read. The handle is leaked.
    unsafe {
        let untouched = Vec::from_iter(words.clone().map(|word| word.read_volatile()));
        let own = mem::ManuallyDrop::new(thread::current());
        let id = mem::transmute::<thread::ThreadId, NonZeroU64>(own.id()).get();
        let found = words.clone().filter(|word| word.read_volatile() == 0).find(|word| {
            word.write_volatile(id);
            let is_named = std::hint::black_box(&own).name().is_some();
            word.write_volatile(0);
            is_named
        });
        words
            .zip(untouched)
            .filter(|(word, old)| word.read_volatile() != *old)
            .for_each(|(word, old)| word.write_volatile(old));
        found.inspect(|word| word.write_volatile(id));
    }
}
