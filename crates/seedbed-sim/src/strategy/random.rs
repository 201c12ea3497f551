//! `plain` and `dense`: independent faults at fixed rates, blind to what the nodes are doing.

use super::{Move, Strategy};
use crate::flights::Flight;
use crate::world::World;
use crate::{Dice, Faults, View};
use seedbed_format::schedule::{Action, Arrival, Fate, Step, Trigger};
use seedbed_format::{EventId, NodeId};
use seedbed_node::{millis, secs};
use std::ops::Range;
use std::time::Duration;

/// How often the strategy draws faults for nodes.
const TICK: Duration = millis(100);

pub(super) struct Rates {
    /// These three are per thousand datagrams.
    pub drop: u64,
    pub duplicate: u64,
    pub delay: u64,
    /// The latency of a delayed datagram or a copy.
    pub lateness: Range<Duration>,
    /// The mean time between one node's restarts, and likewise for pauses and partitions.
    pub restart_gap: Duration,
    pub pause_gap: Option<Duration>,
    pub partition_gap: Option<Duration>,
    pub outage: Range<Duration>,
}

pub(super) const PLAIN: Rates = Rates {
    drop: 10,
    duplicate: 10,
    delay: 0,
    lateness: millis(10)..millis(60),
    restart_gap: secs(30),
    pause_gap: None,
    partition_gap: None,
    outage: millis(100)..secs(2),
};

/// Found by the same search as `guided`'s odds, on the same defects.
pub(super) const DENSE: Rates = Rates {
    drop: 74,
    duplicate: 640,
    delay: 950,
    lateness: millis(28)..secs(2),
    restart_gap: millis(3600),
    pause_gap: Some(secs(7)),
    partition_gap: Some(secs(54)),
    outage: millis(1)..millis(1200),
};

pub(super) struct Random {
    rates: Rates,
    dice: Dice,
}

impl Random {
    pub fn new(rates: Rates, dice: Dice) -> Self {
        Self { rates, dice }
    }

    fn lateness(&mut self) -> Arrival {
        Arrival::After(self.dice.spread(self.rates.lateness.clone()))
    }

    fn is_due(&mut self, gap: Option<Duration>) -> bool {
        gap.is_some_and(|gap| self.dice.chance(TICK.as_nanos() as u64, gap.as_nanos() as u64))
    }

    fn fault_for(&mut self, node: NodeId, nodes: &[NodeId]) -> Option<Action> {
        let outage = self.rates.outage.clone();
        if self.is_due(Some(self.rates.restart_gap)) {
            let downtime = Some(self.dice.spread(outage));
            Some(Action::Restart {
                node,
                downtime,
                wiped: self.dice.chance(1, 8),
                moved: self.dice.chance(1, 8),
            })
        } else if self.is_due(self.rates.pause_gap) {
            Some(Action::Pause { node, duration: self.dice.spread(outage) })
        } else if self.is_due(self.rates.partition_gap) {
            let others = nodes.iter().copied().filter(|&other| other != node).collect();
            let (from, to) = if self.dice.chance(1, 2) { (vec![node], others) } else { (others, vec![node]) };
            Some(Action::Partition {
                from,
                to,
                one_way: self.dice.chance(1, 2),
                duration: self.dice.spread(outage),
            })
        } else {
            None
        }
    }
}

impl Strategy for Random {
    fn on_send(&mut self, world: &World, _: &Flight, _: EventId, moves: &mut Vec<Move>) {
        let allowed = world.allowance.faults;
        if allowed.contains(Faults::DROP) && self.dice.chance(self.rates.drop, 1000) {
            return moves.push(Move::Fate(Fate::Drop));
        }
        if allowed.contains(Faults::DUPLICATE) && self.dice.chance(self.rates.duplicate, 1000) {
            moves.push(Move::Fate(Fate::Duplicate(self.lateness())));
        }
        if allowed.contains(Faults::DELAY) && self.dice.chance(self.rates.delay, 1000) {
            moves.push(Move::Fate(Fate::Arrive(self.lateness())));
        }
    }

    fn on_wake(&mut self, world: &World, moves: &mut Vec<Move>) {
        moves.push(Move::Wake(world.now + TICK));
        if !world.allowance.faults.intersects(Faults::RESTART | Faults::PAUSE | Faults::PARTITION) {
            return;
        }
        let nodes: Vec<_> = View(world).nodes().collect();
        for &node in &nodes {
            if let Some(action) = self.fault_for(node, &nodes) {
                let when = Trigger::At(world.now + self.dice.duration(Duration::ZERO..TICK));
                moves.push(Move::Step(Step { id: EventId(self.dice.bits()), when, action }));
            }
        }
    }
}
