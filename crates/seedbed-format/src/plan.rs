//! The runs of a sweep, stored as the rules that produce them.
//!
//! A plan's size depends on the lines of its suite, not on how many runs they name, so it can be
//! replicated and sent to every worker. Everyone who holds it computes the same run from an index.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::run::{Run, Strategy};
use crate::setting::{Ranges, Seeds, Setting, SettingError};

/// The runs of one scenario over a range of seeds. A `[[runs]]` table of a suite has one for each range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    /// The scenario's name.
    pub scenario: String,
    /// One run is made of each.
    pub seeds: Seeds,
    /// What chooses the faults.
    pub strategy: Strategy,
    /// The parameters that are set.
    pub settings: BTreeMap<String, Setting>,
}

impl Series {
    /// The runs of `scenario` over `seeds`, with the default strategy and parameters.
    pub fn new(scenario: &str, seeds: Seeds) -> Self {
        Self { scenario: scenario.into(), seeds, strategy: Strategy::default(), settings: BTreeMap::new() }
    }

    /// The run of one seed.
    pub fn run(&self, seed: u64) -> Run {
        let parameters = self.settings.iter().map(|(name, set)| (name.clone(), set.value(name, seed)));
        Run {
            scenario: self.scenario.clone(),
            parameters: parameters.collect(),
            strategy: self.strategy,
            seed,
        }
    }

    /// Those of its settings from which each run draws.
    pub fn ranges(&self) -> Ranges {
        let mut ranges = self.settings.clone();
        ranges.retain(|_, setting| matches!(setting, Setting::Drawn { .. }));
        ranges
    }

    /// The runs that draw the least and the greatest value of each range, among the first 100,000 seeds.
    /// If a scenario rejects any run's values, it most likely rejects one of these.
    pub fn extremes(&self) -> impl Iterator<Item = Run> {
        const SEEDS_MAX: u64 = 100_000;
        let count = self.seeds.count().map_or(SEEDS_MAX, |count| count.min(SEEDS_MAX));
        let seeds = self.settings.iter().filter_map(move |(name, setting)| {
            let Setting::Drawn { spread, .. } = *setting else { return None };
            let seeds = (0..count).map(|offset| self.seeds.first() + offset);
            let draws: Vec<_> = seeds.map(|seed| (crate::setting::draw(name, seed, spread), seed)).collect();
            Some([draws.iter().min()?.1, draws.iter().max()?.1])
        });
        seeds.flatten().map(|seed| self.run(seed))
    }
}

/// A plan would have more than [`Plan::RUNS_MAX`] runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a sweep can have at most {} runs; use fewer seeds, or several sweeps", Plan::RUNS_MAX)]
pub struct TooManyRuns;

/// An ordered list of runs, numbered from 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Series>", into = "Vec<Series>")]
pub struct Plan {
    series: Vec<Series>,
    /// The indices of each series' runs.
    indices: Vec<Range<u64>>,
}

impl Plan {
    /// The most runs that a plan may have. A coordinator keeps a few bytes of memory for each.
    pub const RUNS_MAX: u64 = 10_000_000;

    /// The runs of each series in turn.
    pub fn new(series: Vec<Series>) -> Result<Self, TooManyRuns> {
        let mut indices = Vec::with_capacity(series.len());
        let mut start = 0;
        for one in &series {
            let count =
                one.seeds.count().filter(|count| *count <= Self::RUNS_MAX - start).ok_or(TooManyRuns)?;
            indices.push(start..start + count);
            start += count;
        }
        Ok(Self { series, indices })
    }

    /// Adds `offset` to every seed.
    pub fn offset_seeds(&mut self, offset: u64) -> Result<(), SettingError> {
        self.series
            .iter_mut()
            .try_for_each(|series| series.seeds.offset_by(offset).map(|it| series.seeds = it))
    }

    /// The number of runs.
    pub fn len(&self) -> u64 {
        self.indices.last().map_or(0, |last| last.end)
    }

    /// Whether there are no runs.
    pub fn is_empty(&self) -> bool {
        self.series.is_empty()
    }

    /// The run at `index`, if the plan is that long.
    pub fn run(&self, index: u64) -> Option<Run> {
        let (start, series) = self.series_of(index)?;
        Some(series.run(series.seeds.first() + (index - start)))
    }

    /// The ranges from which the run at `index` draws.
    pub fn ranges_of(&self, index: u64) -> Ranges {
        self.series_of(index).map(|(_, series)| series.ranges()).unwrap_or_default()
    }

    /// The series that has the run at `index`, with the index of its first run.
    pub fn series_of(&self, index: u64) -> Option<(u64, &Series)> {
        let position = self.indices.partition_point(|indices| indices.end <= index);
        Some((self.indices.get(position)?.start, &self.series[position]))
    }

    /// Every run, in order.
    pub fn runs(&self) -> impl Iterator<Item = Run> + '_ {
        (0..).map_while(|index| self.run(index))
    }

    /// Each series, with the indices of its runs.
    pub fn series(&self) -> impl Iterator<Item = (Range<u64>, &Series)> {
        self.indices.iter().cloned().zip(&self.series)
    }
}

impl TryFrom<Vec<Series>> for Plan {
    type Error = TooManyRuns;
    fn try_from(series: Vec<Series>) -> Result<Self, TooManyRuns> {
        Self::new(series)
    }
}

impl From<Plan> for Vec<Series> {
    fn from(plan: Plan) -> Self {
        plan.series
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::compact;

    fn series(scenario: &str, seeds: &str) -> Series {
        Series::new(scenario, seeds.parse().unwrap())
    }

    #[test]
    fn runs_are_numbered_in_suite_order() {
        let plan = Plan::new(vec![series("network", "5..7"), series("storm", "0..1")]).unwrap();
        let runs: Vec<_> = plan.runs().map(|run| format!("{} {}", run.scenario, run.seed)).collect();
        assert_eq!(runs, ["network 5", "network 6", "storm 0"]);
        assert_eq!((plan.len(), plan.run(3)), (3, None));
    }

    #[test]
    fn a_million_runs_take_a_few_bytes() {
        let mut million = series("network", "1_000_000");
        million.settings.insert("nodes".into(), "50..501".parse().unwrap());
        let plan = Plan::new(vec![million]).unwrap();
        let bytes = compact::encode(&plan);
        assert!(bytes.len() < 40, "{} bytes", bytes.len());
        assert_eq!(compact::decode::<Plan>(&bytes).unwrap().run(999_999), plan.run(999_999));
    }

    #[test]
    fn an_oversized_plan_is_refused_even_from_the_network() {
        for seeds in ["6_000_000", "0..=18446744073709551615"] {
            let bytes = compact::encode(&vec![series("a", seeds), series("b", seeds)]);
            assert!(compact::decode::<Plan>(&bytes).is_err(), "{seeds}");
        }
    }
}
