//! The operating system that sealed code sees. Every call is neutralised or refused.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_long};
use std::slice;
use std::time::Duration;

use syscalls::Sysno;

use super::fault::refuse;
use super::state::{seal_state, unsealed};
use super::{heap, moment, output};

/// A system call's result, or its `errno`.
pub(crate) type Answer = Result<usize, c_int>;

/// Answers a tokio node's calls, and passes those not about its descriptors to [`call_without_descriptors`].
pub(crate) type Descriptors = unsafe fn(Sysno, &[usize; 6]) -> Answer;

/// The descriptor of `/dev/urandom`. No real one is this high.
const RANDOM: c_int = 1 << 23;
const PROCESS_ID: usize = 1000;

/// Files that libraries probe to learn about the machine, and do without.
const ABSENT: [&str; 6] = [
    "/proc/self/cgroup",
    "/sys/devices/system/cpu/",
    "/sys/kernel/mm/",
    "/etc/localtime",
    "/etc/timezone",
    "/etc/config/system",
];

seal_state! {
    /// Set while a tokio node runs.
    pub(crate) static DESCRIPTORS: Cell<Option<Descriptors>> = Cell::new(None);
}

/// Answers one system call.
///
/// # Safety
/// The arguments must be what the kernel requires, with every pointer valid.
#[inline(always)]
pub(super) unsafe fn call(number: Sysno, arguments: &[usize; 6]) -> Answer {
    let [a, b, ..] = *arguments;
    // SAFETY: the caller's promise.
    unsafe {
        if number == Sysno::clock_gettime {
            let now = read_clock(a as libc::clockid_t);
            *(b as *mut _) =
                libc::timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() };
            return Ok(0);
        }
        match DESCRIPTORS.get() {
            Some(descriptors) => descriptors(number, arguments),
            None => call_without_descriptors(number, arguments),
        }
    }
}

/// [`call`] by the kernel's number.
///
/// # Safety
/// As for [`call`].
pub(super) unsafe fn call_numbered(number: c_long, arguments: &[usize; 6]) -> Answer {
    // SAFETY: the caller's promise.
    unsafe { call(Sysno::new(number as usize).ok_or(libc::ENOSYS)?, arguments) }
}

/// Answers a call as for a native node.
///
/// # Safety
/// As for [`call`].
pub(crate) unsafe fn call_without_descriptors(number: Sysno, arguments: &[usize; 6]) -> Answer {
    // SAFETY: the caller's promise.
    unsafe { neutralise(number, arguments).unwrap_or_else(|| reject(number, arguments)) }
}

#[inline]
fn read_clock(clock: libc::clockid_t) -> Duration {
    match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_TAI => moment::calendar(),
        _ => moment::monotonic(),
    }
}

/// The bytes of a buffer that C code passed.
///
/// # Safety
/// The buffer must be valid and not otherwise in use for as long as the result is.
#[inline]
pub(crate) unsafe fn buffer<'a, T>(start: usize, length: usize) -> &'a mut [T] {
    // SAFETY: the caller's promise. An empty buffer's pointer may be null.
    if length == 0 { &mut [] } else { unsafe { slice::from_raw_parts_mut(start as _, length) } }
}

/// # Safety
/// As for [`call`].
unsafe fn path(number: Sysno, &[a, b, ..]: &[usize; 6]) -> Option<String> {
    use Sysno::*;
    let pointer = match number {
        open | creat | stat | lstat | access | mkdir | rmdir | unlink | rename | readlink | chdir => a,
        openat | openat2 | statx | newfstatat | faccessat | faccessat2 | mkdirat | unlinkat | readlinkat => b,
        _ => return None,
    };
    // SAFETY: these calls take a C string there.
    (pointer != 0).then(|| unsafe { CStr::from_ptr(pointer as _) }.to_string_lossy().into_owned())
}

