//! Failures grouped by their signatures, each group with its smallest example.
//!
//! The example does not depend on the order in which verdicts arrive.

use super::saved::Saved;
use crate::text::{clipped, command, counted, shell_word};
use seedbed_format::{FailureSummary, GroupId, Run, RunOutcome, Signature};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

/// The most characters kept of one message.
pub(super) const MESSAGE_MAX: usize = 2000;
/// The most groups that are kept. Without a limit, a cause that includes a name or a time would make one for each run.
const GROUPS_MAX: usize = 1000;

/// A run that did not pass.
#[derive(Clone, Debug)]
pub(crate) struct Example {
    pub number: u64,
    pub run: Run,
    pub outcome: RunOutcome,
    /// The processor time of its own attempt.
    #[cfg_attr(not(feature = "cli"), expect(dead_code))]
    pub cpu: Duration,
    /// The failure that it is an example of.
    pub failure: Option<FailureSummary>,
    pub artifact: Option<PathBuf>,
}

impl From<Saved<'_>> for Example {
    fn from(saved: Saved<'_>) -> Self {
        Self::of(saved, saved.verdict.failure())
    }
}

impl Example {
    /// The run as an example of one of its failures.
    fn of(saved: Saved<'_>, failure: Option<&FailureSummary>) -> Self {
        let clip = |failure: &FailureSummary| FailureSummary {
            message: clipped(&failure.message, MESSAGE_MAX),
            ..failure.clone()
        };
        Self {
            number: saved.number,
            run: saved.run.clone(),
            outcome: saved.verdict.outcome,
            cpu: saved.verdict.cpu,
            failure: failure.map(clip),
            artifact: saved.artifact.map(PathBuf::from),
        }
    }

    /// Which run it is and, for a failure, how small it became.
    pub fn title(&self) -> String {
        let title = format!("run {}: {}, seed {}", self.number, self.run.scenario, self.run.seed);
        match self.failure.as_ref().map(|failure| failure.shrunk) {
            Some(size) => {
                let (nodes, decisions) = (counted(size.nodes, "node"), counted(size.decisions, "decision"));
                format!("{title}, shrunk to {nodes} and {decisions}")
            }
            None => title,
        }
    }

    pub fn message(&self) -> &str {
        self.failure.as_ref().map_or("", |failure| &failure.message)
    }

    /// The command that shows it again: a replay if the artifact is here, otherwise the run itself.
    pub fn command(&self) -> String {
        match &self.artifact {
            Some(path) if self.outcome == RunOutcome::Fail => format!("{} --shrunk", command("replay", path)),
            Some(path) => command("replay", path),
            None => {
                let Run { scenario, parameters, strategy, seed } = &self.run;
                let set = |(key, value)| format!(" --set {}", shell_word(&format!("{key}={value}")));
                let sets: String = parameters.iter().map(set).collect();
                format!("seedbed run {} --seed {seed} --strategy {strategy}{sets}", shell_word(scenario))
            }
        }
    }
}

/// The failures that share a signature.
#[derive(Debug)]
pub(crate) struct FailureGroup {
    pub id: GroupId,
    pub signature: Signature,
    pub runs: u64,
    pub smallest: Example,
}

impl FailureGroup {
    pub fn title(&self) -> String {
        self.signature.to_string()
    }
}

#[derive(Debug, Default)]
pub(crate) struct FailureGroups {
    by_id: BTreeMap<GroupId, FailureGroup>,
    /// Failures whose group would have been one too many.
    pub ungrouped: u64,
}

impl FailureGroups {
    /// Counts the run once in the group of each of its failures.
    pub fn add(&mut self, saved: Saved<'_>) {
        let mut counted = BTreeSet::new();
        for failure in &saved.verdict.failures {
            let id = failure.group();
            if counted.insert(id) {
                self.add_to(id, saved, failure);
            }
        }
    }

    fn add_to(&mut self, id: GroupId, saved: Saved<'_>, failure: &FailureSummary) {
        let full = self.by_id.len() == GROUPS_MAX;
        match self.by_id.get_mut(&id) {
            Some(group) => {
                group.runs += 1;
                let known = group.smallest.failure.as_ref().map(|failure| failure.shrunk);
                if (Some(failure.shrunk), saved.number) < (known, group.smallest.number) {
                    group.smallest = Example::of(saved, Some(failure));
                }
            }
            None if full => self.ungrouped += 1,
            None => {
                let smallest = Example::of(saved, Some(failure));
                self.by_id.insert(id, FailureGroup { id, signature: failure.signature(), runs: 1, smallest });
            }
        }
    }

    #[cfg(feature = "cli")]
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    /// The groups, the commonest first.
    pub fn sorted(&self) -> Vec<&FailureGroup> {
        let mut groups: Vec<_> = self.by_id.values().collect();
        groups.sort_by_key(|group| Reverse(group.runs));
        groups
    }
}
