//! A cluster inside the test's process, and scripted workers.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::Duration;

use seedbed_fleet::builds::Glibc;
use seedbed_fleet::client::{self, Client, Follower, ReadUntil, SweepUpdate};
use seedbed_fleet::config::{self, ClientConfig, ClusterFiles, CoordinatorConfig, Layout, WorkerConfig};
use seedbed_fleet::coordinator;
use seedbed_fleet::ledger::{self, SweepId, SweepSpec};
use seedbed_fleet::protocol::work::{Alarm, FromWorker, Job, JobReport, JobResult, Join, Lease, ToWorker};
use seedbed_fleet::wire::{CoordinatorId, Endpoint, KeyId, LeaderEvent, LeaderLink, Service};
use seedbed_format::{Digest, Divergence, Evidence, LogSummary, Plan, Series, Side, Trace, VirtualTime};
use seedbed_runner::FailureAlarm;
use tempfile::TempDir;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

pub const BUILD: &[u8] = b"an executable";

/// Runs a test, turning a hang into a failure. The coordinators' log is shown if it fails.
pub fn story(test: impl Future<Output = ()>) {
    let _an_earlier_test_has_begun_it = tracing_subscriber::fmt()
        .with_ansi(false)
        .with_test_writer()
        .with_env_filter("seedbed_fleet=info")
        .try_init();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    runtime.block_on(async {
        tokio::time::timeout(Duration::from_secs(120), test).await.expect("the test hangs")
    });
}

pub struct Cluster {
    running: BTreeMap<CoordinatorId, (oneshot::Sender<()>, JoinHandle<anyhow::Result<()>>)>,
    pub files: ClusterFiles,
    _directory: TempDir,
}

impl Cluster {
    /// Writes a cluster's files.
    pub fn configure(coordinators: u64) -> Cluster {
        let directory = tempfile::tempdir().unwrap();
        let files = config::init(directory.path(), &layout(coordinators)).unwrap();
        Cluster { running: BTreeMap::new(), files, _directory: directory }
    }

    pub fn start(coordinators: u64) -> Cluster {
        Cluster::configure(coordinators).run(coordinators)
    }

    /// Starts a new cluster on a backup.
    pub fn restore(backup: &Path, coordinators: u64) -> Cluster {
        let directory = tempfile::tempdir().unwrap();
        let files = ledger::restore(backup, directory.path(), &layout(coordinators), &Default::default())
            .unwrap()
            .files;
        Cluster { running: BTreeMap::new(), files, _directory: directory }.run(coordinators)
    }

    pub fn run(mut self, coordinators: u64) -> Cluster {
        for id in 1..=coordinators {
            let (config, endpoint) = CoordinatorConfig::load(&self.files.coordinator(id)).unwrap();
            let (stop, stopped) = oneshot::channel();
            let task =
                tokio::spawn(coordinator::run(config, endpoint, async { stopped.await.unwrap_or(()) }));
            self.running.insert(id, (stop, task));
        }
        self
    }

    pub async fn leader(&self) -> CoordinatorId {
        loop {
            self.client().sweeps().await.unwrap();
            let statuses = client::status(&self.submitter()).await;
            if let Some((id, _)) =
                statuses.iter().find(|(_, status)| status.as_ref().is_ok_and(|it| it.load.is_some()))
            {
                break *id;
            }
        }
    }

    pub async fn stop_leader(&mut self) {
        let leader = self.leader().await;
        let (stop, task) = self.running.remove(&leader).unwrap();
        drop(stop);
        task.await.unwrap().unwrap();
    }

    pub fn submitter(&self) -> Endpoint {
        ClientConfig::load(&self.files.client()).unwrap()
    }

    pub fn worker_endpoint(&self) -> Endpoint {
        WorkerConfig::load(&self.files.worker()).unwrap().1
    }

    pub fn client(&self) -> Client {
        let mut client = Client::new(&self.submitter());
        client.never_give_up(drop);
        client
    }

