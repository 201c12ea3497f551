//! Full disks and failing syncs. They have dice of their own, so allowing them leaves the other faults as they were.

use super::interface::Move;
use super::view::{HandledEvent, RunView};
use crate::dice::Dice;
use seedbed_format::schedule::{Action, DiskFault, Step, Trigger};
use seedbed_format::{EventId, NodeId};
use seedbed_node::{millis, secs};
use std::time::Duration;

const FAULTS: [DiskFault; 2] = [DiskFault::Full, DiskFault::FailingSyncs];
/// The mean time between two random faults of one kind on one disk.
const GAP: Duration = secs(4);
/// One in this many of the events that leave writes unsynced is followed by a fault of each kind.
const AIMED_ONE_IN: u64 = 32;

pub(super) struct DiskFaults(pub Dice);

impl DiskFaults {
    /// Draws the faults that begin at random moments within the next `span`.
    pub fn draw(&mut self, view: &dyn RunView, span: Duration, moves: &mut Vec<Move>) {
        for fault in allowed(view) {
            for node in (0..view.declared() as u32).map(NodeId).filter(|&node| view.is_present(node)) {
                if self.0.chance(span.as_nanos() as u64, GAP.as_nanos() as u64) {
                    let when = Trigger::At(view.now() + self.0.duration(Duration::ZERO..span));
                    let duration = self.0.spread(millis(10)..secs(2));
                    moves.push(self.step(when, Action::Disk { node, fault, duration }));
                }
            }
        }
    }

    /// May begin a short fault in the middle of the node's writing, which it has not synced yet.
    pub fn aim(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        for fault in allowed(view) {
            if self.0.chance(1, AIMED_ONE_IN) {
                let when = Trigger::After { event: event.id, delay: Duration::ZERO };
                let duration = view.links().sync + self.0.spread(millis(1)..millis(100));
                moves.push(self.step(when, Action::Disk { node: event.node, fault, duration }));
            }
        }
    }

    fn step(&mut self, when: Trigger, action: Action) -> Move {
        Move::Step(Step { id: EventId(self.0.bits()), when, action })
    }
}

fn allowed(view: &dyn RunView) -> impl Iterator<Item = DiskFault> {
    FAULTS.into_iter().filter(|&fault| view.allowed().contains(fault.into()))
}
