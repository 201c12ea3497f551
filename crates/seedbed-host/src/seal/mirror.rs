//! Noticing that memory has changed, by comparing it with a copy.
//!
//! This happens twice for each input of a private node, so it is done a cache line at a time with the
//! processor's widest vectors, and reads as little as it can besides the lines themselves.

use std::arch::x86_64::*;
use std::ops::Range;
use std::{array, mem};

const WORD: usize = size_of::<u64>();
const LINE: usize = size_of::<Words>();
const WORDS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
#[repr(align(64))]
struct Words([u64; WORDS]);

const ZEROS: Words = Words([0; WORDS]);
const ONES: Words = Words([u64::MAX; WORDS]);

#[derive(Clone, Copy)]
struct Line {
    live: *mut Words,
    copy: Words,
    /// All ones for each word that is still watched.
    watched: Words,
}

/// A set of watched words, and the values that they had when it was made.
pub(super) struct Mirror {
    /// Lines that are watched whole and were zero. Most are.
    blank: Vec<*mut Words>,
    /// Other lines that are watched whole, and their copies.
    whole: (Vec<*mut Words>, Vec<Words>),
    partial: Vec<Line>,
    differs: Comparison,
}

impl Mirror {
    /// Watches every word that one of `ranges` touches.
    ///
    /// # Safety
    /// The cache lines that they touch must stay mapped, and no other thread may write to them.
    pub(super) unsafe fn of(ranges: &[Range<usize>]) -> Self {
        // Detection writes to a static, so it comes before the copy.
        let differs = comparisons().next().expect("every x86-64 processor has SSE2");
        let mut mirror = Self { differs, ..Self::empty() };
        let mut starts: Vec<_> =
            ranges.iter().flat_map(|range| (range.start / LINE * LINE..range.end).step_by(LINE)).collect();
        starts.sort_unstable();
        starts.dedup();
        for start in starts {
            let is_watched = |word| ranges.iter().any(|range| range.start < word + WORD && word < range.end);
            let watched =
                Words(array::from_fn(|index| if is_watched(start + index * WORD) { !0 } else { 0 }));
            // SAFETY: the caller's promise.
            mirror.watch(Line { live: start as _, copy: unsafe { *(start as *const Words) }, watched });
        }
        mirror
    }

    /// Watches nothing.
    pub(super) const fn empty() -> Self {
        let whole = (Vec::new(), Vec::new());
        Self { blank: Vec::new(), whole, partial: Vec::new(), differs: differs_sse2 }
    }

    fn watch(&mut self, line: Line) {
        match (line.watched, line.copy) {
            (ZEROS, _) => {}
            (ONES, ZEROS) => self.blank.push(line.live),
            (ONES, copy) => self.whole.extend([(line.live, copy)]),
            _ => self.partial.push(line),
        }
    }

    /// Whether any watched word has changed.
    #[inline]
    pub(super) fn differs(&self) -> bool {
        // SAFETY: `of` chose a function that this processor can run.
        unsafe { (self.differs)(self) }
    }

    /// Stops watching each word that has changed, and shows it to `changed` with its first value.
    pub(super) fn release_changed(&mut self, mut changed: impl FnMut(*mut u64, u64)) {
        let blank = mem::take(&mut self.blank).into_iter().map(|live| (live, ZEROS));
        let (lives, copies) = mem::take(&mut self.whole);
        let whole = blank.chain(lives.into_iter().zip(copies));
        let lines = whole.map(|(live, copy)| Line { live, copy, watched: ONES });
        for mut line in lines.chain(mem::take(&mut self.partial)) {
            // SAFETY: the promise made to `of`.
            let now = unsafe { *line.live };
            for index in 0..WORDS {
                if (now.0[index] ^ line.copy.0[index]) & line.watched.0[index] != 0 {
                    line.watched.0[index] = 0;
                    changed(line.live.cast::<u64>().wrapping_add(index), line.copy.0[index]);
                }
            }
            self.watch(line);
        }
    }
}

type Comparison = unsafe fn(&Mirror) -> bool;

