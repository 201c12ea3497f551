//! Giving up the processor until the kernel hands it back.

use seedbed_kernel::Wait;

use super::points;
use super::running::with_kernel;
use crate::coroutines::{self, with_coroutines};
use crate::seal::interruptibility::{Interruptibility, uninterrupted};
use crate::seal::traps::fault::refuse;
use crate::seal::{current, outside};

/// Lets other threads run, until the kernel chooses this one again. The kernel must know what it waits for.
#[inline]
pub(crate) fn suspend() {
    if with_coroutines(|all| all.is_running()) != Some(true) {
        let wait = with_coroutines(|all| all.early_wait).flatten();
        if outside::is_outside() || !wait.is_some_and(uninterrupted) {
            refuse_to_wait();
        }
        return points::begin_slice();
    }
    if outside::is_outside() {
        refuse_to_wait();
    }
    // This is a panic hook of the node's own, and the panic may never get as far as unwinding.
    if std::thread::panicking() {
        refuse("waited", String::new);
    }
    let interruptibility = Interruptibility::take();
    // SAFETY: this is a coroutine, and it is not within `outside`. No caller borrows the kernel or the coroutines.
    unsafe { coroutines::suspend() };
    points::begin_slice();
    interruptibility.restore();
}

#[cold]
fn refuse_to_wait() -> ! {
    let is_sleep = with_kernel(|kernel, _| kernel.threads().any(|thread| thread.wait == Some(Wait::Sleep)));
    let remedy = match current::NODE.get() {
        None => "",
        Some(_) if outside::is_outside() => {
            "in a log line that only `RUST_LOG` asks for, or a shared computation"
        }
        Some(_) => "only the threads of a `TokioNode` or a `BlockingNode` can wait",
    };
    refuse(if is_sleep { "slept in real time" } else { "blocked on a lock, channel or thread" }, || {
        remedy.into()
    })
}
