//! Bounding the processor time of a rehearsal, which may loop for ever without the node's statics.
//!
//! Time decides only whether calls are spared, which no log shows.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::time::Duration;

use crate::seal::memory::heap::Heap;
use crate::seal::state::{is_sealed, seal_state, unsealed};
use crate::seal::symbols::executable;
use crate::seal::traps::{self, containment};

/// How soon the timer fires again, if it has interrupted code that cannot be abandoned.
const RETRY: Duration = Duration::from_millis(1);

seal_state! {
    /// The heap of the code that is bounded. Whatever seedbed does for that code runs on another.
    static HEAP: Cell<Option<Heap>> = Cell::new(None);
}

/// Installs the timer's handler.
pub(super) fn prepare() {
    unsealed(|| traps::handle(libc::SIGPROF, on_timer, libc::SA_RESTART));
}

/// Abandons the contained code that uses the current heap, once it has computed for this long.
pub(super) fn start(budget: Duration) {
    set_timer(budget);
    HEAP.set(Heap::current());
}

/// Undoes [`start`].
pub(super) fn stop() {
    HEAP.set(None);
    set_timer(Duration::ZERO);
}

/// The processor time that this attempt has really taken.
pub(super) fn used() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the place is valid.
    unsealed(|| unsafe {
        libc::syscall(libc::SYS_clock_gettime, libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time)
    });
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn set_timer(first: Duration) {
    let [it_value, it_interval] = [first, first.min(RETRY)]
        .map(|time| libc::timeval { tv_sec: time.as_secs() as _, tv_usec: time.subsec_micros().into() });
    let timer = libc::itimerval { it_value, it_interval };
    // SAFETY: the timer is valid, and the old one is not asked for.
    unsealed(|| unsafe { libc::syscall(libc::SYS_setitimer, libc::ITIMER_PROF, &raw const timer, 0usize) });
}

unsafe extern "C" fn on_timer(_: c_int, _: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes the interrupted context.
    let address = unsafe { (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs[libc::REG_RIP as usize] };
    // A shared library may hold a lock that all nodes use.
    if is_sealed() && HEAP.get() == Heap::current() && executable::contains(address as usize) {
        containment::give_up();
    }
}
