//! A local cluster, set up as the operations page says, and the single steps that faults are made of.
//!
//! Every step is noted in the history. Every wait is for an event, and fails once the patience has run out.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::Deserialize;
use tokio::process::Command;
use tokio::task::block_in_place;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use super::disk::Disk;
use super::link::Link;
use super::network::{Cut, Network, Party};
use super::process::{LogReader, Process};
use crate::history::Recorder;
use crate::load::Workload;

/// The size and settings of a local cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct ClusterOptions {
    /// How many coordinators: 3 or 5
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub coordinators: usize,
    /// How many workers
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub workers: usize,
    /// How many slots each has
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub slots: usize,
    // This shows whether acknowledged data was really synced. It is off because it needs root, so turn it on after a
    // change to the ledger's writes. See `journal/checking-from-outside.md`.
    /// Make every kill of a coordinator lose its unsynced writes. It mounts images, so it needs root
    #[arg(long)]
    pub power_cuts: bool,
    /// The coordinators' `log_kib`. The snapshot episodes wait for this much to be written
    #[arg(long, value_name = "KIB", default_value_t = 512)]
    pub log_kib: i64,
    /// Begin with the `seedbed` and the `canaries` build of an earlier release, which are in this directory, and upgrade
    #[arg(long, value_name = "DIR")]
    pub upgrade_from: Option<PathBuf>,
    /// What lies between two coordinators
    #[command(flatten)]
    pub link: Link,
}

const POLL: Duration = Duration::from_millis(100);
/// A verdict and its trace take more of the log than this.
const VERDICT_BYTES_MIN: usize = 256;
/// A slower cluster has collapsed. A machine with nine times more work than cores still made twice as many.
const VERDICTS_PER_SECOND_MIN: usize = 3;

/// The processes, their disks and the network between them.
pub struct Cluster<'a> {
    /// In order of id.
    pub coordinators: Vec<Party>,
    /// In order of id.
    pub workers: Vec<Party>,
    /// The links of coordinators, workers and recorded clients.
    pub network: Network,
    /// Where steps are noted.
    pub recorder: &'a Recorder,
    /// Holds the configuration, disks and logs.
    pub directory: &'a Path,
    /// The build and the suite that clients submit.
    pub workload: &'a Workload,
    /// The `seedbed` of an earlier release, until the upgrade.
    earlier: RefCell<Option<PathBuf>>,
    log_bytes: usize,
    /// The workers' argument.
    slots: String,
    running: RefCell<BTreeMap<Party, Process>>,
    disks: RefCell<BTreeMap<Party, Disk>>,
    addresses: RefCell<BTreeMap<Party, SocketAddr>>,
}

/// One line of `seedbed cluster status`.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
struct Status {
    leading: bool,
    rejoined: bool,
    ledger: Option<Progress>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default)]
struct Progress {
    term: u64,
    applied: u64,
    purged: u64,
    phase: Option<Phase>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(untagged)]
enum Phase {
    WaitsForPeers {
        #[serde(rename = "Surveying")]
        _peers: serde::de::IgnoredAny,
    },
    Other(serde::de::IgnoredAny),
}

