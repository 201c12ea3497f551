//! Plays a script by the rules of the manual, and compares each entry that it predicts with the real log.
//!
//! The rules leave a few things open, such as a latency within its range or the order of a tie. There
//! the model looks at the next real entry to see what the simulator chose, and checks that the choice was
//! allowed. It reads a strategy's decisions from the recorded schedule, and checks them in the same way.
//!
//! | File | Rules |
//! | --- | --- |
//! | `actions` | What each line of a script does |
//! | `time` | What happens next while time passes |
//! | `nodes`, `turns`, `disk` | Boots, crashes and pauses; what a puppet does with an input; what a crash keeps |
//! | `network`, `links`, `gates` | When a datagram arrives, and what becomes of it |
//! | `hazards` | Swapped addresses and impairments |
//! | `faults`, `commands` | What a schedule may decide, and what its decisions do |
//! | `conditions`, `checks`, `windows`, `responses` | Waits, watches, monitors, windows and the end of a run |

mod actions;
mod checks;
mod commands;
mod conditions;
mod disk;
mod faults;
mod gates;
mod hazards;
mod links;
mod log;
mod network;
mod nodes;
mod responses;
mod time;
mod turns;
mod windows;

use std::collections::BTreeMap;

use seedbed_format::log::Entry;
use seedbed_format::{Conclusion, Schedule};

use crate::script::{Links, MILLI, Name, Nanos, Script};

/// What the simulator made of a script.
#[derive(Clone, Debug)]
pub struct Record {
    /// The whole event log.
    pub log: Vec<Entry>,
    /// The decisions that took effect.
    pub schedule: Schedule,
    /// Whether the run passed.
    pub conclusion: Conclusion,
    /// Whether the decisions came from a shrunk schedule, which may leave out what the script declares.
    pub shrunk: bool,
    /// Whether the attempt was to go on past the failures of windows and monitors.
    pub goes_on: bool,
}

/// The model and the simulator agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agreement {
    /// The index of the line whose check failed first, if the run failed because of one.
    pub failed_line: Option<usize>,
}

/// The first point at which the simulator did something that the rules do not allow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disagreement {
    /// How many entries of the log were as predicted.
    pub position: usize,
    /// What the model expected instead.
    pub reason: String,
}

/// Checks that `record` is what the rules make of `script`.
pub fn compare(script: &Script, record: &Record) -> Result<Agreement, Disagreement> {
    let mut model = Model::new(record);
    if let Err(Stop::Disagreed(disagreement)) = model.play(script) {
        return Err(disagreement);
    }
    model.compare_ending()?;
    Ok(Agreement { failed_line: model.failures.first().map(|failure| failure.line) })
}

/// Why the model stops before the end of the script.
enum Stop {
    Failed,
    Disagreed(Disagreement),
}

/// A check that fails by the rules.
struct Failure {
    /// The index of the line that made the check.
    line: usize,
    /// The check's name. The simulator names a wait as it likes.
    check: Option<String>,
    /// The cause, where the manual gives one.
    cause: Option<&'static str>,
}

/// The result of anything that can log an entry.
type Outcome<T = ()> = Result<T, Stop>;

/// The whole state of a run.
struct Model<'a> {
    record: &'a Record,
    /// How many entries of the real log have been predicted.
    position: usize,
    /// The index of the line that is being played.
    line: usize,
    now: Nanos,
    links: Links,
    nodes: Vec<nodes::NodeState>,
    /// How long after its exit a node boots again, if it does.
    downtime_after_exit: Option<Nanos>,
    /// The turn that has begun and is not finished, unless its node is paused.
    turn: Option<turns::Turn>,
    queue: time::Queue,
    network: network::Network,
    gates: BTreeMap<Name, gates::Gate>,
    faults: faults::Faults,
    link_rules: links::LinkRules,
    commands: commands::Commands,
    checks: checks::Checks,
    /// The failures that have been logged.
    failures: Vec<Failure>,
}

impl<'a> Model<'a> {
    fn new(record: &'a Record) -> Self {
        Self {
            record,
            position: 0,
            line: 0,
            now: 0,
            links: Links { least: 10 * MILLI, greatest: 60 * MILLI, keep_order: true, sync: 5 * MILLI },
            nodes: Vec::new(),
            downtime_after_exit: None,
            turn: None,
            queue: time::Queue::default(),
            network: network::Network::default(),
            gates: BTreeMap::new(),
            faults: faults::Faults::default(),
            link_rules: links::LinkRules::default(),
            commands: commands::Commands::default(),
            checks: checks::Checks::default(),
            failures: Vec::new(),
        }
    }

    /// Checks that the real log ends here, with the same verdict, and that its schedule has nothing left over.
    fn compare_ending(&self) -> Result<(), Disagreement> {
        let agrees = match &self.record.conclusion {
            Conclusion::Failed(reals) => {
                reals.len() == self.failures.len()
                    && self.failures.iter().zip(reals).all(|(expected, real)| {
                        expected.check.as_ref().is_none_or(|check| *check == real.check)
                            && expected.cause.is_none_or(|cause| cause == real.cause)
                    })
            }
            other => *other == Conclusion::Passed && self.failures.is_empty(),
        };
        let reason = if self.peek().is_some() {
            "the log should end here".into()
        } else if !agrees {
            let verdict = Vec::from_iter(self.failures.iter().map(|failure| (&failure.check, failure.cause)));
            format!("the failures should be {verdict:?}, but the conclusion is {:?}", self.record.conclusion)
        } else if let Some(decision) = self.unused_decision() {
            format!("the schedule has a decision that never took effect: {decision:?}")
        } else {
            return Ok(());
        };
        Err(Disagreement { position: self.position, reason })
    }
}
