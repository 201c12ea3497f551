//! Seeing which of the executable's statics some code writes to, even if it leaves them as they were, as with a lock.
//!
//! Their pages are read-only meanwhile. Each write faults, is noted, and is then carried out as a single step.
//!
//! Invariant: no page of the seal's own [section](state::section) is ever protected, so the handlers can use their variables.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::ops::Range;

use crate::seal::memory::heap::{Heap, Lent};
use crate::seal::memory::layout::{self, PAGE};
use crate::seal::memory::stack_margin::SINGLE_STEP;
use crate::seal::state::{self, seal_state};
use crate::seal::symbols::executable::Executable;

/// Each write takes some microseconds, so no more than this are followed.
pub(crate) const WRITES_MAX: usize = 1024;

seal_state! {
    static PAGES: RefCell<Vec<Range<usize>>> = RefCell::new(Vec::new());
    static WRITTEN: RefCell<Vec<usize>> = RefCell::new(Vec::new());
    static IS_WATCHING: Cell<bool> = Cell::new(false);
}

/// Finds the pages, for all attempts.
pub(super) fn prepare() {
    let executable = Executable::locate();
    let mut pages = Vec::from_iter(executable.writable().map(layout::pages_of));
    for hole in
        executable.frozen().map(|it| it.start / PAGE * PAGE..it.end / PAGE * PAGE).chain([state::pages()])
    {
        pages = pages.into_iter().flat_map(|range| layout::without(range, &hole)).collect();
    }
    PAGES.replace(pages);
}

fn protect(protection: c_int) {
    // SAFETY: a fault there comes to `take_fault`.
    PAGES.borrow().iter().for_each(|pages| unsafe { layout::protect(pages, protection) });
}

/// Starts noting writes.
pub(crate) fn watch() {
    Heap::SIMULATOR.during(|| drop(WRITTEN.replace(Vec::with_capacity(WRITES_MAX))));
    IS_WATCHING.set(true);
    protect(libc::PROT_READ);
}

/// Stops that, and returns the address of each.
pub(crate) fn finish() -> Lent<Vec<usize>> {
    if IS_WATCHING.replace(false) {
        protect(libc::PROT_READ | libc::PROT_WRITE);
    }
    Lent::new(WRITTEN.take())
}

/// Lets a write that has faulted go ahead if it is to a watched page, and says whether it is.
pub(super) fn take_fault(address: usize, flags: &mut i64) -> bool {
    let is_watched = IS_WATCHING.get() && PAGES.borrow().iter().any(|pages| pages.contains(&address));
    if is_watched {
        protect(libc::PROT_READ | libc::PROT_WRITE);
        WRITTEN.borrow_mut().push(address);
        if WRITTEN.borrow().len() < WRITES_MAX {
            *flags |= SINGLE_STEP;
        }
    }
    is_watched
}

/// Watches again if a trap follows such a write, and says whether it does.
pub(super) fn take_step(flags: &mut i64) -> bool {
    let is_ours = IS_WATCHING.get() && *flags & SINGLE_STEP != 0;
    if is_ours {
        *flags &= !SINGLE_STEP;
        protect(libc::PROT_READ);
    }
    is_ours
}
