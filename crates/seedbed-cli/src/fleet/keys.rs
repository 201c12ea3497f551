//! `seedbed cluster issue` and `seedbed cluster revoke`.

use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_fleet::config::{self, ClusterFiles, Holder};
use seedbed_report::{json, say};

/// Write a worker's or submitter's file with a key of its own
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed cluster issue cluster submitter --out ci.toml")]
pub struct IssueArgs {
    /// The directory that `seedbed cluster init` wrote, with its authority.toml
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Whom the key is for
    holder: HolderArg,
    /// The file to write, which must not exist
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum HolderArg {
    Worker,
    #[value(alias = "client")]
    Submitter,
}

impl IssueArgs {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let holder = match self.holder {
            HolderArg::Worker => Holder::Worker,
            HolderArg::Submitter => Holder::Submitter,
        };
        let key = config::issue(&ClusterFiles(self.directory), holder, &self.out)?;
        say(&format!("{} holds the new key {key}, which works at once.", self.out.display()));
        if json {
            json::print(&serde_json::json!({ "type": "issued", "key": key }))?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Withdraw a key. A coordinator gets a new one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed cluster revoke cluster cluster/client.toml")]
pub struct RevokeArgs {
    /// The directory that `seedbed cluster init` wrote
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// A file that holds the key, or its id as listed in authority.toml
    #[arg(value_name = "FILE|ID")]
    key: String,
}

impl RevokeArgs {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let key = config::revoke(&ClusterFiles(self.directory.clone()), &self.key)?;
        let (first, _) =
            config::CoordinatorConfig::load(&ClusterFiles(self.directory.clone()).coordinator(1))?;
        if first.cluster.revoked_coordinators.iter().any(|revocation| revocation.key == key) {
            say(&format!(
                "Key {key} is now under `cluster.revoked_coordinators` in each file in {}, and its coordinator's file has a \
                 new key.\nCopy that line to every coordinator, and restart that coordinator with its \
                 file. Workers and clients learn it from the coordinators.",
                self.directory.display()
            ));
        } else {
            say(&format!(
                "Key {key} is now under `cluster.revoked` in each coordinator-N.toml in {}.\n\
             Copy each to its coordinator, which needs no restart. The key works until every coordinator has its \
             file, and `seedbed cluster status` shows which have.",
                self.directory.display()
            ));
        }
        if json {
            json::print(&serde_json::json!({ "type": "revoked", "key": key }))?;
        }
        Ok(ExitCode::SUCCESS)
    }
}
