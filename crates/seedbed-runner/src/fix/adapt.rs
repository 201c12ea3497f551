//! Applying a stored failure to code or parameters that may have changed, for `replay --adapt` and kept regressions.
//!
//! On top of a [trial](super::trial), any failure under the stored schedule counts unless it is known, and a pass needs
//! its decisions to take effect.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::schedule::{Action, Decision, Step};
use seedbed_format::{
    Acceptance, Artifact, Attempt, Choices, Conclusion, Ending, Evidence, Extent, Failure, Horizon, Run,
    Schedule, StoredSchedule, Trace, Until, Which,
};

use super::excuse::Excuse;
use super::occasions::judged_in;
use super::ruled_out::RuledOut;
use super::stale::Staleness;
use super::trial::Finding;
use super::wanted::Wanted;
use crate::confirm::{Confirmed, replay_of};
use crate::error::{Error, unless_hopeless};
use crate::listed::are_all_known;
use crate::replay::only_failures;
use crate::runner::Runner;
use crate::shrink::Separation;

/// What became of a failure's schedule under changed code or parameters.
#[derive(Clone, Debug)]
pub enum Adapted {
    /// A check fails, or the two executions differ, as the trace of the changed build shows.
    Fail(Ending, Box<Trace>),
    /// The schedule no longer has its failure, but one near it or a fresh run does, as the trace shows.
    FailNearby(Ending, Box<Trace>),
    /// Every check held, or does with the nodes and steps that were left out, or failed as one of the runner's
    /// [known failures](Runner::set_known). And fresh runs rule this much out.
    Pass(Ending, RuledOut),
    /// Nothing that counts was seen to fail, but that does not show a fix.
    Stale(Ending, Staleness),
}

impl Runner {
    /// Applies a failure's schedule to this build, whichever it is, with some parameters changed. If the failure
    /// does not happen, looks for one of the same group near the schedule and in fresh runs.
    ///
    /// Unless this is the trace's own build, that build must first [restore](Self::restore) a digested schedule, and
    /// [measure](Self::measure) the failure.
    pub fn adapt(
        &mut self,
        trace: &Trace,
        which: Which,
        changes: &BTreeMap<String, String>,
    ) -> Result<Adapted, Error> {
        self.adapt_and_measure(&mut trace.clone(), which, changes, |_| Ok(()))
    }

    /// The same, but it first lets `measure` add the measurement, unless the failure is found near its schedule.
    pub fn adapt_and_measure(
        &mut self,
        trace: &mut Trace,
        which: Which,
        changes: &BTreeMap<String, String>,
        measure: impl FnOnce(&mut Trace) -> Result<(), Error>,
    ) -> Result<Adapted, Error> {
        let run = self.changed_run(trace, changes)?;
        let artifact = trace.artifact().expect("only a failure has a changed run");
        let (stored, is_accepted) = (artifact.get(which), artifact.acceptance.is_some());
        let outside = |ending, why| match why {
            // The whole search has passed, and a user has accepted that in place of the schedule.
            Staleness::OutsideSearch(_) if is_accepted => {
                Adapted::Pass(ending, RuledOut { runs: 1, ..RuledOut::default() })
            }
            why => Adapted::Stale(ending, why),
        };
        let mut applied = self.apply(trace, artifact, which, &run)?;
        let (Adapted::Fail(ending, _)
        | Adapted::FailNearby(ending, _)
        | Adapted::Pass(ending, _)
        | Adapted::Stale(ending, _)) = &applied;
        let ending = ending.clone();
        if let Adapted::Fail(_, failing) = &applied {
            if let Some(why) = self.doubt_about_part(&run, stored, &ending)? {
                applied = outside(ending.clone(), why);
            } else if failing.artifact().is_none_or(|it| it.shrunk.fails_like(stored)) {
                return Ok(applied);
            }
        }
        let finding = match self.try_for(trace, &run, measure) {
            Err(Error::Cancelled) if matches!(applied, Adapted::Fail(..)) => return Ok(applied),
            finding => finding?,
        };
        Ok(match (finding, applied) {
            (Finding::Found(found), _) => match self.execute_twice(&found, "the other schedule")? {
                (ending, Evidence::Passed(_)) => Adapted::Stale(
                    ending,
                    Staleness::Unfinished("it failed, but not when it was repeated".into()),
                ),
                (ending, evidence) => Adapted::FailNearby(ending, Box::new(self.trace(&found.run, evidence))),
            },
            (Finding::Absent(ruled_out), Adapted::Pass(..)) => Adapted::Pass(ending, ruled_out),
            (Finding::Unknown(why), Adapted::Pass(..)) => outside(ending, why),
            (Finding::Unknown(why), Adapted::Stale(_, Staleness::Unmatched(..)))
                if why.shows_bug()
                    || matches!(
                        why,
                        Staleness::Weakened(_) | Staleness::Silenced(_) | Staleness::OtherBuild(_)
                    ) =>
            {
                Adapted::Stale(ending, why)
            }
            (Finding::Absent(ruled_out), Adapted::Stale(_, Staleness::Unmatched(count, _))) => {
                let is_measured = ruled_out.old.as_ref().is_some_and(|rate| rate.runs_due().is_some());
                Adapted::Stale(
                    ending,
                    Staleness::Unmatched(count, (is_measured || is_accepted).then(|| ruled_out.into())),
                )
            }
            (_, applied) => applied,
        })
    }

