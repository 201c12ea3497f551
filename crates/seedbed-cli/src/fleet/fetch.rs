//! `seedbed fetch`.

use std::collections::HashMap;
use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use seedbed_fleet::client::{Client, ClientError, Follower, ReadUntil, SweepUpdate};
use seedbed_fleet::ledger::{Refusal, SavedVerdict, Sweep, SweepId, SweepSpec, SweepState};
use seedbed_fleet::protocol::sweeps::Rejection;
use seedbed_format::{Trace, write_whole};
use seedbed_report::{Status, say, shell_word};
use seedbed_runner::Build;
use tokio::task::spawn_blocking;

use super::target::SweepArgs;
use crate::exit::BadInput;

const EXAMPLES: &str = "\
Examples:
  seedbed fetch 5be0c41ad9173f62 17 --cluster client.toml --out 17.seedbed --with-build
  seedbed fetch 5be0c41ad9173f62 0..40000 --cluster client.toml --out traces";

/// Each file is synced, and syncs that overlap share one commit of the file system's journal.
const WRITES_AT_ONCE: usize = 16;

/// Download a run's trace or artifact
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    target: SweepArgs,
    /// The run's number, counted from 0 in suite order, or a range A..B of them
    #[arg(value_name = "RUN", value_parser = runs)]
    runs: Runs,
    /// Where to write it. For a range, a directory in which each run's file is RUN.seedbed
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Also save the build, in `builds/` beside the file, where `seedbed replay` finds it
    #[arg(long)]
    with_build: bool,
}

#[derive(Clone)]
enum Runs {
    One(u64),
    Several(Range<u64>),
}

fn runs(text: &str) -> Result<Runs, &'static str> {
    let number = |text: &str| text.trim().replace('_', "").parse().ok();
    let runs = match text.split_once("..") {
        None => number(text).map(Runs::One),
        Some((start, end)) => number(start)
            .zip(number(end))
            .filter(|(start, end)| start < end)
            .map(|(start, end)| Runs::Several(start..end)),
    };
    runs.ok_or("give a run's number, such as 17, or a range, such as 0..100")
}

impl Args {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        let mut client = self.target.cluster.connect()?;
        let (status, directory) = match &self.runs {
            Runs::One(run) => {
                (self.fetch_one(&mut client, *run).await?, self.out.parent().unwrap_or(Path::new("")))
            }
            Runs::Several(runs) => (self.fetch_several(&mut client, runs).await?, self.out.as_path()),
        };
        if self.with_build {
            let (sweep, _) = client.open(self.target.sweep).await?;
            let is_trusted = sweep.spec.submitter == Some(self.target.cluster.key()?);
            keep_build(&mut client, &sweep.spec, directory, is_trusted).await?;
        }
        Ok(status)
    }

    async fn fetch_one(&self, client: &mut Client, run: u64) -> anyhow::Result<ExitCode> {
        let file = match client.traces(self.target.sweep, vec![run]).await {
            Err(ClientError::Rejected(Rejection::Refused(pending @ Refusal::NoVerdict(_)))) => {
                let (sweep, _) = client.open(self.target.sweep).await?;
                say(&match Absence::of(&sweep, run) {
                    Absence::Pending => pending.to_string(),
                    Absence::NotStarted => format!("run {run} had not started when its sweep's time was up"),
                    Absence::CutOff => format!("run {run} has no verdict, and its sweep has ended"),
                });
                return Ok(Status::Inconclusive.into());
            }
            files => files?.swap_remove(0),
        };
        let trace = Trace::decode(&file)?;
        write_run(&self.out, &file, &trace)?;
        say(&format!("run {run} ({}) is in {}", trace.outcome(), shell_word(&self.out.to_string_lossy())));
        for (index, artifact) in trace.artifacts().iter().enumerate().skip(1) {
            let path = shell_word(&Trace::failure_path(&self.out, index).to_string_lossy()).to_string();
            say(&format!("its later failure of {:?} is also in {path}", artifact.shrunk.failure.check));
        }
        Ok(ExitCode::SUCCESS)
    }

    async fn fetch_several(&self, client: &mut Client, runs: &Range<u64>) -> anyhow::Result<ExitCode> {
        let mut follower = Follower::new(self.target.sweep, ReadUntil::CaughtUp);
        let (mut saved, mut last) = (HashMap::new(), None);
        while let Some(SweepUpdate { sweep, verdicts, .. }) = follower.next(client).await? {
            ensure!(
                runs.end <= sweep.totals.planned,
                BadInput(format!("the sweep's runs are 0..{}", sweep.totals.planned))
            );
            let wanted: Vec<_> = verdicts.iter().filter(|saved| runs.contains(&saved.run)).collect();
            let name = |saved: &SavedVerdict, _: &Trace| {
                Ok(self.out.join(format!("{}.{}", saved.run, Trace::EXTENSION)))
            };
            save_traces(client, sweep.id, &wanted, name, &mut saved).await?;
            last = Some(sweep);
        }
        let sweep = last.context("the cluster said nothing of the sweep")?;
        let mut counts = [0; 3];
        runs.clone()
            .filter(|run| !saved.contains_key(run))
            .for_each(|run| counts[Absence::of(&sweep, run) as usize] += 1);
        let [pending, not_started, cut_off] = counts;
        let mut text = format!(
            "{} runs are in {}; {pending} have no verdict yet",
            saved.len(),
            shell_word(&self.out.to_string_lossy())
        );
        text.extend(
            (not_started > 0).then(|| format!("; {not_started} had not started when the time was up")),
        );
        text.extend((cut_off > 0).then(|| format!("; {cut_off} get none, since the sweep has ended")));
        say(&text);
        Ok(if pending + cut_off == 0 { ExitCode::SUCCESS } else { Status::Inconclusive.into() })
    }
}

