//! Finding damage to an open database's files that no read has met.
//!
//! A follower answers no reads, so its disk would go on counting as a copy until it next starts. A file is checked when it
//! is new, and whenever the file system shows a change. Damage beneath the file system shows none, so all files are also
//! read from the disk in turn, slowly.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};

use super::journal::{Batches, journals};
use super::listing::or_empty;
use super::manifest::{Checksum, Manifest, SealedFile, checksum_of, trees};
use crate::ledger::store_error::StoreError;

/// A file that shows no change is read again after this long, or as soon after as [`BYTES_PER_SECOND`] allows.
const REST: Duration = Duration::from_secs(600);
const BYTES_PER_SECOND: u64 = 8 << 20;
/// The journal that is being written always shows a change, and is read no more often than this.
const JOURNAL_REST: Duration = Duration::from_secs(10);
/// The store cannot close during a pass, so one that has read this much leaves the rest to the next.
const PASS_BYTES: u64 = 256 << 20;

/// The batches that each journal should begin with, by its number.
type Written = BTreeMap<u64, Batches>;

/// The unsound files of large values for which a store was opened again. If one is still in use as it was then, that opening
/// found all its live values sound.
static JUDGED: Mutex<BTreeSet<(SealedFile, Checksum)>> = Mutex::new(BTreeSet::new());

pub struct Scrubber {
    directory: PathBuf,
    version: Vec<u8>,
    trees: Vec<PathBuf>,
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
    Journal(PathBuf, Batches),
}

impl Part {
    fn path(&self) -> &PathBuf {
        let (Part::Sealed(SealedFile { path, .. }) | Part::Journal(path, _)) = self;
        path
    }

    fn is_sound(&self) -> io::Result<bool> {
        or_empty(match self {
            Part::Sealed(file) => file.is_sound(),
            Part::Journal(path, batches) => {
                let mut stored = Vec::new();
                let read =
                    File::open(path).and_then(|file| file.take(batches.length).read_to_end(&mut stored));
                read.map(|_| Batches::of(&stored) == *batches)
            }
        })
    }
}

impl Scrubber {
    /// For a database that is being opened, which checks all of it.
    pub fn new(directory: &Path, written: &Written) -> Result<Scrubber, StoreError> {
        let (version, trees, now) = (fs::read(directory.join("version"))?, trees(directory)?, Instant::now());
        let mut scrubber = Scrubber {
            directory: directory.into(),
            version,
            trees,
            checked: HashMap::new(),
            rests_until: now,
        };
        for part in scrubber.parts(written)? {
            scrubber.checked.insert(part.path().clone(), (Stamp::of(part.path())?, now));
        }
        Ok(scrubber)
    }

    /// Fails if there are fewer journals than fjall says it `needs`, which may change at any moment.
    pub fn count_journals(&self, needs: impl Fn() -> usize) -> Result<(), StoreError> {
        let (before, found) = (needs(), journals(&self.directory)?.len());
        if found < before.min(needs()) { Err(suspect(&self.directory)) } else { Ok(()) }
    }

    /// Checks the files that are due, those first that have waited longest.
    pub fn pass(&mut self, written: &Written) -> Result<(), StoreError> {
        let version = self.directory.join("version");
        if or_empty(fs::read(&version))? != self.version {
            return Err(suspect(&version));
        }
        let (mut before, mut read_bytes) = (std::mem::take(&mut self.checked), 0);
        let mut listed = self.parts(written)?;
        listed.sort_by_cached_key(|part| before.get(part.path()).map(|&(_, at)| at));
        for part in listed {
            let (stamp, mut last) = (Stamp::of(part.path())?, before.remove(part.path()));
            let age = last.map_or(Duration::MAX, |(_, at)| at.elapsed());
            let has_changed = last.is_none_or(|(then, _)| then != stamp);
            let is_due = match (has_changed, &part) {
                (true, Part::Journal(..)) => age >= JOURNAL_REST,
                (true, _) => true,
                (false, _) => age >= REST && self.rests_until <= Instant::now(),
            };
            if is_due && read_bytes < PASS_BYTES {
                if !has_changed {
                    self.rests_until = Instant::now() + Duration::from_secs(stamp.bytes / BYTES_PER_SECOND);
                    // Otherwise only the page cache might be read. If this fails, so does the reading.
                    let _ = File::open(part.path()).map(|file| fadvise(file, 0, None, Advice::DontNeed));
                }
                self.check(&part, written)?;
                (read_bytes, last) = (read_bytes + stamp.bytes, Some((stamp, Instant::now())));
            }
            self.checked.extend(last.map(|last| (part.path().clone(), last)));
        }
        Ok(())
    }

    fn check(&self, part: &Part, written: &Written) -> Result<(), StoreError> {
        // fjall may have finished with the file meanwhile, and removed it.
        if part.is_sound()? || !self.parts(written)?.contains(part) {
            return Ok(());
        }
        let path = part.path();
        match part {
            Part::Journal(..) => Err(suspect(path)),
            Part::Sealed(file) if path.parent().is_some_and(|it| it.ends_with("blobs")) => {
                let found = (file.clone(), checksum_of(path)?);
                if JUDGED.lock().unwrap().insert(found) { Err(suspect(path)) } else { Ok(()) }
            }
            Part::Sealed(_) => Err(StoreError::Damaged(format!("{} is missing or corrupt", path.display()))),
        }
    }

    /// The files that opening the database would need.
    fn parts(&self, written: &Written) -> Result<Vec<Part>, StoreError> {
        let journal = |(number, path)| Some(Part::Journal(path, *written.get(&number)?));
        let mut parts = Vec::from_iter(journals(&self.directory)?.into_iter().filter_map(journal));
        for tree in &self.trees {
            parts.extend(files_of(tree)?.into_iter().map(Part::Sealed));
        }
        Ok(parts)
    }
}

/// Opening the database again decides whether it has lost anything.
fn suspect(path: &Path) -> StoreError {
    StoreError::Failed(format!("{} is not as it was written", path.display()))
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
    let mut scrubber = Scrubber::new(directory.path(), &Written::new()).unwrap();
    assert_eq!(scrubber.pass(&Written::new()), Ok(()));

    scrubber.checked.get_mut(&table).unwrap().1 -= REST;

    assert!(matches!(scrubber.pass(&Written::new()), Err(StoreError::Damaged(_))));
}
