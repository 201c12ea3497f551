//! The fault points that are on in each node. Several can be, so that one in the branch of another is reached.

use super::{Active, Impairments, Lasts};
use crate::world::timeline::Timeline;
use seedbed_format::NodeId;
use seedbed_format::schedule::Impairment;
use seedbed_machine::fault_points::FaultPoints;
use seedbed_node::FaultPoint;

/// How many points a strategy may have on in a node. With more, little of the node's work would come as far as the inner ones.
const STRATEGY_POINTS_MAX: usize = 4;

impl Impairments {
    #[inline]
    fn points(&self, node: NodeId) -> impl Iterator<Item = (FaultPoint, &Active)> {
        let active = self.machines.get(node.index()).map_or(&[][..], |machine| &machine.active);
        active.iter().filter_map(|active| match active.impairment {
            Impairment::FaultPoint(point) => Some((point, active)),
            _ => None,
        })
    }

    /// The `fault_point!` that are true in the node, if any is.
    #[inline]
    pub fn fault_points(&self, node: NodeId) -> Option<FaultPoints> {
        self.points(node).next()?;
        FaultPoints::of(self.points(node).map(|(point, _)| point))
    }

    /// Whether the build has this point, and the node has room for it.
    pub fn can_switch_on(&self, node: NodeId, point: FaultPoint) -> bool {
        FaultPoints::of(self.points(node).map(|(point, _)| point).chain([point])).is_some()
    }

    pub(super) fn may_strategy_switch_on(&self, node: NodeId, point: FaultPoint) -> bool {
        let others = self.points(node).filter(|(other, active)| *other != point && active.lasts.is_fault());
        others.count() < STRATEGY_POINTS_MAX && self.can_switch_on(node, point)
    }

    /// Ends the point that a strategy has switched on with no end, to make way for the next. Otherwise they would pile up.
    pub(super) fn end_lasting_point(&mut self, node: NodeId, timeline: &mut Timeline) {
        let lasting = self.points(node).find(|(_, active)| active.lasts == Lasts::WhileAllowed);
        if let Some(id) = lasting.map(|(_, active)| active.id) {
            self.end(node, id, timeline);
        }
    }
}
