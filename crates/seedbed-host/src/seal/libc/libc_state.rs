//! The C library's variables that a process would have to itself: the environment, `errno`, the time zone, the
//! list of open streams, and the state of its random number generators, of `strtok` and of `getopt`.
//!
//! The library is loaded once, so its statics are the same for every node. The variables that it exports are
//! swapped with a boot's statics. The functions here keep the rest in statics of the executable.

use std::ffi::{CStr, CString, c_char, c_int, c_long, c_uint};
use std::ops::Range;
use std::ptr;

use super::interpose::interpose;
use crate::seal::state::is_sealed;

unsafe extern "C" {
    static mut environ: *mut *mut c_char;
    static mut _IO_list_all: *mut libc::FILE;
    static mut optind: c_int;
    static mut opterr: c_int;
    fn seed48_r(seed: *const u16, state: *mut Rand48) -> c_int;
    fn initstate_r(seed: c_uint, table: *mut Table, size: usize, state: *mut Random) -> c_int;
    fn setstate_r(table: *mut Table, state: *mut Random) -> c_int;
    fn lcong48_r(parameters: *const u16, state: *mut Rand48) -> c_int;
    fn erand48_r(seed: *mut u16, state: *mut Rand48, result: *mut f64) -> c_int;
    fn nrand48_r(seed: *mut u16, state: *mut Rand48, result: *mut c_long) -> c_int;
    fn jrand48_r(seed: *mut u16, state: *mut Rand48, result: *mut c_long) -> c_int;
    fn srandom_r(seed: c_uint, state: *mut Random) -> c_int;
    fn random_r(state: *mut Random, result: *mut i32) -> c_int;
    fn srand48_r(seed: c_long, state: *mut Rand48) -> c_int;
    fn drand48_r(state: *mut Rand48, result: *mut f64) -> c_int;
    fn lrand48_r(state: *mut Rand48, result: *mut c_long) -> c_int;
    fn mrand48_r(state: *mut Rand48, result: *mut c_long) -> c_int;
}

/// Room for the library's `random_data`, the table that it uses by default, and its `drand48_data`. The library
/// expects each to start as zeros.
type Random = [u64; 6];
type Table = [u32; 32];
type Rand48 = [u64; 3];

static mut RANDOM: *mut Random = ptr::null_mut();
static mut RAND48: Rand48 = [0; _];
static mut NEXT_TOKEN: *mut c_char = ptr::null_mut();
static mut HAS_PARSED_OPTIONS: bool = false;

/// The addresses of `environ`, of the list of streams that `fflush(NULL)` flushes, of `getopt`'s settings, and of this
/// thread's `errno`.
pub(crate) fn variables() -> [Range<usize>; 5] {
    fn addresses<T>(variable: *const T) -> Range<usize> {
        variable.addr()..variable.addr() + size_of::<T>()
    }
    // SAFETY: no preconditions.
    let errno = unsafe { libc::__errno_location() };
    let (options, errors) = (addresses(&raw const optind), addresses(&raw const opterr));
    [addresses(&raw const environ), addresses(&raw const _IO_list_all), options, errors, addresses(errno)]
}

/// Loads the one locale that has files and that every machine has. The library keeps it, so sealed code finds it too.
pub(crate) fn load_locale() {
    // SAFETY: the name is a C string.
    unsafe { libc::newlocale(libc::LC_ALL_MASK, c"C.UTF-8".as_ptr(), ptr::null_mut()) };
}

/// Has `getopt` forget where another process left off, if this is the caller's first use of it. It has no result.
fn before_options() -> Option<c_int> {
    // SAFETY: one thread runs at a time.
    unsafe {
        if is_sealed() && !ptr::replace(&raw mut HAS_PARSED_OPTIONS, true) && optind == 1 {
            optind = 0;
        }
    }
    None
}

/// The running process's list of variables.
pub(super) fn environment() -> *mut *mut c_char {
    // SAFETY: one thread runs at a time.
    unsafe { environ }
}

/// Gives the running process this list of variables.
pub(super) fn set_environment(list: *mut *mut c_char) {
    // SAFETY: the process is starting, so nothing is reading the environment.
    unsafe { environ = list };
}

/// Forgets the server's last error, since a process starts with none.
pub(crate) fn clear_errno() {
    // SAFETY: the location is this thread's.
    unsafe { *libc::__errno_location() = 0 };
}

/// The caller's state for `rand` and `random`. It starts with the seed 1, as C requires.
fn random_state() -> *mut Random {
    // SAFETY: one thread runs at a time. The state and its table are leaked, and the state is zero.
    unsafe {
        if RANDOM.is_null() {
            let (state, table) = Box::leak(Box::<(Random, Table)>::default());
            initstate_r(1, table, size_of::<Table>(), state);
            RANDOM = state;
        }
        RANDOM
    }
}

