//! Writing files so that a full disk, a crash or a reader never meets a part of one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tempfile::TempPath;

/// Creates or replaces the file at `path`, and any missing directory above it, so that no reader and
/// no crash sees a part of it. On Unix the file gets `mode`, less the umask.
///
/// A symbolic link is followed. A pipe or a device is written to, and never replaced.
pub fn write_whole(path: &Path, mode: u32, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    if path.exists() && !path.is_file() || path.is_symlink() && !path.exists() {
        return fill(&mut File::create(path)?);
    }
    // `/dev/stdout` may lead to a file that others write to as well.
    #[cfg(unix)]
    if let Some(mut stream) = standard_stream_behind(path) {
        return fill(&mut stream);
    }
    Replacement::new(path, mode, fill)?.put_in_place()
}

/// A file's next contents, which are on the disk already, so that putting them in place needs no room. Dropping it
/// leaves the file as it is.
#[derive(Debug)]
pub struct Replacement {
    contents: TempPath,
    path: PathBuf,
}

impl Replacement {
    /// Other contents for the existing file at `path`, which keeps its permissions. A symbolic link is followed.
    pub fn of(path: &Path, contents: &[u8]) -> io::Result<Self> {
        let permissions = path.metadata()?.permissions();
        Self::new(path, 0o600, |file| {
            file.write_all(contents).and_then(|()| file.set_permissions(permissions))
        })
    }

    fn new(path: &Path, mode: u32, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<Self> {
        let path = if path.is_symlink() { path.canonicalize()? } else { path.into() };
        let directory = path.parent().unwrap_or(Path::new("."));
        fs::create_dir_all(directory)?;
        let mut builder = tempfile::Builder::new();
        #[cfg(unix)]
        builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(mode));
        let mut partial = builder.prefix(".partial-").tempfile_in(directory)?;
        fill(partial.as_file_mut())?;
        partial.as_file().sync_all()?;
        // Closed before it gets its name, since a build that is open for writing cannot be executed.
        Ok(Self { contents: partial.into_temp_path(), path })
    }

    /// Replaces the file in one step.
    pub fn put_in_place(self) -> io::Result<()> {
        Ok(self.contents.persist(self.path)?)
    }
}

/// This process's stdout or stderr, if `path` is a link to the same file.
#[cfg(unix)]
fn standard_stream_behind(path: &Path) -> Option<File> {
    use std::os::fd::AsFd;
    use std::os::unix::fs::MetadataExt;

    let identity = |file: std::fs::Metadata| (file.dev(), file.ino());
    let target = identity(path.is_symlink().then(|| path.metadata().ok())??);
    let streams = [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    streams
        .into_iter()
        .flatten()
        .map(File::from)
        .find(|stream| stream.metadata().is_ok_and(|it| identity(it) == target))
}
