//! The only real thread of a node's process. It stops the program at every system call, fault and tick, and lets the
//! simulator decide what happens next.
//!
//! It decides nothing itself. Its handler runs on a stack in the mailbox, so the simulator finds the program's registers
//! there, and the program's own memory shows no trace of a stop.

#![no_std]
#![no_main]
#![allow(unsafe_op_in_unsafe_fn)]

mod filter;
mod linux;
#[path = "../src/mailbox.rs"]
mod mailbox;
mod vdso;

use core::arch::{asm, global_asm};

use linux::*;
use mailbox::{IMAGES_DESCRIPTOR, Mailbox, SIMULATORS_TURN, STACK_SIZE, STORE, STUBS_TURN};

const MAILBOX: *mut Mailbox = mailbox::ADDRESS as _;
/// The program is stopped after each such stretch of processor time, so that the simulator can see what it does.
const TICK_MICROS: u64 = 4000;

global_asm!(".globl _start", "_start:", "mov rdi, [rsp + 8]", "call {}", sym start);

/// `name` ends in the descriptor of the mailbox, and has no other digits.
unsafe extern "C" fn start(mut name: *const u8) -> ! {
    let mut descriptor = 0;
    while *name != 0 {
        if (*name).is_ascii_digit() {
            descriptor = descriptor * 10 + u64::from(*name - b'0');
        }
        name = name.add(1);
    }
    must(
        MMAP,
        [mailbox::ADDRESS, size_of::<Mailbox>() as u64, READ_AND_WRITE, SHARED_AND_FIXED, descriptor, 0],
    );
    must(PRCTL, [PR_SET_PDEATHSIG, SIGKILL, 0, 0, 0, 0]);
    if must(GETPPID, [0; 6]) != (*MAILBOX).parent {
        exit(ESRCH);
    }
    must(DUP2, [(*MAILBOX).images, IMAGES_DESCRIPTOR, 0, 0, 0, 0]);
    must(CLOSE_RANGE, [IMAGES_DESCRIPTOR + 1, u32::MAX.into(), 0, 0, 0, 0]);
    must(PRCTL, [PR_SET_NAME, c"seedbed-node".as_ptr() as u64, 0, 0, 0, 0]);
    must(PRCTL, [PR_SET_TSC, PR_TSC_SIGSEGV, 0, 0, 0, 0]);
    must(PRCTL, [PR_SET_THP_DISABLE, 1, 0, 0, 0, 0]);

    let stack = [&raw const (*MAILBOX).stack as u64, 0, STACK_SIZE as u64];
    must(SIGALTSTACK, [stack.as_ptr() as u64, 0, 0, 0, 0, 0]);
    let action = [stop as *const () as u64, HANDLER_FLAGS, end_handler as *const () as u64, u64::MAX];
    for signal in [SIGILL, SIGTRAP, SIGBUS, SIGFPE, SIGSEGV, SIGPROF, SIGSYS] {
        must(RT_SIGACTION, [signal, action.as_ptr() as u64, 0, 8, 0, 0]);
    }
    must(RT_SIGPROCMASK, [SIG_SETMASK, [0u64].as_ptr() as u64, 0, 8, 0, 0]);
    must(SETITIMER, [ITIMER_PROF, [0, TICK_MICROS, 0, TICK_MICROS].as_ptr() as u64, 0, 0, 0, 0]);
    filter::install();
    // At this first stop the simulator loads the program, and replaces every register.
    asm!("ud2", options(noreturn))
}

unsafe extern "C" fn stop(_: i32, info: u64, context: u64) {
    ((*MAILBOX).info, (*MAILBOX).context) = (info, context);
    let turn = &(*MAILBOX).turn;
    loop {
        make_copies();
        if mailbox::give_turn(turn, SIMULATORS_TURN) {
            call(FUTEX, [turn.as_ptr() as u64, FUTEX_WAKE, 1, 0, 0, 0]);
        }
        mailbox::await_turn(turn, STUBS_TURN, |seen| {
            call(FUTEX, [turn.as_ptr() as u64, FUTEX_WAIT, seen.into(), 0, 0, 0]);
        });
        follow_orders();
        if (*MAILBOX).resumes != 0 {
            return;
        }
    }
}

unsafe fn make_copies() {
    for index in 0..mailbox::COPIES {
        if let Some(bytes) = ((*MAILBOX).copied[index] as *const [u8; mailbox::COPY_SIZE]).as_ref() {
            (*MAILBOX).copies[index] = *bytes;
        }
    }
}

unsafe fn follow_orders() {
    let mut order = (&raw const (*MAILBOX).orders).cast::<u64>();
    let end = order.add((*MAILBOX).ordered as usize);
    while order < end {
        if *order == STORE {
            let (to, length) = (*order.add(1), *order.add(2) as usize);
            asm!("rep movsb", inout("rdi") to => _, inout("rsi") order.add(3) => _, inout("rcx") length => _);
            order = order.add(3 + length.div_ceil(8));
        } else {
            if let error @ -4095..0 = call(*order, *order.add(1).cast()) {
                (*MAILBOX).failure = [*order, -error as u64];
            }
            order = order.add(7);
        }
    }
    (*MAILBOX).ordered = 0;
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    exit(EINVAL)
}
