//! What a long-running command needs from its process: signals and a log.

use std::io::IsTerminal;

use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// Completes when the process is interrupted or told to terminate.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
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