    /// Records in a failure's artifact that a user takes this build for its fix, whatever makes its schedule stale. Later
    /// builds need no measurement then, but must have this one's scenario. It does not look for the failure.
    pub fn accept(&mut self, trace: &mut Trace) -> Result<(), Error> {
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let wanted = Wanted::of(&run, trace, &self.build)?;
        let (tracker, ending) = self.track(&wanted, wanted.whole())?;
        let mut exposure = tracker.exposure(&ending, self.defaults(&run)?);
        exposure.is_counted &= judged_in(&ending).any(|it| it == wanted.stored.failure.check);
        let origin = &self.scenario(&run.scenario)?.origin;
        let mut flags = wanted.artifact.acceptance.as_ref().map(|it| it.flags.clone()).unwrap_or_default();
        flags.insert(self.build.flags(origin));
        trace.recipe = self.build.recipe(origin).or(trace.recipe.take());
        let acceptance = Acceptance {
            exposure,
            unmatched: ending.unmatched,
            hiders: None,
            lacking: BTreeSet::new(),
            flags,
        };
        trace.artifact_mut().expect("only a failure has a changed run").acceptance = Some(acceptance);
        Ok(())
    }

    /// Like [`adapt`](Self::adapt), without the decisions that have these numbers among the stars of its log. It tries that
    /// schedule alone, since another might put the decisions back, so its pass rules nothing out.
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
        let events = if which == Which::Shrunk { artifact.events() } else { Vec::new() };
        let kept = schedule.decisions.stream().zip(as_starred(&schedule, &events));
        let decisions = kept.filter(|(_, number)| !numbers.contains(number)).map(|(it, _)| it).collect();
        let edited = artifact.get_mut(which);
        edited.schedule = StoredSchedule::Whole(Schedule { decisions, ..schedule });
        if !numbers.is_empty() {
            // A declared step that has been left out must not be taken all the same.
            edited.horizon =
                edited.horizon.map(|_| Horizon { declarations: u64::MAX, time: edited.log.time });
        }
        let run = self.changed_run(trace, changes)?;
        Ok(match (self.apply(trace, &artifact, which, &run)?, self.doubt_about_build(trace)?) {
            (Adapted::Pass(ending, _), Some(why)) => Adapted::Stale(ending, why),
            (applied, _) => applied,
        })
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
            Adapted::Pass(ending, _) | Adapted::Stale(ending, _) => ending,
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

    /// Whether the shrunk schedule of a failure still has every kind of datagram that its decisions concerned, or a user
    /// has accepted that it does not. A kept regression outlives other ids, but not the end of its conversation.
    pub fn has_conversation(&mut self, trace: &Trace) -> Result<bool, Error> {
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let wanted = Wanted::of(&run, trace, &self.build)?;
        let kind = |entry: &Entry| entry.what.datagram().map(|datagram| datagram.label.kind);
        let mut missing =
            Vec::from_iter(wanted.artifact.events().iter().filter(|it| it.decided).filter_map(kind));
        let logged = Attempt { log: Some(Filter::default()), ..wanted.whole() };
        self.attempt(&logged, |entry| missing.retain(|&it| Some(it) != kind(&entry)))?;
        Ok(missing.is_empty() || wanted.artifact.acceptance.is_some())
    }

    /// Every failure that the shrunk schedule of `trace` has on this build, each shrunk and so in its own group.
    pub fn failures_under(&mut self, trace: &Trace) -> Result<Vec<Trace>, Error> {
        let run = self.changed_run(trace, &BTreeMap::new())?;
        let wanted = Wanted::of(&run, trace, &self.build)?;
        let (artifact, whole) = (wanted.artifact, Attempt { until: Until::End, ..wanted.whole() });
        let ending = self.attempt(&whole, drop)?;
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
        let attempt =
            Attempt { horizon: recorded.horizon, ..replay_of(run, schedule, recorded.until.clone()) };
        let (ending, evidence) = self.execute_twice(&attempt, "the adapted schedule")?;
        self.print_attempt(&attempt, Some(ending.log_hash))?;
        if matches!(evidence, Evidence::Failed(_)) && !self.known.is_empty() {
            let attempt = Attempt { until: Until::End, ..attempt.clone() };
            let whole = self.try_near(&attempt);
            if let Some(whole) = unless_hopeless(whole)?
                && self.is_beside(&attempt, &whole, &recorded.failure)?
            {
                return Ok(match self.doubt_about_decisions(artifact, &attempt, &whole)? {
                    Some(why) => Adapted::Stale(whole, why),
                    None => Adapted::Pass(whole, RuledOut::default()),
                });
            }
        }
        let passed = match &evidence {
            Evidence::Passed(_) => ending.clone(),
            Evidence::Failed(_) => match self.excuse(&attempt, &ending, artifact, which)? {
                Excuse::LeftOut(whole) => *whole,
                Excuse::Unclear(whole, _) if artifact.acceptance.is_some() => *whole,
                Excuse::Unclear(whole, why) => return Ok(Adapted::Stale(*whole, why)),
                Excuse::None => return Ok(Adapted::Fail(ending, Box::new(self.trace(run, evidence)))),
            },
            _ => return Ok(Adapted::Fail(ending, Box::new(self.trace(run, evidence)))),
        };
        Ok(match self.doubt_about_decisions(artifact, &attempt, &ending)? {
            Some(why) => Adapted::Stale(passed, why),
            None => Adapted::Pass(passed, RuledOut::default()),
        })
    }

