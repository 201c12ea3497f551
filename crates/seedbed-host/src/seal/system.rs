//! The operating system that sealed code sees. Every call is neutralised or refused.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_long};
use std::time::Duration;

use syscalls::Sysno;

use super::buffers::{fill_padded, readable, writable};
use super::fault::refuse;
use super::state::unsealed;
use super::{current, heap, output, startup};

/// A system call's result, or its `errno`.
pub(crate) type Answer = Result<usize, c_int>;

/// Answers a tokio node's calls, and passes those not about its descriptors to [`call_without_descriptors`].
pub(crate) type Handler = unsafe fn(Sysno, &[usize; 6]) -> Answer;

/// The descriptor of `/dev/urandom`. No real one is this high.
const RANDOM: c_int = 1 << 23;
/// The id of the user, of the group and of the parent process.
const OWNER_ID: usize = 1000;
const PR_GET_AUXV: c_int = 0x4155_5856;
/// The unit in which `times` counts.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// Files that libraries probe to learn about the machine, and do without.
const ABSENT: [&str; 7] = [
    "/proc/self/cgroup",
    "/sys/devices/system/cpu/",
    "/sys/devices/system/clocksource/",
    "/sys/kernel/mm/",
    "/etc/localtime",
    "/etc/timezone",
    "/etc/config/system",
];

thread_local! {
    /// A tokio node sets this when it boots. Every boot has its own thread-locals, so nobody else sees it.
    pub(crate) static DESCRIPTOR_CALLS: Cell<Option<Handler>> = const { Cell::new(None) };
}

/// Answers one system call.
///
/// # Safety
/// The arguments must be what the kernel requires, with every pointer valid.
pub(super) unsafe fn call(number: Sysno, arguments: &[usize; 6]) -> Answer {
    let [a, b, ..] = *arguments;
    // SAFETY: the caller's promise.
    unsafe {
        if number == Sysno::clock_gettime {
            *(b as *mut _) = timespec(read_clock(a as libc::clockid_t));
            return Ok(0);
        }
        match DESCRIPTOR_CALLS.get() {
            Some(handler) => handler(number, arguments),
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
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_REALTIME_ALARM | libc::CLOCK_TAI => {
            current::calendar()
        }
        _ => current::monotonic(),
    }
}

fn timespec(time: Duration) -> libc::timespec {
    libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() }
}

/// Stores one of a call's results, unless the caller passed a null pointer for it.
///
/// # Safety
/// `place` must be null, or have room for a `T`.
unsafe fn store<T>(place: usize, value: T) {
    if place != 0 {
        // SAFETY: the caller's promise.
        unsafe { (place as *mut T).write_unaligned(value) };
    }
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
    let random = |start: usize, length| {
        // SAFETY: both callers pass the call's buffer.
        current::fill_random(unsafe { writable(start as _, length) });
        length
    };
    // SAFETY: each arm uses its arguments as the kernel would.
    let result = unsafe {
        match number {
            getrandom => random(a, b),
            read if descriptor == RANDOM => random(b, c),
            close | fcntl if descriptor == RANDOM => 0,
            time => {
                let seconds = current::calendar().as_secs();
                store(a, seconds);
                seconds as usize
            }
            gettimeofday => {
                let now = current::calendar();
                store(a, libc::timeval { tv_sec: now.as_secs() as _, tv_usec: now.subsec_micros().into() });
                // The time zone is UTC.
                store(b, [0 as c_int; 2]);
                0
            }
            clock_getres => {
                store(b, timespec(Duration::from_nanos(1)));
                0
            }
            // Computing takes no virtual time, so nothing has been used.
            getrusage => {
                store(b, std::mem::zeroed::<libc::rusage>());
                0
            }
            times => {
                store(a, std::mem::zeroed::<libc::tms>());
                (current::monotonic().as_millis() / CLOCK_TICK.as_millis()) as usize
            }
            getpid | gettid => current::process_id(),
            getppid | getuid | geteuid | getgid | getegid => OWNER_ID,
            getcpu => {
                store(a, 0u32);
                store(b, 0u32);
                0
            }
            sched_getaffinity => {
                fill_padded(writable(c as _, b), &[1]);
                0
            }
            prctl if a as c_int == PR_GET_AUXV => {
                let vector = startup::auxiliary_vector();
                fill_padded(writable(b as _, c), readable(vector.as_ptr().cast(), size_of_val(&vector)));
                size_of_val(&vector)
            }
            write if matches!(descriptor, 1 | 2) => output::print(readable(b as _, c)),
            writev if matches!(descriptor, 1 | 2) => readable(b as *const libc::iovec, c as c_int as usize)
                .iter()
                .map(|part| output::print(readable(part.iov_base.cast(), part.iov_len)))
                .sum(),
            ioctl if matches!(descriptor, 0..=2) => return Some(Err(libc::ENOTTY)),
            fstat | newfstatat if matches!(descriptor, 0..=2) => return Some(Err(libc::EBADF)),
            // Signal handlers may be installed. No signal is ever delivered to them, and whoever asks for the
            // setting before finds the default: no handler, nothing blocked and no stack.
            rt_sigaction => {
                store(c, [0usize; 4]);
                0
            }
            rt_sigprocmask => {
                store(c, 0u64);
                0
            }
            sigaltstack => {
                store(
                    b,
                    libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 },
                );
                0
            }
            sched_yield => 0,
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
                file if startup::IN_CONSTRUCTORS.get()
                    || ABSENT.iter().any(|absent| file.starts_with(absent)) =>
                {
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
