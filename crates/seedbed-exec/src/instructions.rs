//! The instructions that fault because their results would depend on the machine, and their answers.

use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, Register};
use seedbed_host::foreign::Proxy;
use seedbed_image::traps::TRAPS;
use seedbed_kernel::Memory;

use crate::address_space::AddressSpace;
use crate::registers::Registers;

const LENGTH_MAX: usize = 15;
const ARITHMETIC_FLAGS: u64 = 0x8d5;
const CARRY_FLAG: u64 = 1;

fn code_at(space: &AddressSpace, address: u64) -> [u8; LENGTH_MAX] {
    let mut code = [0; LENGTH_MAX];
    _ = (1..=LENGTH_MAX).rfind(|&length| space.read(address, &mut code[..length]).is_ok());
    code
}

fn decode(code: &[u8], address: u64) -> Instruction {
    Decoder::with_ip(64, code, address, DecoderOptions::NONE).decode()
}

/// The instruction at an address.
pub(crate) fn at(space: &AddressSpace, address: u64) -> Instruction {
    decode(&code_at(space, address), address)
}

/// Carries out the instruction at which a thread has faulted if it is one of these, and says whether it is.
/// `pointer` is the base of `fs`.
pub(crate) fn emulate(proxy: &Proxy, space: &AddressSpace, registers: &mut Registers, pointer: u64) -> bool {
    let instruction = seedbed_host::foreign::outside(|| {
        let mut code = code_at(space, registers.rip);
        let faulted = decode(&code, registers.rip);
        if matches!(faulted.mnemonic(), Mnemonic::Hlt | Mnemonic::Cli | Mnemonic::Sti) {
            let byte = &mut code[faulted.len() - 1];
            *byte = TRAPS.iter().find(|(_, trap)| trap == byte).map_or(*byte, |(replaced, _)| *replaced);
        }
        decode(&code, registers.rip)
    });
    let halves = |value: u64| (value & u64::from(u32::MAX), value >> 32);
    match instruction.mnemonic() {
        Mnemonic::Cpuid => {
            let answer = proxy.cpuid(registers.rax as u32, registers.rcx as u32);
            [registers.rax, registers.rbx, registers.rcx, registers.rdx] = answer.map(u64::from);
        }
        Mnemonic::Xgetbv => (registers.rax, registers.rdx) = halves(proxy.saved_states()),
        Mnemonic::Rdtsc => (registers.rax, registers.rdx) = halves(proxy.cycle_counter(&mut { space })),
        Mnemonic::Rdtscp => {
            ((registers.rax, registers.rdx), registers.rcx) = (halves(proxy.cycle_counter(&mut { space })), 0)
        }
        Mnemonic::Rdpid => set_result(registers, &instruction, 0),
        Mnemonic::Rdrand | Mnemonic::Rdseed => {
            set_result(registers, &instruction, proxy.with_kernel(|_, host| host.random()));
            registers.flags = registers.flags & !ARITHMETIC_FLAGS | CARRY_FLAG;
        }
        _ if approximate(space, &instruction, *registers, pointer) => {}
        _ => return false,
    }
    registers.rip = instruction.next_ip();
    true
}

/// Does so for `rcpps` and its relatives.
fn approximate(
    space: &AddressSpace,
    instruction: &Instruction,
    mut registers: Registers,
    pointer: u64,
) -> bool {
    let mut operand = [0; 32];
    let operand = &mut operand[..instruction.memory_size().size().min(32)];
    let last = instruction.op_count().saturating_sub(1);
    let address = instruction.virtual_address(last, 0, |register, _, _| match register {
        Register::FS => Some(pointer),
        _ => Some(registers.named(register).map_or(0, |value| *value)),
    });
    let is_readable = address.is_some_and(|address| space.read(address, operand).is_ok());
    let load = |to: &mut [u8]| is_readable.then(|| to.copy_from_slice(operand)).is_some();
    // SAFETY: that is the state in the frame of the signal that has stopped the thread.
    space.stub.with_saved_state(|state| unsafe {
        seedbed_host::foreign::approximate(instruction, state.as_mut_ptr().cast(), load)
    })
}

fn set_result(registers: &mut Registers, instruction: &Instruction, value: u64) {
    let name = instruction.op0_register();
    let whole = registers.named(name).expect("the result goes to a general register");
    *whole = match name.size() {
        2 => *whole & !0xffff | value & 0xffff,
        4 => value & 0xffff_ffff,
        _ => value,
    };
}
