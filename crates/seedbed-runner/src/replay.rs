//! Executing a stored trace again, exactly: to show it, or to regenerate its log.
//!
//! This refuses any build but the trace's own. A schedule that is stored as its digest is first regenerated from the
//! run's strategy or its branch, and then replayed like any other.

mod diff;
mod printing;

use seedbed_format::log::{Entry, Filter};
use seedbed_format::{
    Attempt, Branch, Choices, Divergence, Ending, Evidence, LogSummary, Origin, Participant, Reproduction,
    Run, Schedule, StoredSchedule, Trace, Until, VirtualTime, Which,
};

pub use self::diff::StoredLog;
use crate::dispute::expect_log;
use crate::divergence::Execution;
use crate::error::Error;
use crate::judge::JudgedRun;
use crate::runner::{Attempted, On, Runner, decided};
use crate::tries::Tries;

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

impl Runner {
    /// Replays a pass from its seed, or a failure from its recorded decisions. A search that passed is made again.
    pub fn replay(&mut self, trace: &Trace, which: Which) -> Result<Replay, Error> {
        let differs = |replay: &Replay| replay.divergence.is_some();
        self.unless_libraries_differ(trace, Error::Input, differs, |runner| runner.replay_here(trace, which))
    }

    fn replay_here(&mut self, trace: &Trace, which: Which) -> Result<Replay, Error> {
        let Some(of) = trace.digested(which) else {
            let (attempt, log) = self.recorded(trace, which)?;
            let mut replay = self.replay_and_print(&attempt, log)?;
            if replay.divergence.is_none() {
                replay.divergence = self.replay_search(trace)?;
            }
            return Ok(replay);
        };
        self.adopt(trace)?;
        let choices = self.choices_for(&trace.run, &of.schedule)?;
        let attempt = |choices| of.attempt(&trace.run, choices);
        let mut regenerated = self.replay_attempt(&attempt(choices), &of.log)?;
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
        if let Some(output) = self.print_attempt(attempt, Some(replay.ending.log_hash))? {
            replay.output = output;
        }
        Ok(replay)
    }

    fn replay_attempt(&mut self, attempt: &Attempt, log: &LogSummary) -> Result<Replay, Error> {
        let Attempted { ending, output } = self.execute_printing(None, On::First, attempt, &mut drop)?;
        let ending = decided(ending.map_err(Error::Unfinished)?)?;
        let saved = Execution::new("the trace", attempt, log.clone());
        let divergence = self.compare(&saved, &Execution::new("this replay", attempt, &ending))?;
        Ok(Replay { ending, divergence, output })
    }

    /// Puts one of a failure's schedules in place of its digest, so that other builds can use it.
    pub fn restore(&mut self, trace: &mut Trace, which: Which) -> Result<(), Error> {
        if which == Which::Shrunk {
            self.shrink_if_counted(trace)?;
        }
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
        let choices = self.choices_for(&trace.run, &of.schedule)?;
        expect_schedule(of, &mut self.attempt(&of.attempt(&trace.run, choices), drop)?)
    }

    /// The choices with which an attempt of `run` takes the decisions of a stored schedule.
    pub(crate) fn choices_for(&mut self, run: &Run, stored: &StoredSchedule) -> Result<Choices, Error> {
        let Origin { stem, until, edit, after, seed } = match stored {
            StoredSchedule::Whole(schedule) => return Ok(Choices::Recorded(schedule.clone())),
            StoredSchedule::Digested { .. } | StoredSchedule::Seeded { .. } => return Ok(Choices::Strategy),
            StoredSchedule::Branched { origin, .. } => &**origin,
        };
        let schedule = match self.choices_for(run, stem)? {
            Choices::Recorded(schedule) => schedule,
            choices => {
                // A pass reports its schedule only if it is asked for its log.
                let log = Some(Filter { indices: 0..0, ..Filter::default() });
                let attempt = Attempt { log, until: until.clone(), ..Attempt::new(run.clone(), choices) };
                self.attempt(&attempt, drop)?.schedule.ok_or(Error::ScheduleMismatch)?
            }
        };
        Ok(Choices::Branched(Branch { schedule: edit.applied_to(schedule), after: *after, seed: *seed }))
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
        let regenerate = |runner: &mut Self| runner.log_here(trace, which, filter, on_entry);
        self.unless_libraries_differ(trace, Error::Input, |_| false, regenerate)
    }

    fn log_here(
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
        let attempt = of.attempt(&trace.run, self.choices_for(&trace.run, &of.schedule)?);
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
        decided(self.execute_printing(log_filter, On::First, &attempt, &mut on_entry)?.ending()?)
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

    /// Executes the run of a diverged or inconclusive trace anew, and repeats it if it passes.
    pub fn rerun(&mut self, trace: &Trace) -> Result<JudgedRun, Error> {
        self.adopt(trace)?;
        let judged = self.run_after(&trace.run, &mut Tries::default(), None, None)?.judged();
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
                "{}, so its event log cannot be regenerated; `seedbed replay` shows what the file holds",
                trace.nature()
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
    Error::Input(format!("only a failure has {what}, and {}", trace.nature()))
}