impl<'a> Cluster<'a> {
    /// Creates a cluster in an empty directory, and waits until it is whole.
    pub async fn create(
        options: &ClusterOptions,
        workload: &'a Workload,
        directory: &'a Path,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let coordinators: Vec<_> = (1..=options.coordinators).map(Party::Coordinator).collect();
        let workers: Vec<_> = (1..=options.workers).map(Party::Worker).collect();
        let (network, running, disks, addresses) = Default::default();
        let log_bytes = usize::try_from(options.log_kib)? << 10;
        let mut cluster = Self {
            coordinators,
            workers,
            network,
            recorder,
            directory,
            workload,
            earlier: options.upgrade_from.as_ref().map(|it| it.join("seedbed")).into(),
            log_bytes,
            slots: format!("--slots={}", options.slots),
            running,
            disks,
            addresses,
        };

        cluster.network.separate_coordinators(options.link);
        let founded = directory.join("founded");
        let names: Vec<_> = (1..=options.coordinators).map(|port| format!("127.0.0.1:{port}")).collect();
        let mut init = Command::new(cluster.seedbed());
        let output =
            init.args(["cluster", "init", "--coordinators", &names.join(",")]).arg(&founded).output().await?;
        ensure!(output.status.success(), "cluster init: {}", String::from_utf8_lossy(&output.stderr));

        for party in cluster.everyone() {
            let name = match party {
                Party::Coordinator(_) => format!("{party:?}"),
                Party::Worker(_) => "worker".into(),
                Party::Clients => "client".into(),
            };
            let mut links = Vec::new();
            for &coordinator in &cluster.coordinators {
                links.push(cluster.network.link(party, coordinator).await?.to_string());
            }
            edit(&founded.join(format!("{name}.toml")), &cluster.config(party), |config| {
                config["cluster"]["coordinators"] = links.into();
                if let Some(ledger) = config.get_mut("ledger") {
                    ledger["log_kib"] = options.log_kib.into();
                }
            })?;
            if party != Party::Clients {
                let is_coordinator = cluster.coordinators.contains(&party);
                let disk =
                    Disk::create(directory.join(format!("{party:?}")), options.power_cuts && is_coordinator)?;
                if is_coordinator {
                    disk.restore(&founded.join(name))?;
                    cluster.give_address(party)?;
                }
                cluster.disks.get_mut().insert(party, disk);
            }
        }
        cluster.start(&[&cluster.coordinators[..], &cluster.workers].concat())?;
        cluster.whole().await?;
        Ok(cluster)
    }

    /// The command that processes and operators run.
    pub fn seedbed(&self) -> PathBuf {
        self.earlier.borrow().as_ref().unwrap_or(&self.workload.seedbed).clone()
    }

    /// Whatever starts from now on is of this release.
    pub fn upgrade(&self) {
        self.earlier.take();
    }

    /// Edits the `[ledger]` table of every coordinator's file.
    pub fn set_in_every_ledger(&self, name: &str, value: i64) -> Result<()> {
        self.coordinators.iter().map(|&party| self.config(party)).try_for_each(|file| {
            edit(&file, &file, |config| {
                config["ledger"].as_table_mut().map(|ledger| ledger.insert(name.into(), value.into()));
            })
        })
    }

    /// The coordinators, the workers and the clients.
    pub fn everyone(&self) -> Vec<Party> {
        [&self.coordinators[..], &self.workers, &[Party::Clients]].concat()
    }

    /// A party's configuration file.
    pub fn config(&self, party: Party) -> PathBuf {
        self.directory.join(format!("{party:?}.toml"))
    }

    /// Each coordinator has an IP address to itself, so that nothing takes its port while it is down.
    fn give_address(&self, coordinator: Party) -> Result<()> {
        let ip = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let address = TcpListener::bind((ip, 0))?.local_addr()?;
        self.network.place(coordinator, address);
        self.addresses.borrow_mut().insert(coordinator, address);
        let file = self.config(coordinator);
        edit(&file, &file, |config| config["listen"] = address.to_string().into())
    }

    /// Starts those of these that are not running.
    pub fn start(&self, parties: &[Party]) -> Result<()> {
        for &party in parties {
            if self.running.borrow().contains_key(&party) {
                continue;
            }
            self.recorder.note(format!("start {party:?}"))?;
            let role =
                if self.workers.contains(&party) { &["worker", &self.slots][..] } else { &["coordinator"] };
            let config = self.config(party);
            let data = self.disks.borrow()[&party].data();
            let mut arguments: Vec<_> = role.iter().map(AsRef::as_ref).collect();
            arguments.extend([config.as_os_str(), "--data".as_ref(), data.as_os_str()]);
            let process = Process::start(&self.seedbed(), &arguments, &config.with_extension("log"))?;
            self.running.borrow_mut().insert(party, process);
        }
        Ok(())
    }

    fn each_running(&self, parties: &[Party], act: impl Fn(&mut Process) -> Result<()>) -> Result<()> {
        let mut running = self.running.borrow_mut();
        let mut chosen = running.iter_mut().filter(|(party, _)| parties.contains(party));
        chosen.try_for_each(|(party, process)| act(process).with_context(|| format!("{party:?}")))
    }

    /// Sends SIGKILL to all of these at once, and waits until they are gone. Mounted disks lose their unsynced writes.
    pub async fn kill(&self, parties: &[Party]) -> Result<()> {
        self.recorder.note(format!("kill {parties:?}"))?;
        self.each_running(parties, |process| process.signal(Signal::KILL))?;
        let killed: Vec<_> =
            parties.iter().filter_map(|party| self.running.borrow_mut().remove(party)).collect();
        futures_util::future::try_join_all(killed.into_iter().map(Process::ended)).await?;
        parties.iter().try_for_each(|&party| self.with_disk(party, Disk::power_off))?;
        parties.iter().try_for_each(|&party| self.with_disk(party, Disk::power_on))
    }

