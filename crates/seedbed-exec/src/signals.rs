//! The frames in which a thread's signal handlers run, as Linux builds them.

use std::mem::offset_of;

use bytemuck::{Pod, Zeroable};
use seedbed_kernel::{Delivery, Errno};

use crate::address_space::{AddressSpace, Failed};
use crate::registers::{DIRECTION_FLAG, Registers, TRAP_FLAG, Vectors};
use crate::stub::Stop;

/// The least size of a stack for handlers. A frame fits in it.
pub(crate) const STACK_MIN: u64 = 2048;
/// What a function may use below its stack pointer.
const RED_ZONE: u64 = 128;

/// `stack_t`.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct HandlerStack {
    start: u64,
    flags: i32,
    padding: i32,
    size: u64,
}

/// `struct rt_sigframe`, and the vector registers that it points to.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Frame {
    restorer: u64,
    flags_and_link: [u64; 2],
    stack: HandlerStack,
    registers: Registers,
    segments_and_trap: [u64; 5],
    vectors_address: u64,
    reserved: [u64; 8],
    mask: u64,
    info: Stop,
    rest_of_info: [u64; 14],
    vectors: Vectors,
}

// With its vectors aligned as `xsave` needs them, a frame begins where a call would have left its return address.
const _: () = assert!(offset_of!(Frame, vectors) % 16 == 8);

impl HandlerStack {
    fn holds(&self, pointer: u64) -> bool {
        pointer.wrapping_sub(self.start).wrapping_sub(1) < self.size
    }

    /// Whether only one of these addresses is on it.
    pub fn separates(&self, one: u64, other: u64) -> bool {
        self.holds(one) != self.holds(other)
    }

    fn seen_from(self, pointer: u64) -> Self {
        let flags = if self.holds(pointer) { libc::SS_ONSTACK } else { 0 };
        Self { flags: if self.size == 0 { libc::SS_DISABLE } else { flags }, padding: 0, ..self }
    }

    pub fn sigaltstack(&mut self, space: &AddressSpace, registers: &Registers) -> Result<u64, Failed> {
        let ([new_at, old_at, ..], old) = (registers.arguments(), self.seen_from(registers.rsp));
        if new_at != 0 {
            let new: Self = space.get(new_at)?;
            *self = match new.flags {
                _ if self.holds(registers.rsp) => return Err(Errno::EPERM.into()),
                libc::SS_DISABLE => Self::default(),
                0 | libc::SS_ONSTACK if new.size < STACK_MIN => return Err(Errno::ENOMEM.into()),
                0 | libc::SS_ONSTACK => new,
                ..0 => return Err(Failed::Refused("with SS_AUTODISARM")),
                _ => return Err(Errno::EINVAL.into()),
            };
        }
        if old_at != 0 {
            space.put(old_at, &old)?;
        }
        Ok(0)
    }

    /// Makes the thread whose vectors the stub holds go on in a handler.
    pub fn enter_handler(
        &self,
        space: &AddressSpace,
        registers: &mut Registers,
        (handler, delivery): (u64, &Delivery),
        info: Stop,
    ) -> Result<(), Errno> {
        let switches = delivery.flags & libc::SA_ONSTACK != 0 && self.size > 0 && !self.holds(registers.rsp);
        let top =
            if switches { self.start.wrapping_add(self.size) } else { registers.rsp.wrapping_sub(RED_ZONE) };
        let vectors_address = top.wrapping_sub(size_of::<Vectors>() as u64) & !63;
        let at = vectors_address.wrapping_sub(offset_of!(Frame, vectors) as u64);
        if self.holds(registers.rsp) && !self.holds(at) {
            return Err(Errno::EFAULT);
        }
        let frame = Frame {
            restorer: delivery.restorer,
            stack: self.seen_from(registers.rsp),
            registers: *registers,
            vectors_address,
            mask: delivery.mask_before,
            info,
            vectors: space.stub.with_saved_state(|saved| Vectors::read(saved)),
            ..Frame::zeroed()
        };
        space.put(at, &frame)?;
        space.stub.with_saved_state(|saved| Vectors::initial().write(saved));
        (registers.rsp, registers.rip, registers.rax, registers.rdi) =
            (at, handler, 0, delivery.signal as u64);
        registers.rsi = at + offset_of!(Frame, info) as u64;
        registers.rdx = at + offset_of!(Frame, flags_and_link) as u64;
        registers.flags &= !(DIRECTION_FLAG | TRAP_FLAG);
        Ok(())
    }
}

/// `rt_sigreturn`, for the thread whose vectors the stub holds. Returns the mask that it goes on with.
pub(crate) fn leave_handler(space: &AddressSpace, registers: &mut Registers) -> Result<u64, Errno> {
    let frame: Frame = space.get(registers.rsp.wrapping_sub(8))?;
    let vectors =
        if frame.vectors_address == 0 { Vectors::initial() } else { space.get(frame.vectors_address)? };
    space.stub.with_saved_state(|saved| vectors.write(saved));
    *registers = frame.registers;
    Ok(frame.mask)
}
