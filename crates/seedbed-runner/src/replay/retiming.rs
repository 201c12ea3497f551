//! Moving a schedule's faults to where changed code now has its race.
//!
//! A step at a plain time, or a latency, takes effect whatever the node is doing. If a timer has become longer or
//! shorter, the fault falls between other inputs of the node, and the bug is missed. But a race opens at an input. So
//! each fault is tried just after the inputs that its nodes now have, the rare ones and the nearest first.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::schedule::{Action, Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{Attempt, Choices, NodeId, Schedule, Strategy, VirtualTime};

use super::wanted::Wanted;
use crate::runner::On;
use crate::stored_events::is_input;
use crate::{Error, Runner};

const RETIMING_EVENTS: u64 = 400_000;
/// Only this many of the schedule's last faults are moved.
const FAULTS_MAX: usize = 8;
/// A sort of input that a node has at most this often is rare.
const RARE: usize = 6;

/// What is put just after an input.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Moved {
    /// A datagram's arrival, or a step.
    Start,
    /// A step, and all the later ones by as much.
    StartAndRest,
    /// The end of an outage.
    End,
}

/// One change to the schedule.
struct Move {
    /// The decision's place in the schedule.
    place: usize,
    moved: Moved,
    /// When the datagram is sent, or the step is taken.
    origin: VirtualTime,
    to: VirtualTime,
}

