//! Which run each number of a sweep stands for, worked out from the suite file alone.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// The parts of a suite file that name its runs.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Suite {
    runs: Vec<Entry>,
}

/// One `[[runs]]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Entry {
    /// The scenario's name.
    pub scenario: String,
    seeds: Seeds,
    strategy: Option<String>,
    #[serde(default)]
    set: BTreeMap<String, serde_json::Value>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
struct Seeds(Range<u64>);

impl TryFrom<String> for Seeds {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let (first, end) = text.split_once("..").context("seeds must be written A..B")?;
        Ok(Self(first.trim().replace('_', "").parse()?..end.trim().replace('_', "").parse()?))
    }
}

impl From<Seeds> for String {
    fn from(seeds: Seeds) -> Self {
        format!("{:?}", seeds.0)
    }
}

impl Suite {
    /// Reads a suite file.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
        read().with_context(|| format!("cannot read the suite {}", path.display()))
    }

    /// How many runs a sweep of this suite has.
    pub fn planned(&self) -> u64 {
        self.runs.iter().map(Entry::count).sum()
    }

    /// The entry and seed of a run, or `None` if the suite has no such run.
    pub fn run(&self, mut run: u64) -> Option<(&Entry, u64)> {
        for entry in &self.runs {
            if run < entry.count() {
                return Some((entry, entry.seeds.0.start + run));
            }
            run -= entry.count();
        }
        None
    }
}

impl Entry {
    fn count(&self) -> u64 {
        self.seeds.0.end.saturating_sub(self.seeds.0.start)
    }

    /// The arguments with which `seedbed run` does the same as this entry.
    pub fn arguments(&self) -> Vec<String> {
        let strategy = self.strategy.iter().map(|name| format!("--strategy={name}"));
        let set = self.set.iter().map(|(key, value)| match value.as_str() {
            Some(text) => format!("--set={key}={text}"),
            None => format!("--set={key}={value}"),
        });
        [self.scenario.clone()].into_iter().chain(strategy).chain(set).collect()
    }
}
