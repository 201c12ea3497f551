//! The commands that run a cluster or talk to one.

mod cluster;
mod coordinator;
mod fetch;
mod follow;
mod sweep;
mod sweeps;
mod up;
mod worker;

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_fleet::client::{Client, ClientError};
use seedbed_fleet::config::{ClientConfig, ConfigError};
use seedbed_fleet::ledger::SweepId;
use seedbed_fleet::protocol::sweeps::Rejection;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

#[derive(clap::Subcommand)]
pub enum Command {
    Sweep(sweep::Args),
    Wait(follow::WaitArgs),
    Verdicts(follow::VerdictsArgs),
    Fetch(fetch::Args),
    Sweeps(sweeps::ListArgs),
    Cancel(sweeps::CancelArgs),
    Delete(sweeps::DeleteArgs),
    /// Set up, start or inspect a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    Coordinator(coordinator::Args),
    Worker(worker::Args),
}

impl Command {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        // A client's few connections need few threads, even on a large machine.
        let threads = if matches!(self, Self::Coordinator(_)) { 8 } else { 2 };
        let threads = std::thread::available_parallelism()?.get().clamp(2, threads);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        let status = runtime.block_on(async {
            match self {
                Self::Sweep(args) => args.execute(json).await,
                Self::Wait(args) => args.execute(json).await,
                Self::Verdicts(args) => args.execute(json).await,
                Self::Fetch(args) => args.execute().await,
                Self::Sweeps(args) => args.execute(json).await,
                Self::Cancel(args) => args.execute().await,
                Self::Delete(args) => args.execute().await,
                Self::Cluster(command) => command.execute(json).await,
                Self::Coordinator(args) => args.execute().await,
                Self::Worker(args) => args.execute().await,
            }
        });
        runtime.shutdown_background();
        status
    }
}

/// `--cluster FILE`.
#[derive(clap::Args)]
struct ClusterArg {
    /// The cluster's client.toml
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
}

impl ClusterArg {
    fn connect(&self) -> Result<Client, ConfigError> {
        Ok(Client::new(&ClientConfig::load(&self.cluster)?))
    }
}

/// `SWEEP --cluster FILE`.
#[derive(clap::Args)]
struct SweepArgs {
    /// The sweep's id, as printed by `seedbed sweep` and `seedbed sweeps`
    #[arg(value_parser = sweep_id)]
    sweep: SweepId,
    #[command(flatten)]
    cluster: ClusterArg,
}

fn sweep_id(text: &str) -> Result<SweepId, &'static str> {
    text.trim().parse().map_err(|_| "a sweep's id is 16 hexadecimal digits; `seedbed sweeps` lists them")
}

/// Whether a fleet command failed because of what the user typed or supplied.
pub fn is_bad_input(cause: &(dyn std::error::Error + 'static)) -> bool {
    let refused = matches!(
        cause.downcast_ref(),
        Some(ClientError::Rejected(Rejection::Refused(_) | Rejection::BadBuild(_)) | ClientError::Pack(_))
    );
    refused || cause.is::<ConfigError>()
}

/// Completes when the process is interrupted or told to terminate.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Sends a server's log to stderr. `SEEDBED_LOG` chooses what is logged.
pub fn start_logging() {
    let filter = EnvFilter::try_from_env("SEEDBED_LOG").unwrap_or_else(|_| "seedbed_fleet=info".into());
    let colour = std::io::stderr().is_terminal();
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(colour)
        .with_target(false)
        .finish();
    // `init` would also set the `log` crate's logger, which the ledger needs for itself.
    tracing::subscriber::set_global_default(subscriber).expect("logging is started once");
}
