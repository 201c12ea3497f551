//! Trying a scenario's kept regressions. One that fails is red, and so is one that no longer guards anything.

use std::collections::BTreeMap;
use std::path::Path;

use seedbed_format::{Artifact, FailureSummary, Recipe, Trace, Which};
use seedbed_report::shell_word;
use seedbed_runner::{Adapted, Build, Cores, Error, Options, Presence, Runner, Staleness, Target};

use super::environment::Environment;
use super::kept::{self, Kept};
use super::red::{Red, warn};
use super::test::Test;

/// One kept regression, and the test that tries it.
struct Regression<'a> {
    test: Test,
    environment: &'a Environment,
    /// The check that it may fail, as the test's seeds should.
    fails: Option<&'a str>,
    file: &'a Path,
    trace: &'a Trace,
    artifact: &'a Artifact,
}

impl Test {
    pub(super) fn try_regressions(self, environment: &Environment, fails: Option<&str>) -> Result<(), Red> {
        let Kept { regressions, untried, .. } = &environment.kept;
        if !untried.is_empty() {
            return Err(Red(untried.join("\n")));
        }
        for (file, trace) in regressions.iter().filter(|(_, trace)| trace.run.scenario == self.scenario) {
            let artifact = trace.artifact().ok_or_else(|| Red(kept::untried(file, "it holds no failure")))?;
            // A like failure that is listed by now is another bug.
            let mut trace = trace.clone();
            let listed = environment.kept.known.symptoms_for(self.scenario);
            trace.known.0.extend(listed.0.into_iter().filter(|it| it.group != artifact.group()));
            let trace = &trace;
            let regression = Regression { test: self, environment, fails, file, trace, artifact };
            match regression.find_fault() {
                Ok(None) => {}
                Ok(Some(red)) => return Err(red),
                Err(Error::Undecided(why)) => return Err(regression.stale(&why)),
                Err(Error::Input(why)) => {
                    return Err(Red(kept::untried(
                        file,
                        &format!("{why}. Let the scenario accept it again"),
                    )));
                }
                Err(error) => {
                    return Err(Red(format!("error: the kept regression {}: {error}", file.display())));
                }
            }
        }
        Ok(())
    }
}

