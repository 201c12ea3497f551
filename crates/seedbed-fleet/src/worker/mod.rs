//! The worker: it executes the leader's leases in the sandbox, and reports until it is confirmed.
//!
//! A worker needs no leader in order to carry on with what it holds. Each new session opens with the list of
//! its jobs, and its unconfirmed reports follow, so a failover loses no work. Its disk has only a cache
//! of builds, its unconfirmed alarms and revoked keys. It may be killed at any moment: the leader then gives its jobs to others.
//!
//! The decisions are in `machine`, which does no I/O. This file connects it to the leader, the slots and the builds.

mod alarms;
mod capacity;
mod disk_watch;
mod jobs;
mod local_builds;
pub(crate) mod machine;
mod monitoring;
mod reports;
mod revocations;
mod slot;
#[cfg(test)]
mod tests;
mod twin;

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use seedbed_runner::{AttemptCores, Lender, Options};
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use alarms::AlarmFiles;
pub use capacity::Capacity;
use disk_watch::{Disk, DiskWatch};
use jobs::{ATTEMPTS_PER_SLOT_MAX, SlotId};
use local_builds::{BuildEvent, LocalBuilds};
use machine::{Worker, WorkerEffect};
use slot::{Notice, Slot};

use crate::builds::{Cache, Distributor, Glibc, PackError};
use crate::config::WorkerConfig;
use crate::monitoring::{Gauges, Monitored, Monitoring};
use crate::protocol::work::{Alarm, FromWorker, Join, ToWorker};
use crate::sandbox::Sandbox;
use crate::wire::{Endpoint, LeaderEvent, LeaderLink, Service};

/// How many bytes of builds a worker keeps on disk.
const CACHE_BYTES: u64 = 2 << 30;

/// How often unanswered requests for a build's source are repeated, and unused builds are released.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

/// How often a worker without a leader says why.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Works until `drain` completes. It then takes no new job, and returns once its running jobs have been reported.
/// It fails if the cluster then refuses it. Dropping the future ends the jobs at once.
pub async fn run(
    config: &WorkerConfig,
    endpoint: &Endpoint,
    sandbox: &Sandbox,
    drain: impl Future<Output = ()>,
) -> Result<()> {
    let machine = Capacity::of_this_machine()?;
    let capacity = Capacity {
        slots: config.slots.unwrap_or(machine.slots),
        memory: config.memory_mib.map_or(machine.memory, |mib| mib.saturating_mul(1 << 20)),
    };
    ensure!((1..=4096).contains(&capacity.slots), "a worker has 1 to 4096 slots, not {}", capacity.slots);
    let builds = config.data.join("builds");
    std::fs::create_dir_all(&builds).with_context(|| format!("cannot create {}", builds.display()))?;
    let revocations = revocations::RevocationFile::recall(&config.data, &config.cluster.id, endpoint);
    let distributor = Distributor::new(endpoint.clone(), Cache::new(builds.clone(), CACHE_BYTES));
    let listener =
        endpoint.listen(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;
    let monitoring = Monitoring::listen(config.metrics).await?;
    monitoring::describe_totals();

    let identity = Join {
        machine: rustix::system::uname().nodename().to_string_lossy().into(),
        process: fastrand::u32(..),
        port: listener.address().port(),
        slots: capacity.slots,
        memory: capacity.memory,
        glibc: Glibc::of_this_machine(),
        held: Vec::new(),
        ages: Vec::new(),
        not_started: 0,
    };
    tracing::info!("{} has {} slots and {} MiB", identity.name(), capacity.slots, capacity.memory >> 20);
    let alarm_files = AlarmFiles::new(&config.data, &config.cluster.id.to_string());
    let mut worker = Worker::new(identity, Instant::now());
    alarm_files.prepare();
    alarm_files.recall()?.into_iter().for_each(|alarm| worker.handle_alarm(alarm));
    let shared = Arc::new(Shared {
        worker: Mutex::new(worker),
        alarm_files,
        changed: Notify::new(),
        alarm_safe: Condvar::new(),
    });
    let watch = DiskWatch::new(builds);
    let driver = Driver {
        endpoint: endpoint.clone(),
        link: LeaderLink::new(endpoint, Service::Work),
        local_builds: LocalBuilds::new(distributor.clone()),
        slots: (0..capacity.slots as usize * ATTEMPTS_PER_SLOT_MAX)
            .map(|id| start_slot(id, &shared, sandbox, watch.disk.clone()))
            .collect(),
        shared: shared.clone(),
        disk: watch,
    };
    let monitor = async { Some(monitoring.as_ref()?.serve(&*shared).await) };
    tokio::select! {
        drained = driver.work(drain) => drained,
        _ = distributor.serve(listener) => unreachable!("serving never ends"),
        never = revocations.keep(endpoint) => match never {},
        Some(never) = monitor => match never {},
    }
}

/// The state machine, which the slots' threads feed as well as the driver.
struct Shared {
    worker: Mutex<Worker>,
    alarm_files: AlarmFiles,
    /// Notified when a slot has left the driver something to do.
    changed: Notify,
    /// Notified when an alarm has been written or confirmed.
    alarm_safe: Condvar,
}

impl Monitored for Shared {
    async fn examine(&self, gauges: &Gauges) -> Option<Result<(), String>> {
        let holdings = self.worker().holdings(Instant::now());
        Some(holdings.examine(gauges))
    }
}

impl Shared {
    fn worker(&self) -> MutexGuard<'_, Worker> {
        self.worker.lock().expect("the state machine does not panic")
    }

    /// Sends an alarm, and returns once the disk or the leader has it, so that a disk that hangs holds up no slot. A
    /// slot has one write under way at most, during which `is_writing` is set.
    fn raise(self: &Arc<Self>, alarm: Alarm, is_writing: &Arc<AtomicBool>) {
        let (id, alarm) = (alarm.id, alarm.bounded());
        self.worker().handle_alarm(alarm.clone());
        self.changed.notify_one();
        let wait = || {
            let waits = |worker: &mut Worker| is_writing.load(Ordering::Relaxed) && worker.holds_alarm(id);
            self.alarm_safe.wait_while(self.worker(), waits).expect("the state machine does not panic")
        };
        if !wait().holds_alarm(id) {
            return;
        }
        is_writing.store(true, Ordering::Relaxed);
        let write = {
            let (shared, is_writing) = (self.clone(), is_writing.clone());
            move || {
                shared.alarm_files.keep(&alarm);
                if !shared.worker().holds_alarm(id) {
                    shared.alarm_files.forget(id);
                }
                let _no_waiter_is_about_to_sleep = shared.worker();
                is_writing.store(false, Ordering::Relaxed);
                shared.alarm_safe.notify_all();
            }
        };
        if std::thread::Builder::new().spawn(write.clone()).is_err() {
            write();
        }
        drop(wait());
    }
}