/// Why a run has no verdict.
enum Absence {
    Pending,
    NotStarted,
    CutOff,
}

impl Absence {
    fn of(sweep: &Sweep, run: u64) -> Self {
        match sweep.state {
            _ if sweep.is_out_of_time() && !sweep.admits(run) => Self::NotStarted,
            SweepState::Open | SweepState::Paused => Self::Pending,
            _ => Self::CutOff,
        }
    }
}

/// Downloads the file of each of `verdicts` to the path that `name` gives it. `paths` gets those that were written, by
/// run, also if others fail.
pub async fn save_traces(
    client: &mut Client,
    sweep: SweepId,
    mut verdicts: &[&SavedVerdict],
    name: impl Fn(&SavedVerdict, &Trace) -> io::Result<PathBuf>,
    paths: &mut HashMap<u64, PathBuf>,
) -> anyhow::Result<()> {
    while !verdicts.is_empty() {
        let files = client.traces_of(sweep, verdicts).await?;
        let writes = files.iter().cloned().zip(verdicts).map(async |(file, saved)| {
            let trace = Trace::decode(&file)?;
            let (run, path) = (saved.run, name(saved, &trace)?);
            spawn_blocking(move || write_run(&path, &file, &trace).map(|()| (run, path))).await?
        });
        let (mut writes, mut outcome) = (stream::iter(writes).buffer_unordered(WRITES_AT_ONCE), Ok(()));
        while let Some(written) = writes.next().await {
            outcome = outcome.and(written.map(|(run, path)| _ = paths.insert(run, path)));
        }
        outcome?;
        verdicts = verdicts.get(files.len()..).unwrap_or_default();
    }
    Ok(())
}

/// Downloads a sweep's build for the files in `directory`, unless it is there.
pub async fn keep_build(
    client: &mut Client,
    spec: &SweepSpec,
    directory: &Path,
    is_trusted: bool,
) -> anyhow::Result<()> {
    if !Build::is_kept_in(directory, spec.build) {
        write_file(&Build::kept_path(directory, spec.build), 0o777, &client.build(spec).await?)?;
    }
    if is_trusted {
        Build::trust_in(directory, spec.build)?;
    }
    Ok(())
}

/// Writes a run's file as it was stored, and beside it one for each later failure of its `trace`.
pub fn write_run(path: &Path, file: &[u8], trace: &Trace) -> anyhow::Result<()> {
    // The later failures of the run that had this name would pass for this one's. Equal runs may be written at once.
    if path.is_file()
        && let Ok(replaced) = Trace::read(path)
        && replaced != *trace
    {
        for (later, its_file) in replaced.later_files(path) {
            if fs::read(&later).is_ok_and(|found| found == its_file) {
                fs::remove_file(later)?;
            }
        }
    }
    write_file(path, 0o666, file)?;
    trace.later_files(path).try_for_each(|(path, file)| write_file(&path, 0o666, &file))
}

pub fn write_file(path: &Path, mode: u32, contents: &[u8]) -> anyhow::Result<()> {
    write_whole(path, mode, |file| file.write_all(contents))
        .with_context(|| format!("cannot write {}", path.display()))
}

#[test]
fn equal_runs_can_be_written_at_once() {
    let mut trace =
        Trace::decode(include_bytes!("../../../seedbed-format/tests/samples/fail.seedbed")).unwrap();
    let seedbed_format::Evidence::Failed(artifacts) = &mut trace.evidence else { unreachable!() };
    (0..8).for_each(|_| artifacts.push(artifacts.first().clone()));
    let (folder, file, start) =
        (tempfile::tempdir().unwrap(), trace.encode(), std::sync::Barrier::new(WRITES_AT_ONCE));
    let path = folder.path().join("run.seedbed");
    for _ in 0..5 {
        std::thread::scope(|scope| {
            for _ in 0..WRITES_AT_ONCE {
                scope.spawn(|| {
                    start.wait();
                    write_run(&path, &file, &trace).unwrap();
                    assert!(trace.later_files(&path).all(|(later, _)| later.exists()));
                });
            }
        });
    }
}
