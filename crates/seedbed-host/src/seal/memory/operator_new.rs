//! C++'s `operator new`, for the code in the executable. The one in libstdc++ would use the C library's heap.
//!
//! `operator delete` calls `free`, which takes blocks of either heap. The symbols are weak, since a program may replace them.

use std::ffi::c_void;

use super::allocators::export_weakly;

export_weakly! {
    SEEDBED_NEW_NAMES:
    _Znwm => plain, _Znam => plain, _ZnwmSt11align_val_t => aligned, _ZnamSt11align_val_t => aligned,
    _ZnwmRKSt9nothrow_t => libc::malloc, _ZnamRKSt9nothrow_t => libc::malloc,
}
std::arch::global_asm!(
    ".hidden _Znwm, _Znam, _ZnwmSt11align_val_t, _ZnamSt11align_val_t, _ZnwmRKSt9nothrow_t, _ZnamRKSt9nothrow_t"
);

unsafe extern "C-unwind" fn plain(size: usize) -> *mut c_void {
    // SAFETY: no preconditions.
    or_throw(unsafe { libc::malloc(size) })
}

unsafe extern "C-unwind" fn aligned(size: usize, alignment: usize) -> *mut c_void {
    // SAFETY: C++ passes a power of two.
    or_throw(unsafe { libc::memalign(alignment, size) })
}

fn or_throw(block: *mut c_void) -> *mut c_void {
    if block.is_null() {
        // SAFETY: the name is that of `std::__throw_bad_alloc()`.
        unsafe {
            let throw = libc::dlsym(libc::RTLD_DEFAULT, c"_ZSt17__throw_bad_allocv".as_ptr());
            std::mem::transmute::<*mut c_void, Option<unsafe extern "C-unwind" fn()>>(throw)
                .inspect(|throw| throw());
        }
        std::process::abort();
    }
    block
}
