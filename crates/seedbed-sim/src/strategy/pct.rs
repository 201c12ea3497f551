//! `pct`: probabilistic priority scheduling (Burckhardt et al., ASPLOS 2010), for each pair of nodes.
//!
//! PCT runs tasks by priority and demotes one at each of a few random change points. Its odds fall
//! with the length of the run, and priorities that ignore time make every timeout meaningless. So
//! here each pair's conversation is cut into short stretches with their own change points. A
//! datagram at a change point drops below the pair's next few events, and waits no longer than the
//! scenario's longest fault. Loss, duplication and restarts come at fixed rates underneath.
//!
//! There are one to four change points in every ten datagrams of a pair. The rates are those of `dense`, with 11%
//! duplicated. A datagram is delayed only where `reorder` is allowed too.

use super::holds::{Awaited, Hold, Holds};
use super::interface::{Move, Strategy};
use super::random::{DENSE, Random, Rates};
use super::view::{HandledEvent, Outgoing, RunView};
use crate::dice::Dice;
use crate::faults::Faults;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_format::schedule::Fate;

/// Datagrams in a stretch: PCT's `k`.
const STRETCH: u64 = 10;
/// The most change points in a stretch: PCT's `d - 1`.
const CHANGE_POINTS_MAX: u64 = 4;

pub(super) struct Pct {
    base: Random,
    dice: Dice,
    holds: Holds,
    /// For each pair, one bit for each datagram that is left in its stretch, which is set at a change point. One more
    /// set bit above those marks the end, so the value 1 means that the stretch is over.
    change_points: FxHashMap<(NodeId, NodeId), u64>,
}

impl Pct {
    pub fn new(dice: Dice) -> Self {
        let base = Random::new(Rates { delay: 0, duplicate: 110, ..DENSE }, dice.fork(0));
        Self { base, dice, holds: Holds::default(), change_points: FxHashMap::default() }
    }

    fn at_change_point(&mut self, one: NodeId, other: NodeId) -> bool {
        let points = self.change_points.entry((one.min(other), one.max(other))).or_insert(1);
        if *points == 1 {
            let count = 1 + self.dice.below(CHANGE_POINTS_MAX);
            *points = (0..count).fold(1 << STRETCH, |points, _| points | 1 << self.dice.below(STRETCH));
        }
        let here = *points & 1 == 1;
        *points >>= 1;
        here
    }
}

impl Strategy for Pct {
    fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.base.on_send(datagram, view, moves);
        let Outgoing { from, to, .. } = *datagram;
        if view.allowed().contains(Faults::REORDER) && self.at_change_point(from, to) {
            let (node, peer) = if self.dice.chance(1, 2) { (to, from) } else { (from, to) };
            let count = 1 + self.dice.below(CHANGE_POINTS_MAX);
            let hold = Hold {
                datagram: datagram.id,
                node,
                peer,
                after_boot: false,
                awaited: Awaited::Anything,
                count,
            };
            moves.push(self.holds.add(hold, Fate::Arrive, view));
        }
    }

    fn after_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.holds.after_event(event, view, moves);
    }

    fn on_wake(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.base.on_wake(view, moves);
    }
}
