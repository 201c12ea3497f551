//! The package's kept regressions, sorted into those that this build tries and those that nothing would, and its
//! known failures.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::path::{Path, PathBuf};

use seedbed_format::{KnownFailures, Recipe, Trace};
use seedbed_runner::{Build, Error, Options, Package, Regressions, Runner, Target, recipe_of_this_test};

use super::red::warn;

#[derive(Default)]
pub(super) struct Kept {
    /// Those of this build's scenarios.
    pub regressions: Vec<(PathBuf, Trace)>,
    /// A complaint about each file that no test tries.
    pub untried: Vec<String>,
    /// Every entry names its scenario.
    pub known: KnownFailures,
    /// Whether each of the other targets that has files has no scenario, or why it cannot be compiled.
    is_bare: BTreeMap<String, Result<bool, String>>,
}

impl Kept {
    /// It is an error if the package cannot be found, unless the user says that it `has_none`.
    pub fn read(runner: &Runner, compiled_in: Option<&str>, has_none: bool) -> Result<Self, Error> {
        let directory = match package_directory(compiled_in) {
            Some(directory) => directory,
            None if has_none => return Ok(Self::default()),
            None => {
                return Err(Error::Input(format!(
                    "the package's directory is not here, so its kept regressions cannot be tried. Start the tests \
                     in it, or name it in CARGO_MANIFEST_DIR. If it has none, set {REGRESSIONS}=none"
                )));
            }
        };
        let ours: BTreeSet<_> = runner.scenarios().iter().map(|scenario| &scenario.origin.target).collect();
        let mut kept = Self::default();
        let origin =
            &runner.scenarios().first().map(|any| Target::from(any.origin.clone())).unwrap_or_default();
        for target in &ours {
            let regressions = Regressions::of(&directory, target);
            for (file, trace) in regressions.load()? {
                kept.add_own(runner, origin, file, trace);
            }
            kept.add_known(runner, &regressions)?;
        }
        kept.check_others(&directory, &ours, origin, Some(runner))?;
        Ok(kept)
    }

    /// The complaints of a test whose target has no scenario. Only cargo can tell it about the others, so it has none
    /// unless cargo has started it.
    pub fn orphans() -> Result<Vec<String>, Error> {
        let mut kept = Self::default();
        if let (Some(directory), Some(_)) = (package_directory(None), env::var_os("CARGO")) {
            let origin =
                Target { package: env::var("CARGO_PKG_NAME").ok(), debug: true, ..Target::default() };
            kept.check_others(&directory, &BTreeSet::new(), &origin, None)?;
        }
        Ok(kept.untried)
    }

    /// Checks the files of all targets but `ours`. `origin` says how the running test was compiled.
    fn check_others(
        &mut self,
        directory: &Path,
        ours: &BTreeSet<&String>,
        origin: &Target,
        runner: Option<&Runner>,
    ) -> Result<(), Error> {
        let mut foreign = Vec::new();
        for (file, target) in Regressions::all(directory)? {
            match target {
                Some(target) if ours.contains(&target) => {}
                Some(target) => foreign.push((file, target)),
                None => self.complain(&file, "it is in no test target's directory. Move it into one"),
            }
        }
        // Cargo is asked for the other targets only if they have files.
        let Some((file, target)) = foreign.first() else { return Ok(()) };
        match Package::find(origin.package.as_deref()) {
            Ok(package) => foreign.iter().for_each(|(file, target)| self.check_foreign(runner, origin, &package, file, target)),
            Err(error) => self.complain(file, &format!(
                "only cargo can tell whether the test target `{target}` tries it ({error}). Where there is no cargo, give each \
                 executable only its own target's directory"
            )),
        }
        Ok(())
    }

    fn add_own(&mut self, runner: &Runner, origin: &Target, file: PathBuf, trace: Trace) {
        let name = &trace.run.scenario;
        if runner.scenario(name).is_ok() {
            self.regressions.push((file, trace));
        } else if !is_left_to_own_features(origin, &file, &trace) {
            let why = format!(
                "there is no scenario `{name}`. If it was renamed, add `name = \"{name}\"` to its attribute; if it \
                 is now in another test target, move the file to that target's directory"
            );
            self.complain(&file, &why);
        }
    }

