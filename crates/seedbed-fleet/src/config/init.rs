//! Creating a cluster: its identity, certificates, configuration files and first data directories.

use std::fs::OpenOptions;
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use serde::Serialize;

use super::certificates::Authority;
use super::keys::{AuthorityFile, edit, key_of};
use super::{ClientConfig, ConfigError, CoordinatorConfig, Membership, SIZES, WorkerConfig};
use crate::durable;
use crate::ledger::{Ledger, LedgerSettings};
use crate::wire::{CoordinatorId, Role};

/// Where a new cluster's coordinators are.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The `host:port` of each: one, three or five. A coordinator with a loopback address listens there, and any
    /// other on all interfaces. Workers listen on loopback only if all coordinators do.
    pub coordinators: Vec<String>,
}

/// Where a cluster's files are, in the directory given to [`init`].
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

/// Where to listen in order to be reached at `address`.
pub(super) fn listen_address(address: &str) -> Result<SocketAddr, String> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.ok_or_else(|| format!("`{address}` is not a HOST:PORT"))?;
    let ip: IpAddr = match address.parse::<SocketAddr>() {
        Ok(literal) if literal.ip().is_loopback() => literal.ip(),
        Ok(SocketAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip, port))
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
