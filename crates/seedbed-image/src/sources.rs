//! Having the images packed again when what they were made from changes.
//!
//! Cargo notices only a file that is newer than the build, and a shipped program arrives with the time at which it was made.
//! So the sources are also listed with their digests, for `seedbed-runner` to compare. The list is no part of the build.
//! An entry is a word, a space, a path and a zero byte. The word is that of a [`State`], or else `watched` for an entry of the
//! package's own directory, where cargo would not notice a new one.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// Each path as it was named, so that a link is followed anew, and what was found there.
pub(crate) type Sources = BTreeSet<(PathBuf, State)>;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    /// Its digest in hex, and its mode.
    File(String, u32),
    /// Its mode.
    Directory(u32),
    /// Its target.
    Link(PathBuf),
}

impl State {
    fn word(&self) -> String {
        match self {
            Self::File(digest, mode) => format!("file:{mode:o}:{digest}"),
            Self::Directory(mode) => format!("directory:{mode:o}"),
            Self::Link(target) => format!("link:{}", blake3::hash(target.as_os_str().as_bytes())),
        }
    }
}

/// Writes the list into the script's directory `out`, and tells cargo what to watch.
pub(crate) fn watch(sources: &Sources, out: &Path) -> io::Result<()> {
    let (made, mut entries) = (fs::canonicalize(out)?, Vec::new());
    let mut list = |word: &str, path: &Path| {
        entries.extend([word.as_bytes(), b" ", path.as_os_str().as_bytes(), b"\0"].concat())
    };
    for (path, state) in sources {
        // What the script itself has made is always newer than its start, so cargo would run it every time.
        if !path.starts_with(out) && !path.starts_with(&made) {
            println!("cargo::rerun-if-changed={}", path.display());
        }
        if !fs::canonicalize(path)?.starts_with(&made) {
            list(&state.word(), path);
        }
    }
    // Naming any path turns off cargo's own watch over the package, which may hold the source of what the script compiles.
    for path in package_entries(Path::new("."), &made)? {
        list("watched", &path);
        println!("cargo::rerun-if-changed={}", path.display());
    }
    let path = out.join("seedbed-image-sources");
    println!("cargo::rustc-env=_SEEDBED_IMAGE_SOURCES={}", path.display());
    // Whoever finds a difference makes the list new.
    println!("cargo::rerun-if-changed={}", path.display());
    let mut list = File::create(path)?;
    list.write_all(&entries)?;
    list.set_modified(SystemTime::UNIX_EPOCH)
}

/// Paths that together cover a package's directory, apart from its hidden entries and the builds that are in it.
pub(crate) fn package_entries(directory: &Path, out: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        let is_source = fs::canonicalize(&path).is_ok_and(|real| !out.starts_with(real));
        let is_build = name == "target" || path.join("CACHEDIR.TAG").exists();
        if is_source && !is_build && !name.as_bytes().starts_with(b".") {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}
