//! Executing a stored trace again: to show it, to regenerate its log, or to try a fix.
//!
//! All but those that try a fix, such as [`Runner::adapt`], refuse any build but the trace's own. A schedule that is
//! stored as its digest is first regenerated from the run's strategy, and then replayed like any other.

mod diff;
mod nearby;
mod printing;
mod stale;

use std::collections::BTreeMap;

use seedbed_format::log::{Entry, Filter};
use seedbed_format::protocol::Version;
use seedbed_format::{
    Artifact, Attempt, Choices, Conclusion, Divergence, Ending, Evidence, Failure, Horizon, LogSummary,
    Participant, Reproduction, Run, Schedule, StoredSchedule, Trace, Until, VirtualTime, Which,
};

pub use self::diff::StoredLog;
use self::nearby::Reach;
pub use self::stale::Staleness;
use crate::dispute::expect_log;
use crate::divergence::Execution;
use crate::runner::{On, decided};
use crate::{Error, JudgedRun, Runner};

/// What a replay showed.
#[derive(Clone, Debug)]
pub struct Replay {
    /// How it ended.
    pub ending: Ending,
    /// How its event log differs from the trace's. `None` means that it reproduced the trace exactly.
    pub divergence: Option<Box<Divergence>>,
    /// The end of what its nodes printed.
    pub output: String,
}

/// What became of a failure's schedule under changed code or parameters.
#[derive(Clone, Debug)]
pub enum Adapted {
    /// A check fails, or the two executions differ, as the trace of the changed build shows.
    Fail(Ending, Box<Trace>),
    /// The schedule no longer has its failure, but one near it does, as the trace shows.
    FailNearby(Ending, Box<Trace>),
    /// Every decision took effect, and every check held, or would have with the nodes that were left out.
    Pass(Ending),
    /// Every check held, but the race may not have formed.
    Stale(Ending, Staleness),
}

impl Runner {
    /// Replays a pass from its seed, or a failure from its recorded decisions.
    pub fn replay(&mut self, trace: &Trace, which: Which) -> Result<Replay, Error> {
        let Some(of) = trace.digested(which) else {
            let (attempt, log) = self.recorded(trace, which)?;
            return self.replay_and_print(&attempt, log);
        };
        self.adopt(trace)?;
        let attempt = |choices| of.attempt(&trace.run, choices);
        let mut regenerated = self.replay_attempt(&attempt(Choices::Strategy), &of.log)?;
        if regenerated.divergence.is_some() {
            return Ok(regenerated);
        }
        self.replay_and_print(
            &attempt(Choices::Recorded(expect_schedule(of, &mut regenerated.ending)?)),
            &of.log,
        )
    }

    fn replay_and_print(&mut self, attempt: &Attempt, log: &LogSummary) -> Result<Replay, Error> {
        let mut replay = self.replay_attempt(attempt, log)?;
        if self.options.log_filter.is_some() {
            self.print_attempt(attempt, Some(replay.ending.log_hash))?;
            replay.output = std::mem::take(&mut self.output);
        }
        Ok(replay)
    }

    fn replay_attempt(&mut self, attempt: &Attempt, log: &LogSummary) -> Result<Replay, Error> {
        let ending = self.attempt(attempt, drop)?;
        let output = std::mem::take(&mut self.output);
        let saved = Execution::new("the trace", attempt, log.clone());
        let divergence = self.compare(&saved, &Execution::new("this replay", attempt, &ending))?;
        Ok(Replay { ending, divergence, output })
    }

    /// Puts one of a failure's schedules in place of its digest, so that other builds can use it.
    pub fn restore(&mut self, trace: &mut Trace, which: Which) -> Result<(), Error> {
        let Some(of) = trace.digested(which) else { return Ok(()) };
        let schedule = self.schedule(trace, of)?;
        if let Some(artifact) = trace.artifact_mut() {
            artifact.get_mut(which).schedule = StoredSchedule::Whole(schedule);
        }
        Ok(())
    }

    /// The schedule of one of `trace`'s reproductions, regenerated if need be.
    pub(crate) fn schedule(&mut self, trace: &Trace, of: &Reproduction) -> Result<Schedule, Error> {
        if let Some(whole) = of.schedule.whole() {
            return Ok(whole.clone());
        }
        self.adopt(trace)?;
        expect_schedule(of, &mut self.attempt(&of.attempt(&trace.run, Choices::Strategy), drop)?)
    }

