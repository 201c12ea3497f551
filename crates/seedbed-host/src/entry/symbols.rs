//! The functions of the C library that are a system call and nothing more.
//!
//! The [trap](crate::seal::traps) would catch them too. They are defined here because a trap takes a microsecond, and
//! some kernels withhold it.

use std::ffi::c_long;

use seedbed_kernel::Sysno;

use super::{call, call_numbered};
use crate::seal::libc::interpose::interpose;
use crate::seal::memory::mmap;
use crate::seal::state::TRAPS_SYSTEM_CALLS;
use crate::seal::state::is_sealed;

/// Reports an error as the C library does.
fn with_errno(result: i64) -> i64 {
    if !(-4095..0).contains(&result) {
        return result;
    }
    // SAFETY: the location is this thread's.
    unsafe { *libc::__errno_location() = -result as i32 };
    -1
}

/// Defines each function as the call of the same name, or of the name after `=`. Unused argument registers are passed
/// along and ignored, so one signature fits all.
macro_rules! system_calls {
    ($($name:ident $(= $number:ident)?),* $(,)?) => {
        $(system_calls!(@one $name $($number)? $name);)*
    };
    (@one $name:ident $number:ident $($unused:ident)?) => {
        interpose! {
            fn $name(a: u64, b: u64, c: u64, d: u64, e: u64, f: u64) -> i64 {
                with_errno(call(Sysno::$number, [a, b, c, d, e, f]))
            }
        }
    };
}

/// The same for `mmap`, which outside an attempt must also keep clear of where nodes will live.
macro_rules! mapping_functions {
    ($($name:ident),*) => {
        interpose! {$(
            fn $name(start: u64, b: u64, c: u64, flags: u64, e: u64, f: u64) -> i64
                where true = is_sealed() || mmap::hints_at_our_room(start as usize, flags as i32) =>
            {
                match is_sealed() {
                    true => with_errno(call(Sysno::mmap, [start, b, c, flags, e, f])),
                    false => $name(0, b, c, flags, e, f),
                }
            }
        )*}
    };
}

mapping_functions!(mmap, mmap64);

system_calls! {
    clock_gettime, clock_getres, gettimeofday, time, times, getrusage, nanosleep,
    getrandom, getpid, gettid, getcpu, sched_yield,
    open, open64 = open, openat, openat64 = openat, creat, creat64 = creat,
    pread = pread64, pread64, pwrite = pwrite64, pwrite64, lseek, lseek64 = lseek, fsync, fdatasync, sync, flock,
    truncate, truncate64 = truncate, ftruncate, ftruncate64 = ftruncate,
    mkdir, mkdirat, rmdir, unlink, unlinkat, rename, renameat, renameat2, link, linkat, symlink, symlinkat,
    readlink, readlinkat, chdir, chmod, chown, lchown, access, faccessat = faccessat2, fchownat, __open_2 = open, __open64_2 = open,
    munmap, mprotect, mremap,
    statx, statfs, statfs64 = statfs, utimensat,
    read, readv, write, writev, close, dup, dup2, dup3, fcntl, fcntl64 = fcntl, ioctl, pipe, pipe2,
    poll, select, epoll_create, epoll_create1, epoll_ctl, epoll_wait, epoll_pwait,
    eventfd = eventfd2, timerfd_create, timerfd_settime, timerfd_gettime,
    socket, socketpair, bind, connect, listen, accept, accept4, shutdown,
    getsockname, getpeername, getsockopt, setsockopt, sendto, sendmsg, sendmmsg, recvfrom, recvmsg, recvmmsg,
    fork, posix_spawn = fork, posix_spawnp = fork,
}

/// Defines functions that the C library has exported only since release 2.33. Outside the seal there may be no other
/// definition to call, so they make the system call either way.
macro_rules! recent_system_calls {
    ($($name:ident = $number:ident),* $(,)?) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(a: u64, b: u64, c: u64, d: u64) -> i64 {
            // SAFETY: the function's contract is that of the call.
            unsafe { syscall(Sysno::$number.id().into(), a, b, c, d, 0, 0) }
        }
    )*};
}

recent_system_calls! {
    stat = stat, stat64 = stat, lstat = lstat, lstat64 = lstat, fstat = fstat, fstat64 = fstat,
    fstatat = newfstatat, fstatat64 = newfstatat, mknod = mknod, mknodat = mknodat,
}

/// Defines functions whose first argument is a path, and which make their calls inside the C library. Where the trap is
/// withheld they would reach real files, so they ask the kernel instead. It refuses the path, or finds nothing there.
macro_rules! unguarded_file_functions {
    ($($name:ident fails with $failure:expr),* $(,)?) => {
        interpose! {$(
            fn $name(path: u64, b: u64, c: u64) -> i64 where true = is_sealed() && !TRAPS_SYSTEM_CALLS.get() => {
                with_errno(call(Sysno::access, [path, 0, 0, 0, 0, 0]));
                $failure
            }
        )*}
    };
}

unguarded_file_functions! {
    fopen fails with 0, fopen64 fails with 0, freopen fails with 0, freopen64 fails with 0, opendir fails with 0,
    mkdtemp fails with 0, mkstemp fails with -1, mkstemp64 fails with -1, mkostemp fails with -1,
    mkostemp64 fails with -1, remove fails with -1, mkfifo fails with -1, statvfs fails with -1,
    statvfs64 fails with -1, utime fails with -1, utimes fails with -1, lutimes fails with -1,
}

interpose! {
    fn syscall(number: c_long, a: u64, b: u64, c: u64, d: u64, e: u64, f: u64) -> i64 {
        with_errno(call_numbered(number, [a, b, c, d, e, f]))
    }

    fn send(socket: u64, bytes: u64, length: u64, flags: u64) -> i64 {
        with_errno(call(Sysno::sendto, [socket, bytes, length, flags, 0, 0]))
    }

    fn recv(socket: u64, bytes: u64, length: u64, flags: u64) -> i64 {
        with_errno(call(Sysno::recvfrom, [socket, bytes, length, flags, 0, 0]))
    }

    // It returns the number of its error, and leaves `errno` alone.
    fn clock_nanosleep(clock: u64, flags: u64, time: u64, left: u64) -> i64 {
        -call(Sysno::clock_nanosleep, [clock, flags, time, left, 0, 0])
    }

    // The system call returns how many bytes it filled. The function clears the rest, and returns zero.
    fn sched_getaffinity(process: u64, room: u64, set: *mut u8) -> i64 {
        set.write_bytes(0, room as usize);
        with_errno(call(Sysno::sched_getaffinity, [process, room, set as u64, 0, 0, 0]).min(0))
    }
}
