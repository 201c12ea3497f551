//! Keeps a cluster busy with real clients, then reads everything back.
//!
//! Submitters each submit the suite and follow it, again and again, and are killed at random moments. Meanwhile one
//! reader for each coordinator asks that coordinator alone, as a client would that is cut off together with a deposed
//! leader. The load only records: it judges nothing, and gives up quietly on a cluster that has stalled.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use futures_util::future::try_join_all;
use futures_util::{TryStreamExt, stream};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::client::Client;
use crate::history::{Outcome, Recorder, Verdict};
use crate::suite::Suite;

/// A follower answers nothing, so a client confined to one would wait for ever.
const CONFINED_READ_LIMIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RUNS_PER_FETCH: u64 = 5000;
const COMMANDS_AT_ONCE: usize = 4;

/// What to load a cluster with.
#[derive(Clone, Debug, clap::Args)]
pub struct Workload {
    /// The seedbed executable
    #[arg(long, value_name = "FILE", default_value = "target/release/seedbed")]
    pub seedbed: PathBuf,
    /// The build to submit, as printed by `seedbed build`
    #[arg(long, value_name = "FILE")]
    pub build: PathBuf,
    /// The suite that every sweep runs
    #[arg(long, value_name = "FILE")]
    pub suite: PathBuf,
    /// Decides every random choice
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many sweeps to keep open at once
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub submitters: usize,
    /// How many runs to replay, and to execute again without the cluster; up to as many again that did not pass
    #[arg(long, value_name = "N", default_value_t = 20)]
    pub sample: usize,
    /// Give up when the cluster has answered nothing new for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub patience: u64,
}

/// One recording in progress.
pub struct Load<'a> {
    workload: &'a Workload,
    suite: &'a Suite,
    cluster: &'a Path,
    recorder: &'a Recorder,
    scratch: TempDir,
    submissions: Cell<u64>,
    sweeps: RefCell<Vec<String>>,
    ended: Cell<bool>,
}

impl<'a> Load<'a> {
    /// Prepares to load the cluster that a `client.toml` names.
    pub fn new(
        workload: &'a Workload,
        suite: &'a Suite,
        cluster: &'a Path,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        anyhow::ensure!(suite.planned() > 0, "the suite has no runs");
        let (submissions, sweeps, ended) = Default::default();
        Ok(Self {
            workload,
            suite,
            cluster,
            recorder,
            scratch: tempfile::tempdir()?,
            submissions,
            sweeps,
            ended,
        })
    }

    /// Submits sweeps until `enough` says so, given the runs submitted so far. Then lets them finish, and reads back
    /// every verdict and trace.
    pub async fn run(&self, enough: impl Fn(u64) -> bool) -> Result<()> {
        let mut rng = Rng::with_seed(self.workload.seed);
        let listed = self.insist(async || self.client().list(self.patience()).await).await?;
        anyhow::ensure!(listed, "the cluster does not answer `seedbed sweeps`");
        // Holding the port keeps any other program from answering in a coordinator's place.
        let nowhere = TcpListener::bind("127.0.0.1:0").await?;
        let confined = confine(self.cluster, &nowhere.local_addr()?.to_string(), self.scratch.path())?;
        let readers = confined.iter().enumerate().map(|(index, file)| {
            self.keep_reading(Client { cluster: file, through: Some(index + 1), ..self.client() }, rng.fork())
        });
        let readers = try_join_all(readers.collect::<Vec<_>>());
        let submitters = (0..self.workload.submitters).map(|_| self.keep_submitting(&enough, rng.fork()));
        let submitters = try_join_all(submitters.collect::<Vec<_>>());
        let submitters = async { submitters.await.inspect(|_| self.ended.set(true)) };
        let hang_up = async { while nowhere.accept().await.is_ok() {} };
        tokio::select! {
            result = async { tokio::try_join!(submitters, readers) } => drop(result?),
            () = hang_up => anyhow::bail!("cannot accept connections on loopback"),
        }
        self.read_back(rng).await
    }

