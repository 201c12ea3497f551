//! A simulated worker: the driver of a [`Worker`], with slots whose attempts only take time.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use seedbed_runner::FailureAlarm;

use super::promises::Claim;
use super::workload::BUILD;
use super::world::{Event, Theme, World};
use crate::coordinator::leader::SessionId;
use crate::protocol::work::{Alarm, FromWorker, Job, JobResult, Join, Lease, ToWorker};
use crate::worker::machine::{Worker, WorkerEffect};

/// How often a worker looks for a leader.
const TICK: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) enum WorkerEvent {
    Tick,
    /// The time that the state machine asked to be woken at has come.
    Wake,
    FromLeader(SessionId, ToWorker),
    SessionEnded(SessionId),
    /// The build has been downloaded, or that has failed.
    Downloaded,
    /// The attempt with this id raises an alarm.
    Alarm(u64, FailureAlarm),
    /// The attempt with this id ends.
    Ended(u64, JobResult),
    Drain,
}

/// A place for a worker. Several may be on one machine.
pub(super) struct Host {
    pub machine: String,
    slots: u32,
    /// Until this time it cannot store builds.
    pub disk_mended_at: Duration,
    /// The alarms on its disk, by id.
    pub alarms: BTreeMap<u64, Alarm>,
    pub process: Option<WorkerProcess>,
}

pub(super) struct WorkerProcess {
    id: u64,
    worker: Worker,
    session: Option<SessionId>,
    build: Download,
    /// By id.
    attempts: BTreeMap<u64, Attempt>,
    /// What the reports that it has sent say.
    claims: BTreeMap<Job, Claim>,
    pub is_draining: bool,
}

struct Attempt {
    slot: usize,
    job: Job,
}

#[derive(PartialEq)]
enum Download {
    NotBegun,
    UnderWay,
    Done,
}

impl Host {
    pub fn draw_all(theme: Theme, random: &mut Rng) -> Vec<Host> {
        let (count, slots_max) = match theme {
            Theme::Anything => (random.usize(1..=4), 3),
            Theme::LastSlots => (random.usize(2..=3), 1),
        };
        let host = |_| Host {
            machine: format!("machine-{}", random.u32(..3)),
            slots: random.u32(1..=slots_max),
            disk_mended_at: Duration::ZERO,
            alarms: BTreeMap::new(),
            process: None,
        };
        (0..count).map(host).collect()
    }

    /// The jobs that its worker holds, or has an alarm for.
    pub fn held(&self) -> Vec<Job> {
        self.process.as_ref().map_or(Vec::new(), |process| {
            process.worker.held().into_iter().chain(self.alarms.values().map(|alarm| alarm.job)).collect()
        })
    }
}

impl World {
    pub fn start_worker(&mut self, index: usize) {
        let (id, now) = (self.next_id(), self.now());
        let Host { machine, slots, alarms, process: process @ None, .. } = &mut self.hosts[index] else {
            return;
        };
        let identity = Join {
            machine: machine.clone(),
            process: id as u32,
            port: 0,
            slots: *slots,
            memory: 1 << 30,
            held: vec![],
            ages: Vec::new(),
            not_started: 0,
            glibc: None,
        };
        let (mut worker, has_alarms) = (Worker::new(identity, now), !alarms.is_empty());
        alarms.values().for_each(|alarm| worker.handle_alarm(alarm.clone()));
        *process = Some(WorkerProcess {
            id,
            worker,
            session: None,
            build: Download::NotBegun,
            attempts: BTreeMap::new(),
            claims: BTreeMap::new(),
            is_draining: false,
        });
        if has_alarms {
            self.reach("an alarm outlived its worker");
        }
        self.tell_worker(index, Duration::ZERO, WorkerEvent::Tick);
    }

    pub fn stop_worker(&mut self, index: usize) {
        self.hosts[index].process = None;
        self.end_sessions(|session| session.worker == index);
    }

    /// Schedules an event for the process that runs at `index` now, if one does.
    pub fn tell_worker(&mut self, index: usize, delay: Duration, event: WorkerEvent) {
        if let Some(process) = &self.hosts[index].process {
            self.schedule(delay, Event::Worker(index, process.id, event));
        }
    }

    pub fn handle_at_worker(&mut self, index: usize, id: u64, event: WorkerEvent) {
        let (now, has_room) = (self.now(), self.time >= self.hosts[index].disk_mended_at);
        let Some(process) = self.hosts[index].process.as_mut().filter(|it| it.id == id) else { return };
        match event {
            WorkerEvent::Tick => {
                self.look_for_leader(index);
                self.tell_worker(index, TICK, WorkerEvent::Tick);
            }
            WorkerEvent::FromLeader(session, message) if process.session == Some(session) => {
                self.handle_message(index, message)
            }
            WorkerEvent::SessionEnded(session) if process.session == Some(session) => {
                process.session = None;
                process.worker.handle_lost();
            }
            WorkerEvent::Downloaded if has_room => process.build = Download::Done,
            WorkerEvent::Downloaded => {
                process.build = Download::NotBegun;
                process.worker.handle_build_failed(*BUILD, "the disk is full", false);
            }
            WorkerEvent::Alarm(id, seen) => {
                if let Some(&Attempt { job, .. }) = process.attempts.get(&id) {
                    let alarm = Alarm { id, job, seen, later: Vec::new(), is_note: false, continued: None };
                    process.worker.handle_alarm(alarm.clone());
                    self.hosts[index].alarms.insert(id, alarm);
                }
            }
            WorkerEvent::Ended(attempt, result) => {
                if let Some(Attempt { slot, .. }) = process.attempts.remove(&attempt)
                    && let Some(next) = process.worker.handle_ended(slot, result, now)
                {
                    self.begin_attempt(index, slot, next);
                }
            }
            WorkerEvent::Drain => {
                process.is_draining = true;
                process.worker.drain();
                if !process.attempts.is_empty() {
                    self.reach("a worker drained with a job running");
                }
            }
            WorkerEvent::Wake | WorkerEvent::FromLeader(..) | WorkerEvent::SessionEnded(_) => {}
        }
        self.drive_worker(index);
    }

