//! Seeing behind a run's first failure, so that a common bug does not hide a rare one.
//!
//! A run that has failed is executed once more, and this time goes on past its failures. Every later one is replayed and
//! reported. A few are chosen to be shrunk like the first. The choice follows the run's seed, so it depends on no other
//! run, and over a sweep every kind of failure gets its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use seedbed_format::log::Executed;
use seedbed_format::{
    Artifact, Attempt, Checkpoint, Choices, Conclusion, Ending, Evidence, Extent, Failure, Run, Until, Vec1,
};

use crate::confirm::Confirmed;
use crate::dispute::digest_of;
use crate::divergence::Execution;
use crate::runner::On;
use crate::shrink::Separation;
use crate::{Error, LaterFailure, Runner};

/// How many of a run's later failures are shrunk, at most.
const CHOSEN_MAX: usize = 3;
/// Their replays may have this many events in all, even if the run is shorter.
const REPLAY_BUDGET_MIN: u64 = 100_000;
/// They share this fraction of one failure's budget, until each is free of the failures that came before it.
const SEPARATION_DIVISOR: u64 = 8;
/// One run in this many, and any that has few later failures, goes on shrinking those that need many nodes.
const THOROUGH_EVERY: u32 = 16;

/// What an attempt found when it went on past its failures.
pub(crate) struct Continuation {
    attempt: Attempt,
    /// The error says how the attempt died, hung or ran out of memory.
    pub(crate) ending: Result<Ending, String>,
    /// The distinct failures, in order, starting with the run's first.
    failures: Vec<Failure>,
}

impl Continuation {
    /// The failures after the first.
    pub(crate) fn later(&self) -> Vec<LaterFailure> {
        LaterFailure::each_of(&self.failures).into_iter().skip(1).collect()
    }

    /// What an audit is to compare, unless the attempt did not finish.
    pub(crate) fn executed(&self) -> Option<Executed> {
        let ending = self.ending.as_ref().ok()?;
        Some(Executed::Continued { digest: digest_of(ending), log: ending.into() })
    }

    fn extent(&self) -> Extent {
        self.ending.as_ref().map_or_else(|why| Extent::CutShort(why.clone()), extent_of)
    }

    /// The positions of the later failures, in the order in which they are to be shrunk.
    ///
    /// A failure that fills this run will be in many others too, so one that happened seldom is likelier to come first.
    /// And since one bug often has several signatures, the failures of one check share that check's chance.
    fn by_priority(&self) -> Vec<usize> {
        let instances = self.ending.as_ref().map_or(&[][..], |ending| &ending.instances);
        let mut rng = Rng::with_seed(self.attempt.run.seed);
        let mut positions: Vec<_> = (1..self.failures.len()).collect();
        positions.sort_by_cached_key(|&position| {
            let repeats = instances.get(position).map_or(1, |count| count.isqrt());
            let alike =
                self.failures.iter().filter(|other| other.check == self.failures[position].check).count();
            u64::from(rng.u32(..)) * repeats * alike as u64
        });
        positions
    }

    /// Whether there are so few later failures that none has to give way to another.
    fn has_few(&self) -> bool {
        self.failures.len() <= CHOSEN_MAX
    }

    fn is_thorough(&self) -> bool {
        self.has_few() || Rng::with_seed(!self.attempt.run.seed).u32(..THOROUGH_EVERY) == 0
    }

    /// The hash of the log up to one of the failures.
    fn checkpoint(&self, position: usize) -> Option<&Checkpoint> {
        self.ending.as_ref().ok()?.failure_checkpoints.get(position)
    }
}

impl Runner {
    /// Executes a run that has failed, and goes on for as long as it can.
    pub(crate) fn go_on(&mut self, run: &Run) -> Result<Continuation, Error> {
        let attempt = Attempt { until: Until::End, ..Attempt::new(run.clone(), Choices::Strategy) };
        let ending = self.execute(On::First, &attempt, &mut drop);
        let ending = self.or_why_hopeless(ending)?;
        Ok(Continuation { attempt, ending, failures: std::mem::take(&mut self.sent_failures) })
    }

