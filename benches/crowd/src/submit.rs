//! Clients that each submit one sweep, with a build that nobody has seen.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use seedbed_fleet::client::{Client, Follower, ReadUntil};
use seedbed_fleet::config::ClientConfig;
use seedbed_fleet::ledger::{SweepId, SweepSpec};
use seedbed_format::{Plan, Suite};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::{print, seconds};

#[derive(clap::Args)]
pub struct Options {
    /// The cluster's client.toml.
    file: PathBuf,
    /// The runs of each sweep.
    #[arg(long)]
    suite: PathBuf,
    /// Each sweep gets this executable, with its id appended. Without it, a build is just those 8 bytes.
    #[arg(long)]
    build: Option<PathBuf>,
    /// How many sweeps.
    #[arg(long, default_value_t = 1)]
    count: u32,
    /// The time between two submissions.
    #[arg(long, default_value_t = 0)]
    every_ms: u64,
    /// The per cent of runs to audit.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(..=100))]
    audit: u16,
    /// Read each sweep's verdicts until it ends.
    #[arg(long)]
    follow: bool,
}

/// Times are in seconds since the client began.
#[derive(Serialize)]
struct Line {
    sweep: String,
    submitted: f64,
    /// When the first verdict came.
    first: Option<f64>,
    ended: f64,
    /// How many verdicts came.
    read: usize,
}

pub async fn run(options: Options) -> Result<()> {
    let (endpoint, suite) = (ClientConfig::load(&options.file)?, Suite::read(&options.suite)?);
    let build = match &options.build {
        Some(path) => std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?,
        None => Vec::new(),
    };
    let mut clients = JoinSet::new();
    for _ in 0..options.count {
        let id = SweepId(fastrand::u64(..));
        let spec = SweepSpec { audits_per_thousand: options.audit * 10, ..SweepSpec::default() };
        let executable = [&build[..], &id.0.to_le_bytes()].concat();
        clients.spawn(sweep(
            Client::new(&endpoint),
            id,
            spec,
            suite.plan().clone(),
            executable,
            options.follow,
        ));
        sleep(Duration::from_millis(options.every_ms)).await;
    }
    clients.join_all().await.into_iter().collect()
}

async fn sweep(
    mut client: Client,
    id: SweepId,
    spec: SweepSpec,
    plan: Plan,
    executable: Vec<u8>,
    follows: bool,
) -> Result<()> {
    let began = Instant::now();
    client.never_give_up(|_| ());
    client.submit(id, spec, plan, &executable).await?;
    drop(executable);
    let submitted = seconds(began.elapsed());
    let (mut follower, mut first, mut read) = (Follower::new(id, ReadUntil::Ended), None, 0);
    while follows && let Some(update) = follower.next(&mut client).await? {
        read += update.verdicts.len();
        if read > 0 {
            first.get_or_insert(seconds(began.elapsed()));
        }
    }
    print(&Line { sweep: id.to_string(), submitted, first, ended: seconds(began.elapsed()), read });
    Ok(())
}
