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
//! | `validation` | Checks that a report is a true result of its job |
//! | `reports` | Takes in reports and alarms, and confirms them |
//! | `runs`, `audits` | What each result writes to the ledger |
//! | `running` | Records what each worker has started, and lists it if the worker vanished with the last leader |
//! | `writes` | The commands under way, and what follows each |

mod audits;
mod own_machine;
mod reports;
mod running;
mod runs;
mod sessions;
mod sweeps;
#[cfg(test)]
mod tests;
mod validation;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use fastrand::Rng;
use seedbed_format::{Run, Verdict};

use own_machine::Machines;
use running::RunningRecords;
pub(crate) use sessions::SessionId;
use sessions::Sessions;
use sweeps::Submission;
pub(crate) use sweeps::sample_costs;
pub(crate) use validation::InspectedReport;
pub(crate) use writes::Ticket;
use writes::Write;

use crate::dispatch::{Dispatcher, FleetLoad};
use crate::ledger::{Command, CommandResult, LedgerView, QueryError, StoreError, SweepId};
use crate::protocol::work::{Alarm, Job, Join, ToWorker};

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
    /// A session has ended, for this reason.
    Lost(SessionId, String),
    /// The answer to a [`LeaderEffect::Commit`].
    Committed(Ticket, CommandResult),
    /// A client has submitted, resumed, cancelled or deleted this sweep.
    SweepChanged(SweepId),
    /// What runs cost under earlier leaders; see [`sample_costs`].
    Recalled(Vec<(Run, Verdict)>),
    /// Another [`TICK`](crate::dispatch::TICK) has passed.
    Tick,
}

/// Something that the driver must do.
#[derive(Debug)]
pub(crate) enum LeaderEffect {
    /// Send this to a worker.
    Send(SessionId, ToWorker),
    /// Hang up on a worker.
    Close(SessionId),
    /// Write this to the ledger, and answer once a quorum has synced it.
    Commit(Ticket, Command),
}

/// Memory that the driver has set aside for some reports. The leader drops this when it has saved them all.
pub(crate) type Reservation = Arc<dyn Send + Sync>;

/// The circumstances of an event.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    /// This coordinator's copy. It must show every write of earlier terms, and every write that has been answered.
    pub ledger: &'a LedgerView<'a>,
    pub now: Instant,
}

/// Everything that a leader keeps in memory. After a method has failed, the term must end.
pub(crate) struct Leader {
    dispatcher: Dispatcher,
    /// The open sweeps.
    sweeps: BTreeMap<SweepId, Arc<Submission>>,
    refresh_at: Instant,
    /// Whether a client's sweep has been opened since the last effects. Those that open together share one tick.
    has_opened: bool,
    sessions: Sessions,
    writes: BTreeMap<Ticket, Write>,
    last_ticket: Ticket,
    running: RunningRecords,
    /// The machines that each open sweep has had.
    machines: BTreeMap<SweepId, Machines>,
    /// The reports to confirm with the next effects.
    confirmations: BTreeMap<SessionId, Vec<Job>>,
    effects: Vec<LeaderEffect>,
    /// Draws the ids of unfinished attempts.
    random: Rng,
}

impl Leader {
    /// Begins a term by reading the open sweeps.
    pub fn new(random: Rng, context: Context) -> Result<Leader, StoreError> {
        let mut leader = Leader {
            dispatcher: Dispatcher::default(),
            sweeps: BTreeMap::new(),
            refresh_at: context.now,
            has_opened: false,
            sessions: Sessions::default(),
            writes: BTreeMap::new(),
            last_ticket: Ticket::default(),
            running: RunningRecords::inherit(context)?,
            machines: BTreeMap::new(),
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
            LeaderEvent::Alarm(session, alarm) => self.take_alarm(session, alarm, context.now),
            LeaderEvent::Draining(session, kept) => self.drain(session, &kept, context.now),
            LeaderEvent::Lost(session, reason) => self.lose(session, &reason, context.now),
            LeaderEvent::Committed(ticket, answer) => self.committed(ticket, answer, context)?,
            LeaderEvent::SweepChanged(sweep) => self.refresh_sweep(sweep, context)?,
            LeaderEvent::Recalled(samples) => {
                samples.iter().for_each(|(run, verdict)| self.dispatcher.learn_cost(run, verdict))
            }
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
        self.dispatcher.load(now)
    }
}

/// The answer to a query, or `None` if the thing asked about does not exist, as when its sweep was deleted.
fn found<T>(answer: Result<T, QueryError>) -> Result<Option<T>, StoreError> {
    match answer {
        Ok(answer) => Ok(Some(answer)),
        Err(QueryError::Refused(_)) => Ok(None),
        Err(QueryError::Store(error)) => Err(error),
    }
}
