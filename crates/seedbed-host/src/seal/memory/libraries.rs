//! The statics of shared libraries, of which each boot has its own.
//!
//! What a library's constructors allocate, start or hook cannot be copied. So the loader is kept from running them for the
//! server, and the scenario and every boot run them for themselves.

use std::cell::OnceCell;
use std::ffi::{CStr, c_char, c_int};
use std::ops::Range;
use std::{mem, slice};

use elf::abi;
use seedbed_format::protocol;

use super::layout::{self, without};
use super::thread_record;
use crate::seal::state::seal_state;
use crate::seal::symbols::executable::Executable;

/// How the names begin of the libraries that make up the runtime of C and C++. The server runs their constructors.
const RUNTIME: [&str; 9] = [
    "linux-vdso.so",
    "ld-linux",
    "libc.so",
    "libm.so",
    "libdl.so",
    "librt.so",
    "libpthread.so",
    "libgcc_s.so",
    CPP_RUNTIME,
];
/// The simulator does not use this one, and its constructors leave nothing on the heap but a pool for emergencies.
const CPP_RUNTIME: &str = "libstdc++.so";

pub(crate) type Constructor = unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char);

struct Library {
    object: Executable,
}

seal_state! {
    /// Those that each boot has to itself, with their constructors. Each comes after those that it needs.
    static PRIVATE: OnceCell<Vec<(Library, Vec<Constructor>)>> = OnceCell::new();
}

impl Library {
    fn all() -> impl Iterator<Item = Self> {
        Executable::libraries().map(|object| Self { object })
    }

    fn is_named(&self, start: &str) -> bool {
        file_name(self.object.path()).starts_with(start.as_bytes())
    }

    fn statics(&self) -> Vec<Range<usize>> {
        // The loader fills in each function's address at its first call, alike for everyone.
        let table = self.address(abi::DT_PLTGOT).unwrap_or(0);
        let slots = 3 + self.values(abi::DT_PLTRELSZ).sum::<usize>() / size_of::<libc::Elf64_Rela>();
        let mut ranges = Vec::from_iter(self.object.writable());
        for hole in self.object.frozen().chain(Some(table..table + slots * size_of::<usize>())) {
            ranges = ranges.into_iter().flat_map(|range| without(range, &hole)).collect();
        }
        ranges
    }

    /// Where its dynamic section has the values of a tag.
    fn places(&self, tag: i64) -> impl Iterator<Item = usize> {
        let entries = self
            .object
            .segments(libc::PT_DYNAMIC)
            .flat_map(|(_, range)| range.step_by(size_of::<[i64; 2]>()));
        // SAFETY: the loader keeps the section mapped. An entry is a tag and a value.
        entries
            .filter(move |&entry| unsafe { *(entry as *const i64) } == tag)
            .map(|entry| entry + size_of::<i64>())
    }

    fn values(&self, tag: i64) -> impl Iterator<Item = usize> {
        // SAFETY: as above.
        self.places(tag).map(|place| unsafe { *(place as *const usize) })
    }

    /// Has the loader run none of its constructors and destructors.
    fn hide_constructors(&self) {
        extern "C" fn nothing() {}
        let nothing = (nothing as *const ()).addr().wrapping_sub(self.object.bias());
        let changes = [
            (abi::DT_INIT, nothing),
            (abi::DT_FINI, nothing),
            (abi::DT_INIT_ARRAYSZ, 0),
            (abi::DT_FINI_ARRAYSZ, 0),
        ];
        for (place, value) in
            changes.into_iter().flat_map(|(tag, value)| self.places(tag).map(move |at| (at, value)))
        {
            let page = layout::pages_of(place..place + 1);
            // SAFETY: only the loader reads the value, and it has not done so yet. The page gets its access back.
            unsafe {
                layout::protect(&page, libc::PROT_READ | libc::PROT_WRITE);
                *(place as *mut usize) = value;
                if self.object.frozen().any(|frozen| frozen.start < page.end && page.end <= frozen.end) {
                    layout::protect(&page, libc::PROT_READ);
                }
            }
        }
    }

