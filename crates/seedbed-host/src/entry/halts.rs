//! [Halting](Halts) a node's threads where the scenario may act.
//!
//! Invariant: a thread halts only just after a call in which it could have waited anyway, and no other thread runs before it
//! carries on. Unless the scenario acts, the node cannot tell that it has halted.

use std::cell::Cell;

use seedbed_sim::Halts;

use super::running::with_kernel;
use crate::coroutines::{self, with_coroutines};
use crate::seal::interruptibility::{Interruptibility, is_in_node_code};
use crate::seal::outside::is_outside;
use crate::seal::state::seal_state;

seal_state! {
    /// Those of the turn that is under way.
    static HALTS: Cell<Option<Halts>> = Cell::new(None);
    static IS_DUE: Cell<bool> = Cell::new(false);
    /// Whether a halt that is due must wait.
    static IS_PUT_OFF: Cell<bool> = Cell::new(false);
}

/// Runs the threads of a turn, which must stop once a halt [`is_due`]. Says whether one is.
#[inline]
pub(crate) fn during_turn(halts: Halts, run_threads: impl FnOnce()) -> bool {
    HALTS.set(Some(halts));
    IS_DUE.set(halts.at_input);
    IS_PUT_OFF.set(false);
    run_threads();
    end()
}

/// Lets the node halt no more in this turn, and says whether a halt was due.
#[inline]
pub(crate) fn end() -> bool {
    HALTS.set(None);
    IS_DUE.take()
}

#[inline]
pub(crate) fn is_due() -> bool {
    IS_DUE.get()
}

/// Notes an effect, after which the node halts if `is_awaited` says so.
#[inline]
pub(crate) fn note(is_awaited: impl FnOnce(Halts) -> bool) {
    IS_DUE.update(|is_due| is_due || HALTS.get().is_some_and(is_awaited));
}

/// Runs code in which the thread must not halt.
pub(crate) fn put_off<R>(code: impl FnOnce() -> R) -> R {
    let before = IS_PUT_OFF.replace(true);
    let result = code();
    IS_PUT_OFF.set(before);
    result
}

/// Halts the running thread if that is due, and it can. Says whether a signal may be run that has come meanwhile.
#[inline]
pub(crate) fn halt_if_due() -> bool {
    IS_DUE.get() && halt()
}

#[inline(never)]
fn halt() -> bool {
    let is_thread = with_coroutines(|all| all.is_running() && all.early_wait.is_none() && !all.has_returned)
        == Some(true);
    if !is_thread || IS_PUT_OFF.get() || is_outside() || std::thread::panicking() {
        return false;
    }
    let turn = with_kernel(|kernel, _| {
        kernel.halt_running_thread();
        kernel.turns()
    });
    let interruptibility = Interruptibility::take();
    // SAFETY: this is a coroutine, and it is not within `outside`. No caller borrows the kernel or the coroutines.
    unsafe { coroutines::suspend() };
    interruptibility.restore();
    is_in_node_code() && with_kernel(|kernel, _| kernel.turns()) != turn
}
