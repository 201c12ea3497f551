//! Which leaves differ only because the two builds drew other random numbers.
//!
//! That takes two observations for every single place at which a subject differs. The builds must have drawn other words
//! by then, at that node or at one that it has heard from. And each build, given a salt that changes only what its nodes
//! draw, must get to that very place without parting, and have another value there. What was not seen excuses nothing.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::{Attempt, NodeId, Twins, VirtualTime};

use super::leaves::replaced;
use super::likeness::Likeness;
use super::parting::{Differing, Parting};
use super::streams::{in_old_build, just_after, side_by_side};
use crate::error::{Error, unless_hopeless};
use crate::options::Options;
use crate::runner::Runner;

/// How many salts are tried at most. A coin can fall alike in many.
const SALTS_MAX: u32 = 32;
/// No further salt is tried once they have taken so many events.
const BUDGET_EVENTS: u64 = 2_000_000;
/// A subject is given up once so many salts in a row have parted before its first open place.
const MISSES_MAX: u32 = 4;
/// How many places are kept for each build, and about what they then take.
const PLACES_MAX: usize = 750_000;
pub(super) const PLACES_BYTES: usize = 2 * 40 * PLACES_MAX;

/// The places of one subject that have not been seen to vary.
#[derive(Default)]
struct Open {
    places: BTreeSet<(VirtualTime, NodeId, u64)>,
    misses: u32,
}

/// The subjects in which two builds differ. One that cannot be excused has nothing open.
#[derive(Default)]
pub(super) struct Inquiry {
    subjects: BTreeMap<String, Option<Open>>,
    places: usize,
}

impl Inquiry {
    /// Takes leaves in which the other build differs from its own.
    pub fn ask(&mut self, Differing { time, node, leaves, has_other_draws, .. }: Differing<'_>) {
        for leaf in leaves {
            if !self.subjects.contains_key(&leaf.subject) && self.subjects.len() < Twins::LISTED_MAX {
                self.subjects.insert(leaf.subject.clone(), Some(Open::default()));
            }
            match self.subjects.get_mut(&leaf.subject) {
                Some(Some(open)) if has_other_draws && self.places < PLACES_MAX => {
                    self.places += usize::from(open.places.insert((time, node, leaf.place)));
                }
                Some(subject) => *subject = None,
                None => {}
            }
        }
    }

    /// Takes leaves in which its salted build differs from itself.
    pub fn vouch(&mut self, Differing { time, node, leaves, .. }: Differing<'_>) {
        for leaf in replaced(leaves) {
            if let Some(Some(open)) = self.subjects.get_mut(&leaf.subject) {
                open.places.remove(&(time, node, leaf.place));
            }
        }
    }

    fn end_salt(&mut self, salted: &Parting) {
        for subject in self.subjects.values_mut() {
            subject.take_if(|Open { places, misses }| {
                let is_missed = |(time, node, _): &_| salted.parted_at.get(node).is_some_and(|at| at <= time);
                *misses = if places.first().is_some_and(is_missed) { *misses + 1 } else { 0 };
                *misses == MISSES_MAX
            });
        }
    }

    /// The time of the last open place.
    fn horizon(&self) -> Option<VirtualTime> {
        self.subjects.values().flatten().filter_map(|open| Some(open.places.last()?.0)).max()
    }

    /// The subjects all of whose places have varied.
    pub fn drawn(self) -> BTreeSet<String> {
        let is_drawn = |open: &Option<Open>| open.as_ref().is_some_and(|open| open.places.is_empty());
        self.subjects.into_iter().filter(|(_, open)| is_drawn(open)).map(|(subject, _)| subject).collect()
    }
}

/// What is asked of the old build, and of the new.
#[derive(Default)]
pub(super) struct Inquiries([Inquiry; 2]);

impl Inquiries {
    pub fn ask(&mut self, differing: Differing<'_>) {
        if differing.has_other_draws {
            let [old, new] = differing.outputs;
            self.0[1].ask(Differing { leaves: &Likeness::of([new, old]).leaves, ..differing });
        }
        self.0[0].ask(differing);
    }

    /// The subjects that both builds draw. Each has executed one of these `attempts`.
    pub fn drawn(
        self,
        [old, new]: [&mut Runner; 2],
        attempts: &[Attempt; 2],
    ) -> Result<BTreeSet<String>, Error> {
        let [of_old, mut of_new] = self.0;
        let drawn = old.drawn(&attempts[0], of_old).map_err(in_old_build)?;
        of_new.subjects.retain(|subject, _| drawn.contains(subject));
        new.drawn(&attempts[1], of_new)
    }
}

impl Runner {
    /// Executes `attempt`, which is this build's side of the `inquiry`, with salts. Gives the subjects that it draws.
    fn drawn(&mut self, attempt: &Attempt, mut inquiry: Inquiry) -> Result<BTreeSet<String>, Error> {
        if inquiry.horizon().is_none() {
            return Ok(BTreeSet::new());
        }
        let mut other = match self.salted.take() {
            Some(kept) => kept,
            None => Self::start(&self.build, Options { progress: None, ..self.options.clone() })?.into(),
        };
        other.stored_limits = self.stored_limits;
        let mut spent = 0;
        for entropy_salt in 1..=SALTS_MAX {
            let Some(horizon) = inquiry.horizon().filter(|_| spent < BUDGET_EVENTS) else { break };
            let plain = Attempt { give_up_at: just_after(horizon), ..attempt.clone() };
            let salted = Attempt { entropy_salt, ..plain.clone() };
            let compared = side_by_side([self, &mut other], [&plain, &salted], &mut |it| inquiry.vouch(it));
            self.usage.add(other.take_usage());
            let Some(compared) = unless_hopeless(compared)? else { break };
            inquiry.end_salt(&compared.parting);
            spent += compared.endings[1].events + compared.endings[1].calls_of_executables();
        }
        self.salted = Some(other);
        Ok(inquiry.drawn())
    }
}
