//! A private copy of the executable's statics and thread-locals for each boot.
//!
//! Code finds its statics at fixed addresses, so switching owners means swapping contents. Few
//! cache lines ever change, so an [`Image`] holds only the *tracked* lines: those that anyone has changed
//! since the attempt began. Each switch compares the rest with a snapshot to find new ones.
//!
//! Invariants: between switches, the live words belong to exactly one image; an untracked line has
//! its pristine value in every image; and while a node's image is live, the caller holds no
//! reference into a static or thread-local that it got while another was.

use std::cell::{OnceCell, RefCell};
use std::ffi::c_int;
use std::ops::Range;

use seedbed_machine::prefetch::prefetch;

use super::heap::Heap;
use super::layout::{self, Region, without};
use super::snapshot::{Line, Snapshot, Words};
use crate::seal::state::{self, seal_state};
use crate::seal::symbols::executable::{Executable, LargeStatics};

/// One owner's values of the tracked lines. Lines tracked since it was saved are pristine.
#[derive(Default)]
pub(crate) struct Image(Vec<Words>, Protections);

/// The pages of statics and of shared stacks whose access an owner has changed, with that access.
#[derive(Clone, Default)]
struct Protections(Vec<(Range<usize>, c_int)>);

impl Protections {
    fn set(&self, in_force: bool) {
        for (pages, access) in &self.0 {
            // SAFETY: they are in force only while their owner runs.
            unsafe {
                layout::protect(pages, if in_force { *access } else { libc::PROT_READ | libc::PROT_WRITE })
            };
        }
    }
}

impl Image {
    pub(super) fn prefetch(&self) {
        prefetch(self.0.as_slice());
    }
}

struct Statics {
    untracked: Snapshot,
    tracked: Vec<Line>,
    simulator: Image,
    /// Those of the live image.
    protections: Protections,
}

seal_state! {
    static RANGES: OnceCell<Vec<Range<usize>>> = OnceCell::new();
    static STATICS: RefCell<Statics> = RefCell::new(Statics {
        untracked: Snapshot::empty(),
        tracked: Vec::new(),
        simulator: Image(Vec::new(), Protections(Vec::new())),
        protections: Protections(Vec::new()),
    });
}

/// The memory of which each boot has a copy: the executable's statics and thread-locals.
pub(crate) fn ranges(executable: &Executable, large: &LargeStatics) -> Vec<Range<usize>> {
    let mut ranges: Vec<_> = executable.writable().chain([executable.thread_locals()]).collect();
    // The list of scenarios is writable only so that the loader can relocate it.
    let scenarios = crate::registry::SCENARIOS.as_ptr_range();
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

/// The pages among these that every boot uses in turn: those of statics, and of the stacks that nodes share.
pub(super) fn pages_among(pages: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let all = RANGES.get().into_iter().flatten().cloned().map(layout::pages_of);
    let all = all.chain([Region::NODES, Region::RUNTIMES].map(Region::stack));
    all.map(move |own| own.start.max(pages.start)..own.end.min(pages.end)).filter(|both| !both.is_empty())
}

/// Notes that whoever is running has changed the access to these pages.
pub(super) fn note_access(pages: Range<usize>, access: c_int) {
    for pages in pages_among(pages) {
        Heap::SIMULATOR.during(|| {
            let Protections(list) = &mut STATICS.borrow_mut().protections;
            let others =
                list.drain(..).flat_map(|(old, access)| without(old, &pages).map(move |it| (it, access)));
            *list = others.chain([(pages.clone(), access)]).collect();
        });
    }
}

/// Has any use of these pages fault in the running process, which has not constructed their statics.
pub(crate) fn close(all: Vec<Range<usize>>) {
    for pages in all {
        // SAFETY: a fault there ends the process.
        unsafe { layout::protect(&pages, libc::PROT_NONE) };
        note_access(pages, libc::PROT_NONE);
    }
}

/// Runs `code` with every page open.
#[inline]
pub(crate) fn unprotected(code: impl FnOnce()) {
    STATICS.borrow().protections.set(false);
    code();
    STATICS.borrow().protections.set(true);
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
        if self.protections.0.is_empty() && load.1.0.is_empty() {
            return self.swap_words(save, load);
        }
        self.protections.set(false);
        self.swap_words(save, load);
        Heap::SIMULATOR.during(|| save.1 = std::mem::replace(&mut self.protections, load.1.clone()));
        self.protections.set(true);
    }

    fn swap_words(&mut self, save: &mut Image, load: &Image) {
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
