//! Whether a build fails a [kept regression](crate::Regressions). Tests and sweeps ask alike.

use std::collections::BTreeMap;
use std::path::Path;

use seedbed_format::{Artifact, FailureSummary, KnownFailures, Trace, Which};

use crate::error::Error;
use crate::fix::{Adapted, Presence, Staleness};
use crate::replay::only_failures;
use crate::runner::Runner;

/// The terms on which a kept regression is tried.
#[derive(Clone, Copy, Debug)]
pub struct KeptTrial<'a> {
    /// Where it is kept.
    pub file: &'a Path,
    /// The failures that it may have.
    pub known: &'a KnownFailures,
    /// A check that it may fail, as its test's seeds should.
    pub fails: Option<&'a str>,
    /// Is told of each known failure.
    pub say: fn(&str),
}

/// How a kept regression has failed.
#[derive(Debug)]
pub struct Relapse {
    /// The failure.
    pub trace: Trace,
    /// The end of a sentence that begins with the regression's name.
    pub what: &'static str,
}

impl KeptTrial<'_> {
    /// Tries the regression `kept` on the build of `runner`.
    ///
    /// # Errors
    /// [`Error::Undecided`], if it is stale.
    pub fn find_relapse(&self, runner: &mut Runner, kept: &Trace) -> Result<Option<Relapse>, Error> {
        let artifact = kept.artifact().ok_or_else(|| only_failures(kept, "a schedule to try"))?;
        // A like failure that is listed by now is another bug.
        let (mut kept, listed) = (kept.clone(), self.known.symptoms_for(&kept.run.scenario));
        let may_be_excused = self.fails.is_some() || !listed.is_empty();
        kept.known.0.extend(listed.0.into_iter().filter(|it| it.group != artifact.group()));
        let kept = &kept;
        let (again, is_back) = match runner.adapt(kept, Which::Shrunk, &BTreeMap::new())? {
            Adapted::Pass(..) => return Ok(None),
            // Most edits give events other ids. Fresh runs guard the fix all the same.
            Adapted::Stale(_, Staleness::Unmatched(_, Some(_))) if runner.has_conversation(kept)? => {
                return Ok(None);
            }
            Adapted::Stale(_, why) => return Err(Error::Undecided(why)),
            Adapted::Fail(_, again) => (again, " is back"),
            Adapted::FailNearby(_, again) => (again, ", under another schedule, is back"),
        };
        let relapse = |what| Ok(Some(Relapse { trace: Trace::clone(&again), what }));
        let is_own =
            |trace: &Trace| trace.artifact().is_some_and(|it| it.shrunk.fails_like(&artifact.shrunk));
        let excuses = |failed| self.excuses(&kept.run.scenario, failed);
        let look = |runner: &mut Runner| runner.look_for(&mut kept.clone(), &BTreeMap::new(), |_| Ok(()));
        let is_kept_excused = is_own(&again) && excuses(artifact);
        match again.artifact() {
            // Its schedule is not shrunk, so the kept one says better which fault it needs.
            Some(failed) if is_own(&again) && (is_kept_excused || excuses(failed)) => {
                // The search does not take the listed failures at other sites for the kept one.
                if !is_kept_excused && look(runner)? == Presence::Found {
                    return relapse(is_back);
                }
                let mut others = runner.failures_under(kept)?;
                others.retain(|other| !is_own(other));
                return Ok(self.first_new(others));
            }
            Some(failed)
                if is_own(&again)
                    && (failed.shrunk.failure.signature().site())
                        .zip(artifact.shrunk.failure.signature().site())
                        .is_some_and(|(site, own)| site != own) =>
            {
                return relapse(
                    " fails at another site, and seedbed cannot tell whether that is its own bug",
                );
            }
            // In other words it may be a known bug that does not need that fault.
            Some(failed)
                if is_own(&again)
                    && (!may_be_excused || failed.shrunk.wording() == artifact.shrunk.wording()) =>
            {
                return relapse(is_back);
            }
            Some(_) if may_be_excused => {}
            _ => return Ok(self.first_new(vec![Trace::clone(&again)])),
        }
        // An excused failure is no evidence that the kept one is gone.
        let presence = look(runner);
        if matches!(presence, Ok(Presence::Found)) {
            return relapse(is_back);
        }
        if let new @ Some(_) = self.first_new(runner.failures_under(kept)?) {
            return Ok(new);
        }
        presence?;
        let is_silent = Staleness::Weakened("a kind of datagram that it needs is no longer sent".into());
        runner.has_conversation(kept)?.then_some(None).ok_or(Error::Undecided(is_silent))
    }

    /// The first of some other failures that is neither expected nor known.
    fn first_new(&self, others: Vec<Trace>) -> Option<Relapse> {
        let is_new =
            |other: &Trace| !other.artifact().is_some_and(|it| self.excuses(&other.run.scenario, it));
        others.into_iter().find(is_new).map(|trace| Relapse { trace, what: " fails in another way" })
    }

    /// Whether a failure is expected or known.
    fn excuses(&self, scenario: &str, artifact: &Artifact) -> bool {
        let failure = &FailureSummary::from(artifact);
        if self.fails.is_some_and(|check| failure.check == check) {
            return true;
        }
        let (entry, name) = (self.known.excuse_for(scenario, failure), self.file.display());
        let tell = |group, reason| {
            (self.say)(&format!("KNOWN {group} is in the kept regression {name} too: {reason}"))
        };
        entry.inspect(|it| tell(it.group, &it.reason)).is_some()
    }
}
