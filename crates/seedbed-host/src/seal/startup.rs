//! What a process is given when it starts, and what it runs before `main`.
//!
//! The server runs none of the executable's constructors. The scenario and every boot run them for
//! themselves, inside the seal, so what they read is simulated and what they allocate is private.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_ulong};
use std::{ptr, slice};

use super::interpose::interpose;
use super::state::{is_sealed, seal_state};
use super::{current, logging};

/// The only argument that sealed code sees.
pub(crate) const PROGRAM: &CStr = c"seedbed-build";

/// The list of arguments, whose end serves as the empty environment.
const ARGUMENTS: &[*const c_char; 2] = &[PROGRAM.as_ptr(), ptr::null()];

seal_state! {
    /// Set while constructors run. They probe the machine where no user can prevent it, so they find
    /// that files are absent, and are not refused.
    pub(super) static IN_CONSTRUCTORS: Cell<bool> = Cell::new(false);
}

/// Starts the process whose statics are live: the scenario's, or a boot's.
pub(super) fn run() {
    logging::start();
    run_constructors();
}

/// Runs the executable's constructors, as the C library would before `main`.
pub(crate) fn run_constructors() {
    type Constructor = unsafe extern "C" fn(c_int, *const *const c_char, *const *const c_char);
    unsafe extern "C" {
        static __init_array_start: [Constructor; 0];
        static __init_array_end: [Constructor; 0];
    }
    let (start, end) = (&raw const __init_array_start, &raw const __init_array_end);
    let count = (end.addr() - start.addr()) / size_of::<Constructor>();
    IN_CONSTRUCTORS.set(true);
    // SAFETY: the linker puts the constructors between these symbols, and none has run on the live statics.
    unsafe {
        for constructor in
            slice::from_raw_parts(ptr::with_exposed_provenance::<Constructor>(start.addr()), count)
        {
            constructor(1, ARGUMENTS.as_ptr(), ARGUMENTS[1..].as_ptr());
        }
    }
    IN_CONSTRUCTORS.set(false);
}

thread_local! {
    /// The 16 random bytes that the kernel gives each process, drawn when first asked for.
    static RANDOM_BYTES: Cell<u128> = const { Cell::new(0) };
}

/// The auxiliary vector, in which the kernel describes the machine to a new process. It names no vDSO,
/// so crates that would call it make system calls.
pub(super) fn auxiliary_vector() -> [[c_ulong; 2]; 5] {
    if RANDOM_BYTES.get() == 0 {
        RANDOM_BYTES.set(u128::from(current::random()) << 64 | u128::from(current::random()));
    }
    [
        [libc::AT_PAGESZ, 4096],
        [libc::AT_CLKTCK, 100],
        [libc::AT_RANDOM, RANDOM_BYTES.with(Cell::as_ptr) as c_ulong],
        [libc::AT_EXECFN, PROGRAM.as_ptr() as c_ulong],
        [libc::AT_NULL, 0],
    ]
}

interpose! {
    // The executable's own headers are the same on every machine.
    fn getauxval(key: c_ulong) -> c_ulong
    where true = is_sealed() && !matches!(key, libc::AT_PHDR | libc::AT_PHENT | libc::AT_PHNUM) => {
        auxiliary_vector().into_iter().find(|[known, _]| *known == key).map_or(0, |[_, value]| value)
    }

    // No sealed process exits in order, so what constructors register for that is never due.
    fn __cxa_atexit(destructor: usize, object: usize, library: usize) -> c_int {
        0
    }
}
