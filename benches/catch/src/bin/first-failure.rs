//! Runs seeds of a build's `network` in order, until one does not pass or their processor time is used up.
//!
//! Nothing is replayed or shrunk. It prints a JSON line for each seed, which `benches/mutants/run` reads.

use seedbed_format::{Attempt, Choices, Conclusion, Run, Seeds, Strategy};
use seedbed_runner::{Build, Error, Options, Runner};
use serde_json::json;
use std::path::Path;
use std::time::Duration;

/// With less, a healthy run can seem to make no progress.
const WALL_LIMIT_MIN: Duration = Duration::from_secs(2);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [build, first_seed, last_seed, seconds] = &arguments[..] else {
        return Err("usage: first-failure BUILD FIRST_SEED LAST_SEED CORE_SECONDS".into());
    };
    let build = Build::open(Path::new(build))?;
    let mut left = Duration::try_from_secs_f64(seconds.parse()?)?;
    for seed in Seeds::parse_one(first_seed)?..=Seeds::parse_one(last_seed)? {
        let wall_limit = Some(left.max(WALL_LIMIT_MIN));
        let mut runner = Runner::start(&build, Options { wall_limit, ..Options::default() })?;
        let run =
            Run { scenario: "network".into(), parameters: [].into(), strategy: Strategy::default(), seed };
        let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop);
        left = left.saturating_sub(runner.cpu());
        let (outcome, detail) = match ending.map(|ending| (ending.conclusion, ending.log_hash)) {
            _ if left.is_zero() => ("out of time", String::new()),
            Ok((Conclusion::Failed(failures), _)) => ("fail", failures.first().check.clone()),
            Ok((_, log_hash)) => ("pass", log_hash.to_string()),
            Err(Error::Unfinished(reason)) => ("inconclusive", reason.into()),
            Err(error) => return Err(error.into()),
        };
        let seconds = runner.cpu().as_secs_f64();
        println!("{}", json!({ "seed": seed, "seconds": seconds, "outcome": outcome, "detail": detail }));
        if outcome != "pass" {
            break;
        }
    }
    Ok(())
}
