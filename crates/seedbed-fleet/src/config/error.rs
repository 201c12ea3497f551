//! What is wrong with a configuration file.

use std::path::{Path, PathBuf};

/// Why a configuration could not be read or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    problem: String,
}

impl ConfigError {
    pub(crate) fn new(path: &Path, problem: impl ToString) -> ConfigError {
        ConfigError { path: path.to_owned(), problem: problem.to_string() }
    }
}
