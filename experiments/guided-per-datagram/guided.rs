//! `guided`: faults triggered by what the nodes are doing.

use super::holds::{Awaited, Hold, Holds};
use super::{Move, Strategy};
use crate::Dice;
use crate::world::{Flight, Handled, World};
use seedbed_format::schedule::{Action, Arrival, Fate, Step, Trigger};
use seedbed_format::{EventId, Kind, NodeId, VirtualTime};
use seedbed_node::{millis, secs};
use std::time::Duration;

pub(super) struct Guided {
    dice: Dice,
    holds: Holds,
    /// The share of datagrams that are disturbed, in hundredths.
    disturbed: u64,
    outage_gap: Duration,
    outage_max: Duration,
    next_outage: Vec<VirtualTime>,
    kinds: Vec<Kind>,
}

impl Guided {
    pub fn new(mut dice: Dice) -> Self {
        Self {
            disturbed: 30 + dice.below(40),
            outage_gap: dice.duration(secs(1)..secs(8)),
            outage_max: dice.spread(millis(10)..secs(1)),
            dice,
            holds: Holds::default(),
            next_outage: Vec::new(),
            kinds: Vec::new(),
        }
    }

    fn hold(&mut self, id: EventId, from: NodeId, to: NodeId) -> Hold {
        let (node, peer) = if self.dice.chance(2, 3) { (to, from) } else { (from, to) };
        let (awaited, count) = match self.dice.below(8) {
            0 => (Awaited::Boot, 1),
            1 => (Awaited::Timer, 1 + self.dice.below(2)),
            2..5 => {
                (Awaited::Packet(*self.dice.pick(&self.kinds).expect("one was seen")), 1 + self.dice.below(2))
            }
            _ => (Awaited::Anything, 1 + self.dice.below(4)),
        };
        Hold { datagram: id, node, peer, awaited, count }
    }

    fn prompt(&mut self, node: NodeId, peer: NodeId, event: EventId, delay: Duration) -> Move {
        let (id, draw) = (EventId(self.dice.bits()), self.dice.bits());
        Move::Prompt { id, when: Trigger::After { event, delay }, node, peer: Some(peer), draw }
    }

    fn outage(&mut self, world: &World, node: NodeId, peer: NodeId, event: EventId, moves: &mut Vec<Move>) {
        self.next_outage.resize(world.nodes.len(), VirtualTime::ZERO);
        if world.now < self.next_outage[node.index()] {
            return;
        }
        self.next_outage[node.index()] = world.now + self.outage_gap;
        let duration = self.dice.spread(millis(1)..self.outage_max);
        let action = match self.dice.below(8) {
            0 => Action::Pause { node, duration: self.dice.spread(millis(100)..secs(2)) },
            1 => {
                let (one_way, duration) = (self.dice.chance(1, 2), self.dice.spread(millis(100)..secs(2)));
                Action::Partition { from: vec![node], to: vec![peer], one_way, duration }
            }
            _ => {
                let (wiped, moved) = (self.dice.chance(1, 8), self.dice.chance(1, 8));
                Action::Restart { node, downtime: Some(duration), wiped, moved }
            }
        };
        let when = Trigger::After { event, delay: Duration::ZERO };
        moves.push(Move::Step(Step { id: EventId(self.dice.bits()), when, action }));
        if self.dice.chance(1, 2) {
            moves.push(self.prompt(node, peer, event, duration + millis(10)));
        }
    }
}

impl Strategy for Guided {
    fn on_send(&mut self, world: &World, flight: &Flight, cause: EventId, moves: &mut Vec<Move>) {
        let (id, from, Some(to)) = (flight.id, flight.datagram.from, flight.datagram.to) else { return };
        if world.allowance.faults.is_empty() || !self.dice.chance(self.disturbed, 100) {
            return;
        }
        if !self.kinds.contains(&flight.datagram.label.kind) {
            self.kinds.push(flight.datagram.label.kind);
        }
        match self.dice.below(24) {
            0..2 => moves.push(Move::Fate(Fate::Drop)),
            roll @ 2..10 => {
                let hold = self.hold(id, from, to);
                moves.push(self.holds.add(
                    hold,
                    if roll < 6 { Fate::Arrive } else { Fate::Duplicate },
                    world,
                ));
            }
            10..14 => {
                let timers = world.timers.of(to).filter(|timer| timer.peer == Some(from));
                if let Some(timer) = timers.min_by_key(|timer| (timer.deadline, timer.id)) {
                    let offset = self.dice.below(400_000) as i32 - 200_000;
                    moves.push(Move::Fate(Fate::Arrive(Arrival::AtTimer { timer: timer.id, offset })));
                }
            }
            roll @ 14..18 => {
                let late = Arrival::After(self.dice.spread(millis(10)..secs(2)));
                moves.push(Move::Fate(if roll < 16 { Fate::Arrive(late) } else { Fate::Duplicate(late) }));
            }
            18..21 => {
                let delay = self.dice.duration(Duration::ZERO..world.base_latency(id));
                moves.push(self.prompt(to, from, cause, delay));
            }
            21 | 22 => self.outage(world, from, to, cause, moves),
            _ => self.outage(world, to, from, id, moves),
        }
    }

    fn after(&mut self, world: &World, handled: &Handled<'_>, moves: &mut Vec<Move>) {
        self.holds.after(world, handled, moves);
        if world.nodes[handled.node.index()].disk.has_unsynced() && self.dice.chance(1, 8) {
            let peer = NodeId(self.dice.below(world.nodes.len() as u64) as u32);
            self.outage(world, handled.node, peer, handled.id, moves);
        }
    }
}
