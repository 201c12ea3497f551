//! `seedbed cluster init` and `seedbed cluster status`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use seedbed_fleet::config::{self, ClientConfig, ClusterFiles, Layout};
use seedbed_fleet::ledger::LedgerPhase;
use seedbed_fleet::protocol::sweeps::CoordinatorStatus;
use seedbed_report::{json, say, shell_word};

use super::target::ClusterArg;

const INIT_EXAMPLES: &str = "\
Examples:
  seedbed cluster init cluster
  seedbed cluster init cluster --coordinators ada:7411,bob:7411,cy:7411";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the certificates and configuration of a new cluster
    #[command(after_help = INIT_EXAMPLES)]
    Init(LayoutArgs),
    Up(super::up::Args),
    /// Show each coordinator, and the leader's workers. Fails if none leads
    Status(StatusArgs),
    Workers(super::workers::ListArgs),
    /// Stop the attempts on a machine, and give it no more work
    #[command(after_help = "Example:\n  seedbed cluster evict worker-17 --cluster client.toml")]
    Evict(super::workers::MachineArgs),
    /// Give an evicted machine work again
    #[command(after_help = "Example:\n  seedbed cluster readmit worker-17 --cluster client.toml")]
    Readmit(super::workers::MachineArgs),
    Backup(super::backup::BackupArgs),
    Restore(super::backup::RestoreArgs),
    Issue(super::keys::IssueArgs),
    Revoke(super::keys::RevokeArgs),
}

/// `DIR --coordinators HOST:PORT,…`, which describes a new cluster.
#[derive(clap::Args)]
pub struct LayoutArgs {
    /// Where to write the new cluster's files
    #[arg(value_name = "DIR")]
    pub(super) directory: PathBuf,
    /// The address of each coordinator: one, three or five. Naming another machine makes the
    /// processes listen on all interfaces
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413")]
    coordinators: Vec<String>,
}

impl LayoutArgs {
    pub(super) fn layout(&self) -> Layout {
        Layout { coordinators: self.coordinators.iter().map(|address| address.trim().to_owned()).collect() }
    }
}

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    cluster: ClusterArg,
}

impl Command {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(args) => init(&args),
            Self::Backup(args) => args.execute().await,
            Self::Restore(args) => args.execute().await,
            Self::Up(args) => args.execute(json).await,
            Self::Status(args) => args.execute(json).await,
            Self::Workers(args) => args.execute(json).await,
            Self::Evict(args) => args.evict().await,
            Self::Readmit(args) => args.readmit().await,
            Self::Issue(args) => args.execute(json),
            Self::Revoke(args) => args.execute(json),
        }
    }
}

fn init(args: &LayoutArgs) -> anyhow::Result<ExitCode> {
    let layout = args.layout();
    say_how_to_start(&config::init(&args.directory, &layout)?, &layout);
    Ok(ExitCode::SUCCESS)
}

pub(super) fn say_how_to_start(files: &ClusterFiles, layout: &Layout) {
    let word = |path: PathBuf| shell_word(&path.to_string_lossy()).to_string();
    say("Each file holds a private key. Copy it only to where it is used.\n");
    for (id, address) in (1..).zip(&layout.coordinators) {
        let file = files.coordinator(id);
        let data = files.coordinator(id).with_extension("");
        say(&format!(
            "For {address}, with the directory {}:\n  seedbed coordinator {}",
            word(data),
            word(file)
        ));
    }
    say(&format!("On each worker:\n  seedbed worker {}", word(files.worker())));
    say(&format!("To submit:\n  seedbed sweep SUITE --cluster {}", word(files.client())));
    say(&format!("Keep {} to yourself. It issues further keys.", word(files.authority())));
}

impl StatusArgs {
    async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let endpoint = ClientConfig::load_for_operator(&self.cluster.cluster)?;
        let statuses = seedbed_fleet::client::status(&endpoint).await;
        let accepted = seedbed_fleet::client::require_accepted(&statuses);
        let answers = statuses.iter().filter_map(|(_, status)| status.as_ref().ok());
        let leader = answers.filter(|status| status.load.is_some()).map(|status| status.ledger.clone());
        let leader = leader.max_by_key(|ledger| ledger.term);
        let retired = leader.as_ref().and_then(|leader| leader.retired);
        let hidden_leader =
            statuses.iter().find_map(|(_, status)| match status.as_ref().ok()?.ledger.phase {
                LedgerPhase::Following { leader }
                    if statuses.iter().any(|it| it.0 == leader && it.1.is_err()) =>
                {
                    Some(leader)
                }
                _ => None,
            });
        for (id, status) in statuses {
            let address = endpoint.address_of(id).unwrap_or_default();
            let leading = status.as_ref().is_ok_and(|status| status.load.is_some());
            let mut line = serde_json::json!({ "type": "coordinator", "id": id, "address": address, "leading": leading });
            line["retired"] = (retired == Some(id)).into();
            match status {
                Ok(mut status) => {
                    status.ledger.compare_with(leader.as_ref());
                    say(&format!("{address}: {}", describe(&status)));
                    if !status.revoked.is_empty() {
                        let keys: Vec<_> = status.revoked.iter().map(ToString::to_string).collect();
                        say(&format!("  revoked keys: {}", keys.join(", ")));
                    }
                    line["revoked"] = serde_json::to_value(status.revoked)?;
                    line["rejoined"] = status.ledger.phase.has_rejoined().into();
                    line["ledger"] = serde_json::to_value(status.ledger)?;
                    line["load"] = serde_json::to_value(status.load)?;
                }
                Err(error) => {
                    say(&format!("{address}: coordinator {id} is unreachable: {error}"));
                    line["error"] = error.to_string().into();
                }
            }
            if json {
                json::print(&line)?;
            }
        }
        accepted?;
        if let (None, Some(id)) = (&leader, hidden_leader) {
            anyhow::bail!(
                "coordinator {id} cannot be reached from here, but others have just heard it lead; if it still does, \
                 commands reach it through them"
            );
        }
        ensure!(leader.is_some(), "no coordinator leads, so nothing can be saved or read");
        Ok(ExitCode::SUCCESS)
    }
}

fn describe(CoordinatorStatus { ledger, load, .. }: &CoordinatorStatus) -> String {
    let Some(load) = load else { return ledger.to_string() };
    let slots = match load.seconds_behind {
        0 => format!("{} of {} slots busy", load.slots_busy, load.slots),
        seconds => {
            format!("{} slots that may be idle, since it has been behind for {seconds}s", load.slots)
        }
    };
    let evicted = match load.workers_evicted {
        0 => String::new(),
        count => format!(" and {count} more on evicted machines"),
    };
    format!(
        "{ledger}\n  {} workers ({} benched){evicted}, {slots}, {} sweeps open with {} runs and audits to go",
        load.workers, load.workers_benched, load.sweeps, load.jobs
    )
}
