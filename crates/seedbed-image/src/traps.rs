//! Making the instructions fault whose results depend on the machine, so that the simulator can answer them.
//!
//! Only some processors can trap `cpuid`, and none the others. The first byte of each after its prefixes is replaced, as [`TRAPS`]
//! says. The same bytes also occur within other instructions, and in tables that lie among the code. So
//! only known functions are changed, and each is decoded from its start.

use std::io;
use std::ops::Range;

use elf::endian::LittleEndian;
use elf::{ElfBytes, abi};
use gimli::{BaseAddresses, CieOrFde, EhFrame, EhFrameHdr, UnwindSection};
use iced_x86::{Decoder, DecoderOptions, Mnemonic};
use memchr::memmem;

use crate::go;

const ESCAPE: u8 = 0x0f;
/// The first bytes of AVX's short and long forms.
const VEX: [u8; 2] = [0xc5, 0xc4];
/// Each byte that is replaced, and its trap. Those are `hlt`, `cli` and `sti`, which only a kernel may execute.
pub const TRAPS: [(u8, u8); 3] = [(ESCAPE, 0xf4), (VEX[0], 0xfa), (VEX[1], 0xfb)];

const TRAPPED: [Mnemonic; 13] = {
    use Mnemonic::*;
    [Cpuid, Xgetbv, Rdrand, Rdseed, Rdpid, Rcpps, Rcpss, Rsqrtps, Rsqrtss, Vrcpps, Vrcpss, Vrsqrtps, Vrsqrtss]
};
/// The opcodes of the approximations, which follow any of those bytes.
const APPROXIMATIONS: [u8; 2] = [0x52, 0x53];
const OPCODES: [&[u8]; 3] = [&[ESCAPE, 0xa2], &[ESCAPE, 0x01, 0xd0], &[ESCAPE, 0xc7]];

type File<'a> = ElfBytes<'a, LittleEndian>;

/// Sets the traps in a file, if it is a program or a library.
///
/// # Errors
/// If it may need some, but its functions cannot be found.
pub(crate) fn set(bytes: &mut [u8]) -> io::Result<()> {
    let file = File::minimal_parse(bytes).ok().filter(|file| file.ehdr.e_machine == abi::EM_X86_64);
    let Some(file) = file.filter(|file| [abi::ET_EXEC, abi::ET_DYN].contains(&file.ehdr.e_type)) else {
        return Ok(());
    };
    let has = |section| matches!(file.section_header_by_name(section), Ok(Some(it)) if it.sh_type != abi::SHT_NOBITS);
    let of_go = go::functions(&file).map(|all| all.into_iter().map(|(extent, _)| extent).collect());
    let lacks_those_of_go = of_go.is_none() && has(".go.buildinfo") && !has(".symtab");
    let functions = Vec::from_iter([unwindable(&file), named(&file), of_go].into_iter().flatten().flatten());
    let lacks_all = functions.is_empty() && file.section_headers().is_none();
    if (lacks_those_of_go || lacks_all) && OPCODES.iter().any(|opcode| memmem::find(bytes, opcode).is_some())
    {
        return Err(io::Error::other(
            "nothing says where its functions are, so it would see the real processor; give it before it is stripped or compressed",
        ));
    }
    find(&file, &functions)
        .into_iter()
        .flatten()
        .for_each(|offset| bytes[offset] = trap_for(bytes[offset]).unwrap_or(bytes[offset]));
    Ok(())
}

fn trap_for(byte: u8) -> Option<u8> {
    TRAPS.iter().find(|(replaced, _)| *replaced == byte).map(|(_, trap)| *trap)
}

fn find(file: &File<'_>, functions: &[Range<u64>]) -> Option<Vec<usize>> {
    let mut found = Vec::new();
    for segment in
        file.segments()?.iter().filter(|it| it.p_type == abi::PT_LOAD && it.p_flags & abi::PF_X != 0)
    {
        let code = file.segment_data(&segment).ok()?;
        let mut marks = Vec::from_iter(OPCODES.iter().flat_map(|opcode| memmem::find_iter(code, opcode)));
        let approximations = memchr::memchr2_iter(APPROXIMATIONS[0], APPROXIMATIONS[1], code);
        marks.extend(approximations.filter(|&at| match code[..at] {
            [.., ESCAPE] => true,
            [.., long, short, _] => short == VEX[0] || long == VEX[1],
            _ => false,
        }));
        marks.sort();
        for function in functions.iter().filter(|function| function.start >= segment.p_vaddr) {
            let [start, end] =
                [function.start, function.end].map(|at| at.wrapping_sub(segment.p_vaddr) as usize);
            if marks.get(marks.partition_point(|&mark| mark < start)).is_some_and(|&mark| mark < end) {
                let offsets = in_function(code.get(start..end).unwrap_or_default());
                found.extend(offsets.map(|offset| segment.p_offset as usize + start + offset));
            }
        }
    }
    Some(found)
}

fn in_function(code: &[u8]) -> impl Iterator<Item = usize> {
    let instructions = Decoder::new(64, code, DecoderOptions::NONE).into_iter();
    let trapped =
        instructions.take_while(|each| !each.is_invalid()).filter(|each| TRAPPED.contains(&each.mnemonic()));
    trapped.filter_map(|each| {
        (each.ip() as usize..each.next_ip() as usize).find(|&at| trap_for(code[at]).is_some())
    })
}

/// The address of `.eh_frame`, and the bytes from there on. A file may lack its section, or the segment that points to it.
pub fn unwinding_table<'a>(file: &File<'a>) -> Option<(u64, &'a [u8])> {
    if let Ok(Some(header)) = file.section_header_by_name(".eh_frame") {
        return Some((header.sh_addr, file.section_data(&header).ok()?.0));
    }
    let index = file.segments()?.iter().find(|it| it.p_type == abi::PT_GNU_EH_FRAME)?;
    let bases = BaseAddresses::default().set_eh_frame_hdr(index.p_vaddr);
    let index =
        EhFrameHdr::new(file.segment_data(&index).ok()?, gimli::LittleEndian).parse(&bases, 8).ok()?;
    let address = index.eh_frame_ptr().direct().ok()?;
    let mut loaded = file.segments()?.iter().filter(|it| it.p_type == abi::PT_LOAD);
    let holder = loaded.find(|it| address.wrapping_sub(it.p_vaddr) < it.p_filesz)?;
    Some((address, &file.segment_data(&holder).ok()?[(address - holder.p_vaddr) as usize..]))
}

/// The functions that the unwinder knows, which stripping leaves alone.
fn unwindable(file: &File<'_>) -> Option<Vec<Range<u64>>> {
    let (address, bytes) = unwinding_table(file)?;
    let (frames, bases) =
        (EhFrame::new(bytes, gimli::LittleEndian), BaseAddresses::default().set_eh_frame(address));
    let (mut entries, mut functions) = (frames.entries(&bases), Vec::new());
    while let Ok(Some(entry)) = entries.next() {
        if let CieOrFde::Fde(function) = entry {
            functions.extend(
                function.parse(EhFrame::cie_from_offset).map(|it| it.initial_address()..it.end_address()),
            );
        }
    }
    Some(functions)
}

fn named(file: &File<'_>) -> Option<Vec<Range<u64>>> {
    let (symbols, _) = file.symbol_table().ok()?.or(file.dynamic_symbol_table().ok()?)?;
    let functions = symbols.iter().filter(|symbol| symbol.st_symtype() == abi::STT_FUNC);
    Some(functions.map(|symbol| symbol.st_value..symbol.st_value.saturating_add(symbol.st_size)).collect())
}
