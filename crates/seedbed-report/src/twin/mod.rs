//! What a sweep's twin runs show: its changes, and what could not be compared.
//!
//! All this belongs to the sweep. No run's verdict depends on it.

mod count;
#[cfg(feature = "cli")]
pub(crate) mod json;
mod lines;
mod reach;
pub(crate) mod story;
#[cfg(test)]
mod tests;
mod undecided;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use seedbed_format::{AcceptedChange, Against, Difference, GroupId, Run, Shrunk, Trace, Twin, Twins};

use self::count::Count;
use self::reach::Reach;
use crate::text::counted;

/// How many runs of each difference are kept, to find its example in.
const EXAMPLE_RUNS_MAX: usize = 4;
/// How many distinct reasons for not comparing a run are kept.
const REASONS_MAX: usize = 20;
/// Why a twin may not be [whole](Twins::is_whole).
const TOO_MANY: &str = "the builds differ in more ways than a run lists; compare one edit at a time";
const OLD_TWIN: &str = "seedbed 0.6.0 compared only a part of each run; sweep again with this release";

/// A difference that leans one way, and that wants an example.
#[derive(Clone, Debug)]
pub struct FoundChange {
    /// The difference.
    pub difference: Difference,
    /// Runs that have it, by their numbers. It comes earliest in the first.
    pub runs: Vec<(u64, Run)>,
}

/// A change, as the reports show it.
#[derive(Debug)]
pub(crate) struct Change {
    place: usize,
    /// The reason that was given, if it is accepted.
    pub accepted: Option<String>,
    /// `None` until the search for its example has ended.
    pub example: Option<Result<Example, String>>,
    /// Whether that search has been asked for.
    is_handed_out: bool,
}

/// The saved example of a change.
#[derive(Debug)]
pub(crate) struct Example {
    pub file: PathBuf,
    pub trace: Trace,
    pub shrunk: Shrunk,
}

/// Whether the last good build has a group's failure too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum OldBuild {
    /// A schedule gives it a failure of that group.
    Fails,
    /// A search has ruled that out.
    DoesNot,
    /// A search has not found it, but so many of its runs have a failure with that signature. That may be another bug.
    FailsAlike(u64),
    /// Neither could be shown, for this reason.
    Unknown(String),
}

/// The account of a sweep's twin runs.
#[derive(Debug)]
pub(crate) struct TwinTally {
    pub against: Against,
    count: Count,
    /// For each difference, the runs in which it comes earliest, by its position and their numbers.
    example_runs: BTreeMap<usize, BTreeMap<(u64, u64), Run>>,
    pub changes: Vec<Change>,
    /// Those that were printed, and that the count of all runs has not borne out.
    pub withdrawn: Vec<GroupId>,
    scenarios: BTreeMap<String, Reach>,
    /// The runs that have been added.
    added: BTreeSet<u64>,
    /// For each reason, how many runs were not compared, and the first.
    not_compared: BTreeMap<String, (u64, u64)>,
    old_failures: BTreeMap<GroupId, u64>,
    pub cpu: Duration,
    pub old_build: BTreeMap<GroupId, OldBuild>,
}

impl TwinTally {
    pub fn new(against: Against) -> Self {
        Self {
            against,
            count: Count::default(),
            example_runs: BTreeMap::new(),
            changes: Vec::new(),
            withdrawn: Vec::new(),
            scenarios: BTreeMap::new(),
            added: BTreeSet::new(),
            not_compared: BTreeMap::new(),
            old_failures: BTreeMap::new(),
            cpu: Duration::ZERO,
            old_build: BTreeMap::new(),
        }
    }

