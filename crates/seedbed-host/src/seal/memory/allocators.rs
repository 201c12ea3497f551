//! Builds whose `#[global_allocator]` is jemalloc or mimalloc.
//!
//! The seal must know whose heap each allocation belongs to, so everything has to go through [`malloc`](super::malloc).
//! Each entry point of these allocators is therefore overwritten with a jump to its equivalent there.
//!
//! Only a server does that, unless the allocator has replaced `malloc` itself. It has then inherited seedbed's visibility:
//! the C library cannot see its `malloc`, but would call its `free`. So every process of such a build redirects it at once.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{mem, ptr};

use super::layout::PAGE;
use super::malloc::{self, SEEDBED_MALLOC_NAMES};
use super::operator_new::SEEDBED_NEW_NAMES;
use crate::seal::traps::patch;

/// In jemalloc's flags, the logarithm of the alignment, and the request for zeros.
const ALIGNMENT_BITS: c_int = 0x3f;
const ZEROED: c_int = 0x40;

/// The first byte of a function that only jumps to a neighbour. It has no room for a longer jump.
const SHORT_JUMP: u8 = 0xeb;

/// An entry point, which is null unless the build contains it, and the function that takes its place.
#[repr(C)]
pub(super) struct Redirection {
    entry: *const u8,
    equivalent: *const u8,
}

/// Gives functions their C names. The symbols are weak, since a program may replace them, and the table has a
/// [`Redirection`] from each that it does replace.
macro_rules! export_weakly {
    ($table:ident: $($name:ident => $function:path,)*) => {
        std::arch::global_asm!(
            concat!(".pushsection .text.", stringify!($table), ", \"ax\""),
            $(
                concat!(".weak ", stringify!($name)),
                concat!(".type ", stringify!($name), ", @function"),
                concat!(stringify!($name), ": .Lseedbed_", stringify!($name), ": jmp {}"),
            )*
            ".popsection",
            ".pushsection .data.rel.ro.seedbed_redirections, \"aw\"",
            ".balign 8",
            concat!(".globl ", stringify!($table)),
            concat!(".hidden ", stringify!($table)),
            concat!(stringify!($table), ":"),
            $(concat!(".quad ", stringify!($name), ", .Lseedbed_", stringify!($name)),)*
            ".popsection",
            $(sym $function,)*
        );
        unsafe extern "C" {
            pub(super) safe static $table: [$crate::seal::memory::allocators::Redirection; [$(stringify!($name)),*].len()];
        }
    };
}
pub(super) use export_weakly;

/// Has the linker fill in a table of [`Redirection`]s, so that a stripped build is sealed too. An equivalent may ignore
/// later arguments. Unlike `.weak`, `.weakref` weakens no other reference to a name. It must not name what seedbed itself
/// defines, since the assembler would take that definition if both were in one object.
macro_rules! redirections {
    ($table:ident: $($entry:ident => $equivalent:path,)*) => {
        std::arch::global_asm!(
            ".pushsection .data.rel.ro.seedbed_redirections, \"aw\"",
            ".balign 8",
            concat!(".globl ", stringify!($table)),
            concat!(".hidden ", stringify!($table)),
            concat!(stringify!($table), ":"),
            $(
                concat!(".weakref seedbed_", stringify!($entry), ", ", stringify!($entry)),
                concat!(".quad seedbed_", stringify!($entry), ", {}"),
            )*
            ".popsection",
            $(sym $equivalent,)*
        );
        unsafe extern "C" {
            safe static $table: [Redirection; [$(stringify!($entry)),*].len()];
        }
    };
}

redirections! {
    SEEDBED_REDIRECTIONS:
    _rjem_malloc => plain, mi_malloc => plain, mi_malloc_small => plain,
    mi_zalloc => zeroed, mi_zalloc_small => zeroed,
    mi_wmalloc_small => zeroed_words, mi_wzalloc_small => zeroed_words,
    _rjem_calloc => zeroed_array, mi_calloc => zeroed_array,
    _rjem_mallocx => with_flags, mi_malloc_aligned => aligned, mi_zalloc_aligned => zeroed_aligned,
    _rjem_realloc => resize, mi_realloc => resize,
    _rjem_rallocx => resize_with_flags, mi_realloc_aligned => resize_aligned,
    _rjem_malloc_usable_size => usable_size, _rjem_sallocx => usable_size, mi_usable_size => usable_size,
    _rjem_free => free, _rjem_dallocx => free, _rjem_sdallocx => free,
    mi_free => free, mi_free_small => free, mi_free_small_nonnull => free, mi_free_size => free,
    _rjem_xallocx => usable_size, _rjem_malloc_stats_print => same_size,
    _rjem_mallctl => control, _rjem_mallctlnametomib => control_key, _rjem_mallctlbymib => control_by_key,
}

