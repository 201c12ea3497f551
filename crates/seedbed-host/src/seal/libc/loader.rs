//! Walking the loader's list of objects, as formatting a backtrace does.
//!
//! The C library calls back with a lock held, which all nodes share and no crash releases. Here each object is copied
//! out first, so the callback can be stalled or paused like any other code.
//!
//! Sealed code is shown only the executable and the libraries that it constructs, without their directories. The rest differs
//! between machines, and a caller that copied it would move its own heap.

use std::ffi::{CStr, c_int, c_void};

use libc::dl_phdr_info;

use super::interpose::interpose;
use crate::seal::memory::libraries;
use crate::seal::state::unsealed;

type Callback = unsafe extern "C" fn(*mut dl_phdr_info, usize, *mut c_void) -> c_int;

// The unwinder keeps the real one.
std::arch::global_asm!(".hidden dl_iterate_phdr");

/// The description of the object at this place in the list.
pub(crate) fn object(place: usize) -> Option<dl_phdr_info> {
    type Search = (usize, Option<dl_phdr_info>);
    unsafe extern "C" fn visit(object: *mut dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
        // SAFETY: the loader passes a valid description, and passes on the search.
        let (object, (before, found)) = unsafe { (*object, &mut *search.cast::<Search>()) };
        match before.checked_sub(1) {
            Some(fewer) => *before = fewer,
            None => *found = Some(object),
        }
        found.is_some().into()
    }
    let mut search: Search = (place, None);
    // SAFETY: `visit` treats the pointer as what it is.
    unsealed(|| unsafe { dl_iterate_phdr(visit, (&raw mut search).cast()) });
    search.1
}

/// The objects that sealed code is shown.
fn shown_objects() -> impl Iterator<Item = dl_phdr_info> {
    let private = (1..).map_while(object).filter(|it| libraries::is_private(it.dlpi_phdr.addr()));
    object(0).into_iter().chain(private).map(|object| {
        // SAFETY: the loader keeps the name, whose end is a C string too.
        let name = libraries::file_name(unsafe { CStr::from_ptr(object.dlpi_name) });
        dl_phdr_info { dlpi_name: name.as_ptr().cast(), dlpi_adds: 1, dlpi_subs: 0, ..object }
    })
}

interpose! {
    fn dl_iterate_phdr(callback: Callback, data: *mut c_void) -> c_int {
        let mut results = shown_objects().map(|mut object| callback(&mut object, size_of::<dl_phdr_info>(), data));
        results.find(|&result| result != 0).unwrap_or(0)
    }
}
