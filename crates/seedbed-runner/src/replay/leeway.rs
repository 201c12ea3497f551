//! Which moves of its faults a fix must pass.
//!
//! A large run has too many [moves](super::retiming) to try them all. So the failure's own build measures, for each
//! fault that is needed, at which sort of input its race opens and how long it stays open. Changed code must then pass
//! a move into every such stretch that it has. If even those are too many, a pass would say nothing.

use std::time::Duration;

use seedbed_format::{Attempt, Leeway, Timing, Trace, Varied, VirtualTime};

use super::Staleness;
use super::luck::Tries;
use super::nearby::cost;
use super::retiming::{Moves, Opening, movable_faults, movable_if_needed};
use super::wanted::Wanted;
use crate::{Error, Runner};

/// The events for measuring, and as many for the moves that a fix must pass.
const EVENTS_MAX: u64 = 200_000_000;
/// A schedule is left unmeasured if one attempt without each of its faults would take more events.
pub(super) const SORTING_EVENTS_MAX: u64 = 50_000_000;
/// Within this many events, a fault is tried after inputs of every sort, and not only of its openers'.
const EVERY_SORT_EVENTS: u64 = 1_000_000;

/// The events for tries that change both values and times.
const VALUES_AND_MOVES_EVENTS: u64 = 15_000_000;

impl Runner {
    /// The stored timing, or else a measurement, if this build has the failure and its faults are not too many.
    pub(super) fn timing(&mut self, trace: &Trace) -> Result<Option<Timing>, Error> {
        let Some(artifact) = trace.artifact() else { return Ok(None) };
        let (wanted, mut spent) = (Wanted::new(&trace.run, artifact), 0);
        if artifact.timing.is_some()
            || artifact.shrunk.schedule.whole().is_none()
            || !self.has_signature(&wanted, &wanted.itself(), &mut spent)?
        {
            return Ok(artifact.timing.clone());
        }
        let (mut faults, mut timing) = (movable_faults(&wanted), Timing::default());
        let affordable = (SORTING_EVENTS_MAX / spent) as usize;
        if faults.len() > affordable {
            return Ok(None);
        }
        faults.extend(movable_if_needed(&wanted).take(affordable - faults.len()));
        for place in faults {
            if spent >= EVENTS_MAX {
                return Ok(Some(Timing { is_cut_short: true, ..timing }));
            }
            if !self.has_signature(&wanted, &wanted.without(place), &mut spent)? {
                for moves in self.moves_of(&wanted, place)?.0 {
                    timing.leeways.extend(self.leeway(&wanted, &moves, &mut spent)?);
                }
            }
        }
        Ok(Some(timing))
    }

    /// There is none if the failure does not survive a move to the inputs next to the fault.
    fn leeway(
        &mut self,
        wanted: &Wanted<'_>,
        moves: &Moves,
        spent: &mut u64,
    ) -> Result<Option<Leeway>, Error> {
        let mut times = Vec::from_iter(moves.openings.iter().map(|opening| opening.time));
        times.dedup();
        let mut fails =
            |index: usize| self.has_signature(wanted, &moves.attempt(wanted, times[index]), spent);
        let next = times.partition_point(|&time| time <= moves.was + Duration::from_nanos(1));
        for inside in next.saturating_sub(1)..times.len().min(next + 1) {
            if fails(inside)? {
                let first = times[inside - farthest(inside, |by| fails(inside - by))?];
                let last = times[inside + farthest(times.len() - 1 - inside, |by| fails(inside + by))?];
                let openers = moves.openings.iter().filter(|it| it.time == first).map(|it| it.sort.clone());
                let (place, moved, width) = (moves.place, moves.moved, last - first);
                return Ok(Some(Leeway { place, moved, openers: openers.collect(), width }));
            }
        }
        Ok(None)
    }

