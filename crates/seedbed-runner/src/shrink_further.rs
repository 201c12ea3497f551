//! Going on with the shrinking of a stored failure.
//!
//! A run's own shrinking has a budget of events, so that its artifact is the same everywhere. Here the user gives a
//! time instead. Each round starts from the smallest schedule so far, with other random edits and twice the budget.

use std::time::Instant;

use seedbed_format::{Artifact, Attempt, Ending, Evidence, Reproduction, StoredSchedule, Trace};

use crate::confirm::{noting_why_hopeless, replay_of};
use crate::dispute::expect_log;
use crate::replay::only_failures;
use crate::runner::On;
use crate::shrink::{Effort, Separation, Shrunk, first_survey, shrink};
use crate::{Error, Runner};

/// Shrinking ends early after this many rounds in a row that had budget to spare and gained nothing.
const FRUITLESS_ROUNDS_MAX: u32 = 3;
/// Polishing a small schedule or a follower may take this fraction of one failure's budget. Any other gets half.
const POLISHING_DIVISOR: u64 = 16;
/// Polishing a small schedule briefly may take this fraction, which is enough for deletion.
const BRIEF_DIVISOR: u64 = 200;

impl Runner {
    /// A trace of the first failure of `trace` alone, with all the passes that its run spared it. They leave it in its
    /// group, unless they free a follower that is not listed by its own id.
    pub fn polish(&mut self, trace: &Trace) -> Result<Trace, Error> {
        self.polish_within(trace, |runner, rough| {
            let divisor = if rough.is_out_of_budget && !rough.is_follower { 2 } else { POLISHING_DIVISOR };
            runner.options.shrink_budget / divisor
        })
    }

    /// Like [`polish`](Self::polish), for an example that few will read.
    pub fn polish_briefly(&mut self, trace: &Trace) -> Result<Trace, Error> {
        self.polish_within(trace, Self::brief_budget)
    }

    pub(crate) fn brief_budget(&self, rough: &Artifact) -> u64 {
        self.options.shrink_budget / if rough.is_out_of_budget { POLISHING_DIVISOR } else { BRIEF_DIVISOR }
    }

    fn polish_within(&mut self, trace: &Trace, budget: fn(&Self, &Artifact) -> u64) -> Result<Trace, Error> {
        let mut trace = trace.of_failure(0).ok_or_else(|| only_failures(trace, "a schedule to polish"))?;
        self.shrink_if_counted(&mut trace)?;
        self.adopt(&trace)?;
        let rough = &trace.artifacts()[0];
        Ok(trace.with_evidence(Evidence::failed(self.polished(
            &trace,
            rough.clone(),
            budget(self, rough),
        )?)))
    }

    /// One of the artifacts of `trace`, after the passes that it was spared.
    pub(crate) fn polished(
        &mut self,
        trace: &Trace,
        mut best: Artifact,
        budget: u64,
    ) -> Result<Artifact, Error> {
        let effort = Effort { budget, salt: 1, hasty_budget: None };
        if std::mem::take(&mut best.is_rough)
            && let (Some(found), is_out_of_budget) = self.shrink_once(trace, &best.shrunk, effort, None)?
            && size(&found.shrunk) <= size(&best.shrunk)
            && (found.group() == best.group()
                || best.is_follower && !found.is_follower && !trace.known.ids().contains(&best.group()))
        {
            best = Artifact { original: best.original, is_out_of_budget, ..found };
        }
        Ok(best)
    }

