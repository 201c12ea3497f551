//! The evidence that a scenario's passes were not empty, summed over its runs.

use super::slot;
use seedbed_format::Coverage;
use std::collections::BTreeMap;

/// How often a situation occurred.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reached {
    pub times: u64,
    /// The runs in which it occurred at all.
    pub runs: u64,
}

impl Reached {
    pub fn add(&mut self, other: Self) {
        self.times = self.times.saturating_add(other.times);
        self.runs += other.runs;
    }
}

/// Names have no limit here: dropping a `sometimes` could turn a sweep green.
#[derive(Debug, Default)]
pub(crate) struct Sum {
    pub reached: BTreeMap<String, Reached>,
    exercised: BTreeMap<String, bool>,
    sometimes: BTreeMap<String, bool>,
    faults: BTreeMap<String, bool>,
}

impl Sum {
    pub fn add(&mut self, coverage: &Coverage) {
        merge(&mut self.reached, &coverage.reached, |sum, times| {
            sum.add(Reached { times, runs: u64::from(times > 0) });
        });
        merge(&mut self.exercised, &coverage.exercised, |ever, times| *ever |= times > 0);
        merge(&mut self.sometimes, &coverage.sometimes, |ever, held| *ever |= held);
        merge(&mut self.faults, &coverage.faults, |ever, occurred| *ever |= occurred);
    }

    pub fn unmet(&self) -> Vec<&str> {
        never(&self.sometimes)
    }

    pub fn unexercised(&self) -> Vec<&str> {
        never(&self.exercised)
    }

    pub fn unused_faults(&self) -> Vec<&str> {
        never(&self.faults)
    }
}

/// Adds each of a run's values to the sum of its name. Runs mostly have the same names, so the two are walked
/// side by side as far as that works, and only the rest are looked up.
fn merge<S: Default, V: Copy>(
    sums: &mut BTreeMap<String, S>,
    run: &BTreeMap<String, V>,
    add: impl Fn(&mut S, V),
) {
    let mut values = run.iter().peekable();
    for (name, sum) in sums.iter_mut().take(2 * run.len()) {
        if let Some((_, &value)) = values.next_if(|(next, _)| *next == name) {
            add(sum, value);
        }
    }
    values.for_each(|(name, &value)| add(slot(sums, name), value));
}

fn never(happened: &BTreeMap<String, bool>) -> Vec<&str> {
    happened.iter().filter(|(_, ever)| !**ever).map(|(name, _)| name.as_str()).collect()
}

#[test]
fn merging_adds_each_value_once_whichever_names_the_two_share() {
    let names = |set: u32| (0..6).filter(move |bit| set >> bit & 1 == 1).map(|bit| bit.to_string());
    for (ours, theirs) in (0..64).flat_map(|ours| (0..64).map(move |theirs| (ours, theirs))) {
        let mut sums: BTreeMap<_, u32> = names(ours).map(|name| (name, 10)).collect();
        let mut expected = sums.clone();
        names(theirs).for_each(|name| *expected.entry(name).or_default() += 1);
        merge(&mut sums, &names(theirs).map(|name| (name, 1)).collect(), |sum, value| *sum += value);
        assert_eq!(sums, expected);
    }
}
