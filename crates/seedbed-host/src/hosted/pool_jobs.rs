//! The jobs of a tokio node's blocking pool, for which its `main` waits once `run` has returned.
//!
//! tokio waits for them only by shutting the runtime down, after which it drops each new task in silence. So the pool's
//! threads are watched instead: one that waits at a futex, and is not within a task, is waiting for a job.
//!
//! On Linux the runtime's timers and sockets no longer work meanwhile. A new timer ends the wait, so that whoever has set it
//! panics as it would there. Any other use of them that is seen makes a pass doubtful.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Mutex;
use std::task::{Poll, Waker};

use seedbed_kernel::{Sysno, ThreadId};
use tokio::runtime::Builder;

use super::waits::DOUBT;
use crate::entry::running::with_kernel;
use crate::seal::interruptibility::uninterrupted;
use crate::seal::outside::{is_outside, outside};

struct Pool {
    /// How many threads it has, with those that have yet to run.
    threads: usize,
    idle: BTreeSet<ThreadId>,
    /// That of the main thread, while it waits.
    waker: Option<Waker>,
    /// The descriptor on which its runtime last parked during that wait, and whether that had a timer then.
    parked: Option<(u64, bool)>,
    /// Whether the runtime has got a timer during that wait.
    has_new_timer: bool,
}

/// Each boot has its own statics.
static POOL: Mutex<Pool> =
    Mutex::new(Pool { threads: 0, idle: BTreeSet::new(), waker: None, parked: None, has_new_timer: false });

thread_local! {
    static IS_OF_POOL: Cell<bool> = const { Cell::new(false) };
    static WAITS_FOR_JOBS: Cell<bool> = const { Cell::new(false) };
}

fn with_pool<R>(code: impl FnOnce(&mut Pool) -> R) -> R {
    uninterrupted(|| code(&mut POOL.lock().expect("nothing panics with the pool")))
}

/// Watches the pool of the runtime that is being built.
pub(super) fn watch(builder: &mut Builder) -> &mut Builder {
    builder
        .thread_name_fn(|| (with_pool(|pool| pool.threads += 1), "tokio-rt-worker".into()).1)
        .on_thread_start(|| IS_OF_POOL.set(true))
        .on_thread_stop(|| {
            IS_OF_POOL.set(false);
            with_pool(|pool| pool.threads -= 1);
            wake_if(|| !any());
        })
        .on_thread_unpark(|| wake_if(|| true))
}

fn wake_if(is_due: impl FnOnce() -> bool) {
    if with_pool(|pool| pool.waker.is_some()) && is_due() {
        uninterrupted(|| with_pool(|pool| pool.waker.take()).into_iter().for_each(Waker::wake));
    }
}

/// Whether a job is under way, or has been handed to a thread.
pub(super) fn any() -> bool {
    with_pool(|pool| {
        with_kernel(|kernel, _| {
            let waiting = kernel.threads().filter(|it| it.wait.is_some() || it.id == kernel.running_thread());
            waiting.filter(|it| pool.idle.contains(&it.id)).count() < pool.threads
        })
    })
}

/// Waits until none is, or until the runtime has a task or a new timer.
pub(super) async fn wait(has_tasks: impl Fn() -> bool) {
    WAITS_FOR_JOBS.set(true);
    poll_fn(|cx| {
        if has_tasks() || with_pool(|pool| pool.has_new_timer) || !any() {
            return Poll::Ready(());
        }
        with_pool(|pool| pool.waker = Some(cx.waker().clone()));
        Poll::Pending
    })
    .await;
    WAITS_FOR_JOBS.set(false);
    with_pool(|pool| pool.parked = None);
}

/// Looks at a call that the running thread is about to make. Returns true for a wait that must end at once, since the
/// runtime has got a timer.
// This is out of line, because the frame of its caller takes room on the node's stack.
#[inline(never)]
pub(crate) fn note_call(number: Sysno, descriptor: u64, operation: i32, timeout: i32) -> bool {
    use Sysno::{accept4, epoll_wait, futex, readv, recvfrom, recvmsg, sendmsg, sendto, writev};
    match number {
        epoll_wait if WAITS_FOR_JOBS.get() && timeout != 0 => return note_parking(descriptor, timeout > 0),
        futex if WAITS_FOR_JOBS.get() && operation & libc::FUTEX_CMD_MASK == libc::FUTEX_WAKE => doubt(),
        accept4 | readv | recvfrom | recvmsg | sendmsg | sendto | writev if IS_OF_POOL.get() => {
            note_use(descriptor)
        }
        _ => {}
    }
    false
}

#[cold]
fn note_parking(epoll: u64, has_timer: bool) -> bool {
    with_pool(|pool| {
        pool.has_new_timer |=
            pool.parked.replace((epoll, has_timer)).is_some_and(|(_, had)| has_timer && !had);
        pool.has_new_timer
    })
}

#[cold]
fn note_use(socket: u64) {
    let is_watched = |(epoll, _)| with_kernel(|kernel, _| kernel.is_watched_by(epoll, socket));
    if with_pool(|pool| pool.parked).is_some_and(is_watched) {
        doubt();
    }
}

#[cold]
fn doubt() {
    let why = "a node used one of its runtime's sockets or timers after `run` had returned, when tokio would have shut \
               those down; have `run` await its jobs";
    outside(|| _ = DOUBT.set(why.into()));
}

/// A thread of the pool waits for a job until this is dropped.
pub(crate) struct Idle(ThreadId);

/// Notes that the running thread is about to wait at a futex.
pub(crate) fn begin_wait() -> Option<Idle> {
    (IS_OF_POOL.get() && !is_outside() && tokio::task::try_id().is_none()).then(|| {
        let thread = with_kernel(|kernel, _| kernel.running_thread());
        with_pool(|pool| pool.idle.insert(thread));
        wake_if(|| !any());
        Idle(thread)
    })
}

impl Drop for Idle {
    fn drop(&mut self) {
        with_pool(|pool| pool.idle.remove(&self.0));
    }
}
