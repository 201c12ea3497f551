//! Removing the temporary files and directories of commands that were killed. They may hold keys.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tempfile::TempDir;

const HEX_DIGITS: usize = 8;

/// A new name for one. It ends in a checksum of the rest, so that no name which a person chose is taken for one.
pub fn temporary_name(prefix: &str) -> String {
    with_checksum(&format!("{prefix}{:0HEX_DIGITS$x}", fastrand::u32(..)))
}

fn with_checksum(stem: &str) -> String {
    format!("{stem}{}", &blake3::hash(stem.as_bytes()).to_hex()[..HEX_DIGITS])
}

fn is_temporary(name: &str, prefix: &str) -> bool {
    name.starts_with(prefix)
        && name.get(..prefix.len() + HEX_DIGITS).is_some_and(|stem| name == with_checksum(stem))
}

/// Makes a directory in `parent` that has such a name.
pub fn temporary_directory(parent: &Path, prefix: &str) -> io::Result<TempDir> {
    tempfile::Builder::new().prefix(&temporary_name(prefix)).rand_bytes(0).tempdir_in(parent)
}

/// Removes those in `parent` that were named with `prefix`, unless their commands still have them locked.
pub fn remove_abandoned(parent: &Path, prefix: &str) {
    // The next command tries again to remove what this one cannot.
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let path = entry.path();
        // A command locks one before it puts anything there.
        let is_filled = || match fs::read_dir(&path) {
            Ok(mut contents) => contents.next().is_some(),
            Err(_) => entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0),
        };
        if is_temporary(&entry.file_name().to_string_lossy(), prefix)
            && is_filled()
            && File::open(&path).is_ok_and(|it| it.try_lock().is_ok())
        {
            let _ = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        }
    }
}

#[test]
fn nothing_is_removed_whose_name_a_person_chose() {
    let (parent, prefix) = (tempfile::tempdir().unwrap(), ".seedbed-backup-");
    let own = temporary_name(prefix);
    let chosen = ["", "monday", "abc123.tmp", "2026010112000000", "1234567é12345678"]
        .map(|end| format!("{prefix}{end}"));
    let kept =
        Vec::from_iter(chosen.into_iter().chain([format!("{own}.saved"), temporary_name(".seedbed-keys-")]));
    for (index, name) in kept.iter().chain([&own]).enumerate() {
        let file =
            if index % 2 == 0 { parent.path().join(name).join("file") } else { parent.path().join(name) };
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, "contents")).unwrap();
    }

    remove_abandoned(parent.path(), prefix);

    assert!(kept.iter().all(|name| parent.path().join(name).exists()) && !parent.path().join(own).exists());
}
