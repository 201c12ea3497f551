//! Noticing that a file of an image has been replaced with an older one, which cargo does not.
//!
//! `seedbed-image` lists what it has packed, and its `sources.rs` describes the list. Only cargo says where that is, so a
//! stored build is never compared with anything.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::error::Error;

/// The variable that holds the path of the list.
pub(super) const LIST: &str = "_SEEDBED_IMAGE_SOURCES";

/// Returns a source that has changed since it was packed, and then has cargo run the build script of `package` again.
pub(super) fn invalidate_if_changed(list: &Path, package: &Path) -> Result<Option<PathBuf>, Error> {
    let failed = |error| Error::Io(list.into(), error);
    let bytes = fs::read(list).map_err(failed)?;
    let sources = Vec::from_iter(bytes.split(|&byte| byte == 0).filter_map(|entry| {
        let space = entry.iter().position(|&byte| byte == b' ')?;
        Some((package.join(OsStr::from_bytes(&entry[space + 1..])), str::from_utf8(&entry[..space]).ok()?))
    }));
    let listed = BTreeSet::from_iter(sources.iter().map(|(path, _)| path));
    let new_entries = |directory: &Path| -> io::Result<Vec<PathBuf>> {
        let children = fs::read_dir(directory)?.flatten().map(|entry| entry.path());
        Ok(children.filter(|child| !listed.contains(child) && child.exists()).collect())
    };
    let is_as_packed = |path: &Path, state: &str| -> io::Result<bool> {
        let Some((kind, facts)) = state.split_once(':') else { return Ok(true) };
        let mode = fs::metadata(path)?.permissions().mode() & 0o7777;
        Ok(match kind {
            "directory" => facts == format!("{mode:o}") && new_entries(path)?.is_empty(),
            "link" => facts == blake3::hash(fs::read_link(path)?.as_os_str().as_bytes()).to_string(),
            _ => {
                facts
                    == format!(
                        "{mode:o}:{}",
                        blake3::Hasher::new().update_reader(File::open(path)?)?.finalize()
                    )
            }
        })
    };
    let changed = sources.iter().find(|(path, state)| !is_as_packed(path, state).unwrap_or(false));
    // The script may look for its sources by a pattern. Hidden entries and builds are not watched.
    let may_be_source = |path: &PathBuf| {
        let is_build = path.ends_with("target") || path.join("CACHEDIR.TAG").exists() || holds(path, list);
        !is_build && path.file_name().is_some_and(|name| !name.as_bytes().starts_with(b"."))
    };
    let added = new_entries(package).map_err(failed)?.into_iter().find(may_be_source);
    let changed = changed.map(|(path, _)| path.clone()).or(added);
    if changed.is_some() {
        File::open(list).and_then(|list| list.set_modified(SystemTime::now())).map_err(failed)?;
    }
    Ok(changed)
}

fn holds(directory: &Path, file: &Path) -> bool {
    matches!([directory, file].map(fs::canonicalize), [Ok(directory), Ok(file)] if file.starts_with(&directory))
}
