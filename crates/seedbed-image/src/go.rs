//! The functions in the table of Go's runtime, as it is from Go 1.18 on.
//!
//! The table counts from the start of Go's code, which C code may come before. The runtime has that address in its
//! `moduledata`, which begins with pointers into the table. Neither need have a section or a symbol.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::Range;

use elf::endian::LittleEndian;
use elf::{ElfBytes, abi};
use memchr::memmem;

/// The table's header after its first byte, which differs between releases.
const MAGIC: [u8; 7] = [0xff, 0xff, 0xff, 0, 0, 1, 8];
/// Words of that header: how many functions there are, and the offsets of their names and of their entries.
const COUNT: u64 = 1;
const NAMES: u64 = 4;
const ENTRIES: u64 = 8;
/// Words of `moduledata`: where the names are, and where the code ends and starts.
const NAMES_ADDRESS: u64 = 1;
const CODE_END: u64 = 21;
const CODE_START: u64 = 22;

/// A file's memory, if it were loaded where it was linked.
struct Loaded<'a> {
    segments: Vec<(u64, &'a [u8])>,
    /// The words that the loader fills in, by their addresses.
    relocated: BTreeMap<u64, u64>,
}

impl<'a> Loaded<'a> {
    fn of(file: &ElfBytes<'a, LittleEndian>) -> Option<Self> {
        let segments = file.segments()?.iter().filter(|it| it.p_type == abi::PT_LOAD);
        let segments = segments.filter_map(|it| Some((it.p_vaddr, file.segment_data(&it).ok()?))).collect();
        let mut loaded = Self { segments, relocated: BTreeMap::new() };
        let value_of = |tag| Some(file.dynamic().ok()??.iter().find(|it| it.d_tag == tag)?.d_val());
        if let (Some(address), Some(size)) = (value_of(abi::DT_RELA), value_of(abi::DT_RELASZ)) {
            let entries = loaded.from(address)?.get(..size as usize)?.as_chunks().0.as_chunks().0.iter();
            let entries = entries.map(|entry| entry.map(u64::from_le_bytes));
            let relative = entries.filter(|[_, kind, _]| *kind == u64::from(abi::R_X86_64_RELATIVE));
            loaded.relocated = relative.map(|[at, _, value]| (at, value)).collect();
        }
        Some(loaded)
    }

    fn from(&self, address: u64) -> Option<&'a [u8]> {
        let rest = |&(start, bytes): &(u64, &'a [u8])| bytes.get(address.checked_sub(start)? as usize..);
        self.segments.iter().filter_map(rest).find(|rest| !rest.is_empty())
    }

    fn word(&self, address: u64, index: u64) -> Option<u64> {
        let address = address.checked_add(8 * index)?;
        self.relocated
            .get(&address)
            .copied()
            .or_else(|| Some(u64::from_le_bytes(*self.from(address)?.first_chunk()?)))
    }

    fn addresses_of(&self, wanted: &[u8]) -> Vec<u64> {
        let within = |&(start, bytes): &(u64, &'a [u8])| {
            memmem::find_iter(bytes, wanted).map(move |offset| start.wrapping_add(offset as u64))
        };
        self.segments.iter().flat_map(within).collect()
    }

    /// The functions, if a table and its `moduledata` are at these addresses.
    fn functions(&self, table: u64, module: u64) -> Option<Vec<(Range<u64>, &'a str)>> {
        let part = |index| table.checked_add(self.word(table, index)?);
        (part(NAMES)? == self.word(module, NAMES_ADDRESS)?).then_some(())?;
        let (origin, count) = (self.word(module, CODE_START)?, self.word(table, COUNT)? as usize);
        let (names, entries) = (self.from(part(NAMES)?)?, self.from(part(ENTRIES)?)?);
        // An entry has the offsets of its function's code and record. The record has those of the code and of the name.
        let pair_at = |at: usize| {
            let bytes = u64::from_le_bytes(*entries.get(at..)?.first_chunk()?);
            Some((origin.saturating_add(bytes & u64::from(u32::MAX)), (bytes >> 32) as usize))
        };
        let name_in =
            |record| CStr::from_bytes_until_nul(names.get(pair_at(record)?.1..)?).ok()?.to_str().ok();
        let function = |index: usize| {
            let ((start, record), (end, _)) = (pair_at(8 * index)?, pair_at(8 * index + 8)?);
            Some((start..end, name_in(record).unwrap_or_default()))
        };
        (pair_at(count.checked_mul(8)?)?.0 == self.word(module, CODE_END)?).then_some(())?;
        (0..count).map(function).collect()
    }
}

/// The addresses and the name of each function, in order.
pub fn functions<'a>(file: &ElfBytes<'a, LittleEndian>) -> Option<Vec<(Range<u64>, &'a str)>> {
    let loaded = Loaded::of(file)?;
    loaded.addresses_of(&MAGIC).into_iter().find_map(|magic| {
        let table = magic.checked_sub(1)?;
        let relocated = loaded.relocated.iter().filter(|&(_, &value)| value == table).map(|(&at, _)| at);
        relocated
            .chain(loaded.addresses_of(&table.to_le_bytes()))
            .find_map(|module| loaded.functions(table, module))
    })
}
