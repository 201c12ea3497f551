//! What is new, gone and still there between two sweeps.
//!
//! A rare bug fails in some sweeps and not in others. So before a group that only one sweep has is called new or gone,
//! its example is tried on the other sweep's build. That is evidence rather than proof.

use crate::record::{GroupRecord, SweepRecord};
use crate::text::{command, counted, grouped, printable};
use crate::{Status, Subject};
use seedbed_format::{GroupId, Signature};
use serde::Serialize;
use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;

/// Two shares of runs that are this many standard errors apart occur by chance about once in a thousand comparisons.
const STANDARD_ERRORS: f64 = 3.3;

/// A sweep's record, and the folder that holds its files.
#[derive(Debug)]
pub struct SweepFolder {
    /// The folder.
    pub path: PathBuf,
    /// The record in it.
    pub record: SweepRecord,
}

/// What happened when a group's example was tried on the build of the sweep that did not have the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Trial {
    /// That build fails in the same way.
    Fails,
    /// Neither the schedule nor any near it makes that build fail in the same way.
    Passes,
    /// It could not be tried, for this reason.
    Untried(String),
}

/// What became of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Change {
    New,
    Gone,
    Still,
}

/// One group in both sweeps. It is serialised as its `--json` line.
#[derive(Debug, Serialize)]
#[serde(tag = "type", rename = "group")]
pub struct ComparedGroup {
    id: GroupId,
    status: Change,
    #[serde(flatten)]
    signature: Signature,
    /// How many runs of the new sweep had it, out of how many of the scenarios concerned.
    runs: u64,
    total: u64,
    old_runs: u64,
    old_total: u64,
    size_changed: bool,
    known: bool,
    reason: Option<String>,
    trial: Option<Trial>,
    artifact: Option<String>,
}

/// Two sweeps, group by group. Displaying it gives the text for people.
#[derive(Debug)]
pub struct Comparison {
    subjects: [Subject; 2],
    /// The new groups first, then those that are gone, then those whose size changed, then the rest.
    pub groups: Vec<ComparedGroup>,
}

impl Comparison {
    /// Compares two sweeps. `try_example` gets the file of an example, and the other sweep, which lacks its group.
    pub fn new(
        old: &SweepFolder,
        new: &SweepFolder,
        mut try_example: impl FnMut(PathBuf, &SweepFolder) -> Trial,
    ) -> Self {
        let in_new = new.record.groups.iter().map(|group| (group, new));
        let only_in_old = old.record.groups.iter().filter(|group| new.record.group(group.id).is_none());
        let compare = |(group, sweep): (&GroupRecord, &SweepFolder)| {
            let file = group.artifact.as_ref().map(|name| sweep.path.join(name));
            let lacking = [old, new].into_iter().find(|other| other.record.group(group.id).is_none());
            let trial = lacking.map(|other| match &file {
                Some(file) => try_example(file.clone(), other),
                None => Trial::Untried("the group has no artifact".into()),
            });
            ComparedGroup::new(group, [&old.record, &new.record], trial, file)
        };
        let mut groups: Vec<_> = in_new.chain(only_in_old.map(|group| (group, old))).map(compare).collect();
        groups.sort_by_key(|group| (group.status, !group.size_changed));
        Self { subjects: [old, new].map(|sweep| sweep.record.subject.clone()), groups }
    }

    /// How the command should exit.
    pub fn status(&self) -> Status {
        if self.count(Change::New) > 0 { Status::Failed } else { Status::Passed }
    }

    fn count(&self, change: Change) -> usize {
        self.groups.iter().filter(|group| group.status == change).count()
    }
}

