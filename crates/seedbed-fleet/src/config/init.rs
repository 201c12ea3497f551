//! Creating a cluster: its identity, certificates, configuration files and first data directories.

use std::path::Path;

use super::certificates::Authority;
use super::cluster_files::{ClusterFiles, write_new};
use super::error::ConfigError;
use super::keys::{AuthorityFile, edit, key_of};
use super::roles::{ClientConfig, CoordinatorConfig, SIZES, WorkerConfig, listen_address};
use crate::durable;
use crate::ledger::config::LedgerSettings;
use crate::ledger::handle::Ledger;
use crate::wire::{Membership, Role};

/// Where a new cluster's coordinators are.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The `host:port` of each: one, three or five. A coordinator with a loopback address listens there, and any
    /// other on all interfaces. Workers listen on loopback only if all coordinators do.
    pub coordinators: Vec<String>,
}

/// Writes a new cluster's files into `directory`, readable by their owner alone. Overwrites nothing.
pub fn init(directory: &Path, layout: &Layout) -> Result<ClusterFiles, ConfigError> {
    let problem = |error: &dyn ToString| ConfigError::new(directory, error.to_string());
    let files = ClusterFiles(directory.to_owned());
    if !SIZES.contains(&layout.coordinators.len()) {
        return Err(problem(&format!(
            "a cluster has 1, 3 or 5 coordinators, not {}",
            layout.coordinators.len()
        )));
    }
    if files.coordinator(1).exists() || files.client().exists() {
        return Err(problem(&"already holds a cluster; choose another directory"));
    }
    let listens = layout.coordinators.iter().map(|address| listen_address(address));
    let listens = listens.collect::<Result<Vec<_>, _>>().map_err(|error| problem(&error))?;
    // Port 0 stands for any free one.
    let is_repeated = |at: &usize| {
        listens[*at].port() != 0 && layout.coordinators[..*at].contains(&layout.coordinators[*at])
    };
    if let Some(at) = (0..listens.len()).find(is_repeated) {
        return Err(problem(&format!("`{}` is the address of two coordinators", layout.coordinators[at])));
    }
    durable::create_directory(directory).map_err(|error| problem(&error))?;

    let id = format!("{:032x}", fastrand::u128(..));
    let authority = Authority::new(&id).map_err(|error| problem(&error))?;
    let membership = |role| {
        let tls = authority.issue(role).map_err(|error| problem(&error))?;
        Ok(Membership {
            id: id.clone(),
            coordinators: layout.coordinators.clone(),
            revoked: Default::default(),
            revoked_coordinators: Default::default(),
            tls,
        })
    };
    for (id, &listen) in (1..).zip(&listens) {
        let config = CoordinatorConfig {
            id,
            listen,
            data: format!("coordinator-{id}").into(),
            metrics: None,
            ledger: LedgerSettings::default(),
            cluster: membership(Role::Coordinator(id))?,
        };
        let data = directory.join(&config.data);
        Ledger::init(&data, &config.cluster.identity()).map_err(|error| ConfigError::new(&data, error))?;
        write_new(&files.coordinator(id), &config)?;
    }
    let (worker, client) = (membership(Role::Worker)?, membership(Role::Submitter)?);
    let issued = [
        (key_of(directory, &worker)?, "worker.toml".into()),
        (key_of(directory, &client)?, "client.toml".into()),
    ];
    write_new(&files.authority(), &AuthorityFile { key: authority.key(), issued: issued.into() })?;
    write_new(&files.worker(), &WorkerConfig::new(worker))?;
    write_new(&files.client(), &ClientConfig { cluster: client })?;
    durable::sync_directory(directory).map_err(|error| problem(&error))?;
    Ok(files)
}

/// Makes the coordinator's file at `path` keep the sweeps that `settings` keep.
pub(crate) fn set_retention(path: &Path, settings: &LedgerSettings) -> Result<(), ConfigError> {
    edit(path, |file| {
        if let Some(limit) = settings.max_ended_sweeps {
            file["ledger"]["max_ended_sweeps"] =
                toml_edit::value(i64::try_from(limit.get()).unwrap_or(i64::MAX));
        }
        file["ledger"]["keep_days"] = toml_edit::value(i64::from(settings.keep_days));
    })
}
