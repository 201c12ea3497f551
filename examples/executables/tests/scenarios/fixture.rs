//! Starts this executable as a build, and runs its scenarios.

use std::sync::LazyLock;

use seedbed_format::log::{Filter, What};
use seedbed_format::{Attempt, Choices, Ending, Run, Strategy};
use seedbed_runner::{Build, Error, Options, Runner};

pub fn runner() -> Runner {
    runner_with(|_| {})
}

pub fn runner_with(change: impl FnOnce(&mut Options)) -> Runner {
    static BUILD: LazyLock<Build> = LazyLock::new(|| Build::open(&std::env::current_exe().unwrap()).unwrap());
    let mut options = Options::default();
    change(&mut options);
    Runner::start(&BUILD, options).unwrap()
}

pub fn run(scenario: &str, parameters: &[(&str, &str)]) -> Run {
    let parameters = parameters.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    Run { scenario: scenario.into(), parameters, strategy: Strategy::default(), seed: 1 }
}

pub fn lines(image: &str, lines: &str) -> Run {
    run("lines", &[("image", image), ("lines", lines)])
}

/// The ending, and each line that the nodes printed.
pub fn attempt(runner: &mut Runner, run: &Run) -> Result<(Ending, Vec<String>), Error> {
    let attempt = Attempt { log: Some(Filter::default()), ..Attempt::new(run.clone(), Choices::Strategy) };
    let mut printed = Vec::new();
    let ending = runner.attempt(&attempt, |entry| {
        if let What::Event(text) = entry.what {
            printed.push(text[1..text.len() - 1].replace("\\\"", "\""));
        }
    })?;
    Ok((ending, printed))
}
