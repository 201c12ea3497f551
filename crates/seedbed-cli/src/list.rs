//! `seedbed list`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use seedbed_format::protocol::ScenarioListing;
use seedbed_report::json;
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
        for ScenarioListing { name, parameters, .. } in runner.scenarios() {
            let defaults = parameters.iter().map(|parameter| (&parameter.name, &parameter.default));
            if json {
                let parameters: BTreeMap<_, _> = defaults.collect();
                json::print(
                    &serde_json::json!({"type": "scenario", "name": name, "parameters": parameters}),
                )?;
            } else {
                let lines: String =
                    defaults.map(|(name, default)| format!("\n    {name} = {default}")).collect();
                writeln!(io::stdout(), "{name}{lines}")?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
