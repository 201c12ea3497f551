//! A jump over the first instructions of a function.
//!
//! To call the function itself, its own bytes are put back for the length of the call. No instruction is ever decoded or
//! moved, so it does not matter how the function was compiled.

use std::io;

use crate::seal::traps::patch::{self, JUMP_LENGTH};

/// A function whose calls go to another.
pub(super) struct Detour {
    function: usize,
    own_bytes: [u8; JUMP_LENGTH],
    jump: [u8; JUMP_LENGTH],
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
        // SAFETY: the function has room for the jump.
        let own_bytes = unsafe { (function as *const [u8; JUMP_LENGTH]).read() };
        let detour = Self { function, own_bytes, jump: patch::jump(function, replacement) };
        detour.set_lifted(false);
        Ok(detour)
    }

    /// The address of the function.
    pub(super) fn function(&self) -> usize {
        self.function
    }

    /// Makes the function whole, or puts the jump back. Returns whether it was whole before.
    ///
    /// A rehearsal can be abandoned halfway through this, so the code itself is the only state.
    pub(super) fn set_lifted(&self, is_lifted: bool) -> bool {
        let start = self.function as *mut [u8; JUMP_LENGTH];
        let wanted = if is_lifted { self.own_bytes } else { self.jump };
        // SAFETY: `place` made it writable, and an x86-64 processor notices its own writes to code.
        unsafe {
            let present = start.read_volatile();
            if present != wanted {
                start.write_volatile(wanted);
            }
            present != self.jump
        }
    }
}
