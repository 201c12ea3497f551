//! The statics of shared libraries, of which each boot has its own.
//!
//! The loader has run a library's constructors for the server, and what they allocated cannot be copied. So its statics are
//! saved before that. Every boot starts from those, and runs the constructors for itself.

use std::cell::OnceCell;
use std::ffi::{CStr, c_char, c_int};
use std::ops::Range;
use std::{mem, slice};

use elf::abi;

use super::layout::without;
use super::thread_record;
use crate::seal::state::seal_state;
use crate::seal::symbols::executable::Executable;

/// How the names begin of the libraries that make up the runtime of C and C++. The simulator runs on them too.
const RUNTIME: [&str; 9] = [
    "linux-vdso.so",
    "ld-linux",
    "libc.so",
    "libm.so",
    "libdl.so",
    "librt.so",
    "libpthread.so",
    "libgcc_s.so",
    "libstdc++.so",
];

pub(crate) type Constructor = unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char);

struct Library {
    object: Executable,
    /// Its statics, and their bytes before any constructor ran.
    statics: Vec<(Range<usize>, Vec<u8>)>,
}

seal_state! {
    static LOADED: OnceCell<Vec<Library>> = OnceCell::new();
    /// Those that each boot has to itself, each after those that it needs.
    static PRIVATE: OnceCell<Vec<&'static Library>> = OnceCell::new();
}

impl Library {
    fn of(object: Executable) -> Self {
        let mut library = Self { object, statics: Vec::new() };
        // The loader fills in each function's address at its first call, alike for everyone.
        let table = library.address(abi::DT_PLTGOT).unwrap_or(0);
        let slots = 3 + library.values(abi::DT_PLTRELSZ).sum::<usize>() / size_of::<libc::Elf64_Rela>();
        let mut ranges = Vec::from_iter(library.object.writable());
        for hole in library.object.frozen().chain(Some(table..table + slots * size_of::<usize>())) {
            ranges = ranges.into_iter().flat_map(|range| without(range, &hole)).collect();
        }
        library.statics = ranges.into_iter().map(|range| (range.clone(), read(&range))).collect();
        library
    }

    /// The values that its dynamic section has for a tag.
    fn values(&self, tag: i64) -> impl Iterator<Item = usize> {
        let entries = self.object.segments(libc::PT_DYNAMIC).flat_map(|(_, range)| {
            // SAFETY: the loader keeps the section mapped. An entry is a tag and a value.
            unsafe {
                slice::from_raw_parts(range.start as *const [i64; 2], range.len() / size_of::<[i64; 2]>())
            }
        });
        entries.filter(move |entry| entry[0] == tag).map(|entry| entry[1] as usize)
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

fn file_name(path: &CStr) -> &[u8] {
    path.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

fn read(statics: &Range<usize>) -> Vec<u8> {
    // SAFETY: no library is unloaded that was there from the start.
    unsafe { slice::from_raw_parts(statics.start as *const u8, statics.len()) }.into()
}

/// Saves the statics of each library. No constructor may have run.
pub(super) fn save() {
    let is_runtime = |object: &Executable| {
        RUNTIME.iter().any(|name| file_name(object.path()).starts_with(name.as_bytes()))
    };
    _ = LOADED.set(Executable::libraries().filter(|object| !is_runtime(object)).map(Library::of).collect());
}

/// Gives `code` the libraries' statics, which are as they were saved until it returns. A library that replaces `malloc` is
/// left out, since all boots share its heap. So is one that is only preloaded, which is the machine's and not the node's.
///
/// # Safety
/// No other thread may be running, and `code` may not call those libraries.
pub(crate) unsafe fn as_saved(code: impl FnOnce(Vec<Range<usize>>)) {
    let allocator = thread_record::allocators_base();
    let mut others =
        Vec::from_iter(LOADED.get().into_iter().flatten().filter(|it| it.object.bias() != allocator));
    let build = Library { object: Executable::locate(), statics: Vec::new() };
    let mut left: Vec<&Library> = Vec::new();
    while let Some(place) =
        others.iter().position(|other| build.needs(other) || left.iter().any(|it| it.needs(other)))
    {
        left.push(others.remove(place));
    }
    let in_order = std::iter::from_fn(|| {
        let ready = left.iter().rposition(|library| !left.iter().any(|other| library.needs(other)));
        Some(left.remove(ready.or(left.len().checked_sub(1))?))
    });
    let statics =
        Vec::from_iter(PRIVATE.get_or_init(|| in_order.collect()).iter().flat_map(|it| &it.statics));
    let (ranges, constructed): (Vec<_>, Vec<_>) =
        statics.iter().map(|(range, _)| (range.clone(), read(range))).unzip();
    // SAFETY: the caller's promise. The bytes are those of the range.
    let write = |range: &Range<usize>, bytes: &[u8]| unsafe {
        (range.start as *mut u8).copy_from(bytes.as_ptr(), bytes.len())
    };
    statics.iter().for_each(|(range, saved)| write(range, saved));
    code(ranges);
    statics.iter().zip(constructed).for_each(|((range, _), bytes)| write(range, &bytes));
}

/// What a process must run that starts from the saved statics, in order.
pub(crate) fn constructors() -> impl Iterator<Item = Constructor> {
    PRIVATE.get().into_iter().flatten().flat_map(|library| library.constructors())
}

/// Whether the address lies in a library whose statics each boot has to itself.
pub(crate) fn is_private(address: usize) -> bool {
    PRIVATE.get().into_iter().flatten().any(|library| library.contains(address))
}
