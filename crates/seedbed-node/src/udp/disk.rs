//! A node's disk as one file, replaced whole by each sync, so that a crash leaves the old values or the new.
//!
//! The writes since the last sync are appended to a journal beside it, which is never synced. So, as in the simulator,
//! they outlast the process, and a loss of power may take them.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use super::access;

/// A node that never syncs gets a sync anyway when its journal is this much longer than its file.
const JOURNAL_SLACK: usize = 1 << 20;

/// As many as Linux follows.
const LINKS_MAX: usize = 40;

pub struct FileDisk {
    path: PathBuf,
    values: BTreeMap<String, Vec<u8>>,
    /// The checksum of the file. The journal begins with it, so that it is never applied to another.
    base: Checksum,
    base_length: usize,
    /// It is opened by the first write after a sync.
    journal: Option<File>,
    /// The length of its intact part.
    journal_length: usize,
    /// Each sync writes all of this node's values, and would erase those of any other that had the disk.
    _lock: File,
}

type Checksum = [u8; 8];

impl FileDisk {
    /// Reads the file. A missing one is an empty disk; a damaged one is an error.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::load(path).map_err(about(path))
    }

    fn load(path: &Path) -> io::Result<Self> {
        let path = follow_links(std::path::absolute(path)?);
        let lock = path.with_added_extension("lock");
        // Another user's may only be readable, which is enough except on a network file system.
        let _lock =
            File::create(&lock).or_else(|error| File::open(&lock).map_err(|_| about(&lock)(error)))?;
        // It is empty, so it does no harm if it is another user's and stays as it is.
        _ = fs::metadata(&path).and_then(|disk| access::copy(&disk, &_lock, true));
        _lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(ErrorKind::ResourceBusy, "in use by another node"),
            TryLockError::Error(error) => error,
        })?;
        let file = if_present(fs::read(&path))?;
        let (base, values) = file.as_deref().map(decode).transpose()?.unwrap_or_default();
        let base_length = file.map_or(0, |file| file.len());
        let mut disk = FileDisk { path, values, base, base_length, journal: None, journal_length: 0, _lock };
        let journal = if_present(fs::read(disk.journal_path()))?.unwrap_or_default();
        if let Some(mut rest) = journal.strip_prefix(&base) {
            while let Some((name, value, after)) = next_entry(rest) {
                disk.values.insert(name.into(), value.into());
                rest = after;
            }
            disk.journal_length = journal.len() - rest.len();
        }
        Ok(disk)
    }

    pub fn read(&self, name: &str) -> Option<&[u8]> {
        self.values.get(name).map(Vec::as_slice)
    }

    pub fn write(&mut self, name: &str, value: &[u8]) -> io::Result<()> {
        // A journal of no file would outlast the deletion of the disk.
        if self.base_length == 0 {
            self.sync()?;
        }
        self.values.insert(name.into(), value.into());
        if self.journal_length > self.base_length + JOURNAL_SLACK {
            return self.sync();
        }
        // A sync needs no journal, and replaces one that is another user's.
        self.append(name, value).or_else(|_| self.sync())
    }

    /// Makes every value durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.replace_file().map_err(about(&self.path))
    }

    fn journal_path(&self) -> PathBuf {
        self.path.with_added_extension("unsynced")
    }

    fn append(&mut self, name: &str, value: &[u8]) -> io::Result<()> {
        let mut journal = match self.journal.take() {
            Some(journal) => journal,
            None => open_beside(&self.path, &self.journal_path(), self.journal_length)?,
        };
        let start = if self.journal_length == 0 { &self.base[..] } else { &[] };
        let entry = postcard::to_stdvec(&(name, value)).map_err(io::Error::other)?;
        let bytes = [start, &entry, &checksum(&entry)].concat();
        journal.write_all(&bytes)?;
        (self.journal, self.journal_length) = (Some(journal), self.journal_length + bytes.len());
        Ok(())
    }

    fn replace_file(&mut self) -> io::Result<()> {
        let bytes = postcard::to_stdvec(&self.values).map_err(io::Error::other)?;
        let (base, draft) = (checksum(&bytes), self.path.with_added_extension("new"));
        if_present(fs::remove_file(&draft))?;
        let mut file = open_beside(&self.path, &draft, 0)?;
        file.write_all(&[&base[..], &bytes].concat())?;
        file.sync_all()?;
        let old = if_present(fs::metadata(&self.path))?;
        fs::rename(draft, &self.path)?;
        old.map_or(Ok(()), |old| access::copy(&old, &file, false))?;
        (self.base, self.base_length, self.journal, self.journal_length) = (base, bytes.len(), None, 0);
        if_present(fs::remove_file(self.journal_path()))?;
        File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()
    }
}

/// Opens a file for appending after its first `length` bytes. It is as private as the disk, which may hold a key, but its
/// owner can write it in a later boot too.
fn open_beside(disk: &Path, path: &Path, length: usize) -> io::Result<File> {
    let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
    if_present(fs::metadata(disk))?.map_or(Ok(()), |disk| access::copy(&disk, &file, true))?;
    file.set_len(length as u64)?;
    file.seek(SeekFrom::End(0))?;
    Ok(file)
}

