//! The shared libraries that cargo compiled for a build, such as the C code of a `-sys` crate.
//!
//! They hold the node's code as much as the executable does, and the next compilation overwrites them. So they are copied
//! into a directory beside the executable, from which the build loads them. They count towards its digest, and are kept
//! with it.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use memchr::memmem;
use seedbed_format::write_whole;

/// Where the loader looks first.
pub(crate) const SEARCH_PATH: &str = "LD_LIBRARY_PATH";

/// The contents of libraries, by their names.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Libraries(BTreeMap<OsString, Vec<u8>>);

impl Libraries {
    /// The directory for the libraries of this executable.
    pub fn directory(executable: &Path) -> PathBuf {
        executable.with_added_extension("libraries")
    }

    /// Those that are beside an executable. Most have none.
    pub fn beside(executable: &Path) -> io::Result<Self> {
        let read = |path: PathBuf| Ok((name_of(&path).into(), fs::read(&path)?));
        libraries_in(&Self::directory(executable))?.into_iter().map(read).collect::<io::Result<_>>().map(Self)
    }

    /// Those in `directories` that the executable names, and those that they name in turn.
    pub fn used_by(executable: &Path, directories: &[PathBuf]) -> io::Result<Self> {
        let mut candidates = Vec::new();
        for directory in directories {
            candidates.extend(libraries_in(directory)?);
        }
        let (mut used, mut unread) = (BTreeMap::new(), vec![executable.to_owned()]);
        while let Some(user) = unread.pop().filter(|_| !candidates.is_empty()) {
            let code = fs::read(user)?;
            // There may be hundreds of candidates, so the code is searched once for what their names have in common.
            let marks = Vec::from_iter(memmem::find_iter(&code, ".so"));
            let is_named = |path: &mut PathBuf| {
                let name = name_of(path).as_encoded_bytes();
                let stem = memmem::find(name, b".so").unwrap_or_default();
                marks.iter().any(|mark| code[mark.saturating_sub(stem)..].starts_with(name))
            };
            // The loader is told a library's name, and so is `dlopen`.
            for path in candidates.extract_if(.., is_named) {
                if !used.contains_key(name_of(&path)) {
                    used.insert(name_of(&path).to_owned(), fs::read(&path)?);
                    unread.push(path);
                }
            }
        }
        Ok(Self(used))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes these the libraries beside an executable.
    pub fn put_beside(&self, executable: &Path) -> io::Result<()> {
        let (directory, present) = (Self::directory(executable), Self::beside(executable)?);
        for (name, bytes) in self.0.iter().filter(|&(name, bytes)| present.0.get(name) != Some(bytes)) {
            write_whole(&directory.join(name), 0o777, |copy| copy.write_all(bytes))?;
        }
        let mut unused = present.0.keys().filter(|&name| !self.0.contains_key(name));
        unused.try_for_each(|name| fs::remove_file(directory.join(name)))
    }

    /// Adds them to a build's digest. A build without any has the digest of its executable.
    pub fn hash_into(&self, hasher: &mut blake3::Hasher) {
        for (name, bytes) in &self.0 {
            hasher.update(name.as_encoded_bytes()).update(blake3::hash(bytes).as_bytes());
        }
    }

    /// The [`SEARCH_PATH`] with which an executable finds those that are beside it.
    pub fn search_path(executable: &Path) -> OsString {
        let mut path = Self::directory(executable).into_os_string();
        if let Some(inherited) = env::var_os(SEARCH_PATH).filter(|inherited| !inherited.is_empty()) {
            path.extend([OsStr::new(":"), &inherited]);
        }
        path
    }
}

fn name_of(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

/// The files in a directory that are called like `libz.so` or `libz.so.1`. There are none if it does not exist.
fn libraries_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let is_library =
        |path: &PathBuf| name_of(path).to_string_lossy().split('.').skip(1).any(|part| part == "so");
    match fs::read_dir(directory) {
        Ok(files) => Ok(files
            .flatten()
            .map(|file| file.path())
            .filter(is_library)
            .filter(|path| path.is_file())
            .collect()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}
