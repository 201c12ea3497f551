//! Failures that need certain random values.
//!
//! What a node draws is no decision, so an edit that draws one more number gives the node other values, and the
//! schedule passes with its bug still there. So the failure's own build measures how often the schedule fails with other
//! values, and a fix must pass several times as many tries as that took.

use seedbed_format::{Attempt, Luck, Trace};

use super::Staleness;
use super::nearby::cost;
use super::wanted::Wanted;
use crate::runner::On;
use crate::{Error, Runner};

/// The first revision of the rules whose builds know [`Attempt::random_salt`].
const SALTED_RULES: u32 = 2;
/// Measuring ends after this many failures, or once it has used this many events and made as many tries.
const FAILURES_WANTED: u32 = 5;
const MEASURING_EVENTS: u64 = 3_000_000;
/// A fix gets this many tries for each of the measurement's. A bug that is still there passes them all once in 1,000
/// times if the measurement saw five failures, and once in 64 if it saw three.
const MARGIN: u32 = 3;

impl Runner {
    /// Records in a failure's artifact how much it owes to random values, so that other builds can use that. This must
    /// be the trace's own build.
    pub fn measure_luck(&mut self, trace: &mut Trace) -> Result<(), Error> {
        self.adopt(trace)?;
        let luck = self.luck(trace)?;
        if let Some(artifact) = trace.artifact_mut() {
            artifact.luck = luck;
        }
        Ok(())
    }

    /// The stored luck, or else a measurement, if this build can make one.
    fn luck(&mut self, trace: &Trace) -> Result<Option<Luck>, Error> {
        let Some(artifact) = trace.artifact() else { return Ok(None) };
        let can_measure = self.build.digest() == trace.build
            && artifact.shrunk.rules >= SALTED_RULES
            && artifact.shrunk.schedule.whole().is_some();
        if artifact.luck.is_some() || !can_measure {
            return Ok(artifact.luck);
        }
        let wanted = Wanted::new(&trace.run, artifact);
        // The run's parameters may have been changed since it failed.
        if !self.fails_with_salt(&wanted, 0)?.0 {
            return Ok(None);
        }
        let (mut luck, mut spent) = (Luck::default(), 0);
        while luck.failures < FAILURES_WANTED && (spent < MEASURING_EVENTS || luck.tries < FAILURES_WANTED) {
            luck.tries += 1;
            let (fails, cost) = self.fails_with_salt(&wanted, luck.tries)?;
            luck.failures += u32::from(fails);
            spent += cost;
        }
        Ok(Some(luck))
    }

    /// Why the wanted failure's absence may be due to other random values.
    pub(super) fn doubt_about_luck(
        &mut self,
        trace: &Trace,
        wanted: &Wanted<'_>,
    ) -> Result<Option<Staleness>, Error> {
        let Some(luck @ Luck { failures, tries }) = self.luck(trace)? else { return Ok(None) };
        if luck.is_too_rare() {
            return Ok(Some(Staleness::RareValues));
        }
        if self.execute(On::First, &self.as_understood(wanted.itself()), &mut drop)?.rules < SALTED_RULES {
            return Ok((failures < tries).then_some(Staleness::RareValues));
        }
        for salt in 1..=tries.saturating_mul(MARGIN) {
            if self.fails_with_salt(wanted, salt)?.0 {
                return Ok(Some(Staleness::OtherValues));
            }
        }
        Ok(None)
    }

    /// Whether the shrunk schedule has its failure with these random values, and what finding out cost.
    fn fails_with_salt(&mut self, wanted: &Wanted<'_>, random_salt: u32) -> Result<(bool, u64), Error> {
        let ending = self.execute(On::First, &Attempt { random_salt, ..wanted.itself() }, &mut drop)?;
        Ok((wanted.failure_in(&ending).is_some(), cost(&ending)))
    }
}
