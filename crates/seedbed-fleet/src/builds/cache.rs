//! A worker's executables on disk, by digest.
//!
//! The cache does not trust the disk. A file is checked against its digest whenever it is taken into use, so
//! nothing is synced, and an emptied, old or damaged directory only costs a download. The least recently used
//! builds are deleted to stay within a budget; builds in use are never deleted. The compressed chunks of the
//! latest builds are kept too, within an eighth as much, since the next build will share many of them.

use std::collections::BTreeMap;
use std::fs::{self, File, FileTimes, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::Bytes;
use seedbed_format::Digest;

use super::pack::{ChunkName, Manifest, Pack, PackError};

/// One of these ends the name of every file that the cache writes. It deletes no others.
const SUFFIX: &str = ".build";
const CHUNK_SUFFIX: &str = ".chunk";

/// Everyone may read and execute a build, since runs may belong to another user.
const MODE: u32 = 0o555;

/// A directory of builds.
#[derive(Clone, Debug)]
pub struct Cache {
    directory: PathBuf,
    budget: u64,
}

/// A checked executable, which stays on disk while this value lives.
#[derive(Debug)]
pub struct CachedBuild {
    path: PathBuf,
    /// Holds a shared lock, which eviction respects even in another process.
    _pin: File,
}

impl CachedBuild {
    /// Where the executable is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn pin(path: PathBuf) -> io::Result<Self> {
        let file = File::open(&path)?;
        file.lock_shared()?;
        // Record the use as the time of access. A new time of modification would tell a runner that its build was
        // replaced.
        file.set_times(FileTimes::new().set_accessed(SystemTime::now()))?;
        Ok(Self { path, _pin: file })
    }
}

impl Cache {
    /// A cache that keeps about `budget` bytes in `directory`.
    pub fn new(directory: PathBuf, budget: u64) -> Self {
        Self { directory, budget }
    }

    /// The build with this digest, if an intact copy is here.
    pub fn get(&self, digest: Digest) -> Option<CachedBuild> {
        let build = CachedBuild::pin(self.path_of(digest)).ok()?;
        fs::metadata(build.path()).ok().filter(|file| file.permissions().mode() & MODE == MODE)?;
        let found = blake3::Hasher::new().update_reader(File::open(build.path()).ok()?).ok()?.finalize();
        (Digest::from(found) == digest).then_some(build)
    }

    /// Those of a pack's chunks that are here and intact, by index.
    pub(super) fn chunks_of(&self, manifest: &Manifest) -> BTreeMap<usize, Bytes> {
        let read = |(index, name): (usize, &ChunkName)| Some((index, self.chunk(name)?));
        manifest.chunks.iter().enumerate().filter_map(read).collect()
    }

    fn chunk(&self, name: &ChunkName) -> Option<Bytes> {
        let path = self.path_of_chunk(name);
        File::open(&path).ok()?.set_times(FileTimes::new().set_accessed(SystemTime::now())).ok()?;
        fs::read(path).ok().filter(|chunk| ChunkName::of(chunk) == *name).map(Bytes::from)
    }

    fn keep_chunks(&self, pack: &Pack) -> io::Result<()> {
        let mut new =
            pack.manifest.chunks.iter().zip(&pack.chunks).filter(|(name, _)| self.chunk(name).is_none());
        let written = new.try_for_each(|(name, chunk)| fs::write(self.path_of_chunk(name), chunk));
        // They must not take the last room on a disk.
        self.evict_down_to(CHUNK_SUFFIX, if written.is_ok() { self.budget / 8 } else { 0 }).and(written)
    }

    /// Unpacks a build, replacing any damaged copy.
    pub fn insert(&self, pack: &Pack) -> Result<CachedBuild, PackError> {
        fs::create_dir_all(&self.directory)?;
        self.evict_down_to(SUFFIX, self.budget.saturating_sub(pack.manifest().size))?;
        let build = match self.write(pack) {
            Err(PackError::Io(error)) if lacks_room(&error) => {
                self.evict_down_to(SUFFIX, 0)?;
                self.evict_down_to(CHUNK_SUFFIX, 0)?;
                self.write(pack)
            }
            result => result,
        }?;
        if let Err(error) = self.keep_chunks(pack) {
            tracing::info!("cannot keep a build's chunks, so the next will be downloaded whole: {error}");
        }
        Ok(build)
    }

