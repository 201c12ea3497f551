//! Evidence from a run's other attempts: audits, second copies and alarms.
//!
//! None of it changes a verdict. Whatever contradicts one is stored beside it as a mismatch, even after the sweep
//! has ended, and nothing withdraws a mismatch.

use seedbed_format::{Digest, RunOutcome};

use super::{QueryError, StateMachine, require_open, schema};
use crate::ledger::{
    Audit, AuditFinding, CommandEffect, PackedVerdict, RaisedAlarm, Refusal, SavedVerdict, SweepId,
    SweepState, SweepTotals, is_repeatable,
};

impl StateMachine<'_> {
    /// Compares a second verdict with the one at `cursor`.
    pub(super) fn compare_repeat(
        &mut self,
        id: SweepId,
        cursor: u64,
        second: &PackedVerdict,
        worker: String,
    ) -> Result<CommandEffect, QueryError> {
        let SavedVerdict { run, verdict: first, .. } =
            self.rows().required(&schema::verdicts(id).at(cursor))?;
        if let Some(log_hash) = second.log_hash
            && is_repeatable(first.outcome)
            && (second.outcome, second.log_hash) != (first.outcome, first.log_hash)
        {
            let difference = format!("a second copy of the run ended as `{}`", second.outcome);
            self.audit(id, provisional_mismatch(run, worker, log_hash, difference))?;
        }
        Ok(CommandEffect::Repeat)
    }

    pub(super) fn alarm(
        &mut self,
        id: SweepId,
        run: u64,
        raised: RaisedAlarm,
    ) -> Result<CommandEffect, QueryError> {
        let (sweep, mut row) = self.view().run(id, run)?;
        if let Some(saved) = self.view().verdict(id, run)? {
            if saved.verdict.outcome != RunOutcome::Pass {
                return Ok(CommandEffect::Repeat);
            }
            let difference = match raised.alarm.check {
                Some(check) => format!("another attempt failed the check `{check}`"),
                None => "another attempt diverged".to_owned(),
            };
            return self
                .audit(id, provisional_mismatch(run, raised.worker, raised.alarm.log_hash, difference));
        }
        require_open(&sweep)?;
        // The first alarm stands, except that one from the run's own attempt replaces an audit's.
        if row.alarm.as_ref().is_some_and(|earlier| raised.by_audit || !earlier.by_audit) {
            return Ok(CommandEffect::Repeat);
        }
        row.alarm = Some(raised);
        self.changes.put(schema::runs(id).at(run), &row);
        Ok(CommandEffect::New)
    }

    /// The first result stands, except that a mismatch replaces any other: it must never be hidden. A
    /// provisional mismatch is closed by the next other result, and takes its description if it has one.
    pub(super) fn audit(&mut self, id: SweepId, mut audit: Audit) -> Result<CommandEffect, QueryError> {
        let (mut sweep, mut row) = self.view().run(id, audit.run)?;
        if row.cursor.is_none() {
            return Err(Refusal::NoVerdict(audit.run).into());
        }
        let is_open = sweep.state == SweepState::Open;
        if let AuditFinding::Mismatch { provisional, .. } = &mut audit.finding {
            // No worker will look any further once the sweep has ended.
            *provisional &= is_open;
        }
        if let Some(earlier) = self.view().audit(id, audit.run)? {
            *count_of(&earlier.finding, &mut sweep.totals) -= 1;
            audit = match earlier.finding {
                AuditFinding::Mismatch { log_hash, difference, provisional: true }
                    if !audit.is_provisional() =>
                {
                    let as_it_was = AuditFinding::Mismatch { log_hash, difference, provisional: false };
                    Audit { finding: if audit.is_mismatch() { audit.finding } else { as_it_was }, ..earlier }
                }
                AuditFinding::Match | AuditFinding::Abandoned { .. } if audit.is_mismatch() => audit,
                _ => return Ok(CommandEffect::Repeat),
            };
        }
        if !audit.is_mismatch() {
            require_open(&sweep)?;
        }
        *count_of(&audit.finding, &mut sweep.totals) += 1;
        sweep.totals.audits_pending -= u64::from(row.audit_pending);
        row.audit_pending = audit.is_provisional();
        sweep.totals.audits_pending += u64::from(row.audit_pending);
        self.changes.put(schema::audits(id).at(audit.run), &audit);
        self.changes.put(schema::runs(id).at(audit.run), &row);
        if is_open {
            self.update(sweep);
        } else {
            self.changes.put(schema::sweeps().at(id.0), &sweep);
        }
        Ok(CommandEffect::New)
    }
}

fn provisional_mismatch(run: u64, worker: String, log_hash: Digest, difference: String) -> Audit {
    Audit { run, worker, finding: AuditFinding::Mismatch { log_hash, difference, provisional: true } }
}

fn count_of<'a>(finding: &AuditFinding, totals: &'a mut SweepTotals) -> &'a mut u64 {
    match finding {
        AuditFinding::Match => &mut totals.audit_matches,
        AuditFinding::Mismatch { .. } => &mut totals.audit_mismatches,
        AuditFinding::Abandoned { .. } => &mut totals.audits_abandoned,
    }
}
