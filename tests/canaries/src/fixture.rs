//! Starts the running test executable as a build, and runs its scenarios.

use std::ffi::OsString;
use std::sync::LazyLock;

use seedbed_format::log::{Filter, What};
use seedbed_format::{Attempt, Choices, Ending, Run, Strategy};
use seedbed_runner::{Build, Options, Runner};

/// The two ways in which most canaries are tried.
pub const HOSTINGS: [&str; 2] = ["native", "tokio"];

/// A runner with the default options.
pub fn runner() -> Runner {
    runner_with(|_| {})
}

/// A runner with changed options.
pub fn runner_with(change: impl FnOnce(&mut Options)) -> Runner {
    static BUILD: LazyLock<Build> = LazyLock::new(|| Build::open(&std::env::current_exe().unwrap()).unwrap());
    let mut options = Options::default();
    change(&mut options);
    Runner::start(&BUILD, options).unwrap()
}

/// Another directory, stack limit, environment and set of cores, and a C library that has been told
/// that the processor lacks FMA, and that takes more of each thread's stack, as another release would.
pub fn runner_elsewhere() -> Runner {
    const SCRIPT: &str = r#"cd / && ulimit -s 3000 && export PADDING="$(seq 999)" &&
        export GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2:glibc.rtld.optional_static_tls=5000 &&
        exec taskset -c "$(sed -n 's/^Cpus_allowed_list:\s*\([0-9]*\).*/\1/p' /proc/self/status)" "$@""#;
    runner_with(|options| options.wrapper = in_shell(SCRIPT))
}

/// A runner with a log filter, whose lines reach the output of its replays but not the terminal.
pub fn printing_runner(filter: &str) -> Runner {
    runner_with(|options| {
        options.log_filter = Some(filter.into());
        options.wrapper = ["sh", "-c", r#"exec "$@" 2>/dev/null"#, "sh"].map(Into::into).into();
    })
}

/// A wrapper that starts the build from a shell script.
pub fn in_shell(script: &str) -> Vec<OsString> {
    ["sh", "-c", script, "sh"].map(Into::into).into()
}

/// Seed 1 of a scenario, under the default strategy.
pub fn run(scenario: &str, parameters: &[(&str, &str)]) -> Run {
    let parameters = parameters.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    Run { scenario: scenario.into(), parameters, strategy: Strategy::default(), seed: 1 }
}

/// A run of the scenario `canary`.
pub fn canary(case: &str, hosting: &str) -> Run {
    run("canary", &[("case", case), ("hosting", hosting)])
}

/// Executes a run once.
pub fn attempt(runner: &mut Runner, run: &Run) -> Ending {
    runner.attempt(&Attempt::new(run.clone(), Choices::Strategy), drop).unwrap()
}

/// The ending, and each event that the nodes emitted.
pub fn events(runner: &mut Runner, run: &Run) -> (Ending, Vec<String>) {
    let attempt = Attempt { log: Some(Filter::default()), ..Attempt::new(run.clone(), Choices::Strategy) };
    let mut events = Vec::new();
    let ending = runner.attempt(&attempt, |entry| {
        if let What::Event(text) = entry.what {
            events.push(text);
        }
    });
    (ending.unwrap(), events)
}
