//! Noticing that a file of an image has been replaced with an older one, which cargo does not.
//!
//! `seedbed-image` lists what it has packed, and its `sources.rs` describes the list. Only cargo says where that is, so a
//! stored build is never compared with anything.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::error::Error;

/// The variable that holds the path of the list.
pub(super) const LIST: &str = "_SEEDBED_IMAGE_SOURCES";

/// Returns a source that has changed since it was packed, and then has cargo run the build script of `package` again.
pub(super) fn invalidate_if_changed(list: &Path, package: &Path) -> Result<Option<PathBuf>, Error> {
    let failed = |error| Error::Io(list.into(), error);
    let bytes = fs::read(list).map_err(failed)?;
    let sources = BTreeMap::from_iter(bytes.split(|&byte| byte == 0).filter_map(|entry| {
        let space = entry.iter().position(|&byte| byte == b' ')?;
        Some((package.join(OsStr::from_bytes(&entry[space + 1..])), &entry[..space]))
    }));
    let is_as_packed = |path: &Path, state: &[u8]| -> io::Result<bool> {
        if state == b"directory" {
            let mut children = fs::read_dir(path)?.flatten().map(|entry| entry.path());
            return Ok(children.all(|child| sources.contains_key(&child) || !child.exists()));
        }
        Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_hex().as_bytes() == state)
    };
    let changed = sources.iter().find(|(path, state)| !is_as_packed(path, state).unwrap_or(false));
    if changed.is_some() {
        File::open(list).and_then(|list| list.set_modified(SystemTime::now())).map_err(failed)?;
    }
    Ok(changed.map(|(path, _)| path.clone()))
}
