//! The package's kept regressions and known failures, as its tests find them.

use std::collections::BTreeSet;
use std::env;
use std::path::{Path, PathBuf};

use seedbed_format::{KnownFailures, Trace};
use seedbed_runner::{Asker, Error, Regressions, Runner, Target};

use super::red::warn;

#[derive(Default)]
pub(super) struct Kept {
    /// Those of this build's scenarios.
    pub regressions: Vec<(PathBuf, Trace)>,
    /// A complaint about each file that no test tries.
    pub untried: Vec<String>,
    /// Every entry names its scenario.
    pub known: KnownFailures,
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
        let mut kept = Self::of(&directory, Asker::Test(runner))?;
        for target in BTreeSet::from_iter(runner.scenarios().iter().map(|scenario| &scenario.origin.target)) {
            kept.add_known(runner, &Regressions::of(&directory, target))?;
        }
        Ok(kept)
    }

    /// The complaints of a test whose target has no scenario. Only cargo can tell it about the others, so it has none
    /// unless cargo has started it.
    pub fn orphans() -> Result<Vec<String>, Error> {
        let (Some(directory), Some(_)) = (package_directory(None), env::var_os("CARGO")) else {
            return Ok(Vec::new());
        };
        let origin = Target { package: env::var("CARGO_PKG_NAME").ok(), debug: true, ..Target::default() };
        Ok(Self::of(&directory, Asker::Guard(&origin))?.untried)
    }

    fn of(directory: &Path, asker: Asker<'_>) -> Result<Self, Error> {
        let kept = seedbed_runner::Kept::survey(directory, asker)?;
        kept.remarks.iter().for_each(|remark| warn(remark));
        // So are their scenarios.
        for (file, _) in kept.of_other_features {
            warn(&format!(
                "note: the kept regression {} is left to tests whose features give them its scenario",
                file.display()
            ));
        }
        let untried = kept.untried.iter().map(|(file, why)| untried(file, why)).collect();
        Ok(Self { regressions: kept.own, untried, known: KnownFailures::default() })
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