    /// Whether an attempt has only known failures, none of which can have taken the place of `own`.
    fn is_beside(&mut self, attempt: &Attempt, whole: &Ending, own: &Failure) -> Result<bool, Error> {
        let names = |ending: &Ending| {
            let failures = ending.conclusion.earlier_failures().iter().chain(ending.conclusion.failure());
            BTreeMap::from_iter(failures.map(|it| (it.signature(), it.wording(&ending.participants))))
        };
        let may_hide = names(whole).keys().any(|it| it.check == own.check || it.check == Failure::NO_PANIC);
        if may_hide || whole.extent != Extent::Whole {
            return Ok(false);
        }
        if are_all_known(&self.known, whole) {
            return Ok(true);
        }
        // A failure of a scenario's own check has the listed id only if it needs no kind of fault.
        let schedule = whole.schedule.clone().unwrap_or_default();
        let decisions = schedule.decisions.stream().filter(|it| it.need().is_none()).collect();
        let choices = Choices::Recorded(Schedule { decisions, ..schedule });
        let bare = self.try_near(&Attempt { choices, horizon: None, ..attempt.clone() });
        Ok((unless_hopeless(bare)?)
            .is_some_and(|it| names(&it) == names(whole) && are_all_known(&self.known, &it)))
    }

    /// Whether more of a replay's decisions found no event than were accepted. Those that keep a crash's writes do not
    /// count, since most fixes of such a failure change the writes.
    fn doubt_about_decisions(
        &mut self,
        artifact: &Artifact,
        attempt: &Attempt,
        ending: &Ending,
    ) -> Result<Option<Staleness>, Error> {
        if ending.unmatched <= artifact.acceptance.as_ref().map_or(0, |it| it.unmatched) {
            return Ok(None);
        }
        let doubt = Staleness::Unmatched(ending.unmatched, None);
        let keeps = |decision: &Decision| matches!(decision, Decision::Kept { .. });
        let Some(listed) = attempt.choices.schedule().filter(|it| it.decisions.stream().any(|it| keeps(&it)))
        else {
            return Ok(Some(doubt));
        };
        let log = Some(Filter { indices: 0..0, ..Filter::default() });
        let applied = self.attempt(&Attempt { log, ..attempt.clone() }, drop)?.schedule.unwrap_or_default();
        let others = listed.decisions.stream().filter(|decision| !keeps(decision));
        let decisions = others.chain(applied.decisions.stream().filter(keeps)).collect();
        let choices = Choices::Recorded(Schedule { decisions, ..listed.clone() });
        Ok((self.attempt(&Attempt { choices, ..attempt.clone() }, drop)?.unmatched > 0).then_some(doubt))
    }
}

/// The number of each decision, from 1, in the order of the log. A schedule lists what a restart does to the disk before that
/// restart, and a log after it. Any `events` of the log tell the writes that a scenario's own crash has kept.
fn as_starred(schedule: &Schedule, events: &[Entry]) -> Vec<u64> {
    let keeping = events.iter().filter(|it| it.decided && matches!(it.what, What::Kept { .. }));
    let mut crashes = keeping.map(|it| it.id);
    let mut numbers = Vec::from_iter(1..=schedule.decisions.len() as u64);
    for (at, [decision, next]) in schedule.decisions.array_windows().enumerate() {
        let (node, crash) = match decision {
            Decision::Killed { node, restart } => (node, Some(*restart)),
            Decision::Kept { node, .. } => (node, crashes.next()),
            _ => continue,
        };
        if let Decision::Step(Step { id, action, .. }) = next
            && let Action::Restart { node: restarted, .. } | Action::Redeploy { node: restarted, .. } = action
            && restarted == node
            && crash.is_none_or(|crash| crash == *id)
        {
            numbers.swap(at, at + 1);
        }
    }
    numbers
}