    /// Regenerates a trace's event log, and passes the entries that `filter` admits to `on_entry`.
    ///
    /// The hash can be checked only at the end: after [`Error::LogMismatch`], the entries that were
    /// passed on are not the trace's.
    pub fn log(
        &mut self,
        trace: &Trace,
        which: Which,
        filter: Filter,
        on_entry: impl FnMut(Entry),
    ) -> Result<Ending, Error> {
        let Some(of) = trace.digested(which) else {
            let (attempt, log) = self.recorded(trace, which)?;
            let ending = self.attempt_logged(narrowed(filter, log), attempt, on_entry)?;
            return expect_log(log.hash, ending.log_hash).map(|()| ending);
        };
        // Regenerating the schedule regenerates its log too.
        self.adopt(trace)?;
        let attempt = of.attempt(&trace.run, Choices::Strategy);
        let mut ending = self.attempt_logged(narrowed(filter, &of.log), attempt, on_entry)?;
        ending.schedule = Some(expect_schedule(of, &mut ending)?);
        Ok(ending)
    }

    /// Executes `attempt` with its log. If that is to have the nodes' output, the options' log filter applies.
    fn attempt_logged(
        &mut self,
        filter: Filter,
        attempt: Attempt,
        mut on_entry: impl FnMut(Entry),
    ) -> Result<Ending, Error> {
        let log_filter = self.options.log_filter.clone().filter(|_| filter.output);
        let attempt = Attempt { log: Some(filter), ..attempt };
        decided(self.execute_printing(log_filter, On::First, &attempt, &mut on_entry)?)
    }

    /// The nodes of a trace's log: at least those that are declared by the time `until`. A pass stores
    /// none, so it is executed that far.
    pub fn participants(
        &mut self,
        trace: &Trace,
        which: Which,
        until: VirtualTime,
    ) -> Result<Vec<Participant>, Error> {
        if let Some(artifact) = trace.artifact() {
            return Ok(artifact.get(which).participants.clone());
        }
        let log = Some(Filter { indices: 0..0, ..Filter::default() });
        let attempt = Attempt { log, give_up_at: until, ..self.recorded(trace, which)?.0 };
        Ok(self.execute(On::First, &attempt, &mut drop)?.participants)
    }