    /// The loader has made some of those addresses absolute, and not others.
    fn address(&self, tag: i64) -> Option<usize> {
        self.values(tag)
            .next()
            .map(|value| if self.contains(value) { value } else { self.object.bias() + value })
    }

    fn contains(&self, address: usize) -> bool {
        self.object.segments(libc::PT_LOAD).any(|(_, range)| range.contains(&address))
    }

    fn file_names(&self, tag: i64) -> impl Iterator<Item = &[u8]> {
        let strings = self.address(abi::DT_STRTAB).unwrap_or(0);
        // SAFETY: the tag's values are places in the table of strings.
        self.values(tag).map(move |place| file_name(unsafe { CStr::from_ptr((strings + place) as _) }))
    }

    fn needs(&self, other: &Library) -> bool {
        let mut names = other.file_names(abi::DT_SONAME).chain([file_name(other.object.path())]);
        names.any(|name| self.file_names(abi::DT_NEEDED).any(|needed| needed == name))
    }

    fn constructors(&self) -> impl Iterator<Item = Constructor> {
        let count = self.values(abi::DT_INIT_ARRAYSZ).sum::<usize>() / size_of::<usize>();
        // SAFETY: these tags give a function and a list of functions, which the loader has called in the same way.
        unsafe {
            let listed = self
                .address(abi::DT_INIT_ARRAY)
                .map_or(&[][..], |at| slice::from_raw_parts(at as *const usize, count));
            let all = self.address(abi::DT_INIT).into_iter().chain(listed.iter().copied());
            all.map(|address| mem::transmute::<usize, Constructor>(address))
        }
    }
}

pub(crate) fn file_name(path: &CStr) -> &[u8] {
    path.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

/// In a server, takes the libraries' constructors from the loader, which must have run none. A library that replaces
/// `malloc` is left out, since all boots share its heap. So is one that is only preloaded, which is the machine's.
///
/// # Safety
/// `environment` must be the process's list of variables, which the C library does not have yet.
pub(super) unsafe fn put_off_constructors(environment: *mut *mut c_char) {
    // SAFETY: the list holds C strings, and ends with null.
    let mut variables =
        (0..).map_while(|index| unsafe { (*environment.add(index)).as_ref().map(|it| CStr::from_ptr(it)) });
    if !variables
        .any(|it| it.to_bytes().split(|&byte| byte == b'=').next() == Some(protocol::SERVE.as_bytes()))
    {
        return;
    }
    let allocator = thread_record::allocators_base();
    let is_shared =
        |it: &Library| it.object.bias() == allocator || RUNTIME.iter().any(|name| it.is_named(name));
    let mut others = Vec::from_iter(Library::all().filter(|it| !is_shared(it)));
    let build = Library { object: Executable::locate() };
    let mut left: Vec<Library> = Vec::new();
    while let Some(place) =
        others.iter().position(|other| build.needs(other) || left.iter().any(|it| it.needs(other)))
    {
        left.push(others.remove(place));
    }
    let in_order = std::iter::from_fn(|| {
        let ready = left.iter().rposition(|library| !left.iter().any(|other| library.needs(other)));
        let library = left.remove(ready.or(left.len().checked_sub(1))?);
        let constructors = library.constructors().collect();
        library.hide_constructors();
        Some((library, constructors))
    });
    _ = PRIVATE.set(in_order.collect());
}

fn private() -> impl Iterator<Item = &'static (Library, Vec<Constructor>)> {
    PRIVATE.get().into_iter().flatten()
}

/// The libraries' statics of which each boot has a copy.
pub(crate) fn statics() -> impl Iterator<Item = Range<usize>> {
    let of_cpp = Library::all().filter(|it| it.is_named(CPP_RUNTIME)).flat_map(|it| it.statics());
    private().flat_map(|(library, _)| library.statics()).chain(of_cpp)
}

/// What a process must run before the executable's own constructors, in order.
pub(crate) fn constructors() -> impl Iterator<Item = Constructor> {
    private().flat_map(|(_, constructors)| constructors).copied()
}

/// Whether the address lies in a library that each boot constructs for itself.
pub(crate) fn is_private(address: usize) -> bool {
    private().any(|(library, _)| library.contains(address))
}
