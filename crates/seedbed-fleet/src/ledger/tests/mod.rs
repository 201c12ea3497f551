//! Whole ledgers on real disks and sockets, in one process; and the sample commands that all tests share.

mod absent;
mod ballots;
pub mod cluster;
mod damage;
mod disks;
mod faults;
mod files;
mod forks;
mod links;
mod outgrown;
mod owners;
mod races;
mod released;
mod replaced;
mod restarts;
mod room;
mod running;
mod samples;
mod space;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Mutex;

use bytes::Bytes;
use seedbed_format::{Coverage, Digest, Plan, RunOutcome, Seeds, Series, Verdict};

use super::{Command, PackedVerdict, SweepId, SweepSpec};

pub const SWEEP: SweepId = SweepId(7);
pub const BUILD: &[u8] = b"a build";

/// The data directories whose disks are to seem large and nearly full, with their free bytes.
pub static LOW_DISKS: Mutex<BTreeMap<PathBuf, u64>> = Mutex::new(BTreeMap::new());
/// The data directories whose file systems do not say how full they are.
pub static HUNG_DISKS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Bytes that depend on `seed` and do not compress.
pub fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.into()
}

pub fn spec() -> SweepSpec {
    SweepSpec { build: Digest::of(BUILD), build_file: Digest::of(BUILD), ..SweepSpec::default() }
}

pub fn submit(sweep: SweepId, spec: SweepSpec, runs: u64) -> Command {
    let plan = Plan::new(vec![Series::new("network", Seeds::new(0..runs).unwrap())]).unwrap();
    Command::Submit { sweep, spec, plan }
}

/// Uploads the build and submits [`SWEEP`].
pub fn begin(runs: u64) -> Vec<Command> {
    Command::upload(BUILD.into()).chain([submit(SWEEP, spec(), runs)]).collect()
}

/// A verdict whose log hash and checksum follow from `trace`.
pub fn verdict(outcome: RunOutcome, trace: &[u8]) -> PackedVerdict {
    PackedVerdict::from(Verdict {
        outcome,
        log_hash: (outcome != RunOutcome::Inconclusive).then(|| Digest::of(&trace[1..])),
        checksum: Digest::of(trace),
        nodes: 50,
        datagrams: 1000,
        cpu: Default::default(),
        wall: Default::default(),
        shards: 0,
        shrink_cpu: Default::default(),
        counted_memory: 0,
        memory: 0,
        attempts: 1,
        failures: Vec::new(),
        extent: Default::default(),
        continued: None,
        twin: None,
        coverage: Coverage::default(),
    })
}

pub fn save(sweep: SweepId, run: u64, outcome: RunOutcome, trace: Bytes) -> Command {
    Command::Save { sweep, run, verdict: verdict(outcome, &trace), worker: "w".into(), trace: Some(trace) }
}

/// The trace that [`pass`] gives to `run`.
pub fn trace_of(run: u64) -> Bytes {
    noise(run, 700)
}

pub fn pass(run: u64) -> Command {
    save(SWEEP, run, RunOutcome::Pass, trace_of(run))
}
