//! Where each of a package's [kept regressions](crate::Regressions) stands. Tests and suites ask alike.
//!
//! Every file is accounted for: a build tries it, another test target does, or it guards nothing and is a fault.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use seedbed_format::{Recipe, Trace};

use crate::cargo::{Package, Target, recipe_of_this_test};
use crate::error::Error;
use crate::options::Options;
use crate::regressions::Regressions;
use crate::runner::Runner;

/// Who wants to know.
#[derive(Clone, Copy)]
pub enum Asker<'a> {
    /// A test, whose executable this has started.
    Test(&'a Runner),
    /// A test of a target that has no scenario, compiled like this.
    Guard(&'a Target),
    /// A suite, whose build this has started.
    Suite(&'a Runner),
}

/// The files that are kept in a package, apart from those that another test target tries.
#[derive(Debug, Default)]
pub struct Kept {
    /// Those of the asker's scenarios.
    pub own: Vec<(PathBuf, Trace)>,
    /// Those whose scenario the asker's target has only with the failure's own features.
    pub of_other_features: Vec<(PathBuf, Trace)>,
    /// Those that nothing tries, each with a clause that says why.
    pub untried: Vec<(PathBuf, String)>,
    /// Lines about the others, for people.
    pub remarks: Vec<String>,
}

impl Kept {
    /// Sorts the files of the package in `directory`. One of the asker's own that cannot be read is an error.
    pub fn survey(directory: &Path, asker: Asker<'_>) -> Result<Self, Error> {
        let (runner, origin, recipe) = match asker {
            Asker::Guard(origin) => (None, origin.clone(), recipe_of_this_test()),
            Asker::Test(runner) | Asker::Suite(runner) => {
                let origin = runner.scenarios().first().map(|any| &any.origin);
                let recipe = origin.and_then(|it| runner.build.recipe(it));
                (Some(runner), origin.cloned().map(Target::from).unwrap_or_default(), recipe)
            }
        };
        let ours =
            BTreeSet::from_iter(runner.iter().flat_map(|it| it.scenarios()).map(|it| &it.origin.target));
        let is_of_suite = matches!(asker, Asker::Suite(_));
        let mut survey =
            Survey { runner, origin, recipe, is_of_suite, package: None, is_bare: BTreeMap::new() };
        let mut kept = Self::default();
        for (file, target) in Regressions::all(directory)? {
            let place = match target {
                Some(target) if ours.contains(&target) => survey.place_own(&target, Trace::read(&file)?),
                Some(target) => survey.place_foreign(&file, &target),
                None => Err("it is in no test target's directory. Move it into one".into()),
            };
            match place {
                Ok(Place::Own(trace)) => kept.own.push((file, trace)),
                Ok(Place::OtherFeatures(trace)) => kept.of_other_features.push((file, trace)),
                Ok(Place::OtherTarget(remark)) => kept.remarks.extend(remark),
                Err(why) => kept.untried.push((file, why)),
            }
        }
        Ok(kept)
    }
}

/// Who tries a file.
enum Place {
    Own(Trace),
    OtherFeatures(Trace),
    OtherTarget(Option<String>),
}

struct Survey<'a> {
    runner: Option<&'a Runner>,
    /// How the asker was compiled.
    origin: Target,
    recipe: Option<Recipe>,
    is_of_suite: bool,
    /// Cargo is asked only if another target has files.
    package: Option<Result<Package, String>>,
    /// Whether each of those targets has no scenario, or why it cannot be compiled.
    is_bare: BTreeMap<String, Result<bool, String>>,
}

impl Survey<'_> {
    fn place_own(&self, target: &str, trace: Trace) -> Result<Place, String> {
        let name = &trace.run.scenario;
        if trace.artifact().is_none() {
            Err("it holds no failure".into())
        } else if self.has_scenario(name) {
            Ok(Place::Own(trace))
        } else if self.has_scenario_with_own_features(target, &trace) {
            Ok(Place::OtherFeatures(trace))
        } else {
            Err(format!(
                "there is no scenario `{name}`. If it was renamed, add `name = \"{name}\"` to its attribute; if it \
                 is now in another test target, move the file to that target's directory"
            ))
        }
    }

    fn place_foreign(&mut self, file: &Path, target: &str) -> Result<Place, String> {
        let find = || Package::find(self.origin.package.as_deref()).map_err(|error| error.to_string());
        let package = self.package.get_or_insert_with(find).clone().map_err(|error| {
            format!(
                "only cargo can tell whether the test target `{target}` tries it ({error}). Where there is no cargo, give each \
                 executable only its own target's directory"
            )
        })?;
        if !package.has_crate(target) {
            return Err(format!(
                "there is no test target `{target}`. If it was renamed, rename its directory too"
            ));
        }
        if package.skips_tests_of(target) {
            return Err(Package::why_skipped(target));
        }
        let trace = Trace::read(file).map_err(|error| error.to_string())?;
        let (name, may_have_moved) = (&trace.run.scenario, self.has_scenario(&trace.run.scenario));
        if self.is_of_suite {
            // No test of that target runs beside a suite, to complain of a scenario that has moved here.
            let recipe = Recipe { profile: None, ..trace.recipe.clone().unwrap_or_default() };
            return match !may_have_moved || self.compiles_with_scenario(target, &recipe, name) {
                true => Ok(Place::OtherTarget(None)),
                false => Err(format!(
                    "the test target `{target}` has no scenario `{name}`. If it has moved here, move the file too"
                )),
            };
        }
        let ask = || package.is_without_scenarios(target).map_err(|error| error.to_string());
        let file = file.display();
        match self.is_bare.entry(target.into()).or_insert_with(ask).clone() {
            Ok(true) | Err(_) if self.has_scenario_with_own_features(target, &trace) => {
                Ok(Place::OtherFeatures(trace))
            }
            Err(error) => {
                Err(format!("these tests leave out the target `{target}` ({error}). Give them the features that it needs"))
            }
            // A target that has lost its last scenario has no test left to complain.
            Ok(true) => Err(format!(
                "the test target `{target}` has no scenario. If `{name}` has moved, move the file to its target's directory"
            )),
            Ok(false) => Ok(Place::OtherTarget(may_have_moved.then(|| {
                format!(
                    "warning: the kept regression {file} is left to the test target `{target}`. If `{name}` has moved here, \
                     move the file too."
                )
            }))),
        }
    }

    fn has_scenario(&self, name: &str) -> bool {
        self.runner.is_some_and(|runner| runner.scenario(name).is_ok())
    }

    /// Whether a failure's features are others than the asker's, and give `target` its scenario.
    fn has_scenario_with_own_features(&self, target: &str, trace: &Trace) -> bool {
        // At a workspace's root, cargo chooses packages without a flag.
        let choices =
            |recipe: &Recipe| (recipe.features.clone(), recipe.packages.clone().unwrap_or_default());
        let own = trace.recipe.as_ref().filter(|own| Some(choices(own)) != self.recipe.as_ref().map(choices));
        own.is_some_and(|own| self.compiles_with_scenario(target, own, &trace.run.scenario))
    }

    fn compiles_with_scenario(&self, target: &str, recipe: &Recipe, scenario: &str) -> bool {
        let build =
            Target { test: Some(target.into()), ..self.origin.clone() }.holding(scenario).compile_as(recipe);
        let runner = build.and_then(|build| Runner::start(&build, Options::default()));
        runner.is_ok_and(|runner| runner.scenario(scenario).is_ok())
    }
}
