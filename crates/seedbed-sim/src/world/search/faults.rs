//! The restarts, pauses and partitions that a search may place. Each is a pending event that need never happen.

use super::Described;
use super::recorder::{PENDING_MAX, Recorder, Source};
use crate::world::network::TICK;
use crate::world::state::World;
use crate::{Dice, Faults};
use seedbed_format::schedule::Action;
use seedbed_format::search::{Pending, Timing};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::time::Duration;

/// The faults that a search covers. It does not count `REORDER` and `KILL`, which only widen what it tries.
const SEARCHED: Faults = Faults::DROP
    .union(Faults::DUPLICATE)
    .union(Faults::DELAY)
    .union(Faults::PAUSE)
    .union(Faults::PARTITION)
    .union(Faults::RESTART)
    .union(Faults::WIPE)
    .union(Faults::MOVE);
const UNCOUNTED: Faults = Faults::REORDER.union(Faults::KILL).union(Faults::SPLIT);

/// No placed fault is shorter than the quickest restart.
const SHORTEST: Duration = Duration::from_millis(1);

impl Recorder {
    /// Makes the offers match the faults that are possible now.
    pub(super) fn offer_faults(&mut self, world: &World) {
        let mut possible = Vec::new();
        if self.is_searching {
            self.note_allowed_faults(world.scheduler.allowance.faults, world);
            possible = possible_faults(world);
        }
        self.cancel(|each| matches!(&each.event.timing, Timing::Fault(action) if !possible.contains(action)));
        for action in possible {
            let id = EventId(Dice::new(self.anchor.input.0, &format!("{action:?}")).bits());
            let (node, timing) = (only_node(&action), Timing::Fault(action));
            if self.tracked.iter().all(|tracked| tracked.event.timing != timing) {
                let mut earliest = world.now() - self.anchor.time;
                if self.closed_instant == Some(world.now()) {
                    earliest += TICK;
                }
                let event = Pending {
                    id,
                    node,
                    anchor: self.anchor.input,
                    earliest,
                    latest: None,
                    timing,
                    ..Pending::START
                };
                let twin = self.twin_of_pause(&event, world).map(|id| Pending { id, ..event.clone() });
                for event in [event].into_iter().chain(twin) {
                    self.track(Described::root(event), Source::Offer, VirtualTime::NEVER);
                }
            }
        }
        if self.closed_instant == Some(world.now()) {
            let due_now = self.tracked.iter().filter(|tracked| tracked.time == world.now());
            let timers =
                due_now.filter(|tracked| tracked.is_new && matches!(tracked.source, Source::Queue(_)));
            let nodes: Vec<_> = timers.filter_map(|tracked| tracked.event.node).collect();
            nodes.into_iter().for_each(|node| self.note_turns_in_a_row(node, world));
        }
    }

    /// For a pause of a node with a runtime, an id that gives the other [order](crate::Resumption) when it resumes.
    fn twin_of_pause(&self, offer: &Pending, world: &World) -> Option<EventId> {
        let Timing::Fault(Action::Pause { node, .. }) = offer.timing else { return None };
        if !self.rounding_nodes.contains(&node) || world.nodes.splits_backlogs {
            return None;
        }
        let mut ids = (1..).map(|step| EventId(offer.id.0.wrapping_add(step)));
        ids.find(|&id| world.nodes.resumption_after(id) != world.nodes.resumption_after(offer.id))
    }

    /// Notes that the search can place nothing between two turns of this node, as a strategy could.
    fn note_turns_in_a_row(&mut self, node: NodeId, world: &World) {
        let could_be_stopped = world.scheduler.allowance.faults.intersects(Faults::RESTART | Faults::PAUSE)
            && world.nodes[node.index()].latest_turn > self.began_at;
        if could_be_stopped && self.is_searching && self.faults < self.path.limits.faults {
            let clause =
                "it cannot place a fault between two turns that a node takes in a row, as after a pause";
            self.path.gaps.insert(clause.into());
        }
    }

    /// Notes those of these faults that are allowed at a point where they could strike.
    pub(super) fn note_allowed_faults(&mut self, faults: Faults, world: &World) {
        let mut allowed = world.scheduler.allowance.faults.intersection(faults).difference(UNCOUNTED);
        if !world.scheduler.has_prompter {
            allowed = allowed.difference(Faults::PROMPT);
        }
        for (name, fault) in allowed.iter_names() {
            let name = name.to_lowercase();
            if SEARCHED.contains(fault) {
                self.path.faults.insert(name);
            } else if self.path.limits.faults > 0 {
                self.path.gaps.insert(format!("the scenario allows `{name}`, which a search cannot place"));
            }
        }
    }
}

/// The node that a fault affects, unless it affects others too. A new address does.
fn only_node(fault: &Action) -> Option<NodeId> {
    match *fault {
        Action::Restart { node, moved: false, .. } | Action::Pause { node, .. } => Some(node),
        _ => None,
    }
}

fn possible_faults(world: &World) -> Vec<Action> {
    let nodes = (0..world.nodes.len() as u32).map(NodeId).filter(|node| world.nodes[node.index()].present);
    let options = |fault| if world.allows(fault) { &[false, true][..] } else { &[false] };
    let mut actions = Vec::new();
    for node in nodes.clone() {
        let state = &world.nodes[node.index()];
        if world.allows(Faults::RESTART) && state.up && !state.paused_by_script {
            for &wiped in options(Faults::WIPE) {
                let restart = |&moved| Action::Restart { node, downtime: Some(SHORTEST), wiped, moved };
                actions.extend(options(Faults::MOVE).iter().map(restart));
            }
        }
        if world.allows(Faults::PAUSE) && world.nodes.is_running(node) {
            actions.push(Action::Pause { node, duration: SHORTEST });
        }
        for peer in nodes.clone().filter(|&peer| peer != node && world.allows(Faults::PARTITION)) {
            let cut =
                |one_way| Action::Partition { from: vec![node], to: vec![peer], one_way, duration: SHORTEST };
            actions.push(cut(true));
            actions.extend((node < peer).then(|| cut(false)));
        }
        // With this many the attempt is given up as too large, so the rest would only take time.
        if actions.len() > PENDING_MAX {
            break;
        }
    }
    actions
}

/// Lets the boot, resumption or healing that ends a placed fault come at any time that the scenario allows.
pub(super) fn end_of_fault(end: Described, world: &World) -> Described {
    let longest = world.scheduler.allowance.longest;
    if longest <= SHORTEST {
        return end;
    }
    Described::root(Pending {
        earliest: SHORTEST,
        latest: Some(longest),
        timing: Timing::EndOfFault,
        ..end.event
    })
}

impl World {
    /// Tells the recorder that a node is about to be given an input that waited, or an overdue command.
    pub(in crate::world) fn record_overdue_input(&mut self, node: NodeId) {
        self.with_recorder(|recorder, world| recorder.note_turns_in_a_row(node, world));
    }

    /// Tells the recorder that a node's threads are about to run while they may be stalled.
    pub(in crate::world) fn record_preemption(&mut self) {
        self.with_recorder(|recorder, world| {
            if recorder.is_searching {
                recorder.note_allowed_faults(Faults::PREEMPT, world);
            }
        });
    }
}
