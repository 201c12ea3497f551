//! What clients sent and got back, and the file that keeps it.
//!
//! The file has one JSON object a line. A verdict is written out once, when it is first printed, and reads refer
//! to it by position; two printings that differ in any field are two entries. All times come from one monotonic
//! clock, the recorder's, so "later" never compares two machines.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::suite::Suite;

/// Microseconds since the recording began.
pub type Time = u64;

/// A whole recording.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// What every submission sent.
    pub suite: Suite,
    /// Every distinct verdict that was printed.
    pub verdicts: Vec<Verdict>,
    /// Every command, in the order that they ended.
    pub operations: Vec<Operation>,
    /// What was done to the cluster, and when. The checker does not look at it.
    pub notes: Vec<(Time, String)>,
}

/// How a run ended.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "the names are the product's")]
pub enum Outcome {
    Pass,
    Fail,
    Diverged,
    Inconclusive,
}

/// What every attempt of one run must agree on.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Answer {
    /// How the run ended.
    pub outcome: Outcome,
    /// The check that failed.
    pub check: Option<String>,
    /// The hash of the event log.
    pub log_hash: Option<String>,
}

/// A verdict as printed.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Verdict {
    /// The run's number in its sweep.
    pub run: u64,
    /// The run's scenario.
    pub scenario: String,
    /// The run's seed, in decimal.
    pub seed: String,
    /// What the run found.
    #[serde(flatten)]
    pub answer: Answer,
    /// The BLAKE3 of the trace.
    pub checksum: String,
    /// Each of its failures.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failures: Vec<Failure>,
    /// A digest of the whole line. It covers the processor time, which tells one attempt's report from another's.
    #[serde(default)]
    pub line: String,
}

/// One of a run's failures.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Failure {
    /// The check that failed.
    pub check: String,
}

/// How many verdicts a sweep has, by outcome.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the names are the product's")]
pub struct Totals {
    pub pass: u64,
    pub fail: u64,
    pub diverged: u64,
    pub inconclusive: u64,
}

impl<'a> FromIterator<&'a Verdict> for Totals {
    fn from_iter<I: IntoIterator<Item = &'a Verdict>>(verdicts: I) -> Self {
        let mut totals = Self::default();
        for verdict in verdicts {
            *match verdict.answer.outcome {
                Outcome::Pass => &mut totals.pass,
                Outcome::Fail => &mut totals.fail,
                Outcome::Diverged => &mut totals.diverged,
                Outcome::Inconclusive => &mut totals.inconclusive,
            } += 1;
        }
        totals
    }
}

impl Totals {
    /// Whether no count exceeds the other's.
    pub fn within(self, other: Self) -> bool {
        self.pass <= other.pass
            && self.fail <= other.fail
            && self.diverged <= other.diverged
            && self.inconclusive <= other.inconclusive
    }
}

/// The last line of a read.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[expect(missing_docs, reason = "the names are the product's")]
pub struct Summary {
    pub planned: u64,
    #[serde(flatten)]
    pub totals: Totals,
    pub pending: u64,
    /// Absent from a history that was recorded without it.
    pub audits: Option<u64>,
    pub audits_pending: u64,
    #[serde(default)]
    pub audits_abandoned: u64,
    pub audit_mismatches: u64,
    pub unmet: Vec<serde_json::Value>,
}

/// One `seedbed` command.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Operation {
    /// A moment before the process started.
    pub start: Time,
    /// A moment after it ended.
    pub end: Time,
    /// Its exit status, or `None` if the recorder killed it. Any other signal is 128 and its number.
    pub exit: Option<i32>,
    /// The error that it printed, if any.
    pub error: Option<String>,
    /// What was asked, and the answer.
    pub exchange: Exchange,
}

/// A question and its answer.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Exchange {
    /// `sweep --detach`.
    Submit {
        /// The same for all tries of one submission.
        key: String,
        /// The id that came back.
        sweep: Option<String>,
    },
    /// `sweeps`, with the cluster's own totals for each. A read's summary may be the client's work.
    List(BTreeMap<String, Totals>),
    /// `wait` or `verdicts`.
    Read(Read),
    /// `fetch`.
    Fetch {
        /// The sweep asked about.
        sweep: String,
        /// Each run asked for, and the BLAKE3 of the file that was written for it.
        files: Vec<(u64, Option<String>)>,
    },
    /// `replay` of a fetched file.
    Replay {
        /// The sweep that the file came from.
        sweep: String,
        /// The run that it was fetched for.
        run: u64,
        /// Whether the shrunk schedule was replayed.
        shrunk: bool,
        /// What the replay found.
        answer: Option<Answer>,
    },
    /// `replay` of the file of a later failure.
    ReplayLater {
        /// The sweep that the file came from.
        sweep: String,
        /// The run that it was fetched for.
        run: u64,
        /// Which of the run's failures, counted from 1.
        failure: usize,
        /// What the replay found.
        answer: Option<Answer>,
    },
    /// `run`, on this machine and without the cluster.
    Local {
        /// The run's number in the suite.
        run: u64,
        /// What it found.
        answer: Option<Answer>,
    },
}

