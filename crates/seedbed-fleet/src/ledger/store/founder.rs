//! The file that lets a disk begin a cluster's history.
//!
//! Its first line is the cluster's id, and its second the number of coordinators. That number is written by
//! `cluster init`, so no later edit of a configuration file can found a smaller cluster under the same id.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::durable::{create_directory, sync_directory};
use crate::ledger::store_error::StoreError;
use crate::wire::ClusterIdentity;

pub fn path(data: &Path) -> PathBuf {
    data.join("founder")
}

pub fn write(data: &Path, cluster: &ClusterIdentity) -> io::Result<()> {
    create_directory(data)?;
    let mut file = File::create(path(data))?;
    writeln!(file, "{}\n{}", cluster.id, cluster.coordinators)?;
    file.sync_all()?;
    sync_directory(data)
}

/// The cluster that the file in `data` founds. `listed` is the number of coordinators in the configuration.
///
/// Data format 1 wrote no number, and the configuration's may have been edited. Such a file founds nothing, but its
/// coordinator can still copy a history from its peers.
pub fn read(data: &Path, listed: usize) -> Result<Option<ClusterIdentity>, StoreError> {
    let text = fs::read_to_string(path(data))?;
    let mut words = text.split_whitespace();
    let id = words.next().unwrap_or_default().to_owned();
    let advice = format!(
        "{} does not say how many coordinators the cluster was made with; add that number as its second line",
        path(data).display()
    );
    match words.next().map(str::parse) {
        Some(Ok(coordinators)) => Ok(Some(ClusterIdentity { id, coordinators })),
        None if listed > 1 => {
            tracing::warn!("{advice}, and restart, unless the others have begun the cluster already");
            Ok(None)
        }
        _ => Err(StoreError::Unusable(advice)),
    }
}

pub fn remove(data: &Path) -> io::Result<()> {
    fs::remove_file(path(data))?;
    sync_directory(data)
}