    /// The first artifact of `trace`, with the smallest schedule that can be found by `deadline`. The original stays.
    /// `on_gain` is told of each smaller one. A failure that was only counted needs [shrinking](Self::shrink_if_counted) first.
    pub fn shrink_further(
        &mut self,
        trace: &Trace,
        deadline: Instant,
        mut on_gain: impl FnMut(&Artifact),
    ) -> Result<Artifact, Error> {
        let mut best = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to shrink"))?.clone();
        self.adopt(trace)?;
        let (mut effort, mut fruitless) =
            (Effort { budget: self.options.shrink_budget, salt: 0, hasty_budget: None }, 0);
        while Instant::now() < deadline && fruitless < FRUITLESS_ROUNDS_MAX {
            effort = Effort { budget: effort.budget.saturating_mul(2), salt: effort.salt + 1, ..effort };
            let (found, is_out_of_budget) = self.shrink_once(trace, &best.shrunk, effort, Some(deadline))?;
            best.is_rough = false;
            best.unfinished_attempt = found.as_ref().and_then(|found| found.unfinished_attempt.clone());
            best.is_out_of_budget = is_out_of_budget || Instant::now() >= deadline;
            match found.filter(|found| size(&found.shrunk) < size(&best.shrunk)) {
                Some(Artifact { shrunk, last_events, key_events, exposure, is_follower, .. }) => {
                    best = Artifact { shrunk, last_events, key_events, exposure, is_follower, ..best };
                    // It was measured among the former schedule's nodes.
                    (best.rate, fruitless) = (None, 0);
                    on_gain(&best);
                }
                None => fruitless += u32::from(!is_out_of_budget),
            }
        }
        Ok(best)
    }

    /// One round. Gives an artifact of its result, if that fails twice and can be stored, and says whether the budget
    /// ran out.
    fn shrink_once(
        &mut self,
        trace: &Trace,
        start: &Reproduction,
        effort: Effort,
        deadline: Option<Instant>,
    ) -> Result<(Option<Artifact>, bool), Error> {
        let failed = self.replay_with_survey(trace, start)?;
        let mut unfinished_attempt = None;
        // An attempt that gives no ending is charged most of the budget, so the round ends soon after the deadline.
        let mut try_candidate = |candidate: &Attempt| {
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(None);
            }
            let ending = self.execute(On::First, candidate, &mut drop);
            noting_why_hopeless(ending, &mut unfinished_attempt)
        };
        let separation = &mut thorough(effort.budget);
        let shrunk =
            shrink(&trace.run, &failed, failed.survey.clone(), effort, separation, &mut try_candidate)?;
        let Shrunk { schedule, until, is_out_of_budget, is_follower, spare_steps, .. } = shrunk;
        if schedule.bytes() > StoredSchedule::SHRUNK_BYTES_MAX {
            return Ok((None, is_out_of_budget));
        }
        let found =
            match self.execute_twice(&replay_of(&trace.run, schedule, until), "the shrunk schedule")? {
                (_, Evidence::Failed(artifacts)) => {
                    let (artifact, _) = artifacts.split_off_first();
                    let shrunk = Reproduction { spare_steps, ..artifact.shrunk.with_every_declared_step() };
                    Some(Artifact { shrunk, is_follower, unfinished_attempt, ..artifact })
                }
                (_, Evidence::Diverged(both)) => {
                    expect_log(both.first.log.hash, both.second.log.hash).map(|()| None)?
                }
                _ => None,
            };
        Ok((found.filter(|found| found.shrunk.failure.check == start.failure.check), is_out_of_budget))
    }

    /// Replays one of the reproductions of `trace`, with the survey that the shrinker begins with.
    fn replay_with_survey(&mut self, trace: &Trace, of: &Reproduction) -> Result<Ending, Error> {
        let replay = replay_of(&trace.run, self.schedule(trace, of)?, of.until.clone());
        let failed = self.attempt(&replay, drop)?;
        expect_log(of.log.hash, failed.log_hash)?;
        match first_survey(&failed, &of.failure) {
            None => Ok(failed),
            survey => self.attempt(&Attempt { survey, ..replay }, drop),
        }
    }
}

fn thorough(budget: u64) -> Separation {
    Separation { budget, is_thorough: true, shrinks_followers: true }
}

/// Like the shrinker, this counts a node as four decisions. A failure that comes after others is larger than any that does not.
fn size(of: &Reproduction) -> (bool, u64) {
    (of.until != Default::default(), 4 * u64::from(of.log.nodes) + of.schedule.decisions())
}
