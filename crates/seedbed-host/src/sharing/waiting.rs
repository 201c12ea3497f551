//! Letting a shared function wait, as it must if another of the node's threads holds its lock or is filling its table.
//!
//! A wait shows in the log, so a call that may have to wait is never spared.

use std::cell::Cell;

use seedbed_kernel::Wait;

use super::hook::hooks;
use crate::entry::running::with_kernel;
use crate::seal::memory::heap::{Heap, Lent};
use crate::seal::outside::{back_inside, is_outside};
use crate::seal::state::seal_state;

seal_state! {
    /// The heap of the code that may wait, and its node's own. A log line within that code has a third.
    static HEAPS: Cell<Option<(Heap, Heap)>> = Cell::new(None);
}

/// Whether some code runs for a node's own call, and so may wait.
#[derive(Clone, Copy)]
pub(super) struct Permit(Option<Heap>);

impl Permit {
    /// That of the calling code.
    pub(super) fn of_caller() -> Self {
        let current = Heap::current().filter(|&heap| heap != Heap::SIMULATOR);
        let inherited = || HEAPS.get().filter(|&(heap, _)| Some(heap) == current).map(|(_, own)| own);
        Self(if is_outside() { inherited() } else { current })
    }

    /// Passes it on to `code`, which runs outside the node.
    pub(super) fn lend<R>(self, code: impl FnOnce() -> R) -> R {
        let before = HEAPS.replace(Heap::current().zip(self.0));
        let result = code();
        HEAPS.set(before);
        result
    }
}

/// Runs `suspend` back in the node and with every hook in place, if the calling code may wait. Says whether it may.
#[cold]
pub(crate) fn wait(suspend: fn()) -> bool {
    let Permit(Some(own)) = Permit::of_caller() else { return false };
    let lift = || hooks().filter(|hook| hook.set_lifted(false)).collect::<Vec<_>>();
    let (heaps, lifted) = (HEAPS.take(), Lent::new(Heap::SIMULATOR.during(lift)));
    back_inside(own, suspend);
    lifted.iter().for_each(|hook| _ = hook.set_lifted(true));
    HEAPS.set(heaps);
    true
}

/// Withdraws the permit of code that a fault has abandoned.
pub(super) fn recover() {
    HEAPS.set(None);
}

/// Whether a thread besides the caller is stalled or ready to run, and so may be anywhere in its code.
pub(super) fn is_another_thread_at_work() -> bool {
    with_kernel(|kernel, _| {
        let is_at_work = |wait: &Option<Wait>| matches!(wait, None | Some(Wait::Stall | Wait::EndOfAnyStall));
        kernel.threads().filter(|thread| is_at_work(&thread.wait)).nth(1).is_some()
    })
}
