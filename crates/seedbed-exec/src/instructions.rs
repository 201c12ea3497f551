//! The instructions that fault because their results would depend on the machine, and their answers.

use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic};
use seedbed_host::foreign::Proxy;
use seedbed_image::traps::{ESCAPE, TRAP};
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
pub(crate) fn emulate(proxy: &Proxy, space: &AddressSpace, registers: &mut Registers) -> bool {
    let instruction = seedbed_host::foreign::outside(|| {
        let mut code = code_at(space, registers.rip);
        let faulted = decode(&code, registers.rip);
        if faulted.mnemonic() == Mnemonic::Hlt {
            debug_assert_eq!(code[faulted.len() - 1], TRAP);
            code[faulted.len() - 1] = ESCAPE;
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
        _ => return false,
    }
    registers.rip = instruction.next_ip();
    true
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
