//! Keeping Python's compiled modules valid. Each records the time of its source, which an image changes. Python would
//! otherwise write them all anew, unsynced, where on a real machine it writes nothing. The header is that of PEP 552.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The place of the source, if this is that of a compiled module.
pub(crate) fn source_of(place: &str) -> Option<String> {
    let (directory, name) = place.strip_suffix(".pyc")?.rsplit_once("/__pycache__/")?;
    Some(format!("{directory}/{}.py", name.split_once('.')?.0))
}

/// Has a module record the `time` that its source has in the image. One that is stale on this machine stays so.
pub(crate) fn set_time(module: &mut [u8], source: &Path, time: u32) {
    if let [[_, _, b'\r', b'\n'], [0, 0, 0, 0], recorded, ..] = module.as_chunks_mut().0 {
        let is_valid = source.metadata().is_ok_and(|it| it.mtime() as u32 == u32::from_le_bytes(*recorded));
        *recorded = if is_valid { time } else { 0 }.to_le_bytes();
    }
}
