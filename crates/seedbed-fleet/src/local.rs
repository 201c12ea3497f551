//! A whole cluster on this machine: the same processes, sockets and files as on many.
//!
//! The launcher restarts nothing. Its children are killed when it is dropped, and by the kernel when the
//! thread that started them ends, so not even `kill -9` leaves one behind.

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::StatVfsMountFlags;
use rustix::process::{Pid, Signal};
use serde::Serialize;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use crate::abandoned::{remove_abandoned, temporary_directory};
use crate::client;
use crate::config::{self, ClientConfig, ClusterFiles, ConfigError, CoordinatorConfig, Layout};
use crate::ledger::{Ledger, LedgerPhase};
use crate::protocol::sweeps::CoordinatorStatus;
use crate::wire::Endpoint;
use crate::worker::Capacity;

/// Below the range that Linux gives to outgoing connections, one of which could otherwise take the port of
/// a coordinator that is being restarted.
const PORTS: std::ops::Range<u16> = 10_000..32_768;

const TEMPORARY_PREFIX: &str = ".seedbed-cluster-";

const KEYS_PREFIX: &str = ".seedbed-keys-";

/// A temporary cluster has no operator, so it is given up once it has been unable to work for this long.
const STALL_LIMIT: Duration = Duration::from_secs(45);
const STALL_POLL: Duration = Duration::from_secs(1);
/// A poll takes longer only if this process was paused, and its cluster perhaps with it.
const STALL_POLL_MAX: Duration = Duration::from_secs(5);

const READY_POLL: Duration = Duration::from_millis(10);
const READY_LIMIT: Duration = Duration::from_secs(120);

/// How many processes to start.
#[derive(Clone, Copy, Debug)]
pub struct ClusterSize {
    /// One, three or five.
    pub coordinators: usize,
    /// They share this machine's cores and memory.
    pub workers: u32,
}

impl Default for ClusterSize {
    /// The least that survives the loss of any one process.
    fn default() -> Self {
        Self { coordinators: 3, workers: 2 }
    }
}

/// One of a local cluster's processes.
#[derive(Debug, Serialize)]
#[serde(tag = "type", rename = "process")]
pub struct LocalProcess {
    /// `coordinator` or `worker`.
    pub role: &'static str,
    /// Its process id.
    pub pid: u32,
    /// Its data directory.
    pub data: PathBuf,
    /// The command that starts it again.
    pub argv: Vec<PathBuf>,
    /// The file that receives its messages.
    pub log: PathBuf,
    #[serde(skip)]
    child: Child,
}

