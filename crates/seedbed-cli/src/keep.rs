//! `seedbed keep`.

use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_format::{Trace, Which};
use seedbed_report::{json, say};
use seedbed_runner::{Options, Package, Regressions, Runner};

use crate::args::{BuildArgs, origin};
use crate::exit::BadInput;

/// Turn a failure into a regression that `cargo test` tries before any seed
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed keep target/seedbed/network-17-5be0c41a.seedbed")]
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
        let mut runner = Runner::start(&build, Options::default())?;
        runner.restore(&mut trace, Which::Shrunk)?;
        if build.digest() == trace.build {
            runner.measure_luck(&mut trace)?;
        }
        if trace.artifact().and_then(|artifact| artifact.luck).is_some_and(|luck| luck.is_too_rare()) {
            say(
                "warning: this failure needs such rare random values that its schedule will be stale once it passes",
            );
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
