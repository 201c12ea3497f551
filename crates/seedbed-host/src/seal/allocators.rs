//! Builds whose `#[global_allocator]` is jemalloc or mimalloc.
//!
//! The seal must know whose heap each allocation belongs to, so everything has to go through [`malloc`](super::malloc).
//! Each entry point of these allocators is therefore overwritten with a jump to its equivalent there.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use super::patch;

/// In jemalloc's flags, the logarithm of the alignment, and the request for zeros.
const ALIGNMENT_BITS: c_int = 0x3f;
const ZEROED: c_int = 0x40;

/// The first byte of a function that only jumps to a neighbour, which is redirected itself. It has no room for a longer jump.
const SHORT_JUMP: u8 = 0xeb;

/// An entry point, which is null unless the build contains it, and the function that takes its place.
#[repr(C)]
struct Redirection {
    entry: *const u8,
    equivalent: *const u8,
}

/// Has the linker fill in a table of [`Redirection`]s, so that a stripped build is sealed too. An equivalent may ignore
/// later arguments. Unlike `.weak`, `.weakref` weakens no other reference to a name.
macro_rules! redirections {
    ($($entry:ident => $equivalent:ident,)*) => {
        std::arch::global_asm!(
            ".pushsection .data.rel.ro.seedbed_redirections, \"aw\"",
            ".balign 8",
            ".globl SEEDBED_REDIRECTIONS",
            ".hidden SEEDBED_REDIRECTIONS",
            "SEEDBED_REDIRECTIONS:",
            $(
                concat!(".weakref seedbed_", stringify!($entry), ", ", stringify!($entry)),
                concat!(".quad seedbed_", stringify!($entry), ", {}"),
            )*
            ".popsection",
            $(sym $equivalent,)*
        );
        unsafe extern "C" {
            static SEEDBED_REDIRECTIONS: [Redirection; [$(stringify!($entry)),*].len()];
        }
    };
}

redirections! {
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
    _rjem_nallocx => same_size, _rjem_xallocx => usable_size, _rjem_malloc_stats_print => same_size,
    _rjem_mallctl => control, _rjem_mallctlnametomib => control_key, _rjem_mallctlbymib => control_by_key,
}

/// Redirects the allocators that the executable contains. One in a shared library is out of a jump's reach.
///
/// # Safety
/// No other thread may run, and nothing that they have allocated may be in use.
pub(super) unsafe fn redirect() {
    // SAFETY: the caller's promise. The table never changes, and an entry point that is not null is code.
    unsafe {
        for Redirection { entry, equivalent } in &SEEDBED_REDIRECTIONS {
            let is_near = i32::try_from(entry.addr().abs_diff(equivalent.addr())).is_ok();
            if !entry.is_null() && is_near && **entry != SHORT_JUMP {
                patch::overwrite(entry.addr(), &patch::jump(entry.addr(), equivalent.addr()));
            }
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
