//! How fast real coordinator processes save verdicts, in how much memory, and how a failover feels.
//!
//!     cargo build --release -p seedbed-cli
//!     cargo bench -p seedbed-fleet --bench ledger -- [--rate 25000] [--audit 100] [--fault kill|pause|empty]
//!     cargo bench -p seedbed-fleet --bench ledger -- --suite benches/ledger/sample.toml --copies 5000
//!
//! A real build first executes every run of the suite. The workers are stand-ins that answer each lease at once
//! with that run's result, so the coordinators are all that is measured: TLS, dispatch, the check of every trace,
//! replication and syncs. Every verdict and trace is then read back and compared. Paths start at the repository.
//!
//! Executing the default suite takes about three core-hours for each new build. The second command needs seconds for that.

mod coordinators;
mod corpus;
mod stand_in;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use rustix::process::Signal;
use seedbed_fleet::client::{Client, Follower, ReadUntil};
use seedbed_fleet::config::{ClientConfig, WorkerConfig};
use seedbed_fleet::coordinator::Allocator;
use seedbed_fleet::ledger::{SweepId, SweepSpec};
use seedbed_format::{Plan, Suite};
use seedbed_runner::{Build, Target};
use tokio::sync::watch;
use tokio::task::JoinSet;

use coordinators::Coordinators;
use corpus::Corpus;
use stand_in::{Confirmation, Tally};

/// The stand-ins would otherwise stall as a coordinator does, and that would count as waiting for it.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const SWEEP: SweepId = SweepId(1);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "benches/ledger/suite.toml")]
    suite: PathBuf,
    /// Makes the sweep this many times as large, with copies of the real results.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=Plan::RUNS_MAX))]
    copies: u64,
    /// As printed by `seedbed build`. Without it, the suite's package is compiled.
    #[arg(long)]
    build: Option<PathBuf>,
    #[arg(long, default_value = "target/release/seedbed")]
    seedbed: PathBuf,
    #[arg(long, default_value_t = 3)]
    coordinators: usize,
    #[arg(long, default_value_t = 200)]
    workers: u32,
    /// Verdicts offered a second. Without it, workers report as fast as they are confirmed.
    #[arg(long)]
    rate: Option<u32>,
    /// Reports in one message. Workers whose runs take a second or more send them singly.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=100))]
    batch: u32,
    /// The percentage of runs to audit.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=100))]
    audit: u16,
    /// What happens to the leader halfway.
    #[arg(long)]
    fault: Option<Fault>,
    /// Ends after reading back, and restarts no follower.
    #[arg(long)]
    brief: bool,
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

#[tokio::main(worker_threads = 12)]
async fn main() -> Result<()> {
    let options = Options::parse();
    if options.bench {
        // Cargo starts a benchmark in its package.
        std::env::set_current_dir("../..")?;
    }
    let suite = Suite::read(&options.suite)?;
    let build = match &options.build {
        Some(path) => Build::open(path)?,
        None => Target { package: suite.package.clone(), test: suite.test.clone(), ..Target::default() }
            .compile()?,
    };
    let corpus =
        Arc::new(Corpus::load_or_make(&build, suite.plan(), options.copies, Path::new("target/benches"))?);
    println!("{}", corpus.describe());

    let mut cluster = Coordinators::start(&options.seedbed, options.coordinators).await?;
    let mut client = Client::new(&ClientConfig::load(&cluster.files.client())?);
    let spec = SweepSpec { audits_per_thousand: options.audit * 10, ..SweepSpec::default() };
    submit(&cluster, &mut client, spec, &build, &corpus.plan).await?;
    sweep(&mut cluster, &corpus, &options).await?;
    read_back(&mut client, &corpus).await?;
    if options.brief { Ok(()) } else { rejoin(&mut cluster, options.coordinators).await }
}

async fn submit(
    cluster: &Coordinators,
    client: &mut Client,
    spec: SweepSpec,
    build: &Build,
    plan: &Plan,
) -> Result<()> {
    let executable = fs::read(build.path())?;
    let (term, start) = (cluster.leader().await.term, Instant::now());
    client.submit(SWEEP, spec, plan.clone(), &executable).await?;
    let (took, elections) = (start.elapsed(), cluster.leader().await.term - term);
    println!("submitting a build of {} bytes: {took:.2?}, {elections} elections", executable.len());
    Ok(())
}

