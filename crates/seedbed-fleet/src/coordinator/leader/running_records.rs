//! The jobs that the ledger lists for each worker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::effects::Context;
use super::workers::WorkerName;
use crate::dispatch::WorkerKey;
use crate::ledger::{RunningJobs, StoreError};
use crate::protocol::work::Job;

pub(super) struct RunningRecords {
    /// What earlier leaders recorded of the workers that have not joined this one.
    pub(super) inherited: BTreeMap<WorkerKey, RunningJobs>,
    /// When those workers are given up.
    pub(super) give_up_at: Instant,
    pub(super) records: BTreeMap<WorkerKey, Record>,
    /// The workers whose records may be out of date.
    pub(super) due: BTreeSet<WorkerKey>,
}

pub(super) struct Record {
    pub(super) worker: WorkerName,
    /// What the ledger has, or is being given.
    pub(super) jobs: Vec<Job>,
    /// Writes may overtake each other, so a worker has one at a time.
    pub(super) is_writing: bool,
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

/// How long a new leader lets workers say what they hold before it leases anything of an open sweep.
pub(super) const GRACE: Duration = Duration::from_millis(500);
