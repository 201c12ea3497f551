//! Replaying a file up to an event, and going on from there with fresh seeds.
//!
//! A branch is an ordinary attempt, which records its decisions. So one that fails is replayed from those, and is stored
//! like any failure that has yet to be shrunk. A long schedule is stored as the way to grow that branch again.

mod change;
mod odds;

use std::ops::ControlFlow;

use seedbed_format::log::{Entry, Filter};
use seedbed_format::protocol::Version;
use seedbed_format::{
    Artifact, Attempt, Branch, Choices, Edit, Ending, Evidence, Horizon, Odds, Origin, Participant,
    Recurrence, Run, Schedule, Sought, StoredSchedule, Strategy, Trace, Until, VirtualTime, Which,
};

pub use self::change::Change;
use crate::confirm::Confirmed;
use crate::error::or_why_hopeless;
use crate::executor::{Order, Priority};
use crate::runner::On;
use crate::{Error, Runner};

/// What the branches from one event have in common.
#[derive(Clone, Debug)]
pub struct Trunk {
    /// The event, as the file has it.
    pub event: Entry,
    /// The nodes that take part.
    pub participants: Vec<Participant>,
    /// If the event was changed, what became of the file's failure with the rest of its schedule and no fresh fault.
    pub alone: Option<Recurrence>,
    /// The position of the last entry that they keep, in the log of the changed schedule.
    after: u64,
    stem: Stem,
}

/// One of a file's schedules, from which branches grow.
#[derive(Clone, Debug)]
struct Stem {
    run: Run,
    /// With the edit applied.
    schedule: Schedule,
    /// The schedule before that, as a branch's file stores it.
    stored: StoredSchedule,
    edit: Edit,
    until: Until,
    horizon: Option<Horizon>,
    /// The file's failure, and the time by which a branch must have it.
    failure: Option<(Sought, VirtualTime)>,
}

/// How a branch ended.
#[derive(Debug)]
pub enum Branched {
    /// Every check held.
    Passed,
    /// A check failed, and did so again in a replay.
    Failed(Box<Trace>),
    /// It failed, and its replay had another log.
    Diverged(Box<Trace>),
    /// It did not finish, for this reason.
    Unfinished(String),
}

impl Trunk {
    /// The time by which a branch must have the file's failure for it to count as the same, if the file has one.
    pub fn same_by(&self) -> Option<VirtualTime> {
        self.stem.failure.as_ref().map(|(_, by)| *by)
    }
}

impl Stem {
    fn branch(&self, after: u64, seed: u64) -> Attempt {
        let choices = Choices::Branched(Branch { schedule: self.schedule.clone(), after, seed });
        Attempt { until: self.until.clone(), ..Attempt::new(self.run.clone(), choices) }
    }

    fn apply(&mut self, edit: Edit) {
        self.schedule = edit.applied_to(std::mem::take(&mut self.schedule));
        self.edit = edit;
    }

    fn origin(&self, after: u64, seed: u64) -> Origin {
        Origin { stem: self.stored.clone(), until: self.until.clone(), edit: self.edit.clone(), after, seed }
    }
}

impl Runner {
    /// What the branches share that leave one of a trace's schedules after the event at position `at`, with this change to it.
    pub fn trunk(
        &mut self,
        trace: &Trace,
        which: Which,
        at: u64,
        change: Option<Change>,
    ) -> Result<Trunk, Error> {
        let (filter, mut event) = (Filter { indices: at..at.saturating_add(1), ..Filter::default() }, None);
        let (stem, Ending { events, participants, .. }) =
            self.stem(trace, which, filter, |entry| event = Some(entry))?;
        let event = event.ok_or_else(|| {
            Error::Input(format!("there is no event {at}: the log has {events}, which count from 0"))
        })?;
        let trunk = Trunk { event, participants, alone: None, after: at, stem };
        match change {
            Some(change) => self.changed(trunk, change),
            None => Ok(trunk),
        }
    }

    /// Replays one of a trace's schedules, and checks its log.
    fn stem(
        &mut self,
        trace: &Trace,
        which: Which,
        filter: Filter,
        on_entry: impl FnMut(Entry),
    ) -> Result<(Stem, Ending), Error> {
        self.check_can_branch(trace)?;
        let mut ending = self.log(trace, which, filter, on_entry)?;
        let schedule = ending.schedule.take().expect("an attempt with a log reports its schedule");
        let of = trace.artifact().map(|artifact| artifact.get(which));
        let until = of.map(|of| of.until.clone()).unwrap_or_default();
        let failure = ending.conclusion.failure().map(|failure| {
            let earlier = ending.conclusion.earlier_failures().iter().map(|it| it.signature()).collect();
            (Sought { failure: failure.clone(), earlier }, ending.time + Odds::SLACK)
        });
        let stored = match of.map(|of| &of.schedule) {
            Some(regenerated) if regenerated.whole().is_none() => regenerated.clone(),
            None if trace.schedule.is_none() => StoredSchedule::original(&schedule),
            _ => StoredSchedule::Whole(schedule.clone()),
        };
        let (run, horizon) = (trace.run.clone(), of.and_then(|of| of.horizon));
        Ok((Stem { run, schedule, stored, edit: Edit::default(), until, horizon, failure }, ending))
    }

