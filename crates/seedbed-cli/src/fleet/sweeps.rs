//! `seedbed sweeps`, `seedbed cancel` and `seedbed delete`.

use std::process::ExitCode;

use seedbed_fleet::ledger::{Sweep, SweepState};
use seedbed_report::{json, say};

use super::target::{ClusterArg, SweepArgs};

/// List a cluster's sweeps, oldest first
#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    cluster: ClusterArg,
}

impl ListArgs {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let sweeps = self.cluster.connect()?.sweeps().await?;
        if sweeps.is_empty() {
            say("The cluster has no sweeps.");
        }
        for Sweep { id, spec, state, totals, .. } in sweeps {
            let state = match state {
                SweepState::Open => "open",
                SweepState::Finished => "finished",
                SweepState::Cancelled => "cancelled",
                SweepState::Stopped => "stopped",
                SweepState::Paused => "paused",
                SweepState::Full => "full",
            };
            let submitted = spec.submission_time();
            let submitted = humantime::format_rfc3339_seconds(submitted).to_string();
            let saved = totals.saved();
            let planned = totals.planned;
            let not_passed = totals.saved() - totals.pass;
            let mismatches = match totals.audit_mismatches {
                0 => String::new(),
                count => format!("  {count} diverged in audits"),
            };
            let name = spec.name.escape_debug();
            say(&format!(
                "{id}  {submitted}  {state:<9}  {saved:>7}/{planned:<7}  {not_passed:>5} not passed{mismatches}  {name}"
            ));
            if json {
                json::print(&serde_json::json!({
                    "type": "sweep", "sweep": id.to_string(), "suite": spec.name, "build": spec.build.to_string(),
                    "submitted": submitted, "state": state, "planned": planned, "pass": totals.pass,
                    "fail": totals.fail, "diverged": totals.diverged, "inconclusive": totals.inconclusive,
                    "pending": totals.pending(), "unfinished_attempts": totals.unfinished_attempts,
                    "audits_pending": totals.audits_pending, "audit_matches": totals.audit_matches,
                    "audit_mismatches": totals.audit_mismatches, "audits_abandoned": totals.audits_abandoned,
                    "trace_bytes": totals.trace_bytes, "stored_bytes": totals.stored_bytes(),
                    "storage_limit": spec.storage_limit, "not_started": totals.not_started,
                }))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// End a sweep, keeping the verdicts that it has
#[derive(clap::Args)]
pub struct CancelArgs {
    #[command(flatten)]
    target: SweepArgs,
}

impl CancelArgs {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        self.target.cluster.connect()?.cancel(self.target.sweep).await?;
        say(&format!("sweep {} has ended", self.target.sweep));
        Ok(ExitCode::SUCCESS)
    }
}

/// Remove a sweep for good, with its verdicts and traces
#[derive(clap::Args)]
pub struct DeleteArgs {
    #[command(flatten)]
    target: SweepArgs,
}

impl DeleteArgs {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        self.target.cluster.connect()?.delete(self.target.sweep).await?;
        say(&format!("sweep {} is deleted", self.target.sweep));
        Ok(ExitCode::SUCCESS)
    }
}
