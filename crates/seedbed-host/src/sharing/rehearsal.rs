//! The evidence that a call can be spared: it is made once more, in a process that has run nothing else.
//!
//! Whoever fills a lazy table pays with addresses, map keys, entropy and preemption points, unless that is a hook. So a
//! node that is spared the call would differ from one that is not, once it read the table itself. A node's own call cannot
//! show that there is no such table, since the node may have filled it before. A fresh process has filled none.

use std::cell::{OnceCell, RefCell};

use seedbed_kernel::Kernel;
use seedbed_sim::Setup;

use crate::entry::{self, points};
use crate::seal::current;
use crate::seal::libc::{libc_state, startup};
use crate::seal::memory::heap::Heap;
use crate::seal::memory::statics::{self, Image};
use crate::seal::memory::{malloc, map_keys, private};
use crate::seal::outside::outside_on;
use crate::seal::state::seal_state;
use crate::seal::traps::containment::contain;

const HEAP_SIZE: usize = 4 << 30;
const STACK_SIZE: usize = 8 << 20;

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
    NeedsNode,
}

impl Obstacle {
    pub(super) fn explain(self) -> &'static str {
        match self {
            Self::KeepsMemory => "it keeps memory; if that is a lazy table, fill it in `prepare`",
            Self::FillsTable => "it fills a lazy table; do that in `prepare`",
            Self::ChangesStatic => "it changes a static or a thread-local again and again",
            Self::NeedsNode => "it depends on a static that the node has set, or on a system call",
        }
    }
}

/// The statics, the thread-locals and the kernel with which one function is rehearsed, once there are any.
pub(super) struct Stage(RefCell<Option<Box<Process>>>);

type Process = (Image, RefCell<Kernel>);

impl Stage {
    pub(super) const fn new() -> Self {
        Self(RefCell::new(None))
    }

    /// Makes a call, which says whether its result is the known one. After an obstacle the stage must not be used again.
    pub(super) fn rehearse(&self, prepare: impl Fn(), call: impl Fn() -> bool) -> Result<(), Obstacle> {
        let &(heap, stack_top) = MEMORY.get_or_init(|| {
            (Heap::SIMULATOR.split_off(HEAP_SIZE), private::reserve_stack_in(Heap::SIMULATOR, STACK_SIZE).end)
        });
        let mut process = self.0.borrow_mut();
        let is_new = process.is_none();
        let (image, kernel) =
            &mut **process.get_or_insert_with(|| (Image::default(), entry::kernel_of_no_node(0)).into());
        let run = || {
            if is_new {
                startup::run(&Setup::default());
                map_keys::initialise();
                prepare();
            }
            examine(heap, &call)
        };
        // SAFETY: hooks do nothing during a rehearsal, so none nests. What is abandoned lies in the stage's own memory. An
        // argument that refers to a static finds that static's first value, and the call then fails or has another result.
        let result = entry::with_calls_to(kernel, || unsafe {
            private::as_no_node(image, || outside_on(heap, || contain(stack_top, run)))
        });
        result.unwrap_or_else(|| {
            current::IN_CONSTRUCTORS.set(false);
            super::hook::recover();
            Err(Obstacle::NeedsNode)
        })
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
