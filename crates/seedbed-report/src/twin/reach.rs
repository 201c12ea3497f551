//! How much of one scenario's runs was compared, and in what they differed.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::{AcceptedChange, Difference, GroupId, Twins};

use super::count::RUNS_MIN;

/// A family of outputs must be compared in [`RUNS_MIN`] runs, or in one of so many that have it.
const FAMILY_DIVISOR: u64 = 10;

#[derive(Debug, Default)]
pub(super) struct Reach {
    pub runs: u64,
    pub outputs: u64,
    pub compared: u64,
    /// For each family of outputs, the runs that list it, and those of them in which it was compared.
    families: BTreeMap<String, [u64; 2]>,
    /// For each subject that differed, whether every run that had it has excused it.
    subjects: BTreeMap<String, bool>,
    /// The accepted ids that its runs had.
    pub accepted: BTreeSet<GroupId>,
}

impl Reach {
    /// Adds a run, of whose differences these are counted.
    pub fn add(&mut self, twins: &Twins, differences: &[&Difference], accepted: &[AcceptedChange]) {
        let compared = twins.compared.min(twins.outputs);
        self.runs += 1;
        self.outputs = self.outputs.saturating_add(twins.outputs);
        self.compared = self.compared.saturating_add(compared);
        for (family, &is_compared) in &twins.families {
            let [runs, compared] = self.families.entry(family.clone()).or_default();
            (*runs, *compared) = (*runs + 1, *compared + u64::from(is_compared));
        }
        let subjects = BTreeSet::from_iter(differences.iter().flat_map(|it| it.subjects()));
        for &subject in &subjects {
            *self.subjects.entry(subject.into()).or_insert(true) &= twins.excused.contains(subject);
        }
        if !accepted.is_empty() {
            let ids = differences.iter().map(|it| it.id());
            let ids = ids.chain(subjects.into_iter().map(Difference::id_of_subject));
            self.accepted.extend(ids.filter(|&id| accepted.iter().any(|entry| entry.change == id)));
        }
    }

    /// Whether a run differed in `subject`.
    pub fn has(&self, subject: &str) -> bool {
        self.subjects.contains_key(subject)
    }

    /// Each subject in which a run differed, and whether the old build draws it at random.
    pub fn subjects(&self) -> impl Iterator<Item = (&str, bool)> {
        self.subjects.iter().map(|(subject, &is_drawn)| (&**subject, is_drawn))
    }

    /// What lies behind its differences, unless that is little. `entry` is the id of one that could accept it.
    pub fn gap(&self, scenario: &str, entry: GroupId) -> Option<String> {
        let is_missed = |[runs, compared]: [u64; 2]| {
            runs >= RUNS_MIN && compared < RUNS_MIN && compared * FAMILY_DIVISOR < runs
        };
        let missed = self.families.iter().filter(|&(_, &runs)| is_missed(runs));
        let missed = Vec::from_iter(missed.map(|(family, _)| format!("`{family}`")));
        let what = if self.outputs - self.compared > self.outputs / 2 {
            let share = self.compared as f64 * 100.0 / self.outputs as f64;
            format!("only {share:.1}% of what the nodes of {scenario} did was")
        } else if !missed.is_empty() {
            format!("in {scenario}, {} was hardly ever", missed.join(" and "))
        } else {
            return None;
        };
        Some(format!(
            "{what} compared, since the builds part at differences that may hide others; compare with a build that has \
             only those that are meant, or add `hides_rest = true` to an entry for {entry}"
        ))
    }
}
