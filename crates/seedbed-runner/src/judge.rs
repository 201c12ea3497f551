//! From attempts to a verdict.
//!
//! A failure counts only after it has been replayed from its recorded decisions, shrunk, and the
//! shrunk schedule replayed too, all in fresh processes. A replay with another event log makes the
//! verdict `diverged`. An attempt that does not finish decides nothing, but a run in which a check has failed
//! can no longer pass.

use std::time::Duration;

use seedbed_format::log::Filter;
use seedbed_format::protocol::Usage;
use seedbed_format::{
    Artifact, Attempt, Choices, Conclusion, Ending, Evidence, Failure, Reproduction, Run, StoredSchedule,
    Trace, Verdict,
};

use crate::divergence::Execution;
use crate::runner::On;
use crate::shrink::{first_survey, shrink};
use crate::{Error, FailureAlarm, Runner, Tries};

/// How much of the shrunk schedule's event log an artifact keeps.
const LAST_EVENTS: u32 = 1000;

/// If more nodes than this remain, an artifact keeps only the events of those that the failure names.
const NODES_LOGGED_MAX: u32 = 8;

/// A run that has a verdict, with the trace that supports it.
#[derive(Clone, Debug)]
pub struct JudgedRun {
    /// The verdict.
    pub verdict: Verdict,
    /// The trace or artifact.
    pub trace: Trace,
    /// The bytes of `trace`, whose digest is the verdict's checksum.
    pub file: Vec<u8>,
    /// Why each earlier try did not finish.
    pub unfinished: Vec<String>,
}

impl From<Trace> for JudgedRun {
    fn from(trace: Trace) -> Self {
        let (verdict, file) = trace.verdict();
        Self { verdict, trace, file, unfinished: Vec::new() }
    }
}

impl Runner {
    /// Executes `run` to a verdict, which is `inconclusive` if none of [`TRIES`](crate::TRIES) tries finishes.
    pub fn run(&mut self, run: &Run) -> Result<JudgedRun, Error> {
        let mut tries = Tries::default();
        let mut cpu = Duration::ZERO;
        while !tries.exhausted() {
            let tried = self.try_run_with_alarm(run, |alarm| {
                tries.alarm.get_or_insert_with(|| alarm.clone());
            });
            let admitted = tried.and_then(|judged| {
                tries.admit(judged.verdict.outcome).map_err(Error::Unfinished)?;
                Ok(judged)
            });
            match admitted {
                Ok(judged) => {
                    let verdict = Verdict { attempts: tries.reasons.len() as u32 + 1, ..judged.verdict };
                    return Ok(JudgedRun { verdict, unfinished: tries.reasons, ..judged });
                }
                Err(Error::Unfinished(reason)) => tries.reasons.push(reason),
                Err(error) => return Err(error),
            }
            cpu += self.usage.cpu;
        }
        let unfinished = tries.reasons.clone();
        let judged = JudgedRun::from(self.trace(run, tries.evidence()));
        Ok(JudgedRun { verdict: Verdict { cpu, ..judged.verdict }, unfinished, ..judged })
    }

    /// Tries once to execute `run` to a verdict. A try that hangs or dies is [`Error::Unfinished`].
    pub fn try_run(&mut self, run: &Run) -> Result<JudgedRun, Error> {
        self.try_run_with_alarm(run, |_| {})
    }

    /// Like [`try_run`](Self::try_run), and calls `on_alarm` as soon as the verdict cannot be a pass. That is
    /// before replaying, shrinking or locating a divergence, which take far longer than the run.
    pub fn try_run_with_alarm(
        &mut self,
        run: &Run,
        on_alarm: impl FnOnce(&FailureAlarm),
    ) -> Result<JudgedRun, Error> {
        self.check_names(&run.scenario, run.parameters.keys())?;
        self.usage = Usage::default();
        let attempt = Attempt::new(run.clone(), Choices::Strategy);
        let ending = self.attempt(&attempt, drop)?;
        let cpu = self.usage.cpu;

        let execution = Execution::new("the run", &attempt, &ending);
        let evidence = match ending.conclusion.failure() {
            None if self.withheld().is_empty() => Evidence::Passed(execution.log),
            None => {
                let again = self.attempt_on(On::Second, &attempt, &mut drop)?;
                if again.log_hash != ending.log_hash {
                    on_alarm(&FailureAlarm { check: None, log_hash: ending.log_hash });
                }
                let divergence = self.compare(&execution, &Execution::new("its repeat", &attempt, &again))?;
                divergence.map_or(Evidence::Passed(execution.log), Evidence::Diverged)
            }
            Some(failure) => {
                let alarm = FailureAlarm { check: Some(failure.check.clone()), log_hash: ending.log_hash };
                on_alarm(&alarm);
                // A replay also has to load its schedule, so a run that barely met the limit needs a longer one.
                let limit = self.options.terms.limits.cpu;
                self.options.terms.limits.cpu = limit.max(cpu.saturating_mul(2));
                let confirmed = self.confirm(&execution, &ending, failure);
                self.options.terms.limits.cpu = limit;
                confirmed.map_err(|error| match error {
                    Error::Unfinished(why) => {
                        Error::Unfinished(format!("{alarm}, but its replay did not finish: {why}"))
                    }
                    other => other,
                })?
            }
        };

        let mut judged = JudgedRun::from(self.trace(run, evidence));
        judged.verdict = Verdict {
            cpu,
            shrink_cpu: self.usage.cpu - cpu,
            memory: self.usage.peak_memory,
            coverage: ending.coverage,
            ..judged.verdict
        };
        Ok(judged)
    }

