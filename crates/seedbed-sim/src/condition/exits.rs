//! The condition that a node has exited.

use super::flaw::Flaw;
use super::interface::Condition;
use super::scope::Scope;
use crate::interest::Interest;
use crate::monitor::{Happening, Seen};
use crate::view::View;
use seedbed_format::{Exit, NodeId};
use std::ops::Range;

/// A condition: the node is down because its process ended by itself or by a signal. It gives how.
///
/// It also sees an exit since the previous wait ended, even if the node has booted again.
pub fn exited(node: NodeId) -> Exited {
    Exited(node)
}

/// A condition on a node's exit; see [`exited`].
#[derive(Clone, Copy, Debug)]
pub struct Exited(NodeId);

impl<E> Condition<E> for Exited {
    type Output = Exit;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<Exit> {
        let node = view.0.nodes.get(self.0.index())?;
        let exit_at = |position| node.past.status(position).map_or(node.exit, |status| status.exit);
        let exit = exit_at(view.position())?;
        let is_end = |seen: &Seen<'_, E>| matches!(seen.what, Happening::Crashed | Happening::Returned);
        if seen.is_some_and(|seen| seen.node == self.0 && is_end(seen))
            && exit_at(view.position() - 1).is_none()
        {
            return Some(exit);
        }
        view.exit(self.0).filter(|_| !view.has_pending_turn(self.0))
    }

    fn held_since(&mut self, view: View<'_>, _: Range<usize>) -> usize {
        view.position()
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        let mut scope = Scope::default();
        scope.add(&[self.0]);
        scope.flaw(view)
    }

    fn describe(&self) -> String {
        "the node to exit".into()
    }

    fn interests(&self) -> Vec<Interest> {
        vec![Interest::CRASHES.at(self.0)]
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        let state = if view.should_be_up(self.0) { "is still up" } else { "is down, but did not exit" };
        format!("{} {state}", view.name(self.0))
    }

    fn culprits(&self) -> Vec<NodeId> {
        vec![self.0]
    }
}
