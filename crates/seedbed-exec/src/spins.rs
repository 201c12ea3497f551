//! Proving that a thread waits in a loop that makes no call.
//!
//! A tick of real time only prompts a look, which changes nothing that the program can see. The thread is stepped through its
//! instructions. If it comes back to the same registers, and every byte that it has stored into is as it was, then the whole
//! process is in a cycle that it can never leave by itself. It is then stopped at the least state of that cycle, which is the
//! same wherever the tick fell and however many rounds came before.
//!
//! Any other loop just runs on. So the machine's speed can decide whether an attempt finishes, but nothing in its log.

use std::collections::BTreeMap;

use iced_x86::{InstructionInfoFactory, Mnemonic, OpAccess, Register};
use seedbed_kernel::Memory;

use crate::address_space::AddressSpace;
use crate::instructions;
use crate::registers::{Registers, TRAP_FLAG, Vectors};
use crate::stub::Stop;

/// What came of a look.
pub(crate) enum Look {
    /// The thread is at the least state of a cycle.
    Spins,
    /// It may be getting somewhere.
    RunsOn,
    /// It has stopped for a reason of its own.
    Stopped(Stop),
}

/// These would show that the thread is being stepped, or make a call, or change what [`State`] lacks.
const UNSTEPPED: [Mnemonic; 13] = {
    use Mnemonic::*;
    [Pushf, Pushfq, Popf, Popfq, Iretq, Syscall, Sysenter, Int, Int1, Wrfsbase, Wrgsbase, Wrpkru, INVALID]
};

/// All that can differ within a cycle. Flags come last, since processors differ in those that they leave undefined.
type State = (u64, Vec<u8>, Vectors, Registers);

struct Stepper<'a> {
    space: &'a AddressSpace,
    registers: &'a mut Registers,
    thread_pointer: u64,
    /// Each byte that has been stored into, with what it held at first.
    stored: BTreeMap<u64, u8>,
    factory: InstructionInfoFactory,
}

/// Looks for a cycle of at most `steps_max` instructions, in the thread whose vectors the stub holds.
pub(crate) fn look(
    space: &AddressSpace,
    registers: &mut Registers,
    thread_pointer: u64,
    steps_max: u64,
) -> Look {
    let (stored, factory) = (BTreeMap::new(), InstructionInfoFactory::new());
    Stepper { space, registers, thread_pointer, stored, factory }
        .settle(steps_max)
        .err()
        .unwrap_or(Look::Spins)
}

impl Stepper<'_> {
    fn settle(&mut self, steps_max: u64) -> Result<(), Look> {
        let (first, first_vectors, mut length) = (*self.registers, self.vectors(), 0);
        while length == 0
            || *self.registers != first
            || self.vectors() != first_vectors
            || !self.stored.values().eq(&self.stored_bytes())
        {
            if length == steps_max {
                return Err(Look::RunsOn);
            }
            self.step()?;
            length += 1;
        }
        let mut least = (self.state(), 0);
        for taken in 1..=length {
            self.step()?;
            least = least.min((self.state(), taken));
        }
        (0..least.1).try_for_each(|_| self.step())
    }

    fn vectors(&self) -> Vectors {
        self.space.stub.with_saved_state(|saved| Vectors::read(saved))
    }

    fn stored_bytes(&self) -> Vec<u8> {
        self.stored.keys().map(|&at| self.space.get(at).expect("it has been read before")).collect()
    }

    fn state(&self) -> State {
        (self.registers.rip, self.stored_bytes(), self.vectors(), *self.registers)
    }

    fn step(&mut self) -> Result<(), Look> {
        self.note_stores().ok_or(Look::RunsOn)?;
        self.registers.flags |= TRAP_FLAG;
        // Linux reports a finished step before a tick, so a tick means that the instruction is still to come.
        let stop =
            std::iter::repeat_with(|| self.space.stub.resume(self.registers)).find(|stop| !stop.is_tick());
        self.registers.flags &= !TRAP_FLAG;
        let other = stop.filter(|stop| (stop.signal, stop.code) != (libc::SIGTRAP, libc::TRAP_TRACE));
        other.map_or(Ok(()), |stop| Err(Look::Stopped(stop)))
    }

    /// Notes what the next instruction may store into, unless that or any other effect of it cannot be told.
    fn note_stores(&mut self) -> Option<()> {
        let instruction = instructions::at(self.space, self.registers.rip);
        let info = self.factory.info(&instruction);
        let is_written =
            |access| !matches!(access, OpAccess::Read | OpAccess::CondRead | OpAccess::NoMemAccess);
        let mut written =
            info.used_registers().iter().filter(|used| is_written(used.access())).map(|it| it.register());
        if self.registers.flags & TRAP_FLAG != 0
            || UNSTEPPED.contains(&instruction.mnemonic())
            || instruction.encoding() == iced_x86::EncodingKind::EVEX
            || written.any(|name| name.is_segment_register() || name.is_k() || name.is_tmm())
        {
            return None;
        }
        for used in info.used_memory().iter().filter(|used| is_written(used.access())) {
            let at = used.virtual_address(0, |name, _, _| match name {
                Register::FS => Some(self.thread_pointer),
                _ if name.is_segment_register() => Some(0),
                _ => self.registers.named(name).copied(),
            })?;
            // An instruction that repeats has no size.
            let mut bytes = vec![0; Some(used.memory_size().size()).filter(|&size| size > 0)?];
            self.space.read(at, &mut bytes).ok()?;
            (at..).zip(bytes).for_each(|(at, byte)| _ = self.stored.entry(at).or_insert(byte));
        }
        // These reach beyond their operand.
        let is_far = matches!(instruction.mnemonic(), Mnemonic::Bts | Mnemonic::Btr | Mnemonic::Btc)
            && instruction.op1_register() != Register::None;
        (!is_far || info.used_memory().is_empty()).then_some(())
    }
}
