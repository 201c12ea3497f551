//! Finding, before fjall opens a database, the damage that it would not report as such.
//!
//! It sizes allocations by two counts that it has not yet checked, so one flipped bit there aborts the process
//! at every start, and no repair ever begins. This reads the file formats of the pinned versions of lsm-tree and sfa.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use twox_hash::XxHash3_128;

/// A magic number, two versions, a checksum, and the position and length of the table of contents.
const TRAILER_BYTES: usize = 4 + 2 + 16 + 8 + 8;
const CONTENTS_POSITION_AT: usize = 22;
/// A sound file has fewer than ten.
const SECTIONS_MAX: u32 = 1000;

/// A file of the database in `directory` that is missing or damaged in one of those ways, if there is one.
pub fn find_fatal_damage(directory: &Path) -> io::Result<Option<PathBuf>> {
    let trees = list(&directory.join("keyspaces"))?;
    let version = directory.join("version");
    // fjall would take the directory for a new one, and fail for ever on the files that are in its way.
    if !trees.is_empty() && !version.exists() {
        return Ok(Some(version));
    }
    for tree in trees {
        if let Some(manifest) = damaged_manifest(&tree)? {
            return Ok(Some(manifest));
        }
        for file in [list(&tree.join("tables"))?, list(&tree.join("blobs"))?].concat() {
            if section_count(&file).is_some_and(|count| count > SECTIONS_MAX) {
                return Ok(Some(file));
            }
        }
    }
    Ok(None)
}

/// A tree's `current` file gives the number and checksum of its manifest. fjall ignores the checksum.
fn damaged_manifest(tree: &Path) -> io::Result<Option<PathBuf>> {
    let current = or_empty(fs::read(tree.join("current")))?;
    let Some((number, checksum)) = current.split_first_chunk() else { return Ok(None) };
    let manifest = tree.join(format!("v{}", u64::from_le_bytes(*number)));
    let is_sound = checksum.starts_with(&XxHash3_128::oneshot(&or_empty(fs::read(&manifest))?).to_le_bytes());
    Ok((!is_sound).then_some(manifest))
}

/// `None` if the file is unfinished, which is harmless, or broken in a way that fjall will report.
fn section_count(path: &Path) -> Option<u32> {
    let file = File::open(path).ok()?;
    let (mut trailer, mut contents) = ([0; TRAILER_BYTES], [0; 8]);
    file.read_exact_at(&mut trailer, file.metadata().ok()?.len().checked_sub(TRAILER_BYTES as u64)?).ok()?;
    file.read_exact_at(&mut contents, u64::from_le_bytes(*trailer[CONTENTS_POSITION_AT..].first_chunk()?))
        .ok()?;
    let count = contents.strip_prefix(b"TOC!").filter(|_| trailer.starts_with(b"SFA!"))?;
    Some(u32::from_le_bytes(*count.first_chunk()?))
}

/// What is in `directory`, if it exists.
pub fn list(directory: &Path) -> io::Result<Vec<PathBuf>> {
    or_empty(fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()))
}

fn or_empty<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}
