//! Coordinator processes on loopback, with their data in a temporary directory.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use seedbed_fleet::client;
use seedbed_fleet::config::{self, ClientConfig, ClusterFiles, CoordinatorConfig, Layout};
use seedbed_fleet::ledger::{LedgerPhase, LedgerStatus};
use seedbed_fleet::wire::{CoordinatorId, Endpoint};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::watch;

pub struct Coordinators {
    pub files: ClusterFiles,
    seedbed: PathBuf,
    endpoint: Endpoint,
    processes: Vec<Child>,
    _directory: TempDir,
}

impl Coordinators {
    pub async fn start(seedbed: &Path, count: usize) -> Result<Coordinators> {
        let directory = TempDir::new()?;
        let ports = (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
        let addresses = ports.into_iter().map(|port| Ok(port.local_addr()?.to_string()));
        let files =
            config::init(directory.path(), &Layout { coordinators: addresses.collect::<Result<_>>()? })?;
        let endpoint = ClientConfig::load(&files.client())?;
        let processes =
            endpoint.coordinators().map(|id| spawn(seedbed, &files, id)).collect::<Result<_>>()?;
        let cluster =
            Coordinators { files, seedbed: seedbed.into(), endpoint, processes, _directory: directory };
        for id in cluster.endpoint.coordinators() {
            cluster.until(|status| status.id == id && status.phase.has_rejoined()).await;
        }
        Ok(cluster)
    }

    pub async fn leader(&self) -> LedgerStatus {
        self.until(|status| matches!(status.phase, LedgerPhase::Leading { .. })).await
    }

    pub fn signal(&self, id: CoordinatorId, signal: Signal) -> Result<()> {
        let pid = self.processes[id as usize - 1].id().and_then(|pid| Pid::from_raw(pid as i32));
        Ok(kill_process(pid.context("the coordinator has ended")?, signal)?)
    }

    /// Kills and restarts a coordinator, and returns how long it takes to vote again.
    pub async fn restart(&mut self, id: CoordinatorId, empty_its_disk: bool) -> Result<Duration> {
        self.processes[id as usize - 1].kill().await?;
        if empty_its_disk {
            fs::remove_dir_all(CoordinatorConfig::load(&self.files.coordinator(id))?.0.data)?;
        }
        let start = Instant::now();
        self.processes[id as usize - 1] = spawn(&self.seedbed, &self.files, id)?;
        self.until(|status| status.id == id && status.phase.has_rejoined()).await;
        Ok(start.elapsed())
    }

    /// Keeps `longest` at the longest time for which a coordinator has followed a leader, and applied nothing.
    pub fn watch_followers(&self, longest: watch::Sender<Duration>) -> impl Future<Output = ()> + use<> {
        let endpoint = self.endpoint.clone();
        async move {
            let mut seen = BTreeMap::new();
            loop {
                for (id, answer) in client::status(&endpoint).await {
                    let Ok(LedgerStatus { phase: LedgerPhase::Following { .. }, applied, .. }) =
                        answer.map(|answer| answer.ledger)
                    else {
                        continue;
                    };
                    let since = *seen.entry((id, applied)).or_insert_with(Instant::now);
                    longest.send_modify(|longest| *longest = since.elapsed().max(*longest));
                }
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        }
    }

    /// Each coordinator's greatest resident size so far.
    pub fn memory(&self) -> String {
        let peak = |status: &str| {
            let kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
            Some(kib.parse::<u64>().ok()? >> 10)
        };
        format!("peak memory {} MiB", self.each("status", peak))
    }

    pub fn processor_time(&self) -> String {
        // User and system time, in hundredths of a second, are the 14th and 15th fields.
        let seconds = |stat: &str| {
            let ticks = stat.split_whitespace().skip(13).take(2).map(|field| field.parse::<u64>().ok());
            Some(ticks.sum::<Option<u64>>()? as f64 / 100.0)
        };
        format!("processor time {} s", self.each("stat", seconds))
    }

    fn each<T: ToString>(&self, file: &str, figure: impl Fn(&str) -> Option<T>) -> String {
        let of =
            |process: &Child| figure(&fs::read_to_string(format!("/proc/{}/{file}", process.id()?)).ok()?);
        let figures = self.processes.iter().map(|process| of(process).map_or("-".into(), |n| n.to_string()));
        figures.collect::<Vec<_>>().join(", ")
    }

    async fn until(&self, wanted: impl Fn(&LedgerStatus) -> bool) -> LedgerStatus {
        loop {
            let answers = client::status(&self.endpoint).await.into_iter();
            if let Some(status) = answers.filter_map(|(_, answer)| Some(answer.ok()?.ledger)).find(&wanted) {
                return status;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

fn spawn(seedbed: &Path, files: &ClusterFiles, id: CoordinatorId) -> Result<Child> {
    let mut command = Command::new(seedbed);
    command.arg("coordinator").arg(files.coordinator(id)).env("SEEDBED_LOG", "seedbed_fleet=warn");
    command.kill_on_drop(true).spawn().with_context(|| format!("cannot start {}", seedbed.display()))
}
