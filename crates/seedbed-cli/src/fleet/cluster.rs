//! `seedbed cluster init` and `seedbed cluster status`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use seedbed_fleet::config::{self, ClientConfig, Layout};
use seedbed_fleet::protocol::sweeps::CoordinatorStatus;
use seedbed_report::{json, say, shell_word};

use super::target::ClusterArg;

/// In log entries. Under load a follower is always a little behind, and the answers are not of one instant.
const USUAL_LAG: u64 = 100;

const INIT_EXAMPLES: &str = "\
Examples:
  seedbed cluster init cluster
  seedbed cluster init cluster --coordinators ada:7411,bob:7411,cy:7411";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the certificates and configuration of a new cluster
    #[command(after_help = INIT_EXAMPLES)]
    Init {
        /// Where to write them
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The address of each coordinator: one, three or five. Naming another machine makes the
        /// processes listen on all interfaces
        #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
        #[arg(default_value = "127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413")]
        coordinators: Vec<String>,
    },
    Up(super::up::Args),
    /// Show each coordinator, and the leader's workers. Fails if none leads
    Status(StatusArgs),
    Issue(super::keys::IssueArgs),
    Revoke(super::keys::RevokeArgs),
}

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    cluster: ClusterArg,
}

impl Command {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init { directory, coordinators } => init(directory, &coordinators),
            Self::Up(args) => args.execute(json).await,
            Self::Status(args) => args.execute(json).await,
            Self::Issue(args) => args.execute(json),
            Self::Revoke(args) => args.execute(json),
        }
    }
}

fn init(directory: PathBuf, coordinators: &[String]) -> anyhow::Result<ExitCode> {
    let layout =
        Layout { coordinators: coordinators.iter().map(|address| address.trim().to_owned()).collect() };
    let files = config::init(&directory, &layout)?;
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
    Ok(ExitCode::SUCCESS)
}

impl StatusArgs {
    async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let endpoint = ClientConfig::load(&self.cluster.cluster)?;
        let statuses = seedbed_fleet::client::status(&endpoint).await;
        let answers = statuses.iter().filter_map(|(_, status)| status.as_ref().ok());
        let saved = answers.filter(|status| status.load.is_some()).map(|status| status.ledger.applied).max();
        for (id, status) in statuses {
            let address = endpoint.address_of(id).unwrap_or_default();
            let leading = status.as_ref().is_ok_and(|status| status.load.is_some());
            let mut line = serde_json::json!({ "type": "coordinator", "id": id, "address": address, "leading": leading });
            match status {
                Ok(status) => {
                    say(&format!("{address}: {}", describe(&status, saved)));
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
        ensure!(saved.is_some(), "no coordinator leads, so nothing can be saved or read");
        Ok(ExitCode::SUCCESS)
    }
}

/// `saved` is how many entries the leader has applied, if there is one.
fn describe(CoordinatorStatus { ledger, load, .. }: &CoordinatorStatus, saved: Option<u64>) -> String {
    let behind = saved.unwrap_or_default().saturating_sub(ledger.applied);
    if ledger.phase.has_rejoined() && behind > USUAL_LAG {
        return format!("coordinator {}: catching up, {behind} log entries behind the leader", ledger.id);
    }
    let Some(load) = load else { return ledger.to_string() };
    format!(
        "{ledger}\n  {} workers ({} benched), {} of {} slots busy, {} sweeps open with {} runs and audits to go",
        load.workers, load.workers_benched, load.slots_busy, load.slots, load.sweeps, load.jobs
    )
}

#[test]
fn a_follower_that_lags_is_shown_as_catching_up() {
    use seedbed_fleet::ledger::{LedgerPhase, LedgerStatus};

    let phase = LedgerPhase::Following { leader: 3 };
    let ledger = LedgerStatus { id: 2, phase, term: 1, applied: 1000, purged: 0, disk_bytes: 0 };
    let follower = CoordinatorStatus { ledger, load: None, revoked: Vec::new() };
    for saved in [None, Some(990), Some(1000 + USUAL_LAG)] {
        assert_eq!(describe(&follower, saved), "coordinator 2: following coordinator 3");
    }
    assert_eq!(
        describe(&follower, Some(8000)),
        "coordinator 2: catching up, 7000 log entries behind the leader"
    );
}
