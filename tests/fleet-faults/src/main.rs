//! The `fleet-faults` command. It exits with 0 if the history keeps every promise, 100 if not, and 1 on an error.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use fleet_faults::check::check;
use fleet_faults::faults::{self, Setup};
use fleet_faults::history::{History, Recorder};
use fleet_faults::load::{Load, Workload};
use fleet_faults::measure::figures;
use fleet_faults::suite::Suite;
use tokio::signal::unix::{SignalKind, signal};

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
    /// Start a cluster on this machine, and do the same while breaking it
    Local {
        /// Where to make a directory for the history, logs and disks. It is kept if anything goes wrong
        #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
        out: PathBuf,
        #[command(flatten)]
        setup: Setup,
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
    // Returning drops the processes and mounts, which dying of the signal would leave behind.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        held = execute(Command::parse()) => Ok(ExitCode::from(if held? { 0 } else { 100 })),
        _ = interrupt.recv() => anyhow::bail!("interrupted"),
        _ = terminate.recv() => anyhow::bail!("terminated"),
    }
}

/// Tells whether every promise held.
async fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Load { cluster, seconds, runs, history, workload } => {
            let suite = Suite::read(&workload.suite)?;
            let recorder = Recorder::create(&history, &suite)?;
            let began = Instant::now();
            let enough = |submitted| submitted >= runs && began.elapsed().as_secs() >= seconds;
            Load::new(&workload, &suite, &cluster, &recorder)?.run(enough).await?;
            judge(&history)
        }
        Command::Local { out, setup, workload } => {
            let directory = tempfile::Builder::new().prefix("fleet-faults-").tempdir_in(out)?.keep();
            let history = directory.join("history.jsonl");
            eprintln!("The history and the logs are in {}, unless all goes well", directory.display());
            let played = faults::run(&setup, &workload, &directory, &history).await;
            let held = history.exists() && judge(&history)?;
            if let Err(error) = played {
                println!("STOPPED: {error:#}");
                // A violation says more than the stall that it may have caused.
                anyhow::ensure!(!held && history.exists(), "the schedule was not played to its end");
            } else if held {
                std::fs::remove_dir_all(directory)?;
            }
            Ok(held)
        }
        Command::Check { history } => judge(&history),
    }
}

fn judge(path: &Path) -> Result<bool> {
    let history = History::read(path)?;
    println!("{}", serde_json::to_string(&figures(&history))?);
    let violations = check(&history);
    for (kind, instances) in &violations {
        println!("VIOLATED {kind:?}: {kind} ({} times)", instances.len());
        instances.iter().take(EXAMPLES).for_each(|instance| println!("  {instance}"));
    }
    if violations.is_empty() {
        println!("HELD: the history keeps every promise");
    }
    Ok(violations.is_empty())
}
