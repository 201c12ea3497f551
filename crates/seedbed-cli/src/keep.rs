//! `seedbed keep`.

use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_format::{Trace, Which};
use seedbed_report::{json, say};
use seedbed_runner::{Build, Options, Package, Regressions, Runner, Staleness};

use crate::args::{BuildArgs, origin};
use crate::exit::BadInput;

/// Turn a failure into a regression that `cargo test` tries before any seed
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed keep target/seedbed/network-17-5be0c41a93d7e2f6.seedbed")]
pub struct Args {
    /// The failure's artifact
    file: PathBuf,
    #[command(flatten)]
    build: BuildArgs,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let mut trace = Trace::read(&self.file)?;
        let build = self.build.resolve_for(&self.file, &trace)?;
        let origin = origin(&build, &trace)?;
        // The build that was named may have the fix already.
        let own = Build::beside(&self.file, &trace)?.filter(|own| own.digest() != build.digest());
        for build in own.iter().chain([&build]) {
            let mut runner = Runner::start(build, Options::default())?;
            runner.restore(&mut trace, Which::Shrunk)?;
            runner.measure_luck(&mut trace)?;
        }
        match trace.artifact() {
            Some(artifact) if artifact.needs_rare_values() => say(&format!(
                "warning: this failure needs such rare random values that its schedule will be stale once it passes. {}",
                Staleness::RareValues.advice()
            )),
            Some(artifact) if artifact.luck.is_none() => say(
                "warning: no build here can measure how much this failure owes to random values, so each test will try \
                 thousands. To spare them that, keep it again with --package while the code has the bug.",
            ),
            _ => {}
        }
        let package = Package::find(origin.package.as_deref())?;
        if package.skips_tests_of(&origin.target) {
            let why = Package::why_skipped(&origin.target);
            return Err(BadInput(format!("nothing would try this regression, because {why}")).into());
        }
        let kept = Regressions::of(package.directory(), &origin.target).keep(&trace)?;
        say(&format!(
            "Kept {}\nCommit it. `cargo test` now applies its schedule before any seed.",
            kept.display()
        ));
        if json {
            json::print(&serde_json::json!({"type": "kept", "path": kept.to_string_lossy()}))?;
        }
        Ok(ExitCode::SUCCESS)
    }
}
