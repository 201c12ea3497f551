//! Trying a stored failure on code or parameters that may have changed.
//!
//! A trial fails, passes or cannot tell. That nothing failed is not enough for a pass: the schedule must have been
//! followed as far as its failure, and must still mean what it meant.

use std::collections::BTreeMap;

use seedbed_format::protocol::Version;
use seedbed_format::{
    Artifact, Attempt, Choices, Conclusion, Ending, Evidence, Horizon, Run, Schedule, StoredSchedule, Trace,
    Until, VirtualTime, Which,
};

use super::excuse::Excuse;
use super::nearby::Reach;
use super::wanted::Wanted;
use super::{Staleness, only_failures};
use crate::confirm::{Confirmed, replay_of};
use crate::shrink::Separation;
use crate::{Error, Runner};

/// What became of a failure's schedule under changed code or parameters.
#[derive(Clone, Debug)]
pub enum Adapted {
    /// A check fails, or the two executions differ, as the trace of the changed build shows.
    Fail(Ending, Box<Trace>),
    /// The schedule no longer has its failure, but one near it does, as the trace shows.
    FailNearby(Ending, Box<Trace>),
    /// Every decision took effect, and every check held, or does with the nodes and steps that were left out. A crash
    /// may have found other writes, if its other outcomes pass too.
    Pass(Ending),
    /// Nothing that counts was seen to fail, but that does not show a fix.
    Stale(Ending, Staleness),
}

impl Runner {
    /// Applies a failure's schedule to this build, whichever it is, with some parameters changed. If the failure
    /// does not happen, searches near the schedule for one of the same group.
    ///
    /// Unless this is the trace's own build, that build must first [restore](Self::restore) a digested schedule, and
    /// should [measure the failure's luck](Self::measure_luck).
    pub fn adapt(
        &mut self,
        trace: &Trace,
        which: Which,
        changes: &BTreeMap<String, String>,
    ) -> Result<Adapted, Error> {
        self.adapt_and_measure(&mut trace.clone(), which, changes, |_| Ok(()))
    }

    /// The same, but it first lets `measure` add the measurements, unless the schedule still has its failure.
    pub fn adapt_and_measure(
        &mut self,
        trace: &mut Trace,
        which: Which,
        changes: &BTreeMap<String, String>,
        measure: impl FnOnce(&mut Trace) -> Result<(), Error>,
    ) -> Result<Adapted, Error> {
        let run = self.changed_run(trace, changes)?;
        let adapted = self.apply_and_search(trace, which, &run, measure)?;
        if let (Adapted::Fail(ending, _) | Adapted::FailNearby(ending, _), Some(artifact)) =
            (&adapted, trace.artifact())
            && let Some(why) = self.doubt_about_part(&run, artifact.get(which), ending)?
        {
            return Ok(Adapted::Stale(ending.clone(), why));
        }
        Ok(adapted)
    }

