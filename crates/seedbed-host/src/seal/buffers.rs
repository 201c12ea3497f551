//! The buffers that C code passes to a system call, as slices.
//!
//! What the call reads may be constant, so it is only ever shared. What the call fills may be
//! uninitialised, so it can only be written.

use std::mem::MaybeUninit;
use std::slice;

/// A buffer that the call reads.
///
/// # Safety
/// It must hold `length` values, and nothing may change them while the result is in use.
pub(crate) unsafe fn readable<'a, T>(start: *const T, length: usize) -> &'a [T] {
    // SAFETY: the caller's promise. An empty buffer's pointer may be null.
    if length == 0 { &[] } else { unsafe { slice::from_raw_parts(start, length) } }
}

/// A buffer that the call fills.
///
/// # Safety
/// It must have room for `length` values, and nothing else may use it while the result is in use.
pub(crate) unsafe fn writable<'a, T>(start: *mut T, length: usize) -> &'a mut [MaybeUninit<T>] {
    // SAFETY: the caller's promise. An empty buffer's pointer may be null.
    if length == 0 { &mut [] } else { unsafe { slice::from_raw_parts_mut(start.cast(), length) } }
}

/// Fills `room` with as much of `bytes` as fits, and then with zeros.
pub(crate) fn fill_padded(room: &mut [MaybeUninit<u8>], bytes: &[u8]) {
    for (index, place) in room.iter_mut().enumerate() {
        place.write(bytes.get(index).copied().unwrap_or(0));
    }
}
