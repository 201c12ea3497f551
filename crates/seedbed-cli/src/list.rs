//! `seedbed list`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use seedbed_format::protocol::ScenarioListing;
use seedbed_report::{json, without_ci_commands};
use seedbed_runner::{Error, Options, Runner};

use crate::args::BuildArgs;

/// List a build's scenarios, with their parameters and defaults
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed list --package larkspur")]
pub struct Args {
    #[command(flatten)]
    build: BuildArgs,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let runner = Runner::start(&self.build.resolve()?, Options::default())?;
        if runner.scenarios().is_empty() {
            return Err(
                Error::NoScenario("the build has no scenarios; add a `#[seedbed::test]`".into()).into()
            );
        }
        let withheld = Vec::from_iter(runner.withheld().iter().map(ToString::to_string));
        for ScenarioListing { name, parameters, .. } in runner.scenarios() {
            let defaults = parameters.iter().map(|parameter| (&parameter.name, &parameter.default));
            if json {
                let parameters: BTreeMap<_, _> = defaults.collect();
                json::print(
                    &serde_json::json!({"type": "scenario", "name": name, "parameters": parameters, "withheld": withheld}),
                )?;
            } else {
                let lines: String =
                    defaults.map(|(name, default)| format!("\n    {name} = {default}")).collect();
                writeln!(io::stdout(), "{}", without_ci_commands(&format!("{name}{lines}")))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
