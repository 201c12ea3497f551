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

// This aligns the section's start. The linker places such sections in the order in which it meets them, so the second one
// keeps the zeroed statics off its last page. Aligning those instead would pad them, and every turn would compare the padding.
std::arch::global_asm!(
    ".globl seedbed_state_page, seedbed_next_page",
    ".hidden seedbed_state_page, seedbed_next_page",
    ".pushsection seedbed_state, \"aw\"; .balign 4096; seedbed_state_page: .quad 0; .popsection",
    ".pushsection seedbed_break, \"aw\"; .balign 4096; seedbed_next_page: .quad 0; .popsection",
);

/// The pages of that section, on which no other variable lies.
pub(super) fn pages() -> Range<usize> {
    unsafe extern "C" {
        static seedbed_state_page: u8;
        static seedbed_next_page: u8;
    }
    std::hint::black_box([&raw const seedbed_state_page, &raw const seedbed_next_page]);
    let (Range { start, end }, page) = (section(), 4096);
    start / page * page..end.next_multiple_of(page)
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

#[test]
fn no_other_static_shares_a_page_with_the_seals() {
    use std::sync::atomic::AtomicU8;
    static ZEROED: AtomicU8 = AtomicU8::new(0);
    static SET: AtomicU8 = AtomicU8::new(1);
    unsafe extern "C" {
        static __bss_start: u8;
    }
    for other in [ZEROED.as_ptr().addr(), SET.as_ptr().addr(), (&raw const __bss_start).addr()] {
        assert!(!pages().contains(&other));
    }
}
