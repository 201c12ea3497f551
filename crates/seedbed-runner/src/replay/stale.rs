//! Telling a fix from a schedule that no longer forces its race.
//!
//! A failure's schedule that passes on changed code is evidence of a fix only if it still does what it did.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::log::{Datagram, Entry, Filter};
use seedbed_format::schedule::{Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{Artifact, Attempt, Ending, EventId, Kind, Schedule, Which};

use crate::{Error, Runner};

/// Why a schedule that passes may no longer force its race. It displays as a clause about the schedule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Staleness {
    /// The simulator's rules have changed, so even the same decisions, or none, may give another order of events.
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
        if ending.rules != artifact.get(which).rules {
            return Ok(Some(Staleness::OtherRules));
        }
        if ending.unmatched > 0 {
            return Ok(Some(Staleness::Unmatched(ending.unmatched)));
        }
        match (which, artifact.shrunk.schedule.whole()) {
            (Which::Shrunk, Some(schedule)) => {
                self.find_other_datagram(schedule, &artifact.last_events, adapted)
            }
            // An artifact keeps events of its shrunk schedule only.
            _ => Ok(None),
        }
    }

    /// Compares the datagrams that `schedule` names in the failure's log with those in the log of `adapted`.
    fn find_other_datagram(
        &mut self,
        schedule: &Schedule,
        failure_log: &[Entry],
        adapted: &Attempt,
    ) -> Result<Option<Staleness>, Error> {
        let named: BTreeSet<_> = schedule.decisions.iter().flat_map(named_events).flatten().collect();
        let before: BTreeMap<_, _> = (failure_log.iter().filter(|entry| named.contains(&entry.id)))
            .filter_map(|entry| Some((entry.id, entry.what.datagram()?)))
            .collect();
        if before.is_empty() {
            return Ok(None);
        }
        let senders = before.values().map(|datagram| datagram.from).collect();
        let logged = Attempt { log: Some(Filter { nodes: senders, ..Filter::default() }), ..adapted.clone() };
        let mut found = None;
        self.attempt(&logged, |entry| {
            if let (Some(was), Some(is)) = (before.get(&entry.id), entry.what.datagram())
                && !is_alike(was, is)
            {
                found.get_or_insert(Staleness::OtherDatagram { was: was.label.kind, is: is.label.kind });
            }
        })?;
        Ok(found)
    }
}

/// The event that a decision acts on, and the one that it waits for.
fn named_events(decision: &Decision) -> [Option<EventId>; 2] {
    match decision {
        Decision::Datagram {
            id,
            fate: Fate::Arrive(Arrival::Behind { event, .. }) | Fate::Duplicate(Arrival::Behind { event, .. }),
            ..
        } => [Some(*id), *event],
        Decision::Datagram { id, .. } => [Some(*id), None],
        Decision::Step(Step { when: Trigger::After { event, .. }, .. }) => [None, Some(*event)],
        _ => [None, None],
    }
}

/// Whether two datagrams have the same place in the conversation. Their contents and times may differ.
fn is_alike(one: &Datagram, other: &Datagram) -> bool {
    (one.from, one.to, one.label.kind, one.label.part)
        == (other.from, other.to, other.label.kind, other.label.part)
}
