//! The worker: it executes the leader's leases in the sandbox, and reports until it is confirmed.
//!
//! A worker needs no leader in order to carry on with what it holds. Each new session opens with the list of
//! its jobs and every unconfirmed report, so a failover loses no work. It keeps nothing on disk but a cache
//! of builds, and may be killed at any moment: the leader then gives its jobs to others.

mod capacity;
mod jobs;
mod local_builds;
mod slot;

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use seedbed_runner::FailureAlarm;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep_until};

pub use capacity::Capacity;
use jobs::{HeldJobs, SlotId, size_of_report};
use local_builds::{BuildEvent, LocalBuilds};
use slot::Slot;

use crate::builds::{Cache, Distributor, PackError};
use crate::config::WorkerConfig;
use crate::protocol::work::{FromWorker, Job, JobReport, JobResult, Join, Lease, ToWorker};
use crate::sandbox::Sandbox;
use crate::wire::{Endpoint, LeaderEvent, LeaderLink, Service};

/// How many bytes of builds a worker keeps on disk.
const CACHE_BYTES: u64 = 2 << 30;

/// Reports share a message up to this size. With the largest trace on top, it still fits a frame.
const BATCH_BYTES: usize = 1 << 20;

/// While slots have work queued, their verdicts gather for this long. Short runs then share their messages and syncs.
const GATHER_TIME: Duration = Duration::from_millis(5);

/// How often unanswered requests for a build's source are repeated, and unused builds are released.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

