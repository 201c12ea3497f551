//! Evidence from a run's other attempts: audits and second copies.
//!
//! None of it changes a verdict. Whatever contradicts one is stored beside it as a mismatch, even after the sweep
//! has ended, and nothing withdraws a mismatch.

use std::time::Duration;

use seedbed_format::{Digest, RunOutcome};

use super::{QueryError, StateMachine, progress, require_open, schema};
use crate::ledger::{
    Audit, AuditFinding, Command, CommandEffect, EarlyResult, Refusal, SavedVerdict, SweepId, SweepState,
    SweepTotals, is_repeatable,
};

impl StateMachine<'_> {
    /// Compares a second verdict with the one at `cursor`.
    pub(super) fn compare_repeat(
        &mut self,
        id: SweepId,
        cursor: u64,
        EarlyResult { outcome, log_hash, continued, worker, .. }: EarlyResult,
    ) -> Result<CommandEffect, QueryError> {
        let SavedVerdict { run, verdict: first, .. } =
            self.rows().required(&schema::verdicts(id).at(cursor))?;
        let Some(log_hash) = log_hash.filter(|_| is_repeatable(first.outcome)) else {
            return Ok(CommandEffect::Repeat);
        };
        if (outcome, Some(log_hash)) != (first.outcome, first.log_hash) {
            let difference = format!("a second copy of the run ended as `{outcome}`");
            self.audit(id, provisional_mismatch(run, worker, log_hash, difference))?;
        } else if let Some(continued) = continued.filter(|&own| first.continued().is_some_and(|it| it != own))
        {
            let difference = "a second copy of the run went on differently after its first failure".into();
            self.audit(id, provisional_mismatch(run, worker, continued, difference))?;
        }
        Ok(CommandEffect::Repeat)
    }

    pub(super) fn count_audit(
        &mut self,
        id: SweepId,
        cpu: Duration,
        command: Command,
    ) -> Result<CommandEffect, QueryError> {
        let effect = self.execute(command)?;
        if effect == CommandEffect::New {
            let mut sweep = self.view().sweep(id)?;
            sweep.totals.audit_cpu = sweep.totals.audit_cpu.saturating_add(cpu);
            self.changes.put_decoded(schema::sweeps().at(id.0), sweep);
        }
        Ok(effect)
    }

    pub(super) fn early_audit(
        &mut self,
        id: SweepId,
        run: u64,
        result: EarlyResult,
    ) -> Result<CommandEffect, QueryError> {
        let (_, mut row) = self.view().run(id, run)?;
        if row.early_results.contains(&result) {
            return Ok(CommandEffect::Repeat);
        }
        row.early_results.push(result.clone());
        progress::put_run(&mut self.changes, id, run, &row)?;
        if let Some(cursor) = row.cursor {
            self.compare_repeat(id, cursor, result)?;
        }
        Ok(CommandEffect::New)
    }

    /// The first result stands, except that a mismatch replaces any other: it must never be hidden. A
    /// provisional mismatch is closed by the next other result, and takes its description if it has one.
    pub(super) fn audit(&mut self, id: SweepId, mut audit: Audit) -> Result<CommandEffect, QueryError> {
        let (mut sweep, mut row) = self.view().run(id, audit.run)?;
        let cursor = row.cursor.ok_or(Refusal::NoVerdict(audit.run))?;
        let mismatches_before = sweep.totals.audit_mismatches;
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
        if self.format >= 3 && sweep.totals.audit_mismatches > mismatches_before {
            let saved = self.rows().required(&schema::verdicts(id).at(cursor))?;
            sweep.passes_contradicted += u64::from(saved.verdict.outcome == RunOutcome::Pass);
        }
        sweep.totals.audits_pending -= u64::from(row.audit_pending);
        row.audit_pending = audit.is_provisional();
        sweep.totals.audits_pending += u64::from(row.audit_pending);
        self.changes.put(schema::audits(id).at(audit.run), &audit);
        progress::put_run(&mut self.changes, id, audit.run, &row)?;
        if is_open {
            self.update(sweep);
        } else {
            self.changes.put_decoded(schema::sweeps().at(id.0), sweep);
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
