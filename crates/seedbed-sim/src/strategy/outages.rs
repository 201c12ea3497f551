//! Restarts, pauses, partitions and faults of disks at random moments, whatever the nodes are doing.
//!
//! Every built-in strategy uses these, so each can reach any node at any moment, even a node that never sends.

use super::disk_faults::DiskFaults;
use super::interface::Move;
use super::view::RunView;
use crate::dice::Dice;
use crate::faults::Faults;
use seedbed_format::schedule::{Action, Step, Trigger};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::ops::Range;
use std::time::Duration;

/// How often one node suffers each kind of outage, as the mean time between two of them.
pub(super) struct Gaps {
    pub restart: Duration,
    pub pause: Option<Duration>,
    pub partition: Option<Duration>,
    /// How long an outage lasts.
    pub length: Range<Duration>,
}

pub(super) struct Outages {
    dice: Dice,
    pub disk_faults: DiskFaults,
    /// Outages have been drawn for the time before this.
    drawn_until: VirtualTime,
}

impl Outages {
    pub fn new(dice: Dice) -> Self {
        Self { disk_faults: DiskFaults(dice.fork(0)), dice, drawn_until: VirtualTime::ZERO }
    }

    /// Draws each node's outages for the time from now to `until`, unless that has been done.
    pub fn draw<'a>(
        &mut self,
        view: &dyn RunView,
        until: VirtualTime,
        gaps_of: impl Fn(NodeId) -> &'a Gaps,
        moves: &mut Vec<Move>,
    ) {
        let of_nodes = Faults::RESTART | Faults::PAUSE | Faults::PARTITION;
        if !view.allowed().intersects(of_nodes | Faults::FULL_DISK | Faults::FAILED_SYNC)
            || until <= self.drawn_until
        {
            return;
        }
        self.drawn_until = until;
        let declared = (0..view.declared() as u32).map(NodeId);
        let nodes: Vec<_> = declared.filter(|&node| view.is_present(node)).collect();
        let span = until - view.now();
        self.disk_faults.draw(view, span, moves);
        for &node in &nodes {
            if let Some(action) = self.outage(node, &nodes, gaps_of(node), span) {
                let when = Trigger::At(view.now() + self.dice.duration(Duration::ZERO..span));
                moves.push(Move::Step(Step { id: EventId(self.dice.bits()), when, action }));
            }
        }
    }

    /// The outage that begins for this node within the next `span`, if one does.
    fn outage(&mut self, node: NodeId, nodes: &[NodeId], gaps: &Gaps, span: Duration) -> Option<Action> {
        let dice = &mut self.dice;
        let mut is_due = |gap: Option<Duration>| {
            gap.is_some_and(|gap| dice.chance(span.as_nanos() as u64, gap.as_nanos() as u64))
        };
        if is_due(Some(gaps.restart)) {
            let downtime = Some(dice.spread(gaps.length.clone()));
            Some(Action::Restart { node, downtime, wiped: dice.chance(1, 8), moved: dice.chance(1, 8) })
        } else if is_due(gaps.pause) {
            Some(Action::Pause { node, duration: dice.spread(gaps.length.clone()) })
        } else if is_due(gaps.partition) {
            let others = nodes.iter().copied().filter(|&other| other != node).collect();
            let (from, to) = if dice.chance(1, 2) { (vec![node], others) } else { (others, vec![node]) };
            let (one_way, duration) = (dice.chance(1, 2), dice.spread(gaps.length.clone()));
            Some(Action::Partition { from, to, one_way, duration })
        } else {
            None
        }
    }
}
