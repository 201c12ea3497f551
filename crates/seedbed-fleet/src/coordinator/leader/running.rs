//! Keeps in the ledger which jobs each worker has started.
//!
//! A leader lists the attempts of a worker that it loses. If the two vanish together, the next leader does that from
//! these records. Nothing waits for them, so one may lack an attempt that began a moment before.

use std::time::Instant;

use super::pending::Write;
use super::state::Leader;
use super::unfinished::Unfinished;
use super::workers::WorkerName;
use crate::ledger::{Command, RunningJobs};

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
            self.commit(lost.into_command(job, &worker), Write::Note);
        }
        self.running.adopt(&worker);
    }
}
