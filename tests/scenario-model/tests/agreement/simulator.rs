//! Plays scripts in the real simulator, through this executable as a build.

use std::sync::LazyLock;

use scenario_model::Record;
use scenario_model::script::Script;
use seedbed_format::log::Filter;
use seedbed_format::{Attempt, Choices, Run, Strategy, Until, Which};
use seedbed_runner::{Build, Options, Runner};

/// Events that shrinking may spend on one failure, which is enough for about 100 attempts.
const SHRINK_BUDGET: u64 = 80_000;

static BUILD: LazyLock<Build> = LazyLock::new(|| {
    Build::open(&std::env::current_exe().expect("a test has an executable")).expect("it can be read")
});

/// A script, and what else decides its run.
#[derive(Clone, Debug)]
pub struct Case {
    pub script: Script,
    pub strategy: Strategy,
    pub seed: u64,
    /// Whether to play the shrunk schedule of the script's failure.
    pub shrunk: bool,
    /// Whether to go on past the failures of windows and monitors.
    pub goes_on: bool,
}

pub struct Simulator(Runner);

impl Simulator {
    pub fn start() -> Self {
        let options = Options { shrink_budget: SHRINK_BUDGET, ..Options::default() };
        Self(Runner::start(&BUILD, options).expect("this executable is a build"))
    }

    /// What the simulator makes of a case. It is `None` if the case is shrunk and its script passes.
    pub fn play(&mut self, case: &Case) -> Result<Option<Record>, String> {
        let json = serde_json::to_string(&case.script).expect("a script can be encoded");
        let run = Run {
            scenario: "play".into(),
            parameters: [("script".into(), json)].into(),
            strategy: case.strategy,
            seed: case.seed,
        };
        let filter = Filter { payloads: true, ..Filter::default() };
        let mut log = Vec::new();
        let ending = if case.shrunk {
            let judged = self.0.run(&run).map_err(|error| error.to_string())?;
            match judged.verdict.outcome {
                seedbed_format::RunOutcome::Pass => return Ok(None),
                seedbed_format::RunOutcome::Fail => {}
                other => return Err(format!("the run is {other}: {:?}", judged.unfinished)),
            }
            self.0.log(&judged.trace, Which::Shrunk, filter, |entry| log.push(entry))
        } else {
            let until = if case.goes_on { Until::End } else { Until::FirstFailure };
            let attempt = Attempt { log: Some(filter), until, ..Attempt::new(run, Choices::Strategy) };
            self.0.attempt(&attempt, |entry| log.push(entry))
        };
        let ending = ending.map_err(|error| error.to_string())?;
        let schedule = ending.schedule.expect("an attempt that returns its log returns its schedule");
        Ok(Some(Record {
            log,
            schedule,
            conclusion: ending.conclusion,
            shrunk: case.shrunk,
            goes_on: case.goes_on,
        }))
    }
}
