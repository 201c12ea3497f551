//! Alarms: notices that an attempt failed or diverged, which a worker sends long before it has a verdict.
//!
//! An alarm may be all that is ever heard of its attempt. So it is compared with the run's verdict, whichever of the
//! two comes first, and a verdict that it contradicts gets a mismatch.

use seedbed_format::{Evidence, RunOutcome, Strategy, Trace, Until};
use seedbed_runner::FailureAlarm;

use super::schema::RunRow;
use super::{QueryError, StateMachine, progress, require_open};
use crate::ledger::{Audit, AuditFinding, CommandEffect, RaisedAlarm, SavedVerdict, SweepId, SweepState};

impl StateMachine<'_> {
    pub(super) fn alarm(
        &mut self,
        id: SweepId,
        run: u64,
        raised: RaisedAlarm,
    ) -> Result<CommandEffect, QueryError> {
        let (sweep, row) = self.view().run(id, run)?;
        let Some(saved) = self.view().verdict(id, run)? else {
            if self.format < 3 || sweep.state != SweepState::Paused {
                require_open(&sweep)?;
            }
            return self.keep_alarm(id, run, row, raised);
        };
        let verdict = (!raised.later.is_empty()).then(|| saved.verdict.unpack().ok()).flatten();
        if let Some(hidden) =
            verdict.and_then(|verdict| raised.later.iter().find(|it| it.is_hidden_by(&verdict)))
        {
            let alarm = FailureAlarm { check: Some(hidden.check.clone()), ..raised.alarm };
            return self.audit(id, mismatch(run, RaisedAlarm { alarm, ..raised }, false));
        }
        match saved.verdict.outcome {
            RunOutcome::Pass => self.audit(id, mismatch(run, raised, true)),
            RunOutcome::Fail if self.format < 3 => Ok(CommandEffect::Repeat),
            // An audit would most likely agree with the verdict, or else lose the name of the alarm's check.
            RunOutcome::Fail if self.contradicts(id, &raised, &row, &saved)? => {
                // An audit that got another log goes on to look for the first event that differs.
                let is_disputed = raised.by_audit && raised.alarm.check.is_none();
                self.audit(id, mismatch(run, raised, is_disputed))
            }
            RunOutcome::Fail => {
                if row.alarm.is_none() {
                    progress::put_run(&mut self.changes, id, run, &RunRow { alarm: Some(raised), ..row })?;
                }
                Ok(CommandEffect::Repeat)
            }
            RunOutcome::Inconclusive if self.format >= 5 && self.omits(id, run, &raised.alarm)? => {
                self.audit(id, mismatch(run, raised, false))
            }
            RunOutcome::Diverged | RunOutcome::Inconclusive => Ok(CommandEffect::Repeat),
        }
    }

    /// Whether an alarm names a check, and the reasons of an inconclusive verdict do not.
    fn omits(&self, id: SweepId, run: u64, alarm: &FailureAlarm) -> Result<bool, QueryError> {
        let Ok(Trace { evidence: Evidence::Inconclusive(reasons), .. }) =
            Trace::decode(&self.view().trace(id, run)?)
        else {
            return Ok(alarm.check.is_some());
        };
        Ok(alarm.check.is_some() && !reasons.iter().any(|reason| reason.contains(&alarm.to_string())))
    }

    /// The first alarm stands, except that one from the run's own attempt goes before an audit's.
    fn keep_alarm(
        &mut self,
        id: SweepId,
        run: u64,
        mut row: RunRow,
        mut raised: RaisedAlarm,
    ) -> Result<CommandEffect, QueryError> {
        let kept = || row.later_alarms.iter().flat_map(|alarm| &alarm.later);
        let mut later = std::mem::take(&mut raised.later);
        later.retain(|failure| kept().all(|earlier| earlier != failure));
        // No verdict lists more failures than that, so one of those that are kept will contradict it.
        let has_news = !later.is_empty() && kept().count() <= Until::FAILURES_MAX;
        row.later_alarms.extend(has_news.then(|| RaisedAlarm { later, ..raised.clone() }));
        let goes_first = row.alarm.as_ref().is_none_or(|first| first.by_audit && !raised.by_audit);
        let second = if goes_first { row.alarm.replace(raised) } else { Some(raised) };
        let differs = |second: &RaisedAlarm| row.alarm.as_ref().is_some_and(|it| it.alarm != second.alarm);
        let is_needed = self.format >= 3 && !row.other_alarm.as_ref().is_some_and(differs);
        match second.filter(|second| is_needed && differs(second)) {
            Some(second) => row.other_alarm = Some(second),
            None if goes_first || has_news => {}
            None => return Ok(CommandEffect::Repeat),
        }
        progress::put_run(&mut self.changes, id, run, &row)?;
        Ok(CommandEffect::New)
    }

    /// Whether the attempt that raised an alarm cannot have gone as the one whose failure was saved.
    fn contradicts(
        &self,
        id: SweepId,
        RaisedAlarm { alarm, .. }: &RaisedAlarm,
        row: &RunRow,
        saved: &SavedVerdict,
    ) -> Result<bool, QueryError> {
        let Some(check) = &alarm.check else { return Ok(true) };
        if saved.verdict.log_hash == Some(alarm.log_hash) {
            return Ok(false);
        }
        if self.view().plan(id)?.run(saved.run).is_none_or(|run| run.strategy != Strategy::Exhaustive) {
            return Ok(true);
        }
        // A search raises its alarm at the first failure that it meets, and its verdict may have another example.
        // The leader may have clipped the check's name.
        let failures = saved.verdict.unpack().map(|verdict| verdict.failures).unwrap_or_default();
        let is_reported = failures.iter().any(|failure| failure.check.starts_with(check));
        Ok(!is_reported || row.alarm.as_ref().is_some_and(|earlier| earlier.alarm != *alarm))
    }
}

fn mismatch(run: u64, RaisedAlarm { alarm, worker, .. }: RaisedAlarm, provisional: bool) -> Audit {
    let difference = match alarm.check {
        Some(check) => format!("another attempt failed the check `{check}`"),
        None => "another attempt diverged".to_owned(),
    };
    Audit {
        run,
        worker,
        finding: AuditFinding::Mismatch { log_hash: alarm.log_hash, difference, provisional },
    }
}
