//! The stack frames of a runtime that is waiting.
//!
//! All tokio nodes run on one stack, which therefore stays in the cache. A runtime waits only a few
//! calls deep, so copying those frames aside costs less than fetching all that its tasks scribble on.

use std::ops::Range;

use crate::seal::Region;
use crate::seal::outside::outside;

const STACK: Range<usize> = Region::RUNTIMES.stack();
/// The end of the stack.
pub(super) const STACK_TOP: usize = STACK.end;

/// A copy of the top of the stack.
#[derive(Default)]
pub(super) struct Frames(Vec<Line>);

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Line(#[expect(dead_code, reason = "it is only copied")] std::mem::MaybeUninit<[u8; 64]>);

impl Frames {
    /// Copies the stack from `pointer` up. If that is on a coroutine's own stack, any of this one may be in use.
    ///
    /// # Safety
    /// Nothing may be running on the stack.
    #[inline]
    pub(super) unsafe fn save(&mut self, pointer: usize) {
        let lowest = if STACK.contains(&pointer) { pointer } else { STACK.start };
        // SAFETY: the caller's promise.
        let frames = unsafe { top((STACK_TOP - lowest).div_ceil(size_of::<Line>())) };
        self.0.clear();
        outside(|| self.0.extend_from_slice(frames));
    }

    /// Puts the frames back where they were.
    ///
    /// # Safety
    /// The stack must be unused.
    #[inline]
    pub(super) unsafe fn restore(&self) {
        // SAFETY: the caller's promise.
        unsafe { top(self.0.len()) }.copy_from_slice(&self.0);
    }

    /// Starts bringing the copy into the cache.
    #[inline]
    pub(super) fn prefetch(&self) {
        seedbed_node::prefetch(self.0.as_slice());
    }
}

/// # Safety
/// The stack must have this many lines, and nothing else may use them meanwhile.
#[inline]
unsafe fn top<'a>(lines: usize) -> &'a mut [Line] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts_mut((STACK_TOP as *mut Line).sub(lines), lines) }
}
