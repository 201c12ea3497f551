//! Running the user's code so that a fault ends only that code, and is nobody's failure.

use std::cell::Cell;

use crate::seal::memory::stack::Continuation;
use crate::seal::state::seal_state;

seal_state! {
    static CALLER: Continuation = Continuation::new();
    static IS_CONTAINED: Cell<bool> = Cell::new(false);
    /// What the latest code that was refused had done.
    pub(crate) static REFUSED: Cell<Option<&'static str>> = Cell::new(None);
}

/// Whether the calling code runs within [`contain`].
#[inline]
pub(crate) fn is_contained() -> bool {
    IS_CONTAINED.get()
}

/// Runs `code` on the stack that ends at `top`. Returns `None` if it panics, crashes or uses a link.
/// What it prints is dropped.
///
/// # Safety
/// The stack must be unused, calls must not nest, and it must be sound to abandon `code` without dropping anything.
pub(crate) unsafe fn contain<R>(top: usize, mut code: impl FnMut() -> R) -> Option<R> {
    let mut result = None;
    REFUSED.set(None);
    IS_CONTAINED.set(true);
    // SAFETY: the caller's promise.
    unsafe { CALLER.call_on(top, &mut || result = Some(code())) };
    IS_CONTAINED.set(false);
    result
}

/// Abandons the code that is contained, if any is.
#[inline]
pub(crate) fn give_up() {
    if is_contained() {
        // SAFETY: `contain` is waiting there, and its caller has promised that the code can be abandoned.
        unsafe { Continuation::new().switch_to(&CALLER) };
    }
}
