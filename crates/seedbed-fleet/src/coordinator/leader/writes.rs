//! The commands that are on their way to the ledger, and what follows the answer to each.

use std::collections::VecDeque;

use seedbed_format::RunOutcome;
use seedbed_runner::Dispute;

use super::reports::OpenReport;
use super::sessions::SessionId;
use super::{Context, Leader, LeaderEffect};
use crate::ledger::{Command, CommandResult, StoreError, SweepId};

/// Matches a command with its answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

/// Why a command was sent.
pub(super) enum Write {
    /// It notes an alarm from this session.
    Alarm(SessionId),
    /// It lists an attempt whose worker was lost.
    LostAttempt,
    /// It lists an attempt that did not finish.
    Unfinished(OpenReport),
    /// It lists a pass that the ledger refused, because an earlier attempt had failed.
    RefusedPass(OpenReport),
    /// It saves a verdict, or uploads its trace. The `rest` of the commands follow, one at a time.
    Save { report: OpenReport, of: SaveOf, outcome: RunOutcome, rest: VecDeque<Command> },
    /// It saves what an audit found.
    Finding(OpenReport),
    /// It saves a mismatch as far as it has been located.
    Dispute(OpenReport, Box<Dispute>),
}

/// Whose verdict is being saved.
#[derive(Clone, Copy)]
pub(super) enum SaveOf {
    /// The run's own.
    Run,
    /// That of an early audit which differs from the run's. The ledger keeps it as a mismatch.
    EarlyAudit,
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
            Write::Alarm(_) | Write::LostAttempt => false,
            Write::Unfinished(report)
            | Write::RefusedPass(report)
            | Write::Save { report, .. }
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
            Write::Alarm(session) => self.alarm_saved(session, context)?,
            Write::LostAttempt => {}
            Write::Unfinished(report) => self.attempt_listed(report, answer, context)?,
            Write::RefusedPass(report) => self.refused_pass_listed(report, answer, context)?,
            Write::Save { report, of, outcome, mut rest } => match (rest.pop_front(), of) {
                (Some(next), _) if answer.is_ok() => {
                    self.commit(next, Write::Save { report, of, outcome, rest })
                }
                (_, SaveOf::Run) => self.verdict_saved(report, outcome, answer, context)?,
                (_, SaveOf::EarlyAudit) => self.early_mismatch_saved(report, answer, context.now),
            },
            Write::Finding(report) => self.conclude(report, answer, context.now),
            Write::Dispute(report, dispute) => self.dispute_saved(report, dispute, answer, context)?,
        }
        Ok(())
    }
}
