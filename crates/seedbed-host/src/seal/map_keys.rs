//! Making a native node's `HashMap` order depend on that node alone.
//!
//! The standard library draws a hash key once for each thread and adds one for each new map. Native
//! nodes share the thread, so one node's order would depend on how many maps all the others had
//! made, and removing a bystander would change it. Each activation therefore sets the key.

use std::cell::Cell;
use std::hash::RandomState;
use std::{ptr, slice};

use super::executable::Executable;
use super::heap::Heap;
use super::state::seal_state;

seal_state! {
    static KEYS: Cell<*mut [u64; 2]> = Cell::new(ptr::null_mut());
}

/// Finds the key as the thread-local that counts up, and leaves the thread-locals as they were.
/// Should a later standard library keep it elsewhere, runs still repeat but shrink less well.
pub(super) fn locate(executable: &Executable) {
    let block = executable.thread_locals();
    let (start, words) = (block.start as *mut u64, block.len() / size_of::<u64>());
    // SAFETY: the block is this thread's, and the slice is gone before anything writes to it.
    let read = || unsafe { slice::from_raw_parts(std::hint::black_box(start), words) }.to_vec();
    let make_a_map = || {
        std::hint::black_box(RandomState::new());
        read()
    };
    let (untouched, first, second) = (read(), make_a_map(), make_a_map());
    if let Some(index) = (0..words - 1).find(|&index| second[index] == first[index].wrapping_add(1)) {
        KEYS.set(start.wrapping_add(index).cast());
    }
    // SAFETY: only the key changed, and it has no destructor.
    unsafe { ptr::copy_nonoverlapping(untouched.as_ptr(), start, words) };
}

/// Has the common hashers make their global seeds now.
///
/// The standard library's would otherwise overwrite a node's key. The others mix in a heap address,
/// so if the scenario used one first, its seed would come from the simulator's heap, and differ
/// between a search and its replay.
pub(super) fn initialise() {
    Heap::NODES.during(|| {
        std::hint::black_box((
            RandomState::new(),
            ahash::RandomState::new(),
            foldhash::fast::RandomState::default(),
            foldhash01::fast::RandomState::default(),
        ));
    });
}

/// Sets the key for new maps, and returns the one before.
#[inline]
pub(super) fn replace(keys: [u64; 2]) -> [u64; 2] {
    // SAFETY: the pointer is null or names the key, for which any value is valid.
    unsafe { KEYS.get().as_mut() }.map_or(keys, |place| std::mem::replace(place, keys))
}
