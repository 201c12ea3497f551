//! Keeps in the ledger which jobs each worker has started.
//!
//! A leader lists the attempts of a worker that it loses. If the two vanish together, the next leader does that from
//! these records. Nothing waits for them, so one may lack an attempt that began a moment before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use super::runs::Unfinished;
use super::sessions::WorkerName;
use super::sweeps::GRACE;
use super::writes::Write;
use super::{Context, Leader};
use crate::dispatch::WorkerKey;
use crate::ledger::{Command, RunningJobs, StoreError};
use crate::protocol::work::Job;

pub(super) struct RunningRecords {
    /// What earlier leaders recorded of the workers that have not joined this one.
    inherited: BTreeMap<WorkerKey, RunningJobs>,
    /// When those workers are given up.
    give_up_at: Instant,
    records: BTreeMap<WorkerKey, Record>,
    /// The workers whose records may be out of date.
    due: BTreeSet<WorkerKey>,
}

struct Record {
    worker: WorkerName,
    /// What the ledger has, or is being given.
    jobs: Vec<Job>,
    /// Writes may overtake each other, so a worker has one at a time.
    is_writing: bool,
}

impl RunningRecords {
    pub fn inherit(Context { ledger, now }: Context) -> Result<RunningRecords, StoreError> {
        let inherited =
            ledger.running()?.into_iter().map(|it| (WorkerName::new(&it.worker).location.worker, it));
        Ok(RunningRecords {
            inherited: inherited.collect(),
            give_up_at: now + GRACE,
            records: BTreeMap::new(),
            due: BTreeSet::new(),
        })
    }

    /// Begins to keep a worker's record, from where an earlier leader left it.
    pub fn adopt(&mut self, worker: &WorkerName) {
        let key = worker.location.worker;
        let jobs = self.inherited.remove(&key).map_or(Vec::new(), |earlier| earlier.jobs);
        self.records.entry(key).or_insert(Record { worker: worker.clone(), jobs, is_writing: false });
        self.check(key);
    }

    /// Has a worker's record brought up to date, or dropped if the worker has left.
    pub fn check(&mut self, worker: WorkerKey) {
        self.due.insert(worker);
    }

    pub fn written(&mut self, worker: WorkerKey) {
        self.records.entry(worker).and_modify(|record| record.is_writing = false);
        self.check(worker);
    }
}

impl Leader {
    pub(super) fn record_running(&mut self, now: Instant) {
        if now >= self.running.give_up_at {
            Vec::from_iter(self.running.inherited.values().cloned())
                .into_iter()
                .for_each(|it| self.list_vanished(it));
        }
        self.running.due.extend(self.dispatcher.take_changed());
        for key in std::mem::take(&mut self.running.due) {
            let Some(record) = self.running.records.get_mut(&key).filter(|it| !it.is_writing) else {
                continue;
            };
            let jobs = self.dispatcher.running(key);
            if jobs != record.jobs {
                (record.jobs, record.is_writing) = (jobs.clone(), true);
                let running =
                    RunningJobs { worker: record.worker.name.to_string(), id: self.random.u64(..), jobs };
                self.commit(Command::Running(running), Write::Running(key));
            } else if !self.sessions.has(key) {
                self.running.records.remove(&key);
            }
        }
    }

    fn list_vanished(&mut self, RunningJobs { worker, id, jobs }: RunningJobs) {
        let worker = WorkerName::new(&worker);
        for job in jobs {
            let reason =
                format!("worker {} was lost: it had not come back when a new leader took over", worker.name);
            // A run and its audit are listed together, so their ids must differ.
            let lost = Unfinished::blameless(id ^ u64::from(job.is_audit()), reason);
            self.commit(lost.into_command(job, &worker), Write::LostAttempt);
        }
        self.running.adopt(&worker);
    }
}
