//! Noticing that a call's arguments are in a state in which none has been rehearsed.
//!
//! An argument that is more than its key may hold a cache. A rehearsal sees the function fill that, but only if this caller
//! has not. What tells a filled cache from an empty one is a tag, a length or a null pointer: a byte whose value is small. So
//! a call is rehearsed whenever any byte of its arguments, or of what they point to, has a small value for the first time,
//! or no longer has. This only adds rehearsals, so garbage among those bytes does no harm.

use std::collections::BTreeMap;
use std::ops::Range;

use seedbed_sim::SplitMix64;

use crate::seal::memory::heap::block_at;
use crate::seal::memory::statics;
use crate::seal::traps::probe::probe;

/// Bytes from this value up all count as alike.
const LARGE: u8 = 4;
/// How many bytes are looked at: in all, in one place, and behind a pointer that does not lead to the start of a block.
const BYTES_MAX: usize = 4096;
const PLACE_MAX: usize = 1024;
const GLIMPSE: u64 = 64;
const DEPTH_MAX: u32 = 3;

/// An argument, as [`share!`](crate::share) asks it for its bytes.
#[doc(hidden)]
pub struct Argument<'a, T>(pub &'a T);

impl<T: ?Sized> Argument<'_, &T> {
    /// Those that a reference refers to.
    pub fn bytes(&self) -> Range<u64> {
        bytes_of(*self.0)
    }
}

#[doc(hidden)]
pub trait ByValue {
    /// Those of any other argument.
    fn bytes(&self) -> Range<u64>;
}

impl<T> ByValue for Argument<'_, T> {
    fn bytes(&self) -> Range<u64> {
        bytes_of(self.0)
    }
}

fn bytes_of<T: ?Sized>(value: &T) -> Range<u64> {
    let start = std::ptr::from_ref(value).addr() as u64;
    start..start.saturating_add(size_of_val(value) as u64)
}

/// For each chain of pointers from an argument, and each byte at its end, a bit for each value that has been seen.
pub(super) struct Outlines(BTreeMap<u64, Vec<u8>>);

impl Outlines {
    pub(super) const fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Adds the arguments of a call, and says whether anything in them is new.
    pub(super) fn add(&mut self, arguments: &[Range<u64>]) -> bool {
        let mut places = Vec::from_iter((0..).zip(arguments).map(|(chain, bytes)| (chain, bytes.clone(), 0)));
        let (mut next, mut left, mut is_new) = (0, BYTES_MAX, false);
        while let Some((chain, Range { start, end }, depth)) = places.get(next).cloned().filter(|_| left > 0)
        {
            let bytes = &mut [0u8; PLACE_MAX][..((end - start) as usize).min(PLACE_MAX).min(left)];
            (next, left) = (next + 1, left - bytes.len());
            // SAFETY: it only copies bytes.
            unsafe { probe(|| bytes.as_mut_ptr().copy_from(start as _, bytes.len())) };
            let seen = self.0.entry(chain).or_default();
            seen.resize(seen.len().max(bytes.len()), 0);
            for (seen, bit) in seen.iter_mut().zip(bytes.iter().map(|&byte| 1 << byte.min(LARGE))) {
                is_new |= *seen & bit == 0;
                *seen |= bit;
            }
            let words = (0..).zip(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes));
            let pointers = words.filter(|&(_, word)| depth < DEPTH_MAX && statics::is_private(word as usize));
            places.extend(pointers.map(|(index, at)| {
                (SplitMix64::scramble(!chain) ^ index, block_at(at).unwrap_or(at..at + GLIMPSE), depth + 1)
            }));
        }
        is_new
    }
}