/// How often a worker without a leader says why.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Works until the future is dropped. Returns only if the worker cannot start.
pub async fn run(config: &WorkerConfig, endpoint: &Endpoint, sandbox: &Sandbox) -> Result<Infallible> {
    let machine = Capacity::of_this_machine()?;
    let capacity = Capacity {
        slots: config.slots.unwrap_or(machine.slots),
        memory: config.memory_mib.map_or(machine.memory, |mib| mib.saturating_mul(1 << 20)),
    };
    ensure!((1..=4096).contains(&capacity.slots), "a worker has 1 to 4096 slots, not {}", capacity.slots);
    let builds = config.data.join("builds");
    std::fs::create_dir_all(&builds).with_context(|| format!("cannot create {}", builds.display()))?;
    let distributor = Distributor::new(endpoint.clone(), Cache::new(builds, CACHE_BYTES));
    let listener =
        endpoint.listen(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;

    let (done, finished) = mpsc::unbounded_channel();
    let (alarm, alarms) = mpsc::unbounded_channel();
    let (gather, gathered) = mpsc::unbounded_channel();
    let jobs = Arc::new(Mutex::new(HeldJobs::new(capacity)));
    let slot = |id| {
        let alarm = alarm.clone();
        let done = done.clone();
        let gather = gather.clone();
        let jobs = jobs.clone();
        let alarm = move |job, seen| alarm.send((job, seen)).unwrap_or_default();
        Slot::new(sandbox.prefix(), alarm, move |lease, result| {
            let mut jobs = lock(&jobs);
            // The slot takes its next job itself, because a round trip through the worker's loop takes as long as a
            // short run.
            if matches!(result, JobResult::Verdict { .. }) && jobs.can_go_on(id, lease.build) {
                let _the_worker_may_be_ending = gather.send(jobs.finish(id, result)?);
                return jobs.start(id, 0);
            }
            let _the_worker_may_be_ending = done.send((id, lease, result));
            None
        })
    };
    let worker = Worker {
        identity: Join {
            machine: rustix::system::uname().nodename().to_string_lossy().into(),
            process: fastrand::u32(..),
            port: listener.address().port(),
            slots: capacity.slots,
            memory: capacity.memory,
            held: Vec::new(),
        },
        link: LeaderLink::new(endpoint, Service::Work),
        jobs: jobs.clone(),
        local_builds: LocalBuilds::new(distributor.clone()),
        slots: (0..capacity.slots as usize).map(slot).collect(),
        alarms,
        finished,
        gathered,
    };
    tracing::info!(
        "{} has {} slots and {} MiB",
        worker.identity.name(),
        capacity.slots,
        capacity.memory >> 20
    );
    Ok(tokio::join!(worker.work(), distributor.serve(listener)).0)
}

struct Worker {
    identity: Join,
    link: LeaderLink<ToWorker, FromWorker>,
    jobs: Arc<Mutex<HeldJobs>>,
    local_builds: LocalBuilds,
    slots: Vec<Slot>,
    alarms: mpsc::UnboundedReceiver<(Job, FailureAlarm)>,
    finished: mpsc::UnboundedReceiver<(SlotId, Lease, JobResult)>,
    /// Verdicts that slots have recorded in `jobs` themselves. One may be sent twice, if a session begins meanwhile.
    gathered: mpsc::UnboundedReceiver<JobReport>,
}

impl Worker {
    async fn work(mut self) -> Infallible {
        let [mut maintain, mut warn] = [MAINTENANCE_INTERVAL, WARNING_INTERVAL].map(|period| {
            let mut timer = interval(period);
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
            timer.reset_after(MAINTENANCE_INTERVAL);
            timer
        });
        let (mut finished, mut gathered) = (Vec::new(), Vec::new());
        let mut gather_until = tokio::time::Instant::now();
        loop {
            let gather = async {
                sleep_until(gather_until).await;
                self.gathered.recv_many(&mut gathered, usize::MAX).await
            };
            tokio::select! {
                event = self.link.next() => self.handle_leader_event(event),
                _ = self.finished.recv_many(&mut finished, self.slots.len()) => self.finish(finished.drain(..)),
                _ = gather => {
                    self.send(gathered.drain(..));
                    gather_until = tokio::time::Instant::now() + GATHER_TIME;
                }
                Some((job, alarm)) = self.alarms.recv() => self.raise(job, alarm),
                event = self.local_builds.next() => self.handle_build_event(event),
                _ = maintain.tick() => self.maintain(),
                _ = warn.tick(), if !self.link.is_connected() => {
                    tracing::warn!("waiting for a leader:\n{}", self.link.obstacles());
                }
            }
            let mut jobs = self.jobs();
            while let Some((slot, lease)) = jobs.start_next(|build| self.local_builds.get(build).is_some()) {
                let executable =
                    self.local_builds.get(lease.build).expect("only jobs whose build is here start");
                self.slots[slot].start(lease, executable.clone());
            }
        }
    }

    fn jobs(&self) -> MutexGuard<'_, HeldJobs> {
        lock(&self.jobs)
    }

    fn handle_leader_event(&mut self, event: LeaderEvent<ToWorker>) {
        match event {
            LeaderEvent::Connected(leader) => {
                let jobs = self.jobs();
                let held = jobs.held();
                tracing::info!("joining coordinator {leader}, holding {} jobs", held.len());
                self.link.send(FromWorker::Join(Join { held, ..self.identity.clone() }));
                jobs.alarms().for_each(|(job, alarm)| self.link.send(FromWorker::Alarm(job, alarm)));
                self.send(jobs.unconfirmed().cloned());
                drop(jobs);
                self.local_builds
                    .unanswered_requests(Duration::ZERO)
                    .for_each(|question| self.link.send(question));
            }
            LeaderEvent::Lost => tracing::info!("lost the leader; carrying on"),
            LeaderEvent::Message(ToWorker::Leases(leases)) => {
                for lease in leases {
                    self.local_builds.need(&lease, Instant::now());
                    self.jobs().accept(lease);
                }
            }
            LeaderEvent::Message(ToWorker::Confirmed(jobs)) => {
                jobs.into_iter().for_each(|job| self.jobs().confirm(job))
            }
            LeaderEvent::Message(ToWorker::Cancel(jobs)) => {
                for slot in jobs.into_iter().filter_map(|job| lock(&self.jobs).cancel(job)) {
                    self.slots[slot].interrupt();
                }
            }
            LeaderEvent::Message(ToWorker::BuildSource { build_file, manifest, source }) => {
                self.local_builds.answer(build_file, &manifest, source);
            }
        }
    }

    fn raise(&self, job: Job, alarm: FailureAlarm) {
        self.jobs().alarm(job, alarm.clone());
        self.link.send(FromWorker::Alarm(job, alarm));
    }

    fn finish(&mut self, finished: impl Iterator<Item = (SlotId, Lease, JobResult)>) {
        // An alarm must reach the leader before the report that lets its run be tried again.
        while let Ok((job, alarm)) = self.alarms.try_recv() {
            self.raise(job, alarm);
        }
        let mut reports = Vec::new();
        for (slot, lease, result) in finished {
            let Some(report) = self.jobs().finish(slot, result) else { continue };
            if let JobResult::Unfinished { reason, .. } = &report.result {
                tracing::warn!("run {} of sweep {} did not finish: {reason}", lease.job.run, lease.job.sweep);
                // The cause may be a cached build that has been damaged or deleted since it was checked.
                self.local_builds.recheck(lease.build);
                self.need_queued_builds();
            }
            reports.push(report);
        }
        self.send(reports);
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
                let reports = self.jobs().give_up_on(build, || JobResult::unfinished(&reason, uses_try));
                self.send(reports);
            }
        }
    }

    fn maintain(&mut self) {
        self.need_queued_builds();
        self.local_builds.release_unused(Instant::now());
        self.local_builds
            .unanswered_requests(MAINTENANCE_INTERVAL)
            .for_each(|question| self.link.send(question));
    }

    fn need_queued_builds(&mut self) {
        let now = Instant::now();
        lock(&self.jobs).queued().for_each(|lease| self.local_builds.need(lease, now));
    }

    fn send(&self, reports: impl IntoIterator<Item = JobReport>) {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let mut reports = reports.into_iter().peekable();
        while let Some(report) = reports.next() {
            bytes += size_of_report(&report);
            batch.push(report);
            if bytes >= BATCH_BYTES || reports.peek().is_none() {
                self.link.send(FromWorker::Reports(std::mem::take(&mut batch)));
                bytes = 0;
            }
        }
    }
}

fn lock(jobs: &Mutex<HeldJobs>) -> MutexGuard<'_, HeldJobs> {
    jobs.lock().expect("no method of `Jobs` panics")
}
