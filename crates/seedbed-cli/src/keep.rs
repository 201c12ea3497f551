//! `seedbed keep`.

use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_format::Trace;
use seedbed_report::{json, say};
use seedbed_runner::{Package, Regressions};

/// Turn a failure into a regression that `cargo test` tries before any seed
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed keep target/seedbed/network-17-5be0c41a.seedbed")]
pub struct Args {
    /// The failure's artifact
    file: PathBuf,
    /// The package that holds its scenario, in a workspace with several
    #[arg(long, short, value_name = "NAME")]
    package: Option<String>,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let trace = Trace::read(&self.file)?;
        let kept = Regressions::of(Package::find(self.package.as_deref())?.directory()).keep(&trace)?;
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
