//! The kernel's nets under the C library hooks: inline system calls, `rdtsc`, `cpuid` and crashes.
//!
//! The handlers run synchronously, at a point that the node's own code chose, so they may do
//! whatever a hook may. They block no signal, so leaving one by a stack switch is harmless.

pub(super) mod advice;
pub(crate) mod approximations;
pub(crate) mod containment;
pub(crate) mod cpuid;
mod cycles;
pub(crate) mod fault;
pub(super) mod panics;
pub(crate) mod patch;
pub(crate) mod probe;
pub(crate) mod processor;
pub(crate) mod profile;
pub(crate) mod spins;
pub(super) mod vdso;

use std::ffi::{c_int, c_ulong, c_void};
use std::{mem, ptr};

use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RCX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP};
use seedbed_format::protocol::Guard;

use super::memory::private::FloatMode;
use super::memory::{libraries, mapped_files, shared_statics, stack_margin};
use super::state::{SEALED, TRAPS_SYSTEM_CALLS};
use super::symbols::executable;
use super::symbols::executable::Executable;
use crate::entry;
use crate::seal::interruptibility::uninterrupted;
use fault::refuse;

const PR_SET_SYSCALL_USER_DISPATCH: c_int = 59;
/// The length of the C library's signal return code, which must reach the kernel untrapped.
const RESTORER_LENGTH: usize = 16;
const SIGNAL_STACK: usize = 256 << 10;
/// A fault this close to the stack pointer is an overflow.
const STACK_SLACK: usize = 64 << 10;

type Handler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// Installs the handlers, which attempts inherit, and returns the guards that this kernel withholds.
pub(super) fn prepare() -> Vec<Guard> {
    let memory = vec![0u8; SIGNAL_STACK].leak();
    let stack = libc::stack_t { ss_sp: memory.as_mut_ptr().cast(), ss_flags: 0, ss_size: SIGNAL_STACK };
    // SAFETY: the memory is leaked.
    unsafe { libc::sigaltstack(&stack, ptr::null_mut()) };
    probe::prepare();
    // These two may suspend their thread, so they stay on its stack.
    handle(libc::SIGSYS, on_trap, 0);
    handle(libc::SIGILL, on_trap, 0);
    for signal in [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGTRAP] {
        handle(signal, on_crash, libc::SA_ONSTACK);
    }
    let withheld = set(true);
    set(false);
    TRAPS_SYSTEM_CALLS.set(!withheld.contains(&Guard::SystemCalls));
    withheld
}

/// Switches both traps on or off, and returns those that could not be. A fork switches one off.
pub(crate) fn set(on: bool) -> Vec<Guard> {
    // SAFETY: the zeroed action is only written to, and the selector is a static.
    let (system_calls, cycle_counter) = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGSYS, ptr::null(), &mut action);
        let restorer = action.sa_restorer.map_or(0, |code| code as usize);
        let [a, b, c, d] = if on { [1, restorer, RESTORER_LENGTH, SEALED.as_ptr().addr()] } else { [0; 4] };
        let counter = if on { libc::PR_TSC_SIGSEGV } else { libc::PR_TSC_ENABLE };
        (
            libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, a, b, c, d),
            libc::prctl(libc::PR_SET_TSC, counter as c_ulong),
        )
    };
    [(system_calls, Guard::SystemCalls), (cycle_counter, Guard::CycleCounter)]
        .into_iter()
        .filter_map(|(status, guard)| (status != 0).then_some(guard))
        .collect()
}

/// Installs a handler that blocks no signal.
pub(crate) fn handle(signal: c_int, handler: Handler, flags: c_int) {
    // SAFETY: a zeroed action is valid, and the handler has the signature that `SA_SIGINFO` expects.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handler as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_NODEFER | flags;
        libc::sigaction(signal, &action, ptr::null_mut());
    }
}

/// More than the frames take with which a trap's handler begins.
const ENTRY_FRAMES: usize = 1024;

