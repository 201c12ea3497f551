//! Reports a sweep of a million runs, or `$RUNS`, of which one in ten fails, and prints the time and memory taken.
//!
//! `cargo bench -p seedbed-report >/dev/null` includes printing every JSON line and writing the files.

use seedbed_format::{Coverage, Digest, Extent, FailureSummary, Run, RunOutcome, Shrunk, Strategy, Verdict};
use seedbed_report::{Output, Reporter, Saved, Tally};
use std::time::{Duration, Instant};

fn main() -> std::io::Result<()> {
    let runs: u64 =
        std::env::var("RUNS").map_or(Ok(1_000_000), |text| text.parse()).map_err(std::io::Error::other)?;
    let named = |what: &str, count| (0..count).map(|number| (format!("{what} number {number}"), 3)).collect();
    let coverage =
        Coverage { reached: named("race", 20), exercised: named("check", 12), ..Coverage::default() };
    let pass = Verdict {
        outcome: RunOutcome::Pass,
        log_hash: Some(Digest::default()),
        checksum: Digest::default(),
        nodes: 64,
        datagrams: 80_000,
        cpu: Duration::from_millis(400),
        wall: Duration::ZERO,
        shards: 0,
        shrink_cpu: Duration::ZERO,
        counted_memory: 0,
        continued: None,
        twin: None,
        memory: 0,
        attempts: 1,
        failures: Vec::new(),
        extent: Extent::Whole,
        coverage,
    };
    let shrunk = Some(Shrunk { nodes: 2, decisions: 3 });
    let failure = FailureSummary {
        is_follower: false,
        possible_needs: None,
        former: None,
        check: "check".into(),
        cause: "cause".into(),
        circumstances: Vec::new(),
        message: "message".into(),
        shrunk,
    };
    let fail = Verdict { outcome: RunOutcome::Fail, failures: vec![failure], ..pass.clone() };
    let run = Run {
        scenario: "network".into(),
        parameters: Default::default(),
        strategy: Strategy::Guided,
        seed: 0,
    };

    let (folder, started) = (tempfile::tempdir()?, Instant::now());
    let output = Output { sweep: None, json: true, folder: Some(folder.path().into()) };
    let mut reporter = Reporter::start(Tally::new(runs), output);
    for step in 0..runs {
        // A prime stride visits every run once, out of order.
        let number = step * 7919 % runs;
        let verdict = if number.is_multiple_of(10) { &fail } else { &pass };
        reporter.verdict(Saved { number, run: &run, verdict, artifact: None })?;
    }
    reporter.finish()?;

    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    eprintln!("{runs} verdicts in {:.2?}; peak memory {peak}", started.elapsed());
    Ok(())
}