fn start_slot(id: SlotId, shared: &Arc<Shared>, sandbox: &Sandbox, disk: Arc<Disk>) -> Slot {
    let ([for_notices, shared], is_writing) = ([shared.clone(), shared.clone()], Arc::default());
    let on_notice = move |notice| match notice {
        Notice::Alarm(alarm) => for_notices.raise(alarm, &is_writing),
        Notice::File(early) => {
            for_notices.worker().handle_early_file(early);
            for_notices.changed.notify_one();
        }
    };
    let attempt_cores = AttemptCores::From(Arc::new(SlotLender { slot: id, shared: shared.clone() }));
    let options = Options { wrapper: sandbox.prefix(), attempt_cores, ..Options::default() };
    Slot::new(options, disk, on_notice, move |result| {
        let mut worker = shared.worker();
        let wake_at = worker.wake_at();
        let next = worker.handle_ended(id, result, Instant::now());
        if next.is_none() || worker.wake_at() != wake_at {
            shared.changed.notify_one();
        }
        next
    })
}

/// Lends the worker's cores to the attempts of one slot.
struct SlotLender {
    slot: SlotId,
    shared: Arc<Shared>,
}

impl std::fmt::Debug for SlotLender {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the lender of slot {}", self.slot)
    }
}

impl Lender for SlotLender {
    fn lend(&self, remaining: Duration) -> u16 {
        let lent = self.shared.worker().handle_wish(self.slot, remaining, Instant::now());
        self.shared.changed.notify_one();
        lent
    }

    fn take_back(&self) {
        self.shared.worker().handle_shards_ended(self.slot);
    }
}

struct Driver {
    shared: Arc<Shared>,
    endpoint: Endpoint,
    link: LeaderLink<ToWorker, FromWorker>,
    local_builds: LocalBuilds,
    slots: Vec<Slot>,
    disk: DiskWatch,
}

impl Driver {
    async fn work(mut self, drain: impl Future<Output = ()>) -> Result<()> {
        let [mut maintain, mut warn] = [MAINTENANCE_INTERVAL, WARNING_INTERVAL].map(|period| {
            let mut timer = interval(period);
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
            timer.reset_after(MAINTENANCE_INTERVAL);
            timer
        });
        let mut drain = pin!(drain.fuse());
        while !self.shared.worker().is_drained() {
            ensure!(
                !(self.shared.worker().awaits_only_confirmations() && self.link.is_refused()),
                "the cluster refuses this worker, so its last results are dropped; its alarms stay on its disk:\n{}",
                self.link.obstacles()
            );
            if self.disk.hangs() && self.shared.worker().has_nothing_to_tell() {
                // The leader then treats it as any lost worker. It keeps its jobs, and lists them when it joins again.
                tracing::warn!("leaving the cluster until the file system of the builds answers");
                drop(self.link);
                self.shared.worker().handle_lost();
                while self.disk.hangs() && self.shared.worker().has_nothing_to_tell() {
                    ensure!(
                        !self.shared.worker().is_draining(),
                        "the file system of the builds hangs, so the running jobs are left to other workers"
                    );
                    tokio::select! {
                        () = self.shared.changed.notified() => {}
                        () = &mut drain => self.shared.worker().drain(),
                        _ = maintain.tick() => self.disk.check(),
                    }
                }
                self.link = LeaderLink::new(&self.endpoint, Service::Work);
            }
            let wake_at = self.shared.worker().wake_at();
            tokio::select! {
                event = self.link.next() => self.handle_leader_event(event),
                event = self.local_builds.next() => self.handle_build_event(event),
                () = self.shared.changed.notified() => {}
                Some(()) = OptionFuture::from(wake_at.map(|time| sleep_until(time.into()))) => {}
                () = &mut drain => {
                    tracing::info!("draining: the running jobs will finish, and no other will start");
                    self.shared.worker().drain();
                }
                _ = maintain.tick() => self.maintain(),
                _ = warn.tick(), if !self.link.is_connected() => {
                    tracing::warn!("waiting for a leader:\n{}", self.link.obstacles());
                }
            }
            self.carry_out_effects();
        }
        Ok(())
    }