/// Has `change` give that state another table. Returns the former one, or null if it fails.
fn replace_table(change: impl FnOnce(*mut Random) -> c_int) -> *mut Table {
    // SAFETY: the state is initialised. Its third field points just past the table's first word.
    let former = unsafe { (*random_state())[2] as usize - size_of::<u32>() };
    if change(random_state()) == 0 { former as _ } else { ptr::null_mut() }
}

/// The result that a reentrant generator writes.
fn draw<T: Default>(generate: impl FnOnce(&mut T) -> c_int) -> T {
    let mut result = T::default();
    generate(&mut result);
    result
}

/// Adds `entry` to the environment, in a new list. The library would reuse one list for all nodes.
///
/// # Safety
/// `entry` must be a C string that stays valid, and its name must not be in the environment.
unsafe fn add_variable(entry: *mut c_char) {
    // SAFETY: `environ` is null, or a list that ends with null.
    unsafe {
        let old = environ;
        let entries = (0..).map_while(|index| (!old.is_null()).then(|| *old.add(index)));
        let entries = entries.take_while(|entry| !entry.is_null()).chain([entry, ptr::null_mut()]);
        environ = Vec::from_iter(entries).leak().as_mut_ptr();
    }
}

interpose! {
    fn setenv(name: *const c_char, value: *const c_char, overwrite: c_int) -> c_int {
        if overwrite == 0 && !libc::getenv(name).is_null() {
            return 0;
        }
        // This also refuses a name that is empty or has an `=`.
        if libc::unsetenv(name) != 0 {
            return -1;
        }
        let entry = [CStr::from_ptr(name).to_bytes(), b"=", CStr::from_ptr(value).to_bytes()].concat();
        add_variable(CString::from_vec_unchecked(entry).into_raw());
        0
    }

    fn putenv(entry: *mut c_char) -> c_int {
        let text = CStr::from_ptr(entry).to_bytes();
        let Some(equals) = text.iter().position(|&byte| byte == b'=') else { return libc::unsetenv(entry) };
        let name = CString::from_vec_unchecked(text[..equals].to_vec());
        if libc::unsetenv(name.as_ptr()) != 0 {
            return -1;
        }
        add_variable(entry);
        0
    }

    // The library's version keeps the time zone of whichever node called it first. `localtime` looks it up each time.
    fn localtime_r(time: *const libc::time_t, result: *mut libc::tm) -> *mut libc::tm {
        let Some(local) = libc::localtime(time).as_ref() else { return ptr::null_mut() };
        *result = *local;
        result
    }

    fn ctime_r(time: *const libc::time_t, text: *mut c_char) -> *mut c_char {
        libc::localtime(time).as_ref().map_or(ptr::null_mut(), |local| libc::asctime_r(local, text))
    }

    fn srandom(seed: c_uint) -> () {
        srandom_r(seed, random_state());
    }

    fn initstate(seed: c_uint, table: *mut Table, size: usize) -> *mut Table {
        replace_table(|state| initstate_r(seed, table, size, state))
    }

    fn setstate(table: *mut Table) -> *mut Table {
        replace_table(|state| setstate_r(table, state))
    }

    fn random() -> c_long {
        draw(|result| random_r(random_state(), result)).into()
    }

    fn srand(seed: c_uint) -> () {
        srandom(seed);
    }

    fn rand() -> c_int {
        random() as c_int
    }

    fn srand48(seed: c_long) -> () {
        srand48_r(seed, &raw mut RAND48);
    }

    // The library keeps the previous seed after the present one.
    fn seed48(seed: *const u16) -> *mut u16 {
        seed48_r(seed, &raw mut RAND48);
        (&raw mut RAND48).cast::<u16>().add(3)
    }

    fn lcong48(parameters: *const u16) -> () {
        lcong48_r(parameters, &raw mut RAND48);
    }

    fn erand48(seed: *mut u16) -> f64 {
        draw(|result| erand48_r(seed, &raw mut RAND48, result))
    }

    fn nrand48(seed: *mut u16) -> c_long {
        draw(|result| nrand48_r(seed, &raw mut RAND48, result))
    }

    fn jrand48(seed: *mut u16) -> c_long {
        draw(|result| jrand48_r(seed, &raw mut RAND48, result))
    }

    fn drand48() -> f64 {
        draw(|result| drand48_r(&raw mut RAND48, result))
    }

    fn lrand48() -> c_long {
        draw(|result| lrand48_r(&raw mut RAND48, result))
    }

    fn mrand48() -> c_long {
        draw(|result| mrand48_r(&raw mut RAND48, result))
    }

    // The condition never holds, so the library's function follows.
    fn getopt(count: c_int, arguments: usize, letters: usize) -> c_int where Some(result) = before_options() => {
        result
    }

    fn getopt_long(count: c_int, arguments: usize, letters: usize, names: usize, index: usize) -> c_int
    where Some(result) = before_options() => {
        result
    }

    fn strtok(text: *mut c_char, delimiters: *const c_char) -> *mut c_char {
        libc::strtok_r(text, delimiters, &raw mut NEXT_TOKEN)
    }
}