    /// The process id of a party that is running.
    pub fn pid_of(&self, party: Party) -> Result<rustix::process::Pid> {
        Ok(self.running.borrow().get(&party).context("it is not running")?.pid)
    }

    /// Freezes these.
    pub fn pause(&self, parties: &[Party]) -> Result<()> {
        self.recorder.note(format!("pause {parties:?}"))?;
        self.each_running(parties, |process| process.signal(Signal::STOP))
    }

    /// The id of a process that is running.
    pub fn pid(&self, party: Party) -> Option<rustix::process::Pid> {
        self.running.borrow().get(&party).map(|process| process.pid)
    }

    /// Makes these processes' writes fail.
    pub fn fill(&self, parties: &[Party]) -> Result<()> {
        self.recorder.note(format!("fill the disks of {parties:?}"))?;
        self.each_running(parties, |process| process.set_full(true))
    }

    /// Changes what becomes of these processes' logs.
    pub fn set_log_reader(&self, parties: &[Party], reader: LogReader) -> Result<()> {
        self.recorder.note(format!("the reader of the logs of {parties:?}: {reader:?}"))?;
        block_in_place(|| self.each_running(parties, |process| process.set_log_reader(reader)))
    }

    /// Sends SIGTERM to a worker, and waits until it has exited with status 0.
    pub async fn drain(&self, worker: Party) -> Result<()> {
        self.recorder.note(format!("drain {worker:?}"))?;
        let mut process = self.running.borrow_mut().remove(&worker).context("it is not running")?;
        process.signal(Signal::TERM)?;
        self.patiently("the worker to drain", process.succeeded()).await
    }

    /// Waits until a coordinator says that it cannot rejoin without some peer.
    pub async fn waits_for_peers(&self, coordinator: Party) -> Result<()> {
        self.until_status("a coordinator to wait for its peers", &[coordinator], |statuses| {
            matches!(statuses[&coordinator].ledger?.phase?, Phase::WaitsForPeers { .. }).then_some(())
        })
        .await
    }

    /// Partitions the network.
    pub fn cut(&self, first: &[Party], second: &[Party], cut: Cut) -> Result<()> {
        self.network.cut(first, second, cut);
        self.recorder.note(format!("cut {first:?} from {second:?}: {cut:?}"))
    }

    /// Undoes all that was done to these, except to their data.
    pub fn mend(&self, parties: &[Party]) -> Result<()> {
        self.recorder.note(format!("mend {parties:?}"))?;
        self.network.heal(parties);
        self.each_running(parties, |process| process.set_full(false).and(process.signal(Signal::CONT)))?;
        self.start(parties)
    }

    /// Does something to a disk, while the proxies and clients carry on.
    pub fn with_disk<T>(&self, party: Party, act: impl FnOnce(&Disk) -> Result<T>) -> Result<T> {
        block_in_place(|| act(&self.disks.borrow()[&party]))
    }

    /// Starts a coordinator again on an empty machine, and hands back the old process, which is left as it is.
    pub fn replace(&self, coordinator: Party) -> Result<Process> {
        self.recorder.note(format!("replace {coordinator:?}"))?;
        let old = self.running.borrow_mut().remove(&coordinator).context("it is not running")?;
        self.disks.borrow_mut().get_mut(&coordinator).expect("every process has a disk").replace();
        self.give_address(coordinator)?;
        self.start(&[coordinator])?;
        Ok(old)
    }

    /// Waits until one of these leads, and gives it.
    pub async fn leader_among(&self, among: &[Party]) -> Result<Party> {
        self.until_status("a leader", among, |statuses| {
            let leading = statuses.iter().filter(|(_, status)| status.leading);
            leading.max_by_key(|(_, status)| status.ledger.map(|ledger| ledger.term)).map(|(&party, _)| party)
        })
        .await
    }

    /// Waits until no disk is bad and there is a leader, and gives it.
    pub async fn whole(&self) -> Result<Party> {
        self.rejoined(&self.coordinators).await?;
        self.leader_among(&self.coordinators).await
    }

