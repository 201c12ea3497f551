//! The three kinds of configuration file, one per role.
//!
//! A file holds everything that its process needs, certificates included, and lives outside the data
//! directory: a process whose data is gone still knows who it is and whom to ask. A relative `data` path
//! is relative to the file. A fourth file, which no process reads, holds the key that issues others.

mod certificates;
pub(crate) mod cluster_files;
pub(crate) mod error;
pub(crate) mod init;
mod keys;
mod reload;
pub(crate) mod roles;

pub(crate) use init::set_retention;
pub use init::{Layout, init};
pub use keys::{Holder, issue, revoke};

pub use crate::wire::{Credentials, Membership};
pub use cluster_files::ClusterFiles;
pub use error::ConfigError;
pub use roles::{ClientConfig, CoordinatorConfig, WorkerConfig};
