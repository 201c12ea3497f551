//! Whether a build fails a [kept regression](crate::Regressions). Tests and sweeps ask alike.

use std::collections::BTreeMap;
use std::path::Path;

use seedbed_format::protocol::BuildOrigin;
use seedbed_format::{Artifact, FailureSummary, KnownFailures, Recipe, Trace, Which};

use crate::build::Build;
use crate::cargo::Target;
use crate::error::Error;
use crate::fix::{Adapted, Presence, Staleness};
use crate::options::Options;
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
    /// The build that has it.
    pub build: Build,
    /// The end of a sentence that begins with the regression's name.
    pub what: &'static str,
}

impl KeptTrial<'_> {
    /// Tries the regression `kept` on a build, whose `origin` is that of the regression's test target. Only a build of its own
    /// kind can show that its bug is gone, so unless it fails here, that is compiled and tried too.
    ///
    /// # Errors
    /// [`Error::Undecided`], if it is stale.
    pub fn judge(
        &self,
        kept: &Trace,
        (here, origin): (&Build, &BuildOrigin),
        options: &Options,
    ) -> Result<Option<Relapse>, Error> {
        let compile =
            |recipe: &Recipe| Target::from(origin.clone()).holding(&kept.run.scenario).compile_as(recipe);
        let try_on = |build: &Build| self.find_relapse(&mut Runner::start(build, options.clone())?, kept);
        // Only seedbed's own builds can preempt a thread between basic blocks.
        let lacks_blocks = kept.artifact().is_some_and(Artifact::needs_blocks) && origin.features.is_none();
        let optimised = Recipe { profile: None, ..kept.recipe.clone().unwrap_or_default() };
        let here = &if lacks_blocks { compile(&optimised)? } else { here.clone() };
        let found = try_on(here);
        let may_be_mended_by_own = match &found {
            // Other features can give the nodes another conversation, in which the schedule never meant anything.
            Ok(None) | Err(Error::Input(_) | Error::NoScenario(_)) => true,
            Err(Error::Undecided(why)) => !why.shows_bug(),
            Ok(Some(_)) | Err(_) => false,
        };
        let is_other = |own: &&Recipe| {
            here.departure_from(kept, origin).is_some() && here.recipe(origin).as_ref() != Some(own)
        };
        let Some(own) = kept.recipe.as_ref().filter(|own| may_be_mended_by_own && is_other(own)) else {
            return found;
        };
        match &compile(own) {
            Ok(own) if own.digest() == here.digest() && found.is_ok() => found,
            Ok(own) => try_on(own),
            Err(error) => Err(Error::Undecided(Staleness::OtherBuild(format!(
                "it needs the features and the profile of its own build, which cannot be compiled here ({error})"
            )))),
        }
    }

    fn find_relapse(&self, runner: &mut Runner, kept: &Trace) -> Result<Option<Relapse>, Error> {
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
        let build = &runner.build.clone();
        let relapse = |what| Ok(Some(Relapse { trace: Trace::clone(&again), build: build.clone(), what }));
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
                return Ok(self.first_new(build, others));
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
            _ => return Ok(self.first_new(build, vec![Trace::clone(&again)])),
        }
        // An excused failure is no evidence that the kept one is gone.
        let presence = look(runner);
        if matches!(presence, Ok(Presence::Found)) {
            return relapse(is_back);
        }
        if let new @ Some(_) = self.first_new(build, runner.failures_under(kept)?) {
            return Ok(new);
        }
        presence?;
        let is_silent = Staleness::Weakened("a kind of datagram that it needs is no longer sent".into());
        runner.has_conversation(kept)?.then_some(None).ok_or(Error::Undecided(is_silent))
    }

    /// The first of some other failures that is neither expected nor known.
    fn first_new(&self, build: &Build, others: Vec<Trace>) -> Option<Relapse> {
        let is_new =
            |other: &Trace| !other.artifact().is_some_and(|it| self.excuses(&other.run.scenario, it));
        others.into_iter().find(is_new).map(|trace| Relapse {
            trace,
            build: build.clone(),
            what: " fails in another way",
        })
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