// What an allocator that replaces `malloc` defines besides: jemalloc's names without their prefix, the rest of the C
// library's, and C++'s other operators.
redirections! {
    SEEDBED_REPLACEMENTS:
    mallocx => with_flags, rallocx => resize_with_flags, sallocx => usable_size, dallocx => free, sdallocx => free,
    xallocx => usable_size, malloc_stats_print => same_size,
    mallctl => control, mallctlnametomib => control_key, mallctlbymib => control_by_key,
    reallocarray => resize_array, valloc => paged, pvalloc => whole_pages,
    _ZnwmSt11align_val_tRKSt9nothrow_t => aligned, _ZnamSt11align_val_tRKSt9nothrow_t => aligned,
    _ZdlPv => free, _ZdlPvm => free, _ZdlPvRKSt9nothrow_t => free,
    _ZdaPv => free, _ZdaPvm => free, _ZdaPvRKSt9nothrow_t => free,
    _ZdlPvSt11align_val_t => free, _ZdlPvmSt11align_val_t => free, _ZdlPvSt11align_val_tRKSt9nothrow_t => free,
    _ZdaPvSt11align_val_t => free, _ZdaPvmSt11align_val_t => free, _ZdaPvSt11align_val_tRKSt9nothrow_t => free,
}

redirections! {
    SEEDBED_STARTERS:
    _rjem_nallocx => same_size, nallocx => same_size,
}

/// The loader calls this before any library's constructor.
#[used]
#[unsafe(link_section = ".preinit_array")]
static AT_START: super::libraries::Constructor = {
    use std::ffi::c_char;
    unsafe extern "C" fn start(_: i32, _: *mut *mut c_char, environment: *mut *mut c_char) {
        if is_malloc_replaced() {
            // SAFETY: the process has one thread, and has run no code that could call the allocator.
            unsafe { redirect() };
        }
        // SAFETY: the loader passes the environment.
        unsafe { super::libraries::put_off_constructors(environment) };
    }
    start
};

fn is_malloc_replaced() -> bool {
    SEEDBED_MALLOC_NAMES.iter().any(|name| name.entry != name.equivalent)
}

/// Redirects the allocators that the executable contains. One in a shared library is out of a jump's reach.
///
/// # Safety
/// No other thread may run, and nothing that they have allocated may be in use.
pub(crate) unsafe fn redirect() {
    let replacements = SEEDBED_REPLACEMENTS.iter().chain(&SEEDBED_NEW_NAMES).filter(|_| is_malloc_replaced());
    // The standard names come last. `malloc` may be another name of `mi_malloc`, whose equivalent calls `malloc`.
    let all = SEEDBED_REDIRECTIONS.iter().chain(replacements).chain(&SEEDBED_MALLOC_NAMES);
    // SAFETY: the caller's promise. Each starter has the signature of `nallocx`.
    unsafe {
        all.filter(|redirection| redirection.applies()).for_each(|redirection| redirection.apply());
        // jemalloc starts at its first call. Otherwise its constructor would start it in each boot, and leave pointers
        // to that boot's memory in the statics that nodes share.
        for starter in SEEDBED_STARTERS.iter().filter(|starter| starter.applies()) {
            mem::transmute::<*const u8, extern "C" fn(usize, c_int) -> usize>(starter.entry)(1, 0);
            starter.apply();
        }
    }
}

impl Redirection {
    fn applies(&self) -> bool {
        let is_near = i32::try_from(self.entry.addr().abs_diff(self.equivalent.addr())).is_ok();
        !self.entry.is_null() && is_near && self.entry != self.equivalent
    }

    /// # Safety
    /// It must apply, and no thread may be executing the entry point.
    unsafe fn apply(&self) {
        let mut entry = self.entry;
        // SAFETY: the caller's promise. A short jump's second byte is the distance from its end.
        unsafe {
            while *entry == SHORT_JUMP {
                entry = entry.wrapping_offset(2 + isize::from(*entry.add(1) as i8));
            }
            patch::overwrite(entry.addr(), &patch::jump(entry.addr(), self.equivalent.addr()));
        }
    }
}

extern "C" fn plain(size: usize) -> *mut c_void {
    // SAFETY: no preconditions.
    unsafe { libc::malloc(size) }
}

extern "C" fn zeroed_array(count: usize, each: usize) -> *mut c_void {
    // SAFETY: no preconditions.
    unsafe { libc::calloc(count, each) }
}

extern "C" fn zeroed(size: usize) -> *mut c_void {
    zeroed_array(size, 1)
}