/// Its first instruction touches the room for those, so that a fault there is known to be seedbed's.
#[unsafe(naked)]
unsafe extern "C" fn on_trap(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    unsafe extern "C" fn take(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
        // SAFETY: the kernel passes the signal's description and the interrupted context.
        unsafe {
            let registers = &raw mut (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs;
            stack_margin::in_trap(registers, || {
                if signal == libc::SIGSYS {
                    on_system_call(&mut *registers)
                } else {
                    on_illegal_instruction(signal, info, context)
                }
            });
        }
    }
    std::arch::naked_asm!("mov al, [rsp - {}]", "jmp {}", const ENTRY_FRAMES, sym take)
}

#[inline(never)]
unsafe fn on_system_call(registers: &mut [libc::greg_t; 23]) {
    let arguments =
        [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|r| registers[r as usize] as u64);
    // A refusal's backtrace must name the `syscall` instruction. The next may belong to another line, or to none.
    let resumption = registers[REG_RIP as usize];
    // SAFETY: it is a valid place. The write is volatile because only the unwinder reads it.
    unsafe { ptr::write_volatile(&mut registers[REG_RIP as usize], resumption - 2) };
    // SAFETY: the interrupted code prepared these arguments for this call.
    let call = || unsafe { entry::call_numbered(registers[REG_RAX as usize], arguments) };
    // SAFETY: as above.
    let call_for_library = || unsafe { entry::call_for_library(registers[REG_RAX as usize], arguments) };
    // A shared library may hold a lock that all nodes use, so only the executable's own calls are points.
    registers[REG_RAX as usize] =
        if executable::contains(resumption as usize) { call() } else { uninterrupted(call_for_library) };
    registers[REG_RIP as usize] = resumption;
}

#[inline(never)]
unsafe fn on_illegal_instruction(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes the signal's description and the interrupted context.
    unsafe {
        let registers = &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs;
        if spins::pause(registers) {
            registers[REG_RIP as usize] += spins::PAUSE.len() as i64;
        } else if !cycles::wait(registers[REG_RIP as usize] as usize) {
            on_crash(signal, info, context);
        }
    }
}

/// Carries out a reading of the cycle counter, and returns its length. Any other gives `None`.
fn emulate(instruction: [u8; 3], registers: &mut [libc::greg_t]) -> Option<i64> {
    const RDTSC: [u8; 2] = [0x0f, 0x31];
    const RDTSCP: [u8; 3] = [0x0f, 0x01, 0xf9];
    let mut set = |names: &[c_int], values: &[u32]| {
        names.iter().zip(values).for_each(|(&name, &value)| registers[name as usize] = value.into());
    };
    let cycles = || {
        let cycles = processor::cycle_counter(entry::monotonic().as_nanos() as u64);
        // The last is the number of the core.
        [cycles as u32, (cycles >> 32) as u32, 0]
    };
    if instruction == RDTSCP {
        set(&[REG_RAX, REG_RDX, REG_RCX], &cycles());
        return Some(3);
    } else if instruction.starts_with(&RDTSC) {
        set(&[REG_RAX, REG_RDX], &cycles());
    } else {
        return None;
    }
    Some(2)
}

/// Whether a `SIGBUS` tells of bad memory, or of a page of a loaded object that its file cannot give. No code can cause those.
fn is_fault_of_machine(code: c_int, address: usize) -> bool {
    let holds =
        |object: Executable| object.segments(libc::PT_LOAD).any(|(_, range)| range.contains(&address));
    matches!(code, libc::BUS_MCEERR_AR | libc::BUS_MCEERR_AO)
        || code == libc::BUS_ADRERR && (holds(Executable::locate()) || Executable::libraries().any(holds))
}

unsafe extern "C" fn on_crash(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes the signal's description and the interrupted context.
    let (info, machine) = unsafe { (&*info, &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext) };
    // SAFETY: as above.
    if signal == libc::SIGSEGV && info.si_code == libc::SI_KERNEL && unsafe { processor::take_fault(machine) }
    {
        return;
    }
    // SAFETY: as above.
    let (registers, saved) = (&mut machine.gregs, unsafe { &*machine.fpregs });
    if signal == libc::SIGSEGV && info.si_code == libc::SI_KERNEL {
        // SAFETY: the processor fetched this instruction, and the kernel reports a refusal of it.
        let instruction = unsafe { *(registers[REG_RIP as usize] as *const [u8; 3]) };
        if cycles::divert(registers[REG_RIP as usize] as usize, instruction) {
            return;
        }
        if let Some(length) = emulate(instruction, registers) {
            registers[REG_RIP as usize] += length;
            return;
        }
        // SAFETY: they are the fault's.
        if unsafe { stack_margin::repeat_trap(registers) } {
            return;
        }
    }
    // SAFETY: all these signals carry an address.
    let address = unsafe { info.si_addr() }.addr();
    if signal == libc::SIGBUS && is_fault_of_machine(info.si_code, address) {
        super::stop::unreadable();
    }
    if signal == libc::SIGSEGV && shared_statics::let_store(address) {
        return;
    }
    let is_entering_trap = registers[REG_RIP as usize] as usize == (on_trap as *const ()).addr();
    if signal == libc::SIGSEGV && stack_margin::take_fault(address, is_entering_trap) {
        return;
    }
    if signal == libc::SIGTRAP && info.si_code == libc::TRAP_TRACE && stack_margin::take_step(registers) {
        return stack_margin::close_for_node();
    }
    if signal == libc::SIGSEGV && mapped_files::let_store(address) {
        if probe::IS_PROBING.get() {
            mapped_files::CALL_STORES.update(|count| count + 1);
        } else {
            entry::exit::end_unless_store_fits(address);
        }
        return;
    }
    if matches!(signal, libc::SIGSEGV | libc::SIGBUS) && probe::IS_PROBING.get() {
        // A handler starts in the default mode, and only its return would put the node's back.
        FloatMode::of(saved).install();
        probe::give_up();
    }
    if signal == libc::SIGSEGV && address == registers[REG_RIP as usize] as usize {
        // The unwinder cannot start where there is no code, so undo the call that led there.
        // SAFETY: that call left its return address on the stack. Only the unwinder reads the registers.
        unsafe {
            let stack = registers[REG_RSP as usize];
            ptr::write_volatile(&mut registers[REG_RIP as usize], *(stack as *const i64) - 1);
            ptr::write_volatile(&mut registers[REG_RSP as usize], stack + 8);
        }
    }
    let cause = match signal {
        libc::SIGILL => "ran an illegal instruction",
        libc::SIGTRAP => "ran a breakpoint instruction",
        libc::SIGFPE => "raised an arithmetic fault",
        _ if address.abs_diff(registers[REG_RSP as usize] as usize) < STACK_SLACK => "overflowed its stack",
        _ => "touched invalid memory",
    };
    refuse(cause, || libraries::why_closed(address).unwrap_or_default())
}

#[test]
fn a_page_of_the_build_that_cannot_be_read_is_no_nodes_failure() {
    #[repr(align(4096))]
    struct Page([u8; 4096]);
    static PAGE: Page = Page([1; 4096]);
    let touch = || {
        handle(libc::SIGBUS, on_crash, 0);
        // SAFETY: nothing else uses the page. Like a bad sector, an empty file answers a touch with `SIGBUS`.
        unsafe {
            let (file, flags) =
                (libc::memfd_create(c"empty".as_ptr(), 0), libc::MAP_PRIVATE | libc::MAP_FIXED);
            let page = libc::mmap(PAGE.0.as_ptr().cast_mut().cast(), 4096, libc::PROT_READ, flags, file, 0);
            page.cast::<u8>().read_volatile().into()
        }
    };
    assert_eq!(crate::server::forks::in_fork(touch).unwrap().code(), Some(super::stop::UNREADABLE));
}
