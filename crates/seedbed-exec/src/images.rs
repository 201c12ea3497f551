//! The images that `seedbed-image` has linked into this build.

use std::arch::asm;
use std::ops::Range;
use std::{fmt, slice};

use elf::endian::LittleEndian;
use elf::{ElfBytes, abi};
use seedbed_format::suggest;
use seedbed_image::index::{self, Entry};
use seedbed_machine::disk::Packed;

pub(crate) type Elf<'a> = ElfBytes<'a, LittleEndian>;

/// Parses a program or a library for x86-64.
pub(crate) fn parse(bytes: &[u8]) -> Option<Elf<'_>> {
    Elf::minimal_parse(bytes).ok().filter(|file| {
        (file.ehdr.e_machine, file.ehdr.class) == (abi::EM_X86_64, elf::file::Class::ELF64)
            && [abi::ET_EXEC, abi::ET_DYN].contains(&file.ehdr.e_type)
    })
}

fn packed() -> Option<&'static [u8]> {
    let start: *const [[u8; 8]; 2];
    // SAFETY: the symbol is weak, so it is null unless it begins what the packer wrote.
    unsafe {
        asm!(".weak seedbed_images", "mov {}, [rip + seedbed_images@GOTPCREL]", out(reg) start);
        Some(slice::from_raw_parts(start.cast(), index::place(start.as_ref()?).end))
    }
}

/// Where the build's file has the bytes that are at this address.
pub(crate) fn offset_in_build(address: u64) -> u64 {
    unsafe extern "C" {
        static __ehdr_start: libc::Elf64_Ehdr;
    }
    let start = &raw const __ehdr_start;
    // SAFETY: the first segment maps both the file's header and the list of segments.
    let segments: &[libc::Elf64_Phdr] = unsafe {
        slice::from_raw_parts((start as u64 + (*start).e_phoff) as *const _, (*start).e_phnum.into())
    };
    let mut loaded = segments.iter().filter(|segment| segment.p_type == libc::PT_LOAD).peekable();
    let linked = address - start as u64 + loaded.peek().expect("a build has code").p_vaddr;
    let segment = loaded.rfind(|segment| segment.p_vaddr <= linked).expect("the images are in the build");
    linked - segment.p_vaddr + segment.p_offset
}

pub(crate) struct Image {
    pub name: &'static str,
    packed: &'static [u8],
    files: Vec<(&'static str, Entry<&'static str>)>,
}

/// An address in a file of an image.
pub(crate) struct Place {
    pub path: &'static str,
    /// As the file was linked, which is what `addr2line` takes.
    pub address: u64,
    pub function: Option<&'static str>,
    /// The addresses of that function.
    pub extent: Range<u64>,
    pub file: Elf<'static>,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.function.iter().try_for_each(|name| write!(f, "in `{name}`, "))?;
        write!(f, "at {:#x} of {}", self.address, self.path)
    }
}

impl Image {
    pub fn find(name: &str) -> Result<Self, String> {
        let packed = packed()
            .ok_or("the build has no images; call `seedbed_image::pack` in the package's build.rs")?;
        let mut all = index::decode(
            &packed[index::place(packed.as_chunks().0.first_chunk().expect("it has a header"))],
        );
        let (name, files) = all.remove_entry(name).ok_or_else(|| {
            format!("the build has no image `{name}`; {}", suggest(name, all.keys().copied()))
        })?;
        Ok(Self { name, packed, files })
    }

    pub fn entries(&self) -> impl Iterator<Item = (&'static str, Packed)> {
        self.files.iter().map(|&(path, ref entry)| match *entry {
            Entry::File(ref range, mode) => (path, Packed::File(&self.packed[range.clone()], mode)),
            Entry::Directory(mode) => (path, Packed::Directory(mode)),
            Entry::Link(target) => (path, Packed::Link(target)),
        })
    }

    /// Where a path leads from a directory, with no link in it. The packer refuses links that go in a circle.
    pub fn real_path(&self, directory: &str, path: &str) -> String {
        let start = if path.starts_with('/') { "" } else { directory };
        path.split('/').fold(start.into(), |directory: String, name| match name {
            "" | "." => directory,
            ".." => directory[..directory.rfind('/').unwrap_or(0)].into(),
            _ => {
                let path = format!("{directory}/{name}");
                match self.files.iter().find(|(own, _)| *own == path) {
                    Some((_, Entry::Link(target))) => self.real_path(&directory, target),
                    _ => path,
                }
            }
        })
    }

    pub fn files(&self) -> impl Iterator<Item = (&'static str, &'static [u8])> {
        self.entries()
            .filter_map(|(path, it)| if let Packed::File(bytes, _) = it { Some((path, bytes)) } else { None })
    }

    pub fn check_program(&self, program: &str) -> Result<(), String> {
        let (name, real) = (self.name, self.real_path(".", program));
        let (_, bytes) = self.files().find(|&(path, _)| path == real).ok_or_else(|| {
            let programs =
                self.files().filter(|(path, bytes)| !path.contains(".so") && parse(bytes).is_some());
            let programs = Vec::from_iter(programs.map(|(path, _)| path));
            format!(
                "the image `{name}` has no file {program}; {}",
                suggest(program, programs.iter().copied())
            )
        })?;
        let why = || {
            format!(
                "{program} in the image `{name}` is no x86-64 executable; start a script through its interpreter"
            )
        };
        parse(bytes).map(drop).ok_or_else(why)
    }

    /// What the packed byte at this address of the simulator is part of.
    pub fn place(&self, packed_address: u64) -> Option<Place> {
        let (path, bytes) =
            self.files().find(|(_, bytes)| bytes.as_ptr_range().contains(&(packed_address as _)))?;
        let (file, offset) = (parse(bytes)?, packed_address - bytes.as_ptr() as u64);
        let mut segments = file.segments()?.iter().filter(|segment| segment.p_type == abi::PT_LOAD);
        let segment = segments.find(|segment| offset.wrapping_sub(segment.p_offset) < segment.p_filesz)?;
        let address = offset - segment.p_offset + segment.p_vaddr;
        let mut tables = [file.symbol_table(), file.dynamic_symbol_table()].into_iter().flatten().flatten();
        let function = tables.find_map(|(symbols, names)| {
            let mut functions = symbols.iter().filter(|symbol| symbol.st_symtype() == abi::STT_FUNC);
            let symbol = functions.find(|symbol| address.wrapping_sub(symbol.st_value) < symbol.st_size)?;
            Some((
                names.get(symbol.st_name as usize).ok()?,
                symbol.st_value..symbol.st_value + symbol.st_size,
            ))
        });
        let (function, extent) = function.unzip();
        Some(Place { path, address, function, extent: extent.unwrap_or_default(), file })
    }
}
