//! Backing up a running cluster, and founding a new cluster on a backup.
//!
//! A backup is the leader's state at one instant, taken after a majority has confirmed that it still leads. It
//! therefore has every verdict that was saved before it began, each with its trace and its sweep's build.

mod file;

use std::fs;
use std::io::{self, ErrorKind};
use std::panic::resume_unwind;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::future::select_all;
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::time::{Instant, sleep, timeout};

use self::file::{BackupReader, BackupWriter, parent_of};
use super::backup_offer::BackupOffer;
use super::command::Command;
use super::config::{DAY, LedgerSettings};
use super::machine::view::LedgerView;
use super::peers::within;
use super::raft_types::{MESSAGE_BYTES, Proposal, RaftEntry, founding_entry};
use super::record::{Retention, Sweep};
use super::snapshot::receive_rows;
use super::store::state::StateStore;
use super::store::{Store, has_this_format};
use super::store_error::StoreError;
use super::stored::storable::Storable;
use crate::abandoned::{remove_abandoned, temporary_directory};
use crate::config;
use crate::config::cluster_files::ClusterFiles;
use crate::config::error::ConfigError;
use crate::config::init::Layout;
use crate::config::roles::CoordinatorConfig;
use crate::durable::{create_directory, sync_directory};
use crate::wire::{
    ClusterIdentity, Connection, CoordinatorId, Endpoint, LeaderLink, SLOW_ELECTION_WAIT, Service,
};

/// How long a backup looks for a leader, unless slow disks explain the wait.
const LEADER_WAIT: Duration = Duration::from_secs(30);
/// A leader first has its majority confirm it, which may take four syncs of 5 s.
const ANSWER_LIMIT: Duration = Duration::from_secs(25);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A backup begins again if its leader is lost, up to this many attempts in all.
const ATTEMPTS: u32 = 5;
/// A follower waits 1.25 s before it forwards a backup.
const HEAD_START: Duration = Duration::from_secs(4);
const ROWS_QUEUED: usize = 64;
const STAGING_PREFIX: &str = ".seedbed-restore-";
const INTERRUPTED: &str = "interrupted; nothing was restored";

/// Writes a backup of the cluster to `path`, which must not exist, and returns its size.
pub async fn back_up(endpoint: &Endpoint, path: &Path) -> anyhow::Result<u64> {
    ensure!(!path.exists(), "{} exists already; choose another name", path.display());
    let cannot_write = || format!("cannot write {}", path.display());
    let mut lost = Vec::new();
    for _ in 0..ATTEMPTS {
        let mut writer = BackupWriter::beside(path).with_context(cannot_write)?;
        let (id, mut connection) = find_leader(endpoint, &lost).await?;
        lost.push(id);
        loop {
            match receive_rows(&mut connection.receiver).await {
                Ok(Some(rows)) => writer.write(&rows).with_context(cannot_write)?,
                Ok(None) => return writer.finish(path).with_context(cannot_write),
                Err(error) => break tracing::warn!("the backup lost its coordinator: {error}"),
            }
        }
    }
    bail!("the backup lost its coordinator {ATTEMPTS} times; check the cluster and the network")
}

/// Writes a backup of all that is on the disk of a stopped coordinator, with writes that it did not know to be saved. The copy that
/// it makes meanwhile needs as much room as its state.
pub fn back_up_stopped(config: &CoordinatorConfig, path: &Path) -> anyhow::Result<u64> {
    ensure!(!path.exists(), "{} exists already; choose another name", path.display());
    let data = config.data.display();
    let problem = "it holds no ledger of this release; back an earlier release's cluster up while that runs";
    ensure!(has_this_format(&config.data)?, ConfigError::new(&config.data, problem));
    let store = Store::open(&config.data, &config.cluster.identity(), Default::default(), Default::default())
        .with_context(|| format!("cannot open {data}; if its coordinator is running, leave out `--data`"))?;
    let (state, copy, log) = (store.state(), store.new_generation()?, store.log.view()?);
    ensure!(log.identity()?.is_some(), ConfigError::new(&config.data, "its coordinator had not caught up"));
    let (rows, queue) = std::sync::mpsc::sync_channel(ROWS_QUEUED);
    std::thread::scope(|scope| {
        let read = scope.spawn(move || state.view().read_all(|key, value| rows.send((key, value)).is_ok()));
        copy.fill(queue.into_iter())?;
        read.join().unwrap_or_else(|panic| resume_unwind(panic))
    })?;
    let next = || Ok::<_, StoreError>(copy.view().meta()?.last_log_id.next_index());
    while let entries @ [_, ..] = &log.entries(next()?..u64::MAX, MESSAGE_BYTES)?[..] {
        copy.apply(entries)?;
    }
    let cannot_write = || format!("cannot write {}", path.display());
    let (mut writer, mut written) = (BackupWriter::beside(path).with_context(cannot_write)?, Ok(()));
    copy.view().read_all(|key, value| {
        written = writer.write(&[(key, value)]);
        written.is_ok()
    })?;
    written.and_then(|()| writer.finish(path)).with_context(cannot_write)
}

