//! Taking over a build before its `main`, and putting it in the same state on every machine.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::{io, mem, ptr};

use seedbed_format::protocol::{self, Guard};

use crate::seal::executable::{self, Executable};
use crate::seal::interpose::interpose;
use crate::seal::{self, Region};

type Main = unsafe extern "C" fn(c_int, *mut *const c_char) -> c_int;

/// The only argument that sealed code sees.
const PROGRAM: &CStr = c"seedbed-build";

interpose! {
    // Unlike a constructor, this lets every constructor run first.
    fn __libc_start_main(
        main: Main, count: c_int, arguments: *mut *const c_char, init: usize, fini: usize, exit: usize, end: usize
    ) -> c_int
    where true = !ptr::fn_addr_eq(main, serve as Main) && std::env::var_os(protocol::SERVE).is_some() => {
        *arguments = PROGRAM.as_ptr();
        __libc_start_main(serve, 1, arguments, init, fini, exit, end)
    }
}

/// Stands in for `main`. The server gets a thread of its own so that its stack and thread-locals
/// can be at fixed addresses. This thread only waits, holding no lock, so forking stays safe.
extern "C" fn serve(_: c_int, _: *mut *const c_char) -> c_int {
    extern "C" fn server_thread(_: *mut c_void) -> *mut c_void {
        let mut withheld = Vec::new();
        if is_randomised() && Executable::locate().bias() != 0 {
            withheld.push(Guard::FixedAddresses);
        }
        exit(super::serve(withheld))
    }

    restart_unrandomised();
    let stack = Region::SIMULATOR.stack();
    if let Err(error) = seal::map_memory() {
        exit(Err(format!("cannot reserve address space for its heaps: {error}").into()));
    }
    // SAFETY: no other thread reads the environment yet, and the stack is mapped and unused.
    let status = unsafe {
        libc::clearenv();
        let (mut attributes, mut thread) = (mem::zeroed(), 0);
        libc::pthread_attr_init(&mut attributes);
        libc::pthread_attr_setstack(&mut attributes, stack.start as _, stack.len());
        match libc::pthread_create(&mut thread, &attributes, server_thread, ptr::null_mut()) {
            0 => libc::pthread_join(thread, ptr::null_mut()),
            error => error,
        }
    };
    exit(Err(format!("cannot start its thread: {}", io::Error::from_raw_os_error(status)).into()))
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

/// Executes the build again with address randomisation off. Returns if it is off, or must stay on.
fn restart_unrandomised() {
    if !is_randomised() {
        return;
    }
    let (before, path) = (personality(), CString::new(executable::PATH).expect("the path has no zero byte"));
    // SAFETY: the path and the argument list are terminated.
    unsafe {
        libc::personality((before | libc::ADDR_NO_RANDOMIZE) as _);
        if !is_randomised() {
            libc::execv(path.as_ptr(), [PROGRAM.as_ptr(), ptr::null()].as_ptr());
            libc::personality(before as _);
        }
    }
}
