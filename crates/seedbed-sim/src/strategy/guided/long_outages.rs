//! Outages that outlast a node's own timers.
//!
//! A protocol gives up on a peer after a timeout, or after several periods of silence. So an outage takes its length from a
//! timer that is set, and lasts from one to [`PERIODS_MAX`] times as long, within the longest fault.

use crate::dice::Dice;
use crate::faults::{Faults, LONGEST_FAULT_DEFAULT};
use crate::strategy::interface::Move;
use crate::strategy::view::RunView;
use seedbed_format::schedule::{Action, Step, Trigger};
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_node::secs;
use std::time::Duration;

const PERIODS_MAX: u32 = 16;
/// The mean time from the end of one long outage to the start of the next.
const GAP: Duration = secs(5);

pub(super) struct LongOutages {
    dice: Dice,
    /// Half of all runs have none, since a long outage ends the sessions in which other races happen.
    are_wanted: bool,
    /// They have been drawn for the time before this.
    drawn_until: VirtualTime,
}

impl LongOutages {
    pub fn new(mut dice: Dice) -> Self {
        Self { are_wanted: dice.chance(1, 2), dice, drawn_until: VirtualTime::ZERO }
    }

    /// Draws the long outage that begins between now and `until`, if one does and that has not been done.
    pub fn draw(&mut self, view: &dyn RunView, until: VirtualTime, moves: &mut Vec<Move>) {
        if !self.are_wanted || until <= self.drawn_until || !view.allows_long_outage() {
            return;
        }
        self.drawn_until = until;
        let span = until - view.now();
        if self.dice.chance(span.as_nanos() as u64, GAP.as_nanos() as u64)
            && let Some(action) = self.outage(view)
        {
            let when = Trigger::At(view.now() + self.dice.duration(Duration::ZERO..span));
            moves.push(Move::LongOutage(Step { id: EventId(self.dice.bits()), when, action }));
        }
    }

    fn outage(&mut self, view: &dyn RunView) -> Option<Action> {
        let nodes: Vec<_> =
            (0..view.declared() as u32).map(NodeId).filter(|&node| view.is_up(node)).collect();
        let (node, observer) = (*self.dice.pick(&nodes)?, *self.dice.pick(&nodes)?);
        let duration = self.length(observer, view)?;
        let allowed = [Faults::PARTITION, Faults::PAUSE, Faults::RESTART].into_iter();
        let allowed: Vec<_> = allowed.filter(|&fault| view.allowed().contains(fault)).collect();
        Some(match *self.dice.pick(&allowed)? {
            Faults::PAUSE => Action::Pause { node, duration },
            Faults::RESTART => Action::Restart { node, downtime: Some(duration), wiped: false, moved: false },
            _ => self.partition(node, duration, view),
        })
    }

    /// A length that outlasts one of the node's timers, unless those are so short that an ordinary fault does.
    fn length(&mut self, node: NodeId, view: &dyn RunView) -> Option<Duration> {
        let (ordinary, longest, salt) = (LONGEST_FAULT_DEFAULT, view.longest_fault(), self.dice.bits());
        let timers = view.timers(node).map(|timer| (timer.id, timer.deadline - view.now()));
        let (_, wait) = timers
            .filter(|&(_, wait)| wait < longest && wait * PERIODS_MAX > ordinary)
            .min_by_key(|&(id, _)| id.0 ^ salt)?;
        Some(self.dice.spread(wait.max(ordinary)..longest.min(wait * PERIODS_MAX)))
    }

    /// Cuts the node off, either alone or together with about half of the others.
    fn partition(&mut self, node: NodeId, duration: Duration, view: &dyn RunView) -> Action {
        let (dice, present) =
            (&mut self.dice, (0..view.declared() as u32).map(NodeId).filter(|&node| view.is_present(node)));
        let is_split = view.declared() > 3 && dice.chance(1, 3);
        let (with, without) = present.partition(|&other| other == node || is_split && dice.chance(1, 2));
        let (from, to) = if dice.chance(1, 2) { (with, without) } else { (without, with) };
        Action::Partition { from, to, one_way: dice.chance(1, 3), duration }
    }
}
