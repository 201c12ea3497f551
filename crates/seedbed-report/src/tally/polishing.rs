//! What polishing changes in a tally.
//!
//! A known failure is mostly only counted, so polishing is the first to replay and shrink it, and may find that the list
//! does not excuse it. Whatever ends a sweep therefore polishes the same [examples](Tally::examples), or says that it did not.

use super::groups::{Example, MESSAGE_MAX};
use super::saved::Saved;
use super::state::{LISTED_MAX, Tally};
use crate::text::{clipped, counted};
use seedbed_format::{GroupId, Trace};
use std::path::{Path, PathBuf};

/// How many of the groups that are not known are polished. The sweep is red whatever becomes of them.
const NEW_GROUPS_MAX: usize = 32;

/// The smallest example of a group.
#[derive(Clone, Debug)]
pub struct GroupExample {
    /// The group.
    pub group: GroupId,
    /// Whether the list of known failures covers it.
    pub is_known: bool,
    /// Whether the reports lead with it, since it is neither known nor folded beneath the others.
    pub is_leading: bool,
    /// The number of the example's run.
    pub number: u64,
    /// Which of that run's failures it is, from 0.
    pub index: usize,
    /// The file that has it as its first failure, if there is one on this machine.
    pub file: Option<PathBuf>,
}

impl Tally {
    /// The examples to be polished, those that are not known first. They do not depend on the order of the verdicts.
    pub fn examples(&self) -> Vec<GroupExample> {
        let (new, known) = self.new_and_known_groups();
        let examples = new.into_iter().take(NEW_GROUPS_MAX).chain(known).map(|group| GroupExample {
            group: group.id,
            is_known: group.known.is_some(),
            is_leading: group.is_leading(),
            number: group.smallest.number,
            index: group.smallest.index,
            file: group.smallest.artifact.clone(),
        });
        examples.collect()
    }

    /// Puts the failure of `trace` in the place of a group's example, unless polishing has moved it to another group. If it
    /// has thereby left the list of known failures, that no longer excuses its run.
    pub fn polished(&mut self, example: &GroupExample, trace: &Trace, file: Option<&Path>) {
        let (&GroupExample { group: id, number, .. }, verdict) = (example, trace.verdict().0);
        let (Some(group), Some(failure)) = (self.groups.by_id.get_mut(&id), verdict.failure()) else {
            return;
        };
        if example.is_known && self.known.list.entry_for(&trace.run.scenario, failure).is_none() {
            let saved = Saved { number, run: &trace.run, verdict: &verdict, artifact: file };
            self.groups.add_to(saved, 0, None, failure.group() == id, false);
            let scenario = self.scenarios.entry(trace.run.scenario.clone()).or_default();
            // A run that is not among these was excused, unless there are too many to list.
            if scenario.listed.len() < LISTED_MAX && scenario.listed.iter().all(|it| it.number != number) {
                scenario.known_runs -= 1;
                scenario.listed.push(Example::of(saved, 0));
            }
        } else if failure.group() == id && group.smallest.number == number {
            (group.smallest.failure, group.smallest.artifact) = (Some(failure.clone()), file.map(Into::into));
        }
    }

    /// Counts the run of an example that had another event log when it was replayed as one whose audit gave another hash.
    pub fn example_diverged(&mut self, example: &GroupExample, difference: &dyn std::fmt::Display) {
        let command = self.groups.by_id[&example.group].smallest.command();
        self.mismatch(example.number, &format!("replayed for polishing\n{difference}\n{command}"));
    }

    /// Notes that the example of a known group was not polished, so that the sweep cannot pass.
    pub fn left_unpolished(&mut self, group: GroupId, why: &str) {
        self.unpolished.insert(group, clipped(why, MESSAGE_MAX));
    }

    /// How many known groups were [left unpolished](Self::left_unpolished) and why, if any were.
    pub(crate) fn unpolished_line(&self) -> Option<String> {
        let (count, (_, why)) = (self.unpolished.len() as u64, self.unpolished.first_key_value()?);
        Some(format!(
            "no example was polished of {}, which may hide a new failure: {why}",
            counted(count, "known group")
        ))
    }
}
