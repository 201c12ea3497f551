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
    Artifact, Attempt, Choices, Conclusion, End, Ending, Failure, Reproduction, Run, StoredSchedule, Trace,
    Verdict,
};

use crate::divergence::Seen;
use crate::runner::On;
use crate::shrink::{first_survey, shrink};
use crate::{Alarm, Error, Runner, Tries};

/// How much of the shrunk schedule's event log an artifact keeps.
const LAST_EVENTS: u32 = 1000;

/// With more nodes than this left, bystanders would fill that space, so only the nodes concerned get it.
const CROWD: u32 = 8;

/// A run's verdict and its evidence.
#[derive(Clone, Debug)]
pub struct Judged {
    /// The verdict.
    pub verdict: Verdict,
    /// The trace or artifact.
    pub trace: Trace,
    /// The bytes of `trace`, whose digest is the verdict's checksum.
    pub file: Vec<u8>,
    /// Why each earlier try did not finish.
    pub unfinished: Vec<String>,
}

impl From<Trace> for Judged {
    fn from(trace: Trace) -> Self {
        let (verdict, file) = trace.verdict();
        Self { verdict, trace, file, unfinished: Vec::new() }
    }
}

impl Runner {
    /// Executes `run` to a verdict, which is `inconclusive` if none of [`TRIES`](crate::TRIES) tries finishes.
    pub fn run(&mut self, run: &Run) -> Result<Judged, Error> {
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
                    return Ok(Judged { verdict, unfinished: tries.reasons, ..judged });
                }
                Err(Error::Unfinished(reason)) => tries.reasons.push(reason),
                Err(error) => return Err(error),
            }
            cpu += self.usage.cpu;
        }
        let unfinished = tries.reasons.clone();
        let judged = Judged::from(self.trace(run, tries.end()));
        Ok(Judged { verdict: Verdict { cpu, ..judged.verdict }, unfinished, ..judged })
    }

    /// Tries once to execute `run` to a verdict. A try that hangs or dies is [`Error::Unfinished`].
    pub fn try_run(&mut self, run: &Run) -> Result<Judged, Error> {
        self.try_run_with_alarm(run, |_| {})
    }

    /// Like [`try_run`](Self::try_run), and calls `on_alarm` as soon as the verdict cannot be a pass. That is
    /// before replaying, shrinking or locating a divergence, which take far longer than the run.
    pub fn try_run_with_alarm(&mut self, run: &Run, on_alarm: impl FnOnce(&Alarm)) -> Result<Judged, Error> {
        self.check_names(&run.scenario, run.parameters.keys())?;
        self.usage = Usage::default();
        let attempt = Attempt::new(run.clone(), Choices::Strategy);
        let ending = self.attempt(&attempt, drop)?;
        let cpu = self.usage.cpu;

        let seen = Seen::new("the run", &attempt, &ending);
        let end = match ending.conclusion.failure() {
            None if self.withheld().is_empty() => End::Passed(seen.log),
            None => {
                let again = self.attempt_on(On::Second, &attempt, &mut drop)?;
                if again.log_hash != ending.log_hash {
                    on_alarm(&Alarm { check: None, log_hash: ending.log_hash });
                }
                let divergence = self.compare(&seen, &Seen::new("its repeat", &attempt, &again))?;
                divergence.map_or(End::Passed(seen.log), End::Diverged)
            }
            Some(failure) => {
                let alarm = Alarm { check: Some(failure.check.clone()), log_hash: ending.log_hash };
                on_alarm(&alarm);
                // A replay also has to load its schedule, so a run that barely met the limit needs a longer one.
                let limit = self.options.terms.limits.cpu;
                self.options.terms.limits.cpu = limit.max(cpu.saturating_mul(2));
                let confirmed = self.confirm(&seen, &ending, failure);
                self.options.terms.limits.cpu = limit;
                confirmed.map_err(|error| match error {
                    Error::Unfinished(why) => {
                        Error::Unfinished(format!("{alarm}, but its replay did not finish: {why}"))
                    }
                    other => other,
                })?
            }
        };

        let mut judged = Judged::from(self.trace(run, end));
        judged.verdict = Verdict {
            cpu,
            shrink_cpu: self.usage.cpu - cpu,
            memory: self.usage.peak_memory,
            coverage: ending.coverage,
            ..judged.verdict
        };
        Ok(judged)
    }

    pub(crate) fn trace(&self, run: &Run, end: End) -> Trace {
        Trace { build: self.build.digest(), run: run.clone(), end }
    }

    /// Replays a failure, shrinks it, and replays the result.
    fn confirm(&mut self, seen: &Seen, failed: &Ending, failure: &Failure) -> Result<End, Error> {
        let recorded =
            failed.schedule.as_ref().ok_or_else(|| Error::Unfinished("no schedule was recorded".into()))?;
        let run = &seen.attempt.run;
        let replay = Attempt::new(run.clone(), Choices::Recorded(recorded.clone()));
        // Shrinking begins by replaying the whole run too, and one execution serves both.
        let replay = Attempt { survey: first_survey(failed), ..replay };
        let replayed = self.attempt_on(On::Second, &replay, &mut drop)?;
        if let Some(divergence) = self.compare(seen, &Seen::new("its replay", &replay, &replayed))? {
            return Ok(End::Diverged(divergence));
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

        // Only the strategy's own schedule can be regenerated, so it replaces one that is too long to store.
        let stalled = schedule.bytes() > StoredSchedule::SHRUNK_BYTES_MAX;
        let schedule = if stalled { recorded.clone() } else { schedule };
        let original = Reproduction::new(StoredSchedule::original(recorded), failed, failure);
        let end = match self
            .twice(&Attempt::new(run.clone(), Choices::Recorded(schedule)), "the shrunk schedule")
        {
            Ok((_, end)) => end,
            // The original has been replayed, so the failure stands without a shrunk schedule.
            Err(Error::Unfinished(_)) => return Ok(End::failed(Artifact::of_one(original, Vec::new()))),
            Err(error) => return Err(error),
        };
        match end {
            End::Failed(artifacts) if artifacts.first().shrunk.failure.check == original.failure.check => {
                let (Artifact { shrunk, last_events, .. }, _) = artifacts.split_off_first();
                let shrunk = if stalled { original.clone() } else { shrunk };
                Ok(End::failed(Artifact { original, shrunk, last_events }))
            }
            End::Diverged(_) => Ok(end),
            // A leak misled the shrinker. Another try of the run might pass, and hide both the leak
            // and the failure, so the recorded schedule decides.
            _ => {
                let (ending, end) =
                    self.twice(&Attempt { survey: None, ..replay.clone() }, "the recorded schedule")?;
                let divergence = self.compare(seen, &Seen::new("its replay", &replay, &ending))?;
                Ok(divergence.map_or(end, End::Diverged))
            }
        }
    }

    /// Executes a replay on both servers. If it fails, the decisions that took effect are both schedules of the
    /// resulting artifact.
    pub(crate) fn twice(
        &mut self,
        attempt: &Attempt,
        description: &'static str,
    ) -> Result<(Ending, End), Error> {
        let ending = self.attempt(attempt, drop)?;
        let mut last_events = Vec::new();
        let logged = Attempt { log: last_events_of(&ending), ..attempt.clone() };
        let again = self.attempt_on(On::Second, &logged, &mut |entry| last_events.push(entry))?;
        let seen = Seen::new(description, attempt, &ending);
        let end = match (self.compare(&seen, &Seen::new("its replay", attempt, &again))?, &ending.conclusion)
        {
            (Some(divergence), _) => End::Diverged(divergence),
            (None, Conclusion::Failed(failures)) => {
                let schedule = ending.schedule.clone().expect("a failed attempt reports its schedule");
                let shrunk = Reproduction::new(StoredSchedule::Whole(schedule), &ending, failures.first());
                End::failed(Artifact::of_one(shrunk, last_events))
            }
            (None, _) => End::Passed(seen.log),
        };
        Ok((ending, end))
    }
}

/// Which entries an artifact keeps of a failure's log.
fn last_events_of(ending: &Ending) -> Option<Filter> {
    let failure = ending.conclusion.failure()?;
    let nodes = if ending.nodes > CROWD { failure.nodes.clone() } else { Vec::new() };
    Some(Filter { nodes, last: Some(LAST_EVENTS), ..Filter::default() })
}
