//! The commands that create a sweep, fill it with results and end it.

use bytes::Bytes;
use seedbed_format::{Digest, Outcome, Plan};

use super::rows::encode;
use super::schema::{self, TraceRow};
use super::{Machine, ReadError};
use crate::ledger::{
    Applied, Audit, Finding, INLINE_BYTES_MAX, PackedVerdict, Refusal, SavedVerdict, Sweep, SweepId,
    SweepSpec, SweepState, Totals, Unfinished, is_repeatable,
};

impl Machine<'_> {
    pub(super) fn submit(&mut self, id: SweepId, spec: SweepSpec, plan: &Plan) -> Result<Applied, ReadError> {
        match self.view().sweep(id) {
            Err(ReadError::Refused(Refusal::NoSuchSweep(_))) => {}
            existing => {
                let same = existing?.spec.build == spec.build
                    && self.rows().get(&schema::plan(id).bytes)? == Some(encode(plan));
                return if same { Ok(Applied::Repeat) } else { Err(Refusal::IdTaken(id).into()) };
            }
        }
        self.hold_file(spec.build_file)?;
        let number = self.globals.submissions;
        self.globals.submissions += 1;
        self.changes.put(schema::plan(id), plan);
        let totals = Totals { planned: plan.len(), ..Totals::default() };
        self.update(Sweep { id, number, spec, state: SweepState::Open, totals, ended_at: None });
        Ok(Applied::New)
    }

    pub(super) fn save(
        &mut self,
        id: SweepId,
        run: u64,
        verdict: PackedVerdict,
        worker: String,
        trace: Option<Bytes>,
    ) -> Result<Applied, ReadError> {
        let (mut sweep, mut row) = self.view().run(id, run)?;
        let trace_bytes = self.check_trace(run, verdict.checksum, trace.as_deref())?;
        if let Some(cursor) = row.cursor {
            return self.compare_repeat(&sweep, cursor, &verdict, worker);
        }
        require_open(&sweep)?;

        let trace = trace.map_or(TraceRow::File(verdict.checksum), TraceRow::Inline);
        if let TraceRow::File(file) = trace {
            self.hold_file(file)?;
        }
        let cursor = sweep.totals.saved();
        row.cursor = Some(cursor);
        row.audit_pending = sweep.audits(run) && is_repeatable(verdict.outcome);
        let totals = &mut sweep.totals;
        totals.audits_pending += u64::from(row.audit_pending);
        totals.trace_bytes += trace_bytes;
        match verdict.outcome {
            Outcome::Pass => totals.pass += 1,
            Outcome::Fail => totals.fail += 1,
            Outcome::Diverged => totals.diverged += 1,
            Outcome::Inconclusive => totals.inconclusive += 1,
        }
        let saved = SavedVerdict { run, verdict, worker, unfinished_attempts: row.unfinished };
        self.changes.put(schema::verdicts(id).at(cursor), &saved);
        self.changes.put(schema::traces(id).at(cursor), &trace);
        self.changes.put(schema::runs(id).at(run), &row);
        self.update(sweep);
        Ok(Applied::New)
    }

    /// The trace's length, if it is here and has this checksum.
    fn check_trace(&self, run: u64, checksum: Digest, inline: Option<&[u8]>) -> Result<u64, ReadError> {
        match inline {
            None => Ok(self.view().sealed(checksum)?.bytes),
            Some(trace) if trace.len() > INLINE_BYTES_MAX => {
                let what = "a trace that travels with its verdict".into();
                Err(Refusal::TooLarge { what, limit: INLINE_BYTES_MAX as u64 }.into())
            }
            Some(trace) if Digest::of(trace) != checksum => Err(Refusal::WrongChecksum(run).into()),
            Some(trace) => Ok(trace.len() as u64),
        }
    }

    /// A second verdict changes nothing, but one that disagrees is a free audit that found a mismatch.
    fn compare_repeat(
        &mut self,
        sweep: &Sweep,
        cursor: u64,
        second: &PackedVerdict,
        worker: String,
    ) -> Result<Applied, ReadError> {
        let SavedVerdict { run, verdict: first, .. } =
            self.rows().required(&schema::verdicts(sweep.id).at(cursor))?;
        if let Some(log_hash) = second.log_hash
            && is_repeatable(first.outcome)
            && (second.outcome, second.log_hash) != (first.outcome, first.log_hash)
            && sweep.state == SweepState::Open
        {
            let difference = format!("a second copy of the run ended as `{}`", second.outcome);
            let finding = Finding::Mismatch { log_hash, difference, provisional: true };
            self.audit(sweep.id, Audit { run, worker, finding })?;
        }
        Ok(Applied::Repeat)
    }

    pub(super) fn list_unfinished(
        &mut self,
        id: SweepId,
        attempt: &Unfinished,
    ) -> Result<Applied, ReadError> {
        let (mut sweep, mut row) = self.view().run(id, attempt.run)?;
        if row.cursor.is_some() {
            return Ok(Applied::Repeat);
        }
        require_open(&sweep)?;
        let listed = self.view().unfinished(id, attempt.run..attempt.run + 1, usize::MAX)?;
        if listed.iter().all(|earlier| earlier.id != attempt.id) {
            self.changes.put(schema::unfinished(id).at(attempt.run).at(row.unfinished.into()), attempt);
            row.unfinished += 1;
            row.tries += u32::from(attempt.uses_try);
            self.changes.put(schema::runs(id).at(attempt.run), &row);
            sweep.totals.unfinished_attempts += 1;
            self.update(sweep);
        }
        Ok(Applied::Listed { tries: row.tries })
    }

    /// The first result stands, except that a mismatch replaces any other: it must never be hidden. A
    /// provisional mismatch is closed by the next other result, and takes its description if it has one.
    pub(super) fn audit(&mut self, id: SweepId, mut audit: Audit) -> Result<Applied, ReadError> {
        let (mut sweep, mut row) = self.view().run(id, audit.run)?;
        if row.cursor.is_none() {
            return Err(Refusal::NoVerdict(audit.run).into());
        }
        if let Some(earlier) = self.view().audit(id, audit.run)? {
            *count_of(&earlier.finding, &mut sweep.totals) -= 1;
            audit = match earlier.finding {
                Finding::Mismatch { log_hash, difference, provisional: true } if !audit.is_provisional() => {
                    let as_it_was = Finding::Mismatch { log_hash, difference, provisional: false };
                    Audit { finding: if audit.is_mismatch() { audit.finding } else { as_it_was }, ..earlier }
                }
                Finding::Match | Finding::Abandoned { .. } if audit.is_mismatch() => audit,
                _ => return Ok(Applied::Repeat),
            };
        }
        require_open(&sweep)?;
        *count_of(&audit.finding, &mut sweep.totals) += 1;
        sweep.totals.audits_pending -= u64::from(row.audit_pending);
        row.audit_pending = audit.is_provisional();
        sweep.totals.audits_pending += u64::from(row.audit_pending);
        self.changes.put(schema::audits(id).at(audit.run), &audit);
        self.changes.put(schema::runs(id).at(audit.run), &row);
        self.update(sweep);
        Ok(Applied::New)
    }

    pub(super) fn cancel(&mut self, id: SweepId) -> Result<Applied, ReadError> {
        let sweep = self.view().sweep(id)?;
        if sweep.state != SweepState::Open {
            return Ok(Applied::Repeat);
        }
        self.update(Sweep { state: SweepState::Cancelled, ..sweep });
        Ok(Applied::New)
    }

    /// Stores a sweep that was open, and ends it if its totals say so.
    fn update(&mut self, mut sweep: Sweep) {
        let Totals { fail, diverged, audits_pending, .. } = sweep.totals;
        let limit_reached =
            sweep.spec.stop_after_failures.is_some_and(|limit| fail + diverged >= limit.max(1));
        if sweep.totals.pending() == 0 && audits_pending == 0 {
            sweep.state = SweepState::Finished;
        } else if limit_reached {
            sweep.state = SweepState::Stopped;
        }
        sweep.ended_at = (sweep.state != SweepState::Open).then_some(self.globals.clock);
        self.changes.put(schema::sweeps().at(sweep.id.0), &sweep);
    }
}

fn require_open(sweep: &Sweep) -> Result<(), Refusal> {
    if sweep.state == SweepState::Open { Ok(()) } else { Err(Refusal::Ended(sweep.id)) }
}

fn count_of<'a>(finding: &Finding, totals: &'a mut Totals) -> &'a mut u64 {
    match finding {
        Finding::Match => &mut totals.audit_matches,
        Finding::Mismatch { .. } => &mut totals.audit_mismatches,
        Finding::Abandoned { .. } => &mut totals.audits_abandoned,
    }
}