impl Regression<'_> {
    /// Why it turns its test red, if it does. Only a build of its own kind can show that its bug is gone.
    fn find_fault(&self) -> Result<Option<Red>, Error> {
        let (here, origin) = (self.build()?, &self.environment.origins[self.test.scenario]);
        let found = self.find_fault_in(&here);
        let may_be_mended_by_own = match &found {
            // Other features can give the nodes another conversation, in which the schedule never meant anything.
            Ok(None) | Err(Error::Input(_)) => true,
            Err(Error::Undecided(why)) => !why.shows_bug(),
            Ok(Some(_)) | Err(_) => false,
        };
        let is_other = || here.departure_from(self.trace, origin).is_some();
        let Some(own) = self.trace.recipe.as_ref().filter(|_| may_be_mended_by_own && is_other()) else {
            return found;
        };
        if here.recipe(origin).as_ref() == Some(own) {
            return found;
        }
        match Target::from(origin.clone()).holding(self.test.scenario).compile_as(own) {
            Ok(own) if own.digest() == here.digest() && found.is_ok() => found,
            Ok(own) => self.find_fault_in(&own),
            Err(error) => Err(Error::Undecided(Staleness::OtherBuild(format!(
                "it needs the features and the profile of its own build, which cannot be compiled here ({error})"
            )))),
        }
    }

    fn find_fault_in(&self, build: &Build) -> Result<Option<Red>, Error> {
        let options = Options { cores: Cores::new(self.environment.jobs), ..Options::from_environment() };
        options.watch(None, warn, || self.find_fault_with(build, Runner::start(build, options.clone())?))
    }

    fn find_fault_with(&self, build: &Build, mut runner: Runner) -> Result<Option<Red>, Error> {
        let (again, place) = match runner.adapt(self.trace, Which::Shrunk, &BTreeMap::new())? {
            Adapted::Pass(..) => return Ok(None),
            // Most edits give events other ids. Fresh runs guard the fix all the same.
            Adapted::Stale(_, Staleness::Unmatched(_, Some(_))) if runner.has_conversation(self.trace)? => {
                return Ok(None);
            }
            Adapted::Stale(_, why) => return Err(Error::Undecided(why)),
            Adapted::Fail(_, again) => (again, ""),
            Adapted::FailNearby(_, again) => (again, ", under another schedule,"),
        };
        let is_own =
            |trace: &Trace| trace.artifact().is_some_and(|it| it.shrunk.fails_like(&self.artifact.shrunk));
        let may_be_excused =
            self.fails.is_some() || !self.environment.kept.known.of_scenario(self.test.scenario).0.is_empty();
        let is_back = || Ok(Some(self.red(build, &again, &format!("{place} is back"))));
        let is_kept_excused = is_own(&again) && self.excuses(self.artifact);
        match again.artifact() {
            // Its schedule is not shrunk, so the kept one says better which fault it needs.
            Some(failed) if is_own(&again) && (is_kept_excused || self.excuses(failed)) => {
                if !is_kept_excused && self.is_found_beside_known(&mut runner)? {
                    return is_back();
                }
                let mut others = runner.failures_under(self.trace)?;
                others.retain(|other| !is_own(other));
                return Ok(self.first_new(build, &others));
            }
            Some(failed)
                if is_own(&again)
                    && (failed.shrunk.failure.signature().site())
                        .zip(self.artifact.shrunk.failure.signature().site())
                        .is_some_and(|(site, own)| site != own) =>
            {
                let what = " fails at another site, and seedbed cannot tell whether that is its own bug";
                return Ok(Some(self.red(build, &again, what)));
            }
            // In other words it may be a known bug that does not need that fault.
            Some(failed)
                if is_own(&again)
                    && (!may_be_excused || failed.shrunk.wording() == self.artifact.shrunk.wording()) =>
            {
                return is_back();
            }
            Some(_) if may_be_excused => {}
            _ => return Ok(self.first_new(build, &[*again])),
        }
        // An excused failure is no evidence that the kept one is gone.
        let presence = runner.look_for(&mut self.trace.clone(), &BTreeMap::new(), |_| Ok(()));
        if matches!(presence, Ok(Presence::Found)) {
            return is_back();
        }
        if let red @ Some(_) = self.first_new(build, &runner.failures_under(self.trace)?) {
            return Ok(red);
        }
        presence?;
        let is_silent = Staleness::Weakened("a kind of datagram that it needs is no longer sent".into());
        runner.has_conversation(self.trace)?.then_some(None).ok_or(Error::Undecided(is_silent))
    }

    /// Whether the kept failure is found once the listed ones at other sites are not taken for it.
    fn is_found_beside_known(&self, runner: &mut Runner) -> Result<bool, Error> {
        Ok(runner.look_for(&mut self.trace.clone(), &BTreeMap::new(), |_| Ok(()))? == Presence::Found)
    }

    /// The first of some other failures that is neither expected nor known.
    fn first_new(&self, build: &Build, others: &[Trace]) -> Option<Red> {
        let new = others.iter().find(|other| !other.artifact().is_some_and(|failed| self.excuses(failed)));
        new.map(|other| self.red(build, other, " fails in another way"))
    }

    /// This executable, unless the schedule preempts a thread between basic blocks. Only seedbed's own builds have those points.
    fn build(&self) -> Result<Build, Error> {
        let origin = &self.environment.origins[self.test.scenario];
        if !self.artifact.needs_blocks() || origin.features.is_some() {
            return Ok(self.environment.build.clone());
        }
        let recipe = Recipe { profile: None, ..self.trace.recipe.clone().unwrap_or_default() };
        Target::from(origin.clone()).holding(self.test.scenario).compile_as(&recipe)
    }

    /// Whether a failure is expected or known.
    fn excuses(&self, artifact: &Artifact) -> bool {
        let failure = &FailureSummary::from(artifact);
        if self.fails.is_some_and(|check| failure.check == check) {
            return true;
        }
        let entry = self.environment.kept.known.entry_for(self.test.scenario, failure);
        let name = self.file.display();
        entry
            .inspect(|it| {
                warn(&format!("KNOWN {} is in the kept regression {name} too: {}", it.group, it.reason))
            })
            .is_some()
    }

    fn red(&self, build: &Build, trace: &Trace, what: &str) -> Red {
        let story = self.test.tell_with(self.environment, build, trace);
        let story = story.unwrap_or_else(|Red(text)| text);
        Red(format!("The kept regression {}{what}.\n\n{story}", self.file.display()))
    }

    fn stale(&self, why: &Staleness) -> Red {
        let file = self.file.display().to_string();
        Red(format!(
            "error: the kept regression {file} is stale: {why}. It cannot show that its bug is gone. {}\n\
             If you have confirmed the fix in another way, record that:\n  confirm   seedbed keep --confirm {}",
            why.advice(),
            shell_word(&file)
        ))
    }
}
