//! What is in a data directory, and which of it is the store's own to move or remove.
//!
//! ```text
//! DATA/founder            Written by `init`, and removed by the first start
//! DATA/ledger/log/        The identity, the vote and the log
//! DATA/ledger/state-*/    The state; the log names the current one
//! DATA/damaged/           A ledger that failed a check, kept until its replacement has caught up
//! DATA/unidentified-*/    Such a ledger that does not say whose it is, kept for the operator
//! DATA/spare-room/zeros   Zeros that hold room back while the store is open
//! ```
//!
//! A `ledger` that is a link or a mount point stays where it is, and `damaged` and `unidentified-*` are made within it.
//! So is `spare-room`, if it lies on another disk.
//!
//! Anything else in `ledger` or `damaged` may be another ledger, as when the directory above the right one is given.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::listing::{list, or_empty};
use super::owner::Owner;
use crate::durable::{create_directory, sync_directory};
pub use crate::ledger::disk_space::LEDGER;
use crate::ledger::store_error::StoreError;

pub const LOG: &str = "log";
pub const SPARE_ROOM: &str = "spare-room";
const DAMAGED: &str = "damaged";
const UNIDENTIFIED: &str = "unidentified-";
/// Ends the name of a directory into which databases are being moved.
const PARTIAL: &str = "partial";

pub fn state(root: &Path, generation: u64) -> PathBuf {
    root.join(format!("state-{generation:016x}"))
}

/// The generations of the state in `root`.
pub fn states(root: &Path) -> io::Result<Vec<PathBuf>> {
    let generation = |path: &Path| u64::from_str_radix(path.to_str()?.rsplit_once("state-")?.1, 16).ok();
    let is_state = |path: &PathBuf| {
        path.file_name().and_then(|name| generation(name.as_ref())).is_some_and(|it| *path == state(root, it))
    };
    Ok(list(root)?.into_iter().filter(is_state).collect())
}

/// The log and the states in `root`, whether or not the log exists.
fn databases(root: &Path) -> io::Result<Vec<PathBuf>> {
    Ok([vec![root.join(LOG)], states(root)?].concat())
}

fn owners_in(root: &Path) -> io::Result<Vec<Owner>> {
    databases(root)?.iter().filter_map(|database| Owner::of(database).transpose()).collect()
}

/// Whose the logs and states in `data` say they are, including those that are set aside.
pub fn owners(data: &Path) -> io::Result<impl Iterator<Item = Owner>> {
    let [beside, within] = places_aside(data).map(|aside| owners_in(&aside));
    Ok(owners_in(&data.join(LEDGER))?.into_iter().chain(beside?).chain(within?))
}

fn places_aside(data: &Path) -> [PathBuf; 2] {
    [data.join(DAMAGED), data.join(LEDGER).join(DAMAGED)]
}

/// Fails, having changed nothing, unless `data` is new or has the form of a data directory.
pub fn check(data: &Path) -> Result<(), StoreError> {
    let refuse = |found: &Path, remedy: &str| {
        let (data, found) = (data.display(), found.display());
        Err(StoreError::Unusable(format!("{data} is not a data directory, since it has {found}; {remedy}")))
    };
    if let Some(state) = states(data)?.first() {
        return refuse(state, "give the directory above it");
    }
    let is_data = |path: &Path| path.join(LEDGER).join(LOG).exists() || super::founder::path(path).exists();
    if !is_data(data)
        && !data.join(DAMAGED).exists()
        && let Some(below) = list(data)?.iter().find(|path| is_data(path))
    {
        return refuse(below, "if that holds this coordinator's data, give it, and otherwise move it away");
    }
    for root in [LEDGER, DAMAGED].map(|name| data.join(name)) {
        let known = [databases(&root)?, vec![root.join("lost+found"), root.join(SPARE_ROOM)]].concat();
        let is_aside = |path: &Path| {
            path.file_stem()
                .is_some_and(|name| name == DAMAGED || name.to_string_lossy().starts_with(UNIDENTIFIED))
        };
        if let Some(foreign) = list(&root)?.into_iter().find(|path| !known.contains(path) && !is_aside(path))
        {
            let remedy =
                format!("if the data is in {}, give that, and otherwise move this away", root.display());
            return refuse(&foreign, &remedy);
        }
    }
    Ok(())
}

/// Moves a closed, damaged ledger out of the way, which leaves the disk blank.
pub fn set_aside(data: &Path, cluster: &str) -> Result<(), StoreError> {
    check(data)?;
    // Data that was set aside earlier has not been replaced yet, so it holds more than this does, and is the one to
    // keep.
    let [beside, within] = places_aside(data).map(|aside| list(&aside));
    if beside?.is_empty() && within?.is_empty() {
        move_ledger(&data.join(LEDGER), DAMAGED)?;
    } else {
        remove_ledger(&data.join(LEDGER), cluster)?;
    }
    Ok(sync_directory(data)?)
}

/// Removes what was set aside, now that it has been replaced.
pub fn remove_damaged(data: &Path, cluster: &str) -> io::Result<()> {
    places_aside(data).iter().try_for_each(|aside| remove_ledger(aside, cluster))
}

/// Gives the ledger in `root` another name, and returns where it is then.
fn move_ledger(root: &Path, name: &str) -> io::Result<PathBuf> {
    if !root.symlink_metadata()?.is_symlink() {
        match fs::rename(root, root.with_file_name(name)) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {}
            renamed => return renamed.map(|()| root.with_file_name(name)),
        }
    }
    move_within(root, name)
}

fn move_within(root: &Path, name: &str) -> io::Result<PathBuf> {
    let (whole, partial) = (root.join(name), root.join(name).with_extension(PARTIAL));
    create_directory(&partial)?;
    for database in databases(root)? {
        or_empty(fs::rename(&database, partial.join(database.file_name().expect("it has a name"))))?;
    }
    sync_directory(&partial)?;
    fs::rename(partial, &whole)?;
    sync_directory(root).map(|()| whole)
}

/// Goes on with a [`set_aside`] that was cut short, if there is one.
pub fn finish_setting_aside(data: &Path) -> io::Result<()> {
    let root = data.join(LEDGER);
    if root.join(DAMAGED).with_extension(PARTIAL).try_exists()? {
        move_within(&root, DAMAGED)?;
    }
    Ok(())
}

/// One that does not say that it is `cluster`'s is only moved.
fn remove_ledger(root: &Path, cluster: &str) -> io::Result<()> {
    let owners = owners_in(root)?;
    let is_ours = !owners.is_empty() && owners.iter().all(|owner| owner.cluster == cluster);
    let present = list(root)?;
    if !is_ours && databases(root)?.iter().any(|database| present.contains(database)) {
        let kept = move_ledger(root, &format!("{UNIDENTIFIED}{:08x}", fastrand::u32(..)))?;
        tracing::warn!(
            "{} holds damaged data that may be another cluster's; remove it if it is not needed",
            kept.display()
        );
        return Ok(());
    }
    // The log goes first, because a state without one is never taken for sound.
    databases(root)?.iter().try_for_each(|path| or_empty(fs::remove_dir_all(path)))?;
    or_empty(fs::remove_dir_all(root.join(SPARE_ROOM)))?;
    match fs::remove_dir(root) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::DirectoryNotEmpty | ErrorKind::NotADirectory | ErrorKind::ResourceBusy
            ) =>
        {
            Ok(())
        }
        removed => or_empty(removed),
    }
}
