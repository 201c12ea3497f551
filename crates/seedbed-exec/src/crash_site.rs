//! The site of a program's crash, which tells it from others in its group's id.
//!
//! The innermost function may be `fclose` or `memcpy`, and nothing says which frame is to blame. So the site is the whole
//! stack. It outlives a new build as far as the functions on the stack compile to the same length.

use elf::abi;
use gimli::{
    BaseAddresses, CfaRule, EhFrame, LittleEndian, RegisterRule, UnwindContext, UnwindSection, X86_64,
};
use seedbed_format::Digest;

use crate::images::Place;
use crate::process::Process;
use crate::registers::Registers;

/// A deeper stack has probably overflowed, at a frame that is chance.
const DEPTH_MAX: usize = 256;

/// The general registers and the instruction pointer, by their numbers in DWARF.
type Frame = [u64; 17];
const STACK: usize = X86_64::RSP.0 as usize;
const INSTRUCTION: usize = X86_64::RA.0 as usize;

/// There is none unless the stack can be followed to its end, and each frame outside the C library has a symbol.
pub(crate) fn of(process: &Process, registers: Registers) -> Option<String> {
    let Registers { numbered, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, .. } = registers;
    let mut frame: Frame =
        [&[rax, rdx, rcx, rbx, rsi, rdi, rbp, rsp][..], &numbered, &[rip]].concat().try_into().ok()?;
    let mut calls = String::new();
    for depth in 0..DEPTH_MAX {
        // A return address may already belong to the next function.
        let place = process.place(frame[INSTRUCTION].wrapping_sub(u64::from(depth > 0)))?;
        let name = place.path.rsplit('/').next()?;
        // The C library is that of whichever machine packed the image.
        if !name.starts_with("libc.so") {
            let (offset, length) =
                (place.address - place.extent.start, place.extent.end - place.extent.start);
            calls += &format!("{name} {} {offset} {length}\n", place.function?);
        }
        frame = caller(process, &place, frame)?;
        if frame[INSTRUCTION] == 0 {
            return (!calls.is_empty()).then(|| format!("{:.8}", Digest::of(calls.as_bytes())));
        }
    }
    None
}

/// The next frame outwards. Beyond the last one, the instruction pointer is 0.
fn caller(process: &Process, place: &Place, frame: Frame) -> Option<Frame> {
    let header =
        place.file.section_header_by_name(".eh_frame").ok()?.filter(|it| it.sh_type != abi::SHT_NOBITS)?;
    let table = EhFrame::new(place.file.section_data(&header).ok()?.0, LittleEndian);
    let (bases, mut context) =
        (BaseAddresses::default().set_eh_frame(header.sh_addr), Box::new(UnwindContext::new()));
    let row =
        table.unwind_info_for_address(&bases, &mut context, place.address, EhFrame::cie_from_offset).ok()?;
    let &CfaRule::RegisterAndOffset { register, offset } = row.cfa() else { return None };
    let mut outer = frame;
    let base = frame.get(usize::from(register.0))?.wrapping_add_signed(offset);
    (outer[STACK], outer[INSTRUCTION]) = (base, 0);
    for (register, rule) in row.registers() {
        let Some(value) = outer.get_mut(usize::from(register.0)) else { continue };
        match *rule {
            RegisterRule::Offset(offset) => {
                *value = process.space.get(base.wrapping_add_signed(offset)).ok()?
            }
            RegisterRule::Undefined | RegisterRule::SameValue => {}
            _ => return None,
        }
    }
    Some(outer)
}
