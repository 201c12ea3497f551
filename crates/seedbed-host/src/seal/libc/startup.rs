//! What a process is given when it starts, and what it runs before `main`.
//!
//! The server runs no constructor of the executable or its libraries. The scenario and every boot run them for
//! themselves, inside the seal, so what they read is simulated and what they allocate is private.

use std::ffi::{CStr, c_char, c_int, c_ulong};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};
use std::{ptr, slice};

use seedbed_sim::Setup;

use super::interpose::interpose;
use super::libc_state;
use crate::entry::with_kernel;
use crate::seal::current::{self, IS_CONSTRUCTING};
use crate::seal::memory::libraries::{self, Constructor, Private};
use crate::seal::printing::logging;
use crate::seal::state::is_sealed;

/// The program's name, which is every process's first argument.
pub(crate) const PROGRAM: &CStr = c"seedbed-build";

/// The running process's arguments, which end with null. Each process has its own statics.
static ARGUMENTS: AtomicPtr<*mut c_char> = AtomicPtr::new(ptr::null_mut());

/// Starts a process whose statics are live, and all fresh. It must then [`construct`] them.
pub(crate) fn prepare(setup: &Setup) {
    if setup.may_bind_low_ports() {
        with_kernel(|kernel, _| kernel.allow_low_ports());
    }
    libc_state::set_environment(c_list(setup.environment()));
    logging::start();
    ARGUMENTS.store(c_list([PROGRAM].into_iter().chain(setup.arguments())), Relaxed);
}

/// Copies strings to the running process's heap, in a list that ends with null.
fn c_list<'a>(strings: impl IntoIterator<Item = &'a CStr>) -> *mut *mut c_char {
    let copies = strings.into_iter().map(|string| string.to_owned().into_raw());
    Vec::from_iter(copies.chain([ptr::null_mut()])).leak().as_mut_ptr()
}

/// Runs the libraries' constructors and then the executable's, as before `main`. One of them gives `std` the arguments.
pub(crate) fn construct() {
    construct_with(|_, run| run());
}

/// [`construct`], which leaves it to `each` to run the constructors of a library, and at last those of the executable.
pub(crate) fn construct_with(mut each: impl FnMut(Option<&Private>, &dyn Fn())) {
    unsafe extern "C" {
        static __init_array_start: [Constructor; 0];
        static __init_array_end: [Constructor; 0];
    }
    let (start, end) = (&raw const __init_array_start, &raw const __init_array_end);
    let count = (end.addr() - start.addr()) / size_of::<Constructor>();
    let (arguments, environment) = (ARGUMENTS.swap(ptr::null_mut(), Relaxed), libc_state::environment());
    IS_CONSTRUCTING.store(true, Relaxed);
    // SAFETY: the linker puts the constructors between these symbols, and none has run on the live statics.
    unsafe {
        let own = slice::from_raw_parts(ptr::with_exposed_provenance::<Constructor>(start.addr()), count);
        let given = (0..).take_while(|&index| !(*arguments.add(index)).is_null()).count();
        let run = |all: &[Constructor]| all.iter().for_each(|it| it(given as c_int, arguments, environment));
        libraries::private().for_each(|library| each(Some(library), &|| run(&library.constructors)));
        each(None, &|| run(own));
    }
    IS_CONSTRUCTING.store(false, Relaxed);
}

/// The 16 random bytes that the kernel gives each process, drawn when first asked for.
static RANDOM_BYTES: OnceLock<[u64; 2]> = OnceLock::new();

/// The auxiliary vector, in which the kernel describes the machine to a new process. It names no vDSO,
/// so crates that would call it make system calls.
pub(super) fn auxiliary_vector() -> [[c_ulong; 2]; 5] {
    let random_bytes = RANDOM_BYTES.get_or_init(|| [current::random(), current::random()]);
    [
        [libc::AT_PAGESZ, 4096],
        [libc::AT_CLKTCK, 100],
        [libc::AT_RANDOM, random_bytes.as_ptr() as c_ulong],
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
}
