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
    /// Pristine values, except at tracked words.
    mirror: &'static mut [u64],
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
        let (first, end) = (range.start / WORD, range.end.div_ceil(WORD));
        let live = (first * WORD) as *mut u64;
        // SAFETY: the range is mapped, and rounding it to words crosses no page.
        Span { live, mirror: unsafe { slice::from_raw_parts(live, end - first) }.to_vec().leak() }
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
        for word in &self.tracked {
            // SAFETY: both point into a span.
            unsafe { *word.mirror = *word.live };
        }
        Heap::SIMULATOR.during(|| {
            self.track_changes();
            save.0.resize(self.tracked.len(), 0);
        });
        let mut exchange = |words: Range<usize>, values: &[u64]| {
            for ((word, saved), value) in
                self.tracked[words.clone()].iter().zip(&mut save.0[words]).zip(values)
            {
                // SAFETY: the word is in a span, and no reference to it is in use.
                *saved = unsafe { word.live.replace(*value) };
            }
        };
        let known = load.0.len();
        exchange(0..known, &load.0);
        exchange(known..self.tracked.len(), &self.pristine[known..]);
    }

    fn track_changes(&mut self) {
        for Span { live, mirror } in &mut self.spans {
            // SAFETY: the span is mapped, and nothing writes to it during this iteration.
            let values = unsafe { slice::from_raw_parts(*live, mirror.len()) };
            if values == *mirror {
                continue;
            }
            for (index, (value, mirror)) in values.iter().zip(mirror.iter_mut()).enumerate() {
                if value != mirror {
                    self.pristine.push(*mirror);
                    self.tracked.push(Word { live: live.wrapping_add(index), mirror });
                }
            }
        }
    }
}