    pub(super) fn has_signature(
        &mut self,
        wanted: &Wanted<'_>,
        attempt: &Attempt,
        spent: &mut u64,
    ) -> Result<bool, Error> {
        match self.try_near(attempt) {
            Ok(ending) => {
                *spent += cost(&ending);
                Ok(wanted.failure_in(&ending).is_some())
            }
            // A node that has the bug may also hang at another time.
            Err(Error::Unfinished(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// A replay that has the wanted failure under one of the moves that are due. If those cannot all be tried, the
    /// error is [`Error::Undecided`].
    pub(super) fn search_due_moves(
        &mut self,
        wanted: &Wanted<'_>,
        timing: &Timing,
    ) -> Result<Option<Attempt>, Error> {
        let (mut faults, mut due, mut events) = (Vec::new(), Vec::new(), 0);
        for leeways in timing.leeways.chunk_by(|one, next| one.place == next.place) {
            faults.push((self.moves_of(wanted, leeways[0].place)?, leeways));
        }
        for ((ways, each), leeways) in &faults {
            for (moves, leeway) in measured(ways, leeways) {
                let of_openers = moves.openings.iter().filter(|it| leeway.openers.contains(&it.sort));
                let mut times = cover(moves.openings.iter(), leeway.width);
                if times.len() as u64 * each > EVERY_SORT_EVENTS {
                    times = cover(of_openers, leeway.width);
                }
                events += times.len() as u64 * each;
                times.sort_by_key(|time| time.0.abs_diff(moves.was.0));
                due.push((moves, times));
            }
        }
        if timing.is_cut_short || events > EVENTS_MAX {
            return Err(Error::Undecided(Staleness::TooManyMoves));
        }
        let longest = due.iter().map(|(_, times)| times.len()).max().unwrap_or_default();
        let of_rank = |rank| {
            due.iter().filter_map(move |(moves, times)| Some(moves.attempt(wanted, *times.get(rank)?)))
        };
        self.first_failing(wanted, (0..longest).flat_map(of_rank), u64::MAX)
    }

    /// Whether the failure needs a random value of the nodes, and comes with other values if a fault is moved as well.
    /// With the wrong values a node may not even have the input at which the race opens.
    pub(super) fn fails_with_values_and_moves(&mut self, wanted: &Wanted<'_>) -> Result<bool, Error> {
        let (Some(luck), Some(timing)) = (wanted.artifact.luck, &wanted.artifact.timing) else {
            return Ok(false);
        };
        if luck.is_needless()
            || luck.is_too_rare()
            || timing.leeways.is_empty()
            || !self.knows_salts(wanted)?
            || self.repeats_failing_run(wanted)?
        {
            return Ok(false);
        }
        let (mut wanted, tries, mut made, mut spent) = (wanted.clone(), Tries::after(Some(luck)), 0, 0);
        while tries.go_on(made, spent) && spent < VALUES_AND_MOVES_EVENTS {
            made += 1;
            wanted.salt = Varied::Nodes.salt(made);
            for leeways in timing.leeways.chunk_by(|one, next| one.place == next.place) {
                let (ways, each) = self.moves_of(&wanted, leeways[0].place)?;
                spent += each;
                for (moves, leeway) in measured(&ways, leeways) {
                    let rare =
                        moves.openings.iter().filter(|it| it.is_rare && leeway.openers.contains(&it.sort));
                    let mut times = cover(rare, leeway.width);
                    // The tries with other values alone have had the fault in this stretch.
                    times.retain(|&time| !(time..=time + leeway.width).contains(&moves.was));
                    spent += each * times.len() as u64;
                    let attempts = times.into_iter().map(|time| moves.attempt(&wanted, time));
                    if self.first_failing(&wanted, attempts, u64::MAX)?.is_some() {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }
}

/// Those ways to move a fault that have a leeway, each with it.
fn measured<'a>(ways: &'a [Moves], leeways: &'a [Leeway]) -> impl Iterator<Item = (&'a Moves, &'a Leeway)> {
    ways.iter().filter_map(|moves| Some((moves, leeways.iter().find(|it| it.moved == moves.moved)?)))
}

/// The largest distance up to `limit` at which something holds, given that it does at 0 and at all smaller ones.
fn farthest(limit: usize, mut holds: impl FnMut(usize) -> Result<bool, Error>) -> Result<usize, Error> {
    let (mut inside, mut outside) = (0, limit + 1);
    while inside + 1 < outside {
        let next = (2 * inside + 1).min(inside.midpoint(outside));
        if holds(next)? { inside = next } else { outside = next }
    }
    Ok(inside)
}

/// Few of the openings' times, so that one of them follows each opening by at most half the width. The other half is
/// for a race that has become narrower.
fn cover<'a>(openings: impl Iterator<Item = &'a Opening>, width: Duration) -> Vec<VirtualTime> {
    let (mut openings, mut times) = (openings.map(|opening| opening.time).peekable(), Vec::new());
    while let Some(first) = openings.next() {
        let near = std::iter::from_fn(|| openings.next_if(|&time| time - first <= width / 2));
        times.push(near.last().unwrap_or(first));
    }
    times
}
