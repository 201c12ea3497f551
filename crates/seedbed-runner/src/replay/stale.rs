//! Telling a fix from a schedule that no longer forces its race.
//!
//! A failure's schedule that passes on changed code is evidence of a fix only if it still does what it did. An id names
//! the nth send, write or option of some cause, so the things that it named in the failure's log are compared with those
//! that it names now.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use seedbed_format::log::{Datagram, Entry, Filter, What};
use seedbed_format::schedule::{Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{Artifact, Attempt, Ending, EventId, Kind, Label, Schedule, Which};

use crate::{Error, Runner};

/// Why a trial in which the stored failure did not happen shows no fix. It displays as a clause about the schedule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Staleness {
    /// The simulator's rules have changed, and the decisions no longer give the same order of events.
    #[error("it was recorded by another release of seedbed, which orders events differently")]
    OtherRules,
    /// This many decisions found no event.
    #[error("{0} of its decisions found no event")]
    Unmatched(u32),
    /// A decision found its event, but another datagram now has that place in the conversation.
    #[error("a decision that concerned {was:?} now concerns another datagram, {is:?}")]
    OtherDatagram {
        /// The kind of the datagram in the failure.
        was: Kind,
        /// The kind of the one that has taken its place.
        is: Kind,
    },
    /// A decision found a datagram with the same label, which may be another one.
    #[error("a decision may now concern another datagram, since its link has new ones with the same label")]
    OtherPlace,
    /// A choice now takes another option, or a crash keeps other writes.
    #[error("a decision that chose `{was}` now chooses `{is}`")]
    OtherChoice {
        /// What was chosen in the failure.
        was: String,
        /// What is chosen now.
        is: String,
    },
    /// This check fails, and putting back what the schedule leaves out also keeps its faults from their events.
    #[error("`{0}` fails under it, which may be due to the nodes and steps that it leaves out")]
    LeftOut(String),
    /// This check fails first, and the run does not go on as it did.
    #[error("`{0}` fails before it gets as far as its own failure")]
    Preempted(String),
    /// An attempt hung, died or stopped early, for this reason.
    #[error("it, or a schedule near it, did not finish: {0}")]
    Unfinished(String),
    /// The search found the failure, and its replay passed.
    #[error("a schedule near it failed, but not when it was repeated")]
    Unrepeated,
    /// It passes only with the random values that the nodes now happen to draw.
    #[error("it still fails when the nodes draw other random values")]
    OtherValues,
    /// It needs random values so rare that a pass says nothing.
    #[error("its failure needs rare random values, which changed code may not draw")]
    RareValues,
}

impl Runner {
    /// Whether one of an artifact's schedules is stale, given that the attempt `adapted` applied it and passed.
    pub(super) fn staleness(
        &mut self,
        artifact: &Artifact,
        which: Which,
        adapted: &Attempt,
        ending: &Ending,
    ) -> Result<Option<Staleness>, Error> {
        let has_other_rules = ending.rules != artifact.get(which).rules;
        // An artifact keeps events of its shrunk schedule only.
        let schedule = artifact.shrunk.schedule.whole().filter(|_| which == Which::Shrunk);
        if has_other_rules && (schedule.is_none() || ending.rules.min(artifact.shrunk.rules) == 0) {
            return Ok(Some(Staleness::OtherRules));
        }
        if ending.unmatched > 0 {
            return Ok(Some(Staleness::Unmatched(ending.unmatched)));
        }
        let Some(schedule) = schedule else { return Ok(None) };
        let old = artifact.events();
        let new = self.entries_to_compare(adapted, &old)?;
        if has_other_rules && !agree_until_a_node_differs(&old, &new) {
            return Ok(Some(Staleness::OtherRules));
        }
        Ok(other_choice(&old, &new).or_else(|| other_datagram(schedule, artifact, &old, &new)))
    }

    /// The entries of the attempt's log that have the place or the id of a stored one, and the sends during the stored ones.
    fn entries_to_compare(&mut self, attempt: &Attempt, old: &[Entry]) -> Result<Vec<Entry>, Error> {
        let ids: BTreeSet<_> = old.iter().map(|entry| entry.id).collect();
        let places: BTreeSet<_> = old.iter().map(|entry| entry.index).collect();
        let links: BTreeSet<_> =
            old.iter().filter_map(send).map(|datagram| (datagram.from, datagram.to)).collect();
        let end = old.last().map(|entry| entry.time);
        let mut kept = Vec::new();
        self.attempt(&Attempt { log: Some(Filter::default()), ..attempt.clone() }, |entry| {
            let is_on_link =
                send(&entry).is_some_and(|datagram| links.contains(&(datagram.from, datagram.to)));
            if ids.contains(&entry.id)
                || places.contains(&entry.index)
                || (is_on_link && Some(entry.time) <= end)
            {
                kept.push(entry);
            }
        })?;
        Ok(kept)
    }
}