/// The way through one that has been `lost` before may only stall again, so the others get a head start.
async fn find_leader(
    endpoint: &Endpoint,
    lost: &[CoordinatorId],
) -> anyhow::Result<(CoordinatorId, Connection)> {
    // Each is asked at its own pace, so that a silent one delays no other.
    let keep_asking = async |id| loop {
        sleep(HEAD_START * lost.iter().filter(|&&it| it == id).count() as u32).await;
        let offered = within(ANSWER_LIMIT, async {
            let mut connection = endpoint.connect(id, Service::Backup).await?;
            Ok(connection.recv::<BackupOffer>().await?.map(|()| connection))
        });
        match offered.await {
            Ok(Ok(connection)) => break (id, connection),
            _ => sleep(RETRY_INTERVAL).await,
        }
    };
    tokio::select! {
        (found, ..) = select_all(endpoint.coordinators().map(|id| Box::pin(keep_asking(id)))) => Ok(found),
        error = give_up(endpoint) => Err(error),
    }
}

/// Completes once a leader is no longer worth waiting for. It hears of slow disks as other commands do.
async fn give_up(endpoint: &Endpoint) -> anyhow::Error {
    let (mut link, began) = (LeaderLink::<(), ()>::new(endpoint, Service::Sweeps), Instant::now());
    loop {
        let listen = async {
            loop {
                link.next().await;
            }
        };
        let _always_late = timeout(LEADER_WAIT, listen).await;
        if began.elapsed() >= SLOW_ELECTION_WAIT || !(link.is_connected() || link.awaits_slow_election()) {
            let (waited, obstacles) = (began.elapsed().as_secs(), link.obstacles());
            return anyhow!(
                "no coordinator has led for {waited}s:\n{obstacles}\nSee `seedbed cluster status`."
            );
        }
    }
}

/// What [`restore`] has made.
#[derive(Debug)]
pub struct Restored {
    /// The new cluster's files.
    pub files: ClusterFiles,
    /// Its sweeps. Those that were open are paused, since the old cluster may have finished them.
    pub sweeps: Vec<Sweep>,
    /// The settings that its coordinators were given.
    pub settings: LedgerSettings,
    /// Whether the backup said which sweeps the old cluster kept. Otherwise the settings keep all that it has.
    pub has_old_settings: bool,
}

/// Like [`config::init`], but every coordinator's data directory starts with the contents of `backup`. If `stop` is
/// set first, it fails and leaves nothing.
pub fn restore(
    backup: &Path,
    directory: &Path,
    layout: &Layout,
    stop: &AtomicBool,
) -> anyhow::Result<Restored> {
    for place in [directory, parent_of(&std::path::absolute(directory)?)] {
        remove_abandoned(place, STAGING_PREFIX);
    }
    let is_free = match fs::read_dir(directory) {
        Ok(mut entries) => entries.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found")),
        Err(error) => error.kind() == ErrorKind::NotFound,
    };
    ensure!(is_free, ConfigError::new(directory, "it is not an empty directory; choose another"));
    let verified = BackupReader::open(backup).and_then(BackupReader::verify);
    verified.map_err(|error| ConfigError::new(backup, format!("cannot restore it: {error}")))?;

    // One that exists may be a mount point, a link or the working directory, so it is filled and not replaced.
    let (directory, exists) = (&std::path::absolute(directory)?, directory.exists());
    create_directory(parent_of(directory))?;
    let staging = temporary_directory(if exists { directory } else { parent_of(directory) }, STAGING_PREFIX)?;
    let in_use = fs::File::open(&staging)?;
    in_use.lock()?;
    let files = config::init(staging.path(), layout)?;
    let incarnation = fastrand::u64(1..);
    let restore_one = |id| {
        let path = files.coordinator(id);
        let (config, _) = CoordinatorConfig::load(&path)?;
        fs::remove_dir_all(&config.data)?;
        let store = found_on(backup, &config.data, config.cluster.identity(), incarnation, stop)
            .with_context(|| format!("cannot restore {}", backup.display()))?;
        let state = store.state().view();
        let view = LedgerView::new(state.rows());
        let (settings, has_old_settings) = (settings_for(&view)?, view.retention()?.is_some());
        config::set_retention(&path, &settings)?;
        let (files, sweeps) = (ClusterFiles(directory.clone()), view.sweeps()?);
        anyhow::Ok(Restored { files, sweeps, settings, has_old_settings })
    };
    // Each takes hundreds of syncs in a row, so on a busy disk they would take minutes in turn.
    let restored = std::thread::scope(|scope| {
        let ids = (1..).take(layout.coordinators.len());
        let threads = Vec::from_iter(ids.map(|id| scope.spawn(move || restore_one(id))));
        let results =
            threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
        results.collect::<anyhow::Result<Vec<_>>>()
    })?
    .pop();
    ensure!(!stop.load(Ordering::Relaxed), INTERRUPTED);
    let published =
        if exists { move_contents(staging.path(), directory) } else { fs::rename(&staging, directory) };
    published.with_context(|| format!("cannot create {}", directory.display()))?;
    sync_directory(parent_of(directory))?;
    Ok(restored.expect("a cluster has a coordinator"))
}