/// Where a symbolic link leads, whether or not the file is there yet. A rename would replace the link itself.
fn follow_links(path: PathBuf) -> PathBuf {
    let target = |link: &PathBuf| Some(link.parent()?.join(fs::read_link(link).ok()?));
    std::iter::successors(Some(path), target).take(LINKS_MAX).last().expect("the path comes first")
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// The name and value at the start of a journal's entries, unless that entry is torn, and the entries after it.
fn next_entry(entries: &[u8]) -> Option<(&str, &[u8], &[u8])> {
    let ((name, value), rest) = postcard::take_from_bytes(entries).ok()?;
    Some((name, value, rest.strip_prefix(&checksum(&entries[..entries.len() - rest.len()]))?))
}

fn decode(file: &[u8]) -> io::Result<(Checksum, BTreeMap<String, Vec<u8>>)> {
    let intact = file.split_first_chunk().filter(|(stated, bytes)| **stated == checksum(bytes));
    let values = intact.and_then(|(&stated, bytes)| Some((stated, postcard::from_bytes(bytes).ok()?)));
    values.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "damaged, or not a node's disk"))
}

fn checksum(bytes: &[u8]) -> Checksum {
    twox_hash::XxHash3_64::oneshot(bytes).to_be_bytes()
}

pub fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_that_is_cut_anywhere_gives_its_whole_entries_and_takes_more() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("disk");
        let mut disk = FileDisk::open(&path).unwrap();
        disk.write("count", &[0]).unwrap();
        disk.sync().unwrap();
        (1..=3).for_each(|count| disk.write("count", &[count]).unwrap());
        let (journal, journal_path) = (fs::read(disk.journal_path()).unwrap(), disk.journal_path());

        drop(disk);
        let counts = (0..=journal.len()).map(|length| {
            fs::write(&journal_path, &journal[..length]).unwrap();
            FileDisk::open(&path).unwrap().write("other", b"later").unwrap();
            let reopened = FileDisk::open(&path).unwrap();
            assert_eq!(reopened.read("other"), Some(&b"later"[..]));
            reopened.read("count").unwrap()[0]
        });
        let mut counts: Vec<_> = counts.collect();
        counts.dedup();
        assert_eq!(counts, [0, 1, 2, 3]);
    }

    #[test]
    fn an_old_journal_does_not_undo_a_sync() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("disk");
        let mut disk = FileDisk::open(&path).unwrap();
        disk.write("count", &[1]).unwrap();
        let (journal, journal_path) = (fs::read(disk.journal_path()).unwrap(), disk.journal_path());
        disk.write("count", &[2]).unwrap();
        disk.sync().unwrap();
        drop(disk);
        fs::write(journal_path, journal).unwrap();
        assert_eq!(FileDisk::open(&path).unwrap().read("count"), Some(&[2][..]));
    }

    #[test]
    fn deleting_a_disk_that_was_never_synced_empties_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("disk");
        FileDisk::open(&path).unwrap().write("count", &[1]).unwrap();
        fs::remove_file(&path).unwrap();
        FileDisk::open(&path).unwrap().write("other", &[2]).unwrap();
        assert_eq!(FileDisk::open(&path).unwrap().read("count"), None);
    }

    #[cfg(unix)]
    #[test]
    fn a_disk_keeps_its_owner_and_mode_and_the_files_beside_it_can_be_written_again() {
        use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("disk");
        FileDisk::open(&path).unwrap().sync().unwrap();
        let access =
            |path: &Path| fs::metadata(path).map(|it| (it.uid(), it.gid(), it.mode() & 0o777)).unwrap();
        if access(&path).0 == 0 {
            chown(&path, Some(65534), Some(65534)).unwrap();
        }
        fs::set_permissions(&path, fs::Permissions::from_mode(0o440)).unwrap();
        let (owner, group, _) = access(&path);

        let mut disk = FileDisk::open(&path).unwrap();
        disk.sync().unwrap();
        disk.write("count", &[1]).unwrap();
        assert_eq!(access(&path), (owner, group, 0o440));
        for beside in ["unsynced", "lock"] {
            assert_eq!(access(&path.with_added_extension(beside)), (owner, group, 0o640));
        }
    }

    #[cfg(unix)]
    #[test]
    fn files_beside_a_disk_that_cannot_be_written_do_not_stop_its_node() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("disk");
        // Not even root can open these for writing.
        fs::create_dir(path.with_added_extension("lock")).unwrap();
        FileDisk::open(&path).unwrap().sync().unwrap();
        for beside in ["unsynced", "new"] {
            std::os::unix::fs::symlink("missing/file", path.with_added_extension(beside)).unwrap();
        }

        let mut disk = FileDisk::open(&path).unwrap();
        disk.write("count", &[1]).unwrap();

        assert_eq!(FileDisk::open(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);
        drop(disk);
        assert_eq!(FileDisk::open(&path).unwrap().read("count"), Some(&[1][..]));
    }

    #[test]
    fn the_journal_of_a_node_that_never_syncs_stays_bounded() {
        let dir = tempfile::tempdir().unwrap();
        let mut disk = FileDisk::open(&dir.path().join("disk")).unwrap();
        (0..40).for_each(|byte| disk.write("value", &vec![byte; JOURNAL_SLACK / 8]).unwrap());
        assert!(disk.journal_length < 2 * JOURNAL_SLACK);
        drop(disk);
        assert_eq!(FileDisk::open(&dir.path().join("disk")).unwrap().read("value").unwrap()[0], 39);
    }
}