    /// Waits until all of these vote.
    pub async fn rejoined(&self, these: &[Party]) -> Result<()> {
        let rejoined = |statuses: &Statuses| statuses.values().all(|status| status.rejoined).then_some(());
        self.until_status("every coordinator to rejoin", these, rejoined).await
    }

    /// Waits until the others have purged what a coordinator that is cut off needs next, so that only a snapshot helps.
    /// Only writes bring a purge, so the wait goes on while verdicts come and are still too few to have filled the log.
    /// It fails once the slowest sound cluster would have filled it.
    pub async fn left_behind(&self, coordinator: Party) -> Result<()> {
        let is_left_behind = |statuses: &Statuses| {
            let applied = statuses[&coordinator].ledger?.applied;
            let mut others = statuses.iter().filter(|(party, _)| **party != coordinator);
            // It may hold a few entries more than it has applied.
            others
                .all(|(_, status)| status.ledger.is_some_and(|ledger| ledger.purged > applied + 50))
                .then_some(())
        };
        let needed = 2 * self.log_bytes / VERDICT_BYTES_MIN;
        let (enough, began) = (self.recorder.verdicts() + needed, Instant::now());
        let limit = Duration::from_secs((needed / VERDICTS_PER_SECOND_MIN) as u64);
        let is_still_filling = || {
            self.recorder.verdicts() < enough && self.recorder.quiet_for().as_secs() < self.workload.patience
        };
        loop {
            match self.until_status("the log to be purged", &self.coordinators, is_left_behind).await {
                Err(error) if error.is::<Elapsed>() && is_still_filling() => {
                    ensure!(began.elapsed() < limit, "verdicts came too slowly to fill the log in {limit:?}");
                }
                ended => return ended,
            }
        }
    }

    /// Waits until clients have seen more verdicts than were on their way.
    pub async fn progress(&self) -> Result<()> {
        let rounds = async {
            for _ in 0..5 {
                let seen = self.recorder.verdicts();
                while self.recorder.verdicts() == seen {
                    sleep(POLL).await;
                }
            }
            Ok(())
        };
        self.patiently("new verdicts", rounds).await
    }

    /// Fails if an event takes longer than the patience.
    pub async fn patiently<T>(&self, what: &str, event: impl Future<Output = Result<T>>) -> Result<T> {
        let patience = self.workload.patience;
        timeout(Duration::from_secs(patience), event)
            .await
            .with_context(|| format!("waited {patience} s for {what}"))?
    }

    async fn until_status<T>(
        &self,
        what: &str,
        of: &[Party],
        test: impl Fn(&Statuses) -> Option<T>,
    ) -> Result<T> {
        let mut statuses = Statuses::new();
        let poll = async {
            loop {
                self.each_running(&self.everyone(), Process::ensure_alive)?;
                statuses = self.status(of).await?;
                match test(&statuses) {
                    Some(found) => return Ok(found),
                    None => sleep(POLL).await,
                }
            }
        };
        self.patiently(what, poll).await.with_context(|| format!("the last status was {statuses:?}"))
    }

    /// Asks as an operator whom no partition affects.
    async fn status(&self, of: &[Party]) -> Result<Statuses> {
        // Asking a paused coordinator would take a timeout, so any other than these is swapped for one of them.
        let address =
            |party| self.addresses.borrow()[if of.contains(party) { party } else { &of[0] }].to_string();
        let addresses: Vec<_> = self.coordinators.iter().map(address).collect();
        let file = self.directory.join("operator.toml");
        edit(&self.config(Party::Clients), &file, |config| {
            config["cluster"]["coordinators"] = addresses.into()
        })?;
        let mut command = Command::new(self.seedbed());
        command.args(["cluster", "status", "--json", "--cluster"]).arg(file).kill_on_drop(true);
        let output = command.output().await?;
        let lines: Vec<Status> =
            serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?;
        ensure!(
            lines.len() == self.coordinators.len(),
            "status: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(self.coordinators.iter().copied().zip(lines).filter(|(party, _)| of.contains(party)).collect())
    }
}

type Statuses = BTreeMap<Party, Status>;

fn edit(from: &Path, to: &Path, change: impl FnOnce(&mut toml::Table)) -> Result<()> {
    let mut config = std::fs::read_to_string(from)?.parse()?;
    change(&mut config);
    Ok(std::fs::write(to, config.to_string())?)
}
