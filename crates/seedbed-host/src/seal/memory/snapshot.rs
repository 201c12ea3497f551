//! Noticing that memory has changed, by comparing it with a copy, and exchanging the lines that have.
//!
//! This happens twice in each turn, so it is done a cache line at a time with the processor's widest vectors.
//! `journal/the-floors.md` compares that with plain code.

use std::arch::x86_64::*;
use std::ops::Range;
use std::{array, mem};

use crate::seal::traps::profile;

const WORD: usize = size_of::<u64>();
const LINE: usize = size_of::<Words>();
const WORDS: usize = 8;

/// The contents of a cache line.
#[derive(Clone, Copy, Default, PartialEq)]
#[repr(align(64))]
pub(super) struct Words([u64; WORDS]);

const ZEROS: Words = Words([0; WORDS]);
const ONES: Words = Words([u64::MAX; WORDS]);

/// A cache line, and its first contents.
#[derive(Clone, Copy)]
pub(super) struct Line {
    live: *mut Words,
    copy: Words,
    /// All ones for each word that is watched. The others belong to someone else.
    watched: Words,
}

/// Blank lines that cannot change before the line with their tag does, and so need no comparing until then.
struct Dormant {
    tag: *const Words,
    tag_copy: Words,
    lines: Vec<*mut Words>,
}

/// A set of watched words, and the values that they had when it was made.
pub(super) struct Snapshot {
    /// Lines that are watched whole and were zero. Most are.
    blank: Vec<*mut Words>,
    /// Other lines that are watched whole, and their copies.
    whole: (Vec<*mut Words>, Vec<Words>),
    partial: Vec<Line>,
    dormant: Option<Dormant>,
    routines: Routines,
}

impl Snapshot {
    /// Watches every word that one of `ranges` touches.
    ///
    /// # Safety
    /// The cache lines that they touch must stay mapped, and no other thread may write to them.
    pub(super) unsafe fn of(ranges: &[Range<usize>]) -> Self {
        let routines = routines().next().expect("every x86-64 processor has SSE2");
        let mut snapshot = Self { routines, ..Self::empty() };
        let mut starts: Vec<_> =
            ranges.iter().flat_map(|range| (range.start / LINE * LINE..range.end).step_by(LINE)).collect();
        starts.sort_unstable();
        starts.dedup();
        for start in starts {
            let is_watched = |word| ranges.iter().any(|range| range.start < word + WORD && word < range.end);
            let watched =
                Words(array::from_fn(|index| if is_watched(start + index * WORD) { !0 } else { 0 }));
            // SAFETY: the caller's promise.
            snapshot.watch(Line { live: start as _, copy: unsafe { *(start as *const Words) }, watched });
        }
        snapshot
    }

    /// Watches nothing.
    pub(super) const fn empty() -> Self {
        let whole = (Vec::new(), Vec::new());
        Self { blank: Vec::new(), whole, partial: Vec::new(), dormant: None, routines: SSE2 }
    }

    /// Compares only the tag of an `Option` for as long as it is `None`. The tag is its one word that is not zero.
    /// If there is no such word, or more than one, all of it stays under watch.
    ///
    /// # Safety
    /// `option` must be aligned and lie in the watched ranges, and no other word of it may change unless its tag does.
    pub(super) unsafe fn watch_only_tag(&mut self, option: &Range<usize>) {
        // SAFETY: the caller's promise.
        let is_set = |&word: &usize| unsafe { *(word as *const u64) } != 0;
        let [tag] = Vec::from_iter(option.clone().step_by(WORD).filter(is_set))[..] else { return };
        let is_inside =
            |line: &mut *mut Words| option.start <= line.addr() && line.addr() + LINE <= option.end;
        let (tag, lines) =
            ((tag / LINE * LINE) as *const Words, self.blank.extract_if(.., is_inside).collect());
        // SAFETY: the promise made to `of`.
        self.dormant = Some(Dormant { tag, tag_copy: unsafe { *tag }, lines });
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
        unsafe { (self.routines.differs)(self) }
    }

    /// Saves each of `lines` into `save`, and gives its watched words their values in `load`, or their first
    /// values if `load` is too short.
    ///
    /// # Safety
    /// The lines must come from [`release_changed`](Self::release_changed), and nothing may rely on their
    /// watched words staying as they are. The other words are rewritten unchanged, within one opaque call.
    #[inline]
    pub(super) unsafe fn exchange(&self, lines: &[Line], save: &mut [Words], load: &[Words]) {
        // SAFETY: the caller's promise, and `of` chose a function that this processor can run.
        unsafe { (self.routines.exchange)(lines, save, load) }
    }

