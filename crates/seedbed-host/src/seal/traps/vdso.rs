//! Closing the vDSO, the kernel's code that reads clocks and entropy without a system call.
//!
//! The C library calls it directly from many of its functions, so no list of hooks would be complete.
//! Each of its entry points is overwritten with the system call that it stands for, which the seal traps.

use std::ffi::CStr;

use syscalls::Sysno;

const ENTRY_POINTS: [(&CStr, Sysno); 6] = [
    (c"__vdso_clock_gettime", Sysno::clock_gettime),
    (c"__vdso_clock_getres", Sysno::clock_getres),
    (c"__vdso_gettimeofday", Sysno::gettimeofday),
    (c"__vdso_time", Sysno::time),
    (c"__vdso_getcpu", Sysno::getcpu),
    (c"__vdso_getrandom", Sysno::getrandom),
];

/// Changes this process's own copy of the vDSO. Its forks inherit the change.
///
/// A kernel may have no vDSO, or keep it read-only. The C library's usual functions are hooked either way.
pub(crate) fn close() {
    // SAFETY: the name is a C string, and the flags load nothing.
    let vdso = unsafe { libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD) };
    let Some(pages) = mapping().filter(|_| !vdso.is_null()) else { return };
    // SAFETY: these are the vDSO's pages, and they stay executable.
    let protect = |access| unsafe { libc::mprotect(pages.start as _, pages.len(), access | libc::PROT_EXEC) };
    if protect(libc::PROT_READ | libc::PROT_WRITE) != 0 {
        return;
    }
    for (name, call) in ENTRY_POINTS {
        let [low, high, ..] = call.id().to_le_bytes();
        // `mov eax, CALL`, `syscall`, `ret`.
        let code = [0xb8, low, high, 0, 0, 0x0f, 0x05, 0xc3];
        // SAFETY: no thread is in the vDSO, and its functions are aligned to 16 bytes, so the code fits.
        if let Some(entry) = unsafe { libc::dlsym(vdso, name.as_ptr()).cast::<[u8; 8]>().as_mut() } {
            *entry = code;
        }
    }
    protect(libc::PROT_READ);
}

/// The vDSO's addresses. The kernel lets their protection change only as a whole.
fn mapping() -> Option<std::ops::Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let (start, end) =
        maps.lines().find(|line| line.ends_with("[vdso]"))?.split(' ').next()?.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}
