//! The constructors of a process that has no threads of its own: the scenario, or a plain node.
//!
//! Every process of a build runs every constructor, whichever node the library is for. So constructors may wait, and the
//! threads that they start run meanwhile. After that those stay where they are, and a node that wakes one is refused.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use seedbed_kernel::ThreadId;

use super::pthread;
use crate::coroutines::{self, Coroutines, with_coroutines};
use crate::entry::{with_kernel, with_port};
use crate::seal::current::NODE;
use crate::seal::interruptibility::{Interruptibility, uninterrupted};
use crate::seal::libc::startup;
use crate::seal::memory::heap::Heap;
use crate::seal::memory::layout::Region;
use crate::seal::memory::libraries::Private;
use crate::seal::memory::thread_record::Record;
use crate::seal::memory::{mapped_files, stack_margin, statics};
use crate::seal::state::seal_state;
use crate::seal::traps::containment::{REFUSED, contain};
use crate::seal::traps::fault::refuse;

/// Whether they have left the running process a thread or a mapped file. Each process has its own statics.
static HAS_LEFTOVERS: AtomicBool = AtomicBool::new(false);

/// Nothing reaches such a process meanwhile, so constructors that still wait after this many timeouts, and after this long,
/// are taken to wait for good.
const TIMEOUTS_MAX: u32 = 10_000;
const WAIT_MAX: Duration = Duration::from_secs(60);

seal_state! {
    /// How many timeouts the constructors that are running have had, and how long those took.
    static WAITED: Cell<(u32, Duration)> = Cell::new((0, Duration::ZERO));
}

/// Runs the constructors of such a process.
pub(crate) fn construct() {
    Coroutines::early(wait).lend(|| {
        startup::construct_with(|library, run| {
            WAITED.take();
            let run = || {
                Interruptibility::of_new_thread().restore();
                run();
            };
            uninterrupted(|| match library {
                Some(library) if NODE.get().is_none() => attempt(library, run),
                Some(_) => run(),
                None => (run(), let_run()).1,
            });
        });
    });
    with_kernel(|kernel, _| {
        HAS_LEFTOVERS.store(kernel.threads_started() > 1 || kernel.has_mapped_files(), Relaxed);
        kernel.end_constructors();
    });
}

/// Runs a library's constructors for the scenario. They may need what only a node is given, such as a file of settings, so
/// their fault counts only if the scenario goes on to use the library.
fn attempt(library: &Private, run: impl Fn()) {
    // SAFETY: no node has begun, so the stack is unused. What is abandoned lies in the library's statics, which are closed.
    if Heap::SIMULATOR.during(|| unsafe { contain(Region::NODES.stack().end, &run) }).is_none() {
        // SAFETY: the thread that was running never runs again.
        unsafe { Record::home().select() };
        stack_margin::leave();
        with_coroutines(Coroutines::forget_running);
        with_kernel(|kernel, _| kernel.abandon_constructor());
        library.fault.set(REFUSED.get().or(Some("panicked")));
        statics::close(library.pages());
    }
}

/// Whether the caller is a constructor of such a process.
fn is_constructor() -> bool {
    with_coroutines(|all| all.early_wait.is_some() && !all.is_running()) == Some(true)
}

/// Lets them run until all wait. A constructor that spins for one would never give it the processor.
pub(super) fn let_run() {
    if is_constructor() && with_kernel(|kernel, _| kernel.threads_started() > 1) {
        std::thread::sleep(Duration::from_nanos(1));
    }
}

/// Runs them, and moves the process's clocks, until a constructor's wait ends. Returns false if it cannot.
#[cold]
fn wait() -> bool {
    loop {
        match with_kernel(|kernel, seal| kernel.next_thread(seal)) {
            Some(ThreadId::MAIN) => return true,
            // SAFETY: nothing else schedules this process, and it has no frames on the shared stack.
            Some(thread) => unsafe { coroutines::resume(thread, pthread::first_frame, false) },
            None => match with_kernel(|kernel, _| kernel.threads().filter_map(|it| it.deadline).min()) {
                Some(deadline) if has_patience() => with_kernel(|kernel, _| {
                    WAITED.update(|(timeouts, time)| (timeouts + 1, time + (deadline - kernel.now())));
                    kernel.advance(deadline);
                }),
                _ => return false,
            },
        }
    }
}

fn has_patience() -> bool {
    let (timeouts, time) = WAITED.get();
    timeouts < TIMEOUTS_MAX || time < WAIT_MAX
}

/// Ends a plain node's turn. It is refused if it has given one of those threads something to do.
#[inline]
pub(crate) fn end_turn() {
    if !HAS_LEFTOVERS.load(Relaxed) {
        return;
    }
    // This also turns its stores into writes.
    if with_port(|kernel, _| kernel.threads().any(|it| it.id != ThreadId::MAIN && it.wait.is_none())) {
        refuse("woke a thread", || "a constructor had started it".into());
    }
    mapped_files::end_turn();
}
