//! `seedbed coordinator`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_fleet::config::CoordinatorConfig;
use seedbed_fleet::coordinator::Allocator;
use tokio::signal::unix::{SignalKind, signal};

use super::logging::Logging;
use super::process::stop_signal;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Run one of a cluster's coordinators, until it is told to stop
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed coordinator /etc/seedbed/coordinator-1.toml")]
pub struct Args {
    /// Its coordinator-N.toml, written by `seedbed cluster init`
    file: PathBuf,
    /// Keep the ledger here, instead of where the file says
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Serve Prometheus metrics over plain HTTP at this address, such as 127.0.0.1:9411
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

impl Args {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        let (mut config, endpoint) = CoordinatorConfig::load(&self.file)?;
        config.data = self.data.unwrap_or(config.data);
        config.metrics = self.metrics.or(config.metrics);
        // A task that panicked would leave a leader that leads nothing. A dead one is replaced.
        let _logging = Logging::start(|| {
            if !seedbed_fleet::ledger::is_opening_store() {
                std::process::abort()
            }
        });
        // Each worker holds a connection, and the usual soft limit is 1,024 files.
        rlimit::increase_nofile_limit(u64::MAX)?;
        // Ending with the terminal that started it would cost a rejoin, and with one peer down, the cluster's service.
        let _hang_ups_are_ignored = signal(SignalKind::hangup())?;
        seedbed_fleet::coordinator::run(config, endpoint, stop_signal()?).await?;
        Ok(ExitCode::SUCCESS)
    }
}
