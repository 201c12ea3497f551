//! A jump over the first instructions of a function.
//!
//! To call the function itself, its own bytes are put back for the length of the call. No instruction is ever decoded or
//! moved, so it does not matter how the function was compiled.

use std::cell::Cell;
use std::io;

use crate::seal::traps::patch::{self, JUMP_LENGTH};

/// A function whose calls go to another.
pub(super) struct Detour {
    function: usize,
    /// The bytes that are not at the start of the function just now.
    spare: Cell<[u8; JUMP_LENGTH]>,
    is_lifted: Cell<bool>,
}

impl Detour {
    /// Sends calls of `function` to `replacement`.
    ///
    /// # Safety
    /// Both must be functions of the executable with one signature. No other function may start within the jump, and no
    /// other thread may run.
    pub(super) unsafe fn place(function: usize, replacement: usize) -> io::Result<Self> {
        // SAFETY: the pages hold code, and stay executable.
        unsafe { patch::protect(function..function + JUMP_LENGTH, libc::PROT_READ | libc::PROT_WRITE) }?;
        let detour =
            Self { function, spare: patch::jump(function, replacement).into(), is_lifted: true.into() };
        detour.set_lifted(false);
        Ok(detour)
    }

    /// The address of the function.
    pub(super) fn function(&self) -> usize {
        self.function
    }

    /// Makes the function whole, or puts the jump back. Returns whether it was whole before.
    pub(super) fn set_lifted(&self, is_lifted: bool) -> bool {
        let was_lifted = self.is_lifted.replace(is_lifted);
        if was_lifted != is_lifted {
            let start = self.function as *mut [u8; JUMP_LENGTH];
            // SAFETY: `place` made it writable, and an x86-64 processor notices its own writes to code.
            unsafe { start.write_volatile(self.spare.replace(start.read_volatile())) };
        }
        was_lifted
    }
}
