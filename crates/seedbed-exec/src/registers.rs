//! A thread's registers, as a signal's frame holds them.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use iced_x86::Register;

/// The flag that has the processor stop after each instruction.
pub(crate) const TRAP_FLAG: u64 = 1 << 8;
pub(crate) const DIRECTION_FLAG: u64 = 1 << 10;
/// It tells only what kind of stop there was.
pub(crate) const RESUME_FLAG: u64 = 1 << 16;

/// The start of `struct sigcontext`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Registers {
    /// `r8` to `r15`.
    pub numbered: [u64; 8],
    pub rdi: u64,
    pub rsi: u64,
    pub rbp: u64,
    pub rbx: u64,
    pub rdx: u64,
    pub rax: u64,
    pub rcx: u64,
    pub rsp: u64,
    pub rip: u64,
    pub flags: u64,
}

impl Registers {
    /// Those of a system call.
    pub fn arguments(&self) -> [u64; 6] {
        let [r8, r9, r10, ..] = self.numbered;
        [self.rdi, self.rsi, self.rdx, r10, r8, r9]
    }

    /// The whole of a general register.
    pub fn named(&mut self, name: Register) -> Option<&mut u64> {
        let Self { numbered, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, .. } = self;
        let number = name.is_gpr().then(|| name.full_register().number())?;
        [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi].into_iter().chain(numbered).nth(number)
    }
}

/// The x87, SSE and AVX registers as `xsave` lays them out, without what differs between machines.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Vectors([u8; UPPER_HALVES.end]);

const X87_CONTROL: Range<usize> = 0..6;
const MXCSR: Range<usize> = 24..26;
const X87_AND_SSE: Range<usize> = 32..416;
const STATES_IN_USE: usize = 512;
const UPPER_HALVES: Range<usize> = 576..832;
const X87_AND_SSE_IN_USE: u8 = 0b11;
const AVX_IN_USE: u8 = 0b100;

impl Vectors {
    /// As a program or a signal's handler finds them.
    pub fn initial() -> Self {
        let mut vectors = Self::zeroed();
        vectors.0[..2].copy_from_slice(&0x37f_u16.to_le_bytes());
        vectors.0[MXCSR].copy_from_slice(&0x1f80_u16.to_le_bytes());
        vectors
    }

    pub fn read(saved: &[u8]) -> Self {
        let mut vectors = Self::zeroed();
        let upper = (saved[STATES_IN_USE] & AVX_IN_USE != 0).then_some(UPPER_HALVES);
        for part in [X87_CONTROL, MXCSR, X87_AND_SSE].into_iter().chain(upper) {
            vectors.0[part.clone()].copy_from_slice(&saved[part]);
        }
        vectors
    }

    pub fn write(&self, saved: &mut [u8]) {
        for part in [X87_CONTROL, MXCSR, X87_AND_SSE, UPPER_HALVES] {
            saved[part.clone()].copy_from_slice(&self.0[part]);
        }
        let avx = if self.0[UPPER_HALVES].iter().any(|&byte| byte != 0) { AVX_IN_USE } else { 0 };
        saved[STATES_IN_USE] = saved[STATES_IN_USE] & !AVX_IN_USE | X87_AND_SSE_IN_USE | avx;
    }
}