    /// Stops watching each line in which a watched word has changed, and adds it to `changed`.
    pub(super) fn release_changed(&mut self, changed: &mut Vec<Line>) {
        // SAFETY: the promise made to `of`.
        if let Some(woken) = self.dormant.take_if(|dormant| unsafe { *dormant.tag } != dormant.tag_copy) {
            self.blank.extend(woken.lines);
        }
        let blank = mem::take(&mut self.blank).into_iter().map(|live| (live, ZEROS));
        let (places, copies) = mem::take(&mut self.whole);
        let whole = blank.chain(places.into_iter().zip(copies));
        let lines = whole.map(|(live, copy)| Line { live, copy, watched: ONES });
        for line in lines.chain(mem::take(&mut self.partial)) {
            // SAFETY: the promise made to `of`.
            let now = unsafe { *line.live };
            if (0..WORDS).any(|index| (now.0[index] ^ line.copy.0[index]) & line.watched.0[index] != 0) {
                changed.push(line);
            } else {
                self.watch(line);
            }
        }
    }
}

/// The methods of [`Snapshot`] that have a form for each width of vector.
#[derive(Clone, Copy)]
struct Routines {
    differs: unsafe fn(&Snapshot) -> bool,
    exchange: unsafe fn(&[Line], &mut [Words], &[Words]),
}

/// The forms that this processor can run, fastest first.
fn routines() -> impl Iterator<Item = Routines> {
    let [has_avx2, has_avx512] = profile::real_vectors();
    let all = [(has_avx512, AVX512), (has_avx2, AVX2), (true, SSE2)];
    all.into_iter().filter_map(|(is_supported, routines)| is_supported.then_some(routines))
}

/// Defines [`Routines`] for one width of vector. Left to choose, the compiler gathers words across lines.
macro_rules! routines {
    ($feature:literal, $vector:ty, $and:ident, $or:ident, $xor:ident) => {{
        type Vectors = [$vector; LINE / size_of::<$vector>()];

        #[inline(always)]
        fn vectors(words: Words) -> Vectors {
            // SAFETY: any bits are valid vectors.
            unsafe { mem::transmute(words) }
        }

        #[inline(always)]
        fn words(vectors: Vectors) -> Words {
            // SAFETY: any bits are valid words.
            unsafe { mem::transmute(vectors) }
        }

        #[target_feature(enable = $feature)]
        fn differs(snapshot: &Snapshot) -> bool {
            let or = |mut one: Vectors, other: Vectors| {
                for index in 0..one.len() {
                    one[index] = $or(one[index], other[index]);
                }
                one
            };
            let change = |live: *mut Words, copy: &Words| -> Vectors {
                // SAFETY: the promise made to `of`.
                let (mut live, copy) = (vectors(unsafe { *live }), vectors(*copy));
                for index in 0..live.len() {
                    live[index] = $xor(live[index], copy[index]);
                }
                live
            };
            // Four lines are joined before they join the rest, so that each does not wait for the one before.
            let of_four = |[a, b, c, d]: [*mut Words; 4], copies: &[Words; 4]| {
                or(
                    or(change(a, &copies[0]), change(b, &copies[1])),
                    or(change(c, &copies[2]), change(d, &copies[3])),
                )
            };
            let mut changes = vectors(ZEROS);
            let (blank, (whole, copies)) = (snapshot.blank.as_chunks(), &snapshot.whole);
            let (whole, copies) = (whole.as_chunks(), copies.as_chunks());
            for &lines in blank.0 {
                changes = or(changes, of_four(lines, &[ZEROS; 4]));
            }
            for &live in blank.1 {
                changes = or(changes, change(live, &ZEROS));
            }
            for (&lines, copies) in whole.0.iter().zip(copies.0) {
                changes = or(changes, of_four(lines, copies));
            }
            for (&live, copy) in whole.1.iter().zip(copies.1) {
                changes = or(changes, change(live, copy));
            }
            for line in &snapshot.partial {
                let (change, watched) = (change(line.live, &line.copy), vectors(line.watched));
                for index in 0..changes.len() {
                    changes[index] = $or(changes[index], $and(change[index], watched[index]));
                }
            }
            words(changes).0.into_iter().fold(0, |all, word| all | word) != 0
        }

        #[target_feature(enable = $feature)]
        #[inline(never)]
        unsafe fn exchange(lines: &[Line], save: &mut [Words], load: &[Words]) {
            for (place, (line, saved)) in lines.iter().zip(save).enumerate() {
                let (new, watched) = (vectors(*load.get(place).unwrap_or(&line.copy)), vectors(line.watched));
                // SAFETY: the promise made to `of`.
                let mut live = vectors(unsafe { *line.live });
                *saved = words(live);
                for index in 0..live.len() {
                    live[index] = $xor(live[index], $and($xor(live[index], new[index]), watched[index]));
                }
                // SAFETY: the promise made to `Snapshot::exchange`.
                unsafe { *line.live = words(live) };
            }
        }

        Routines { differs, exchange }
    }};
}

