//! The seal's own variables, and the switch that turns it on.
//!
//! Private nodes each have a copy of the executable's statics (see [`super::memory::statics`]). The seal's
//! variables must be the same for all of them, so they live in a section that is never copied.

use std::cell::Cell;
use std::ops::{Deref, Range};

/// A variable declared by [`seal_state!`].
#[repr(align(8))]
pub(crate) struct SealVariable<T>(pub(crate) T);

// SAFETY: these variables are written only in a fork server and its attempts, where a single
// thread runs. An ordinary test process merely reads their initial values.
unsafe impl<T> Sync for SealVariable<T> {}

impl<T> Deref for SealVariable<T> {
    type Target = T;
    #[inline]
    fn deref(&self) -> &T {
        &self.0
    }
}

/// Declares statics that the simulator and every node share.
macro_rules! seal_state {
    ($($(#[$attribute:meta])* $visibility:vis static $name:ident: $type:ty = $value:expr;)*) => {$(
        $(#[$attribute])*
        #[unsafe(link_section = "seedbed_state")]
        $visibility static $name: $crate::seal::state::SealVariable<$type> = $crate::seal::state::SealVariable($value);
    )*};
}
pub(crate) use seal_state;

/// The addresses of everything declared by [`seal_state!`].
pub(super) fn section() -> Range<usize> {
    unsafe extern "C" {
        static __start_seedbed_state: u8;
        static __stop_seedbed_state: u8;
    }
    (&raw const __start_seedbed_state).addr()..(&raw const __stop_seedbed_state).addr()
}

seal_state! {
    /// While set, the seal answers C library calls. The kernel reads this same byte to decide
    /// whether to trap a system call.
    pub(super) static SEALED: Cell<bool> = Cell::new(false);
    /// Whether this kernel lets system calls be trapped.
    pub(crate) static TRAPS_SYSTEM_CALLS: Cell<bool> = Cell::new(false);
}

/// Whether the calling code runs inside the seal.
#[inline]
pub(crate) fn is_sealed() -> bool {
    SEALED.get()
}

/// Runs our own code with the real operating system.
pub(crate) fn unsealed<R>(code: impl FnOnce() -> R) -> R {
    let before = SEALED.replace(false);
    let result = code();
    SEALED.set(before);
    result
}
