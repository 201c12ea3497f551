//! The C library's functions that start, end and name threads.
//!
//! The rest of `pthread` is the library's own. It needs only a thread's record, and `futex`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{mem, ptr};

use libc::pthread_attr_t;
use seedbed_format::schedule::Point;
use seedbed_kernel::{Sysno, ThreadId};

use super::locals;
use super::scheduler::with_threads;
use crate::coroutines::{self, with_coroutines};
use crate::entry::points;
use crate::entry::{self, signals, with_kernel};
use crate::seal::interruptibility::Interruptibility;
use crate::seal::libc::interpose::interpose;
use crate::seal::memory::map_keys;
use crate::seal::memory::thread_record::Record;
use crate::seal::printing::logging;
use crate::seal::state::is_sealed;
use crate::seal::traps::containment::is_contained;
use crate::seal::traps::fault::refuse;
use crate::seal::traps::spins;

/// The size of a stack unless another is asked for, as under Linux's default limit.
pub(super) const STACK_SIZE: usize = 8 << 20;
/// What a thread is called until it is given a name. Its parent's name, which Linux would use, would mislead in a story.
const UNNAMED: &str = "<unnamed>";
/// The longest name that Linux takes, with its final zero.
const NAME_SIZE: usize = 16;

unsafe extern "C" {
    fn pthread_attr_getdetachstate(attributes: *const pthread_attr_t, state: *mut c_int) -> c_int;
    fn pthread_setattr_default_np(attributes: *const pthread_attr_t) -> c_int;
}

/// Makes the default size of a stack the same on every machine. The library takes it from the server's limits.
pub(crate) fn prepare() {
    // SAFETY: the attributes are initialised before they are used.
    unsafe {
        let mut attributes = mem::zeroed();
        libc::pthread_attr_init(&mut attributes);
        libc::pthread_attr_setstacksize(&mut attributes, STACK_SIZE);
        pthread_setattr_default_np(&attributes);
    }
}

/// Where every thread starts.
pub(super) fn first_frame() -> ! {
    let (routine, argument) = coroutines::with_running(|thread| thread.routine).expect("a thread is running");
    if with_kernel(|kernel, _| kernel.running_thread()) != ThreadId::MAIN {
        map_keys::initialise();
        logging::start_thread();
    }
    Interruptibility::of_new_thread().restore();
    // SAFETY: whoever started the thread gave this routine with this argument.
    exit(unsafe { routine(argument) })
}

/// Ends the running thread. The main thread only stops, since the boot needs it.
fn exit(result: *mut c_void) -> ! {
    let thread = with_kernel(|kernel, _| kernel.running_thread());
    if thread == ThreadId::MAIN {
        with_threads(|all| all.has_main_thread_ended = true);
        loop {
            std::thread::park();
        }
    }
    locals::destroy();
    entry::handler_stack::release();
    Interruptibility::take();
    // SAFETY: this thread is running.
    unsafe { Record::selected().abandon_robust_mutexes() };
    with_kernel(|kernel, _| kernel.end_thread());
    with_threads(|all| all.end_running(result));
    entry::suspend();
    unreachable!("a thread that has ended is never resumed")
}

/// Whether the caller is one of a node's threads, or a constructor.
fn is_thread() -> bool {
    is_sealed()
        && with_coroutines(|all| all.is_running() && !is_contained() || all.early_wait.is_some())
            == Some(true)
}

fn id_of(handle: usize) -> Option<ThreadId> {
    with_threads(|all| all.find(handle).map(|(id, _)| id))
}

/// The size of the stack that `attributes` ask for, and whether they ask for a detached thread.
///
/// # Safety
/// They must be null or initialised.
unsafe fn read_attributes(attributes: *const pthread_attr_t) -> (usize, bool) {
    let (mut size, mut state) = (STACK_SIZE, libc::PTHREAD_CREATE_JOINABLE);
    if !attributes.is_null() {
        // SAFETY: the caller's promise.
        unsafe {
            libc::pthread_attr_getstacksize(attributes, &mut size);
            pthread_attr_getdetachstate(attributes, &mut state);
        }
    }
    (size, state == libc::PTHREAD_CREATE_DETACHED)
}

/// Waits for a thread to end, and returns its result or an error's number.
fn join(handle: usize) -> Result<*mut c_void, c_int> {
    points::pass(Point::Call);
    signals::deliver_pending();
    while let Some(thread) = id_of(handle) {
        if thread == with_kernel(|kernel, _| kernel.running_thread()) {
            return Err(libc::EDEADLK);
        }
        with_kernel(|kernel, _| kernel.wait_for_end(thread));
        entry::suspend();
        signals::deliver_pending();
    }
    with_threads(|all| all.reap(handle)).ok_or(libc::ESRCH)
}

