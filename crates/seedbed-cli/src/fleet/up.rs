//! `seedbed cluster up`.

use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_fleet::local::{ClusterSize, LocalCluster};
use seedbed_report::{json, say, shell_word};

use super::process::stop_signal;

/// Run a cluster on this machine, in the foreground
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  seedbed cluster up /tmp/cluster &\n  seedbed sweep suites/smoke.toml --cluster /tmp/cluster/client.toml"
)]
pub struct Args {
    /// Where its configuration, data and logs go; a cluster that is already there is started again
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// How many coordinators: 1, 3 or 5
    #[arg(long, value_name = "N", default_value_t = ClusterSize::default().coordinators)]
    coordinators: usize,
    /// How many workers; they share this machine's cores
    #[arg(long, value_name = "N", default_value_t = ClusterSize::default().workers)]
    workers: u32,
}

impl Args {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let shape = ClusterSize { coordinators: self.coordinators, workers: self.workers };
        let stop = stop_signal()?;
        let mut cluster = LocalCluster::start(&std::env::current_exe()?, &self.directory, &shape)?;
        tokio::select! {
            Err(error) = attend(&mut cluster, json) => Err(error),
            () = stop => Ok(ExitCode::SUCCESS),
        }
    }
}

async fn attend(cluster: &mut LocalCluster, json: bool) -> anyhow::Result<std::convert::Infallible> {
    if json {
        cluster.processes().iter().try_for_each(json::print)?;
    }
    cluster.ready().await?;
    let client = shell_word(&cluster.files().client().to_string_lossy());
    say(&format!("The cluster is ready; Ctrl-C stops it. Use it with --cluster {client}"));
    if json {
        json::print(&serde_json::json!({"type": "ready"}))?;
    }
    loop {
        let (process, status) = cluster.next_exit().await?;
        let command: Vec<_> = process.argv.iter().map(|word| shell_word(&word.to_string_lossy())).collect();
        say(&format!(
            "A {} ended ({status}); its log is {}. To start it again:\n  {}",
            process.role,
            process.log.display(),
            command.join(" ")
        ));
    }
}
