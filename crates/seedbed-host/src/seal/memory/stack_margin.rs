//! The margin below a thread's stack, which only seedbed's own frames may use.
//!
//! seedbed answers a thread's calls on that thread's stack, where Linux would use the kernel's. So the margin is closed,
//! opens when seedbed faults in it, and closes again when the node's code goes on. Any other fault there is an overflow.

use std::cell::Cell;
use std::ops::Range;

use libc::{REG_EFL, REG_RCX, REG_RIP, REG_RSP, greg_t};

use super::heap::Heap;
use super::layout;
use crate::seal::state::seal_state;

pub(crate) const SIZE: usize = 32 << 10;
/// No processor's state makes the frame of a signal larger.
const SIGNAL_FRAME_MAX: usize = 16 << 10;
const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// The bit of the processor's flags that makes it trap after one instruction.
pub(crate) const SINGLE_STEP: greg_t = 0x100;

seal_state! {
    /// Where the running thread's stack ends, or zero if it has no margin.
    static LIMIT: Cell<usize> = Cell::new(0);
    /// The heap on which its own code runs.
    static OWN_HEAP: Cell<Option<Heap>> = Cell::new(None);
    static IS_OPEN: Cell<bool> = Cell::new(false);
    static IS_STEPPING: Cell<bool> = Cell::new(false);
}

thread_local! {
    static IS_IN_TRAP: Cell<bool> = const { Cell::new(false) };
}

fn pages() -> Range<usize> {
    LIMIT.get().saturating_sub(SIZE)..LIMIT.get()
}

fn is_in_node_code() -> bool {
    Heap::current() == OWN_HEAP.get() && !IS_IN_TRAP.get()
}

#[cold]
fn set_open(is_open: bool) {
    IS_OPEN.set(is_open);
    // SAFETY: a fault there comes to `take_fault`, or ends the node.
    unsafe {
        layout::protect(&pages(), if is_open { libc::PROT_READ | libc::PROT_WRITE } else { libc::PROT_NONE })
    };
}

/// Watches the margin below `limit`, for a thread that is about to be resumed.
#[inline]
pub(crate) fn enter(limit: usize, own_heap: Option<Heap>) {
    LIMIT.set(limit);
    OWN_HEAP.set(own_heap);
}

/// Ends that, and returns the limit. The caller must be on another stack.
#[inline]
pub(crate) fn leave() -> usize {
    move_to(0)
}

/// Watches the margin of another stack, to which the caller has moved, and returns the former limit.
#[inline]
pub(crate) fn move_to(limit: usize) -> usize {
    if IS_OPEN.get() {
        set_open(false);
    }
    LIMIT.replace(limit)
}

/// Runs code of the node's from within a call, which may have been trapped.
pub(crate) fn out_of_trap(code: impl FnOnce()) {
    let was_in_trap = IS_IN_TRAP.replace(false);
    close_for_node();
    code();
    IS_IN_TRAP.set(was_in_trap);
}

/// Closes the margin if the caller returns to the node's own code.
#[inline]
pub(crate) fn close_for_node() {
    if IS_OPEN.get() && is_in_node_code() {
        set_open(false);
    }
}

/// Runs the handler of a trap on the thread's stack. Its return needs the margin, so a single step closes that.
///
/// # Safety
/// The registers must be those of the trap.
#[inline]
pub(crate) unsafe fn in_trap(registers: *mut [greg_t], handler: impl FnOnce()) {
    // SAFETY: the caller's promise.
    take_step(unsafe { &mut *registers });
    let was_in_trap = IS_IN_TRAP.replace(true);
    handler();
    // SAFETY: the caller's promise.
    let registers = unsafe { &mut *registers };
    if is_near(registers) && !was_in_trap && Heap::current() == OWN_HEAP.get() {
        set_open(true);
        IS_STEPPING.set(true);
        registers[REG_EFL as usize] |= SINGLE_STEP;
    }
    IS_IN_TRAP.set(was_in_trap);
}

/// Takes that step, and says whether one was due.
pub(crate) fn take_step(registers: &mut [greg_t]) -> bool {
    IS_STEPPING.take().then(|| registers[REG_EFL as usize] &= !SINGLE_STEP).is_some()
}

/// Whether the frame of a signal may reach into the margin.
fn is_near(registers: &[greg_t]) -> bool {
    (registers[REG_RSP as usize] as usize).wrapping_sub(LIMIT.get()) < SIGNAL_FRAME_MAX
}

/// Opens the margin if it is seedbed that has faulted in it, and says whether it is.
pub(crate) fn take_fault(address: usize, is_entering_trap: bool) -> bool {
    let is_ours = !IS_OPEN.get() && pages().contains(&address) && (is_entering_trap || !is_in_node_code());
    is_ours.then(|| set_open(true)).is_some()
}

/// Has a trap happen again with the margin open, if the kernel may have had no room for its frame. Says whether it will.
///
/// # Safety
/// The registers must be those of the fault.
pub(crate) unsafe fn repeat_trap(registers: &mut [greg_t]) -> bool {
    if IS_OPEN.get() || !is_near(registers) {
        return false;
    }
    let next = registers[REG_RIP as usize];
    // SAFETY: code lies before that address, which a system call leaves in this register.
    if registers[REG_RCX as usize] == next && unsafe { *(next as *const [u8; 2]).sub(1) } == SYSCALL {
        registers[REG_RIP as usize] -= SYSCALL.len() as greg_t;
    }
    set_open(true);
    true
}