impl Drop for LocalProcess {
    fn drop(&mut self) {
        // Every process must survive a crash, so there is nothing to gain by asking it to stop.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Running coordinators and workers.
pub struct LocalCluster {
    files: ClusterFiles,
    endpoint: Endpoint,
    /// It has a coordinator's key, since the one in `client.toml` may have been revoked.
    for_status: Endpoint,
    processes: Vec<LocalProcess>,
    /// Where the data and the logs are.
    root: PathBuf,
    /// Dropped after the processes that write in it.
    _temporary: Option<TempDir>,
    /// Keeps a second launcher from mistaking this one's processes for its own.
    _lock: File,
    /// See [`reserve_ports`].
    _ports: Vec<UdpSocket>,
}

impl LocalCluster {
    /// Starts the cluster in `directory` from the `seedbed` executable, creating it unless it is there.
    pub fn start(seedbed: &Path, directory: &Path, shape: &ClusterSize) -> Result<Self> {
        Self::start_with(seedbed, directory, None, shape)
    }

    /// Starts a cluster that is removed when it is dropped, and waits until it is ready.
    ///
    /// Its data goes under `parent`, because the system's temporary directory may be in memory or forbid executing
    /// builds. Its private keys never do, since `parent` may be published. They are deleted once they have been read.
    pub async fn start_temporary(seedbed: &Path, parent: &Path, shape: &ClusterSize) -> Result<Self> {
        let data = fs::create_dir_all(parent)
            .and_then(|()| temporary_directory(parent, TEMPORARY_PREFIX))
            .with_context(|| format!("cannot write in {}", parent.display()))?;
        let executes = !rustix::fs::statvfs(data.path())?.f_flag.contains(StatVfsMountFlags::NOEXEC);
        ensure!(
            executes,
            "the file system of {} forbids executing builds; choose another --out",
            parent.display()
        );
        let keys = temporary_directory(&std::env::temp_dir(), KEYS_PREFIX)
            .context("cannot write in the temporary directory")?;
        let in_use = File::open(keys.path())?;
        in_use.lock()?;
        let mut cluster = Self::start_with(seedbed, &keys.path().join("cluster"), Some(data), shape)?;
        cluster.ready().await?;
        Ok(cluster)
    }

    fn start_with(
        seedbed: &Path,
        directory: &Path,
        temporary: Option<TempDir>,
        shape: &ClusterSize,
    ) -> Result<Self> {
        let root = std::path::absolute(temporary.as_ref().map_or(directory, TempDir::path))?;
        let mut files = ClusterFiles(std::path::absolute(directory)?);
        let mut ports = Vec::new();
        if !files.client().exists() {
            ports = reserve_ports(
                std::iter::repeat_with(|| fastrand::u16(PORTS)).take(1000),
                shape.coordinators,
            )?;
            let addresses = ports.iter().map(|socket| Ok(socket.local_addr()?.to_string()));
            files = config::init(&files.0, &Layout { coordinators: addresses.collect::<Result<_>>()? })?;
        }
        let endpoint = ClientConfig::load(&files.client())?;
        // Those of a cluster that is started again.
        ports.extend(endpoint.coordinators().filter_map(|id| UdpSocket::bind(endpoint.address_of(id)?).ok()));
        let existing = endpoint.coordinators().count();
        if existing != shape.coordinators {
            let problem = format!("its cluster has {existing} coordinators; pass --coordinators {existing}");
            bail!(ConfigError::new(directory, problem));
        }
        // Commands that change keys lock the directory that has them.
        let lock =
            if temporary.is_some() { File::open(&root) } else { File::create(root.join("launcher.lock")) }?;
        if lock.try_lock().is_err() {
            bail!(ConfigError::new(directory, "its cluster is already running"));
        }

        let mut processes = Vec::new();
        for id in endpoint.coordinators() {
            let (config, _) = CoordinatorConfig::load(&files.coordinator(id))?;
            let mut data = config.data;
            let mut arguments = vec![files.coordinator(id)];
            if temporary.is_some() {
                data = root.join(format!("coordinator-{id}"));
                Ledger::init(&data, &config.cluster.identity())?;
                arguments.extend(["--data".into(), data.clone()]);
            }
            processes.push(spawn(seedbed, "coordinator", data, arguments)?);
        }
        let machine = Capacity::of_this_machine()?;
        for index in 0..shape.workers {
            let data = root.join(format!("worker-{}", index + 1));
            let slots = ((machine.slots + index) / shape.workers).max(1);
            let memory_mib = (machine.memory >> 20) / u64::from(shape.workers);
            let limits = [format!("--slots={slots}").into(), format!("--memory-mib={memory_mib}").into()];
            let arguments = [files.worker(), "--data".into(), data.clone()].into_iter().chain(limits);
            processes.push(spawn(seedbed, "worker", data, arguments.collect())?);
        }
        let (_, for_status) = CoordinatorConfig::load(&files.coordinator(1))?;
        Ok(Self {
            files,
            endpoint,
            for_status,
            processes,
            root,
            _temporary: temporary,
            _lock: lock,
            _ports: ports,
        })
    }

    /// Where its configuration is.
    pub fn files(&self) -> &ClusterFiles {
        &self.files
    }

    /// A submitter's way to it.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// The processes that are not known to have ended.
    pub fn processes(&self) -> &[LocalProcess] {
        &self.processes
    }

    /// Waits until there is a leader and every worker has joined it. Fails if a process ends first.
    pub async fn ready(&mut self) -> Result<()> {
        let workers = self.processes.iter().filter(|process| process.role == "worker").count();
        let endpoint = self.for_status.clone();
        let readiness = || async {
            let statuses =
                Vec::from_iter(client::status(&endpoint).await.into_iter().flat_map(|(_, status)| status));
            let has_all =
                |status: &CoordinatorStatus| status.load.is_some_and(|load| load.workers >= workers as u64);
            if statuses.iter().any(has_all) {
                Readiness::Ready
            } else if statuses.iter().any(|status| status.ledger.phase == LedgerPhase::Opening) {
                Readiness::Opening
            } else {
                Readiness::Unready
            }
        };
        tokio::select! {
            is_ready = becomes_ready(readiness) => is_ready.then_some(()).with_context(|| {
                format!("the cluster is not ready after {READY_LIMIT:?}; see the logs in {}", self.root.display())
            }),
            ended = self.next_exit() => {
                let (process, status) = ended?;
                let log = fs::read_to_string(&process.log).unwrap_or_default();
                bail!("a {} ended ({status}): {}", process.role, log.lines().last().unwrap_or("it said nothing"))
            }
        }
    }

    /// Completes, with the reason, once the cluster has long been unable to work. That is so if it has no leader, if
    /// every worker is benched, or if it cannot save their results.
    pub fn stalled(&self) -> impl Future<Output = anyhow::Error> + use<> {
        let (endpoint, root) = (self.for_status.clone(), self.root.clone());
        let logs = Vec::from_iter(self.processes.iter().map(|process| process.log.clone()));
        async move {
            let works = || async {
                let statuses = client::status(&endpoint).await;
                let mut loads = statuses.iter().filter_map(|(_, status)| status.as_ref().ok()?.load);
                loads.any(|load| load.workers > load.workers_benched && !load.cannot_save)
            };
            until_stalled(works).await;
            let free = rustix::fs::statvfs(&root).map_or(0, |disk| disk.f_bavail * disk.f_frsize);
            let warnings = logs.iter().filter_map(|log| {
                let text = fs::read_to_string(log).ok()?;
                Some(format!("\n  {}", text.lines().rfind(|line| line.contains(" WARN "))?))
            });
            anyhow!(
                "the local cluster has been unable to work for {STALL_LIMIT:?}; its disk has {} MiB free{}",
                free >> 20,
                String::from_iter(warnings)
            )
        }
    }

    /// Waits for a process to end. Dropping the future loses nothing.
    pub async fn next_exit(&mut self) -> Result<(LocalProcess, ExitStatus)> {
        let mut exits = signal(SignalKind::child())?;
        loop {
            for index in 0..self.processes.len() {
                if let Some(status) = self.processes[index].child.try_wait()? {
                    return Ok((self.processes.remove(index), status));
                }
            }
            exits.recv().await;
        }
    }
}

/// Removes what killed launchers left of their temporary clusters: the data under `parent`, and the keys.
pub fn remove_abandoned_clusters(parent: &Path) {
    remove_abandoned(parent, TEMPORARY_PREFIX);
    remove_abandoned(&std::env::temp_dir(), KEYS_PREFIX);
}

fn spawn(seedbed: &Path, role: &'static str, data: PathBuf, arguments: Vec<PathBuf>) -> Result<LocalProcess> {
    let argv = [vec![seedbed.into(), role.into()], arguments].concat();
    let log = data.with_added_extension("log");
    let child = Command::new(seedbed)
        .args(["tethered", &std::process::id().to_string(), "--"])
        .args(&argv)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(File::options().create(true).append(true).open(&log)?)
        .spawn()
        .with_context(|| format!("cannot start {}", seedbed.display()))?;
    Ok(LocalProcess { role, pid: child.id(), data, argv, log, child })
}

/// Becomes `program`, which the kernel will kill when `launcher`, this process's parent, ends. This is
/// the hidden `seedbed tethered` command, and it returns only with an error.
pub fn tether(launcher: i32, program: &Path, arguments: &[OsString]) -> Result<Infallible> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(rustix::process::getppid() == Pid::from_raw(launcher), "the launcher has already ended");
    Err(Command::new(program).args(arguments).exec().into())
}

/// Chooses free ports, which no other launcher will choose while the sockets are open.
///
/// A coordinator's own port is free until it starts and whenever it restarts, so the UDP port of that number stands for it.
fn reserve_ports(candidates: impl Iterator<Item = u16>, count: usize) -> Result<Vec<UdpSocket>> {
    let reserve = |address| UdpSocket::bind(address).ok().filter(|_| TcpListener::bind(address).is_ok());
    let held = Vec::from_iter(candidates.filter_map(|port| reserve((Ipv4Addr::LOCALHOST, port))).take(count));
    ensure!(held.len() == count, "cannot find {count} free ports on 127.0.0.1");
    Ok(held)
}

#[test]
fn two_launchers_that_try_the_same_ports_choose_different_ones() {
    let candidates = Vec::from_iter(std::iter::repeat_with(|| fastrand::u16(PORTS)).take(1000));
    let held = [(); 2].map(|()| reserve_ports(candidates.iter().copied(), 3).unwrap());
    let addresses = held.iter().flatten().map(|socket| socket.local_addr().unwrap());
    assert_eq!(std::collections::BTreeSet::from_iter(addresses).len(), 6);
}

#[derive(Clone, Copy)]
enum Readiness {
    /// A store is being opened, which takes over a hundred syncs. Its coordinator would say so if one of them hung.
    Opening,
    Unready,
    Ready,
}

/// Gives up [`READY_LIMIT`] after the last store has opened.
async fn becomes_ready<F: Future<Output = Readiness>>(readiness: impl Fn() -> F) -> bool {
    let mut since = tokio::time::Instant::now();
    while since.elapsed() < READY_LIMIT {
        match readiness().await {
            Readiness::Opening => since = tokio::time::Instant::now(),
            Readiness::Unready => {}
            Readiness::Ready => return true,
        }
        tokio::time::sleep(READY_POLL).await;
    }
    false
}

#[tokio::test(start_paused = true)]
async fn a_cluster_is_waited_for_as_long_as_its_stores_are_opening() {
    for (opened, ready, is_ready) in [(0, 1, true), (600, 700, true), (0, 130, false), (600, 730, false)] {
        let began = tokio::time::Instant::now();
        let readiness = || async {
            match began.elapsed().as_secs() {
                second if second < opened => Readiness::Opening,
                second if second < ready => Readiness::Unready,
                _ => Readiness::Ready,
            }
        };
        assert_eq!(becomes_ready(readiness).await, is_ready, "{opened} {ready}");
    }
}

/// Benched workers are tried again now and then, so one good moment does not clear the count.
async fn until_stalled<F: Future<Output = bool>>(works: impl Fn() -> F) {
    let mut stall = Duration::ZERO;
    while stall < STALL_LIMIT {
        let began = tokio::time::Instant::now();
        tokio::time::sleep(STALL_POLL).await;
        let (works, took) = (works().await, began.elapsed().min(STALL_POLL_MAX));
        stall = if works { stall.saturating_sub(took) } else { stall + took };
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_is_timed_with_the_waits_for_coordinators_that_do_not_answer() {
    let began = tokio::time::Instant::now();
    until_stalled(|| async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        false
    })
    .await;
    assert_eq!(began.elapsed().as_secs(), 48);
}
