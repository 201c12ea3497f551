//! The commands that are on their way to the ledger, and what follows the answer to each.

use super::effects::{Context, LeaderEffect, Ticket};
use super::pending::Write;
use super::state::Leader;
use crate::ledger::{Command, CommandResult, StoreError, SweepId};

impl Leader {
    pub(super) fn commit(&mut self, command: Command, write: Write) {
        self.last_ticket.0 += 1;
        self.writes.insert(self.last_ticket, write);
        self.effects.push(LeaderEffect::Commit(self.last_ticket, command));
    }

    /// Whether any result of this sweep is on its way to the ledger.
    pub(super) fn is_writing_to(&self, sweep: SweepId) -> bool {
        self.writes.values().any(|write| match write {
            Write::Admission(id) => *id == sweep,
            other => other.job().is_some_and(|job| job.sweep == sweep),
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
            Write::WorkersNote(session, id) => self.note_saved(session, id),
            Write::Running(worker) => self.running.written(worker),
            Write::Probe(session, report, reservation) => match answer {
                Ok(_) => self.take_reports(session, vec![*report], reservation, context)?,
                Err(_) => self.confirmations.entry(session).or_default().push(report.job()),
            },
            Write::Note => {}
            Write::Stops(stops) => self.dispatcher.stop(stops, context.now),
            Write::Expected(expected) => self.stored_expected = Some(expected),
            Write::Admission(sweep) => self.admission_saved(sweep, context)?,
            Write::Unfinished(report) => self.attempt_listed(report, answer, context)?,
            Write::UnsavedPass(report, None) => self.confirm(report),
            Write::UnsavedPass(report, Some(attempt)) => {
                self.commit(attempt.into_command(report.job, &report.worker), Write::RefusedPass(report))
            }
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
