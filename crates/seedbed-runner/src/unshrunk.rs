//! A failure as its run first saw it. Replaying and shrinking can take minutes, and a command may not live that long.

use seedbed_format::{
    Artifact, Conclusion, Ending, Evidence, Reproduction, Run, StoredSchedule, Strategy, Trace, Until,
};

use crate::confirm::Confirmed;
use crate::dispute::expect_log;
use crate::error::Error;
use crate::runner::Runner;
use crate::shrink::Separation;

/// Early word that a run has failed a check. A run can give it several times before its verdict.
#[derive(Clone, Debug)]
pub struct Failing {
    /// The check.
    pub check: String,
    /// A file of the failure, once its attempt has ended, unless it looks like a known one.
    pub unshrunk: Option<Box<Trace>>,
}

impl Runner {
    /// The first failure in `ending` that does not look like a known one, with its file.
    pub(crate) fn unshrunk(&self, run: &Run, ending: &Ending) -> Option<Failing> {
        let (Conclusion::Failed(failures), Some(recorded)) = (&ending.conclusion, &ending.schedule) else {
            return None;
        };
        let schedule = match run.strategy {
            Strategy::Exhaustive => StoredSchedule::Whole(recorded.clone()),
            _ if ending.sightings.is_empty() => StoredSchedule::original(recorded),
            _ => StoredSchedule::Seeded { decisions: 0 },
        };
        let mut artifacts = failures.iter().enumerate().map(|(position, failure)| {
            let mut seen = Reproduction::new(schedule.clone(), ending, failure).with_every_declared_step();
            seen.until = Until::reaching(failure, position > 0);
            if let Some(sighting) = ending.sightings.get(position) {
                seen.log = sighting.log.clone();
            }
            Artifact { is_counted: true, is_follower: position > 0, ..Artifact::of_one(seen, Vec::new()) }
        });
        let artifact = artifacts.find(|artifact| !self.known.cover(&artifact.into()))?;
        let check = artifact.original.failure.check.clone();
        Some(Failing { check, unshrunk: Some(self.trace(run, Evidence::failed(artifact)).into()) })
    }

    /// Replays and shrinks the first failure of `trace`, if its run did neither.
    pub fn shrink_if_counted(&mut self, trace: &mut Trace) -> Result<(), Error> {
        let Some(Artifact { original, is_counted: true, .. }) = trace.artifact() else { return Ok(()) };
        self.adopt(trace)?;
        let confirmed = match original.schedule {
            StoredSchedule::Seeded { .. } => self.confirm_counted(&trace.run, original)?,
            _ => {
                // The seed does not lead to the failure of a search or a branch.
                let attempt = original.attempt(&trace.run, self.choices_for(&trace.run, &original.schedule)?);
                let failed = self.attempt(&attempt, drop)?;
                expect_log(original.log.hash, failed.log_hash)?;
                self.confirm(&attempt, &failed, Some(&mut Separation::default()))?
            }
        };
        match confirmed {
            Confirmed::Failure(mut shrunk) => {
                if let StoredSchedule::Branched { .. } = original.schedule {
                    shrunk.store_original_as(original.schedule.clone());
                }
                *trace.artifact_mut().expect("it has a failure") = *shrunk;
            }
            Confirmed::Diverged(both) => expect_log(both.first.log.hash, both.second.log.hash)?,
        }
        Ok(())
    }
}
