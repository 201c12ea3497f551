//! Finding the executable's statics and thread-locals in memory.

use std::fs::File;
use std::ops::Range;

use elf::ElfBytes;
use elf::endian::NativeEndian;

/// A path to the build that works even where its directory cannot be read.
pub(crate) const PATH: &str = "/proc/self/exe";

/// The crates whose large statics are tables of curve points: filled on first use, with the same
/// bytes and no pointers, and only read afterwards. Nodes can share these without noticing.
const TABLE_CRATES: [&str; 5] = ["k256", "p224", "p256", "p384", "p521"];
/// jemalloc has megabytes of statics, and is [never used](crate::seal::memory::allocators).
const JEMALLOC_PREFIX: &str = "_rjem_";
const SHARED_SIZE_MIN: usize = 4096;
const BACKTRACE_CACHE: &str = "::MAPPINGS_CACHE";
const LARGE_SIZE_MIN: usize = 1024;

/// Statics that would be costly to compare at every turn.
#[derive(Default)]
pub(crate) struct LargeStatics {
    /// Those that nodes can share: the tables of [`TABLE_CRATES`], and jemalloc's.
    pub(crate) shareable: Vec<Range<usize>>,
    /// The standard library's cache of debug information, which is a third of a small build's statics. It is an
    /// `Option` that stays `None` until a backtrace is printed.
    pub(crate) backtrace_cache: Option<Range<usize>>,
}

/// The running executable or one of its libraries, as the loader describes it to this thread.
pub(crate) struct Executable(libc::dl_phdr_info);

impl Executable {
    /// Asks the loader.
    pub(crate) fn locate() -> Self {
        Self(crate::seal::libc::loader::object(0).expect("the loader lists the executable first"))
    }

    /// Every other object, in the order of loading.
    pub(crate) fn libraries() -> impl Iterator<Item = Self> {
        (1..).map_while(crate::seal::libc::loader::object).map(Self)
    }

    /// Where the loader found it.
    pub(crate) fn path(&self) -> &std::ffi::CStr {
        // SAFETY: the loader keeps the name.
        unsafe { std::ffi::CStr::from_ptr(self.0.dlpi_name) }
    }

    /// What was added to the file's addresses. It is zero for a build linked without PIE.
    pub(crate) fn bias(&self) -> usize {
        self.0.dlpi_addr as usize
    }

    /// The flags and the addresses of each segment of a kind.
    pub(crate) fn segments(&self, kind: u32) -> impl Iterator<Item = (u32, Range<usize>)> {
        // SAFETY: the loader keeps the program headers mapped.
        let headers = unsafe { std::slice::from_raw_parts(self.0.dlpi_phdr, self.0.dlpi_phnum.into()) };
        headers.iter().filter(move |header| header.p_type == kind).map(|header| {
            let start = self.bias() + header.p_vaddr as usize;
            (header.p_flags, start..start + header.p_memsz as usize)
        })
    }

    /// The calling thread's block of the executable's thread-locals.
    pub(crate) fn thread_locals(&self) -> Range<usize> {
        let start = self.0.dlpi_tls_data.addr();
        start..start + self.segments(libc::PT_TLS).map(|(_, range)| range.len()).sum::<usize>()
    }

    /// The segments that hold statics.
    pub(crate) fn writable(&self) -> impl Iterator<Item = Range<usize>> {
        self.segments(libc::PT_LOAD).filter(|(flags, _)| flags & libc::PF_W != 0).map(|(_, range)| range)
    }

    /// The parts of those that the loader made read-only.
    pub(crate) fn frozen(&self) -> impl Iterator<Item = Range<usize>> {
        self.segments(libc::PT_GNU_RELRO).map(|(_, range)| range)
    }

    /// The data that never changes: strings, and constants with addresses in them.
    pub(crate) fn constants(&self) -> impl Iterator<Item = &'static [u8]> {
        let plain =
            self.segments(libc::PT_LOAD).filter(|&(flags, _)| flags == libc::PF_R).map(|(_, range)| range);
        // SAFETY: these stay mapped and read-only.
        plain
            .chain(self.frozen())
            .map(|range| unsafe { std::slice::from_raw_parts(range.start as _, range.len()) })
    }

    /// The large statics that need special treatment. Without a symbol table there are none, which is slower but changes
    /// nothing else.
    pub(crate) fn large_statics(&self) -> Option<LargeStatics> {
        let in_memory = |range: &Range<usize>| self.bias() + range.start..self.bias() + range.end;
        let is_large_static = |range: &Range<usize>| {
            range.len() >= LARGE_SIZE_MIN
                && self.writable().any(|segment| segment.contains(&in_memory(range).start))
        };
        let (bytes, mut found) = (map_file()?, LargeStatics::default());
        for (name, range) in symbols(&ElfBytes::minimal_parse(&bytes).ok()?, is_large_static)? {
            let is_shareable = match crate_of(&name) {
                "" => name.starts_with(JEMALLOC_PREFIX),
                other => TABLE_CRATES.contains(&other),
            };
            if is_shareable && range.len() >= SHARED_SIZE_MIN {
                found.shareable.push(in_memory(&range));
            } else if crate_of(&name) == "std" && name.ends_with(BACKTRACE_CACHE) {
                found.backtrace_cache = Some(in_memory(&range));
            }
        }
        Some(found)
    }
}

/// Whether the address lies in the executable's code or statics.
pub(crate) fn contains(address: usize) -> bool {
    unsafe extern "C" {
        static __executable_start: u8;
        static _end: u8;
    }
    ((&raw const __executable_start).addr()..(&raw const _end).addr()).contains(&address)
}

/// The bytes of the executable's file.
pub(crate) fn map_file() -> Option<memmap2::Mmap> {
    // SAFETY: the kernel lets nobody write to a running executable.
    unsafe { memmap2::Mmap::map(&File::open(PATH).ok()?) }.ok()
}

/// Whether the executable lacks a symbol table.
pub(crate) fn is_stripped() -> bool {
    let has_symbols =
        || ElfBytes::<NativeEndian>::minimal_parse(&map_file()?).ok()?.symbol_table().ok()?.map(drop);
    has_symbols().is_none()
}

/// The demangled name and file addresses of each symbol whose addresses are `wanted`.
pub(super) fn symbols<'a, F: Fn(&Range<usize>) -> bool>(
    file: &ElfBytes<'a, NativeEndian>,
    wanted: F,
) -> Option<impl Iterator<Item = (String, Range<usize>)> + use<'a, F>> {
    let (symbols, names) = file.symbol_table().ok()??;
    Some(symbols.into_iter().filter_map(move |symbol| {
        let range =
            Some(symbol.st_value as usize..(symbol.st_value + symbol.st_size) as usize).filter(&wanted)?;
        let name = names.get(symbol.st_name as usize).ok()?;
        Some((addr2line::demangle_auto(name.into(), None).into_owned(), range))
    }))
}

/// The crate that a demangled name starts with. It is empty for a C name.
pub(crate) fn crate_of(name: &str) -> &str {
    name.trim_start_matches('<').split_once("::").map_or("", |(root, _)| root)
}
