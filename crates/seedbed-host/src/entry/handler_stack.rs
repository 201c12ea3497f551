//! The stack that a thread sets aside for its signal handlers, with `sigaltstack`.
//!
//! seedbed answers a handler's calls on that handler's stack, for which the node's may have no room. So it runs on
//! another of the same size, which has a [margin](stack_margin).

use std::cell::Cell;

use seedbed_kernel::{Errno, Memory};

use crate::seal::memory::layout::PAGE;
use crate::seal::memory::stack::Continuation;
use crate::seal::memory::{private, stack_margin};
use crate::seal::traps::fault::refuse;

thread_local! {
    /// Its address and size.
    static GIVEN: Cell<[usize; 2]> = const { Cell::new([0; 2]) };
    /// Where the one that stands in for it begins and ends.
    static OWN: Cell<[usize; 2]> = const { Cell::new([0; 2]) };
}

fn is_in_use() -> bool {
    let ([start, end], local) = (OWN.get(), 0u8);
    (start.saturating_sub(stack_margin::SIZE)..end).contains(&(&raw const local).addr())
}

/// Answers `sigaltstack`.
pub(super) fn set(memory: &mut dyn Memory, [new_at, old_at, ..]: [u64; 6]) -> Result<(), Errno> {
    let ([start, size], is_in_use) = (GIVEN.get(), is_in_use());
    if new_at != 0 {
        let mut new = [[0; 8]; 3];
        memory.read(new_at, new.as_flattened_mut())?;
        let [start, flags, size] = new.map(usize::from_ne_bytes);
        GIVEN.set(match flags as i32 {
            _ if is_in_use => return Err(Errno::EPERM),
            libc::SS_DISABLE => [0; 2],
            0 | libc::SS_ONSTACK if size < libc::MINSIGSTKSZ => return Err(Errno::ENOMEM),
            0 | libc::SS_ONSTACK => [start, size],
            ..0 => {
                refuse("made a system call that is not simulated", || "sigaltstack with SS_AUTODISARM".into())
            }
            _ => return Err(Errno::EINVAL),
        });
    }
    let flags = if size == 0 { libc::SS_DISABLE } else { libc::SS_ONSTACK * i32::from(is_in_use) };
    let old = [start, flags as usize, size].map(usize::to_ne_bytes);
    if old_at == 0 { Ok(()) } else { memory.write(old_at, old.as_flattened()) }
}

/// Runs a handler that has asked for this stack.
pub(super) fn run(mut handler: impl FnMut()) {
    let size = GIVEN.get()[1] / 16 * 16;
    if size == 0 || is_in_use() {
        return handler();
    }
    if let [start, end] = OWN.get()
        && end - start < size
    {
        let stack = private::reserve_stack(size.saturating_add(PAGE - 1) / PAGE * PAGE);
        OWN.set([stack.start, stack.end]);
    }
    let [start, _] = OWN.get();
    let mut before = 0;
    // SAFETY: the stack is unused, and lasts until the crash.
    unsafe {
        Continuation::new().call_on(start + size, &mut || {
            before = stack_margin::move_to(start);
            handler();
        });
    }
    stack_margin::move_to(before);
}