/// The data directories go first, so that no coordinator's file appears without its data.
fn move_contents(from: &Path, to: &Path) -> io::Result<()> {
    let mut entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.path().is_file());
    entries.iter().try_for_each(|entry| fs::rename(entry.path(), to.join(entry.file_name())))?;
    fs::remove_dir(from)?;
    sync_directory(to)
}

/// The old leader's settings. A backup from before data format 3 lacks them, so `keep_days` is lifted if a sweep has
/// outlived the default.
pub(super) fn settings_for(view: &LedgerView) -> anyhow::Result<LedgerSettings> {
    const DAYS_UNLIMITED: u32 = 36_500;
    let mut settings = LedgerSettings::default();
    if let Some(Retention { max_ended_sweeps, keep_for }) = view.retention()? {
        settings.max_ended_sweeps = max_ended_sweeps;
        settings.keep_days = (keep_for.as_secs() / DAY.as_secs()).try_into()?;
        return Ok(settings);
    }
    let (now, keep_for) = (view.clock()?, settings.retention().keep_for);
    if view.sweeps()?.iter().filter_map(|sweep| sweep.ended_at).any(|at| now - at > keep_for) {
        settings.keep_days = DAYS_UNLIMITED;
    }
    Ok(settings)
}

/// Makes one coordinator's data. Every founder must get the same `incarnation`, so that all have the same rows.
fn found_on(
    backup: &Path,
    data: &Path,
    cluster: ClusterIdentity,
    incarnation: u64,
    stop: &AtomicBool,
) -> anyhow::Result<Store> {
    let store = Store::open(data, &cluster, Default::default(), Default::default())?;
    let state = store.new_generation()?;
    let (mut reader, mut read) = (BackupReader::open(backup)?, io::Result::Ok(()));
    let rows = std::iter::from_fn(|| reader.next_row().map_err(|error| read = Err(error)).ok()?);
    let is_whole = state.fill(rows.take_while(|_| !stop.load(Ordering::Relaxed)))?;
    read?;
    ensure!(!stop.load(Ordering::Relaxed), INTERRUPTED);
    ensure!(is_whole, "some of its rows are missing");
    state.apply(&founding_entries(&state, cluster.coordinators, incarnation)?)?;
    state.sync()?;
    store.install(state.into())?;
    store.log.continue_from(store.applied()?)?;
    store.adopt(cluster)?;
    Ok(store)
}

/// Two entries that continue a restored `state` from before the first term: one names the new voters, and the other
/// pauses the open sweeps and forgets the old keys.
fn founding_entries(
    state: &StateStore,
    coordinators: usize,
    incarnation: u64,
) -> anyhow::Result<[RaftEntry; 2]> {
    let view = state.view();
    let open = LedgerView::new(view.rows()).open_sweeps()?;
    let commands =
        open.into_iter().map(Command::Pause).chain([Command::ForgetSubmitters]).collect::<Vec<_>>().encode();
    let mut voters = founding_entry(coordinators);
    voters.log_id.index = view.meta()?.last_log_id.next_index();
    let mut pauses = RaftEntry {
        log_id: voters.log_id,
        payload: EntryPayload::Normal(Proposal { incarnation, commands }),
    };
    pauses.log_id.index += 1;
    Ok([voters, pauses])
}

#[test]
fn a_client_backs_up_only_a_cluster_of_the_format_that_it_writes_in_the_file() {
    assert_eq!(Service::Backup.protocol(), format!("seedbed-backup/{}", super::stored::FORMAT).as_bytes());
}
