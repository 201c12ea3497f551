//! What a signal does to threads that wait.

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Condvar, Mutex};
use std::time::Instant;
use std::{io, mem, ptr, thread};

use seedbed::millis;

use super::Program;

pub const PROGRAMS: &[Program] = &[
    ("timed-condition", timed_condition, "lasted"),
    ("endless-futex", endless_futex, "never timed out"),
    ("timed-futex", timed_futex, "Interrupted"),
];

static HANDLED: AtomicU32 = AtomicU32::new(0);

/// Counts each SIGUSR1, and restarts what it interrupts, as the handlers of tokio and signal-hook do.
fn install_handler() {
    extern "C" fn handle(_: c_int) {
        HANDLED.fetch_add(1, SeqCst);
    }
    // SAFETY: a zeroed action is valid, and the handler only counts.
    unsafe {
        let sa_sigaction = (handle as *const ()).addr();
        let action = libc::sigaction { sa_sigaction, sa_flags: libc::SA_RESTART, ..mem::zeroed() };
        libc::sigaction(libc::SIGUSR1, &action, ptr::null_mut());
    }
}

/// Runs `code` while another thread keeps sending the process SIGUSR1.
fn amid_signals<R>(code: impl FnOnce() -> R) -> R {
    install_handler();
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                thread::sleep(millis(2));
                // SAFETY: no preconditions.
                unsafe { libc::kill(libc::getpid(), libc::SIGUSR1) };
            }
        });
        let result = code();
        is_done.store(true, SeqCst);
        result
    })
}

fn timed_condition() -> String {
    let (lock, start) = (Mutex::new(()), Instant::now());
    let times_out = || Condvar::new().wait_timeout(lock.lock().unwrap(), millis(50)).unwrap().1.timed_out();
    let is_early = amid_signals(|| times_out() && start.elapsed() < millis(50));
    if is_early { "timed out early" } else { "lasted" }.into()
}

fn wait_while_zero(word: &AtomicU32, timeout: Option<&libc::timespec>) -> io::Result<()> {
    let timeout = timeout.map_or(ptr::null(), ptr::from_ref);
    // SAFETY: both pointers are valid or null.
    let result = unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), libc::FUTEX_WAIT, 0, timeout) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The wait is made again after the handler, and then finds that the handler has changed its word.
fn endless_futex() -> String {
    let error = amid_signals(|| wait_while_zero(&HANDLED, None)).unwrap_err();
    if error.kind() == io::ErrorKind::WouldBlock { "never timed out".into() } else { error.to_string() }
}

/// A wait with a time limit is not restarted.
fn timed_futex() -> String {
    let timeout = libc::timespec { tv_sec: 50, tv_nsec: 0 };
    format!("{:?}", amid_signals(|| wait_while_zero(&AtomicU32::new(0), Some(&timeout))).unwrap_err().kind())
}