extern "C" fn zeroed_words(count: usize) -> *mut c_void {
    zeroed_array(count, size_of::<usize>())
}

extern "C" fn aligned(size: usize, alignment: usize) -> *mut c_void {
    if alignment <= align_of::<libc::max_align_t>() {
        return plain(size);
    }
    let mut block = ptr::null_mut();
    // SAFETY: the call only writes to `block`, and leaves it null if it fails.
    unsafe { libc::posix_memalign(&mut block, alignment, size) };
    block
}

extern "C" fn zeroed_aligned(size: usize, alignment: usize) -> *mut c_void {
    let block = aligned(size, alignment);
    if !block.is_null() {
        // SAFETY: the block has that size.
        unsafe { block.cast::<u8>().write_bytes(0, size) };
    }
    block
}

extern "C" fn paged(size: usize) -> *mut c_void {
    aligned(size, PAGE)
}

extern "C" fn whole_pages(size: usize) -> *mut c_void {
    paged(size.checked_next_multiple_of(PAGE).unwrap_or(usize::MAX))
}

extern "C" fn with_flags(size: usize, flags: c_int) -> *mut c_void {
    let allocate = if flags & ZEROED == 0 { aligned } else { zeroed_aligned };
    allocate(size, 1 << (flags & ALIGNMENT_BITS))
}

/// # Safety
/// For this and the following functions, `block` must be null, or allocated and not yet freed.
unsafe extern "C" fn resize(block: *mut c_void, size: usize) -> *mut c_void {
    // SAFETY: the caller's promise.
    unsafe { libc::realloc(block, size) }
}

/// A new block is the C library's, as when its own `reallocarray` is called.
unsafe extern "C" fn resize_array(block: *mut u8, count: usize, each: usize) -> *mut u8 {
    // SAFETY: the caller's promise.
    unsafe { malloc::resize(block, count.saturating_mul(each), 0) }
}

unsafe extern "C" fn resize_aligned(block: *mut c_void, size: usize, alignment: usize) -> *mut c_void {
    // SAFETY: the caller's promise. No more is copied than either block holds.
    unsafe {
        if alignment <= align_of::<libc::max_align_t>() {
            return resize(block, size);
        }
        let new = aligned(size, alignment);
        if !new.is_null() {
            new.cast::<u8>().copy_from_nonoverlapping(block.cast(), size.min(usable_size(block)));
            free(block);
        }
        new
    }
}

unsafe extern "C" fn resize_with_flags(block: *mut c_void, size: usize, flags: c_int) -> *mut c_void {
    // SAFETY: the caller's promise.
    unsafe { resize_aligned(block, size, 1 << (flags & ALIGNMENT_BITS)) }
}

unsafe extern "C" fn usable_size(block: *mut c_void) -> usize {
    // SAFETY: the caller's promise.
    unsafe { libc::malloc_usable_size(block) }
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: the caller's promise.
    unsafe { libc::free(block) }
}

extern "C" fn same_size(size: usize) -> usize {
    size
}

/// The endings of the names of jemalloc's controls whose values are pointers, to a string or to a count.
const POINTER_CONTROLS: [&str; 8] =
    ["version", "conf", "allocatedp", "dss", "thp", "junk", "percpu_arena", "_opts"];

/// jemalloc's `mallctl`. Every setting is accepted, and every statistic is zero or empty.
///
/// # Safety
/// For this and the following functions, the arguments must be what jemalloc requires.
unsafe extern "C" fn control(name: *const c_char, value: *mut u8, size: *const usize) -> c_int {
    let mut key = 0;
    // SAFETY: the caller's promise.
    unsafe {
        control_key(name, &mut key, &1);
        control_by_key(&key, 1, value, size)
    }
}

/// The first word of a key says whether its value is a pointer.
unsafe extern "C" fn control_key(name: *const c_char, key: *mut usize, words: *const usize) -> c_int {
    // SAFETY: the caller's promise.
    unsafe {
        let name = CStr::from_ptr(name).to_bytes();
        key.write_bytes(0, *words);
        *key = POINTER_CONTROLS.iter().any(|ending| name.ends_with(ending.as_bytes())).into();
    }
    0
}

unsafe extern "C" fn control_by_key(
    key: *const usize,
    _: usize,
    value: *mut u8,
    size: *const usize,
) -> c_int {
    // SAFETY: the caller's promise.
    unsafe {
        match size.as_ref().filter(|_| !value.is_null()) {
            Some(_) if *key == 1 => value.cast::<&u64>().write_unaligned(&0),
            Some(&size) => value.write_bytes(0, size),
            None => {}
        }
    }
    0
}
