//! The evidence that a call can be spared: it is made once more, in a process that has run nothing else.
//!
//! Whoever fills a lazy table pays with addresses, map keys, entropy and preemption points, unless that is a hook. So a
//! node that is spared the call would differ from one that is not, once it read the table itself. A node's own call cannot
//! show that there is no such table, since the node may have filled it before. A fresh process has filled none.

use std::cell::{OnceCell, RefCell};
use std::ffi::c_int;
use std::ops::Range;
use std::time::Duration;

use seedbed_kernel::Kernel;
use seedbed_sim::Setup;

use super::budget;
use crate::entry::{self, points};
use crate::seal::current;
use crate::seal::libc::{libc_state, startup};
use crate::seal::memory::heap::Heap;
use crate::seal::memory::statics::{self, Image};
use crate::seal::memory::{malloc, map_keys, private};
use crate::seal::outside::outside_on;
use crate::seal::state::{seal_state, unsealed};
use crate::seal::stop;
use crate::seal::traps::containment::{FAULT_ADDRESS, contain};

const HEAP_SIZE: usize = 4 << 30;
const STACK_SIZE: usize = 8 << 20;
const TABLES_SIZE: usize = 1 << 30;
/// How long `prepare` may compute. The node's own says nothing, since it may have found its tables filled.
const PREPARE_TIME_MAX: Duration = Duration::from_secs(2);
/// A rehearsal may take this many times as long as the node's call, and the slack.
const CALL_TIME_FACTOR: u32 = 10;
const CALL_TIME_SLACK: Duration = Duration::from_millis(100);

seal_state! {
    /// The heap and the top of the stack that all rehearsals use.
    static MEMORY: OnceCell<(Heap, usize)> = OnceCell::new();
}

/// Why no call of a function is spared.
#[derive(Clone, Copy)]
pub(super) enum Obstacle {
    KeepsMemory,
    FillsTable,
    ChangesStatic,
    WritesTable,
    Waits,
    NeedsNode,
}

impl Obstacle {
    pub(super) fn explain(self) -> &'static str {
        match self {
            Self::KeepsMemory => "it keeps memory; if that is a lazy table, fill it in `prepare`",
            Self::FillsTable => "it fills a lazy table; do that in `prepare`",
            Self::ChangesStatic => "it changes a static or a thread-local again and again",
            Self::WritesTable => {
                "it writes to a table that has been prepared, if only to lock it or to count"
            }
            Self::Waits => "it has had to wait, as for another thread's lock",
            Self::NeedsNode => "it depends on a static that the node has set, or on a system call",
        }
    }
}

/// The statics, the thread-locals and the kernel with which one function is rehearsed, once there are any.
pub(super) struct Stage(RefCell<Option<Box<Process>>>);

struct Process {
    image: Image,
    kernel: RefCell<Kernel>,
    /// The heap of the constructors and of `prepare`, which a call may only read.
    tables: Range<usize>,
}

impl Stage {
    pub(super) const fn new() -> Self {
        Self(RefCell::new(None))
    }

    /// Makes a call, which says whether its result is the known one, and which `took` a node this long.
    /// After an obstacle the stage must not be used again.
    pub(super) fn rehearse(
        &self,
        prepare: impl Fn(),
        took: Duration,
        call: impl Fn() -> bool,
    ) -> Result<(), Obstacle> {
        let &(heap, stack_top) = MEMORY.get_or_init(|| {
            budget::prepare();
            (Heap::SIMULATOR.split_off(HEAP_SIZE), private::reserve_stack_in(Heap::SIMULATOR, STACK_SIZE).end)
        });
        let mut process = self.0.borrow_mut();
        let is_new = process.is_none();
        let Process { image, kernel, tables } = &mut **process.get_or_insert_with(|| {
            let tables = Heap::SIMULATOR.reserve_pages(TABLES_SIZE, 0);
            Process { image: Image::default(), kernel: entry::kernel_of_no_node(0), tables }.into()
        });
        let run = || {
            if is_new {
                // SAFETY: the pages are untouched, and stay mapped.
                unsafe { Heap::create(tables.clone(), None, 0..0) }.during(|| {
                    startup::run(&Setup::default());
                    map_keys::initialise();
                    budget::start(PREPARE_TIME_MAX);
                    prepare();
                });
            }
            protect(tables, libc::PROT_READ);
            budget::start(CALL_TIME_SLACK + took * CALL_TIME_FACTOR);
            examine(heap, &call)
        };
        // SAFETY: hooks do nothing during a rehearsal, so none nests. What is abandoned lies in the stage's own memory. An
        // argument that refers to a static finds that static's first value, and the call then fails or has another result.
        let result = entry::with_calls_to(kernel, || unsafe {
            private::as_no_node(image, || outside_on(heap, || contain(stack_top, run)))
        });
        budget::stop();
        protect(tables, libc::PROT_READ | libc::PROT_WRITE);
        result.unwrap_or_else(|| {
            current::IN_CONSTRUCTORS.set(false);
            super::hook::put_back();
            Err(if tables.contains(&FAULT_ADDRESS.get()) {
                Obstacle::WritesTable
            } else {
                Obstacle::NeedsNode
            })
        })
    }
}

fn protect(pages: &Range<usize>, protection: c_int) {
    // SAFETY: only the stage uses the pages, and a fault there ends its rehearsal.
    if unsealed(|| unsafe { libc::mprotect(pages.start as _, pages.len(), protection) }) != 0 {
        stop::die("the attempt has more mappings than this machine's `vm.max_map_count` allows");
    }
}

/// Accepts a call that changes no static. It also accepts one that sets statics once and at no cost, as a cache of the
/// processor's features does. The cost is whatever that call uses up beyond what the next one does.
fn examine(heap: Heap, call: impl Fn() -> bool) -> Result<(), Obstacle> {
    let changed_words = || {
        libc_state::clear_errno();
        statics::changed_words()
    };
    let measure = || {
        let (live, requests, blocks) = (heap.live(), malloc::REQUESTS.get(), points::BLOCKS_OUTSIDE.get());
        let calls = entry::CONTAINED_CALLS.get();
        let (is_alike, keys, entropy) = outside_on(heap, || (call(), map_keys::get(), current::random()));
        match (is_alike && entry::CONTAINED_CALLS.get() == calls, heap.live() == live) {
            (_, false) => Err(Obstacle::KeepsMemory),
            (false, _) => Err(Obstacle::NeedsNode),
            _ => {
                Ok((malloc::REQUESTS.get() - requests, points::BLOCKS_OUTSIDE.get() - blocks, keys, entropy))
            }
        }
    };
    let (before, cost, after) = (changed_words(), measure()?, changed_words());
    if *before == *after {
        Ok(())
    } else if measure()? != cost {
        Err(Obstacle::FillsTable)
    } else if *changed_words() != *after {
        Err(Obstacle::ChangesStatic)
    } else {
        Ok(())
    }
}
