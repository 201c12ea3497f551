//! The nodes in the order of their distance from any id, with no sort.

use seedbed_format::NodeId;
use seedbed_node::discovery::PeerTag;

/// The id of each node that has told one, in order.
#[derive(Default)]
pub(crate) struct Ids(Vec<(PeerTag, NodeId)>);

impl Ids {
    /// Notes a node's id, and forgets its former one.
    pub(super) fn replace(&mut self, node: NodeId, former: Option<PeerTag>, id: PeerTag) {
        if former == Some(id) {
            return;
        }
        if former.is_some() {
            self.0.retain(|&(_, owner)| owner != node);
        }
        self.0.insert(self.0.partition_point(|&(other, _)| other < id), (id, node));
    }

    /// All of them, the closest to `target` first.
    pub fn closest_to(&self, target: PeerTag) -> impl Iterator<Item = (PeerTag, NodeId)> {
        // Ids with a common prefix lie together, and those of them that share the target's next bit are the closer.
        let mut farther = vec![&self.0[..]];
        std::iter::from_fn(move || {
            let mut ids = farther.pop()?;
            while let [(first, _), .., (last, _)] = *ids {
                let bit = first.distance(last).checked_ilog2().map_or(0, |place| 1 << place);
                let (low, high) = ids.split_at(if bit == 0 {
                    1
                } else {
                    ids.partition_point(|(id, _)| id.bits() & bit == 0)
                });
                let (near, far) = if target.bits() & bit == 0 { (low, high) } else { (high, low) };
                farther.push(far);
                ids = near;
            }
            ids.first().copied()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::fixture::any_tag;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use std::collections::BTreeMap;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn the_order_is_that_of_a_sort(told in prop::collection::vec((0..20u32, any_tag()), 0..30), target in any_tag()) {
            let (mut ids, mut latest) = (Ids::default(), BTreeMap::new());
            for (node, id) in told {
                ids.replace(NodeId(node), latest.insert(node, id), id);
            }
            let mut sorted: Vec<_> = latest.values().copied().collect();
            sorted.sort_by_key(|id| id.distance(target));
            prop_assert_eq!(ids.closest_to(target).map(|(id, _)| id).collect::<Vec<_>>(), sorted);
            prop_assert!(ids.closest_to(target).all(|(id, node)| latest[&node.0] == id));
        }
    }
}
