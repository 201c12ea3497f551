//! `seedbed cluster backup`, `seedbed cluster restore` and `seedbed resume`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::bail;
use seedbed_fleet::client;
use seedbed_fleet::config::{ClientConfig, CoordinatorConfig};
use seedbed_fleet::ledger::{self, Restored, SweepState};
use seedbed_report::{say, shell_word};

use super::cluster::{LayoutArgs, say_how_to_start};
use super::process::stop_signal;
use super::target::{ClusterArg, SweepArgs};

/// Save every sweep, verdict, trace and build of a running cluster in one file
#[derive(clap::Args)]
pub struct BackupArgs {
    /// Where to write the backup. It must not exist
    #[arg(value_name = "BACKUP")]
    backup: PathBuf,
    #[command(flatten)]
    cluster: ClusterArg,
    /// Save this data directory of a stopped coordinator instead. FILE is then that coordinator's
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

impl BackupArgs {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        let bytes = match self.data.clone() {
            Some(data) => {
                let (config, _) = CoordinatorConfig::load(&self.cluster.cluster)?;
                ledger::back_up_stopped(&CoordinatorConfig { data, ..config }, &self.backup)?
            }
            None => self.ask_the_leader().await?,
        };
        say(&format!("Wrote {} ({:.1} MiB).", self.backup.display(), bytes as f64 / f64::from(1 << 20)));
        Ok(ExitCode::SUCCESS)
    }

    async fn ask_the_leader(&self) -> anyhow::Result<u64> {
        let endpoint = ClientConfig::load_for_operator(&self.cluster.cluster)?;
        let stop = stop_signal()?;
        tokio::select! {
            () = stop => bail!("interrupted; no backup was written"),
            Err(refusal) = async { client::require_accepted(&client::status(&endpoint).await) } => bail!(refusal),
            bytes = ledger::back_up(&endpoint, &self.backup) => bytes,
        }
    }
}

/// Write the files of a new cluster, of any size, that starts with a backup's sweeps
#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A file from `seedbed cluster backup`
    #[arg(value_name = "BACKUP")]
    backup: PathBuf,
    #[command(flatten)]
    new: LayoutArgs,
}

impl RestoreArgs {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        let (layout, signal, stop) = (self.new.layout(), stop_signal()?, Arc::new(AtomicBool::new(false)));
        let (new, stopped) = (layout.clone(), stop.clone());
        let mut restore = tokio::task::spawn_blocking(move || {
            ledger::restore(&self.backup, &self.new.directory, &new, &stopped)
        });
        let Restored { files, sweeps, settings, has_old_settings } = tokio::select! {
            restored = &mut restore => restored??,
            () = signal => {
                stop.store(true, Ordering::Relaxed);
                restore.await??
            }
        };
        let verdicts: u64 = sweeps.iter().map(|sweep| sweep.totals.saved()).sum();
        say(&format!("Restored {} sweeps with {verdicts} verdicts into a new cluster.", sweeps.len()));
        let why = match has_old_settings {
            true => "as the old one had",
            false => "which keeps all of these. The backup does not say what the old one had",
        };
        let limit = settings.max_ended_sweeps.map(|limit| format!(" and max_ended_sweeps = {limit}"));
        say(&format!("It has keep_days = {}{}, {why}.", settings.keep_days, limit.unwrap_or_default()));
        say_how_to_start(&files, &layout);
        let client = files.client().to_string_lossy().into_owned();
        for sweep in sweeps.iter().filter(|sweep| sweep.state == SweepState::Paused) {
            let (id, pending, client) = (sweep.id, sweep.totals.pending(), shell_word(&client));
            say(&format!(
                "To go on with a paused sweep's {pending} runs:\n  seedbed resume {id} --cluster {client}"
            ));
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Go on with a sweep that was open when its cluster was backed up
#[derive(clap::Args)]
pub struct ResumeArgs {
    #[command(flatten)]
    target: SweepArgs,
}

impl ResumeArgs {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        self.target.cluster.connect()?.resume(self.target.sweep).await?;
        say(&format!("sweep {} is no longer paused", self.target.sweep));
        Ok(ExitCode::SUCCESS)
    }
}
