//! The evidence that a call can be spared: it is made once more, in a process that has run nothing else.
//!
//! Whoever fills a lazy table pays with addresses, map keys, entropy and preemption points, unless that is a hook. So a
//! node that is spared the call would differ from one that is not, once it read the table itself. A node's own call cannot
//! show that there is no such table, since the node may have filled it before. A fresh process has filled none.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use seedbed_sim::Setup;

use super::budget;
use super::obstacle::Obstacle;
use super::reads::{Reads, byte_at};
use crate::coroutines::with_coroutines;
use crate::entry::{self, LoneMachine, points};
use crate::seal::current;
use crate::seal::libc::{libc_state, startup};
use crate::seal::memory::heap::Heap;
use crate::seal::memory::stack::Continuation;
use crate::seal::memory::statics::{self, Image};
use crate::seal::memory::{layout, malloc, map_keys, private};
use crate::seal::outside::outside_on;
use crate::seal::state::seal_state;
use crate::seal::traps::containment::{FAULT_ADDRESS, contain};
use crate::seal::traps::writes::{self, WRITES_MAX};

const HEAP_SIZE: usize = 2 << 30;
const STACK_SIZE: usize = 8 << 20;
const TABLES_SIZE: usize = 1 << 30;
/// How long `prepare` may compute. The node's own says nothing, since it may have found its tables filled.
/// A call that no node has made yet gets as long.
const PREPARE_TIME_MAX: Duration = Duration::from_secs(2);
/// A rehearsal may take this many times as long as the node's call, and the slack.
const CALL_TIME_FACTOR: u32 = 10;
const CALL_TIME_SLACK: Duration = Duration::from_millis(100);

seal_state! {
    /// The tops of the two stacks that all rehearsals use.
    static STACKS: OnceCell<[usize; 2]> = OnceCell::new();
    /// Their heap. One that is abandoned does not put it back, since it may have been allocating.
    static HEAP: Cell<Option<Heap>> = Cell::new(None);
}

/// The statics, the thread-locals and the kernel with which one function is rehearsed, once there are any.
pub(super) struct Stage(RefCell<Option<Box<Process>>>);

type Locks = RefCell<BTreeMap<usize, u8>>;

struct Process {
    image: Image,
    machine: LoneMachine,
    /// The heap of the constructors and of `prepare`, which a call may only read.
    tables: Range<usize>,
    /// The bytes of statics that calls write to and leave as they were, with those values.
    locks: Locks,
    reads: RefCell<Reads>,
}

impl Stage {
    pub(super) const fn new() -> Self {
        Self(RefCell::new(None))
    }

    /// Whether every static that a rehearsal has locked is, for the caller, as the rehearsal found it.
    pub(super) fn are_locks_free(&self) -> bool {
        self.0
            .borrow()
            .iter()
            .all(|process| process.locks.borrow().iter().all(|(&at, &free)| byte_at(at) == free))
    }

    /// The same for every static that one has only read.
    pub(super) fn are_statics_alike(&self) -> bool {
        self.0.borrow().iter().all(|process| process.reads.borrow().are_alike())
    }

