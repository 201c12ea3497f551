//! The stub's way into the real kernel, and the numbers that it needs.

use core::arch::{asm, global_asm};

pub const MMAP: u64 = 9;
pub const MPROTECT: u64 = 10;
pub const MUNMAP: u64 = 11;
pub const RT_SIGACTION: u64 = 13;
pub const RT_SIGPROCMASK: u64 = 14;
pub const RT_SIGRETURN: u64 = 15;
pub const MREMAP: u64 = 25;
pub const MINCORE: u64 = 27;
pub const MADVISE: u64 = 28;
pub const DUP2: u64 = 33;
pub const SETITIMER: u64 = 38;
pub const GETRUSAGE: u64 = 98;
pub const GETPPID: u64 = 110;
pub const SIGALTSTACK: u64 = 131;
pub const PRCTL: u64 = 157;
pub const ARCH_PRCTL: u64 = 158;
pub const FUTEX: u64 = 202;
pub const CLOCK_GETTIME: u64 = 228;
pub const EXIT_GROUP: u64 = 231;
pub const SECCOMP: u64 = 317;
pub const CLOSE_RANGE: u64 = 436;

pub const SIGILL: u64 = 4;
pub const SIGTRAP: u64 = 5;
pub const SIGBUS: u64 = 7;
pub const SIGFPE: u64 = 8;
pub const SIGKILL: u64 = 9;
pub const SIGSEGV: u64 = 11;
pub const SIGPROF: u64 = 27;
pub const SIGSYS: u64 = 31;
pub const SIG_SETMASK: u64 = 2;
/// `SA_SIGINFO`, `SA_RESTORER` and `SA_ONSTACK`.
pub const HANDLER_FLAGS: u64 = 0x0c00_0004;

pub const PR_SET_PDEATHSIG: u64 = 1;
pub const PR_SET_NAME: u64 = 15;
pub const PR_SET_TSC: u64 = 26;
pub const PR_SET_NO_NEW_PRIVS: u64 = 38;
pub const PR_SET_THP_DISABLE: u64 = 41;
pub const PR_TSC_SIGSEGV: u64 = 2;
pub const ITIMER_PROF: u64 = 2;
pub const FUTEX_WAIT: u64 = 0;
pub const FUTEX_WAKE: u64 = 1;
pub const READ_AND_WRITE: u64 = 3;
pub const SHARED_AND_FIXED: u64 = 0x11;
pub const ESRCH: u64 = 3;
pub const EINVAL: u64 = 22;

// This is the one instruction whose calls the filter lets through.
global_asm!(
    ".globl end_handler, gate, after_gate",
    "end_handler: mov eax, {}",
    "gate: syscall",
    "after_gate: ret",
    const RT_SIGRETURN,
);

unsafe extern "C" {
    pub fn end_handler();
    pub fn after_gate();
}

pub unsafe fn call(number: u64, [a, b, c, d, e, f]: [u64; 6]) -> i64 {
    let result;
    asm!("call gate", inout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e,
        in("r9") f, out("rcx") _, out("r11") _);
    result
}

/// Makes a call, and exits with its error if it fails.
pub unsafe fn must(number: u64, arguments: [u64; 6]) -> u64 {
    match call(number, arguments) {
        error @ ..0 => exit(-error as u64),
        result => result as u64,
    }
}

pub fn exit(error: u64) -> ! {
    loop {
        // SAFETY: it takes no pointer.
        unsafe { call(EXIT_GROUP, [error, 0, 0, 0, 0, 0]) };
    }
}
