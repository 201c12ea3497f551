//! The statics in which a wrapper of the global allocator counts, as for a metric or a cap.
//!
//! seedbed's own code allocates through that wrapper too, during a node's turn and with the node's statics in place. So
//! the server finds the words that allocating changes, and they are put back after such code.

use std::alloc::{self, Layout};
use std::cell::OnceCell;
use std::hint::black_box;
use std::ops::Range;

use super::thread_record::Record;
use crate::seal::state::seal_state;

/// A wrapper that changes more words than this does more than count.
const COUNTERS_MAX: usize = 32;
/// No count gets this high, and every address that the server allocates at is higher, unless it has no PIE.
const ADDRESSES_MIN: u64 = 1 << 40;

seal_state! {
    static COUNTERS: OnceCell<Vec<usize>> = OnceCell::new();
}

/// Finds the counters among `statics`. A wrapper that keeps pointers there is left alone.
///
/// # Safety
/// The ranges must be mapped, and only this thread may use them.
pub(crate) unsafe fn locate(statics: &[Range<usize>]) {
    let words = Vec::from_iter(statics.iter().flat_map(|range| (range.start / 8 * 8..range.end).step_by(8)));
    // SAFETY: the caller's promise.
    let read = |&word: &usize| unsafe { (word as *const u64).read_volatile() };
    let (mut before, mut has_changed) = (vec![0; words.len()], vec![false; words.len()]);
    before.iter_mut().zip(&words).for_each(|(before, word)| *before = read(word));
    let mut note_changes = || {
        for ((word, before), has_changed) in words.iter().zip(&before).zip(&mut has_changed) {
            *has_changed |= read(word) != *before;
        }
    };
    // The block is larger than all that the server has allocated, so it raises a peak too.
    let [first, grown] =
        [32 << 20, 64 << 20].map(|size| Layout::from_size_align(size, 8).expect("it is valid"));
    // SAFETY: the block is resized and freed with its own layout.
    unsafe {
        let block = black_box(alloc::alloc_zeroed(first));
        note_changes();
        if !block.is_null() {
            let moved = black_box(alloc::realloc(block, first, grown.size()));
            note_changes();
            if moved.is_null() { alloc::dealloc(block, first) } else { alloc::dealloc(moved, grown) }
        }
        drop(black_box(Box::new(0u8)));
    }
    note_changes();
    let changed = || words.iter().zip(&before).zip(&has_changed).filter(|(_, has_changed)| **has_changed);
    let only_counts =
        changed().count() <= COUNTERS_MAX && changed().all(|((word, _), _)| read(word) < ADDRESSES_MIN);
    if only_counts {
        let counters = Vec::from_iter(changed().map(|((&word, _), _)| word));
        // SAFETY: the words are only counts.
        changed().for_each(|((&word, &before), _)| unsafe { (word as *mut u64).write_volatile(before) });
        _ = COUNTERS.set(counters);
    }
}

/// Whether the word at this address is a counter.
pub(super) fn has(word: usize) -> bool {
    COUNTERS.get().is_some_and(|counters| counters.contains(&word))
}

/// Runs `code`, and then puts the counters back.
#[inline]
pub(crate) fn unchanged_by<R>(code: impl FnOnce() -> R) -> R {
    match COUNTERS.get().map(Vec::as_slice) {
        Some(counters @ [_, ..]) => with_saved(counters, code),
        _ => code(),
    }
}

/// The copies are large, and the frame of its caller may take room on the node's stack.
#[cold]
#[inline(never)]
fn with_saved<R>(counters: &[usize], code: impl FnOnce() -> R) -> R {
    let _saved = Saved::new(counters);
    code()
}

struct Saved {
    values: [u64; COUNTERS_MAX],
}

/// The running thread's counters.
fn places(counters: &[usize]) -> impl Iterator<Item = *mut u64> {
    counters.iter().map(|&word| Record::selected().own_copy_of(word) as _)
}

impl Saved {
    #[cold]
    fn new(counters: &[usize]) -> Self {
        let mut values = [0; COUNTERS_MAX];
        for (place, value) in places(counters).zip(&mut values) {
            // SAFETY: each place is a counter.
            *value = unsafe { place.read_volatile() };
        }
        Self { values }
    }
}

impl Drop for Saved {
    #[cold]
    fn drop(&mut self) {
        let places = COUNTERS.get().into_iter().flat_map(|counters| places(counters));
        // SAFETY: each place is a counter, for which any value is valid.
        places.zip(self.values).for_each(|(place, value)| unsafe { place.write_volatile(value) });
    }
}