async fn sweep(cluster: &mut Coordinators, corpus: &Arc<Corpus>, options: &Options) -> Result<()> {
    let runs = corpus.len();
    let (_, endpoint) = WorkerConfig::load(&cluster.files.worker())?;
    let tally = Arc::new(Tally::new(runs as usize));
    let pace = options.rate.map(|rate| Duration::from_secs(1) * options.workers * options.batch / rate);
    let (leader, start) = (cluster.leader().await, Instant::now());
    let mut tasks: JoinSet<()> = (0..options.workers)
        .map(|number| {
            stand_in::work(
                endpoint.clone(),
                number,
                options.batch as usize,
                pace,
                corpus.clone(),
                tally.clone(),
            )
        })
        .collect();
    let longest_standstill = watch::Sender::default();
    tasks.spawn(cluster.watch_followers(longest_standstill.clone()));
    let mut fault_at = None;
    for tenth in 1..=10 {
        tally.until(runs * tenth / 10).await;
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
    drop(tasks);

    let confirmations = tally.confirmations();
    let took = confirmations.last().expect("there are runs").at - start;
    let elections = cluster.leader().await.term - leader.term;
    let rate = runs as f64 / took.as_secs_f64();
    println!("{runs} verdicts in {took:.1?}: {rate:.0} a second, {elections} elections");
    println!("  {}", cluster.processor_time());
    println!("  from report to confirmation: {}", latencies(confirmations.iter()));
    // Workers are still joining in the first tenth, and run out of leases in the last.
    let middle = &confirmations[confirmations.len() / 10..confirmations.len() - confirmations.len() / 10];
    let rate = middle.len() as f64 / (middle[middle.len() - 1].at - middle[0].at).as_secs_f64();
    println!("  without the first and last tenths: {rate:.0} a second, {}", latencies(middle.iter()));
    let gaps = confirmations.windows(2).map(|pair| pair[1].at - pair[0].at);
    println!("  longest time without a confirmation: {:.2?}", gaps.max().unwrap_or_default());
    println!("  longest time in which a follower applied nothing: {:.1?}", *longest_standstill.borrow());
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

async fn read_back(client: &mut Client, corpus: &Corpus) -> Result<()> {
    let (mut follower, start) = (Follower::new(SWEEP, ReadUntil::CaughtUp), Instant::now());
    let mut count = 0;
    // A follower fails on a run's second verdict, so the count shows that none is missing.
    while let Some(update) = follower.next(client).await? {
        let mut unchecked = &update.verdicts[..];
        while !unchecked.is_empty() {
            let traces = client.traces(SWEEP, unchecked.iter().map(|saved| saved.run).collect()).await?;
            for (trace, saved) in traces.iter().zip(unchecked) {
                let is_same = (saved.verdict.unpack()?, trace.clone()) == corpus.result(saved.run);
                ensure!(is_same, "the verdict or trace of run {} changed", saved.run);
                count += 1;
            }
            unchecked = &unchecked[traces.len()..];
        }
    }
    ensure!(count == corpus.len(), "only {count} runs have a verdict");
    println!("reading back and comparing every verdict and trace: {:.2?}", start.elapsed());
    Ok(())
}

async fn rejoin(cluster: &mut Coordinators, coordinators: usize) -> Result<()> {
    let leader = cluster.leader().await;
    let follower = if leader.id == 1 && coordinators > 1 { 2 } else { 1 };
    println!("the leader's disk holds {} MiB", leader.disk_bytes >> 20);
    for _ in 0..3 {
        let took = cluster.restart(follower, false).await?;
        println!("coordinator {follower} rejoins with its disk in {took:.2?}: {}", cluster.processor_time());
    }
    if coordinators > 1 {
        println!(
            "and with an empty one in {:.2?}: {}",
            cluster.restart(follower, true).await?,
            cluster.memory()
        );
    }
    Ok(())
}