    fn worker_at(&mut self, index: usize) -> &mut WorkerProcess {
        self.hosts[index].process.as_mut().expect("it is handling an event")
    }

    fn look_for_leader(&mut self, index: usize) {
        let current = self.worker_at(index).session;
        let Some(session) = self.find_leader(index, current) else { return };
        let now = self.now();
        let process = self.worker_at(index);
        process.session = Some(session);
        process.worker.handle_connected(now);
        if !process.claims.is_empty() {
            self.reach("a worker joined with unconfirmed reports");
        }
    }

    fn handle_message(&mut self, index: usize, message: ToWorker) {
        let now = self.now();
        let WorkerProcess { worker, claims, .. } = self.worker_at(index);
        match message {
            ToWorker::Leases(leases) => leases.into_iter().for_each(|lease| worker.handle_lease(lease)),
            ToWorker::Cancel(jobs) => worker.handle_cancel(&jobs),
            ToWorker::AlarmSaved(id) => worker.handle_alarm_saved(id),
            ToWorker::Confirmed(jobs) => {
                jobs.iter().for_each(|&job| worker.handle_confirmed(job, now));
                for (job, claim) in Vec::from_iter(jobs.into_iter().map(|job| (job, claims.remove(&job)))) {
                    self.check_confirmation(job, claim.expect("only a report that was sent is confirmed"));
                }
            }
            ToWorker::BuildSource { .. } | ToWorker::Revoked(_) | ToWorker::Keep(..) => {
                unreachable!("simulated builds arrive by themselves")
            }
        }
    }

    fn drive_worker(&mut self, index: usize) {
        let now = self.now();
        while let Some(effect) = self.worker_at(index).worker.poll_effect(now) {
            match effect {
                WorkerEffect::Send(message) => self.send(index, message),
                WorkerEffect::Interrupt(slot) => self.interrupt(index, slot),
                WorkerEffect::Forget(id) => {
                    let alarm = self.hosts[index].alarms.remove(&id).expect("an alarm is forgotten once");
                    self.note_failure(alarm.job);
                }
                WorkerEffect::Recheck(_) => self.worker_at(index).build = Download::NotBegun,
            }
        }
        let (now, is_here) = (self.now(), self.worker_at(index).build == Download::Done);
        while let Some((slot, lease)) = self.worker_at(index).worker.poll_start(now, |_| is_here) {
            self.begin_attempt(index, slot, lease);
        }
        let process = self.worker_at(index);
        let (wake_at, is_drained) = (process.worker.wake_at(), process.worker.is_drained());
        if process.build == Download::NotBegun && process.worker.queued().next().is_some() {
            process.build = Download::UnderWay;
            let delay = self.up_to(500);
            self.tell_worker(index, delay, WorkerEvent::Downloaded);
        }
        if let Some(time) = wake_at {
            self.tell_worker(index, time - now, WorkerEvent::Wake);
        }
        if is_drained {
            assert!(
                self.worker_at(index).claims.is_empty(),
                "a drained worker exits with unconfirmed reports"
            );
            assert_eq!(self.hosts[index].held(), [], "a drained worker exits with jobs or alarms");
            self.stop_worker(index);
        }
    }

    fn send(&mut self, index: usize, message: FromWorker) {
        let process = self.worker_at(index);
        let session = process.session.expect("a worker sends only in a session");
        if let FromWorker::Reports(reports) = &message {
            let claims = reports.iter().map(|it| (it.job, Claim::of(&it.result)));
            process.claims.extend(claims);
            if reports
                .iter()
                .any(|report| report.job.is_audit() && Claim::of(&report.result) == Claim::Verdict)
            {
                self.reach("an early audit was reported");
            }
        }
        self.send_to_leader(session, message);
    }

    fn begin_attempt(&mut self, index: usize, slot: usize, lease: Lease) {
        let id = self.next_id();
        let process = self.worker_at(index);
        assert!(!process.is_draining, "a draining worker starts a job");
        process.attempts.insert(id, Attempt { slot, job: lease.job });
        self.promises.started.insert(lease.job);
        let (time, alarm, result) = self.execute(index, &lease);
        if let Some(alarm) = alarm {
            self.tell_worker(index, time / 2, WorkerEvent::Alarm(id, alarm));
        }
        self.tell_worker(index, time, WorkerEvent::Ended(id, result));
    }

    /// Replaces the attempt in `slot` by one that ends in a moment, unless it is taken to have ended already.
    fn interrupt(&mut self, index: usize, slot: usize) {
        if self.has_faults() && self.one_in(4) {
            return self.reach("an attempt beat its cancellation");
        }
        let (id, delay) = (self.next_id(), self.latency());
        let WorkerProcess { attempts, .. } = self.worker_at(index);
        let (_, attempt) = attempts.extract_if(.., |_, it| it.slot == slot).next().expect("the slot is busy");
        attempts.insert(id, attempt);
        self.tell_worker(index, delay, WorkerEvent::Ended(id, JobResult::unfinished("cancelled", false)));
    }
}