    pub(crate) fn trace(&self, run: &Run, evidence: Evidence) -> Trace {
        Trace { build: self.build.digest(), run: run.clone(), evidence }
    }

    /// Replays a failure, shrinks it, and replays the result.
    fn confirm(
        &mut self,
        execution: &Execution,
        failed: &Ending,
        failure: &Failure,
    ) -> Result<Evidence, Error> {
        let recorded =
            failed.schedule.as_ref().ok_or_else(|| Error::Unfinished("no schedule was recorded".into()))?;
        let run = &execution.attempt.run;
        let replay = Attempt::new(run.clone(), Choices::Recorded(recorded.clone()));
        // Shrinking begins by replaying the whole run too, and one execution serves both.
        let replay = Attempt { survey: first_survey(failed), ..replay };
        let replayed = self.attempt_on(On::Second, &replay, &mut drop)?;
        if let Some(divergence) =
            self.compare(execution, &Execution::new("its replay", &replay, &replayed))?
        {
            return Ok(Evidence::Diverged(divergence));
        }

        let budget = self.options.shrink_budget;
        let mut replayed = Some(replayed);
        let mut try_candidate = |candidate: &Attempt| {
            let known = replayed.take().filter(|_| *candidate == replay);
            match known.map_or_else(|| self.execute(On::First, candidate, &mut drop), Ok) {
                Err(Error::Unfinished(_)) => Ok(None),
                other => other.map(Some),
            }
        };
        let schedule = shrink(run, failed, budget, &mut try_candidate)?;

        // A shrunk schedule that is too long to store gives way to the original, which the seed can regenerate.
        let stalled = schedule.bytes() > StoredSchedule::SHRUNK_BYTES_MAX;
        let schedule = if stalled { recorded.clone() } else { schedule };
        let original = Reproduction::new(StoredSchedule::original(recorded), failed, failure);
        let evidence = match self
            .execute_twice(&Attempt::new(run.clone(), Choices::Recorded(schedule)), "the shrunk schedule")
        {
            Ok((_, evidence)) => evidence,
            // The original has been replayed, so the failure stands without a shrunk schedule.
            Err(Error::Unfinished(_)) => return Ok(Evidence::failed(Artifact::of_one(original, Vec::new()))),
            Err(error) => return Err(error),
        };
        match evidence {
            Evidence::Failed(artifacts)
                if artifacts.first().shrunk.failure.check == original.failure.check =>
            {
                let (Artifact { shrunk, last_events, .. }, _) = artifacts.split_off_first();
                let shrunk = if stalled { original.clone() } else { shrunk };
                Ok(Evidence::failed(Artifact { original, shrunk, last_events }))
            }
            Evidence::Diverged(_) => Ok(evidence),
            // The shrunk schedule no longer fails as it did for the shrinker, so the node is not deterministic.
            // Another try of the run might pass and hide the failure, so the recorded schedule decides.
            _ => {
                let (ending, evidence) =
                    self.execute_twice(&Attempt { survey: None, ..replay.clone() }, "the recorded schedule")?;
                let divergence = self.compare(execution, &Execution::new("its replay", &replay, &ending))?;
                Ok(divergence.map_or(evidence, Evidence::Diverged))
            }
        }
    }

    /// Executes a replay on both servers. If it fails, the decisions that took effect are both schedules of the
    /// resulting artifact.
    pub(crate) fn execute_twice(
        &mut self,
        attempt: &Attempt,
        description: &'static str,
    ) -> Result<(Ending, Evidence), Error> {
        let ending = self.attempt(attempt, drop)?;
        let mut last_events = Vec::new();
        let logged = Attempt { log: last_events_of(&ending), ..attempt.clone() };
        let again = self.attempt_on(On::Second, &logged, &mut |entry| last_events.push(entry))?;
        let execution = Execution::new(description, attempt, &ending);
        let evidence = match (
            self.compare(&execution, &Execution::new("its replay", attempt, &again))?,
            &ending.conclusion,
        ) {
            (Some(divergence), _) => Evidence::Diverged(divergence),
            (None, Conclusion::Failed(failures)) => {
                let schedule = ending.schedule.clone().expect("a failed attempt reports its schedule");
                let shrunk = Reproduction::new(StoredSchedule::Whole(schedule), &ending, failures.first());
                Evidence::failed(Artifact::of_one(shrunk, last_events))
            }
            (None, _) => Evidence::Passed(execution.log),
        };
        Ok((ending, evidence))
    }
}

/// Which entries an artifact keeps of a failure's log.
fn last_events_of(ending: &Ending) -> Option<Filter> {
    let failure = ending.conclusion.failure()?;
    let nodes = if ending.nodes > NODES_LOGGED_MAX { failure.nodes.clone() } else { Vec::new() };
    Some(Filter { nodes, last: Some(LAST_EVENTS), ..Filter::default() })
}
