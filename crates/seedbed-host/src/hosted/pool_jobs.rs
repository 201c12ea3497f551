//! The jobs of a tokio node's blocking pool, for which its `main` waits once `run` has returned.
//!
//! tokio waits for them only by shutting the runtime down, after which it drops each new task in silence. So the pool's
//! threads are watched instead: one that waits at a futex, and is not within a task, is waiting for a job.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Mutex;
use std::task::{Poll, Waker};

use seedbed_kernel::ThreadId;
use tokio::runtime::Builder;

use crate::entry::running::with_kernel;
use crate::seal::interruptibility::uninterrupted;
use crate::seal::outside::is_outside;

struct Pool {
    /// How many threads it has, with those that have yet to run.
    threads: usize,
    idle: BTreeSet<ThreadId>,
    /// How many jobs are waiting at a futex.
    waiting_jobs: usize,
    /// That of the main thread, while it waits.
    waker: Option<Waker>,
    /// Whether the runtime has been woken during that wait while a job waited, as one does that uses its timers.
    is_runtime_needed: bool,
}

/// Each boot has its own statics.
static POOL: Mutex<Pool> = Mutex::new(Pool {
    threads: 0,
    idle: BTreeSet::new(),
    waiting_jobs: 0,
    waker: None,
    is_runtime_needed: false,
});

thread_local! {
    static IS_OF_POOL: Cell<bool> = const { Cell::new(false) };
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
        .on_thread_unpark(|| {
            with_pool(|pool| pool.is_runtime_needed |= pool.waker.is_some() && pool.waiting_jobs > 0);
            wake_if(|| true);
        })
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

/// Waits until none is, or until a task or a job has need of the runtime. Being woken does not show that: with tokio's
/// feature `test-util`, the end of each job wakes it.
pub(super) async fn wait(has_tasks: impl Fn() -> bool) {
    poll_fn(|cx| {
        if has_tasks() || with_pool(|pool| pool.is_runtime_needed) || !any() {
            return Poll::Ready(());
        }
        with_pool(|pool| pool.waker = Some(cx.waker().clone()));
        Poll::Pending
    })
    .await;
}

/// A thread of the pool waits at a futex until this is dropped.
pub(crate) enum Waiting {
    ForAJob(ThreadId),
    InAJob,
}

/// Notes that the running thread is about to wait at a futex.
pub(crate) fn begin_wait() -> Option<Waiting> {
    (IS_OF_POOL.get() && !is_outside()).then(|| {
        if tokio::task::try_id().is_some() {
            with_pool(|pool| pool.waiting_jobs += 1);
            return Waiting::InAJob;
        }
        let thread = with_kernel(|kernel, _| kernel.running_thread());
        with_pool(|pool| pool.idle.insert(thread));
        wake_if(|| !any());
        Waiting::ForAJob(thread)
    })
}

impl Drop for Waiting {
    fn drop(&mut self) {
        with_pool(|pool| match self {
            Self::ForAJob(thread) => _ = pool.idle.remove(thread),
            Self::InAJob => pool.waiting_jobs -= 1,
        });
    }
}
