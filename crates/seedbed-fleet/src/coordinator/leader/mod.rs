//! What the leading coordinator decides, without I/O: events and time go in, and messages and commands come out.
//!
//! A [`Leader`] lasts for one term. It reads the ledger through the [`Context`] that comes with each event, and changes
//! it only by asking for commands to be committed. They may be committed in any order, and more than once. Its copy of the
//! ledger may be out of date, so it confirms nothing that a quorum has not answered.
//!
//! | Module | Job |
//! | --- | --- |
//! | `sweeps` | Keeps the dispatcher in step with the ledger's open sweeps |
//! | `sessions` | Workers that join and leave, and the leases sent to them |
//! | `roll` | Lists the workers, and keeps work from evicted machines |
//! | `validation` | Checks that a report is a true result of its job |
//! | `reports` | Takes in reports and alarms, and confirms them |
//! | `runs`, `audits` | What each result writes to the ledger |
//! | `running` | Records what each worker has started, and lists it if the worker vanished with the last leader |
//! | `witnesses` | Records which machines the fleet and each sweep have had |
//! | `writes` | The commands under way, and what follows each |

mod audits;
mod effects;
mod machines;
mod mismatches;
mod own_machine;
mod pending;
mod reports;
mod roll;
mod running;
mod running_records;
mod runs;
mod sessions;
mod state;
mod submission;
mod sweeps;
#[cfg(test)]
mod tests;
mod unfinished;
mod validation;
mod witnesses;
mod workers;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use fastrand::Rng;
use seedbed_format::{Run, Verdict};

pub(crate) use effects::{Context, LeaderEffect, Reservation, SessionId, Ticket};
pub(crate) use state::Leader;
pub(crate) use sweeps::sample_costs;
pub(crate) use validation::InspectedReport;

use crate::dispatch::{Dispatcher, FleetLoad};
use crate::ledger::{CommandResult, StoreError, SweepId};
use crate::protocol::work::{Alarm, Job, Join, ToWorker};
use running_records::RunningRecords;
use workers::Sessions;

/// Something that has happened.
pub(crate) enum LeaderEvent {
    /// A worker has introduced itself. Any earlier session of that worker ends.
    Joined(SessionId, Join),
    /// Jobs have ended.
    Reports(SessionId, Vec<InspectedReport>, Reservation),
    /// An attempt has failed or diverged.
    Alarm(SessionId, Alarm),
    /// A worker is draining, and keeps only these jobs.
    Draining(SessionId, Vec<Job>),
    /// An attempt could use several cores, for this much processor time.
    Wish(SessionId, Job, std::time::Duration),
    /// A session has ended, for this reason.
    Lost(SessionId, String),
    /// The answer to a [`LeaderEffect::Commit`].
    Committed(Ticket, CommandResult),
    /// A client has submitted, resumed, cancelled or deleted this sweep.
    SweepChanged(SweepId),
    /// An operator has evicted or readmitted a machine.
    EvictionsChanged,
    /// What runs cost under earlier leaders; see [`sample_costs`].
    Recalled(Vec<(Run, Verdict)>),
    /// Reports have waited for a second or more to be handled.
    Behind,
    /// The ledger has room for files.
    Room,
    /// Another [`TICK`](crate::dispatch::TICK) has passed.
    Tick,
}

impl Leader {
    /// Begins a term by reading the open sweeps.
    pub fn new(random: Rng, context: Context) -> Result<Leader, StoreError> {
        let mut leader = Leader {
            dispatcher: Dispatcher::default(),
            sweeps: BTreeMap::new(),
            refresh_at: context.now,
            has_opened: false,
            awaiting_room: Default::default(),
            refused_runs: Default::default(),
            sessions: Sessions::default(),
            evicted: BTreeSet::new(),
            work_left: Default::default(),
            writes: BTreeMap::new(),
            last_ticket: Ticket::default(),
            running: RunningRecords::inherit(context)?,
            machines: BTreeMap::new(),
            mismatches: Default::default(),
            stored_expected: None,
            confirmations: BTreeMap::new(),
            effects: Vec::new(),
            random,
        };
        leader.resume_sweeps(context)?;
        Ok(leader)
    }

    /// Takes in an event. Several may be handled before their effects are taken, and then share messages.
    pub fn handle(&mut self, event: LeaderEvent, context: Context) -> Result<(), StoreError> {
        match event {
            LeaderEvent::Joined(session, join) => self.join(session, &join, context.now),
            LeaderEvent::Reports(session, reports, reservation) => {
                self.take_reports(session, reports, reservation, context)?
            }
            LeaderEvent::Alarm(session, alarm) => {
                self.mismatches.watch(alarm.job.sweep, context)?;
                self.take_alarm(session, alarm, context.now)
            }
            LeaderEvent::Draining(session, kept) => self.drain(session, &kept, context.now),
            LeaderEvent::Wish(session, job, time) => self.take_wish(session, job, time, context.now),
            LeaderEvent::Lost(session, reason) => self.lose(session, &reason, context.now),
            LeaderEvent::Committed(ticket, answer) => self.committed(ticket, answer, context)?,
            LeaderEvent::SweepChanged(sweep) => self.refresh_sweep(sweep, context)?,
            LeaderEvent::EvictionsChanged => self.refresh_evictions(context)?,
            LeaderEvent::Recalled(samples) => {
                samples.iter().for_each(|(run, verdict)| self.dispatcher.learn_cost(run, verdict))
            }
            LeaderEvent::Behind => self.dispatcher.note_lag(context.now),
            LeaderEvent::Room => self.awaiting_room.clear(),
            LeaderEvent::Tick => {
                if context.now >= self.refresh_at {
                    self.refresh(context)?;
                }
                self.tick(context.now);
            }
        }
        Ok(())
    }

    /// What must be done as a result of the events so far, in order.
    pub fn take_effects(&mut self, context: Context) -> Result<Vec<LeaderEffect>, StoreError> {
        if std::mem::take(&mut self.has_opened) {
            self.tick(context.now);
        }
        let admissions = self.dispatcher.take_further_admissions();
        self.admit(admissions);
        // Confirmations go first, because a worker ignores a lease on a job whose result it still holds.
        for (session, jobs) in std::mem::take(&mut self.confirmations) {
            self.effects.push(LeaderEffect::Send(session, ToWorker::Confirmed(jobs)));
        }
        self.send_orders(context)?;
        self.record_running(context.now);
        Ok(std::mem::take(&mut self.effects))
    }

    /// The fleet and its work, in numbers.
    pub fn load(&self, now: Instant) -> FleetLoad {
        let unsaved = self.writes.values().filter_map(pending::Write::job);
        let unsaved = BTreeSet::from_iter(unsaved.filter(|&job| self.dispatcher.is_settled(job)));
        let load = self.dispatcher.load(now);
        let refused: usize = self.refused_runs.values().map(|runs| runs.len()).sum();
        let jobs = load.jobs + (unsaved.len() + refused) as u64;
        // A scaler must not read 0 beside a sweep that has just been opened, or a result that may yet be lost.
        let work_left_s = if jobs == 0 { 0 } else { self.work_left.as_secs() + 1 };
        let workers_evicted = self.sessions.by_id.len() as u64 - load.workers;
        let cannot_save =
            load.slots_busy == 0 && self.awaiting_room.iter().any(|id| self.sweeps.contains_key(id));
        FleetLoad { jobs, work_left_s, workers_evicted, cannot_save, ..load }
    }
}
