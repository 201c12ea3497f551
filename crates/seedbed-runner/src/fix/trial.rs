//! The one rule by which a build has a stored failure, lacks it, or cannot be told to.

use std::collections::BTreeMap;

use seedbed_format::{Attempt, Failure, Run, Trace, Until};

use super::ruled_out::RuledOut;
use super::stale::Staleness;
use super::wanted::{Wanted, ranges_for};
use crate::error::Error;
use crate::replay::only_failures;
use crate::runner::Runner;

/// What came of looking for a failure.
pub(super) enum Finding {
    /// This replay has it.
    Found(Box<Attempt>),
    Absent(RuledOut),
    Unknown(Staleness),
}

/// Whether a build has a stored failure's bug.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Presence {
    /// A schedule has a failure of the same group.
    Found,
    /// None was found, on this evidence.
    Absent(RuledOut),
}

impl Runner {
    /// Whether this build has the bug of a trace's failure. Failures of other groups do not count, and nor do decisions
    /// that find no event. If that cannot be told, the error is [`Error::Undecided`].
    ///
    /// `measure` is called if the failure is not found near its schedule, and should have its own build
    /// [measure](Self::measure) it. It gets the trace without the `changes`.
    pub fn look_for(
        &mut self,
        trace: &mut Trace,
        changes: &BTreeMap<String, String>,
        measure: impl FnOnce(&mut Trace) -> Result<(), Error>,
    ) -> Result<Presence, Error> {
        let run = self.changed_run(trace, changes)?;
        match self.try_for(trace, &run, measure)? {
            Finding::Found(_) => Ok(Presence::Found),
            Finding::Absent(ruled_out) => Ok(Presence::Absent(ruled_out)),
            Finding::Unknown(why) => Err(Error::Undecided(why)),
        }
    }

    /// Whether this build has a trace's failure, in the same words, under its schedule as it is.
    pub fn fails_under_schedule(&mut self, trace: &Trace) -> Result<bool, Error> {
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let wanted = Wanted::of(&run, trace, &self.build)?;
        self.has_own_words(&wanted, &wanted.whole())
    }

    /// The same, with the schedule's timing changed if need be. That can lead to another bug of the same group, which
    /// counts only if it has the same words too. So `false` is no evidence of a fix.
    pub fn fails_in_same_race(&mut self, trace: &Trace) -> Result<bool, Error> {
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let mut wanted = Wanted::of(&run, trace, &self.build)?;
        let finding = self.past_other_sites(&mut wanted, Self::search_near);
        match self.settle(&wanted, finding)? {
            Finding::Unknown(why) => Err(Error::Undecided(why)),
            Finding::Found(replay) => self.has_own_words(&wanted, &replay),
            Finding::Absent(_) => Ok(false),
        }
    }

    fn has_own_words(&mut self, wanted: &Wanted<'_>, attempt: &Attempt) -> Result<bool, Error> {
        let ending = self.try_near(attempt)?;
        Ok(wanted
            .failure_in(&ending)
            .is_some_and(|it| it.wording(&ending.participants) == wanted.stored.wording()))
    }

