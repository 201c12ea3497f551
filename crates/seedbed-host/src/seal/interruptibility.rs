//! Whether the running code is a thread's own, and so may be stalled at a [point](crate::entry::points).

use std::cell::Cell;

use super::memory::heap::Heap;
use super::state::seal_state;

seal_state! {
    /// The heap of the node whose thread is running. It is `None` while no point may count.
    static NODE_HEAP: Cell<Option<Heap>> = Cell::new(None);
}

/// Whether points count in some thread, which that thread keeps while it is suspended.
pub(crate) struct Interruptibility(Option<Heap>);

impl Interruptibility {
    /// That of a thread that starts now.
    pub(crate) fn of_new_thread() -> Self {
        Self(Heap::current())
    }

    /// Stops points from counting, and returns what was the case before.
    #[inline]
    pub(crate) fn take() -> Self {
        Self(NODE_HEAP.take())
    }

    /// Makes this the case.
    #[inline]
    pub(crate) fn restore(self) {
        NODE_HEAP.set(self.0);
    }
}

/// Runs `code` with no points in it. It can still block.
#[inline]
pub(crate) fn uninterrupted<R>(code: impl FnOnce() -> R) -> R {
    let before = Interruptibility::take();
    let result = code();
    before.restore();
    result
}

/// Whether points count now.
#[inline]
pub(crate) fn is_in_node_code() -> bool {
    NODE_HEAP.get().is_some_and(|heap| Some(heap) == Heap::current()) && !std::thread::panicking()
}