interpose! {
    fn pthread_create(
        handle: *mut usize,
        attributes: *const pthread_attr_t,
        routine: unsafe extern "C" fn(*mut c_void) -> *mut c_void,
        argument: *mut c_void
    ) -> c_int {
        if !is_thread() {
            refuse("started a thread", || "only a `TokioNode` or a `BlockingNode` can have threads".into());
        }
        spins::note_new_thread();
        let (stack_size, is_detached) = read_attributes(attributes);
        let Ok(id) = with_kernel(|kernel, _| kernel.start_thread()) else { return libc::EAGAIN };
        with_kernel(|kernel, _| *kernel.thread_name(id) = UNNAMED.into());
        with_threads(|all| {
            let thread = all.add(id, (routine, argument), stack_size);
            thread.is_detached = is_detached;
            thread.scopes = super::scopes::kept_by(argument as u64);
            *handle = thread.record.address();
        });
        super::early_threads::let_run();
        points::pass(Point::Return);
        0
    }

    fn pthread_exit(result: *mut c_void) -> () where true = is_thread() => {
        exit(result)
    }

    fn pthread_join(handle: usize, result: *mut *mut c_void) -> c_int where true = is_thread() => {
        join(handle).map_or_else(|error| error, |value| {
            if !result.is_null() {
                *result = value;
            }
            0
        })
    }

    fn pthread_tryjoin_np(handle: usize, result: *mut *mut c_void) -> c_int where true = is_thread() => {
        if id_of(handle).is_some() { libc::EBUSY } else { pthread_join(handle, result) }
    }

    fn pthread_timedjoin_np(handle: usize, result: usize, deadline: usize) -> c_int {
        refuse("joined a thread with a timeout", String::new)
    }

    // The id in a thread's record is not the one that the kernel knows.
    fn pthread_kill(handle: usize, signal: c_int) -> c_int where true = is_thread() => {
        let Some(thread) = id_of(handle) else { return 0 };
        let number = with_kernel(|kernel, _| kernel.thread_number(thread));
        -entry::call(Sysno::tgkill, [0, number, signal as u64, 0, 0, 0]) as c_int
    }

    fn pthread_cancel(handle: usize) -> c_int {
        refuse("cancelled a thread", String::new)
    }

    fn pthread_detach(handle: usize) -> c_int where true = is_thread() => {
        with_threads(|all| match all.find(handle) {
            Some((_, thread)) => {
                thread.is_detached = true;
                0
            }
            None => all.reap(handle).map_or(libc::ESRCH, |_| 0),
        })
    }

    fn pthread_setname_np(handle: usize, name: *const c_char) -> c_int where true = is_thread() => {
        let (Some(thread), name) = (id_of(handle), CStr::from_ptr(name)) else { return libc::ENOENT };
        if name.count_bytes() >= NAME_SIZE {
            return libc::ERANGE;
        }
        with_kernel(|kernel, _| *kernel.thread_name(thread) = name.to_string_lossy().into());
        0
    }

    fn pthread_getname_np(handle: usize, name: *mut u8, size: usize) -> c_int where true = is_thread() => {
        let Some(thread) = id_of(handle) else { return libc::ENOENT };
        if size < NAME_SIZE {
            return libc::ERANGE;
        }
        name.write_bytes(0, NAME_SIZE);
        with_kernel(|kernel, _| {
            let own = kernel.thread_name(thread);
            ptr::copy_nonoverlapping(own.as_ptr(), name, own.len().min(NAME_SIZE - 1));
        });
        0
    }

    // The standard library asks for no less than this, which differs between releases.
    fn __pthread_get_minstack(attributes: usize) -> usize {
        Record::room() + libc::PTHREAD_STACK_MIN
    }

    // Crates ask this to learn how much stack is left.
    fn pthread_getattr_np(handle: usize, attributes: *mut pthread_attr_t) -> c_int where true = is_thread() => {
        let Some(stack) = with_threads(|all| all.find(handle).map(|(_, thread)| thread.stack.clone())) else {
            return libc::ESRCH;
        };
        libc::pthread_attr_init(attributes);
        libc::pthread_attr_setstack(attributes, stack.start as _, stack.len())
    }
}
