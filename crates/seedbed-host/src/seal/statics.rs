//! A private copy of the executable's statics and thread-locals for each node that wants one.
//!
//! Code finds its statics at fixed addresses, so switching owners means swapping contents. Few
//! words ever change, so an [`Image`] holds only the *tracked* words: those that anyone has changed
//! since the attempt began. Each switch compares the rest with a mirror to find new ones.
//!
//! Invariants: between switches, the live words belong to exactly one image; an untracked word has
//! its pristine value in every image; and while a node's image is live, the caller holds no
//! reference into a static or thread-local that it got while another was.

use std::cell::RefCell;
use std::ops::Range;
use std::slice;

use super::executable::Executable;
use super::heap::Heap;
use super::state::{self, seal_state};

const WORD: usize = size_of::<u64>();

/// One owner's values of the tracked words. Words tracked since it was saved are pristine.
#[derive(Default)]
pub(super) struct Image(Vec<u64>);

/// A stretch of swapped memory.
struct Span {
    live: *mut u64,
    /// What the live words were just after the last switch.
    mirror: *mut u64,
    words: usize,
}

struct Word {
    live: *mut u64,
    mirror: *mut u64,
}

struct Statics {
    spans: Vec<Span>,
    tracked: Vec<Word>,
    pristine: Vec<u64>,
    simulator: Image,
    node_is_live: bool,
}

seal_state! {
    static STATICS: RefCell<Statics> = RefCell::new(Statics {
        spans: Vec::new(),
        tracked: Vec::new(),
        pristine: Vec::new(),
        simulator: Image(Vec::new()),
        node_is_live: false,
    });
}

/// Takes the present values as those with which every private node boots.
pub(super) fn snapshot(executable: &Executable) {
    let mut ranges: Vec<_> = executable.writable().chain([executable.thread_locals()]).collect();
    let tables = executable.curve_tables().unwrap_or_default();
    for hole in executable.frozen().chain(tables).chain([state::section()]) {
        ranges = ranges.into_iter().flat_map(|range| without(range, &hole)).collect();
    }
    let span = |range: Range<usize>| {
        let first = range.start / WORD;
        let (live, words) = ((first * WORD) as *mut u64, range.end.div_ceil(WORD) - first);
        // SAFETY: the range is mapped, and rounding it to words crosses no page.
        let mirror = unsafe { slice::from_raw_parts(live, words) }.to_vec().leak().as_mut_ptr();
        Span { live, mirror, words }
    };
    STATICS.borrow_mut().spans = ranges.into_iter().map(span).collect();
}

fn without(range: Range<usize>, hole: &Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
    [range.start..range.end.min(hole.start), range.start.max(hole.end)..range.end]
        .into_iter()
        .filter(|part| !part.is_empty())
}

/// Makes a node's statics the live ones.
///
/// # Safety
/// The simulator's must be live, and see the module's invariants.
#[inline(never)]
pub(super) unsafe fn enter(node: &Image) {
    let statics = &mut *STATICS.borrow_mut();
    let mut simulator = std::mem::take(&mut statics.simulator);
    statics.swap(&mut simulator, node);
    statics.simulator = simulator;
    statics.node_is_live = true;
}

/// Saves the live statics into `node`, and brings back the simulator's, unless those are live.
///
/// # Safety
/// See the module's invariants.
#[inline(never)]
pub(super) unsafe fn leave(node: &mut Image) {
    let statics = &mut *STATICS.borrow_mut();
    if std::mem::take(&mut statics.node_is_live) {
        let simulator = std::mem::take(&mut statics.simulator);
        statics.swap(node, &simulator);
        statics.simulator = simulator;
    }
}

impl Statics {
    fn swap(&mut self, save: &mut Image, load: &Image) {
        if save.0.len() < self.tracked.len() {
            Heap::SIMULATOR.during(|| save.0.resize(self.tracked.len(), 0));
        }
        let known = load.0.len();
        exchange(&self.tracked[..known], &mut save.0[..known], &load.0);
        exchange(&self.tracked[known..], &mut save.0[known..], &self.pristine[known..]);
        if self.spans.iter().any(|span| span.values(span.live) != span.values(span.mirror)) {
            Heap::SIMULATOR.during(|| self.track_changes(save));
        }
    }

    /// Starts tracking each word that differs from its mirror. The owner of `save` changed it.
    #[cold]
    fn track_changes(&mut self, save: &mut Image) {
        for span in &self.spans {
            for index in 0..span.words {
                let pristine = span.values(span.mirror)[index];
                if span.values(span.live)[index] != pristine {
                    let word =
                        Word { live: span.live.wrapping_add(index), mirror: span.mirror.wrapping_add(index) };
                    save.0.push(word.replace(pristine));
                    self.pristine.push(pristine);
                    self.tracked.push(word);
                }
            }
        }
    }
}

#[inline]
fn exchange(words: &[Word], save: &mut [u64], load: &[u64]) {
    for ((word, saved), value) in words.iter().zip(save).zip(load) {
        *saved = word.replace(*value);
    }
}

impl Span {
    /// The span's live or mirrored words.
    #[inline]
    fn values(&self, start: *mut u64) -> &[u64] {
        // SAFETY: both are mapped for good, and callers keep no slice across a write.
        unsafe { slice::from_raw_parts(start, self.words) }
    }
}

impl Word {
    #[inline]
    fn replace(&self, value: u64) -> u64 {
        // SAFETY: both point into a span, and see the module's invariants.
        unsafe {
            *self.mirror = value;
            self.live.replace(value)
        }
    }
}
