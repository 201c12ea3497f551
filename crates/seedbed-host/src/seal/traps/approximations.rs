//! `rcpps`, `rsqrtps` and their relatives, in software.
//!
//! Each maker's processors give other approximations, within a bound of 2^-12. The exact result is within it too.

use iced_x86::Mnemonic::{Rcpps, Rcpss, Rsqrtps, Rsqrtss, Vrcpps, Vrcpss, Vrsqrtps, Vrsqrtss};
use iced_x86::{Instruction, OpKind, Register};

use super::profile;
use crate::seal::memory::thread_record::Record;

/// Where a signal's frame says which kinds of state are in use, and holds the upper halves of the AVX registers.
const STATES_IN_USE: usize = 512;
const UPPER_HALVES: usize = 576;
/// The numbers of the kinds of state, of which the last is the upper halves of the AVX-512 registers.
const SSE: u32 = 1;
const AVX: u32 = 2;
const AVX512: u32 = 6;

type Lanes = [f32; 4];
/// What an instruction does to a lane, and whether it does that only to the first.
type Operation = (fn(f32) -> f32, bool);

/// What the instruction does, if it is one of these.
pub(super) fn operation(instruction: &Instruction) -> Option<Operation> {
    let operation = match instruction.mnemonic() {
        Rcpps | Rcpss | Vrcpps | Vrcpss => reciprocal,
        Rsqrtps | Rsqrtss | Vrsqrtps | Vrsqrtss => |value| reciprocal(flushed(value).sqrt()),
        _ => return None,
    };
    Some((operation, matches!(instruction.mnemonic(), Rcpss | Vrcpss | Rsqrtss | Vrsqrtss)))
}

fn reciprocal(value: f32) -> f32 {
    flushed(1.0 / flushed(value))
}

/// These instructions neither take nor give subnormal numbers.
fn flushed(value: f32) -> f32 {
    if value.is_subnormal() { 0f32.copysign(value) } else { value }
}

/// Carries out an instruction that has an [`operation`].
///
/// # Safety
/// `machine` must be the context in which it faulted, on a processor that has AVX.
pub(super) unsafe fn emulate(instruction: &Instruction, machine: &mut libc::mcontext_t) {
    let load = |to: &mut [u8]| {
        let source = instruction.op_count() - 1;
        let address =
            instruction.virtual_address(source, 0, |register, _, _| value_of(register, &machine.gregs));
        let address = address.expect("only general registers make an address") as *const u8;
        // SAFETY: an invalid address faults here, as it would have in the instruction.
        unsafe { to.as_mut_ptr().copy_from_nonoverlapping(address, to.len()) };
        true
    };
    // SAFETY: the caller's promise.
    unsafe { approximate(instruction, machine.fpregs, load) };
}

/// Carries out an instruction on the saved registers if it is one of these, and says whether it has. `load` reads its operand in
/// memory, and says whether it could.
///
/// # Safety
/// `state` must be all that a signal's frame holds of the vector registers, on a processor that has AVX.
pub unsafe fn approximate(
    instruction: &Instruction,
    state: *mut libc::_libc_fpstate,
    load: impl FnOnce(&mut [u8]) -> bool,
) -> bool {
    let Some((operation, is_scalar)) = operation(instruction) else { return false };
    let is_vex = matches!(instruction.mnemonic(), Vrcpps | Vrcpss | Vrsqrtps | Vrsqrtss);
    let is_wide = instruction.op0_register() >= Register::YMM0;
    let first = if is_wide { Register::YMM0 } else { Register::XMM0 };
    let number = |operand| instruction.op_register(operand) as usize - first as usize;
    let (source, count) = (instruction.op_count() - 1, if is_scalar { 1 } else { 4 << u32::from(is_wide) });
    // SAFETY: the caller's promise.
    unsafe {
        let halves = |number: usize| {
            [
                (&raw mut (*state)._xmm[number]).cast::<Lanes>(),
                state.byte_add(UPPER_HALVES).cast::<Lanes>().add(number),
            ]
        };
        let in_use = state.byte_add(STATES_IN_USE).cast::<u64>();
        // A processor need not store registers that are all zero.
        if is_vex && *in_use >> AVX & 1 == 0 {
            halves(0)[1].write_bytes(0, 16);
        }
        let mut inputs = [[0f32; 4]; 2];
        if instruction.op_kind(source) == OpKind::Memory {
            if !load(std::slice::from_raw_parts_mut(inputs.as_mut_ptr().cast(), count * size_of::<f32>())) {
                return false;
            }
        } else {
            inputs = halves(number(source)).map(|half| half.read());
        }
        // A scalar form keeps the other lanes of its destination, or takes those of its middle operand.
        let mut outputs = [halves(number(source - 1))[0].read(), [0.0; 4]];
        for (output, &input) in outputs.as_flattened_mut().iter_mut().zip(inputs.as_flattened()).take(count) {
            *output = operation(input);
        }
        let [lower, upper] = halves(number(0));
        lower.write(outputs[0]);
        *in_use |= 1 << SSE;
        if is_vex {
            upper.write(outputs[1]);
            *in_use |= 1 << AVX;
        }
        if is_vex && *in_use >> AVX512 & 1 == 1 {
            let offset = profile::real_cpuid(0xd, AVX512)[1] as usize;
            state.byte_add(offset).cast::<[u8; 32]>().add(number(0)).write([0; 32]);
        }
    }
    true
}

fn value_of(register: Register, registers: &[libc::greg_t]) -> Option<u64> {
    use libc::*;
    #[rustfmt::skip]
    const IN_ORDER: [c_int; 16] = [
        REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
        REG_R8, REG_R9, REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15,
    ];
    match register {
        Register::FS => Some(Record::selected().address() as u64),
        Register::ES | Register::CS | Register::SS | Register::DS | Register::GS => Some(0),
        // The sixteen of 64 bits follow those of 32.
        _ => Some(
            registers[IN_ORDER[(register as usize).checked_sub(Register::EAX as usize)? % 16] as usize]
                as u64,
        ),
    }
}
