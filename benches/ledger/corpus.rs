//! The verdict and the trace or artifact of each of a plan's runs, as a real build gives them.
//!
//! Running them takes far longer than saving them, so that is done beforehand, and once for each build.

use std::fs;
use std::path::Path;
use std::thread::available_parallelism;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use seedbed_format::encoding::compact;
use seedbed_format::{Digest, Plan, RunOutcome, Verdict};
use seedbed_runner::{Build, Jobs, Options};

/// By run. Verdicts stay encoded, in a fifth of the memory.
pub struct Corpus(Vec<(Bytes, Bytes)>);

impl Corpus {
    /// Reads the results from `directory`, or else makes them and keeps them there.
    pub fn load_or_make(build: &Build, plan: &Plan, directory: &Path) -> Result<Corpus> {
        let name = Digest::of(&compact::encode(&(build.digest(), plan)));
        let path = directory.join(format!("ledger-corpus-{name:.12}"));
        if !path.exists() {
            let unfinished = path.with_extension("part");
            fs::create_dir_all(directory)?;
            fs::write(&unfinished, compact::encode(&execute(build, plan)?))?;
            fs::File::open(&unfinished)?.sync_all()?;
            fs::rename(unfinished, &path)?;
        }
        Ok(Corpus(compact::decode(&fs::read(path)?)?))
    }

    pub fn len(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn verdict(&self, run: u64) -> Verdict {
        Verdict::decode(&self.0[run as usize].0).expect("a verdict was encoded")
    }

    pub fn trace(&self, run: u64) -> &Bytes {
        &self.0[run as usize].1
    }

    /// How many results there are of each kind, and how large.
    pub fn describe(&self) -> String {
        let (passes, others) =
            (0..self.len()).partition(|&run| self.verdict(run).outcome == RunOutcome::Pass);
        let sizes = |runs: Vec<u64>| {
            let mean = |size: fn(&(Bytes, Bytes)) -> usize| {
                runs.iter().map(|&run| size(&self.0[run as usize])).sum::<usize>() / runs.len().max(1)
            };
            let (verdict, file) = (mean(|result| result.0.len()), mean(|result| result.1.len()));
            format!("{} with a mean verdict of {verdict} bytes and file of {file}", runs.len())
        };
        format!("passes: {}; failures: {}", sizes(passes), sizes(others))
    }
}

fn execute(build: &Build, plan: &Plan) -> Result<Vec<(Bytes, Bytes)>> {
    let (mut results, start) = (vec![Default::default(); plan.len() as usize], Instant::now());
    let jobs = Jobs::new(available_parallelism()?);
    jobs.execute(build, &Options::default(), plan, |run, judged| {
        results[run as usize] = (judged.verdict.encode().into(), judged.file.into());
        anyhow::Ok(())
    })?;
    println!("executing the {} runs: {:.1?}", plan.len(), start.elapsed());
    Ok(results)
}
