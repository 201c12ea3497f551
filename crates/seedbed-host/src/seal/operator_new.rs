//! C++'s `operator new`, for the code in the executable. The one in libstdc++ would use the C library's heap.
//!
//! `operator delete` calls `free`, which takes blocks of either heap. The symbols are weak, since a program may replace them.

use std::ffi::c_void;

std::arch::global_asm!(
    ".macro seedbed_operator name, function",
    ".weak \\name",
    ".hidden \\name",
    ".type \\name, @function",
    "\\name: jmp \\function",
    ".endm",
    ".pushsection .text.seedbed_operator_new, \"ax\"",
    "seedbed_operator _Znwm, {plain}",
    "seedbed_operator _Znam, {plain}",
    "seedbed_operator _ZnwmSt11align_val_t, {aligned}",
    "seedbed_operator _ZnamSt11align_val_t, {aligned}",
    "seedbed_operator _ZnwmRKSt9nothrow_t, {malloc}",
    "seedbed_operator _ZnamRKSt9nothrow_t, {malloc}",
    ".popsection",
    ".purgem seedbed_operator",
    plain = sym plain,
    aligned = sym aligned,
    malloc = sym libc::malloc,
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