/// Whether other rules have made no difference to the race. The logs must have the same events at the same times, up to
/// something that a node or a check does differently. From there to the last decision, the events that both have must keep
/// their times and their order.
fn agree_until_a_node_differs(old: &[Entry], new: &[Entry]) -> bool {
    let is_own_doing = |entry: &Entry| {
        matches!(
            entry.what,
            What::Send(..) | What::Timer(..) | What::Event(_) | What::Publish(..) | What::CheckFailed(_)
        )
    };
    let is_same =
        |was: &Entry, is: &Entry| (was.id, discriminant(&was.what)) == (is.id, discriminant(&is.what));
    let at = |index| new.binary_search_by_key(&index, |entry| entry.index).ok().map(|place| &new[place]);
    let agrees = |was: &Entry| at(was.index).is_some_and(|is| is_same(was, is) && was.time == is.time);
    let Some(first) = old.iter().position(|was| !agrees(was)) else { return false };
    let follows_agreement = first > 0 && old[first - 1].index + 1 == old[first].index;
    let end = old.iter().rposition(|entry| entry.decided).map_or(first, |last| last.max(first));
    let mut common =
        old[first..=end].iter().filter(|was| !is_own_doing(was) || matches!(was.what, What::Timer(..)));
    let mut index = old[first].index;
    let keeps_order = common.all(|was| {
        new.iter()
            .find(|is| is.index >= old[first].index && is_same(was, is))
            .is_none_or(|is| was.time == is.time && std::mem::replace(&mut index, is.index) <= is.index)
    });
    follows_agreement
        && keeps_order
        && (is_own_doing(&old[first]) || at(old[first].index).is_some_and(is_own_doing))
}

/// A choice of the scenario's, or a crash's choice of writes, that has another result.
fn other_choice(old: &[Entry], new: &[Entry]) -> Option<Staleness> {
    let chosen = |entry: &Entry| match &entry.what {
        What::Choice(text) => Some((entry.id, text.clone())),
        What::Kept { kept, .. } if entry.decided => Some((entry.id, kept.join(", "))),
        _ => None,
    };
    let now: BTreeMap<_, _> = new.iter().filter_map(chosen).collect();
    old.iter().filter_map(chosen).find_map(|(id, was)| {
        let is = now.get(&id).filter(|&is| *is != was)?.clone();
        Some(Staleness::OtherChoice { was, is })
    })
}

/// A datagram that `schedule` names, and that may not be the one that it named in the failure.
fn other_datagram(
    schedule: &Schedule,
    artifact: &Artifact,
    old: &[Entry],
    new: &[Entry],
) -> Option<Staleness> {
    let mut named: BTreeSet<_> = schedule.decisions.iter().flat_map(named_events).collect();
    // A release is ordered by the places of the datagrams that are held, even where it leaves their order alone.
    if old.iter().any(|entry| matches!(entry.what, What::Order(_) | What::Choice(_))) {
        named.extend(old.iter().filter(|entry| matches!(entry.what, What::Hold(_))).map(|entry| entry.id));
    }
    let now: BTreeMap<_, _> =
        new.iter().filter_map(|entry| Some((entry.id, entry.what.datagram()?))).collect();
    let changed = old.iter().filter(|entry| named.contains(&entry.id)).find_map(|entry| {
        let (was, is) = (entry.what.datagram()?, now.get(&entry.id)?);
        (!is_alike(was, is)).then_some(Staleness::OtherDatagram { was: was.label.kind, is: is.label.kind })
    });
    let last = &artifact.last_events;
    let may_have_moved = |entry: &Entry| may_have_moved(entry, last, new).unwrap_or(false);
    changed.or_else(|| {
        last.iter()
            .filter(|entry| named.contains(&entry.id))
            .any(may_have_moved)
            .then_some(Staleness::OtherPlace)
    })
}

/// Whether another datagram with the same label may have taken the id of this send. `old` is a log's unbroken end.
fn may_have_moved(entry: &Entry, old: &[Entry], new: &[Entry]) -> Option<bool> {
    let was = send(entry)?;
    let is = new.iter().filter(|other| other.id == entry.id).find_map(send)?;
    let start = old.first()?;
    let alike = |log: &[Entry]| -> Vec<(Option<EventId>, u32)> {
        let sends = log
            .iter()
            .filter(|other| other.time >= start.time)
            .filter_map(|other| Some((other.cause, send(other)?)));
        sends.filter(|(_, other)| is_alike(was, other)).map(|(cause, other)| (cause, other.length)).collect()
    };
    let (before, after) = (alike(old), alike(new));
    let in_turn =
        |sends: &[(Option<EventId>, u32)]| sends.iter().filter(|(cause, _)| *cause == entry.cause).count();
    let is_turn_whole = start.index == 0 || start.time < entry.time;
    // Without a label, the length is all that tells datagrams apart. It also changes with the format, but then alone.
    let is_another = was.label == Label::NONE
        && was.length != is.length
        && (after.len() > before.len() || after.iter().any(|&(_, length)| length == was.length));
    Some(is_another || (is_turn_whole && in_turn(&after) > in_turn(&before)))
}

fn send(entry: &Entry) -> Option<&Datagram> {
    match &entry.what {
        What::Send(datagram, _) => Some(datagram),
        _ => None,
    }
}

/// The events that a decision acts on, and the one that it waits for.
fn named_events(decision: &Decision) -> Vec<EventId> {
    match decision {
        Decision::Datagram {
            id,
            fate: Fate::Arrive(Arrival::Behind { event, .. }) | Fate::Duplicate(Arrival::Behind { event, .. }),
            ..
        } => [*id].into_iter().chain(*event).collect(),
        Decision::Datagram { id: event, .. }
        | Decision::Step(Step { when: Trigger::After { event, .. }, .. })
        | Decision::Stall { event, .. }
        | Decision::First(event) => vec![*event],
        Decision::Order { oldest, first } => [*oldest].into_iter().chain(first.iter().copied()).collect(),
        _ => Vec::new(),
    }
}

/// Whether two datagrams have the same place in the conversation. Their contents and times may differ.
fn is_alike(one: &Datagram, other: &Datagram) -> bool {
    (one.from, one.to, one.label.kind, one.label.part)
        == (other.from, other.to, other.label.kind, other.label.part)
}
