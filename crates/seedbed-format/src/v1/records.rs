//! Version 1 of traces, artifacts and verdicts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};

use super::convert::{one_as_list, option_as_list};
use super::log::Entry;
use super::schedule::Schedule;
use crate::digest::Digest;
use crate::encoding::compact;
use crate::ids::NodeId;

#[derive(Serialize, Deserialize)]
pub(super) struct Trace {
    build: Digest,
    run: Run,
    end: End,
}

#[derive(Serialize, Deserialize)]
pub(super) enum End {
    Passed(LogSummary),
    Failed(#[serde(serialize_with = "one_as_list")] Box<Artifact>),
    Diverged(Box<Divergence>),
    Inconclusive(Vec<String>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct LogSummary {
    hash: Digest,
    checkpoints: Vec<Checkpoint>,
    events: u64,
    datagrams: u64,
    nodes: u32,
    time: VirtualTime,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Run {
    scenario: String,
    pub(super) parameters: BTreeMap<String, String>,
    strategy: Strategy,
    seed: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Strategy {
    Plain,
    Dense,
    Pct,
    Guided,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Artifact {
    original: Reproduction,
    shrunk: Reproduction,
    last_events: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Reproduction {
    schedule: StoredSchedule,
    log: LogSummary,
    failure: Failure,
    participants: Vec<Participant>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum StoredSchedule {
    Whole(#[serde(serialize_with = "compact::serialize")] Schedule),
    Digested { digest: Digest, decisions: u64 },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Divergence {
    first: Side,
    second: Side,
    window: Range<u64>,
    at: Option<u64>,
    participants: Vec<Participant>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Side {
    description: String,
    log: LogSummary,
    entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Failure {
    check: String,
    cause: String,
    message: String,
    nodes: Vec<NodeId>,
    location: Option<Location>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Location {
    file: String,
    line: u32,
    column: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Checkpoint {
    events: u64,
    hash: [u8; 8],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Participant {
    id: NodeId,
    name: String,
    removable: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Coverage {
    reached: BTreeMap<String, u64>,
    exercised: BTreeMap<String, u64>,
    sometimes: BTreeMap<String, bool>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Verdict {
    outcome: Outcome,
    log_hash: Option<Digest>,
    checksum: Digest,
    nodes: u32,
    datagrams: u64,
    cpu: Duration,
    shrink_cpu: Duration,
    memory: u64,
    attempts: u32,
    #[serde(serialize_with = "option_as_list")]
    failures: Option<FailureSummary>,
    coverage: Coverage,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Outcome {
    Pass,
    Fail,
    Diverged,
    Inconclusive,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FailureSummary {
    check: String,
    cause: String,
    message: String,
    shrunk: Shrunk,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Shrunk {
    nodes: u32,
    decisions: u32,
}
