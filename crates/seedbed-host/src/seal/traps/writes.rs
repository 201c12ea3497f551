//! Seeing which of the executable's statics and thread-locals some code reads, and which it writes to, even if it leaves them as
//! they were, as with a lock.
//!
//! Their pages are closed meanwhile. Each access faults, is noted, and is then carried out as a single step.
//!
//! Invariant: no page of the seal's own [section](state::section) is ever protected, and until the handlers have opened the
//! pages they use no other variable.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use iced_x86::{Decoder, DecoderOptions};
use libc::{PROT_NONE, PROT_READ, PROT_WRITE, REG_EFL, REG_ERR, REG_RIP, greg_t};

use crate::seal::memory::heap::{Heap, Lent};
use crate::seal::memory::layout::{self, PAGE};
use crate::seal::memory::stack_margin::SINGLE_STEP;
use crate::seal::state::{self, seal_state};
use crate::seal::symbols::executable::Executable;

/// Each write takes some microseconds, so no more than this are followed.
pub(crate) const WRITES_MAX: usize = 1024;
/// The bit of a fault's code that is set for a write.
const FAULT_OF_A_WRITE: greg_t = 2;
const INSTRUCTION_MAX: usize = 15;

/// One instruction's use of a static or a thread-local.
pub(crate) struct Access {
    pub(crate) address: usize,
    pub(crate) is_write: bool,
    pub(crate) is_thread_local: bool,
    instruction: [u8; INSTRUCTION_MAX],
}

impl Access {
    /// The address of each byte.
    pub(crate) fn bytes(&self) -> Range<usize> {
        let size = Decoder::new(64, &self.instruction, DecoderOptions::NONE).decode().memory_size().size();
        self.address..self.address + size.max(1)
    }
}

seal_state! {
    static PAGES: RefCell<Vec<Range<usize>>> = RefCell::new(Vec::new());
    static THREAD_LOCALS: RefCell<Range<usize>> = RefCell::new(0..0);
    static ACCESSES: RefCell<Vec<Access>> = RefCell::new(Vec::new());
    /// The heap of the code that is watched. Whatever seedbed does for that code runs on another.
    static WATCHED: Cell<Option<Heap>> = Cell::new(None);
    /// How many more writes to statics are followed, and how many other accesses.
    static WRITES_LEFT: Cell<usize> = Cell::new(0);
    static OTHERS_LEFT: Cell<usize> = Cell::new(0);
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
    THREAD_LOCALS.replace(layout::pages_of(executable.thread_locals()));
    // The decoder fills its tables now, or it would change the statics of a rehearsal.
    std::hint::black_box(Decoder::new(64, &[], DecoderOptions::NONE));
}

fn set_closed(is_closed: bool) {
    let [statics, thread_locals] = match (is_closed, OTHERS_LEFT.get()) {
        (false, _) => [PROT_READ | PROT_WRITE; 2],
        (true, 0) => [PROT_READ, PROT_READ | PROT_WRITE],
        (true, _) => [PROT_NONE; 2],
    };
    // SAFETY: a fault there comes to `take_fault`.
    unsafe {
        PAGES.borrow().iter().for_each(|pages| layout::protect(pages, statics));
        layout::protect(&THREAD_LOCALS.borrow(), thread_locals);
    }
}

/// Starts noting the writes to statics, and so many other accesses of the code that runs on this heap.
pub(crate) fn watch(others: usize, heap: Heap) {
    Heap::SIMULATOR.during(|| drop(ACCESSES.replace(Vec::with_capacity(WRITES_MAX + others))));
    WRITES_LEFT.set(WRITES_MAX);
    unsafe extern "C" {
        static _DYNAMIC: u8;
        static _GLOBAL_OFFSET_TABLE_: u8;
    }
    // Unless the linker has set these apart from the statics, the handlers could not even call a function.
    let tables = [&raw const _DYNAMIC, &raw const _GLOBAL_OFFSET_TABLE_];
    let is_mixed = PAGES.borrow().iter().any(|pages| tables.iter().any(|it| pages.contains(&it.addr())));
    OTHERS_LEFT.set(if is_mixed { 0 } else { others });
    WATCHED.set(Some(heap));
    set_closed(true);
}

/// Stops that, and returns them.
pub(crate) fn finish() -> Lent<Vec<Access>> {
    if WATCHED.take().is_some() {
        set_closed(false);
    }
    Lent::new(ACCESSES.take())
}

/// Lets an access that has faulted go ahead if it is to a watched page, and says whether it is.
pub(super) fn take_fault(address: usize, registers: &mut [greg_t]) -> bool {
    let is_thread_local = THREAD_LOCALS.borrow().contains(&address);
    if WATCHED.get().is_none() || !is_thread_local && !PAGES.borrow().iter().any(|it| it.contains(&address)) {
        return false;
    }
    set_closed(false);
    let is_write = registers[REG_ERR as usize] & FAULT_OF_A_WRITE != 0;
    let is_write_to_static = is_write && !is_thread_local;
    if is_write_to_static { &WRITES_LEFT } else { &OTHERS_LEFT }.update(|left| left.saturating_sub(1));
    if is_write_to_static || Heap::current() == WATCHED.get() {
        // SAFETY: the processor has fetched the instruction, and other code or data follows it.
        let instruction = unsafe { *(registers[REG_RIP as usize] as *const [u8; INSTRUCTION_MAX]) };
        ACCESSES.borrow_mut().push(Access { address, is_write, is_thread_local, instruction });
    }
    if WRITES_LEFT.get() > 0 {
        registers[REG_EFL as usize] |= SINGLE_STEP;
    }
    true
}

/// Watches again if a trap follows such an access, and says whether it does.
pub(super) fn take_step(registers: &mut [greg_t]) -> bool {
    let is_ours = WATCHED.get().is_some() && registers[REG_EFL as usize] & SINGLE_STEP != 0;
    if is_ours {
        registers[REG_EFL as usize] &= !SINGLE_STEP;
        set_closed(true);
    }
    is_ours
}
