//! `seedbed wait` and `seedbed verdicts`, and the second half of `seedbed sweep`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use seedbed_fleet::client::{Client, Follower, News, Until};
use seedbed_fleet::ledger::{Finding, SavedVerdict, Sweep, SweepId, SweepState};
use seedbed_format::{Outcome, Trace};
use seedbed_report::{Audits, Output, Reporter, Saved, Tally, say};
use seedbed_runner::Build;

use super::SweepArgs;
use super::fetch::{keep_build, save_traces};
use crate::args::OUT_DEFAULT;

/// How long a sweep may have no worker before the user is told. After a failover it has none for a moment.
const IDLE_PATIENCE: Duration = Duration::from_secs(5);

/// Follow a sweep to its end, from its first verdict
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed wait 5be0c41ad9173f62 --cluster client.toml --out night")]
pub struct WaitArgs {
    #[command(flatten)]
    target: SweepArgs,
    /// Write artifacts here, and HTML, JUnit and Markdown reports too [default: only artifacts, in target/seedbed]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl WaitArgs {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let files = Files { out: self.out, local_build: None };
        follow(self.target.cluster.connect()?, self.target.sweep, Until::Ended, Some(files), json).await
    }
}

/// Show the verdicts that a sweep has saved so far, then a summary
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed verdicts 5be0c41ad9173f62 --cluster client.toml --json")]
pub struct VerdictsArgs {
    #[command(flatten)]
    target: SweepArgs,
}

impl VerdictsArgs {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        follow(self.target.cluster.connect()?, self.target.sweep, Until::CaughtUp, None, json).await
    }
}

/// Where a followed sweep's artifacts and reports go.
pub struct Files<'a> {
    /// `--out`.
    pub out: Option<PathBuf>,
    /// The submitted build, which saves downloading it again.
    pub local_build: Option<&'a Build>,
}

/// Reports each verdict of a sweep once, and returns the exit status that they add up to.
pub async fn follow(
    mut client: Client,
    id: SweepId,
    until: Until,
    files: Option<Files<'_>>,
    json: bool,
) -> anyhow::Result<ExitCode> {
    let (_, plan) = client.open(id).await?;
    if until == Until::Ended {
        client.never_give_up(|delay| say(&delay));
    }
    let folder = files.as_ref().and_then(|files| files.out.clone());
    let mut reporter =
        Reporter::start(Tally::new(plan.len()), Output { sweep: Some(id.to_string()), json, folder });
    let mut follower = Follower::new(id, until);
    let (mut last, mut staffed_at) = (None, Some(Instant::now()));
    while let Some(news) = follower.next(&mut client).await? {
        let run_of = |saved: &SavedVerdict| plan.run(saved.run).expect("the ledger saves only planned runs");
        let mut artifacts = HashMap::new();
        if let Some(files) = &files {
            artifacts = files.save_artifacts(&mut client, &news).await?;
        }
        news.unfinished.iter().for_each(|attempt| reporter.unfinished(attempt.run, &attempt.reason));
        for saved in &news.verdicts {
            let mut verdict = saved.verdict.unpack()?;
            // An inconclusive verdict counts its attempts itself.
            if verdict.outcome != Outcome::Inconclusive {
                verdict.attempts += saved.unfinished_attempts;
            }
            let artifact = artifacts.get(&saved.run).map(PathBuf::as_path);
            reporter.verdict(Saved {
                number: saved.run,
                run: &run_of(saved),
                verdict: &verdict,
                artifact,
            })?;
        }
        let totals = news.sweep.totals;
        reporter.audits(Audits {
            done: totals.audit_matches + totals.audit_mismatches,
            pending: totals.audits_pending,
            abandoned: totals.audits_abandoned,
        });
        if news.load.workers > news.load.workers_benched {
            staffed_at = Some(Instant::now());
        } else if staffed_at.take_if(|time| time.elapsed() > IDLE_PATIENCE).is_some() {
            reporter.say(match news.load.workers {
                0 => "waiting: the cluster has no workers; start one with `seedbed worker`",
                _ => "waiting: every worker keeps failing and is benched; their logs say why",
            });
        }
        last = Some(news);
    }
    remark_on_end(&mut reporter, &last.expect("a follower gives news at least once"));
    Ok(reporter.finish()?.into())
}

fn remark_on_end(reporter: &mut Reporter, News { sweep, mismatches, .. }: &News) {
    for audit in mismatches {
        if let Finding::Mismatch { difference, .. } = &audit.finding {
            reporter.mismatch(audit.run, &format!("repeated on {}\n{difference}", audit.worker));
        }
    }
    reporter.unlisted_mismatches(sweep.totals.audit_mismatches.saturating_sub(mismatches.len() as u64));
    match sweep.state {
        SweepState::Cancelled => reporter.say("The sweep was cancelled."),
        SweepState::Stopped => reporter.say("The sweep stopped at its limit on failures."),
        SweepState::Open | SweepState::Finished => {}
    }
}

impl Files<'_> {
    /// Saves the file of each run that did not pass, and the build beside them. Returns the paths by run.
    async fn save_artifacts(
        &self,
        client: &mut Client,
        news: &News,
    ) -> anyhow::Result<HashMap<u64, PathBuf>> {
        let directory = self.out.as_deref().unwrap_or(Path::new(OUT_DEFAULT));
        let wanted: Vec<_> =
            news.verdicts.iter().filter(|saved| saved.verdict.outcome != Outcome::Pass).collect();
        if !wanted.is_empty() {
            self.keep_build(client, &news.sweep, directory).await?;
        }
        let name =
            |saved: &SavedVerdict, trace: Trace| directory.join(trace.file_name(saved.verdict.checksum));
        save_traces(client, news.sweep.id, &wanted, name).await
    }

    async fn keep_build(&self, client: &mut Client, sweep: &Sweep, directory: &Path) -> anyhow::Result<()> {
        // The local file may have been rebuilt since it was submitted, and then the cluster's copy is needed.
        let submitted = self.local_build.filter(|build| build.digest() == sweep.spec.build);
        if submitted.is_some_and(|build| build.keep_in(directory).is_ok()) {
            return Ok(());
        }
        keep_build(client, &sweep.spec, directory).await
    }
}
