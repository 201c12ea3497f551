//! Backing up a running cluster, and founding a new cluster on a backup.
//!
//! A backup is the leader's state at one instant, taken after a majority has confirmed that it still leads. It
//! therefore has every verdict that was saved before it began, each with its trace and its sweep's build.

mod file;

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::select_ok;
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::time::{Instant, sleep};

use self::file::{BackupReader, BackupWriter, parent_of};
use super::peers::{PeerError, within};
use super::raft_types::{Proposal, RaftEntry, founding_entry};
use super::snapshot::receive_rows;
use super::store::{StateStore, Store};
use super::stored::Storable;
use super::{Command, LedgerView, Sweep, SweepState};
use crate::config::{self, ClusterFiles, CoordinatorConfig, Layout};
use crate::durable::{create_directory, sync_directory};
use crate::wire::{ClusterIdentity, Connection, Endpoint, Service};

/// How long a backup looks for a leader.
const LEADER_WAIT: Duration = Duration::from_secs(30);
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A backup begins again if its leader is lost, up to this many attempts in all.
const ATTEMPTS: u32 = 5;

/// A coordinator's first message to a caller that wants a backup. The pages follow `Ok`.
pub(super) type BackupOffer = Result<(), String>;

/// Writes a backup of the cluster to `path`, which must not exist, and returns its size.
pub async fn back_up(endpoint: &Endpoint, path: &Path) -> anyhow::Result<u64> {
    ensure!(!path.exists(), "{} exists already; choose another name", path.display());
    let cannot_write = || format!("cannot write {}", path.display());
    for _ in 0..ATTEMPTS {
        let mut writer = BackupWriter::beside(path).with_context(cannot_write)?;
        let mut connection = find_leader(endpoint).await?;
        loop {
            match receive_rows(&mut connection).await {
                Ok(Some(rows)) => writer.write(&rows).with_context(cannot_write)?,
                Ok(None) => return writer.finish(path).with_context(cannot_write),
                Err(error) => break tracing::warn!("the backup lost its coordinator: {error}"),
            }
        }
    }
    bail!("the backup lost its coordinator {ATTEMPTS} times; check the cluster and the network")
}

async fn find_leader(endpoint: &Endpoint) -> anyhow::Result<Connection> {
    let ask = async |id| {
        let offered = within(ANSWER_LIMIT, async {
            let mut connection = endpoint.connect(id, Service::Backup).await?;
            Ok(connection.recv::<BackupOffer>().await?.map(|()| connection))
        });
        let offered = offered.await.unwrap_or_else(|error: PeerError| Err(error.to_string()));
        offered.map_err(|why| format!("coordinator {id}: {why}"))
    };
    let deadline = Instant::now() + LEADER_WAIT;
    loop {
        match select_ok(endpoint.coordinators().map(|id| Box::pin(ask(id)))).await {
            Ok((connection, _)) => return Ok(connection),
            Err(why) if Instant::now() > deadline => {
                bail!("no coordinator has led for {LEADER_WAIT:?} ({why}); see `seedbed cluster status`")
            }
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Like [`config::init`], but every coordinator's data directory starts with the contents of `backup`. Returns the
/// sweeps too. Those that were open are paused, since the old cluster may have finished them.
pub fn restore(
    backup: &Path,
    directory: &Path,
    layout: &Layout,
) -> anyhow::Result<(ClusterFiles, Vec<Sweep>)> {
    let is_free = match fs::read_dir(directory) {
        Ok(mut entries) => entries.next().is_none(),
        Err(error) => error.kind() == ErrorKind::NotFound,
    };
    ensure!(is_free, "{} is not an empty directory; choose another", directory.display());
    let cannot_restore = || format!("cannot restore {}", backup.display());
    BackupReader::open(backup).and_then(BackupReader::verify).with_context(cannot_restore)?;

    // The directory appears whole or not at all. A coordinator that started without its data would found an empty
    // history under the same identity.
    let directory = &std::path::absolute(directory)?;
    create_directory(parent_of(directory))?;
    let staging = tempfile::tempdir_in(parent_of(directory))?;
    let files = config::init(staging.path(), layout)?;
    let (incarnation, mut sweeps) = (fastrand::u64(1..), Vec::new());
    for id in (1..).take(layout.coordinators.len()) {
        let (config, _) = CoordinatorConfig::load(&files.coordinator(id))?;
        fs::remove_dir_all(&config.data)?;
        sweeps = found_on(backup, &config.data, config.cluster.identity(), incarnation)
            .with_context(cannot_restore)?;
    }
    fs::rename(staging.path(), directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    sync_directory(parent_of(directory))?;
    Ok((ClusterFiles(directory.clone()), sweeps))
}

/// Makes one coordinator's data. Every founder must get the same `incarnation`, so that all have the same rows.
fn found_on(
    backup: &Path,
    data: &Path,
    cluster: ClusterIdentity,
    incarnation: u64,
) -> anyhow::Result<Vec<Sweep>> {
    let store = Store::open(data, &cluster, Default::default(), Default::default())?;
    let state = store.new_generation()?;
    let (mut reader, mut read) = (BackupReader::open(backup)?, io::Result::Ok(()));
    let is_whole =
        state.fill(std::iter::from_fn(|| reader.next_row().map_err(|error| read = Err(error)).ok()?))?;
    read?;
    ensure!(is_whole, "some of its rows are missing");
    state.apply(&founding_entries(&state, cluster.coordinators, incarnation)?)?;
    state.sync()?;
    store.install(state.into())?;
    store.log.continue_from(store.applied()?)?;
    store.adopt(cluster)?;
    Ok(LedgerView::new(store.state().view().rows()).sweeps()?)
}

/// Two entries that continue a restored `state` from before the first term: one names the new voters, and the other
/// pauses the open sweeps.
fn founding_entries(
    state: &StateStore,
    coordinators: usize,
    incarnation: u64,
) -> anyhow::Result<[RaftEntry; 2]> {
    let view = state.view();
    let open =
        LedgerView::new(view.rows()).sweeps()?.into_iter().filter(|sweep| sweep.state == SweepState::Open);
    let commands = open.map(|sweep| Command::Pause(sweep.id)).collect::<Vec<_>>().encode();
    let mut voters = founding_entry(coordinators);
    voters.log_id.index = view.meta()?.last_log_id.next_index();
    let mut pauses = RaftEntry {
        log_id: voters.log_id,
        payload: EntryPayload::Normal(Proposal { incarnation, commands }),
    };
    pauses.log_id.index += 1;
    Ok([voters, pauses])
}
