//! Since when a failure was inevitable.
//!
//! Branches leave its schedule after evenly spaced events. Wherever the odds rise between two of those, the one in the
//! middle is tried too, until the rise belongs to one event or is lost in chance. Every event gets the same seeds.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use seedbed_format::log::Filter;
use seedbed_format::{Odds, OddsAfter, Tally, Trace, Which};

use super::Stem;
use crate::executor::{Executor, Order, Priority};
use crate::replay::only_failures;
use crate::{Error, Runner};

/// Into how many stretches the log is divided at first.
const STRETCHES: u64 = 12;

impl Runner {
    /// The odds of a trace's failure along one of its schedules, from a branch for each of `seeds`.
    pub fn odds(&mut self, trace: &Trace, which: Which, seeds: &[u64]) -> Result<Odds, Error> {
        let (stem, ending) = self.stem(trace, which, Filter { indices: 0..0, ..Filter::default() }, drop)?;
        let (_, by) = *stem.failure.as_ref().ok_or_else(|| only_failures(trace, "odds"))?;
        let (last, tries) = (ending.events.saturating_sub(1), seeds.len() as u32);
        let helpers = &mut self.quiet_helpers(Priority::Tasks).lasting();
        let mut counts = BTreeMap::new();
        let mut wanted = Vec::from_iter((0..=STRETCHES).map(|part| last * part / STRETCHES));
        wanted.dedup();
        while !wanted.is_empty() {
            counts.extend(self.count_failures(helpers, &stem, &wanted, seeds)?);
            wanted = middles(&counts);
        }
        let mut points: Vec<OddsAfter> = Vec::new();
        self.log(trace, which, Filter::default(), |entry| {
            if let Some(previous) = points.last_mut()
                && previous.index + 1 == entry.index
                && previous.entry.id == entry.id
                && entry.decided
                && entry.what.datagram().is_some()
            {
                previous.entry = entry.clone();
            }
            points.extend(counts.get(&entry.index).map(|&tally| OddsAfter {
                index: entry.index,
                entry,
                tally,
            }));
        })?;
        Ok(Odds { tries, by, points })
    }

    /// What the branches from each of these events show about the stem's failure.
    fn count_failures(
        &mut self,
        helpers: &mut Executor,
        stem: &Stem,
        events: &[u64],
        seeds: &[u64],
    ) -> Result<BTreeMap<u64, Tally>, Error> {
        let jobs = events.iter().flat_map(|&after| seeds.iter().map(move |&seed| (after, seed)));
        let work = |runner: &mut Self, (after, seed), tell: &dyn Fn(_)| {
            tell((
                after,
                runner.recurrence_in(stem, stem.branch(after, seed))?.expect("only a failure has odds"),
            ));
            Ok(())
        };
        let mut counts = BTreeMap::<_, Tally>::new();
        self.execute_on(helpers, jobs, Order::Jobs, work, |(after, recurrence)| {
            counts.entry(after).or_default().add(&recurrence);
            ControlFlow::<()>::Continue(())
        })?;
        Ok(counts)
    }
}

/// The events to try next: one within each stretch over which the odds rise, or become certain.
fn middles(counts: &BTreeMap<u64, Tally>) -> Vec<u64> {
    let last_doubt = counts.iter().rfind(|(_, tally)| !tally.is_certain()).map(|(index, _)| *index);
    let stretches =
        counts.iter().zip(counts.iter().skip(1)).filter(|&((&start, &earlier), (&end, &later))| {
            start + 1 < end && (later.has_risen_from(earlier) || Some(start) == last_doubt)
        });
    stretches.map(|((start, _), (end, _))| start.midpoint(*end)).collect()
}

#[test]
fn bisection_finds_each_step_and_where_doubt_ends() {
    let of_50 = |seen| Tally { seen, avoided: 50 - seen, unknown: 0 };
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        let (first, second) = (rng.u64(1..400), rng.u64(400..800));
        let certain = rng.u64(second + 1..=1000);
        let fail = |at| [(certain, 50), (second, 49), (first, 25), (0, 0)].into_iter().find(|it| at >= it.0);
        let (mut counts, mut wanted) = (BTreeMap::new(), vec![0, 1000]);
        while !wanted.is_empty() {
            counts.extend(wanted.iter().map(|&at| (at, of_50(fail(at).unwrap().1))));
            wanted = middles(&counts);
        }
        assert!(
            [first, second, certain]
                .iter()
                .all(|at| counts.contains_key(at) && counts.contains_key(&(at - 1)))
        );
        assert!(counts.len() <= 32);
    }
}
