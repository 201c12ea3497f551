//! Whether a scenario is still the test that failed. Runs that pass an edited one show no fix.
//!
//! It is the same if its source is, and if under the stored schedule it makes the same calls as far as the failure. No edit
//! is judged harmless here. Only a user can say that, with `keep --confirm`.

use std::collections::BTreeMap;

use seedbed_format::log::Filter;
use seedbed_format::{Attempt, Ending, Exposure, Run};

use super::tracker::Tracker;
use super::wanted::Wanted;
use super::{RuledOut, Staleness};
use crate::runner::On;
use crate::{Error, Runner};

impl Runner {
    /// Executes an attempt on behalf of the wanted failure's check.
    pub(super) fn track(
        &mut self,
        wanted: &Wanted<'_>,
        attempt: Attempt,
    ) -> Result<(Tracker, Ending), Error> {
        let mut tracker = Tracker::of(&wanted.stored.failure.check);
        let logged = Attempt { log: Some(Filter::default()), ..attempt };
        let ending = self.execute(On::First, &logged, &mut |entry| tracker.push(&entry))?;
        Ok((tracker, ending))
    }

    /// The values of the parameters that `run` does not set.
    pub(crate) fn defaults(&self, run: &Run) -> Result<BTreeMap<String, String>, Error> {
        let declared = self.scenario(&run.scenario)?.parameters.iter();
        let unset = declared.filter(|it| !run.parameters.contains_key(&it.name));
        Ok(unset.map(|it| (it.name.clone(), it.default.clone())).collect())
    }

    /// Why the stored schedule, which no longer has its failure, is not the test that failed or one that was accepted.
    /// With `fresh` runs the question is whether the failure is fixed, and that needs evidence.
    pub(super) fn doubt_about_exposure(
        &mut self,
        wanted: &Wanted<'_>,
        fresh: Option<&RuledOut>,
    ) -> Result<Option<Staleness>, Error> {
        let (fresh, check) = (fresh.filter(|it| it.runs > 0), &wanted.stored.failure.check);
        let ending = crate::runner::decided(self.track(wanted, wanted.whole())?.1)?;
        let count = ending.coverage.exercised.get(check).copied();
        let is_reached = fresh.map_or(count.is_some(), |it| it.reaches_check || count > Some(0));
        let own = wanted.artifact.exposure.clone().unwrap_or_default();
        let mut doubt = None;
        for old in [&own].into_iter().chain(wanted.artifact.acceptance.as_ref().map(|it| &it.exposure)) {
            let departure = match ending.script.as_ref().zip(old.script.as_ref()) {
                Some((is, was)) => match is.cut_for(was) {
                    None => is.departure_from(was),
                    calls_noted => {
                        let (_, cut) = self.track(wanted, Attempt { calls_noted, ..wanted.whole() })?;
                        crate::runner::decided(cut)?.script.unwrap_or_default().departure_from(was)
                    }
                },
                None => fresh.map(|_| "an earlier release does not record what its scenario does".into()),
            };
            let unchecked =
                (old.is_counted && !is_reached).then(|| format!("`{check}` is no longer checked"));
            doubt = match (unchecked.or(departure), ending.conclusion.failure()) {
                (None, _) => match self.former_defaults(wanted, old)? {
                    None if fresh.is_some() && self.has_same_conduct(wanted, old)? => {
                        Some(Staleness::Weakened(format!(
                            "the nodes do just what they did, so `{check}` itself has changed"
                        )))
                    }
                    why => why.map(Staleness::Weakened),
                },
                (Some(_), Some(other)) if ending.time < wanted.stored.log.time => {
                    Some(Staleness::Hidden(other.signature().to_string()))
                }
                (Some(why), _) => Some(Staleness::Weakened(why)),
            };
            if doubt.is_none() {
                break;
            }
        }
        Ok(doubt)
    }

    /// A clause that says so, if the schedule still has its failure with the defaults that its parameters had.
    fn former_defaults(&mut self, wanted: &Wanted<'_>, old: &Exposure) -> Result<Option<String>, Error> {
        let (now, mut former) = (self.defaults(wanted.run)?, old.defaults.clone());
        former.retain(|name, was| now.get(name).is_some_and(|is| is != was));
        if former.is_empty() {
            return Ok(None);
        }
        let settings = Vec::from_iter(former.iter().map(|(name, value)| format!("`{name}={value}`")));
        let mut attempt = wanted.whole();
        attempt.run.parameters.extend(former);
        // A value that the scenario now rejects has no failure.
        let ending = self.execute(On::First, &attempt, &mut drop)?;
        let settings = wanted.failure_in(&ending).map(|_| settings.join(" and "));
        Ok(settings.map(|it| format!("it still fails with {it}, which is no longer the default")))
    }
}
