//! Taking over a build before its `main`, and putting it in the same state on every machine.

use std::ffi::{CStr, CString, c_int, c_void};
use std::ops::Range;
use std::{io, mem, ptr};

use seedbed_format::protocol::{self, Guard};

use crate::seal;
use crate::seal::libc::interpose::interpose;
use crate::seal::libc::startup::PROGRAM;
use crate::seal::memory::layout::Region;
use crate::seal::memory::stack::Continuation;
use crate::seal::symbols::executable::{self, Executable};

interpose! {
    // The library would run the executable's constructors, and then `main`. A server runs neither.
    fn __libc_start_main(
        main: usize, count: c_int, arguments: usize, init: usize, fini: usize, exit: usize, end: usize
    ) -> c_int
    where true = std::env::var_os(protocol::SERVE).is_some() => {
        serve()
    }
}

/// Stands in for `main`. The server gets a thread of its own so that its stack and thread-locals
/// can be at fixed addresses. This thread only waits, holding no lock, so forking stays safe.
///
/// At the top of a thread's stack the C library puts its record of the thread, then the executable's
/// thread-locals, then its own and its first frames. How much room it takes varies by release, so the
/// record and the server's first frame each start at a round address.
fn serve() -> ! {
    extern "C" fn idle_thread(_: *mut c_void) -> *mut c_void {
        ptr::null_mut()
    }
    extern "C" fn server_thread(unused: *mut c_void) -> *mut c_void {
        let mut server = || {
            let unfixed = is_randomised() && Executable::locate().bias() != 0;
            exit(super::serve(Vec::from_iter(unfixed.then_some(Guard::FixedAddresses))))
        };
        let top = round_down((&raw const unused).addr() - FRAMES);
        // SAFETY: this thread's stack is unused from there down.
        unsafe { Continuation::new().call_on(top, &mut server) };
        unused
    }

    restart_with_usual_layout();
    reset_signals();
    if let Err(error) = seal::map_memory() {
        exit(Err(format!("cannot reserve address space for its heaps: {error}").into()));
    }
    if let Err(error) = seal::coverage::start() {
        exit(Err(format!("cannot collect coverage: {error}").into()));
    }
    let stack = Region::SIMULATOR.stack();
    // SAFETY: no other thread reads the environment yet, and the stack is mapped and unused.
    unsafe {
        libc::clearenv();
        let record = run_thread(stack.clone(), idle_thread);
        run_thread(stack.start..stack.end - (record - round_down(record)), server_thread);
    }
    unreachable!("the server's thread ends the process")
}

/// Undoes the signal settings that outlast `exec`, and that would take away the attempts' exit statuses or their traps.
/// A worker blocks SIGTERM and SIGINT for its builds, since those are meant for the worker, and that stays.
fn reset_signals() {
    // SAFETY: the set is filled before it is read.
    unsafe {
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
        let mut others = mem::zeroed();
        libc::sigfillset(&mut others);
        libc::sigdelset(&mut others, libc::SIGTERM);
        libc::sigdelset(&mut others, libc::SIGINT);
        libc::sigprocmask(libc::SIG_UNBLOCK, &others, ptr::null_mut());
    }
}

/// More than the frames of `server_thread` and the switch of stacks need.
const FRAMES: usize = 4096;

/// The step is far above what C libraries differ by.
fn round_down(address: usize) -> usize {
    address - address % (64 << 10)
}

/// Runs a thread to its end, and returns the address of the C library's record of it.
///
/// # Safety
/// The stack must be mapped and unused.
unsafe fn run_thread(stack: Range<usize>, start: extern "C" fn(*mut c_void) -> *mut c_void) -> usize {
    let mut thread = 0;
    // SAFETY: the caller's promise.
    let status = unsafe {
        let mut attributes = mem::zeroed();
        libc::pthread_attr_init(&mut attributes);
        libc::pthread_attr_setstack(&mut attributes, stack.start as _, stack.len());
        match libc::pthread_create(&mut thread, &attributes, start, ptr::null_mut()) {
            0 => libc::pthread_join(thread, ptr::null_mut()),
            error => error,
        }
    };
    if status != 0 {
        exit(Err(format!("cannot start its thread: {}", io::Error::from_raw_os_error(status)).into()));
    }
    thread as usize
}

fn exit(result: super::Result<()>) -> ! {
    if let Err(error) = &result {
        eprintln!("seedbed: the build's fork server stopped: {error}");
    }
    std::process::exit(result.is_err().into())
}

/// The current personality, or -1 if the kernel will not say.
fn personality() -> c_int {
    // SAFETY: this value only asks.
    unsafe { libc::personality(0xffff_ffff) }
}

fn is_randomised() -> bool {
    personality() == -1 || personality() & libc::ADDR_NO_RANDOMIZE == 0
}

/// Executes the build again if that gives it the same address space as on any other machine. Where the kernel
/// puts libraries depends on randomisation, on the personality's layout and on the limit of the stack.
///
/// It does so once. A kernel may reset the personality at every start, as it does for a set-user-ID program.
fn restart_with_usual_layout() {
    const HAS_RESTARTED: &CStr = c"SEEDBED_HAS_RESTARTED";
    let was_randomised = is_randomised();
    // SAFETY: the name is a C string, and there is no other thread.
    let has_restarted = !unsafe { libc::getenv(HAS_RESTARTED.as_ptr()) }.is_null();
    if has_restarted || !(set_usual_personality() | set_usual_stack_limit()) {
        return;
    }
    let path = CString::new(executable::PATH).expect("the path has no zero byte");
    // SAFETY: the path and the argument list are terminated.
    unsafe {
        libc::setenv(HAS_RESTARTED.as_ptr(), c"1".as_ptr(), 1);
        libc::execv(path.as_ptr(), [PROGRAM.as_ptr(), ptr::null()].as_ptr());
        // The addresses are still those that the process started with, which `is_randomised` must go on saying.
        if was_randomised {
            libc::personality((personality() & !libc::ADDR_NO_RANDOMIZE) as _);
        }
    }
}

/// Turns off randomisation and the legacy layout. Returns whether that changed anything.
fn set_usual_personality() -> bool {
    let before = personality();
    if before != -1 {
        // SAFETY: this changes only how later programs are loaded.
        unsafe { libc::personality((before & !libc::ADDR_COMPAT_LAYOUT | libc::ADDR_NO_RANDOMIZE) as _) };
    }
    personality() != before
}

/// Lowers a stack limit that is above Linux's default. Returns whether it did.
fn set_usual_stack_limit() -> bool {
    const USUAL: libc::rlim_t = 8 << 20;
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both pointers are valid. Nothing but this start runs on the stack that is limited.
    unsafe {
        libc::getrlimit(libc::RLIMIT_STACK, &mut limit);
        limit.rlim_cur > USUAL
            && libc::setrlimit(libc::RLIMIT_STACK, &libc::rlimit { rlim_cur: USUAL, ..limit }) == 0
    }
}