    fn write(&self, pack: &Pack) -> Result<CachedBuild, PackError> {
        let mut file = tempfile::Builder::new().suffix(SUFFIX).tempfile_in(&self.directory)?;
        // Linux refuses to execute a file that is open for writing, and a child that another thread is
        // starting holds a copy of this descriptor for a moment. `pin` waits until every copy is closed.
        file.as_file().lock()?;
        pack.unpack_into(&mut file)?;
        file.as_file().set_permissions(Permissions::from_mode(MODE))?;
        let path = self.path_of(pack.manifest().digest);
        drop(file.persist(&path).map_err(io::Error::from)?);
        Ok(CachedBuild::pin(path)?)
    }

    fn evict_down_to(&self, suffix: &str, target: u64) -> io::Result<()> {
        let mut files: Vec<_> = fs::read_dir(&self.directory)?
            .flatten()
            .filter(|entry| entry.file_name().as_encoded_bytes().ends_with(suffix.as_bytes()))
            .filter_map(|entry| {
                let metadata = entry.metadata().ok()?;
                Some((metadata.accessed().ok()?, metadata.len(), entry.path()))
            })
            .collect();
        files.sort();
        let mut total: u64 = files.iter().map(|(_, size, _)| size).sum();
        for (_, size, path) in files {
            let unused = || File::open(&path).ok().filter(|file| file.try_lock().is_ok());
            if total > target
                && let Some(_locked) = unused()
            {
                fs::remove_file(&path)?;
                total -= size;
            }
        }
        Ok(())
    }

    fn path_of_chunk(&self, name: &ChunkName) -> PathBuf {
        self.directory.join(format!("{}{CHUNK_SUFFIX}", name.digest))
    }

    fn path_of(&self, digest: Digest) -> PathBuf {
        self.directory.join(format!("{digest}{SUFFIX}"))
    }
}

fn lacks_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[test]
fn a_quota_is_a_lack_of_room_like_a_full_disk() {
    let answers =
        [libc::ENOSPC, libc::EDQUOT, libc::EIO].map(|code| lacks_room(&io::Error::from_raw_os_error(code)));
    assert_eq!(answers, [true, true, false]);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::builds::sample_build;

    /// A cache with room for two of the three packs.
    fn fixture() -> (tempfile::TempDir, Cache, [Pack; 3]) {
        let directory = tempfile::tempdir().unwrap();
        let cache = Cache::new(directory.path().join("builds"), 2000);
        (directory, cache, [1, 2, 3].map(|seed| Pack::new(&sample_build(seed, 1000)).unwrap()))
    }

    fn holds(cache: &Cache, packs: &[Pack; 3]) -> [bool; 3] {
        packs.each_ref().map(|pack| cache.get(pack.manifest().digest).is_some())
    }

    #[test]
    fn a_damaged_build_is_a_miss_until_it_is_replaced() {
        let (_directory, cache, packs) = fixture();
        let path = cache.insert(&packs[0]).unwrap().path().to_owned();
        fs::remove_file(&path).unwrap();
        fs::write(&path, sample_build(9, 1000)).unwrap();
        assert_eq!(holds(&cache, &packs), [false; 3]);

        cache.insert(&packs[0]).unwrap();
        assert_eq!(holds(&cache, &packs), [true, false, false]);
    }

    #[test]
    fn the_least_recently_used_build_makes_room() {
        let (_directory, cache, packs) = fixture();
        cache.insert(&packs[0]).unwrap();
        cache.insert(&packs[1]).unwrap();
        cache.get(packs[0].manifest().digest).unwrap();
        cache.insert(&packs[2]).unwrap();
        assert_eq!(holds(&cache, &packs), [true, false, true]);
    }

    #[test]
    fn builds_in_use_and_other_files_are_never_evicted() {
        let (_directory, cache, packs) = fixture();
        let _in_use = cache.insert(&packs[0]).unwrap();
        let notes = cache.directory.join("notes.txt");
        fs::write(&notes, [0; 5000]).unwrap();
        cache.insert(&packs[1]).unwrap();
        cache.insert(&packs[2]).unwrap();
        assert_eq!(holds(&cache, &packs), [true, false, true]);
        assert!(notes.exists());
    }
}
