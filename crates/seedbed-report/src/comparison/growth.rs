//! Whether a group's share of the runs has changed, and how small a change would have shown.
//!
//! A new bug that fails like an old one can only make the old group larger. Each scenario is tested by itself, so that a
//! large one cannot dilute a small one, and then all of them together.

use super::share::Share;
use crate::record::{GroupRecord, SweepRecord};
use seedbed_format::GroupId;
use std::collections::BTreeSet;

/// One share is above another by this many standard errors about once in 2,000 tests by chance.
const STANDARD_ERRORS: f64 = 3.3;

/// A group's share of some runs in the old sweep and in the new one.
#[derive(Clone, Copy, Debug, Default)]
struct Shares {
    old: Share,
    new: Share,
}

/// The tests of one group's size. The first is of all its scenarios together.
#[derive(Debug)]
pub(super) struct Tests(Vec<Shares>);

/// What those tests show.
#[derive(Clone, Copy, Debug)]
pub(super) struct Growth {
    pub has_grown: bool,
    pub has_shrunk: bool,
    /// The least share of the runs by which the group would have been seen to grow, if any is enough.
    pub noticeable: Option<f64>,
}

impl Tests {
    /// The tests of a group, in the scenarios that have it and that both sweeps ran.
    pub fn of(id: GroupId, sweeps: [&SweepRecord; 2]) -> Self {
        let scenarios = BTreeSet::from_iter(
            sweeps.iter().filter_map(|sweep| sweep.group(id)).flat_map(|it| it.runs.keys()),
        );
        let in_scenario = |scenario: &String| {
            let size = |group: &GroupRecord| group.runs.get(scenario).copied().unwrap_or(0);
            let [old, new] = sweeps.map(|sweep| Share {
                count: sweep.group(id).map_or(0, size),
                total: sweep.runs.get(scenario).copied().unwrap_or(0),
            });
            (old.total > 0 && new.total > 0).then_some(Shares { old, new })
        };
        let mut all = Vec::from_iter(scenarios.into_iter().filter_map(in_scenario));
        if all.len() > 1 {
            let sum = |sum: Shares, one: &Shares| Shares { old: sum.old + one.old, new: sum.new + one.new };
            all.insert(0, all.iter().fold(Shares::default(), sum));
        }
        Self(all)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The result, in a comparison that makes `tests` tests in all.
    ///
    /// The normal tail falls faster than `exp(-z²/2)`, so this bar keeps false alarms as rare as they are for one test.
    pub fn growth(&self, tests: usize) -> Growth {
        let bar = (STANDARD_ERRORS.powi(2) + 2.0 * (tests.max(1) as f64).ln()).sqrt();
        let noticeable = |&Shares { old, new }: &Shares| {
            let least = (0..=new.total).find(|&count| Share { count, ..new }.exceeds(old, bar))?;
            Some(Share { count: least, ..new }.fraction() - old.fraction())
        };
        Growth {
            has_grown: self.0.iter().any(|Shares { old, new }| new.exceeds(*old, bar)),
            has_shrunk: self.0.iter().any(|Shares { old, new }| old.exceeds(*new, bar)),
            noticeable: self.0.first().and_then(noticeable),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn growth(old: (u64, u64), new: (u64, u64), tests: usize) -> Growth {
        let [old, new] = [old, new].map(|(count, total)| Share { count, total });
        Tests(vec![Shares { old, new }]).growth(tests)
    }

    fn differ(old: (u64, u64), new: (u64, u64)) -> bool {
        let growth = growth(old, new, 1);
        growth.has_grown || growth.has_shrunk
    }

    #[test]
    fn only_a_change_beyond_chance_counts() {
        for (runs, differs) in [(75, true), (6, true), (52, false), (29, false)] {
            assert_eq!(differ((40, 200), (runs, 200)), differs, "{runs}");
        }
        assert!(!differ((0, 200), (4, 200)) && !differ((0, 0), (200, 200)));
    }

    #[test]
    fn one_of_many_groups_needs_a_larger_change() {
        assert_eq!([75, 90].map(|runs| growth((40, 200), (runs, 200), 50).has_grown), [false, true]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn a_longer_sweep_with_the_same_share_is_no_change(fail in 0..500u64, pass in 0..500u64, times in 1..50u64) {
            prop_assert!(!differ((fail, fail + pass), (fail * times, (fail + pass) * times)));
        }

        #[test]
        fn exactly_the_growth_that_is_called_noticeable_is_noticed(
            old in 0..=300u64, new in 0..=300u64, tests in 1..99usize,
        ) {
            let growth = growth((old, 300), (new, 300), tests);
            let rise = (new as f64 - old as f64) / 300.0;
            prop_assert_eq!(growth.has_grown, growth.noticeable.is_some_and(|least| rise > least - 1e-9));
        }
    }
}
