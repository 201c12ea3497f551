//! Telling that a suspended thread does not hold a lock.
//!
//! A lock does not name its holder, but the holder must be able to release it. So its frames have a pointer into the block,
//! the stack or the static that contains the lock, or the code of one of those frames names that static. Stale words on the stack
//! only make a thread seem a holder. A guard that has been moved to the heap is not seen.

use std::ops::Range;

use iced_x86::{Decoder, DecoderOptions, Instruction};
use seedbed_kernel::ThreadId;

use crate::coroutines::Coroutines;
use crate::seal::memory::private;
use crate::seal::symbols::executable::{self, Executable};
use crate::seal::symbols::source::{self, Backtrace};

/// Whether the thread, which waits where `backtrace` says, may hold the lock at this address.
///
/// # Safety
/// As for [`Coroutines::backtrace`].
pub(super) unsafe fn may_hold(
    coroutines: &mut Coroutines,
    thread: ThreadId,
    backtrace: &Backtrace,
    lock: usize,
) -> bool {
    let is_static = executable::contains(lock);
    let object = match is_static {
        true => source::symbol_at(lock),
        false if coroutines.is_on_stack_of(thread, lock) => None,
        // SAFETY: a lock that is waited for, and is on no stack, lies in a live block.
        false => coroutines.stack_around(lock).or_else(|| unsafe { private::block_around(lock) }),
    };
    let Some(object) = object else { return true };
    // SAFETY: the caller's promise.
    let is_pointed_to = unsafe { coroutines.any_word_of(thread, |word| object.contains(&word)) };
    is_pointed_to
        || is_static && backtrace.addresses().filter_map(source::symbol_at).any(|code| names(code, &object))
}

/// Whether an instruction of the function names the static, directly or through the loader's table.
fn names(function: Range<usize>, object: &Range<usize>) -> bool {
    let tables = Vec::from_iter(Executable::locate().frozen());
    let is_named = |instruction: Instruction| {
        let immediates =
            (0..instruction.op_count()).filter_map(|operand| instruction.try_immediate(operand).ok());
        immediates.chain([instruction.memory_displacement64()]).any(|address| {
            let address = address as usize;
            let is_in_table =
                address.is_multiple_of(8) && tables.iter().any(|table| table.contains(&address));
            // SAFETY: the tables are mapped.
            object.contains(&if is_in_table { unsafe { *(address as *const usize) } } else { address })
        })
    };
    // SAFETY: the function's code is mapped.
    let code = unsafe { std::slice::from_raw_parts(function.start as *const u8, function.len()) };
    Decoder::with_ip(64, code, function.start as u64, DecoderOptions::NONE).into_iter().any(is_named)
}
