//! The commands that create a sweep, fill it with results and end it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use seedbed_format::{Digest, Plan, RunOutcome, Table};

use super::schema::{self, TraceRow};
use super::{QueryError, StateMachine, progress, require_open};
use crate::ledger::{
    Admitted, CommandEffect, EarlyResult, INLINE_BYTES_MAX, PackedVerdict, Refusal, SavedVerdict, Sweep,
    SweepId, SweepSpec, SweepState, SweepTotals, is_repeatable,
};
use crate::protocol::work::Job;

impl StateMachine<'_> {
    pub(super) fn submit(
        &mut self,
        id: SweepId,
        spec: SweepSpec,
        plan: &Plan,
    ) -> Result<CommandEffect, QueryError> {
        match self.view().sweep(id) {
            Err(QueryError::Refused(Refusal::NoSuchSweep(_))) => {}
            existing => {
                let existing = existing?.spec;
                let same = existing.build == spec.build
                    && self.view().plan(id)? == *plan
                    && (self.format < 3 || existing.known == spec.known)
                    && existing.against.as_ref().map(|it| &it.against)
                        == spec.against.as_ref().map(|it| &it.against)
                    && special_tables(&existing).eq(special_tables(&spec));
                return if same { Ok(CommandEffect::Repeat) } else { Err(Refusal::IdTaken(id).into()) };
            }
        }
        spec.builds().try_for_each(|(_, file)| self.hold_file(file))?;
        let number = self.globals.submissions;
        self.globals.submissions += 1;
        self.globals.is_level |= number == 0 && self.format >= 3;
        self.globals.is_indexed |= number == 0 && self.format >= 4;
        if number == 0 && self.format >= 5 {
            self.globals.expected.get_or_insert_default();
        }
        self.changes.put(schema::plan(id), plan);
        if self.format >= 4 {
            progress::begin(&mut self.changes, id);
        }
        let totals = SweepTotals { planned: plan.len(), ..SweepTotals::default() };
        let (state, ended_at) = (SweepState::Open, None);
        let sweep = Sweep {
            id,
            number,
            spec,
            state,
            totals,
            ended_at,
            ending: 0,
            passes_contradicted: 0,
            admitted: Admitted::default(),
            witnesses: Default::default(),
        };
        self.index(&sweep);
        self.update(sweep);
        Ok(CommandEffect::New)
    }

    pub(super) fn save(
        &mut self,
        id: SweepId,
        run: u64,
        verdict: PackedVerdict,
        worker: String,
        trace: Option<Bytes>,
    ) -> Result<CommandEffect, QueryError> {
        let (mut sweep, mut row) = self.view().run(id, run)?;
        // A second verdict's file is not kept, so one that could not be uploaded is no reason to ignore the verdict.
        let needs_trace = self.format < 3 || row.cursor.is_none() || trace.is_some();
        let trace_bytes =
            if needs_trace { self.check_trace(run, verdict.checksum, trace.as_deref())? } else { 0 };
        if let Some(cursor) = row.cursor {
            let PackedVerdict { outcome, log_hash, checksum, .. } = verdict;
            let second = EarlyResult {
                outcome,
                log_hash,
                checksum: Some(checksum),
                continued: verdict.continued(),
                worker,
            };
            return self.compare_repeat(id, cursor, second);
        }
        require_open(&sweep)?;
        // Only a lost history can have started it, and its verdict would be counted in place of an admitted run's.
        if !sweep.admits(run) {
            return Err(Refusal::NoSuchRun(run).into());
        }
        let alarms = [row.alarm.take(), row.other_alarm.take()];
        let later_alarms = std::mem::take(&mut row.later_alarms);
        if verdict.outcome == RunOutcome::Pass && alarms.iter().flatten().any(|raised| !raised.by_audit) {
            return Err(Refusal::PassAfterAlarm(run).into());
        }

        let mut attempts = Vec::new();
        if row.unfinished > 0 {
            attempts.extend(self.view().unfinished(id, run..run + 1, usize::MAX)?);
            attempts.retain(|attempt| !attempt.by_audit);
        }
        if is_repeatable(verdict.outcome) && attempts.iter().any(|attempt| attempt.blames_sharing) {
            return Err(Refusal::PassAfterAlarm(run).into());
        }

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
        totals.verdict_bytes += sweep.spec.storage_limit.map_or(0, |_| verdict.encoded.len() as u64);
        match verdict.outcome {
            RunOutcome::Pass => totals.pass += 1,
            RunOutcome::Fail => totals.fail += 1,
            RunOutcome::Diverged => totals.diverged += 1,
            RunOutcome::Inconclusive => totals.inconclusive += 1,
        }
        let unfinished_cpu = attempts.iter().fold(Duration::ZERO, |sum, it| sum.saturating_add(it.cpu));
        let saved =
            SavedVerdict { run, verdict, worker, unfinished_attempts: row.unfinished, unfinished_cpu };
        self.changes.put(schema::verdicts(id).at(cursor), &saved);
        self.changes.put(schema::traces(id).at(cursor), &trace);
        progress::put_run(&mut self.changes, id, run, &row)?;
        self.update(sweep);
        for raised in alarms.into_iter().flatten().chain(later_alarms) {
            self.alarm(id, run, raised)?;
        }
        for early in row.early_results {
            self.compare_repeat(id, cursor, early)?;
        }
        Ok(CommandEffect::New)
    }

    pub(super) fn admit(&mut self, id: SweepId, new: Admitted) -> Result<CommandEffect, QueryError> {
        let mut sweep = self.view().sweep(id)?;
        if sweep.spec.time_limit.is_none() || sweep.is_out_of_time() {
            return Ok(CommandEffect::Repeat);
        }
        require_open(&sweep)?;
        let SweepTotals { planned, .. } = sweep.totals;
        let before = sweep.admitted;
        sweep.admitted =
            Admitted { runs: new.runs.clamp(before.runs, planned), elapsed: new.elapsed.max(before.elapsed) };
        if sweep.is_out_of_time() {
            sweep.admitted.runs = new.runs.clamp(sweep.totals.saved(), planned);
            sweep.totals.not_started = planned - sweep.admitted.runs;
        }
        if sweep.admitted == before {
            return Ok(CommandEffect::Repeat);
        }
        self.update(sweep);
        Ok(CommandEffect::New)
    }

    /// The trace's length, if it is here and has this checksum.
    fn check_trace(&self, run: u64, checksum: Digest, inline: Option<&[u8]>) -> Result<u64, QueryError> {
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

    pub(super) fn cancel(&mut self, id: SweepId) -> Result<CommandEffect, QueryError> {
        let sweep = self.view().sweep(id)?;
        if !matches!(sweep.state, SweepState::Open | SweepState::Paused) {
            return Ok(CommandEffect::Repeat);
        }
        self.update(Sweep { state: SweepState::Cancelled, ..sweep });
        Ok(CommandEffect::New)
    }

    pub(super) fn pause(&mut self, id: SweepId) -> Result<CommandEffect, QueryError> {
        let sweep = self.view().sweep(id)?;
        if sweep.state != SweepState::Open {
            return Ok(CommandEffect::Repeat);
        }
        self.changes.put(schema::sweeps().at(id.0), &Sweep { state: SweepState::Paused, ..sweep });
        Ok(CommandEffect::New)
    }

    pub(super) fn forget_submitters(&mut self) -> Result<CommandEffect, QueryError> {
        for mut sweep in self.view().sweeps()? {
            if sweep.spec.submitter.take().is_some() {
                self.changes.put(schema::sweeps().at(sweep.id.0), &sweep);
            }
        }
        Ok(CommandEffect::New)
    }

    pub(super) fn note_stops(&mut self, jobs: &[Job]) -> Result<CommandEffect, QueryError> {
        for id in BTreeSet::from_iter(jobs.iter().map(|job| job.sweep)) {
            if self.rows().get(&schema::sweeps().at(id.0).bytes)?.is_some() {
                let mut stopped = self.view().stopped_jobs(id)?;
                stopped.extend(jobs.iter().filter(|job| job.sweep == id));
                self.changes.put(schema::stopped(id), &stopped);
            }
        }
        Ok(CommandEffect::New)
    }

    /// A finished sweep counts as resumed, since it may have finished before this command was sent again.
    pub(super) fn resume(&mut self, id: SweepId) -> Result<CommandEffect, QueryError> {
        let sweep = self.view().sweep(id)?;
        match sweep.state {
            SweepState::Paused => self.update(Sweep { state: SweepState::Open, ..sweep }),
            SweepState::Open | SweepState::Finished => return Ok(CommandEffect::Repeat),
            SweepState::Cancelled | SweepState::Stopped | SweepState::Full => {
                return Err(Refusal::Ended(id).into());
            }
        }
        Ok(CommandEffect::New)
    }

    /// Stores a sweep that was open, and ends it if its totals say so.
    pub(super) fn update(&mut self, mut sweep: Sweep) {
        let SweepTotals { fail, diverged, audits_pending, .. } = sweep.totals;
        let failures = fail + diverged + sweep.passes_contradicted;
        let limit_reached = sweep.spec.stop_after_failures.is_some_and(|limit| failures >= limit.max(1));
        if sweep.totals.pending() == 0 && audits_pending == 0 {
            sweep.state = SweepState::Finished;
        } else if limit_reached {
            sweep.state = SweepState::Stopped;
        } else if sweep.spec.storage_limit.is_some_and(|limit| sweep.totals.stored_bytes() >= limit) {
            sweep.state = SweepState::Full;
        }
        sweep.ended_at = (sweep.state != SweepState::Open).then_some(self.globals.clock);
        if sweep.ended_at.is_some() && self.format >= 3 {
            self.globals.endings += 1;
            sweep.ending = self.globals.endings;
            self.index(&sweep);
        }
        self.changes.put_decoded(schema::sweeps().at(sweep.id.0), sweep);
    }
}

/// The tables that every submission of a suite has. The plain ones come only with a time limit, which is a mere option.
fn special_tables(spec: &SweepSpec) -> impl Iterator<Item = &Table> {
    spec.tables.0.iter().filter(|table| !table.is_plain())
}
