//! Putting a project back as it was, if `init` cannot finish.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use seedbed_format::Replacement;

/// Makes a `change` to these files, and undoes it if it fails. The copies are made first, since the cause may be a full disk.
pub(super) fn all_or_nothing(
    files: &[PathBuf],
    change: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut copies = Vec::new();
    for path in files {
        let copy = path.exists().then(|| Replacement::of(path, &fs::read(path)?)).transpose();
        copies.push(copy.with_context(|| format!("cannot copy {}, so nothing was changed", path.display()))?);
    }
    let Err(mut error) = change() else { return Ok(()) };
    for (path, copy) in files.iter().zip(copies) {
        let undone = match copy {
            Some(copy) => copy.put_in_place(),
            None if path.exists() => fs::remove_file(path),
            None => Ok(()),
        };
        if let Err(why) = undone {
            error = error.context(format!("{} was not put back ({why})", path.display()));
        }
    }
    Err(error)
}
