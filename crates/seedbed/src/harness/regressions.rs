//! Trying a scenario's kept regressions. One that fails is red, and so is one that no longer guards anything.

use std::path::Path;

use seedbed_report::shell_word;
use seedbed_runner::{Cores, Error, KeptTrial, Options, Relapse, Staleness};

use super::environment::Environment;
use super::kept::{self, Kept};
use super::red::{Red, warn};
use super::test::Test;

impl Test {
    /// `fails` is the check that they may fail, as the test's seeds should.
    pub(super) fn try_regressions(self, environment: &Environment, fails: Option<&str>) -> Result<(), Red> {
        let Kept { regressions, untried, known } = &environment.kept;
        if !untried.is_empty() {
            return Err(Red(untried.join("\n")));
        }
        let (here, origin) = (&environment.build, &environment.origins[self.scenario]);
        for (file, trace) in regressions.iter().filter(|(_, trace)| trace.run.scenario == self.scenario) {
            let options = Options { cores: Cores::new(environment.jobs), ..Options::from_environment() };
            let trial = KeptTrial { file, known, fails, say: warn };
            let complaint = match options.watch(None, warn, || trial.judge(trace, (here, origin), &options)) {
                Ok(None) => continue,
                Ok(Some(Relapse { trace, build, what })) => {
                    let story = self.tell_with(environment, &build, &trace).unwrap_or_else(|Red(text)| text);
                    format!("The kept regression {}{what}.\n\n{story}", file.display())
                }
                Err(Error::Undecided(why)) => stale(file, &why),
                Err(Error::Input(why)) => {
                    kept::untried(file, &format!("{why}. Let the scenario accept it again"))
                }
                Err(error) => format!("error: the kept regression {}: {error}", file.display()),
            };
            return Err(Red(complaint));
        }
        Ok(())
    }
}

fn stale(file: &Path, why: &Staleness) -> String {
    let file = file.display().to_string();
    format!(
        "error: the kept regression {file} is stale: {why}. It cannot show that its bug is gone. {}\n\
         If you have confirmed the fix in another way, record that:\n  confirm   seedbed keep --confirm {}",
        why.advice(),
        shell_word(&file)
    )
}
