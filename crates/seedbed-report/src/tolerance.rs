//! Whether a measurement has grown by more than its table's `tolerance`, judged seed by seed.
//!
//! Each seed gives an *excess*: by how much the new value is above the old one and its tolerance, as a share of the greater
//! of the two. So a large run counts as much as a small one. A harmless edit can send one seed's run another way, so the
//! mean excess must be on one side of zero by more than chance. Otherwise nothing can be told.
//! An excess is at most 1 however slow its seed became, so a pass also needs the sum of the values to be within the tolerance.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use seedbed_format::{Measurement, Plan, Series, Tables, Tolerance};
use serde::{Deserialize, Serialize};

use crate::status::Status;
use crate::text::{counted, grouped};

/// How seldom chance may give so great an excess, for a measurement to be beyond its tolerance, and for it to be within.
const BEYOND_CHANCE: f64 = 0.005;
const WITHIN_CHANCE: f64 = 0.1;

/// A scenario with a strategy and settings: one `[[runs]]` table, or one combination of its `matrix`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cell {
    pub scenario: String,
    pub strategy: String,
    pub params: BTreeMap<String, String>,
}

impl From<&Series> for Cell {
    fn from(series: &Series) -> Self {
        let params = series.settings.iter().map(|(name, set)| (name.clone(), set.to_string())).collect();
        Self { scenario: series.scenario.clone(), strategy: series.strategy.to_string(), params }
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}", self.scenario, self.strategy)?;
        self.params.iter().try_for_each(|(name, value)| write!(f, ", {name}={value}"))?;
        write!(f, ")")
    }
}

/// The tolerance of one measurement in one cell.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Bound {
    #[serde(flatten)]
    pub cell: Cell,
    pub name: String,
    tolerance: Tolerance,
}

/// A bound, and the seeds that have been held against it. It displays as a clause.
#[derive(Clone, Debug)]
pub struct JudgedTolerance {
    pub(crate) bound: Bound,
    /// The seeds that have both values, and those of them that have an excess above zero.
    seeds: u64,
    exceeding: u64,
    /// The sum of their excesses, and that of the squares.
    sum: f64,
    squares: f64,
    /// The sums of their old and new values.
    totals: [f64; 2],
    /// The seeds that have only the old value, and those that have only the new.
    lone: [u64; 2],
}

impl JudgedTolerance {
    pub(crate) fn new(bound: Bound) -> Self {
        Self { bound, seeds: 0, exceeding: 0, sum: 0.0, squares: 0.0, totals: [0.0; 2], lone: [0; 2] }
    }

    /// Adds a seed that both builds or sweeps ran, with its old value and its new one.
    pub(crate) fn add(&mut self, values: [Option<f64>; 2]) {
        let [Some(old), Some(new)] = values else {
            (0..2).for_each(|side| self.lone[side] += u64::from(values[side].is_some()));
            return;
        };
        let scale = old.abs().max(new.abs()).max(f64::MIN_POSITIVE);
        let excess = new / scale - old / scale - self.bound.tolerance.share() * old.abs() / scale;
        // Exactly the tolerance is within it, however it is rounded.
        let excess = if excess.abs() < 1e-9 { 0.0 } else { excess };
        (self.seeds, self.exceeding) = (self.seeds + 1, self.exceeding + u64::from(excess > 0.0));
        (self.sum, self.squares) = (self.sum + excess, self.squares + excess * excess);
        self.totals = [self.totals[0] + old, self.totals[1] + new];
    }

    /// A bound on how often chance gives a sum so far from zero, if each excess is as likely to have either sign. It is
    /// Hoeffding's inequality for those signs. Unlike Student's test, it holds for counts, which often tie.
    fn chance(&self) -> f64 {
        (-self.sum * self.sum / (2.0 * self.squares)).exp()
    }

    /// Whether the new side lacks it in more seeds than chance explains. What never ends has no time.
    /// Chance gains as many seeds as it loses, so only the gained ones show how great it is.
    fn has_gone_missing(&self) -> bool {
        let [lost, gained] = self.lone.map(|seeds| seeds as f64);
        lost - gained > 2.0 * (2.0 * gained).sqrt() || self.lone[0] > self.lone[1] + self.seeds
    }

    /// Whether the sum over the seeds is beyond the tolerance.
    fn has_outgrown(&self) -> bool {
        let [old, new] = self.totals;
        new - old > self.bound.tolerance.share() * old.abs()
    }

