//! Learning which lines of its heap a tokio node needs when it wakes. It changes no result.
//!
//! A runtime and its first tasks lie at the same places in every node's heap, so what one node is
//! seen to write can be prefetched for all. Wakes are sampled, ever more rarely, by comparing the
//! heap's nursery with a copy.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::cell::{Cell, RefCell};
use std::cmp::Reverse;

use crate::seal::heap::Heap;
use crate::seal::state::seal_state;
use crate::seal::{NURSERY, PrivateMemory};

const LINE: usize = 64;
type Nursery = [[u8; LINE]; NURSERY / LINE];

/// Shorter runs stay in the cache.
const FIRST_SAMPLE: u64 = 1000;
/// A line is prefetched until this many samples in a row have not written it. One miss costs as much
/// as dozens of needless prefetches.
const PATIENCE: u8 = 48;
/// More would push the running node's lines out of the first-level cache.
const HOT_MAX: usize = 160;
/// How many lines are asked for together.
const BATCH: usize = 16;

seal_state! {
    static WAKES: Cell<u64> = Cell::new(0);
    static NEXT_SAMPLE: Cell<u64> = Cell::new(FIRST_SAMPLE);
    /// The nursery of the node that wakes next, and how many batches of it have been asked for.
    static EXPECTED: Cell<usize> = Cell::new(0);
    static FETCHED: Cell<usize> = Cell::new(0);
    static FOOTPRINT: RefCell<Footprint> = RefCell::new(Footprint { credit: Vec::new(), hot: Vec::new() });
    /// The nursery being sampled, and its contents before the wake.
    static SAMPLE: RefCell<Option<(*const Nursery, Vec<[u8; LINE]>)>> = RefCell::new(None);
}

struct Footprint {
    /// For each line, the samples that it may still miss.
    credit: Vec<u8>,
    /// The offsets of the lines to prefetch. The last batch is filled up with zeros.
    hot: Vec<[u16; BATCH]>,
}

/// Names the node that wakes next. What it will probably need is fetched during the wake before its own.
#[inline]
pub(super) fn expect(memory: &PrivateMemory) {
    EXPECTED.set(memory.nursery());
    FETCHED.set(0);
}

/// Asks for a few more of the expected node's lines, if any are left. Asking for all at once would stall the
/// processor until most had come, whereas a few arrive while the running node works.
#[inline]
fn fetch_some() -> bool {
    let (footprint, nursery) = (FOOTPRINT.borrow(), EXPECTED.get());
    let Some(batch) = footprint.hot.get(FETCHED.get()) else { return false };
    FETCHED.set(FETCHED.get() + 1);
    for &offset in batch {
        // SAFETY: every x86-64 processor has this instruction, and it reads nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T0>((nursery + usize::from(offset)) as _) };
    }
    true
}

/// Runs `wake` in `memory`, and now and then learns from it.
#[inline]
pub(super) fn study(memory: &mut PrivateMemory, wake: impl FnOnce(&mut PrivateMemory)) {
    let is_sampled = WAKES.replace(WAKES.get() + 1) == NEXT_SAMPLE.get();
    if is_sampled {
        begin_sample(memory.nursery() as _);
    }
    fetch_some();
    wake(memory);
    while fetch_some() {}
    if is_sampled {
        end_sample();
    }
}

/// Called at several points of each wake. A sample then sees the locks and flags that will be as they were once
/// the wake is over.
#[inline]
pub(super) fn visit() {
    fetch_some();
    observe();
}

#[inline]
fn observe() {
    if let Some((nursery, before)) = &*SAMPLE.borrow() {
        // SAFETY: nurseries are mapped for good.
        FOOTPRINT.borrow_mut().note(before, unsafe { &**nursery });
    }
}

#[cold]
fn begin_sample(nursery: *const Nursery) {
    NEXT_SAMPLE.set(NEXT_SAMPLE.get() + NEXT_SAMPLE.get() / 32);
    Heap::SIMULATOR.during(|| {
        FOOTPRINT.borrow_mut().age();
        // SAFETY: nurseries are mapped for good.
        SAMPLE.replace(Some((nursery, unsafe { &*nursery }.to_vec())));
    });
}

#[cold]
fn end_sample() {
    observe();
    SAMPLE.take();
    Heap::SIMULATOR.during(|| FOOTPRINT.borrow_mut().choose());
}

impl Footprint {
    fn age(&mut self) {
        self.credit.resize(NURSERY / LINE, 0);
        self.credit.iter_mut().for_each(|credit| *credit = credit.saturating_sub(1));
    }

    #[cold]
    fn note(&mut self, before: &[[u8; LINE]], now: &Nursery) {
        for ((credit, before), now) in self.credit.iter_mut().zip(before).zip(now) {
            if before != now {
                *credit = PATIENCE;
            }
        }
    }

    fn choose(&mut self) {
        let mut lines: Vec<_> = (0..self.credit.len()).filter(|&line| self.credit[line] > 0).collect();
        lines.sort_by_key(|&line| Reverse(self.credit[line]));
        lines.truncate(HOT_MAX);
        lines.sort_unstable();
        self.hot = vec![[0; BATCH]; lines.len().div_ceil(BATCH)];
        for (offset, line) in self.hot.as_flattened_mut().iter_mut().zip(lines) {
            *offset = (line * LINE) as u16;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_hot_from_when_it_is_written_until_patience_runs_out() {
        let mut footprint = Footprint { credit: Vec::new(), hot: Vec::new() };
        let mut sample = |written: &[usize]| {
            let (before, mut now) = ([[0; LINE]; NURSERY / LINE], [[0; LINE]; NURSERY / LINE]);
            written.iter().for_each(|&offset| now.as_flattened_mut()[offset] = 1);
            footprint.age();
            footprint.note(&before, &now);
            footprint.choose();
            footprint.hot.concat().into_iter().filter(|&offset| offset != 0).collect::<Vec<_>>()
        };
        assert_eq!(sample(&[70, NURSERY - 1]), [64, (NURSERY - LINE) as u16]);
        assert!((1..PATIENCE).all(|_| sample(&[70]).len() == 2));
        assert_eq!(sample(&[]), [64]);
    }
}