    fn client(&self) -> Client<'_> {
        let Workload { seedbed, build, .. } = self.workload;
        let (cluster, recorder) = (self.cluster, self.recorder);
        Client { seedbed, build, cluster, through: None, scratch: self.scratch.path(), recorder }
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(self.workload.patience)
    }

    fn stalled(&self) -> bool {
        self.recorder.quiet_for() > self.patience()
    }

    async fn keep_submitting(&self, enough: impl Fn(u64) -> bool, mut rng: Rng) -> Result<()> {
        let client = self.client();
        while !enough(self.submissions.get() * self.suite.planned()) && !self.stalled() {
            self.submissions.set(self.submissions.get() + 1);
            // Not from the seed: a second recording on the same cluster must not repeat the first one's keys.
            let key = format!("{:032x}", fastrand::u128(..));
            // The first try is killed at any stage, or succeeds and is repeated all the same.
            client.submit(&self.workload.suite, &key, Duration::from_millis(rng.u64(..600))).await?;
            let sweep = loop {
                match client.submit(&self.workload.suite, &key, self.patience()).await? {
                    Some(sweep) => break sweep,
                    None if self.stalled() => return Ok(()),
                    None => sleep(RETRY_PAUSE).await,
                }
            };
            self.sweeps.borrow_mut().push(sweep.clone());
            let mut limit = Duration::from_millis(rng.u64(100..2000));
            while !client.wait(&sweep, limit).await? && !self.stalled() {
                limit = (limit * 8).min(self.patience());
                sleep(RETRY_PAUSE).await;
            }
        }
        Ok(())
    }

    async fn keep_reading(&self, client: Client<'_>, mut rng: Rng) -> Result<()> {
        let limit = CONFINED_READ_LIMIT + Duration::from_micros(50 * self.suite.planned());
        while !self.ended.get() {
            let began = Instant::now();
            let sweep = {
                let sweeps = self.sweeps.borrow();
                // Mostly the open sweeps, whose latest verdicts are the easiest to lose.
                let among = if rng.u8(..4) == 0 { sweeps.len() } else { self.workload.submitters };
                rng.choice(sweeps.iter().rev().take(among)).cloned()
            };
            if let Some(sweep) = sweep
                && let Some(verdicts) = client.verdicts(&sweep, limit).await?
            {
                for verdict in verdicts.last().into_iter().chain(rng.choice(&verdicts)) {
                    let into = tempfile::tempdir_in(self.scratch.path())?;
                    client.fetch(&sweep, verdict.run..verdict.run + 1, into.path(), limit).await?;
                }
            }
            // Long reads are spaced out, so that they do not become the cluster's main work.
            sleep(began.elapsed().clamp(RETRY_PAUSE, RETRY_PAUSE.max(limit - CONFINED_READ_LIMIT))).await;
        }
        Ok(())
    }

    async fn read_back(&self, mut rng: Rng) -> Result<()> {
        let client = &self.client();
        let patience = self.patience();
        let sweeps = self.sweeps.take();
        self.recorder.note(format!("reading back {} sweeps", sweeps.len()))?;
        if !self.insist(async || client.list(patience).await).await? {
            return Ok(());
        }
        let mut passed = Vec::new();
        let mut others = Vec::new();
        let mut fetches = Vec::new();
        for sweep in &sweeps {
            let mut verdicts = None;
            let read = async || {
                verdicts = client.verdicts(sweep, patience).await?;
                Ok(verdicts.is_some())
            };
            self.insist(read).await?;
            let verdicts = verdicts.unwrap_or_default();
            // An unfinished sweep is a violation already, and its missing traces would use up the patience.
            if verdicts.len() as u64 == self.suite.planned() {
                fetches.extend(batches(self.suite.planned()).map(|runs| (sweep, runs)));
            }
            for verdict in verdicts {
                let outcome = verdict.answer.outcome;
                let kind = if outcome == Outcome::Pass { &mut passed } else { &mut others };
                kind.push((sweep, verdict));
            }
        }
        several_at_once(fetches, async |(sweep, runs)| self.fetch(sweep, runs).await.map(drop)).await?;

        let sample = [passed, others].map(|kind| rng.choose_multiple(kind, self.workload.sample)).concat();
        self.recorder.note(format!("replaying {} runs", sample.len()))?;
        let runs: BTreeSet<_> = sample.iter().map(|(_, verdict)| verdict.run).collect();
        several_at_once(sample, async |(sweep, verdict)| self.replay(sweep, &verdict).await).await?;
        let run_here = async |run| match self.suite.run(run) {
            Some((entry, seed)) => client.run_here(run, entry, seed, patience).await,
            None => Ok(()),
        };
        several_at_once(runs, run_here).await
    }

    async fn fetch(&self, sweep: &str, runs: Range<u64>) -> Result<Option<TempDir>> {
        let into = tempfile::tempdir_in(self.scratch.path())?;
        let fetch = async || self.client().fetch(sweep, runs.clone(), into.path(), self.patience()).await;
        Ok(self.insist(fetch).await?.then_some(into))
    }

    async fn replay(&self, sweep: &str, verdict: &Verdict) -> Result<()> {
        let run = verdict.run;
        let schedules: &[bool] = match verdict.answer.outcome {
            Outcome::Pass => &[false],
            Outcome::Fail => &[false, true],
            Outcome::Diverged | Outcome::Inconclusive => return Ok(()),
        };
        if let Some(fetched) = self.fetch(sweep, run..run + 1).await? {
            for &shrunk in schedules {
                self.client().replay(sweep, run, fetched.path(), shrunk, self.patience()).await?;
            }
            self.client().replay_later(sweep, verdict, fetched.path(), self.patience()).await?;
        }
        Ok(())
    }

    /// Repeats a call until it works, since faults may go on while everything is read back.
    async fn insist(&self, mut call: impl AsyncFnMut() -> Result<bool>) -> Result<bool> {
        let began = Instant::now();
        while !call().await? {
            if began.elapsed() > self.patience() {
                return Ok(false);
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(true)
    }
}

fn batches(planned: u64) -> impl Iterator<Item = Range<u64>> {
    (0..planned).step_by(RUNS_PER_FETCH as usize).map(move |first| first..planned.min(first + RUNS_PER_FETCH))
}

async fn several_at_once<T>(
    items: impl IntoIterator<Item = T>,
    each: impl AsyncFn(T) -> Result<()>,
) -> Result<()> {
    stream::iter(items.into_iter().map(Ok)).try_for_each_concurrent(COMMANDS_AT_ONCE, |item| each(item)).await
}

/// Writes one `client.toml` for each coordinator, in which all the others are at `nowhere`.
fn confine(cluster: &Path, nowhere: &str, directory: &Path) -> Result<Vec<PathBuf>> {
    let text =
        std::fs::read_to_string(cluster).with_context(|| format!("cannot read {}", cluster.display()))?;
    let mut config: toml::Table = text.parse()?;
    let addresses = config.get("cluster").and_then(|cluster| cluster.get("coordinators")?.as_array());
    let addresses = addresses.context("the cluster's file lists no coordinators")?.clone();
    let write = |(index, address)| {
        let mut only = vec![toml::Value::from(nowhere); addresses.len()];
        only[index] = address;
        config["cluster"]["coordinators"] = only.into();
        // The file holds a key, and this way only its owner can read it.
        let (_, path) = tempfile::NamedTempFile::new_in(directory)?.keep()?;
        std::fs::write(&path, config.to_string())?;
        Ok(path)
    };
    addresses.iter().cloned().enumerate().map(write).collect()
}