    /// What it makes of the exit status.
    pub fn status(&self) -> Status {
        if self.sum > 0.0 && self.chance() <= BEYOND_CHANCE {
            Status::Failed
        } else if self.seeds == 0 || self.has_gone_missing() {
            Status::Inconclusive
        } else if self.exceeding == 0
            || self.sum < 0.0 && self.chance() <= WITHIN_CHANCE && !self.has_outgrown()
        {
            Status::Passed
        } else {
            Status::Inconclusive
        }
    }

    /// What it is about, in words that are the same from night to night.
    pub(crate) fn name(&self) -> String {
        format!("{} in {}", self.bound.name, self.bound.cell)
    }

    /// By what share the sum over the seeds has grown, unless it was zero.
    fn growth(&self) -> Option<f64> {
        let [old, new] = self.totals;
        (old != 0.0).then(|| (new - old) / old.abs())
    }
}

impl fmt::Display for JudgedTolerance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, tolerance, seeds) = (self.name(), self.bound.tolerance, counted(self.seeds, "seed"));
        if self.seeds == 0 {
            let why = match self.lone {
                [0, 0] => {
                    "no seed was run on both sides and measured it; see to the name, and use the same seeds"
                }
                [_, 0] => "only the old side measured it",
                _ => "no seed measured it on both sides",
            };
            return write!(f, "{name} cannot be held to its tolerance of {tolerance}: {why}");
        }
        let growth =
            self.growth().map_or("was 0".into(), |growth| format!("changed by {:+.1}%", growth * 100.0));
        write!(
            f,
            "{name} {growth} over {seeds}, of which {} exceeded its tolerance of {tolerance}",
            grouped(self.exceeding)
        )?;
        match self.status() {
            Status::Inconclusive if self.has_gone_missing() => {
                write!(f, ", but {} no longer measured it", counted(self.lone[0], "seed"))
            }
            Status::Inconclusive if self.sum < 0.0 && self.has_outgrown() => {
                write!(f, ", and those take the total beyond it")
            }
            Status::Inconclusive => write!(f, ", which may or may not be chance; run more seeds"),
            _ if self.lone[0] > 0 => {
                let [lost, gained] = self.lone.map(|seeds| counted(seeds, "seed"));
                write!(f, "; only the old side measured it in {lost}, and only the new in {gained}")
            }
            _ => Ok(()),
        }
    }
}

/// Its `--json` line.
impl Serialize for JudgedTolerance {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        #[serde(tag = "type", rename = "tolerance")]
        struct Line<'a> {
            #[serde(flatten)]
            cell: &'a Cell,
            name: &'a str,
            tolerance: f64,
            outcome: String,
            seeds: u64,
            exceeding: u64,
            growth: Option<f64>,
        }
        let (Bound { cell, name, tolerance }, outcome) = (&self.bound, self.status().word().to_lowercase());
        let (tolerance, seeds, exceeding) = (tolerance.share(), self.seeds, self.exceeding);
        Line { cell, name, tolerance, outcome, seeds, exceeding, growth: self.growth() }.serialize(serializer)
    }
}

/// The bounds of a sweep's tables, which its twin runs are held against.
#[derive(Debug, Default)]
pub(crate) struct Tolerances {
    pub all: Vec<JudgedTolerance>,
    /// For each series, by the number that follows its last run's, the places of its bounds.
    by_series: BTreeMap<u64, Vec<usize>>,
    /// Each seed that has been added, with the place of its bound. Two tables with the same settings make the same run of it.
    added: BTreeSet<(usize, u64)>,
}

impl Tolerances {
    pub fn new(plan: &Plan, tables: &Tables) -> Self {
        let (mut tolerances, mut places) = (Self::default(), BTreeMap::new());
        for (runs, series) in plan.series() {
            let own = tables.of(runs.start).into_iter().flat_map(|(_, table)| &table.tolerance).map(
                |(name, &tolerance)| {
                    let bound = Bound { cell: series.into(), name: name.clone(), tolerance };
                    *places.entry(bound).or_insert_with_key(|bound| {
                        tolerances.all.push(JudgedTolerance::new(bound.clone()));
                        tolerances.all.len() - 1
                    })
                },
            );
            let own = own.collect();
            tolerances.by_series.insert(runs.end, own);
        }
        tolerances
    }

