//! Finding damage to an open database's files that no read has met.
//!
//! A follower answers no reads, so its disk would go on counting as a copy until it next starts. A file is checked when it
//! is new, and whenever the file system shows a change. Damage beneath the file system shows none, so all files are also
//! read from the disk in turn, slowly.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};

use super::journal::{self, journals};
use super::listing::{list, or_empty};
use super::manifest::{Manifest, SealedFile};
use crate::ledger::store_error::StoreError;

/// A file that shows no change is read again after this long, or as soon after as [`BYTES_PER_SECOND`] allows.
const REST: Duration = Duration::from_secs(600);
const BYTES_PER_SECOND: u64 = 8 << 20;
/// The journal that is being written always shows a change, and is read no more often than this.
const JOURNAL_REST: Duration = Duration::from_secs(10);
/// The store cannot close during a pass, so one that has read this much leaves the rest to the next.
const PASS_BYTES: u64 = 256 << 20;

/// The number of the journal that has the latest batch, and where that batch ends.
pub type JournalEnd = (u64, u64);

pub struct Scrubber {
    directory: PathBuf,
    version: Vec<u8>,
    checked: HashMap<PathBuf, (Stamp, Instant)>,
    rests_until: Instant,
}

/// What the file system shows of a file's changes. A missing file has the default one.
#[derive(Clone, Copy, Default, PartialEq)]
struct Stamp {
    inode: u64,
    bytes: u64,
    changed_at: (i64, i64),
}

impl Stamp {
    fn of(path: &Path) -> io::Result<Stamp> {
        let stamp = |it: fs::Metadata| Stamp {
            inode: it.ino(),
            bytes: it.len(),
            changed_at: (it.ctime(), it.ctime_nsec()),
        };
        or_empty(path.metadata().map(stamp))
    }
}

#[derive(PartialEq)]
enum Part {
    Sealed(SealedFile),
    /// With its length, if more is still being written.
    Journal(PathBuf, Option<u64>),
}

impl Part {
    fn path(&self) -> &PathBuf {
        let (Part::Sealed(SealedFile { path, .. }) | Part::Journal(path, _)) = self;
        path
    }

    fn is_sound(&self) -> io::Result<bool> {
        or_empty(match self {
            Part::Sealed(file) => file.is_sound(),
            Part::Journal(path, None) => {
                journal::read_used(path).map(|it| !it.is_empty() && journal::is_sound(&it))
            }
            Part::Journal(path, Some(length)) => {
                let mut written = Vec::new();
                let read = File::open(path).and_then(|file| file.take(*length).read_to_end(&mut written));
                read.map(|bytes| bytes as u64 == *length && journal::is_sound(&written))
            }
        })
    }
}

impl Scrubber {
    /// For a database that is being opened, which checks all of it.
    pub fn new(directory: &Path, end: JournalEnd) -> Result<Scrubber, StoreError> {
        let (now, mut checked) = (Instant::now(), HashMap::new());
        for part in parts(directory, end)? {
            checked.insert(part.path().clone(), (Stamp::of(part.path())?, now));
        }
        let version = fs::read(directory.join("version"))?;
        Ok(Scrubber { directory: directory.into(), version, checked, rests_until: now })
    }

    /// Checks the files that are due, those first that have waited longest.
    pub fn pass(&mut self, end: JournalEnd) -> Result<(), StoreError> {
        let version = self.directory.join("version");
        if or_empty(fs::read(&version))? != self.version {
            return Err(suspect(&version));
        }
        let (mut before, mut read_bytes) = (std::mem::take(&mut self.checked), 0);
        let mut listed = parts(&self.directory, end)?;
        listed.sort_by_cached_key(|part| before.get(part.path()).map(|&(_, at)| at));
        for part in listed {
            let (stamp, mut last) = (Stamp::of(part.path())?, before.remove(part.path()));
            let age = last.map_or(Duration::MAX, |(_, at)| at.elapsed());
            let has_changed = last.is_none_or(|(then, _)| then != stamp);
            let is_due = match (has_changed, &part) {
                (true, Part::Journal(_, Some(_))) => age >= JOURNAL_REST,
                (true, _) => true,
                (false, _) => age >= REST && self.rests_until <= Instant::now(),
            };
            if is_due && read_bytes < PASS_BYTES {
                if !has_changed {
                    self.rests_until = Instant::now() + Duration::from_secs(stamp.bytes / BYTES_PER_SECOND);
                    // Otherwise only the page cache might be read. If this fails, so does the reading.
                    let _ = File::open(part.path()).map(|file| fadvise(file, 0, None, Advice::DontNeed));
                }
                self.check(&part, end)?;
                (read_bytes, last) = (read_bytes + stamp.bytes, Some((stamp, Instant::now())));
            }
            self.checked.extend(last.map(|last| (part.path().clone(), last)));
        }
        Ok(())
    }

    fn check(&self, part: &Part, end: JournalEnd) -> Result<(), StoreError> {
        // fjall may have finished with the file meanwhile, and removed it.
        if part.is_sound()? || !parts(&self.directory, end)?.contains(part) {
            return Ok(());
        }
        Err(match part {
            Part::Sealed(file) => {
                StoreError::Damaged(format!("{} is missing or corrupt", file.path.display()))
            }
            Part::Journal(path, _) => suspect(path),
        })
    }
}

/// Opening the database again decides whether it has lost anything.
fn suspect(path: &Path) -> StoreError {
    StoreError::Failed(format!("{} is not as it was written", path.display()))
}

/// The files that opening the database would need.
fn parts(directory: &Path, (newest, length): JournalEnd) -> Result<Vec<Part>, StoreError> {
    let journals = journals(directory)?.into_iter().filter(|&(number, _)| number <= newest);
    let mut parts = Vec::from_iter(
        journals.map(|(number, path)| Part::Journal(path, (number == newest).then_some(length))),
    );
    for tree in list(&directory.join("keyspaces"))? {
        parts.extend(files_of(&tree)?.into_iter().map(Part::Sealed));
    }
    Ok(parts)
}

fn files_of(tree: &Path) -> Result<Vec<SealedFile>, StoreError> {
    let mut unreadable = None;
    // fjall may move on to another manifest at any moment, and remove this one.
    while let Some(manifest) = Manifest::current(tree)?.filter(|it| Some(&it.file) != unreadable.as_ref()) {
        if manifest.file.is_sound()?
            && let Ok(contents) = manifest.contents()
        {
            return Ok([contents.tables, contents.blobs].concat());
        }
        unreadable = Some(manifest.file);
    }
    Err(suspect(tree))
}

#[test]
fn damage_that_the_file_system_does_not_show_is_found_in_its_turn() {
    let directory = tempfile::tempdir().unwrap();
    let database = fjall::Database::builder(directory.path()).open().unwrap();
    let tree = database.keyspace("rows", Default::default).unwrap();
    tree.insert("key", "value").unwrap();
    fjall::AbstractTree::flush_active_memtable(&tree.tree, 0).unwrap();
    let table = files_of(tree.path()).unwrap().remove(0).path;
    fs::write(&table, "rotten").unwrap();
    let mut scrubber = Scrubber::new(directory.path(), (0, 0)).unwrap();
    assert_eq!(scrubber.pass((0, 0)), Ok(()));

    scrubber.checked.get_mut(&table).unwrap().1 -= REST;

    assert!(matches!(scrubber.pass((0, 0)), Err(StoreError::Damaged(_))));
}