    /// Applies a failure's schedule to this build, whichever it is, with some parameters changed. If the failure
    /// does not happen, searches near the schedule for one of the same group.
    ///
    /// A digested schedule must first be [restored](Self::restore), unless this is the trace's own build.
    pub fn adapt(
        &mut self,
        trace: &Trace,
        which: Which,
        changes: &BTreeMap<String, String>,
    ) -> Result<Adapted, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to adapt"))?;
        let run = self.changed_run(trace, changes)?;
        let applied = self.apply(trace, artifact, which, &run)?;
        let wanted = artifact.get(which).failure.signature();
        let is_another = |other: &Artifact| !wanted.matches(&other.shrunk.failure.signature());
        let reach = match &applied {
            Adapted::Pass(_) => Reach::Brief,
            Adapted::Stale(..) => Reach::Full,
            Adapted::Fail(_, failing) if failing.artifact().is_some_and(is_another) => Reach::Full,
            Adapted::Fail(..) | Adapted::FailNearby(..) => return Ok(applied),
        };
        let Some(found) = self.search_near(&run, artifact, reach)? else { return Ok(applied) };
        Ok(match self.execute_twice(&found, "the schedule near it")? {
            (_, Evidence::Passed(_)) => applied,
            (ending, evidence) => Adapted::FailNearby(ending, Box::new(self.trace(&run, evidence))),
        })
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
        artifact.get_mut(which).schedule = StoredSchedule::Whole(Schedule { decisions, ..schedule });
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
        let schedule = ending.schedule.clone().expect("an adapted replay reports its schedule");
        let run = self.changed_run(trace, changes)?;
        let replay = Attempt::new(run.clone(), Choices::Recorded(schedule.clone()));
        let (_, evidence) = self.execute_twice(&replay, "the adapted schedule")?;
        let schedule = matches!(evidence, Evidence::Passed(_)).then_some(schedule);
        Ok(Trace { schedule, ..self.trace(&run, evidence) })
    }

    fn changed_run(&mut self, trace: &Trace, changes: &BTreeMap<String, String>) -> Result<Run, Error> {
        self.adopt_limits(trace);
        let mut run = trace.run.clone();
        run.parameters.extend(changes.clone());
        self.check_names(&run.scenario, run.parameters.keys())?;
        Ok(run)
    }

    /// Whether this build has the bug of a trace's failure, as far as its shrunk schedule and a search near that show.
    /// Failures of other groups do not count.
    pub fn can_reproduce(&mut self, trace: &Trace) -> Result<bool, Error> {
        self.fails_within(trace, Reach::Full)
    }

    /// Whether this build has a trace's failure under its shrunk schedule, with at most the timing changed.
    pub fn fails_in_same_race(&mut self, trace: &Trace) -> Result<bool, Error> {
        self.fails_within(trace, Reach::Moved)
    }

    fn fails_within(&mut self, trace: &Trace, reach: Reach) -> Result<bool, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to try"))?;
        let run = self.changed_run(trace, &BTreeMap::new())?;
        Ok(self.search_near(&run, artifact, reach)?.is_some())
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
        let choices = Choices::Recorded(self.schedule(trace, recorded)?);
        let horizon = recorded.horizon.filter(|_| self.version() != Version::First);
        let attempt = Attempt { horizon, ..recorded.attempt(run, choices) };
        let (ending, evidence) = self.execute_twice(&attempt, "the adapted schedule")?;
        self.print_attempt(&attempt, Some(ending.log_hash))?;
        let passes = match &evidence {
            Evidence::Passed(_) => true,
            Evidence::Failed(_) => {
                self.fails_because_nodes_are_missing(&attempt, &ending, &recorded.failure)?
            }
            _ => false,
        };
        if !passes {
            return Ok(Adapted::Fail(ending, Box::new(self.trace(run, evidence))));
        }
        Ok(match self.staleness(artifact, which, &attempt, &ending)? {
            Some(why) => Adapted::Stale(ending, why),
            None => Adapted::Pass(ending),
        })
    }

    /// Whether an adapted schedule failed another check than its own, and only because it leaves nodes out.
    ///
    /// While the bug ended every attempt early, the shrinker could not learn which nodes the later checks need.
    fn fails_because_nodes_are_missing(
        &mut self,
        adapted: &Attempt,
        ending: &Ending,
        own: &Failure,
    ) -> Result<bool, Error> {
        let (Some(schedule), Some(failure)) = (adapted.choices.schedule(), ending.conclusion.failure())
        else {
            return Ok(false);
        };
        if failure.check == own.check || schedule.absent.is_empty() || adapted.horizon.is_none() {
            return Ok(false);
        }
        let choices = Choices::Recorded(Schedule { absent: Vec::new(), ..schedule.clone() });
        let whole = Attempt { choices, horizon: Some(Horizon::default()), ..adapted.clone() };
        Ok(self.attempt(&whole, drop)?.conclusion == Conclusion::Passed)
    }

    /// Executes the run of a diverged or inconclusive trace anew, and repeats it if it passes.
    pub fn rerun(&mut self, trace: &Trace) -> Result<JudgedRun, Error> {
        self.adopt(trace)?;
        let judged = self.run(&trace.run)?;
        self.check_pass(judged, None)
    }

    /// The attempt that regenerates one of a trace's logs, and that log.
    pub fn recorded<'t>(
        &mut self,
        trace: &'t Trace,
        which: Which,
    ) -> Result<(Attempt, &'t LogSummary), Error> {
        self.adopt(trace)?;
        match (&trace.evidence, which) {
            (Evidence::Failed(artifacts), _) => {
                let reproduction = artifacts.first().get(which);
                let choices = Choices::Recorded(self.schedule(trace, reproduction)?);
                Ok((reproduction.attempt(&trace.run, choices), &reproduction.log))
            }
            (Evidence::Passed(_), Which::Shrunk) if trace.schedule.is_none() => {
                Err(only_failures(trace, "a shrunk schedule"))
            }
            (Evidence::Passed(log), _) => {
                let choices = trace.schedule.clone().map_or(Choices::Strategy, Choices::Recorded);
                Ok((Attempt::new(trace.run.clone(), choices), log))
            }
            (Evidence::Diverged(_) | Evidence::Inconclusive(_), _) => Err(Error::Input(format!(
                "the run's verdict is `{}`, so its event log cannot be regenerated; \
                     `seedbed replay` shows what the file holds",
                trace.outcome()
            ))),
        }
    }
}

/// Turns a request for the last entries into one for their positions, where those are known. The build then need
/// not describe the earlier entries.
fn narrowed(filter: Filter, log: &LogSummary) -> Filter {
    let whole = Filter { last: filter.last, payloads: filter.payloads, ..Filter::default() };
    match filter.last {
        Some(last) if filter == whole => {
            Filter { indices: log.events.saturating_sub(last.into())..u64::MAX, ..filter }
        }
        _ => filter,
    }
}

/// Takes the schedule that `regenerated` recorded, if it is the one that `of` describes.
fn expect_schedule(of: &Reproduction, regenerated: &mut Ending) -> Result<Schedule, Error> {
    expect_log(of.log.hash, regenerated.log_hash)?;
    // Version 2 took a later failure's digest from a part of the whole run's schedule, which no seed regenerates.
    let has_no_true_digest = of.rules < 2 && of.until != Until::FirstFailure;
    regenerated
        .schedule
        .take()
        .filter(|schedule| has_no_true_digest || of.schedule.matches(schedule))
        .ok_or(Error::ScheduleMismatch)
}

pub(crate) fn only_failures(trace: &Trace, what: &str) -> Error {
    Error::Input(format!("only a failure has {what}, and this run's verdict is `{}`", trace.outcome()))
}