    /// Adds what the old build and the new one measured in run `number`, which has `seed`.
    pub fn add(&mut self, number: u64, seed: u64, measurements: &[BTreeMap<String, Measurement>; 2]) {
        for &place in self.by_series.range(number + 1..).next().into_iter().flat_map(|(_, places)| places) {
            if !self.added.insert((place, seed)) {
                continue;
            }
            let judged = &mut self.all[place];
            judged.add(measurements.each_ref().map(|side| side.get(&judged.bound.name).map(|it| it.value)));
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn status(values: impl IntoIterator<Item = [Option<f64>; 2]>) -> Status {
        let cell = Cell::from(&Series::new("network", seedbed_format::Seeds::only(0)));
        let mut judged =
            JudgedTolerance::new(Bound { cell, name: "time".into(), tolerance: "10%".parse().unwrap() });
        values.into_iter().for_each(|values| judged.add(values));
        judged.status()
    }

    /// Runs of many sizes, each of whose values is off by up to `noise` either way.
    fn night(rng: &mut Rng, seeds: u32, factor: f64, noise: f64) -> Status {
        status((0..seeds).map(|_| {
            let size = f64::from(rng.u32(1..1000));
            [size, size * factor].map(|value| Some(value * (1.0 + noise * (2.0 * rng.f64() - 1.0))))
        }))
    }

    #[test]
    fn a_fifth_more_is_red_and_noise_is_not() {
        let rng = &mut Rng::with_seed(1);
        for _ in 0..200 {
            assert_eq!([night(rng, 11, 1.2, 0.0), night(rng, 1500, 1.2, 0.4)], [Status::Failed; 2]);
            assert_eq!([night(rng, 1, 1.1, 0.0), night(rng, 1500, 1.0, 0.4)], [Status::Passed; 2]);
            assert_ne!(night(rng, 20, 1.0, 0.4), Status::Failed);
            assert_ne!(night(rng, 20, 1.3, 0.4), Status::Passed);
        }
    }

    #[test]
    fn a_minority_of_much_slower_runs_is_red() {
        assert_eq!(
            status((0..300).map(|seed| [Some(1.0), Some(if seed % 3 == 0 { 3.0 } else { 1.0 })])),
            Status::Failed
        );
    }

    #[test]
    fn a_few_runs_that_take_the_total_beyond_the_tolerance_are_not_green() {
        let of =
            |slow| status((0..300).map(|seed| [Some(1.0), Some(if seed % 20 == 0 { slow } else { 1.0 })]));
        assert_eq!([of(100.0), of(2.0)], [Status::Inconclusive, Status::Passed]);
    }

    #[test]
    fn lost_seeds_are_chance_only_as_far_as_gained_ones_show_it() {
        let of = |both, lost, gained| {
            let kinds = [([Some(1.0); 2], both), ([Some(1.0), None], lost), ([None, Some(1.0)], gained)];
            status(kinds.into_iter().flat_map(|(values, seeds)| vec![values; seeds]))
        };
        assert_eq!([of(4, 4, 0), of(1000, 1, 0), of(1000, 6, 1)], [Status::Inconclusive; 3]);
        assert_eq!([of(4, 0, 4), of(20, 3, 1), of(1000, 60, 50)], [Status::Passed; 3]);
    }

    #[test]
    fn what_was_not_measured_on_both_sides_is_not_green() {
        assert_eq!(status([]), Status::Inconclusive);
        assert_eq!(status([[Some(1.0), Some(2.0)]]), Status::Inconclusive);
        assert_eq!(
            status((0..100).map(|seed| [Some(1.0), (seed % 10 > 0).then_some(1.0)])),
            Status::Inconclusive
        );
        assert_eq!(status([[Some(0.0), Some(0.0)]]), Status::Passed);
        assert_eq!(status([[Some(0.0), Some(5.0)]; 11]), Status::Failed);
    }

    #[test]
    fn equal_excesses_are_red_only_once_chance_would_seldom_give_so_many() {
        let of = |seeds| status(vec![[Some(1.0), Some(2.0)]; seeds]);
        assert_eq!([of(2), of(10), of(11)], [Status::Inconclusive, Status::Inconclusive, Status::Failed]);
        let mut rng = Rng::with_seed(1);
        for seeds in 2..20 {
            let mut night = || status((0..seeds).map(|_| [(); 2].map(|()| Some(f64::from(rng.u8(1..=2))))));
            assert!((0..1000).filter(|_| night() == Status::Failed).count() <= 5, "{seeds} seeds");
        }
    }
}
