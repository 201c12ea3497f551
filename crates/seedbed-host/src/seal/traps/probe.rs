//! Running seedbed's own code on pointers that a node gave it, which may be invalid.

use std::cell::Cell;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

use crate::seal::memory::stack::Continuation;
use crate::seal::state::seal_state;

const STACK_SIZE: usize = 256 << 10;

seal_state! {
    static STACK_TOP: Cell<usize> = Cell::new(0);
    static CALLER: Continuation = Continuation::new();
    /// A fault that abandons the node must clear it.
    pub(super) static IS_PROBING: Cell<bool> = Cell::new(false);
}

/// Makes the stack that probes run on, which attempts inherit.
pub(crate) fn prepare() {
    STACK_TOP.set(vec![0u128; STACK_SIZE / size_of::<u128>()].leak().as_ptr_range().end.addr());
}

/// Runs `code` until it returns or touches invalid memory, and says whether it returned.
///
/// # Safety
/// It must be sound to abandon `code` at any access, without dropping anything.
#[inline]
pub(crate) unsafe fn probe(mut code: impl FnMut()) -> bool {
    if IS_PROBING.get() {
        // The stack is in use, and the outer probe takes any fault.
        code();
        return true;
    }
    // The caller's stack may overflow during the switch, and `CALLER` cannot be resumed before that is over.
    let mut code = || {
        IS_PROBING.set(true);
        compiler_fence(SeqCst);
        code();
    };
    // SAFETY: the caller's promise, and only probes use the stack.
    unsafe { CALLER.call_on(STACK_TOP.get(), &mut code) };
    IS_PROBING.replace(false)
}

/// The plain numbers that lie at an address, or their default if it is not mapped.
pub(crate) fn read<T: Copy + Default>(address: u64) -> T {
    let mut value = T::default();
    // SAFETY: it only reads plain numbers.
    unsafe { probe(|| value = (address as *const T).read_unaligned()) };
    value
}

/// Abandons the probe that is under way, if one is.
pub(crate) fn give_up() {
    if IS_PROBING.replace(false) {
        // SAFETY: `probe` is waiting there, and its caller has promised that the code can be abandoned.
        unsafe { Continuation::new().switch_to(&CALLER) };
    }
}
