//! Seeing behind a run's first failure, so that a common bug does not hide a rare one.
//!
//! A run that has failed is executed once more, and this time goes on past its failures. A few of the later ones are
//! chosen, and each is replayed and shrunk like the first. The choice follows the run's seed, so it depends on no other
//! run, and over a sweep every kind of failure gets its turn.

use fastrand::Rng;
use seedbed_format::{Artifact, Attempt, Choices, Ending, Evidence, Failure, Run, Until, Vec1};

use crate::confirm::{Confirmed, Finding};
use crate::divergence::Execution;
use crate::runner::On;
use crate::{Error, Runner};

/// How many of a run's later failures are shrunk, at most.
const CHOSEN_MAX: usize = 3;

/// What an attempt found when it went on past its failures.
pub(crate) struct Continuation {
    attempt: Attempt,
    /// `None` if the attempt died or reached a limit.
    pub(crate) ending: Option<Ending>,
    /// The distinct failures, in order, starting with the run's first.
    failures: Vec<Failure>,
}

impl Continuation {
    /// The later failures that are to be shrunk, in order.
    ///
    /// A failure that fills this run will be in many others too, so one that happened seldom is likelier to be chosen.
    /// And since one bug often has several signatures, the failures of one check share that check's chance.
    fn chosen(&self) -> Vec<&Failure> {
        let instances = self.ending.as_ref().map_or(&[][..], |ending| &ending.instances);
        let mut rng = Rng::with_seed(self.attempt.run.seed);
        let mut positions: Vec<_> = (1..self.failures.len()).collect();
        positions.sort_by_cached_key(|&position| {
            let repeats = instances.get(position).map_or(1, |count| count.isqrt());
            let alike =
                self.failures.iter().filter(|other| other.check == self.failures[position].check).count();
            u64::from(rng.u32(..)) * repeats * alike as u64
        });
        positions.truncate(CHOSEN_MAX);
        positions.sort_unstable();
        positions.into_iter().map(|position| &self.failures[position]).collect()
    }
}

impl Runner {
    /// Executes a run that has failed, and goes on for as long as it can.
    pub(crate) fn go_on(&mut self, run: &Run) -> Result<Continuation, Error> {
        let attempt = Attempt { until: Until::End, ..Attempt::new(run.clone(), Choices::Strategy) };
        let ending = match self.execute(On::First, &attempt, &mut drop) {
            Err(Error::Unfinished(_)) => None,
            other => Some(other?),
        };
        Ok(Continuation { attempt, ending, failures: std::mem::take(&mut self.sent_failures) })
    }

    /// Adds to the artifact of a run's first failure those of its later ones.
    pub(crate) fn confirm_later(
        &mut self,
        first: Artifact,
        continuation: &Continuation,
    ) -> Result<Evidence, Error> {
        let mut artifacts = Vec1::new(first);
        for failure in continuation.chosen() {
            match self.confirm_one(continuation, failure) {
                Ok(Some(Confirmed::Failure(finding))) => self.file(*finding, &mut artifacts)?,
                Ok(Some(Confirmed::Diverged(divergence))) => return Ok(Evidence::Diverged(divergence)),
                // A failure that cannot be replayed is not reported. The run has failed all the same.
                Ok(None) | Err(Error::Unfinished(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Evidence::Failed(artifacts))
    }

    /// Executes the run up to one of its later failures, and confirms that one.
    fn confirm_one(
        &mut self,
        continuation: &Continuation,
        failure: &Failure,
    ) -> Result<Option<Confirmed>, Error> {
        let attempt = Attempt { until: Until::Failure(failure.signature()), ..continuation.attempt.clone() };
        let ending = self.attempt(&attempt, drop)?;
        if ending.conclusion.failure().is_some_and(|last| last.signature() == failure.signature()) {
            return self.confirm(&attempt, &ending).map(Some);
        }
        // The failure did not happen again, so the run is not deterministic.
        let Some(expected) = &continuation.ending else { return Ok(None) };
        let first = Execution::new("the run", &continuation.attempt, expected);
        Ok(self.compare(&first, &Execution::new("its repeat", &attempt, &ending))?.map(Confirmed::Diverged))
    }

    /// Reports a later failure by itself, unless it seems to be damage that an earlier one did.
    fn file(&mut self, finding: Finding, artifacts: &mut Vec1<Artifact>) -> Result<(), Error> {
        let Some(culprit) = self.culprit(&finding)? else {
            artifacts.push(finding.artifact);
            return Ok(());
        };
        let under = artifacts.iter_mut().find(|each| each.shrunk.failure.signature() == culprit.signature());
        if let Some(artifact) = under {
            artifact.consequences.push(finding.artifact.shrunk.failure);
        }
        Ok(())
    }

    /// The earlier failure that a later one could not be shrunk free of, and that may have caused it.
    ///
    /// One that concerns other nodes is not suspected. Nor is a failed check that needs no decision at all, since every
    /// schedule has it, and it would hide every later failure for good. A panic does harm whatever brought it about.
    fn culprit<'f>(&mut self, finding: &'f Finding) -> Result<Option<&'f Failure>, Error> {
        let nodes = &finding.artifact.shrunk.failure.nodes;
        let is_near = |earlier: &&Failure| {
            nodes.is_empty()
                || earlier.nodes.is_empty()
                || earlier.nodes.iter().any(|node| nodes.contains(node))
        };
        for earlier in finding.earlier.iter().filter(is_near) {
            if earlier.check == Failure::NO_PANIC || !self.is_unavoidable(earlier, &finding.replay)? {
                return Ok(Some(earlier));
            }
        }
        Ok(None)
    }

    /// Whether a failure of this replay also happens without any of its decisions.
    fn is_unavoidable(&mut self, failure: &Failure, replay: &Attempt) -> Result<bool, Error> {
        let mut attempt = Attempt { until: Until::Failure(failure.signature()), ..replay.clone() };
        if let Choices::Recorded(schedule) = &mut attempt.choices {
            schedule.decisions = Vec::new().into();
        }
        match self.attempt(&attempt, drop) {
            Ok(ending) => {
                Ok(ending.conclusion.failure().is_some_and(|last| last.signature() == failure.signature()))
            }
            Err(Error::Unfinished(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
