//! Making the instructions fault whose results depend on the machine, so that the simulator can answer them.
//!
//! Only some processors can trap `cpuid`, and none the others. Each begins with the byte [`ESCAPE`] after its prefixes,
//! which is replaced with [`TRAP`]. The same bytes also occur within other instructions, and in tables that lie among the code. So
//! only known functions are changed, and each is decoded from its start.

use std::ops::Range;

use elf::endian::LittleEndian;
use elf::{ElfBytes, abi};
use gimli::{BaseAddresses, CieOrFde, EhFrame, UnwindSection};
use iced_x86::{Decoder, DecoderOptions, Mnemonic};
use memchr::memmem;

/// The byte that is replaced.
pub const ESCAPE: u8 = 0x0f;
/// `hlt`, which only a kernel may execute.
pub const TRAP: u8 = 0xf4;

const TRAPPED: [Mnemonic; 5] =
    [Mnemonic::Cpuid, Mnemonic::Xgetbv, Mnemonic::Rdrand, Mnemonic::Rdseed, Mnemonic::Rdpid];
const OPCODES: [&[u8]; 3] = [&[ESCAPE, 0xa2], &[ESCAPE, 0x01, 0xd0], &[ESCAPE, 0xc7]];

type File<'a> = ElfBytes<'a, LittleEndian>;

/// Sets the traps in a file, if it is a program or a library.
pub(crate) fn set(bytes: &mut [u8]) {
    find(bytes).into_iter().flatten().for_each(|offset| bytes[offset] = TRAP);
}

fn find(bytes: &[u8]) -> Option<Vec<usize>> {
    let file = File::minimal_parse(bytes).ok().filter(|file| file.ehdr.e_machine == abi::EM_X86_64)?;
    let functions =
        Vec::from_iter([unwindable(&file), named(&file), of_go(&file)].into_iter().flatten().flatten());
    let mut found = Vec::new();
    for segment in
        file.segments()?.iter().filter(|it| it.p_type == abi::PT_LOAD && it.p_flags & abi::PF_X != 0)
    {
        let code = file.segment_data(&segment).ok()?;
        let mut marks = Vec::from_iter(OPCODES.iter().flat_map(|opcode| memmem::find_iter(code, opcode)));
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
    trapped.filter_map(|each| (each.ip() as usize..each.next_ip() as usize).find(|&at| code[at] == ESCAPE))
}

/// The functions that the unwinder knows, which stripping leaves alone.
fn unwindable(file: &File<'_>) -> Option<Vec<Range<u64>>> {
    let header = file.section_header_by_name(".eh_frame").ok()??;
    let frames = EhFrame::new(file.section_data(&header).ok()?.0, gimli::LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(header.sh_addr);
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

/// The functions in the table of Go's runtime, as it is from Go 1.18 on.
fn of_go(file: &File<'_>) -> Option<Vec<Range<u64>>> {
    /// The table's header after its first byte, which differs between releases.
    const MAGIC: [u8; 7] = [0xff, 0xff, 0xff, 0, 0, 1, 8];
    let section = |name| file.section_header_by_name(name).ok()?;
    section(".go.buildinfo")?;
    // Another linker than Go's may merge the table into the last of these.
    let holder = [".gopclntab", ".data.rel.ro.gopclntab", ".data.rel.ro"].into_iter().find_map(section)?;
    let data = file.section_data(&holder).ok()?.0;
    let table_offset = memmem::find(data, &MAGIC)?.checked_sub(1)?;
    let table = &data[table_offset..];
    let word = |bytes: &[u8], index: usize| Some(u64::from_le_bytes(*bytes.as_chunks().0.get(index)?));
    let (count, entries) = (word(table, 1)? as usize, table.get(word(table, 8)? as usize..)?);
    // Where the header lacks the address from which the table counts, the build's id begins the code.
    let origin = word(table, 3).filter(|&address| address != 0).or_else(|| {
        let text = section(".text")?;
        Some(text.sh_addr)
    })?;
    let starts = entries.as_chunks::<4>().0.iter().step_by(2).take(count.checked_add(1)?);
    let starts =
        Vec::from_iter(starts.map(|&offset| origin.saturating_add(u32::from_le_bytes(offset).into())));
    Some(starts.windows(2).map(|pair| pair[0]..pair[1]).collect())
}