const SSE2: Routines = routines!("sse2", __m128i, _mm_and_si128, _mm_or_si128, _mm_xor_si128);
const AVX2: Routines = routines!("avx2", __m256i, _mm256_and_si256, _mm256_or_si256, _mm256_xor_si256);
const AVX512: Routines = routines!("avx512f", __m512i, _mm512_and_si512, _mm512_or_si512, _mm512_xor_si512);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rest_of_an_option_is_watched_once_the_line_of_its_tag_has_changed() {
        const TAG: usize = 3;
        const PAYLOAD: usize = 2 * WORDS;
        // The first change is to the tag, or to a neighbour in its line, which takes the tag out of the comparison.
        for first_change in [TAG, 0] {
            let mut memory = [ZEROS; 4];
            memory[0].0[TAG] = 1;
            let (start, mut released) = (memory.as_mut_ptr().cast::<u64>(), Vec::new());
            let all = start as usize..start as usize + size_of_val(&memory);
            // SAFETY: the memory outlives the snapshot, and the words are in it.
            unsafe {
                let mut snapshot = Snapshot::of(std::slice::from_ref(&all));
                snapshot.watch_only_tag(&(all.start + TAG * WORD..all.end));
                assert!(snapshot.blank.is_empty());
                for (count, word) in [(1, first_change), (2, PAYLOAD)] {
                    assert!(!snapshot.differs());
                    *start.add(word) = 7;
                    assert!(snapshot.differs());
                    snapshot.release_changed(&mut released);
                    assert_eq!(released.len(), count);
                }
            }
        }
    }

    #[test]
    fn only_watched_words_are_noticed_and_exchanged() {
        const LINES: usize = 12;
        for seed in 0..200 {
            let mut dice = seedbed_sim::Dice::new(seed, "snapshot");
            let mut below = |end: usize| dice.below(end as u64) as usize;
            let first: [_; LINES] = array::from_fn(|_| if below(2) == 0 { ZEROS } else { Words([7; WORDS]) });
            let mut memory = first;
            let start = memory.as_mut_ptr().cast::<u64>();
            let mut ends = [0; 4].map(|_| start as usize + below(LINES * LINE));
            ends.sort_unstable();
            let ranges: Vec<_> =
                ends.chunks(2).map(|ends| ends[0]..ends[1]).filter(|r| !r.is_empty()).collect();
            let watched: Vec<_> = ranges.iter().cloned().flatten().map(|byte| byte / WORD * WORD).collect();
            // SAFETY: the memory outlives the snapshot.
            let mut snapshot = unsafe { Snapshot::of(&ranges) };
            let mut released: Vec<Line> = Vec::new();
            for _ in 0..50 {
                let index = below(LINES * WORDS);
                let word = start.wrapping_add(index);
                // SAFETY: the word is in the memory.
                unsafe { *word ^= 1 << below(64) };
                let line = word.addr() / LINE * LINE;
                let is_released = |released: &[Line]| released.iter().any(|each| each.live.addr() == line);
                let is_new = watched.contains(&word.addr()) && !is_released(&released);
                for routines in routines() {
                    // SAFETY: the processor supports it.
                    assert_eq!(unsafe { (routines.differs)(&snapshot) }, is_new, "seed {seed}");
                }
                let count = released.len();
                snapshot.release_changed(&mut released);
                assert_eq!(released.len(), count + usize::from(is_new), "seed {seed}");
                assert!(!is_new || is_released(&released), "seed {seed}");
            }
            // SAFETY: this is the memory.
            let read = || unsafe { *start.cast::<[[u64; WORDS]; LINES]>() }.concat();
            let changed = read();
            let mut pristine = changed.clone();
            for index in watched.iter().map(|word| (word - start.addr()) / WORD) {
                pristine[index] = first[index / WORDS].0[index % WORDS];
            }
            for routines in routines() {
                let [mut one, mut other] = [0; 2].map(|_| vec![ZEROS; released.len()]);
                // SAFETY: the processor supports it, and the lines are the snapshot's.
                unsafe { (routines.exchange)(&released, &mut one, &[]) };
                assert_eq!(read(), pristine, "seed {seed}");
                // SAFETY: as above.
                unsafe { (routines.exchange)(&released, &mut other, &one) };
                assert_eq!(read(), changed, "seed {seed}");
            }
        }
    }
}
