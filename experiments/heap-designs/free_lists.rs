//! The free blocks of one heap. In each class, the one that was freed last is the next to be taken.
//!
//! Among many nodes, a node's free blocks have left the processor's cache by its next turn, and a list that runs through them
//! would wait for each in turn. So the latest small ones are named in a ring, and are fetched before they are taken.
//!
//! Invariant: a listed block is dead, and has room for an address.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

pub(super) const CLASSES: usize = 144;
const RINGS: usize = 16;
const RING_LENGTH: u8 = 32;
/// How many blocks ahead a ring is fetched.
const AHEAD: u8 = 2;

#[derive(Clone, Copy)]
struct Extent {
    /// The place after the latest block. It wraps around.
    end: u8,
    count: u8,
}

/// Zeros are empty lists.
#[repr(C)]
pub(super) struct FreeLists {
    extents: [Extent; RINGS],
    /// The latest block that is in no ring. Each such block starts with the address of the one before.
    chains: [usize; CLASSES],
    rings: [[usize; RING_LENGTH as usize]; RINGS],
}

#[inline]
fn place(position: u8) -> usize {
    (position % RING_LENGTH).into()
}

#[inline]
fn fetch(address: usize) {
    // SAFETY: it reads nothing, so any address will do.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address as _) };
}

impl FreeLists {
    #[inline]
    pub(super) fn take(&mut self, class: usize) -> Option<usize> {
        if let Some(Extent { end, count: count @ 1.. }) = self.extents.get_mut(class) {
            (*end, *count) = (end.wrapping_sub(1), *count - 1);
            fetch(self.rings[class][place(end.wrapping_sub(AHEAD))]);
            return Some(self.rings[class][place(*end)]);
        }
        let latest = self.chains.get_mut(class).filter(|latest| **latest != 0)?;
        // SAFETY: see the module's invariant.
        let block = std::mem::replace(latest, unsafe { *(*latest as *const usize) });
        // Asking for an address that is not mapped would cost a walk of the page tables.
        fetch(if *latest == 0 { block } else { *latest });
        Some(block)
    }

    /// # Safety
    /// See the module's invariant.
    #[inline]
    pub(super) unsafe fn add(&mut self, class: usize, mut block: usize) {
        if let Some(Extent { end, count }) = self.extents.get_mut(class) {
            let slot = &mut self.rings[class][place(*end)];
            *end = end.wrapping_add(1);
            if *count < RING_LENGTH {
                (*slot, *count) = (block, *count + 1);
                return;
            }
            block = std::mem::replace(slot, block);
        }
        // SAFETY: the caller's promise, which holds for a block that has left its ring too.
        unsafe { *(block as *mut usize) = std::mem::replace(&mut self.chains[class], block) };
    }

    /// Prefetches the ends of the rings that are in much use.
    pub(super) fn prefetch(&self) {
        for (extent, ring) in self.extents.iter().zip(&self.rings).filter(|(extent, _)| extent.count > AHEAD)
        {
            fetch((&raw const ring[place(extent.end.wrapping_sub(1))]).addr());
        }
    }
}

#[test]
fn blocks_are_taken_as_from_a_stack() {
    for (seed, class) in (0..20).zip([0, RINGS - 1, RINGS].into_iter().cycle()) {
        let (mut dice, mut memory, mut stack) =
            (seedbed_sim::Dice::new(seed, "lists"), [0usize; 200], Vec::new());
        let mut taken = Vec::from_iter(memory.iter_mut().map(|word| word as *mut usize as usize));
        // SAFETY: zeros are empty lists.
        let mut lists: FreeLists = unsafe { std::mem::zeroed() };
        for _ in 0..5000 {
            if let Some(block) = taken.pop_if(|_| dice.chance(20 + seed, 50)) {
                // SAFETY: nothing else uses the word.
                unsafe { lists.add(class, block) };
                stack.push(block);
            } else {
                assert_eq!(lists.take(class), stack.last().copied());
                taken.extend(stack.pop());
            }
        }
    }
}
