//! Which files make up one of a database's trees. This reads the file formats of the pinned versions of lsm-tree and sfa.
//!
//! A tree's `current` file gives the number and checksum of its manifest, and that gives the checksum of each table and
//! each file of large values. fjall ignores them all.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use twox_hash::XxHash3_128;

use super::listing::{list, or_empty};

pub type Checksum = [u8; 16];

/// The directories of the trees of the database in `directory`. fjall ignores files among them.
pub fn trees(directory: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(list(&directory.join("keyspaces"))?.into_iter().filter(|path| !path.is_file()).collect())
}

/// A file that is never changed once it has been written.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SealedFile {
    pub path: PathBuf,
    checksum: Checksum,
}

impl SealedFile {
    pub fn is_sound(&self) -> io::Result<bool> {
        Ok(checksum_of(&self.path)? == self.checksum)
    }
}

pub struct Manifest {
    number: u64,
    pub file: SealedFile,
}

/// What a manifest lists.
#[derive(Default)]
pub struct Contents {
    pub tables: Vec<SealedFile>,
    pub blobs: Vec<SealedFile>,
}

impl Contents {
    pub fn files(&self) -> impl Iterator<Item = &SealedFile> {
        self.tables.iter().chain(&self.blobs)
    }
}

impl Manifest {
    /// `None` if the creation of `tree` was cut short.
    pub fn current(tree: &Path) -> io::Result<Option<Manifest>> {
        let current = or_empty(fs::read(tree.join("current")))?;
        Ok(current.split_first_chunk().map(|(number, rest)| {
            let (number, checksum) =
                (u64::from_le_bytes(*number), rest.first_chunk().copied().unwrap_or_default());
            Manifest { number, file: SealedFile { path: tree.join(format!("v{number}")), checksum } }
        }))
    }

    /// Reads a sound manifest. Its tables are in runs, and the runs in levels.
    pub fn contents(&self) -> io::Result<Contents> {
        let (path, mut contents) = (&self.file.path, Contents::default());
        let archive = sfa::Reader::new(path).map_err(io::Error::other)?;
        let section = |name| archive.toc().section(name).ok_or(io::ErrorKind::InvalidData)?.buf_reader(path);
        let reader = &mut section(b"tables")?;
        for _level in 0..u8::from_le_bytes(next(reader)?) {
            for _run in 0..u8::from_le_bytes(next(reader)?) {
                for _table in 0..u32::from_le_bytes(next(reader)?) {
                    contents.tables.push(self.next_file(reader, "tables")?);
                    let _sequence_number = next::<8>(reader)?;
                }
            }
        }
        let reader = &mut section(b"blob_files")?;
        for _file in 0..u32::from_le_bytes(next(reader)?) {
            contents.blobs.push(self.next_file(reader, "blobs")?);
        }
        Ok(contents)
    }

    fn next_file(&self, reader: &mut impl Read, directory: &str) -> io::Result<SealedFile> {
        let (id, _kind, checksum) = (u64::from_le_bytes(next(reader)?), next::<1>(reader)?, next(reader)?);
        Ok(SealedFile { path: self.beside(directory).join(id.to_string()), checksum })
    }

    fn beside(&self, name: &str) -> PathBuf {
        self.file.path.with_file_name(name)
    }

    /// Makes the tree use the manifest before this unsound one, if that loses no row, and returns whether it did. The
    /// journals hold every write from the sequence number `journaled_from` on.
    ///
    /// If a sync fails just after `current` was renamed, lsm-tree goes on with the earlier manifest, and its next thread
    /// writes this one's number again, in place. That may be cut short, and `current` keeps the first one's checksum.
    pub fn step_back(&self, journaled_from: u64) -> io::Result<bool> {
        let Some(number) = self.number.checked_sub(1) else { return Ok(false) };
        let path = self.beside(&format!("v{number}"));
        let earlier = Manifest { number, file: SealedFile { checksum: checksum_of(&path)?, path } };
        if has_absurd_sections(&earlier.file.path) {
            return Ok(false);
        }
        let Ok(contents) = earlier.contents() else { return Ok(false) };
        for file in contents.files() {
            if !file.is_sound()? {
                return Ok(false);
            }
        }
        let mut needed_from = 0;
        let (listed, later): (Vec<_>, Vec<_>) = list(&self.beside("tables"))?
            .into_iter()
            .partition(|path| contents.files().any(|it| it.path == *path));
        for path in listed {
            needed_from =
                needed_from.max(open_table(path).map_err(io::Error::other)?.get_highest_seqno() + 1);
        }
        // A table that does not open was never finished, so no manifest has listed it.
        for table in later.into_iter().filter_map(|path| open_table(path).ok()) {
            if table
                .iter()
                .any(|row| !row.is_ok_and(|row| !(needed_from..journaled_from).contains(&row.key.seqno)))
            {
                return Ok(false);
            }
        }
        // Writing it in place takes no room, and one sector is never torn.
        let current = File::options().write(true).open(self.beside("current"))?;
        current.write_all_at(&[&number.to_le_bytes()[..], &earlier.file.checksum].concat(), 0)?;
        current.sync_all().map(|()| true)
    }
}

fn open_table(path: PathBuf) -> lsm_tree::Result<lsm_tree::Table> {
    let (unused, no_cache) = (lsm_tree::Checksum::from_raw(0), lsm_tree::Cache::with_capacity_bytes(0));
    lsm_tree::Table::recover(path, unused, 0, 0, no_cache.into(), None, false, false)
}

fn next<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

/// A missing file counts as an empty one.
pub fn checksum_of(path: &Path) -> io::Result<Checksum> {
    let (mut hasher, mut buffer) = (XxHash3_128::new(), vec![0; 1 << 16]);
    if let Some(mut file) = or_empty(File::open(path).map(Some))? {
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.write(&buffer[..length]);
        }
    }
    Ok(hasher.finish_128().to_le_bytes())
}

/// Whether a file claims so many sections that reading it could exhaust the memory.
pub fn has_absurd_sections(path: &Path) -> bool {
    /// A sound file has fewer than ten.
    const SECTIONS_MAX: u32 = 1000;
    section_count(path).is_some_and(|count| count > SECTIONS_MAX)
}

/// `None` if the file is unfinished, which is harmless, or broken in a way that fjall will report.
fn section_count(path: &Path) -> Option<u32> {
    /// A magic number, two versions, a checksum, and the position and length of the table of contents.
    const TRAILER_BYTES: usize = 4 + 2 + 16 + 8 + 8;
    const CONTENTS_POSITION_AT: usize = 22;
    let file = File::open(path).ok()?;
    let (mut trailer, mut contents) = ([0; TRAILER_BYTES], [0; 8]);
    file.read_exact_at(&mut trailer, file.metadata().ok()?.len().checked_sub(TRAILER_BYTES as u64)?).ok()?;
    file.read_exact_at(&mut contents, u64::from_le_bytes(*trailer[CONTENTS_POSITION_AT..].first_chunk()?))
        .ok()?;
    let count = contents.strip_prefix(b"TOC!").filter(|_| trailer.starts_with(b"SFA!"))?;
    Some(u32::from_le_bytes(*count.first_chunk()?))
}
