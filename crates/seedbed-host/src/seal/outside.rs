//! Running code during a node's turn, or the scenario's, without their noticing.

use std::cell::Cell;

use super::current::ENTROPY;
use super::interruptibility::uninterrupted;
use super::memory::heap::Heap;
use super::memory::{allocator_counters, map_keys, stack_margin};
use super::state::seal_state;

seal_state! {
    /// A fault that abandons the code must clear it.
    pub(super) static IS_OUTSIDE: Cell<bool> = Cell::new(false);
}

/// Whether the calling code runs within [`outside`].
pub(crate) fn is_outside() -> bool {
    IS_OUTSIDE.get()
}

/// Runs `code` on the simulator's heap, and then puts back the entropy and the map keys of whoever was
/// running. They see the same addresses, random bytes and map orders whether or not it ran.
///
/// What `code` allocates outlives a crash. The caller's statics and thread-locals stay in place.
pub(crate) fn outside<R>(code: impl FnOnce() -> R) -> R {
    outside_on(Heap::SIMULATOR, code)
}

/// [`outside`], with another heap.
pub(crate) fn outside_on<R>(heap: Heap, code: impl FnOnce() -> R) -> R {
    // This is generic, so it can be compiled in a package that has a point at every block.
    uninterrupted(|| {
        let (entropy, keys) = (ENTROPY.get(), map_keys::get());
        let was_outside = IS_OUTSIDE.replace(true);
        let result = allocator_counters::unchanged_by(|| heap.during(code));
        IS_OUTSIDE.set(was_outside);
        stack_margin::close_for_node();
        ENTROPY.set(entropy);
        map_keys::set(keys);
        result
    })
}