    fn carry_out_effects(&mut self) {
        let (mut worker, now) = (self.shared.worker(), Instant::now());
        while let Some(effect) = worker.poll_effect(now) {
            match effect {
                WorkerEffect::Send(message) => self.link.send(message),
                WorkerEffect::Interrupt(slot) => self.slots[slot].interrupt(),
                WorkerEffect::Forget(alarm) => {
                    self.shared.alarm_safe.notify_all();
                    let files = self.shared.alarm_files.clone();
                    tokio::task::spawn_blocking(move || files.forget(alarm));
                }
                WorkerEffect::Recheck(build) => {
                    self.local_builds.recheck(build);
                    worker.queued().for_each(|lease| self.local_builds.need(lease, now));
                }
            }
        }
        while let Some((slot, lease)) =
            worker.poll_start(Instant::now(), |build| self.local_builds.get(build).is_some())
        {
            let ready =
                |build| self.local_builds.get(build).expect("only jobs whose builds are here start").clone();
            let (executable, against) = (ready(lease.build), lease.against.map(|(build, _)| ready(build)));
            self.slots[slot].start(lease, executable, against);
        }
    }

    fn handle_leader_event(&mut self, event: LeaderEvent<ToWorker>) {
        let (mut worker, now) = (self.shared.worker(), Instant::now());
        match event {
            LeaderEvent::Connected(leader) => {
                tracing::info!("joining coordinator {leader}, holding {} jobs", worker.held().len());
                worker.handle_connected(Instant::now());
                drop(worker);
                // A session must open with the worker's introduction.
                self.carry_out_effects();
                self.ask_again_for_sources(Duration::ZERO);
            }
            LeaderEvent::Lost => {
                tracing::info!("lost the leader; carrying on");
                worker.handle_lost();
            }
            LeaderEvent::Message(ToWorker::Leases(leases)) => {
                for lease in leases {
                    self.local_builds.need(&lease, now);
                    worker.handle_lease(lease);
                }
            }
            LeaderEvent::Message(ToWorker::Confirmed(jobs)) => {
                jobs.into_iter().for_each(|job| worker.handle_confirmed(job, now))
            }
            LeaderEvent::Message(ToWorker::AlarmSaved(id)) => worker.handle_alarm_saved(id),
            LeaderEvent::Message(ToWorker::Keep(job, shards)) => worker.handle_keep(job, shards),
            LeaderEvent::Message(ToWorker::Cancel(jobs)) => worker.handle_cancel(&jobs),
            LeaderEvent::Message(ToWorker::BuildSource { build_file, manifest, source }) => {
                self.local_builds.answer(build_file, &manifest, source);
            }
            LeaderEvent::Message(ToWorker::Revoked(keys)) => self.endpoint.hear_revoked(&keys),
        }
    }

    fn handle_build_event(&mut self, event: BuildEvent) {
        match event {
            BuildEvent::Question(question) => self.link.send(question),
            BuildEvent::Arrived => {}
            BuildEvent::Failed(build, error) => {
                let reason = format!("cannot obtain build {build:.8}: {error}");
                tracing::warn!("{reason}");
                // A bad pack is bad everywhere, so its runs must come to an end. A bad disk is this worker's.
                let uses_try = !matches!(error, PackError::Io(_));
                self.shared.worker().handle_build_failed(build, &reason, uses_try);
            }
        }
    }

    fn maintain(&mut self) {
        self.disk.check();
        let now = Instant::now();
        self.shared.worker().queued().for_each(|lease| self.local_builds.need(lease, now));
        self.local_builds.release_unused(now);
        self.ask_again_for_sources(MAINTENANCE_INTERVAL);
    }

    /// Repeats the requests for a build's source that have had no answer for `age`.
    fn ask_again_for_sources(&self, age: Duration) {
        self.local_builds.unanswered_requests(age).for_each(|question| self.link.send(question));
    }
}