    pub async fn submit(&self, runs: u64) -> SweepId {
        self.submit_with(runs, SweepSpec::default()).await
    }

    pub async fn submit_with(&self, runs: u64, spec: SweepSpec) -> SweepId {
        let id = SweepId(fastrand::u64(..));
        self.client().submit(id, spec, plan(runs), BUILD).await.unwrap();
        id
    }

    /// All the updates of a sweep, merged into one.
    pub async fn read(&self, sweep: SweepId, until: ReadUntil) -> SweepUpdate {
        let (mut client, mut follower) = (self.client(), Follower::new(sweep, until));
        let mut all = follower.next(&mut client).await.unwrap().unwrap();
        while let Some(update) = follower.next(&mut client).await.unwrap() {
            all.verdicts.extend(update.verdicts);
            all.unfinished.extend(update.unfinished);
            (all.sweep, all.mismatches) = (update.sweep, update.mismatches);
        }
        all
    }

    /// A worker with one slot, which has joined the leader.
    pub async fn worker(&self, machine: &str) -> Worker {
        self.worker_with(machine, None).await
    }

    pub async fn worker_with(&self, machine: &str, glibc: Option<Glibc>) -> Worker {
        let join = Join {
            machine: machine.into(),
            process: fastrand::u32(..),
            port: 0,
            slots: 1,
            memory: 1 << 40,
            glibc,
            held: vec![],
            ages: Vec::new(),
            not_started: 0,
        };
        let link = LeaderLink::new(&self.worker_endpoint(), Service::Work);
        let mut worker = Worker {
            join,
            link,
            leases: VecDeque::new(),
            unconfirmed: BTreeMap::new(),
            cancelled: vec![],
            revoked: vec![],
        };
        while !worker.link.is_connected() {
            worker.hear().await;
        }
        worker
    }
}

