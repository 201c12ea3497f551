//! Version 1 of what a runner and a build say to each other, from the runner's side.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};

use super::convert::{convert, one_as_list};
use super::log::{Entry, Label, mark_routine_events};
use super::records::{Checkpoint, Coverage, Failure, Participant, Run};
use super::schedule::{Decision, Schedule, Step};
use crate::digest::Digest;
use crate::encoding::{Malformed, compact};
use crate::ids::{EventId, NodeId};
use crate::protocol;

/// Reads a build's first message.
pub(crate) fn hello(body: &[u8]) -> Result<protocol::Hello, Malformed> {
    convert(&compact::decode::<Hello>(body)?)
}

/// Writes the two messages that ask for an attempt. This fails if version 1 cannot express them.
pub(crate) fn request(
    terms: &protocol::Terms,
    attempt: &crate::attempt::Attempt,
) -> Result<[Vec<u8>; 2], Malformed> {
    let mut attempt = convert::<Attempt>(attempt)?;
    attempt.run.parameters.values_mut().for_each(|value| *value = as_version_1_read_it(value));
    Ok([compact::encode(&convert::<Terms>(terms)?), compact::encode(&attempt)])
}

/// A version 1 build expects the command to have trimmed a parameter's value, and to have ungrouped its digits.
fn as_version_1_read_it(value: &str) -> String {
    let value = value.trim();
    let grouped = value.contains('_').then(|| crate::setting::whole_number(value)).flatten();
    grouped.map_or_else(|| value.to_owned(), |number| number.to_string())
}

/// Reads one message of a build's answer.
pub(crate) fn reply(body: &[u8]) -> Result<protocol::Reply, Malformed> {
    let (mut reply, unread) = compact::decode_prefix::<Reply>(body)?;
    match &mut reply {
        Reply::Ending(ending) if !unread.is_empty() => ending.excesses = compact::decode(unread)?,
        _ => compact::decode::<()>(unread)?,
    }
    let mut reply = convert(&reply)?;
    if let protocol::Reply::Entries(entries) = &mut reply {
        mark_routine_events(entries);
    }
    Ok(reply)
}

#[derive(Serialize, Deserialize)]
struct Hello {
    scenarios: Vec<ScenarioListing>,
    withheld: Vec<Guard>,
}

#[derive(Serialize, Deserialize)]
struct ScenarioListing {
    name: String,
    parameters: Vec<Parameter>,
    origin: Origin,
}

#[derive(Serialize, Deserialize)]
struct Parameter {
    name: String,
    default: String,
}

#[derive(Serialize, Deserialize)]
struct Origin {
    package: Option<String>,
    target: String,
    debug: bool,
}

#[derive(Serialize, Deserialize)]
enum Guard {
    FixedAddresses,
    SystemCalls,
    CycleCounter,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Terms {
    limits: Limits,
    log_filter: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Limits {
    cpu: Duration,
    stuck: Duration,
    memory: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Attempt {
    run: Run,
    choices: Choices,
    log: Option<Filter>,
    survey: Option<Vec<NodeId>>,
    give_up_at: VirtualTime,
}

#[derive(Serialize, Deserialize)]
enum Choices {
    Strategy,
    Recorded(#[serde(deserialize_with = "compact::deserialize")] Schedule),
    Search {
        #[serde(deserialize_with = "compact::deserialize")]
        network: Schedule,
        salt: u64,
    },
    Sketched(Sketch),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Sketch {
    #[serde(deserialize_with = "compact::deserialize")]
    schedule: Schedule,
    sends: Vec<Sending>,
    slack: Duration,
    keep_arrivals: bool,
    drop_others: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Filter {
    nodes: Vec<NodeId>,
    time: Range<VirtualTime>,
    indices: Range<u64>,
    last: Option<u32>,
    payloads: bool,
}

#[derive(Serialize, Deserialize)]
struct Sending {
    id: EventId,
    from: NodeId,
    to: NodeId,
    label: Label,
    at: VirtualTime,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Entries(Vec<Entry>),
    Ending(Box<Ending>),
    Report(Report),
}

#[derive(Serialize, Deserialize)]
struct Ending {
    conclusion: Conclusion,
    log_hash: Digest,
    checkpoints: Vec<Checkpoint>,
    events: u64,
    datagrams: u64,
    time: VirtualTime,
    nodes: u32,
    participants: Vec<Participant>,
    #[serde(serialize_with = "compact::serialize")]
    schedule: Option<Schedule>,
    unmatched: u32,
    coverage: Coverage,
    survey: Option<Survey>,
    /// The earliest builds end the message before this field, so [`reply`] reads it separately.
    #[serde(skip_deserializing)]
    excesses: BTreeMap<EventId, Excess>,
}

#[derive(Serialize, Deserialize)]
enum Conclusion {
    Passed,
    Failed(#[serde(serialize_with = "one_as_list")] Failure),
    Unfinished(String),
    Rejected(String),
}

#[derive(Serialize, Deserialize)]
enum Excess {
    Length,
    Kind,
}

#[derive(Serialize, Deserialize)]
struct Survey {
    #[serde(serialize_with = "compact::serialize")]
    stand_ins: Vec<Step>,
    sends: Vec<Sending>,
    #[serde(serialize_with = "compact::serialize")]
    latencies: Vec<Decision>,
    #[serde(serialize_with = "compact::serialize")]
    timed: Vec<Decision>,
    contacts: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Report {
    usage: Usage,
    unfinished: Option<Unfinished>,
    output: String,
}

#[derive(Serialize, Deserialize)]
struct Usage {
    cpu: Duration,
    peak_memory: u64,
}

#[derive(Serialize, Deserialize)]
enum Unfinished {
    Cpu(Duration),
    Stuck(Duration),
    Memory(u64),
    Died(String),
}