/// The forms of [`Mirror::differs`] that this processor can run, fastest first.
fn comparisons() -> impl Iterator<Item = Comparison> {
    let all: [(bool, Comparison); _] = [
        (is_x86_feature_detected!("avx512f"), differs_avx512),
        (is_x86_feature_detected!("avx2"), differs_avx2),
        (true, differs_sse2),
    ];
    all.into_iter().filter_map(|(is_supported, comparison)| is_supported.then_some(comparison))
}

/// Defines [`Mirror::differs`] for one width of vector. Left to choose, the compiler gathers words across lines.
macro_rules! differs {
    ($name:ident, $feature:literal, $vector:ty, $and:ident, $or:ident, $xor:ident) => {
        #[target_feature(enable = $feature)]
        fn $name(mirror: &Mirror) -> bool {
            type Vectors = [$vector; LINE / size_of::<$vector>()];
            // SAFETY: a line is as large and as aligned as its vectors, and see the promise made to `of`.
            let read = |line: *const Words| unsafe { *line.cast::<Vectors>() };
            let mut changes = read(&ZEROS);
            let mut compare = |live: *mut Words, copy: &Words, watched: &Words| {
                let (live, copy, watched) = (read(live), read(copy), read(watched));
                for index in 0..changes.len() {
                    changes[index] =
                        $or(changes[index], $and($xor(live[index], copy[index]), watched[index]));
                }
            };
            for &live in &mirror.blank {
                compare(live, &ZEROS, &ONES);
            }
            for (&live, copy) in mirror.whole.0.iter().zip(&mirror.whole.1) {
                compare(live, copy, &ONES);
            }
            for line in &mirror.partial {
                compare(line.live, &line.copy, &line.watched);
            }
            // SAFETY: any bits are valid words.
            let changes = unsafe { mem::transmute::<Vectors, Words>(changes) };
            changes.0.into_iter().fold(0, |all, word| all | word) != 0
        }
    };
}

differs!(differs_sse2, "sse2", __m128i, _mm_and_si128, _mm_or_si128, _mm_xor_si128);
differs!(differs_avx2, "avx2", __m256i, _mm256_and_si256, _mm256_or_si256, _mm256_xor_si256);
differs!(differs_avx512, "avx512f", __m512i, _mm512_and_si512, _mm512_or_si512, _mm512_xor_si512);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_is_noticed_once_and_only_in_a_watched_word() {
        const LINES: usize = 12;
        for seed in 0..200 {
            let mut dice = seedbed_sim::Dice::new(seed, "mirror");
            let mut below = |end: usize| dice.below(end as u64) as usize;
            let first: [_; LINES] = array::from_fn(|_| if below(2) == 0 { ZEROS } else { Words([7; WORDS]) });
            let mut memory = first;
            let start = memory.as_mut_ptr().cast::<u64>();
            let mut ends = [0; 4].map(|_| start as usize + below(LINES * LINE));
            ends.sort_unstable();
            let ranges: Vec<_> =
                ends.chunks(2).map(|ends| ends[0]..ends[1]).filter(|r| !r.is_empty()).collect();
            let mut watched: Vec<_> =
                ranges.iter().cloned().flatten().map(|byte| byte / WORD * WORD).collect();
            // SAFETY: the memory outlives the mirror.
            let mut mirror = unsafe { Mirror::of(&ranges) };
            for _ in 0..50 {
                let index = below(LINES * WORDS);
                let word = start.wrapping_add(index);
                // SAFETY: the word is in the memory.
                unsafe { *word ^= 1 << below(64) };
                let is_watched = watched.contains(&word.addr());
                watched.retain(|&other| other != word.addr());
                for differs in comparisons() {
                    // SAFETY: the processor supports it.
                    assert_eq!(unsafe { differs(&mirror) }, is_watched, "seed {seed}");
                }
                let mut released = Vec::new();
                mirror.release_changed(|word, value| released.push((word, value)));
                let expected = is_watched.then_some((word, first[index / WORDS].0[index % WORDS]));
                assert_eq!(released, expected.as_slice(), "seed {seed}");
            }
        }
    }
}