    /// Counts the twin of run `number`. Returns false, and changes nothing, if that has been done.
    ///
    /// The failures of a run whose defect `is_planted` say nothing of the old build.
    pub fn add(&mut self, number: u64, run: &Run, twin: &Twin, is_planted: bool) -> bool {
        if !self.added.insert(number) {
            return false;
        }
        match twin {
            Twin::Compared(twins) => {
                let failures = twins.old_failures.iter().filter(|_| !is_planted);
                failures.for_each(|&id| *self.old_failures.entry(id).or_default() += 1);
                self.add_compared(number, run, twins);
                if !twins.is_whole {
                    self.add_not_compared(
                        number,
                        if twins.differences.len() < Twins::LISTED_MAX { OLD_TWIN } else { TOO_MANY },
                    );
                }
            }
            Twin::NotCompared(why) => self.add_not_compared(number, why),
        }
        if self.count.is_due() {
            self.find_changes();
        }
        true
    }

    fn add_not_compared(&mut self, number: u64, why: &str) {
        let has_room = self.not_compared.len() < REASONS_MAX || self.not_compared.contains_key(why);
        let why = if has_room { why } else { "other reasons" };
        let (runs, first) = self.not_compared.entry(why.into()).or_insert((0, number));
        (*runs, *first) = (*runs + 1, number.min(*first));
    }

    fn add_compared(&mut self, number: u64, run: &Run, twins: &Twins) {
        self.cpu = self.cpu.saturating_add(twins.cpu);
        self.count.shuffled += u64::from(twins.is_shuffled);
        let places = self.count.add(number, run, twins.differences.iter().map(|(difference, _)| difference));
        let mut counted = Vec::new();
        for (place, (difference, index)) in places.into_iter().zip(&twins.differences) {
            let Some(place) = place else { continue };
            counted.push(difference);
            let runs = self.example_runs.entry(place).or_default();
            runs.insert((*index, number), run.clone());
            if runs.len() > EXAMPLE_RUNS_MAX {
                runs.pop_last();
            }
        }
        self.scenarios.entry(run.scenario.clone()).or_default().add(twins, &counted, &self.against.accepted);
    }

    /// Adds the changes that the runs so far show.
    fn find_changes(&mut self) {
        for place in self.count.find_changes(&self.accepted_ids()) {
            if self.changes.iter().all(|change| change.place != place) {
                let accepted = self.entry_for(self.count.seen[place].id).map(|entry| entry.reason.clone());
                self.changes.push(Change { place, accepted, example: None, is_handed_out: false });
            }
        }
    }

    /// Counts all votes afresh, so that the changes do not depend on the order in which the runs were added.
    pub fn settle(&mut self) {
        self.count.forget_changes();
        self.find_changes();
        let seen = &self.count.seen;
        let gone = self.changes.extract_if(.., |change| !seen[change.place].is_change);
        self.withdrawn.extend(gone.filter(|change| change.example.is_some()).map(|it| seen[it.place].id));
        self.changes.sort_by_key(|change| Reverse((seen[change.place].runs, seen[change.place].id)));
    }

    fn accepted_ids(&self) -> BTreeSet<GroupId> {
        self.against.accepted.iter().map(|entry| entry.change).collect()
    }

    fn entry_for(&self, id: GroupId) -> Option<&AcceptedChange> {
        self.against.accepted.iter().find(|entry| entry.change == id)
    }

    /// The changes that have been found since the last call.
    pub fn take_found(&mut self) -> Vec<FoundChange> {
        let found = |change: &Change| FoundChange {
            difference: self.difference(change).clone(),
            runs: self.example_runs[&change.place]
                .iter()
                .map(|(&(_, number), run)| (number, run.clone()))
                .collect(),
        };
        let found = self.changes.iter().filter(|change| !change.is_handed_out).map(found).collect();
        self.changes.iter_mut().for_each(|change| change.is_handed_out = true);
        found
    }

    /// Gives a change its example, or the reason why it has none, and returns its place among the changes.
    pub fn set_example(&mut self, id: GroupId, example: Result<(Trace, PathBuf), String>) -> Option<usize> {
        let place = self.changes.iter().position(|change| self.id(change) == id)?;
        self.changes[place].example = Some(example.map(|(trace, file)| {
            let decisions = trace.change.as_ref().map_or(0, |change| change.schedule.decisions.len() as u32);
            let nodes = trace.log().map_or(0, |log| log.nodes);
            Example { file, shrunk: Shrunk { nodes, decisions }, trace }
        }));
        Some(place)
    }

