//! The buffers that C code passes to be filled. They may be uninitialised, so they can only be written.

use std::mem::MaybeUninit;
use std::slice;

/// A buffer that the call fills.
///
/// # Safety
/// It must have room for `length` values, and nothing else may use it while the result is in use.
pub(crate) unsafe fn writable<'a, T>(start: *mut T, length: usize) -> &'a mut [MaybeUninit<T>] {
    // SAFETY: the caller's promise. An empty buffer's pointer may be null.
    if length == 0 { &mut [] } else { unsafe { slice::from_raw_parts_mut(start.cast(), length) } }
}