    /// Looks for the failure of `trace` in `run`: near its schedule, and then in fresh runs.
    pub(super) fn try_for(
        &mut self,
        trace: &mut Trace,
        run: &Run,
        measure: impl FnOnce(&mut Trace) -> Result<(), Error>,
    ) -> Result<Finding, Error> {
        let mut wanted = Wanted::of(run, trace, &self.build)?;
        let near = self.past_other_sites(&mut wanted, Self::search_near);
        if !matches!(near, Ok(Finding::Absent(_))) {
            return self.settle(&wanted, near);
        }
        let mut lookalikes = wanted.lookalikes;
        measure(trace)?;
        if trace.build == self.build.digest() && trace.artifact().is_some_and(|it| it.rate.is_none()) {
            self.measure(trace, Self::EFFORT_DEFAULT)?;
        }
        self.adopt_limits(trace);
        let mut wanted = Wanted::of(run, trace, &self.build)?;
        // Only a measurement says whether the old build had a like failure at that other site too.
        lookalikes.retain(|it| !wanted.is_another_bug(it));
        wanted.lookalikes = lookalikes;
        let finding = self.past_other_sites(&mut wanted, |runner, wanted| runner.rediscover(wanted));
        Ok(match (self.settle(&wanted, finding)?, self.doubt_about_build(trace)?) {
            (Finding::Absent(_), Some(why)) => Finding::Unknown(why),
            (unmeasured @ Finding::Unknown(Staleness::Unmeasured(None)), _) => unmeasured,
            (Finding::Unknown(other), Some(why)) if !other.shows_bug() => Finding::Unknown(why),
            (finding, _) => finding,
        })
    }

    /// The finding, unless the failure was not found and something keeps its schedule from it.
    fn unless_obstructed(&mut self, wanted: &Wanted<'_>, finding: Finding) -> Result<Finding, Error> {
        if matches!(finding, Finding::Found(_) | Finding::Unknown(Staleness::Unfinished(_))) {
            return Ok(finding);
        }
        // A panic is a crash too, and may take the race's events with it.
        if wanted.stored.until == Until::FirstFailure && wanted.artifact.acceptance.is_none() {
            let so_far = self.try_near(&Attempt { give_up_at: wanted.stored.log.time, ..wanted.itself() })?;
            let mut failures = so_far.conclusion.earlier_failures().iter().chain(so_far.conclusion.failure());
            if let Some(panic) = failures.find(|failure| failure.check == Failure::NO_PANIC) {
                return Ok(Finding::Unknown(Staleness::Hidden(panic.signature().to_string())));
            }
        }
        let fresh = if let Finding::Absent(ruled_out) = &finding { Some(ruled_out) } else { None };
        // A check fails only once, so another bug that fails it no later leaves nothing to see.
        if fresh.is_some_and(|it| it.other_failures > 0) && wanted.artifact.acceptance.is_none() {
            let ending = self.try_near(&wanted.itself())?;
            if let Some(other) = wanted.failure_in(&ending).filter(|_| ending.time <= wanted.stored.log.time)
            {
                return Ok(Finding::Unknown(Staleness::Hidden(other.signature().to_string())));
            }
        }
        Ok(self.doubt_about_exposure(wanted, fresh)?.map_or(finding, Finding::Unknown))
    }

    /// Takes an obstacle, a lookalike or a hang for no answer, and so a failure that its exhaustive test would not have.
    fn settle(&mut self, wanted: &Wanted<'_>, finding: Result<Finding, Error>) -> Result<Finding, Error> {
        let finding = finding.and_then(|finding| self.unless_obstructed(wanted, finding));
        match finding.map(|finding| self.unless_alike(wanted, finding)) {
            Ok(Finding::Found(replay)) => {
                let ending = self.try_near(&replay)?;
                let doubt = self.doubt_about_part(&replay.run, wanted.stored, &ending)?;
                Ok(doubt.map_or(Finding::Found(replay), Finding::Unknown))
            }
            Err(Error::Unfinished(why)) => Ok(Finding::Unknown(Staleness::Unfinished(why.into()))),
            other => other,
        }
    }

    /// The run of a failure with other parameters. The runner gets that run's limits and ranges.
    pub(super) fn changed_run(
        &mut self,
        trace: &Trace,
        changes: &BTreeMap<String, String>,
    ) -> Result<Run, Error> {
        trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to adapt"))?;
        self.check_is_recent()?;
        self.adopt_limits(trace);
        let mut run = self.run_of(trace);
        run.parameters.extend(changes.clone());
        self.check_names(&run.scenario, run.parameters.keys())?;
        self.set_ranges(ranges_for(&run, trace));
        Ok(run)
    }
}