    /// Notes whether the last good build has the bug of a group, whose failure had `signature` before it was shrunk.
    pub fn set_old_build(&mut self, group: GroupId, signature: GroupId, fails: Result<bool, String>) {
        let answer = match (fails, self.old_failures.get(&signature)) {
            (Ok(true), _) => OldBuild::Fails,
            (_, Some(&runs)) => OldBuild::FailsAlike(runs),
            (Ok(false), None) => OldBuild::DoesNot,
            (Err(why), None) => OldBuild::Unknown(why),
        };
        self.old_build.insert(group, answer);
    }

    pub fn difference(&self, change: &Change) -> &Difference {
        &self.count.seen[change.place].difference
    }

    pub fn id(&self, change: &Change) -> GroupId {
        self.count.seen[change.place].id
    }

    pub fn runs(&self, change: &Change) -> u64 {
        self.count.seen[change.place].runs
    }

    pub fn unaccepted(&self) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(|change| change.accepted.is_none())
    }

    /// How many runs were compared, and how many of them differed.
    pub fn totals(&self) -> [u64; 2] {
        [self.scenarios.values().map(|of| of.runs).sum(), self.count.runs]
    }

    /// The share of all outputs that was compared.
    pub fn share(&self) -> f64 {
        let sum = |of: fn(&Reach) -> u64| self.scenarios.values().map(|it| of(it) as f64).sum::<f64>();
        match sum(|it| it.outputs) {
            _ if self.scenarios.is_empty() => 0.0,
            0.0 => 1.0,
            outputs => sum(|it| it.compared) / outputs,
        }
    }

    /// Why the sweep cannot say that nothing else has changed: a name and a clause for each reason. `judged` runs have
    /// verdicts.
    pub fn gaps(&self, judged: u64) -> Vec<(String, String)> {
        let mut gaps = Vec::from_iter(self.not_compared.iter().map(|(why, &(runs, first))| {
            let runs = counted(runs, "run");
            ("runs not compared".into(), format!("{runs} could not be compared (first run {first}): {why}"))
        }));
        if let Some(runs @ 1..) = judged.checked_sub(self.added.len() as u64) {
            gaps.push(("runs without twins".into(), format!("{} had no twin", counted(runs, "run"))));
        }
        // A change is not green either, and says more than the doubts that come with it.
        if self.unaccepted().next().is_some() {
            return gaps;
        }
        if self.count.left_out > 0 {
            let runs = counted(self.count.left_out, "run");
            gaps.push((
                "differences".into(),
                format!("there are too many kinds of difference, so {runs} did not count"),
            ));
        }
        if let Some(lean) = self.count.lean.as_ref().filter(|lean| lean.is_doubt) {
            gaps.push(("a lean".into(), format!("{lean}, which is too few to tell; run more seeds")));
        }
        let undecided = self.undecided();
        gaps.extend(undecided::told(&undecided).map(|gap| ("differences with no answer".into(), gap)));
        for (scenario, of) in &self.scenarios {
            let may_hide = of.accepted.iter().any(|&id| self.entry_for(id).is_some_and(|it| it.hides_rest));
            let offered = undecided.iter().filter(|it| of.has(it.subject)).map(|it| it.id);
            let entry = of
                .accepted
                .iter()
                .copied()
                .chain(offered)
                .chain(of.subjects().map(|(it, _)| Difference::id_of_subject(it)))
                .next();
            let gap = entry.and_then(|entry| of.gap(scenario, entry)).filter(|_| !may_hide);
            gaps.extend(gap.map(|gap| (format!("twins of {scenario}"), gap)));
        }
        gaps
    }
}
