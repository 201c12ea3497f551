//! The commands that are on their way to the ledger, and what follows the answer to each.

use seedbed_runner::Dispute;

use super::reports::OpenReport;
use super::runs::Saving;
use super::sessions::SessionId;
use super::validation::InspectedReport;
use super::{Context, Leader, LeaderEffect, Reservation};
use crate::dispatch::WorkerKey;
use crate::ledger::{Command, CommandResult, StoreError, SweepId};
use crate::protocol::work::Job;

/// Matches a command with its answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

/// Why a command was sent.
pub(super) enum Write {
    /// It notes the alarm with this id, from this session.
    Alarm(SessionId, u64),
    /// It records what this worker has started.
    Running(WorkerKey),
    /// It asks a quorum whether the sweep of this session's report exists.
    Probe(SessionId, Box<InspectedReport>, Reservation),
    /// It lists an attempt whose worker was lost.
    LostAttempt,
    /// It lists an attempt that did not finish.
    Unfinished(OpenReport),
    /// It lists a pass that the ledger refused, because an earlier attempt had failed.
    RefusedPass(OpenReport),
    /// It saves a verdict, or uploads its trace.
    Save(Saving),
    /// It stores the result of an early audit.
    EarlyResult(OpenReport),
    /// It saves that such a result matches its run's verdict.
    EarlyMatch(Job),
    /// It saves what an audit found.
    Finding(OpenReport),
    /// It saves a mismatch as far as it has been located.
    Dispute(OpenReport, Box<Dispute>),
    /// It admits runs of this sweep.
    Admission(SweepId),
}

impl Leader {
    pub(super) fn commit(&mut self, command: Command, write: Write) {
        self.last_ticket.0 += 1;
        self.writes.insert(self.last_ticket, write);
        self.effects.push(LeaderEffect::Commit(self.last_ticket, command));
    }

    /// Whether any result of this sweep is on its way to the ledger.
    pub(super) fn is_writing_to(&self, sweep: SweepId) -> bool {
        self.writes.values().any(|write| match write {
            Write::Alarm(..) | Write::Running(_) | Write::Probe(..) | Write::LostAttempt => false,
            Write::Admission(id) => *id == sweep,
            Write::EarlyMatch(job) => job.sweep == sweep,
            Write::Unfinished(report)
            | Write::RefusedPass(report)
            | Write::Save(Saving { report, .. })
            | Write::EarlyResult(report)
            | Write::Finding(report)
            | Write::Dispute(report, _) => report.job.sweep == sweep,
        })
    }

    pub(super) fn committed(
        &mut self,
        ticket: Ticket,
        answer: CommandResult,
        context: Context,
    ) -> Result<(), StoreError> {
        match self.writes.remove(&ticket).expect("each command is answered once") {
            Write::Alarm(session, id) => self.alarm_saved(session, id, context)?,
            Write::Running(worker) => self.running.written(worker),
            Write::Probe(session, report, reservation) => match answer {
                Ok(_) => self.take_reports(session, vec![*report], reservation, context)?,
                Err(_) => self.confirmations.entry(session).or_default().push(report.job()),
            },
            Write::LostAttempt => {}
            Write::Admission(sweep) => self.admission_saved(sweep, context)?,
            Write::Unfinished(report) => self.attempt_listed(report, answer, context)?,
            Write::RefusedPass(report) => self.refused_pass_listed(report, answer, context)?,
            Write::Save(saving) => self.continue_saving(saving, answer, context)?,
            Write::EarlyResult(report) => self.early_result_saved(report, answer, context)?,
            Write::EarlyMatch(job) => self.dispatcher.drop_job(job, context.now),
            Write::Finding(report) => self.conclude(report, answer, context.now),
            Write::Dispute(report, dispute) => self.dispute_saved(report, dispute, answer, context)?,
        }
        Ok(())
    }
}