    fn apply_and_search(
        &mut self,
        trace: &mut Trace,
        which: Which,
        run: &Run,
        measure: impl FnOnce(&mut Trace) -> Result<(), Error>,
    ) -> Result<Adapted, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to adapt"))?;
        let applied = self.apply(trace, artifact, which, run)?;
        if let Adapted::Fail(_, failing) = &applied
            && failing.artifact().is_none_or(|it| it.shrunk.fails_like(artifact.get(which)))
        {
            return Ok(applied);
        }
        measure(trace)?;
        let artifact = trace.artifact().expect("measuring keeps the artifact");
        let wanted = Wanted::new(run, artifact);
        let (applied, has_other_writes) = match applied {
            Adapted::Stale(ending, why) if why.is_left_to_search(artifact, &ending) => {
                (Adapted::Pass(ending), true)
            }
            other => (other, false),
        };
        let applied = match applied {
            Adapted::Pass(ending) => match self.doubt_about_pass(trace, which, &wanted)? {
                Some(why) => Adapted::Stale(ending, why),
                None => Adapted::Pass(ending),
            },
            other => other,
        };
        let reach = match &applied {
            Adapted::Pass(_) if !has_other_writes => Reach::Brief,
            _ => Reach::Full,
        };
        let found = match (self.search_around(&wanted, reach), applied) {
            (Ok(Some(found)), _) => found,
            (Err(Error::Unfinished(why)), Adapted::Pass(ending)) => {
                return Ok(Adapted::Stale(ending, Staleness::Unfinished(why)));
            }
            (Err(Error::Undecided(why)), Adapted::Pass(ending)) => return Ok(Adapted::Stale(ending, why)),
            (Ok(None), Adapted::Pass(ending)) if let Some(why) = doubt_about_id(&wanted) => {
                return Ok(Adapted::Stale(ending, why));
            }
            (Ok(None) | Err(Error::Unfinished(_) | Error::Undecided(_)), applied) => return Ok(applied),
            (Err(error), _) => return Err(error),
        };
        Ok(match self.execute_twice(&found, "the schedule near it")? {
            (ending, Evidence::Passed(_)) => Adapted::Stale(ending, Staleness::Unrepeated),
            (ending, evidence) => Adapted::FailNearby(ending, Box::new(self.trace(&found.run, evidence))),
        })
    }

    /// The search near the schedule, and then the schedule with its faults at other times.
    fn search_around(&mut self, wanted: &Wanted<'_>, reach: Reach) -> Result<Option<Attempt>, Error> {
        if let found @ Some(_) = self.search_near(wanted, reach)? {
            return Ok(found);
        }
        match (self.search_retimed(wanted)?, &wanted.artifact.timing) {
            (None, Some(timing)) => self.search_due_moves(wanted, timing),
            (found, _) => Ok(found),
        }
    }

    /// What keeps the schedule from its failure: another failure, a hang or an edit of the scenario.
    fn hindrance(&mut self, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        match self.obstacle(wanted)? {
            None => self.doubt_about_scenario(wanted),
            found => Ok(found),
        }
    }

    /// What speaks against a fix, although one of the trace's schedules fits and passes.
    fn doubt_about_pass(
        &mut self,
        trace: &Trace,
        which: Which,
        wanted: &Wanted<'_>,
    ) -> Result<Option<Staleness>, Error> {
        // Only the shrunk schedule's events are stored, so only that one can show that an id now names another thing.
        if which == Which::Original
            && trace.digested(Which::Shrunk).is_none()
            && let Adapted::Stale(
                _,
                why @ (Staleness::OtherDatagram { .. }
                | Staleness::OtherPlace
                | Staleness::OtherChoice { .. }),
            ) = self.apply(trace, wanted.artifact, Which::Shrunk, wanted.run)?
        {
            return Ok(Some(why));
        }
        match self.doubt_about_scenario(wanted)? {
            None => self.doubt_about_chance(trace, wanted),
            found => Ok(found),
        }
    }

    /// Why the wanted failure's absence may be due to what no decision fixes.
    fn doubt_about_chance(&mut self, trace: &Trace, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        match self.doubt_about_luck(trace, wanted)? {
            None => Ok(self
                .doubt_about_losses(wanted)?
                .or(self.doubt_about_ties(wanted)?)
                .or(self.doubt_about_writes(wanted)?)),
            found => Ok(found),
        }
    }

    /// Like [`adapt`](Self::adapt), without the decisions that have these numbers, counted from 1. It tries that
    /// schedule alone, since one near it might put the decisions back.
    pub fn adapt_without(
        &mut self,
        trace: &Trace,
        which: Which,
        changes: &BTreeMap<String, String>,
        numbers: &[u64],
    ) -> Result<Adapted, Error> {
        let mut artifact =
            trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to adapt"))?.clone();
        let schedule = self.schedule(trace, artifact.get(which))?;
        let count = schedule.decisions.len() as u64;
        if let Some(number) = numbers.iter().find(|&number| !(1..=count).contains(number)) {
            return Err(Error::Input(format!(
                "there is no decision {number}; the schedule has {count}, and the first is number 1"
            )));
        }
        let kept = schedule.decisions.stream().zip(1..).filter(|(_, number)| !numbers.contains(number));
        let decisions = kept.map(|(decision, _)| decision).collect();
        let edited = artifact.get_mut(which);
        edited.schedule = StoredSchedule::Whole(Schedule { decisions, ..schedule });
        if !numbers.is_empty() {
            // A declared step that has been left out must not be taken all the same.
            edited.horizon =
                edited.horizon.map(|_| Horizon { declarations: u64::MAX, time: edited.log.time });
        }
        let run = self.changed_run(trace, changes)?;
        self.apply(trace, &artifact, which, &run)
    }

    /// An ordinary trace of what an adaptation of `trace` with these changes executed.
    pub fn adapted_trace(
        &mut self,
        trace: &Trace,
        changes: &BTreeMap<String, String>,
        adapted: &Adapted,
    ) -> Result<Trace, Error> {
        let ending = match adapted {
            Adapted::Fail(_, failing) | Adapted::FailNearby(_, failing) => return Ok(*failing.clone()),
            Adapted::Pass(ending) | Adapted::Stale(ending, _) => ending,
        };
        // These are the decisions that took effect, with the declared steps that the failure never reached.
        let Some(schedule) = ending.schedule.clone() else {
            return Err(Error::Input("the build does not report the schedule of a pass".into()));
        };
        let run = self.changed_run(trace, changes)?;
        let replay = Attempt::new(run.clone(), Choices::Recorded(schedule.clone()));
        let (_, evidence) = self.execute_twice(&replay, "the adapted schedule")?;
        let schedule = matches!(evidence, Evidence::Passed(_)).then_some(schedule);
        Ok(Trace { schedule, ..self.trace(&run, evidence) })
    }

    pub(super) fn changed_run(
        &mut self,
        trace: &Trace,
        changes: &BTreeMap<String, String>,
    ) -> Result<Run, Error> {
        self.adopt_limits(trace);
        let mut run = trace.run.clone();
        run.parameters.extend(changes.clone());
        self.check_names(&run.scenario, run.parameters.keys())?;
        Ok(run)
    }

    /// Whether this build has the bug of a trace's failure, as far as its shrunk schedule and a search near that show.
    /// Failures of other groups do not count. If that cannot be told, the error is [`Error::Undecided`].
    pub fn can_reproduce(&mut self, trace: &Trace) -> Result<bool, Error> {
        self.fails_within(trace, Reach::Full)
    }

    /// Whether its shrunk schedule has that bug as it is, which takes no measurements.
    pub fn fails_as_stored(&mut self, trace: &Trace) -> Result<bool, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to try"))?;
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let wanted = Wanted::new(&run, artifact);
        let found = self.first_failing(&wanted, [wanted.itself()], 0)?;
        found.map_or(Ok(false), |found| self.demand_within_search(&wanted, &found).map(|()| true))
    }

    /// The same, with at most the timing changed.
    pub fn fails_in_same_race(&mut self, trace: &Trace) -> Result<bool, Error> {
        self.fails_within(trace, Reach::Moved)
    }

    fn fails_within(&mut self, trace: &Trace, reach: Reach) -> Result<bool, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to try"))?;
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let wanted = Wanted::new(&run, artifact);
        let mut fails = || {
            // The search gives up soon after the time of the failure, which may now come much later.
            let whole = Attempt { give_up_at: VirtualTime::NEVER, ..wanted.itself() };
            let found = match self.search_around(&wanted, reach)? {
                None => self.first_failing(&wanted, [whole], 0)?,
                found => found,
            };
            if let Some(found) = found {
                return self.demand_within_search(&wanted, &found).map(|()| true);
            }
            let doubt = match self.hindrance(&wanted)? {
                None if reach == Reach::Full => self.doubt_about_chance(trace, &wanted)?,
                obstacle => obstacle,
            };
            match doubt.or(doubt_about_id(&wanted)) {
                None => Ok(false),
                Some(Staleness::OtherValues) => Ok(true),
                Some(why) => Err(Error::Undecided(why)),
            }
        };
        fails().map_err(|error| match error {
            Error::Unfinished(why) => Error::Undecided(Staleness::Unfinished(why)),
            other => other,
        })
    }

    /// Every failure that the shrunk schedule of `trace` has on this build, each shrunk and so in its own group. If the
    /// schedule is stale, or they keep it from getting as far as its own failure, the error is [`Error::Undecided`].
    /// `has_recurred` says that its own failure has been seen on this build, so nothing keeps it from that.
    pub fn failures_under(&mut self, trace: &Trace, has_recurred: bool) -> Result<Vec<Trace>, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to try"))?;
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let wanted = Wanted::new(&run, artifact);
        if !has_recurred && let Some(why) = self.hindrance(&wanted)? {
            return Err(Error::Undecided(why));
        }
        let whole = Attempt { until: Until::End, give_up_at: VirtualTime::NEVER, ..wanted.itself() };
        let ending = self.attempt(&whole, drop)?;
        if let Some(why) = self.staleness(artifact, Which::Shrunk, &whole, &ending)?
            && !why.is_left_to_search(artifact, &ending)
        {
            return Err(Error::Undecided(why));
        }
        let Conclusion::Failed(failures) = ending.conclusion else { return Ok(Vec::new()) };
        let mut traces = Vec::new();
        for (place, failure) in failures.iter().enumerate() {
            let attempt = Attempt { until: Until::reaching(failure, place > 0), ..whole.clone() };
            let ending = self.attempt(&attempt, drop)?;
            if self.excuse(&attempt, &ending, artifact, Which::Shrunk)? != Excuse::None {
                continue;
            }
            let mut separation = Separation { budget: self.options.shrink_budget, ..Separation::default() };
            let evidence = match self.confirm(&attempt, &ending, Some(&mut separation))? {
                Confirmed::Failure(artifact) => Evidence::failed(*artifact),
                Confirmed::Diverged(divergence) => Evidence::Diverged(divergence),
            };
            traces.push(self.trace(&run, evidence));
        }
        Ok(traces)
    }

    /// Executes `run` under one of the schedules of `artifact`, which is the first of `trace`.
    fn apply(
        &mut self,
        trace: &Trace,
        artifact: &Artifact,
        which: Which,
        run: &Run,
    ) -> Result<Adapted, Error> {
        let recorded = artifact.get(which);
        let schedule = self.schedule(trace, recorded)?;
        let horizon = recorded.horizon.filter(|_| self.version() != Version::First);
        let attempt = Attempt { horizon, ..replay_of(run, schedule.clone(), recorded.until.clone()) };
        let (ending, evidence) = self.execute_twice(&attempt, "the adapted schedule")?;
        self.print_attempt(&attempt, Some(ending.log_hash))?;
        let passed = match &evidence {
            // A build of version 1 reports only the schedule of a failure.
            Evidence::Passed(_) => {
                Ending { schedule: ending.schedule.clone().or(Some(schedule)), ..ending.clone() }
            }
            Evidence::Failed(_) => match self.excuse(&attempt, &ending, artifact, which)? {
                Excuse::LeftOut(whole) => *whole,
                Excuse::Unclear(whole, why) => return Ok(Adapted::Stale(*whole, why)),
                Excuse::None => return Ok(Adapted::Fail(ending, Box::new(self.trace(run, evidence)))),
            },
            _ => return Ok(Adapted::Fail(ending, Box::new(self.trace(run, evidence)))),
        };
        Ok(match self.staleness(artifact, which, &attempt, &ending)? {
            Some(why) => Adapted::Stale(passed, why),
            None => Adapted::Pass(passed),
        })
    }
}

/// Whether the attempts so far have met a failure that may be the wanted one under another id.
fn doubt_about_id(wanted: &Wanted<'_>) -> Option<Staleness> {
    wanted.alike.get().map(|alike| Staleness::Alike(Box::new(alike.clone())))
}
