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
}

impl Sum {
    pub fn add(&mut self, coverage: &Coverage) {
        for (name, &times) in &coverage.reached {
            slot(&mut self.reached, name).add(Reached { times, runs: u64::from(times > 0) });
        }
        for (name, &times) in &coverage.exercised {
            *slot(&mut self.exercised, name) |= times > 0;
        }
        for (name, &held) in &coverage.sometimes {
            *slot(&mut self.sometimes, name) |= held;
        }
    }

    pub fn unmet(&self) -> Vec<&str> {
        never(&self.sometimes)
    }

    pub fn unexercised(&self) -> Vec<&str> {
        never(&self.exercised)
    }
}

fn never(happened: &BTreeMap<String, bool>) -> Vec<&str> {
    happened.iter().filter(|(_, ever)| !**ever).map(|(name, _)| name.as_str()).collect()
}
