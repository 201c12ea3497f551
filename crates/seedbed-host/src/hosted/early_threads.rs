//! The threads that constructors start in a process which can have none: the scenario, or a plain node.
//!
//! Every process of a build runs every constructor, whichever node the library is for. So such threads do run, whenever the
//! constructors wait. After that they stay where they are, and a node that wakes one is refused.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use seedbed_kernel::ThreadId;

use super::pthread;
use crate::coroutines::{self, Coroutines, with_coroutines};
use crate::entry::with_kernel;
use crate::seal::libc::startup;
use crate::seal::traps::fault::refuse;

/// Whether the running process has any. Each has its own statics.
static EXIST: AtomicBool = AtomicBool::new(false);

/// Runs the constructors of such a process.
pub(crate) fn construct() {
    Coroutines::early(wait).lend(|| {
        startup::construct();
        let_run();
    });
}

/// Whether the caller is a constructor of such a process.
fn is_constructor() -> bool {
    with_coroutines(|all| all.early_wait.is_some() && !all.is_running()) == Some(true)
}

/// Lets them run until all wait. A constructor that spins for one would never give it the processor.
pub(super) fn let_run() {
    if is_constructor() && with_kernel(|kernel, _| kernel.threads_started() > 1) {
        EXIST.store(true, Relaxed);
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
            Some(thread) => unsafe { coroutines::resume(thread, pthread::first_frame) },
            None => match with_kernel(|kernel, _| kernel.threads().filter_map(|it| it.deadline).min()) {
                Some(deadline) => with_kernel(|kernel, _| kernel.advance(deadline)),
                None => return false,
            },
        }
    }
}

/// Refuses a node that has given one of them something to do.
#[inline]
pub(crate) fn refuse_if_woken() {
    let is_woken =
        || with_kernel(|kernel, _| kernel.threads().any(|it| it.id != ThreadId::MAIN && it.wait.is_none()));
    if EXIST.load(Relaxed) && is_woken() {
        refuse("woke a thread", || "a constructor had started it".into());
    }
}
