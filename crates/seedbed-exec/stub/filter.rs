//! The seccomp filter that stops the program at each of its system calls.
//!
//! A call reaches the real kernel only from the stub's own instruction, and only if it is in [`ALLOWED`]. None of those
//! opens, reads or writes a file or a socket, so neither can a program that jumps into the stub.

use crate::linux::*;

const ALLOWED: [u64; 11] = [
    FUTEX,
    RT_SIGRETURN,
    ARCH_PRCTL,
    MMAP,
    MPROTECT,
    MUNMAP,
    MREMAP,
    MADVISE,
    MINCORE,
    GETRUSAGE,
    EXIT_GROUP,
];

/// `struct sock_filter`: an operation, how many steps to skip if a test holds and if it does not, and an operand.
#[derive(Clone, Copy)]
#[repr(C)]
struct Step(u16, u8, u8, u32);

const LOAD: u16 = 0x20;
const IS_EQUAL: u16 = 0x15;
const TRAP: Step = Step(6, 0, 0, 0x0003_0000);
const ALLOW: Step = Step(6, 0, 0, 0x7fff_0000);
/// The offsets in `struct seccomp_data`.
const NUMBER: u32 = 0;
const ARCHITECTURE: u32 = 4;
const ADDRESS: u32 = 8;
const X86_64: u32 = 0xc000_003e;
const SET_MODE_FILTER: u64 = 1;
/// Without it, older kernels slow a filtered process down to guard it against speculation.
const SPEC_ALLOW: u64 = 4;

#[repr(C)]
struct Filter {
    demands: [[Step; 3]; 3],
    load_number: Step,
    calls: [[Step; 2]; ALLOWED.len()],
    otherwise: Step,
}

pub unsafe fn install() {
    let demands = [(ADDRESS, after_gate as *const () as u32), (ADDRESS + 4, 0), (ARCHITECTURE, X86_64)];
    let filter = Filter {
        demands: demands.map(|(field, value)| [Step(LOAD, 0, 0, field), Step(IS_EQUAL, 1, 0, value), TRAP]),
        load_number: Step(LOAD, 0, 0, NUMBER),
        calls: ALLOWED.map(|number| [Step(IS_EQUAL, 0, 1, number as u32), ALLOW]),
        otherwise: TRAP,
    };
    let program = [(size_of::<Filter>() / size_of::<Step>()) as u64, &raw const filter as u64];
    must(PRCTL, [PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0, 0]);
    must(SECCOMP, [SET_MODE_FILTER, SPEC_ALLOW, program.as_ptr() as u64, 0, 0, 0]);
}
