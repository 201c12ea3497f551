//! Defining C library functions in the executable, where they take precedence over the library's.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The address of the library's function `name`, which ends in a zero byte.
#[inline]
pub(crate) fn resolve(cache: &AtomicUsize, name: &str) -> usize {
    if cache.load(Relaxed) == 0 {
        // SAFETY: `name` is a C string.
        cache.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()) }.addr(), Relaxed);
    }
    cache.load(Relaxed)
}

/// Defines C functions. Each runs its body if its condition (by default, being inside the seal)
/// holds, and otherwise calls the library's function of the same name.
///
/// Each signature must pass its arguments in the same registers as the library's. The bodies may
/// rely on whatever the library requires of its callers.
///
/// After `exported: false;` the functions get no C names, and the caller must give them those.
macro_rules! interpose {
    (fn $($rest:tt)*) => { $crate::seal::libc::interpose::interpose!(exported: true; fn $($rest)*); };
    (exported: $exported:tt; $(fn $name:ident($($argument:ident: $type:ty),*) -> $output:ty
        $(where $pattern:pat = $condition:expr =>)? { $($body:tt)* })*) => {$(
        #[cfg_attr($exported, unsafe(no_mangle))]
        #[inline(never)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $output {
            #[unsafe(link_section = "seedbed_state")]
            static REAL: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
            // SAFETY: the caller keeps the C function's contract, which the body and the library share.
            unsafe {
                if let $crate::seal::libc::interpose::interpose!(@or $($pattern)?; true) =
                    $crate::seal::libc::interpose::interpose!(@or $($condition)?; $crate::seal::state::is_sealed())
                {
                    $($body)*
                } else {
                    // It is apart so that the body needs no frame for its sake.
                    #[inline(never)]
                    unsafe extern "C" fn pass_on($($argument: $type),*) -> $output {
                        let real = $crate::seal::libc::interpose::resolve(&REAL, concat!(stringify!($name), "\0"));
                        // SAFETY: as above.
                        unsafe { std::mem::transmute::<usize, unsafe extern "C" fn($($type),*) -> $output>(real)($($argument),*) }
                    }
                    pass_on($($argument),*)
                }
            }
        }
    )*};
    (@or ; $($default:tt)*) => { $($default)* };
    (@or $given:tt; $($default:tt)*) => { $given };
}
pub(crate) use interpose;
