//! One more round of shrinking for a failure that is stored.

use std::time::Instant;

use seedbed_format::{
    Artifact, Attempt, Crowd, Ending, Evidence, Reproduction, StoredSchedule, Trace, Until, WantedWitness,
};

use crate::candidates::Candidates;
use crate::confirm::replay_of;
use crate::dispute::expect_log;
use crate::shrink::{Effort, Shrunk, first_survey, shrink_again};
use crate::{Error, Runner};

/// What a failure is shrunk for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// Its run's verdict, which waits for it.
    Verdict,
    /// People, who read it as its group's example. That is worth the costly passes for a large failure.
    Example,
    /// A trial on another build, which needs the run's own bug. Every candidate keeps the words of the failure.
    Trial,
}

/// The failure that a round begins with.
pub(crate) struct Start<'a> {
    pub of: &'a Reproduction,
    pub until: Until,
    /// Present if it is not the reproduction's own failure, but this witness on the way there.
    pub witness: Option<WantedWitness>,
}

impl<'a> From<&'a Reproduction> for Start<'a> {
    fn from(of: &'a Reproduction) -> Self {
        Self { of, until: of.until.clone(), witness: None }
    }
}

/// What came of a round.
pub(crate) struct Round {
    /// An artifact of its result, if that fails twice and can be stored.
    pub found: Option<Artifact>,
    pub is_out_of_budget: bool,
    /// What is known of the result, if it has a crowd.
    pub crowd: Option<Crowd>,
    /// Whether the result is the schedule that it began with.
    pub is_unchanged: bool,
}

impl Runner {
    pub(crate) fn shrink_once(
        &mut self,
        purpose: Purpose,
        trace: &Trace,
        start: Start<'_>,
        effort: Effort,
        deadline: Option<Instant>,
    ) -> Result<Round, Error> {
        let is_large = purpose == Purpose::Example && start.of.has_many_nodes();
        let failed = self.replay_with_survey(trace, &start, is_large)?;
        let before = failed.schedule.clone();
        // A variation has other positions in its log.
        let witness = start.witness.map(|wanted| WantedWitness { subject: None, ..wanted });
        let mut candidates = Candidates::new(self);
        (candidates.witness, candidates.deadline) = (witness.clone(), deadline);
        let (shrunk, crowd) =
            shrink_again(&trace.run, failed, is_large, purpose == Purpose::Trial, effort, &mut candidates)?;
        let Candidates { unfinished_attempt, .. } = candidates;
        let Shrunk { schedule, until, is_out_of_budget, is_follower, spare_steps, possible_needs, .. } =
            shrunk;
        let is_unchanged = before.as_ref() == Some(&schedule);
        let round = Round { found: None, is_out_of_budget, crowd, is_unchanged };
        // Two more replays of a crowd would give only what is stored already.
        let is_told = is_unchanged && crowd.is_some() && is_follower == (until != Until::FirstFailure);
        if is_told || schedule.bytes() > StoredSchedule::SHRUNK_BYTES_MAX {
            return Ok(round);
        }
        let replay = Attempt { witness, ..replay_of(&trace.run, schedule, until) };
        let found = match self.execute_twice(&replay, "the shrunk schedule")? {
            (_, Evidence::Failed(artifacts)) => {
                let (artifact, _) = artifacts.split_off_first();
                let shrunk = Reproduction { spare_steps, ..artifact.shrunk.with_every_declared_step() };
                Some(Artifact { shrunk, is_follower, possible_needs, unfinished_attempt, ..artifact })
            }
            (_, Evidence::Diverged(both)) => {
                expect_log(both.first.log.hash, both.second.log.hash).map(|()| None)?
            }
            _ => None,
        };
        Ok(Round {
            found: found.filter(|found| found.shrunk.failure.check == start.of.failure.check),
            ..round
        })
    }

    /// Replays a failure with the survey that the shrinker begins with. That of a large one is of all its nodes.
    fn replay_with_survey(
        &mut self,
        trace: &Trace,
        start: &Start<'_>,
        is_large: bool,
    ) -> Result<Ending, Error> {
        let Start { of, until, witness } = start;
        let choices = self.choices_for(&trace.run, &of.schedule)?;
        let replay =
            Attempt { until: until.clone(), witness: witness.clone(), ..of.attempt(&trace.run, choices) };
        let survey = is_large.then(|| of.participants.iter().map(|node| node.id).collect());
        let failed = self.attempt(&Attempt { survey, ..replay.clone() }, drop)?;
        // One that has not stopped at its witness has gone the whole way, and so must have the stored log.
        if witness.is_none() || !failed.has_reached(until) {
            expect_log(of.log.hash, failed.log_hash)?;
        }
        match failed.conclusion.failure().and_then(|it| first_survey(&failed, it)).filter(|_| !is_large) {
            None => Ok(failed),
            survey => self.attempt(&Attempt { survey, ..replay }, drop),
        }
    }
}