    /// Tests may be separate processes, so only the test that an entry names can tell that it matched nothing.
    fn add_known(&mut self, runner: &Runner, regressions: &Regressions) -> Result<(), Error> {
        for entry in regressions.known()?.0 {
            let place =
                format!("the known failure {} in {}", entry.group, regressions.known_path().display());
            let Some(scenario) = &entry.scenario else {
                return Err(Error::Input(format!(
                    "{place} names no test; add a line like `scenario = \"network\"`"
                )));
            };
            match runner.scenario(scenario) {
                Ok(_) => self.known.0.push(entry),
                Err(error) => warn(&format!("warning: {place} matches nothing: {error}")),
            }
        }
        Ok(())
    }

    fn check_foreign(
        &mut self,
        runner: Option<&Runner>,
        origin: &Target,
        package: &Package,
        file: &Path,
        target: &str,
    ) {
        if !package.has_crate(target) {
            let why =
                format!("there is no test target `{target}`. If it was renamed, rename its directory too");
            self.complain(file, &why);
            return;
        }
        if package.skips_tests_of(target) {
            self.complain(file, &Package::why_skipped(target));
            return;
        }
        let trace = match Trace::read(file) {
            Ok(trace) => trace,
            Err(error) => return self.complain(file, &error.to_string()),
        };
        let (run, own) = (&trace.run, &Target { test: Some(target.into()), ..origin.clone() });
        let ask = || package.is_without_scenarios(target).map_err(|error| error.to_string());
        let is_bare = match self.is_bare.entry(target.into()).or_insert_with(ask).clone() {
            Ok(true) | Err(_) if is_left_to_own_features(own, file, &trace) => return,
            Ok(is_bare) => is_bare,
            Err(error) => {
                let why = format!(
                    "these tests leave out the target `{target}` ({error}). Give them the features that it needs"
                );
                return self.complain(file, &why);
            }
        };
        // A target that has lost its last scenario has no test left to complain.
        if is_bare {
            let why = format!(
                "the test target `{target}` has no scenario. If `{}` has moved, move the file to its target's directory",
                run.scenario
            );
            self.complain(file, &why);
        } else if runner.is_some_and(|runner| runner.scenario(&run.scenario).is_ok()) {
            warn(&format!(
                "warning: the kept regression {} is left to the test target `{target}`. If `{}` has moved here, \
                 move the file too.",
                file.display(),
                run.scenario
            ));
        }
    }

    fn complain(&mut self, file: &Path, why: &str) {
        self.untried.push(untried(file, why));
    }
}

/// Whether the failure's scenario exists in this target with its own features. It is then left to the tests
/// that have them, as the scenario is.
fn is_left_to_own_features(target: &Target, file: &Path, trace: &Trace) -> bool {
    let own = build_with_own_features(trace, target);
    let runner = own.and_then(|own| Runner::start(&own, Options::default()).ok());
    let exists = runner.is_some_and(|runner| runner.scenario(&trace.run.scenario).is_ok());
    if exists {
        warn(&format!(
            "note: the kept regression {} is left to tests whose features give them its scenario",
            file.display()
        ));
    }
    exists
}

/// Where the package is. Cargo and nextest say so. An executable that is started by itself looks where it was compiled,
/// and then, if it has been moved to another machine, in the current directory.
fn package_directory(compiled_in: Option<&str>) -> Option<PathBuf> {
    let named = env::var_os("CARGO_MANIFEST_DIR").map(PathBuf::from).or(compiled_in.map(PathBuf::from));
    let here = || Regressions::exist_in(Path::new("")).then(PathBuf::new);
    named.filter(|directory| directory.is_dir()).or_else(here)
}

/// The complaint about a file that no test tries.
pub(super) fn untried(file: &Path, why: &str) -> String {
    format!(
        "error: the kept regression {} is not tried, because {why}. Otherwise keep a fresh failure, and delete it.",
        file.display()
    )
}

// A test that cannot find its package is red, since it cannot know whether that has kept regressions. Set this to `none`
// for an executable that has been moved away from a package without any. See `journal/bugs/TB7-regressions-skipped.md`.
pub(super) const REGRESSIONS: &str = "SEEDBED_REGRESSIONS";

/// The present code with the features of the failure's build, if those are others than this executable's and compile.
fn build_with_own_features(trace: &Trace, target: &Target) -> Option<Build> {
    // At a workspace's root, cargo chooses packages without a flag.
    let choices = |recipe: &Recipe| (recipe.features.clone(), recipe.packages.clone().unwrap_or_default());
    let ours = recipe_of_this_test().as_ref().map(choices);
    let own = trace.recipe.as_ref().filter(|own| Some(choices(own)) != ours)?;
    target.clone().holding(&trace.run.scenario).compile_as(own).ok()
}