    /// Adds to the artifact of a run's first failure those of all its later ones, and says how far the run was judged.
    pub(crate) fn confirm_later(
        &mut self,
        first: Artifact,
        continuation: &Continuation,
    ) -> Result<(Evidence, Extent), Error> {
        // No replay covers what comes after the last failure, and a list of known failures may make this run green.
        if let Ok(whole) = &continuation.ending
            && let Some(divergence) = self.repeat_if_suspect(&continuation.attempt, whole, || ())?
        {
            return Ok((Evidence::Diverged(divergence), Extent::Unknown));
        }
        if let Some(whole) = continuation.ending.as_ref().ok().filter(|whole| may_be_green(whole))
            && let run = Execution::new("the run", &continuation.attempt, whole)
            // Only its events say whether it is short, so that every try and every machine decides alike.
            && let Some(divergence) = self.differs_unshared(&run, Duration::MAX, false, "its repeat")?
        {
            return Ok((Evidence::Diverged(divergence), Extent::Unknown));
        }
        // The chosen failures may together be as long as the run, so any one fits.
        let mut replay_budget =
            continuation.ending.as_ref().map_or(0, |ending| ending.events).max(REPLAY_BUDGET_MIN);
        let mut separation = Separation {
            budget: self.options.shrink_budget / SEPARATION_DIVISOR,
            is_thorough: continuation.is_thorough(),
            shrinks_followers: false,
        };
        let (mut confirmed, mut chosen, mut extent) = (BTreeMap::new(), 0, continuation.extent());
        if continuation.failures.first().is_none_or(|again| again.location != first.original.failure.location)
        {
            extent = Extent::CutShort("it did not fail in the same way when it was repeated".into());
        }
        for position in continuation.by_priority() {
            let events = continuation.checkpoint(position).map_or(0, |checkpoint| checkpoint.events);
            let is_chosen = continuation.has_few()
                || (chosen < CHOSEN_MAX && events <= replay_budget && separation.budget > 0);
            if is_chosen {
                (chosen, replay_budget) = (chosen + 1, replay_budget.saturating_sub(events));
            }
            let result = self.confirm_one(continuation, position, is_chosen.then_some(&mut separation));
            match self.or_why_hopeless(result)? {
                Ok(Confirmed::Failure(artifact)) => _ = confirmed.insert(position, *artifact),
                Ok(Confirmed::Diverged(divergence)) => {
                    return Ok((Evidence::Diverged(divergence), Extent::Unknown));
                }
                Err(why) => {
                    let check = &continuation.failures[position].check;
                    extent = Extent::CutShort(format!(
                        "the check `{check}` failed too, but was not confirmed: {why}"
                    ));
                }
            }
        }
        let mut artifacts = Vec1::new(first);
        artifacts.extend(confirmed.into_values());
        Ok((Evidence::Failed(artifacts), extent))
    }

    /// Confirms one of the later failures, and shrinks it if it is given a `separation`.
    ///
    /// The run is executed again up to that failure, to record its schedule. A part of the whole run's schedule would
    /// not do: a strategy amends decisions that it has made, so the seed could not regenerate that part.
    fn confirm_one(
        &mut self,
        continuation: &Continuation,
        position: usize,
        separation: Option<&mut Separation>,
    ) -> Result<Confirmed, Error> {
        let until = Until::Failure(continuation.failures[position].signature());
        let attempt = Attempt { until, ..continuation.attempt.clone() };
        let ending = self.attempt(&attempt, drop)?;
        if let Ok(whole) = &continuation.ending
            && ending.failure_checkpoints.last() != continuation.checkpoint(position)
            && let Some(divergence) = self.compare(
                &Execution::new("the run", &continuation.attempt, whole),
                &Execution::new("its repeat", &attempt, &ending),
            )?
        {
            return Ok(Confirmed::Diverged(divergence));
        }
        if !ending.has_reached(&attempt.until) {
            return Err(Error::Unfinished("it did not fail when it was repeated".into()));
        }
        self.confirm(&attempt, &ending, separation)
    }
}

/// Whether an attempt passed, or was judged so far that a list of known failures could excuse it.
pub(crate) fn may_be_green(ending: &Ending) -> bool {
    match ending.conclusion {
        Conclusion::Failed(_) => extent_of(ending).shortfall().is_none(),
        _ => ending.conclusion == Conclusion::Passed,
    }
}

/// How far an attempt got that failed, and was not asked to stop.
///
/// Builds of 0.2.0 do not say. They stopped at their 64th failure, or 500,000 entries after their first.
pub(crate) fn extent_of(ending: &Ending) -> Extent {
    const OLD_EVENTS_MAX: u64 = 500_000;
    let (checkpoints, events) = (&ending.failure_checkpoints, ending.events);
    match (&ending.extent, checkpoints.first(), checkpoints.last()) {
        (Extent::Unknown, Some(first), Some(last))
            if last.events < events
                && events < first.events + OLD_EVENTS_MAX - 1
                && checkpoints.len() < Until::FAILURES_MAX =>
        {
            Extent::Whole
        }
        (extent, ..) => extent.clone(),
    }
}
