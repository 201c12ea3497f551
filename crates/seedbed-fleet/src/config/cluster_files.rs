//! Where a cluster's files lie.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use serde::Serialize;

use super::error::ConfigError;
use crate::wire::CoordinatorId;

/// Where a cluster's files are, in the directory given to [`init`](super::init()).
#[derive(Clone, Debug)]
pub struct ClusterFiles(pub PathBuf);

impl ClusterFiles {
    /// The configuration of coordinator `id`.
    pub fn coordinator(&self, id: CoordinatorId) -> PathBuf {
        self.0.join(format!("coordinator-{id}.toml"))
    }

    /// The key that issues the others, and the list of those issued.
    pub fn authority(&self) -> PathBuf {
        self.0.join("authority.toml")
    }

    /// The configuration that all workers share.
    pub fn worker(&self) -> PathBuf {
        self.0.join("worker.toml")
    }

    /// The configuration for submitting and reading sweeps. It is written last.
    pub fn client(&self) -> PathBuf {
        self.0.join("client.toml")
    }
}

/// Writes a file that only its owner can read. Overwrites nothing.
pub(super) fn write_new(path: &Path, config: &impl Serialize) -> Result<(), ConfigError> {
    let text = toml::to_string_pretty(config).map_err(|error| ConfigError::new(path, error))?;
    let mut options = OpenOptions::new();
    let written = options.write(true).create_new(true).mode(0o600).open(path).and_then(|mut file| {
        file.write_all(text.as_bytes())?;
        file.sync_all()
    });
    written.map_err(|error| ConfigError::new(path, error))
}
