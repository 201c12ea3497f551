//! The `fleet-faults` command. It exits with 0 if the history keeps every promise, 100 if not, and 1 on an error.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use fleet_faults::check::check;
use fleet_faults::history::{History, Recorder};
use fleet_faults::load::{Load, Workload};
use fleet_faults::measure::figures;
use fleet_faults::suite::Suite;

/// How many instances of each kind of violation to show.
const EXAMPLES: usize = 3;

/// Checks, from outside, that a seedbed cluster keeps exactly one verdict for each run
#[derive(Parser)]
enum Command {
    /// Load a running cluster, read back every verdict and trace, and check the history. Nobody else may submit
    /// meanwhile
    Load {
        /// The cluster's client.toml
        #[arg(long, value_name = "FILE")]
        cluster: PathBuf,
        /// Keep submitting for at least this long
        #[arg(long, value_name = "N", default_value_t = 0)]
        seconds: u64,
        /// Keep submitting until the sweeps have at least this many runs
        #[arg(long, value_name = "N", default_value_t = 1)]
        runs: u64,
        /// Where to write the history
        #[arg(long, value_name = "FILE", default_value = "history.jsonl")]
        history: PathBuf,
        #[command(flatten)]
        workload: Workload,
    },
    /// Check a history again
    Check {
        /// The file that was written
        history: PathBuf,
    },
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Load { cluster, seconds, runs, history, workload } => {
            let suite = Suite::read(&workload.suite)?;
            let recorder = Recorder::create(&history, &suite)?;
            let began = Instant::now();
            let enough = |submitted| submitted >= runs && began.elapsed().as_secs() >= seconds;
            Load::new(&workload, &suite, &cluster, &recorder)?.run(enough).await?;
            judge(&history)
        }
        Command::Check { history } => judge(&history),
    }
}

fn judge(path: &Path) -> Result<ExitCode> {
    let history = History::read(path)?;
    println!("{}", serde_json::to_string(&figures(&history))?);
    let violations = check(&history);
    for (kind, instances) in &violations {
        println!("VIOLATED {kind:?}: {kind} ({} times)", instances.len());
        instances.iter().take(EXAMPLES).for_each(|instance| println!("  {instance}"));
    }
    if violations.is_empty() {
        println!("HELD: every promise, in {}", path.display());
    }
    Ok(ExitCode::from(if violations.is_empty() { 0 } else { 100 }))
}
