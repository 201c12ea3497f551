//! The loader and the shared libraries of a program, as that loader finds them on this machine. None of their code is run.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use elf::endian::AnyEndian;
use elf::file::Class;
use elf::{ElfStream, abi, to_str};

use crate::error::Error;
use crate::index::LIBRARIES;
use crate::tree::Files;

/// The loader for a library, which names none.
const USUAL_LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

fn open(path: &Path) -> Result<Option<ElfStream<AnyEndian, File>>, Error> {
    Ok(ElfStream::open_stream(File::open(path).map_err(Error::at(path))?).ok())
}

fn other_processor(file: &ElfStream<AnyEndian, File>) -> Option<&'static str> {
    match (file.ehdr.e_machine, file.ehdr.class) {
        (abi::EM_X86_64, Class::ELF64) => None,
        (abi::EM_X86_64, Class::ELF32) => Some("x32"),
        (other, _) => to_str::e_machine_to_human_str(other).or(Some("another processor")),
    }
}

pub(crate) fn check_processor(path: &Path) -> Result<(), Error> {
    let other = open(path)?.as_ref().and_then(other_processor);
    other.map_or(Ok(()), |other| Err(Error::OtherProcessor(path.into(), other.into())))
}

/// What the file at `path` needs, each with its place in an image. Most files need nothing.
pub(crate) fn of(path: &Path) -> Result<Vec<(String, PathBuf)>, Error> {
    let Some(mut file) = open(path)?.filter(|file| other_processor(file).is_none()) else {
        return Ok(Vec::new());
    };
    let own_loader = file.segments().iter().find(|segment| segment.p_type == abi::PT_INTERP).map(|segment| {
        let mut name = vec![0; segment.p_filesz.min(4096) as usize];
        File::open(path)?.read_exact_at(&mut name, segment.p_offset)?;
        Ok(String::from_utf8_lossy(&name).trim_end_matches('\0').to_owned())
    });
    let own_loader = own_loader.transpose().map_err(Error::at(path))?;
    let mut entries = file.dynamic().ok().flatten().into_iter().flatten();
    if own_loader.is_none() && !entries.any(|entry| entry.d_tag == abi::DT_NEEDED) {
        return Ok(Vec::new());
    }
    let loader = own_loader.as_deref().unwrap_or(USUAL_LOADER);
    let missing = |name: &str| Error::MissingLibrary(path.into(), name.into());
    // A program's `$ORIGIN` is where its file is, and a library's where it was found. The loader would search for a name
    // that has no slash.
    let exact = if own_loader.is_some() { path.canonicalize() } else { std::path::absolute(path) };
    let exact = exact.map_err(Error::at(path))?;
    let listing = Command::new(loader).arg("--list").arg(exact).env_remove("LD_PRELOAD").output();
    let listing = listing.map_err(|_| missing(loader))?;
    if !listing.status.success() {
        let complaint = String::from_utf8_lossy(&listing.stderr);
        let why = format!("its loader says: {}", complaint.lines().next().unwrap_or("nothing, but fails"));
        return Err(Error::Io(path.into(), io::Error::other(why)));
    }
    let mut needed = Vec::from_iter(own_loader.map(|loader| (loader.clone(), loader.into())));
    // A line is `NAME => PATH (ADDRESS)`, or `PATH (ADDRESS)` for a library that is linked by its path.
    for line in String::from_utf8_lossy(&listing.stdout).lines() {
        let Some((library, _)) = line.trim().rsplit_once(" (") else { continue };
        let (name, source) = library.split_once(" => ").unwrap_or((library, library));
        if source.contains('/') {
            let place = Path::new(LIBRARIES).join(name);
            needed.push((place.to_string_lossy().into(), source.into()));
        }
    }
    Ok(needed)
}

/// The library that glibc opens by itself for `pthread_exit`, `pthread_cancel` and `backtrace`, if the image has glibc.
pub(crate) fn unwinder_for(files: &Files) -> Option<(String, PathBuf)> {
    const NAME: &str = "libgcc_s.so.1";
    let source = files.get(&format!("{LIBRARIES}/libc.so.6"))?.with_file_name(NAME);
    source.is_file().then(|| (format!("{LIBRARIES}/{NAME}"), source))
}
