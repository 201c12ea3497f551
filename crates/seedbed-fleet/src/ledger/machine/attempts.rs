//! Attempts that have given no result: those under way, and those that did not finish.

use seedbed_format::Digest;

use super::{QueryError, StateMachine, progress, require_open, schema};
use crate::ledger::{
    Audit, AuditFinding, CommandEffect, RunningJobs, SweepId, UnfinishedAttempt, is_repeatable,
};

impl StateMachine<'_> {
    pub(super) fn list_unfinished(
        &mut self,
        id: SweepId,
        attempt: &UnfinishedAttempt,
    ) -> Result<CommandEffect, QueryError> {
        let (mut sweep, mut row) = self.view().run(id, attempt.run)?;
        if row.cursor.is_some() && !(attempt.by_audit && row.audit_pending) {
            return self.weigh_late(id, attempt);
        }
        require_open(&sweep)?;
        let listed = self.view().unfinished(id, attempt.run..attempt.run + 1, usize::MAX)?;
        if listed.iter().all(|earlier| earlier.id != attempt.id) {
            let place = row.unfinished + row.audit_unfinished;
            self.changes.put(schema::unfinished(id).at(attempt.run).at(place.into()), attempt);
            let (unfinished, tries) = match attempt.by_audit {
                true => (&mut row.audit_unfinished, &mut row.audit_tries),
                false => (&mut row.unfinished, &mut row.tries),
            };
            *unfinished += 1;
            *tries += u32::from(attempt.uses_try);
            progress::put_run(&mut self.changes, id, attempt.run, &row)?;
            sweep.totals.unfinished_attempts += 1;
            if attempt.by_audit {
                sweep.totals.audit_cpu = sweep.totals.audit_cpu.saturating_add(attempt.cpu);
            }
            self.update(sweep);
        }
        Ok(CommandEffect::Listed { tries: if attempt.by_audit { row.audit_tries } else { row.tries } })
    }

    /// An attempt that comes too late to be listed still contradicts its run's verdict if it found a fault of sharing, unless that
    /// is in doubt already.
    fn weigh_late(&mut self, id: SweepId, attempt: &UnfinishedAttempt) -> Result<CommandEffect, QueryError> {
        let UnfinishedAttempt { run, worker, reason: difference, blames_sharing, .. } = attempt.clone();
        let is_abandoned = |audit: Audit| matches!(audit.finding, AuditFinding::Abandoned { .. });
        if blames_sharing
            && self.view().verdict(id, run)?.is_some_and(|it| is_repeatable(it.verdict.outcome))
            && !self.view().audit(id, run)?.is_some_and(is_abandoned)
        {
            let finding =
                AuditFinding::Mismatch { log_hash: Digest::default(), difference, provisional: false };
            return self.audit(id, Audit { run, worker, finding });
        }
        Ok(CommandEffect::Repeat)
    }

    pub(super) fn add_witness(&mut self, id: SweepId, worker: String) -> Result<CommandEffect, QueryError> {
        let mut sweep = self.view().sweep(id)?;
        if !sweep.witnesses.add(&worker) {
            return Ok(CommandEffect::Repeat);
        }
        self.changes.put_decoded(schema::sweeps().at(id.0), sweep);
        Ok(CommandEffect::New)
    }

    /// It answers as a repeat, since it changes nothing that a client can see.
    pub(super) fn record_running(&mut self, running: &RunningJobs) -> CommandEffect {
        let key = schema::running().with(&Digest::of(running.worker.as_bytes()).0);
        if running.jobs.is_empty() {
            self.changes.remove(&key.bytes);
        } else {
            self.changes.put(key, running);
        }
        CommandEffect::Repeat
    }
}