    /// Whether `attempt` has the stem's failure in time, if that has one. It goes on past any other.
    fn recurrence_in(&mut self, stem: &Stem, attempt: Attempt) -> Result<Option<Recurrence>, Error> {
        let Some((sought, give_up_at)) = stem.failure.clone() else { return Ok(None) };
        let attempt = Attempt { sought: Some(sought.into()), give_up_at, until: Until::End, ..attempt };
        let ending = or_why_hopeless(self.execute(On::First, &attempt, &mut drop))?;
        let told = ending.and_then(|it| it.recurrence.ok_or_else(|| "the scenario did not start".into()));
        Ok(Some(told.unwrap_or_else(Recurrence::Unknown)))
    }

    /// Refuses a trace that can have no branches.
    pub fn check_can_branch(&self, trace: &Trace) -> Result<(), Error> {
        let why = if self.version() < Version::Current {
            "its build was made with seedbed 0.6.0 or earlier; compile the tests with this release, and run its seed again"
        } else if trace.run.strategy == Strategy::Exhaustive {
            "an exhaustive search has no seeds to go on with"
        } else {
            return Ok(());
        };
        Err(Error::Input(format!("the run cannot be branched: {why}")))
    }

    /// Executes a branch of `trunk` for each seed, to the scenario's end, and passes them to `take` in order until it breaks.
    /// Each comes with what it showed about the file's failure, if that has one.
    pub fn branch<B>(
        &mut self,
        trace: &Trace,
        trunk: &Trunk,
        seeds: impl Iterator<Item = u64> + Send,
        mut take: impl FnMut(u64, Branched, Option<Recurrence>) -> ControlFlow<B>,
    ) -> Result<Option<B>, Error> {
        let work = |runner: &mut Self, seed, tell: &dyn Fn(_)| {
            let branched = or_why_hopeless(runner.grow(trace, trunk, seed))?;
            let (branched, stem) = (branched.unwrap_or_else(Branched::Unfinished), &trunk.stem);
            let own = match branched {
                Branched::Passed => trunk.same_by().map(|_| Recurrence::Avoided),
                _ => runner.recurrence_in(stem, stem.branch(trunk.after, seed))?,
            };
            tell((seed, branched, own));
            Ok(())
        };
        let helpers = &mut self.quiet_helpers(Priority::Tasks);
        self.execute_on(helpers, seeds, Order::Jobs, work, |(seed, branched, own)| take(seed, branched, own))
    }

    fn grow(
        &mut self,
        trace: &Trace,
        Trunk { stem, after, .. }: &Trunk,
        seed: u64,
    ) -> Result<Branched, Error> {
        let mut attempt = stem.branch(*after, seed);
        let mut ending = self.attempt(&attempt, drop)?;
        if ending.conclusion.failure().is_none() {
            return Ok(Branched::Passed);
        }
        if !ending.has_reached(&attempt.until) {
            // It had only the kinds of failure that the file went on past. An artifact ends at its failure.
            attempt.until = Until::FirstFailure;
            ending = self.attempt(&attempt, drop)?;
        }
        // A branch may need more than the file's own run did.
        let limits = self.raised_limits(&trace.run.scenario);
        let file = |evidence| Box::new(Trace { limits, ..trace.with_evidence(evidence) });
        Ok(match self.confirm(&attempt, &ending, None)? {
            Confirmed::Failure(artifact) => {
                let is_follower = artifact.original.until != Until::FirstFailure;
                let mut artifact =
                    Artifact { is_counted: true, is_follower, is_out_of_budget: false, ..*artifact };
                let recorded = ending.schedule.as_ref().expect("a failed attempt reports its schedule");
                artifact.store_original_as(StoredSchedule::of_branch(recorded, stem.origin(*after, seed)));
                Branched::Failed(file(Evidence::failed(artifact)))
            }
            Confirmed::Diverged(both) => Branched::Diverged(file(Evidence::Diverged(both))),
        })
    }
}