/// Answers a call that has a harmless, repeatable answer.
///
/// # Safety
/// As for [`call`].
unsafe fn neutralise(number: Sysno, arguments: &[usize; 6]) -> Option<Answer> {
    use Sysno::*;
    let [a, b, c, d, ..] = *arguments;
    let descriptor = a as c_int;
    let random = |start, length| {
        // SAFETY: both callers pass the call's buffer.
        moment::fill_random(unsafe { buffer(start, length) });
        length
    };
    // SAFETY: each arm uses its arguments as the kernel would.
    let result = unsafe {
        match number {
            getrandom => random(a, b),
            read if descriptor == RANDOM => random(b, c),
            close | fcntl if descriptor == RANDOM => 0,
            time => {
                let seconds = moment::calendar().as_secs();
                (a as *mut u64).as_mut().into_iter().for_each(|place| *place = seconds);
                seconds as usize
            }
            gettimeofday => {
                let now = moment::calendar();
                let value = libc::timeval { tv_sec: now.as_secs() as _, tv_usec: now.subsec_micros().into() };
                (a as *mut libc::timeval).as_mut().into_iter().for_each(|place| *place = value);
                0
            }
            getpid | gettid | getppid | getuid | geteuid | getgid | getegid => PROCESS_ID,
            sched_getaffinity => {
                let cores = buffer::<u8>(c, b);
                cores.fill(0);
                cores[0] = 1;
                0
            }
            write if matches!(descriptor, 1 | 2) => output::print(buffer(b, c)),
            writev if matches!(descriptor, 1 | 2) => buffer::<libc::iovec>(b, c as c_int as usize)
                .iter()
                .map(|part| output::print(buffer(part.iov_base.addr(), part.iov_len)))
                .sum(),
            ioctl if matches!(descriptor, 0..=2) => return Some(Err(libc::ENOTTY)),
            fstat | newfstatat if matches!(descriptor, 0..=2) => return Some(Err(libc::EBADF)),
            // Signal handlers may be installed. No signal is ever delivered to them.
            rt_sigaction | rt_sigprocmask | sigaltstack | sched_yield => 0,
            futex
                if matches!(
                    b as c_int & libc::FUTEX_CMD_MASK,
                    libc::FUTEX_WAKE | libc::FUTEX_WAKE_BITSET
                ) =>
            {
                0
            }
            // A break that never moves makes the C library's heap grow by `mmap`, which is counted.
            brk => return Some(pass_on(number, &[0; 6])),
            mmap if d as c_int & libc::MAP_ANONYMOUS != 0 => {
                heap::charge(b);
                return Some(pass_on(number, arguments));
            }
            munmap => {
                heap::refund(b);
                return Some(pass_on(number, arguments));
            }
            madvise | mprotect => return Some(pass_on(number, arguments)),
            mremap => return Some(Err(libc::ENOMEM)),
            _ => match path(number, arguments)?.as_str() {
                "/dev/urandom" | "/dev/random" if matches!(number, open | openat) => RANDOM as usize,
                file if ABSENT.iter().any(|absent| file.starts_with(absent)) => {
                    return Some(Err(libc::ENOENT));
                }
                _ => return None,
            },
        }
    };
    Some(Ok(result))
}

/// # Safety
/// As for [`call`].
unsafe fn pass_on(number: Sysno, &[a, b, c, d, e, f]: &[usize; 6]) -> Answer {
    // SAFETY: the caller's promise.
    unsealed(|| unsafe { syscalls::syscall6(number, a, b, c, d, e, f) }).map_err(|errno| errno.into_raw())
}

/// Ends the activation with a description of what the call was for.
///
/// # Safety
/// As for [`call`].
#[cold]
unsafe fn reject(number: Sysno, arguments: &[usize; 6]) -> ! {
    use Sysno::*;
    // SAFETY: the caller's promise.
    if let Some(file) = unsafe { path(number, arguments) } {
        refuse("used a real file", || file);
    }
    let cause = match number {
        socket | socketpair => "opened a real socket",
        clone | clone3 | fork | vfork | execve | execveat => "started a thread or a process",
        futex => "blocked on a lock, channel or thread",
        nanosleep | clock_nanosleep => "slept in real time",
        exit | exit_group => "exited the process",
        kill | tkill | tgkill => "sent a signal",
        _ => refuse("made a system call that is not simulated", || number.name().into()),
    };
    refuse(cause, String::new)
}
