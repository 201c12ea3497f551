//! A private copy of the executable's statics and thread-locals for each boot.
//!
//! Code finds its statics at fixed addresses, so switching owners means swapping contents. Few
//! cache lines ever change, so an [`Image`] holds only the *tracked* lines: those that anyone has changed
//! since the attempt began. Each switch compares the rest with a snapshot to find new ones.
//!
//! Invariants: between switches, the live words belong to exactly one image; an untracked line has
//! its pristine value in every image; and while a node's image is live, the caller holds no
//! reference into a static or thread-local that it got while another was.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;

use seedbed_sim::prefetch::prefetch;

use super::heap::Heap;
use super::layout::{self, without};
use super::snapshot::{Line, Snapshot, Words};
use crate::seal::state::{self, seal_state};
use crate::seal::symbols::executable::{Executable, LargeStatics};

/// One owner's values of the tracked lines. Lines tracked since it was saved are pristine.
#[derive(Default)]
pub(super) struct Image(Vec<Words>);

impl Image {
    pub(super) fn prefetch(&self) {
        prefetch(self.0.as_slice());
    }
}

struct Statics {
    untracked: Snapshot,
    tracked: Vec<Line>,
    simulator: Image,
    survey: Survey,
}

/// The tracked words, sorted by whether they are pristine. It is made only when asked for, and lasts until the next switch.
struct Survey {
    switches: u64,
    /// How many lines it covers.
    lines: usize,
    pristine: Vec<Word>,
    changed: Vec<Word>,
}

seal_state! {
    static SWITCHES: Cell<u64> = Cell::new(0);
    static RANGES: OnceCell<Vec<Range<usize>>> = OnceCell::new();
    static STATICS: RefCell<Statics> = RefCell::new(Statics {
        untracked: Snapshot::empty(),
        tracked: Vec::new(),
        simulator: Image(Vec::new()),
        survey: Survey { switches: 0, lines: 0, pristine: Vec::new(), changed: Vec::new() },
    });
}

/// The memory of which each boot has a copy: the executable's statics and thread-locals.
pub(crate) fn ranges(executable: &Executable, large: &LargeStatics) -> Vec<Range<usize>> {
    let mut ranges: Vec<_> = executable.writable().chain([executable.thread_locals()]).collect();
    // The list of scenarios is writable only so that the loader can relocate it.
    let scenarios = crate::SCENARIOS.as_ptr_range();
    let scenarios = scenarios.start.addr()..scenarios.end.addr();
    for hole in executable
        .frozen()
        .chain(large.shareable.iter().cloned())
        .chain([scenarios, state::section()])
        .chain(crate::seal::coverage::statics())
    {
        ranges = ranges.into_iter().flat_map(|range| without(range, &hole)).collect();
    }
    ranges
}

/// Takes the present contents of `ranges` as those with which every node boots.
///
/// # Safety
/// The ranges must stay mapped, and only this thread may use them.
pub(crate) unsafe fn snapshot(ranges: &[Range<usize>], large: &LargeStatics) {
    // SAFETY: the caller's promise. Rounding a range to cache lines crosses no page.
    let mut untracked = unsafe { Snapshot::of(ranges) };
    if let Some(cache) = &large.backtrace_cache {
        // SAFETY: it is one of the executable's statics, and an `Option`.
        unsafe { untracked.watch_only_tag(cache) };
    }
    STATICS.borrow_mut().untracked = untracked;
    _ = RANGES.set(ranges.into());
}

/// Whether what lies at this address can differ between nodes, or end with one.
pub(crate) fn is_private(address: usize) -> bool {
    RANGES
        .get()
        .into_iter()
        .flatten()
        .chain([&layout::ALL, &layout::ALL_FILE_ROOMS])
        .any(|range| range.contains(&address))
}

/// A word of a static or thread-local.
#[derive(Clone, Copy)]
pub(crate) struct Word {
    /// A small number that no other word has.
    pub(crate) index: usize,
    address: usize,
    /// The value with which every node boots.
    first: u64,
}

impl Word {
    /// Whether it has its first value for whoever is running.
    pub(crate) fn is_pristine(self) -> bool {
        self.value() == self.first
    }

    /// Its value for whoever is running.
    pub(crate) fn value(self) -> u64 {
        // SAFETY: it is a watched word.
        unsafe { (self.address as *const u64).read_volatile() }
    }
}

/// A number that stays the same for just as long as the statics keep their owner.
pub(crate) fn switches() -> u64 {
    SWITCHES.get()
}

/// Lends out the words that have been seen not to be pristine. Until the next switch, the list only grows at its end.
/// `code` runs on the simulator's heap.
pub(crate) fn with_changed_words<R>(code: impl FnOnce(&[Word]) -> R) -> R {
    Heap::SIMULATOR.during(|| {
        let Statics { untracked, tracked, survey, .. } = &mut *STATICS.borrow_mut();
        if untracked.differs() {
            untracked.release_changed(tracked);
        }
        if std::mem::replace(&mut survey.switches, switches()) != switches() {
            survey.lines = 0;
            survey.pristine.clear();
            survey.changed.clear();
        }
        let lines = tracked[std::mem::replace(&mut survey.lines, tracked.len())..].iter();
        let words = (survey.pristine.len() + survey.changed.len()..).zip(lines.flat_map(|line| line.words()));
        survey.pristine.extend(words.map(|(index, (address, first))| Word { index, address, first }));
        survey.changed.extend(survey.pristine.extract_if(.., |word| !word.is_pristine()));
        code(&survey.changed)
    })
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
}

/// Saves the live statics into `node`, and brings back the simulator's.
///
/// # Safety
/// That node's must be live, and see the module's invariants.
#[inline(never)]
pub(super) unsafe fn leave(node: &mut Image) {
    let statics = &mut *STATICS.borrow_mut();
    let simulator = std::mem::take(&mut statics.simulator);
    statics.swap(node, &simulator);
    statics.simulator = simulator;
}

impl Statics {
    fn swap(&mut self, save: &mut Image, load: &Image) {
        SWITCHES.set(SWITCHES.get() + 1);
        if save.0.len() < self.tracked.len() || self.untracked.differs() {
            Heap::SIMULATOR.during(|| self.track_changes(save));
        }
        // SAFETY: the lines are the snapshot's, and see the module's invariants.
        unsafe { self.untracked.exchange(&self.tracked, &mut save.0, &load.0) };
    }

    /// Starts tracking each line that has changed, and makes room for all tracked lines in `save`.
    #[cold]
    fn track_changes(&mut self, save: &mut Image) {
        if self.untracked.differs() {
            self.untracked.release_changed(&mut self.tracked);
        }
        save.0.resize(self.tracked.len(), Words::default());
    }
}