/// Each cluster has a loopback address to itself, so ports never clash.
pub fn layout(coordinators: u64) -> Layout {
    let host = format!("127.{}.{}.{}", fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
    Layout { coordinators: (0..coordinators).map(|index| format!("{host}:{}", 17411 + index)).collect() }
}

pub fn plan(runs: u64) -> Plan {
    Plan::new(vec![Series::new("scenario", format!("0..{runs}").parse().unwrap())]).unwrap()
}

pub struct Worker {
    join: Join,
    link: LeaderLink<ToWorker, FromWorker>,
    leases: VecDeque<Lease>,
    unconfirmed: BTreeMap<Job, JobReport>,
    cancelled: Vec<Job>,
    revoked: Vec<KeyId>,
}

impl Worker {
    async fn hear(&mut self) {
        match self.link.next().await {
            LeaderEvent::Connected(_) => {
                let held = self
                    .unconfirmed
                    .keys()
                    .copied()
                    .chain(self.leases.iter().map(|lease| lease.job))
                    .collect();
                self.link.send(FromWorker::Join(Join { held, ..self.join.clone() }));
                self.link.send(FromWorker::Reports(self.unconfirmed.values().cloned().collect()));
            }
            LeaderEvent::Message(ToWorker::Leases(leases)) => {
                // Like a real worker, it ignores a lease on a job whose result it still holds.
                let is_done = |report: &JobReport| report.result.why_unfinished().is_none();
                let is_new = |lease: &Lease| !self.unconfirmed.get(&lease.job).is_some_and(is_done);
                self.leases.extend(leases.into_iter().filter(is_new))
            }
            LeaderEvent::Message(ToWorker::Confirmed(jobs)) => {
                self.unconfirmed.retain(|job, _| !jobs.contains(job))
            }
            LeaderEvent::Message(ToWorker::Cancel(jobs)) => {
                self.leases.retain(|lease| !jobs.contains(&lease.job));
                self.cancelled.extend(jobs);
            }
            LeaderEvent::Message(ToWorker::Revoked(keys)) => self.revoked = keys,
            LeaderEvent::Message(
                ToWorker::BuildSource { .. } | ToWorker::AlarmSaved(_) | ToWorker::Keep(..),
            )
            | LeaderEvent::Lost => {}
        }
    }

    pub async fn lease(&mut self) -> Lease {
        loop {
            match self.leases.pop_front() {
                Some(lease) => return lease,
                None => self.hear().await,
            }
        }
    }

    pub fn send_report(&mut self, lease: &Lease, result: JobResult) {
        let report = JobReport { job: lease.job, result };
        self.unconfirmed.insert(lease.job, report.clone());
        self.link.send(FromWorker::Reports(vec![report]));
    }

    /// Reports, and waits until all its reports are confirmed.
    pub async fn report(&mut self, lease: &Lease, result: JobResult) {
        self.send_report(lease, result);
        while !self.unconfirmed.is_empty() {
            self.hear().await;
        }
    }

    /// Says that a run has failed or diverged, and that its report will follow.
    pub fn raise_alarm(&self, lease: &Lease) {
        let JobResult::Verdict { verdict, .. } = failed(lease) else {
            unreachable!("a failure is a verdict")
        };
        let alarm = FailureAlarm { check: Some("the-real-bug".into()), log_hash: verdict.log_hash.unwrap() };
        self.link.send(FromWorker::Alarm(Alarm::new(lease.job, alarm)));
    }

    /// Passes the next `count` runs that it is given.
    pub async fn pass(&mut self, count: usize) {
        for _ in 0..count {
            let lease = self.lease().await;
            self.report(&lease, passed(&lease, "log")).await;
        }
    }

    /// Passes whatever it is given while `work` lasts.
    pub async fn pass_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            () = self.pass(usize::MAX) => unreachable!(),
            result = work => result,
        }
    }

    /// Finds that every audit of a verdict matches while `work` lasts, and ignores other leases.
    pub async fn match_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let audit = async {
            loop {
                let lease = self.lease().await;
                if lease.audited.is_some() {
                    self.report(&lease, JobResult::matched()).await;
                }
            }
        };
        tokio::select! {
            () = audit => unreachable!(),
            result = work => result,
        }
    }

    pub async fn is_told_to_refuse(&mut self, key: KeyId) {
        while !self.revoked.contains(&key) {
            self.hear().await;
        }
    }

    pub async fn is_told_to_drop(&mut self, lease: &Lease) {
        while !self.cancelled.contains(&lease.job) {
            self.hear().await;
        }
    }
}

/// A pass whose event log is `log`.
pub fn passed(lease: &Lease, log: &str) -> JobResult {
    ended(lease, Evidence::Passed(summary(log)))
}

/// A failure, always with the same event log.
pub fn failed(lease: &Lease) -> JobResult {
    let sample = include_bytes!("../../../seedbed-format/tests/samples/fail.seedbed");
    ended(lease, Trace::decode(sample).unwrap().evidence)
}

/// A divergence whose first difference was not found.
pub fn diverged(lease: &Lease) -> JobResult {
    let [first, second] =
        ["one", "other"].map(|log| Side { description: log.into(), log: summary(log), entries: vec![] });
    let divergence = Divergence { first, second, window: 0..1, at: None, participants: vec![] };
    ended(lease, Evidence::Diverged(divergence.into()))
}

fn summary(log: &str) -> LogSummary {
    let hash = Digest::of(log.as_bytes());
    LogSummary { hash, checkpoints: vec![], events: 1, datagrams: 1, nodes: 1, time: VirtualTime::default() }
}

fn ended(lease: &Lease, evidence: Evidence) -> JobResult {
    let (verdict, file) = Trace::new(lease.build, lease.run.clone(), evidence).verdict();
    JobResult::verdict(verdict, file)
}

pub fn unfinished(id: u64, uses_try: bool) -> JobResult {
    JobResult::Unfinished {
        id,
        reason: format!("reason {id}"),
        uses_try,
        usage: Default::default(),
        of_twin: false,
    }
}
