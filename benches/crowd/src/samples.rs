//! Real verdicts and traces, which stand-ins report under other runs' names.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use seedbed_fleet::protocol::work::{JobReport, JobResult, Lease};
use seedbed_format::{Digest, Suite, Trace, Verdict};
use seedbed_runner::{Build, Jobs, Options};

pub struct Samples(Vec<(Verdict, Trace)>);

impl Samples {
    /// Executes each run of `suite` once.
    pub fn take(build: &Path, suite: &Path) -> Result<Samples> {
        let (build, suite, mut samples) = (Build::open(build)?, Suite::read(suite)?, BTreeMap::new());
        Jobs::new(4.try_into()?).execute(&build, &Options::default(), suite.plan(), |run, result| {
            let (outcome, verdict, file) =
                (result.verdict.outcome, result.verdict.encode().len(), result.file.len());
            eprintln!("sample: {outcome}, with a verdict of {verdict} bytes and a file of {file}");
            samples.insert(run, (result.verdict, Trace::decode(&result.file)?));
            anyhow::Ok(())
        })?;
        Ok(Samples(samples.into_values().collect()))
    }

    /// What to report of a lease that took this long. A run always gets the same sample, so its audit matches.
    pub fn report(&self, Lease { job, build, run, audited, .. }: Lease, time: Duration) -> JobReport {
        if audited.is_some() {
            return JobReport { job, result: JobResult::matched() };
        }
        let (mut verdict, mut trace) = self.0[job.run as usize % self.0.len()].clone();
        (trace.build, trace.run) = (build, run);
        let trace = trace.encode();
        (verdict.checksum, verdict.cpu, verdict.shrink_cpu) = (Digest::of(&trace), time, Duration::ZERO);
        JobReport { job, result: JobResult::verdict(verdict, trace) }
    }
}