    /// Makes a call, which says whether its result is the known one, and which `took` a node this long. If it `may_write` to
    /// its arguments, the node's memory is read-only meanwhile. After an obstacle the stage must not be used again.
    pub(super) fn rehearse(
        &self,
        prepare: impl Fn(),
        took: Option<Duration>,
        may_write: bool,
        call: impl Fn() -> bool,
    ) -> Result<(), Obstacle> {
        let &[outer_top, stack_top] = STACKS.get_or_init(|| {
            budget::prepare();
            [(); 2].map(|()| private::reserve_stack_in(Heap::SIMULATOR, STACK_SIZE).end)
        });
        let heap = HEAP.take().unwrap_or_else(|| Heap::SIMULATOR.split_off(HEAP_SIZE));
        let mut process = self.0.borrow_mut();
        let is_new = process.is_none();
        let Process { image, machine, tables, locks, reads } = &mut **process.get_or_insert_with(|| {
            let tables = Heap::SIMULATOR.reserve_pages(TABLES_SIZE, 0);
            Process {
                image: Image::default(),
                machine: LoneMachine::new(0),
                tables,
                locks: Locks::default(),
                reads: RefCell::default(),
            }
            .into()
        });
        let run = || {
            if is_new {
                // SAFETY: the pages are untouched, and stay mapped.
                unsafe { Heap::create(tables.clone(), None, 0..0) }.during(|| {
                    startup::prepare(&Setup::default());
                    budget::start(PREPARE_TIME_MAX);
                    // Nothing here can wait, so a call that needs such a library faults.
                    startup::construct_with(|library, run| {
                        match library.filter(|it| it.has_waited.get() || it.fault.get().is_some()) {
                            Some(library) => statics::close(library.pages()),
                            None => run(),
                        }
                    });
                    map_keys::initialise();
                    budget::start(PREPARE_TIME_MAX);
                    prepare();
                    reads.borrow_mut().start();
                });
            }
            // SAFETY: a fault there ends the rehearsal.
            unsafe { layout::protect(tables, libc::PROT_READ) };
            budget::start(took.map_or(PREPARE_TIME_MAX, |took| CALL_TIME_SLACK + took * CALL_TIME_FACTOR));
            examine(heap, locks, reads, &call)
        };
        let nodes = if may_write { pages_of_node() } else { Vec::new() };
        // The caller's stack may be among those pages, so this has another.
        let guarded = || {
            let mut result = None;
            // SAFETY: the stacks are unused, and a fault ends the rehearsal.
            unsafe {
                Continuation::new().call_on(outer_top, &mut || {
                    nodes.iter().for_each(|pages| layout::protect(pages, libc::PROT_READ));
                    let outcome = std::hint::black_box(contain(stack_top, run));
                    for pages in nodes.iter().chain([&*tables]) {
                        layout::protect(pages, libc::PROT_READ | libc::PROT_WRITE);
                    }
                    result = outcome;
                });
            }
            writes::finish();
            result
        };
        // SAFETY: hooks do nothing during a rehearsal, so none nests. What is abandoned lies in the stage's own memory. An
        // argument that refers to a static finds that static's first value, and the call then fails or has another result.
        let result = machine.answer(|| unsafe { private::as_no_node(image, || outside_on(heap, guarded)) });
        budget::stop();
        HEAP.set(result.map(|_| heap));
        result.unwrap_or_else(|| {
            super::hook::put_back();
            // SAFETY: what the call has allocated is known only to this stage.
            unsafe { heap.abandon(HEAP_SIZE) };
            Err(if tables.contains(&FAULT_ADDRESS.get()) {
                Obstacle::WritesTable
            } else if nodes.iter().any(|pages| pages.contains(&FAULT_ADDRESS.get())) {
                Obstacle::WritesArgument
            } else {
                Obstacle::NeedsNode
            })
        })
    }
}

/// The running node's heap and stacks.
fn pages_of_node() -> Vec<Range<usize>> {
    let stacks = with_coroutines(|all| Vec::from_iter(all.iter().map(|(_, thread)| thread.stack.clone())));
    private::pages_of_running().chain(stacks.into_iter().flatten()).collect()
}

/// Accepts a call that changes no static. It also accepts one that sets statics once and at no cost, as a cache of the
/// processor's features does. The cost is whatever that call uses up beyond what the next one does.
fn examine(
    heap: Heap,
    locks: &Locks,
    reads: &RefCell<Reads>,
    call: impl Fn() -> bool,
) -> Result<(), Obstacle> {
    let changed_words = || {
        libc_state::clear_errno();
        statics::changed_words()
    };
    let measure = || {
        let (live, requests, blocks) = (heap.live(), malloc::REQUESTS.get(), points::BLOCKS_OUTSIDE.get());
        let calls = entry::CONTAINED_CALLS.get();
        writes::watch(reads.borrow().allowance(), heap);
        let (is_alike, keys, entropy) = outside_on(heap, || (call(), map_keys::get(), current::random()));
        let accesses = writes::finish();
        match (is_alike && entry::CONTAINED_CALLS.get() == calls, heap.live() == live) {
            (_, false) => Err(Obstacle::KeepsMemory),
            (false, _) => Err(Obstacle::NeedsNode),
            _ => {
                let blocks = points::BLOCKS_OUTSIDE.get() - blocks;
                Ok(((malloc::REQUESTS.get() - requests, blocks, keys, entropy), accesses))
            }
        }
    };
    let (before, (cost, mut accesses), after) = (changed_words(), measure()?, changed_words());
    if *before != *after {
        let next_cost;
        (next_cost, accesses) = measure()?;
        if next_cost != cost {
            return Err(Obstacle::FillsTable);
        }
    }
    let written = || accesses.iter().filter(|it| it.is_write && !it.is_thread_local).map(|it| it.address);
    if *changed_words() != *after || written().count() == WRITES_MAX {
        return Err(Obstacle::ChangesStatic);
    }
    Heap::SIMULATOR.during(|| locks.borrow_mut().extend(written().map(|at| (at, byte_at(at)))));
    reads.borrow_mut().add(&accesses);
    Ok(())
}
