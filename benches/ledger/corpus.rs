//! The verdict and the trace or artifact of each of a plan's runs, as a real build gives them.
//!
//! Running them takes far longer than saving them, so that is done beforehand, and once for each build. A larger
//! sweep can be made of copies, each with a trace that names its own run.

use std::fs;
use std::path::Path;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use seedbed_format::encoding::compact;
use seedbed_format::{Digest, Plan, RunOutcome, Seeds, Series, Trace, Verdict};
use seedbed_runner::{Build, Jobs, Options};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub struct Corpus {
    /// By executed run. Verdicts stay encoded, in a fifth of the memory.
    executed: Vec<(Bytes, Bytes)>,
    /// How many runs of `plan` each of those stands for.
    copies: u64,
    pub plan: Plan,
}

impl Corpus {
    /// Reads the results from `directory`, or else makes them and keeps them there.
    pub fn load_or_make(build: &Build, plan: &Plan, copies: u64, directory: &Path) -> Result<Corpus> {
        let name = Digest::of(&compact::encode(&(build.digest(), plan)));
        let path = directory.join(format!("ledger-corpus-{name:.12}"));
        if !path.exists() {
            let unfinished = path.with_extension("part");
            fs::create_dir_all(directory)?;
            fs::write(&unfinished, compact::encode(&execute(build, plan)?))?;
            fs::File::open(&unfinished)?.sync_all()?;
            fs::rename(unfinished, &path)?;
        }
        let enlarged = plan.series().map(|(runs, series)| {
            let seeds = Seeds::new(runs.start * copies..runs.end * copies).expect("a series has runs");
            Series { seeds, ..series.clone() }
        });
        let plan = if copies == 1 { plan.clone() } else { Plan::new(enlarged.collect())? };
        Ok(Corpus { executed: compact::decode(&fs::read(path)?)?, copies, plan })
    }

    pub fn len(&self) -> u64 {
        self.plan.len()
    }

    /// A run's verdict, and its trace or artifact.
    pub fn result(&self, run: u64) -> (Verdict, Bytes) {
        let (runs, _) = self.plan.series().find(|(runs, _)| runs.contains(&run)).expect("the run is planned");
        let original =
            runs.start / self.copies + (run - runs.start) % ((runs.end - runs.start) / self.copies);
        let (verdict, file) = &self.executed[original as usize];
        if self.copies == 1 {
            return (decode(verdict), file.clone());
        }
        let mut trace = Trace::decode(file).expect("a trace was encoded");
        trace.run = self.plan.run(run).expect("the run is planned");
        let file = trace.encode();
        (Verdict { checksum: Digest::of(&file), ..decode(verdict) }, file.into())
    }

    /// How many results there are of each kind, and how large.
    pub fn describe(&self) -> String {
        let (passes, others) =
            self.executed.iter().partition(|(verdict, _)| decode(verdict).outcome == RunOutcome::Pass);
        let sizes = |runs: Vec<&(Bytes, Bytes)>| {
            let mean = |size: fn(&(Bytes, Bytes)) -> usize| {
                runs.iter().map(|&run| size(run)).sum::<usize>() / runs.len().max(1)
            };
            let (verdict, file) = (mean(|result| result.0.len()), mean(|result| result.1.len()));
            format!("{} with a mean verdict of {verdict} bytes and file of {file}", runs.len())
        };
        format!("passes: {}; failures: {}", sizes(passes), sizes(others))
    }
}

fn decode(verdict: &[u8]) -> Verdict {
    Verdict::decode(verdict).expect("a verdict was encoded")
}

fn execute(build: &Build, plan: &Plan) -> Result<Vec<(Bytes, Bytes)>> {
    let (mut results, start) = (vec![Default::default(); plan.len() as usize], Instant::now());
    let jobs = Jobs::new(available_parallelism()?);
    println!(
        "first executing {} runs on {} cores, which is done once for each build",
        plan.len(),
        jobs.count
    );
    let (mut done, mut told_at) = (0, start);
    jobs.execute(build, &Options::default(), plan, |run, judged| {
        results[run as usize] = (judged.verdict.encode().into(), judged.file.into());
        done += 1;
        if told_at.elapsed() >= PROGRESS_INTERVAL {
            told_at = Instant::now();
            let left = start.elapsed().mul_f64((plan.len() - done) as f64 / done as f64);
            println!("  {done} runs after {:.0?}, about {left:.0?} left", start.elapsed());
        }
        anyhow::Ok(())
    })?;
    println!("executing the {} runs: {:.1?}", plan.len(), start.elapsed());
    Ok(results)
}
