//! Which of the builds in a directory of results may start outside a sandbox.
//!
//! Such a directory may be anyone's, and can hold any file. So the mark of a build that this user has kept there holds what
//! only this machine's kernel could know: the copy's inode, and when that last changed. No archive or copy brings those along.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use seedbed_format::write_whole;

// This starts every kept build as it is, which `debug` needs, and any command on a machine without Landlock. It is off
// because a build can do all that its user can. See `journal/bugs/EV1-strangers-directory-has-no-sandbox.md`.
const TRUST_ALL: &str = "SEEDBED_TRUST_BUILDS";

/// Why a build is confined, and what to do if it cannot be.
pub const UNTRUSTED: &str = "you did not put this build here with seedbed, so it starts only in a sandbox. That needs \
    Landlock, and has neither gdb nor a build's own shared libraries. If you trust it, set SEEDBED_TRUST_BUILDS=1";

/// The file beside a kept executable that says who put it there. It is hidden, so that `builds/*` are the builds.
pub(crate) fn mark_of(executable: &Path) -> PathBuf {
    executable.with_file_name(format!(".{}.trusted", executable.file_name().unwrap_or_default().display()))
}

pub(crate) fn grant(executable: &Path) -> io::Result<()> {
    let (mark, identity) = (mark_of(executable), identity(executable)?);
    // Whoever made the directory may have linked it to a file of this user's.
    if mark.is_symlink() {
        fs::remove_file(&mark)?;
    }
    write_whole(&mark, 0o666, |mark| mark.write_all(identity.as_bytes()))
}

pub(crate) fn is_granted(executable: &Path) -> bool {
    let (mark, user) = (mark_of(executable), rustix::process::geteuid().as_raw());
    // Another user of this machine can see an inode too.
    mark.symlink_metadata().is_ok_and(|it| it.is_file() && it.uid() == user)
        && identity(executable).is_ok_and(|own| fs::read_to_string(&mark).is_ok_and(|text| text == own))
}

pub(crate) fn is_granted_to_all() -> bool {
    env::var_os(TRUST_ALL).is_some_and(|value| value == "1")
}

fn identity(executable: &Path) -> io::Result<String> {
    let file = executable.symlink_metadata()?;
    let name = executable.file_name().unwrap_or_default().display();
    Ok(format!("{name} {} {}.{:09}\n", file.ino(), file.ctime(), file.ctime_nsec()))
}
