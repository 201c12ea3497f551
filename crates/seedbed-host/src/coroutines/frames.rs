//! The stack frames of a runtime that is waiting.
//!
//! All tokio nodes run on one stack, which therefore stays in the cache. A runtime waits only a few
//! calls deep, so copying those frames aside costs less than fetching all that its tasks scribble on.

use std::mem::MaybeUninit;
use std::slice;

use seedbed_machine::prefetch::prefetch;

use crate::seal::memory::layout::Region;
use crate::seal::memory::statics::unprotected;

/// The C library copies more than this with `rep movsb`, which is slow to start.
const PIECE: usize = 2048;

/// A copy of the part of the stack that a runtime is using.
pub(super) struct Frames {
    top: usize,
    bytes: Vec<MaybeUninit<u8>>,
}

impl Frames {
    /// No frames yet, of a runtime that will start at `top`.
    pub(super) fn below(top: usize) -> Self {
        Self { top, bytes: Vec::new() }
    }

    pub(super) fn prefetch(&self) {
        prefetch(self.bytes.as_slice());
    }

    /// Copies the stack from `pointer` up. If that is on a coroutine's own stack, any of this one may be in use.
    ///
    /// # Safety
    /// Nothing may be running on the stack.
    pub(super) unsafe fn save(&mut self, pointer: usize) {
        let stack = Region::RUNTIMES.stack();
        let lowest = if stack.contains(&pointer) { pointer } else { stack.start };
        self.bytes.clear();
        // SAFETY: the caller's promise.
        let frames = unsafe { slice::from_raw_parts(lowest as _, self.top - lowest) };
        unprotected(|| frames.chunks(PIECE).for_each(|piece| self.bytes.extend_from_slice(piece)));
    }

    /// Puts the frames back where they were.
    ///
    /// # Safety
    /// The stack must be unused.
    pub(super) unsafe fn restore(&self) {
        let lowest = (self.top - self.bytes.len()) as *mut MaybeUninit<u8>;
        unprotected(|| {
            for (offset, piece) in (0..).step_by(PIECE).zip(self.bytes.chunks(PIECE)) {
                // SAFETY: the caller's promise.
                unsafe { lowest.add(offset).copy_from_nonoverlapping(piece.as_ptr(), piece.len()) };
            }
        });
    }
}