/// What `wait` or `verdicts` printed.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Read {
    /// The sweep asked about.
    pub sweep: String,
    /// Whether this was `wait`.
    pub waits: bool,
    /// The only coordinator that the client could reach, if it was confined to one.
    pub through: Option<usize>,
    /// Each verdict's position in [`History::verdicts`], and a moment after it was printed.
    pub seen: Vec<(usize, Time)>,
    /// A digest of its `search` and `measurement` lines, if it printed any.
    #[serde(default)]
    pub findings: Option<String>,
    /// Absent if the read was cut short.
    pub summary: Option<Summary>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
enum Line {
    Suite(Suite),
    Verdict(Verdict),
    Operation(Operation),
    Note(Time, String),
}

impl History {
    /// Reads a file that a [`Recorder`] wrote.
    pub fn read(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut history = Self::default();
        for (number, line) in (1..).zip(BufReader::new(file).lines()) {
            match serde_json::from_str(&line?).with_context(|| format!("{}:{number}", path.display()))? {
                Line::Suite(suite) => history.suite = suite,
                Line::Verdict(verdict) => history.verdicts.push(verdict),
                Line::Operation(operation) => history.operations.push(operation),
                Line::Note(time, text) => history.notes.push((time, text)),
            }
        }
        let known = |read: &Read| read.seen.iter().all(|&(index, _)| index < history.verdicts.len());
        anyhow::ensure!(history.reads().all(|(_, read)| known(read)), "a read names an unrecorded verdict");
        Ok(history)
    }

    /// Every `wait` and `verdicts`.
    pub fn reads(&self) -> impl Iterator<Item = (&Operation, &Read)> {
        self.operations.iter().filter_map(|operation| match &operation.exchange {
            Exchange::Read(read) => Some((operation, read)),
            _ => None,
        })
    }

    /// For each sweep and run, the verdict that any client saw first, and when.
    pub fn first_sightings(&self) -> HashMap<(&str, u64), (Time, &Verdict)> {
        let mut first = HashMap::new();
        for (_, read) in self.reads() {
            for &(index, time) in &read.seen {
                let verdict = &self.verdicts[index];
                let earliest = first.entry((read.sweep.as_str(), verdict.run)).or_insert((time, verdict));
                if time < earliest.0 {
                    *earliest = (time, verdict);
                }
            }
        }
        first
    }
}

/// Writes a history as it happens.
pub struct Recorder {
    began: Instant,
    writing: Mutex<Writing>,
}

struct Writing {
    file: BufWriter<File>,
    positions: HashMap<String, usize>,
    last_news: Instant,
}

impl Writing {
    fn append(&mut self, line: &Line) -> Result<()> {
        serde_json::to_writer(&mut self.file, line)?;
        Ok(writeln!(self.file)?)
    }
}

impl Recorder {
    /// Starts the clock and the file.
    pub fn create(path: &Path, suite: &Suite) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let began = Instant::now();
        let mut writing = Writing { file: BufWriter::new(file), positions: HashMap::new(), last_news: began };
        writing.append(&Line::Suite(suite.clone()))?;
        Ok(Self { began, writing: Mutex::new(writing) })
    }

    fn writing(&self) -> MutexGuard<'_, Writing> {
        self.writing.lock().expect("no writer panics")
    }

    /// The history's clock.
    pub fn now(&self) -> Time {
        self.began.elapsed().as_micros() as Time
    }

    /// How many distinct verdicts have been printed.
    pub fn verdicts(&self) -> usize {
        self.writing().positions.len()
    }

    /// How long ago a new verdict was last printed.
    pub fn quiet_for(&self) -> Duration {
        self.writing().last_news.elapsed()
    }

    /// Gives a verdict's position, and writes the verdict if it is new.
    pub fn verdict(&self, verdict: Verdict) -> Result<usize> {
        let mut writing = self.writing();
        let next = writing.positions.len();
        let position = *writing.positions.entry(verdict.line.clone()).or_insert(next);
        if position == next {
            writing.last_news = Instant::now();
            writing.append(&Line::Verdict(verdict))?;
        }
        Ok(position)
    }

    /// Writes a command that has ended.
    pub fn operation(&self, operation: Operation) -> Result<()> {
        let mut writing = self.writing();
        writing.append(&Line::Operation(operation))?;
        Ok(writing.file.flush()?)
    }

    /// Writes a remark for people, and shows it.
    pub fn note(&self, text: impl Into<String>) -> Result<()> {
        let (time, text) = (self.now(), text.into());
        eprintln!("{:8.2} s  {text}", seconds(time));
        let mut writing = self.writing();
        writing.append(&Line::Note(time, text))?;
        Ok(writing.file.flush()?)
    }
}

/// A time in seconds, for people.
pub fn seconds(time: Time) -> f64 {
    time as f64 / 1e6
}
