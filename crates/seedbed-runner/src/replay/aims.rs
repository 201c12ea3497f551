//! Failures that need a declared fault at a rare moment.
//!
//! A declared fault cannot be [moved](super::retiming), since the checks may rely on its time. Only other dice give it
//! another, and those may have the failure too seldom to be tried. A pass then shows a fix only if the fault still
//! falls where it did among its node's inputs.

use std::collections::BTreeMap;

use seedbed_format::log::Filter;
use seedbed_format::schedule::{Decision, Step, Trigger};
use seedbed_format::{Aim, Attempt, Horizon, Workload};

use super::leeway::SORTING_EVENTS_MAX;
use super::retiming::{movable_faults, node_of, sort_of_input};
use super::wanted::Wanted;
use crate::runner::On;
use crate::{Error, Runner};

/// An artifact keeps those of this many faults, the latest first.
const AIMS_MAX: usize = 32;

impl Runner {
    /// The stored aims, or else those of the declared faults that the failure needs, if this build has it.
    pub(super) fn aims(&mut self, wanted: &Wanted<'_>) -> Result<Vec<Aim>, Error> {
        let (mut aims, mut spent) = (wanted.artifact.aims.clone(), 0);
        if !aims.is_empty() || !self.has_signature(wanted, &wanted.itself(), &mut spent)? {
            return Ok(aims);
        }
        let Some(Workload::Declared { steps, .. }) = self.try_near(&wanted.itself())?.workload else {
            return Ok(aims);
        };
        for place in movable_faults(wanted) {
            if aims.len() < AIMS_MAX
                && spent < SORTING_EVENTS_MAX
                && matches!(&wanted.schedule.decisions[place], Decision::Step(step) if steps.contains(&step.id))
                && !self.has_signature(wanted, &without_step(wanted, place), &mut spent)?
            {
                aims.extend(self.aim(wanted, place)?);
            }
        }
        Ok(aims)
    }

    /// Whether an input has crossed a needed fault. A sort that has gained or lost inputs shows nothing, since most fixes
    /// add a timer or a sync.
    pub(super) fn misses_an_aim(&mut self, wanted: &Wanted<'_>) -> Result<bool, Error> {
        for was in &wanted.artifact.aims {
            let Some(is) = self.aim(wanted, was.place)? else { continue };
            let has_crossed = |(sort, &(before, after)): (&String, &(u64, u64))| {
                is.inputs.get(sort).is_some_and(|now| now.0 != before && now.0 + now.1 == before + after)
            };
            if was.inputs.iter().any(has_crossed) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// There is none if the attempt hangs or dies.
    fn aim(&mut self, wanted: &Wanted<'_>, place: usize) -> Result<Option<Aim>, Error> {
        let Some(decision @ &Decision::Step(Step { when: Trigger::At(at), .. })) =
            wanted.schedule.decisions.get(place)
        else {
            return Ok(None);
        };
        let node = node_of(decision);
        let log = Some(Filter { nodes: node.into_iter().collect(), ..Filter::default() });
        let mut inputs = BTreeMap::<_, (u64, u64)>::new();
        let ending = self.execute(On::First, &Attempt { log, ..without_step(wanted, place) }, &mut |entry| {
            if let Some(sort) = sort_of_input(&entry).filter(|_| entry.node == node) {
                let (before, after) = inputs.entry(sort).or_default();
                *if entry.time < at { before } else { after } += 1;
            }
        });
        Ok(self.unless_hopeless(ending)?.map(|_| Aim { place, inputs }))
    }
}

/// The schedule without a declared step, which a replay would otherwise take all the same.
fn without_step(wanted: &Wanted<'_>, place: usize) -> Attempt {
    let horizon = Some(Horizon { declarations: u64::MAX, time: wanted.stored.log.time });
    Attempt { horizon, ..wanted.without(place) }
}