impl Runner {
    /// A replay that has the wanted failure with one of its faults at another time.
    pub(super) fn search_retimed(&mut self, wanted: &Wanted<'_>) -> Result<Option<Attempt>, Error> {
        // Any other strategy may have limits of its own on the times of faults.
        if !Strategy::ALL.contains(&wanted.run.strategy) {
            return Ok(None);
        }
        let mut faults = Vec::from_iter(wanted.schedule.decisions.iter().enumerate());
        faults.retain(|(_, decision)| {
            !matches!(decision, Decision::Step(step) if wanted.stored.spare_steps.contains(&step.id))
                && node_of(decision).is_some()
        });
        let mut ranked = Vec::new();
        for &(place, decision) in faults.iter().rev().take(FAULTS_MAX) {
            let log = self.log_without(wanted, place)?;
            ranked.extend(moves(wanted, place, decision, &log).into_iter().enumerate());
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        self.first_failing(wanted, ranked.iter().map(|(_, change)| change.attempt(wanted)), RETIMING_EVENTS)
    }

    /// What happens at a fault's node, and at those of the failure, if that fault does not.
    fn log_without(&mut self, wanted: &Wanted<'_>, place: usize) -> Result<Vec<Entry>, Error> {
        let mut decisions = Vec::from_iter(wanted.schedule.decisions.stream());
        let nodes = nodes_of(wanted, &decisions.remove(place));
        let attempt = wanted
            .attempt(Choices::Recorded(Schedule { decisions: decisions.into(), ..wanted.schedule.clone() }));
        let attempt = Attempt {
            log: Some(Filter { nodes, ..Filter::default() }),
            give_up_at: attempt.give_up_at + wanted.stored.log.time.elapsed(),
            ..attempt
        };
        let mut log = Vec::new();
        self.execute(On::First, &self.as_understood(attempt), &mut |entry| {
            if opens_race(&entry) || matches!(entry.what, What::Send(..)) {
                log.push(entry);
            }
        })?;
        Ok(log)
    }
}

/// The node that a fault is aimed at, if the fault has a time that can be moved.
fn node_of(decision: &Decision) -> Option<NodeId> {
    match decision {
        Decision::Datagram { to, fate: Fate::Arrive(_) | Fate::Duplicate(_), .. } => Some(*to),
        Decision::Step(Step { action, .. }) => match action {
            Action::Prompt(_) => None,
            Action::Partition { from, to, .. } => {
                (if from.len() < to.len() { from } else { to }).first().copied()
            }
            Action::Restart { node, .. }
            | Action::Pause { node, .. }
            | Action::Disk { node, .. }
            | Action::Impair { node, .. }
            | Action::Rebind(node)
            | Action::Redeploy { node, .. } => Some(*node),
        },
        _ => None,
    }
}

fn nodes_of(wanted: &Wanted<'_>, decision: &Decision) -> Vec<NodeId> {
    node_of(decision).into_iter().chain(wanted.stored.failure.nodes.iter().copied()).collect()
}

fn opens_race(entry: &Entry) -> bool {
    is_input(entry) || matches!(entry.what, What::Synced | What::Boot(_))
}

fn length_of(action: &mut Action) -> Option<&mut Duration> {
    match action {
        Action::Restart { downtime: length, .. } | Action::Impair { duration: length, .. } => length.as_mut(),
        Action::Pause { duration: length, .. }
        | Action::Partition { duration: length, .. }
        | Action::Disk { duration: length, .. }
        | Action::Redeploy { downtime: length, .. } => Some(length),
        Action::Prompt(_) | Action::Rebind(_) => None,
    }
}

/// The ways to move one decision, the likeliest first.
fn moves(wanted: &Wanted<'_>, place: usize, decision: &Decision, log: &[Entry]) -> Vec<Move> {
    let time_of = |id| log.iter().find(|entry| entry.id == id).map(|entry| entry.time);
    let is_timed =
        |decision: &Decision| matches!(decision, Decision::Step(Step { when: Trigger::At(_), .. }));
    // Each way has the time from which the input's distance counts, and the earliest time that it can be moved to.
    let (origin, ways) = match decision {
        Decision::Datagram { id, fate, .. } => {
            let Some(sent) = time_of(*id) else { return Vec::new() };
            let latency = match fate {
                Fate::Arrive(Arrival::After(latency)) | Fate::Duplicate(Arrival::After(latency)) => *latency,
                _ => Duration::ZERO,
            };
            (sent, vec![(Moved::Start, sent + latency, sent)])
        }
        Decision::Step(Step { when, action, .. }) => {
            let start = match *when {
                Trigger::At(at) | Trigger::InPlaceOf { at, .. } => at,
                Trigger::After { event, delay } => {
                    time_of(event).map_or(wanted.stored.log.time, |at| at + delay)
                }
            };
            let mut ways = vec![(Moved::Start, start, VirtualTime::ZERO)];
            if wanted.schedule.decisions.iter().skip(place + 1).any(is_timed) {
                ways.push((Moved::StartAndRest, start, VirtualTime::ZERO));
            }
            ways.extend(length_of(&mut action.clone()).map(|length| (Moved::End, start + *length, start)));
            (start, ways)
        }
        _ => return Vec::new(),
    };
    let nodes = nodes_of(wanted, decision);
    let mut sorts = BTreeMap::<_, Vec<_>>::new();
    for entry in log.iter().filter(|it| opens_race(it) && it.node.is_some_and(|node| nodes.contains(&node))) {
        let token = if let What::Timer(token, _) = entry.what { token } else { 0 };
        let kind = entry.what.datagram().map(|datagram| datagram.label.kind.name());
        let sort = (entry.node, format!("{:?}", discriminant(&entry.what)), token, kind);
        sorts.entry(sort).or_default().push(entry.time + Duration::from_nanos(1));
    }
    let mut ranked = Vec::new();
    for times in sorts.values() {
        for &(moved, was, earliest) in &ways {
            let possible = times.iter().filter(|&&to| to > earliest);
            ranked.extend(possible.map(|&to| (times.len() > RARE, to.0.abs_diff(was.0), moved, to)));
        }
    }
    ranked.sort_unstable();
    ranked.dedup();
    ranked.into_iter().map(|(_, _, moved, to)| Move { place, moved, origin, to }).collect()
}

impl Move {
    fn attempt(&self, wanted: &Wanted<'_>) -> Attempt {
        let &Self { place, moved, origin, to } = self;
        let mut schedule = wanted.schedule.clone();
        match &mut schedule.decisions[place] {
            Decision::Datagram { fate: Fate::Arrive(arrival) | Fate::Duplicate(arrival), .. } => {
                *arrival = Arrival::After(to - origin);
            }
            Decision::Step(Step { when, action, .. }) => {
                match length_of(action).filter(|_| moved == Moved::End) {
                    Some(length) => *length = to - origin,
                    None => *when = Trigger::At(to),
                }
            }
            _ => {}
        }
        for decision in schedule.decisions.iter_mut().skip(place + 1).filter(|_| moved == Moved::StartAndRest)
        {
            // Where the scenario declares its work, its checks may rely on the time of a prompt.
            if let Decision::Step(Step { when: Trigger::At(at), action, .. }) = decision
                && (!matches!(action, Action::Prompt(_)) || !wanted.has_declared_workload())
            {
                *at = to + (*at - origin);
            }
        }
        let attempt = wanted.attempt(Choices::Recorded(schedule));
        Attempt { give_up_at: attempt.give_up_at + (to - origin), ..attempt }
    }
}