impl ComparedGroup {
    fn new(
        group: &GroupRecord,
        [old, new]: [&SweepRecord; 2],
        trial: Option<Trial>,
        file: Option<PathBuf>,
    ) -> Self {
        let (before, after) = (old.group(group.id), new.group(group.id));
        let was_listed = old.known.0.iter().any(|entry| entry.group == group.id);
        let status = match (before, after) {
            _ if trial == Some(Trial::Fails) => Change::Still,
            (None, _) if !was_listed => Change::New,
            (_, None) => Change::Gone,
            _ => Change::Still,
        };
        // Runs of a scenario that never has the group would only dilute its share.
        let scenarios: BTreeSet<_> =
            before.into_iter().chain(after).flat_map(|group| group.runs.keys()).collect();
        let [(old_runs, old_total), (runs, total)] = [(before, old), (after, new)].map(|(group, sweep)| {
            let runs = group.map_or(0, |group| group.runs.values().sum());
            (runs, scenarios.iter().filter_map(|&scenario| sweep.runs.get(scenario)).sum())
        });
        Self {
            id: group.id,
            status,
            signature: group.signature.clone(),
            runs,
            total,
            old_runs,
            old_total,
            size_changed: shares_differ((old_runs, old_total), (runs, total)),
            known: group.known.is_some(),
            reason: group.known.clone(),
            trial,
            artifact: file.map(|file| file.to_string_lossy().into_owned()),
        }
    }
}

/// Whether two counts, each out of a total, differ by more than chance explains. This is the two-proportion z-test
/// with Yates's correction, which keeps it cautious when the counts are small.
fn shares_differ(one: (u64, u64), other: (u64, u64)) -> bool {
    if one.1 == 0 || other.1 == 0 {
        return false;
    }
    let [(a, m), (b, n)] = [one, other].map(|(count, total)| (count as f64, total as f64));
    let (pooled, weight) = ((a + b) / (m + n), 1.0 / m + 1.0 / n);
    (a / m - b / n).abs() - weight / 2.0 > STANDARD_ERRORS * (pooled * (1.0 - pooled) * weight).sqrt()
}

impl fmt::Display for ComparedGroup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let has_grown = self.runs * self.old_total > self.old_runs * self.total;
        let word = match self.status {
            Change::New => "NEW",
            Change::Gone => "GONE",
            Change::Still if !self.size_changed => "STILL",
            Change::Still if has_grown => "MORE",
            Change::Still => "FEWER",
        };
        writeln!(f, "{word} {} {}", self.id, printable(&self.signature.to_string()))?;
        let [old_runs, old_total, runs] = [self.old_runs, self.old_total, self.runs].map(grouped);
        let chance = if self.size_changed { ", which chance does not explain" } else { "" };
        writeln!(f, "  from {old_runs} of {old_total} to {runs} of {}{chance}", counted(self.total, "run"))?;
        if let Some(reason) = &self.reason {
            writeln!(f, "  known: {}", printable(reason))?;
        }
        let other = if self.runs == 0 { "new" } else { "old" };
        match &self.trial {
            Some(Trial::Fails) => writeln!(f, "  its example fails on the {other} build too")?,
            Some(Trial::Passes) => {
                writeln!(f, "  its example does not fail in this way on the {other} build")?
            }
            Some(Trial::Untried(why)) => {
                writeln!(f, "  its example was not tried on the {other} build: {}", printable(why))?;
            }
            None => {}
        }
        match &self.artifact {
            Some(file) if self.status == Change::New || self.size_changed => {
                writeln!(f, "  {} --shrunk", printable(&command("replay", file.as_ref())))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [old, new] = self.subjects.each_ref().map(|subject| printable(&subject.to_string()));
        writeln!(f, "Old: {old}\nNew: {new}\n")?;
        self.groups.iter().try_for_each(|group| writeln!(f, "{group}"))?;
        let [new, gone, still] = [Change::New, Change::Gone, Change::Still].map(|change| self.count(change));
        let resized = self.groups.iter().filter(|group| group.status == Change::Still && group.size_changed);
        let word = self.status().word();
        write!(f, "{word} {new} new, {gone} gone, {still} still there ({} changed in size)", resized.count())
    }
}

#[cfg(test)]
mod tests {
    use super::shares_differ;
    use proptest::prelude::*;

    #[test]
    fn only_a_change_beyond_chance_counts() {
        for (runs, differ) in [(75, true), (6, true), (52, false), (29, false)] {
            assert_eq!(shares_differ((40, 200), (runs, 200)), differ, "{runs}");
        }
        assert!(!shares_differ((0, 200), (4, 200)) && !shares_differ((0, 0), (200, 200)));
    }

    proptest! {
        #[test]
        fn a_longer_sweep_with_the_same_share_is_no_change(fail in 0..500u64, pass in 0..500u64, times in 1..50u64) {
            prop_assert!(!shares_differ((fail, fail + pass), (fail * times, (fail + pass) * times)));
        }
    }
}
