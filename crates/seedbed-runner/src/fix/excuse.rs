//! Whether a check that fails under a shrunk schedule does so only because the schedule leaves things out.
//!
//! While the bug ended every attempt early, the shrinker could not learn which nodes and declared steps the later
//! checks need. So correct code may fail one of those.

use seedbed_format::log::Filter;
use seedbed_format::schedule::{Action, Decision, Step};
use seedbed_format::{Artifact, Attempt, Choices, Conclusion, Ending, Failure, Horizon, Schedule, Which};

use super::stale::Staleness;
use super::wanted::Wanted;
use crate::error::Error;
use crate::runner::Runner;

/// The checks that correct code passes whatever is left out.
pub(super) const UNCONDITIONAL: [&str; 3] = [Failure::NO_PANIC, Failure::NO_ESCAPE, Failure::NO_DEADLOCK];

/// What to make of a failure under an adapted schedule. An ending is the pass of the schedule with everything put back.
#[derive(PartialEq)]
pub(super) enum Excuse {
    /// The failure counts.
    None,
    /// It comes from what the schedule leaves out.
    LeftOut(Box<Ending>),
    /// It may come from that, or from the schedule's faults.
    Unclear(Box<Ending>, Staleness),
}

impl Runner {
    /// Judges the failure at which `adapted`, a replay of one of the artifact's schedules, stopped.
    pub(super) fn excuse(
        &mut self,
        adapted: &Attempt,
        ending: &Ending,
        artifact: &Artifact,
        which: Which,
    ) -> Result<Excuse, Error> {
        let (Some(schedule), Some(failure)) = (adapted.choices.schedule(), ending.conclusion.failure())
        else {
            return Ok(Excuse::None);
        };
        let own = artifact.get(which);
        let is_conditional = (&failure.check, &failure.cause) != (&own.failure.check, &own.failure.cause)
            && !UNCONDITIONAL.contains(&failure.check.as_str());
        if !is_conditional || adapted.horizon.is_none() {
            return Ok(Excuse::None);
        }
        // The shrinker saw every check hold up to the schedule's own failure. The next one need not come at a later time.
        // It saw nothing of a scenario that has been edited since.
        if ending.time <= own.log.time && artifact.acceptance.is_none() {
            let (tracker, logged) = self.track(&Wanted::new(&adapted.run, artifact), adapted.clone())?;
            let exposure = artifact.exposure.as_ref();
            let scripts = logged.script.zip(exposure.and_then(|it| it.script.as_ref()));
            let is_unedited = scripts.is_none_or(|(is, was)| is.has_source_of(was));
            if is_unedited && tracker.holds <= exposure.map_or(0, |it| it.holds) {
                return Ok(Excuse::None);
            }
        }
        let whole = Attempt {
            choices: Choices::Recorded(Schedule { absent: Vec::new(), ..schedule.clone() }),
            horizon: Some(Horizon::default()),
            log: Some(Filter { indices: 0..0, ..Filter::default() }),
            ..adapted.clone()
        };
        let whole = Box::new(self.attempt(&whole, drop)?);
        if whole.conclusion != Conclusion::Passed {
            return Ok(Excuse::None);
        }
        if whole.unmatched <= ending.unmatched {
            return Ok(Excuse::LeftOut(whole));
        }
        // What was put back changed the ids of events, so it may pass only because the faults missed them.
        let decisions = schedule.decisions.stream().filter(is_workload).collect();
        let calm = Attempt {
            choices: Choices::Recorded(Schedule { decisions, ..schedule.clone() }),
            ..adapted.clone()
        };
        let without_faults = self.attempt(&calm, drop)?;
        Ok(if without_faults.conclusion.failure().is_some_and(|it| it.signature() == failure.signature()) {
            Excuse::LeftOut(whole)
        } else {
            let why =
                format!("`{}`, which may be due to the nodes and steps that it leaves out", failure.check);
            Excuse::Unclear(whole, Staleness::Hidden(why))
        })
    }
}

fn is_workload(decision: &Decision) -> bool {
    matches!(decision, Decision::Choice { .. } | Decision::Step(Step { action: Action::Prompt(_), .. }))
}
