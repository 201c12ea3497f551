//! Giving a file the owner, group and permissions of another.

use std::fs::{File, Metadata};
use std::io;

/// Only root can give a file away. If not even the group can be kept, the file's own group gets no access.
#[cfg(unix)]
pub(super) fn copy(model: &Metadata, file: &File, is_writable: bool) -> io::Result<()> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
    _ = fchown(file, None, Some(model.gid()));
    _ = fchown(file, Some(model.uid()), None);
    let present = file.metadata()?;
    let hidden = if present.gid() == model.gid() { 0 } else { 0o070 };
    let mode = model.mode() & !hidden | if is_writable { 0o600 } else { 0 };
    // Another member of the group may own the file, and only the owner could set its mode.
    if mode == present.mode() { Ok(()) } else { file.set_permissions(PermissionsExt::from_mode(mode)) }
}

/// Elsewhere a file inherits its access from its directory.
#[cfg(not(unix))]
pub(super) fn copy(_: &Metadata, _: &File, _: bool) -> io::Result<()> {
    Ok(())
}
