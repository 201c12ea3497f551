//! Following a thread's stack outwards.

use std::collections::BTreeMap;

use gimli::{
    BaseAddresses, CfaRule, EhFrame, LittleEndian, RegisterRule, UnwindContext, UnwindSection, X86_64,
};
use seedbed_format::Digest;
use seedbed_image::traps::unwinding_table;

use crate::images::Place;
use crate::process::Process;
use crate::registers::Registers;

/// A deeper stack has probably overflowed, at a frame that is chance.
const DEPTH_MAX: usize = 256;

/// The general registers and the instruction pointer, by their numbers in DWARF.
type Frame = [u64; 17];
const STACK: usize = X86_64::RSP.0 as usize;
const INSTRUCTION: usize = X86_64::RA.0 as usize;

/// The functions through which a static program asks its C library to end it.
const WAYS_OUT: [&str; 6] = ["exit", "Exit", "run_exit_handlers", "quick_exit", "abort", "raise"];

const SCRIPTS: [&str; 6] = [".py", ".js", ".mjs", ".cjs", ".rb", ".lua"];
const LIBRARIES: [&str; 3] = ["/lib/python", "/lib/ruby", "/node_modules/"];

/// Where each frame is, from the innermost. The last is `None` if the stack cannot be followed to its end.
pub(crate) fn places(process: &Process, registers: Registers) -> impl Iterator<Item = Option<Place>> {
    frames(process, registers).map(|(_, place)| place)
}

/// Whether the stack is seen to lead past the call that pushed this return address at this place, without returning through it.
pub(crate) fn has_jumped_out(process: &Process, registers: Registers, (at, returns_to): (u64, u64)) -> bool {
    let beyond = frames(process, registers).filter_map(|(frame, _)| frame).find(|frame| frame[STACK] > at);
    beyond.is_some_and(|frame| (frame[STACK], frame[INSTRUCTION]) != (at + 8, returns_to))
}

fn frames(process: &Process, registers: Registers) -> impl Iterator<Item = (Option<Frame>, Option<Place>)> {
    let Registers {
        numbered: [r8, r9, r10, r11, r12, r13, r14, r15],
        rdi,
        rsi,
        rbp,
        rbx,
        rdx,
        rax,
        rcx,
        rsp,
        rip,
        ..
    } = registers;
    let mut next =
        Some(Some([rax, rdx, rcx, rbx, rsi, rdi, rbp, rsp, r8, r9, r10, r11, r12, r13, r14, r15, rip]));
    (0..).map_while(move |depth| {
        let frame: Option<Frame> = next.take()?.filter(|_| depth < DEPTH_MAX);
        let place = frame.and_then(|frame| {
            // A return address may already belong to the next function.
            let place = process.place(frame[INSTRUCTION].wrapping_sub(u64::from(depth > 0)))?;
            next = Some(caller(process, &place, frame))
                .filter(|outer| outer.is_none_or(|it| it[INSTRUCTION] != 0));
            Some(place)
        });
        Some((frame, place))
    })
}

pub(crate) fn is_in_c_library(place: &Place) -> bool {
    place.path.rsplit('/').next().is_some_and(|name| name.starts_with("libc.so"))
}

/// Where the program has called its C library, or else where the thread is.
pub(crate) fn describe_caller(process: &Process, registers: Registers) -> String {
    let is_way_out = |name: &str| WAYS_OUT.contains(&name.trim_start_matches('_'));
    let mut places = places(process, registers).flatten();
    let own = places.find(|place| !is_in_c_library(place) && !place.function.is_some_and(is_way_out));
    own.map_or_else(|| process.describe(registers.rip), |place| place.to_string())
}

/// The site of a crash, which tells it from others in its group's id.
///
/// The innermost function may be `fclose` or `memcpy`, and nothing says which frame is to blame. So the site is the whole
/// stack. It outlives a new build as far as the functions on the stack compile to the same length.
///
/// There is none unless the stack can be followed to its end, and each frame outside the C library has a symbol.
pub(crate) fn site(process: &Process, registers: Registers) -> Option<String> {
    let mut calls = String::new();
    for place in places(process, registers) {
        let place = place?;
        // The C library is that of whichever machine packed the image.
        if !is_in_c_library(&place) {
            let (offset, length) =
                (place.address - place.extent.start, place.extent.end - place.extent.start);
            calls += &format!("{} {} {offset} {length}\n", place.path.rsplit('/').next()?, place.function?);
        }
    }
    (!calls.is_empty()).then(|| format!("{:.8}", Digest::of(calls.as_bytes())))
}

/// The read-only data of each file that has a frame on the stack, apart from the C library, and the scripts of the image
/// that are no part of an interpreter's library.
pub(crate) fn constants(process: &Process, registers: Registers) -> Vec<&'static [u8]> {
    let own = places(process, registers).flatten().filter(|place| !is_in_c_library(place));
    let files = BTreeMap::from_iter(own.map(|place| (place.path, place.file)));
    let data = files
        .values()
        .map(|file| Some(file.section_data(&file.section_header_by_name(".rodata").ok()??).ok()?.0));
    let is_script = |path: &str| {
        SCRIPTS.iter().any(|ending| path.ends_with(ending))
            && !LIBRARIES.iter().any(|part| path.contains(part))
    };
    let scripts = process.image.files().filter(|(path, _)| is_script(path)).map(|(_, bytes)| bytes);
    data.flatten().chain(scripts).collect()
}

/// The next frame outwards. Beyond the last one, the instruction pointer is 0.
fn caller(process: &Process, place: &Place, frame: Frame) -> Option<Frame> {
    let (address, bytes) = unwinding_table(&place.file)?;
    let table = EhFrame::new(bytes, LittleEndian);
    let (bases, mut context) =
        (BaseAddresses::default().set_eh_frame(address), Box::new(UnwindContext::new()));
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
