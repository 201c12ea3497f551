//! Letting other threads run while one watches the cycle counter.
//!
//! A reading faults on a stack that all nodes share, where no thread can wait. So when a busy thread is due for a pause, the
//! instruction is made illegal for one execution. That signal is handled where it can.

use std::cell::Cell;

use seedbed_kernel::Sysno;

use super::patch;
use crate::entry::{self, with_kernel};
use crate::seal::interruptibility::{is_in_node_code, uninterrupted};
use crate::seal::state::{is_sealed, seal_state, unsealed};

/// `ud2`.
const ILLEGAL: [u8; 2] = [0x0f, 0x0b];

seal_state! {
    /// The address of the instruction that has been replaced, and its first bytes.
    static REPLACED: Cell<Option<(usize, [u8; 2])>> = Cell::new(None);
}

/// Replaces the instruction that has faulted if it is a reading before which the thread must wait, and says whether it is.
pub(super) fn divert(address: usize, instruction @ [first, second, _]: [u8; 3]) -> bool {
    let must_wait = matches!(instruction, [0x0f, 0x31, _] | [0x0f, 0x01, 0xf9])
        && is_sealed()
        && is_in_node_code()
        && with_kernel(|kernel, _| kernel.calls_without_pause() == 0)
        // Otherwise the machine forbids changing code.
        && REPLACED.get().is_none();
    if must_wait {
        REPLACED.set(Some((address, [first, second])));
        // SAFETY: the thread executes it next, and `wait` then puts the bytes back.
        unsealed(|| unsafe { patch::overwrite(address, &ILLEGAL) });
    }
    must_wait
}

/// Has the thread wait if it has stopped at that instruction, and says whether it has. It then makes the reading anew.
pub(super) fn wait(address: usize) -> bool {
    let Some((_, bytes)) = REPLACED.get().filter(|&(at, _)| at == address) else { return false };
    REPLACED.set(None);
    // SAFETY: these are the instruction's own bytes, and the call is given no pointer.
    unsafe {
        unsealed(|| patch::overwrite(address, &bytes));
        uninterrupted(|| entry::call(Sysno::time, [0; 6]));
    }
    true
}
