//! How fast real coordinator processes save verdicts, in how much memory, and how a failover feels.
//!
//!     cargo bench -p seedbed-fleet --bench ledger -- [--rate 25000] [--fault kill|pause|empty] [--runs N]
//!
//! The workers are stand-ins that answer each lease at once, so the coordinators are all that is measured:
//! TLS, dispatch, the check of every trace, replication and syncs.

mod coordinators;
mod stand_in;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use rustix::process::Signal;
use seedbed_fleet::client::{Client, Follower, Until};
use seedbed_fleet::config::{ClientConfig, CoordinatorConfig, WorkerConfig};
use seedbed_fleet::ledger::{SweepId, SweepSpec};
use seedbed_format::{Outcome, Plan, Seeds, Series};
use tokio::task::JoinSet;

use coordinators::Coordinators;
use stand_in::{Confirmation, Tally};

const SWEEP: SweepId = SweepId(1);
const BUILD_BYTES: usize = 50_000_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1_000_000)]
    runs: u64,
    #[arg(long, default_value_t = 3)]
    coordinators: usize,
    #[arg(long, default_value_t = 200)]
    workers: u32,
    /// Verdicts offered a second. Without it, workers report as fast as they are confirmed.
    #[arg(long)]
    rate: Option<u32>,
    /// What happens to the leader halfway.
    #[arg(long)]
    fault: Option<Fault>,
    /// Be the coordinator that this file configures.
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    Kill,
    Pause,
    /// It is killed, and restarted at once on an empty disk.
    Empty,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let options = Options::parse();
    if let Some(path) = options.serve {
        let (config, endpoint) = CoordinatorConfig::load(&path)?;
        return seedbed_fleet::coordinator::run(config, endpoint, std::future::pending()).await;
    }
    let mut cluster = Coordinators::start(options.coordinators).await?;
    let mut client = Client::new(&ClientConfig::load(&cluster.files.client())?);
    submit(&cluster, &mut client, options.runs).await?;
    sweep(&mut cluster, &options).await?;
    read_back(&mut client, options.runs).await?;
    rejoin(&mut cluster).await
}

async fn submit(cluster: &Coordinators, client: &mut Client, runs: u64) -> Result<()> {
    let mut build = vec![0; BUILD_BYTES];
    fastrand::Rng::with_seed(0).fill(&mut build);
    let plan = Plan::new(vec![Series::new("network", Seeds::new(0..runs).expect("there are runs"))])?;
    let (term, start) = (cluster.leader().await.term, Instant::now());
    client.submit(SWEEP, SweepSpec::default(), plan, &build).await?;
    let (took, elections) = (start.elapsed(), cluster.leader().await.term - term);
    println!("submitting an incompressible build of {BUILD_BYTES} bytes: {took:.2?}, {elections} elections");
    Ok(())
}

async fn sweep(cluster: &mut Coordinators, options: &Options) -> Result<()> {
    let (_, endpoint) = WorkerConfig::load(&cluster.files.worker())?;
    let tally = Arc::new(Tally::default());
    let pace =
        options.rate.map(|rate| Duration::from_secs(1) * options.workers * stand_in::BATCH as u32 / rate);
    let (leader, start) = (cluster.leader().await, Instant::now());
    let workers: JoinSet<()> = (0..options.workers)
        .map(|number| stand_in::work(endpoint.clone(), number, pace, tally.clone()))
        .collect();
    let mut fault_at = None;
    for tenth in 1..=10 {
        tally.until(options.runs * tenth / 10).await;
        println!("  {:>3}% after {:>5.1?}: {}", tenth * 10, start.elapsed(), cluster.memory());
        if let (5, Some(fault)) = (tenth, options.fault) {
            fault_at = Some(Instant::now());
            match fault {
                Fault::Kill => cluster.signal(leader.id, Signal::KILL)?,
                Fault::Pause => cluster.signal(leader.id, Signal::STOP)?,
                Fault::Empty => {
                    println!("  it rejoins under load in {:.2?}", cluster.restart(leader.id, true).await?)
                }
            }
        }
    }
    drop(workers);

    let confirmations = tally.confirmations();
    let took = confirmations.last().expect("there are runs").at - start;
    let elections = cluster.leader().await.term - leader.term;
    let rate = options.runs as f64 / took.as_secs_f64();
    println!("{} verdicts in {took:.1?}: {rate:.0} a second, {elections} elections", options.runs);
    println!("  each with {}; {}", stand_in::sizes(), cluster.processor_time());
    println!("  from report to confirmation: {}", latencies(confirmations.iter()));
    let gaps = confirmations.windows(2).map(|pair| pair[1].at - pair[0].at);
    println!("  longest time without a confirmation: {:.2?}", gaps.max().unwrap_or_default());
    if let Some(fault_at) = fault_at {
        let window = fault_at..fault_at + Duration::from_secs(5);
        let during = confirmations.iter().filter(|confirmation| window.contains(&confirmation.at));
        println!("  in the 5 s after the fault: {}", latencies(during));
        println!("the old leader rejoins in {:.2?}", cluster.restart(leader.id, false).await?);
    }
    Ok(())
}

fn latencies<'a>(confirmations: impl Iterator<Item = &'a Confirmation>) -> String {
    let mut waits: Vec<_> = confirmations.map(|confirmation| confirmation.waited).collect();
    waits.sort_unstable();
    let at = |percent: usize| waits[(waits.len() - 1) * percent / 100];
    format!("median {:.1?}, 99th percentile {:.1?}, slowest {:.1?}", at(50), at(99), at(100))
}

async fn read_back(client: &mut Client, runs: u64) -> Result<()> {
    let (mut follower, start) = (Follower::new(SWEEP, Until::CaughtUp), Instant::now());
    let mut counts = vec![0; runs as usize];
    while let Some(news) = follower.next(client).await? {
        for saved in news.verdicts {
            ensure!(saved.verdict.unpack()?.outcome == Outcome::Pass, "a verdict changed");
            counts[saved.run as usize] += 1;
        }
    }
    ensure!(counts.iter().all(|&count| count == 1), "some run lacks its one verdict");
    println!("reading back one verdict for each run: {:.2?}", start.elapsed());
    Ok(())
}

async fn rejoin(cluster: &mut Coordinators) -> Result<()> {
    let leader = cluster.leader().await;
    let follower = if leader.id == 1 { 2 } else { 1 };
    println!("the leader's disk holds {} MiB", leader.disk_bytes >> 20);
    println!("a follower rejoins with its disk in {:.2?}", cluster.restart(follower, false).await?);
    println!("and with an empty one in {:.2?}: {}", cluster.restart(follower, true).await?, cluster.memory());
    Ok(())
}
